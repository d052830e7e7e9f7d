//! Writers that put and sync through one long-lived client, and remember what was confirmed.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use edkv_client::{Client, Error};
use edkv_lab::wait_until;
use futures_util::future::{join_all, try_join_all};

use super::pods::Deployment;

const WRITERS: usize = 8;
/// How many puts each sync covers.
const PUTS: usize = 100;

#[derive(Default)]
pub(super) struct Load {
    confirmed: AtomicUsize,
    /// How many syncs reported a loss.
    losses: AtomicUsize,
    is_over: AtomicBool,
}

impl Load {
    /// Runs `faults` under load. Then checks that every confirmed put reads back.
    pub(super) fn during(
        deployment: &mut Deployment,
        faults: impl FnOnce(&mut Deployment, &Self) -> Result<()> + Send,
    ) -> Result<()> {
        let (load, runtime) = (Self::default(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let client = runtime.block_on(deployment.connect()?)?;
        let confirmed = thread::scope(|scope| {
            let writers = scope.spawn(|| runtime.block_on(load.write(&client)));
            let outcome = scope.spawn(|| load.wait_for_progress().and_then(|()| faults(deployment, &load))).join();
            load.is_over.store(true, Relaxed);
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            anyhow::Ok(writers.join().expect("the writers do not panic"))
        })?;
        for batch in confirmed {
            let values = runtime.block_on(try_join_all(keys(batch).map(|key| client.get(key))))?;
            let is_right = keys(batch).zip(values).all(|(key, found)| found.value == Some(key.into_bytes()));
            ensure!(is_right, "batch {batch} was synced, and is not all there");
        }
        Ok(())
    }

    /// Waits until a batch that begins after this call has been confirmed.
    pub(super) fn wait_for_progress(&self) -> Result<()> {
        let before = self.confirmed.load(Relaxed);
        wait_until("syncs to succeed", || Ok(self.confirmed.load(Relaxed) > before + WRITERS))
    }

    pub(super) fn losses(&self) -> usize {
        self.losses.load(Relaxed)
    }

    /// Returns the numbers of the confirmed batches.
    async fn write(&self, client: &Client) -> Vec<usize> {
        let (next, confirmed) = (Cell::new(0), RefCell::new(Vec::new()));
        let writer = async |_| {
            while !self.is_over.load(Relaxed) {
                let (batch, scope) = (next.replace(next.get() + 1), client.scope());
                let puts = join_all(keys(batch).map(|key| scope.put(key.clone(), key))).await;
                match scope.sync().await {
                    Ok(()) if puts.iter().all(Result::is_ok) => {
                        confirmed.borrow_mut().push(batch);
                        self.confirmed.fetch_add(1, Relaxed);
                    }
                    Err(Error::Lost(_)) => _ = self.losses.fetch_add(1, Relaxed),
                    _ => {}
                }
            }
        };
        join_all((0..WRITERS).map(writer)).await;
        confirmed.into_inner()
    }
}

fn keys(batch: usize) -> impl Iterator<Item = String> {
    (0..PUTS).map(move |number| format!("{batch}:{number}"))
}
