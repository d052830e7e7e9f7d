//! `edkv backup`, `restore`, `recover` and `inspect`. `edkv torture` tries them under load, with crashes in the middle.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use edkv_cluster::Order;
use edkv_lab::{Cluster, DiskFile, Node, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard};
use serde_json::Value;

use crate::support::{Records, Router, bulk, is_lost, led_by_a0, ok, ready_to_lose, receipt, single, small, start};

/// Runs `edkv` with `answer` on its stdin, and returns all that it printed. It must end with exit code `code`.
fn edkv(cluster: &Cluster, args: &[&str], answer: &str, code: i32) -> Result<String> {
    let mut command = cluster.tool(args)?;
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // This fails if it has ended without asking.
    let _ = writeln!(child.stdin.take().context("it was asked for")?, "{answer}");
    let output = child.wait_with_output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.code() == Some(code), "edkv {args:?}: {}\n{printed}", output.status);
    Ok(printed)
}

fn wait_for_advice(cluster: &Cluster, advice: &str) -> Result<()> {
    wait_for(advice, || {
        let printed = edkv(cluster, &["status"], "", 6)?;
        let lines: Vec<_> = printed.lines().filter(|line| line.starts_with("Nobody")).collect();
        ensure!(lines.len() == 2 && lines[0].contains("shards 0-5:"), "{printed}");
        ensure!(lines.iter().all(|line| line.contains(advice)) && !printed.contains("no majority"), "{printed}");
        Ok(())
    })
}

/// Fails if a mark from another history gets anything but an error, or a sync of all that ever was succeeds.
fn check_disowned(router: &mut Router, marks: &[(String, String)]) -> Result<()> {
    for (key, mark) in marks {
        for question in ["ED.SYNC", "ED.FATE"] {
            let reply = router.call(&[question, key, mark])?;
            ensure!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{question} {mark} got {reply:?}");
        }
        ensure!(is_lost(&router.call(&["ED.SYNC", key])?));
    }
    Ok(())
}

fn text(path: &Path) -> &str {
    path.to_str().expect("the lab's paths are text")
}

#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_shard_that_lost_two_disks_goes_on_from_the_third_once_the_operator_agrees() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, name) = (Router::new(&cluster), cluster.file().name.as_str());
    router.save(&Records::small(0..200))?;
    let marks = router.mark_all()?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 1)?.contains("no shard has lost its quorum"));
    assert!(edkv(&cluster, &["recover", "--yes", "--shard=2"], "", 1)?.contains("has not lost its quorum"));

    // With c0 gone, whatever is synced next is certainly on a0.
    cluster.node("c0").kill();
    (0..6).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))?;
    router.save(&Records::small(0..300))?;
    cluster.node("b0").kill();
    wait_for_advice(&cluster, "Start b0 and c0")?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 1)?.contains("needs 2 of its nodes running"));

    ["b0", "c0"].iter().try_for_each(|id| cluster.node(id).wipe_disk().and_then(|()| cluster.node(id).start()))?;
    wait_for_advice(&cluster, "half or more of its disks have lost data")?;
    let status = edkv(&cluster, &["status"], "", 6)?;
    assert!(!status.contains("reconnect the missing nodes"), "{status}");
    let warning = edkv(&cluster, &["recover"], "yes", 1)?;
    assert!(warning.contains("EVEN IF IT WAS SYNCED") && warning.contains("b0 (lost data)"), "{warning}");
    wait_for_advice(&cluster, "`edkv recover`")?;

    assert!(edkv(&cluster, &["recover"], name, 0)?.contains("Recovered: shards 0-5 and the registry"));
    cluster.wait_ready()?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.start())?;
    router.check(&Records::small(0..300))?;
    check_disowned(&mut router, &marks)?;
    router.save(&Records::small(300..400))
}

#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_replica_that_returns_after_a_recovery_confirms_nothing_and_its_keys_are_set_aside() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, [a0, b0, c0]) = (Router::new(&cluster), ["a0", "b0", "c0"].map(|id| cluster.node(id)));
    router.save(&Records::small(0..50))?;
    c0.kill();
    let only_on_two = receipt(&router.call(&["ED.SET", "fare", "1250", "DURABLE"])?)?;
    // The next flush records that it has committed.
    router.call(&["ED.SET", "{fare}:tip", "100", "DURABLE"])?;
    cluster.kill_all();
    b0.wipe_disk()?;
    [b0, c0].iter().try_for_each(|node| node.start())?;
    wait_for_advice(&cluster, "Start a0")?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 0)?.contains("a0 (down)"));
    assert_eq!(router.call(&["GET", "fare"])?, Reply::Nil);
    let marks = router.mark_all()?;

    cluster.change_network(|network| network.cut_off(&["a0"]));
    a0.start()?;
    let verdict = wait_for("a0 to listen", || a0.connect()?.call(&["ED.FATE", "fare", &only_on_two]))?;
    assert!(matches!(&verdict, Reply::Error(error) if error.is_refusal()), "{verdict:?}");
    cluster.heal();
    cluster.wait_ready()?;
    router.sync_from(&marks)?;
    assert_eq!(router.call(&["GET", "fare"])?, Reply::Nil);

    let shard = format!("-{}-", only_on_two.split('-').nth(1).context("a receipt names its shard")?);
    let mut aside = edkv_node::backup::list(&a0.data_dir())?.into_iter();
    let file = aside.find(|file| file.file_name().is_some_and(|name| name.to_string_lossy()[16..].starts_with(&shard)));
    edkv(&cluster, &["restore", "--yes", text(&file.context("nothing was set aside")?)], "", 0)?;
    assert_eq!(router.call(&["GET", "fare"])?, bulk("1250"));
    Ok(())
}

