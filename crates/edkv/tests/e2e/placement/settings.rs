//! Settings and addresses are stored only in the placement: `edkv config` changes them, and editing the cluster file
//! does not.

use std::fs;
use std::net::TcpStream;
use std::process::{Command, Output};
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_cluster::{AdminOp, ClusterFile, NodeEntry, Timing};
use edkv_lab::{Cluster, Flushes, Node, Options, wait_for};
use edkv_wire::key_for_shard;

use crate::support::{
    EDKV, Records, Router, address, complaint, holds_within, impatient, is_refusal, led_by_a0, receipt, small, start,
    wait_until,
};

/// Runs `edkv LINE` through the node at `address`.
fn edkv(address: &str, line: &str) -> Result<Output> {
    Ok(Command::new(EDKV).args(line.split(' ')).args(["--timeout", "60s", "--addr", address]).output()?)
}

/// Like [`edkv`], for a command that must succeed. Returns the output.
pub(crate) fn succeed(address: &str, line: &str) -> Result<String> {
    let output = edkv(address, line)?;
    ensure!(output.status.success(), "edkv {line}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn wait_for_lease<'a>(nodes: impl IntoIterator<Item = &'a Node>, lease: Duration) -> Result<()> {
    let has_heard = |node: &Node| Ok(node.placement()?.settings.timing.lease == lease);
    nodes.into_iter().try_for_each(|node| wait_until("the new lease", || has_heard(node)))
}

#[test]
fn a_setting_reaches_every_node_with_no_cut_and_outlasts_a_restart() -> Result<()> {
    let cluster = start(small())?;
    let (a0, mut router, records) = (&address(&cluster, "a0"), Router::new(&cluster), Records::small(0..100));
    let marks = router.mark_all()?;
    cluster.node("c0").stop()?;

    assert_eq!(succeed(a0, "config set window.entries 7")?, "window.entries = 7\n");
    for lease in ["4s", "2s"] {
        succeed(a0, &format!("config set timing.lease {lease}"))?;
        router.save(&records)?;
    }
    cluster.node("c0").start()?;
    wait_for_lease(cluster.nodes(), Duration::from_secs(2))?;
    cluster.wait_ready()?;
    router.sync_from(&marks)?;

    cluster.stop_all()?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    let listed = succeed(a0, "config")?;
    assert!(listed.contains("timing.lease = 2s\n") && listed.contains("window.entries = 7\n"), "{listed}");
    router.check(&records)
}

#[test]
fn a_new_window_holds_at_once() -> Result<()> {
    let cluster = start(Options { timing: Timing { lease: Duration::from_secs(10), ..small().timing }, ..small() })?;
    let (leader, key) = (cluster.home_node(0), &key_for_shard(0, cluster.file().shards));
    for line in ["config set window.age 10m", "config set window.entries 3"] {
        succeed(&address(&cluster, leader.id()), line)?;
    }
    let mut client = impatient(leader)?;
    wait_until("the window to take exactly three writes", || {
        cluster.nodes().iter().for_each(Node::resume);
        receipt(&client.call(&["ED.SET", key, "durable", "DURABLE"])?)?;
        cluster.replicas(0).filter(|node| node.id() != leader.id()).for_each(Node::pause);
        let replies = (0..5).map(|_| client.call(&["SET", key, "speculative"])).collect::<Result<Vec<_>>>()?;
        Ok(replies.iter().filter(|reply| !is_refusal(reply)).count() == 3)
    })
}

#[test]
fn a_change_that_cannot_be_made_is_refused() -> Result<()> {
    let cluster = start(small())?;
    let a0 = &address(&cluster, "a0");
    let before = succeed(a0, "config")?;
    let moved = "node add a0 --zone a --client 127.0.0.1:1 --peer 127.0.0.1:2";
    let changes = ["replicas 5", "shards 9", "window 1", "window.age 0s", "timing.lease 1000h", "max_memory lots"];
    for line in changes.map(|change| format!("config set {change}")).iter().map(String::as_str).chain([moved]) {
        assert_eq!(edkv(a0, line)?.status.code(), Some(2), "{line}");
    }
    assert_eq!(succeed(a0, "config")?, before);
    assert_eq!(cluster.current_placement()?.version, 0);
    Ok(())
}

#[test]
fn a_lease_too_short_for_the_network_can_be_set_back() -> Result<()> {
    let cluster = start(Options { rtt: "30ms".parse()?, ..small() })?;
    let (a0, mut router, records) = (&address(&cluster, "a0"), Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    succeed(a0, "config set timing.lease 10ms")?;
    wait_until("the shards to stop serving", || Ok(cluster.node("a0").serving()?.is_empty()))?;
    succeed(a0, "config set timing.lease 1500ms")?;
    cluster.wait_ready()?;
    router.check(&records)
}

#[test]
fn a_lease_can_be_set_back_on_links_that_are_too_long_for_the_default_lease() -> Result<()> {
    let timing = Timing { lease: Duration::from_secs(2), ..small().timing };
    let cluster = start(Options { rtt: "300ms".parse()?, timing, ..small() })?;
    let a0 = &address(&cluster, "a0");
    succeed(a0, "config set timing.lease 100ms")?;
    wait_for_lease(cluster.nodes(), Duration::from_millis(100))?;
    wait_until("the shards to stop serving", || Ok(cluster.node("a0").serving()?.is_empty()))?;
    // The meta group must remember its lease, which the placement no longer has.
    cluster.nodes().iter().for_each(Node::kill);
    cluster.nodes().iter().try_for_each(Node::start)?;
    wait_for_lease(cluster.nodes(), Duration::from_millis(100))?;
    succeed(a0, "config set timing.lease 2s")?;
    cluster.wait_ready()
}

#[test]
fn nodes_that_return_with_a_shorter_lease_keep_the_promises_that_they_made_under_the_longer() -> Result<()> {
    let long = Timing { lease: Duration::from_secs(5), ..small().timing };
    let cluster = start(Options { timing: long, ..small() })?;
    // The meta group has the same home as shard 0, so the meta group keeps working without the leader of shard 1.
    let (leader, key) = (cluster.home_node(1), &key_for_shard(1, cluster.file().shards));
    let mut client = leader.connect()?;
    receipt(&client.call(&["ED.SET", key, "old", "DURABLE"])?)?;

    let followers: Vec<&Node> = cluster.replicas(1).filter(|node| node.id() != leader.id()).collect();
    cluster.change_network(|network| network.isolate(&[leader.id()]));
    let short = Duration::from_millis(1500);
    cluster.admin(&edkv_cluster::AdminOp::Set { name: "timing.lease".into(), value: "1500ms".into() })?;
    wait_for_lease(followers.iter().copied(), short)?;
    // A node saves the placement as soon as it is idle.
    std::thread::sleep(short / 3);
    followers.iter().for_each(|node| node.kill());
    followers.iter().try_for_each(|node| node.start())?;
    let mut in_turn = followers.iter().cycle();
    wait_for("the followers to go on without their leader", || {
        receipt(&in_turn.next().unwrap().connect()?.call(&["ED.SET", key, "new", "DURABLE"])?)
    })?;

    let stale = client.call(&["GET", key])?;
    assert!(is_refusal(&stale), "the old leader answered {stale:?}");
    Ok(())
}

#[test]
fn an_edited_file_is_named_in_the_log_and_not_used() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records, before) = (Router::new(&cluster), Records::small(0..100), cluster.current_placement()?);
    router.save(&records)?;
    let mut edited = ClusterFile { replicas: 1, shards: 7, leader_zones: vec!["c".into()], ..cluster.file().clone() };
    edited.window.entries = 1;
    fs::write(cluster.file_path(), edited.to_toml())?;

    let (wiped, intact) = (cluster.nodes().iter().take(1), cluster.nodes().iter());
    for (node, is_wiped) in wiped.map(|node| (node, true)).chain(intact.map(|node| (node, false))) {
        node.stop()?;
        if is_wiped {
            node.wipe_disk()?;
        }
        node.start()?;
        cluster.wait_ready()?;
        assert_eq!((node.placement()?, node.status()?.copies), (before.clone(), 3));
        for field in ["`replicas`", "`shards`", "`leader_zones`", "`window.entries`"] {
            assert!(node.log().lines().any(|line| line.contains("WARN") && line.contains(field)), "no {field}");
        }
    }
    router.check(&records)
}

