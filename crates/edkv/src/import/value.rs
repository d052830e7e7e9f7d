//! A key's value and expiry, read with the same commands from the source and from edkv.

use std::collections::BTreeMap;

use anyhow::Context;
use edkv_client::Reply;
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use super::stream::Stream;
use super::{Fault, list};

/// How many elements the first step of a collection's scan asks for, before their size is known.
const FIRST_STEP: usize = 16;
/// The most elements and bytes that a later step asks for.
const STEP: (usize, usize) = (1000, 256 << 10);
/// The most elements and bytes that one command names.
const BATCH: (usize, usize) = (128, 256 << 10);
/// The error of a command that needs its key to exist.
pub(super) const NO_SUCH_KEY: &str = "ERR no such key";

/// The source or edkv.
pub(super) trait Server {
    /// Sends a command whose first argument is a key. An error reply becomes a [`Fault`].
    async fn call(&self, name: &str, key: &[u8], rest: &[&[u8]]) -> Result<Reply, Fault>;

    /// Whether the server has the `ED.` commands, and members that expire.
    fn is_edkv(&self) -> bool;

    /// Whether the server has `HPEXPIRETIME`, and fields that expire.
    fn has_field_expiries(&self) -> bool;

    /// Returns what `PEXPIRETIME` does: Unix milliseconds, -1 for no expiry, or -2 for no key.
    async fn expire_time(&self, key: &[u8]) -> Result<i64, Fault> {
        integer(&self.call("PEXPIRETIME", key, &[]).await?)
    }
}

/// A type that edkv has.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Type {
    String,
    Collection(Collection),
    List,
    Stream,
}

/// A type whose elements have names.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Collection {
    Hash,
    Set,
    SortedSet,
}

/// Fields and their values, or members and their scores. A set's members have empty values.
pub(super) type Elements = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(PartialEq)]
pub(super) enum Contents {
    String(Vec<u8>),
    Collection(Collection, Elements),
    List(Vec<Vec<u8>>),
    Stream(Stream),
}

pub(super) struct Value {
    pub(super) contents: Contents,
    /// In Unix milliseconds.
    pub(super) expires_at: Option<i64>,
    /// Likewise, for each member of a sorted set, or field of a hash, that has its own expiry.
    pub(super) element_expiries: BTreeMap<Vec<u8>, i64>,
}

impl Type {
    /// Returns `None` if there is no such key.
    pub(super) async fn of(server: &impl Server, key: &[u8]) -> Result<Option<Self>, Fault> {
        Ok(Some(match server.call("TYPE", key, &[]).await?.as_str().context("TYPE got a malformed reply")? {
            "none" => return Ok(None),
            "string" => Self::String,
            "hash" => Self::Collection(Collection::Hash),
            "list" => Self::List,
            "set" => Self::Collection(Collection::Set),
            "stream" => Self::Stream,
            "zset" => Self::Collection(Collection::SortedSet),
            other => return Err(Fault::Skipped(format!("edkv has no type {other}"))),
        }))
    }
}

impl Value {
    /// Returns `None` if the key has gone. The reads are not atomic, so a key that changes meanwhile may come out as a
    /// mixture of its versions. The next pass then finds a difference, or else [`super::whole`] is needed.
    pub(super) async fn read(server: &impl Server, key: &[u8], of_type: Type) -> Result<Option<Self>, Fault> {
        // Asked before the read, since the last such member may expire meanwhile.
        let may_elements_expire = match of_type {
            Type::Collection(Collection::Hash) => server.has_field_expiries(),
            Type::Collection(Collection::SortedSet) if server.is_edkv() => {
                integer(&server.call("ED.ZEXPIRES", key, &[]).await.map_err(explain_old_build)?)? != 0
            }
            _ => false,
        };
        let mut element_expiries = BTreeMap::new();
        let contents = match of_type {
            Type::String => match server.call("GET", key, &[]).await? {
                Reply::Bulk(string) => Contents::String(string),
                _ => return Ok(None),
            },
            Type::Collection(collection) => {
                let mut elements = collection.read(server, key).await?;
                if may_elements_expire {
                    element_expiries = read_element_expiries(server, key, collection, &mut elements).await?;
                }
                Contents::Collection(collection, elements)
            }
            Type::List => Contents::List(list::read(server, key).await?),
            Type::Stream => match Stream::read(server, key).await {
                Err(Fault::Skipped(why)) if why.contains(NO_SUCH_KEY) => return Ok(None),
                stream => Contents::Stream(stream?),
            },
        };
        Self::with_expiry(server, key, contents, element_expiries).await
    }