#[test]
fn a_silent_node_does_not_use_up_a_recoverys_patience() -> Result<()> {
    let cluster = start(small())?;
    cluster.node("a0").pause();
    let printed = edkv(&cluster, &["recover", "--yes", "--timeout", "1s"], "", 1)?;
    assert!(printed.contains("no shard has lost its quorum"), "{printed}");
    Ok(())
}

/// A leader that nobody could replace stays for ten leases after its last follower has gone.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_recovery_waits_for_a_leader_that_has_lost_its_quorum_to_step_down() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..50));
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    router.save(&records)?;
    c0.kill();
    std::thread::sleep(small().timing.lease * 2);
    b0.kill();
    b0.wipe_disk()?;
    b0.start()?;
    wait_for("b0 to listen", || b0.status())?;
    wait_until("a0's lease to run out", || Ok(a0.serving()?.is_empty()))?;

    edkv(&cluster, &["recover", "--yes"], "", 0)?;
    assert_eq!(a0.serving()?.len(), cluster.file().shards as usize);
    router.check(&records)
}

#[test]
fn a_backup_is_restored_under_a_new_history_each_time_and_in_a_cluster_of_another_shape() -> Result<()> {
    let (cluster, large) = (start(small())?, Records::large(1));
    let mut router = Router::new(&cluster);
    router.save(&large)?;
    router.call(&["HSET", "driver", "name", "7"])?;
    router.call(&["ED.SET", "{driver}:shift", "early", "EX", "100000", "DURABLE"])?;
    edkv(&cluster, &["backup", "monday/"], "", 0)?;
    assert!(edkv(&cluster, &["backup", "monday"], "", 1)?.contains("exists already"));

    for _ in 0..2 {
        router.save(&Records::small(200..300))?;
        let marks = router.mark_all()?;
        assert!(edkv(&cluster, &["restore", "monday"], "", 1)?.contains("nothing changed"));
        router.sync_from(&marks)?;
        edkv(&cluster, &["restore", "monday"], &cluster.file().name, 0)?;
        cluster.wait_ready()?;
        router.check(&large)?;
        assert_eq!(router.call(&["GET", "record:299"])?, Reply::Nil);
        check_disowned(&mut router, &marks)?;
    }

    let other = start(Options { replicas: 5, ..small() })?;
    edkv(&other, &["restore", "--yes", text(&cluster.dir().join("monday"))], "", 0)?;
    let mut router = Router::new(&other);
    router.check(&large)?;
    assert_eq!(router.call(&["HGET", "driver", "name"])?, bulk("7"));
    assert!(router.call(&["TTL", "{driver}:shift"])?.as_int::<i64>() > Some(90_000));
    Ok(())
}

#[test]
fn a_backup_holds_no_speculation() -> Result<()> {
    let cluster = ready_to_lose()?;
    let mut client = cluster.node("a0").connect()?;
    let put = receipt(&client.call(&["ED.SET", "fare", "settled", "DURABLE"])?)?;
    cluster.change_network(|network| network.cut_off(&["a0"]));
    assert_eq!(client.call(&["SET", "fare", "doubtful"])?, ok());

    let shard = put.split('-').nth(1).context("a receipt names its shard")?;
    assert_eq!(receipt(&client.call(&["ED.BACKUP", "BEGIN", shard])?)?, put);
    let chunk = client.call(&["ED.BACKUP", "NEXT"])?;
    assert!(chunk.as_bytes().is_some_and(|bytes| bytes.ends_with(b"settled")), "{chunk:?}");
    assert_eq!(client.call(&["ED.BACKUP", "NEXT"])?, Reply::Nil);
    Ok(())
}

