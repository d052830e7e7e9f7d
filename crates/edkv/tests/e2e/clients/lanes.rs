//! The Rust client on a node that has lanes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_client::Client;
use edkv_lab::{LANES_VARIABLE, Options, PATIENCE, Threads};

use crate::support::{address, losing, start};

/// Puts twice to each of many keys and then gets it, without waiting in between.
async fn check_order(client: &Client, round: u32) -> Result<()> {
    let (first, last) = (format!("{round} begun"), format!("{round} done"));
    let keys = (0..200).map(|driver| format!("driver:{driver}"));
    let calls = Vec::from_iter(keys.map(|key| (client.put(&key, &first), client.put(&key, &last), client.get(&key))));
    for (earlier, later, get) in calls {
        assert!(earlier.await?.receipt.index < later.await?.receipt.index);
        assert_eq!(get.await?.value.as_deref(), Some(last.as_bytes()));
    }
    Ok(())
}

#[tokio::test]
async fn a_client_takes_up_a_nodes_lanes_and_keeps_each_keys_order() -> Result<()> {
    let env = vec![(LANES_VARIABLE.into(), "1".into())];
    let cluster = start(Options { shards: 8, threads: Threads::Each(2), env, ..losing() })?;
    // The longer the `batch_time`, the fewer calls pay for a lane.
    let (batch_time, timeout) = (Duration::from_millis(20), PATIENCE);
    let options = edkv_client::Options { batch_time, timeout, reply_timeout: timeout, ..Default::default() };
    let client = Client::connect_with([address(&cluster, "a0")], options).await?;

    // The node takes some dozens of turns to move a connection to its lane's loop.
    let (mut operator, began, mut rounds_in_lanes) = (cluster.node("a0").connect()?, Instant::now(), 0);
    for round in 0.. {
        check_order(&client, round).await?;
        let list = operator.call(&["CLIENT", "LIST"])?;
        let list = list.as_str().context("the list is no text")?;
        rounds_in_lanes += usize::from(list.matches("cmd=ed.get").count() >= 2);
        if rounds_in_lanes == 50 {
            break;
        }
        ensure!(began.elapsed() < PATIENCE, "the calls are not on two connections:\n{list}");
    }
    Ok(())
}
