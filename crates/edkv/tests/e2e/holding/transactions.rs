//! fred's transactions after a handover. Its other commands are forwarded, so they never tell it of the new leader.

use anyhow::Result;
use edkv_lab::{Cluster, Options, PATIENCE};
use fred::prelude::{Builder, ClientLike, Config, Error, KeysInterface, ReconnectPolicy, TransactionInterface};

use super::order::settle_lead;
use crate::support::{address, losing, small, start, unhurried};

/// What two transactions count, with a plain command before each, once `b0` leads.
fn count_after_a_handover(cluster: &Cluster, policy: Option<ReconnectPolicy>) -> Result<Result<Vec<u64>, Error>> {
    let mut builder = Builder::from_config(Config::from_url(&format!("redis-cluster://{}", address(cluster, "a0")))?);
    if let Some(policy) = policy {
        builder.set_policy(policy);
    }
    let (client, runtime) = (builder.build()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    runtime.block_on(client.init())?;
    settle_lead(cluster, "b")?;
    let count = async {
        let mut counts = Vec::new();
        for _ in 0..2 {
            client.incr::<(), _>("b").await?;
            let transaction = client.multi();
            transaction.incr::<(), _>("b").await?;
            counts.push(transaction.exec(true).await?);
        }
        Ok(counts)
    };
    Ok(runtime.block_on(async { tokio::time::timeout(PATIENCE, count).await })?)
}

#[test]
fn a_transaction_of_fred_follows_the_lead_to_another_master() -> Result<()> {
    let cluster = start(unhurried(Options { shards: 3, ..small() }))?;
    assert_eq!(count_after_a_handover(&cluster, None)??, [2, 4]);
    Ok(())
}

#[test]
fn with_a_policy_a_transaction_of_fred_follows_the_lead_to_any_node() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    assert_eq!(count_after_a_handover(&cluster, Some(ReconnectPolicy::new_constant(0, 100)))??, [2, 4]);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: fred has stopped")]
fn a_transaction_of_fred_follows_the_lead_to_a_node_that_led_nothing() {
    let cluster = start(Options { shards: 1, ..losing() }).unwrap();
    assert!(count_after_a_handover(&cluster, None).unwrap().is_ok(), "known issue: fred has stopped");
}
