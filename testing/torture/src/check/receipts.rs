//! Checks that the store's receipts, fates and `LOST` errors agree with each other and with the reads.

use hashbrown::HashMap;

use super::evidence::{Evidence, Write};
use super::{Claim, Verdicts};
use crate::record::{Call, LogPosition, Op, Outcome};

/// Checks that no two epochs serve at once, and that the log's order matches the order in real time.
pub(super) fn check_order(ops: &[Op], verdicts: &mut Verdicts) {
    let answered = || ops.iter().filter_map(|op| Some((op, op.log_position()?)));
    let epochs = answered().map(|(op, log_position)| (op, log_position.epoch));
    if let Some((earlier, later)) = find_regress(epochs.collect(), |earlier, later| later < earlier) {
        let steps = [("One epoch answered", earlier), ("And afterwards an older epoch did", later)];
        verdicts.refute(Claim::OneHistory, &steps);
    }
    let writes = answered().filter(|(op, _)| op.written_key().is_some());
    if let Some((earlier, later)) = find_regress(writes.collect(), |earlier, later| later <= earlier) {
        let steps = [("A write", earlier), ("A later write, which its receipt does not place later", later)];
        verdicts.refute(Claim::OneHistory, &steps);
    }
}

/// Finds an operation whose rank `regresses` from the rank of an operation that ended before it began.
fn find_regress<R: Ord + Copy>(mut ranked: Vec<(&Op, R)>, regresses: fn(R, R) -> bool) -> Option<(&Op, &Op)> {
    let mut by_reply = ranked.clone();
    by_reply.sort_unstable_by_key(|(op, _)| op.replied);
    let mut by_reply = by_reply.into_iter().peekable();
    ranked.sort_unstable_by_key(|(op, _)| op.sent);

    let mut highest: Option<(&Op, R)> = None;
    ranked.into_iter().find_map(|(op, rank)| {
        while let Some((ended, ended_rank)) = by_reply.next_if(|(ended, _)| ended.replied < op.sent) {
            highest = highest.filter(|&(_, highest)| highest >= ended_rank).or(Some((ended, ended_rank)));
        }
        let (earlier, earlier_rank) = highest?;
        regresses(earlier_rank, rank).then_some((earlier, op))
    })
}

/// For each epoch that a `LOST` named: the first such answer, and the last surviving index that the answer gave.
type Cuts<'a> = HashMap<u64, (&'a Op, u64)>;

pub(super) fn check_fates(ops: &[Op], evidence: &Evidence, verdicts: &mut Verdicts) {
    let cuts = announced_cuts(ops, verdicts);
    check_answered_fates(ops, evidence, &cuts, verdicts);
    check_cuts(evidence, &cuts, verdicts);
}

/// The answer that reported where `write`'s epoch was cut, and whether the write survived according to that answer.
fn cut_of<'a>(write: &Write, cuts: &Cuts<'a>) -> Option<(&'a Op, bool)> {
    let log_position = write.op.log_position()?;
    cuts.get(&log_position.epoch).map(|&(cut, last)| (cut, log_position.index <= last))
}

/// Each answer to `ED.FATE` must agree with the reads, and with the reported cut of the put's epoch.
fn check_answered_fates(ops: &[Op], evidence: &Evidence, cuts: &Cuts, verdicts: &mut Verdicts) {
    for op in ops {
        if let (Call::Sync(_) | Call::Fate(_), Outcome::Rejected) = (op.call, op.outcome) {
            verdicts.refute(Claim::FatesAreTrue, &[("The store disowned a receipt that it had issued", op)]);
        }
        let Call::Fate(put) = op.call else { continue };
        let Some(write) = evidence.write(put) else { continue };
        let cut = cut_of(write, cuts);
        let objection = match op.outcome {
            Outcome::Done(..) => write.missed_by.or(cut.filter(|&(_, survived)| !survived).map(|(cut, _)| cut)),
            Outcome::Lost(_) if write.last_observation.sent > op.replied => Some(write.last_observation),
            Outcome::Lost(_) => cut.map_or(Some(op), |(cut, survived)| survived.then_some(cut)),
            _ => continue,
        };
        verdicts.count(Claim::FatesAreTrue, 1);
        if let Some(objection) = objection {
            let steps = [("A put", write.op), ("The verdict on it", op), ("This says otherwise", objection)];
            verdicts.refute(Claim::FatesAreTrue, &steps);
        }
    }
}

/// A reported cut decides the fate of every write of its epoch, so check each write against the reads.
fn check_cuts(evidence: &Evidence, cuts: &Cuts, verdicts: &mut Verdicts) {
    for write in &evidence.writes {
        let Some((cut, survived)) = cut_of(write, cuts) else { continue };
        let seen_since = Some(write.last_observation).filter(|observation| observation.sent > cut.replied);
        if let Some(read) = if survived { write.missed_by } else { seen_since } {
            let steps = [("A write", write.op), ("Where its epoch was cut", cut), ("This read says otherwise", read)];
            verdicts.refute(Claim::FatesAreTrue, &steps);
        }
    }
}

/// Collects the reported cuts. All answers about one epoch must give the same index.
fn announced_cuts<'a>(ops: &'a [Op], verdicts: &mut Verdicts) -> Cuts<'a> {
    let mut cuts = HashMap::new();
    for op in ops {
        let Outcome::Lost(LogPosition { epoch, index }) = op.outcome else { continue };
        let (first, last) = cuts.entry(epoch).or_insert((op, index));
        if *last != index {
            verdicts.refute(Claim::FatesAreTrue, &[("An epoch's cut", first), ("The same cut, elsewhere", op)]);
        } else if op.replied < first.replied {
            *first = op;
        }
    }
    cuts
}
