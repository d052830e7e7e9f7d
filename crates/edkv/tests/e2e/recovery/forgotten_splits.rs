//! A refounding forgets a split, and a later split gives the child's number to other slots.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use edkv_client::Client;
use edkv_lab::{Cluster, Options, PATIENCE};
use edkv_server::backup;
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt};

use super::lost_majorities::start_listening;
use crate::backups::backup_and_inspect::edkv;
use crate::placement::splits::{quarters, split};
use crate::support::{Router, address, bulk, receipt, single, start, wait_until};

/// Splits shard 0 into shards 0 and 2. Only `a0` knows: it has both, and the meta group. `a1` has shard 1, and is stopped.
fn split_unseen() -> Result<Cluster> {
    let cluster = start(Options { shards: 2, nodes_per_zone: 2, ..single() })?;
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

#[tokio::test]
async fn a_running_client_syncs_a_shard_whose_number_has_gone_to_other_slots() -> Result<()> {
    let cluster = split_unseen()?;
    let options = edkv_client::Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Default::default() };
    let connect = || Client::connect_with([address(&cluster, "a0")], options.clone());
    let (busy, idle) = (connect().await?, connect().await?);
    assert_eq!(idle.shard_of(&quarters()[1]), 2);
    forget_the_split(&cluster)?;
    let put_and_sync = async |client: &Client| {
        for key in quarters().iter().rev() {
            client.sync(client.put(key, "paid").await?.receipt).await?;
        }
        anyhow::Ok(quarters().map(|key| client.shard_of(key)))
    };
    assert_eq!(put_and_sync(&busy).await?, [0, 0, 1, 1]);

    split(&cluster, &["1"])?;
    assert_eq!([put_and_sync(&busy).await?, put_and_sync(&idle).await?], [[0, 0, 1, 2]; 2]);
    Ok(())
}

/// Copies `files` to a new directory of the cluster's, and returns its path.
fn gather(cluster: &Cluster, name: &str, files: &[PathBuf]) -> Result<String> {
    let directory = cluster.dir().join(name);
    fs::create_dir(&directory)?;
    for (file, number) in files.iter().zip(0..) {
        fs::copy(cluster.dir().join(file), directory.join(format!("{number}.backup")))?;
    }
    Ok(directory.display().to_string())
}

/// Both backups are of three shards. Shard 0 has the first quarter of the slots in one, and the first half in the other.
#[test]
fn a_file_from_a_forgotten_split_does_not_pass_for_the_whole_shard() -> Result<()> {
    let cluster = split_unseen()?;
    quarters()[..2].iter().try_for_each(|key| put(&cluster, key, 1).map(drop))?;
    edkv(&cluster, &["backup", "old", "--timeout=1s"], "", 7)?;
    forget_the_split(&cluster)?;
    split(&cluster, &["1"])?;
    edkv(&cluster, &["backup", "new"], "", 0)?;

    let half = Path::new("old.partial/shard-00000.backup");
    let files = [half.into(), "new/shard-00001.backup".into(), "new/shard-00002.backup".into()];
    let mixed = gather(&cluster, "mixed", &files)?;
    assert!(edkv(&cluster, &["backup", "--verify", &mixed], "", 7)?.contains("slots 4096-8191"));

    // The same file, as 0.1.0 would have written it.
    let mut reader = backup::Reader::open(&cluster.dir().join(half))?;
    let mut writer = backup::Writer::create(cluster.dir(), "unnamed.backup", reader.label().clone())?;
    while let Some(chunk) = reader.next_chunk()? {
        writer.write(chunk)?;
    }
    writer.finish(None)?;
    for (file, why) in [("old.partial/shard-00000.backup", "has other slots"), ("unnamed.backup", "has undone")] {
        let refusal = edkv(&cluster, &["recover", "--yes", "--shards", "0", "--from", file], "", 1)?;
        assert!(refusal.contains(why), "{refusal}");
    }
    Ok(())
}

#[test]
fn a_half_that_an_earlier_release_set_aside_recovers_no_shard() -> Result<()> {
    let cluster = split_unseen()?;
    let as_of = put(&cluster, &quarters()[0], 1)?[0].parse()?;
    forget_the_split(&cluster)?;
    let placement = cluster.current_placement()?;
    let (name, cluster_id) = (format!("{as_of}.backup"), placement.first_id());
    let label = backup::Label { cluster: placement.name.clone(), cluster_id, shards: 2, as_of, unix_ms: 5 };
    backup::Writer::create(cluster.dir(), &name, label)?.finish(None)?;
    let refusal = edkv(&cluster, &["recover", "--yes", "--shards", "0", "--from", &name], "", 1)?;
    assert!(refusal.contains("may be half of a shard"), "{refusal}");
    Ok(())
}

#[test]
fn the_halves_that_a_returning_disk_sets_aside_are_a_backup_only_together() -> Result<()> {
    let (cluster, keys) = (split_unseen()?, quarters());
    keys[..2].iter().try_for_each(|key| put(&cluster, key, 1).map(drop))?;
    let node = cluster.node("a0");
    node.stop().and_then(|()| node.save_disk())?;
    forget_the_split(&cluster)?;
    put(&cluster, &keys[2], 1)?;
    edkv(&cluster, &["backup", "new"], "", 0)?;
    let id = cluster.current_placement()?.latest_id();
    fs::write(cluster.file_path(), format!("id = \"{id}\"\n{}", cluster.file().to_toml()))?;
    node.kill();
    node.restore_disk().and_then(|()| node.start())?;
    wait_until("both halves to be set aside", || Ok(backup::list(&node.data_dir())?.len() == 2))?;

    let mut files = backup::list(&node.data_dir())?;
    files.insert(0, "new/shard-00001.backup".into());
    edkv(&cluster, &["backup", "--verify", &gather(&cluster, "half", &files[..2])?], "", 7)?;
    let restored = Cluster::start_uninitialized(single())?;
    restored.init(&["--from", &gather(&cluster, "whole", &files)?])?;
    for key in &keys[..3] {
        assert_eq!(Router::new(&restored).call(&["GET", key])?, bulk("paid"));
    }
    Ok(())
}
