//! What a shard takes of its node, and what the node allows it. This joins the host's limits to the [`Gate`] and to the
//! leader's [`Sender`](super::leading::Sender).

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Body, FollowerState, Message, NodeId, Time};
use edkv_log::StateSize;
use edkv_store::Relocation;
use smallvec::SmallVec;

use super::gate::Gate;
use super::leading::{Recipient, Round};
use super::{Budget, DiskLimits, Now, PeerMessage, Shard, Shortage, Urgency, Usage};
use crate::flow::{Bottleneck, Flow, Haste, Load, Sample};
use crate::leases::Leases;

/// How often a sleeping shard with one replica, and keys that will expire, looks at the wall clock.
const LONE_EXPIRY_CHECK: Duration = Duration::from_secs(1);
/// How much may commit before the commit index is worth a write of its own.
const MAX_COMMIT_LAG_BYTES: u64 = 32 << 10;
/// The protocol's own buffer suits a shard of up to this size.
const SMALL_SHARD_BYTES: u64 = 8 << 20;

/// What a replica held when its [`Usage`] was last taken, as far as clients' commands change that.
#[derive(Default)]
pub(super) struct Drift {
    keys: usize,
    undo: usize,
    /// The bytes of the entries that have been dropped since.
    pub(super) log: u64,
}

/// How far one step of defragmentation has come in a shard.
#[derive(Clone, Copy, Debug)]
pub enum Relocated {
    /// The next step begins here.
    UpTo(Relocation),
    /// The last record has moved.
    All,
    /// Nothing has moved. A snapshot would keep the old allocations alive, so the keys could take twice their memory.
    Postponed,
}

