//! A change of the users reaches every node, and outlasts faults, backups and recoveries.

use std::fs;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_cluster::Placement;
use edkv_lab::{Cluster, Connection, Node, Options, wait_for};
use edkv_wire::META_GROUP;

use super::{change, expect, log_in, say, shown};
use crate::backups::backup_and_inspect::edkv as edkv_with_answers;
use crate::recovery::lost_majorities::{lose_majority, start_listening};
use crate::support::{led_by_a0, losing, single, small, start, wait_until};
use crate::tools::init::edkv;

fn await_users(node: &Node, names: &str) -> Result<()> {
    wait_until(names, || Ok(say(&mut node.connect()?, "ACL USERS")? == names))
}

/// Deletes `eve` on every node but the `absent` one.
fn delete_eve_without(admin: &mut Connection, absent: &str) -> Result<()> {
    let words = format!("still hold on {absent};");
    wait_until("the removal to be stored", || Ok(say(admin, "ACL DELUSER eve")?.contains(&words)))
}

#[test]
fn changes_that_come_to_all_nodes_at_once_all_take_effect() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    let add_keys = |node: &Node| {
        let mut admin = node.connect()?;
        (0..5).try_for_each(|number| change(&mut admin, &format!("SETUSER eve ~{}-{number}", node.id())))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(cluster.nodes().iter().map(|node| scope.spawn(|| add_keys(node))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.nodes().iter().try_for_each(|node| {
        wait_until("every pattern", || Ok(say(&mut node.connect()?, "ACL GETUSER eve")?.matches('~').count() == 30))
    })
}

#[test]
fn no_confirmed_change_is_lost_when_the_meta_groups_leader_dies() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (confirmed, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let keep_changing = || {
        let mut admin = cluster.node("c0").connect()?;
        while !is_over.load(SeqCst) {
            change(&mut admin, &format!("SETUSER eve ~{}", confirmed.load(SeqCst)))?;
            confirmed.fetch_add(1, SeqCst);
        }
        anyhow::Ok(())
    };
    let await_more = || {
        let before = confirmed.load(SeqCst);
        wait_until("more changes", || Ok(confirmed.load(SeqCst) > before + 1))
    };
    thread::scope(|scope| {
        let changing = scope.spawn(keep_changing);
        let faulted = await_more().map(|()| cluster.node("a0").kill()).and_then(|()| await_more());
        is_over.store(true, SeqCst);
        changing.join().expect("it does not panic").and(faulted)
    })?;
    let patterns = || anyhow::Ok(say(&mut cluster.node("b0").connect()?, "ACL GETUSER eve")?.matches('~').count());
    wait_until("every pattern", || Ok(patterns()? == confirmed.load(SeqCst)))
}

#[test]
fn status_names_a_node_that_has_not_heard_of_a_revocation() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (mut admin, c0) = (cluster.node("b0").connect()?, cluster.node("c0"));
    change(&mut admin, "SETUSER eve on >pw +@all ~*")?;
    let mut eve = log_in(c0, "eve")?;
    cluster.change_network(|network| network.isolate(&["c0"]));
    delete_eve_without(&mut admin, "c0")?;
    // The new user replaces one that c0 still has.
    wait_until("the new user to be stored", || {
        let reply = say(&mut admin, "ACL SETUSER eve on >another +@all ~*")?;
        assert!(reply.starts_with("UNKNOWN"), "{reply}");
        Ok(reply.contains("still hold on c0;"))
    })?;
    let status = || anyhow::Ok(String::from_utf8(cluster.tool(&["status", "--json"])?.output()?.stdout)?);
    wait_until("the warning", || Ok(status()?.contains("is not known to have reached c0,")))?;

    cluster.heal();
    wait_until("the old login to end", || Ok(say(&mut eve, "PING").is_err()))?;
    wait_until("the warning to end", || Ok(!status()?.contains("is not known to have reached")))
}

#[test]
fn a_durable_user_is_told_of_no_write_that_a_failover_may_erase() -> Result<()> {
    let mut options = Options { shards: 1, ..losing() };
    options.timing.lease = Duration::from_secs(8);
    let cluster = start(options)?;
    let (a0, mut plain) = (cluster.node("a0"), cluster.node("a0").connect()?);
    change(&mut plain, "SETUSER billing on >pw +@all ~* durable")?;
    let reads = ["GET seen", "KEYS *", "SCAN 0", "ED.SCAN k 0", "DBSIZE"];
    let commands = reads.into_iter().chain(["SET own 1", "EVAL redis.call('set','own',2) 0", "FLUSHALL"]);
    let mut calls = commands.map(|command| Ok((command, log_in(a0, "billing")?))).collect::<Result<Vec<_>>>()?;
    for read in reads {
        wait_until(read, || {
            say(&mut plain, "SET seen 0; SET seen 1")
                .and(say(&mut calls[0].1, read))
                .map(|it| it == "1" || it.contains("[seen]"))
        })?;
    }

    cluster.change_network(|network| network.isolate(&["a0"]));
    expect(&mut plain, "SET seen 2", "OK");
    for (command, connection) in &mut calls {
        connection.send(&Vec::from_iter(command.split(' ')))?;
    }
    for (command, connection) in &mut calls {
        let codes = if reads.contains(command) { ["MOVED", "CLUSTERDOWN"] } else { ["UNKNOWN", "LOST"] };
        let reply = shown(&connection.receive()?);
        assert!(codes.iter().any(|code| reply.starts_with(code)), "{command} got {reply}");
    }
    Ok(())
}

#[test]
fn the_durable_flag_is_confirmed_only_once_every_shard_has_committed_it() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..single() })?;
    let meta_node = cluster.node(&cluster.placement().home_node(META_GROUP).id);
    let other = cluster.nodes().iter().find(|node| node.id() != meta_node.id()).expect("there are two");
    let mut admin = meta_node.connect()?;
    other.kill();
    change(&mut admin, "SETUSER billing on >pw")?;
    expect(&mut admin, "ACL SETUSER billing durable", "UNKNOWN");
    other.start()?;
    change(&mut admin, "SETUSER billing durable")?;
    ensure!(other.status()?.replicas.iter().all(|replica| replica.durable_keys_version > 0));
    Ok(())
}

