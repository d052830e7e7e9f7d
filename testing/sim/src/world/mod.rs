//! The simulated world in which hosts run: one loop that takes the next event from the queue and handles the event.
//!
//! First, [`clients`] send requests while [`faults`] are injected, some at random times and some at the moments that
//! [`watch`] detects. Then comes [`healing`], and in some runs one of the [`trials`]. Finally, every answer that
//! clients received is checked.

mod aimed_trials;
mod clients;
mod clock;
mod defects;
mod disks;
mod event_queue;
mod faults;
mod feed;
mod healing;
mod inputs;
mod interception;
mod lease_trials;
mod locks;
mod machine;
mod moves;
mod network;
mod per_machine;
mod reboots;
mod recovery;
mod stops;
mod traced;
mod trials;
mod uplink;
mod watch;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use ed_raft::{NodeId, Replica, Time};
use fastrand::Rng;

use self::clients::ShardRecord;
pub(crate) use self::event_queue::EventQueue;
pub(crate) use self::faults::Fault;
use self::inputs::Input;
use self::interception::Interception;
use self::machine::Machine;
use self::moves::Placements;
use self::network::Link;
use self::per_machine::PerMachine;
pub(crate) use self::traced::Traced;
use self::trials::Load;
pub(crate) use self::trials::Trial;
pub(crate) use self::watch::Moment;
use crate::check::{Transcript, Violation, Violations, check_promises};
use crate::host::{Disk, Host, Io};
use crate::model::Keys;
use crate::rng::RngExt;
use crate::scenario::Scenario;
use crate::{Count, Stats};

/// A run that takes more events than this is in a livelock.
const MAX_EVENTS: u64 = 5_000_000;

/// Prints a line of the trace, if tracing is on.
macro_rules! trace {
    ($world:expr, $($words:tt)*) => {
        if $world.is_traced {
            println!("{:>10.3} ms  {}", $world.event_queue.now.0 as f64 / 1e6, format_args!($($words)*))
        }
    };
}
use trace;

pub(crate) struct World<H: Host> {
    scenario: Scenario,
    event_queue: EventQueue<Event<H::Packet>>,
    io: Io<H::Packet>,
    machines: PerMachine<Machine<H>>,
    links: Vec<Link>,
    interception: Interception<H::Packet>,
    shards: Vec<ShardRecord>,
    placements: Vec<Placements>,
    /// A process that will pause for this long just before it next sends a packet.
    pause_before_sending: Option<(NodeId, Duration)>,
    /// The disk and the freshness marker of each machine that was replaced, and may return.
    replaced: BTreeMap<NodeId, H::Disk>,
    /// The clients' load during a trial.
    load: Option<Load>,
    had_disaster: bool,
    /// While the trust in disks is being taken back: an index at which each shard still had it.
    trusted_at: Option<Vec<ed_raft::Index>>,
    /// How many times a [`Moment`] has triggered faults.
    targeted_faults: u32,
    is_healed: bool,
    is_traced: bool,
    violations: Violations,
}

enum Event<P> {
    Arrival {
        from: NodeId,
        to: NodeId,
        packet: P,
        sent: Time,
    },
    /// An input for one process of one machine.
    Input {
        id: NodeId,
        process_number: u32,
        input: Input<P>,
    },
    /// A machine's link is free to send more.
    Turn(NodeId),
    Start(NodeId),
    /// The end of a graceful stop.
    Stop(NodeId),
    Client,
    Load,
    ChangeMembers(usize),
    ReviewMoves,
    Disaster(usize),
    /// Follows a [`Fault::ChangeLease`], and carries the new lease.
    RestartFollowers(Duration),
    /// The end of a [`Fault::FullDisk`].
    FreeDisk(NodeId),
    /// A fault, optionally with its victim.
    Fault(Option<NodeId>),
    /// One fault of a series, with its victim and its shard.
    Inject(Fault, NodeId, usize),
    /// A randomly timed fault, which also schedules the next.
    RandomFault,
}