/// Restarts `node` with its own cluster file, whose nodes are `entries`.
pub(crate) fn restart_with(cluster: &Cluster, node: &Node, entries: &[NodeEntry]) -> Result<()> {
    let file = cluster.dir().join(node.id()).with_extension("toml");
    fs::write(&file, ClusterFile { nodes: entries.to_vec(), ..cluster.file().clone() }.to_toml())?;
    let mut command = Command::new(EDKV);
    command.args(["serve", "--threads", "1", "--node", node.id(), "--cluster"]).arg(file);
    node.start_stand_in(command.arg("--data").arg(node.data_dir()).arg("--runtime-dir").arg(node.runtime_dir()))
}

/// The entry of `node`, with the addresses that the lab has set aside for `other`.
pub(crate) fn at_addresses_of(other: &Node, node: &Node) -> NodeEntry {
    let NodeEntry { id, zone, .. } = node.entry();
    NodeEntry { id, zone, peer: other.addresses().listen_peer.to_string(), ..other.entry() }
}

fn wait_until_healthy_at(entry: &NodeEntry) -> Result<()> {
    wait_until("the cluster to be healthy", || {
        let status = Command::new(EDKV).args(["status", "--timeout", "2s", "--addr", &entry.client]).output()?;
        Ok(status.status.success())
    })?;
    ensure!(succeed(&entry.client, "get trip")?.trim_end() == "paid", "the synced key has gone");
    Ok(())
}

