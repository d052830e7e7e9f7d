//! `edkv torture`: runs fault scenarios on a local cluster. For a remote cluster, `load` and `check` run the two halves
//! separately.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use edkv_cluster::ClusterFile;
use edkv_lab::{Previous, WireFlags};
use edkv_torture::fault_list;
use edkv_torture::load::{DialOverrides, Load, Workload};
use edkv_torture::record::Record;
use edkv_torture::report::Report;
use edkv_torture::scenario::{self, Scenario, Setup};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::secrets::CredentialFlags;
use crate::text::shard_range;

/// The exit code when a run completed and the cluster failed a check.
const FAILED: u8 = 3;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[command(after_help = "Exit code: 0 if all was kept, 3 if something was broken, 1 if the run could not be made.")]
pub(crate) struct Args {
    #[command(subcommand)]
    apart: Option<Apart>,
    /// The scenarios to run on a local cluster [default: all]
    #[arg(value_name = "SCENARIO", value_parser = scenario_parser())]
    scenarios: Vec<&'static Scenario>,
    /// Run each scenario with these numbers of replicas
    #[arg(long, value_delimiter = ',', default_value = "3,5", value_parser = replicas_parser())]
    replicas: Vec<usize>,
    // Off by default. Fits a small or busy machine. Off because the light load does not strain the bound on memory, and
    // some scenarios get a longer lease or window. Turn it on with under 16 cores, and in CI. See
    // docs/internals/torture.md.
    /// Use a light load and short pauses, for a small machine. The full load needs 16 cores or more
    #[arg(long)]
    short: bool,
    // Off by default, like the feed. Gains a check of the feed's promises, which caught the mutant
    // `feed-shows-speculation`. No other gain was measured, and no other reason is recorded. Turn it on after a change
    // to the feed. See journal/105-the-feed-is-replicated-state.md.
    /// Switch the change feed on, follow every shard, and check the changes too
    #[arg(long)]
    feed: bool,
    // Off by default, so that each scenario's load stays Kestrel's. Gains a check of the elements of collections. Turn it
    // on after a change to their types, or to scripts. See journal/1011-collections-in-torture.md.
    /// Also write and read lists, sets and streams, partly by scripts, and check each element
    #[arg(long)]
    collections: bool,
    #[command(flatten)]
    rates: Rates,
    #[command(flatten)]
    wire: WireFlags,
    /// The program that the nodes run [default: this one]
    #[arg(long, value_name = "PATH")]
    server: Option<PathBuf>,
    // Off by default, since it needs a second program. Gains a test against a program that does not share this
    // source. Nothing was timed. Before a release, set it to the last release's program. See
    // journal/411-one-way-upgrade.md.
    /// The old build for the scenarios that upgrade [default: the nodes' program, held to cluster version 1]
    #[arg(long, value_name = "PATH", env = "EDKV_PREVIOUS")]
    previous: Option<PathBuf>,
    /// Where to write each run's HTML report, and a failed run's record, disks and logs
    #[arg(long, value_name = "DIR", default_value = "torture-results")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct Rates {
    /// Puts a second, and as many gets [default: 150000]
    #[arg(long, value_name = "RATE")]
    puts: Option<u32>,
    /// Gets followed by a sync, per second [default: 3000]
    #[arg(long, value_name = "RATE")]
    charges: Option<u32>,
}

