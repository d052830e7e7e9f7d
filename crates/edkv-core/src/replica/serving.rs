//! Running a command on a shard: check the lease, change the keys, append the effect, and return a receipt.

use ed_raft::{ENTRY_WEIGHT, HistoryId, Index, NodeId, Refusal, Replica, Term, Time};
use ed_raft::{field, prefetch_at, prefetch_to_write};
use edkv_store::{
    Actor, Context, Growth, HashedKey, MustWait, Rollback, Scan, Store, TOLERATED_DOUBT_MS, TooMuchWork, Transaction,
    Watched, Work,
};
use edkv_wire::Receipt;
use edkv_wire::resp::Writer;

use super::clock::Clock;
use super::clock::Mending;
use super::committed_copy::CommittedCopy;
use super::freshness::{Recency, has_applied};
use super::gate::Allowance;
use super::leading::Leading;
use super::request::failure;
use super::{MarkAnswer, MarkQuery, PeerMessage, Throttled, Urgency, Withhold};
use super::{Now, Outcome, Program, Ran, Request, Shard, Unserved, WallTime};
use crate::flow::tuning::FULL_BATCH_BYTES;
use crate::flow::{Flow, KEYS_IN_A_BATCH, WriteRate};
use crate::standby::Proof;

/// What may be known of a log entry's commands before they run.
#[derive(Default)]
struct Hints<'a> {
    key: Option<&'a HashedKey<'a>>,
    only_reads: bool,
}

impl Shard {
    /// Whether the shard may answer clients. Read `now` after reading the request. Returns a receipt for the committed
    /// state.
    #[inline(always)]
    pub fn serving(&self, now: Now) -> Result<Receipt, Refusal> {
        // Check the protocol first. A sync gets only the protocol's refusals, and waits until this result differs from
        // its refusal.
        let receipt = self.replica.serving(now.time)?;
        match self.paused {
            None if self.clock.may_have_jumped(now) => Err(Refusal::Settling),
            None => Ok(self.for_client(receipt)),
            Some(refusal) => Err(refusal),
        }
    }

    /// Whether [`Self::serving`] succeeds.
    pub fn is_serving(&self, now: Now) -> bool {
        self.serving(now).is_ok()
    }

    /// The time by which this replica expires keys while it leads.
    #[inline(always)]
    pub fn wall_time(&self, now: Now) -> WallTime {
        self.clock.wall_time(&self.replica, now)
    }

    /// The time from which the shard counts new deadlines, which is never early while a majority of clocks is right.
    /// `None` unless this replica or its leader knows a majority's clocks.
    pub fn shard_time(&self, now: Now) -> Option<u64> {
        self.clock.shard_time(&self.replica, now)
    }

    /// A receipt that covers every write that the shard has acknowledged so far.
    pub fn mark(&self, now: Now) -> Result<Receipt, Refusal> {
        Ok(Receipt { index: self.replica.log().last_shown().0, ..self.serving(now)? })
    }

    /// The entrance for clients' commands: runs `request` as one log entry. If that is done, its reply is in `out`.
    // Inlined, so that each kind of program gets only its own branches, and nothing is copied from call to call.
    #[inline(always)]
    pub fn serve(&mut self, now: Now, request: Request, out: &mut Writer) -> Result<Outcome, Unserved> {
        let Request { program, work, writer, user, link, ran } = request;
        if !self.fence.admits(link) {
            if !program.only_reads() {
                return self.refuse_writer(now, link, ran);
            } else if self.store.progress().is_some() {
                return self.read_copy(now, Request { program, work, writer, user, link, ran }, out);
            } else if self.is_remote() && self.remote().needs_acks(user, &program) {
                // A stopped shard gets no ack, and a discard of its keys would end the wait for one.
                return self.serving(now).and(Err(Refusal::WindowFull)).map_err(Into::into);
            }
        }
        if let Program::One(_, _, Some(key)) = program {
            key.fetch_again();
        }
        let admitted = match writer {
            Some(rate) => Some((self.begin_write(now, rate)?, rate)),
            None => None,
        };
        let outcome = self.run(now, program, work, user, ran, out);
        if let Some((unsent, rate)) = admitted {
            self.charge_write(now, rate, unsent);
        }
        outcome
    }

