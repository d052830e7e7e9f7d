//! A start holds each key once.

use anyhow::Result;
use edkv_lab::{Flushes, Options, Threads, wait_for};
use edkv_wire::resp::Reply;

use super::{MIB, check_peaks};
use crate::placement::splits::split;
use crate::support::{Router, bulk, single, start};

#[test]
fn a_start_after_splits_loads_the_parent_only_once() -> Result<()> {
    let cluster = start(Options { shards: 1, max_memory: Some(256 << 20), threads: Threads::Each(4), ..single() })?;
    let (node, mut router, value) = (cluster.node("a0"), Router::new(&cluster), "x".repeat(MIB / 4));
    let keys = || (0..500).map(|number| format!("trip:{number}"));
    for key in keys() {
        wait_for("a put", || match router.call(&["ED.SET", &key, &value, "DURABLE"])? {
            Reply::Error(error) => Err(error.into()),
            _ => Ok(()),
        })?;
    }
    // So every child, and every child's child, goes on borrowing its parent's files.
    node.set_flushes(Flushes::HungCheckpoints)?;
    split(&cluster, &["--to", "8"])?;
    node.kill();
    node.set_flushes(Flushes::Normal)?;
    node.start().and_then(|()| cluster.wait_ready())?;
    check_peaks(&cluster)?;
    keys().try_for_each(|key| router.call(&["GET", &key]).map(|it| assert!(it == bulk(&value), "{key} is wrong")))
}
