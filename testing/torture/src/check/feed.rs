//! Checks what the consumer of a shard's change feed saw against the other clients' operations.
//!
//! Every write of the load is a log entry of its own, so an index identifies a change.

use hashbrown::{HashMap, HashSet};

use super::evidence::Evidence;
use super::{Claim, Verdicts};
use crate::record::{Call, Caller, Found, Key, LogPosition, Op, Outcome};

/// One change, and the operation that records its arrival.
struct Change<'a> {
    op: &'a Op,
    key: Key,
    found: Found,
    index: u64,
}

pub(super) fn check<'a>(ops: &[Op], feed: &'a [Op], evidence: &Evidence, verdicts: &mut Verdicts) {
    let change = |op: &'a Op| match *op {
        Op { call: Call::Change(key), outcome: Outcome::Done(found, Some(LogPosition { index, .. })), .. } => {
            Some(Change { op, key, found, index })
        }
        _ => None,
    };
    let changes: Vec<Change> = feed.iter().filter_map(change).collect();
    check_nothing_lost(ops, &changes, evidence, verdicts);
    for pair in changes.windows(2).filter(|pair| pair[1].index <= pair[0].index) {
        let steps = [("The feed showed this change", pair[0].op), ("And then one that is no later", pair[1].op)];
        verdicts.refute(Claim::FeedIsComplete, &steps);
    }
    if let Some(stale) = feed.iter().find(|op| op.call == Call::Stale) {
        return verdicts.refute(Claim::FeedIsComplete, &[("The consumer could not go on from its last id", stale)]);
    }
    check_no_gap(ops, &changes, evidence, verdicts);
    check_copy(ops, &changes, verdicts);
}

/// The consumer records no change of a collection.
fn of_strings(ops: &[Op]) -> impl Iterator<Item = &Op> {
    ops.iter().filter(|op| op.collection().is_none())
}

/// A put is lost if a read missed it, or if any `LOST` error names a cut before it.
fn check_nothing_lost(ops: &[Op], changes: &[Change], evidence: &Evidence, verdicts: &mut Verdicts) {
    let cut_in =
        |op| if let &Op { outcome: Outcome::Lost(cut), .. } = op { Some((cut.epoch, (cut.index, op))) } else { None };
    let cuts: HashMap<u64, (u64, &Op)> = ops.iter().filter_map(cut_in).collect();
    verdicts.count(Claim::FeedIsDurable, changes.len());
    for change in changes.iter().filter(|change| change.found != Found::Absent) {
        let put = if let Found::Value(put) = change.found { evidence.op(put) } else { None };
        let Some(put) = put.filter(|put| put.written_key() == Some(change.key)) else {
            verdicts
                .refute(Claim::FeedIsDurable, &[("The feed showed a value that nobody put at that key", change.op)]);
            continue;
        };
        let cut = put.log_position().and_then(|at| cuts.get(&at.epoch).filter(|(last, _)| at.index > *last));
        if let Some(proof) = evidence.write(put.id).and_then(|write| write.missed_by).or(cut.map(|&(_, op)| op)) {
            let steps = [("A put", put), ("It was lost", proof), ("Yet the feed showed it", change.op)];
            verdicts.refute(Claim::FeedIsDurable, &steps);
        }
        if put.log_position().is_some_and(|at| at.index != change.index) {
            verdicts
                .refute(Claim::FeedIsComplete, &[("A put", put), ("The feed showed it at another index", change.op)]);
        }
    }
}

/// If the feed showed a put, it showed every earlier write of the same epoch, even one that was soon overwritten.
fn check_no_gap(ops: &[Op], changes: &[Change], evidence: &Evidence, verdicts: &mut Verdicts) {
    let shown: HashSet<(u64, Key)> = changes.iter().map(|change| (change.index, change.key)).collect();
    let epoch_of = |change: &Change| match change.found {
        Found::Value(put) => Some(evidence.op(put)?.log_position()?.epoch),
        _ => None,
    };
    let last: HashMap<u64, &Change> = changes.iter().filter_map(|change| Some((epoch_of(change)?, change))).collect();
    for (write, key, at) in of_strings(ops).filter_map(|op| Some((op, op.written_key()?, op.log_position()?))) {
        if let Some(later) =
            last.get(&at.epoch).filter(|later| later.index > at.index && !shown.contains(&(at.index, key)))
        {
            let steps = [("The feed left out this write", write), ("Yet it showed a later one of its epoch", later.op)];
            verdicts.refute(Claim::FeedIsComplete, &steps);
        }
    }
}

