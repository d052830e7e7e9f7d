//! Checks promises 1 and 4, and billing's requirement: no successful sync covers a write that was lost, before or after
//! the sync.
//!
//! A sync starts from an earlier operation. The sync covers every client's writes that were alive at or after that
//! operation, and that had taken effect before the sync was sent. As in [`super::suffix`], a write is known to be alive
//! from an observation, or from receipts showing that the write's epoch is no earlier than the starting operation's.

use super::evidence::{Evidence, Write};
use super::{Claim, Verdicts};
use crate::record::{Call, Caller, Nanos, Op};

/// A successful sync.
#[derive(Clone, Copy)]
struct Sync<'a> {
    op: &'a Op,
    /// The operation that the sync starts from, or `None` for the start of the shard's history.
    start: Option<&'a Op>,
}

impl Sync<'_> {
    fn start_time(&self) -> Nanos {
        self.start.map_or(0, |start| start.replied)
    }

    fn start_epoch(&self) -> u64 {
        self.start.map_or(0, |start| start.log_position().map_or(u64::MAX, |log_position| log_position.epoch))
    }

    fn starts_before(&self, write: &Write) -> bool {
        self.start_time() < write.last_observation.sent
            || write.epoch().is_some_and(|epoch| self.start_epoch() <= epoch)
    }

    fn refute(&self, claim: Claim, write: &Write, miss: &Op, verdicts: &mut Verdicts) {
        let mut steps =
            vec![("A write", write.op), ("It had taken effect by the end of this", write.first_observation)];
        steps.extend(self.start.map(|start| ("The sync's starting point", start)));
        steps.extend([("A sync that covers the write succeeded", self.op), ("Yet this read missed the write", miss)]);
        verdicts.refute(claim, &steps);
    }

    /// The promise that this sync broke, if the sync covers a write that `miss` missed.
    fn promise(&self, miss: &Op) -> Claim {
        if miss.replied < self.op.replied { Claim::OneHistory } else { Claim::SyncedSurvives }
    }
}

pub(super) fn check(ops: &[Op], evidence: &Evidence, verdicts: &mut Verdicts) {
    let mut syncs = Vec::new();
    for op in ops.iter().filter(|op| op.succeeded()) {
        match op.call {
            Call::Sync(None) => syncs.push(Sync { op, start: None }),
            Call::Sync(Some(start)) => syncs.extend(evidence.op(start).map(|start| Sync { op, start: Some(start) })),
            Call::DurablePut(_) => check_durable_put(op, evidence, verdicts),
            Call::Durably(get) => check_own_start(&Sync { op, start: evidence.op(get) }, evidence, verdicts),
            _ => {}
        }
    }
    verdicts.count(Claim::SyncedSurvives, syncs.len());
    syncs.iter().for_each(|sync| check_own_start(sync, evidence, verdicts));

    // Of the syncs sent after a write took effect, only those with the earliest start need to be checked.
    syncs.sort_unstable_by_key(|sync| sync.op.sent);
    let earliest = [earliest_from_each(&syncs, Sync::start_time), earliest_from_each(&syncs, Sync::start_epoch)];
    for (write, miss) in evidence.lost() {
        let first_after = syncs.partition_point(|sync| sync.op.sent <= write.in_effect());
        let mut candidates = earliest.iter().filter_map(|earliest| earliest.get(first_after));
        if let Some(sync) = candidates.find(|sync| sync.starts_before(write)) {
            sync.refute(sync.promise(miss), write, miss, verdicts);
        }
    }
}

/// For each index, the sync with the least `start` among the syncs at or after that index.
fn earliest_from_each<'a>(syncs: &[Sync<'a>], start: impl Fn(&Sync<'a>) -> u64) -> Vec<Sync<'a>> {
    let mut earliest = syncs.to_vec();
    for position in (1..earliest.len()).rev() {
        if start(&earliest[position]) < start(&earliest[position - 1]) {
            earliest[position - 1] = earliest[position];
        }
    }
    earliest
}

/// Checks that a sync covers the value that its starting operation wrote or read, which is what billing relies on.
/// `durably` covers that value and nothing else.
fn check_own_start(sync: &Sync, evidence: &Evidence, verdicts: &mut Verdicts) {
    let Some(write) = sync.start.and_then(|start| evidence.observed_by(start)) else { return };
    let is_charge = matches!(sync.op.caller, Caller::Billing(_));
    verdicts.count(Claim::NoChargeForVanished, usize::from(is_charge));
    let Some(miss) = write.missed_by else { return };
    sync.refute(sync.promise(miss), write, miss, verdicts);
    if is_charge {
        sync.refute(Claim::NoChargeForVanished, write, miss, verdicts);
    }
}

fn check_durable_put(put: &Op, evidence: &Evidence, verdicts: &mut Verdicts) {
    verdicts.count(Claim::SyncedSurvives, 1);
    if let Some(miss) = evidence.write(put.id).and_then(|write| write.missed_by) {
        verdicts.refute(
            Claim::SyncedSurvives,
            &[("A put was confirmed as durable", put), ("Yet this read missed it", miss)],
        );
    }
}
