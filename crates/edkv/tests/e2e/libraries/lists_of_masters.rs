//! A library may keep a list of masters for ever. `SCAN` over any such list covers every shard, or fails.
//! Within a minute of a change of leader, `KEYS` and `DBSIZE` count each key once, or fail.
//! `FLUSHALL` fails at a former master, and empties no shard that another node leads.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, NodeEntry};
use edkv_lab::{Cluster, Connection, Node, Options, wait_for};
use edkv_wire::resp::Reply;

use crate::commands::keyspace::{names, page, scan};
use crate::placement::settings::{at_addresses_of, restart_with};
use crate::support::{Records, Router, is_refusal, led_by_a0, ok, single, small, start, unhurried, wait_until};

const KEYS: usize = 500;

fn filled(options: Options) -> Result<Cluster> {
    let cluster = start(unhurried(options))?;
    Router::new(&cluster).save(&Records::small(0..500))?;
    Ok(cluster)
}

/// The nodes that `asked` lists as masters.
fn masters_named_by(cluster: &Cluster, asked: &str) -> Result<Vec<String>> {
    let slots = cluster.node(asked).connect()?.call(&["CLUSTER", "SLOTS"])?;
    let port = |row: &Reply| Some(format!(":{}", row.as_array()?.get(2)?.as_array()?.get(1)?.as_int::<u16>()?));
    let ports: Option<Vec<_>> = slots.as_array().and_then(|rows| rows.iter().map(port).collect());
    let ports = ports.with_context(|| format!("{slots:?} is no list"))?;
    let is_listed = |node: &&Node| ports.iter().any(|port| node.entry().client.ends_with(port));
    Ok(cluster.nodes().iter().filter(is_listed).map(|node| node.id().to_owned()).collect())
}

/// The keys that the scans of `masters` find, with any repeats.
fn scan_each(cluster: &Cluster, masters: &[String]) -> Result<Vec<String>> {
    let scan_one = |id: &String| {
        let mut node = cluster.node(id).connect()?;
        scan(|cursor| node.call(&["SCAN", cursor]))
    };
    Ok(masters.iter().map(scan_one).collect::<Result<Vec<_>>>()?.concat())
}

/// How many different keys the scans of `masters` find.
fn count_by_scans(cluster: &Cluster, masters: &[String]) -> Result<usize> {
    Ok(BTreeSet::from_iter(scan_each(cluster, masters)?).len())
}

/// Whether `reply` warns of an old list, with an error that no library retries.
fn is_warning(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.to_string().starts_with("ERR an old list of masters"))
}

/// Whether `node` takes a flush from a client that heeds its warning, once the last change of leader is no longer recent.
pub(crate) fn takes_a_flush(node: &Node) -> Result<bool> {
    wait_for("a lasting answer to a flush", || {
        let mut connection = node.connect()?;
        let reply = connection.call(&["FLUSHALL"])?;
        let reply = if is_warning(&reply) { connection.call(&["FLUSHALL", "LOCAL"])? } else { reply };
        ensure!(reply == ok() || format!("{reply:?}").contains("leads no shard"), "{reply:?}");
        Ok(reply == ok())
    })
}

/// Each total over `masters` has every key once, or gets an error that names a command which has.
fn check_totals(cluster: &Cluster, masters: &[String]) -> Result<()> {
    let count = |reply: &Reply| reply.as_int().map_or_else(|| names(reply).map(|keys| keys.len()), Ok);
    for (command, on_every_shard) in [(&["DBSIZE"][..], &["ED.DBSIZE"][..]), (&["KEYS", "*"], &["ED.KEYS", "*"])] {
        let mut replies = Vec::new();
        for id in masters {
            let mut node = cluster.node(id).connect()?;
            replies.push(lasting_answer(&mut node, command)?);
        }
        if !replies.iter().any(|reply| matches!(reply, Reply::Error(it) if it.to_string().contains("ED.DBSIZE"))) {
            assert_eq!(replies.iter().map(count).sum::<Result<usize>>()?, KEYS, "{command:?} over {masters:?}");
        }
        for id in masters {
            let whole = lasting_answer(&mut cluster.node(id).connect()?, on_every_shard)?;
            assert_eq!(count(&whole)?, KEYS, "{command:?} on {id}");
        }
    }
    Ok(())
}

