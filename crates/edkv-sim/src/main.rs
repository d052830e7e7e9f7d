//! The simulator's command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use edkv_sim::{Rule, Target, Until};

/// Runs simulated clusters through faults, and checks every promise. Exits with 1 if one is broken.
#[derive(Parser)]
struct Arguments {
    /// The code to test.
    target: Target,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many threads to use [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Pass over every failure that does not break this rule.
    #[arg(long, value_name = "RULE")]
    seek: Option<Rule>,
    /// Go on after a failure, and count the seeds that break each rule.
    #[arg(long, conflicts_with = "seek")]
    keep_going: bool,
    /// Run this one seed, and print all that happens.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "seek", "keep_going"])]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let failure = match arguments.replay {
        Some(seed) => Some(edkv_sim::run(arguments.target, seed, true)).filter(|report| !report.violations.is_empty()),
        None => {
            // A panic in the code under test is reported as a violation.
            std::panic::set_hook(Box::new(|_| {}));
            let (began, seeds) = (Instant::now(), arguments.from..arguments.from.saturating_add(arguments.seeds));
            let usual = if arguments.keep_going { Until::End } else { Until::Failure };
            let until = arguments.seek.map_or(usual, Until::Breach);
            let sweep = edkv_sim::sweep(arguments.target, seeds, arguments.threads, until);
            println!("{}in {:.1?}", sweep.tally, began.elapsed());
            for (rule, mut seeds) in sweep.failures.into_iter().filter(|_| arguments.keep_going) {
                seeds.sort_unstable();
                println!("{:>14}  broke {rule:?}, first {:?}", seeds.len(), &seeds[..seeds.len().min(8)]);
            }
            sweep.failure
        }
    };
    match failure {
        Some(report) => {
            println!("{report}");
            ExitCode::FAILURE
        }
        None => ExitCode::SUCCESS,
    }
}
