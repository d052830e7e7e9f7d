//! Once a removal has succeeded, no node and no connection goes on with what was removed.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, Options, wait_for};

use super::{change, expect, log_in, say, shown, with_eve};
use crate::support::{led_by_a0, serve, single, start, wait_until};

#[test]
fn no_removal_succeeds_while_a_node_that_is_cut_off_lets_the_user_in() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (a0, c0) = (cluster.node("a0"), cluster.node("c0"));
    let removals = [
        ("ann", ">pw", "DELUSER ann"),
        ("bob", ">pw", "SETUSER bob off"),
        ("cat", ">pw", "SETUSER cat resetpass >new"),
        ("dan", ">pw", "SETUSER dan -ping"),
        ("eve", "nopass", "SETUSER eve >new"),
        ("fay", ">pw", "SETUSER fay nopass >new"),
    ];
    for (name, password, _) in removals {
        change(&mut a0.connect()?, &format!("SETUSER {name} on {password} +@all"))?;
        wait_until("c0 to know the user", || Ok(say(&mut log_in(c0, name)?, "ACL WHOAMI")? == name))?;
    }
    cluster.change_network(|network| network.isolate(&["c0"]));
    let await_unknown = |removal: &str| {
        wait_until("a reply that names c0", || {
            let reply = say(&mut a0.connect()?, &format!("ACL {removal}"))?;
            assert!(reply.starts_with("UNKNOWN"), "{removal} got {reply}");
            Ok(reply.contains("still hold on c0;"))
        })
    };
    std::thread::scope(|scope| {
        for (_, _, removal) in removals {
            // The second try has nothing left to change.
            scope.spawn(move || await_unknown(removal).and_then(|()| await_unknown(removal)).unwrap());
        }
    });
    change(&mut a0.connect()?, "SETUSER newcomer reset on >pw +@all -@dangerous ~*")?;

    cluster.heal();
    for (name, _, removal) in removals {
        change(&mut a0.connect()?, removal)?;
        assert_ne!(say(&mut c0.connect()?, &format!("AUTH {name} pw; PING")).unwrap_or_default(), "PONG");
    }
    Ok(())
}

#[test]
fn creating_a_deleted_user_waits_for_every_node_also_when_it_is_sent_again() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut admin = cluster.node("a0").connect()?;
    ["SETUSER eve on nopass +@all", "DELUSER eve"].iter().try_for_each(|it| change(&mut admin, it))?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    // A first password would be a removal in its own right.
    (0..2).try_for_each(|_| {
        wait_until("a reply that names c0", || {
            let reply = say(&mut admin, "ACL SETUSER eve on nopass +@read ~own")?;
            assert!(reply.starts_with("UNKNOWN"), "{reply}");
            Ok(reply.contains("still hold on c0;"))
        })
    })?;
    change(&mut admin, "SETUSER eve +set")
}

#[test]
fn a_node_that_has_not_heard_of_a_user_does_not_take_its_removal_for_a_new_user() -> Result<()> {
    let cluster = start(Options { shards: 1, replicas: 5, ..led_by_a0() })?;
    let (a0, d0, e0) = (cluster.node("a0"), cluster.node("d0"), cluster.node("e0"));
    cluster.change_network(|network| network.isolate(&["d0"]));
    change(&mut a0.connect()?, "SETUSER eve on >pw +@all")?;
    wait_until("e0 to know the user", || Ok(say(&mut log_in(e0, "eve")?, "ACL WHOAMI")? == "eve"))?;
    e0.kill();

    let mut admin = d0.connect()?;
    admin.send(&["ACL", "SETUSER", "eve", "-get"])?;
    wait_until("d0 to begin the change", || Ok(say(&mut d0.connect()?, "CLIENT LIST")?.contains("cmd=acl")))?;
    cluster.heal();
    let reply = shown(&admin.receive()?);
    assert!(reply.starts_with("UNKNOWN"), "{reply}");
    Ok(())
}

#[test]
fn removing_a_password_closes_just_the_connections_that_used_it() -> Result<()> {
    let (cluster, mut admin, mut old) = with_eve(">new +@all")?;
    let (mut new, mut guest) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    expect(&mut new, "AUTH eve new", "OK");
    change(&mut admin, "SETUSER eve <pw")?;
    expect(&mut old, "PING", "closed");
    expect(&mut new, "PING", "PONG");
    change(&mut admin, "SETUSER eve resetpass >third")?;
    expect(&mut new, "PING", "closed");

    expect(&mut guest, "PING", "PONG");
    change(&mut admin, "SETUSER default >first")?;
    expect(&mut guest, "PING", "closed");
    expect(&mut admin, "PING", "PONG");
    Ok(())
}

