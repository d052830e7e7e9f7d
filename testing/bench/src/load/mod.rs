//! Sending a workload, and checking the answers.
//!
//! A few threads, each a [`Generator`] with its own event loop and connections, send equal shares of the traffic. The
//! threads share only the keys' [`versions`], so any thread can use any key, and a hot key gets requests from all
//! threads.

mod arrivals;
mod begin;
mod city;
mod follow;
mod gaps;
mod generator;
mod immediate;
mod in_flight;
mod keys;
mod open_loop;
mod pacer;
mod schedule;
pub(crate) mod value;
mod versions;
mod workload;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::Mutex;

pub use self::begin::BeginAt;
use self::city::City;
pub use self::city::Dispatch;
use self::follow::Following;
use self::gaps::Gap;
use self::generator::Generator;
use self::keys::Keys;
pub use self::keys::Part;
pub(crate) use self::keys::{Key, LARGE_KEY_PREFIX};
pub(crate) use self::workload::whole_seconds;
pub use self::workload::{Hot, Op, Workload};
use crate::cores::{avoid_the_disk, confine_to};
use crate::driver::{Abandoned, DriverKind};
use crate::faults::Chain;
use crate::layout::Layout;
use crate::report::Stats;
use crate::{Event, Options, Step, Target};

/// The options of the clients that send the workload.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Clients")]
pub struct Clients {
    /// How to talk to edkv and the null server. Redis always gets plain connections
    #[arg(long, value_enum, default_value = "client")]
    pub driver: DriverKind,
    /// How many plain connections carry puts and gets. Billing gets the same number again
    #[arg(long, default_value_t = 384)]
    pub connections: usize,
    /// How many instances of `edkv-client` share the puts and gets, each with its own connections [default: one for each
    /// generator]
    #[arg(id = "clients", long = "clients", value_parser = clap::value_parser!(u16).range(1..))]
    pub count: Option<u16>,
    /// How many requests in a row a generator gives to one of the --clients, as a gateway that forwards batches would
    #[arg(long, default_value_t = 1, requires = "clients", value_parser = clap::value_parser!(u16).range(1..))]
    pub in_a_row: u16,
    /// How many threads send requests [default: chosen from the rate]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub generators: Option<u16>,
    // Off by default. Meant to keep servers off the generators' cores, but nine pairs of runs on a busy machine showed
    // no gain beyond the noise, which is why it is off. Later runs gave a put p99 of 30, 0.41 and 0.26 ms with it, and
    // 0.48, 0.37 and 0.64 without. Try it only if nothing else runs on those cores. See journal/010-pacing-the-load.md
    // and journal/050-the-core-that-the-disk-interrupts.md.
    /// Pin each of the --generators to its own core, and keep the servers off those cores
    #[arg(long, requires = "generators")]
    pub pin: bool,
    /// The minimum time between two rounds of sending in a generator. Requests that fall due in between wait, and the
    /// wait counts as latency
    #[arg(long, default_value = "100us", value_parser = edkv_cluster::parse_duration)]
    pub turn: Duration,
    /// How long `edkv-client` waits on a silent node before looking for another leader [default: the client's default]
    #[arg(long, value_name = "TIME", value_parser = edkv_cluster::parse_duration)]
    pub suspect_after: Option<Duration>,
    /// The least time between two packets on a busy connection of `edkv-client` [default: the client's default]
    #[arg(long, value_name = "TIME", value_parser = edkv_cluster::parse_duration)]
    pub batch_time: Option<Duration>,
    /// The zone that the clients are in [default: each request comes from its shard's home zone]
    #[arg(long)]
    pub zone: Option<String>,
    /// Use only the keys whose home is --zone, and their share of the traffic
    #[arg(long, requires = "zone")]
    pub home_only: bool,
    /// Use only this part of the keys, and its share of the traffic
    #[arg(long, default_value = "1/1", value_name = "I/N")]
    pub part: Part,
    // Off by default. Puts more calls in a packet: on 30 servers at 1,500,000 puts a second, put p99 was 3.7 to 5.0 ms,
    // against 6.0 and 8.3. Turn it on to measure a large cluster behind gateways that route by shard. See
    // journal/039-calls-in-a-packet.md, and journal/020-on-separate-machines.md for the figures.
    /// Assign whole nodes to the parts, like a gateway that routes by shard. Otherwise each part talks to every node
    #[arg(long)]
    pub by_node: bool,
    /// Begin the warm-up at this Unix time, together with the other parts. With -, print "ready" on standard error once
    /// the keys are written, and then read the time from standard input
    #[arg(long, value_name = "SECONDS")]
    pub begin_at: Option<BeginAt>,
    // Off by default. Keeps a loss in a failover from counting as a wrong answer. Off because it weakens the check of
    // gets. Turn it on when something else causes failovers during the run. See "a lost preload" in
    // journal/006-bugs-found.md.
    /// Expect failovers caused from outside: count a get of an older value as rolled back, not as wrong
    #[arg(long)]
    pub expect_losses: bool,
    /// Like --faults, for a cluster that is already running: report each step, but leave it to you to cause the faults
    #[arg(long, value_delimiter = ',', value_name = "STEPS", conflicts_with = "start")]
    pub expect_faults: Vec<Step>,
    /// Add a second client that offers this many puts a second to half of the keys. Only the first client is timed
    #[arg(long, value_name = "RATE", conflicts_with_all = ["hot", "begin_at"])]
    pub flood: Option<u32>,
    // Off by default, like the feed. Gains a timing and a check of every change, and no speed: it raised put p99 by 13%
    // to 30%. Turn it on to measure the feed, and compare with a run without it. See
    // journal/112-consumers-take-turns.md.
    /// Follow every shard's change feed, and time and check each change. With --start, this sets feed.keep
    #[arg(long, conflicts_with_all = ["flood", "dispatch"])]
    pub follow: bool,
    /// In a run with a flood, which half of the keys gets all of this client's traffic.
    #[arg(skip)]
    pub(crate) half: Option<u32>,
}