#[test]
fn a_node_announces_its_new_addresses_to_peers_whose_files_have_the_old() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    succeed(&address(&cluster, "a0"), "put trip paid --durable")?;
    let moved = cluster.node("c0");
    let there = at_addresses_of(cluster.node("c1"), moved);
    let back_without_http = NodeEntry { http: None, ..at_addresses_of(moved, moved) };
    for entry in [there, back_without_http] {
        let entries = [cluster.node("a0").entry(), cluster.node("b0").entry(), entry];
        moved.stop()?;
        restart_with(&cluster, moved, &entries)?;
        wait_until_healthy_at(&entries[0])?;
    }
    Ok(())
}

#[test]
fn a_node_is_not_ready_until_the_placement_has_its_new_addresses() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..led_by_a0() })?;
    let (moved, others) = (cluster.node("c0"), ["a0", "b0"].map(|id| cluster.node(id)));
    // With no replicas, the node waits for nothing else.
    crate::libraries::lists_of_masters::drain(&cluster, moved)?;
    [moved].into_iter().chain(others).try_for_each(Node::stop)?;
    let entry = NodeEntry { http: None, ..at_addresses_of(moved, moved) };
    restart_with(&cluster, moved, &[others[0].entry(), others[1].entry(), entry.clone()])?;
    assert!(!wait_for("c0 to start", || moved.status())?.ready);

    others.into_iter().try_for_each(Node::start)?;
    wait_until("c0 to be ready", || Ok(moved.status()?.ready))?;
    assert!(moved.placement()?.nodes.iter().any(|node| node.entry() == entry));
    Ok(())
}

#[test]
fn a_node_announces_its_new_addresses_although_the_meta_group_has_moved_meanwhile() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..led_by_a0() })?;
    succeed(&address(&cluster, "a0"), "put trip paid --durable")?;
    let moved = cluster.node("a0");
    moved.stop()?;
    let added = cluster.add_node("a")?;
    cluster.admin(&AdminOp::Drain("a0".to_owned()))?;
    wait_until("a1 to lead the meta group", || Ok(added.status()?.meta_group.is_some_and(|it| it.serving)))?;
    let entries = [at_addresses_of(cluster.node("b1"), moved), cluster.node("b0").entry(), cluster.node("c0").entry()];
    restart_with(&cluster, moved, &entries)?;
    wait_until("the new addresses", || Ok(added.placement()?.nodes.iter().any(|it| it.entry() == entries[0])))?;
    wait_until_healthy_at(&entries[1])
}

