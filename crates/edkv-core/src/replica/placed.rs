//! How a replica follows the placement: its settings, its home and its membership.

use ed_raft::{Change, ChangeError, Config, Floor, Index, NodeId, Term, Time};
use edkv_store::{DurableRule, FeedKeys, FeedSetting};

use super::feed::FeedEntry;
use super::moving::Deletion;
use super::output::LogEntry;
use super::waiting::Waiter;
use super::{GcAck, Life, MoveReport, Now, PeerMessage, Shard, Target, Urgency, Zones};

impl Shard {
    /// Sets the desired membership. Before the first call, the membership is left unchanged.
    pub fn set_target(&mut self, target: Target) {
        if self.moving.target() != Some(&target) {
            if self.moving.set_target(target) {
                self.sending.renew_copy_rates(&self.replica, &mut self.moving);
            }
            self.schedule(Urgency::Immediate);
        }
    }

    /// Sets the rule for durable keys. It holds here at once, and for every later leader once this shard has logged it.
    pub fn set_durable_rule(&mut self, rule: DurableRule) {
        self.store.announce_durable_rule(&rule);
        if self.durable_keys.set(rule) {
            self.schedule(Urgency::Immediate);
        }
    }

    pub(super) fn log_durable_rule(&mut self, now: Now) {
        if self.durable_keys.replaces(self.store.durable_rule())
            && self.serving(now).is_ok_and(|current| !self.durable_keys.is_pending(current))
            && self.writable(now).is_ok()
        {
            let rule = self.durable_keys.rule().clone();
            let logged = self.execute(now, &mut Default::default(), |keys, _| keys.set_durable_rule(&rule));
            self.durable_keys.note_proposal(logged.ok());
        }
    }

    /// Sets the age of the oldest state that [`Self::serve_durable`] may show.
    pub fn set_replica_max_age(&mut self, age: std::time::Duration) {
        self.freshness.set_max_age(age);
    }

    /// Sets which keyspace events later writes have.
    pub fn want_events(&mut self, classes: edkv_wire::EventClasses) {
        self.store.want_events(classes);
        self.audience.classes = classes;
    }

    /// Sets where those events go, and the invalidations of clients' caches. The meta group has neither.
    pub fn share_hub(&mut self, hub: std::sync::Arc<edkv_push::Hub>) {
        if self.number != edkv_wire::META_GROUP {
            self.audience.set_hub(hub);
        }
    }

    /// Sets the nodes' zones. Call this before setting a target that names a new node.
    pub fn set_zones(&mut self, zones: Zones) {
        self.moving.set_zones(zones);
    }

    /// Sets the floor that the meta group has stored. Call this before the replica's first message, and with each target.
    pub fn set_floor(&mut self, now: Now, floor: Option<Floor>) {
        if self.replica.floor() != floor && !self.life.is_over() {
            self.replica.set_floor(now.time, floor);
            self.after_step(now, false, self.slice(true));
        }
    }

    /// Begins one membership change, for a host that sets no target and chooses each step itself.
    pub fn change(&mut self, now: Now, change: Change) -> Result<(), ChangeError> {
        self.schedule(Urgency::Immediate);
        self.replica.change(now.time, change)
    }

    /// What this replica, if it leads, needs the meta group to store.
    pub fn move_report(&self) -> Option<MoveReport> {
        self.moving.report(&self.replica)
    }

    /// Whether the target excludes this replica, which is then only waiting for permission to be deleted.
    pub fn is_unwanted(&self) -> bool {
        self.moving.excludes(self.replica.id())
    }

    /// Whether a move has taken this replica out of the shard. A removed member hears from no leader, so the node must hold
    /// no command here, and must learn of leaders as a node with no replica does.
    pub fn has_moved_away(&self) -> bool {
        self.leading.is_none() && self.moving.has_left(&self.replica)
    }

    /// Whether the replica is deleted and its last output has been polled. The host should then drop the replica.
    pub fn is_gone(&self) -> bool {
        self.life() == Life::Deleted && self.output.log.is_empty() && !self.splitting.awaits_flush()
    }

    /// On a leader, takes the next step towards the target. On an unwanted replica, requests deletion.
    pub(super) fn advance_move(&mut self, now: Now) {
        if self.leading.is_some() {
            let steps = self.moving.steps(&self.replica, now.time);
            steps.into_iter().find(|&step| self.replica.change(now.time, step).is_ok());
        }
        if !self.is_unwanted() || self.is_halted() {
            return;
        }
        if Deletion::needs_no_ack(&self.replica) {
            self.delete();
        } else if self.deletion.should_ask(&self.replica, now.time) {
            self.output.peer_messages.extend(self.moving.holders().map(|holder| (holder, PeerMessage::GcRequest)));
        }
    }

    pub(super) fn on_gc_request(&mut self, now: Now, asker: NodeId) {
        let gc_ack = self.deletion.answer(&self.replica, now.time, asker);
        self.output.peer_messages.extend(gc_ack.map(|gc_ack| (asker, PeerMessage::GcAck(gc_ack))));
    }

    pub(super) fn on_gc_ack(&mut self, gc_ack: GcAck) {
        if self.is_unwanted() && gc_ack.frees(&self.replica) {
            self.delete();
        }
    }

