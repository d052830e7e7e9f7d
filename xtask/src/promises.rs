//! The check of the promises from outside, which is in `testing/promises/`.

use std::process::Command;

use anyhow::Result;

use crate::failures;
use crate::shell::{Run, build, cargo, command, root, target_dir};
use crate::tools::{self, Package};

const PYTHON: Package =
    Package { name: "python3", probe: "python3 -c 'import sys; assert sys.version_info >= (3, 11)'" };

/// What CI runs. A stall of the machine may cause an election, so none of these forbids the loss of unsynced puts.
const IN_CI: [&str; 7] = ["kill-3", "bad-disk-3", "stale-majority-3", "kill-all-5", "backups-3", "--seed", "61583"];

/// Passes `args` to `run.py`, with a release build.
pub(crate) fn run(args: &[String]) -> Result<()> {
    build(&root(), &target_dir(), "--release -p edkv").run()?;
    checker("release/edkv")?.args(args).run()
}

/// Uses the program that `cargo test` builds. Most cores must be idle meanwhile, since the lease is 200 ms.
pub(crate) fn run_in_ci() -> Result<()> {
    cargo("test --locked --no-run --quiet").run()?;
    failures::run_keeping_output("promises", checker("debug/edkv")?.args(IN_CI).env("PYTHONUNBUFFERED", "1"))
}

/// Tests the judge, and returns the command that checks `edkv`.
fn checker(edkv: &str) -> Result<Command> {
    tools::install(&[PYTHON])?;
    crate::compat::prepare()?;
    command("python3 -B -m unittest discover --start-directory testing/promises").check()?;
    let mut checker = command("python3 -B testing/promises/run.py");
    checker.arg(target_dir().join(edkv));
    Ok(checker)
}
