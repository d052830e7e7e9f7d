//! A snapshot: a shard's data at one place in its feed, made while the shard goes on changing.
//!
//! A scan sees each key at a different moment, and may see puts that will be lost. So the steps are:
//!
//! 1. Note the feed's durable end, mark the shard, and read every key.
//! 2. Sync from the mark, which makes all that was read durable. Start over if the leader has changed.
//! 3. Apply the feed from the noted place up to the sync. A change says what a key or an element became, so it does no
//!    harm where the scan had already seen it.
//!
//! Two things in the feed depend on what a key held before, which the scan may not have seen:
//!
//! - A `copy` takes its source's value. So its target is read again, in another round of the same steps.
//! - Removing the last element ends the key's expiry. So the expiry is read last, and applied at its receipt's index.

use std::collections::BTreeSet;

use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::{COUNT, Cursor, Edit, ShardCopy};
use crate::call::{Access, Request, Shape};
use crate::commands::{self, number};
use crate::{Answer, Client, Error, Pending, ReadCommands};

type Key = Vec<u8>;

/// Returns the shard's data, and the place in the feed that the data is of.
pub(super) async fn take(client: &Client, shard: u32) -> Result<(ShardCopy, Cursor), Error> {
    loop {
        let cursor = client.durable_end(shard).await?;
        let mut attempt = Attempt { client, shard, cursor, copy: ShardCopy::default(), expiries: Vec::new() };
        match attempt.run().await {
            Ok(true) => return Ok((attempt.copy, attempt.cursor)),
            Ok(false) | Err(Error::Lost(_)) => {}
            Err(error) => return Err(error),
        }
    }
}

struct Attempt<'a> {
    client: &'a Client,
    shard: u32,
    /// The last change that has been applied to `copy`.
    cursor: Cursor,
    copy: ShardCopy,
    /// The expiries that have been read and not yet applied, each with the log index at which it was read.
    expiries: Vec<(u64, Key, Option<u64>)>,
}

/// The next read of one key. A key's type is found by trying each in turn.
enum Read {
    String,
    Fields { cursor: Vec<u8> },
    Members { cursor: Vec<u8> },
    Expiry,
}

