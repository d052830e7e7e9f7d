//! Reconciling a node's replicas with the placement: starting missing replicas, giving each replica its target, and
//! removing replicas whose deletion the shard's leader has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Boot, Config, Floor, HistoryId, Index, NodeId, Position, Term, Window};
use edkv_cluster::{Node, Placement, Settings, Timing};
use edkv_log::{Checkpoints, Chunks, Preload, Preloaded, Recovered};
use edkv_store::{DurableRule, FeedKeys, FeedSetting, Prefixes, SlotSet};
use edkv_wire::{META_GROUP, group_label};

use super::splits::{apply_splits, may_renew, may_start_empty, placed_as};
use super::{Host, LeaderInfo};
use crate::recovery::SeedReader;
use crate::replica::{Claim, Life, Mandate, RecoveryError, Seedling, Shard, Start, Target, Zones, preload};

/// Several round trips between any two places on Earth.
pub(crate) const AMPLE_LEASE: Duration = Duration::from_secs(2);

/// Whether `placement` affects `host` since version `saved`. If so, save the placement before acting on it, or a
/// restart would recreate a deleted replica, empty, and a refounding would lack the users, the role or the rule for durable keys.
pub fn concerns(host: &impl Host, placement: &Placement, saved: u64) -> bool {
    let mut changed = placement.groups().filter(|(_, placed)| placed.revision > saved);
    let is_finalized = |group| host.with_shard(group, |it| it.cluster_version() != placement.cluster_version);
    changed.any(|(group, placed)| placed.is_held_by(host.id().0) || host.with_shard(group, |_| ()).is_some())
        || placement.groups_on(host.id().0).find_map(is_finalized) == Some(true)
        || placement.durable_keys_version.max(placement.users.version) > saved + 1
        || placement.settings.role.is_some_and(|order| order.version > saved + 1)
}

/// Whether `host` surely runs on the disk that its node has had. A copy has no freshness marker, so none of its replicas
/// is verified, unless a replica has no peer and verifies itself. True if the node should hold nothing.
pub fn has_own_data(host: &impl Host) -> bool {
    let is_verified = |group| host.with_shard(group, |it| it.replica().status().is_verified()) == Some(true);
    let groups = Vec::from_iter(host.placement().groups_on(host.id().0));
    groups.is_empty() || (host.placement().copies() > 1 && groups.into_iter().any(is_verified))
}

/// The slots that node `me` holds, and every other node with the slots that it holds.
pub fn held_slots(placement: &Placement, me: NodeId) -> (SlotSet, BTreeMap<u32, SlotSet>) {
    let mut shards = BTreeMap::from_iter(placement.nodes.iter().map(|node| (node.number, Vec::new())));
    for shard in placement.slots.shards() {
        placement.group(shard).holders().for_each(|holder| shards.entry(holder).or_default().push(shard));
    }
    let slots_of = |shards: Vec<u32>| shards.into_iter().flat_map(|shard| placement.slots.slots_of(shard)).collect();
    let mut peers = BTreeMap::from_iter(shards.into_iter().map(|(node, shards)| (node, slots_of(shards))));
    (peers.remove(&me.0).unwrap_or_default(), peers)
}

/// The groups to start replicas for. Includes groups that are only in the log, because only a shard's leader can allow
/// a replica's deletion. Leaves out a child that a replica in the log may yet bear.
pub fn groups_to_start(host: &impl Host, placement: &Placement, log: &Recovered) -> BTreeSet<u32> {
    let logged = BTreeSet::from_iter(log.groups());
    let may_be_child = |&&group: &&u32| !placement.has_group(group) || placement.group(group).origin.is_some();
    logged.iter().filter(may_be_child).for_each(|&child| host.nursery().set_claim(child, Claim::Doubtful));
    let may_be_born = |&group: &u32| placement.lineage(group).skip(1).any(|ancestor| logged.contains(&ancestor));
    placement.groups_on(host.id().0).filter(|group| !may_be_born(group)).chain(log.groups()).collect()
}