impl Shard {
    #[inline(always)]
    pub(super) fn gate(&self, now: Time) -> Gate<'_> {
        gate!(self, now)
    }

    /// The gate, for questions about sizes. Those do not depend on the time.
    fn sizes(&self) -> Gate<'_> {
        self.gate(Time::ZERO)
    }

    /// The replica's current memory use.
    pub fn usage(&self) -> Usage {
        let keys = self.store.memory() as u64;
        Usage {
            keys,
            feed: self.store.feed().memory() as u64,
            slack: self.store.slack() as u64,
            window: self.leading.as_ref().map_or(0, |_| self.sizes().window_bytes()),
            unflushed: if self.life.is_over() { 0 } else { self.replica.log().unflushed_bytes() },
            retained: self.replica.log().retained_bytes() + self.trails.bytes(),
            incoming: self.sizes().incoming_bytes(),
            replaceable: if self.replica.membership().members().len() > 1 { keys } else { 0 },
        }
    }

    /// Returns [`Self::usage`], and counts the [drift](Self::usage_drift) from now.
    pub fn take_usage(&mut self) -> Usage {
        self.drift = Drift { keys: self.store.memory(), undo: self.store.undo_memory(), log: 0 };
        self.usage()
    }

    /// The most by which clients' commands have changed any part of the usage since [`Self::take_usage`]. This is much
    /// cheaper to find than the usage.
    #[inline]
    pub fn usage_drift(&self) -> u64 {
        let Drift { keys, undo, log } = self.drift;
        (self.store.memory().abs_diff(keys) as u64).max(self.store.undo_memory().abs_diff(undo) as u64 + log)
    }

    /// The size that a checkpoint would have.
    pub fn state_size(&self) -> StateSize {
        let (is_borrowing, is_lending) = (self.splitting.is_borrowing(), self.is_lending());
        let increment = self.store.increment_size();
        StateSize { is_borrowing, is_lending, increment, ..self.sizes().state_size() }
    }

    /// Sets the memory limits, which apply until the next call.
    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
        self.revoke_credit();
        // A standby's snapshot never makes a write wait.
        if self.outgoing.is_some() && self.sizes().keeps_too_much_alive() {
            self.drop_outgoing();
        }
        // The entries that follow a snapshot go last, and not at all while writes wait for the snapshot instead.
        if let Some(bytes) = budget.retained
            && (!self.replica.peers().has_transfer()
                || (budget.snapshot.is_some() && !self.sizes().keeps_too_much_alive()))
        {
            let before = self.replica.log().retained_bytes();
            self.replica.catch_up().limit_retained(bytes);
            self.drift.log += before.abs_diff(self.replica.log().retained_bytes());
        }
    }

    /// Whether the node has the memory for a snapshot of this replica to keep old values alive.
    pub fn can_afford_snapshot(&self) -> bool {
        self.budget.snapshot.is_none_or(|limit| self.store.memory() as u64 <= limit)
    }

    /// Sets the disk limits, which apply until the next call.
    pub fn set_disk_limits(&mut self, limits: DiskLimits) {
        self.disk_limits = limits;
        self.revoke_credit();
    }

    /// Takes all that a client's command needs of a calm budget, if the limits were calm before too. Returns whether they were.
    #[inline]
    pub(crate) fn stay_calm(&mut self, free_for_keys: u64) -> bool {
        // Every core that serves this shard reads the line, so it is written only when need be.
        if self.budget.free_for_keys != free_for_keys {
            self.budget.free_for_keys = free_for_keys;
        }
        self.leading.as_ref().is_some_and(|it| it.ledger.has_credit())
    }

    /// See [`Ledger::revoke_credit`].
    #[inline]
    pub(super) fn revoke_credit(&mut self) {
        if let Some(leading) = &mut self.leading {
            leading.ledger.revoke_credit();
        }
    }

    /// Sets the shortage that this replica reports, combined with its [disk limits](Shard::set_disk_limits).
    pub fn set_shortage(&mut self, shortage: Shortage) {
        let DiskLimits { is_short, room, window, .. } = self.disk_limits;
        let disk_window = (window < self.replica.config().window.bytes).then_some(window);
        let (disk, version) = (shortage.disk.or(is_short.then_some(room)), self.feed.version());
        self.reports.set_shortage(Shortage { disk, disk_window, version, ..shortage }, self.sizes().data_bytes());
    }

    /// Sets the load that this replica reports and that flow control uses. Call this before [`Self::poll_ready`].
    pub fn set_load(&mut self, load: Load) {
        self.replica.hints().note_slow_flushes(load.slow_flushes());
        self.reports.set_load(load);
    }

    /// Who may be waiting for this replica's flushes.
    pub fn haste(&self, now: Now) -> Haste {
        let is_steady = self.replica.committed_meta().epoch() == self.replica.term() && !self.is_transferring();
        match self.replica.leader().filter(|_| is_steady && self.receiving.incoming().is_none()) {
            Some(leader) if leader != self.replica.id() => match self.reports.loads(leader)[1].is_unawaited {
                true => Haste::None,
                false => Haste::Leader,
            },
            Some(_) if self.replica.serving(now.time).is_ok() => Haste::None,
            _ => Haste::Replica,
        }
    }

    /// Each other member's last reported shortage, and the report's age. Includes learners, and members that are down.
    pub fn shortages(&self, now: Now) -> impl Iterator<Item = (NodeId, Shortage, Duration)> {
        self.reports.shortages(now.time)
    }

    /// Whether this replica serves, and has just refused a write because no quorum has disk space.
    pub fn lacks_disk_for_puts(&self, now: Now) -> bool {
        self.is_serving(now) && self.gate(now.time).lacks_disk_for_puts()
    }

    /// See [`Store::relocate`](edkv_store::Store::relocate).
    pub fn relocate(&mut self, from: Relocation) -> Relocated {
        if self.store.has_snapshot() {
            return Relocated::Postponed;
        }
        self.store.relocate(from).map_or(Relocated::All, Relocated::UpTo)
    }

    /// A start holds every entry beyond the stored commit index, and also the values that those entries replace. The
    /// windows bound that only if the stored index keeps up in shards that have gone quiet.
    pub(super) fn store_lagging_commit_index(&mut self) {
        if self.uncommitted_on_disk > self.replica.log().uncommitted_bytes() + MAX_COMMIT_LAG_BYTES {
            self.replica.store_commit_index();
            self.gather_writes();
        }
    }

    /// Drops an append's entries if there is no room for them. The leader resends them.
    pub(super) fn drop_excess_entries(&mut self, now: Now, message: &mut Message) {
        if let Body::AppendEntries(append) = &mut message.body
            && !append.entries.is_empty()
            && self.gate(now.time).has_no_room_for(&append.entries, !self.is_store_behind())
        {
            append.entries = Default::default();
            self.replica.hints().note_dropped(now.time);
        }
    }

    /// Brings a leader's ledger up to date, and keeps no entries for a follower whose disk cannot take them.
    pub(super) fn review_room(&mut self, now: Now) {
        // Up to this size, the entries that a follower has missed cost less than a snapshot.
        self.replica.catch_up().extend_buffer((self.store.memory() as u64).saturating_sub(SMALL_SHARD_BYTES) / 4 * 3);
        let ledger = self.leading.is_some().then(|| self.gate(now.time).reviewed_ledger());
        let Some((leading, ledger)) = self.leading.as_mut().zip(ledger) else { return };
        leading.ledger = ledger;
        leading.ledger.revoke_credit();
        for (id, is_sent_entries, most_retained) in self.gate(now.time).short_followers() {
            if !is_sent_entries && !self.replica.peers().is_awaiting_snapshot(id) {
                self.replica.catch_up().abandon_snapshot(id);
            }
            if let Some(bytes) = most_retained.filter(|_| !self.replica.peers().has_transfer()) {
                self.replica.catch_up().limit_retained(bytes);
            }
        }
    }

    /// Gathers Raft's messages. A leader sends only as much as `flow` allows.
    pub(super) fn send_within(&mut self, now: Now, flow: &mut Flow) {
        let Some(leading) = &mut self.leading else {
            return self.replica.poll_messages(now.time, &mut self.output.messages);
        };
        let waited_for = leading.throttle.begin_poll(|| flow.share_of_tails(self.number));
        // A write may wait for longer than a lease, or have begun to wait while another thread ran this shard.
        let waited_for = waited_for.or(self.has_throttled_waiter().then_some(Bottleneck::Quorum));
        flow.note_round(now.time, waited_for, self.budget.window.is_some(), self.replica.config());
        let draining_for = self.leader_transfer.drain_for_home(&gate!(self, now.time), &self.sending, flow);
        let recipient = |it: FollowerState| Recipient {
            snapshot_bytes: self.sending.take_snapshot_bytes(it.id),
            ..self.recipient(now, it)
        };
        let recipients: SmallVec<[_; 4]> = self.replica.followers().map(recipient).collect();
        if let Some(leading) = &mut self.leading {
            let (throttle, out) = (&mut leading.throttle, &mut self.output.messages);
            let load = self.reports.loads(self.replica.id())[0];
            let round = Round {
                shard: self.number,
                recipients: &recipients,
                draining_for,
                has_held_a_writer: waited_for.is_some(),
                load,
            };
            leading.sender.send(now.time, &mut self.replica, round, throttle, flow, out);
        }
    }

    fn recipient(&self, now: Now, state: FollowerState) -> Recipient {
        let gate = self.gate(now.time);
        let is_needed =
            self.replica.membership().is_voter(state.id) || self.moving.awaits(&self.replica, now.time, &state);
        let can_keep_up =
            is_needed && gate.short_disk_of(state.id).is_none() && self.replica.peers().is_working(now.time, state.id);
        let is_home = self.leader_transfer.is_home(state.id);
        let disk_wait = self.reports.loads(state.id)[1].slow_flushes();
        let is_successor = self.leader_transfer.is_successor(now.time, &self.replica, state.id);
        Recipient {
            state,
            room: gate.limit_in_flight(&state),
            can_keep_up,
            is_home,
            is_successor,
            disk_wait,
            snapshot_bytes: None,
        }
    }

    /// See [`Recipient::paced_share`].
    pub(super) fn paced_share(&self, now: Now, id: NodeId, flow: &Flow) -> u64 {
        let limit = self.leading.as_ref().and_then(|it| it.sender.limit_of_shares());
        self.replica.followers().find(|it| it.id == id).map_or(0, |it| self.recipient(now, it).paced_share(limit, flow))
    }

    /// Ends the timing of a round trip to follower `id`: that of a snapshot's `chunk`, or else of the append that the
    /// follower may just have reported as flushed.
    pub(super) fn time_answer(&mut self, now: Now, id: NodeId, chunk: Option<Sample>) {
        if let Some(leading) = &mut self.leading
            && let Some(follower) = self.replica.followers().find(|it| it.id == id)
            && let Some(sample) = chunk.or_else(|| leading.sender.take_answered(&follower))
        {
            leading.sender.end_sample(now.time, &follower, sample, self.reports.loads(id));
        }
    }

    /// See [`Throttle::review_budget`](super::gate::Throttle::review_budget).
    pub(super) fn review_tail(&mut self, now: Now) -> Time {
        let woken = &mut self.output.woken;
        self.leading.as_mut().map_or(Time::NEVER, |it| it.throttle.review_budget(now.time, &mut self.replica, woken))
    }
}

