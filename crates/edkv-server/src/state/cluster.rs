//! This node's identity, and its view of the cluster: the placement, the leaders, and which shards serve.

use ed_raft::NodeId;
use edkv_cluster::NodeEntry;
use edkv_cluster::{ClusterId, Placement, Settings};
use edkv_core::bootstrap::Watchwords;
use edkv_core::covered::Covered;
use edkv_core::lost_time::PeerClocks;
use edkv_core::rebalance::{Availability, Detector, Leaders};
use edkv_core::recovery::Desk;
use edkv_core::witnesses::Witnesses;
use edkv_secure::PeerTls;
use edkv_wire::{SlotMap, Versions};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::sync::{Notify, watch};

use super::clock_record::ClockRecord;
use super::errands::Errands;
use super::foreign_callers::ForeignCallers;
use super::heard_of::HeardOf;
use super::late::Late;
use super::packets::PeerPackets;
use super::slot_owners::SlotOwners;
use crate::clock;
use crate::memory::Memory;

/// How often a task looks whether the node is still listening for its witnesses, which takes a second at most.
const LISTENING_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Cluster {
    /// This node's entry in the placement at startup, with the addresses that the node was started with.
    pub(crate) me: edkv_cluster::Node,
    /// This node's certificate, if nodes authenticate each other.
    pub(crate) peer_tls: Option<PeerTls>,
    /// The peer address of each node in the cluster file, by node id.
    pub(crate) listed_peers: HashMap<String, String>,
    /// The other nodes' peer addresses in the cluster file, or in `--join`.
    pub(crate) given_peers: Vec<String>,
    /// The cluster's name never changes.
    pub(crate) name: String,
    /// The placement's slot map, for the path of a put.
    owners: SlotOwners,
    /// The latest placement that this node has heard of.
    placement: watch::Sender<Arc<Placement>>,
    /// The version of the placement that is on this node's disk.
    pub(crate) saved_version: AtomicU64,
    /// The version of the users that every connection to this node is held to.
    pub(crate) enforced_users: AtomicU64,
    pub(crate) leaders: Leaders,
    /// Signalled when `leaders` changes.
    pub(crate) leader_changes: watch::Sender<()>,
    pub(crate) covered: Late<Covered>,
    pub(crate) errands: Errands,
    pub(crate) detector: Detector,
    pub(crate) availability: Availability,
    pub(crate) heard_of: Late<HeardOf>,
    pub(crate) clock_record: ClockRecord,
    pub(crate) foreign_callers: ForeignCallers,
    pub(crate) watchwords: Late<Watchwords>,
    pub(crate) witnesses: Late<Witnesses>,
    pub(crate) peer_clocks: Late<PeerClocks>,
    /// Notified when a witness has accused this node, or a peer's clock shows that this machine has lost time.
    pub(crate) accused: Notify,
    /// Notified when a node turns out to be of another cluster, which may be a refounding of this one.
    pub(crate) met_other_cluster: Notify,
    pub(crate) desk: Desk,
    pub(crate) nursery: Arc<edkv_core::replica::Nursery>,
    /// Notified when the desk has something to store.
    pub(crate) desk_work: Arc<Notify>,
    /// The peers that refused or closed the latest dial, as a dead process does. Most partitions are silent instead.
    pub(crate) closed_peers: Mutex<BTreeSet<NodeId>>,
    pub(crate) vouchers: super::Vouchers,
    pub(crate) packets: PeerPackets,
    /// For each thread that has links, the peers that are known to run and yet do not answer it.
    pub(crate) broken_links: Mutex<BTreeMap<usize, Vec<NodeId>>>,
    /// See [`NodeStatus::id_for_clients`](edkv_wire::status::NodeStatus::id_for_clients).
    pub(crate) id_for_clients: Mutex<Option<edkv_cluster::ClusterId>>,
    pub(crate) archiving: super::Archiving,
    /// Why a standby's node cannot follow its source, if it cannot.
    pub(crate) source_problem: Mutex<Option<String>>,
    /// Why the node cannot save its small files, if it cannot.
    pub(crate) saving_problem: Mutex<Option<String>>,
    /// When the latest of the admin operations that have come to this node began (`commands/tickets.rs`).
    pub(crate) latest_admin_op: Mutex<Option<ed_raft::Time>>,
    /// Notified when the node learns that it has been removed from the cluster.
    pub(crate) removed: Notify,
    /// Set, to an explanation, when the node meets something that only a newer build can read. The node then exits.
    pub(crate) unreadable: watch::Sender<Option<String>>,
    /// Follows each new placement.
    memory: Arc<Memory>,
}

