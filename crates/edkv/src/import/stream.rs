//! Reading and building a stream, with its groups, their consumers and their pending entries.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use anyhow::Context;
use edkv_client::Reply;
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::target::Target;
use super::value::{Server, StepSize, check_size, integer, strings};
use super::{Fault, unix_ms};

/// How many pending entries one command lists, and the most small writes that are in flight.
const STEP: usize = 256;
/// How much longer than in the source a copied entry may have been idle, for the clocks' sake. A job that looks idle goes to
/// a second worker. An entry may have been idle for less (below), since the time that its write took is not counted.
const MOST_EXTRA_IDLE_MS: i64 = 250;
const MOST_MISSING_IDLE_MS: i64 = 10_000;
/// When an entry that Redis's `XNACK` has released counts as delivered: so long ago that anybody may claim it, by any clock.
const RELEASED_MS: i64 = 86_400_000;
/// The fields of an entry that stands in for a deleted one, while that is made pending.
const PLACEHOLDER: [&[u8]; 2] = [b"", b""];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Id(u64, u64);

#[derive(PartialEq)]
pub(super) struct Stream {
    /// Each entry's fields and values.
    entries: BTreeMap<Id, Vec<Vec<u8>>>,
    last_id: Id,
    entries_added: i64,
    max_deleted_id: Id,
    groups: BTreeMap<Vec<u8>, Group>,
}

#[derive(PartialEq)]
struct Group {
    last_delivered: Id,
    entries_read: Option<i64>,
    /// When a consumer was last seen is not copied, since no command sets that.
    consumers: BTreeSet<Vec<u8>>,
    pending: BTreeMap<Id, Pending>,
}

struct Pending {
    consumer: Vec<u8>,
    deliveries: i64,
    /// By this machine's clock. Servers give only how long ago that was, so this is as wide as the call was long.
    /// [`Stream::has_idle_times_of`] compares it.
    delivered_ms: RangeInclusive<i64>,
}

impl PartialEq for Pending {
    fn eq(&self, other: &Self) -> bool {
        (&self.consumer, self.deliveries) == (&other.consumer, other.deliveries)
    }
}

impl Stream {
    pub(super) async fn read(server: &impl Server, key: &[u8]) -> Result<Self, Fault> {
        let (entries, info) = (read_entries(server, key).await?, server.call("XINFO", b"STREAM", &[key]).await?);
        let mut groups = BTreeMap::new();
        for info in &items(server.call("XINFO", b"GROUPS", &[key]).await?)? {
            let name = name_in(info)?;
            groups.insert(name.clone(), Group::read(server, key, &name, info).await?);
        }
        Self::of(&info, entries, groups)
    }

    /// Parses the reply to `XINFO STREAM FULL`, of a server whose clock is `clock_offset_ms` ahead of this machine's.
    pub(super) fn from_full_info(info: &Reply, clock_offset_ms: i64) -> Result<Self, Fault> {
        let entries = rows(info, "entries")?.iter().cloned().map(parse_entry).collect::<Result<_, _>>()?;
        let group = |info| Ok((name_in(info)?, Group::from_full_info(info, clock_offset_ms)?));
        Self::of(info, entries, rows(info, "groups")?.iter().map(group).collect::<Result<_, Fault>>()?)
    }

    fn of(info: &Reply, entries: BTreeMap<Id, Vec<Vec<u8>>>, groups: BTreeMap<Vec<u8>, Group>) -> Result<Self, Fault> {
        let last_id = Id::parse(field(info, "last-generated-id"))?;
        // A copy can get these pending entries only by an `XDEL`, after which its greatest deleted id is never zero again.
        let is_deleted = |id: &Id| *id <= last_id && !entries.contains_key(id) && entries.range(..id).next().is_some();
        let deleted = || groups.values().flat_map(|group| group.pending.keys().copied()).filter(is_deleted).max();
        let reported = Id::parse(field(info, "max-deleted-entry-id")).ok().filter(|id| *id != Id::default());
        Ok(Self {
            last_id,
            // Redis 6 has neither of these.
            entries_added: field(info, "entries-added").and_then(Reply::as_int).unwrap_or(entries.len() as i64),
            max_deleted_id: reported.or_else(deleted).unwrap_or_default(),
            entries,
            groups,
        })
    }

