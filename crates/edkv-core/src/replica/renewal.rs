//! What a replica does as its [life](super::life) changes: starting, stopping, giving up its keys, and starting again.

use std::io;
use std::mem::{replace, take};

use ed_raft::{Boot, Config, NodeId, Replica, Stored, Term};
use edkv_cluster::ClusterId;
use edkv_log::{Checkpoints, Recovered};
use edkv_store::{Snapshot, Store, Work};
use edkv_wire::standby::{Role, RoleOrder};
use edkv_wire::{META_GROUP, Receipt, Versions};

use super::leader_transfer::Stage;
use super::life::{Holding, LifeCycle};
use super::output::LogEntry;
use super::records::{Record, Replayed};
use super::{Checkpoint, Life, Mandate, Now, RecoveryError, Shard, Start, StopStatus, Urgency};
use crate::recovery::SeedReader;

/// No election reaches this epoch, so gossip of it is wrong, and must not use up the terms.
const UNREACHABLE_EPOCH: Term = Term(1 << 60);

/// A snapshot of a shard's keys, to be read without the shard's lock.
pub struct Export {
    /// The last entry that the keys reflect.
    pub as_of: Receipt,
    /// The keys.
    pub keys: Snapshot,
    /// The replica's history. A change of role has [`Self::as_of`] show another.
    pub history: u64,
    /// The latest split that the replica has come out of.
    pub split: Option<edkv_wire::Split>,
}

/// The state with which a [replaced](Life::Replaced) replica starts again.
pub struct Seedling {
    mandate: Mandate,
    stored: Stored,
    store: Store,
    /// See [`Start::hash_seed`](super::Start::hash_seed).
    hash_seed: Option<u64>,
    /// What makes this state the replica's only record.
    log: Vec<LogEntry>,
}

impl Seedling {
    /// A replica that has nothing, and that a leader must fill.
    pub fn empty(mandate: Mandate, hash_seed: Option<u64>, entropy: u64) -> Self {
        let log = vec![LogEntry::Forget, LogEntry::Record(Record::Mandate(mandate))];
        Self { mandate, stored: Stored::default(), store: Store::new(hash_seed.unwrap_or(entropy)), hash_seed, log }
    }

    /// Loads the `seed` of `group` on `node`, and writes it as a checkpoint. This blocks.
    pub fn load(
        seed: SeedReader,
        (group, node): (u32, NodeId),
        mandate: Mandate,
        config: &Config,
        checkpoints: &Checkpoints,
        hash_seed: Option<u64>,
        entropy: u64,
    ) -> io::Result<Self> {
        let mut rng = fastrand::Rng::with_seed(entropy);
        let mut store = Store::new(hash_seed.unwrap_or(rng.u64(..)));
        let stored = seed.load(node, config, &mut store)?;
        if group != META_GROUP {
            store.load_chunk(&edkv_store::every_slot_watched()).map_err(io::Error::other)?;
        }
        let state = (stored.clone(), store.snapshot());
        let log =
            Checkpoint::write_first((group, rng.u64(..)), mandate, state, checkpoints).map_err(io::Error::other)?;
        Ok(Self { mandate, stored, store, hash_seed, log })
    }
}

impl Shard {
    /// Starts a replica from its records in `log`, if any. `now` is called after the replay, because the timers start
    /// then.
    pub fn recover(start: Start, log: Option<&Recovered>, now: impl FnOnce() -> Now) -> Result<Self, RecoveryError> {
        let mut rng = fastrand::Rng::with_seed(start.boot.seed);
        let hash_seed = start.hash_seed.unwrap_or(rng.u64(..));
        let Replayed { stored, store, mandate, fenced_for, lender, is_orphan } =
            Replayed::read(&start, hash_seed, log)?;
        let boot = Boot { seed: rng.u64(..), ..start.boot };
        let config = Config { tie_break: fastrand::Rng::with_seed(start.shard.into()).u32(..), ..start.config };
        let now = now();
        let mut shard = Self {
            number: start.shard,
            instance: rng.u64(..),
            replica: Replica::start(start.node, config, stored, boot, now.time),
            store,
            hash_seed: start.hash_seed,
            leading: None,
            is_undoing: false,
            deferral: Default::default(),
            leader_transfer: Default::default(),
            may_reboot_since: None,
            moving: Default::default(),
            deletion: Default::default(),
            splitting: super::Splitting::after_replay(lender),
            feed: Default::default(),
            durable_keys: Default::default(),
            fence: Default::default(),
            acks: Default::default(),
            outgoing: None,
            intake: None,
            trails: Default::default(),
            reports: Default::default(),
            attachments: Default::default(),
            clock: super::Clock::new(now),
            short_lives: None,
            life: LifeCycle::new(mandate),
            fenced_for,
            cluster_version: Versions::of_build().newest,
            paused: None,
            sending: Default::default(),
            receiving: Default::default(),
            checkpointing: Default::default(),
            orphans: Default::default(),
            waiters: Vec::new(),
            committed_copy: None,
            freshness: Default::default(),
            key_queues: Default::default(),
            audience: Default::default(),
            cancelled: Default::default(),
            output: Default::default(),
            last_write: Default::default(),
            uncommitted_on_disk: 0,
            urgency: Urgency::Idle,
            backpressure: 0,
            throttled: 0,
            drift: Default::default(),
            budget: Default::default(),
            disk_limits: Default::default(),
            rng,
        };
        shard.store.vary_choices(shard.instance);
        shard.output.log.extend(is_orphan.then_some(LogEntry::Forget));
        shard.follow_birth();
        shard.update_store(Work::UNLIMITED);
        // No output is delivered until every shard has been loaded, so their garbage would add up.
        shard.output.garbage.clear();
        shard.output.displaced.clear();
        shard.uncommitted_on_disk = shard.replica.log().uncommitted_bytes();
        Ok(shard)
    }

