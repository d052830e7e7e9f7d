//! Open bugs of logins, and of changes that are undone.

use std::fs;

use anyhow::Result;
use edkv_acl::PasswordHash;
use edkv_lab::{Options, wait_for};

use super::late_changes::await_changes;
use super::{change, log_in, say, with_eve};
use crate::recovery::lost_majorities::start_listening;
use crate::support::{led_by_a0, start, wait_until};
use crate::tools::init::edkv;

#[test]
#[should_panic(expected = "known issue: the backup has a fast hash")]
fn a_backup_has_no_fast_hash_of_a_password() {
    let manifest = || -> Result<String> {
        let (cluster, ..) = with_eve("+@all ~*")?;
        edkv(&cluster, &["backup", "saved"], 0)?;
        Ok(fs::read_to_string(cluster.dir().join("saved/manifest.json"))?)
    };
    let hash = PasswordHash::of(b"pw").to_string();
    assert!(!manifest().unwrap().contains(&hash), "known issue: the backup has a fast hash");
}

/// Takes `ECHO` from `default`, who is the admin here. Then starts `c0` cut off, on a copy of its disk that has only the
/// `earlier` user, and returns whether the command works there.
fn echoes_on_an_old_disk(earlier: Option<&str>) -> Result<bool> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (mut admin, c0) = (cluster.node("a0").connect()?, cluster.node("c0"));
    if let Some(name) = earlier {
        // Only a removal is sure to be on every disk.
        change(&mut admin, &format!("SETUSER {name} off"))?;
    }
    c0.kill();
    c0.save_disk().and_then(|()| c0.start())?;
    change(&mut admin, "SETUSER default -echo")?;
    c0.kill();
    c0.restore_disk()?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    start_listening(&[c0])?;
    Ok(say(&mut c0.connect()?, "ECHO open")? == "open")
}

#[test]
#[should_panic(expected = "known issue: the revoked right works")]
fn a_node_on_a_disk_from_before_the_first_user_is_not_open() {
    assert!(!echoes_on_an_old_disk(None).unwrap(), "known issue: the revoked right works");
}

#[test]
#[should_panic(expected = "known issue: the revoked right works")]
fn the_admin_gets_no_revoked_right_back_from_an_old_disk() {
    assert!(!echoes_on_an_old_disk(Some("eve")).unwrap(), "known issue: the revoked right works");
}

#[test]
#[should_panic(expected = "known issue: the deleted user logs in")]
fn a_deleted_user_does_not_log_in_at_a_node_that_was_removed_while_cut_off() {
    let reply = || -> Result<String> {
        let cluster = start(Options { shards: 1, nodes_per_zone: 2, ..led_by_a0() })?;
        let (a0, c1) = (cluster.node("a0"), cluster.node("c1"));
        change(&mut a0.connect()?, "SETUSER eve on >pw +@all ~*")?;
        wait_until("c1 to know the user", || Ok(say(&mut log_in(c1, "eve")?, "ACL WHOAMI")? == "eve"))?;
        cluster.change_network(|network| network.isolate(&["c1"]));
        wait_for("the removal", || edkv(&cluster, &["node", "remove", "c1"], 0))?;
        change(&mut a0.connect()?, "DELUSER eve")?;
        say(&mut c1.connect()?, "AUTH eve pw")
    };
    assert_ne!(reply().unwrap(), "OK", "known issue: the deleted user logs in");
}

#[test]
#[should_panic(expected = "known issue: the later setting is undone")]
fn a_held_setting_does_not_follow_a_later_one_that_changes_nothing() {
    const SET: &str = "CONFIG SET notify-keyspace-events";
    let is_undone = || -> Result<bool> {
        let cluster = start(Options { shards: 1, ..led_by_a0() })?;
        let (mut admin, c0) = (cluster.node("a0").connect()?, cluster.node("c0"));
        let confirm = |admin: &mut _| wait_until("the setting", || Ok(say(admin, &format!("{SET} Eg"))? == "OK"));
        // A slow machine may hold the change until its time is up.
        for _ in 0..10 {
            confirm(&mut admin)?;
            let (before, mut held) = (cluster.node("a0").placement()?.settings, c0.connect()?);
            cluster.change_network(|network| network.isolate(&["c0"]));
            held.send_raw(format!("{SET} Kg\r\n").as_bytes())?;
            await_changes(c0, true)?;
            confirm(&mut admin)?;
            cluster.heal();
            held.receive()?;
            if cluster.node("a0").placement()?.settings != before {
                return Ok(true);
            }
            cluster.wait_ready()?;
        }
        Ok(false)
    };
    assert!(!is_undone().unwrap(), "known issue: the later setting is undone");
}
