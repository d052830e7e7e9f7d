//! Running other programs.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::{failures, skipped};

/// The top of the repository.
pub(crate) fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the repository").to_owned()
}

pub(crate) fn target_dir() -> PathBuf {
    root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// `path` as a command that runs at the top of the repository.
pub(crate) fn program(path: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(path);
    command.current_dir(root()).env(skipped::VARIABLE, skipped::file());
    // `cargo run` set these for xtask. Build scripts watch them, so an inner Cargo that saw them would build anew.
    for (name, _) in env::vars_os() {
        if ["CARGO_MANIFEST_", "CARGO_PKG_"].iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            command.env_remove(name);
        }
    }
    command
}

/// A program and its first arguments, split at spaces.
pub(crate) fn command(line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = program(words.next().unwrap_or_default());
    command.args(words);
    command
}

pub(crate) fn cargo(args: &str) -> Command {
    command(&format!("cargo {args}"))
}

/// `cargo build` for the workspace at `tree`.
pub(crate) fn build(tree: &Path, target_dir: &Path, args: &str) -> Command {
    let mut build = cargo(&format!("build --locked {args}"));
    build.current_dir(tree).arg("--target-dir").arg(target_dir);
    build
}

pub(crate) trait Run {
    /// Shows the command and its output, and fails if the command does.
    fn run(&mut self) -> Result<()>;
    /// Like [`run`](Self::run), and a failure's output is repeated at the end of the task. The command gets no terminal.
    fn check(&mut self) -> Result<()>;
    /// Returns the standard output of a command that must succeed.
    fn read(&mut self) -> Result<String>;
    /// Whether the program exists and succeeds. Nothing is shown.
    fn succeeds(&mut self) -> bool;
}

impl Run for Command {
    fn run(&mut self) -> Result<()> {
        eprintln!("$ {}", describe(self));
        let status = self.status().with_context(|| format!("cannot run `{}`", describe(self)))?;
        ensure!(status.success(), "`{}` ended with {status}", describe(self));
        Ok(())
    }

    fn check(&mut self) -> Result<()> {
        let name = format!("`{}`", describe(self));
        eprintln!("$ {}", describe(self));
        failures::run_keeping_output(&name, self).context(name)
    }

    fn read(&mut self) -> Result<String> {
        let output = self.stderr(Stdio::inherit()).output();
        let output = output.with_context(|| format!("cannot run `{}`", describe(self)))?;
        let stdout = String::from_utf8(output.stdout)?;
        ensure!(output.status.success(), "`{}` ended with {}", describe(self), output.status);
        Ok(stdout)
    }

    fn succeeds(&mut self) -> bool {
        self.output().is_ok_and(|output| output.status.success())
    }
}

fn describe(command: &Command) -> String {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    words.map(OsStr::to_string_lossy).collect::<Vec<_>>().join(" ")
}
