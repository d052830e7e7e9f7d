//! Holds each flush's confirmation until every connected witness has noted that flush, or for half a lease.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc;
use std::time::Instant;

use ed_raft::NodeId;
use edkv_core::witnesses::Witnesses;
use edkv_log::{Sighting, Standing};
use edkv_secure::Stream;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::sync::watch;

use super::handshake::dial;
use super::preamble::send;
use crate::state::Cluster;

/// Given in a handshake, where a worker gives its number.
pub(super) const WITNESSING: usize = 248;

/// Returns a function for the log thread to call after each flush. Its argument goes to `release` once witnessed.
pub(crate) fn hold_until_witnessed<T: Send + 'static>(
    cluster: &'static Cluster,
    standing: Standing,
    mut release: impl FnMut(T) + Send + 'static,
) -> io::Result<impl FnMut(T)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (flushes, noted) = (watch::Sender::new(0), watch::Sender::new(BTreeMap::new()));
    for witness in Witnesses::of(&cluster.placement(), cluster.id()) {
        runtime.spawn(report_to(cluster, witness, standing.clone(), flushes.subscribe(), noted.clone()));
    }
    let ((hold, held), handle) = (mpsc::channel::<(u64, Instant, T)>(), runtime.handle().clone());
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    std::thread::spawn(move || {
        for (number, until, tokens) in held {
            let mut noted = noted.subscribe();
            let all = noted.wait_for(|it| it.values().all(|&it| it >= number));
            handle.block_on(async { drop(tokio::time::timeout_at(until.into(), all).await) });
            release(tokens);
        }
    });
    Ok(move |tokens| {
        flushes.send_modify(|it| *it += 1);
        drop(hold.send((*flushes.borrow(), Instant::now() + cluster.settings().timing.lease / 2, tokens)));
    })
}

async fn report_to(
    cluster: &'static Cluster,
    witness: NodeId,
    standing: Standing,
    mut flushes: watch::Receiver<u64>,
    noted: watch::Sender<BTreeMap<NodeId, u64>>,
) {
    loop {
        let (mut answers, mut reports) = tokio::io::split(dial(cluster, witness, WITNESSING, || ()).await.0);
        let reporting = async {
            while flushes.changed().await.is_ok() {
                let number = *flushes.borrow_and_update();
                send(&mut reports, serde_json::to_string(&(number, standing.show(witness.0)))? + "\n").await?;
            }
            io::Result::Ok(())
        };
        let listening = async {
            while let Ok(number) = answers.read_u64().await {
                noted.send_modify(|it| _ = it.insert(witness, number));
            }
        };
        tokio::select! { _ = reporting => {}, () = listening => {} }
        noted.send_modify(|it| _ = it.remove(&witness));
    }
}

pub(super) async fn answer(cluster: &Cluster, caller: NodeId, stream: Stream) -> io::Result<()> {
    let mut lines = BufReader::new(stream).lines();
    while let Some(line) = lines.next_line().await? {
        let (number, sighting): (u64, Option<Sighting>) = serde_json::from_str(&line)?;
        sighting.into_iter().for_each(|it| cluster.witnesses.note(caller, it));
        send(lines.get_mut(), number.to_be_bytes()).await?;
    }
    Ok(())
}
