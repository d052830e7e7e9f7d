//! The overload scenarios: their clusters, loads and faults.

use std::time::Duration;

use ed_raft::Time;
use edkv_cluster::StepAside;
use fastrand::Rng;

use super::clients::Kind;
use super::network::Rate;
use super::node::Signs;

pub(super) const GREEDY_BYTES: usize = 1 << 20;

/// An overload scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// A zone is lost from machines of 21 nodes, and for 2 s after the failover one of the others passes 7,000 packets a second.
    /// Clients do not back off.
    Stall,
    /// A zone is lost and returns, while one of the others passes 12,000 packets a second. No node may step aside.
    ZoneLoss,
    /// The same, and the nodes of that machine may step aside.
    SickZoneLoss,
    /// A zone returns to machines of 21 nodes whose links are nearly full of bytes.
    ZoneReturn,
    /// Like `zone-return`, with empty disks.
    ZoneRebuilt,
    /// Like `zone-return`, but one zone missed the lost zone's last 30 ms, so the other took all its shards.
    LopsidedReturn,
    /// The same with one node in each zone. Not yet handled well.
    LopsidedNodeReturn,
    /// One of three nodes with 1,024 replicas each returns after 4 s. Its peers' cores have little room.
    ManyShardsReturn,
    /// For 12 s, both followers' links carry a quarter of the load.
    NarrowLinks,
    /// One follower's disk takes 1.5 s to flush, and the other nodes have hiccups of 50 ms.
    SlowFollower,
    /// One follower is rebuilt over a narrow link, and the other nodes have hiccups of 50 ms.
    RebuildingFollower,
    /// Two of five disks take 1.5 s to flush, and the other three take 80 ms.
    SlowDisks,
    /// A follower that was away for a second catches up from the log, while the load takes 90% of the leader's link.
    CatchUpByLog,
    /// Like `catch-up-by-log`, for a follower that has lost its disk.
    CatchUpBySnapshot,
    /// A follower that was away for a second returns to a leader whose link is too narrow for the load.
    CatchUpOverloaded,
    /// A follower's round trip grows by 50 ms. Later it is away for a second, under a light load.
    LongerRoute,
    /// The leader's round trips grow by 120 ms, under a light load.
    LongerRoutes,
    /// Like `longer-routes`, but TCP's window is 1 MiB. With the usual 256 KiB, the routes carry only 93% of the load.
    LongerWideRoutes,
    /// Every round trip takes 100 ms, and the home of 16 shards is cut off for two seconds
    DistantReturn,
    /// Links are too narrow for the load for 6 s, beside a follower whose own link stays far too narrow.
    OverloadEnds,
    /// Like `overload-ends`, but the quorum's link recovers to only a little more than the load.
    OverloadBarelyEnds,
    /// Like `overload-barely-ends`, beside a follower that is over half as fast as the quorum but too slow for the load.
    SlowerVoter,
    /// One client floods a leader whose followers' links are narrow, beside a quiet client.
    Flood,
    /// A follower that was away for 1.5 s returns to a flood that fills every node's core. Its own is a fifth slower.
    BusyCores,
    /// The same, but other programs take half of each core, so no node counts as busy.
    SharedCores,
    /// `busy-cores` with a flood of 60,000 puts a second in place of 100,000, for 10 s in place of 15.
    BrieflyBusyCores,
    /// `shared-cores` with that smaller flood.
    BrieflySharedCores,
    /// The shards' home changes, while both followers' links are far too narrow for values of 1 MiB.
    NarrowHandover,
    /// The same with six shards, and the new home's link is the narrower. Clients fill that link too, until its
    /// queue is longer than a lease. Not yet handled well.
    NarrowerHome,
    /// Six shards of 1 MiB values get a new home, while entries fill the link out of whichever node leads.
    FullLinksHome,
    /// The same load and links. The home is cut off for 2 s, and then has to pass its probation. Not yet handled well.
    FullLinksReturn,
    /// The same load. The leader's link shrinks to 6 MB a second, and the other links stay fast.
    NarrowLeader,
    /// Every node can send 8 MB a second, in bursts of 1 MB, and one shard is flooded with values of 256 KiB.
    ShortBursts,
    /// The same with 4 MB a second, in bursts of 16 MB.
    LongBursts,
    /// The same with 2 MB a second and no bursts, so that a link's queue grows longer than a lease.
    LongQueues,
    /// The same with 2 MB a second, in bursts of 16 MB.
    SlowLongBursts,
    /// The same with 1 MB a second and no bursts.
    LongerQueues,
    /// Like `longer-queues`, but each of the three nodes leads two shards.
    SlowThreeLeaders,
    /// Like `long-queues`, with four shards of five replicas, and 3 MB a second.
    SlowFiveReplicas,
    /// The same in bursts of 24 MB.
    SlowFiveBursts,
    /// Five nodes with 64 nearly idle shards can each send 3 MB a second, and are all cut off for 3 s.
    IdleReturn,
    /// One client floods one of twelve shards with values of 1 MiB, beside a steady load. There are five replicas.
    Greedy,
    /// Each node takes 300 puts a second.
    Trickle,
    /// No faults, under the load that three nodes are sized for.
    Calm,
}

