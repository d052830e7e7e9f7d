//! The rolling upgrade from 0.1.0, whose newest cluster version is 3, and how operators tell one build from another.
//!
//! The old build is this program, held to version 3. `EDKV_PREVIOUS=PATH` names the real one instead.

use std::env;
use std::process::Command;

use anyhow::{Context, Result};
use edkv_lab::{Build, Cluster, Options, Previous};
use edkv_wire::{Version, Versions};
use serde_json::Value;

use super::versions::{check_it_stops, files};
use crate::backups::backup_and_inspect::edkv;
use crate::monitoring::info::text;
use crate::support::{EDKV, ROOT, Records, Router, single, small, start};

pub(super) fn previous() -> Previous {
    env::var_os("EDKV_PREVIOUS")
        .map_or(Previous::Pretended(Version::THIRD), |program| Previous::Release(program.into()))
}

fn shown(cluster: &Cluster) -> Result<Value> {
    Ok(serde_json::from_str(&edkv(cluster, &["upgrade", "--json"], "", 0)?)?)
}

#[test]
fn nodes_go_forth_and_back_with_every_key_until_the_upgrade_is_finalized() -> Result<()> {
    let cluster = start(Options { previous: Some(previous()), ..small() })?;
    let mut saved = 0;
    for build in [Build::Current, Build::Previous, Build::Current] {
        for node in cluster.nodes() {
            node.install(build);
            node.restart().and_then(|()| cluster.wait_ready())?;
            Router::new(&cluster).save(&Records::small(saved..saved + 20))?;
            saved += 20;
            Router::new(&cluster).check(&Records::small(0..saved))?;
            assert_eq!(shown(&cluster)?["cluster_version"], 3);
        }
    }
    let before = shown(&cluster)?;
    assert!(before["can_roll_back"] == true && before["can_finalize"] == true, "{before}");

    edkv(&cluster, &["upgrade", "finalize", "--timeout=60s"], "", 0)?;
    let (after, newest) = (shown(&cluster)?, Versions::of_build().newest);
    assert!(after["cluster_version"] == newest.0 && after["can_roll_back"] == false, "{after}");
    let c0 = cluster.node("c0");
    c0.stop()?;
    c0.install(Build::Previous);
    let untouched = files(c0)?;
    c0.start().and_then(|()| check_it_stops(c0, &format!("cluster version {newest}")))?;
    assert!(files(c0)? == untouched);
    c0.install(Build::Current);
    c0.start().and_then(|()| cluster.wait_ready())?;
    Router::new(&cluster).check(&Records::small(0..saved))
}

#[test]
fn the_program_and_its_nodes_show_the_release_and_the_commit() -> Result<()> {
    let said = String::from_utf8(Command::new(EDKV).arg("--version").output()?.stdout)?;
    let release = env!("CARGO_PKG_VERSION");
    let commit = said.strip_prefix(&format!("edkv {release} (")).and_then(|rest| rest.strip_suffix(")\n"));
    let commit = commit.with_context(|| said.clone())?;
    match Command::new("git").arg(format!("--git-dir={ROOT}/.git")).args(["rev-parse", "HEAD"]).output() {
        Ok(git) if git.status.success() => assert_eq!(commit.as_bytes(), &git.stdout[..8]),
        _ => assert_eq!(commit, "unknown"),
    }

    let cluster = start(single())?;
    let info = text(&mut cluster.node("a0").connect()?, "INFO server")?;
    assert!(info.contains(&format!("edkv_version:{release}")) && info.contains(&format!("edkv_commit:{commit}")));
    let table = edkv(&cluster, &["upgrade"], "", 0)?;
    assert!(table.contains(release) && table.contains(commit), "{table}");
    assert_eq!(shown(&cluster)?["nodes"][0]["commit"], commit);
    Ok(())
}