impl<H: Host> World<H> {
    pub(crate) fn new(seed: u64, is_traced: bool, adapt: impl FnOnce(Scenario) -> Scenario) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let scenario = adapt(Scenario::draw(&mut rng, H::MAX_SHARDS, H::IS_NODE));
        Self {
            event_queue: EventQueue::new(),
            io: Io::new(rng, scenario.machines),
            machines: PerMachine::new(scenario.machines, Machine::new),
            links: vec![Link::default(); scenario.machines.pow(2) as usize],
            interception: Interception::new(),
            shards: (0..scenario.shards).map(|_| ShardRecord::default()).collect(),
            placements: (0..scenario.shards)
                .map(|_| Placements::initial(scenario.initial_voters(), scenario.machines))
                .collect(),
            pause_before_sending: None,
            replaced: BTreeMap::new(),
            load: None,
            had_disaster: false,
            trusted_at: None,
            targeted_faults: 0,
            is_healed: false,
            is_traced,
            violations: Violations::default(),
            scenario,
        }
    }

    pub(crate) fn run(self) -> (Vec<Violation>, Stats) {
        self.run_and_then(|_| {})
    }

    /// Plays `epilogue` after the healing, and before the answers are checked.
    pub(crate) fn run_and_then(mut self, epilogue: impl FnOnce(&mut Self)) -> (Vec<Violation>, Stats) {
        self.play(|world| {
            world.begin();
            world.run_for(world.scenario.length);
            world.heal();
            epilogue(world);
        });
        self.check_stops();
        for ShardRecord { calls, answers, invariants, wild_terms, .. } in &self.shards {
            let (origin, truth) = (Keys::default(), invariants.durable());
            let transcript = Transcript { calls, answers, origin, truth, wild_terms };
            check_promises(transcript, &self.scenario, &mut self.violations, &mut self.io.stats);
        }
        (self.violations.0, self.io.stats)
    }

    /// Runs `story`, and reports a panic as a violation.
    fn play(&mut self, story: impl FnOnce(&mut Self)) {
        trace!(self, "{:?}", self.scenario);
        self.io.stats.count(Count::Seeds);
        if self.scenario.wild_clocks {
            self.io.stats.count(Count::WildSeeds);
        }
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| story(self))) {
            self.violations.report_panic(&*panic);
        }
    }

    /// Schedules the first event of each kind.
    fn begin(&mut self) {
        for id in self.scenario.machines() {
            self.reset_clock(id);
            self.event_queue.plan(Time::ZERO, Event::Start(id));
        }
        if !self.scenario.wrong_wall_clocks.is_empty() && self.io.rng.bool() {
            self.set_a_wall_clock();
        }
        self.event_queue.plan(Time::ZERO, Event::Client);
        if self.scenario.moves {
            self.event_queue.plan(Time::ZERO, Event::ReviewMoves);
        }
        // A new group needs every member for its first election, so most runs delay the faults. Otherwise the group
        // would rarely start.
        let calm = if self.io.rng.percent(20) { Duration::ZERO } else { self.scenario.config.lease * 3 };
        self.event_queue.plan(Time::ZERO + calm, Event::RandomFault);
    }

    fn run_for(&mut self, span: Duration) {
        let limit = self.event_queue.now + span;
        while let Some(event) = self.event_queue.next_until(limit) {
            self.io.stats.count(Count::Events);
            assert!(self.io.stats.get(Count::Events) < MAX_EVENTS, "the run is going round in circles");
            let violations = self.violations.0.len();
            self.happen(event);
            for violation in &self.violations.0[violations..] {
                trace!(self, "VIOLATION {violation}");
            }
        }
    }

    fn happen(&mut self, event: Event<H::Packet>) {
        match event {
            Event::Arrival { from, to, packet, sent } => self.on_arrival(from, to, packet, sent),
            Event::Input { id, process_number, input } => self.on_input(id, process_number, input),
            Event::Turn(id) => self.on_turn(id),
            Event::Load => self.on_load(),
            Event::FreeDisk(id) => self.machines[id].disk.set_free_space(None),
            Event::Start(id) => self.start(id),
            Event::Stop(id) => self.crash(id),
            Event::Client => self.on_client(),
            Event::Fault(_) | Event::RandomFault | Event::ChangeMembers(_) | Event::Disaster(_) if self.is_healed => {}
            Event::RestartFollowers(_) | Event::Inject(..) if self.is_healed => {}
            Event::Inject(fault, id, shard) => self.inject(fault, id, shard),
            Event::RestartFollowers(span) => self.restart_followers(span),
            Event::Disaster(shard) => self.disaster(shard),
            Event::ReviewMoves => self.review_moves(),
            Event::ChangeMembers(shard) if self.scenario.moves => self.begin_move(shard),
            Event::ChangeMembers(shard) => self.change_members(shard),
            Event::Fault(victim) => self.inject_fault(victim),
            Event::RandomFault => {
                let (id, gap) = (self.any_machine(), self.io.rng.up_to(self.scenario.fault_gap));
                self.copy_disk(id);
                self.inject_fault(None);
                self.event_queue.plan(self.event_queue.now + gap, Event::RandomFault);
            }
        }
    }

    /// True with a probability of `chance` percent, and always false once healing has begun.
    fn unlucky(&mut self, chance: u32) -> bool {
        !self.is_healed && self.io.rng.percent(chance)
    }

    fn replica(&self, id: NodeId, shard: usize) -> Option<&Replica> {
        Some(self.machines[id].process.as_ref()?.host.replica(shard))
    }

    fn is_paused(&self, id: NodeId) -> bool {
        self.machines[id].process.as_ref().is_some_and(|process| self.event_queue.now < process.paused_until)
    }

    fn any_machine(&mut self) -> NodeId {
        NodeId(self.io.rng.u32(..self.scenario.machines))
    }

    fn any_shard(&mut self) -> usize {
        self.io.rng.u32(..self.scenario.shards as u32) as usize
    }

    /// A random one of the replicas that believe that they lead.
    fn any_leader(&mut self, shard: usize) -> Option<NodeId> {
        let (first, machines) = (self.any_machine().0, self.scenario.machines);
        let mut ids = (first..first + machines).map(|number| NodeId(number % machines));
        ids.find(|&id| self.replica(id, shard).is_some_and(|replica| replica.leading().is_some()))
    }
}
