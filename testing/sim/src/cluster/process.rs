//! One running node: real shards, a real log, and the real [`rebalance`] logic. This file replaces the node's threads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ed_raft::{Boot, NodeId, Time};
use edkv_cluster::{ClusterId, Placement};
use edkv_core::Frame;
use edkv_core::bootstrap::save_placement;
use edkv_core::errand::{Answer, Errand, Letter};
use edkv_core::family::{CensusTaker, Censuses};
use edkv_core::flow::Load;
use edkv_core::leases::{LeaseMessage, NodeState};
use edkv_core::node::{Conditions, Resources, Round};
use edkv_core::rebalance::{self, Detector, Host, LeaderInfo, Leaders, Planning, Reconciling};
use edkv_core::recovery::{Desk, Steward};
use edkv_core::replica::{Checkpoint, Now, Nursery, Shard};
use edkv_core::witnesses::Witnesses;
use edkv_log::{Log, Maintenance, MemDisk, Recovered, Standing};
use edkv_push::Hub;
use edkv_script::{Clocks, Scripts};
use fastrand::Rng;

use crate::control::Control;

pub(super) struct Process {
    pub(super) node: Node,
    boot: Boot,
    /// The version of the placement on the node's disk.
    saved: u64,
    steward: Steward,
    log: Log,
    round: Round,
    planning: Planning,
    reconciling: Reconciling,
    /// By group, the leader that the replica knew at its last poll. As in the server, only a change is reported.
    leaders_at_last_poll: BTreeMap<u32, Option<LeaderInfo>>,
    /// The checkpoint that has begun, with its group.
    checkpoint: Option<(u32, Checkpoint)>,
    /// The grants that wait for the next round.
    grants: RefCell<Vec<(NodeId, LeaseMessage)>>,
    taker: RefCell<CensusTaker>,
}

/// The state that the threads of a real node share.
pub(super) struct Node {
    id: NodeId,
    /// The cluster's first id.
    pub(super) cluster_id: ClusterId,
    /// The id in the cluster file when the process started.
    pub(super) file_id: Option<ClusterId>,
    desk: Desk,
    nursery: Arc<Nursery>,
    /// The reconciler's rounds since this process first dialled a node of a working refounding of its cluster.
    pub(super) since_successor: Cell<Option<u32>>,
    /// Tells this process from the machine's earlier ones.
    pub(super) started_at: Time,
    pub(super) time: Cell<Time>,
    /// How far ahead the wall clock is.
    pub(super) clock_error_ms: Cell<u64>,
    rng: RefCell<Rng>,
    placement: RefCell<Arc<Placement>>,
    leaders: Leaders,
    detector: Detector,
    control: Control,
    pub(super) witnesses: Witnesses,
    pub(super) capacity: Cell<u64>,
    pub(super) is_full: Cell<bool>,
    pub(super) shards: RefCell<BTreeMap<u32, Shard>>,
    pub(super) scripts: Scripts,
    pub(super) hub: Arc<Hub>,
    pub(super) censuses: Censuses,
    pub(super) switchboard: super::lines::Switchboard,
}

impl Process {
    pub(super) fn start(
        number: u32,
        placement: Placement,
        opened: (Log, Recovered),
        (disk, file_id): (&MemDisk, Option<ClusterId>),
        time: Time,
        rng: &mut Rng,
    ) -> Self {
        let ((log, recovered), placement) = (opened, Arc::new(placement));
        let boot = Boot { disk_incarnation: recovered.incarnation, loss: recovered.loss, seed: 0 };
        let node = Node {
            id: NodeId(number),
            cluster_id: placement.first_id(),
            file_id,
            desk: Desk::new(file_id, boot.disk_incarnation, rng.u64(..), || ()),
            nursery: Arc::default(),
            since_successor: None.into(),
            started_at: time,
            time: time.into(),
            clock_error_ms: 0.into(),
            rng: rng.fork().into(),
            leaders: Leaders::default(),
            placement: placement.clone().into(),
            detector: Detector::default(),
            control: Control::new(rng.u64(..)),
            witnesses: Witnesses::load(&log.reserve(), NodeId(number), log.standing()).expect("a read succeeds"),
            capacity: u64::MAX.into(),
            is_full: false.into(),
            shards: RefCell::default(),
            scripts: Scripts::new(Clocks::FROZEN, time.0),
            hub: Hub::new(time.0),
            censuses: Censuses::default(),
            switchboard: Default::default(),
        };
        node.inform_broker();
        node.desk.load_successor(disk).expect("a read succeeds");
        for group in rebalance::groups_to_start(&node, &placement, &recovered) {
            rebalance::start_replica(&node, group, &placement, boot, Some(&recovered)).expect("a shard recovers");
        }
        node.desk.note_in_force(&placement);
        node.witnesses.listen(&node);
        Self {
            round: node.control.worker(),
            node,
            boot,
            saved: placement.version,
            steward: Steward::new(Arc::new(disk.clone()), log.checkpoints(), boot).expect("the disk works"),
            log,
            planning: Planning::default(),
            reconciling: Reconciling::default(),
            leaders_at_last_poll: BTreeMap::new(),
            checkpoint: None,
            grants: RefCell::default(),
            taker: RefCell::default(),
        }
    }