#[test]
fn users_outlast_a_restore_and_a_recovery() -> Result<()> {
    let has_the_users = |cluster: &Cluster| {
        cluster.wait_ready()?;
        cluster.nodes().iter().try_for_each(|node| await_users(node, "[billing default]"))?;
        expect(&mut log_in(cluster.node("a0"), "billing")?, "GET other", "NOPERM");
        wait_until("the flag", || {
            Ok(cluster.node("a0").status()?.replicas.iter().all(|it| it.durable_keys_version > 0))
        })?;
        change(&mut cluster.node("a0").connect()?, "DELUSER billing")?;
        cluster.nodes().iter().try_for_each(|node| await_users(node, "[default]"))
    };
    let cluster = start(Options { shards: 2, ..led_by_a0() })?;
    change(&mut cluster.node("a0").connect()?, "SETUSER billing on >pw +@all ~trip:* durable")?;
    edkv(&cluster, &["backup", "saved"], 0)?;
    let restored = Cluster::start_uninitialized(single())?;
    restored.init(&[&format!("--from={}", cluster.dir().join("saved").display())])?;
    has_the_users(&restored)?;

    lose_majority(&cluster)?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 1)?;
    assert!(refusal.contains("user billing on durable") && refusal.contains("--keep-users"), "{refusal}");
    assert!(cluster.node("a0").placement()?.foundings.is_empty());
    let printed = edkv(&cluster, &["recover", "--yes", "--keep-users", "--timeout=60s"], 0)?;
    assert!(printed.contains("ACL LIST"), "{printed}");
    has_the_users(&cluster)
}

/// Starts a cluster with the users `billing` and `eve`, which `a0` has saved.
fn with_two_users() -> Result<Cluster> {
    let cluster = start(Options { shards: 2, ..small() })?;
    for name in ["billing", "eve"] {
        change(&mut cluster.node("a0").connect()?, &format!("SETUSER {name} on >pw +@all ~*"))?;
    }
    let file = cluster.node("a0").data_dir().join("cluster_meta");
    wait_until("a0 to save the users", || Ok(fs::read_to_string(&file)?.contains("\"eve\"")))?;
    Ok(cluster)
}