#[derive(Clone, Copy)]
pub(super) struct Workload {
    pub(super) kind: Kind,
    pub(super) per_second: u64,
    /// Whether this client's latencies are reported.
    pub(super) is_quiet: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Change {
    Isolate,
    /// The same, and the clients look for another leader of every shard that it led.
    Lose,
    Return,
    /// The zone's nodes restart with empty disks.
    Wipe,
    Sending(Rate),
    /// After a rest, it can send at once what its rate allows in this time.
    Bursts(Duration),
    Receiving(Rate),
    /// What it sends to other zones takes this much longer to arrive.
    Detour(Duration),
    /// The same for what other zones send to it.
    DetourInbound(Duration),
    /// What its kernel reports from now on.
    Shows(Signs),
    /// What each of its nodes' processors gets through, and the part of a core that other programs take.
    Processor(Rate, f32),
    /// It becomes the home of every shard.
    Home,
    FlushTime(Duration),
    /// The zone's links and disks stall for this long.
    Hiccup(Duration),
    /// It sends nothing for this long.
    LinkStall(Duration),
    DiskStall(Duration),
    /// Its nodes get `SIGTERM`.
    Stop,
}

pub(super) struct Plan {
    /// The number of zones. Each zone is one machine, and has one replica of every shard.
    pub(super) zones: usize,
    /// How many zones, counting from the first, are the homes of shards.
    pub(super) home_zones: usize,
    pub(super) nodes_per_machine: usize,
    pub(super) shards: u32,
    /// The number of keys in each shard.
    pub(super) keys: u32,
    pub(super) value_bytes: u64,
    pub(super) clients: Vec<Workload>,
    pub(super) clients_back_off: bool,
    pub(super) step_aside: StepAside,
    /// The most bytes that one connection has in the network, like TCP's window. The rest waits at the sender.
    pub(super) window_bytes: u64,
    /// Each change, with its time in milliseconds and its zone.
    pub(super) changes: Vec<(u64, usize, Change)>,
    /// The start and the end of the measurement, in milliseconds.
    pub(super) measured: (u64, u64),
}

impl Plan {
    /// With one loud client, and many quiet ones.
    fn flooded(self) -> Self {
        Self { clients: [vec![loud(100_000)], quiet(1_000, 3_000)].concat(), ..self }
    }

    /// The first leaders have been elected by then.
    pub(super) const LOAD_BEGINS: Time = Time(500_000_000);

    pub(super) fn nodes(&self) -> usize {
        self.zones * self.nodes_per_machine
    }

    /// The nodes that hold `shard`, with its home first.
    pub(super) fn replicas(&self, shard: u32) -> Vec<usize> {
        let (home, row) = (shard as usize % self.home_zones, shard as usize / self.home_zones);
        let node = |step| {
            (home + step) % self.zones * self.nodes_per_machine + (row + step * (home + 1)) % self.nodes_per_machine
        };
        (0..self.zones).map(node).collect()
    }

    fn after(self, earlier: [(u64, usize, Change); 2]) -> Self {
        Self { changes: earlier.into_iter().chain(self.changes).collect(), ..self }
    }

    /// Keys are uneven: the last shard has about three times the calls of the first.
    pub(super) fn draw_shard(&self, rng: &mut Rng) -> u32 {
        let shard = rng.u32(..self.shards);
        if rng.bool() { shard } else { shard.max(rng.u32(..self.shards)) }
    }

    /// One node leads 64 shards, under `puts` a second from four clients, beside a quiet client.
    pub(super) fn one_leader(puts: u64, measured: (u64, u64), changes: Vec<(u64, usize, Change)>) -> Self {
        let clients = [vec![loud(puts / 4); 4], quiet(200, 500)].concat();
        let (zones, home_zones, nodes_per_machine, shards, keys, value_bytes) = (3, 1, 1, 64, 500, 1000);
        Self {
            zones,
            home_zones,
            nodes_per_machine,
            shards,
            keys,
            value_bytes,
            clients,
            clients_back_off: true,
            step_aside: StepAside::default(),
            window_bytes: 256 << 10,
            changes,
            measured,
        }
    }