    /// Dies during a write, which the disk has been set to interrupt.
    pub(super) fn die(mut self) {
        _ = self.log.write([&self.round.batch]);
    }

    pub(super) fn receive(&self, from: NodeId, frame: Frame) {
        let node = &self.node;
        match frame {
            Frame::PeerMessage { shard, peer_message } => {
                _ = node.with_shard(shard, |it| it.receive(node.now(), from, peer_message))
            }
            Frame::Lease(message) => {
                self.grants.borrow_mut().extend(node.control.receive(node.now(), from, message));
                // The checks and the sessions look at the shards without the server's lock, which would do this.
                node.shards.borrow_mut().values_mut().for_each(Shard::catch_up);
            }
            Frame::Sighting(sighting) => node.witnesses.note(from, sighting),
            Frame::Gossip(gossip_update) => gossip_update.apply(node),
            Frame::Errand(Letter::Errand(number, _, Errand::Tally(since))) => {
                self.taker.borrow_mut().hear_errand(node, (from, number), since);
            }
            Frame::Errand(Letter::Answer(number, Answer::Tally(tally))) => {
                self.taker.borrow_mut().hear_tally(number, tally)
            }
            Frame::Errand(Letter::Answer(_, Answer::Failed)) => {}
            Frame::Served(_)
            | Frame::Paced(_)
            | Frame::Bundling(_)
            | Frame::Addresses { .. }
            | Frame::Watchwords(_)
            | Frame::ClusterVersion(_)
            | Frame::Ping
            | Frame::Errand(_) => {
                unreachable!("the simulator sends none")
            }
        }
    }

    /// One round of a replication worker. Returns the frames to send.
    pub(super) fn round(&mut self) -> Vec<(NodeId, Frame)> {
        let (letters, _) = self.taker.get_mut().poll(&self.node, &self.node.censuses);
        let mut frames = Vec::from_iter(letters.into_iter().map(|(to, letter)| (to, Frame::Errand(letter))));
        let mut shards = self.node.shards.borrow_mut();
        let replicas = shards.len() as u64;
        let (control, placement) = (&self.node.control, self.node.placement());
        let state = NodeState {
            lease: placement.settings.timing.lease,
            heartbeat: placement.settings.timing.heartbeat_interval(),
            version: placement.version,
            resources: Resources::default(),
            replicas,
            is_catching_up: false,
        };
        let leases = self.grants.take().into_iter().chain(control.review(self.node.now(), state).0);
        frames.extend(leases.map(|(to, message)| (to, Frame::Lease(message))));
        for (&shard, replica) in shards.iter_mut() {
            crate::control::spend_spare_time(replica, self.node.now());
            if control.rests_until(replica, self.node.time.get()).is_some() {
                continue;
            }
            let conditions = Conditions {
                now: self.node.now(),
                resources: Resources::default(),
                load: Load::default(),
                replicas,
                is_catching_up: false,
                may_transfer: true,
                received_from: &mut |_| 0,
            };
            let due = self.round.poll(replica, conditions);
            control.note_poll(replica, due);
            self.node.detector.note_poll(replica, self.node.now());
            let leader_info = LeaderInfo::of(replica);
            if self.leaders_at_last_poll.insert(shard, leader_info) != Some(leader_info) {
                leader_info.into_iter().for_each(|leader_info| self.node.leaders.learn(leader_info));
            }
            self.round.deliver(shard, |to, peer_message| frames.push((to, Frame::PeerMessage { shard, peer_message })));
        }
        frames
    }

    pub(super) fn standing(&self) -> Standing {
        self.log.standing()
    }

