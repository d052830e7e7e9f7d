//! What our clients make of a durable write that gets no answer.

use anyhow::Result;
use edkv_client::{Error, Put, WriteCommands};
use edkv_lab::{Cluster, Flushes, Options};
use edkv_wire::resp::Reply;

use super::rust::connect;
use crate::support::{bulk, losing, single, start, unhurried, wait_until};

const DURABLE: Put = Put { ttl: None, durable: true };

/// Waits until `a0` has applied a put of `value` to `seat`. The runtime goes on meanwhile.
fn await_put(cluster: &Cluster, value: &str) -> Result<()> {
    wait_until("the put", || Ok(cluster.node("a0").connect()?.call(&["GET", "seat"])? == bulk(value)))
}

/// Sent again, the claim would fail against its own effect.
#[tokio::test(flavor = "multi_thread")]
async fn a_claim_whose_connection_breaks_gets_its_own_reply() -> Result<()> {
    let cluster = start(single())?;
    let (a0, client) = (cluster.node("a0"), client_of(&cluster).await?);
    a0.set_flushes(Flushes::Hung)?;
    let claim = client.put_if_absent("seat", "mine", DURABLE);
    await_put(&cluster, "mine")?;
    a0.connect()?.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
    a0.set_flushes(Flushes::Normal)?;
    assert!(claim.await?.value);
    let memory = a0.connect()?.call(&["INFO", "memory"])?;
    assert!(memory.as_str().is_some_and(|it| it.contains("write_ids:1\r\n")), "{memory:?}");
    Ok(())
}

async fn client_of(cluster: &Cluster) -> Result<edkv_client::Client> {
    let options = edkv_client::Options { timeout: edkv_lab::PATIENCE, ..Default::default() };
    Ok(edkv_client::Client::connect_with([crate::support::address(cluster, "a0")], options).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_that_was_seen_and_then_erased_is_lost_and_does_not_come_back() -> Result<()> {
    let mut options = unhurried(Options { shards: 1, ..losing() });
    options.timing.lease = std::time::Duration::from_secs(8);
    let cluster = start(options)?;
    let client = connect(&cluster).await?;
    client.put_with("seat", "free", DURABLE).await?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let put = client.put_with("seat", "mine", DURABLE);
    await_put(&cluster, "mine")?;
    cluster.node("a0").kill();
    let outcome = put.await;
    assert!(matches!(outcome, Err(Error::Lost(_))), "{outcome:?}");
    assert_eq!(client.get("seat").await?.value.as_deref(), Some(&b"free"[..]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn before_finalizing_an_id_is_refused_and_our_client_gives_none() -> Result<()> {
    let cluster = Cluster::start_uninitialized(single())?;
    cluster.init(&["--cluster-version=3"])?;
    cluster.wait_ready()?;
    client_of(&cluster).await?.put_with("seat", "mine", DURABLE).await?;
    let refusal = cluster.node("a0").connect()?.call(&["ED.ONCE", "seat", "id", "WHOLE", "DEL", "seat"])?;
    assert!(matches!(&refusal, Reply::Error(it) if it.to_string().contains("needs cluster version 4")), "{refusal:?}");
    await_put(&cluster, "mine")
}
