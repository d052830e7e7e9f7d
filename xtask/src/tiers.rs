//! The tests that `cargo test` leaves out.
//!
//! Each names the task that runs it, as in `#[ignore = "cargo xtask compat"]`, and `cargo test` prints that. An ignored
//! test that names no tier is an error here, so no test can be left out of every run. A whole test program can
//! leave too, by `test = false` in its manifest. Those of its tests that name no tier are then in [`Tier::E2e`].

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;

use crate::shell::{Run, cargo, program};
use crate::{compat, failures};

/// Selects every test program, with those that `cargo test` leaves out.
pub(crate) const BUILD_ALL: &str = "test --locked --no-run --lib --bins --test *";
/// What a short torture scenario with five replicas uses. With one core each, their clients cannot even make the load.
const CORES_PER_SCENARIO: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(crate) enum Tier {
    #[value(skip)]
    E2e,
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

/// Some of the tests of one test program.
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
        let tests = binary.left_out()?.into_iter().filter(|(name, tier)| tiers.contains(tier) && is_selected(name));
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

    pub(crate) fn is_torture(&self) -> bool {
        self.name().ends_with("tests/torture.rs")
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
        command
            .args(["--include-ignored", "--exact"])
            .args(&self.tests)
            .args(&self.flags)
            .envs(self.environment.clone());
        if self.is_torture() {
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
    is_run_by_cargo_test: bool,
}

impl TestBinary {
    fn build_all() -> Result<Vec<Self>> {
        let messages = cargo(&format!("{BUILD_ALL} --message-format json-render-diagnostics")).read()?;
        let binaries = messages.lines().filter_map(|line| {
            let message: Value = serde_json::from_str(line).ok().filter(|it: &Value| it["profile"]["test"] == true)?;
            Some(Self {
                executable: message["executable"].as_str()?.into(),
                package_dir: Path::new(message["manifest_path"].as_str()?).parent()?.to_owned(),
                source: message["target"]["src_path"].as_str()?.to_owned(),
                is_run_by_cargo_test: message["target"]["test"] == true,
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

    fn list(&self, flags: &[&str]) -> Result<Vec<String>> {
        let list = self.command().arg("--list").args(flags).read()?;
        Ok(list.lines().filter_map(|line| line.strip_suffix(": test")).map(str::to_owned).collect())
    }

    /// Every test that `cargo test` does not run.
    fn left_out(&self) -> Result<Vec<(String, Tier)>> {
        let mut tests = self.ignored_tests()?;
        if !self.is_run_by_cargo_test {
            let mut others = self.list(&[])?;
            others.retain(|name| tests.iter().all(|(ignored, _)| ignored != name));
            tests.extend(others.into_iter().map(|name| (name, Tier::E2e)));
        }
        Ok(tests)
    }

    fn ignored_tests(&self) -> Result<Vec<(String, Tier)>> {
        let names = self.list(&["--ignored"])?;
        if names.is_empty() {
            return Ok(Vec::new());
        }
        // The list has no reasons. Asking for the tests without `--ignored` runs none, and prints each one's reason.
        let report = self.command().arg("--exact").args(&names).read()?;
        let with_tier = |name: &String| {
            let tier = tier_of(name, &report).with_context(|| {
                format!(r#"{name}, under {}, must name its tier: #[ignore = "cargo xtask slow"]"#, self.source)
            });
            Ok((name.clone(), tier?))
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
    fn every_test_of_a_program_that_cargo_test_leaves_out_is_in_a_tier() -> Result<()> {
        let (executable, package_dir) = (std::env::current_exe()?, crate::shell::root());
        let mut binary = TestBinary { executable, package_dir, source: String::new(), is_run_by_cargo_test: true };
        assert_eq!(binary.left_out()?, []);
        binary.is_run_by_cargo_test = false;
        let tests = binary.left_out()?;
        assert_eq!(tests.len(), binary.list(&[])?.len());
        assert!(tests.contains(&("tiers::tests::only_a_reason_that_names_a_tier_gives_one".to_owned(), Tier::E2e)));
        Ok(())
    }

    #[test]
    fn only_a_reason_that_names_a_tier_gives_one() {
        let report = "test a::bc ... ignored, cargo xtask slow\ntest a::b ... ignored, cargo xtask compat\n\
                      test c ... ignored\ntest d ... ignored, cargo xtask lint\ntest e ... ignored, flaky";
        let tiers = ["a::b", "a::bc", "c", "d", "e"].map(|test| tier_of(test, report));
        assert_eq!(tiers, [Some(Tier::Compat), Some(Tier::Slow), None, None, None]);
    }
}
