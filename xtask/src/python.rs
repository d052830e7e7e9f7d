//! The Python environment in `testing/compat/.venv`, and the lints of the Python code.

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;

use crate::shell::{Run, command, program, root, target_dir};
use crate::tools;

/// The exact version of every Python package that a task installs.
pub(crate) const REQUIREMENTS: &str = "testing/compat/requirements.txt";

/// Installs [`REQUIREMENTS`] if it has changed, and returns the environment's folder of programs.
pub(crate) fn prepare() -> Result<PathBuf> {
    static INSTALLING: Mutex<()> = Mutex::new(());
    let _alone = INSTALLING.lock();
    tools::install(&[tools::PYTHON_VENV])?;
    let venv = root().join("testing/compat/.venv");
    tools::install_if_changed(&[&root().join(REQUIREMENTS)], &venv, || {
        command("python3 -m venv").arg(&venv).run()?;
        let pip = |args: &str| program(venv.join("bin/pip")).args(args.split(' ')).run();
        pip(&format!("install --quiet --no-deps --requirement {REQUIREMENTS}"))?;
        pip("check")
    })?;
    Ok(venv.join("bin"))
}

/// Runs ruff on the files that `ruff.toml` selects, and mypy on those of them that are not tests.
pub(crate) fn lint() -> Result<()> {
    let bin = prepare()?;
    let tool = |name: &str, args: &str| {
        let mut tool = program(bin.join(name));
        tool.args(args.split_whitespace())
            .env("RUFF_NO_CACHE", "true")
            .env("MYPY_CACHE_DIR", target_dir().join("mypy"));
        tool
    };
    tool("ruff", "check").check()?;
    tool("ruff", "format --check").check()?;
    tool("mypy", "").current_dir(root().join("clients/python")).check()?;

    let files = tool("ruff", "check --show-files").read()?;
    let is_other_source = |file: &&str| !file.contains("/clients/python/") && !file.contains("/test_");
    // One at a time, since scripts in different folders may share a name. They may call the older, untyped files.
    let mut sources = files.lines().filter(is_other_source);
    let (flags, client) = ("--strict --follow-imports=silent --allow-untyped-calls", root().join("clients/python/src"));
    sources.try_for_each(|file| tool("mypy", flags).env("MYPYPATH", &client).arg(file).check())
}
