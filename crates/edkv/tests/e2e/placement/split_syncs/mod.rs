//! Marks, syncs and fates once a shard has been split, and its halves have different leaders.

mod billing;
mod fixed_keys;
mod known_issues;
mod old_clients;
mod prefixes;
mod restarts;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, Error, Receipt};
use edkv_lab::{Cluster, Connection, LinkLimit, Options, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Reply, encode_request};

use crate::backups::backup_and_inspect::edkv;
use crate::clients::rust::connect;
use crate::placement::splits::{quarters, split};
use crate::support::{is_lost, losing, ok, receipt, single, start};

fn one_shard() -> Result<Cluster> {
    start(Options { shards: 1, ..losing() })
}

/// Halves the only shard. `a0` goes on leading the half `kept`, and `b0` leads the other.
fn part(cluster: &Cluster, kept: u32) -> Result<()> {
    split(cluster, &["0"])?;
    edkv(cluster, &["home", "--shards", &(1 - kept).to_string(), "b"], "", 0)?;
    cluster.wait_ready()
}

/// Crashes `a0`, which has been cut off, and waits until it leads `shard` again.
fn crash(cluster: &Cluster, shard: u32) -> Result<()> {
    cluster.node("a0").kill();
    cluster.wait_for_leader(shard)?;
    cluster.heal();
    cluster.node("a0").start()?;
    cluster.wait_ready()
}

fn lose_a_put(cluster: &Cluster, key: &str, shard: u32) -> Result<()> {
    let mut writer = cluster.node("a0").connect()?;
    receipt(&writer.call(&["ED.SET", key, "kept", "DURABLE"])?)?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(writer.call(&["SET", key, "doomed"])?, ok());
    crash(cluster, shard)
}

/// Waits until the halves of the only shard share no node, and returns the child's nodes.
fn await_no_shared_node(cluster: &Cluster) -> Result<Vec<&edkv_lab::Node>> {
    wait_for("the halves to share no node", || {
        let placement = cluster.check_ready().and_then(|()| cluster.current_placement())?;
        let is_apart = placement.holders(1).all(|node| !placement.group(0).is_held_by(node.number));
        is_apart.then(|| Vec::from_iter(placement.holders(1).map(|it| cluster.node(&it.id)))).context("they share one")
    })
}

fn sync(node: &mut Connection, key: &str, from: &str) -> Result<Reply> {
    node.call(&["ED.SYNC", key, from, "TIMEOUT", "60000"])
}

fn resume(reply: Reply) -> Result<String> {
    let Reply::Error(ErrorReply::Lost(loss)) = reply else { bail!("{reply:?} reports no loss") };
    Ok(loss.resume.to_string())
}

fn is_rejected(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Err(_)))
}

#[tokio::test]
async fn a_scope_reports_its_lost_put_although_it_adopts_a_receipt_from_past_the_cut() -> Result<()> {
    let (cluster, [fare, ..]) = (one_shard()?, quarters());
    let client = connect(&cluster).await?;
    let early = client.put(&fare, "begun").await?.receipt;
    part(&cluster, 0)?;
    client.get_durable(&fare).await?;
    let (scope, latest) = (client.scope(), client.sync(early).await?.receipt);
    cluster.change_network(|network| network.isolate(&["a0"]));
    scope.put(&fare, "12.50").await?;
    crash(&cluster, 0)?;

    let Err(Error::Lost(lost)) = client.sync(latest).await else { bail!("the sync has missed the loss") };
    assert_eq!(lost.losses[0].epoch, 0, "the epoch could be taken for the other half's");
    scope.adopt(client.sync(lost.losses[0].resume).await?.receipt);
    assert!(matches!(scope.sync().await, Err(Error::Lost(_))));
    Ok(())
}