/// `a0` leads every shard. The first scan that gets no error must be whole. A flush of any other node must delete nothing,
/// and a flush of a list without `a0` must fail.
fn check_covers(cluster: &Cluster, masters: &[String]) -> Result<()> {
    assert_eq!(wait_for("a scan", || count_by_scans(cluster, masters))?, KEYS, "{masters:?}");
    check_totals(cluster, masters)?;
    let former = masters.iter().filter(|id| *id != "a0").map(|id| takes_a_flush(cluster.node(id)));
    let (taken, mut router) = (former.collect::<Result<Vec<_>>>()?, Router::new(cluster));
    router.check(&Records::small(0..500))?;
    assert!(taken.len() < masters.len() || taken.contains(&false), "{masters:?} all say OK");
    assert!(takes_a_flush(cluster.node("a0"))?);
    for (key, _) in Records::small(0..500).pairs() {
        assert_eq!(router.call(&["GET", &key])?, Reply::Nil, "{masters:?}");
    }
    Ok(())
}

pub(crate) fn move_every_lead(cluster: &Cluster, to: &str) -> Result<()> {
    let (node, shards) = (cluster.node(to), Vec::from_iter(0..cluster.file().shards));
    cluster.admin(&AdminOp::Home { shards: shards.clone(), zone: node.zone().to_owned() })?;
    wait_until("the handovers", || Ok(node.serving()? == shards))
}

/// Takes a list while `b0` leads every shard, and checks it after the leads have left and `b0` has met with `fate`.
fn check_a_former_leader(fate: impl FnOnce(&Cluster, &Node) -> Result<()>) -> Result<()> {
    let cluster = filled(Options { spares_per_zone: 1, ..led_by_a0() })?;
    move_every_lead(&cluster, "b0")?;
    let masters = masters_named_by(&cluster, "b0")?;
    assert_eq!(masters, ["b0"]);
    move_every_lead(&cluster, "a0")?;
    fate(&cluster, cluster.node("b0"))?;
    cluster.node("b0").start()?;
    cluster.wait_ready()?;
    check_covers(&cluster, &masters)
}

pub(crate) fn drain(cluster: &Cluster, node: &Node) -> Result<()> {
    cluster.add_node(node.zone())?;
    cluster.admin(&AdminOp::Drain(node.id().to_owned()))?;
    wait_until("the replicas to go", || Ok(node.status()?.replicas.is_empty()))
}

#[test]
fn a_list_of_masters_outlasts_a_restart() -> Result<()> {
    check_a_former_leader(|_, node| node.stop())
}

#[test]
fn a_list_of_masters_outlasts_a_drain_and_a_crash() -> Result<()> {
    check_a_former_leader(|cluster, node| drain(cluster, node).map(|()| node.kill()))
}

#[test]
fn a_list_of_masters_outlasts_a_drain_and_a_lost_disk() -> Result<()> {
    check_a_former_leader(|cluster, node| {
        drain(cluster, node)?;
        node.kill();
        node.wipe_disk()
    })
}

#[test]
fn a_list_of_masters_outlasts_damage_to_the_record_of_leads() -> Result<()> {
    check_a_former_leader(|_, node| {
        node.stop()?;
        Ok(fs::write(node.data_dir().join("covered"), "damaged")?)
    })
}

#[test]
fn a_list_of_masters_outlasts_an_upgrade_from_a_build_that_kept_no_record() -> Result<()> {
    let cluster = Cluster::start_uninitialized(unhurried(led_by_a0()))?;
    cluster.init(&["--cluster-version=1"])?;
    cluster.wait_ready()?;
    Router::new(&cluster).save(&Records::small(0..500))?;
    move_every_lead(&cluster, "b0")?;
    let (masters, b0) = (masters_named_by(&cluster, "b0")?, cluster.node("b0"));
    move_every_lead(&cluster, "a0")?;
    b0.stop()?;
    fs::remove_file(b0.data_dir().join("covered"))?;
    b0.start().and_then(|()| cluster.wait_ready())?;
    check_covers(&cluster, &masters)
}

