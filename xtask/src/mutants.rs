//! Shows that the tests can fail. Each patch in `testing/mutants/` seeds one bug, and names the rule that the bug must
//! break. The patches go on copies of the source under `target/mutants/`, never on the source itself.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, thread};

use anyhow::{Context, Result, ensure};

use crate::shell::{Run, build, cargo, command, program, root, target_dir};
use crate::tools;

/// The simulator gives up on a mutant after this many seeds.
const SEEDS: u64 = 1_000_000;
/// Most of a mutant's time goes to a build that can use only a few cores.
const CORES_PER_JOB: usize = 6;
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
    // Off by default. Shows that torture catches seeded bugs too. No gain was measured. Turn it on to check torture
    // itself. No reason for the default is recorded. journal/105-the-feed-is-replicated-state.md has one such trial.
    /// Try them on real servers with `edkv torture`: in this scenario, or else three mutants in one scenario each
    #[arg(long, value_name = "SCENARIO")]
    torture: Option<Option<String>>,
    /// Only build an `edkv` that has the first mutant named, as this file
    #[arg(long, value_name = "FILE", requires = "names", conflicts_with = "torture")]
    build: Option<PathBuf>,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many mutants to try at once [default: one for every six cores]
    #[arg(long)]
    jobs: Option<usize>,
    /// How many seeds of one mutant to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    tools::install(&[tools::PATCH])?;
    if let Some(file) = &args.build {
        fs::copy(Workspace::new(0)?.build(&Mutant::load(&args.names[0])?, "edkv")?, file)?;
        return Ok(());
    }
    let names = if args.names.is_empty() { all_names()? } else { args.names.clone() };
    let caught = match &args.torture {
        None => simulate_all(&names, args)?,
        Some(Some(scenario)) => names.iter().map(|name| torture(name, scenario)).collect::<Result<_>>()?,
        Some(None) => {
            let pairs = TORTURED.iter().filter(|(name, _)| names.iter().any(|wanted| wanted == name));
            pairs.map(|(name, scenario)| torture(name, scenario)).collect::<Result<_>>()?
        }
    };
    ensure!(!caught.is_empty(), "no mutant was tried: name a scenario");
    let missed = caught.iter().filter(|caught| !**caught).count();
    ensure!(missed == 0, "{missed} of {} mutants were MISSED", caught.len());
    println!("all {} mutants were caught", caught.len());
    Ok(())
}

fn all_names() -> Result<Vec<String>> {
    let files = fs::read_dir(root().join("testing/mutants"))?.collect::<Result<Vec<_>, _>>()?;
    Ok(files.iter().filter_map(|file| Some(file.file_name().to_str()?.strip_suffix(".patch")?.to_owned())).collect())
}

/// Returns whether each was caught.
fn simulate_all(names: &[String], args: &Args) -> Result<Vec<bool>> {
    let mut mutants = names.iter().map(|name| Mutant::load(name)).collect::<Result<Vec<_>>>()?;
    // Mutants of one crate follow each other, so that the crates below it stay built.
    mutants.sort_by(|a, b| (&a.files, &a.name).cmp(&(&b.files, &b.name)));
    let queue = Mutex::new(mutants.iter());
    let work = |job| {
        let workspace = Workspace::new(job)?;
        let mutants = std::iter::from_fn(|| queue.lock().expect("no job panics with it").next());
        mutants.map(|mutant| simulate(&workspace, mutant, args)).collect::<Result<Vec<_>>>()
    };
    let jobs = args.jobs.unwrap_or(thread::available_parallelism()?.get() / CORES_PER_JOB).min(names.len()).max(1);
    thread::scope(|scope| {
        let jobs: Vec<_> = (0..jobs).map(|job| scope.spawn(move || work(job))).collect();
        Ok(jobs.into_iter().map(|job| job.join().expect("a job panicked")).collect::<Result<Vec<_>>>()?.concat())
    })
}