impl Cluster {
    pub(crate) fn new(
        me: edkv_cluster::Node,
        placement: Placement,
        (listed, given_peers): (&[NodeEntry], Vec<String>),
        required_id: Option<ClusterId>,
        peer_tls: Option<PeerTls>,
        memory: Arc<Memory>,
    ) -> Self {
        memory.follow(&placement);
        let leader_changes = watch::Sender::new(());
        let (changed, desk_work) = (leader_changes.clone(), Arc::new(Notify::new()));
        let on_work = desk_work.clone();
        Self {
            me,
            peer_tls,
            listed_peers: listed.iter().map(|it| (it.id.clone(), it.peer.clone())).collect(),
            given_peers,
            name: placement.name.clone(),
            owners: SlotOwners::new(&placement.slots),
            saved_version: AtomicU64::new(0),
            enforced_users: AtomicU64::new(0),
            leaders: Leaders::default().notifying(move || changed.send_replace(())).timed_by(clock::boot_time),
            leader_changes,
            covered: Late::new(),
            errands: Errands::default(),
            detector: Detector::default(),
            availability: Availability::default(),
            heard_of: Late::new(),
            clock_record: ClockRecord::default(),
            foreign_callers: ForeignCallers::default(),
            watchwords: Late::new(),
            witnesses: Late::new(),
            peer_clocks: Late::new(),
            accused: Notify::new(),
            met_other_cluster: Notify::new(),
            desk: Desk::new(required_id, 0, clock::entropy(), move || on_work.notify_one()),
            desk_work,
            nursery: Arc::default(),
            closed_peers: Mutex::default(),
            vouchers: super::Vouchers::default(),
            packets: PeerPackets::default(),
            broken_links: Mutex::default(),
            id_for_clients: Mutex::default(),
            archiving: Default::default(),
            source_problem: Mutex::default(),
            saving_problem: Mutex::default(),
            latest_admin_op: Mutex::default(),
            removed: Notify::new(),
            unreadable: watch::Sender::new(None),
            memory,
            placement: watch::Sender::new(Arc::new(placement)),
        }
    }

    pub(crate) fn id(&self) -> NodeId {
        NodeId(self.me.number)
    }

    /// Whether the placement gives this node a replica of `shard`.
    pub(crate) fn holds(&self, shard: u32) -> bool {
        let placement = self.placement();
        placement.has_group(shard) && placement.group(shard).is_held_by(self.me.number)
    }

