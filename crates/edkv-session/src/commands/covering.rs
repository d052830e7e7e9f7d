//! `SCAN` and `FLUSHALL`, which a Redis library sends to every master that it has heard of.
//!
//! That list may be stale, and a lead may move while the library goes from node to node. So `SCAN` covers
//! [every shard that the node may have led](Node::shards_covered), and sends [errands](edkv_core::errand) for those that
//! another node leads now. `FLUSHALL` may be meant for this node alone, so it empties only the shards that the node leads.
//! It fails if the sender's [list](super::lists) may be old.

use edkv_core::errand::unsettled_for;
use edkv_store::{CURSOR_BITS, POSITION_BITS};
use edkv_wire::ErrorReply;

use super::keyspace::{Found, cursor_and_options};
use super::pages::{self, Step, follow_leader};
use super::withheld::{conclude_on_shards, note_unsettled};
use super::{Progress, lists, replica, splits};
use crate::dispatch::route;
use crate::{Args, Audited, Call, Caller, Command, Flags, Node, Result, Stop, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let flushes = Flags::ADMIN | Flags::WRITE | Flags::NO_MULTI | Flags::SLOW;
    let rows = [
        Command::new("scan", -2, Flags::DATA | Flags::NO_MULTI | Flags::SLOW, scan),
        Command::new("flushall", -1, flushes, flush_all),
        Command::new("flushdb", -1, flushes, flush_all),
    ];
    rows.map(|row| row.family("keyspace")).into()
}

/// `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`
///
/// The cursor is the store's, whose high bits are a slot and so name the shard. The scan fails if this node's list of
/// shards changes, since a shard could then be missed. To tell, a hash of the list is mixed into the name of the shard's
/// order. It gets no bits of its own, because some libraries keep a cursor in a double.
fn scan<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (cursor, scan) = cursor_and_options(&args[1..])?;
    let mut sent = if let Some(Progress::Errand(sent)) = call.progress.take() { Some(sent) } else { None };
    let map = call.routing.listed_by.insert(call.node.slots()).clone();
    let shards = if call.is_on_replica() { replica::shards_to_scan(call)? } else { call.node.shards_covered(call.now) };
    let bytes: Vec<u8> = shards.iter().flat_map(|shard| shard.to_le_bytes()).collect();
    let digest = (u64::from(crc32fast::hash(&bytes)) << POSITION_BITS) % (1 << CURSOR_BITS);
    let changed = || bad_input("a shard has changed leaders during this scan; start it again on every node");
    let (first, mut within) = match cursor {
        0 => (0, 0),
        _ => place_of(call.node, &shards, cursor ^ digest).ok_or_else(changed)?,
    };
    let node = call.node;
    let cursor_at = |place: usize, within| {
        shards.get(place).map_or(0, |&shard| digest ^ if within == 0 { start_of(node, shard) } else { within })
    };
    if let Some(&shard) = shards.get(first).filter(|_| call.is_on_replica()) {
        let next = |within| cursor_at(first + usize::from(within == 0), within);
        let step = replica::scan_shard(call, args, (node.first_slot(shard), None), within, &scan, next);
        return step.map_err(|stop| replica::without_redirection(call, shard, stop));
    }
    let mut found = Found::for_reply_to(call, args);

    // One step may cover several small shards, so that scanning a few keys takes one call. Only the first may need an
    // errand, since a suspended step begins again.
    let (mut place, mut looked_at, mut work) = (first, 0, call.work());
    while let Some(&shard) = shards.get(place) {
        if place > first && node.other_leader(shard, call.now).is_some() {
            break;
        }
        let page = Step { shard, cursor: within, scan: &scan }.take(call, &mut sent, &mut work, |key| found.add(key));
        *call.progress = sent.take().map(Progress::Errand);
        let page = page?;
        if (within != 0 && !page.has_resumed) || pages::is_split(&map, shard, &page) {
            return Err(changed());
        }
        let Some(next) = page.next else { return conclude_on_shards(call, |call| Err(call.out_of_work())) };
        within = next;
        looked_at += page.size;
        place += usize::from(within == 0);
        if within != 0 || looked_at >= scan.step_size() || work.should_pause() {
            break;
        }
    }
    found.reply(call, Some(cursor_at(place, within)))
}

/// The cursor that stands for the beginning of `shard`. No step of a store's scan ends there.
fn start_of(node: &impl Node, shard: u32) -> u64 {
    u64::from(node.first_slot(shard)) << CURSOR_BITS
}

/// The place in `shards` of the shard that `cursor` is in, and the cursor for that shard's store.
fn place_of(node: &impl Node, shards: &[u32], cursor: u64) -> Option<(usize, u64)> {
    let shard = node.shard_of(u16::try_from(cursor >> CURSOR_BITS).ok().filter(|&slot| slot < edkv_wire::SLOTS)?);
    let place = shards.iter().position(|&it| it == shard)?;
    Some((place, if cursor == start_of(node, shard) { 0 } else { cursor }))
}

/// `FLUSHALL [ASYNC | SYNC | LOCAL]`, or `FLUSHDB`: a speculative write to each shard that this node leads. `LOCAL` says
/// that the sender means no more than that.
///
/// Every shard is checked first. Once one is emptied, the command can no longer be retried or reported as not applied.
fn flush_all<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let is_mode = |word: &[u8]| ["async", "sync", "local"].iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
    if args.len() > 2 || !args[1..].iter().all(|word| is_mode(word)) {
        return Err(bad_input("syntax error"));
    }
    if call.is_on_replica() {
        return Err(ErrorReply::Other("READONLY You can't write against a read only replica.".into()).into());
    }
    let led = splits::list_mastered(call);
    if args.get(1).is_some_and(|word| word.eq_ignore_ascii_case(b"local")) {
        lists::check_local_flush(call, &led)?;
    } else {
        lists::check_flush(call, &led)?;
    }
    led.iter().try_for_each(|&number| check_writable(call, number))?;
    for number in led {
        let mut shard = call
            .node
            .lock(number)
            .filter(|it| !splits::has_unlisted_child(call, it) && it.check_writer(call.routing.link).is_ok())
            .ok_or_else(|| partly_emptied(number))?;
        shard.clear(call.now).map_err(|_| partly_emptied(number))?;
        note_unsettled(call, unsettled_for(call.user.grant.actor(), &shard, call.now));
    }
    let outcome = conclude_on_shards(call, |call| call.ok());
    if let Err(Stop::Suspend(_)) = outcome {
        call.caller.audit(call.command_name(), Audited::Done);
    }
    outcome
}

fn check_writable<N: Node>(call: &mut Call<N>, number: u32) -> Result {
    let (slot, refusals) = (call.node.first_slot(number), call.routing.batch.refusals());
    let checked = splits::enter_listed(call, slot, true).and_then(|shard| {
        let writable = shard.writable(call.now).map(|()| shard.check_writer(call.routing.link));
        Ok(route::leave(call, shard, slot, writable)??)
    });
    checked.map_err(|stop| follow_leader(call, number, refusals, stop))
}

fn partly_emptied(shard: u32) -> Stop {
    ErrorReply::Unknown(format!("shard {shard} stopped taking writes; only some shards have been emptied").into())
        .into()
}