    /// Whether each pending entry of this copy has been idle for as long as in `source`, which is otherwise equal.
    pub(super) fn has_idle_times_of(&self, source: &Self) -> bool {
        self.delivery_times().zip(source.delivery_times()).all(|(copied, original)| {
            original.start() - copied.end() <= MOST_EXTRA_IDLE_MS
                && copied.start() - original.end() <= MOST_MISSING_IDLE_MS
        })
    }

    pub(super) fn has_groups(&self) -> bool {
        !self.groups.is_empty()
    }

    fn delivery_times(&self) -> impl Iterator<Item = &RangeInclusive<i64>> {
        self.groups.values().flat_map(|group| group.pending.values()).map(|pending| &pending.delivered_ms)
    }

    /// Fails if edkv would refuse any part of the stream.
    pub(super) fn check_limits(&self) -> Result<(), Fault> {
        let mut names = self.groups.iter().flat_map(|(name, group)| group.consumers.iter().chain([name]));
        names.try_for_each(|name| check_size("the name of a group or consumer", name.len(), MAX_KEY_BYTES))?;
        check_size("an entry of the stream", self.largest_entry(), MAX_VALUE_BYTES)
    }

    fn largest_entry(&self) -> usize {
        self.entries.values().map(|entry| entry.iter().map(Vec::len).sum()).max().unwrap_or(0)
    }

    /// Returns whether `key`, which must be new, then has as many entries as this stream.
    pub(super) async fn build(&self, target: &Target, key: &[u8]) -> Result<bool, Fault> {
        // Only an entry that exists can be made pending, but an entry stays pending when it is deleted.
        let pending = self.groups.values().flat_map(|group| group.pending.keys().copied());
        let deleted: BTreeSet<_> = pending.filter(|id| !self.entries.contains_key(id)).collect();
        let all: BTreeSet<_> = self.entries.keys().chain(&deleted).collect();
        if all.is_empty() {
            target.write_stream("XGROUP", b"CREATE", &[key, b"", b"0", b"MKSTREAM"]).await?;
            target.write_stream("XGROUP", b"DESTROY", &[key, b""]).await?;
        }
        let add = async |id: &Id| {
            let fields =
                self.entries.get(id).map_or(PLACEHOLDER.into(), |it| Vec::from_iter(it.iter().map(Vec::as_slice)));
            target.write_stream("XADD", key, &[&[id.to_string().as_bytes()], &fields[..]].concat()).await
        };
        // The client keeps these in order. If one were overtaken all the same, edkv would refuse its id.
        let in_flight = (MAX_VALUE_BYTES / self.largest_entry().max(1)).clamp(1, STEP);
        stream::iter(all).map(add).buffered(in_flight).try_collect::<()>().await?;
        for (name, group) in &self.groups {
            group.build(target, key, name).await?;
        }
        self.delete_placeholders(target, key, &deleted).await?;

        let [last, added, deleted] =
            [self.last_id.to_string(), self.entries_added.to_string(), self.max_deleted_id.to_string()];
        let counts = [last.as_bytes(), b"ENTRIESADDED", added.as_bytes(), b"MAXDELETEDID", deleted.as_bytes()];
        target.write_stream("XSETID", key, &counts).await?;
        Ok(integer(&target.call("XLEN", key, &[]).await?)? as usize == self.entries.len())
    }

    /// Trims where it can. An `XDEL` raises the stream's greatest deleted id, which nothing sets back to zero.
    async fn delete_placeholders(&self, target: &Target, key: &[u8], ids: &BTreeSet<Id>) -> Result<(), Fault> {
        let Some(first) = self.entries.keys().next() else {
            return target.write_stream("XTRIM", key, &[b"MAXLEN", b"0"]).await;
        };
        target.write_stream("XTRIM", key, &[b"MINID", first.to_string().as_bytes()]).await?;
        let delete = async |id: &Id| target.write_stream("XDEL", key, &[id.to_string().as_bytes()]).await;
        stream::iter(ids.range(first..)).map(Ok).try_for_each_concurrent(STEP, delete).await
    }
}

