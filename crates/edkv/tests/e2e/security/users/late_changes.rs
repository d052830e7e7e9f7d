//! A change takes effect only while its user has the right to it, and never after one that came when it was given up.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Node, Options};

use super::{change, expect, log_in, say, shown, with_eve};
use crate::support::{led_by_a0, start, wait_until};

/// Starts a cluster with the user `eve`, who may do everything. Then cuts `c0` off, and sends it her `command`.
fn with_held(command: &str) -> Result<(Cluster, Connection)> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let c0 = cluster.node("c0");
    change(&mut cluster.node("a0").connect()?, "SETUSER eve on >pw +@all ~*")?;
    wait_until("c0 to know the user", || Ok(say(&mut log_in(c0, "eve")?, "ACL WHOAMI")? == "eve"))?;
    let mut eve = log_in(c0, "eve")?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    eve.send(&Vec::from_iter(command.split(' ')))?;
    await_changes(c0, true)?;
    Ok((cluster, eve))
}

/// Waits until `node` has a client that waits for a change, or has none.
pub(super) fn await_changes(node: &Node, are_wanted: bool) -> Result<()> {
    wait_until(
        "the waiting clients",
        || Ok(say(&mut node.connect()?, "CLIENT LIST")?.contains("flags=b") == are_wanted),
    )
}

/// Sends `command` to `a0`, and heals the network as soon as the meta group has stored it.
fn overtake(cluster: &Cluster, command: &str) -> Result<()> {
    let a0 = cluster.node("a0");
    let (before, mut admin) = (a0.placement()?.orders.len(), a0.connect()?);
    admin.send(&Vec::from_iter(command.split(' ')))?;
    wait_until("the later change", || Ok(a0.placement()?.orders.len() > before))?;
    cluster.heal();
    admin.receive().map(drop)
}

#[test]
fn a_user_that_keeps_setting_its_own_rules_stays_removed() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut admin = cluster.node("a0").connect()?;
    for (name, removal) in [("ann", "DELUSER ann"), ("bob", "SETUSER bob off"), ("cat", "SETUSER cat -acl")] {
        let (rules, replies, is_over) =
            (format!("SETUSER {name} on >pw +@all"), AtomicUsize::new(0), AtomicBool::new(false));
        change(&mut admin, &rules)?;
        let insist = |node| {
            wait_until("the user", || Ok(say(&mut log_in(node, name)?, "ACL WHOAMI")? == name))?;
            let mut user = log_in(node, name)?;
            while !is_over.load(SeqCst) && say(&mut user, &format!("ACL {rules}")).is_ok() {
                replies.fetch_add(1, SeqCst);
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let insisting = scope.spawn(|| insist(cluster.node("c0")));
            let removed = wait_until("the user's changes", || Ok(replies.load(SeqCst) > 1))
                .and_then(|()| change(&mut admin, removal));
            is_over.store(true, SeqCst);
            insisting.join().expect("it does not panic").and(removed)
        })?;
        let reply = say(&mut cluster.node("c0").connect()?, &format!("AUTH {name} pw; ACL WHOAMI")).unwrap_or_default();
        assert_ne!(reply, name, "{removal} was undone");
    }
    Ok(())
}

#[test]
fn a_held_change_fails_once_its_user_is_deleted() -> Result<()> {
    for command in ["ACL SETUSER twin on >pw +@all", "CONFIG SET notify-keyspace-events KEA"] {
        let (cluster, mut eve) = with_held(command)?;
        let before = cluster.node("a0").placement()?.settings;
        overtake(&cluster, "ACL DELUSER eve")?;
        assert_ne!(eve.receive().map(|reply| shown(&reply)).unwrap_or_default(), "OK", "{command}");
        let after = cluster.node("a0").placement()?;
        assert!(after.users.iter().next().is_none() && after.settings == before, "{command} took effect");
    }
    Ok(())
}