    /// What the replica may do.
    pub fn life(&self) -> Life {
        self.life.life()
    }

    /// Has the replica follow the placement. Set its target first. `awaits_id` is whether the placement lacks the id that
    /// the node's cluster file names.
    pub fn set_mandate(&mut self, now: Now, mandate: Mandate, awaits_id: bool) {
        let (before, committed_meta) = (self.life(), self.replica.committed_meta());
        let zones = self.moving.count_zones(self.replica.membership().voters().map(|voter| voter.id));
        let lacks_voters = committed_meta.seeded_in().is_some()
            && self.moving.target().is_some_and(|target| zones < target.members.len());
        let holding = Holding { history: committed_meta.history(), lacks_voters, kinship: self.splitting.kinship };
        if self.life.follow(mandate, awaits_id, holding) {
            self.output.log.push(LogEntry::Record(Record::Mandate(mandate)));
            self.schedule(Urgency::Immediate);
        }
        if self.life() != before {
            self.replica.become_follower(now.time, self.replica.term());
            self.receiving.discard(&mut self.output);
            self.output.garbage.push(Box::new(take(&mut self.sending)));
            self.update_store(self.slice(false));
            self.schedule(Urgency::Immediate);
        }
    }

    /// The run of `edkv recover` that has closed the replica, once that is on disk, and no leader can rely on a lease from
    /// this replica any more.
    pub fn closed_by(&self, now: Now) -> Option<ClusterId> {
        let is_leased = self.replica.status().is_vote_blocked(now.time) && !mutant::on("seed-within-a-lease");
        self.life.on_disk().filter(|_| self.life() == Life::Closed && !is_leased)?.history.closed_by
    }

    /// Whether the replica has taken up `mandate`, and has that on disk.
    pub fn has_stored(&self, mandate: Mandate) -> bool {
        self.life.on_disk() == Some(mandate)
    }

    /// The latest version of the placement of `cluster` that the replica is known to have acted on.
    pub fn logged_version(&self, cluster: ClusterId) -> u64 {
        self.life.logged_version(cluster)
    }

    /// A snapshot of the durable keys, if the replica has a history, and the placement has not replaced it.
    pub fn export(&mut self) -> Option<Export> {
        self.update_store(Work::UNLIMITED);
        let as_of = self.committed().filter(|_| self.is_store_current())?;
        Some(self.export_of(as_of, self.store.snapshot().keys_only()))
    }

    fn export_of(&self, as_of: Receipt, keys: Snapshot) -> Export {
        Export { as_of, keys, history: self.for_protocol(as_of).history.0, split: self.splits().last().copied() }
    }

    /// The last entry that this replica knows to have committed, if it holds a history.
    pub fn committed(&self) -> Option<edkv_wire::Receipt> {
        let receipt = self.replica.committed_meta().receipt();
        receipt.filter(|_| matches!(self.life(), Life::Active | Life::Closed)).map(|it| self.for_client(it))
    }

    /// A snapshot of all the replica's keys, durable or not, if it has a history. A replica learns of commits late, so its
    /// uncommitted tail may hold puts that were confirmed as durable.
    pub fn salvage(&mut self) -> Option<Export> {
        self.update_store(Work::UNLIMITED);
        let (history, last) = (self.replica.committed_meta().history()?, self.replica.last());
        let entries = self.replica.log().uncommitted();
        let tail = entries.writes().map(Into::into).filter(|_| !mutant::on("recover-without-the-tail"));
        let as_of = self.for_client(ed_raft::Receipt { history, epoch: last.term, index: last.index });
        Some(self.export_of(as_of, self.store.snapshot_with(tail.collect())))
    }

    /// A [salvage](Self::salvage) that stops its new history if this one has ever logged a role. The placement may be from before
    /// the first such order, and would then make the shard a primary. Any order outranks the seed's.
    pub fn salvage_for_seed(&mut self) -> Option<Export> {
        let export = self.salvage()?;
        let logged =
            self.store.role().or_else(|| self.replica.log().uncommitted().writes().find_map(edkv_store::role_in));
        let stop = logged.map(|order| RoleOrder { version: 0, role: Role::Stopped, ..order });
        Some(Export { keys: export.keys.with_role(stop), ..export })
    }