    /// Three nodes lead six shards, under more puts than their cores take. The slowest node is away for 1.5 s.
    fn full_cores(stolen: f32, puts: u64, seconds: u64) -> Self {
        let core = |zone, speed| (0, zone, Change::Processor(Rate { packets: 50_000, ..megabytes(speed) }, stolen));
        let changes =
            vec![core(0, 100), core(1, 100), core(2, 80), (2000, 2, Change::Isolate), (3500, 2, Change::Return)];
        Self {
            home_zones: 3,
            shards: 6,
            keys: 2500,
            value_bytes: 4000,
            ..Self::one_leader(puts, (3500, 3500 + 1000 * seconds), changes)
        }
    }

    /// Six shards of large values get a new home, whose link is narrower than the other follower's.
    fn narrower_home() -> Self {
        let link = |zone, rate| (0, zone, Change::Receiving(megabytes(rate)));
        let plan = Self::one_leader(0, (8000, 28_000), vec![link(1, 8), link(2, 6), (8000, 2, Change::Home)]);
        Self { shards: 6, keys: 8, value_bytes: 1 << 20, clients: vec![loud(10); 6], ..plan }
    }

    /// The same shards and clients, where every node can send only 10 MB a second.
    pub(super) fn full_links_home() -> Self {
        let links = (0..3).map(|zone| (0, zone, Change::Sending(megabytes(10))));
        Self { changes: links.chain([(8000, 2, Change::Home)]).collect(), ..Self::narrower_home() }
    }

    /// The same, but the old home is away for a while, and there is no new one.
    fn full_links_return() -> Self {
        let links = (0..3).map(|zone| (0, zone, Change::Sending(megabytes(10))));
        let changes = links.chain([(6000, 0, Change::Isolate), (8000, 0, Change::Return)]).collect();
        Self { changes, measured: (8000, 68_000), ..Self::narrower_home() }
    }

    /// The same load, where only the leader's link becomes narrow.
    fn narrow_leader() -> Self {
        Self { changes: vec![(8000, 0, Change::Sending(megabytes(6)))], ..Self::narrower_home() }
    }

    /// One shard of large values, on equal links that are too narrow for the load but pass a `burst` at once.
    pub(super) fn equal_links(rate: u64, burst: Duration) -> Self {
        let link = |zone| [(0, zone, Change::Sending(megabytes(rate))), (0, zone, Change::Bursts(burst))];
        let plan = Self::one_leader(0, (500, 15_000), (0..3).flat_map(link).collect());
        Self { shards: 1, keys: 8, value_bytes: 256 << 10, clients: vec![loud(200); 4], ..plan }
    }

    /// The same, with four shards of five replicas.
    fn five_equal_links(burst: Duration) -> Self {
        let link = |zone| [(0, zone, Change::Sending(megabytes(3))), (0, zone, Change::Bursts(burst))];
        Self { zones: 5, shards: 4, changes: (0..5).flat_map(link).collect(), ..Self::equal_links(3, burst) }
    }

    /// A moderate load, in which the first two zones take turns to stall for 50 ms.
    fn with_hiccups(changes: &[(u64, usize, Change)]) -> Self {
        let hiccup = Change::Hiccup(Duration::from_millis(50));
        let hiccups = (0..8).map(|count| (3000 + 700 * count, count as usize % 2, hiccup));
        Self::one_leader(10_000, (2000, 9000), hiccups.chain(changes.iter().copied()).collect())
    }

    /// A follower is away for a second, and undergoes `change`. The leader can send `link` MB a second.
    fn catching_up(link: u64, change: Change) -> Self {
        let away = [(3000, 2, Change::Isolate), (4000, 2, change), (4000, 2, Change::Return)];
        let changes = [(0, 0, Change::Sending(megabytes(link)))].into_iter().chain(away).collect();
        Self::one_leader(20_000, (4000, 24_000), changes)
    }

    fn idle_return() -> Self {
        let node = |zone| {
            [(0, Change::Sending(megabytes(3))), (2000, Change::Isolate), (5000, Change::Return)]
                .map(|(at, it)| (at, zone, it))
        };
        let plan = Self::one_leader(0, (5000, 35_000), (0..5).flat_map(node).collect());
        Self { zones: 5, home_zones: 5, value_bytes: 10, clients: quiet(640, 20), ..plan }
    }