/// Sleeping under the node's [`Leases`].
impl Shard {
    /// Has the node keep this replica's leases. The host must then call [`Self::catch_up`].
    pub fn share_leases(&mut self, leases: Arc<Leases>) {
        if let Some(clock) = leases.own_clock() {
            self.clock.inherit_steps(clock);
        }
        self.leader_transfer.ward.share(leases.vitals().clone());
        self.attachments.share(leases, self.number);
    }

    /// Takes in the node's latest heartbeats and grants. Call this on taking the shard's lock, or a sleeping leader seems
    /// to have no lease. Between two heartbeats it costs a load and a comparison for each follower.
    #[inline]
    pub fn catch_up(&mut self) {
        if self.attachments.has_news() {
            self.take_in_leases();
        }
    }

    /// Like [`Self::catch_up`], before a client's command. A leader that waits for its turn has a lease until then.
    #[inline]
    pub fn catch_up_for_command(&mut self, now: impl FnOnce() -> Time) {
        if self.replica.status().next_turn().is_none_or(|turn| now() >= turn || self.replica.serving(turn).is_err()) {
            self.catch_up();
        }
    }

    #[cold]
    fn take_in_leases(&mut self) {
        self.attachments.catch_up(&mut self.replica, &mut self.clock, &mut self.reports, self.leading.as_deref_mut());
        self.revoke_credit();
        self.clock.review(&self.replica);
        self.update_paused();
    }

