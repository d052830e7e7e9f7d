//! `ED.SCAN` and `RANDOMKEY`, and what the commands on whole shards have in common. `SCAN` and `FLUSHALL` are in
//! `covering.rs`, and `KEYS` and `DBSIZE` in `totals.rs`.
//!
//! If one of a command's shards cannot serve, the reply is an error and never a partial result. Each access to a shard
//! checks its lease, and reads a bounded number of keys.

use ed_raft::Refusal;
use edkv_core::errand::unsettled_for_read;
use edkv_core::replica::{Now, Shard};
use edkv_store::Scan;
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, is_feed_name, slot};

use super::splits::{self, Extent};
use super::withheld::{conclude_on_shards, note_unsettled};
use super::{before_finalizing, feed, replica};
use crate::acl::KeyFilter;
use crate::dispatch::{Keys, route};
use crate::{Args, Call, Command, Flags, Node, Result, Stop, bad_input, number};

/// How many keys `KEYS` reads before it releases the shard lock and yields to other clients.
pub(super) const KEYS_AT_ONCE: usize = 100;

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let reads = Flags::DATA | Flags::NO_MULTI;
    let rows = [
        Command::new("ed.scan", -3, reads | Flags::SLOW, scan_shard).keys(Keys::First),
        Command::new("randomkey", 1, reads | Flags::SLOW, random_key),
    ];
    rows.map(|row| row.family("keyspace")).into()
}

/// The keys that a scan has found, already encoded as the elements of a reply.
pub(super) struct Found {
    count: usize,
    keys: Writer,
    filter: KeyFilter,
}

impl Found {
    /// Starts an empty list, whose memory is charged to the connection. It takes only the keys that the user may read.
    pub(super) fn for_reply_to<N: Node>(call: &mut Call<N>, args: Args) -> Self {
        Self { count: 0, keys: call.out().sibling(), filter: KeyFilter::new(call, args) }
    }