#[test]
fn a_rebooted_node_is_given_a_new_peer_address_while_it_runs_at_its_old_client_address() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let (moved, seed) = (cluster.node("c0"), address(&cluster, "a0"));
    succeed(&seed, "put trip paid --durable")?;
    let entry = NodeEntry { peer: at_addresses_of(cluster.node("c1"), moved).peer, http: None, ..moved.entry() };
    let add = format!("node add c0 --zone c --client {} --peer {}", entry.client, entry.peer);
    assert_eq!(edkv(&seed, &add)?.status.code(), Some(2), "c0 still runs at its old peer address");

    moved.stop().and_then(|()| moved.delete_marker())?;
    restart_with(&cluster, moved, &[cluster.node("a0").entry(), cluster.node("b0").entry(), entry.clone()])?;
    wait_for("c0 to start", || moved.status())?;
    succeed(&seed, &add)?;
    wait_until_healthy_at(&entry)
}

#[test]
fn a_copy_of_a_running_node_does_not_start_at_other_addresses() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let (original, spare, file) = (cluster.node("c0"), cluster.node("c1"), cluster.dir().join("staging.toml"));
    let nodes = vec![cluster.node("a0").entry(), cluster.node("b0").entry(), at_addresses_of(spare, original)];
    fs::write(&file, ClusterFile { nodes, ..cluster.file().clone() }.to_toml())?;
    let mut copy = Command::new(EDKV);
    copy.args(["serve", "--node", "c0", "--cluster"]).arg(file);
    copy.arg("--data").arg(spare.data_dir()).arg("--runtime-dir").arg(spare.runtime_dir());
    // The first start seals the directory, so the second start is that of a copied disk.
    for _ in 0..2 {
        assert!(complaint(&mut copy)?.contains("node c0 of this cluster is running at"));
    }
    assert_eq!(cluster.current_placement()?.version, 0);
    Ok(())
}

/// Starts a second machine with the id of `c0`, on the disk of the spare `c1`. Returns its entry.
fn start_another_c0(cluster: &Cluster) -> Result<NodeEntry> {
    let (original, spare, file) = (cluster.node("c0"), cluster.node("c1"), cluster.dir().join("staging.toml"));
    let there = at_addresses_of(spare, original);
    let nodes = vec![cluster.node("a0").entry(), cluster.node("b0").entry(), there.clone()];
    fs::write(&file, ClusterFile { nodes, ..cluster.file().clone() }.to_toml())?;
    let mut copy = Command::new(EDKV);
    copy.args(["serve", "--threads", "1", "--node", "c0", "--cluster"]).arg(file);
    copy.arg("--data").arg(spare.data_dir()).arg("--runtime-dir").arg(spare.runtime_dir());
    spare.start_stand_in(&mut copy).map(|()| there)
}

fn copy_the_disk_of_c0(cluster: &Cluster) -> Result<()> {
    let (from, to) = (cluster.node("c0").data_dir(), cluster.node("c1").data_dir());
    ensure!(Command::new("cp").arg("-r").args([from, to]).status()?.success(), "the copy failed");
    Ok(())
}

fn is_listed(cluster: &Cluster, entry: &NodeEntry) -> Result<bool> {
    Ok(cluster.node("a0").placement()?.nodes.iter().any(|it| it.entry() == *entry))
}