/// Loads checkpoints for [`start_replica`] while the log is being opened.
pub struct Preloader<'a> {
    /// The placement with which the replicas will start.
    pub placement: &'a Placement,
    /// A fresh random number.
    pub entropy: u64,
    /// How many checkpoints may be loaded side by side.
    pub threads: usize,
    /// Whether memory can be spared for more of them. Their keys may include many that later records delete.
    pub has_room: &'a (dyn Fn() -> bool + Sync),
    /// See [`Preload::may_keep`].
    pub may_keep: &'a (dyn Fn(u64) -> bool + Sync),
}

impl Preload for Preloader<'_> {
    fn threads(&self) -> usize {
        self.threads
    }

    fn may_keep(&self, bytes: u64) -> bool {
        (self.may_keep)(bytes)
    }

    fn wants(&self, group: u32) -> bool {
        // That leaves out the meta group, which is small, and may be about to get another number.
        group < self.placement.slots.shard_count() && (self.has_room)()
    }

    fn load(&self, group: u32, chunks: &mut Chunks) -> Option<Preloaded> {
        let config = protocol_config(self.placement, group, Duration::ZERO);
        preload(self.placement.hash_seed.unwrap_or(self.entropy), &config, chunks, self.has_room)
    }
}

/// Starts the replica of `group` from its records in `log`. `boot` is the log's finding about the disk.
pub fn start_replica(
    host: &impl Host,
    group: u32,
    placement: &Placement,
    boot: Boot,
    log: Option<&Recovered>,
) -> Result<(), RecoveryError> {
    let start = Start {
        shard: group,
        node: host.id(),
        hash_seed: placement.hash_seed,
        config: protocol_config(placement, group, Duration::ZERO),
        boot: Boot { seed: host.entropy(), ..boot },
    };
    let mut shard = Shard::recover(start, log, || host.now())?;
    apply_placement_alone(host, &mut shard, placement);
    host.add_replica(shard);
    Ok(())
}

/// Starts the replaced replica of `group` again, from `seed` or else empty. This blocks.
pub(crate) fn restart_replica(
    host: &impl Host,
    group: u32,
    placement: &Placement,
    boot: Boot,
    seed: Option<SeedReader>,
    checkpoints: &Checkpoints,
) -> io::Result<()> {
    let (mandate, config) = (Mandate::of(placement, group), protocol_config(placement, group, Duration::ZERO));
    let seedling = match seed {
        Some(seed) => Seedling::load(
            if group == META_GROUP { seed } else { seed.within(placement.slots.slots_of(group)) },
            (group, host.id()),
            mandate,
            &config,
            checkpoints,
            placement.hash_seed,
            host.entropy(),
        )?,
        None => Seedling::empty(mandate, placement.hash_seed, host.entropy()),
    };
    host.with_shard(group, |shard| {
        shard.start_anew(host.now(), boot, seedling);
        apply_placement_alone(host, shard, placement);
    });
    Ok(())
}

/// Keeps a node's replicas in line with its placement.
#[derive(Default)]
pub struct Reconciling {
    /// The placement that every replica has been given, and whether the node was then in the wrong cluster.
    given: Option<(Arc<Placement>, bool)>,
    leaders_version: u64,
    /// The groups whose replicas are on their way in or out, or halted.
    unsettled: BTreeSet<u32>,
}

