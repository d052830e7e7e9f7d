//! Reading something that no failover can erase, in one call.
//!
//! A sync fails after any cut, because it covers everybody's writes. A reader needs less: only what it read must be
//! durable. So [`Client::durably`] asks for the fate of its own receipts, and reads again only if one of them is lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use edkv_wire::{ErrorReply, Loss, Receipt};
use parking_lot::Mutex;

use crate::{Answer, Cause, Client, Error, Fate};

/// One attempt of [`Client::durably`]. It offers no writes, because the attempt may be repeated.
#[derive(Clone)]
pub struct Reads {
    client: Client,
    /// The highest index for each source and epoch. Losses form a suffix, so if that one is durable, all are. The
    /// receipt in the key has index 0.
    receipts: Arc<Mutex<BTreeMap<(Source, Receipt), u64>>>,
}

/// Where a receipt came from. Adopted receipts are judged first, since reading again cannot mend their loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Adopted,
    Get,
    Mark,
}

impl Client {
    /// Runs `read`, and returns its result once all that it read is durable. If a failover erases any of that first,
    /// `read` runs again, so it should have no other effect. Unlike a sync, this says nothing about any other write.
    ///
    /// # Errors
    ///
    /// An error of `read` is returned as it is. [`Error::Lost`] means that an [adopted](Reads::adopt) write is lost.
    /// No attempt begins after the client's `timeout`: the call then fails as [`Error::Unavailable`].
    pub async fn durably<T, F>(&self, mut read: impl FnMut(Reads) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = self.deadline(Instant::now());
        loop {
            let reads = Reads { client: self.clone(), receipts: Arc::default() };
            let value = read(reads.clone()).await?;
            match reads.first_loss().await? {
                None => return Ok(value),
                Some((Source::Adopted, loss)) => return Err(loss.into()),
                Some((_, loss)) if Instant::now() >= deadline => {
                    let (shard, cause) = (loss.resume.shard, Cause::Node(ErrorReply::Lost(loss)));
                    return Err(Error::Unavailable { shard, cause });
                }
                Some(_) => {}
            }
        }
    }
}

impl Reads {
    /// Reads a value.
    pub fn get<K: AsRef<[u8]>>(&self, key: K) -> impl Future<Output = Result<Answer<Option<Vec<u8>>>, Error>> + use<K> {
        let (reads, get) = (self.clone(), self.client.get(key));
        async move { get.await.inspect(|answer| reads.note(Source::Get, answer.receipt)) }
    }

    /// Covers whatever is read from the shard of `key` after the answer, by [`Client::command`] or any other client.
    /// Such reads have no receipts, so this costs a sync, and any cut of the shard repeats the attempt.
    pub fn mark<K: AsRef<[u8]>>(&self, key: K) -> impl Future<Output = Result<(), Error>> + use<K> {
        let (reads, mark) = (self.clone(), self.client.mark(key));
        async move { mark.await.map(|answer| reads.note(Source::Mark, answer.receipt)) }
    }

    /// Requires that another service's write is durable too, and not merely whatever its key holds now.
    pub fn adopt(&self, receipt: Receipt) {
        self.note(Source::Adopted, receipt);
    }

    fn note(&self, source: Source, receipt: Receipt) {
        let mut receipts = self.receipts.lock();
        let highest = receipts.entry((source, Receipt { index: 0, ..receipt })).or_default();
        *highest = receipt.index.max(*highest);
    }

    /// Asks about all the receipts at once.
    async fn first_loss(&self) -> Result<Option<(Source, Loss)>, Error> {
        let (mut fates, mut syncs) = (Vec::new(), Vec::new());
        for (&(source, receipt), &index) in self.receipts.lock().iter() {
            match source {
                Source::Mark => syncs.push(self.client.sync(Receipt { index, ..receipt })),
                _ => fates.push((source, self.client.fate(Receipt { index, ..receipt }))),
            }
        }
        for (source, fate) in fates {
            if let Fate::Lost(loss) = fate.await?.value {
                return Ok(Some((source, loss)));
            }
        }
        for sync in syncs {
            match sync.await {
                Err(Error::Lost(lost)) => return Ok(Some((Source::Mark, lost.losses[0]))),
                synced => synced?,
            };
        }
        Ok(None)
    }
}
