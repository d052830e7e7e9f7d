//! The order of CI's steps. Builds and lints run side by side. Tests on real clusters then get a machine that builds
//! nothing, since their leases are 200 ms. Steps that only compute take no core that a real process wants.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};

use crate::shell::{Run, cargo, command};
use crate::tiers::{self, Demand, Job, Selection, Tier};
use crate::{compat, dist, lint, mutants, promises};

pub(crate) type Step = (&'static str, fn() -> Result<()>);

const BUILDS: &[Step] = &[
    ("build the tests", || cargo("test --locked --no-run").run()),
    ("build the release", || dist::build_binary().map(drop)),
    ("build the mutants", || mutants::build_with_hooks("edkv-sim").map(drop)),
    ("install other programs", || compat::prepare().map(drop)),
];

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

/// Runs the lints, and makes every program that the tests need.
pub(crate) fn prepare() -> Result<()> {
    side_by_side(&[BUILDS, lint::STEPS].concat())
}

/// Runs every tier but `cargo test`. A failure does not stop the later steps.
pub(crate) fn run() -> Result<()> {
    let jobs = tiers::jobs(&[Tier::Slow, Tier::Torture, Tier::Compat], &Selection::default())?;
    let with = |demand| jobs.iter().filter(move |job| job.demand() == demand).map(Work::Tests);
    let last = [Work::Step(("dist", dist::run)), Work::Patient(("mutants", || mutants::run(&Default::default())))];

    let mut outcomes: Vec<_> = with(Demand::QuietMachine).map(take).collect();
    thread::scope(|scope| {
        let searches = scope.spawn(|| take_all_at_once(with(Demand::FewSpareCores)));
        let promises = Work::Step(("promises", promises::run_in_ci));
        outcomes.extend(take_all_at_once(with(Demand::FewCores).chain([promises])));
        outcomes.extend(take_all_at_once(with(Demand::SpareCores).chain(last)));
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
    ensure!(outcomes.iter().all(|outcome| outcome.result.is_ok()), "a step failed");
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
