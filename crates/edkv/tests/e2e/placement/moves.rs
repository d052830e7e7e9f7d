//! Nodes come and go, and shards move, while the cluster serves.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, ClusterFile, NodeEntry, Timing};
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, META_GROUP, key_for_shard};
use rustix::process::{Pid, Signal, kill_process};

use crate::placement::settings::at_addresses_of;
use crate::support::{
    EDKV, Process, Records, Router, gossip_neighbours, is_refusal, led_by_a0, losing, nine_led_from_zone_c, single,
    small, start, wait_until,
};

fn growing() -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    cluster.admin(&AdminOp::Pace(4))?;
    Ok(cluster)
}

/// Runs `edkv` against the cluster.
fn edkv(cluster: &Cluster, line: &str) -> Result<Output> {
    let addresses: Vec<_> = cluster.members().iter().map(|node| node.entry().client).collect();
    Ok(Command::new(EDKV).args(line.split(' ')).args(["--timeout", "60s", "--addr", &addresses.join(",")]).output()?)
}

/// Like [`edkv`], for a command that must succeed. Returns all the output.
fn succeed(cluster: &Cluster, line: &str) -> Result<String> {
    let Output { status, stdout, stderr } = edkv(cluster, line)?;
    let printed = String::from_utf8([stderr, stdout].concat())?;
    ensure!(status.success(), "`edkv {line}` ended with {status}: {printed}");
    Ok(printed)
}

fn address_flags(node: &Node) -> String {
    let addresses = node.addresses();
    format!("--client {} --peer {} --http {}", addresses.client, addresses.peer, addresses.http)
}

fn held(node: &Node) -> Result<BTreeSet<u32>> {
    Ok(node.status()?.replicas.iter().map(|replica| replica.shard).collect())
}

fn wait_until_empty(node: &Node) -> Result<()> {
    wait_until("the replicas to be deleted", || Ok(held(node)?.is_empty()))
}

#[test]
fn a_node_is_added_drained_filled_again_and_removed_with_no_epoch_cut() -> Result<()> {
    let cluster = growing()?;
    let (mut router, records) = (Router::new(&cluster), Records::large(0));
    router.save(&records)?;
    let (marks, old, new) = (router.mark_all()?, cluster.node("a0"), cluster.start_spare("a")?);

    let printed = succeed(&cluster, &format!("node add a1 --zone a {}", address_flags(new)))?;
    assert!(printed.contains("from a0 to a1") && printed.contains("Done"), "{printed}");
    assert_eq!((held(new)?.len(), new.serving()?.len()), (3, 1));

    succeed(&cluster, "node drain a0")?;
    assert_eq!((held(new)?.len(), new.serving()?), (6, vec![0, 3]));
    wait_until_empty(old)?;
    old.restart()?;
    assert!(wait_for("a0 to answer", || held(old))?.is_empty());

    succeed(&cluster, "node undrain a0")?;
    assert_eq!(held(old)?.len(), 3);
    succeed(&cluster, "node remove a0")?;
    assert!(old.wait_for_exit()?.success());
    cluster.wait_ready()?;
    assert!(cluster.node("b0").shards()?.iter().all(|shard| shard.replicas == ["a1", "b0", "c0"]));
    router.sync_from(&marks)?;
    router.check(&records)
}

/// The successor drops the old leader at once, so the old leader never hears that its last puts have committed.
#[test]
fn a_removed_node_that_had_the_only_copies_reports_no_loss() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..single() })?;
    let added = cluster.add_node("a")?;
    succeed(&cluster, "node progress")?;
    let mut router = Router::new(&cluster);
    let (marks, is_removed) = (router.mark_all()?, AtomicBool::new(false));
    thread::scope(|scope| {
        for (key, _) in &marks {
            scope.spawn(|| {
                let mut router = Router::new(&cluster);
                while !is_removed.load(Ordering::Relaxed) {
                    drop(router.call(&["SET", key, "moving"]));
                }
            });
        }
        let removal = succeed(&cluster, "node remove a1");
        is_removed.store(true, Ordering::Relaxed);
        removal
    })?;
    assert!(added.wait_for_exit()?.success() && !added.log().contains("may be lost"), "{}", added.log());
    router.sync_from(&marks)
}