#[tokio::test]
async fn a_key_that_stood_for_a_shard_still_stands_for_both_halves() -> Result<()> {
    let (cluster, [fixed, .., trip]) = (one_shard()?, quarters());
    let client = connect(&cluster).await?;
    part(&cluster, 1)?;
    let (mut node, scope) = (cluster.node("b0").connect()?, client.scope());
    let of_shard = receipt(&node.call(&["ED.MARK", &fixed, "SHARD"])?)?;
    scope.mark(&fixed).await?;
    scope.put(&fixed, "1").await?;
    scope.sync().await?;
    receipt(&node.call(&["ED.SYNC", &fixed, "WHOLE", "TIMEOUT", "60000"])?)?;
    for _ in 0..2 {
        let mark = receipt(&node.call(&["ED.MARK", &fixed, "WHOLE"])?)?;
        receipt(&sync(&mut node, &fixed, &mark)?)?;
        lose_a_put(&cluster, &trip, 1)?;
        let past_the_cut = resume(sync(&mut node, &fixed, &mark)?)?;
        receipt(&sync(&mut cluster.node("a0").connect()?, &trip, &past_the_cut)?)?;
    }
    assert!(is_lost(&node.call(&["ED.SYNC", &fixed, "WHOLE", "TIMEOUT", "60000"])?));
    assert!(matches!(scope.sync().await, Err(Error::Lost(_))));
    receipt(&sync(&mut node, &fixed, &of_shard)?).map(drop)
}

#[test]
fn a_sync_never_skips_its_keys_shard_unless_our_client_has_made_the_key_up() -> Result<()> {
    let (cluster, [low, .., high]) = (start(Options { shards: 1, ..single() })?, quarters());
    split(&cluster, &["0"])?;
    let mut node = cluster.node("a0").connect()?;
    assert_eq!(node.call(&["ED.HOLD", "0"])?, ok());
    let of_parent = receipt(&node.call(&["ED.SET", &low, "1"])?)?;
    assert!(is_rejected(&sync(&mut node, &high, &of_parent)?));
    assert!(is_rejected(&node.call(&["ED.FATE", &high, &of_parent])?));
    old_clients::greet_as_first_release(&mut node)?;
    assert!(is_rejected(&sync(&mut node, &format!("{{{high}}}trip"), &of_parent)?));
    receipt(&sync(&mut node, &high, &of_parent)?).map(drop)
}

#[test]
fn a_syncs_receipt_is_a_place_after_all_that_was_read_and_a_forged_one_is_rejected() -> Result<()> {
    let (cluster, [low, .., high]) = (start(Options { shards: 1, ..single() })?, quarters());
    let mut node = cluster.node("a0").connect()?;
    let mut from = receipt(&node.call(&["ED.MARK", &low, "WHOLE"])?)?;
    split(&cluster, &["0"])?;
    for key in [&low, &high, &low] {
        let put: Receipt = receipt(&node.call(&["ED.SET", key, "1"])?)?.parse()?;
        from = receipt(&sync(&mut node, key, &from)?)?;
        let next: Receipt = from.parse()?;
        assert!(Receipt { history: put.history, ..next }.covers(put), "{next} is before {put}");
        assert_eq!(node.call(&["ED.FATE", key, &from])?.as_str(), Some("DURABLE"));
        for forged in [Receipt { history: next.history ^ 1, ..next }, Receipt { index: next.index + 1000, ..next }] {
            for key in [&low, &high] {
                assert!(is_rejected(&sync(&mut node, key, &forged.to_string())?), "{forged}");
            }
        }
    }
    Ok(())
}

