//! Machines that return after the cluster has gone on without them, and that are a quorum by themselves.

use std::fs;

use anyhow::Result;
use edkv_client::Client;
use edkv_cluster::AdminOp;
use edkv_lab::{Node, Options, PATIENCE, wait_until};

use crate::identity::delete_member_files;
use crate::init::{edkv, start_empty};
use crate::recovery::{confirms_a_put, start_listening};
use crate::support::{Router, address, single, small, start};

fn ever_confirm_a_put(nodes: &[&Node]) -> bool {
    wait_until("a durable put", || Ok(nodes.iter().any(|node| confirms_a_put(node, 0)))).is_ok()
}

#[test]
#[should_panic(expected = "known issue: the old history confirms a put")]
fn a_node_that_a_recovery_has_never_heard_of_keeps_no_old_history_alive() {
    let run = || -> Result<bool> {
        let cluster = start(Options { spares_per_zone: 1, ..small() })?;
        let [a0, a1, b0, c0] = ["a0", "a1", "b0", "c0"].map(|id| cluster.node(id));
        a0.kill();
        cluster.admin(&AdminOp::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
        wait_until("a1 to take over", || Ok(b0.placement()?.has_removed("a0") && a1.status()?.ready))?;
        c0.kill();
        anyhow::ensure!(ever_confirm_a_put(&[a1, b0]), "a1 and b0 are no quorum");
        cluster.kill_all();
        c0.wipe_disk()?;
        for (one, other) in [("a0", "a1"), ("a0", "b0"), ("c0", "a1"), ("c0", "b0")] {
            cluster.change_network(|network| network.partition(one, other));
        }
        start_listening(&[a0, c0])?;
        edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
        start_listening(&[a1, b0])?;
        Ok(ever_confirm_a_put(&[a1, b0]))
    };
    assert!(!run().unwrap(), "known issue: the old history confirms a put");
}

#[test]
#[should_panic(expected = "known issue: the old history confirms a put")]
fn machines_that_were_given_up_in_a_recovery_do_not_serve_the_old_history_when_they_return() {
    let run = || -> Result<bool> {
        let cluster = start(small())?;
        let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
        let machines = || [b0, c0].into_iter().flat_map(|node| [node.data_dir(), node.runtime_dir()]);
        a0.kill();
        anyhow::ensure!(ever_confirm_a_put(&[b0, c0]), "b0 and c0 are no quorum");
        cluster.kill_all();
        machines().try_for_each(|path| fs::rename(&path, path.with_extension("old")))?;
        start_listening(&[a0, b0, c0])?;
        edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
        cluster.wait_ready()?;

        cluster.kill_all();
        machines().try_for_each(|path| {
            fs::remove_dir_all(&path).and_then(|()| fs::rename(path.with_extension("old"), path))
        })?;
        start_listening(&[b0, c0])?;
        Ok(ever_confirm_a_put(&[b0, c0]))
    };
    assert!(!run().unwrap(), "known issue: the old history confirms a put");
}

#[tokio::test]
#[should_panic(expected = "known issue: the client reads the earlier cluster's key")]
async fn a_client_reads_nothing_from_an_earlier_cluster_that_returns_at_the_same_address() {
    let run = async || -> Result<Option<Vec<u8>>> {
        let cluster = start(single())?;
        let node = cluster.node("a0");
        Router::new(&cluster).call(&["ED.SET", "trip", "earlier", "DURABLE"])?;
        node.stop().and_then(|()| node.save_disk())?;
        start_empty(&cluster).and_then(|()| delete_member_files(&cluster))?;
        cluster.init(&[])?;
        let options = edkv_client::Options { timeout: PATIENCE, ..Default::default() };
        let client = Client::connect_with([address(&cluster, "a0")], options).await?;
        anyhow::ensure!(client.get_durable("trip").await?.value.is_none(), "the new cluster is not empty");

        node.stop().and_then(|()| node.restore_disk()).and_then(|()| node.start())?;
        wait_until("the earlier cluster to serve", || Ok(node.serving()?.len() == 6))?;
        Ok(client.get_durable("trip").await.ok().and_then(|answer| answer.value))
    };
    assert!(run().await.unwrap().is_none(), "known issue: the client reads the earlier cluster's key");
}
