//! A snapshot: a shard's data at one place in its feed, made while the shard goes on changing.
//!
//! A scan sees each key at a different moment, and may see puts that will be lost. So the steps are:
//!
//! 1. Note the feed's durable end, mark the shard, and read every key.
//! 2. Sync from the mark, which makes all that was read durable. Start over if the leader has changed.
//! 3. Replay the feed from the noted place up to the sync, and apply each read at its receipt's index. A key is exact from
//!    its last read on.
//!
//! A `copy` takes its source's value, which may not be exact yet, or not be followed. Its target is then read again, in
//! another round of the same steps. If the rounds do not end, the leader is asked for a [`frozen`] snapshot.
//! Removing the last element of a half-read key ends the key's expiry, so the expiry is read last.

use std::collections::BTreeSet;

use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::change::{entry_fields, entry_id};
use super::{COUNT, Cursor, Edit, ShardCopy, Source, frozen};
use crate::call::{Access, Request, Shape};
use crate::commands::{self, number};
use crate::owners::Slots;
use crate::{Answer, Client, Error, Pending, ReadCommands};

/// After so many rounds, the renames are taken to outrun the reads.
const ROUNDS_BEFORE_FREEZING: u32 = 4;

type Key = Vec<u8>;

/// Returns the data of the shard that has `slots`, and the place in the feed that the data is of. `None` if no shard has
/// exactly those.
pub(super) async fn take(source: &Source, shard: u32, slots: &Slots) -> Result<Option<(ShardCopy, Cursor)>, Error> {
    let (client, end) = (&source.client, || source.client.durable_end(slots.clone()));
    loop {
        let Some(cursor) = end().await? else { return Ok(None) };
        let (copy, found, copied, half_read) = Default::default();
        let mut attempt = Attempt { client, source, shard, cursor, copy, found, copied, half_read };
        match attempt.run().await {
            Ok(true) => return Ok(Some((attempt.copy, attempt.cursor))),
            Ok(false) | Err(Error::Lost(_)) => {}
            Err(Error::Rejected(error)) if error.code() == "SPLIT" => {}
            // A recovery has ended the history that the attempt's mark and stream were of.
            Err(Error::Rejected(_)) if end().await?.is_none_or(|it| it.stream != attempt.cursor.stream) => {}
            Err(error) => return Err(error),
        }
    }
}

struct Attempt<'a> {
    client: &'a Client,
    source: &'a Source,
    shard: u32,
    /// The last change that has been applied to `copy`.
    cursor: Cursor,
    copy: ShardCopy,
    /// The reads that have not been applied to `copy` yet.
    found: Vec<Found>,
    /// The keys of `copy` that got their values from an inexact key, and have not been read since.
    copied: BTreeSet<Key>,
    /// The keys of `copy` that have had only some of their reads.
    half_read: BTreeSet<Key>,
}

/// What one read found of `key`, at the log index `index`.
struct Found {
    index: u64,
    key: Key,
    edits: Vec<Edit>,
    /// Whether this is the first read of the key's value, and whether more reads of the value follow.
    is_first: bool,
    has_more: bool,
}

/// The next read of one key. A key's type is found by trying each in turn.
enum Read {
    String,
    /// A step of the scan at this place in [`SCANS`].
    Elements {
        scan: usize,
        cursor: Vec<u8>,
    },
    Expiry,
}

/// Turns some words of a scan's reply into the edit that makes their element.
type Element = fn(&[Reply]) -> Option<Edit>;

/// Each type's scan, and how many words an element takes in its reply.
const SCANS: [(&str, usize, Element); 5] = [
    ("HSCAN", 2, |words| Some(Edit::Hset { field: bytes(words.first()?)?, value: bytes(words.get(1)?)? })),
    ("ZSCAN", 2, |words| {
        Some(Edit::Zadd { member: bytes(words.first()?)?, score: number(words.get(1)?)?, expires_at: None })
    }),
    ("SSCAN", 1, |words| Some(Edit::Sadd { member: bytes(words.first()?)? })),
    ("ED.LSCAN", 2, |words| Some(Edit::Lset { position: bytes(words.first()?)?, value: bytes(words.get(1)?)? })),
    ("ED.XSCAN", 1, |words| {
        let [id, fields] = words.first()?.as_array()? else { return None };
        Some(Edit::Xadd { id: entry_id(id)?, fields: entry_fields(fields.as_array()?, b"")? })
    }),
];