fn tighten_the_rules(cluster: &Cluster, absent: Option<&str>) -> Result<()> {
    let mut admin = cluster.node("b0").connect()?;
    match absent {
        Some(absent) => delete_eve_without(&mut admin, absent)?,
        None => change(&mut admin, "DELUSER eve")?,
    }
    change(&mut admin, "SETUSER billing durable")?;
    edkv(cluster, &["config", "set", "durable_keys", "trip:*", "--timeout=60s"], 0).map(drop)
}

#[test]
fn a_recovery_keeps_the_changes_that_only_the_last_nodes_log_holds() -> Result<()> {
    let cluster = with_two_users()?;
    let (a0, file) = (cluster.node("a0"), cluster.node("a0").data_dir().join("cluster_meta"));
    let earlier = fs::read(&file)?;
    tighten_the_rules(&cluster, None)?;
    let statuses = cluster.nodes().iter().map(Node::status).collect::<Result<Vec<_>>>()?;
    let last = statuses.iter().filter_map(|status| Some(status.meta_group.as_ref()?.commit_index)).max();
    wait_until("a0 to log the changes", || {
        let stored = edkv_server::inspect(&a0.data_dir(), None)?.replicas;
        Ok(stored.iter().find(|it| it.shard == META_GROUP).map(|it| it.last_index) >= last)
    })?;
    // As if a0 had died before it saved the placement.
    cluster.kill_all();
    fs::write(&file, earlier)?;

    lose_majority(&cluster)?;
    edkv(&cluster, &["recover", "--yes", "--keep-users", "--timeout=60s"], 0)?;
    let placement = a0.placement()?;
    assert!(placement.users.get("eve").is_none());
    assert_eq!((placement.settings.durable_keys.as_str(), &*placement.users.durable_names()), ("trip:*", "billing"));
    cluster.nodes().iter().try_for_each(|node| await_users(node, "[billing default]"))
}

/// Recovers without `c0`, which alone knows the tighter rules.
fn recover_without_the_later_rules() -> Result<Cluster> {
    let cluster = with_two_users()?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    a0.stop()?;
    tighten_the_rules(&cluster, Some("a0"))?;
    wait_until("c0 to save the rule", || {
        Ok(fs::read_to_string(c0.data_dir().join("cluster_meta"))?.contains("trip:*"))
    })?;
    cluster.kill_all();
    b0.wipe_disk().and_then(|()| start_listening(&[a0, b0]))?;
    let printed = edkv(&cluster, &["recover", "--yes", "--keep-users", "--timeout=60s", "--give-up=c0"], 0)?;
    assert!(printed.contains("goes on with durable_keys = \"\""), "{printed}");
    Ok(cluster)
}

/// Brings `c0` in, while only the command can reach it. Returns what that printed.
fn adopt_c0(cluster: &Cluster) -> Result<String> {
    cluster.change_network(|network| network.isolate(&["c0"]));
    start_listening(&[cluster.node("c0")])?;
    let id = format!("--cluster-id={}", cluster.node("a0").placement()?.latest_id());
    edkv(cluster, &["recover", "--yes", "--timeout=60s", &id], 0)
}

/// The cluster gets the durable keys that `c0` knew, and keeps its own `users`. `c0` reports the users that it knew.
fn await_what_c0_knew(cluster: &Cluster, users: &str) -> Result<()> {
    wait_until("the durable keys", || Ok(cluster.node("a0").placement()?.settings.durable_keys.as_str() == "trip:*"))?;
    let saved = edkv(cluster, &["node", "returned-users", "c0", "--timeout=60s"], 0)?;
    ensure!(saved.contains("user billing on durable") && !saved.contains("user eve"), "{saved}");
    ensure!(cluster.node("a0").placement()?.users.durable_names().is_empty());
    ["a0", "c0"].iter().try_for_each(|id| await_users(cluster.node(id), users))
}

