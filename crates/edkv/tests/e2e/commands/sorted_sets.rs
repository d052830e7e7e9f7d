//! Sorted sets, `GEO` and claims on a running cluster. The store's own tests cover the commands in detail.

use anyhow::Result;
use edkv_lab::{Cluster, Node, Options};
use edkv_wire::resp::Reply;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Router, bulk, is_lost, ready_to_lose, receipt, single, small, start, wait_until};

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn strings(items: &str) -> Reply {
    Reply::Array(items.split(' ').map(bulk).collect())
}

/// The plain reply in the reply to an `ED.` command.
fn plain(reply: Reply) -> Reply {
    reply.as_array().unwrap_or_else(|| panic!("got {reply:?}"))[0].clone()
}

const NEAREST: &str = "GEOSEARCH city FROMLONLAT 4.9 52.37 BYRADIUS 5 km ASC COUNT 3";

#[test]
fn a_lost_move_is_undone_and_a_durable_one_survives() -> Result<()> {
    let cluster = ready_to_lose()?;
    let (mut router, a0) = (Router::new(&cluster), cluster.node("a0"));
    let saved = router.call(&words("ED.GEOADD city DURABLE 4.901 52.37 ann 4.902 52.37 bob 4.903 52.37 durable"))?;
    assert_eq!(plain(saved), Reply::Int(3));

    let mut client = a0.connect()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let moved = receipt(&client.call(&words("ED.GEOADD city PX 600000 4.9 52.37 durable"))?)?;
    assert_eq!(client.call(&words("ZREM city ann"))?, Reply::Int(1));
    assert_eq!(client.call(&words(NEAREST))?, strings("durable bob"));
    wait_until("a0 to step down", || Ok(a0.serving()?.is_empty()))?;
    assert!(is_lost(&router.call(&["ED.FATE", "city", &moved])?));

    // The shard returns to a0, which has undone its speculation.
    cluster.heal();
    cluster.wait_ready()?;
    wait_until("a0 to answer", || Ok(client.call(&words(NEAREST))?.as_array().is_some()))?;
    assert_eq!(client.call(&words(NEAREST))?, strings("ann bob durable"));
    Ok(())
}

#[test]
fn members_and_their_expiries_survive_a_backup_a_restore_and_a_crash() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    for batch in 0..30 {
        let members: String = (0..1000).map(|n| format!(" 5.{n:03} 53.{batch:02} far:{batch}:{n}")).collect();
        router.call(&words(&format!("GEOADD city{members}")))?;
    }
    router.call(&words("ED.GEOADD city PX 3600000 4.902 52.37 bob"))?;
    router.call(&words("ED.GEOADD city PX 3000 DURABLE 4.901 52.37 ann"))?;
    edkv(&cluster, &["backup", "monday"], "", 0)?;

    let other = Cluster::start_uninitialized(Options { shards: 2, ..small() })?;
    other.init(&["--from", &cluster.dir().join("monday").to_string_lossy()])?;
    other.kill_all();
    other.nodes().iter().try_for_each(Node::start)?;
    let mut router = Router::new(&other);
    wait_until("ann to expire", || Ok(router.call(&words(NEAREST))? == strings("bob")))?;
    assert_eq!(router.call(&words("ZCARD city"))?, Reply::Int(30_001));
    Ok(())
}

#[test]
fn durable_is_an_option_only_where_no_value_is_expected() -> Result<()> {
    let cluster = start(single())?;
    let mut router = Router::new(&cluster);
    router.call(&words("SET driver durable"))?;
    assert_eq!(plain(router.call(&words("ED.SET driver ifeq IFEQ durable"))?), Reply::Simple("OK".into()));
    assert_eq!(plain(router.call(&words("ED.SET driver 2 IFEQ ifeq DURABLE"))?), Reply::Simple("OK".into()));
    assert_eq!(plain(router.call(&words("ED.SET driver 3 IFEQ ifeq DURABLE"))?), Reply::Nil);

    let mut client = cluster.node("a0").connect()?;
    client.call(&["MULTI"])?;
    assert_eq!(client.call(&words("ED.ZADD z 1 durable"))?, Reply::Simple("QUEUED".into()));
    assert!(matches!(client.call(&words("ED.ZADD z CH PX 9 durable 1 m"))?, Reply::Error(_)), "MULTI cannot wait");
    Ok(())
}

#[test]
fn movable_keys_are_routed_and_reported() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    assert_eq!(client.call(&words("COMMAND GETKEYS ZUNIONSTORE t 2 a b WEIGHTS 1 2"))?, strings("t a b"));
    assert!(format!("{:?}", client.call(&words("COMMAND INFO zmpop"))?).contains("movablekeys"));
    client.call(&words("ZADD {z}a 1 m"))?;
    assert_eq!(client.call(&words("ZUNION 2 {z}a {z}b"))?, strings("m"));
    for line in ["ZUNION 2 a b", "ZMPOP 2 a b MIN", "GEORADIUS a 0 0 1 m STORE b"] {
        assert!(format!("{:?}", client.call(&words(line))?).contains("CROSSSLOT"), "{line}");
    }
    Ok(())
}