/// Each read of the read-back found what the copy held at the index of the read's receipt.
fn check_copy(ops: &[Op], changes: &[Change], verdicts: &mut Verdicts) {
    let read_back = of_strings(ops).filter(|op| op.caller == Caller::ReadBack);
    let mut reads: Vec<_> = read_back.filter_map(|op| Some((op.log_position()?.index, op.reading()?, op))).collect();
    reads.sort_unstable_by_key(|&(index, ..)| index);
    verdicts.count(Claim::FeedIsComplete, reads.len());
    let (mut copy, mut changes) = (HashMap::new(), changes.iter().peekable());
    for (index, (key, found), read) in reads {
        while let Some(change) = changes.next_if(|change| change.index <= index) {
            copy.insert(change.key, change);
        }
        match copy.get(&key) {
            Some(change) if change.found != found => verdicts.refute(
                Claim::FeedIsComplete,
                &[("The last change of a key in the feed", change.op), ("Yet the shard holds something else", read)],
            ),
            None if found != Found::Absent => {
                verdicts.refute(Claim::FeedIsComplete, &[("The feed has no change of a key that exists", read)])
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn op(id: u32, caller: Caller, call: Call, found: Found, (epoch, index): (u64, u64)) -> Op {
        let (sent, outcome) = (u64::from(id) * 10, Outcome::Done(found, Some(LogPosition { epoch, index })));
        Op { id, caller, sent, replied: sent + 5, call, outcome }
    }

    /// Puts 1 and 2 of a driver survive, put 3 of a trip is lost, and put 4 of a trip is in the next epoch.
    fn broken_by(shown: &[(u32, u64)]) -> Vec<Claim> {
        let key = |put| if put <= 2 { Key::Driver(0) } else { Key::Trip(put) };
        let put = |id, at| op(id, Caller::Tracker(0), Call::Put(key(id)), Found::NotRead, at);
        let read = |id, put, found| op(id, Caller::ReadBack, Call::Get(key(put)), found, (2, 5));
        let puts = [put(1, (1, 1)), put(2, (1, 2)), put(3, (1, 3)), put(4, (2, 5))];
        let reads = [read(5, 2, Found::Value(2)), read(6, 3, Found::Absent), read(7, 4, Found::Value(4))];
        let change = |&(put, index)| op(9, Caller::Consumer, Call::Change(key(put)), Found::Value(put), (0, index));
        let (ops, feed, mut verdicts) =
            ([&puts[..], &reads].concat(), Vec::from_iter(shown.iter().map(change)), Verdicts::default());
        let evidence = Evidence::gather(&ops, 50, &mut verdicts);
        check(&ops, &feed, &evidence, &mut verdicts);
        verdicts.broken()
    }

    #[test]
    fn a_feed_must_show_each_surviving_put_once_and_no_other() {
        assert_eq!(broken_by(&[(1, 1), (2, 2), (4, 5)]), []);
        assert_eq!(broken_by(&[(1, 1), (2, 2), (3, 3), (4, 5)]), [Claim::FeedIsDurable, Claim::FeedIsComplete]);
        let (gap, end, twice, moved) =
            ([(2, 2), (4, 5)], [(1, 1), (2, 2)], [(1, 1), (2, 2), (2, 2), (4, 5)], [(1, 1), (2, 2), (4, 4)]);
        for shown in [&gap[..], &end, &twice, &moved] {
            assert_eq!(broken_by(shown), [Claim::FeedIsComplete], "{shown:?}");
        }
    }
}
