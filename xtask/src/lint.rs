//! The checks that run no test.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::ci::Step;
use crate::python;
use crate::shell::{Run, cargo, command, root, target_dir};
use crate::tools::{self, Package};

/// Each step that compiles has a build directory to itself, since Cargo locks the directory.
pub(crate) const STEPS: &[Step] = &[
    ("lint Rust", check_rust),
    ("lint Python", python::lint),
    // In turn, because the fuzzers' build is not locked, and may rewrite the registry's files as `cargo deny` reads them.
    ("check the fuzzers, licences and bans", || check_fuzzers().and(check_dependencies())),
];

fn check_rust() -> Result<()> {
    if !(cargo("fmt --version").succeeds() && cargo("clippy --version").succeeds()) {
        command("rustup component add rustfmt clippy").run()?;
    }
    cargo("fmt --all --check").check()?;
    checker("clippy --locked --workspace --all-targets -- -D warnings").check()?;
    checker("doc --locked --workspace --no-deps").env("RUSTDOCFLAGS", "-D warnings").check()?;
    check_server_alone()
}

fn checker(args: &str) -> Command {
    let mut checker = cargo(args);
    checker.env("CARGO_TARGET_DIR", target_dir().join("lint"));
    checker
}

fn check_dependencies() -> Result<()> {
    tools::install_subcommand("deny", "0.22")?;
    cargo("deny --locked check licenses bans sources").check()
}

fn check_fuzzers() -> Result<()> {
    prepare_fuzzers()?;
    cargo("fmt --check --manifest-path testing/fuzz/Cargo.toml").check()?;
    cargo("clippy --manifest-path testing/fuzz/Cargo.toml -- -D warnings").check()
}

/// Without its default features, `edkv` builds, from nothing in `testing/` and with no crate's `test-hooks`.
fn check_server_alone() -> Result<()> {
    checker("clippy --locked -p edkv --no-default-features -- -D warnings").check()?;
    let tree = cargo("tree --locked -p edkv --no-default-features --edges no-dev").read()?;
    let testing = format!("({}/", root().join("testing").display());
    let used: Vec<_> = tree.lines().filter(|line| line.contains(&testing)).collect();
    ensure!(used.is_empty(), "edkv depends on test code even with --no-default-features: {used:#?}");
    let features = cargo("tree --locked -p edkv --no-default-features --edges no-dev --format {p}:{f}").read()?;
    let hooked: Vec<_> = features.lines().filter(|line| line.contains("test-hooks")).collect();
    ensure!(hooked.is_empty(), "a release would hold the hooks of tests: {hooked:#?}");
    Ok(())
}

/// The fuzzers are outside the workspace. They take its versions, and add libFuzzer, which is in C++.
pub(crate) fn prepare_fuzzers() -> Result<()> {
    tools::install(&[Package { name: "build-essential", probe: "c++ --version" }])?;
    fs::copy(root().join("Cargo.lock"), root().join("testing/fuzz/Cargo.lock"))?;
    Ok(())
}
