//! A node that starts takes no user's login on the word of its own disk.

use std::fs;

use anyhow::Result;
use edkv_lab::{Node, Options, wait_for};

use super::{change, expect, log_in, say};
use crate::recovery::lost_majorities::start_listening;
use crate::support::{led_by_a0, start, wait_until};

/// Starts `node`, and returns its first reply to `login`.
fn first_reply(node: &Node, login: &str) -> Result<String> {
    node.start()?;
    wait_for("a reply", || say(&mut node.connect()?, login))
}

#[test]
fn a_node_on_an_old_disk_lets_in_only_the_admin_until_it_hears_of_the_users() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (mut admin, c0) = (cluster.node("a0").connect()?, cluster.node("c0"));
    ["ann", "eve"].iter().try_for_each(|name| change(&mut admin, &format!("SETUSER {name} on >pw +@all")))?;
    wait_until("c0 to save the users", || {
        Ok(fs::read_to_string(c0.data_dir().join("cluster_meta"))?.contains("\"eve\""))
    })?;
    c0.kill();
    c0.save_disk().and_then(|()| c0.start())?;
    change(&mut admin, "DELUSER eve")?;

    c0.kill();
    c0.restore_disk()?;
    assert_ne!(first_reply(c0, "AUTH eve pw")?, "OK");

    c0.kill();
    c0.restore_disk()?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    start_listening(&[c0])?;
    expect(&mut c0.connect()?, "AUTH eve pw", "LOADING");
    wait_until("the admin to get in", || Ok(say(&mut c0.connect()?, "ACL WHOAMI")? == "default"))?;

    cluster.heal();
    log_in(c0, "ann")?;
    wait_for("the refusal", || say(&mut c0.connect()?, "AUTH eve pw")).map(|reply| assert_ne!(reply, "OK"))
}
