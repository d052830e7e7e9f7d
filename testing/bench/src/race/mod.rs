//! `edkv bench race`: how much each store can carry, when stores take turns on the same cores.
//!
//! Unlike the rest of the benchmark, this is a closed loop, so it measures rates and costs, and not the flood's latency.
//! Every store is started and filled, and then stays up. The turns are short, so that a busy host slows all alike.

mod generator;
mod pings;
mod quiet;
mod results;
mod shape;
mod store;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, thread};

use edkv_lab::Threads;
use edkv_wire::SlotMap;

use self::generator::{Fleet, Length, Tally};
use self::quiet::Quiet;
pub use self::results::{Turn, ratios};
pub use self::shape::Shape;
use self::shape::{Request, Setting};
use self::store::{Program, Store};
use crate::cores::Reservation;
use crate::run::{FEED_KEEP, own_cpu};

/// After each turn, each connection reads back this many of its keys.
const READ_BACK: usize = 512;
/// A turn begins once the stores have used at most [`IDLE_CORES`] for this long, or after [`SETTLING_TRIES`].
const SETTLING: Duration = Duration::from_millis(200);
const IDLE_CORES: f64 = 0.3;
const SETTLING_TRIES: usize = 25;

/// The options of a race.
#[derive(Clone, Debug, clap::Args)]
pub struct Race {
    /// Builds of edkv, redis-server or valkey-server. The first is compared with the others [default: this program]
    #[arg(value_name = "PROGRAM")]
    pub stores: Vec<PathBuf>,
    /// The kinds of traffic. Join words with + to combine them, as in hset+uneven
    #[arg(long, value_delimiter = ',', default_value = shape::ALL)]
    pub shapes: Vec<Shape>,
    /// The cores of each node. Redis's processes in a zone share as many
    #[arg(long, default_value_t = 1, value_name = "CORES", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub node_cores: u16,
    /// How many turns each store has under each shape
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub rounds: u16,
    /// The length of a turn
    #[arg(long, default_value = "4s", value_parser = edkv_cluster::parse_duration)]
    pub duration: Duration,
    /// How many drivers are stored
    #[arg(long, default_value_t = 4_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub keys: u32,
    /// How many shards edkv has
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=16_384))]
    pub shards: u32,
    /// Masters in Redis Cluster [default: in each zone, one for every two cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub redis_masters: Option<u16>,
    /// Threads that send the load [default: four for each core of a node, if there are cores to spare]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub generators: Option<u16>,
    /// Let the stores and the load share every core. The figures then mean little
    #[arg(long)]
    pub no_pinning: bool,
}

/// A store that has been started and filled.
struct Runner {
    name: String,
    store: Store,
    fleet: Fleet,
}

impl Race {
    /// Runs every turn, and shows each as it ends.
    pub fn run(&self, show: impl Fn(&Turn)) -> anyhow::Result<Vec<Turn>> {
        let paths = if self.stores.is_empty() { vec![env::current_exe()?] } else { self.stores.clone() };
        let programs = paths.iter().map(|path| Program::identify(path)).collect::<anyhow::Result<Vec<_>>>()?;
        let reserve = |replicas: usize| {
            (!self.no_pinning).then(|| Reservation::new(self.node_cores * replicas as u16)).transpose()
        };
        // Refuse now, and not after many minutes, if a shape needs more cores than there are.
        self.shapes.iter().try_for_each(|shape| reserve(shape.setting.replicas).map(drop))?;
        let mut turns = Vec::new();
        for shapes in self.shapes.chunk_by(|one, other| one.setting == other.setting) {
            let setting = shapes[0].setting;
            let reservation = reserve(setting.replicas)?;
            let cores = reservation.as_ref().map_or(&[][..], |reserved| &reserved.cores);
            let start = |(program, name)| self.start(program, name, setting, cores);
            let runners = programs.iter().zip(names(&paths)).map(start).collect::<anyhow::Result<Vec<_>>>()?;
            for shape in shapes {
                for runner in (0..self.rounds).flat_map(|_| &runners) {
                    turns.push(self.take_turn(runner, shape, &runners).inspect(&show)?);
                }
            }
        }
        Ok(turns)
    }

