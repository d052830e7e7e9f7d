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
    tools::install_subcommand("deny", "=0.22.3")?;
    cargo("deny --locked check licenses bans sources").check()
}

fn check_fuzzers() -> Result<()> {
    prepare_fuzzers()?;
    cargo("fmt --check --manifest-path testing/fuzz/Cargo.toml").check()?;
    cargo("clippy --manifest-path testing/fuzz/Cargo.toml -- -D warnings").check()?;
    check_fuzzers_are_pinned()
}

/// Every crate that the fuzzers use has its version from the workspace's lock file, or an exact one in their manifest.
fn check_fuzzers_are_pinned() -> Result<()> {
    let read = |file| fs::read_to_string(root().join(file));
    let (locked, manifest, used) =
        (read("Cargo.lock")?, read("testing/fuzz/Cargo.toml")?, read("testing/fuzz/Cargo.lock")?);
    let is_pinned =
        |name: &&str| manifest.lines().any(|it| it.starts_with(&format!("{name} = ")) && it.contains("\"="));
    let added = used
        .split("[[package]]\n")
        .filter_map(|it| Some(it.split_once("\nsource = ")?.0))
        .filter(|it| !locked.contains(it));
    let loose: Vec<_> = added.filter_map(|it| it.split('"').nth(1)).filter(|name| !is_pinned(name)).collect();
    ensure!(loose.is_empty(), "give these an exact version in testing/fuzz/Cargo.toml: {loose:?}");
    Ok(())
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