    /// Whether a [salvage](Self::salvage) that has just been taken may have a key.
    pub fn may_have_keys(&self) -> bool {
        !self.store.is_empty() || self.replica.log().uncommitted().writes().next().is_some()
    }

    /// Starts a replaced replica again. `boot` is the log's finding about the disk. Set the mandate again afterwards.
    pub fn start_anew(&mut self, now: Now, boot: Boot, Seedling { mandate, stored, store, hash_seed, log }: Seedling) {
        if self.life.is_over() {
            return;
        }
        let boot = Boot { seed: self.rng.u64(..), ..boot };
        let floor = self.replica.status().floor();
        self.attachments.end(&mut self.replica);
        self.replica = Replica::start(self.replica.id(), self.replica.config().clone(), stored, boot, now.time);
        self.replica.set_floor(now.time, floor);
        self.output.garbage.push(Box::new(replace(&mut self.store, store)));
        (self.hash_seed, self.orphans, self.fence) = (hash_seed, Default::default(), Default::default());
        (self.instance, self.life) = (self.rng.u64(..), LifeCycle::anew(mandate));
        self.store.vary_choices(self.instance);
        (self.last_write, self.uncommitted_on_disk, self.is_undoing, self.fenced_for) = Default::default();
        (self.acks, self.outgoing, self.intake) = Default::default();
        self.receiving.forget_offer();
        let stage = self.leader_transfer.reset();
        self.advance_stop(stage);
        self.output.log.extend(log);
        self.splitting.note_own_files();
        self.update_store(Work::UNLIMITED);
        self.schedule(Urgency::Immediate);
    }

    /// Handles gossip that `leader` leads `epoch`. If this replica is serving an earlier or equal epoch, the gossip is
    /// from a history that a recovery has replaced. Gossip accepts only later epochs, so this leader steps down and the
    /// shard elects in a later term.
    pub fn on_gossiped_leader(&mut self, now: Now, epoch: Term, leader: NodeId) {
        let term = self.replica.term();
        let is_rival = epoch > term || (epoch == term && leader != self.replica.id());
        if is_rival && epoch < UNREACHABLE_EPOCH && self.is_serving(now) {
            self.replica.become_follower(now.time, epoch);
            self.update_store(self.slice(false));
            self.schedule(Urgency::Immediate);
        }
    }

    /// Whether the group would serve again after a reboot of this replica's machine. Call this until it succeeds: meanwhile
    /// the leader [writes off](ed_raft::Replica::prepare_reboot) any voter whose absence stands in the way.
    pub fn prepare_reboot(&mut self, now: Now) -> bool {
        /// For so many leases, a leader's permission holds.
        const LEASES_OF_A_PERMISSION: u32 = 5;
        let me = self.replica.id();
        if self.is_halted() || !self.replica.membership().is_voter(me) {
            return true;
        }
        self.clock.note_time(now);
        let is_ready = self.replica.prepare_reboot(now.time, me);
        let leader = self.replica.leader().filter(|&it| it != me && self.cluster_version >= edkv_wire::Version::FOURTH);
        self.output.peer_messages.extend(leader.map(|leader| (leader, super::PeerMessage::RebootRequest(now.time))));
        self.revoke_credit();
        self.after_step(now, false, self.slice(true));
        let is_recent = |at| at <= now.time && now.time - at < self.replica.config().lease * LEASES_OF_A_PERMISSION;
        is_ready || self.may_reboot_since.is_some_and(is_recent)
    }

    pub(super) fn on_reboot_request(&mut self, now: Now, asker: ed_raft::NodeId, asked_at: ed_raft::Time) {
        if self.replica.prepare_reboot(now.time, asker) {
            self.output.peer_messages.push((asker, super::PeerMessage::RebootAck(asked_at)));
        }
        self.revoke_credit();
    }

    /// Begins a shutdown: hands over as soon as a successor is fit, and accepts no leadership back. A leader that finds
    /// no successor in time is [closed](Self::close).
    pub fn retire(&mut self) {
        self.advance_stop(Stage::Retiring);
    }

    /// Stops serving, and ends the term once every acknowledged write has committed.
    pub fn close(&mut self) {
        self.advance_stop(Stage::Closed);
    }

    /// Releases the term, for a node that is about to exit although this shard has not retired. The epoch then ends whole
    /// if this replica's log wins the next election.
    pub fn give_up(&mut self, now: Now) {
        self.replica.succession().give_up(now.time);
        self.after_step(now, false, self.slice(true));
    }

    /// The progress of the shutdown.
    pub fn stop_status(&self) -> StopStatus {
        let status = self.leader_transfer.stop_status(&self.replica, self.is_halted());
        StopStatus { has_retired: status.has_retired && !self.has_write_that_awaits_the_standby(), ..status }
    }

    fn advance_stop(&mut self, stage: Stage) {
        let is_halted = self.is_halted();
        if self.leader_transfer.advance(stage, &self.replica, is_halted) {
            self.replica.succession().retire();
            self.update_paused();
            self.schedule(Urgency::Immediate);
        }
    }
}