impl Group {
    /// `info` is the group's part of `XINFO GROUPS`.
    async fn read(server: &impl Server, key: &[u8], name: &[u8], info: &Reply) -> Result<Self, Fault> {
        let consumers = server.call("XINFO", b"CONSUMERS", &[key, name]).await?;
        let mut consumers: BTreeSet<_> = items(consumers)?.iter().map(name_in).collect::<Result<_, _>>()?;
        let (mut pending, mut from) = (BTreeMap::<Id, _>::new(), Some(Id::default()));
        while let Some(start) = from {
            let [start, count] = [start.to_string(), STEP.to_string()];
            let asked_ms = unix_ms();
            let reply = server.call("XPENDING", key, &[name, start.as_bytes(), b"+", count.as_bytes()]).await?;
            let (rows, answered_ms) = (items(reply)?, unix_ms());
            for row in &rows {
                let Some([id, Reply::Bulk(consumer), idle, deliveries]) = row.as_array() else {
                    return Err(malformed());
                };
                // A released entry has no idle time and no consumer. In edkv, a consumer with an empty name holds it.
                let delivered_ms = match integer(idle)? {
                    ..0 if consumer.is_empty() => RELEASED_MS..=RELEASED_MS,
                    idle => asked_ms - idle..=answered_ms - idle,
                };
                consumers.insert(consumer.clone());
                let (consumer, deliveries) = (consumer.clone(), integer(deliveries)?);
                pending.insert(Id::parse(Some(id))?, Pending { consumer, deliveries, delivered_ms });
            }
            from = pending.keys().next_back().and_then(|last| last.next()).filter(|_| rows.len() == STEP);
        }
        Self::of(info, consumers, pending)
    }

    /// `info` is the group's part of `XINFO STREAM FULL`.
    fn from_full_info(info: &Reply, clock_offset_ms: i64) -> Result<Self, Fault> {
        let mut consumers: BTreeSet<_> = rows(info, "consumers")?.iter().map(name_in).collect::<Result<_, _>>()?;
        let mut pending = BTreeMap::new();
        for row in rows(info, "pending")? {
            let Some([id, consumer, delivered_at, deliveries]) = row.as_array() else { return Err(malformed()) };
            let consumer = consumer.as_bytes().unwrap_or_default().to_vec();
            let time = match integer(delivered_at)? {
                ..=0 if consumer.is_empty() => RELEASED_MS,
                time => time.saturating_sub(clock_offset_ms).max(0),
            };
            consumers.insert(consumer.clone());
            let deliveries = integer(deliveries)?;
            pending.insert(Id::parse(Some(id))?, Pending { consumer, deliveries, delivered_ms: time..=time });
        }
        Self::of(info, consumers, pending)
    }

    fn of(info: &Reply, consumers: BTreeSet<Vec<u8>>, pending: BTreeMap<Id, Pending>) -> Result<Self, Fault> {
        let entries_read = field(info, "entries-read").and_then(Reply::as_int);
        Ok(Self { last_delivered: Id::parse(field(info, "last-delivered-id"))?, entries_read, consumers, pending })
    }

    async fn build(&self, target: &Target, key: &[u8], name: &[u8]) -> Result<(), Fault> {
        let [last, read] = [self.last_delivered.to_string(), self.entries_read.unwrap_or(-1).to_string()];
        target
            .write_stream("XGROUP", b"CREATE", &[key, name, last.as_bytes(), b"ENTRIESREAD", read.as_bytes()])
            .await?;
        let create =
            async |consumer: &Vec<u8>| target.write_stream("XGROUP", b"CREATECONSUMER", &[key, name, consumer]).await;
        stream::iter(&self.consumers).map(Ok).try_for_each_concurrent(STEP, create).await?;
        let claim = async |(id, pending): (&Id, &Pending)| {
            let options = format!(
                "0 {id} IDLE {} RETRYCOUNT {} FORCE JUSTID",
                unix_ms() - pending.delivered_ms.end(),
                pending.deliveries
            );
            let args = [name, &pending.consumer].into_iter().chain(options.split(' ').map(str::as_bytes));
            target.write_stream("XCLAIM", key, &Vec::from_iter(args)).await
        };
        stream::iter(&self.pending).map(Ok).try_for_each_concurrent(STEP, claim).await
    }
}

async fn read_entries(server: &impl Server, key: &[u8]) -> Result<BTreeMap<Id, Vec<Vec<u8>>>, Fault> {
    let (mut entries, mut size, mut from) = (BTreeMap::<Id, Vec<_>>::new(), StepSize::default(), Some(Id::default()));
    while let Some(start) = from {
        let [start, count] = [start.to_string(), size.count().to_string()];
        // edkv ends a step before it is too large, where it would refuse such an `XRANGE`.
        let step = match server.is_edkv() {
            true => items(server.call("ED.XSCAN", key, &[start.as_bytes(), b"COUNT", count.as_bytes()]).await?)?.pop(),
            false => Some(server.call("XRANGE", key, &[start.as_bytes(), b"+", b"COUNT", count.as_bytes()]).await?),
        };
        from = None;
        for entry in items(step.ok_or_else(malformed)?)? {
            let (id, fields) = parse_entry(entry)?;
            size.note(fields.iter().map(Vec::len).sum());
            entries.insert(id, fields);
            from = id.next();
        }
    }
    Ok(entries)
}

