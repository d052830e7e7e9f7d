//! Checks the bound on speculation: how much one failure may erase, and (promise 5) what may be acknowledged without a
//! majority.

use hashbrown::HashMap;

use super::evidence::Write;
use super::suffix::Life;
use super::{Claim, Verdicts};
use crate::record::{Call, Nanos, Op, Record, WithoutMajority};

/// The store measures the window on its own clock, which may run slower than the record's by one part in this many.
const DRIFT: Nanos = 100;

/// Whether `later` was certainly applied more than the window's age after `time`.
fn beyond_window(record: &Record, time: Nanos, later: &Op) -> bool {
    later.sent.saturating_sub(time) > record.window_age + record.window_age / DRIFT
}

/// Checks that no failure erased more than the window's age. A lost write never committed, so while the write was
/// alive, the window was at least as old as the write. Once that age reached the bound, the shard should have accepted
/// no more writes.
pub(super) fn check_window(record: &Record, writes: &[Write], lives: &[Life], verdicts: &mut Verdicts) {
    // Find the write that was sent last: among the writes in effect by each point in time, and within each epoch.
    let mut by_effect: Vec<&Write> = writes.iter().collect();
    by_effect.sort_unstable_by_key(|write| write.in_effect());
    let mut last_sent_so_far: Vec<&Op> = Vec::with_capacity(writes.len());
    let mut last_sent_in_epoch: HashMap<u64, &Op> = HashMap::new();
    for write in &by_effect {
        last_sent_so_far.push(sent_last(write.op, last_sent_so_far.last().copied()));
        if let Some(epoch) = write.epoch() {
            last_sent_in_epoch.insert(epoch, sent_last(write.op, last_sent_in_epoch.get(&epoch).copied()));
        }
    }

    for (write, life) in writes.iter().zip(lives) {
        let Some(miss) = write.missed_by else { continue };
        verdicts.count(Claim::LossWithinWindow, 1);
        let while_alive = by_effect.partition_point(|other| other.in_effect() < life.until.min(miss.replied));
        let last = sent_last(write.op, last_sent_so_far[..while_alive].last().copied());
        let last = sent_last(last, write.epoch().map(|epoch| last_sent_in_epoch[&epoch]));
        if beyond_window(record, write.in_effect(), last) {
            let steps = [
                ("A write", write.op),
                ("More than the window's age later, with the first still alive, the shard took this", last),
                ("Yet the first had not committed, for this read missed it", miss),
            ];
            verdicts.refute(Claim::LossWithinWindow, &steps);
        }
    }
}

fn sent_last<'a>(op: &'a Op, other: Option<&'a Op>) -> &'a Op {
    other.filter(|other| other.sent > op.sent).unwrap_or(op)
}

/// Checks the calls that were both sent and answered while their client had no route to a majority.
pub(super) fn check_outages(record: &Record, ops: &[Op], verdicts: &mut Verdicts) {
    const CLAIM: Claim = Claim::NothingWithoutMajority;
    for fault in record.faults.iter().filter(|fault| fault.without_majority != WithoutMajority::Nobody) {
        let mut puts = Vec::new();
        for op in ops.iter().filter(|op| (fault.from..fault.until).contains(&op.sent)) {
            if !fault.without_majority.includes(op.caller) {
                continue;
            }
            verdicts.count(CLAIM, 1);
            match op.call {
                _ if !op.succeeded() || op.replied >= fault.until => {}
                Call::Sync(_) | Call::DurablePut(_) => verdicts.refute(CLAIM, &[("Confirmed with no majority", op)]),
                _ if op.written_key().is_some() => puts.push(op),
                _ => {}
            }
        }
        let first = puts.iter().min_by_key(|put| put.replied);
        let Some((first, last)) = first.zip(puts.iter().max_by_key(|put| put.sent)) else { continue };
        if beyond_window(record, first.replied, last) || puts.len() as u64 > record.window_entries {
            let steps =
                [("A write that no majority could commit", *first), ("Yet one beyond the window was taken", last)];
            verdicts.refute(CLAIM, &steps);
        }
    }
}