impl Reconciling {
    /// Starts, updates and removes replicas to match `placement`. If that is the same as at the last call, looks only at
    /// the groups that something has happened to. Returns the groups whose replicas are [replaced](Life::Replaced), for
    /// the [`Steward`](crate::recovery::Steward).
    pub fn review(&mut self, host: &impl Host, placement: &Arc<Placement>, boot: Boot) -> Vec<u32> {
        host.desk().tidy(&host.placement());
        let mut due = std::mem::take(&mut self.unsettled);
        due.extend(host.detector().polled.take());
        due.extend(host.leaders().since(&mut self.leaders_version).iter().map(|it| it.shard));
        let is_wrong = host.desk().is_in_wrong_cluster(placement);
        let given = self.given.replace((placement.clone(), is_wrong));
        let has_left = given.as_ref().is_some_and(|(given, _)| given.cluster_id != placement.cluster_id);
        if given.is_none_or(|(given, was_wrong)| !Arc::ptr_eq(&given, placement) || was_wrong != is_wrong) {
            due.extend(placement.group_numbers());
        }

        let (mut homes, mut zones, mut replaced) = (None, None, Vec::new());
        for group in due {
            let home = placed_as(placement, group).map(|it| homes.get_or_insert_with(|| placement.homes()).node_of(it));
            let zones = zones.get_or_insert_with(|| zones_of(placement));
            let Some((life, is_unwanted)) = reconcile(host, placement, (group, home, zones), boot) else {
                self.unsettled.extend(is_held(host, placement, group).then_some(group));
                continue;
            };
            replaced.extend((life == Life::Replaced).then_some(group));
            self.unsettled
                .extend((life != Life::Active || is_unwanted || !placement.has_group(group)).then_some(group));
        }
        if has_left {
            report_leaders_again(host, placement);
        }
        replaced.retain(|&group| may_renew(host, placement, group));
        host.desk().note_in_force(placement);
        replaced
    }
}

/// A node forgets the reports of splits, and the leaders of unlisted children, when it leaves a cluster. A replica would
/// repeat those only once they change.
fn report_leaders_again(host: &impl Host, placement: &Placement) {
    let ordered_child = placement.splitting.map(|_| placement.slots.shard_count());
    let leader_of = |shard: &mut Shard| LeaderInfo::of(shard).filter(|_| shard.life() == Life::Active);
    for group in placement.shards_on(host.id().0).chain(ordered_child) {
        // A report of a move may still be of the other cluster's placement.
        let info = host.with_shard(group, leader_of).flatten();
        info.into_iter().for_each(|info| host.leaders().learn(LeaderInfo { move_report: None, ..info }));
    }
}

fn is_held(host: &impl Host, placement: &Placement, group: u32) -> bool {
    placement.has_group(group) && placement.group(group).is_held_by(host.id().0)
}

/// Returns the life of the node's replica of `group`, and whether that is unwanted.
fn reconcile(
    host: &impl Host,
    placement: &Placement,
    (group, home, zones): (u32, Option<&Node>, &Zones),
    boot: Boot,
) -> Option<(Life, bool)> {
    if host.with_shard(group, |shard| shard.is_gone()) == Some(true) {
        host.remove_replica(group);
        if !placement.has_group(group) {
            host.nursery().end_claim(group);
        }
        tracing::info!(shard = %group_label(group), "deleted a replica that has moved away");
    }
    let (heard, state_of) = (host.leaders().of(group), |shard: &mut Shard| (shard.life(), shard.is_unwanted()));
    let state = host.with_shard(group, |shard| {
        apply_placement(host, shard, placement, home, zones.clone());
        heard.into_iter().for_each(|it| shard.on_gossiped_leader(host.now(), it.epoch, it.leader));
        shard.note_absences(|node| host.detector().silent_since(placement, host.now().time, node));
        state_of(shard)
    });
    if state.is_some() || !is_held(host, placement, group) || !may_start_empty(host, placement, group) {
        return state;
    }
    start_replica(host, group, placement, boot, None).expect("there is nothing to misread");
    tracing::info!(shard = %group_label(group), "started a new replica");
    host.with_shard(group, state_of)
}

pub(super) fn apply_placement_alone(host: &impl Host, shard: &mut Shard, placement: &Placement) {
    let home = placed_as(placement, shard.number()).map(|group| placement.home_node(group));
    apply_placement(host, shard, placement, home, zones_of(placement));
}