#[test]
fn a_list_of_masters_outlasts_a_failover_and_a_crash_of_every_node() -> Result<()> {
    let cluster = filled(led_by_a0())?;
    cluster.node("a0").kill();
    let masters = wait_for("a list without a0", || {
        Some(masters_named_by(&cluster, "b0")?).filter(|masters| masters[0] != "a0").context("a0 is a master")
    })?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(Node::start)?;
    move_every_lead(&cluster, "a0").and_then(|()| cluster.wait_ready())?;
    check_covers(&cluster, &masters)
}

#[test]
fn a_list_of_masters_outlasts_the_reuse_of_an_address() -> Result<()> {
    let cluster = filled(Options { spares_per_zone: 1, ..led_by_a0() })?;
    let (masters, [a0, b0, c0]) = (masters_named_by(&cluster, "a0")?, ["a0", "b0", "c0"].map(|id| cluster.node(id)));
    drain(&cluster, a0)?;
    cluster.admin(&AdminOp::Remove("a0".to_owned()))?;
    a0.wait_for_exit()?;
    c0.stop()?;
    let heir = NodeEntry { client: a0.entry().client, ..at_addresses_of(c0, c0) };
    restart_with(&cluster, c0, &[cluster.node("a1").entry(), b0.entry(), heir])?;
    assert_eq!(wait_for("a scan", || count_by_scans(&cluster, &masters))?, KEYS);
    Ok(())
}

#[test]
fn a_follower_that_was_stopped_cleanly_covers_nothing() -> Result<()> {
    let cluster = filled(led_by_a0())?;
    cluster.node("b0").stop()?;
    cluster.node("b0").start()?;
    cluster.wait_ready()?;
    assert_eq!(scan_each(&cluster, &["a0", "b0", "c0"].map(String::from))?.len(), KEYS);
    Ok(())
}

/// `b0` gets the same bytes from a library whose list is `b0` alone.
#[test]
#[should_panic(expected = "known issue: a scan repeats keys")]
fn a_scan_of_the_present_masters_lists_each_key_once_after_a_change_of_leader() {
    let (cluster, _) = with_a_lead_given_back().unwrap();
    let keys = wait_for("a scan", || scan_each(&cluster, &["a0", "b0"].map(String::from))).unwrap();
    assert!(keys.len() <= KEYS, "known issue: a scan repeats keys");
}

#[test]
fn a_scan_of_the_masters_that_a_node_named_before_it_knew_any_leader_finds_every_key() -> Result<()> {
    let cluster = filled(small())?;
    let masters = masters_named_after_a_lone_start(&cluster, "a0")?;
    cluster.wait_ready()?;
    assert_eq!(count_by_scans(&cluster, &masters)?, KEYS);
    Ok(())
}