    /// Returns whether the flush had data.
    pub(super) fn flush(&mut self) -> bool {
        let has_data = self.round.batch.has_data();
        if !self.round.batch.is_empty() {
            self.log
                .write([&self.round.batch])
                .and_then(|()| self.log.maintenance().map_or(Ok(()), Maintenance::run))
                .expect("it works");
            self.round.batch.clear();
        }
        for (shard, token) in self.round.tokens.drain(..) {
            self.node.with_shard(shard, |shard| shard.flushed(self.node.now(), token));
        }
        has_data
    }

    /// Finishes the checkpoint that has begun, or else begins one of any group. Returns whether one has been finished.
    pub(super) fn advance_checkpoint(&mut self, rng: &mut Rng) -> bool {
        let Some((group, mut checkpoint)) = self.checkpoint.take() else {
            let group = rng.choice(self.node.shards.borrow().keys().copied());
            let begin = |group| self.node.with_shard(group, |it| it.begin_checkpoint_after(self.log.base(group)));
            self.checkpoint = group.and_then(|it| Some((it, begin(it)??)));
            return false;
        };
        checkpoint.write(&self.log.checkpoints()).expect("the disk works");
        if self.node.with_shard(group, |shard| shard.finish_checkpoint(&checkpoint)) != Some(true) {
            checkpoint.discard(&self.log.checkpoints());
        }
        true
    }

    /// Stores what waits at the desk.
    pub(super) fn serve_desk(&mut self, disk: &MemDisk) -> io::Result<()> {
        if let Some(adopted) = self.steward.serve_desk(&self.node, disk)? {
            self.saved = adopted.version;
            self.node.since_successor.set(None);
        }
        Ok(())
    }

    /// One round of the reconciler. Returns how many replicas started again because another history replaced theirs.
    pub(super) fn reconcile(&mut self, disk: &MemDisk, is_quiet: bool) -> io::Result<usize> {
        let placement = self.node.placement();
        if placement.version > self.saved && (is_quiet || rebalance::concerns(&self.node, &placement, self.saved)) {
            save_placement(disk, &placement)?;
            self.saved = placement.version;
        }
        let replaced = self.reconciling.review(&self.node, &placement, self.boot);
        self.node.since_successor.set(self.node.since_successor.get().map(|rounds| rounds + 1));
        self.steward.renew(&self.node, &placement, &replaced, |_| Ok(()))?;
        Ok(replaced.len())
    }

    pub(super) fn plan(&mut self) {
        if self.node.placement().meta_group.is_held_by(self.node.id.0) {
            self.planning.review(&self.node);
        }
    }

    /// Whether every replica that the node should hold is verified and caught up.
    pub(super) fn is_ready(&self) -> bool {
        let is_ready = |group| self.node.with_shard(group, |shard| shard.is_ready(self.node.now()));
        self.node.placement().groups_on(self.node.id.0).all(|group| is_ready(group) == Some(true))
    }
}

impl Node {
    pub(super) fn inform_broker(&self) {
        let (own, peers) = rebalance::held_slots(&self.placement(), self.id);
        self.hub.broker.set_peers(own, peers);
    }
}

impl Host for Node {
    fn id(&self) -> NodeId {
        self.id
    }

    fn now(&self) -> Now {
        Now { time: self.time.get(), unix_ms: self.time.get().0 / 1_000_000 + self.clock_error_ms.get() }
    }

    fn entropy(&self) -> u64 {
        self.rng.borrow_mut().u64(..)
    }

    fn placement(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    fn learn(&self, placement: Placement) {
        if placement.cluster_id == self.placement().cluster_id && placement.version > self.placement().version {
            self.placement.replace(placement.into());
        }
    }

    fn adopt(&self, placement: Arc<Placement>) {
        self.placement.replace(placement);
    }

    fn nursery(&self) -> &Arc<Nursery> {
        &self.nursery
    }

    fn desk(&self) -> &Desk {
        &self.desk
    }

    fn free_memory(&self) -> u64 {
        u64::MAX
    }

    fn leaders(&self) -> &Leaders {
        &self.leaders
    }

    fn detector(&self) -> &Detector {
        &self.detector
    }

    fn capacity(&self) -> u64 {
        self.capacity.get()
    }

    fn is_full(&self) -> bool {
        self.is_full.get()
    }

    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.shards.borrow_mut().get_mut(&group).map(visit)
    }

    fn add_replica(&self, mut shard: Shard) {
        shard.share_hub(self.hub.clone());
        let replaced = self.shards.borrow_mut().insert(shard.number(), self.control.adopt(shard));
        assert!(replaced.is_none(), "a replica takes the place of one that runs");
    }

    fn remove_replica(&self, group: u32) {
        self.shards.borrow_mut().remove(&group);
    }
}