#[test]
fn a_grant_whose_client_has_left_does_not_undo_a_later_removal() -> Result<()> {
    let (cluster, eve) = with_held("ACL SETUSER app on >pw +@all")?;
    eve.hang_up()?;
    // This finds no user to delete, so the grant cannot tell by the user that it is outdated.
    overtake(&cluster, "ACL DELUSER app")?;
    await_changes(cluster.node("c0"), false)?;
    assert_eq!(cluster.node("a0").placement()?.users.get("app"), None);
    Ok(())
}

#[test]
fn a_setting_whose_client_has_left_does_not_undo_a_later_one() -> Result<()> {
    let (cluster, eve) = with_held("CONFIG SET notify-keyspace-events Kg")?;
    eve.hang_up()?;
    overtake(&cluster, "CONFIG SET notify-keyspace-events Eg")?;
    await_changes(cluster.node("c0"), false)?;
    let events = say(&mut cluster.node("a0").connect()?, "CONFIG GET notify-keyspace-events")?;
    assert_eq!(events, "[notify-keyspace-events gE]");
    Ok(())
}

#[test]
fn a_pipeline_whose_client_has_hung_up_does_not_undo_a_later_removal() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (mut admin, mut tool) = (cluster.node("a0").connect()?, cluster.node("c0").connect()?);
    // With no reply to send, the node finds no broken connection.
    tool.send_raw(format!("CLIENT REPLY OFF\r\n{}", "ACL SETUSER app on >pw\r\n".repeat(500)).as_bytes())?;
    wait_until("the user", || Ok(cluster.node("a0").placement()?.users.get("app").is_some()))?;
    // A node goes on with the commands of a client that hangs up sooner.
    thread::sleep(Duration::from_millis(200));
    tool.hang_up()?;
    change(&mut admin, "DELUSER app")?;
    await_changes(cluster.node("c0"), false)?;
    assert_eq!(cluster.node("a0").placement()?.users.get("app"), None);
    Ok(())
}

/// If `default` has a password, a login waits before the connection has a session.
#[test]
fn a_grant_behind_a_held_login_whose_client_has_left_does_not_undo_a_later_removal() -> Result<()> {
    for default in ["nopass", ">secret"] {
        let (cluster, mut admin, _) = with_eve("+@all")?;
        let node = cluster.node("a0");
        change(&mut admin, &format!("SETUSER default {default}"))?;
        // Twenty guesses are free, and each further one holds the next login for a tenth of a second.
        (0..20).try_for_each(|guess| say(&mut node.connect()?, &format!("AUTH eve {guess}")).map(drop))?;
        let send = |request: &str| node.connect().and_then(|mut it| it.send_raw(request.as_bytes()).map(|()| it));
        let _guessers = (20..40).map(|guess| send(&format!("AUTH eve {guess}\r\n"))).collect::<Result<Vec<_>>>()?;
        thread::sleep(Duration::from_millis(100));
        let eve = send("AUTH eve pw\r\nACL SETUSER app on >pw +@all\r\n")?;
        // A node goes on with the commands of a client that hangs up sooner.
        thread::sleep(Duration::from_millis(200));
        eve.hang_up()?;
        change(&mut admin, "DELUSER app")?;
        log_in(node, "eve")?;
        wait_until("the end of any change", || Ok(!say(&mut admin, "CLIENT LIST")?.contains("flags=b")))?;
        assert_eq!(say(&mut admin, "ACL GETUSER app")?, "nil", "default has {default}");
    }
    Ok(())
}

/// The fault that holds a change may also keep the news from the node that its client has left.
#[test]
fn a_change_that_was_held_for_long_does_not_follow_a_later_one() -> Result<()> {
    let (cluster, mut eve) = with_held("ACL SETUSER app on >pw +@all")?;
    // This waits over a second for c0.
    change(&mut cluster.node("a0").connect()?, "SETUSER app")?;
    cluster.heal();
    assert!(shown(&eve.receive()?).starts_with("UNKNOWN"));
    expect(&mut cluster.node("a0").connect()?, "AUTH app pw", "WRONGPASS");
    Ok(())
}