#[derive(clap::Subcommand)]
enum Apart {
    /// Put load on a running cluster, and record what the clients see. The keys begin with `torture-`, and are not
    /// deleted
    Load(LoadArgs),
    /// Check a record against each promise
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct LoadArgs {
    /// The file to write the record to
    record: PathBuf,
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Use only these shards, such as 0-63, so that other machines can load the rest [default: all]
    #[arg(long, value_name = "RANGE", value_parser = shard_range)]
    shards: Option<RangeInclusive<u32>>,
    /// How long to run. Ctrl-C or SIGTERM ends the load early. Every key is then read back
    #[arg(long, default_value = "60s")]
    #[arg(value_parser = edkv_cluster::parse_duration)]
    duration: Duration,
    /// How long to wait for a cluster that is down at the start, or while keys are read back
    #[arg(long, default_value = "5m")]
    #[arg(value_parser = edkv_cluster::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    rates: Rates,
    #[command(flatten)]
    credentials: CredentialFlags,
}

#[derive(clap::Args)]
struct CheckArgs {
    /// A record written by `load` or by a failed scenario. The HTML report is written beside the record
    record: PathBuf,
    /// A file of the faults that you injected, one on each line: FROM UNTIL [no-majority] WORDS, with times from `date
    /// +%s.%N`
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

fn scenario_parser() -> impl TypedValueParser<Value = &'static Scenario> {
    let names = scenario::ALL.iter().map(|scenario| PossibleValue::new(scenario.name).help(scenario.summary));
    PossibleValuesParser::new(names).map(|name| Scenario::named(&name).expect("only names get through"))
}

fn replicas_parser() -> impl TypedValueParser<Value = usize> {
    PossibleValuesParser::new(["3", "5"]).try_map(|count| count.parse::<usize>())
}

impl Rates {
    fn applied_to(&self, usual: Workload) -> Workload {
        Workload { puts: self.puts.unwrap_or(usual.puts), charges: self.charges.unwrap_or(usual.charges), ..usual }
    }
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let passed = match &args.apart {
        None => play_all(&args)?,
        Some(Apart::Load(args)) => load(args).map(|()| true)?,
        Some(Apart::Check(args)) => check(args)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { FAILED.into() })
}

fn play_all(args: &Args) -> Result<bool> {
    let scenarios = if args.scenarios.is_empty() { scenario::ALL.iter().collect() } else { args.scenarios.clone() };
    let (runs, mut failed) = (scenarios.len() * args.replicas.len(), Vec::new());
    let plays = scenarios.iter().flat_map(|&scenario| args.replicas.iter().map(move |&replicas| (scenario, replicas)));
    for ((scenario, replicas), number) in plays.zip(1..) {
        let name = format!("{}-{replicas}", scenario.name);
        eprintln!("[{number}/{runs}] playing {name}");
        if !play(args, scenario, replicas, &args.out.join(&name))? {
            failed.push(name);
        }
    }
    match failed.len() {
        0 => println!("Passed: {runs} of {runs}."),
        count => println!("FAILED: {count} of {runs}: {}.", failed.join(", ")),
    }
    Ok(failed.is_empty())
}

/// Runs one scenario. `stem` is the cluster's directory. The report and the record are `stem` with an extension.
fn play(args: &Args, scenario: &Scenario, replicas: usize, stem: &Path) -> Result<bool> {
    let server = args.server.clone().map_or_else(env::current_exe, Ok)?;
    let mut setup = if args.short { Setup::short(server, replicas) } else { Setup::full(server, replicas) };
    if args.feed {
        setup = setup.with_feed();
    }
    setup.workload = args.rates.applied_to(setup.workload);
    if args.collections {
        setup = setup.with_collections();
    }
    setup.previous = args.previous.clone().map_or(Previous::Pretended(edkv_wire::Version::FIRST), Previous::Release);
    setup.cluster.wire = args.wire.wire(false)?;
    setup.cluster.dir = Some(stem.to_owned());
    if stem.join("cluster.toml").exists() {
        fs::remove_dir_all(stem)?;
    }

    let report = scenario.run(setup)?;
    tell(&report, stem)?;
    if report.passed() {
        fs::remove_dir_all(stem)?;
    } else {
        report.record.save(&stem.with_extension("record"))?;
        println!("The record is beside it, and the nodes' disks and logs are in {}.\n", stem.display());
    }
    Ok(report.passed())
}

fn load(args: &LoadArgs) -> Result<()> {
    let (file, credentials) = (ClusterFile::load(&args.cluster)?, args.credentials.load()?);
    let shards = args.shards.as_ref().map_or(0..file.shards, |range| *range.start()..range.end() + 1);
    ensure!(shards.end <= file.shards, "the cluster has only {} shards, which count from 0", file.shards);
    // Fail now, and not after the load, if the file cannot be written.
    fs::File::create(&args.record).with_context(|| format!("cannot write {}", args.record.display()))?;
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // The first signal ends the load, and a second signal ends the program.
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }

    let workload = Workload { patience: args.patience, ..args.rates.applied_to(Workload::FULL) };
    let (load, end) =
        (Load::start(&file, shards, DialOverrides::new(), credentials, workload), Instant::now() + args.duration);
    eprintln!("loading {} for {}", file.name, humantime::format_duration(args.duration));
    while Instant::now() < end && !interrupted.load(Ordering::Relaxed) {
        thread::sleep(Duration::from_millis(50));
    }
    eprintln!("reading every key back");
    let record = load.finish(format!("Load on {} ({} replicas)", file.name, file.replicas))?;
    record.save(&args.record)?;
    println!("Recorded {} operations. Next: edkv torture check {}", record.ops().count(), args.record.display());
    Ok(())
}

fn check(args: &CheckArgs) -> Result<bool> {
    let mut record = Record::open(&args.record)?;
    if let Some(path) = &args.faults {
        let list = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        record.faults.extend(fault_list::parse(&list, record.began)?);
    }
    let report = Report::of(record);
    tell(&report, &args.record)?;
    Ok(report.passed())
}

fn tell(report: &Report, stem: &Path) -> Result<()> {
    let page = stem.with_extension("html");
    println!("{report}");
    fs::write(&page, report.page()).with_context(|| format!("cannot write {}", page.display()))?;
    println!("The timeline is in {}.\n", page.display());
    Ok(())
}
