//! The tests that `cargo test` leaves out.
//!
//! Each names the task that runs it, as in `#[ignore = "cargo xtask compat"]`, and `cargo test` prints that. An ignored
//! test that names no tier is an error here, so no test can be left out of every run.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;

use crate::shell::{Run, cargo, program};
use crate::{compat, failures};

/// What a short torture scenario with five replicas uses. With one core each, their clients cannot even make the load.
const CORES_PER_SCENARIO: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(crate) enum Tier {
    Slow,
    Torture,
    Compat,
    Exhaustive,
    Measure,
}

#[derive(clap::Args, Default)]
pub(crate) struct Selection {
    /// Run only the tests whose names contain one of these
    pub(crate) filters: Vec<String>,
    /// Flags for the test programs, such as --nocapture or --list
    #[arg(last = true)]
    flags: Vec<String>,
}

/// What a test program asks of the machine, and so what may run beside it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Demand {
    /// It starts real clusters, whose leases a busy machine would break.
    QuietMachine,
    /// It keeps a few cores busy.
    FewCores,
    /// It keeps a few cores busy for minutes, and has no deadline. No other step waits for it.
    FewSpareCores,
    /// It takes every core that it can get, and has no deadline.
    SpareCores,
}

/// Some of the ignored tests of one test program.
pub(crate) struct Job {
    binary: TestBinary,
    tests: Vec<String>,
    flags: Vec<String>,
    environment: compat::Environment,
}

/// Runs the selected tests of `tiers`. A failure in one test program does not stop the others.
pub(crate) fn run(tiers: &[Tier], selection: &Selection) -> Result<()> {
    let jobs = jobs(tiers, selection)?;
    let failed: Vec<_> = jobs.iter().filter(|job| job.run().is_err()).map(Job::name).collect();
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));
    Ok(())
}

/// The selected tests of `tiers`, by test program.
pub(crate) fn jobs(tiers: &[Tier], Selection { filters, flags }: &Selection) -> Result<Vec<Job>> {
    let needs_tools = tiers.contains(&Tier::Compat) || tiers.contains(&Tier::Measure);
    let environment = if needs_tools { compat::prepare()? } else { Vec::new() };
    let is_selected = |name: &str| filters.is_empty() || filters.iter().any(|filter| name.contains(filter));
    let mut flags = flags.clone();
    flags.extend(tiers.contains(&Tier::Measure).then(|| "--nocapture".to_owned()));
    let mut jobs = Vec::new();
    for binary in TestBinary::build_all()? {
        let tests =
            binary.ignored_tests()?.into_iter().filter(|(name, tier)| tiers.contains(tier) && is_selected(name));
        let tests: Vec<_> = tests.map(|(name, _)| name).collect();
        if !tests.is_empty() {
            jobs.push(Job { binary, tests, flags: flags.clone(), environment: environment.clone() });
        }
    }
    ensure!(!jobs.is_empty(), "no test in {tiers:?} matches {filters:?}");
    Ok(jobs)
}

impl Job {
    pub(crate) fn name(&self) -> &str {
        &self.binary.source
    }

    fn package(&self) -> Option<&str> {
        self.binary.package_dir.file_name()?.to_str()
    }

    /// Whether the tests only compute, so that no delay can fail them.
    pub(crate) fn is_patient(&self) -> bool {
        matches!(self.demand(), Demand::FewSpareCores | Demand::SpareCores)
    }

    pub(crate) fn demand(&self) -> Demand {
        match self.package() {
            Some("sim") => Demand::SpareCores,
            Some("ed-raft") => Demand::FewSpareCores,
            Some("edkv-store" | "edkv-client") => Demand::FewCores,
            _ => Demand::QuietMachine,
        }
    }

    pub(crate) fn run(&self) -> Result<()> {
        eprintln!("     Running {}", self.name());
        let mut command = self.binary.command();
        command.args(["--ignored", "--exact"]).args(&self.tests).args(&self.flags).envs(self.environment.clone());
        if self.name().ends_with("tests/torture.rs") {
            let at_once = std::thread::available_parallelism()?.get() / CORES_PER_SCENARIO;
            command.env("RUST_TEST_THREADS", at_once.max(1).to_string());
        }
        failures::run_keeping_output(self.name(), &mut command)
    }
}

struct TestBinary {
    executable: PathBuf,
    package_dir: PathBuf,
    source: String,
}

impl TestBinary {
    /// The same programs that `cargo test` runs.
    fn build_all() -> Result<Vec<Self>> {
        let messages = cargo("test --locked --no-run --message-format json-render-diagnostics").read()?;
        let binaries = messages.lines().filter_map(|line| {
            let message: Value = serde_json::from_str(line).ok().filter(|it: &Value| it["profile"]["test"] == true)?;
            Some(Self {
                executable: message["executable"].as_str()?.into(),
                package_dir: Path::new(message["manifest_path"].as_str()?).parent()?.to_owned(),
                source: message["target"]["src_path"].as_str()?.to_owned(),
            })
        });
        let mut binaries: Vec<_> = binaries.collect();
        binaries.sort_by(|a, b| a.source.cmp(&b.source));
        Ok(binaries)
    }

    fn command(&self) -> Command {
        let mut command = program(&self.executable);
        command.current_dir(&self.package_dir);
        command
    }

    fn ignored_tests(&self) -> Result<Vec<(String, Tier)>> {
        let list = self.command().args(["--list", "--ignored"]).read()?;
        let names: Vec<_> = list.lines().filter_map(|line| line.strip_suffix(": test")).collect();
        if names.is_empty() {
            return Ok(Vec::new());
        }
        // The list has no reasons. Asking for the tests without `--ignored` runs none, and prints each one's reason.
        let report = self.command().arg("--exact").args(&names).read()?;
        let with_tier = |name: &&str| {
            let tier = tier_of(name, &report).with_context(|| {
                format!(r#"{name}, under {}, must name its tier: #[ignore = "cargo xtask slow"]"#, self.source)
            });
            Ok((name.to_string(), tier?))
        };
        names.iter().map(with_tier).collect()
    }
}

fn tier_of(test: &str, report: &str) -> Option<Tier> {
    let line = report.lines().find(|line| line.starts_with(&format!("test {test} ")))?;
    Tier::from_str(line.split_once("... ignored, cargo xtask ")?.1, false).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reason_that_names_a_tier_gives_one() {
        let report = "test a::bc ... ignored, cargo xtask slow\ntest a::b ... ignored, cargo xtask compat\n\
                      test c ... ignored\ntest d ... ignored, cargo xtask lint\ntest e ... ignored, flaky";
        let tiers = ["a::b", "a::bc", "c", "d", "e"].map(|test| tier_of(test, report));
        assert_eq!(tiers, [Some(Tier::Compat), Some(Tier::Slow), None, None, None]);
    }
}
