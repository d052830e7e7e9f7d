//! Counting and listing the keys of slots, for the host's `CLUSTER` command.
//!
//! Like `KEYS`, these read a little under each lock, and yield in between. A command about one slot is redirected like a
//! command on a key. Valkey answers for a slot that it lacks as if the slot were empty, which after a failover is wrong.

use std::ops::RangeInclusive;

use edkv_core::replica::Shard;
use edkv_wire::SLOTS;

use super::Progress;
use super::keyspace::{Found, KEYS_AT_ONCE, moved_away, read_mastered, read_whole};
use super::withheld::conclude_on_shards;
use crate::{Args, Call, Node, Result, Stop, Suspended, bad_input};

/// How many slots are counted under one lock. Each takes a few microseconds at most.
const SLOTS_AT_ONCE: usize = 64;

/// The progress of [`count_keys_by_slot`].
pub(crate) struct Counted {
    shards: Vec<u32>,
    slots_left: RangeInclusive<u16>,
    counts: Vec<(u16, u64)>,
}

/// The progress of [`keys_in_slot`].
pub(crate) struct Listed {
    position: u64,
    /// Positions hold within one epoch only.
    epoch: Option<u64>,
    found: Found,
}

impl Counted {
    pub(super) fn memory(&self) -> usize {
        size_of_val(&*self.shards) + self.counts.capacity() * size_of::<(u16, u64)>()
    }

    /// Counts the next few slots of one shard. Returns whether that was the end.
    fn step<N: Node>(&mut self, call: &mut Call<N>) -> Result<bool> {
        let (node, last) = (call.node, *self.slots_left.end());
        if super::splits::is_list_outdated(call) {
            return Err(call.routing.dialect.not_now("a shard was split during this command").into());
        }
        let is_mastered = |slot: &u16| self.shards.binary_search(&node.shard_of(*slot)).is_ok();
        let Some(first) = self.slots_left.clone().find(is_mastered) else { return Ok(true) };
        let number = node.shard_of(first);
        let len = (first..=last).take(SLOTS_AT_ONCE).take_while(|&slot| node.shard_of(slot) == number).count();
        let slots = first..first + len as u16;
        let count = |shard: &mut Shard, now| shard.serving(now).map(|_| shard.store().count_by_slot(slots.clone()));
        let counts = read_mastered(call, number, count)?;
        self.slots_left = slots.end..=last;
        self.counts.extend(slots.zip(counts));
        Ok(self.slots_left.is_empty())
    }
}

impl Listed {
    pub(super) fn memory(&self) -> usize {
        self.found.memory()
    }

    /// Lists a few more keys, up to `limit` in all. Returns whether that was the end.
    fn step<N: Node>(&mut self, call: &mut Call<N>, slot: u16, limit: usize) -> Result<bool> {
        let (epoch, next) = read_whole(call, slot, |shard, now| {
            let epoch = shard.mark(now)?.epoch;
            let next = shard.store().keys_in_slot(slot, self.position, KEYS_AT_ONCE, |key| {
                if self.found.len() < limit {
                    self.found.add(key);
                }
            });
            Ok((epoch, next))
        })?;
        if *self.epoch.get_or_insert(epoch) != epoch {
            return Err(moved_away(call, call.node.shard_of(slot)));
        }
        self.position = next.unwrap_or_default();
        Ok(next.is_none() || self.found.len() == limit || self.found.has_overflowed())
    }
}

/// The number of keys in each of `slots` whose master this node is, in order. This may suspend the command, which must then
/// call it again. The command must end with [`conclude_on_shards`].
pub fn count_keys_by_slot<N: Node>(call: &mut Call<N>, slots: RangeInclusive<u16>) -> Result<Vec<(u16, u64)>> {
    super::replica::refuse_whole_node(call)?;
    let mut counted = match call.progress.take() {
        Some(Progress::Counted(counted)) => counted,
        _ => {
            let mut shards = super::splits::list_mastered(call);
            shards.sort_unstable();
            Box::new(Counted { shards, slots_left: slots, counts: Vec::new() })
        }
    };
    let Some(suspended) = pause_after(counted.step(call))? else { return Ok(counted.counts) };
    *call.progress = Some(Progress::Counted(counted));
    Err(Stop::Suspend(suspended))
}

/// `CLUSTER COUNTKEYSINSLOT slot`
pub fn count_keys_in_slot<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let slot = as_slot(integer(args[2])?).ok_or_else(|| bad_input("Invalid slot"))?;
    let count = |shard: &mut Shard, now| shard.serving(now).map(|_| shard.store().count_by_slot(slot..slot + 1)[0]);
    let count = read_whole(call, slot, count)?;
    conclude_on_shards(call, |call| call.write_long_reply(|out| out.int(count as i64)))
}

/// `CLUSTER GETKEYSINSLOT slot count`
pub fn keys_in_slot<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (Some(slot), Ok(limit)) = (as_slot(integer(args[2])?), usize::try_from(integer(args[3])?)) else {
        return Err(bad_input("Invalid slot or number of keys"));
    };
    let mut listed = match call.progress.take() {
        Some(Progress::Listed(listed)) => listed,
        _ => Box::new(Listed { position: 0, epoch: None, found: Found::for_reply_to(call, args) }),
    };
    let Some(suspended) = pause_after(listed.step(call, slot, limit))? else {
        return listed.found.reply(call, None);
    };
    *call.progress = Some(Progress::Listed(listed));
    Err(Stop::Suspend(suspended))
}

/// How a command waits for its next step, unless the last step `has_ended` it.
fn pause_after(has_ended: Result<bool>) -> Result<Option<Suspended>> {
    match has_ended {
        Ok(has_ended) => Ok((!has_ended).then_some(Suspended::Yielding)),
        Err(Stop::Suspend(suspended)) => Ok(Some(suspended)),
        Err(error) => Err(error),
    }
}

fn integer(word: &[u8]) -> Result<i64> {
    let parsed = str::from_utf8(word).ok().and_then(|word| word.parse().ok());
    parsed.ok_or_else(|| bad_input("value is not an integer or out of range"))
}

fn as_slot(number: i64) -> Option<u16> {
    u16::try_from(number).ok().filter(|&slot| slot < SLOTS)
}
