//! Which build this node is, as it tells operators.

use std::sync::OnceLock;

/// The number of the release.
pub(crate) const RELEASE: &str = env!("CARGO_PKG_VERSION");

static COMMIT: OnceLock<&str> = OnceLock::new();

/// Names the commit from which the program was built. The program does so, and not this crate, so that a new commit
/// rebuilds no library.
pub fn set_commit(commit: &'static str) {
    COMMIT.get_or_init(|| commit);
}

pub(crate) fn commit() -> &'static str {
    COMMIT.get().unwrap_or(&"unknown")
}