#[test]
fn a_node_that_knew_of_a_revocation_reports_that_until_it_is_acknowledged() -> Result<()> {
    let cluster = recover_without_the_later_rules()?;
    let (c0, printed) = (cluster.node("c0"), adopt_c0(&cluster)?);
    assert!(printed.contains("are added: durable_keys = \"trip:*\""), "{printed}");
    cluster.heal();
    let alerts = || {
        c0.restart().and_then(|()| cluster.wait_ready())?;
        let is_named = wait_for("a status", || edkv(&cluster, &["status"], 0))?.contains("edkv node returned-users c0");
        anyhow::Ok((is_named, c0.metric("edkv_returned_user_lists")?))
    };
    assert_eq!(alerts()?, (true, 1.0));
    await_what_c0_knew(&cluster, "[billing default eve]")?;
    assert_eq!(alerts()?, (true, 1.0));
    edkv(&cluster, &["node", "returned-users", "c0", "--acknowledge", "--timeout=60s"], 0)?;
    assert_eq!(c0.status()?.returned_user_lists, 0);
    assert_eq!(alerts()?, (false, 0.0));
    Ok(())
}

#[test]
fn a_revocation_outlasts_a_recovery_that_stops_before_the_meta_group_has_a_quorum() -> Result<()> {
    let cluster = recover_without_the_later_rules()?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let id = format!("--cluster-id={}", a0.placement()?.latest_id());
    cluster.kill_all();
    cluster.change_network(|network| network.isolate(&[c0.id(), b0.id()]));
    start_listening(&[a0, c0])?;
    edkv(&cluster, &["recover", "--yes", "--keep-users", "--timeout=60s", &id], 1)?;
    assert!(c0.placement()?.users.get("eve").is_none(), "no node knows of the revocation");

    cluster.heal();
    let printed = edkv(&cluster, &["recover", "--yes", "--keep-users", "--timeout=60s", "--give-up=b0", &id], 0)?;
    assert!(printed.contains("Joined this cluster: c0"), "{printed}");
    await_what_c0_knew(&cluster, "[billing default eve]")?;
    b0.start()?;
    cluster.wait_ready()?;
    wait_until("b0 to follow", || Ok(b0.placement()?.settings.durable_keys.as_str() == "trip:*"))
}

#[test]
fn a_node_that_joins_through_its_cluster_file_saves_its_users() -> Result<()> {
    let cluster = recover_without_the_later_rules()?;
    let (c0, id) = (cluster.node("c0"), cluster.node("a0").placement()?.cluster_id);
    fs::write(cluster.file_path(), format!("id = \"{id}\"\n{}", cluster.file().to_toml()))?;
    start_listening(&[c0])?;
    wait_until("c0 to join", || Ok(c0.placement()?.cluster_id == id))?;
    await_what_c0_knew(&cluster, "[billing default eve]")
}

#[test]
fn a_returning_node_changes_no_user_that_both_clusters_have_changed() -> Result<()> {
    let cluster = recover_without_the_later_rules()?;
    let mut admin = cluster.node("a0").connect()?;
    change(&mut admin, "SETUSER billing >second").and_then(|()| change(&mut admin, "SETUSER maps on >pw"))?;
    let Placement { users, .. } = cluster.node("a0").placement()?;
    adopt_c0(&cluster)?;
    await_what_c0_knew(&cluster, "[billing default eve maps]")?;
    assert_eq!(cluster.node("a0").placement()?.users, users);
    Ok(())
}

#[test]
fn a_recovery_goes_on_with_the_operators_list_of_users() -> Result<()> {
    let cluster = with_two_users()?;
    let (a0, file) = (cluster.node("a0"), cluster.dir().join("users.acl"));
    let recover = ["recover", "--yes", "--timeout=60s", "--users=users.acl"];
    lose_majority(&cluster)?;
    for (bad, why) in [("", "lists no user"), ("user billing onn", "line 1")] {
        fs::write(&file, bad)?;
        assert!(edkv(&cluster, &recover, 1)?.contains(why));
    }
    fs::write(&file, "user billing on >pw +@all ~trip:* durable\r\nuser maps on >pw\r\n")?;
    edkv(&cluster, &recover, 0)?;
    cluster.nodes().iter().try_for_each(|node| await_users(node, "[billing default maps]"))?;
    expect(&mut log_in(a0, "billing")?, "GET other", "NOPERM");
    wait_until("the flag", || Ok(a0.status()?.replicas.iter().all(|it| it.durable_keys_version > 0)))?;
    assert_eq!(a0.status()?.returned_user_lists, 0);
    Ok(())
}

