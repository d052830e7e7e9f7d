//! Waiting for something to come true, instead of sleeping and hoping.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// How long the lab waits for anything. It is long enough for a busy machine, and is used up only by a failure.
pub const PATIENCE: Duration = Duration::from_secs(90);

const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Repeats `attempt` until it succeeds. After [`PATIENCE`], fails with `what` and the last attempt's error.
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(RETRY_INTERVAL),
            result => return result.with_context(|| format!("waited {PATIENCE:?} for {what}")),
        }
    }
}

/// As [`wait_for`], for a `condition` that has nothing to say but whether it holds.
pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(what, || condition()?.then_some(()).context("it is not so yet"))
}