    #[cold]
    fn refuse_writer(&self, now: Now, link: crate::standby::Writer, ran: &mut Ran) -> Result<Outcome, Unserved> {
        // Only a serving leader knows the role.
        let receipt = self.serving(now)?;
        *ran = Ran { receipt, last_index: receipt.index, ..Ran::NOTHING };
        Ok(Outcome::Failed(self.fence.refusal(link).into()))
    }

    /// Reads a standby's keys by its source's time. Even a read would otherwise log the deletion of what has expired.
    #[cold]
    fn read_copy(&mut self, now: Now, request: Request, out: &mut Writer) -> Result<Outcome, Unserved> {
        let (receipt, time) = (self.serving(now)?, self.time_for_reads(now));
        if !request.program.watches().iter().all(|watch| self.store.is_unchanged(watch, time.earliest_ms)) {
            out.nil_array();
            *request.ran = Ran { receipt, last_index: receipt.index, ..Ran::NOTHING };
            return Ok(Outcome::Done);
        }
        self.name_order(receipt);
        // Amid a switchover, the other region may yet be promoted without these keys.
        if self.is_remote() && self.remote().needs_acks(request.user, &request.program) {
            return Err(Refusal::WindowFull.into());
        }
        // Too many expired members may hide the rest, until the source's deletions arrive.
        request.read_only(&mut self.store, receipt, time, out).or(Err(Refusal::WindowFull.into()))
    }

    /// The time by which a leader shows its keys.
    pub(super) fn time_for_reads(&self, now: Now) -> WallTime {
        let of_source = self.store.progress().map(|progress| progress.at.map_or(0, |it| it.time_ms));
        of_source.map_or_else(|| self.wall_time(now), |ms| WallTime { earliest_ms: ms, latest_ms: ms })
    }

    /// On a leader, a time before which no entry was written that has yet to commit.
    pub(super) fn time_of_committed(&self, now: Now) -> u64 {
        let age = self.replica.tail(now.time).unwrap_or_default().age;
        self.wall_time(now).earliest_ms.saturating_sub((age + age / 8).as_millis() as u64 + 1)
    }

    /// Appends a [relayed entry](edkv_store::relayed), for which the window has room.
    pub(super) fn propose_relayed(&mut self, now: Now, entry: Vec<u8>) {
        let bytes = entry.len() as u64;
        self.store.expect_relayed((self.replica.last().index + 1).0);
        self.leader_transfer.last_write = Some(self.replica.propose_admitted(now.time, entry.into()));
        self.note_unsent(now, ENTRY_WEIGHT + bytes);
        // The source has gathered its writes already, and any more waiting would add to the lag.
        self.schedule(Urgency::Awaited);
    }