    /// Whether the replica is without the protocol's timers: a leader that sleeps or waits for its turn, or an attached
    /// follower.
    pub fn is_resting(&self) -> bool {
        self.replica.status().is_asleep()
            || self.replica.status().next_turn().is_some()
            || self.attachments.is_watched_over()
    }

    /// Whether the host must go on calling [`Self::send_lease_probes`]. If not, it need not until the shard is next used.
    pub fn may_need_probes(&self) -> bool {
        self.replica.leading().is_some() && (!self.replica.status().is_asleep() || self.urgency > Urgency::Idle)
    }

    /// Ends a sleeping leader's term with nothing lost, for a host that can no longer poll it. Returns the control messages.
    pub fn step_down_if_asleep(&mut self, now: Now) -> Vec<(NodeId, PeerMessage)> {
        // A leader that has had work since must first send its tail, which `send_lease_probes` sees to.
        if self.replica.status().is_asleep() && self.urgency == Urgency::Idle {
            self.replica.step_down(now.time);
            self.after_step(now, false, self.slice(true));
        }
        self.take_control()
    }

    pub(super) fn may_sleep(&self, now: Now) -> bool {
        self.leading.as_ref().is_some_and(|it| self.replica.log().is_all_committed() && it.ledger.is_settled())
            && self.needs_no_heartbeat(now)
            && !self.has_waiting_command()
            // A sleep would count as a pause, after which nothing is taken back.
            && !self.short_lives.as_ref().is_some_and(|it| it.may_take_back())
    }