/// `b0` is the home only while it is down.
#[test]
fn a_list_that_names_a_home_which_never_led_covers_every_shard() -> Result<()> {
    let cluster = filled(led_by_a0())?;
    cluster.node("b0").stop()?;
    cluster.admin(&AdminOp::Home { shards: (0..cluster.file().shards).collect(), zone: "b".to_owned() })?;
    wait_until("c0 to save the placement", || {
        Ok(fs::read_to_string(cluster.node("c0").data_dir().join("cluster_meta"))?.contains(r#""home_zone":"b""#))
    })?;
    let masters = masters_named_after_a_lone_start(&cluster, "c0")?;
    move_every_lead(&cluster, "a0")?;
    cluster.node("b0").start()?;
    cluster.wait_ready()?;
    check_covers(&cluster, &masters)
}

fn masters_named_after_a_lone_start(cluster: &Cluster, id: &str) -> Result<Vec<String>> {
    cluster.node(id).stop()?;
    cluster.change_network(|network| network.isolate(&[id]));
    cluster.node(id).start()?;
    let masters = wait_for("a list of masters", || masters_named_by(cluster, id))?;
    cluster.heal();
    Ok(masters)
}

#[test]
fn a_scan_of_the_masters_that_a_partitioned_node_names_finds_every_key_or_fails() -> Result<()> {
    let cluster = filled(Options { shards: 24, ..led_by_a0() })?;
    let mut router = Router::new(&cluster);
    // `a0` names the follower that answered last. These syncs make that `c0`, for every shard.
    let marks = router.mark_all()?;
    cluster.change_network(|network| network.isolate(&["b0"]));
    marks.into_iter().try_for_each(|(key, _)| router.call(&["ED.SYNC", &key, "WHOLE"]).map(drop))?;
    cluster.change_network(|network| {
        network.heal();
        network.isolate(&["a0"])
    });
    let guessed = wait_for("a0 to guess, and the others to take over", || {
        let masters = masters_named_by(&cluster, "a0")?;
        let taken = cluster.node("b0").serving()?.len() + cluster.node("c0").serving()?.len();
        ensure!(masters != ["a0"] && taken == 24, "a0 names {masters:?}, and {taken} shards are taken");
        Ok(masters)
    })?;
    if let Ok(count) = count_by_scans(&cluster, &guessed) {
        assert_eq!(count, KEYS, "{guessed:?}");
    }
    assert_eq!(wait_for("a scan without a0", || count_by_scans(&cluster, &masters_named_by(&cluster, "c0")?))?, KEYS);

    let guessed_later = masters_named_by(&cluster, "a0")?;
    cluster.heal();
    wait_until("the leads to return", || Ok(cluster.node("a0").serving()?.len() == 24))?;
    assert_eq!(wait_for("a scan", || count_by_scans(&cluster, &guessed))?, KEYS);
    check_covers(&cluster, &guessed_later)
}

/// Each of `a0` and `b0` leads a shard. `b0` has just led both, when the connection to it was made, and was the only master.
fn with_a_lead_given_back() -> Result<(Cluster, Connection)> {
    let cluster = filled(Options { shards: 2, ..led_by_a0() })?;
    move_every_lead(&cluster, "b0")?;
    let mut connection = cluster.node("b0").connect()?;
    connection.call(&["PING"])?;
    crate::libraries::recipes::move_lead(&cluster, "a")?;
    Ok((cluster, connection))
}

#[test]
fn a_total_over_an_old_list_or_the_present_one_has_each_key_once_or_fails() -> Result<()> {
    let (cluster, _) = with_a_lead_given_back()?;
    let masters = ["a0", "b0"].map(String::from);
    [&masters[..1], &masters[1..], &masters].into_iter().try_for_each(|list| check_totals(&cluster, list))
}

#[test]
fn a_shard_that_has_been_counted_is_not_counted_again_by_its_next_leader() -> Result<()> {
    let cluster = filled(led_by_a0())?;
    let size = |id| lasting_answer(&mut cluster.node(id).connect()?, &["DBSIZE"]);
    assert_eq!(size("a0")?.as_int(), Some(KEYS));
    move_every_lead(&cluster, "b0")?;
    assert_eq!(size("b0")?.as_int().unwrap_or(0), 0);
    // The node now starts as the home of every shard.
    cluster.node("b0").restart().and_then(|()| move_every_lead(&cluster, "b0"))?;
    assert_eq!(size("b0")?.as_int().unwrap_or(0), 0);

    let listed = names(&lasting_answer(&mut cluster.node("a0").connect()?, &["ED.KEYS", "*"])?)?;
    assert_eq!((listed.len(), BTreeSet::from_iter(&listed).len()), (KEYS, KEYS));
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn totals_work_again_a_minute_after_every_node_has_restarted_but_not_on_an_older_connection() -> Result<()> {
    let cluster = filled(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    a0.kill();
    a0.start().and_then(|()| cluster.wait_ready())?;
    let mut older = a0.connect()?;
    older.call(&["PING"])?;
    [b0, c0].iter().try_for_each(|node| node.restart().and_then(|()| cluster.wait_ready()))?;
    std::thread::sleep(std::time::Duration::from_secs(60));
    let ask_each =
        |command: &[&str]| cluster.nodes().iter().map(|it| it.connect()?.call(command)).collect::<Result<Vec<_>>>();
    let size = wait_for("a total", || {
        ask_each(&["DBSIZE"])?.iter().map(Reply::as_int::<usize>).sum::<Option<usize>>().context("it is refused")
    })?;
    let listed = ask_each(&["KEYS", "*"])?.iter().map(names).collect::<Result<Vec<_>>>()?.concat();
    assert_eq!([size, listed.len(), BTreeSet::from_iter(&listed).len()], [KEYS; 3]);
    assert!(matches!(older.call(&["DBSIZE"])?, Reply::Error(_)));
    Ok(())
}

/// The old list is `b0` alone. The node gets the same bytes from a library with the present list.
#[test]
#[ignore = "cargo xtask slow"]
#[should_panic(expected = "known issue: a total over an old list misses a shard")]
fn a_total_over_a_list_that_is_a_minute_old_has_each_key_once_or_fails() {
    let (cluster, _) = with_a_lead_given_back().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(60));
    let size =
        wait_for("a total", || cluster.node("b0").connect()?.call(&["DBSIZE"])?.as_int().context("it is refused"));
    assert!(size.unwrap_or(KEYS) == KEYS, "known issue: a total over an old list misses a shard");
}

/// ioredis drops `b0` from its list, and asks only `a0`, whose own shard has never moved.
#[test]
fn a_total_of_ioredis_fails_once_a_node_that_was_no_master_has_taken_a_shard_over() -> Result<()> {
    let cluster = filled(Options { shards: 2, ..small() })?;
    let mut a0 = cluster.node("a0").connect()?;
    a0.call(&["CLIENT", "SETINFO", "LIB-NAME", "ioredis"])?;
    assert!(lasting_answer(&mut a0, &["DBSIZE"])?.as_int().is_some_and(|size: usize| 0 < size && size < KEYS));
    cluster.admin(&AdminOp::Home { shards: vec![1], zone: "c".to_owned() })?;
    cluster.wait_ready().and_then(|()| cluster.node("b0").stop())?;
    wait_until("a refusal", || Ok(matches!(lasting_answer(&mut a0, &["DBSIZE"])?, Reply::Error(_))))?;
    assert!(lasting_answer(&mut cluster.node("a0").connect()?, &["DBSIZE"])?.as_int::<usize>().is_some());
    Ok(())
}

/// The lead moves to a node that has had its flush.
#[test]
fn a_local_flush_of_each_node_deletes_every_key_or_fails() -> Result<()> {
    let cluster = filled(Options { shards: 1, ..led_by_a0() })?;
    let flush = |id| anyhow::Ok(lasting_answer(&mut cluster.node(id).connect()?, &["FLUSHALL", "LOCAL"])? == ok());
    let (began, is_first_taken) = (std::time::Instant::now(), flush("b0")?);
    move_every_lead(&cluster, "b0")?;
    assert!(is_first_taken && (!flush("a0")? || began.elapsed().as_secs() >= 5), "both say OK, and the keys remain");
    Ok(())
}

/// One step at a time, of a hundred keys, would take 600 round trips.
#[test]
fn the_keys_of_other_nodes_are_listed_in_few_round_trips() -> Result<()> {
    let cluster = start(Options { shards: 8, ..crate::support::losing() })?;
    let mut a0 = cluster.node("a0").connect()?;
    for tag in 0..600 {
        let keys = Vec::from_iter((0..100).map(|number| format!("{{{tag}}}{number}")));
        let command = Vec::from_iter(["MSET"].into_iter().chain(keys.iter().flat_map(|key| [key, "1"])));
        assert_eq!(lasting_answer(&mut a0, &command)?, ok());
    }
    let (round_trip, began) = (std::time::Duration::from_millis(100), std::time::Instant::now());
    cluster.change_network(|network| network.set_round_trip("a", "b", round_trip));
    assert_eq!(names(&cluster.node("b0").connect()?.call(&["ED.KEYS", "*}7"])?)?.len(), 600);
    assert!(began.elapsed() < round_trip * 300, "it took {:?}", began.elapsed());
    Ok(())
}

#[test]
fn after_readonly_no_scan_or_total_shows_a_put_that_can_be_lost() -> Result<()> {
    let cluster = crate::support::ready_to_lose()?;
    let connect = || cluster.node("a0").connect();
    let (mut writer, mut readers) = (connect()?, [connect()?, connect()?, connect()?]);
    readers.iter_mut().try_for_each(|it| it.call(&["READONLY"]).map(drop))?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(writer.call(&["SET", "doomed", "1"])?, ok());
    let commands = ["SCAN 0\r\n", "KEYS *\r\n", "ED.DBSIZE\r\n"];
    readers.iter_mut().zip(commands).try_for_each(|(it, command)| it.send_raw(command.as_bytes()))?;
    for reader in &mut readers {
        assert!(is_refusal(&reader.receive()?));
    }
    Ok(())
}

fn keys_on(node: &Node) -> Result<usize> {
    wait_for("a count", || node.connect()?.call(&["DBSIZE", "LOCAL"])?.as_int().context("it is refused"))
}

#[test]
fn a_master_refuses_a_flush_that_may_be_meant_for_a_shard_that_it_has_lost() -> Result<()> {
    let (cluster, mut older) = with_a_lead_given_back()?;
    let ([a0, b0], is_refused) = (["a0", "b0"].map(|id| cluster.node(id)), |it: Reply| is_refusal(&it));
    assert!(is_refused(b0.connect()?.call(&["FLUSHALL"])?), "a list that was read a moment ago has b0 alone");
    Router::new(&cluster).check(&Records::small(0..500))?;

    let kept = keys_on(a0)?;
    assert!(takes_a_flush(b0)? && kept > 0);
    assert!(is_warning(&older.call(&["FLUSHALL"])?), "the list is as old as the connection");
    assert_eq!(older.call(&["FLUSHALL", "LOCAL"])?, ok());
    assert_eq!((keys_on(a0)?, keys_on(b0)?), (kept, 0));
    Ok(())
}

#[test]
fn a_master_that_has_crashed_or_was_wiped_flushes_only_the_shards_that_it_leads() -> Result<()> {
    let cluster = filled(small())?;
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    let (kept, homes) = (keys_on(a0)?, [b0.serving()?, c0.serving()?]);
    b0.kill();
    b0.start().and_then(|()| cluster.wait_ready())?;
    c0.kill();
    c0.wipe_disk().and_then(|()| c0.start()).and_then(|()| cluster.wait_ready())?;
    wait_until("the leads to return", || Ok([b0.serving()?, c0.serving()?] == homes))?;
    assert!(takes_a_flush(b0)? && takes_a_flush(c0)? && kept > 0);
    assert_eq!([keys_on(a0)?, keys_on(b0)?, keys_on(c0)?], [kept, 0, 0]);
    assert!(takes_a_flush(a0)? && keys_on(a0)? == 0);
    Ok(())
}

/// Retries each refusal, as some libraries do.
pub(crate) fn lasting_answer(connection: &mut Connection, command: &[&str]) -> Result<Reply> {
    wait_for("a lasting answer", || {
        Some(connection.call(command)?).filter(|it| !is_refusal(it)).context("it is refused")
    })
}

/// The old list is `b0` alone. An operator who means only `b0` says so.
#[test]
fn a_flush_of_an_old_list_over_new_connections_deletes_every_key_or_fails() -> Result<()> {
    let (cluster, _) = with_a_lead_given_back()?;
    let [a0, b0] = ["a0", "b0"].map(|id| cluster.node(id));
    for (library, command) in [("", &["FLUSHALL"][..]), ("ioredis", &["FLUSHALL"]), ("go", &["FLUSHDB", "ASYNC"])] {
        let mut connection = b0.connect()?;
        connection.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?;
        let reply = lasting_answer(&mut connection, command)?;
        assert!(is_warning(&reply), "a flush of an old list misses a shard: {reply:?}");
    }
    Router::new(&cluster).check(&Records::small(0..500))?;

    let kept = keys_on(a0)?;
    wait_until("a local flush", || Ok(b0.connect()?.call(&["FLUSHALL", "LOCAL"])? == ok()))?;
    assert!(kept > 0 && (keys_on(a0)?, keys_on(b0)?) == (kept, 0));
    Ok(())
}

#[test]
fn a_program_that_connects_for_each_flush_is_not_refused_for_ever() -> Result<()> {
    let (cluster, _) = with_a_lead_given_back()?;
    let (b0, flush) = (cluster.node("b0"), |mut connection| lasting_answer(&mut connection, &["FLUSHALL"]));
    wait_until("a flush as `redis-cli --cluster call` sends it", || {
        let mut connection = b0.connect()?;
        connection.call(&["CLUSTER", "NODES"])?;
        Ok(flush(connection)? == ok())
    })?;
    assert_eq!(keys_on(b0)?, 0);
    Router::new(&cluster).save(&Records::small(0..500))?;
    assert_eq!(lasting_answer(&mut b0.connect()?, &["FLUSHALL", "LOCAL"])?, ok());
    assert_eq!(keys_on(b0)?, 0);
    Ok(())
}

/// The second process sends the same bytes as the first would, if it were run again with a true list.
#[test]
fn a_flush_of_an_old_list_fails_although_a_process_like_it_has_been_warned() {
    let (cluster, _) = with_a_lead_given_back().unwrap();
    let flush = || lasting_answer(&mut cluster.node("b0").connect().unwrap(), &["FLUSHALL"]).unwrap();
    assert!(is_warning(&flush()));
    assert!((0..3).all(|_| is_warning(&flush())), "a flush of an old list misses a shard");
}

/// The second flush has the same bytes as that of a program which has read the list again.
#[test]
fn a_flush_that_is_repeated_over_an_old_list_deletes_every_key_or_fails() {
    let (cluster, mut b0) = with_a_lead_given_back().unwrap();
    assert!(is_warning(&lasting_answer(&mut b0, &["FLUSHALL"]).unwrap()));
    let is_confirmed = lasting_answer(&mut b0, &["FLUSHALL"]).unwrap() == ok();
    let left = keys_on(cluster.node("a0")).unwrap();
    assert!(!is_confirmed || left == 0, "a repeated flush of an old list misses a shard");
}

/// Replaces `cluster` with a restored copy, at the same addresses.
fn restore_in_place(cluster: &Cluster) -> Result<()> {
    crate::backups::backup_and_inspect::edkv(cluster, &["backup", "monday"], "", 0)?;
    crate::tools::init::start_empty(cluster)?;
    cluster.init(&["--from", &cluster.dir().join("monday").to_string_lossy()])?;
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a list from before a restore misses a shard")]
fn a_list_of_masters_outlasts_a_restore() {
    let cluster = filled(led_by_a0()).unwrap();
    move_every_lead(&cluster, "b0").unwrap();
    let masters = masters_named_by(&cluster, "b0").unwrap();
    restore_in_place(&cluster).unwrap();
    let found = wait_for("a scan", || count_by_scans(&cluster, &masters)).unwrap();
    assert!(found == KEYS, "known issue: a list from before a restore misses a shard");
}

/// About one restore in half a million gives its order of keys the name that the source's had. So this test renames the
/// cursor.
#[test]
#[should_panic(expected = "known issue: a cursor from before a restore skips keys")]
fn a_cursor_from_before_a_restore_skips_no_key_although_the_orders_have_one_name() {
    const NAME: u64 = (1 << edkv_store::CURSOR_BITS) - (1 << edkv_store::POSITION_BITS);
    let count_through_a_restore = || {
        let cluster = start(Options { shards: 1, ..single() })?;
        let mut router = Router::new(&cluster);
        (0..KEYS).try_for_each(|number| router.call(&["SET", &format!("{{t}}{number}"), "1"]).map(drop))?;
        router.call(&["ED.SYNC", "t", "WHOLE"])?;
        let step = |cursor: &str| lasting_answer(&mut cluster.node("a0").connect()?, &["SCAN", cursor, "COUNT", "100"]);
        let (old, seen) = page(&step("0")?)?;
        restore_in_place(&cluster)?;
        let new: u64 = page(&step("0")?)?.0.parse()?;
        let renamed = ((old.parse::<u64>()? & !NAME) | (new & NAME)).to_string();
        let rest = scan(|cursor| step(if cursor == "0" { &renamed } else { cursor }))?;
        anyhow::Ok(BTreeSet::from_iter([seen, rest].concat()).len())
    };
    assert!(count_through_a_restore().unwrap() == KEYS, "known issue: a cursor from before a restore skips keys");
}
