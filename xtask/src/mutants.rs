//! Shows that the tests can fail. Each file in `testing/mutants/` describes one seeded bug, and names the rule that the
//! bug must break. One build has the hooks of them all, and a variable turns one on: see `edkv-mutant`.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;
use std::{fs, iter, thread};

use anyhow::{Context, Result, ensure};

use crate::failures;
use crate::shell::{Run, build, command, program, root, target_dir};

/// The simulator gives up on a mutant after this many seeds.
const SEEDS: u64 = 1_000_000;
/// Most mutants fall to one of their first seeds, so cores are better spent on more mutants than on more seeds of one.
const AT_ONCE: usize = 6;
/// The mutants that `--torture` tries, each with the scenario that is built to catch it.
const TORTURED: [(&str, &str); 3] = [
    ("whole-without-a-release", "divergent-tail"),
    ("serve-without-a-lease", "zone-partition"),
    ("trust-any-disk", "damaged-log"),
];

#[derive(clap::Args, Default)]
pub(crate) struct Args {
    /// The mutants to try [default: all]
    names: Vec<String>,
    // Off by default. Shows that torture catches seeded bugs too. Turn it on to check torture itself.
    // journal/105-the-feed-is-replicated-state.md has one such trial.
    /// Try them on real servers with `edkv torture`: in this scenario, or else three mutants in one scenario each
    #[arg(long, value_name = "SCENARIO")]
    torture: Option<Option<String>>,
    /// Only build an `edkv` in which `EDKV_MUTANT=NAME` turns a mutant on, as this file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["names", "torture"])]
    build: Option<PathBuf>,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds of one mutant to run at once [default: 8]
    #[arg(long)]
    threads: Option<usize>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    if let Some(file) = &args.build {
        fs::copy(build_with_hooks("edkv")?, file)?;
        return Ok(());
    }
    let names = if args.names.is_empty() { all_names()? } else { args.names.clone() };
    let built = build_with_hooks(if args.torture.is_some() { "edkv" } else { "edkv-sim" })?;
    let caught: Vec<bool> = match &args.torture {
        None => simulate_all(&built, &names, args)?,
        Some(Some(scenario)) => names.iter().map(|name| torture(&built, name, scenario)).collect::<Result<_>>()?,
        Some(None) => {
            let pairs = TORTURED.iter().filter(|(name, _)| names.iter().any(|wanted| wanted == name));
            pairs.map(|(name, scenario)| torture(&built, name, scenario)).collect::<Result<_>>()?
        }
    };
    ensure!(!caught.is_empty(), "no mutant was tried: name a scenario");
    let missed = caught.iter().filter(|caught| !**caught).count();
    ensure!(missed == 0, "{missed} of {} mutants were MISSED", caught.len());
    println!("all {} mutants were caught", caught.len());
    Ok(())
}

/// Builds the program of `package`, and returns its path.
fn build_with_hooks(package: &str) -> Result<PathBuf> {
    let target = target_dir().join("mutants");
    build(&root(), &target, &format!("-p {package}")).env("RUSTFLAGS", "--cfg mutants").check()?;
    Ok(target.join("debug").join(package))
}

fn all_names() -> Result<Vec<String>> {
    let files = command("ls testing/mutants").read()?;
    Ok(files.lines().filter_map(|file| file.strip_suffix(".txt")).map(str::to_owned).collect())
}

/// Returns whether each mutant was caught, in no particular order.
fn simulate_all(simulator: &Path, names: &[String], args: &Args) -> Result<Vec<bool>> {
    let next = AtomicUsize::new(0);
    let work = || {
        let unclaimed = iter::from_fn(|| names.get(next.fetch_add(1, Relaxed)));
        Vec::from_iter(unclaimed.map(|name| simulate(simulator, name, args)))
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..AT_ONCE).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|worker| worker.join().expect("a search panicked")).collect()
    })
}

/// Returns whether the mutant was caught.
fn simulate(simulator: &Path, name: &str, args: &Args) -> Result<bool> {
    let file = root().join(format!("testing/mutants/{name}.txt"));
    let text = fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let caught_by = text.lines().find_map(|line| line.strip_prefix("Caught by: edkv-sim "));
    let mut simulator = program(simulator);
    simulator.args(caught_by.with_context(|| format!("{name} has no `Caught by:`"))?.split(' '));
    simulator.args([format!("--seeds={SEEDS}"), format!("--from={}", args.from)]).env(mutant::VARIABLE, name);
    let began = Instant::now();
    let output = simulator.arg(format!("--threads={}", args.threads.unwrap_or(8))).output()?;
    // With `--seek`, it exits with 1 only for a seed that breaks the rule that the file names.
    let evidence = (output.status.code() == Some(1)).then(|| {
        let stdout = String::from_utf8_lossy(&output.stdout);
        stdout.lines().filter(|line| line.starts_with("seed ")).map(|line| format!("\n        {line}")).collect()
    });
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    Ok(report(name, began, evidence))
}

fn torture(edkv: &Path, name: &str, scenario: &str) -> Result<bool> {
    let mut torture = program(edkv);
    torture.args("torture --short --replicas 3 --out".split(' ')).arg(target_dir().join("mutants/torture"));
    let began = Instant::now();
    let stdout = String::from_utf8(torture.arg(scenario).env(mutant::VARIABLE, name).output()?.stdout)?;
    // Only one of the five promises counts. A node that merely crashes or hangs would fail the run too.
    let breaks_promise = |line: &&str| {
        line.strip_prefix("  BROKEN ")
            .is_some_and(|rest| (1..=5).any(|n| rest.trim_start().starts_with(&format!("{n}."))))
    };
    Ok(report(name, began, stdout.lines().find(breaks_promise).map(|line| format!("\n      {line}"))))
}

fn report(name: &str, began: Instant, evidence: Option<String>) -> bool {
    match &evidence {
        Some(evidence) => println!("caught  {name}, in {:.1?}{evidence}", began.elapsed()),
        None => failures::show_and_keep(format!("MISSED  {name}")),
    }
    evidence.is_some()
}