    /// A light load on two shards, while the leader's routes grow longer step by step, or else one follower's at once.
    fn detoured(is_leader: bool) -> Self {
        let detour = |ms| Change::Detour(Duration::from_millis(ms));
        let (measured, changes) = match is_leader {
            true => ((10_000, 20_000), (1..=12).map(|step| (1000 + 100 * step, 0, detour(10 * step))).collect()),
            false => {
                ((4000, 24_000), vec![(2000, 2, detour(50)), (3000, 2, Change::Isolate), (4000, 2, Change::Return)])
            }
        };
        Self { shards: 2, ..Self::one_leader(2000, measured, changes) }
    }

    fn many_shards_return() -> Self {
        let core = |zone| (0, zone, Change::Processor(Rate { packets: 50_000, ..megabytes(60) }, 0.0));
        let changes = (0..3).map(core).chain([(2000, 0, Change::Isolate), (6000, 0, Change::Return)]);
        let plan = Self::one_leader(40_000, (6000, 14_000), changes.collect());
        Self { home_zones: 3, shards: 1024, value_bytes: 250, ..plan }
    }

    fn distant_return() -> Self {
        let detours = (0..3).map(|zone| (1000, zone, Change::Detour(Duration::from_millis(50))));
        let changes = detours.chain([(2000, 0, Change::Isolate), (4000, 0, Change::Return)]);
        Self { shards: 16, ..Self::one_leader(2000, (4000, 14_000), changes.collect()) }
    }

    fn calm() -> Self {
        let clients = [vec![loud(37_500); 4], quiet(200, 3_000)].concat();
        Self { home_zones: 3, value_bytes: 250, clients, ..Self::one_leader(0, (1000, 2000), Vec::new()) }
    }

    fn greedy() -> Self {
        let core = |zone| (0, zone, Change::Processor(Rate { packets: 50_000, ..megabytes(60) }, 0.0));
        let plan = Self::one_leader(30_000, (3000, 9000), (0..5).map(core).collect());
        let clients = [plan.clients.clone(), vec![Workload { kind: Kind::LargePut, ..loud(200) }]].concat();
        Self { zones: 5, shards: 12, keys: 16, value_bytes: 250, clients, ..plan }
    }

    fn trickle() -> Self {
        let plan = Self::one_leader(0, (1000, 11_000), Vec::new());
        Self { home_zones: 3, shards: 3, value_bytes: 250, clients: quiet(900, 18), ..plan }
    }