/// Restarts `a0` with a file that has the data password `pw`.
fn give_a0_a_password(cluster: &Cluster) -> Result<(&Node, PathBuf)> {
    let (a0, file) = (cluster.node("a0"), cluster.dir().join("password"));
    fs::write(&file, "pw\n")?;
    a0.stop()?;
    a0.start_stand_in(serve(cluster).arg("--password-file").arg(&file))?;
    Ok((a0, file))
}

#[test]
fn taking_a_password_out_of_its_file_closes_the_connections_that_used_it() -> Result<()> {
    for cluster in [start(single())?, Cluster::start_uninitialized(single())?] {
        let (a0, file) = give_a0_a_password(&cluster)?;
        let mut old = log_in(a0, "default")?;
        expect(&mut old, "PING", "PONG");
        fs::write(file, "new\n")?;
        wait_until("the connection to end", || Ok(say(&mut old, "PING").is_err()))?;
    }
    Ok(())
}

#[test]
fn resetpass_ends_a_password_that_is_only_in_another_nodes_file() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    change(&mut cluster.node("a0").connect()?, "SETUSER operator on >pw +@all")?;
    let (a0, _) = give_a0_a_password(&cluster)?;
    let mut old = log_in(a0, "default")?;
    change(&mut log_in(cluster.node("b0"), "operator")?, "SETUSER default resetpass >new")?;
    expect(&mut a0.connect()?, "AUTH pw", "WRONGPASS");
    expect(&mut a0.connect()?, "AUTH new", "OK");
    expect(&mut old, "PING", "closed");
    Ok(())
}

#[test]
fn the_repeat_of_a_change_of_password_does_not_call_the_old_one_gone_while_it_logs_in() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (a0, c0) = (cluster.node("a0"), cluster.node("c0"));
    change(&mut a0.connect()?, "SETUSER eve on >pw +@all")?;
    log_in(c0, "eve")?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    let rotate = || say(&mut a0.connect()?, "ACL SETUSER eve >new <pw");
    wait_until("the change to be stored", || {
        assert!(rotate()?.starts_with("UNKNOWN"));
        Ok(say(&mut a0.connect()?, "AUTH eve new")? == "OK")
    })?;
    let repeat = rotate()?;
    assert!(repeat.starts_with("UNKNOWN"), "{repeat}");
    // This node cannot know that the user has the new password.
    expect(&mut c0.connect()?, "ACL SETUSER eve <new", "UNKNOWN");

    cluster.heal();
    wait_until("the error", || Ok(rotate()?.ends_with("does not exist")))?;
    expect(&mut c0.connect()?, "AUTH eve pw", "WRONGPASS");
    Ok(())
}

#[test]
fn a_node_that_has_missed_the_first_user_does_not_call_its_password_gone() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (a0, c0) = (cluster.node("a0"), cluster.node("c0"));
    let rotate = || say(&mut c0.connect()?, "ACL SETUSER eve >new <pw");
    wait_until("the error", || Ok(rotate()?.ends_with("does not exist")))?;
    assert_eq!(a0.placement()?.users.version, 0);
    cluster.change_network(|network| network.isolate(&["c0"]));
    wait_until("the first user", || {
        say(&mut a0.connect()?, "ACL SETUSER eve on >pw +@all")?;
        Ok(a0.placement()?.users.get("eve").is_some())
    })?;
    let reply = rotate()?;
    assert!(reply.starts_with("UNKNOWN"), "{reply}");
    Ok(())
}

#[test]
fn a_password_of_an_admin_that_no_node_has_is_called_gone() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let mut operator = cluster.node("a0").connect()?;
    let reply = wait_for("every node to answer", || {
        let reply = say(&mut operator, "ACL SETUSER admin <pw")?;
        ensure!(!reply.starts_with("UNKNOWN"), "{reply}");
        Ok(reply)
    })?;
    assert!(reply.ends_with("does not exist"), "{reply}");
    Ok(())
}

#[test]
fn a_password_that_is_only_in_another_nodes_file_is_not_called_gone() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    change(&mut cluster.node("a0").connect()?, "SETUSER operator on >pw +@all")?;
    give_a0_a_password(&cluster)?;
    let mut operator = log_in(cluster.node("b0"), "operator")?;
    for (password, end) in [("pw", "send the command to that node"), ("other", "does not exist")] {
        let reply = wait_for("every node to answer", || {
            let reply = say(&mut operator, &format!("ACL SETUSER default <{password}"))?;
            ensure!(!reply.starts_with("UNKNOWN"), "{reply}");
            Ok(reply)
        })?;
        assert!(reply.ends_with(end), "{reply}");
    }
    Ok(())
}
