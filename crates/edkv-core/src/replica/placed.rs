//! How a replica follows the placement: its settings, its role, its source or standby, its home and its membership.

use ed_raft::{Change, ChangeError, Config, Fate, Floor, Index, NodeId, Term, Time};
use edkv_store::relayed::{Moment, Progress, Relayed};
use edkv_store::{DurableRule, FeedKeys, FeedSetting};
use edkv_wire::standby::{CopyStatus, Role, RoleId, RoleOrder};
use edkv_wire::{ErrorReply, Version};

use super::clock::ShortLives;
use super::feed::FeedEntry;
use super::moving::Deletion;
use super::output::LogEntry;
use super::waiting::Waiter;
use super::{GcAck, Life, MoveReport, Now, PeerMessage, Shard, Target, Urgency, Zones};
use crate::flow::Flow;
use crate::standby::intake::{Intake, Room};
use crate::standby::tail::{ANSWER_BYTES, Outgoing, Reading};
use crate::standby::{Ack, Answer, Ask, Round, Writer};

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
            self.acks.rule_changed_at = (self.replica.term().0, self.replica.last().index.0);
            self.schedule(Urgency::Immediate);
        }
    }

    /// Sets the `version` of a recovered cluster's placement. That shows whether a later rule in the log is another cluster's.
    pub(crate) fn set_recovered_version(&mut self, version: u64) {
        // A rule's version is one more than its placement's.
        if self.durable_keys.set_horizon(version + 1) && self.durable_keys.is_due(self.store.durable_rule()) {
            self.schedule(Urgency::Immediate);
        }
    }

    /// The version of the placement's rule if the shard has committed that very rule, and otherwise 0. A higher version in the
    /// log proves nothing, since it may be another cluster's.
    pub fn confirmed_rule_version(&self) -> u64 {
        let committed = self.store.durable_rule();
        if committed == self.durable_keys.rule() { committed.version } else { 0 }
    }

    pub(super) fn log_durable_rule(&mut self, now: Now) {
        if self.durable_keys.is_due(self.store.durable_rule())
            && self.serving(now).is_ok_and(|current| !self.durable_keys.is_pending(current))
            && self.writable(now).is_ok()
        {
            let rule = self.durable_keys.in_place_of(self.store.durable_rule());
            let logged = self.execute(now, &mut Default::default(), |keys, _| keys.set_durable_rule(&rule));
            self.durable_keys.note_proposal(logged.ok());
        }
    }

    /// Sets the role that the placement orders. A leader serves nobody until its log has that order, or a later one.
    pub fn set_role(&mut self, order: Option<RoleOrder>) {
        if self.fence.want(order) {
            self.update_paused();
            self.schedule(Urgency::Immediate);
        }
    }

    /// Sets whether the cluster's keys descend from an earlier reign.
    pub fn set_ancestry(&mut self, has_ancestry: bool) {
        self.fence.has_ancestry = has_ancestry;
    }

    /// Whether a promotion may have lost writes of this shard that another cluster acknowledged. No epoch here shows that.
    pub fn may_be_heir(&self) -> bool {
        self.fence.may_be_heir()
    }

    /// Fails unless the committed role lets `writer` write, sync and ask for fates.
    pub fn check_writer(&self, writer: Writer) -> Result<(), ErrorReply> {
        if self.fence.admits(writer) { Ok(()) } else { Err(self.fence.refusal(writer)) }
    }

    /// Whether the shard has [ended](Role::Ended) for a switchover. Its standby then still acks.
    pub fn has_ended(&self) -> bool {
        Role::under(self.store.role()) == Role::Ended
    }

    pub(super) fn log_role(&mut self, now: Now) {
        let Some(term) = self.leading.as_ref().map(|it| it.term.0) else { return };
        let Some(order) = self.fence.to_propose(term) else { return };
        self.paused = self.pause_apart_from_role();
        let end = self.replica.last().index.0;
        if self.execute(now, &mut Default::default(), |keys, _| keys.set_role(&order)).is_ok_and(|it| it.index > end) {
            self.fence.note_proposal(term, order);
            // Every client of the shard waits for this entry.
            _ = self.replica.barrier();
        }
        self.update_paused();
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

    /// Call once the hub's [leases](edkv_push::Leases) name this shard. Invalidates what clients have cached of it, if another
    /// node may lead by `now`.
    pub fn check_lease_for_caches(&mut self, now: Now) {
        self.audience.check_lease(self.number, self.replica.status().lease_end(), now.time);
    }

    /// Sets the nodes' zones. Call this before setting a target that names a new node.
    pub fn set_zones(&mut self, zones: Zones) {
        self.moving.set_zones(zones);
    }

    /// Sets the floor that the meta group has stored. Call this before the replica's first message, and with each target.
    pub fn set_floor(&mut self, now: Now, floor: Option<Floor>) {
        if self.replica.status().floor() != floor && !self.life.is_over() {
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
        if self.feed.want(setting) && self.replica.status().is_asleep() {
            self.schedule(Urgency::Writes);
        }
    }

    /// Like [`Self::configure_feed`], for the keys that the feed should keep.
    pub fn configure_feed_keys(&mut self, keys: FeedKeys) {
        if self.feed.want_keys(keys) && self.replica.status().is_asleep() {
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
    pub fn configure(
        &mut self,
        Config { lease, heartbeat, stagger, write_off_after, trusts_disks, window, .. }: Config,
    ) {
        let (deadline, before) = (self.replica.deadline(), self.replica.config().clone());
        self.revoke_credit();
        self.replica.configure(Config {
            lease,
            heartbeat,
            stagger,
            write_off_after,
            trusts_disks,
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
        if !self.leader_transfer.is_home(home) && self.replica.status().is_asleep() {
            self.schedule(Urgency::Immediate);
        }
        self.leader_transfer.set_home(&mut self.replica, home);
    }

    /// Names the members that should lead in the place of this one, whose node is drained. If it is not, there are none.
    pub fn set_stand_ins(&mut self, stand_ins: Vec<NodeId>) {
        if self.leader_transfer.set_stand_ins(stand_ins) && self.replica.status().is_asleep() {
            self.schedule(Urgency::Immediate);
        }
    }

    /// Gives the home time to start, if the shard has never had an election. Any other winner would hand the lead home at
    /// once, and yet [cover](crate::covered) the shard for ever.
    pub fn leave_first_election_to_home(&mut self) {
        const HEAD_START: std::time::Duration = std::time::Duration::from_secs(5);
        if self.replica.term() == Term(0) && !self.replica.config().preferred {
            self.replica.hints().delay_campaign(HEAD_START);
        }
    }

    /// Counts a leader's poll towards its node's [vitals](crate::vitals).
    pub(super) fn count_for_vitals(&mut self, now: Now) {
        if let Some(leading) = &self.leading {
            let held = (self.throttled + self.backpressure, self.has_throttled_waiter());
            self.leader_transfer.ward.count(now.time, &self.replica, leading.wait_for_turn, held);
        }
    }

    /// Hands over or steps down, if this replica should no longer lead.
    pub(super) fn transfer_leadership(&mut self, now: Now, flow: &mut Flow) {
        self.leader_transfer.ward.review(now.time, &mut self.replica, self.cluster_version >= Version::FOURTH);
        self.leader_transfer.review_home(now.time, &mut self.replica, &self.reports);
        if self.leader_transfer.gives_up_on_a_successor(now.time, &self.replica) {
            self.close();
        }
        let blocks_move = self.leading.is_some() && self.moving.is_blocked_by(&self.replica);
        self.leader_transfer.review_group(now.time, &self.replica, blocks_move);
        self.leading.iter_mut().for_each(|it| it.way_home.review(now.time, self.replica.config().lease));
        if self.leader_transfer.should_give_up_the_lead(&gate!(self, now.time), self.feed.version()) {
            let must_stay = self.short_lives.as_ref().is_some_and(|it| it.keeps_the_lead(&self.clock));
            if let Some(successor) = self.leader_transfer.successor(&self.gate(now.time)).filter(|_| !must_stay) {
                self.hand_over_in_turn(now, successor, flow);
            } else if self.leader_transfer.should_step_down(now.time, &self.replica) {
                self.leader_transfer.step_down(now.time, &mut self.replica);
            }
        }
        self.leader_transfer.review_release(now.time, &self.replica);
    }

    fn hand_over_in_turn(&mut self, now: Now, successor: NodeId, flow: &mut Flow) {
        if self.leader_transfer.can_wait(&self.gate(now.time))
            && self.leading.as_mut().is_some_and(|it| !it.way_home.ask(now.time, self.number, successor, flow))
        {
            return;
        }
        if ShortLives::has_unanswered_deadline(&self.replica) {
            self.replica.succession().ask_before_handover(successor);
        }
        self.pass_on_watches(now);
        self.leader_transfer.hand_over(now.time, &mut self.replica, &self.reports, successor);
    }
}

/// The two ends of a [relay](crate::standby::relay).
impl Shard {
    /// Sets the link of the cluster's standby, if it has one.
    pub fn set_standby(&mut self, link: Option<RoleId>) {
        if self.acks.set_link(link) {
            let after = link.map(|_| self.replica.log().last_forgotten());
            self.replica.catch_up().keep_for_reader(after);
            self.schedule(Urgency::Immediate);
        }
    }

    /// Where a standby with this `progress` will be once it has this replica's last answer, if that is known.
    pub(crate) fn progress_ahead_of(&self, progress: &Progress) -> Option<Progress> {
        let (known, sent) = (progress.position()?, self.acks.answered_through.filter(|it| it.link == progress.link)?);
        sent.position().is_some_and(|it| it.history == known.history && it.index >= known.index).then_some(sent)
    }

    /// Whether a snapshot is open for the standby.
    pub(crate) fn is_sending_snapshot(&self) -> bool {
        self.outgoing.is_some()
    }

    /// Whether this leader of a copy would take entries that continue `progress`.
    pub(crate) fn expects(&self, progress: &Progress) -> bool {
        self.intake.as_ref().is_some_and(|intake| intake.expected() == progress)
    }

    /// Takes what the standby lacks. It begins a snapshot only if it `may_begin` one.
    pub(crate) fn read_for_standby(&mut self, now: Now, ask: &Ask, may_begin: bool) -> Reading {
        let is_primary =
            self.acks.link().is_some() && matches!(Role::under(self.store.role()), Role::Primary | Role::Ended);
        let Ok(position) = self.serving(now) else { return Reading::Answer(Answer::Elsewhere) };
        let Some(from) = self.place_in_log(ask) else { return Reading::Answer(Answer::Diverged) };
        if !is_primary {
            return Reading::Answer(Answer::Elsewhere);
        }
        self.acks.asked_at = Some(now.time);
        let end = Moment { position, time_ms: self.time_of_committed(now) };
        self.acks.answered_through = None;
        if let Some(outgoing) = self.outgoing.take_if(|it| it.continues(&ask.progress)) {
            return Reading::Snapshot(outgoing);
        }
        self.drop_outgoing();
        if let Some(from) = from
            && let Some(entries) = self.replica.log().committed_after(from, ANSWER_BYTES)
        {
            let committed = ask.committed.map(Index).filter(|&index| index >= self.replica.log().last_forgotten());
            self.replica.catch_up().keep_for_reader(Some(committed.unwrap_or(from)));
            self.replica.applied();
            let batch = ask.progress.header(Relayed::Batch { through: end });
            self.acks.answered_through = match entries.count() {
                0 => Some(ask.progress),
                count => ask.progress.after(&batch).filter(|_| from.0 + count == position.index),
            };
            let round = self.remote().wants_ack(position.epoch).then(|| self.acks.begin_round(position.epoch));
            return Reading::Entries((from, entries), end, round);
        }
        if !may_begin || self.budget.snapshot.is_some() {
            return Reading::Answer(Answer::LATER);
        }
        let outgoing = Outgoing::new(self.rng.u64(..), end, self.store.snapshot_for_standby());
        self.replica.catch_up().keep_for_reader(Some(outgoing.index()));
        Reading::Snapshot(outgoing)
    }

    /// The entry after which the standby needs the log, or `None` within if it needs a snapshot. `None` if it has diverged.
    fn place_in_log(&self, Ask { progress, .. }: &Ask) -> Option<Option<Index>> {
        let (Some(position), meta) = (progress.position(), self.replica.committed_meta()) else { return Some(None) };
        let order = self.store.role().filter(|order| order.id == progress.link.twin());
        if let Some(order) = order.filter(|_| position == progress.link.start_of_reign()) {
            let opened_at = self.fence.opened_by.filter(|&(by, _)| by == order).map(|(_, index)| index.previous());
            // A recovery may have lost what the old primary still has.
            return (opened_at.is_some() || meta.seeded_in().is_none()).then_some(opened_at);
        }
        let from = self.for_protocol(position);
        (meta.fate(from) == Fate::Durable || mutant::on("relay-from-any-position")).then_some(Some(from.index))
    }

    /// Takes an ack, from the standby or from the leader.
    pub(crate) fn hear_ack(&mut self, now: Now, ack: Ack) {
        let is_first = Some(ack.position.history) == self.receipt_history() && self.acks.hear(ack);
        // The former leaders' writes wait for just this one.
        if is_first
            && self.replica.leading() == Some(Term(ack.position.epoch))
            && !mutant::on("keep-acks-from-former-leaders")
        {
            let others = self.moving.holders().filter(|&holder| holder != self.replica.id());
            self.output.peer_messages.extend(others.map(|holder| (holder, PeerMessage::Ack(ack))));
            self.schedule(Urgency::Immediate);
        }
        self.wake_waiters(now);
    }

    /// Takes back a snapshot that the standby has not read to its end.
    pub(crate) fn keep_for_standby(&mut self, outgoing: Box<Outgoing>) {
        self.drop_outgoing();
        self.outgoing = Some(outgoing);
    }

    pub(super) fn drop_outgoing(&mut self) {
        if let Some(outgoing) = self.outgoing.take() {
            self.output.garbage.push(outgoing);
            self.schedule(Urgency::Immediate);
        }
    }

    /// The term and the order under which this replica copies its source, if it leads a copy.
    fn tenure(&self) -> Option<(Term, u64)> {
        let is_taken = |role: Role| role.is_copy() || (role == Role::Stopped && mutant::on("ack-after-the-stop"));
        let order = self.store.role().filter(|order| is_taken(order.role))?;
        Some((self.replica.leading()?, order.version))
    }

    /// What to ask the source for, if this replica leads a copy that has room for more.
    pub(crate) fn ask_source(&mut self, now: Now) -> Option<Ask> {
        let tenure = self.tenure().filter(|_| self.is_serving(now))?;
        self.review_regions(now);
        let room = Room {
            uncommitted: self.replica.log().uncommitted_bytes(),
            is_full: self.gate(now.time).is_out_of_memory(),
            is_exhausted: self.budget.free_for_snapshots == 0,
        };
        let progress = *self.store.progress()?;
        self.intake.get_or_insert_with(|| Intake::new(tenure, progress, now.time)).ask(self.number, &self.store, room)
    }

    /// See [`Intake::take`].
    pub(crate) fn take_from_source(&mut self, now: Now, ask: &Ask, asked_at: Time, answer: Option<Answer>) {
        if let Some(intake) = &mut self.intake {
            intake.take(ask, asked_at, answer);
        }
        self.review_regions(now);
    }

    /// Begins the barrier for a `round` that has come by `link`, behind the entries that came with it.
    pub(crate) fn hear_round(&mut self, link: RoleId, round: Round) {
        if let Some(intake) = self.intake.as_mut().filter(|it| it.expected().link == link) {
            intake.barriers.begin(round, &mut self.replica);
            self.schedule(Urgency::Awaited);
        }
    }

    /// The ack that is due, if any, and whether another is to come.
    pub(crate) fn take_ack(&mut self, now: Now, rule_version: u64) -> (Option<Ack>, bool) {
        // A stop that had committed before the barrier ends the intake here, once it has been applied.
        self.review_regions(now);
        let is_current = self.is_store_current();
        let Some(intake) = &mut self.intake else { return (None, false) };
        let round = is_current.then(|| intake.barriers.take_passed(&self.replica)).flatten();
        let progress = if mutant::on("ack-before-commit") { Some(intake.expected()) } else { self.store.progress() };
        let ack = |(round, progress): (_, &edkv_store::relayed::Progress)| {
            Some(Ack { link: progress.link, position: progress.position()?, round, rule_version })
        };
        (round.zip(progress).and_then(ack), !intake.barriers.is_empty())
    }

    /// Proposes what has arrived from the source, and drops what an ended term or a silent standby has left.
    pub(super) fn review_regions(&mut self, now: Now) {
        let is_useless =
            |it: &Outgoing| it.is_forsaken(now.time) || self.leading.is_none() || self.acks.link().is_none();
        if self.outgoing.as_deref().is_some_and(is_useless) {
            self.drop_outgoing();
        }
        let Some(mut intake) = self.intake.take().filter(|it| Some(it.tenure) == self.tenure()) else { return };
        while intake.pending.front().is_some_and(|entry| self.has_room_for_relayed(now, entry.len())) {
            self.propose_relayed(now, intake.pending.pop_front().expect("it was just seen"));
        }
        self.intake = Some(intake);
    }

    /// A feed would miss the batches, so it must first be off.
    fn has_room_for_relayed(&self, now: Now, bytes: usize) -> bool {
        let gate = self.gate(now.time);
        self.is_serving(now) && gate.room().is_ok_and(|room| room >= bytes) && !self.store.feed().is_on()
    }

    pub(super) fn copy_status(&self, now: Now) -> Option<CopyStatus> {
        let progress = *self.store.progress().filter(|_| self.leading.is_some() && !self.has_ended())?;
        let status = |intake: &Intake| intake.status(&self.store, now.time, self.wall_time(now).latest_ms);
        Some(
            self.intake.as_deref().map_or_else(|| status(&Intake::new(Default::default(), progress, now.time)), status),
        )
    }
}