/// The second machine has an empty disk, an old copy, or an exact one.
#[test]
fn a_second_machine_with_a_frozen_nodes_id_does_not_take_its_place() -> Result<()> {
    for (is_old, is_exact) in [(false, false), (true, false), (false, true)] {
        let cluster = start(Options { spares_per_zone: 1, ..small() })?;
        let (original, second) = (cluster.node("c0"), cluster.node("c1"));
        if is_old {
            original.stop()?;
            copy_the_disk_of_c0(&cluster)?;
            original.start()?;
            cluster.wait_ready()?;
            // A witness hears of a flush within a second.
            let put = || succeed(&address(&cluster, "a0"), "put trip paid --durable").map(|_| false);
            holds_within(2, put);
        }
        original.pause();
        if is_exact {
            copy_the_disk_of_c0(&cluster)?;
        }
        let there = start_another_c0(&cluster)?;
        wait_until("it to announce its addresses", || Ok(second.log().contains("which announces its own")))?;
        // The meta group first waits two seconds for the frozen node.
        assert!(!holds_within(6, || is_listed(&cluster, &there)), "a second machine takes a frozen node's place");

        original.kill();
        let add =
            ["node", "add", "c0", "--zone", "c", "--client", &there.client, "--peer", &there.peer, "--timeout=60s"];
        let output = cluster.tool(&add)?.output()?;
        ensure!(output.status.success(), "{output:?}");
        wait_until("it to be filled", || Ok(second.status()?.ready))?;
    }
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn the_placement_comes_to_rest_when_a_node_returns_beside_its_copy() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    cluster.node("c0").pause();
    copy_the_disk_of_c0(&cluster)?;
    let there = start_another_c0(&cluster)?;
    cluster.admin(&AdminOp::Announce(there.clone()))?;
    wait_until("the exact copy to be given the address", || is_listed(&cluster, &there))?;

    cluster.node("c0").resume();
    let is_restless = holds_within(60, || Ok(cluster.node("a0").placement()?.version > 8));
    assert!(!is_restless, "two machines take one node's address in turn");
    Ok(())
}

#[test]
fn a_cluster_survives_every_node_taking_the_addresses_of_another() -> Result<()> {
    let cluster = start(small())?;
    succeed(&address(&cluster, "a0"), "put trip paid --durable")?;
    let nodes = cluster.nodes();
    let entries: Vec<_> = (0..3).map(|place| at_addresses_of(&nodes[(place + 1) % 3], &nodes[place])).collect();
    cluster.stop_all()?;
    nodes.iter().try_for_each(|node| restart_with(&cluster, node, &entries))?;
    wait_until_healthy_at(&entries[0])
}

#[test]
fn a_recovery_reaches_empty_machines_at_addresses_that_the_placement_does_not_have() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    b0.kill();
    succeed(&address(&cluster, "c0"), "put trip paid --durable")?;
    cluster.kill_all();
    [a0, b0].iter().try_for_each(|node| node.wipe_disk())?;
    let entries = [("c0", c0), ("a1", a0), ("b1", b0)].map(|(at, node)| at_addresses_of(cluster.node(at), node));
    cluster.nodes().iter().try_for_each(|node| restart_with(&cluster, node, &entries))?;
    entries
        .iter()
        .try_for_each(|entry| wait_until("it to listen", || Ok(TcpStream::connect(&entry.client).is_ok())))?;

    succeed(&entries.each_ref().map(|entry| entry.client.as_str()).join(","), "recover --yes")?;
    wait_until_healthy_at(&entries[0])
}

#[test]
fn a_node_that_missed_a_refounding_follows_it_at_the_addresses_in_its_file() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    c0.kill();
    succeed(&address(&cluster, "a0"), "put trip paid --durable")?;
    cluster.kill_all();
    b0.wipe_disk()?;
    let entries = [("a1", a0), ("b1", b0), ("c0", c0)].map(|(at, node)| at_addresses_of(cluster.node(at), node));
    for (node, entry) in [a0, b0].into_iter().zip(&entries) {
        restart_with(&cluster, node, &entries)?;
        wait_until("it to listen", || Ok(TcpStream::connect(&entry.client).is_ok()))?;
    }
    succeed(&format!("{},{}", entries[0].client, entries[1].client), "recover --yes --give-up=c0")?;

    restart_with(&cluster, c0, &entries)?;
    wait_until_healthy_at(&entries[0])
}