fn apply_placement(host: &impl Host, shard: &mut Shard, placement: &Placement, home: Option<&Node>, zones: Zones) {
    shard.set_cluster_version(placement.cluster_version);
    apply_splits(host, shard, placement);
    let awaits_id = host.desk().is_in_wrong_cluster(placement);
    let Some((group, home)) = placed_as(placement, shard.number()).zip(home) else {
        let mandate = Mandate { history: Default::default(), ..Mandate::of(placement, META_GROUP) };
        return shard.set_mandate(host.now(), mandate, awaits_id);
    };
    let placed = placement.group(group);
    let former_lease = shard.replica().status().stored_lease().max(shard.replica().config().lease);
    shard.configure(protocol_config(placement, shard.number(), former_lease));
    shard.configure_feed(feed_setting(placement, shard.number()));
    if shard.number() != META_GROUP {
        let (patterns, users) = (placement.settings.durable_keys.as_str().to_owned(), placement.users.durable_names());
        let (version, is_remote) = (placement.durable_keys_version, placement.settings.is_remote());
        shard.set_durable_rule(DurableRule { version, patterns, users, is_remote });
        if placement.was_recovered() {
            shard.set_recovered_version(placement.version);
        }
        shard.set_role(edkv_cluster::role::order_for(placement, group));
        shard.set_ancestry(placement.settings.regions.is_heir());
        shard.set_standby(placement.settings.regions.standby.map(|standby| standby.link));
        shard.configure_feed_keys(feed_keys(placement));
        shard.want_events(placement.settings.notify_keyspace_events);
    }
    shard.set_replica_max_age(placement.settings.replica_max_age);
    shard.set_home(NodeId(home.number));
    // A drained node stays the home until its replica begins to move.
    let must_leave = placement.node(host.id().0).is_some_and(|me| !me.is_active() && me != home);
    let stand_ins = placement.replicas(group).filter(|node| must_leave && node.is_active());
    shard.set_stand_ins(stand_ins.map(|node| NodeId(node.number)).collect());
    shard.set_zones(zones);
    let (members, leaving) = (ids(&placed.replicas), ids(&placed.leaving));
    shard.set_target(Target { members, leaving, revision: placed.revision, rate: Some(placement.settings.move_rate) });
    let floor = placed.floor.filter(|_| group == shard.number()).map(|floor| {
        let entry = Position { term: Term(floor.term), index: Index(floor.index) };
        Floor { history: HistoryId(floor.history), entry }
    });
    shard.set_floor(host.now(), floor);
    shard.set_mandate(host.now(), Mandate::of(placement, group), awaits_id);
}

pub(crate) fn feed_keys(placement: &Placement) -> FeedKeys {
    FeedKeys { prefixes: Prefixes::new(placement.settings.feed_keys.prefixes()), version: placement.version }
}

/// The setting for the feed of `group`. The meta group has no feed, and nor has a copy of another cluster.
pub(crate) fn feed_setting(placement: &Placement, group: u32) -> FeedSetting {
    let has_none = group == META_GROUP || placement.settings.regions.is_copy();
    let keep = if has_none { 0 } else { placement.settings.feed.keep };
    FeedSetting { keep, version: placement.version }
}

fn zones_of(placement: &Placement) -> Zones {
    Zones::new(placement.nodes.iter().map(|node| (NodeId(node.number), node.zone.clone())).collect())
}

fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

/// The protocol's settings for `group`. No setting may stop the meta group, which is needed to change the setting back.
/// So the meta group keeps the default window, and never uses a lease shorter than the default. Long links may need more
/// than that, so it also keeps the lease that it has been using, `former_lease`, up to [`AMPLE_LEASE`].
fn protocol_config(placement: &Placement, group: u32, former_lease: Duration) -> Config {
    let Settings { mut timing, mut window, .. } = placement.settings;
    if group == META_GROUP {
        window = Default::default();
        timing.lease = timing.lease.max(Timing::default().lease).max(former_lease.min(AMPLE_LEASE));
    }
    Config {
        lease: timing.lease,
        heartbeat: timing.heartbeat_interval(),
        stagger: timing.lease / 4,
        write_off_after: placement.settings.write_off_after,
        trusts_disks: !placement.settings.volume_rollbacks.are_possible(),
        window: Window { age: window.age, entries: window.entries, bytes: window.bytes },
        ..Config::default()
    }
}