    /// Ends a read. Returns `None` if the key has gone.
    pub(super) async fn with_expiry(
        server: &impl Server,
        key: &[u8],
        contents: Contents,
        element_expiries: BTreeMap<Vec<u8>, i64>,
    ) -> Result<Option<Self>, Fault> {
        match &contents {
            Contents::Collection(_, elements) if elements.is_empty() => return Ok(None),
            Contents::List(list) if list.is_empty() => return Ok(None),
            _ => {}
        }
        let expire_time = server.expire_time(key).await?;
        let expires_at = (expire_time != -1).then_some(expire_time);
        Ok((expire_time != -2).then_some(Self { contents, expires_at, element_expiries }))
    }

    /// When the key will be gone, by its own expiry or with its last member.
    pub(super) fn ends_at(&self) -> Option<i64> {
        let do_all_expire =
            matches!(&self.contents, Contents::Collection(_, it) if it.len() == self.element_expiries.len());
        let last_member = self.element_expiries.values().max().filter(|_| do_all_expire);
        self.expires_at.iter().chain(last_member).min().copied()
    }

    /// Whether the values are the same, and their expiries differ by at most `tolerance_ms`. Members that expire before
    /// `soon_ms` are left out, since one server may already have removed them.
    pub(super) fn matches(&self, other: &Self, tolerance_ms: u64, soon_ms: i64) -> bool {
        let is_same_expiry = match (self.expires_at, other.expires_at) {
            (Some(one), Some(other)) => one.abs_diff(other) <= tolerance_ms,
            (one, other) => one == other,
        };
        is_same_expiry
            && match (&self.contents, &other.contents) {
                (Contents::Collection(ours, one), Contents::Collection(theirs, two)) if ours == theirs => {
                    self.lasting(one, soon_ms).eq(other.lasting(two, soon_ms))
                }
                (Contents::Stream(one), Contents::Stream(two)) => one == two && one.has_idle_times_of(two),
                (one, two) => one == two,
            }
    }

    /// Each of this value's `members` that does not expire before `soon_ms`, with its score or value, and its expiry.
    fn lasting<'a>(&'a self, members: &'a Elements, soon_ms: i64) -> impl Iterator<Item = impl PartialEq + 'a> {
        let members = members.iter().map(|(name, score)| (name, score, self.element_expiries.get(name)));
        members.filter(move |(.., expiry)| expiry.is_none_or(|&time| time >= soon_ms))
    }

    /// Fails if edkv would refuse any part of the value.
    pub(super) fn check_limits(&self) -> Result<(), Fault> {
        match &self.contents {
            Contents::String(string) => check_size("the string", string.len(), MAX_VALUE_BYTES),
            Contents::Collection(_, elements) => elements.iter().try_for_each(|(name, value)| {
                check_size("the name of a field or member", name.len(), MAX_KEY_BYTES)?;
                check_size("the value of a field", value.len(), MAX_VALUE_BYTES)
            }),
            Contents::List(list) => list.iter().try_for_each(|it| check_size("an element", it.len(), MAX_VALUE_BYTES)),
            Contents::Stream(stream) => stream.check_limits(),
        }
    }
}

impl Collection {
    async fn read(self, server: &impl Server, key: &[u8]) -> Result<Elements, Fault> {
        let command = match self {
            Self::Hash => "HSCAN",
            Self::Set => "SSCAN",
            Self::SortedSet => "ZSCAN",
        };
        let (mut elements, mut size, mut cursor) = (Elements::new(), StepSize::default(), Some(b"0".to_vec()));
        while let Some(at) = cursor {
            let items;
            (cursor, items) =
                scan_step(server.call(command, key, &[&at, b"COUNT", size.count().to_string().as_bytes()]).await?)?;
            for element in self.elements_in(items) {
                let (name, value) = element?;
                size.note(name.len() + value.len());
                elements.insert(name, value);
            }
        }
        Ok(elements)
    }

    /// Gives each name in the `items` of a reply with its value or score.
    pub(super) fn elements_in(self, items: Vec<Vec<u8>>) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>), Fault>> {
        let mut items = items.into_iter();
        std::iter::from_fn(move || {
            let name = items.next()?;
            let value = match self {
                Self::Hash => Ok(items.next().unwrap_or_default()),
                Self::Set => Ok(Vec::new()),
                Self::SortedSet => canonical_score(&items.next().unwrap_or_default()),
            };
            Some(value.map(|value| (name, value)))
        })
    }
}

/// How many elements to ask for in the next step of a read, by the size of those so far.
#[derive(Default)]
pub(super) struct StepSize {
    elements: usize,
    bytes: usize,
}

impl StepSize {
    pub(super) fn count(&self) -> usize {
        if self.elements == 0 { FIRST_STEP } else { (STEP.1 * self.elements / self.bytes.max(1)).clamp(1, STEP.0) }
    }

