//! The old build for tests of upgrades: this source tree, without the formats of the newest cluster version.

use std::env;
use std::path::PathBuf;

use anyhow::Result;

use crate::shell::{Run, build, root, target_dir};

// Off by default, since there was no release to download. Gains a test against a program that does not share this
// source. No gain was measured. Set it before a release. See journal/099-one-cluster-version.md.
/// Tells tests where the old build is. Set it to test against a real release, or another commit.
pub(crate) const VARIABLE: &str = "EDKV_PREVIOUS";

/// Builds the old program, unless [`VARIABLE`] names one. Returns its path.
pub(crate) fn prepare() -> Result<PathBuf> {
    if let Some(given) = env::var_os(VARIABLE) {
        return Ok(std::path::absolute(given)?);
    }
    // What the flag leaves out makes other code unused, hence `-A unused`.
    let (target, flags) = (target_dir().join("previous"), "--cfg previous_version -A unused");
    build(&root(), &target, "-p edkv --no-default-features").env("RUSTFLAGS", flags).run()?;
    Ok(target.join("debug/edkv"))
}
