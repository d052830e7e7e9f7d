//! The check of the promises from outside, which is in `testing/promises/`. It needs only Python's standard library.

use anyhow::Result;

use crate::shell::{Run, build, command, root, target_dir};
use crate::tools::{self, Package};

const PYTHON: Package =
    Package { name: "python3", probe: "python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))'" };

/// What CI runs. A stall of the machine may cause an election, so none of these forbids the loss of unsynced puts.
const IN_CI: &str = "kill-3 partition-5 stale-majority-3 --seed 1";

/// Passes `args` to `run.py`, with a release build.
pub(crate) fn run(args: &[String]) -> Result<()> {
    check("release", "--release -p edkv", args)
}

/// Uses the build that the tests have made already.
pub(crate) fn run_in_ci() -> Result<()> {
    check("debug", "--workspace", &IN_CI.split(' ').map(str::to_owned).collect::<Vec<_>>())
}

fn check(folder: &str, build_args: &str, args: &[String]) -> Result<()> {
    tools::install(&[PYTHON])?;
    command("python3 -B -m unittest discover --start-directory testing/promises").run()?;
    build(&root(), &target_dir(), build_args).run()?;
    command("python3 -B testing/promises/run.py").arg(target_dir().join(folder).join("edkv")).args(args).run()
}
