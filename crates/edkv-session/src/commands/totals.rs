//! `KEYS` and `DBSIZE`, whose replies a Redis library adds up over the masters that it has heard of.
//!
//! Each node answers for the shards that it leads, unless [that could make the sum wrong](super::lists). `LOCAL` says that the
//! sender adds nothing up.
//!
//! `ED.KEYS` and `ED.DBSIZE` cover every shard. They need names of their own, since a library routes a command by its name.

use ed_raft::Time;
use edkv_core::errand::Page;
use edkv_store::{Scan, Work};
use edkv_wire::SlotMap;

use super::keyspace::{Found, KEYS_AT_ONCE, moved_away, options};
use super::pages::{self, SentErrand, Step};
use super::withheld::conclude_on_shards;
use super::{Progress, lists, replica};
use crate::{Args, Call, Command, Flags, Node, Result, Stop, Suspended, bad_input};

/// How many shards a command reads side by side, since each step on another node's takes a round trip.
const SHARDS_AT_ONCE: usize = 8;

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let reads = Flags::DATA | Flags::NO_MULTI;
    let rows = [
        Command::new("keys", -2, reads | Flags::SLOW, keys),
        Command::new("ed.keys", 2, reads | Flags::SLOW, keys),
        Command::new("dbsize", -1, reads, count_keys),
        Command::new("ed.dbsize", 1, reads, count_keys),
    ];
    rows.map(|row| row.family("keyspace")).into()
}

/// The progress of either command between its steps.
pub(crate) struct Total {
    /// The shards that remain. The last [few](SHARDS_AT_ONCE) are being read.
    parts: Vec<Part>,
    /// The map by which the shards were listed.
    map: SlotMap,
    is_local: bool,
    /// If the sender may add the reply to others: all the shards, and when the command began.
    summand: Option<(Vec<u32>, Time)>,
    found: Found,
    size: usize,
}

struct Part {
    shard: u32,
    cursor: u64,
    sent: Option<SentErrand>,
}

/// `KEYS pattern [LOCAL]`, or `ED.KEYS pattern`
fn keys<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let scan = options(&[b"match", args[1]])?;
    Total::resume(call, args, &args[2..])?.finish(call, Some(&scan))?.found.reply(call, None)
}

/// `DBSIZE [LOCAL]`, or `ED.DBSIZE`
fn count_keys<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let size = Total::resume(call, args, &args[1..])?.finish(call, None)?.size;
    conclude_on_shards(call, |call| call.write_long_reply(|out| out.int(size as i64)))
}

impl Total {
    pub(super) fn memory(&self) -> usize {
        self.found.memory()
    }

    fn resume<N: Node>(call: &mut Call<N>, args: Args, scope: Args) -> Result<Box<Self>> {
        if let Some(Progress::Total(total)) = call.progress.take() {
            return Ok(total);
        }
        replica::refuse_whole_node(call)?;
        let map = call.routing.listed_by.insert(call.node.slots()).clone();
        let (shards, is_local): (Vec<u32>, _) = match scope {
            [] if args[0][..3].eq_ignore_ascii_case(b"ed.") => (map.shards().collect(), false),
            [] => (call.node.shards_mastered(call.now), true),
            [word] if word.eq_ignore_ascii_case(b"local") => (call.node.shards_mastered(call.now), true),
            _ => return Err(bad_input("syntax error")),
        };
        let found = Found::for_reply_to(call, args);
        let summand = (is_local && scope.is_empty()).then(|| (shards.clone(), call.now.time));
        let parts = Vec::from_iter(shards.into_iter().map(|shard| Part { shard, cursor: 0, sent: None }));
        Ok(Box::new(Self { parts, map, is_local, summand, found, size: 0 }))
    }

    /// Takes a few steps, and suspends the command if more remain. Without a `scan`, the keys are only counted.
    fn finish<N: Node>(mut self: Box<Self>, call: &mut Call<N>, scan: Option<&Scan>) -> Result<Box<Self>> {
        match self.advance(call, scan) {
            Ok(()) => Ok(self),
            Err(stop @ Stop::Suspend(_)) => {
                *call.progress = Some(Progress::Total(self));
                Err(stop)
            }
            Err(error) => conclude_on_shards(call, |_| Err(error)).map(|()| self),
        }
    }

    fn advance<N: Node>(&mut self, call: &mut Call<N>, scan: Option<&Scan>) -> Result {
        let (mut next_try, mut work) = (Suspended::OnErrands, call.work());
        for place in (0..self.parts.len()).rev().take(SHARDS_AT_ONCE) {
            let page = match self.read(call, place, scan, &mut work) {
                Err(Stop::Suspend(Suspended::OnErrands)) if self.parts[place].sent.is_some() => continue,
                page => page?,
            };
            next_try = Suspended::Yielding;
            self.parts[place].cursor = if scan.is_some() { page.next.ok_or_else(|| call.out_of_work())? } else { 0 };
            if self.parts[place].cursor == 0 {
                self.size += page.size;
                self.parts.remove(place);
            }
            if work.should_pause() {
                break;
            }
        }
        if !self.parts.is_empty() && !self.found.has_overflowed() {
            return Err(Stop::Suspend(next_try));
        }
        // A lead may have moved during the command.
        self.summand.as_ref().map_or(Ok(()), |(led, began)| lists::check_total(call, led, *began))
    }

    fn read<N: Node>(
        &mut self,
        call: &mut Call<N>,
        place: usize,
        scan: Option<&Scan>,
        work: &mut Work,
    ) -> Result<Page> {
        let &mut Part { shard, cursor, ref mut sent } = &mut self.parts[place];
        let is_remote = call.node.other_leader(shard, call.now).is_some();
        if self.is_local && is_remote {
            return Err(moved_away(call, shard));
        }
        let scan = &match scan {
            Some(scan) => Scan { count: if is_remote { usize::MAX } else { KEYS_AT_ONCE }, ..*scan },
            // Any page tells the size of its shard, so this asks for the smallest.
            None => Scan { pattern: Some(b""), type_name: None, count: 1 },
        };
        let page = Step { shard, cursor, scan }.take(call, sent, work, |key| self.found.add(key))?;
        // Keys that were read in two epochs could repeat, or mix lost writes with later ones.
        if (cursor != 0 && !page.has_resumed) || pages::is_split(&self.map, shard, &page) {
            return Err(moved_away(call, shard));
        }
        Ok(page)
    }
}
