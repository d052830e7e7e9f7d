//! [`Client::durably`]: reading values that no failover can erase.
//!
//! A sync covers every client's writes, and so fails after any cut. A reader needs only the values that it read to be
//! durable. So [`Client::durably`] asks for the fate of its own receipts, and reads again only if one of those is lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use edkv_wire::{ErrorReply, Loss, Receipt};
use parking_lot::Mutex;

use crate::commands::{Command, ReadCommands};
use crate::{Answer, Cause, Client, Error, Fate, Pending};

/// The reads of one attempt of [`Client::durably`]. There are no write methods, because the attempt may be repeated.
///
/// A read that is awaited after the attempt's function has ended fails, since nothing would make it durable.
#[derive(Clone)]
pub struct Reads {
    client: Client,
    /// `None` once the attempt's function has ended.
    receipts: Arc<Mutex<Option<Receipts>>>,
    /// Set if a read has failed only because of another call's write. It is the error if there is no time to read again.
    setback: Arc<Mutex<Option<Error>>>,
}

/// The highest index for each source and epoch. Losses form a suffix, so if the highest index is durable, all are.
/// The receipt in the map's key has index 0.
type Receipts = BTreeMap<(Source, Receipt), u64>;

/// Where a receipt came from. Adopted receipts sort first and are checked first, since reading again cannot undo their
/// loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Adopted,
    Read,
    Mark,
}

impl Client {
    /// Runs `read`, and returns the result once every value that was read is durable. If a failover erases any of those
    /// values first, `read` runs again, so `read` should have no side effects. Unlike a sync, this call says nothing
    /// about other writes.
    ///
    /// # Errors
    ///
    /// An error from `read` is returned unchanged. [`Error::Rejected`] may tell of the data, so it is first made durable
    /// as a result is. [`Error::Lost`] means that an [adopted](Reads::adopt) write is lost.
    /// No attempt begins after the client's `timeout`: the call then fails with [`Error::Unavailable`].
    pub async fn durably<T, F>(&self, mut read: impl FnMut(Reads) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = self.deadline(Instant::now());
        loop {
            let receipts = Arc::new(Mutex::new(Some(Receipts::new())));
            let reads = Reads { client: self.clone(), receipts, setback: Arc::default() };
            let result = read(reads.clone()).await;
            let receipts = reads.receipts.lock().take().unwrap_or_default();
            let setback = reads.setback.lock().take();
            if setback.is_none() && !matches!(result, Ok(_) | Err(Error::Rejected(_))) {
                return result;
            }
            let setback = match (reads.first_loss(receipts).await?, setback) {
                (None, None) => return result,
                (Some((Source::Adopted, loss)), _) => return Err(loss.into()),
                (Some((_, loss)), _) => unread_since(loss),
                (None, Some(setback)) => setback,
            };
            if Instant::now() >= deadline {
                return Err(setback);
            }
        }
    }
}

/// The error for a read that `loss` has undone, once there is no time to read again.
fn unread_since(loss: Loss) -> Error {
    Error::Unavailable { shard: loss.resume.shard, cause: Cause::Node(ErrorReply::Lost(loss)) }
}

impl ReadCommands for Reads {
    fn run<T>(&self, command: Command<T>) -> Pending<T> {
        self.noting(Source::Read, self.client.run(command))
    }
}

impl Reads {
    /// Reads a value.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Answer<Option<Vec<u8>>>> {
        self.noting(Source::Read, self.client.get(key))
    }

    /// Covers all reads from `key`'s shard made after the mark is answered, by [`Client::command`] or by any other
    /// client. Such reads have no receipts, so a mark costs a sync, and any cut of the shard repeats the attempt.
    pub fn mark(&self, key: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        self.noting(Source::Mark, self.client.mark(key))
    }

    /// Also requires the write behind `receipt` to be durable, whatever value its key holds now.
    pub fn adopt(&self, receipt: Receipt) {
        let _ = self.note(Source::Adopted, Some(receipt));
    }

    /// Notes the call's receipt when the caller gets the answer.
    fn noting<T>(&self, source: Source, pending: Pending<T>) -> Pending<T> {
        let reads = self.clone();
        pending.observed_by(move |outcome| {
            match outcome {
                // The read came behind a durable key's write on its connection, and saw that write.
                Err(Error::Lost(lost)) => *reads.setback.lock() = Some(unread_since(lost.losses[0])),
                Err(error @ Error::Unavailable { cause: Cause::Overtaken, .. }) => {
                    *reads.setback.lock() = Some(error.clone())
                }
                _ => {}
            }
            reads.note(source, outcome.as_ref().ok().and_then(|it| it.value.receipt))
        })
    }

    fn note(&self, source: Source, receipt: Option<Receipt>) -> Result<(), Error> {
        let mut receipts = self.receipts.lock();
        let too_late = || Error::rejected("await every read before the function given to `durably` ends".to_owned());
        let receipts = receipts.as_mut().ok_or_else(too_late)?;
        if let Some(receipt) = receipt {
            let highest = receipts.entry((source, Receipt { index: 0, ..receipt })).or_default();
            *highest = receipt.index.max(*highest);
        }
        Ok(())
    }

    /// Checks all receipts in parallel, and returns the first loss.
    async fn first_loss(&self, receipts: Receipts) -> Result<Option<(Source, Loss)>, Error> {
        let (mut fates, mut syncs) = (Vec::new(), Vec::new());
        for ((source, receipt), index) in receipts {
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