fn parse_entry(entry: Reply) -> Result<(Id, Vec<Vec<u8>>), Fault> {
    let [id, fields] = items(entry)?.try_into().map_err(|_| malformed())?;
    Ok((Id::parse(Some(&id))?, strings(fields).ok_or_else(malformed)?))
}

impl Id {
    fn parse(reply: Option<&Reply>) -> Result<Self, Fault> {
        let parts = reply.and_then(Reply::as_str).and_then(|text| text.split_once('-'));
        parts.and_then(|(ms, number)| Some(Self(ms.parse().ok()?, number.parse().ok()?))).ok_or_else(malformed)
    }

    fn next(self) -> Option<Self> {
        self.1.checked_add(1).map(|number| Self(self.0, number)).or_else(|| Some(Self(self.0.checked_add(1)?, 0)))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

/// The value of `name` in a reply of `XINFO`.
fn field<'a>(info: &'a Reply, name: &str) -> Option<&'a Reply> {
    info.as_array()?.chunks(2).find(|pair| pair[0].as_str() == Some(name))?.get(1)
}

fn rows<'a>(info: &'a Reply, name: &str) -> Result<&'a [Reply], Fault> {
    field(info, name).and_then(Reply::as_array).ok_or_else(malformed)
}

fn name_in(info: &Reply) -> Result<Vec<u8>, Fault> {
    Ok(field(info, "name").and_then(Reply::as_bytes).context("XINFO gave no name")?.to_vec())
}

fn items(reply: Reply) -> Result<Vec<Reply>, Fault> {
    if let Reply::Array(items) = reply { Ok(items) } else { Err(malformed()) }
}

fn malformed() -> Fault {
    anyhow::anyhow!("a read of a stream got a malformed reply").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server whose one group has these consumers, and one entry that has been pending for this long, with no name.
    struct Unowned(&'static [&'static str], i64);

    impl Server for Unowned {
        async fn call(&self, name: &str, _: &[u8], _: &[&[u8]]) -> Result<Reply, Fault> {
            let bulk = |text: &str| Reply::Bulk(text.into());
            Ok(Reply::Array(match name {
                "XINFO" => self.0.iter().map(|name| Reply::Array(vec![bulk("name"), bulk(name)])).collect(),
                _ => vec![Reply::Array(vec![bulk("1-0"), bulk(""), Reply::Int(self.1), Reply::Int(1)])],
            }))
        }

        fn is_edkv(&self) -> bool {
            false
        }

        fn has_field_expiries(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn an_entry_that_redis_has_released_equals_a_copy_that_anybody_may_claim() {
        let info = Reply::Array(["last-delivered-id", "1-0"].map(|word| Reply::Bulk(word.into())).into());
        let read = async |server| Group::read(&server, b"jobs", b"billing", &info).await.map_err(Fault::into_error);
        let released = read(Unowned(&["worker"], -1)).await.unwrap();
        assert!(released == read(Unowned(&["", "worker"], 5)).await.unwrap());
        assert!(*released.pending[&Id(1, 0)].delivered_ms.end() < unix_ms() / 2);
    }

    #[test]
    fn a_pending_entry_that_redis_6_has_deleted_counts_as_the_greatest_deleted() {
        let info = Reply::Array(["last-generated-id", "4-0"].map(|word| Reply::Bulk(word.into())).into());
        let greatest_deleted = |pending: &[u64]| {
            let delivery = |&ms| (Id(ms, 0), Pending { consumer: Vec::new(), deliveries: 1, delivered_ms: 0..=0 });
            let pending = pending.iter().map(delivery).collect();
            let group = Group { last_delivered: Id(4, 0), entries_read: None, consumers: BTreeSet::new(), pending };
            let entries = [2, 4].map(|ms| (Id(ms, 0), Vec::new())).into();
            let stream = Stream::of(&info, entries, [(b"billing".to_vec(), group)].into());
            stream.map_err(Fault::into_error).unwrap().max_deleted_id.to_string()
        };
        assert_eq!(greatest_deleted(&[1, 2, 3, 4]), "3-0");
        // The copy trims an entry that is before the first, and a trim leaves the id alone.
        assert_eq!(greatest_deleted(&[1, 2, 4]), "0-0");
    }
}