#[test]
fn a_node_that_is_in_no_file_finds_the_cluster_by_its_seeds_once_every_address_has_changed() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 2, ..small() })?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let added = cluster.add_node("a")?;
    cluster.wait_ready()?;
    succeed(&address(&cluster, "a0"), "put trip paid --durable")?;
    cluster.stop_all()?;
    let entries = [("a2", a0), ("b1", b0), ("c1", c0)].map(|(at, node)| at_addresses_of(cluster.node(at), node));
    cluster.nodes().iter().try_for_each(|node| restart_with(&cluster, node, &entries))?;
    let NodeEntry { client, peer, .. } = at_addresses_of(cluster.node("b2"), added);
    let add = format!("node add a1 --zone a --client {client} --peer {peer} --no-wait --addr {}", entries[1].client);
    wait_until("a1's new addresses", || Ok(Command::new(EDKV).args(add.split(' ')).output()?.status.success()))?;

    let mut serve = Command::new(EDKV);
    serve
        .args(["serve", "--threads", "1", "--node", "a1"])
        .args(entries.iter().map(|it| format!("--join={}", it.peer)));
    added.start_stand_in(serve.arg("--data").arg(added.data_dir()).arg("--runtime-dir").arg(added.runtime_dir()))?;
    wait_until_healthy_at(&entries[1])
}

#[test]
fn an_order_that_no_majority_confirms_is_unknown_and_shows_as_pending_until_it_is_durable() -> Result<()> {
    let cluster = start(small())?;
    let (a0, followers) = (&address(&cluster, "a0"), [cluster.node("b0"), cluster.node("c0")]);
    let run = |line: &str| Command::new(EDKV).args(line.split(' ')).args(["--timeout=1s", "--addr", a0]).output();
    let is_pending = || Ok(String::from_utf8(run("status")?.stdout)?.contains("An admin operation is pending"));
    followers.iter().try_for_each(|node| node.set_flushes(Flushes::Hung))?;
    wait_until("the operation to show as pending", || {
        assert_eq!(run("config set window.entries 7")?.status.code(), Some(5));
        is_pending()
    })?;
    assert!(!run("status")?.status.success());

    cluster.kill_all();
    followers.iter().try_for_each(|node| node.set_flushes(Flushes::Normal))?;
    cluster.node("a0").start()?;
    wait_until("the operation to show as pending with no leader", is_pending)?;
    followers.iter().try_for_each(|node| node.start())?;
    cluster.wait_ready()?;
    succeed(a0, "config set window.entries 7")?;
    assert!(!is_pending()?);

    // After a crash, no replica's disk says that the last operation has committed.
    succeed(a0, "config set window.entries 8")?;
    let (version, cluster_meta) =
        (cluster.node("a0").placement()?.version, cluster.node("a0").data_dir().join("cluster_meta"));
    wait_until(
        "a0 to save it",
        || Ok(fs::read_to_string(&cluster_meta)?.contains(&format!("\"version\":{version},"))),
    )?;
    cluster.kill_all();
    cluster.node("a0").start()?;
    wait_for("a0 to listen", || cluster.node("a0").status())?;
    assert!(!is_pending()?);
    Ok(())
}

/// A flush outlasts the pause between a command's attempts, so the others' attempts come before it ends.
#[test]
fn commands_that_give_one_setting_different_values_at_once_all_succeed() -> Result<()> {
    let cluster = start(Options { timing: Timing { lease: Duration::from_secs(10), ..small().timing }, ..small() })?;
    cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Slow(Duration::from_millis(100))))?;
    let a0 = &address(&cluster, "a0");
    std::thread::scope(|scope| {
        let set = |entries| scope.spawn(move || succeed(a0, &format!("config set window.entries {entries}")));
        Vec::from_iter((101..107).map(set)).into_iter().try_for_each(|it| it.join().expect("no panic").map(drop))
    })?;
    assert!(succeed(a0, "config")?.contains("window.entries = 10"));
    Ok(())
}

/// The caller was held up after its first attempt. Meanwhile its order was undone, and the node restarted.
#[test]
fn an_order_that_has_been_undone_is_not_applied_again() -> Result<()> {
    let cluster = start(crate::support::single())?;
    let (node, pace) = (cluster.node("a0"), serde_json::to_string(&AdminOp::Pace(5))?);
    let order = |id| node.connect()?.call(&["ED.PLACE", &pace, id, "0"]);
    wait_until("a first PENDING", || Ok(order("77")?.as_str() == Some("PENDING")))?;
    cluster.admin(&AdminOp::Pace(6))?;
    cluster.kill_all();
    node.start()?;
    for (id, expected) in [("77", 6), ("78", 5)] {
        wait_until("a version", || Ok(order(id)?.as_int::<u64>().is_some()))?;
        assert_eq!(node.placement()?.pace, expected, "order {id}");
    }
    assert!(matches!(node.connect()?.call(&["ED.PLACE", &pace, "79"])?, edkv_wire::resp::Reply::Error(_)));
    Ok(())
}