    pub(super) fn add(&mut self, key: &[u8]) {
        if self.filter.shows(key) {
            self.count += 1;
            self.keys.bulk(key);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn memory(&self) -> usize {
        self.keys.memory()
    }

    pub(super) fn has_overflowed(&self) -> bool {
        self.keys.overflow().is_some()
    }

    /// Writes the reply of `KEYS`, or with a `cursor` that of `SCAN`.
    pub(super) fn reply<N: Node>(&self, call: &mut Call<N>, cursor: Option<u64>) -> Result {
        conclude_on_shards(call, |call| self.write(cursor, call.out()))
    }

    fn write(&self, cursor: Option<u64>, out: &mut Writer) -> Result {
        let start = out.len();
        if let Some(cursor) = cursor {
            out.array(2);
            out.bulk(cursor.to_string());
        }
        out.array(self.count);
        out.append(&self.keys);
        let Some(overflow) = out.overflow() else { return Ok(()) };
        out.truncate(start);
        Err(ErrorReply::Other(format!("{overflow}; use SCAN, with a smaller COUNT").into()).into())
    }
}

/// `ED.SCAN key cursor [SLOTS first-last] [SCAN's options] [FEED prefix ...]`: one step of a scan of the shard of `key`.
/// Redirected like any keyed command. `FEED` leaves only the keys that a read of the feed with the same prefixes follows.
fn scan_shard<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (mut slots, mut prefixes, mut others) = (None, Vec::new(), vec![args[2]]);
    for option in args[3..].chunks(2) {
        match option {
            [name, range] if name.eq_ignore_ascii_case(b"slots") => slots = Some(*range),
            [name, prefix] if name.eq_ignore_ascii_case(b"feed") && !call.is_on_replica() => prefixes.push(*prefix),
            _ => others.extend(option),
        }
    }
    let extent = Extent::parse(args[1], slots)?;
    let ((cursor, scan), wanted) = (cursor_and_options(&others)?, feed::parse_prefixes(&prefixes)?);
    if call.is_on_replica() {
        call.routing.listed_by = None;
        return replica::scan_shard(call, args, (slot(args[1]), Some(extent)), cursor, &scan, |next| next);
    }
    let (mut found, mut work) = (Found::for_reply_to(call, args), call.work());
    let step = |shard: &mut Shard, now| {
        let follows_kept_keys = !prefixes.is_empty() && wanted.is_all();
        let shown = if follows_kept_keys { shard.store().feed().keys().prefixes.clone() } else { wanted };
        let add = |key: &[u8]| {
            if shown.has(key) {
                found.add(key);
            }
        };
        shard.scan(now, cursor, &scan, &mut work, add)
    };
    let slot = slot(args[1]);
    let mut shard = route::enter(call, slot, false)?;
    if shard.is_serving(call.now) {
        splits::check_cursor(&shard, cursor)?;
        if is_feed_name(args[1]) {
            feed::check_scan(&shard, call.now, args[1])?;
        } else if cursor == 0 && slots.is_none() && !prefixes.is_empty() {
            before_finalizing::check_scan_for_feed(call, &mut shard, slot)?;
        }
        extent.check(call, &shard)?;
    }
    let (next, _) = read_whole_on(call, shard, slot, step)?;
    let Ok(next) = next else { return conclude_on_shards(call, |call| Err(call.out_of_work())) };
    found.reply(call, Some(next))
}

/// Like [`route::read`], for a read of all the shard's keys. The command must end with [`conclude_on_shards`].
pub(super) fn read_whole<N: Node, T>(
    call: &mut Call<N>,
    slot: u16,
    read: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
) -> Result<T> {
    let shard = route::enter(call, slot, false)?;
    read_whole_on(call, shard, slot, read)
}

fn read_whole_on<N: Node, T>(
    call: &mut Call<N>,
    shard: N::Locked<'_>,
    slot: u16,
    read: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
) -> Result<T> {
    let grant = call.user.grant.clone();
    let mut user = grant.actor();
    // A replica may have redirected this scan.
    user.is_durable |= call.routing.is_readonly;
    let read = |shard: &mut Shard, now| Ok((unsettled_for_read(user, shard, now)?, read(shard, now)?));
    let (unsettled, answer) = route::read_on(call, shard, slot, read)?;
    note_unsettled(call, unsettled);
    Ok(answer)
}

/// `RANDOMKEY`: a key of the first shard that has any, in a random order. The user may read every key.
fn random_key<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    replica::refuse_whole_node(call)?;
    let mut random = fastrand::Rng::with_seed(call.node.scripts().next_seed());
    let (mut shards, mut key) = (splits::list_mastered(call), None);
    while key.is_none() && !shards.is_empty() {
        key = read_mastered(call, shards.swap_remove(random.usize(..shards.len())), Shard::random_key)?;
    }
    let write = |out: &mut Writer| if let Some(key) = &key { out.bulk(key) } else { out.nil() };
    conclude_on_shards(call, |call| call.write_long_reply(write))
}

pub(super) fn read_mastered<N: Node, T>(
    call: &mut Call<N>,
    shard: u32,
    read: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
) -> Result<T> {
    // `MOVED` would send the whole command to another node.
    let slot = call.node.first_slot(shard);
    splits::enter_listed(call, slot, false).and_then(|locked| read_whole_on(call, locked, slot, read)).map_err(|stop| {
        match stop {
            Stop::Error(error) if matches!(*error, ErrorReply::Moved { .. }) => moved_away(call, shard),
            stop => stop,
        }
    })
}

pub(super) fn moved_away<N: Node>(call: &Call<N>, shard: u32) -> Stop {
    call.routing.dialect.not_now(format!("shard {shard} changed leaders during this command")).into()
}

pub(super) fn cursor_and_options<'a>(args: Args<'a>) -> Result<(u64, Scan<'a>)> {
    let cursor = number(args[0]).map_err(|_| bad_input("invalid cursor"))?;
    Ok((cursor, options(&args[1..])?))
}

pub(super) fn options<'a>(words: &[&'a [u8]]) -> Result<Scan<'a>> {
    Scan::parse(words).map_err(|reply| ErrorReply::parse(reply.as_bytes()).into())
}