/// Syncs of builds before 0.1.0 returned the split's place, with the number of cuts to skip added to its index.
#[test]
fn a_receipt_that_counts_cuts_in_its_index_is_rejected() -> Result<()> {
    let (cluster, [low, .., high]) = (one_shard()?, quarters());
    let early: Receipt = receipt(&cluster.node("a0").connect()?.call(&["ED.MARK", &low, "WHOLE"])?)?.parse()?;
    part(&cluster, 1)?;
    lose_a_put(&cluster, &high, 1)?;
    let at = cluster.current_placement()?.shards[1].origin.context("it is a child")?.split;
    let counting = |cuts| Receipt { epoch: at.epoch, index: at.index + cuts, ..early }.to_string();
    let mut node = cluster.node("b0").connect()?;
    assert!(is_rejected(&sync(&mut node, &low, &counting(1000))?));
    assert!(is_rejected(&sync(&mut node, &low, &counting(1))?));
    let next = resume(sync(&mut node, &low, &counting(0))?)?;
    receipt(&sync(&mut node, &low, &next)?).map(drop)
}

#[tokio::test]
async fn no_receipt_outlasts_the_recovery_of_a_shard_that_it_covers() -> Result<()> {
    let cluster = start(Options { shards: 1, nodes_per_zone: 2, ..losing() })?;
    let (client, [low, .., fare]) = (connect(&cluster).await?, quarters());
    let put = client.put(&fare, "12.50").await?.receipt;
    split(&cluster, &["0"])?;
    let of_child = await_no_shared_node(&cluster)?;
    // A replica that has moved away is deleted a little later, and until then is a copy to recover from.
    for node in cluster.nodes().iter().filter(|node| of_child.iter().all(|it| it.id() != node.id())) {
        edkv_lab::wait_until("the old copy to go", || Ok(node.status()?.replicas.iter().all(|it| it.shard != 1)))?;
    }
    let mark = client.mark(&low).await?.receipt;
    client.fate(put).await?;
    of_child.iter().for_each(|node| node.kill());
    of_child.iter().try_for_each(|node| node.wipe_disk().and_then(|()| node.start()))?;
    wait_for("the recovery", || edkv(&cluster, &["recover", "--empty", "--yes"], "", 0))?;
    cluster.wait_ready()?;

    assert!(matches!(client.fate(put).await, Err(Error::Rejected(_))));
    assert!(matches!(client.sync(put).await, Err(Error::Rejected(_))));
    assert!(matches!(client.sync(mark).await, Err(Error::Lost(_))));
    let later = client.sync(client.mark(&low).await?.receipt).await?.receipt;
    split(&cluster, &["1"])?;
    client.sync(later).await?;
    Ok(())
}

#[test]
fn a_split_of_a_restored_shard_fails_no_sync() -> Result<()> {
    let (options, [low, ..]) = (|| Options { shards: 1, ..single() }, quarters());
    let (saved, restored) = (start(options())?, Cluster::start_uninitialized(options())?);
    edkv(&saved, &["backup", "saved"], "", 0)?;
    restored.init(&["--from", &saved.dir().join("saved").display().to_string()])?;
    restored.wait_ready()?;
    split(&restored, &["0"])?;
    let mut node = restored.node("a0").connect()?;
    let mark = receipt(&node.call(&["ED.MARK", &low, "WHOLE"])?)?;
    let from = receipt(&sync(&mut node, &low, &mark)?)?;
    split(&restored, &["1"])?;
    receipt(&sync(&mut node, &low, &from)?).map(drop)
}

#[test]
fn a_sync_needs_no_link_between_the_leaders_of_the_halves() -> Result<()> {
    let (cluster, [low, ..]) = (one_shard()?, quarters());
    let mark = receipt(&cluster.node("a0").connect()?.call(&["ED.MARK", &low, "WHOLE"])?)?;
    part(&cluster, 0)?;
    cluster.change_network(|network| network.partition("a0", "b0"));
    receipt(&sync(&mut cluster.node("a0").connect()?, &low, &mark)?)?;
    assert_eq!([0, 1].map(|shard| cluster.leader(shard).map(|it| it.id())), [Some("a0"), Some("b0")]);
    Ok(())
}