/// A pool may send the repeat of an operation on another connection, so that this one never hears the end.
#[test]
fn an_operation_is_not_taken_for_the_repeat_of_one_that_its_connection_sent_long_ago() -> Result<()> {
    for has_tickets in [false, true] {
        let cluster = start(crate::support::single())?;
        let node = cluster.node("a0");
        let (mut connection, pace) = (node.connect()?, ["ED.PLACE", &serde_json::to_string(&AdminOp::Pace(5))?]);
        let mut order = || {
            has_tickets.then(|| connection.call(&["ED.TICKET"])).transpose()?;
            connection.call(&pace)
        };
        wait_until("a first PENDING", || Ok(order()?.as_str() == Some("PENDING")))?;
        cluster.admin(&AdminOp::Pace(5))?;
        cluster.admin(&AdminOp::Pace(6))?;
        wait_until("a version", || Ok(order()?.as_int::<u64>().is_some()))?;
        assert_eq!(node.placement()?.pace, 5, "tickets: {has_tickets}");
    }
    Ok(())
}

#[test]
fn shards_serve_through_reboots_once_a_node_that_is_down_has_been_written_off() -> Result<()> {
    let cluster = start(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    succeed(&address(&cluster, "a0"), "config set write_off_after 2s")?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    c0.kill();
    let has_written_off = |node: &Node| Ok(node.status()?.replicas.iter().all(|it| it.written_off == ["c0"]));
    [a0, b0].into_iter().try_for_each(|node| wait_until("the write-off", || has_written_off(node)))?;

    for (rebooted, records) in [(&[b0][..], 100..200), (&[a0, b0], 200..300)] {
        rebooted.iter().for_each(|node| node.kill());
        rebooted.iter().try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
        Router::new(&cluster).save(&Records::small(records))?;
    }

    // Once it has been taken back, c0 makes a majority again.
    c0.start()?;
    cluster.wait_ready()?;
    a0.kill();
    Router::new(&cluster).save(&Records::small(300..400))?;
    Router::new(&cluster).check(&Records::small(0..400))
}

/// If b0 and c0 could commit, a0's disk and an old copy of b0's could later elect a log without those entries.
#[test]
#[should_panic(expected = "known issue: a replica that was written off is no majority")]
fn a_majority_serves_although_one_of_it_was_written_off() {
    let cluster = start(Options { shards: 1, ..small() }).unwrap();
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    succeed(&address(&cluster, "a0"), "config set write_off_after 2s").unwrap();
    Router::new(&cluster).save(&Records::small(0..10)).unwrap();
    c0.kill();
    wait_until("the write-off", || Ok(b0.status()?.replicas.iter().all(|it| it.written_off == ["c0"]))).unwrap();
    a0.kill();
    c0.start().unwrap();
    let is_served = holds_within(5, || Ok(cluster.leader(0).is_some()));
    assert!(is_served, "known issue: a replica that was written off is no majority");
    Router::new(&cluster).check(&Records::small(0..10)).unwrap();
}

#[test]
fn a_node_reports_a_memory_limit_that_its_machine_cannot_give() -> Result<()> {
    let cluster = start(crate::support::single())?;
    let a0 = cluster.node("a0");
    for (limit, is_reported) in [("1000000GiB", true), ("256MiB", false)] {
        ensure!(cluster.tool(&["config", "set", "max_memory", limit, "--timeout=60s"])?.output()?.status.success());
        wait_until("the report", || Ok(a0.status()?.problems.concat().contains("lower max_memory") == is_reported))?;
    }
    assert_eq!(a0.log().matches("lower max_memory").count(), 1);
    Ok(())
}
