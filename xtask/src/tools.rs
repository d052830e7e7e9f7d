//! Installing the programs that tasks need. Where that is not possible, the error names them.

use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};

use crate::shell::{Run, cargo, command};

/// A Debian 12 package.
pub(crate) struct Package {
    pub(crate) name: &'static str,
    /// A command that succeeds if the package, or its equal on another system, is installed.
    pub(crate) probe: &'static str,
}

pub(crate) const PYTHON_VENV: Package = Package { name: "python3-venv", probe: "python3 -c 'import ensurepip'" };
pub(crate) const REDIS_CLI: Package = Package { name: "redis-tools", probe: "redis-cli --version" };
pub(crate) const REDIS_SERVER: Package = Package { name: "redis-server", probe: "redis-server --version" };

/// Installs those of `packages` that are missing, with apt.
pub(crate) fn install(packages: &[Package]) -> Result<()> {
    static APT: Mutex<()> = Mutex::new(());
    let _alone = APT.lock();
    let is_missing = |package: &&Package| !command("sh -c").arg(package.probe).succeeds();
    let missing = packages.iter().filter(is_missing).map(|package| package.name).collect::<Vec<_>>().join(" ");
    if missing.is_empty() {
        return Ok(());
    }
    let sudo = if command("id -u").read()?.trim() == "0" { "" } else { "sudo " };
    let apt = |args: &str| command(&format!("{sudo}env DEBIAN_FRONTEND=noninteractive apt-get -q {args}")).run();
    let installed = apt("update").and_then(|()| apt(&format!("install -y --no-install-recommends {missing}")));
    installed.with_context(|| format!("install these Debian packages, or your system's own, and try again: {missing}"))
}

/// Installs a `version` of `cargo-NAME` from crates.io, such as `=1.2.3` or `^1.2`, unless some version of it is there.
pub(crate) fn install_subcommand(name: &str, version: &str) -> Result<()> {
    if cargo(&format!("{name} --version")).succeeds() {
        return Ok(());
    }
    // A debug build takes far less time to make, and is fast enough.
    cargo(&format!("install --locked --debug cargo-{name} --version {version}")).run()
}

/// Runs `install` unless `dir` was last installed from `manifests` with the same contents.
pub(crate) fn install_if_changed(manifests: &[&Path], dir: &Path, install: impl FnOnce() -> Result<()>) -> Result<()> {
    let wanted = manifests.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat();
    let record = dir.join(".installed");
    if !fs::read(&record).is_ok_and(|installed| installed == wanted) {
        install()?;
        fs::write(record, wanted)?;
    }
    Ok(())
}
