//! The main job, through splits, handovers and crashes: billing charges for no trip that is missing in the end.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use edkv_client::{Client, Error, Receipt};
use edkv_lab::{Cluster, Options};

use crate::backups::backup_and_inspect::edkv;
use crate::clients::rust::connect;
use crate::placement::splits::{quarters, split};
use crate::support::{losing, start, wait_until};

/// The documented ways to make sure of a trip before its charge.
#[derive(Clone, Copy, Debug)]
enum Way {
    /// A scope that also adopts the receipt of the last sync of a chain.
    Scope,
    /// A chain of syncs that began before the first split.
    Chain,
    /// A new mark, through the one key that stood for the first shard.
    FixedKey,
    Durably,
}

#[derive(Default)]
struct Progress {
    is_over: AtomicBool,
    charges: [AtomicU32; 4],
}

/// Syncs from `chain`, and moves that on, also past a loss.
async fn sync_on(client: &Client, chain: &mut Receipt) -> Result<(), Error> {
    let synced = client.sync(*chain).await.map(|next| *chain = next.receipt);
    if let Err(Error::Lost(lost)) = &synced {
        *chain = lost.losses[0].resume;
    }
    synced
}

async fn secure(client: &Client, way: Way, trip: &str, chain: &mut Receipt) -> Result<(), Error> {
    let scope = client.scope();
    match way {
        Way::Scope => {
            scope.put(trip, "12.50").await?;
            while sync_on(client, chain).await.is_err_and(|error| matches!(error, Error::Lost(_))) {}
            scope.adopt(*chain);
            scope.sync().await
        }
        Way::Chain => {
            client.put(trip, "12.50").await?;
            sync_on(client, chain).await
        }
        Way::FixedKey => {
            scope.mark(edkv_wire::key_in(&(0..=0))).await?;
            client.put(trip, "12.50").await?;
            scope.sync().await
        }
        Way::Durably => {
            let put = client.put(trip, "12.50").await?.receipt;
            let read = client.durably(|reads| {
                reads.adopt(put);
                reads.get(trip)
            });
            read.await.map(drop)
        }
    }
}

/// Returns each trip, and whether it was charged for. The trips are all in the last quarter of the slots.
async fn bill(client: Client, way: Way, biller: u32, progress: Arc<Progress>) -> Result<Vec<(String, bool)>> {
    let ([.., tag], mut trips) = (quarters(), Vec::new());
    let mut chain = client.mark(&tag).await?.receipt;
    while !progress.is_over.load(Relaxed) {
        let trip = format!("{{{tag}}}trip:{way:?}:{biller}:{}", trips.len());
        let is_charged = match secure(&client, way, &trip, &mut chain).await {
            Err(Error::Lost(_) | Error::Unknown { .. }) => false,
            secured => secured.map(|()| true)?,
        };
        progress.charges[way as usize].fetch_add(is_charged.into(), Relaxed);
        trips.push((trip, is_charged));
        tokio::time::sleep(Duration::from_millis(40)).await;
    }
    Ok(trips)
}

fn disturb(cluster: &Cluster, progress: &Progress) -> Result<()> {
    let more_charges = || {
        let before = progress.charges.each_ref().map(|it| it.load(Relaxed));
        wait_until("charges of each way", || {
            Ok(progress.charges.iter().zip(before).all(|(it, n)| it.load(Relaxed) > n + 8))
        })
    };
    let [.., tag] = quarters();
    for (shards, zone, node) in [("2", "b", "b0"), ("4", "c", "c0")] {
        more_charges()?;
        split(cluster, &["--to", shards])?;
        edkv(cluster, &["home", "--key", &tag, zone], "", 0)?;
        cluster.wait_ready()?;
        more_charges()?;
        let (shard, mut writer) =
            (cluster.current_placement()?.slots.shard_of_key(&tag), cluster.node(node).connect()?);
        cluster.change_network(|network| network.isolate(&[node]));
        writer.call(&["SET", &format!("{{{tag}}}doomed"), "1"])?;
        wait_until("another leader", || Ok(cluster.leader(shard).is_some_and(|it| it.id() != node)))?;
        cluster.node(node).kill();
        cluster.heal();
        cluster.node(node).start()?;
        cluster.wait_ready()?;
    }
    cluster.node("a0").stop()?;
    cluster.node("a0").start()?;
    cluster.wait_ready()?;
    more_charges()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "cargo xtask slow"]
async fn no_charge_lacks_its_trip() -> Result<()> {
    let (cluster, progress) = (start(Options { shards: 1, ..losing() })?, Arc::<Progress>::default());
    let mut billers = tokio::task::JoinSet::new();
    for biller in 0..4 {
        for way in [Way::Scope, Way::Chain, Way::FixedKey, Way::Durably] {
            billers.spawn(bill(connect(&cluster).await?, way, biller, progress.clone()));
        }
    }
    let disturbed = disturb(&cluster, &progress);
    progress.is_over.store(true, Relaxed);
    let trips = billers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    disturbed?;

    let (auditor, [.., tag]) = (connect(&cluster).await?, quarters());
    assert_eq!(auditor.get(format!("{{{tag}}}doomed")).await?.value, None, "the crashes have lost nothing");
    for (trip, _) in trips.iter().flatten().filter(|(_, is_charged)| *is_charged) {
        assert!(auditor.get(trip).await?.value.is_some(), "{trip} was charged for, and is gone");
    }
    Ok(())
}