    /// Runs `write` for a connection that has been writing at `rate`, unless that connection must wait.
    #[inline]
    pub fn admit<T>(
        &mut self,
        now: Now,
        rate: &mut WriteRate,
        write: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, Throttled> {
        let unsent = self.begin_write(now, rate)?;
        let outcome = write(self);
        self.charge_write(now, rate, unsent);
        Ok(outcome)
    }

    /// Fails if the writer must wait. Returns the unsent bytes, from which [`Self::charge_write`] counts.
    #[inline(always)]
    fn begin_write(&mut self, now: Now, rate: &mut WriteRate) -> Result<u64, Throttled> {
        rate.advance(now.time);
        if self.leading.as_ref().is_some_and(|it| it.throttle.may_refuse(&self.replica, rate)) {
            let is_writable = self.writable(now).is_ok();
            let admit = |it: &mut Leading| {
                it.throttle.admit(now.time, &self.replica, rate, is_writable, &mut self.output.woken)
            };
            self.leading.as_deref_mut().map_or(Ok(()), admit).inspect_err(|_| self.note_throttled())?;
        }
        Ok(self.leading.as_ref().map_or(0, |it| it.throttle.unsent()))
    }

    /// A sleeping leader needs a poll, or it would never learn that the writes which hold the node's budget have stalled.
    #[cold]
    fn note_throttled(&mut self) {
        self.throttled += 1;
        if self.replica.status().is_asleep() && self.lead().throttle.awaits_budget() {
            self.schedule(Urgency::Writes);
        }
    }

    #[inline(always)]
    fn charge_write(&mut self, now: Now, rate: &mut WriteRate, before: u64) {
        if let Some(leading) = &mut self.leading {
            let bytes = leading.throttle.unsent() - before;
            leading.throttle.charge(now.time, &self.replica, rate, bytes, &mut self.output.woken);
            leading.expiry.earn(bytes);
        }
    }

    #[inline(always)]
    fn run(
        &mut self,
        now: Now,
        program: Program,
        work: Work,
        user: Actor,
        ran: &mut Ran,
        out: &mut Writer,
    ) -> Result<Outcome, Unserved> {
        if !program.watches().iter().all(|watch| self.store.is_unchanged(watch, self.wall_time(now).earliest_ms)) {
            let mark = self.mark(now)?;
            out.nil_array();
            // An abort tells of no write, since a change of leader causes one too.
            *ran = Ran { receipt: mark, last_index: mark.index, ..Ran::NOTHING };
            return Ok(Outcome::Done);
        }
        let (reply_start, mut outcome, mut work_left) = (out.len(), Outcome::Done, 0);
        let (may_block, key) = if let Program::One(_, _, key) = program { (true, key) } else { (false, None) };
        let only_reads = matches!(program, Program::One(command, ..) if !command.spec.writes);
        let rollback = self.run_as_entry(
            now,
            Hints { key, only_reads },
            ran,
            out,
            #[inline(always)]
            |keys, out| {
                keys.limit_work(work);
                keys.act_for(user);
                if let Err(error) = program.run(keys, out) {
                    outcome = failure(error);
                } else if let Some(blocked) = keys.take_blocked().filter(|_| may_block) {
                    outcome = Outcome::Blocked(blocked);
                }
                work_left = keys.work_left().left();
            },
        )?;
        ran.work = work.left().saturating_sub(work_left);
        if ran.proof != Proof::Region && ran.withhold.is_none() && self.is_remote() {
            self.remote().withhold_for_standby(user, ran);
        }
        if let Some(rollback) = rollback {
            outcome = self.note_rollback(now, rollback);
        }
        if !matches!(outcome, Outcome::Done) {
            out.truncate(reply_start);
        }
        Ok(outcome)
    }

    #[cold]
    fn note_rollback(&mut self, now: Now, rollback: Rollback) -> Outcome {
        let error = rollback.to_string();
        self.lead().ledger.note_error(now.time, &error);
        // Whether a full leader should hand over depends on more than a node's grants would wake it for.
        if self.replica.status().is_asleep() && self.gate(now.time).is_too_full_to_lead(self.replica.id()) {
            self.schedule(Urgency::Writes);
        }
        if rollback.is_out_of_work() { Outcome::OutOfWork } else { failure(error) }
    }

    /// Runs the node's own `commands` as one log entry, without flow control, and returns the receipt for their replies.
    /// After a refusal, neither the keys nor `out` have changed.
    pub fn execute(
        &mut self,
        now: Now,
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Receipt, Refusal> {
        let mut ran = Ran::NOTHING;
        self.run_as_entry(now, Hints::default(), &mut ran, out, commands).map(|_| ran.receipt)
    }

    /// Changes the keys, and appends the effect to the log.
    #[inline(always)]
    fn run_as_entry(
        &mut self,
        now: Now,
        Hints { key, only_reads }: Hints,
        ran: &mut Ran,
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Option<Rollback>, Refusal> {
        let committed = self.serving(now)?;
        self.name_order(committed);
        let context = self.context_for(now, only_reads);
        let (room, memory_room, version) = (context.room, context.memory_room, self.cluster_version);
        let window_before =
            (memory_room < usize::MAX && self.gate(now.time).keeps_too_much_alive()).then(|| self.usage().window);
        let (reply_start, memory_before) = (out.len(), if room > 0 { self.store.memory() } else { 0 });
        let doubt = (context.uncertainty_ms > TOLERATED_DOUBT_MS).then(|| {
            (self.clock.doubt_for_lifetimes_ms(), self.short_lives.as_ref().is_some_and(|it| it.may_take_back()))
        });
        let reserve = (context.growth.is_scarce() && self.store.has_reserve())
            .then(|| self.gate(now.time).room_for_durable_keys());
        let outcome = self.store.execute_hashed(
            &context,
            key,
            out,
            #[inline(always)]
            |transaction, out| {
                transaction.limit_version(version);
                reserve.inspect(|&room| transaction.open_reserve(room));
                doubt.inspect(|&(ms, may_move_back)| transaction.doubt_deadlines(ms, may_move_back));
                window_before.inspect(|_| transaction.count_shared_nodes());
                commands(transaction, out);
            },
        );
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(reason) => return Err(self.refuse_write(now, room, memory_room, reason)),
        };
        // A write that a speculative one has made needless is lost with that one, so the window bounds it too.
        if outcome.has_write && !outcome.has_effect && outcome.depends_on > committed.index && room == 0 {
            out.truncate(reply_start);
            return Err(self.refuse_write(now, room, memory_room, MustWait::Window));
        }
        let (lookups, rollback) = (outcome.lookups, outcome.rollback);
        let proof = if outcome.has_durable_key { Proof::of_command(outcome.has_write) } else { Proof::Region };
        if !outcome.has_effect {
            let receipt = Receipt { index: committed.index.max(outcome.depends_on), ..committed };
            let is_at_risk = outcome.has_durable_key && receipt.index > committed.index;
            let withhold = (is_at_risk && !mutant::on("show-a-durable-key-early")).then_some(Withhold::Read);
            *ran = Ran {
                receipt,
                lookups,
                last_index: self.replica.log().last_shown().0,
                withhold,
                proof,
                is_undone: rollback.is_some(),
                work: 0,
            };
            return Ok(rollback);
        }
        if outcome.has_met_expiry {
            self.audience.tracking_hub().inspect(|hub| hub.tracking.end_own_writes());
        }
        let ((receipt, effect_bytes), memory_after) = (self.propose(now), self.store.memory());
        self.lead().ledger.note_growth(memory_before, memory_after, effect_bytes);
        // The entry is retained for the snapshot's follower, and the snapshot holds what the undo records hold.
        if let Some(before) = window_before {
            let kept_alive = self.usage().window.saturating_sub(before) as usize + outcome.shared_nodes;
            self.lead().ledger.use_leeway(kept_alive);
            // Flow control then hurries the transfer, and paces heavy writers to it.
            self.lead().throttle.note_wait();
        }
        // A read has an effect if it finds something expired.
        let why = if outcome.has_write { Withhold::Write } else { Withhold::Read };
        let withhold = if outcome.has_write && ENTRY_WEIGHT + effect_bytes as u64 > self.replica.config().window.bytes {
            Some(Withhold::OversizedWrite)
        } else {
            (outcome.has_durable_key && !mutant::on("confirm-a-durable-key-early")).then_some(why)
        };
        *ran = Ran { receipt, lookups, last_index: receipt.index, withhold, proof, is_undone: false, work: 0 };
        Ok(rollback)
    }

    /// One step of a scan. Returns the next cursor, and a receipt that covers every key that the step saw or skipped.
    pub fn scan(
        &mut self,
        now: Now,
        cursor: u64,
        scan: &Scan,
        work: &mut Work,
        found: impl FnMut(&[u8]),
    ) -> Result<(Result<u64, TooMuchWork>, Receipt), Refusal> {
        let receipt = self.mark(now)?;
        self.name_order(receipt);
        Ok((self.store.scan(cursor, scan, work, found), receipt))
    }

    /// An epoch has one leader, so a cursor that names its epoch cannot be taken for another leader's.
    ///
    /// Two histories may happen to give one name. That is harmless if both have the cluster's order. Only a first history
    /// can lack that order, and the name's last bit then sets it apart.
    ///
    /// Followers share their leader's epoch, so the seed's digest sets apart those that have an order of their own.
    #[inline(always)]
    fn name_order(&mut self, current: Receipt) {
        self.store.name_order(self.order_in(current.history, current.epoch));
    }

    #[inline(always)]
    fn order_in(&self, history: u64, epoch: u64) -> u64 {
        let has_own_order = self.hash_seed.is_none();
        let digest = if has_own_order && self.leading.is_none() { self.store.seed_digest() } else { 0 };
        history.wrapping_add(epoch).wrapping_add(digest) << 1 | u64::from(has_own_order)
    }

    /// Whether `cursor` is of this replica's order, in an epoch after `epoch`.
    fn has_order_of(&self, cursor: u64, epoch: u64) -> bool {
        let meta = self.replica.committed_meta();
        self.receipt_history().is_some_and(|history| {
            let mut later = meta.epochs().iter().rev().take_while(|later| later.term.0 > epoch);
            later.any(|later| edkv_store::is_of_order(cursor, self.order_in(history, later.term.0)))
        })
    }

    /// Whether this replica may take a scan on from `cursor`, or begin it again. Followers with different orders would
    /// begin each other's scans again for ever, so they leave that to the leader.
    pub fn may_scan_from(&self, cursor: u64) -> bool {
        cursor == 0 || self.leading.is_some() || self.store.resumes(cursor) || self.has_order_of(cursor, 0)
    }

    /// Whether the scan that has come to `cursor` may have begun before the shard's last split.
    pub fn may_predate_split(&self, cursor: u64) -> bool {
        cursor != 0 && self.splits().last().is_some_and(|split| !self.has_order_of(cursor, split.epoch))
    }

    /// Any one key.
    pub fn random_key(&mut self, now: Now) -> Result<Option<Vec<u8>>, Refusal> {
        self.serving(now)?;
        Ok(self.store.random_key().map(<[u8]>::to_vec))
    }

    /// The number of keys.
    pub fn count(&self, now: Now) -> Result<usize, Refusal> {
        self.serving(now).map(|_| self.store.len())
    }

    /// Whether the shard would accept a write at `now`.
    pub fn writable(&self, now: Now) -> Result<(), Refusal> {
        self.serving(now)?;
        self.gate(now.time).room().map(drop).or(Err(Refusal::WindowFull))
    }

    /// Deletes every key, as one log entry.
    pub fn clear(&mut self, now: Now) -> Result<(), Refusal> {
        self.serving(now)?;
        let context = self.context(now);
        let outcome = self
            .store
            .clear(context)
            .map_err(|reason| self.refuse_write(now, context.room, context.memory_room, reason))?;
        if outcome.has_effect {
            self.propose(now);
        }
        Ok(())
    }

    pub(super) fn log_watched_slots(&mut self, now: Now, slots: &Watched) -> Result<(), Refusal> {
        let (mut ran, mut out) = (Ran::NOTHING, Writer::default());
        let rollback =
            self.run_as_entry(now, Hints::default(), &mut ran, &mut out, |keys, _| keys.set_watched_slots(slots))?;
        rollback.map_or(Ok(()), |_| Err(Refusal::WindowFull))
    }

    #[inline(always)]
    fn has_due_expiry(&self, now_ms: u64) -> bool {
        self.store.has_expiry_by(now_ms)
    }

    /// Whether even a read at `now` may log something, and so needs the node's limits.
    #[inline(always)]
    pub fn may_log_for_a_read(&self, now: Now) -> bool {
        self.store.has_expiry_by(u64::MAX)
            && self.leading.is_some()
            && self.has_due_expiry(self.wall_time(now).earliest_ms)
    }

    /// Starts to fetch what [`Self::serve`] uses of the shard itself, so that those misses overlap. They are of lines
    /// that another core has written, or that thousands of other shards have pushed out of the cache.
    ///
    /// Reads no memory, so `this` needs no lock, and may be stale.
    #[inline(never)]
    pub fn prefetch_for_command(this: *const Self, writes: bool) {
        Replica::prefetch_for_command(field!(this.replica), writes);
        Store::prefetch_for_command(field!(this.store), writes);
        Clock::prefetch_for_command(field!(this.clock));
        prefetch_at(field!(this.output.woken));
        prefetch_at(field!(this.paused));
        prefetch_at(field!(this.fence.in_force));
        prefetch_at(field!(this.hash_seed));
        prefetch_at(field!(this.number));
        prefetch_at(field!(this.urgency));
        if writes {
            prefetch_to_write(field!(this.leader_transfer.last_write));
            prefetch_at(field!(this.leading));
            prefetch_at(field!(this.drift));
            prefetch_at(field!(this.budget.free_for_keys));
            prefetch_at(field!(this.key_queues));
            prefetch_at(field!(this.audience));
        }
    }

    /// Goes one pointer further than [`Self::prefetch_for_command`].
    #[inline(never)]
    pub fn prefetch_heap_for_command(&self, writes: bool) {
        self.store.prefetch_heap_for_command(writes);
        if writes && let Some(leading) = &self.leading {
            self.replica.prefetch_for_write();
            leading.throttle.prefetch_for_write();
            prefetch_to_write(&leading.expiry);
            prefetch_at(&leading.ledger);
        }
    }

    /// Logs the deletion of some expired keys. Returns when to continue, or `NEVER` if no more can be deleted now.
    pub(super) fn expire(&mut self, now: Now, flow: &mut Flow) -> Time {
        let now_ms = self.wall_time(now).earliest_ms;
        if !self.has_due_expiry(now_ms) || self.writable(now).is_err() {
            return Time::NEVER;
        }
        let keeps_up = self.leading.as_ref().is_some_and(|it| it.keeps_up(now.time, &self.replica));
        let context = self.context(now);
        if self.lead().expiry.take_batch(now.time, keeps_up, flow.expiry_turns())
            && self.store.expire(context, KEYS_IN_A_BATCH)
        {
            self.propose(now);
        }
        if self.has_due_expiry(now_ms) {
            self.lead().expiry.next_at(now.time, keeps_up, flow.expiry_turns())
        } else {
            Time::NEVER
        }
    }

    /// Logs new deadlines for the lifetimes that this leader gave while its clocks were behind, or seemed to be.
    #[cold]
    pub(super) fn mend_short_lives(&mut self) {
        let now = self.clock.latest();
        let may_write = self.is_store_current() && !self.leader_transfer.is_closing() && !self.splitting.is_pausing();
        while let Some(short_lives) = &mut self.short_lives {
            if short_lives.review(&self.replica, &self.clock) || self.fence.is_for_a_copy() {
                self.short_lives = None;
            } else if !may_write {
                return;
            } else {
                match short_lives.mend(&self.replica, now.time, &mut self.store, self.cluster_version) {
                    Mending::Propose => {
                        self.propose(now);
                        self.revoke_credit();
                    }
                    Mending::Review => {}
                    Mending::Wait => return,
                }
            }
        }
    }

    /// The leader's parts, once [`Self::serving`] has succeeded.
    #[inline]
    fn lead(&mut self) -> &mut Leading {
        self.leading.as_mut().expect("a replica serves only after the step in which it won")
    }

    /// `room` and `memory_room` are those of the refused write's [`Context`].
    #[cold]
    fn refuse_write(&mut self, now: Now, room: usize, memory_room: usize, reason: MustWait) -> Refusal {
        // The next poll expires more members or renews the ceiling on ids, and
        // then wakes the command. Emptying the window would only slow that.
        if reason != MustWait::Window {
            self.lead().expiry.note_blocked_command();
            return Refusal::WindowFull;
        }
        self.backpressure += 1;
        self.lead().throttle.note_wait();
        self.lead().ledger.note_refusal(room, memory_room);
        if self.gate(now.time).is_blocked_by_a_snapshot() {
            self.sending.note_blocked_write(self.clock.latest().time);
        } else if let Some(room) = self.gate(now.time).refused_rest_of_part()
            && let Some(leading) = &mut self.leading
            && leading.throttle.note_lack_of_memory(now.time, room, self.replica.config())
        {
            self.schedule(Urgency::Awaited);
        }
        Refusal::WindowFull
    }

    #[inline(never)]
    fn ask_gate(&mut self, now: Time) -> Allowance {
        self.lead().ledger = self.gate(now).credited_ledger();
        let gate = self.gate(now);
        gate.allowance_on_credit().unwrap_or_else(|| gate.allowance())
    }

    #[inline(always)]
    fn context(&mut self, now: Now) -> Context {
        self.context_for(now, false)
    }

    /// A command that `only_reads` needs no room, unless it may have to delete what has expired.
    #[inline(always)]
    fn context_for(&mut self, now: Now, only_reads: bool) -> Context {
        let index = self.replica.last().index + 1;
        let WallTime { earliest_ms, latest_ms } = self.wall_time(now);
        let Allowance { bytes, memory_bytes, growth } = if only_reads && !self.has_due_expiry(earliest_ms) {
            Allowance { bytes: 0, memory_bytes: usize::MAX, growth: Growth::ANY }
        } else if let Some(allowance) = self.gate(now.time).allowance_on_credit() {
            allowance
        } else {
            self.ask_gate(now.time)
        };
        Context {
            now_ms: earliest_ms,
            uncertainty_ms: latest_ms.saturating_sub(earliest_ms),
            index: index.0,
            room: bytes,
            memory_room: memory_bytes,
            growth,
        }
    }

    /// Appends the store's last effect to the log. Returns the receipt, and the effect's length.
    #[inline(always)]
    fn propose(&mut self, now: Now) -> (Receipt, usize) {
        let effect = self.store.take_effect().expect("the command had an effect");
        let bytes = effect.len();
        self.key_queues.note(&effect);
        self.audience.note_write(self.number, &effect);
        let receipt = self.replica.propose_admitted(now.time, effect);
        self.leader_transfer.last_write = Some(receipt);
        self.store.take_events(|events| self.audience.keep_events(receipt, events));
        self.schedule_key_queues();
        self.note_unsent(now, ENTRY_WEIGHT + bytes as u64);
        (self.for_client(receipt), bytes)
    }

    /// Counts an entry of `bytes`, and schedules the poll that will send it.
    #[inline(always)]
    fn note_unsent(&mut self, now: Now, bytes: u64) {
        let Some(leading) = &mut self.leading else { return };
        if leading.throttle.note_entry(now.time, &self.replica, bytes) {
            self.schedule(Urgency::Awaited);
        } else if leading.throttle.unsent() >= FULL_BATCH_BYTES {
            self.schedule(Urgency::Full);
        } else if self.urgency < Urgency::Followed && self.is_followed(now) {
            self.schedule(Urgency::Followed);
        } else if let Some(leading) = self.leading.as_ref().filter(|_| self.urgency < Urgency::Writes) {
            self.schedule(leading.urgency_of_unsent(now.time, &self.replica));
        }
    }

    /// Converts the protocol's receipt to a client's.
    #[inline(always)]
    pub(crate) fn for_client(&self, receipt: ed_raft::Receipt) -> Receipt {
        let history = receipt.history.0 ^ self.fence.in_force.history_mask;
        Receipt { history, shard: self.number, epoch: receipt.epoch.0, index: receipt.index.0 }
    }

    /// Converts a client's receipt to the protocol's. One from before a change of role comes out as of no history.
    pub(crate) fn for_protocol(&self, Receipt { history, epoch, index, .. }: Receipt) -> ed_raft::Receipt {
        let history = HistoryId(history ^ self.fence.in_force.history_mask);
        ed_raft::Receipt { history, epoch: Term(epoch), index: Index(index) }
    }

    /// The history that the shard's receipts and feeds show now. It changes with each recovery, and with each
    /// [change of role](crate::standby).
    pub fn receipt_history(&self) -> Option<u64> {
        Some(self.replica.committed_meta().history()?.0 ^ self.fence.in_force.history_mask)
    }
}

/// Reads from replicas.
impl Shard {
    /// Like [`Self::serve`], for a request that [only reads](Program::only_reads), on a leader or a follower. Shows only
    /// durable state of a bounded age, which has the `recency` too.
    pub fn serve_durable(
        &mut self,
        now: Now,
        request: Request,
        recency: Recency,
        out: &mut Writer,
    ) -> Result<Outcome, Unserved> {
        if self.is_remote() && self.remote().needs_acks(request.user, &request.program) {
            return Err(Unserved::ForLeader);
        }
        if self.leading.is_none() {
            let ((receipt, time), start) = (self.begin_follower_read(now, recency)?, out.len());
            let outcome = request.read_only(&mut self.store, receipt, time, out)?;
            if self.store.foreign_cursor().is_some_and(|cursor| !self.may_scan_from(cursor)) {
                out.truncate(start);
                return Err(Unserved::ForLeader);
            }
            return Ok(outcome);
        }
        if self.store.progress().is_some() {
            return self.read_copy(now, request, out);
        }
        let committed = self.serving(now)?;
        self.name_order(committed);
        if recency.since.is_none()
            && recency.after.is_none_or(|after| has_applied(&self.replica, self.for_protocol(after)))
            && let Some((copy, time)) = self.copy_committed(now, &request.program)
        {
            return request.read_only(copy, committed, time, out);
        }
        let outcome = self.run(now, request.program, request.work, request.user, request.ran, out)?;
        self.withhold_speculation(request.ran);
        Ok(outcome)
    }

    /// On a leader that has speculative writes to the keys of `program`: their committed values, and the time before the
    /// first such write.
    fn copy_committed(&mut self, now: Now, program: &Program) -> Option<(&mut Store, WallTime)> {
        let (age, index, time) =
            (self.replica.tail(now.time)?.age, self.replica.log().last_applied(), self.wall_time(now));
        if time.is_in_doubt() || !self.freshness.allows(age) || program.all_keys(|key| !self.store.is_speculative(key))
        {
            return None;
        }
        let (earliest_ms, mut work) = (self.time_of_committed(now), Work::LIGHT);
        self.committed_copy.take_if(|copy| copy.index() != index || copy.is_full());
        let copy = self.committed_copy.get_or_insert_with(|| CommittedCopy::new(&mut self.store, index).into());
        let is_copied = program.all_keys(|key| copy.add(&self.store, key, &mut work));
        is_copied.then(|| (copy.store(), WallTime { earliest_ms, ..time }))
    }

    /// Like [`Self::serve_durable`], for a command that then reads any of [the store](Self::store)'s keys by itself.
    pub fn open_durable(&mut self, now: Now, recency: Recency) -> Result<Ran, Unserved> {
        let receipt = match self.leading {
            Some(_) => self.mark(now).inspect(|&mark| self.name_order(mark))?,
            None => self.begin_follower_read(now, recency)?.0,
        };
        let mut ran = Ran { receipt, ..Ran::NOTHING };
        self.withhold_speculation(&mut ran);
        Ok(ran)
    }

    /// Makes a reply wait until all that it tells of is durable. A mark in the reply then covers only that.
    fn withhold_speculation(&self, ran: &mut Ran) {
        (ran.last_index, ran.withhold, ran.proof) = (ran.receipt.index, None, Proof::Region);
        self.withhold_until_committed(ran);
    }

    /// Makes the reply to a read wait at least until all that it tells of has committed.
    pub fn withhold_until_committed(&self, ran: &mut Ran) {
        let is_at_risk = ran.receipt.index > self.replica.committed_meta().last().index.0;
        if is_at_risk && !mutant::on("read-speculation-as-a-replica") {
            ran.withhold.get_or_insert(Withhold::Read);
        }
    }

    /// Returns a receipt that covers a follower's keys, and the time by which they expire.
    fn begin_follower_read(&mut self, now: Now, recency: Recency) -> Result<(Receipt, WallTime), Unserved> {
        if !mutant::on("read-past-a-deferral") {
            self.end_deferral();
        }
        let Recency { after, since } = recency;
        let committed = self.replica.committed_meta().receipt().filter(|_| !self.is_halted() && !self.has_moved_away());
        let receipt = self.for_client(committed.ok_or(Unserved::ForLeader)?);
        if self.freshness.note_read(now.time, since) {
            self.schedule(Urgency::Immediate);
        }
        let is_behind = after.is_some_and(|after| !has_applied(&self.replica, self.for_protocol(after)));
        if self.is_undoing || (is_behind && !mutant::on("read-a-replica-before-the-receipt")) {
            return Err(Unserved::ForLeader);
        }
        let until = self.freshness.wait_ends_at(since);
        let stale = if now.time < until { Unserved::Unproven { since, until } } else { Unserved::ForLeader };
        let time = self.freshness.time_for_read(now.time, since, &self.replica).ok_or(stale)?;
        // A scan may go from replica to replica, as long as they have one order.
        self.name_order(if self.hash_seed.is_some() { receipt } else { Receipt { history: self.instance, ..receipt } });
        Ok((receipt, time))
    }

    /// Returns when the next query is due.
    #[cold]
    pub(super) fn send_mark_query(&mut self, now: Now) -> Time {
        let (query, next_at) = self.freshness.poll(now.time, self.instance, &self.replica);
        let leader = self.replica.leader().filter(|&leader| leader != self.replica.id() && !self.is_halted());
        self.output.peer_messages.extend(leader.zip(query.map(PeerMessage::MarkQuery)));
        next_at
    }

    pub(super) fn answer_mark_query(&mut self, now: Now, asker: NodeId, query: MarkQuery) {
        if let Ok(mark) = self.mark(now) {
            let answer = MarkAnswer { query, mark: self.for_protocol(mark), time: self.time_for_reads(now) };
            self.output.peer_messages.push((asker, PeerMessage::MarkAnswer(answer)));
            self.lead().is_read_until = now.time + self.freshness.max_age();
            self.schedule(Urgency::Immediate);
        }
    }
}
