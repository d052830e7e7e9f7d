//! `cargo xtask`: every check and chore besides `cargo test`. Each task installs the tools that it needs, or names them.

mod ci;
mod compat;
mod dist;
mod failures;
mod lint;
mod mutants;
mod promises;
mod python;
mod shell;
mod skipped;
mod tiers;
mod tools;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use crate::shell::{Run, build, cargo, command, program, root, target_dir};
use crate::tiers::{Selection, Tier};

/// Every check and chore besides `cargo test`.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// CI's first stage: lint, and meanwhile build the tests and install what they need
    Prepare,
    /// The stages that CI runs after `cargo test`
    Ci {
        /// The stages to run [default: all]
        stages: Vec<ci::Stage>,
    },
    /// Formatting, clippy, rustdoc, ruff, mypy, licences and bans, and that the fuzzers and the server alone still build
    Lint,
    /// The end-to-end tests, on real clusters
    E2e(Selection),
    /// The tests that would make `cargo test` take too long
    Slow(Selection),
    /// The short form of every torture scenario, on real processes
    Torture {
        // Off by default. Gains faults at Kestrel's load, which alone strains the bound on memory. The gain was not
        // measured. Off because it wants 16 cores or more. Turn it on after a change to the node's threads or sockets.
        // See journal/022-torture-at-full-load.md.
        /// Run `edkv torture` at full load instead, which wants 16 cores or more
        #[arg(long)]
        full: bool,
        #[command(flatten)]
        selection: Selection,
    },
    /// Check the promises from outside: break real clusters under load, and judge what their clients saw
    Promises {
        // Off by default. Takes 80 s, where a whole run takes 20 minutes. Off because it runs only four scenarios, and
        // no partition. Turn it on in CI. See journal/bugs/179-the-promises-checked-from-outside.md.
        /// Run only what CI runs, with a development build
        #[arg(long, conflicts_with = "args")]
        short: bool,
        /// Scenarios, and flags such as `--seed N`, for testing/promises/run.py [default: a whole run, of 20 minutes]
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<String>,
    },
    /// The tests that need other programs: Redis, its client libraries, the Python client, Prometheus, openssl
    Compat(Selection),
    /// Make the binary's archive, the wheel and the client's crates in target/dist, and install and use each
    Dist,
    /// Show that the tests catch each seeded bug in testing/mutants
    Mutants(mutants::Args),
    /// Long runs of the simulator
    Sim {
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
    },
    /// The larger exhaustive searches of ed-raft, and the overloads with more seeds, which take minutes each
    Exhaustive(Selection),
    /// The tests that print figures for the documents
    Measure(Selection),
    /// Run the fuzzers, which need nightly Rust
    Fuzz {
        /// The fuzzers to run [default: all]
        targets: Vec<String>,
        /// How long each runs
        #[arg(long, default_value_t = 600)]
        seconds: u32,
    },
    /// Run a suite of benchmarks with a release build, on 32 idle cores
    Bench {
        suite: Suite,
        /// Further arguments for the suite's script in testing/bench/scripts
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<String>,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum Suite {
    /// The figures of f5411079. Give a section (compare, chart or targets), and the path of a valkey-server
    Summary,
    /// Against a null server, Redis and an older edkv, whose path you give: 20 minutes
    Compare,
    /// Every other target: 30 minutes
    Targets,
    /// `edkv bench race`. Give the other stores, such as redis-server, and any flags
    Race,
}

fn main() -> ExitCode {
    let Err(error) = skipped::listed_after(|| run(Task::parse())) else { return ExitCode::SUCCESS };
    failures::repeat();
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn run(task: Task) -> Result<()> {
    match task {
        Task::Prepare => ci::prepare(),
        Task::Ci { stages } => ci::run(&stages),
        Task::Lint => ci::side_by_side(lint::STEPS),
        Task::E2e(selection) => tiers::run(&[Tier::E2e], &selection),
        Task::Slow(selection) => tiers::run(&[Tier::Slow], &selection),
        Task::Torture { full: false, selection } => tiers::run(&[Tier::Torture], &selection),
        Task::Torture { full: true, selection } => {
            cargo("run --locked --release -- torture").args(selection.filters).run()
        }
        Task::Promises { short: true, .. } => promises::run_in_ci(),
        Task::Promises { short: false, args } => promises::run(&args),
        Task::Compat(selection) => tiers::run(&[Tier::Compat], &selection),
        Task::Dist => dist::run(),
        Task::Mutants(args) => mutants::run(&args),
        Task::Sim { from } => simulate(from),
        Task::Exhaustive(selection) => tiers::run(&[Tier::Exhaustive], &selection),
        Task::Measure(selection) => tiers::run(&[Tier::Measure], &selection),
        Task::Fuzz { targets, seconds } => fuzz(targets, seconds),
        Task::Bench { suite, args } => bench(suite, &args),
    }
}

fn simulate(from: u64) -> Result<()> {
    [
        ("raft", 100_000),
        ("wild-clocks", 5_000),
        ("returns", 10_000),
        ("swaps", 10_000),
        ("node", 20_000),
        ("recovery", 20_000),
        ("sorted-sets", 10_000),
        ("feed", 10_000),
        ("cluster", 5_000),
        ("rewind", 5_000),
        ("relapse", 5_000),
        ("splits", 2_000),
        ("split-trials", 2_000),
        ("split-syncs", 1_000),
        ("standbys", 1_000),
        ("regions", 1_000),
        ("backups", 5_000),
        ("rollback", 5_000),
        ("long-faults", 10_000),
        ("held-locks", 10_000),
        ("ambush", 20_000),
        ("clock-steps", 10_000),
        ("forgotten-steps", 10_000),
        ("clock-jumps", 10_000),
        ("sleep", 10_000),
        ("write-offs", 20_000),
        ("reboots", 20_000),
        ("trials", 2_000),
        ("late-threads", 5_000),
        ("bad-disks", 5_000),
    ]
    .iter()
    .try_for_each(|(target, seeds)| {
        cargo(&format!("run --locked --release -p edkv-sim -- {target} --from {from} --seeds {seeds}")).run()
    })
}

fn fuzz(mut targets: Vec<String>, seconds: u32) -> Result<()> {
    ensure!(cargo("+nightly --version").succeeds(), "the fuzzers need `rustup toolchain install nightly`");
    tools::install_subcommand("fuzz", "^0.13")?;
    lint::prepare_fuzzers()?;
    if targets.is_empty() {
        targets = cargo("fuzz list --fuzz-dir testing/fuzz").read()?.lines().map(str::to_owned).collect();
    }
    targets.iter().try_for_each(|target| {
        // `-a` keeps assertions and overflow checks. `-s none` drops the address sanitiser, which covers no C.
        let mut fuzzer = cargo("+nightly fuzz run --fuzz-dir testing/fuzz -s none -a");
        fuzzer.args([target, "--", &format!("-max_total_time={seconds}")]);
        match target.as_str() {
            "resp" | "script" | "session" => fuzzer.arg(format!("-dict=testing/fuzz/{target}.dict")).run(),
            "store_commands" => {
                fuzzer.args(["-dict=testing/fuzz/commands.dict", "-max_len=300", "-len_control=0"]).run()
            }
            "store_effect" | "store_chunk" | "store_patch" => {
                fuzzer.args(["-dict=testing/fuzz/effects.dict", "-max_len=600", "-len_control=0"]).run()
            }
            "peer_message" => fuzzer.args(["-max_len=600", "-len_control=0"]).run(),
            _ => fuzzer.run(),
        }
    })
}

fn bench(suite: Suite, args: &[String]) -> Result<()> {
    tools::install(&[tools::REDIS_SERVER, tools::REDIS_CLI])?;
    build(&root(), &target_dir(), "--release -p edkv").run()?;
    let edkv = target_dir().join("release/edkv");
    let script = match suite {
        Suite::Summary => "summary",
        Suite::Compare => "run compare",
        Suite::Targets => "run targets",
        Suite::Race => return program(&edkv).args(["bench", "race"]).arg(&edkv).args(args).run(),
    };
    command(&format!("bash testing/bench/scripts/{script}")).arg(edkv).args(args).run()
}
