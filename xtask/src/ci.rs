//! The order of CI's steps. Builds and lints run side by side. Tests on real clusters then get a machine that builds
//! nothing, since their leases are 200 ms. Steps that only compute take no core that a real process wants.

use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::shell::{Run, cargo, command, target_dir};
use crate::tiers::{self, Demand, Job, Selection, Tier};
use crate::{compat, dist, lint, mutants, promises};

pub(crate) type Step = (&'static str, fn() -> Result<()>);

const BUILDS: &[Step] = &[
    ("build the tests", || cargo(tiers::BUILD_ALL).check()),
    ("install other programs", || compat::prepare().map(drop)),
];

/// What follows `cargo test`, in order.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(crate) enum Stage {
    /// The end-to-end tests
    E2e,
    /// The slow end-to-end tests, and those that need other programs
    SlowE2e,
    /// The short form of torture
    Torture,
    /// The promises, beside the slow tests of the store and the client
    Promises,
    /// The simulator, Raft's searches and the mutants, beside the files of a release
    Simulator,
}

impl Stage {
    /// The stage of a job from [`LATER_TIERS`].
    fn of(job: &Job) -> Self {
        match job.demand() {
            Demand::QuietMachine if job.is_torture() => Self::Torture,
            Demand::QuietMachine => Self::SlowE2e,
            Demand::FewCores => Self::Promises,
            Demand::FewSpareCores | Demand::SpareCores => Self::Simulator,
        }
    }
}

const LATER_TIERS: &[Tier] = &[Tier::Slow, Tier::Torture, Tier::Compat];

/// A step, or one test program's part of the tiers.
#[derive(Clone, Copy)]
enum Work<'a> {
    Step(Step),
    /// A step that no delay can fail.
    Patient(Step),
    Tests(&'a Job),
}

struct Outcome<'a> {
    name: &'a str,
    took: Duration,
    result: Result<()>,
}

/// The first stage: runs the lints, builds the tests and installs what they need.
pub(crate) fn prepare() -> Result<()> {
    side_by_side(&[BUILDS, lint::STEPS].concat())?;
    // A cold build leaves gigabytes unwritten, and the first tests' flushes would wait behind them.
    command("sync --file-system .").arg(target_dir()).arg(env::temp_dir()).run()
}

/// Runs `stages`, or all of them if there are none. A failure does not stop the later steps.
pub(crate) fn run(stages: &[Stage]) -> Result<()> {
    let is_wanted = |stage| stages.is_empty() || stages.contains(&stage);
    let jobs = tiers::jobs(LATER_TIERS, &Selection::default())?;
    let mut jobs: Vec<_> = jobs.iter().filter(|job| is_wanted(Stage::of(job))).collect();
    jobs.sort_by_key(|job| Stage::of(job) as u8);
    let with = |demand| jobs.iter().filter(move |job| job.demand() == demand).map(|job| Work::Tests(job));
    let step = |stage, work| is_wanted(stage).then_some(work);
    let e2e = step(Stage::E2e, Work::Step(("e2e", || tiers::run(&[Tier::E2e], &Selection::default()))));
    let promises = step(Stage::Promises, Work::Step(("promises", promises::run_in_ci)));
    let dist = step(Stage::Simulator, Work::Step(("dist", dist::run)));
    let mutants = step(Stage::Simulator, Work::Patient(("mutants", || mutants::run(&Default::default()))));

    let mut outcomes: Vec<_> = e2e.into_iter().chain(with(Demand::QuietMachine)).map(take).collect();
    thread::scope(|scope| {
        let searches = scope.spawn(|| take_all_at_once(with(Demand::FewSpareCores)));
        outcomes.extend(take_all_at_once(with(Demand::FewCores).chain(promises)));
        outcomes.extend(take_all_at_once(with(Demand::SpareCores).chain(dist).chain(mutants)));
        outcomes.extend(searches.join().expect("a step panicked"));
    });
    summarize(&outcomes)
}

pub(crate) fn side_by_side(steps: &[Step]) -> Result<()> {
    summarize(&take_all_at_once(steps.iter().copied().map(Work::Step)))
}

fn take(work: Work) -> Outcome {
    let began = Instant::now();
    let (name, result) = match work {
        Work::Step((name, step)) | Work::Patient((name, step)) => (name, step()),
        Work::Tests(job) => (job.name(), job.run()),
    };
    Outcome { name, took: began.elapsed(), result }
}

fn take_all_at_once<'a>(all: impl Iterator<Item = Work<'a>>) -> Vec<Outcome<'a>> {
    thread::scope(|scope| {
        let take_on_own_thread = |work: Work<'a>| {
            if matches!(work, Work::Patient(_)) || matches!(work, Work::Tests(job) if job.is_patient()) {
                use_only_idle_cores();
            }
            take(work)
        };
        let threads: Vec<_> = all.map(|work| scope.spawn(move || take_on_own_thread(work))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a step panicked")).collect()
    })
}

/// Gives this thread, and every program that it starts, the policy `SCHED_IDLE`. Unlike the lowest `nice`, that gives up
/// the core as soon as any other thread wakes.
fn use_only_idle_cores() {
    let thread = fs::read_link("/proc/thread-self").unwrap_or_default();
    if !command("chrt --idle --pid 0").args(thread.file_name()).succeeds() {
        eprintln!("warning: `chrt --idle` failed, so the simulator competes with tests that have deadlines");
    }
}

fn summarize(outcomes: &[Outcome]) -> Result<()> {
    for Outcome { name, took, result } in outcomes {
        match result {
            Ok(()) => eprintln!("passed  {name}, in {} s", took.as_secs()),
            Err(error) => eprintln!("FAILED  {name}, in {} s: {error:#}", took.as_secs()),
        }
    }
    let failed: Vec<_> = outcomes.iter().filter(|it| it.result.is_err()).map(|it| it.name).collect();
    ensure!(failed.is_empty(), "these steps failed: {}", failed.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_policy(policy: &str) -> Result<()> {
        let shown = command("sh -c").arg("chrt --pid $$").read()?;
        ensure!(shown.contains(policy), "{shown}");
        Ok(())
    }

    #[test]
    fn the_programs_of_a_patient_step_use_only_idle_cores() -> Result<()> {
        let was_idle = has_policy("SCHED_IDLE").is_ok();
        let step: Step = ("policy", || has_policy("SCHED_IDLE"));
        let outcomes = take_all_at_once([Work::Patient(step), Work::Step(step)].into_iter());
        assert_eq!(outcomes[1].result.is_ok(), was_idle);
        summarize(&outcomes[..1])
    }
}