impl Attempt<'_> {
    /// Returns false if the leader has changed, which a scan's cursor may not survive.
    async fn run(&mut self) -> Result<bool, Error> {
        let mark = self.client.mark(&self.cursor.stream).await?.receipt;
        self.read_every_key().await?;
        let mut read_again = None;
        loop {
            let synced = self.client.sync(mark).await?.receipt;
            if synced.epoch != mark.epoch {
                return Ok(false);
            }
            let copied = self.replay(synced.index, read_again.as_ref()).await?;
            if copied.is_empty() {
                return Ok(true);
            }
            self.read(copied.iter().cloned()).await?;
            read_again = Some(copied);
        }
    }

    async fn read_every_key(&mut self) -> Result<(), Error> {
        let mut cursor = b"0".to_vec();
        loop {
            let args = [b"ED.SCAN", self.cursor.stream.as_bytes(), &cursor, b"COUNT", COUNT];
            let request = Request::new(&args, Shape::Any, Access::Shard);
            let (next, keys) = self.client.start(request, None, |it| page(&it.value.reply)).await?;
            self.read(keys).await?;
            let Some(next) = next else { return Ok(()) };
            cursor = next;
        }
    }

    /// Replaces the copy's records of `keys`. The keys' reads are pipelined.
    async fn read(&mut self, keys: impl IntoIterator<Item = Key>) -> Result<(), Error> {
        let mut reads: Vec<_> = BTreeSet::from_iter(keys).into_iter().map(|key| (key, Read::String)).collect();
        reads.iter().for_each(|(key, _)| drop(self.copy.records.remove(key)));
        while !reads.is_empty() {
            let calls: Vec<_> = reads.drain(..).map(|(key, read)| (self.send(&key, &read), key, read)).collect();
            for (call, key, read) in calls {
                let next = match call.await {
                    Err(Error::Rejected(ErrorReply::Other(text))) if text.starts_with("WRONGTYPE") => {
                        Some(match read {
                            Read::String => Read::Fields { cursor: b"0".into() },
                            Read::Fields { .. } => Read::Members { cursor: b"0".into() },
                            // The key has been replaced meanwhile, so the feed has its new value.
                            Read::Members { .. } | Read::Expiry => Read::Expiry,
                        })
                    }
                    answer => self.store(&key, read, answer?).ok_or(Error::malformed(self.shard, Access::Read))?,
                };
                reads.extend(next.map(|next| (key, next)));
            }
        }
        Ok(())
    }

    fn send(&self, key: &[u8], read: &Read) -> Pending<Answer<Reply>> {
        match read {
            Read::String => self.client.start(commands::get(key, false), None, |it| it.with_receipt(Some)),
            Read::Fields { cursor } => self.client.query("HSCAN", key, &[cursor, b"COUNT", COUNT]),
            Read::Members { cursor } => self.client.query("ZSCAN", key, &[cursor, b"COUNT", COUNT]),
            Read::Expiry => self.client.query("PEXPIRETIME", key, &[]),
        }
    }

    /// Keeps what a read found, and returns the key's next read, if any. Gives `None` for a malformed reply.
    fn store(&mut self, key: &Key, read: Read, answer: Answer<Reply>) -> Option<Option<Read>> {
        Some(Some(match (read, answer.value) {
            (Read::String, Reply::Nil) => Read::Expiry,
            (Read::String, Reply::Bulk(value)) => {
                self.copy.edit(key.clone(), Edit::Set { value, expires_at: None });
                Read::Expiry
            }
            (Read::Fields { .. }, reply) => {
                let (next, words) = page(&reply)?;
                for [field, value] in words.as_chunks().0.iter().cloned() {
                    self.copy.edit(key.clone(), Edit::Hset { field, value });
                }
                next.map_or(Read::Expiry, |cursor| Read::Fields { cursor })
            }
            (Read::Members { .. }, reply) => {
                let (next, words) = page(&reply)?;
                for [member, score] in words.as_chunks().0.iter().cloned() {
                    let score = number(&Reply::Bulk(score))?;
                    self.copy.edit(key.clone(), Edit::Zadd { member, score, expires_at: None });
                }
                next.map_or(Read::Expiry, |cursor| Read::Members { cursor })
            }
            (Read::Expiry, Reply::Int(time)) => {
                self.expiries.push((answer.receipt.index, key.clone(), time.try_into().ok()));
                return Some(None);
            }
            _ => return None,
        }))
    }

    /// Applies the feed at least up to `index`. The keys that were just read are `inexact`, or if `None`, all keys are.
    /// Returns the keys that got their values from an inexact key.
    async fn replay(&mut self, index: u64, inexact: Option<&BTreeSet<Key>>) -> Result<BTreeSet<Key>, Error> {
        let mut copied = BTreeSet::new();
        self.expiries.sort_by_key(|&(read_at, ..)| std::cmp::Reverse(read_at));
        loop {
            let changes = self.client.changes_after(&self.cursor, false).await?;
            let Some(last) = changes.last() else { break };
            self.cursor.id = last.id;
            for change in changes {
                self.apply_expiries_before(change.id.index);
                if let Edit::Copy { source, .. } = &change.edit
                    && (copied.contains(source) || inexact.is_none_or(|keys| keys.contains(source)))
                {
                    copied.insert(change.key.clone());
                }
                self.copy.apply(change);
            }
            if self.cursor.id.index >= index {
                break;
            }
        }
        self.apply_expiries_before(u64::MAX);
        Ok(copied)
    }

    fn apply_expiries_before(&mut self, index: u64) {
        while let Some((_, key, expires_at)) = self.expiries.pop_if(|(read_at, ..)| *read_at < index) {
            self.copy.edit(key, Edit::Expire { expires_at });
        }
    }
}

/// One step of a scan: the next cursor unless the scan is over, and the words that were found.
type Page = (Option<Vec<u8>>, Vec<Vec<u8>>);

fn page(reply: &Reply) -> Option<Page> {
    let [cursor, words] = reply.as_array()? else { return None };
    let words = words.as_array()?.iter().map(|word| Some(word.as_bytes()?.to_vec())).collect::<Option<_>>()?;
    Some((Some(cursor.as_bytes()?.to_vec()).filter(|cursor| cursor != b"0"), words))
}
