//! A chain of faults, each at its own second, and what each step cost the shards that it struck and the others.

use std::collections::{BTreeMap, BTreeSet};
use std::net::ToSocketAddrs;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use edkv_lab::{Cluster, Connection, Impairment, Node, Slowness, State};
use edkv_wire::ShardInfo;
use serde::{Deserialize, Serialize};

use crate::Op;
use crate::layout::{Layout, Shard};
use crate::load::{Load, whole_seconds};
use crate::report::{Class, Figures, Latencies, Latency, Stats};
use crate::run::sleep_until;

/// A second is normal if the p99 of each kind of request is within its budget.
const BUDGETS: [(Op, Latency); 2] = [(Op::Put, Latency::Micros(1000)), (Op::Sync, Latency::Micros(20_000))];

/// How often a node that has started is asked whether it leads, and how long it has to answer.
const ASK_EVERY: Duration = Duration::from_millis(20);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    /// The process is killed, and its watchdog tells the peers.
    Crash,
    /// The machine falls silent: no notice is sent, and no connection is closed.
    Die,
    /// SIGTERM.
    Stop,
    /// SIGTERM, and then a start.
    Restart,
    /// A node that is down starts from its disk.
    Return,
    /// The process is stopped for 30 ms in every 100.
    Throttle,
    /// The links of the place turn lossy, slow or narrow.
    #[value(skip)]
    Impair(Impairment),
    /// Ends a throttle and the impairments.
    Heal,
}

/// One step of a chain, such as `10s:die:a0`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    second: u32,
    action: Action,
    /// A node, or a zone.
    place: String,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let words = <[&str; 3]>::try_from(text.split(':').collect::<Vec<_>>());
        let [time, action, place] = words.ok().context("write a time, a fault and a node or zone, as in 10s:die:a0")?;
        let action = match action.contains('=') {
            true => Action::Impair(action.parse()?),
            false => Action::from_str(action, false).map_err(|_| {
                anyhow!("{action:?} is none of crash, die, stop, restart, return, throttle and heal, nor like loss=2%")
            })?,
        };
        Ok(Self { second: whole_seconds(time)?, action, place: place.to_owned() })
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let action = match self.action {
            Action::Impair(impairment) => impairment.to_string(),
            action => format!("{action:?}").to_lowercase(),
        };
        write!(f, "{}s:{action}:{}", self.second, self.place)
    }
}

impl Step {
    pub(crate) fn needs_wire(&self) -> bool {
        matches!(self.action, Action::Impair(impairment) if impairment.needs_wire())
    }

    fn strikes(&self, node: &Node) -> bool {
        self.place == node.id() || self.place == node.zone()
    }

    fn strikes_home_of(&self, shard: &Shard) -> bool {
        [&shard.home_node, &shard.home_zone].into_iter().flatten().any(|place| *place == self.place)
    }
}

impl Action {
    fn apply(self, node: &Node) -> anyhow::Result<()> {
        if node.state() == State::Paused && self.starts_or_ends() {
            node.kill();
        }
        match self {
            Action::Crash => node.kill_sparing_watchdog(),
            Action::Die => node.pause(),
            Action::Stop => node.stop()?,
            Action::Restart => node.stop().and_then(|()| node.start())?,
            Action::Return => node.start()?,
            Action::Throttle if node.state() == State::Running => node.slow(Slowness::THROTTLED)?,
            Action::Heal if node.state() == State::Slow => node.resume(),
            Action::Throttle | Action::Impair(_) | Action::Heal => {}
        }
        Ok(())
    }

    /// Whether the action starts or ends a node's process.
    fn starts_or_ends(self) -> bool {
        !matches!(self, Action::Throttle | Action::Impair(_) | Action::Heal)
    }
}

/// The steps of one run, each with the shards whose home it strikes.
#[derive(Clone, Default)]
pub(crate) struct Chain(Vec<(Step, BTreeSet<u16>)>);