fn simulate(workspace: &Workspace, mutant: &Mutant, args: &Args) -> Result<bool> {
    let mut simulator = program(workspace.build(mutant, "edkv-sim")?);
    simulator.args(mutant.caught_by.split(' ')).args([format!("--seeds={SEEDS}"), format!("--from={}", args.from)]);
    let output = simulator.args(args.threads.map(|threads| format!("--threads={threads}"))).output()?;
    // With `--seek`, it exits with 1 only for a seed that breaks the rule that the patch names.
    let evidence = (output.status.code() == Some(1)).then(|| {
        let stdout = String::from_utf8_lossy(&output.stdout);
        stdout.lines().filter(|line| line.starts_with("seed ")).map(|line| format!("\n        {line}")).collect()
    });
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    Ok(report(&mutant.name, evidence))
}

fn torture(name: &str, scenario: &str) -> Result<bool> {
    let workspace = Workspace::new(0)?;
    let mut torture = cargo("run --quiet --locked -- torture --short --replicas 3 --server");
    torture.arg(workspace.build(&Mutant::load(name)?, "edkv")?).arg("--out").arg(&workspace.dir).arg(scenario);
    let stdout = String::from_utf8(torture.output()?.stdout)?;
    // Only one of the five promises counts. A node that merely crashes or hangs would fail the run too.
    let breaks_promise = |line: &&str| {
        line.strip_prefix("  BROKEN ")
            .is_some_and(|rest| (1..=5).any(|n| rest.trim_start().starts_with(&format!("{n}."))))
    };
    Ok(report(name, stdout.lines().find(breaks_promise).map(|line| format!("\n      {line}"))))
}

fn report(name: &str, evidence: Option<String>) -> bool {
    match &evidence {
        Some(evidence) => println!("caught  {name}{evidence}"),
        None => println!("MISSED  {name}"),
    }
    evidence.is_some()
}

struct Mutant {
    name: String,
    patch: PathBuf,
    /// The files that the patch changes.
    files: Vec<String>,
    /// The simulator's arguments.
    caught_by: String,
}

impl Mutant {
    fn load(name: &str) -> Result<Self> {
        let patch = root().join(format!("testing/mutants/{name}.patch"));
        let text = fs::read_to_string(&patch).with_context(|| format!("cannot read {}", patch.display()))?;
        let after = |prefix| text.lines().filter_map(move |line| line.strip_prefix(prefix)).map(str::to_owned);
        let caught_by = after("Caught by: edkv-sim ").next().with_context(|| format!("{name} has no `Caught by:`"))?;
        Ok(Self { name: name.to_owned(), patch, files: after("+++ b/").collect(), caught_by })
    }
}

/// One job's copy of the source, and its build directory.
struct Workspace {
    dir: PathBuf,
    _lock: File,
}

impl Workspace {
    fn new(job: usize) -> Result<Self> {
        let dir = target_dir().join(format!("mutants/{job}"));
        fs::create_dir_all(dir.join("source"))?;
        let lock = File::create(dir.join("lock"))?;
        lock.lock()?;
        fs::remove_dir_all(dir.join("source"))?;
        fs::create_dir(dir.join("source"))?;
        // The copies are newer than any earlier build, so Cargo cannot take an earlier mutant for up to date.
        let sources = "Cargo.toml Cargo.lock crates testing/bench testing/lab testing/sim testing/torture xtask";
        command(&format!("cp -R --parents {sources}")).arg(dir.join("source")).read()?;
        Ok(Self { dir, _lock: lock })
    }

    /// Builds the program of `package` with one mutant, and returns its path. The source is left without the mutant.
    fn build(&self, mutant: &Mutant, package: &str) -> Result<PathBuf> {
        let (source, target) = (self.dir.join("source"), self.dir.join("target"));
        let read = |file: &String| fs::read(source.join(file)).with_context(|| format!("{}: {file}", mutant.name));
        let originals = mutant.files.iter().map(read).collect::<Result<Vec<_>>>()?;
        apply(&mutant.patch, &source)?;
        let flags = env::var("RUSTFLAGS").unwrap_or_default() + " -A unused";
        let built = build(&source, &target, &format!("--quiet -p {package}")).env("RUSTFLAGS", flags).read();
        built.with_context(|| format!("the mutant {} does not build", mutant.name))?;
        mutant.files.iter().zip(originals).try_for_each(|(file, original)| fs::write(source.join(file), original))?;
        Ok(target.join("debug").join(package))
    }
}

fn apply(patch: &Path, source: &Path) -> Result<String> {
    command("patch --quiet --force --no-backup-if-mismatch -p1 -i").arg(patch).current_dir(source).read()
}