/// Shard 0 is on its way from `a0` to `a1`, which has not started.
fn with_a_stalled_move() -> Result<Cluster> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    cluster.order(&Order::Add(cluster.node("a1").entry()))?;
    let has_heard = |node: &Node| node.placement().is_ok_and(|placement| placement.shards[0].is_moving());
    wait_until("the move to begin", || Ok(cluster.nodes().iter().all(has_heard)))?;
    Ok(cluster)
}

/// `b0` and `c0` would go on confirming puts, all of which the new history would later erase.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn the_two_ends_of_a_move_do_not_begin_a_new_history_while_the_old_one_has_a_majority() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    ["b0", "c0"].iter().for_each(|id| cluster.node(id).kill());
    let new = cluster.start_spare("a")?;
    wait_for("a1 to listen", || new.status())?;
    wait_until("a0 to give up", || Ok(cluster.node("a0").status()?.replicas[0].leader.is_none()))?;

    for command in [["recover", "--yes", "--shards=0"], ["restore", "--yes", "monday/shard-00000.backup"]] {
        let refusal = edkv(&cluster, &command, "", 1)?;
        assert!(refusal.contains("needs 3 of its nodes running, and has 2"), "{refusal}");
    }
    Ok(())
}

/// Fails if the new history of shard 0 on `new` serves while the old one, on `c0`, still confirms puts. Then heals the cut.
fn check_that_one_history_serves(cluster: &Cluster, new: [&str; 2]) -> Result<()> {
    let has_joined = |id| cluster.node(id).status().is_ok_and(|it| it.replicas[0].refounded_in.is_some());
    wait_until("the new history to spread", || Ok(new.into_iter().all(has_joined)))?;
    let key = key_for_shard(0, cluster.file().shards);
    let confirms = |id| {
        let reply = cluster.node(id).connect().and_then(|mut it| it.call(&["ED.SET", &key, id, "DURABLE"]));
        reply.is_ok_and(|reply| receipt(&reply).is_ok())
    };
    let mut old = ["a0", "b0", "c0"].into_iter().filter(|id| !new.contains(id));
    wait_until("the old history to confirm a put", || Ok(old.clone().any(confirms)))?;
    // A replica that has just begun cannot vote for a lease.
    std::thread::sleep(small().timing.lease * 3);
    ensure!(!new.into_iter().any(confirms), "the new history confirms too; the old one does: {}", old.any(confirms));

    cluster.heal();
    wait_until("the new history to serve", || Ok(["a1", "b0", "c0"].into_iter().all(has_joined)))?;
    cluster.wait_ready()
}

/// The command reaches all four nodes, but they do not reach each other.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_restore_does_not_serve_on_two_nodes_of_a_move_while_the_other_two_are_a_majority() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    cluster.change_network(|network| network.cut_off(&["a1", "b0"]));
    let new = cluster.start_spare("a")?;
    wait_for("a1 to listen", || new.status())?;
    let printed = edkv(&cluster, &["restore", "--yes", "--wait=0s", "monday/shard-00000.backup"], "", 1)?;
    assert!(printed.contains("not on all of its nodes yet"), "{printed}");
    check_that_one_history_serves(&cluster, ["a1", "b0"])
}

/// The command reaches three of the four nodes, and `c0` comes back after it.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_recovery_does_not_serve_on_the_two_ends_of_a_move_while_their_zone_is_cut_off() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let (mut router, key) = (Router::new(&cluster), key_for_shard(0, cluster.file().shards));
    // With b0 gone, a0 gets a longer log than it. A reboot then leaves a0 unproved, so the two are no quorum.
    b0.kill();
    wait_for("a durable put", || receipt(&router.call(&["ED.SET", &key, "1250", "DURABLE"])?))?;
    cluster.kill_all();
    a0.forget_witness()?;
    cluster.change_network(|network| network.cut_off(&["a"]));
    [a0, b0].iter().try_for_each(|node| node.start())?;
    for node in [a0, b0, cluster.start_spare("a")?] {
        wait_for("the node to listen", || node.status())?;
    }
    let printed = edkv(&cluster, &["recover", "--yes", "--wait=0s", "--shards=0"], "", 1)?;
    assert!(printed.contains("not on all of its nodes yet"), "{printed}");
    c0.start()?;
    check_that_one_history_serves(&cluster, ["a0", "a1"])
}

