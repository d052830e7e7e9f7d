//! A scenario that replaces the certificates of running nodes.

use std::fs;

use anyhow::{Context, Result};
use edkv_lab::{Node, wait_until};
use edkv_secure::peer_name;

use super::{Harness, Setup, expect, processes};
use crate::record::WithoutMajority;

pub(super) fn for_renewals(setup: &mut Setup) {
    processes::for_sigterm(setup);
    setup.cluster.secure = true;
}

/// A certificate matters only to new connections, so a neighbour restarts after each change of the files.
pub(super) fn renew(harness: &mut Harness) -> Result<()> {
    harness.expect(expect::nothing_is_lost);
    harness.expect(expect::no_sync_fails);
    let (cluster, nodes) = (harness.cluster, harness.nodes());
    let authority = &cluster.secrets().context("the cluster is secure")?.authority;
    for (node, neighbour) in nodes.iter().zip(nodes.iter().cycle().skip(1)).take(2) {
        let name = peer_name(&cluster.file().name, node.id());
        fs::write(authority.files(&name).certificate, "-----BEGIN CERTIFICATE-----\n")?;
        restart_once_read(harness, node, neighbour, true)?;
        authority.issue(&name)?;
        restart_once_read(harness, node, neighbour, false)?;
    }
    Ok(())
}

fn restart_once_read(harness: &mut Harness, node: &Node, neighbour: &Node, is_spoilt: bool) -> Result<()> {
    wait_until("the node to read its files", || {
        Ok(node.metric(r#"edkv_certificate_reload_failed{port="peer"}"#)? == f64::from(is_spoilt))
    })?;
    let state = if is_spoilt { "spoilt" } else { "renewed" };
    let what = format!("The certificate of {} is {state}, and {} is sent SIGTERM", node.id(), neighbour.id());
    harness.record_fault(what, WithoutMajority::Nobody, || neighbour.stop())?;
    harness.fail_over_and_revive(neighbour, "is down")
}