/// A letter for each sync and shard would keep the links busy for twice as long as the syncs may take.
#[test]
fn concurrent_syncs_share_their_letters_to_the_other_leaders() -> Result<()> {
    const SYNCS: usize = 4000;
    let (cluster, key) = (one_shard()?, edkv_wire::key_in(&(0..=0)));
    let mark = receipt(&cluster.node("a0").connect()?.call(&["ED.MARK", &key, "WHOLE"])?)?;
    split(&cluster, &["--to", "16"])?;
    edkv(&cluster, &["home", "--shards", "1-15", "b"], "", 0)?;
    cluster.wait_ready()?;
    let limit = LinkLimit { bytes_per_second: Some(64 << 10), ..LinkLimit::default() };
    cluster.change_network(|network| ["b0", "c0"].iter().for_each(|to| network.limit("a0", to, limit)));
    let (mut nodes, mut batch) = (Vec::new(), Vec::new());
    (0..100).for_each(|_| encode_request(&mut batch, &["ED.SYNC", &key, &mark, "TIMEOUT", "20000"]));
    for _ in 0..SYNCS / 100 {
        let mut node = cluster.node("a0").connect()?;
        node.send_raw(&batch)?;
        nodes.push(node);
    }
    nodes.iter_mut().try_for_each(|node| (0..100).try_for_each(|_| receipt(&node.receive()?).map(drop)))
}

async fn bill_until_aborted(client: Client, biller: u32) -> Error {
    for number in 0.. {
        let scope = client.scope();
        if let Err(error) =
            scope.put(format!("fare:{biller}:{number}"), "12.50").await.map(drop).and(scope.sync().await)
        {
            return error;
        }
    }
    unreachable!("the test ends first")
}

/// The parent serves again before the meta group, which is further away, has listed the child.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn splits_fail_no_sync() -> Result<()> {
    let cluster = start(Options { shards: 3, leader_zones: Vec::from(["a", "b", "c"].map(String::from)), ..losing() })?;
    let round_trip = std::time::Duration::from_millis(10);
    cluster.change_network(|network| {
        [("a", "b"), ("b", "c"), ("a", "c")]
            .iter()
            .for_each(|(one, other)| network.set_round_trip(one, other, round_trip));
    });
    let mut billers = tokio::task::JoinSet::new();
    for biller in 0..16 {
        billers.spawn(bill_until_aborted(connect(&cluster).await?, biller));
    }
    split(&cluster, &["--to", "24"])?;
    billers.try_join_next().map_or(Ok(()), |error| Err(error?.into()))
}

/// `c0` hears nothing more of the child, and its copy stays young enough to be read.
#[tokio::test]
async fn a_replica_read_after_a_sync_shows_what_that_has_covered_in_the_other_half() -> Result<()> {
    let cluster = start(Options { shards: 1, has_replica_addresses: true, ..losing() })?;
    let (client, [low, .., fare]) = (connect(&cluster).await?, quarters());
    let early = client.mark(&low).await?.receipt;
    edkv(&cluster, &["config", "set", "replica_max_age", "10s"], "", 0)?;
    part(&cluster, 1)?;
    let nearby = client.replicas_in("c");
    let old = client.put(&fare, "10.00").await?.receipt;
    let caught_up = async {
        while nearby.after(old).get(&fare).await?.node.id != "c0" {}
        anyhow::Ok(())
    };
    tokio::time::timeout(edkv_lab::PATIENCE, caught_up).await??;
    cluster.change_network(|network| network.partition("a0", "c0"));
    client.put(&fare, "12.50").await?;
    let synced = client.sync(early).await?.receipt;
    assert_eq!(nearby.after(synced).get(&fare).await?.value.as_deref(), Some(&b"12.50"[..]));
    let mut replica = crate::commands::replica_reads::open_replica(&cluster, cluster.node("c0"))?;
    assert_eq!(replica.call(&["ED.AFTER", &synced.to_string()])?, ok());
    assert!(crate::support::is_refusal(&replica.call(&["GET", &fare])?));
    Ok(())
}