#[test]
fn a_backup_follows_the_shards_to_nodes_that_were_added_after_it_began() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..single() })?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let (old, new) = (cluster.node("a0"), cluster.start_spare("a")?);
    // This leaves time to pause the command before its last shard.
    let mut backup = Process(cluster.tool(&["backup", "saved", "--timeout=30s", "--rate=500B"])?.spawn()?);
    wait_until("the backup to begin", || Ok(cluster.dir().join("saved.partial/shard-00000.backup").exists()))?;
    kill_process(Pid::from_child(&backup.0), Signal::STOP)?;
    cluster.admin(&AdminOp::Add(new.entry()))?;
    succeed(&cluster, "node drain a0")?;
    wait_until_empty(old)?;
    kill_process(Pid::from_child(&backup.0), Signal::CONT)?;
    let status = backup.wait_for_exit()?;
    assert!(status.success() && cluster.dir().join("saved").exists(), "{status}");
    Ok(())
}

#[test]
fn a_drain_that_does_not_fit_is_refused_or_else_waits_for_room() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, shards: 16, max_memory: Some(128 << 20), ..small() })?;
    // Each node's keys may take 72 MiB, and each holds about half of these 96 MiB.
    let (mut router, records) = (Router::new(&cluster), Records { numbers: 0..1536, ..Records::large(0) });
    router.save(&records)?;
    let before = cluster.current_placement()?;
    for line in ["node drain a0", "node remove a0"] {
        let Output { status, stderr, .. } = edkv(&cluster, line)?;
        let printed = String::from_utf8(stderr)?;
        assert!(
            status.code() == Some(2) && printed.contains("have no room, so nothing changed"),
            "{status}: {printed}"
        );
    }
    assert_eq!(cluster.current_placement()?, before);

    // The keys may also grow, or the limit fall, after the drain has been accepted.
    succeed(&cluster, "config set max_memory 1GiB")?;
    succeed(&cluster, "node pace 0")?;
    let limit_is = |bytes| wait_until("the limit", || Ok(cluster.node("a1").status()?.max_memory_bytes == bytes));
    limit_is(1 << 30)?;
    succeed(&cluster, "node drain a0 --no-wait")?;
    succeed(&cluster, "config set max_memory 64MiB")?;
    limit_is(64 << 20)?;
    let Output { status, stderr, .. } = edkv(&cluster, "node progress")?;
    let printed = String::from_utf8(stderr)?;
    assert!(status.code() == Some(5) && printed.contains("Moves that wait for room"), "{status}: {printed}");
    succeed(&cluster, "config set max_memory 1GiB")?;
    succeed(&cluster, "node pace 4")?;
    wait_until_empty(cluster.node("a0"))?;
    router.check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_drain_that_waits_for_room_goes_on_when_keys_are_deleted() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, shards: 16, max_memory: Some(128 << 20), ..small() })?;
    let (mut router, records) = (Router::new(&cluster), Records { numbers: 0..1536, ..Records::large(0) });
    router.save(&records)?;
    // Gossip brings the sizes, and then the moves that fit end. On a machine too slow for that, the test proves less.
    thread::sleep(Duration::from_secs(6));
    cluster.admin(&AdminOp::Pace(4))?;
    cluster.admin(&AdminOp::Drain("a0".to_owned()))?;
    thread::sleep(Duration::from_secs(10));
    records.pairs().try_for_each(|(key, _)| router.call(&["DEL", &key]).map(drop))?;
    wait_until_empty(cluster.node("a0"))
}

#[test]
fn a_drained_node_hangs_up_on_all_but_its_gossip_neighbours() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, shards: 2, ..small() })?;
    let descriptors = format!("/proc/{}/fd", cluster.node("a0").pid().context("it is running")?);
    let count = || anyhow::Ok(std::fs::read_dir(&descriptors)?.count());
    let before = count()?;
    cluster.admin(&AdminOp::Drain("a0".to_owned()))?;
    cluster.wait_ready()?;
    // The node had a connection to each of two peers, and a connection from each.
    wait_until("the links to close", || Ok(count()? + 4 <= before))
}

#[test]
fn a_dead_node_is_replaced_and_cannot_come_back_with_any_disk() -> Result<()> {
    let cluster = growing()?;
    let (mut router, records, old) = (Router::new(&cluster), Records::small(0..100), cluster.node("a0"));
    router.save(&records)?;
    old.kill();
    succeed(&cluster, &format!("node replace a0 a1 {}", address_flags(cluster.start_spare("a")?)))?;

    for wipe in [false, true] {
        if wipe {
            old.wipe_disk()?;
        }
        old.start()?;
        old.wait_for_exit()?;
        assert!(old.log_tail().contains("node a0 has been removed"), "{}", old.log_tail());
    }
    // The new node must be a full replacement: with it, the shards survive the loss of another node.
    cluster.wait_ready()?;
    cluster.node("b0").kill();
    router.check(&records)
}

