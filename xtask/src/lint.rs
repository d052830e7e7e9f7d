//! The checks that run no test.

use std::fs;

use anyhow::{Result, ensure};

use crate::shell::{Run, cargo, command, root};
use crate::tools::{self, Package};

pub(crate) fn run() -> Result<()> {
    if !(cargo("fmt --version").succeeds() && cargo("clippy --version").succeeds()) {
        command("rustup component add rustfmt clippy").run()?;
    }
    tools::install_subcommand("deny", "0.22")?;

    cargo("fmt --all --check").run()?;
    cargo("clippy --locked --workspace --all-targets -- -D warnings").run()?;
    cargo("doc --locked --workspace --no-deps").env("RUSTDOCFLAGS", "-D warnings").run()?;
    cargo("deny --locked check licenses bans sources").run()?;
    check_server_alone()?;
    prepare_fuzzers()?;
    cargo("check --manifest-path testing/fuzz/Cargo.toml").run()
}

/// Without its default features, `edkv` builds, and from nothing in `testing/`.
fn check_server_alone() -> Result<()> {
    cargo("clippy --locked -p edkv --no-default-features -- -D warnings").run()?;
    let tree = cargo("tree --locked -p edkv --no-default-features --edges no-dev").read()?;
    let testing = format!("({}/", root().join("testing").display());
    let used: Vec<_> = tree.lines().filter(|line| line.contains(&testing)).collect();
    ensure!(used.is_empty(), "edkv depends on test code even with --no-default-features: {used:#?}");
    Ok(())
}

/// The fuzzers are outside the workspace. They take its versions, and add libFuzzer, which is in C++.
pub(crate) fn prepare_fuzzers() -> Result<()> {
    tools::install(&[Package { name: "build-essential", probe: "c++ --version" }])?;
    fs::copy(root().join("Cargo.lock"), root().join("testing/fuzz/Cargo.lock"))?;
    Ok(())
}