impl Chain {
    /// Without a `cluster`, something else causes the faults.
    pub(crate) fn new(
        steps: &[Step],
        layout: &Layout,
        cluster: Option<&Cluster>,
        duration: u32,
    ) -> anyhow::Result<Self> {
        ensure!(steps.is_sorted_by(|one, next| one.second < next.second), "each fault must come after the one before");
        let with_shards = |step: &Step| {
            ensure!(step.second < duration, "{step} would come after the run has ended");
            let struck = layout.shards.iter().zip(0..).filter(|(shard, _)| step.strikes_home_of(shard));
            let struck: BTreeSet<_> = struck.map(|(_, number)| number).collect();
            match cluster {
                Some(it) => {
                    ensure!(it.nodes().iter().any(|it| step.strikes(it)), "there is no node or zone {}", step.place)
                }
                None => ensure!(!struck.is_empty(), "no shard is at home in a node or zone {}", step.place),
            }
            Ok((step.clone(), struck))
        };
        steps.iter().map(with_shards).collect::<Result<_, _>>().map(Self)
    }

    /// Whether a step may erase acknowledged puts.
    pub(crate) fn loses_puts(&self) -> bool {
        self.0.iter().any(|(step, _)| matches!(step.action, Action::Crash | Action::Die))
    }

    /// Whether the last step up to `second` struck the home of `shard`.
    pub(crate) fn has_struck(&self, shard: u16, second: u32) -> bool {
        self.0.iter().rfind(|(step, _)| step.second <= second).is_some_and(|(_, shards)| shards.contains(&shard))
    }

    /// Applies each step at its time, to all its nodes at once.
    pub(crate) fn inject(&self, cluster: &Cluster, began: Instant) -> anyhow::Result<()> {
        self.0.iter().try_for_each(|(step, _)| {
            sleep_until(began + Duration::from_secs(step.second.into()));
            match step.action {
                Action::Impair(impairment) => cluster.impair(&step.place, impairment)?,
                Action::Heal => cluster.change_network(|network| network.mend(&step.place)),
                _ => {}
            }
            thread::scope(|scope| {
                let nodes = cluster.nodes().iter().filter(|node| step.strikes(node));
                let threads: Vec<_> = nodes.map(|node| scope.spawn(|| step.action.apply(node))).collect();
                threads.into_iter().try_for_each(|thread| thread.join().expect("a fault panicked"))
            })
        })
    }

    /// Notes the gaps from each step until the next. Returns once the run has lasted its `duration`, if it has a step.
    pub(crate) fn observe(&self, load: &Load, began: Instant, duration: u32) -> Vec<StepReport> {
        let gaps_until = |second: u32| {
            let time = Duration::from_secs(second.into());
            sleep_until(began + time);
            load.take_recent_gaps(time)
        };
        self.0.first().inspect(|(first, _)| drop(gaps_until(first.second)));
        let ends = self.0.iter().skip(1).map(|(next, _)| next.second).chain([duration]);
        let report = |((step, struck), until): (&(Step, BTreeSet<u16>), u32)| {
            let [from, to] = [step.second, until].map(|second| began + Duration::from_secs(second.into()));
            let starts = matches!(step.action, Action::Restart | Action::Return);
            let (gaps, home_after) = thread::scope(|scope| {
                let home = starts.then(|| scope.spawn(|| await_homecoming(&load.layout, struck, to)));
                (gaps_until(until), home.and_then(|it| it.join().expect("a question panicked")).map(|at| at - from))
            });
            let longest = |is_struck| gaps.iter().filter(|it| struck.contains(&it.0) == is_struck).map(|it| it.1).max();
            StepReport { step: step.clone(), until, struck_gap: longest(true), others_gap: longest(false), home_after }
        };
        self.0.iter().zip(ends).map(report).collect()
    }