/// The meta group must hear from `c1` that its shards have moved off the last of its neighbours.
#[test]
fn a_node_whose_gossip_neighbours_are_all_dead_is_still_heard() -> Result<()> {
    let cluster = nine_led_from_zone_c()?;
    cluster.admin(&AdminOp::Pace(4))?;
    let (muted, mut neighbours) = (cluster.node("c1"), gossip_neighbours(&cluster, "c1")?);
    let led = BTreeSet::from_iter(muted.serving()?);
    let follows = |node: &&Node| held(node).is_ok_and(|shards| !shards.is_disjoint(&led));
    let last = neighbours.iter().position(follows).context("no neighbour follows c1")?;
    neighbours.rotate_left(last + 1);
    for node in neighbours {
        let number = cluster.current_placement()?.node_named(node.id()).context("it is a member")?.number;
        node.kill();
        cluster.admin(&AdminOp::Drain(node.id().to_owned()))?;
        wait_until("the drain to end", || Ok(cluster.current_placement()?.groups_on(number).next().is_none()))?;
    }
    ensure!(muted.status()?.meta_group.is_none(), "c1 may have told the meta group without gossip");
    Ok(())
}

#[test]
fn an_operation_that_times_out_says_whether_the_meta_group_has_a_leader() -> Result<()> {
    // The leader goes on accepting operations for this long after it is cut off.
    let timing = Timing { lease: Duration::from_secs(10), ..small().timing };
    let cluster = start(Options { shards: 1, timing, ..losing() })?;
    let leads = |node: &&Node| node.status().is_ok_and(|it| it.meta_group.is_some_and(|replica| replica.serving));
    let leader = cluster.placement().home_node(META_GROUP);
    let leader = cluster.node(&leader.id);
    wait_until("the home to lead", || Ok(leads(&leader)))?;
    let times_out_with = |why: &str| {
        let Output { status, stderr, .. } = cluster.tool(&["node", "pace", "3", "--timeout", "1s"])?.output()?;
        let printed = String::from_utf8(stderr)?;
        ensure!(status.code() == Some(5) && printed.contains(why), "{status}: {printed}");
        Ok(())
    };
    cluster.change_network(|network| cluster.nodes().iter().for_each(|node| network.isolate(&[node.id()])));
    wait_for("the leader to be named", || times_out_with("leader has not made the operation durable in time"))?;
    leader.kill();
    wait_for("the majority to be named", || times_out_with("no majority of the meta group's nodes answers"))
}

#[test]
fn moves_to_a_node_that_never_starts_are_undone_by_removing_it() -> Result<()> {
    let cluster = growing()?;
    let marks = Router::new(&cluster).mark_all()?;
    succeed(&cluster, &format!("node add a1 --zone a {} --no-wait", address_flags(cluster.node("a1"))))?;
    wait_until("a move", || Ok(succeed(&cluster, "node progress --no-wait")?.contains("to a1")))?;
    succeed(&cluster, "node remove a1")?;
    cluster.wait_ready()?;
    assert_eq!(held(cluster.node("a0"))?.len(), 6);
    Router::new(&cluster).sync_from(&marks)
}

#[test]
fn a_removal_is_not_done_while_the_node_keeps_its_replicas() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    succeed(&cluster, "node drain a1")?;
    for line in ["node remove a0", "node progress"] {
        let Output { status, stdout, stderr } = edkv(&cluster, line)?;
        let printed = String::from_utf8([stderr, stdout].concat())?;
        assert!(status.code() == Some(5) && printed.contains("a0 has not been removed"), "{status}: {printed}");
    }
    succeed(&cluster, "node undrain a0").map(drop)
}

#[test]
fn a_waiting_command_fails_if_its_operation_is_undone() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    cluster.admin(&AdminOp::Pace(0))?;
    for verb in ["remove", "drain"] {
        let mut command = cluster.tool(&["node", verb, "a0", "--timeout=60s"])?;
        let mut waiting = Process(command.stderr(Stdio::piped()).spawn()?);
        // The first line is printed once the operation is in force.
        let mut lines = BufReader::new(waiting.0.stderr.take().context("no pipe")?).lines();
        ensure!(lines.next().context("no line")??.contains("Paused"));
        cluster.admin(&AdminOp::Undrain("a0".to_owned()))?;
        assert_eq!(waiting.wait_for_exit()?.code(), Some(1));
        assert!(lines.any(|line| line.is_ok_and(|line| line.contains("undone"))));
    }
    Ok(())
}