impl Clients {
    /// Among many clients, few requests share a packet, as on plain connections.
    pub(crate) fn costs_like(&self, driver: DriverKind) -> DriverKind {
        if self.count.is_some() { DriverKind::Plain } else { driver }
    }
}

/// What the generators of one run share.
pub(crate) struct Load {
    pub(crate) target: Target,
    pub(crate) driver: DriverKind,
    pub(crate) clients: Clients,
    pub(crate) layout: Layout,
    /// The shards that this process has keys in.
    pub(crate) shards_in_use: Vec<u16>,
    pub(crate) workload: Workload,
    pub(crate) abandoned: Arc<Abandoned>,
    pub(crate) chain: Chain,
    keys: Keys,
    /// Present in the dispatch workload.
    city: Option<City>,
    /// The requests a second that this process sends, outside surges and bursts.
    rate: f64,
    /// A random id that distinguishes this run's values from an earlier run's.
    run: u32,
    expect_losses: bool,
    /// One for each generator, if they are pinned.
    cores: Vec<usize>,
    /// One for each shard.
    gaps: Vec<Gap>,
    /// One for each generator: the results since the last [`Load::collect`].
    stats: Vec<Mutex<Stats>>,
    following: Option<Following>,
}

impl Load {
    pub(crate) fn new(
        options: &Options,
        target: Target,
        layout: Layout,
        chain: Chain,
        cores: &[usize],
    ) -> anyhow::Result<Arc<Self>> {
        let Options { workload, clients, .. } = options;
        let keys = Keys::new(workload, clients, &layout, options.event_for(target) == Some(Event::Repair))?;
        ensure!(target.keeps_data() || !workload.dispatch.is_on, "the null server cannot search");
        let driver = options.driver_for(target);
        let rate = workload.steady_rate() * keys.share;
        let generators =
            clients.generators.map_or(clients.costs_like(driver).generators_for(rate, workload), usize::from);
        Ok(Arc::new(Self {
            target,
            driver,
            clients: clients.clone(),
            workload: workload.clone(),
            abandoned: Arc::default(),
            shards_in_use: keys.all.iter().map(|key| key.shard).collect::<BTreeSet<_>>().into_iter().collect(),
            keys,
            city: workload.dispatch.is_on.then(|| City::new(workload, target)),
            rate,
            run: getrandom::u32().map_err(anyhow::Error::msg)?,
            expect_losses: clients.expect_losses
                || chain.loses_puts()
                || options.event_for(target).is_some_and(|event| event.loses_puts()),
            cores: cores.to_vec(),
            gaps: layout.shards.iter().map(|_| Gap::default()).collect(),
            stats: (0..generators).map(|_| Mutex::default()).collect(),
            following: (clients.follow && target == Target::Edkv).then(|| Following::new(layout.shards.len())),
            layout,
            chain,
        }))
    }