/// A lone replica waits for nobody. If the backup went to the new end of the move, both ends would serve.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_restore_of_a_lone_replica_that_is_moving_leaves_one_history_serving() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 2, ..single() })?;
    cluster.add_node("a")?;
    cluster.wait_ready()?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    cluster.change_network(|network| network.cut("a0", "a2"));
    let (old, new) = (cluster.node("a0"), cluster.add_node("a")?);
    let shard = wait_for("a move to stall", || {
        let (serving, mut joining) = (old.serving()?, new.status()?.replicas.into_iter().map(|it| it.shard));
        joining.find(|shard| serving.contains(shard)).context("none has")
    })?;

    let file = format!("monday/shard-{shard:05}.backup");
    assert!(edkv(&cluster, &["restore", "--yes", "--wait=0s", &file], "", 1)?.contains("not on all of its nodes yet"));
    wait_until("the new history to serve", || {
        let mut replicas = old.status()?.replicas.into_iter().chain(new.status()?.replicas);
        Ok(replicas.any(|it| it.serving && it.refounded_in.is_some()))
    })?;
    let key = key_for_shard(shard, cluster.file().shards);
    let confirms = |node: &Node| anyhow::Ok(receipt(&node.connect()?.call(&["ED.SET", &key, "1", "DURABLE"])?).is_ok());
    assert_eq!((confirms(old)?, confirms(new)?), (true, false));
    cluster.heal();
    cluster.wait_ready()
}

#[test]
fn a_restore_does_not_wait_for_the_node_that_a_shard_is_leaving() -> Result<()> {
    let cluster = with_a_stalled_move()?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    router.save(&records)?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    edkv(&cluster, &["restore", "--yes", "monday", "--wait=60s"], "", 0)?;
    router.check(&records)
}

/// The founders start on the cluster file's word, and take themselves for voters. But one of the three has gone.
#[test]
#[ignore = "`edkv recover` cannot yet give an empty node the cluster id"]
fn a_shard_that_has_moved_and_then_lost_every_disk_can_be_recovered() -> Result<()> {
    let cluster = start(Options { spares_per_zone: 1, ..small() })?;
    let [a0, a1, b0, c0] = ["a0", "a1", "b0", "c0"].map(|id| cluster.node(id));
    cluster.order(&Order::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
    a0.wait_for_exit()?;
    cluster.order(&Order::Home { shards: (0..6).collect(), zone: "b".to_owned() })?;
    cluster.wait_ready()?;

    cluster.kill_all();
    let charter = fs::read(a1.data_dir().join("charter"))?;
    [a1, b0, c0].iter().try_for_each(|node| node.wipe_disk())?;
    fs::create_dir_all(a1.data_dir()).and_then(|()| fs::write(a1.data_dir().join("charter"), charter))?;
    for node in [b0, c0, a1] {
        node.start()?;
        wait_for("the node to listen", || node.status())?;
    }
    wait_for_advice(&cluster, "`edkv recover`")?;
    assert!(edkv(&cluster, &["recover", "--yes"], "", 0)?.contains("Recovered: shards 0-5 and the registry"));
    cluster.wait_ready()
}

#[test]
fn a_backup_that_is_damaged_incomplete_or_of_other_shards_changes_nothing() -> Result<()> {
    let (cluster, other) = (start(single())?, start(Options { shards: 2, ..single() })?);
    let (mut router, backup) = (Router::new(&cluster), cluster.dir().join("monday"));
    router.save(&Records::small(0..100))?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;
    let (marks, restore) = (router.mark_all()?, ["restore", "--yes", text(&backup)]);
    assert!(edkv(&other, &restore, "", 1)?.contains("the backup is of 6 shards"));

    let last = backup.join("shard-00005.backup");
    fs::File::options().write(true).open(&last)?.set_len(200)?;
    assert!(edkv(&cluster, &restore, "", 1)?.contains("cut short"));
    fs::remove_file(last)?;
    assert!(edkv(&cluster, &restore, "", 1)?.contains("holds 5 of 6 shards"));
    router.sync_from(&marks)
}

#[test]
fn inspect_reads_and_exports_a_directory_without_changing_it() -> Result<()> {
    let cluster = start(single())?;
    let (node, records) = (&cluster.nodes()[0], Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    node.stop()?;
    let data = node.data_dir();
    let contents = || fs::read_dir(&data)?.map(|file| fs::read(file?.path())).collect::<Result<Vec<_>, _>>();
    let before = contents()?;

    let found: Value = serde_json::from_str(&edkv(&cluster, &["inspect", text(&data), "--json"], "", 0)?)?;
    let replicas = found["replicas"].as_array().context("it lists replicas")?;
    assert_eq!(replicas[..6].iter().filter_map(|replica| replica["keys"].as_u64()).sum::<u64>(), 100);
    let printed = edkv(&cluster, &["inspect", text(&data), "--export=salvaged"], "", 0)?;
    assert!(printed.contains("the data of a0") && printed.contains("All of it verifies"), "{printed}");
    assert!(before == contents()?);

    node.damage_disk(DiskFile::Log, 0.1)?;
    assert!(edkv(&cluster, &["inspect", text(&data)], "", 1)?.contains("Damaged: "));
    node.start()?;
    wait_for("the node to listen", || node.status())?;
    edkv(&cluster, &["restore", "--yes", "salvaged"], "", 0)?;
    Router::new(&cluster).check(&records)
}