/// Whether `node` refuses an operation on a connection that took its ticket before `meanwhile` ran.
fn refuses_a_late_operation(node: &Node, meanwhile: impl FnOnce() -> Result<()>) -> Result<bool> {
    let mut late = node.connect()?;
    late.call(&["ED.TICKET"])?;
    meanwhile()?;
    Ok(is_refusal(&late.call(&["ED.PLACE", &serde_json::to_string(&AdminOp::Drain("a0".to_owned()))?])?))
}

#[test]
fn a_delayed_operation_does_not_land_after_the_one_that_cancels_it() -> Result<()> {
    let cluster = start(single())?;
    assert!(refuses_a_late_operation(cluster.node("a0"), || succeed(&cluster, "node undrain a0").map(drop))?);
    Ok(())
}

#[test]
fn a_delayed_operation_does_not_land_in_a_later_term() -> Result<()> {
    let cluster = start(small())?;
    let leads = |node: &&Node| node.status().is_ok_and(|it| it.meta_group.is_some_and(|it| it.serving));
    let leader = wait_for("a leader", || cluster.nodes().iter().find(leads).context("there is none"))?;
    let lose_and_regain_the_lead = || {
        leader.pause();
        let others = || cluster.nodes().iter().filter(|node| node.id() != leader.id());
        let elected = wait_until("another leader", || Ok(others().any(|node| leads(&node))));
        leader.resume();
        elected.and_then(|()| wait_until("the lead to return", || Ok(leads(&leader))))
    };
    assert!(refuses_a_late_operation(leader, lose_and_regain_the_lead)?);
    Ok(())
}

#[test]
fn operations_that_are_given_at_once_all_succeed() -> Result<()> {
    let cluster = start(small())?;
    thread::scope(|scope| {
        let cluster = &cluster;
        let give = |shard| scope.spawn(move || succeed(cluster, &format!("home c --shards {shard} --no-wait")));
        Vec::from_iter((0..6).map(give)).into_iter().try_for_each(|it| it.join().expect("no panic").map(drop))
    })
}

#[test]
fn a_node_that_would_make_the_placement_too_large_to_store_is_refused_for_that_reason() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 2, ..single() })?;
    cluster.admin(&AdminOp::Pace(0))?;
    let add = |id: &str| {
        let http = Some(format!("{}:1", id.repeat(1_100_000)));
        let op = serde_json::to_string(&AdminOp::Add(NodeEntry { http, ..cluster.node(id).entry() }))?;
        wait_for("an outcome", || match cluster.node("a0").connect()?.call(&["ED.PLACE", &op])? {
            Reply::Int(_) => Ok(String::new()),
            Reply::Error(ErrorReply::Err(why)) => Ok(why.into_owned()),
            other => anyhow::bail!("{other:?}"),
        })
    };
    assert_eq!(add("a1")?, "");
    assert!(add("a2")?.contains("the placement would take"));
    cluster.admin(&AdminOp::Remove("a1".to_owned()))
}

#[test]
fn leaders_go_to_a_new_home_and_leave_a_drained_node_that_is_alone_in_its_zone() -> Result<()> {
    let cluster = start(small())?;
    let marks = Router::new(&cluster).mark_all()?;
    succeed(&cluster, "home c --shards 0-1,4")?;
    assert_eq!(cluster.node("c0").serving()?, [0, 1, 2, 4, 5]);

    assert!(succeed(&cluster, "node drain c0")?.contains("c0 keeps 6 replicas"));
    assert_eq!(cluster.node("c0").serving()?, [0; 0]);
    for (line, why) in [("node remove c0", "last node"), ("home z --shards 0", "zone \"z\""), ("node drain z9", "z9")] {
        let refusal = edkv(&cluster, line)?;
        assert_eq!(refusal.status.code(), Some(2));
        assert!(String::from_utf8(refusal.stderr)?.contains(why));
    }
    Router::new(&cluster).sync_from(&marks)
}

#[test]
fn a_drain_ends_although_the_node_that_should_lead_instead_is_dead() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let marks = Router::new(&cluster).mark_all()?;
    cluster.node("b0").kill();
    succeed(&cluster, "node drain a0 --no-wait")?;
    wait_until("a0 to lead nothing", || Ok(cluster.node("a0").serving()?.is_empty()))?;
    succeed(&cluster, "node drain a0")?;
    Router::new(&cluster).sync_from(&marks)
}

