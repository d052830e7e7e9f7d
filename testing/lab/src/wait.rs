//! Waiting for a condition, instead of for a fixed time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// The timeout of every wait in the lab. It is long enough for a busy machine, so only a real failure reaches it.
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

/// Like [`wait_for`], for a boolean `condition`.
pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(what, || condition()?.then_some(()).context("it is not so yet"))
}