    /// Deletes the replica, unless a child still borrows its files.
    pub(crate) fn delete(&mut self) {
        if self.is_lending() && !mutant::on("delete-a-lending-parent") {
            return;
        }
        self.splitting.note_deletion();
        self.schedule(Urgency::Immediate);
        self.life.end(Life::Deleted);
        self.attachments.end(&mut self.replica);
        self.output.log.push(LogEntry::Forget);
    }

    /// Sets how much the feed should keep. The setting takes effect when a leader has logged it.
    pub fn configure_feed(&mut self, setting: FeedSetting) {
        if self.feed.want(setting) && self.replica.is_asleep() {
            self.schedule(Urgency::Writes);
        }
    }

    /// Like [`Self::configure_feed`], for the keys that the feed should keep.
    pub fn configure_feed_keys(&mut self, keys: FeedKeys) {
        if self.feed.want_keys(keys) && self.replica.is_asleep() {
            self.schedule(Urgency::Writes);
        }
    }

    /// On a leader, logs whatever keeps the feed within its setting, and within its members' room.
    pub(super) fn limit_feed(&mut self, now: Now) {
        let is_served = self.store.feed().is_on() && self.is_serving(now);
        self.feed.review_fullness(&gate!(self, now.time), is_served);
        // The keys come first, or a feed that is being switched on would make its first consumers stale.
        if let Some(entry) = self.feed.keys_to_log(self.store.feed()) {
            self.log_for_feed(now, entry);
        }
        if let Some(entry) = self.feed.setting_to_log(&self.gate(now.time)) {
            self.log_for_feed(now, entry);
        }
        let has_waiter = || self.waiters.iter().any(Waiter::is_consumer);
        if let Some(entry) = self.feed.shrinking_to_log(&gate!(self, now.time), is_served, has_waiter) {
            self.log_for_feed(now, entry);
        }
    }

    fn log_for_feed(&mut self, now: Now, entry: FeedEntry) {
        if !self.feed.is_pending(&self.replica)
            && self.writable(now).is_ok()
            && let Ok(receipt) = self.execute(now, &mut Default::default(), |keys, _| entry.write(keys))
        {
            self.feed.note_proposal(&entry, Index(receipt.index));
        }
    }

    /// Updates the timeouts and the window from `config`.
    pub fn configure(&mut self, Config { lease, heartbeat, stagger, write_off_after, window, .. }: Config) {
        let (deadline, before) = (self.replica.deadline(), self.replica.config().clone());
        self.revoke_credit();
        self.replica.configure(Config {
            lease,
            heartbeat,
            stagger,
            write_off_after,
            window,
            ..self.replica.config().clone()
        });
        if self.replica.deadline() < deadline || (self.is_resting() && *self.replica.config() != before) {
            self.schedule(Urgency::Immediate);
        }
    }

    /// On a leader, asks since when the node of each other member has been silent, if it is.
    pub fn note_absences(&mut self, silent_since: impl Fn(NodeId) -> Option<Time>) {
        let deadline = self.replica.deadline();
        let absences = Vec::from_iter(self.replica.followers().filter_map(|it| Some((it.id, silent_since(it.id)?))));
        absences.into_iter().for_each(|(id, since)| self.replica.note_absence(id, since));
        if self.replica.deadline() < deadline {
            self.schedule(Urgency::Immediate);
        }
    }

    /// Sets the preferred leader.
    pub fn set_home(&mut self, home: NodeId) {
        if !self.leader_transfer.is_home(home) && self.replica.is_asleep() {
            self.schedule(Urgency::Immediate);
        }
        self.leader_transfer.set_home(&mut self.replica, home);
    }

    /// Names the members that should lead in the place of this one, whose node is drained. If it is not, there are none.
    pub fn set_stand_ins(&mut self, stand_ins: Vec<NodeId>) {
        if self.leader_transfer.set_stand_ins(stand_ins) && self.replica.is_asleep() {
            self.schedule(Urgency::Immediate);
        }
    }

    /// Gives the home time to start, if the shard has never had an election. Any other winner would hand the lead home at
    /// once, and yet [cover](crate::covered) the shard for ever.
    pub fn leave_first_election_to_home(&mut self) {
        const HEAD_START: std::time::Duration = std::time::Duration::from_secs(5);
        if self.replica.term() == Term(0) && !self.replica.config().preferred {
            self.replica.delay_campaign(HEAD_START);
        }
    }

    /// Hands over or steps down, if this replica should no longer lead.
    pub(super) fn transfer_leadership(&mut self, now: Now) {
        self.leader_transfer.review_home(now.time, &mut self.replica, &self.reports);
        if self.leader_transfer.gives_up_on_a_successor(now.time, &self.replica) {
            self.close();
        }
        let blocks_move = self.leading.is_some() && self.moving.is_blocked_by(&self.replica);
        self.leader_transfer.review_group(now.time, &self.replica, blocks_move);
        if self.leader_transfer.should_give_up_the_lead(&gate!(self, now.time), self.feed.version()) {
            if let Some(successor) = self.leader_transfer.successor(&self.gate(now.time)) {
                self.pass_on_watches(now);
                self.leader_transfer.hand_over(now.time, &mut self.replica, &self.reports, successor);
            } else if self.leader_transfer.should_step_down(&self.replica) {
                self.replica.step_down(now.time);
            }
        }
        self.leader_transfer.review_release(now.time, &self.replica);
    }
}