#[test]
fn progress_is_not_taken_from_a_node_that_has_missed_the_last_order() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    cluster.admin(&AdminOp::Pace(0))?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    cluster.admin(&AdminOp::Add(cluster.node("b1").entry()))?;

    let Output { stdout, .. } = edkv(&cluster, "node progress --no-wait")?;
    let printed = String::from_utf8(stdout)?;
    assert!(printed.starts_with("Moves left"), "{printed}");

    cluster.node("b0").kill();
    cluster.node("c0").kill();
    let mut unheard = Command::new(EDKV);
    unheard.args(["node", "pace", "1", "--timeout=300ms", "--addr", &cluster.node("a0").entry().client]);
    assert_eq!(unheard.output()?.status.code(), Some(5), "an operation without an answer may yet take effect");
    Ok(())
}

#[test]
fn shards_serve_fail_over_and_restart_while_the_meta_group_is_down() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..led_by_a0() })?;
    cluster.admin(&AdminOp::Pace(3))?;
    let keepers: Vec<&Node> = cluster.replicas(META_GROUP).collect();
    let shard = (0..6).find(|&shard| cluster.replicas(shard).all(|node| keepers.iter().all(|it| it.id() != node.id())));
    let (mut router, shard) = (Router::new(&cluster), shard.expect("the nodes form two trios"));
    let key = key_for_shard(shard, 6);
    keepers.iter().for_each(|node| node.kill());

    router.call(&["ED.SET", &key, "kept", "DURABLE"])?;
    cluster.home_node(shard).kill();
    assert_eq!(router.call(&["GET", &key])?.as_str(), Some("kept"));
    cluster.home_node(shard).start()?;
    wait_until("the shard to go home", || Ok(cluster.home_node(shard).serving()?.contains(&shard)))
}

/// With one replica, an initial node needs no other vote, so only the placement keeps that node from creating the shard
/// again.
#[test]
fn an_original_node_with_an_empty_disk_and_the_old_cluster_file_does_not_create_a_moved_shard_again() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..single() })?;
    let (mut router, records, original) = (Router::new(&cluster), Records::small(0..100), cluster.node("a0"));
    router.save(&records)?;
    cluster.admin(&AdminOp::Drain("a0".to_owned()))?;
    cluster.wait_ready()?;
    wait_until_empty(original)?;

    original.kill();
    original.wipe_disk()?;
    original.start()?;
    // Until it has joined, the node runs no replica anyway, and joining closes its connections.
    wait_for("a0 to join", || original.placement())?;
    // A node that takes a second to load tells its placement meanwhile, but not its status.
    assert!(wait_for("a0 to load", || held(original))?.is_empty());
    assert!(is_refusal(&original.connect()?.call(&["SET", &key_for_shard(0, 6), "stray"])?));
    router.check(&records)
}

#[test]
fn an_added_node_with_an_empty_disk_and_the_old_cluster_file_waits_for_those_who_know_of_it() -> Result<()> {
    let cluster = growing()?;
    let added = cluster.add_node("a")?;
    cluster.wait_ready()?;
    cluster.kill_all();
    added.wipe_disk()?;

    let flags = format!("serve --node a1 --cluster cluster.toml --listen-peer {}", added.addresses().listen_peer);
    let mut serve = cluster.tool(&flags.split(' ').collect::<Vec<_>>())?;
    added.start_stand_in(serve.arg("--data").arg(added.data_dir()).arg("--runtime-dir").arg(added.runtime_dir()))?;
    wait_until("a1 to have asked", || Ok(added.log().contains("has no [[node]]")))?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()
}

#[test]
fn an_added_node_takes_up_the_address_that_it_was_given_while_it_was_down() -> Result<()> {
    let cluster = growing()?;
    let (added, unused) = (cluster.add_node("a")?, cluster.node("b1"));
    cluster.wait_ready()?;
    added.kill();
    cluster.admin(&AdminOp::Add(NodeEntry { client: unused.entry().client, ..added.entry() }))?;
    added.start()?;
    wait_for("a1 to listen at its new address", || Ok(TcpStream::connect(unused.addresses().client).map(drop)?))
}

