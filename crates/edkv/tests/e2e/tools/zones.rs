//! The map of leading zones, and the example that routes by it.

use std::process::Command;

use anyhow::{Context, Result};
use edkv_lab::{Node, Options};

use super::dev::Site;
use crate::support::{EDKV, led_by_a0, start, wait_until};

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/zones/run.py");

/// The zone and the epoch of both shards, if `node` lists both.
fn leads(node: &Node) -> Result<Option<[(String, u64); 2]>> {
    let (_, page) = node.http_get("/zones")?;
    let lead = |(line, slots): (&str, &str)| {
        let (zone, epoch) = line.strip_prefix(slots)?.split_once(' ')?;
        Some((zone.to_owned(), epoch.parse().ok()?))
    };
    Ok(Vec::from_iter(page.lines().zip(["0 8191 ", "8192 16383 "]).filter_map(lead)).try_into().ok())
}

#[test]
fn the_page_of_zones_follows_a_failover_with_later_epochs() -> Result<()> {
    let cluster = start(Options { shards: 2, ..led_by_a0() })?;
    let (watcher, mut before) = (cluster.node("c0"), None);
    wait_until("zone a to lead", || {
        before = leads(watcher)?.filter(|leads| leads.iter().all(|(zone, _)| zone == "a"));
        Ok(before.is_some())
    })?;
    cluster.node("a0").kill();
    let before = before.context("it was waited for")?;
    let have_moved = |now: [(String, u64); 2]| now.iter().zip(&before).all(|(now, old)| now.0 != "a" && now.1 > old.1);
    wait_until("other zones to lead", || Ok(leads(watcher)?.is_some_and(have_moved)))
}

/// The example checks each answer and each charge, and waits until HAProxy and the client name each city's real leader.
#[test]
#[ignore = "cargo xtask compat"]
fn the_dispatch_service_behind_haproxy_follows_the_leaders_and_answers_rightly() -> Result<()> {
    let site = Site::new()?;
    let mut command = Command::new("python3");
    command.args(["-B", EXAMPLE, "--edkv", EDKV, "--seconds", "1", "--port", &site.port.to_string()]);
    let output = command.env("TMPDIR", site.dir.path()).output()?;
    let (printed, errors) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
    assert!(output.status.success() && printed.contains("Every answer was right"), "{printed}{errors}");
    Ok(())
}