    /// Three of the 48 machines that held 1,000 nodes and 1,024 shards, with their part of 1,500,000 puts a second.
    fn crowded(link: Rate, measured: (u64, u64), mut changes: Vec<(u64, usize, Change)>) -> Self {
        changes.extend((0..3).flat_map(|zone| [(0, zone, Change::Sending(link)), (0, zone, Change::Receiving(link))]));
        let clients = [vec![loud(18_000); 5], quiet(500, 1_800)].concat();
        Self {
            home_zones: 3,
            nodes_per_machine: 21,
            shards: 63,
            value_bytes: 250,
            clients,
            ..Self::one_leader(0, measured, changes)
        }
    }
}

fn loud(per_second: u64) -> Workload {
    Workload { kind: Kind::Put, per_second, is_quiet: false }
}

fn quiet(puts: u64, syncs: u64) -> Vec<Workload> {
    [(Kind::Put, puts), (Kind::Sync, syncs)]
        .map(|(kind, per_second)| Workload { kind, per_second, is_quiet: true })
        .into()
}

pub(super) fn megabytes(per_second: u64) -> Rate {
    Rate { bytes: per_second * 1_000_000, packets: 1_000_000 }
}

impl Scenario {
    pub(super) fn plan(self) -> Plan {
        use Change::*;
        let ms = Duration::from_millis;
        let tunnel = Rate { packets: 38_000, ..megabytes(1000) };
        let slowed = |at, packets| [Sending, Receiving].map(|queue| (at, 1, queue(Rate { packets, ..tunnel })));
        let zone_loss = [[(2000, 2, Isolate), (5000, 2, Return)], slowed(2000, 12_000)].concat();
        let zone_return = |change| {
            let changes = vec![(2000, 2, Isolate), (5000, 2, change), (5000, 2, Return)];
            Plan { keys: 4000, ..Plan::crowded(megabytes(33), (5000, 20_000), changes) }
        };
        let narrow = |at, rate| [1, 2].map(|zone| (at, zone, Receiving(megabytes(rate)))).to_vec();
        let (with_hiccups, catch_up) = (Plan::with_hiccups, Plan::catching_up);
        let overload_ends = |slower, link, measured| {
            let rates = [(0, 2, slower), (0, 1, 8), (6000, 1, link)];
            Plan::one_leader(10_000, measured, rates.map(|(at, zone, it)| (at, zone, Receiving(megabytes(it)))).into())
        };
        match self {
            Self::Stall => {
                let changes = [&[(2000, 2, Isolate)][..], &slowed(2500, 7_000), &slowed(4500, tunnel.packets)].concat();
                Plan { clients_back_off: false, ..Plan::crowded(tunnel, (2000, 7000), changes) }
            }
            Self::ZoneLoss => Plan { step_aside: StepAside::Never, ..Self::SickZoneLoss.plan() },
            Self::SickZoneLoss => Plan::crowded(tunnel, (2000, 20_000), zone_loss),
            Self::ZoneReturn => zone_return(Return),
            Self::ZoneRebuilt => zone_return(Wipe),
            Self::LopsidedReturn => zone_return(Return).after([(1970, 1, Isolate), (2000, 1, Return)]),
            Self::LopsidedNodeReturn => Plan { nodes_per_machine: 1, ..Self::LopsidedReturn.plan() },
            Self::NarrowLinks => Plan::one_leader(20_000, (2000, 14_000), narrow(2000, 5)),
            Self::SlowFollower => with_hiccups(&[(2000, 2, FlushTime(ms(1500)))]),
            Self::RebuildingFollower => with_hiccups(&[(2000, 2, Receiving(megabytes(16))), (2000, 2, Wipe)]),
            Self::SlowDisks => {
                let disks = (0..5).map(|zone| (2000, zone, FlushTime(ms(if zone < 3 { 80 } else { 1500 }))));
                Plan { zones: 5, home_zones: 3, ..Plan::one_leader(10_000, (2000, 8000), disks.collect()) }
            }
            Self::CatchUpByLog => catch_up(48, Return),
            Self::CatchUpOverloaded => catch_up(30, Return),
            Self::CatchUpBySnapshot => catch_up(48, Wipe),
            Self::LongerRoute | Self::LongerRoutes => Plan::detoured(self == Self::LongerRoutes),
            Self::LongerWideRoutes => Plan { window_bytes: 1 << 20, ..Plan::detoured(true) },
            Self::ManyShardsReturn => Plan::many_shards_return(),
            Self::DistantReturn => Plan::distant_return(),
            Self::OverloadEnds => overload_ends(2, 24, (10_000, 16_000)),
            Self::OverloadBarelyEnds => overload_ends(2, 12, (50_000, 56_000)),
            Self::SlowerVoter => overload_ends(8, 13, (32_000, 38_000)),
            Self::Flood => Plan::one_leader(0, (3000, 6000), narrow(0, 20)).flooded(),
            Self::BusyCores => Plan::full_cores(0.0, 100_000, 15),
            Self::SharedCores => Plan::full_cores(0.5, 100_000, 15),
            Self::BrieflyBusyCores => Plan::full_cores(0.0, 60_000, 10),
            Self::BrieflySharedCores => Plan::full_cores(0.5, 60_000, 10),
            Self::NarrowHandover => {
                let plan = Plan::one_leader(0, (4000, 14_000), [narrow(2000, 4), vec![(4000, 2, Home)]].concat());
                Plan { shards: 2, keys: 8, value_bytes: 1 << 20, clients: vec![loud(30)], ..plan }
            }
            Self::NarrowerHome => Plan::narrower_home(),
            Self::FullLinksHome => Plan::full_links_home(),
            Self::FullLinksReturn => Plan::full_links_return(),
            Self::NarrowLeader => Plan::narrow_leader(),
            Self::ShortBursts => Plan::equal_links(8, ms(125)),
            Self::LongBursts => Plan::equal_links(4, ms(4000)),
            Self::LongQueues => Plan::equal_links(2, ms(0)),
            Self::SlowLongBursts => Plan::equal_links(2, ms(8000)),
            Self::LongerQueues => Plan::equal_links(1, ms(0)),
            Self::SlowThreeLeaders => Plan { shards: 6, home_zones: 3, ..Plan::equal_links(1, ms(0)) },
            Self::SlowFiveReplicas => Plan::five_equal_links(ms(0)),
            Self::SlowFiveBursts => Plan::five_equal_links(ms(8000)),
            Self::IdleReturn => Plan::idle_return(),
            Self::Greedy => Plan::greedy(),
            Self::Trickle => Plan::trickle(),
            Self::Calm => Plan::calm(),
        }
    }
}