#[test]
fn an_added_node_that_hears_of_its_new_address_late_asks_for_a_restart() -> Result<()> {
    let cluster = growing()?;
    let (added, unused) = (cluster.add_node("a")?, cluster.node("b1"));
    cluster.wait_ready()?;
    added.kill();
    cluster.admin(&AdminOp::Add(at_addresses_of(unused, added)))?;
    cluster.change_network(|network| network.isolate(&["a1"]));
    added.start()?;
    wait_for("a1 to listen at its old address", || added.status())?;
    cluster.heal();
    assert!(added.wait_for_exit()?.code() == Some(1) && added.log().contains("new addresses"), "{}", added.log());
    Ok(())
}

#[test]
fn a_node_with_an_empty_disk_takes_the_placement_from_the_others_and_not_from_its_file() -> Result<()> {
    let cluster = start(small())?;
    let edited = ClusterFile { shards: 5, leader_zones: vec!["c".to_owned()], ..cluster.file().clone() };
    fs::write(cluster.file_path(), edited.to_toml())?;

    let original = cluster.node("a0");
    original.kill();
    original.wipe_disk()?;
    original.start()?;
    cluster.wait_ready()
}

#[test]
fn empty_original_nodes_that_hear_from_nobody_else_do_not_create_a_moved_shard_again() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..small() })?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    let originals: Vec<&Node> = cluster.replicas(0).collect();
    cluster.admin(&AdminOp::Pace(16))?;
    originals.iter().try_for_each(|original| cluster.admin(&AdminOp::Drain(original.id().to_owned())))?;
    cluster.wait_ready()?;

    cluster.kill_all();
    originals.iter().try_for_each(|original| original.wipe_disk().and_then(|()| original.start()))?;
    let mut client = wait_for("an original node to listen", || originals[0].connect())?;
    let reply = client.call(&["SET", &key_for_shard(0, 6), "stray"])?;
    assert!(format!("{reply:?}").contains("is empty"), "{reply:?}");
    // Even an init does not use these nodes while the others are down.
    assert!(cluster.init(&["--wait=3s"]).is_err());
    assert!(originals.iter().all(|original| original.data_dir().read_dir().map_or(0, Iterator::count) == 0));

    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn a_cluster_with_passwords_and_tls_outlives_all_its_original_nodes_and_then_a_power_cut() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, secure: true, ..small() })?;
    let by_data_user = cluster.node("a0").connect()?.call(&["ED.PLACE", r#"{"pace":4}"#])?;
    assert!(format!("{by_data_user:?}").contains("NOPERM"), "{by_data_user:?}");
    cluster.admin(&AdminOp::Pace(4))?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    for old in cluster.nodes() {
        cluster.admin(&AdminOp::Replace { old: old.id().to_owned(), new: cluster.start_spare(old.zone())?.entry() })?;
    }
    cluster.nodes().iter().try_for_each(|old| old.wait_for_exit().map(drop))?;
    cluster.wait_ready()?;

    cluster.kill_all();
    cluster.members().into_iter().try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
    cluster.admin(&AdminOp::Home { shards: vec![0], zone: "b".to_owned() })?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn a_drain_is_not_done_while_a_split_keeps_its_shard_from_moving() -> Result<()> {
    let cluster = start(Options { shards: 1, nodes_per_zone: 2, ..led_by_a0() })?;
    let holder = |zone| cluster.replicas(0).find(|node| node.zone() == zone).context("each zone has a replica");
    // The split waits for this replica, and is then declined.
    holder("c")?.kill();
    cluster.admin(&AdminOp::Split(8192))?;
    succeed(&cluster, &format!("node drain {}", holder("b")?.id()))?;
    let (placement, drained) = (cluster.current_placement()?, holder("b")?.id());
    assert!(placement.holders(0).all(|node| node.id != drained), "{placement:?}");
    Ok(())
}

/// A leader that follows an earlier placement would hand its shard back to an earlier home.
#[test]
fn a_new_home_is_not_done_until_its_leader_follows_the_placement() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..single() })?;
    let shard = (0..2).find(|&it| cluster.home_node(it).id() != cluster.home_node(META_GROUP).id());
    let shard = shard.context("each node has shards")?;
    cluster.change_network(|network| network.isolate(&[cluster.home_node(shard).id()]));
    cluster.admin(&AdminOp::Pace(3))?;
    let mut command = cluster.tool(&["home", "a", &format!("--shards={shard}"), "--timeout=60s"])?;
    let mut home = Process(command.stderr(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(home.0.stderr.take().context("it was asked for")?).lines();
    assert_eq!(lines.next().transpose()?.as_deref(), Some("Handovers left: 1."));
    cluster.heal();
    ensure!(home.wait_for_exit()?.success());
    Ok(())
}