    /// Ends the nodes that have died, and fails if any node is down that the chain has left up.
    pub(crate) fn finish(&self, cluster: &Cluster) -> anyhow::Result<()> {
        cluster.heal();
        cluster.nodes().iter().try_for_each(|node| {
            Action::Heal.apply(node)?;
            match self
                .0
                .iter()
                .rfind(|(step, _)| step.strikes(node) && step.action.starts_or_ends())
                .map(|(step, _)| step.action)
            {
                Some(Action::Crash | Action::Die | Action::Stop) => node.kill(),
                _ => ensure!(node.state() == State::Running, "{} has exited:\n{}", node.id(), node.log_tail()),
            }
            Ok(())
        })
    }
}

/// Waits until the first of `shards` is away from its home, and then until each home says that it leads. Returns that time,
/// unless the `deadline` comes first.
fn await_homecoming(layout: &Layout, shards: &BTreeSet<u16>, deadline: Instant) -> Option<Instant> {
    let mut connections = BTreeMap::new();
    let mut leader_of = |number: u16| {
        let address = &layout.shards[usize::from(number)].address;
        let open =
            || Connection::open_as(address.to_socket_addrs().ok()?.next()?, ASK_TIMEOUT, &layout.credentials).ok();
        let mut home = connections.remove(address).or_else(open)?;
        let rows = home.call(&["ED.SHARDS", &number.to_string()]).ok()?;
        connections.insert(address, home);
        ShardInfo::parse(rows.as_array()?.first()?)?.leader
    };
    for (&shard, is_home) in [(shards.first()?, false)].into_iter().chain(shards.iter().map(|shard| (shard, true))) {
        while (leader_of(shard) == layout.shards[usize::from(shard)].home_node) != is_home {
            (Instant::now() < deadline).then(|| thread::sleep(ASK_EVERY))?;
        }
    }
    Some(Instant::now())
}

/// What happened from one step until the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepReport {
    pub(crate) step: Step,
    until: u32,
    struck_gap: Option<Duration>,
    others_gap: Option<Duration>,
    /// For a step that starts nodes, the time until they led all their shards, if they did before the next step.
    home_after: Option<Duration>,
}

impl StepReport {
    /// Adds what another part of the run saw of this step.
    pub(crate) fn add(&mut self, other: &Self) {
        self.struck_gap = self.struck_gap.max(other.struck_gap);
        self.others_gap = self.others_gap.max(other.others_gap);
        self.home_after = self.home_after.max(other.home_after);
    }

    pub(crate) fn figures(&self, stats: &Stats) -> Figures {
        let seconds = self.step.second..self.until;
        let p99 = |class: Option<Class>, op: Op, seconds: std::ops::Range<u32>| {
            let mut total = Latencies::default();
            let series = stats.series.iter().filter(|it| class.is_none_or(|class| class == *it.0));
            let of_op = series.filter_map(|(_, series)| series.get(&op));
            of_op.flat_map(|each| each.range(seconds.clone())).for_each(|(_, latencies)| total.add(latencies));
            (total.count() > 0).then(|| total.quantile(0.99))
        };
        let is_late =
            |&second: &u32| BUDGETS.iter().any(|&(op, budget)| p99(None, op, second..second + 1) > Some(budget));
        let normal_after = match seconds.clone().rfind(is_late) {
            Some(last) if last + 1 == self.until => f64::INFINITY,
            last => last.map_or(0.0, |last| (last + 1 - seconds.start).into()),
        };
        let (millis, others) = (|gap: Duration| gap.as_secs_f64() * 1e3, Some(Class::SameZone));
        let figures = [
            ("struck_gap_ms", self.struck_gap.map(millis)),
            ("others_gap_ms", self.others_gap.map(millis)),
            ("others_put_p99_ms", p99(others, Op::Put, seconds.clone()).map(Latency::millis)),
            ("others_sync_p99_ms", p99(others, Op::Sync, seconds).map(Latency::millis)),
            ("home_after_s", self.home_after.as_ref().map(Duration::as_secs_f64)),
            ("normal_after_s", Some(normal_after)),
        ];
        figures.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect()
    }
}