    fn start(&self, program: &Program, name: String, setting: Setting, cores: &[usize]) -> anyhow::Result<Runner> {
        let mut options = edkv_lab::Options {
            shards: self.shards,
            replicas: setting.replicas,
            has_relay: false,
            has_fault_library: false,
            threads: Threads::NodesChoice,
            secure: setting.is_secure,
            cores: cores.chunks(self.node_cores.into()).map(<[_]>::to_vec).collect(),
            ..edkv_lab::Options::new(env::current_exe()?)
        };
        options.leader_zones = options.zones();
        if setting.has_feed {
            options.feed.keep = FEED_KEEP;
        }
        let masters = self.redis_masters.unwrap_or(self.node_cores.div_ceil(2) * setting.replicas as u16);
        let store = Store::start(program, options, masters)?;
        let hot_slots = SlotMap::even(self.shards).slots_of(0).end() + 1;
        let fleet = Fleet::new(&store.layout, self.keys, setting.data, hot_slots);
        store.wait_until_home()?;
        let filled = self.send(&fleet, &Shape { setting, .."set".parse()? }, Length::Fill)?;
        anyhow::ensure!(filled.wrong == 0, "{name} answered a first write wrongly: {:?}", filled.first_wrong);
        store.catch_up()?;
        Ok(Runner { name, store, fleet })
    }

    fn take_turn(&self, runner: &Runner, shape: &Shape, all: &[Runner]) -> anyhow::Result<Turn> {
        let Runner { name, store, fleet } = runner;
        settle(all)?;
        store.wait_until_home()?;
        let generator = fleet.connect(shape, shape.connections(self.node_cores.into()))?;
        let (cpu_before, all_before, own_before, began) = (store.usage()?.0, cpu_of(all)?, own_cpu(), Instant::now());
        let (mut tally, time, lag, quiet) = thread::scope(|scope| {
            let quiet = || Quiet::measure(&store.layout, store.target, self.duration);
            let quiet = shape.has_quiet_client.then(|| scope.spawn(quiet));
            let (tally, time) = (generator.run(self.generators(), Length::Time(self.duration))?, began.elapsed());
            let lag = store.catch_up()?;
            anyhow::Ok((tally, time, lag, quiet.map(|quiet| quiet.join().expect("it panicked")).transpose()?))
        })?;
        let (cpu_after, rss_bytes) = store.usage()?;
        let cpu = cpu_after - cpu_before;
        let others_cores = (cpu_of(all)? - all_before).saturating_sub(cpu).div_duration_f64(began.elapsed());
        let generator_load = (own_cpu() - own_before).div_duration_f64(time) / self.generators() as f64;

        let reads = Shape { request: Request::Read, setting: shape.setting, spread: shape.spread, .."set".parse()? };
        tally.add(Tally { right: 0, ..self.send(fleet, &reads, Length::Sample(READ_BACK))? });
        let (shape, store) = (shape.name.clone(), name.clone());
        Ok(Turn { shape, store, tally, time, lag, cpu, rss_bytes, generator_load, others_cores, quiet })
    }

    fn send(&self, fleet: &Fleet, shape: &Shape, length: Length) -> anyhow::Result<Tally> {
        fleet.connect(shape, shape.connections(self.node_cores.into()))?.run(self.generators(), length)
    }

    /// One spare core is left for the quiet client.
    fn generators(&self) -> usize {
        let spare = thread::available_parallelism().map_or(1, usize::from) - 1;
        self.generators.map_or(spare.clamp(1, 4 * usize::from(self.node_cores)), usize::from)
    }
}

/// Gives the last turn's checkpoints and rewrites time to end, since they would slow the next store.
fn settle(runners: &[Runner]) -> anyhow::Result<()> {
    for _ in 0..SETTLING_TRIES {
        let before = cpu_of(runners)?;
        thread::sleep(SETTLING);
        if cpu_of(runners)? - before <= SETTLING.mul_f64(IDLE_CORES) {
            break;
        }
    }
    runners.iter().try_for_each(|runner| runner.store.wait_for_children())
}

fn cpu_of(runners: &[Runner]) -> anyhow::Result<Duration> {
    runners.iter().map(|runner| Ok(runner.store.usage()?.0)).sum()
}

/// The programs' file names, with their places in the list if two are alike.
fn names(paths: &[PathBuf]) -> impl Iterator<Item = String> {
    paths.iter().zip(1..).map(|(path, place)| {
        let name = path.file_name().unwrap_or_default().display();
        let is_shared = paths.iter().filter(|other| other.file_name() == path.file_name()).count() > 1;
        if is_shared { format!("{name}#{place}") } else { name.to_string() }
    })
}