impl Attempt<'_> {
    /// Returns false if the leader has changed, which a scan's cursor may not survive.
    async fn run(&mut self) -> Result<bool, Error> {
        let mark = self.client.mark(&self.cursor.stream).await?.receipt;
        self.read_every_key().await?;
        let mut round = 0;
        loop {
            let synced = self.client.sync(mark).await?.receipt;
            if synced.epoch != mark.epoch {
                return Ok(false);
            }
            self.replay(synced.index, round == 0).await?;
            if self.copied.is_empty() {
                return Ok(true);
            }
            round += 1;
            if round % ROUNDS_BEFORE_FREEZING == 0
                && let Some(frozen) = frozen::take(self.source, &self.cursor.stream).await
            {
                (self.copy, self.cursor) = frozen;
                return Ok(true);
            }
            self.read(self.copied.clone()).await?;
        }
    }

    async fn read_every_key(&mut self) -> Result<(), Error> {
        let mut cursor = b"0".to_vec();
        loop {
            let mut args = vec![b"ED.SCAN", self.cursor.stream.as_bytes(), &cursor, b"COUNT", COUNT];
            args.extend(self.source.prefixes_after(b"FEED"));
            let request = Request::new(&args, Shape::Any, Access::Shard);
            let (next, keys) = self.client.start(request, None, |it| page_of_keys(&it.value.reply)).await?;
            self.read(keys).await?;
            let Some(next) = next else { return Ok(()) };
            cursor = next;
        }
    }

    /// Reads `keys` completely. The keys' reads are pipelined.
    async fn read(&mut self, keys: impl IntoIterator<Item = Key>) -> Result<(), Error> {
        let mut reads: Vec<_> = BTreeSet::from_iter(keys).into_iter().map(|key| (key, Read::String)).collect();
        while !reads.is_empty() {
            let calls: Vec<_> = reads.drain(..).map(|(key, read)| (self.send(&key, &read), key, read)).collect();
            for (call, key, read) in calls {
                let next = match call.await {
                    Err(Error::Rejected(ErrorReply::Other(text))) if text.starts_with("WRONGTYPE") => {
                        Some(match read {
                            Read::String => Read::Elements { scan: 0, cursor: b"0".into() },
                            Read::Elements { scan, .. } if scan + 1 < SCANS.len() => {
                                Read::Elements { scan: scan + 1, cursor: b"0".into() }
                            }
                            // The key has been replaced meanwhile, so the feed has its new value.
                            Read::Elements { .. } | Read::Expiry => Read::Expiry,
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
            Read::Elements { scan, cursor } => self.client.query(SCANS[*scan].0, key, &[cursor, b"COUNT", COUNT]),
            Read::Expiry => self.client.query("PEXPIRETIME", key, &[]),
        }
    }

    /// Keeps what a read found, and returns the key's next read, if any. Gives `None` for a malformed reply.
    fn store(&mut self, key: &Key, read: Read, answer: Answer<Reply>) -> Option<Option<Read>> {
        let is_first = match &read {
            Read::String => true,
            Read::Elements { cursor, .. } => cursor == b"0",
            Read::Expiry => false,
        };
        let (edits, next) = match (read, answer.value) {
            (Read::String, Reply::Nil) => (Vec::new(), Some(Read::Expiry)),
            (Read::String, Reply::Bulk(value)) => (vec![Edit::Set { value, expires_at: None }], Some(Read::Expiry)),
            (Read::Elements { scan, .. }, reply) => {
                let ((name, width, element), (next, words)) = (SCANS[scan], page(&reply)?);
                // A stream exists without entries too. If the key is missing instead, the read of its expiry says so.
                let stream = (name == "ED.XSCAN").then_some(Some(Edit::Xsetid { id: (0, 0) }));
                let edits = stream.into_iter().chain(words.chunks(width).map(element)).collect::<Option<_>>()?;
                (edits, Some(next.map_or(Read::Expiry, |cursor| Read::Elements { scan, cursor })))
            }
            (Read::Expiry, Reply::Int(-2)) => (vec![Edit::Del], None),
            (Read::Expiry, Reply::Int(time)) => (vec![Edit::Expire { expires_at: time.try_into().ok() }], None),
            _ => return None,
        };
        let has_more = matches!(next, Some(Read::Elements { .. }));
        self.found.push(Found { index: answer.receipt.index, key: key.clone(), edits, is_first, has_more });
        Some(next)
    }

    /// Applies the reads, and the feed at least up to `index`. In the first round, any key may be one that the scan has
    /// missed, and so is inexact.
    async fn replay(&mut self, index: u64, is_first_round: bool) -> Result<(), Error> {
        // The sort is stable, so reads at one index stay in order.
        self.found.sort_by_key(|found| found.index);
        self.found.reverse();
        while let Some(batch) = self.source.changes_after(&self.cursor).await? {
            self.cursor.id = batch.last;
            for change in batch.changes {
                self.apply_reads_before(change.id.index);
                if let Edit::Copy { source, .. } = &change.edit {
                    match is_first_round || self.copied.contains(source) || self.half_read.contains(source) {
                        true => self.copied.insert(change.key.clone()),
                        false => self.copied.remove(&change.key),
                    };
                } else if batch.rereads.contains(&change.id) {
                    self.copied.insert(change.key.clone());
                }
                self.copy.apply(change);
            }
            // A reply may end inside a heavy entry. Only a later entry, or nil, shows that one is complete.
            if self.cursor.id.index > index {
                break;
            }
        }
        self.apply_reads_before(u64::MAX);
        Ok(())
    }

    fn apply_reads_before(&mut self, index: u64) {
        while let Some(Found { key, edits, is_first, has_more, .. }) = self.found.pop_if(|found| found.index < index) {
            if is_first {
                self.copy.records.remove(&key);
                self.copied.remove(&key);
            }
            edits.into_iter().for_each(|edit| self.copy.edit(key.clone(), edit));
            match has_more {
                true => self.half_read.insert(key),
                false => self.half_read.remove(&key),
            };
        }
    }
}

/// One step of a scan: the next cursor unless the scan is over, and the words that were found.
fn page(reply: &Reply) -> Option<(Option<Vec<u8>>, &[Reply])> {
    let [cursor, words] = reply.as_array()? else { return None };
    Some((Some(bytes(cursor)?).filter(|cursor| cursor != b"0"), words.as_array()?))
}

fn page_of_keys(reply: &Reply) -> Option<(Option<Vec<u8>>, Vec<Key>)> {
    let (next, keys) = page(reply)?;
    Some((next, keys.iter().map(bytes).collect::<Option<_>>()?))
}

fn bytes(word: &Reply) -> Option<Vec<u8>> {
    word.as_bytes().map(<[u8]>::to_vec)
}