    pub(crate) fn generators(&self) -> usize {
        self.stats.len()
    }

    fn clients_per_generator(&self) -> usize {
        usize::from(self.clients.count.unwrap_or(1)).div_ceil(self.generators())
    }

    /// The seed of one generator. No two generators of a run share a seed, even across machines, since no two processes
    /// share a first key.
    fn seed(&self, generator: usize) -> u64 {
        let first_key = u64::from(self.keys.all[0].number);
        fastrand::Rng::with_seed(self.workload.seed).u64(..) ^ (first_key << 16 | generator as u64)
    }

    /// Writes every key once.
    pub(crate) fn preload(self: &Arc<Self>) -> anyhow::Result<()> {
        if self.city.is_some() {
            self.on_each_generator(1, Generator::empty_the_city)?;
        }
        self.on_each_generator(1, Generator::preload)
    }

    /// Sends the whole workload, whose warm-up begins at `start`.
    pub(crate) fn send(self: &Arc<Self>, start: Instant) -> anyhow::Result<()> {
        let Some(following) = &self.following else { return self.generate(start) };
        let position = crate::block_on(follow::first_position(self))?;
        following.set_sending(true);
        thread::scope(|scope| {
            let (position, measured_from) = (&position, start + self.workload.warm_up_time());
            let follow = |shards: Vec<u32>| {
                scope.spawn(move || crate::block_on(follow::run(self, &shards, position.clone(), measured_from)))
            };
            let consumers: Vec<_> = follow::shards_of_each_thread(self).into_iter().map(follow).collect();
            let sent = self.generate(start);
            following.set_sending(false);
            consumers.into_iter().try_for_each(|thread| thread.join().expect("a consumer panicked")).and(sent)
        })
    }

    fn generate(self: &Arc<Self>, start: Instant) -> anyhow::Result<()> {
        self.on_each_generator(self.clients_per_generator(), |generator| async move {
            // Spawn the loop as a task, so that it queues behind the requests that it started. The runtime's main
            // future would run first.
            tokio::task::spawn_local(open_loop::run(generator, start)).await?
        })
    }

    /// Each generator has this many `clients` for its puts and gets.
    fn on_each_generator<F>(
        self: &Arc<Self>,
        clients: usize,
        work: impl Fn(Rc<Generator>) -> F + Sync,
    ) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        let generate = |index| {
            self.cores.get(index..=index).map_or_else(avoid_the_disk, confine_to)?;
            // The cache hands freed blocks to other threads, so each request would fetch its memory from another core.
            edkv_allocator::bypass_cache();
            crate::block_on(async { work(Generator::connect(self.clone(), index, clients).await?).await })
        };
        thread::scope(|scope| {
            let spawn =
                |index| thread::Builder::new().name("generator".into()).spawn_scoped(scope, move || generate(index));
            let threads: Vec<_> = (0..self.generators()).map(spawn).collect::<Result<_, _>>()?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a generator panicked"))
        })
    }

    /// Moves the generators' results so far into `total`.
    pub(crate) fn collect(&self, total: &mut Stats) {
        for stats in self.stats.iter().chain(self.following.as_ref().map(|following| &following.stats)) {
            let fresh = std::mem::take(&mut *stats.lock());
            total.add(&fresh);
        }
    }

    /// Checks the answers that were only recorded during the run.
    pub(crate) fn check_searches(&self, total: &mut Stats) {
        self.city.iter().for_each(|city| city.check(self.expect_losses, total));
    }

    /// For each shard in use, the longest gap since the last call. `now` counts from the start of the measurement.
    pub(crate) fn take_recent_gaps(&self, now: Duration) -> Vec<(u16, Duration)> {
        self.shards_in_use.iter().map(|&shard| (shard, self.gaps[usize::from(shard)].take_recent(now))).collect()
    }

    /// For each shard in use, the longest time without an answer.
    pub(crate) fn longest_gaps(&self) -> impl Iterator<Item = (u16, Duration)> {
        let end = Duration::from_secs(self.workload.duration.into());
        self.shards_in_use.iter().map(move |&shard| (shard, self.gaps[usize::from(shard)].longest(end)))
    }
}
