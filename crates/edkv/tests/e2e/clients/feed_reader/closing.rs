//! A feed that is closed stops its work.

use anyhow::{Result, ensure};
use edkv_lab::{Options, wait_for};

use super::{stream_of, with_feed};
use crate::clients::python::python;
use crate::support::{address, single, start, unhurried};

#[test]
#[ignore = "cargo xtask compat"]
fn closing_a_blocking_python_feed_stops_its_snapshot() -> Result<()> {
    let cluster = start(Options { shards: 1, ..with_feed(unhurried(single())) })?;
    let mut node = cluster.node("a0").connect()?;
    wait_for("the feed to be on", || stream_of(&mut node, "k"))?;
    for trip in 0..2000 {
        node.call(&["SET", &format!("trip:{trip}"), "booked"])?;
    }
    let output = python(&["tests/closed_feed.py", &address(&cluster, "a0")]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