    pub(crate) fn placement(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    /// The cluster's current settings. This takes a lock that all threads share, so keep it off the path of a put.
    pub(crate) fn settings(&self) -> Settings {
        self.placement.borrow().settings.clone()
    }

    /// Whether `placement` lists this node at other addresses than it was started with.
    pub(crate) fn has_other_addresses_in(&self, placement: &Placement) -> bool {
        placement.node(self.me.number).is_some_and(|listed| listed.entry() != self.me.entry())
    }

    /// Subscribes to changes of the placement.
    pub(crate) fn placements(&self) -> watch::Receiver<Arc<Placement>> {
        self.placement.subscribe()
    }

    /// The shard that owns `slot`. This takes no lock.
    #[inline]
    pub(crate) fn shard_of(&self, slot: u16) -> u32 {
        self.owners.of(slot)
    }

    /// The current slot map. This takes a lock that all threads share, so keep it off the path of a put.
    pub(crate) fn slots(&self) -> SlotMap {
        self.placement.borrow().slots.clone()
    }

    /// Whether every shard of the cluster is known to serve. A shard in an ordinary failover counts as serving.
    pub(crate) fn do_all_shards_serve(&self) -> bool {
        let served = self.served_shards();
        self.slots().shards().all(|shard| served.contains(&shard))
    }

    /// The groups that count as serving.
    pub(crate) fn served_shards(&self) -> BTreeSet<u32> {
        let (now, placement) = (clock::now(), self.placement());
        let (nodes, heartbeat) = (placement.nodes.len(), placement.settings.timing.heartbeat_interval());
        self.detector.served(&placement, now, |node| !self.availability.has_failed(node, now.time, nodes, heartbeat))
    }

    /// The versions at which this node can work with a peer.
    pub(crate) fn versions(&self) -> Versions {
        Versions::since(self.placement.borrow().cluster_version)
    }

    /// Waits until the node's replicas [may speak](Witnesses::may_speak). Never returns if the node has been accused.
    pub(crate) async fn hear_witnesses(&self) {
        while !self.witnesses.may_speak(clock::now().time) {
            tokio::time::sleep(LISTENING_POLL).await;
        }
    }

    /// Makes the node exit, because of something that only a newer build can read.
    pub(crate) fn stop_for(&self, unreadable: String) {
        self.unreadable.send_modify(|first| _ = first.get_or_insert(unreadable));
    }

    /// Replaces the placement with a committed one of the same cluster, unless the current placement is at least as new.
    pub(crate) fn learn(&self, placement: Placement) {
        self.replace_if(placement, |known, new| new.cluster_id == known.cluster_id && new.version > known.version);
    }

    /// Replaces the placement with that of a refounded cluster, which is on the node's disk.
    pub(crate) fn adopt(&self, placement: Placement) {
        self.replace_if(placement, |_, _| true);
    }

    /// The cluster version never falls.
    fn replace_if(&self, placement: Placement, is_due: impl FnOnce(&Placement, &Placement) -> bool) {
        if let Err(why) = placement.cluster_version.check() {
            return self.stop_for(format!("cannot follow the cluster: {why}"));
        }
        // Before the placement admits a new node as a peer, so that no node votes with one that it could forget.
        self.heard_of.note_members(&placement);
        self.placement.send_if_modified(|known| {
            let is_due = is_due(known, &placement);
            if is_due {
                if placement.has_removed(&self.me.id) {
                    self.removed.notify_one();
                }
                self.memory.follow(&placement);
                if placement.slots != known.slots {
                    self.owners.set(&placement.slots);
                }
                let cluster_version = placement.cluster_version.max(known.cluster_version);
                *known = Arc::new(Placement { cluster_version, ..placement });
            }
            is_due
        });
    }

    /// Ends when the node leaves the cluster that it is in now. Its connections to peers must then end too.
    pub(crate) fn until_refounded(&self) -> impl Future<Output = ()> + use<> {
        let (mut placements, id) = (self.placements(), self.placement().cluster_id);
        async move { drop(placements.wait_for(|placement| placement.cluster_id != id).await) }
    }

    /// Takes a member's word that the cluster was finalized to `version`. Finalizing cannot be undone, so this holds even
    /// if a recovery of the meta group has lost the placement that said so.
    pub(crate) fn raise_version(&self, version: edkv_wire::Version) {
        if let Err(why) = version.check() {
            return self.stop_for(format!("cannot follow the cluster: {why}"));
        }
        self.placement.send_if_modified(|known| {
            let is_later = version > known.cluster_version;
            if is_later {
                Arc::make_mut(known).cluster_version = version;
            }
            is_later
        });
    }
}
