//! A refounding forgets a split, and a later split gives the child's number to other slots.

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt};

use super::lost_majorities::start_listening;
use crate::backups::backup_and_inspect::edkv;
use crate::placement::splits::{quarters, split};
use crate::support::{Router, receipt, single, start, unhurried};

/// Splits shard 0 into shards 0 and 2. Only `a0` knows: it has both, and the meta group. `a1` has shard 1, and is stopped.
fn split_unseen() -> Result<Cluster> {
    let cluster = start(unhurried(Options { shards: 2, nodes_per_zone: 2, ..single() }))?;
    ensure!([0, 1].map(|shard| cluster.home_node(shard).id()) == ["a0", "a1"]);
    edkv(&cluster, &["node", "pace", "0"], "", 0)?;
    cluster.node("a1").stop()?;
    edkv(&cluster, &["split", "0"], "", 0)?;
    Ok(cluster)
}

/// Loses the disk of `a0`, and goes on from the placement of `a1`.
fn forget_the_split(cluster: &Cluster) -> Result<()> {
    cluster.node("a0").kill();
    cluster.node("a0").wipe_disk()?;
    start_listening(&[cluster.node("a0"), cluster.node("a1")])?;
    edkv(cluster, &["recover", "--yes", "--empty"], "", 0)?;
    cluster.wait_ready()?;
    ensure!(cluster.current_placement()?.shards.len() == 2);
    Ok(())
}

/// Returns the receipts of so many durable puts.
fn put(cluster: &Cluster, key: &str, count: usize) -> Result<Vec<String>> {
    let mut router = Router::new(cluster);
    let mut put = || router.call(&["ED.SET", key, "paid", "DURABLE"]).and_then(|reply| receipt(&reply));
    (0..count).map(|_| put()).collect()
}

/// The forgotten child's receipts are of two epochs. The new child inherits the first, and would have the second next.
#[test]
fn a_new_shard_confirms_no_receipt_of_the_forgotten_shard_whose_number_it_has() -> Result<()> {
    let (cluster, [_, erased_key, parents_key, childs_key]) = (split_unseen()?, quarters());
    let mut erased = Vec::new();
    for _ in 0..2 {
        put(&cluster, &erased_key, 20)?;
        erased.push(edkv(&cluster, &["put", &erased_key, "paid", "--durable", "--json"], "", 0)?);
        cluster.node("a0").restart()?;
    }
    let receipt_in = |json: &String| serde_json::from_str::<serde_json::Value>(json).map(|it| it["receipt"].clone());
    let erased =
        erased.iter().map(|it| serde_json::from_value(receipt_in(it)?)).collect::<Result<Vec<Receipt>, _>>()?;
    forget_the_split(&cluster)?;

    let before_the_split = put(&cluster, &childs_key, 30)?.remove(0);
    split(&cluster, &["1"])?;
    let of_the_child = put(&cluster, &childs_key, 30)?.remove(0);
    let mut router = Router::new(&cluster);
    for erased in erased.iter().map(Receipt::to_string) {
        for (command, question) in [("fate", "ED.FATE"), ("sync", "ED.SYNC")] {
            assert!(edkv(&cluster, &[command, &erased], "", 2)?.contains("never issued"));
            for key in [&parents_key, &childs_key] {
                let reply = router.call(&[question, key, &erased])?;
                assert!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{question} {erased} got {reply:?}");
            }
        }
    }
    for key in [&parents_key, &childs_key] {
        receipt(&router.call(&["ED.SYNC", key, &before_the_split])?)?;
    }
    cluster.node("a1").restart()?;
    edkv(&cluster, &["sync", &of_the_child], "", 0).map(drop)
}