    /// After a leader's round, has it wait for its next turn on the thread's rota, unless some client follows its commits.
    pub(super) fn book_turn(&mut self, now: Now, flow: &mut Flow) {
        if let Some(leading) = self.leading.as_mut().filter(|_| !self.replica.status().is_asleep()) {
            let last_round = std::mem::replace(&mut leading.last_round, now.time);
            let turn = flow.book_turn(now.time, last_round, self.replica.config(), &mut self.rng);
            leading.throttle.set_crowded(turn > now.time);
            // A sync may need a follower that has missed this round.
            let is_complete = leading.sender.left_out().all(|id| self.attachments.is_silent(id));
            let is_watched =
                now.time < leading.is_read_until || self.is_followed(now) || !self.audience.classes.is_off();
            if turn > now.time && is_complete && !is_watched && self.needs_no_heartbeat(now) {
                self.replica.shared_lease().wait_for_turn(now.time, turn);
            }
        }
        if let Some(leading) = &mut self.leading {
            leading.wait_for_turn = self.replica.status().next_turn().unwrap_or_default() - now.time;
        }
    }

    /// Whether this is a leader whose parts wait for nothing that heartbeats, or the polls for them, would bring.
    fn needs_no_heartbeat(&self, now: Now) -> bool {
        let is_held = |id| self.leading.as_ref().is_some_and(|it| it.sender.held().any(|held| held == id));
        self.leading.as_ref().is_some_and(|it| it.ledger.is_calm())
            && self.writable(now).is_ok()
            && self.clock.is_settled()
            && !self.is_transferring()
            && !self.feed.is_crowded()
            && self.moving.is_over(&self.replica)
            && !self.splitting.is_busy()
            && self.leader_transfer.keeps_the_lead(&self.gate(now.time), &self.attachments, is_held)
    }

    /// The protocol's deadline. For a resting replica, whatever its heartbeats' polls would have found due.
    pub(super) fn next_timer(&self, now: Now) -> Time {
        // The host learns only from a poll that a loan has ended.
        let loan_at = if self.is_lending() { now.time + self.replica.config().lease } else { Time::NEVER };
        let step_at = self.leading.as_ref().map_or(Time::NEVER, |it| it.sender.next_step());
        self.next_own_timer(now).min(loan_at).min(step_at)
    }

    fn next_own_timer(&self, now: Now) -> Time {
        let config = self.replica.config();
        if self.attachments.is_watched_over() {
            let is_waiting = self.receiving.is_busy() || self.leader_transfer.homecoming().is_some();
            return if is_waiting { now.time.next_multiple_of(config.lease) } else { Time::NEVER };
        }
        if !self.replica.status().is_asleep() {
            return self.replica.deadline();
        }
        let expire_at = self.store.next_expiry().map_or(Time::NEVER, |expiry| {
            let left = Duration::from_millis(expiry.saturating_sub(self.wall_time(now).earliest_ms));
            // The wall clock may run faster than the monotonic one. A lone replica has no ticket to end if it is set.
            let longest =
                if self.replica.membership().members().len() == 1 { LONE_EXPIRY_CHECK } else { Duration::MAX };
            (now.time + (left - left / 8).min(longest)).next_multiple_of(config.heartbeat)
        });
        let awaits_grant = self.leader_transfer.awaits_grant_of_home(&self.reports, &self.attachments);
        let confirm_at = if awaits_grant { now.time.next_multiple_of(config.lease) } else { Time::NEVER };
        self.replica
            .deadline()
            .min(expire_at)
            .min(confirm_at)
            .min(self.leader_transfer.review_at(now.time, config.lease))
    }
}