#[test]
fn the_operators_list_may_neither_drop_a_revocation_nor_break_a_rule_of_setuser() -> Result<()> {
    let cluster = start(small())?;
    let (a0, file) = (cluster.node("a0"), cluster.dir().join("users.acl"));
    let mut admin = a0.connect()?;
    change(&mut admin, "SETUSER default >leaked").and_then(|()| change(&mut admin, "SETUSER default nopass"))?;
    wait_until("the revocation", || Ok(a0.placement()?.users.listing().contains('!')))?;
    let revocation = format!("!{}", edkv_acl::PasswordHash::of(b"leaked"));
    let (default, recover) =
        ("user default on nopass ~* &* +@all", ["recover", "--yes", "--timeout=60s", "--users=users.acl"]);
    let kept = format!("{default} {revocation}\n");
    lose_majority(&cluster)?;
    for (bad, why) in [
        (format!("{kept}user maps on >pw +@all -flushal"), "Unknown command"),
        (format!("user default on >pw {revocation}\nuser admin on >pw ~* &* +@all"), "share a password"),
        (default.to_owned(), &*revocation),
        ("user maps on >pw".to_owned(), &*revocation),
    ] {
        fs::write(&file, bad)?;
        let refusal = edkv(&cluster, &recover, 1)?;
        assert!(refusal.contains(why) && a0.placement()?.foundings.is_empty(), "{refusal}");
    }
    fs::write(&file, kept + "user maps on >pw +@all -flushall")?;
    edkv(&cluster, &recover, 0)?;
    await_users(a0, "[default maps]")
}

#[test]
fn the_operator_approves_the_users_apart_from_the_plan() -> Result<()> {
    let cluster = with_two_users()?;
    let (name, recover) = (&cluster.file().name, ["recover", "--timeout=60s"]);
    lose_majority(&cluster)?;
    assert!(edkv_with_answers(&cluster, &recover, &format!("{name}\n{name}"), 1)?.contains("not been approved"));
    edkv_with_answers(&cluster, &recover, &format!("keep\n{name}"), 0)?;
    await_users(cluster.node("a0"), "[billing default eve]")
}

#[test]
fn a_forbidden_look_at_the_cluster_does_not_pass_for_an_outage() -> Result<()> {
    let (cluster, parent) = (start(single())?, tempfile::tempdir()?);
    let (mut admin, directory) = (cluster.node("a0").connect()?, parent.path().join("backup"));
    let backup = &["backup", directory.to_str().expect("it is UTF-8")][..];
    for (lacking, command, exit) in [
        ("ed.shards", backup, 2),
        ("ed.placement", backup, 2),
        ("ed.status", backup, 2),
        ("ed.status", &["status"], 2),
        ("ed.status", &["upgrade", "finalize"], 2),
        ("ed.status", &["config", "set", "durable_keys", "fare:*"], 5),
        ("ed.status", &["home", "a", "--shards=0"], 5),
    ] {
        change(&mut admin, &format!("SETUSER ann on >pw +@all ~* -{lacking}"))?;
        let output = cluster.tool(command)?.args(["--user", "ann"]).env("EDKV_PASSWORD", "pw").output()?;
        let printed = String::from_utf8(output.stderr)?;
        assert!(printed.contains("NOPERM"), "{command:?} without {lacking}: {printed}");
        assert_eq!(output.status.code(), Some(exit), "{command:?} without {lacking}: {printed}");
    }
    assert_eq!(parent.path().read_dir()?.count(), 0);
    Ok(())
}

#[test]
fn a_command_that_the_nodes_forbid_does_not_say_that_they_are_silent() -> Result<()> {
    let cluster = start(single())?;
    let mut admin = cluster.node("a0").connect()?;
    change(&mut admin, "SETUSER ann on >pw +@all ~* -ed.recover")?;
    change(&mut admin, "SETUSER bob on >pw +@all ~* -ed.placement")?;
    let recover = &["recover", "--yes"][..];
    for (user, command) in [("ann", recover), ("bob", recover), ("bob", &["node", "drain", "a0"])] {
        let output = cluster.tool(command)?.args(["--user", user]).env("EDKV_PASSWORD", "pw").output()?;
        let printed = String::from_utf8(output.stderr)?;
        assert!(printed.contains("NOPERM") && !printed.contains("answers"), "{user}, {command:?}: {printed}");
        assert_eq!(output.status.code(), Some(2));
    }
    Ok(())
}