    pub(super) fn note(&mut self, bytes: usize) {
        (self.elements, self.bytes) = (self.elements + 1, self.bytes + bytes);
    }
}

/// Also removes the `members` that have expired since they were read.
pub(super) async fn read_element_expiries(
    server: &impl Server,
    key: &[u8],
    collection: Collection,
    members: &mut Elements,
) -> Result<BTreeMap<Vec<u8>, i64>, Fault> {
    let mut expiries = BTreeMap::new();
    for batch in batches(members.keys().map(|name| [&name[..]])) {
        let count = batch.len().to_string();
        let reply = match collection {
            Collection::Hash => {
                server.call("HPEXPIRETIME", key, &[&[b"FIELDS", count.as_bytes()], &batch[..]].concat()).await?
            }
            _ => server.call("ED.ZEXPIRES", key, &batch).await.map_err(explain_old_build)?,
        };
        let times = reply.as_array().filter(|times| times.len() == batch.len());
        for (name, time) in batch.into_iter().zip(times.context("a read of expiries got a malformed reply")?) {
            expiries.extend(Some((name.to_vec(), integer(time)?)).filter(|&(_, time)| time != -1));
        }
    }
    expiries.retain(|name, &mut time| time != -2 || members.remove(name).is_none());
    Ok(expiries)
}

/// Earlier builds lack `ED.ZEXPIRES`, or take no members after its key.
fn explain_old_build(fault: Fault) -> Fault {
    match fault {
        Fault::Skipped(why) if why.contains("unknown command") || why.contains("wrong number of arguments") => {
            Fault::Skipped("the source's build cannot show when members expire; upgrade it, or restore a backup".into())
        }
        fault => fault,
    }
}

/// Gathers the arguments of `elements` into commands that are not heavy, and so delay no other client.
pub(super) fn batches<'a, const N: usize>(
    elements: impl Iterator<Item = [&'a [u8]; N]>,
) -> impl Iterator<Item = Vec<&'a [u8]>> {
    let mut elements = elements.peekable();
    std::iter::from_fn(move || {
        let (mut args, mut bytes) = (Vec::new(), 0);
        while let Some(element) = elements.next_if(|element| {
            bytes += element.iter().map(|part| part.len()).sum::<usize>();
            args.is_empty() || (args.len() < N * BATCH.0 && bytes <= BATCH.1)
        }) {
            args.extend(element);
        }
        (!args.is_empty()).then_some(args)
    })
}

/// Servers print one score in different ways, and edkv stores -0 as 0.
fn canonical_score(text: &[u8]) -> Result<Vec<u8>, Fault> {
    let score: f64 = String::from_utf8_lossy(text).parse().context("a sorted set has a malformed score")?;
    Ok(format!("{:e}", score + 0.0).into_bytes())
}

pub(super) fn check_size(what: &str, bytes: usize, limit: usize) -> Result<(), Fault> {
    if bytes <= limit {
        return Ok(());
    }
    Err(Fault::Skipped(format!("{what} has {bytes} bytes, and edkv's limit is {limit}")))
}

/// The next cursor of a scan, unless the scan is over, and the items of one step.
pub(super) type ScanStep = (Option<Vec<u8>>, Vec<Vec<u8>>);

pub(super) fn scan_step(reply: Reply) -> Result<ScanStep, Fault> {
    let parse = || {
        let Reply::Array(parts) = reply else { return None };
        let [Reply::Bulk(cursor), items] = <[Reply; 2]>::try_from(parts).ok()? else { return None };
        Some(((cursor != b"0").then_some(cursor), strings(items)?))
    };
    Ok(parse().context("a scan got a malformed reply")?)
}

/// The items of an array of strings.
pub(super) fn strings(reply: Reply) -> Option<Vec<Vec<u8>>> {
    let Reply::Array(items) = reply else { return None };
    items.into_iter().map(|item| if let Reply::Bulk(bytes) = item { Some(bytes) } else { None }).collect()
}

pub(super) fn integer(reply: &Reply) -> Result<i64, Fault> {
    Ok(reply.as_int().with_context(|| format!("expected a number, and got {reply:?}"))?)
}

/// Converts the reply to `TIME` to Unix milliseconds.
pub(super) fn time_ms(reply: &Reply) -> anyhow::Result<i64> {
    let part = |at: usize| reply.as_array()?.get(at)?.as_str()?.parse::<i64>().ok();
    let (seconds, micros) = part(0).zip(part(1)).with_context(|| format!("TIME was answered with {reply:?}"))?;
    Ok(seconds * 1000 + micros / 1000)
}
