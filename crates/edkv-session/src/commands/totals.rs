//! `KEYS` and `DBSIZE`, whose replies a Redis library adds up over the masters that it has heard of.
//!
//! Each node answers for the shards that it leads, unless [that could make the sum wrong](super::lists). `LOCAL` says that the
//! sender adds nothing up.
//!
//! `ED.KEYS` and `ED.DBSIZE` cover every shard. They need names of their own, since a library routes a command by its name.

use ed_raft::Time;
use edkv_core::errand::Page;
use edkv_store::Scan;
use edkv_wire::SlotMap;

use super::keyspace::{Found, KEYS_AT_ONCE, moved_away, options};
use super::pages::{self, SentErrand, Step};
use super::withheld::conclude_on_shards;
use super::{Progress, lists, replica};
use crate::{Args, Call, Command, Flags, Node, Result, Stop, Suspended, bad_input};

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
    /// The shards that remain. The last is being read.
    shards: Vec<u32>,
    /// The map by which the shards were listed.
    map: SlotMap,
    is_local: bool,
    /// If the sender may add the reply to others: all the shards, and when the command began.
    summand: Option<(Vec<u32>, Time)>,
    cursor: u64,
    sent: Option<SentErrand>,
    found: Found,
    size: usize,
}

/// `KEYS pattern [LOCAL]`, or `ED.KEYS pattern`. Each try takes one step and yields, so the session runs the command again
/// until it is done.
fn keys<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let scan = Scan { count: KEYS_AT_ONCE, ..options(&[b"match", args[1]])? };
    let mut total = Total::resume(call, args, &args[2..])?;
    let Some(&shard) = total.shards.last().filter(|_| !total.found.has_overflowed()) else {
        return match total.check(call) {
            Ok(()) => total.found.reply(call, None),
            Err(stop) => total.stop(call, stop),
        };
    };
    let stop = total.list_more(call, shard, &scan).err().unwrap_or(Stop::Suspend(Suspended::Yielding));
    total.stop(call, stop)
}

/// `DBSIZE [LOCAL]`, or `ED.DBSIZE`
fn count_keys<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    // Any page tells the size of its shard, so this asks for the smallest.
    let scan = Scan { pattern: Some(b""), type_name: None, count: 1 };
    let mut total = Total::resume(call, args, &args[1..])?;
    while let Some(&shard) = total.shards.last() {
        match total.read(call, shard, &scan) {
            Ok(page) => total.size += page.size,
            Err(stop) => return total.stop(call, stop),
        }
        total.shards.pop();
    }
    if let Err(stop) = total.check(call) {
        return total.stop(call, stop);
    }
    conclude_on_shards(call, |call| call.write_long_reply(|out| out.int(total.size as i64)))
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
        Ok(Box::new(Self { shards, map, is_local, summand, cursor: 0, sent: None, found, size: 0 }))
    }

    /// Call after the last read, since a lead may have moved during the command.
    fn check<N: Node>(&self, call: &Call<N>) -> Result {
        self.summand.as_ref().map_or(Ok(()), |(led, began)| lists::check_total(call, led, *began))
    }

    fn stop<N: Node>(self: Box<Self>, call: &mut Call<N>, stop: Stop) -> Result {
        if !matches!(stop, Stop::Suspend(_)) {
            return conclude_on_shards(call, |_| Err(stop));
        }
        *call.progress = Some(Progress::Total(self));
        Err(stop)
    }

    fn read<N: Node>(&mut self, call: &mut Call<N>, shard: u32, scan: &Scan) -> Result<Page> {
        if self.is_local && call.node.other_leader(shard, call.now).is_some() {
            return Err(moved_away(call, shard));
        }
        let (step, mut work) = (Step { shard, cursor: self.cursor, scan }, call.work());
        let page = step.take(call, &mut self.sent, &mut work, |key| self.found.add(key))?;
        // Keys that were read in two epochs could repeat, or mix lost writes with later ones.
        if (self.cursor != 0 && !page.has_resumed) || pages::is_split(&self.map, shard, &page) {
            return Err(moved_away(call, shard));
        }
        Ok(page)
    }

    fn list_more<N: Node>(&mut self, call: &mut Call<N>, shard: u32, scan: &Scan) -> Result {
        self.cursor = self.read(call, shard, scan)?.next.ok_or_else(|| call.out_of_work())?;
        self.shards.pop_if(|_| self.cursor == 0);
        Ok(())
    }
}
