//! What scenarios expect beyond the promises: that their faults do lose writes, or that the faults do no harm.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use crate::record::{Call, Caller, Found, Key, Nanos, Op, OpId, Outcome};
use crate::report::{Line, Report};

/// Expects some losses. A run that lost nothing would keep every promise about losses without testing any.
pub(super) fn writes_are_lost(report: &Report) -> Line {
    let (writes, errors) = (report.findings.lost_writes(), report.lost_errors());
    Line::new(
        "Puts are lost, and LOST is returned",
        writes > 0 && errors > 0,
        format!("{writes} writes, {errors} answers"),
    )
}

pub(super) fn nothing_is_lost(report: &Report) -> Line {
    let (writes, errors) = (report.findings.lost_writes(), report.lost_errors());
    Line::new("Nothing is lost", writes == 0 && errors == 0, format!("{writes} writes, {errors} answers of LOST"))
}

/// Pinned clients' syncs are not counted, because a pinned client does not follow the leader.
pub(super) fn no_sync_fails(report: &Report) -> Line {
    let is_sync = |op: &Op| matches!(op.call, Call::Sync(_)) && !matches!(op.caller, Caller::Pinned(_));
    none_of(report, "No sync fails", is_sync, |op| !op.succeeded())
}

pub(super) fn no_backpressure(span: Range<Nanos>) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let within = |op: &Op| is_put(op) && span.contains(&op.sent) && span.contains(&op.replied);
        let held_back = |op: &Op| match op.caller {
            Caller::Pinned(_) => op.outcome == Outcome::Backpressure,
            _ => !op.succeeded(),
        };
        none_of(report, "One slow follower causes no backpressure", within, held_back)
    }
}

/// Expects every call made within `span` to succeed. Unless `has_memory`, a put may be rejected instead. Pinned clients
/// are not counted, because they do not wait for room in the window.
pub(super) fn all_are_served(
    claim: &'static str,
    span: Range<Nanos>,
    has_memory: bool,
) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let within = |op: &Op| !matches!(op.caller, Caller::Pinned(_)) && span.contains(&op.sent);
        let is_put = |op: &Op| matches!(op.call, Call::Put(_) | Call::DurablePut(_));
        let is_excused = |op: &Op| !has_memory && is_put(op) && op.outcome == Outcome::Rejected;
        none_of(report, claim, within, |op| !op.succeeded() && !is_excused(op))
    }
}

pub(super) fn backpressure(span: Range<Nanos>) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let refused = report.count(|op| span.contains(&op.sent) && op.outcome == Outcome::Backpressure);
        Line::new(
            "A slow majority causes backpressure",
            refused > 0,
            format!("{refused} writes refused for the window"),
        )
    }
}

pub(super) fn only_puts_are_refused(span: Range<Nanos>) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let count = |wanted: fn(&Op) -> bool| report.count(|op| span.contains(&op.sent) && wanted(op));
        let puts = count(|op| is_put(op) && op.outcome == Outcome::Rejected);
        let others =
            count(|op| !matches!(op.call, Call::Put(_) | Call::DurablePut(_)) && op.outcome == Outcome::Rejected);
        let served = [
            count(|op| matches!(op.call, Call::Get(_)) && op.succeeded()),
            count(|op| matches!(op.call, Call::Delete(_)) && op.succeeded()),
            count(|op| matches!(op.call, Call::Sync(_)) && op.succeeded()),
        ];
        Line::new(
            "A full disk refuses puts, and serves gets, deletes and syncs",
            puts > 0 && others == 0 && !served.contains(&0),
            format!("{puts} puts and {others} other calls refused; served {served:?}"),
        )
    }
}

pub(super) fn nothing_is_refused(span: Range<Nanos>) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let count = |wanted: fn(&Op) -> bool| report.count(|op| span.contains(&op.sent) && wanted(op));
        let refused = count(|op| op.outcome == Outcome::Rejected);
        let served = [
            count(|op| is_put(op) && op.succeeded()),
            count(|op| matches!(op.call, Call::Get(_)) && op.succeeded()),
            count(|op| matches!(op.call, Call::Delete(_)) && op.succeeded()),
            count(|op| matches!(op.call, Call::Sync(_)) && op.succeeded()),
        ];
        Line::new(
            "With one full disk, puts, gets, deletes and syncs are served",
            refused == 0 && !served.contains(&0),
            format!("{refused} calls refused; served {served:?}"),
        )
    }
}

pub(super) fn puts_are_taken(span: Range<Nanos>) -> impl FnOnce(&Report) -> Line {
    move |report| {
        let taken = report.count(|op| span.contains(&op.sent) && is_put(op) && op.succeeded());
        Line::new("Puts are taken again once there is room", taken > 0, format!("{taken} puts"))
    }
}

/// Expects the case that sync exists for: billing read a trip, a failover erased the trip, and only then was the sync
/// sent.
pub(super) fn a_charge_is_stopped(report: &Report) -> Line {
    let stopped: usize = report.record.shards.iter().map(|ops| charges_stopped(ops)).sum();
    Line::new("A loss between get and sync stops the charge", stopped > 0, format!("{stopped} charges stopped so"))
}

pub(super) fn durable_reads_meet_no_loss(report: &Report) -> Line {
    let is_lost = |op: &Op| matches!(op.outcome, Outcome::Lost(_));
    let is_read = |op: &Op| matches!(op.call, Call::Durably(_));
    let is_sync = |op: &Op| matches!((op.caller, op.call), (Caller::Billing(_), Call::Sync(_)));
    let [reads, lost, repeated, syncs, lost_syncs] = [
        report.count(is_read),
        report.count(|op| is_read(op) && is_lost(op)),
        report.count(|op| is_read(op) && op.outcome == Outcome::Unknown),
        report.count(is_sync),
        report.count(|op| is_sync(op) && is_lost(op)),
    ];
    let detail = format!("{lost} of {reads} did, and {repeated} were repeated; {lost_syncs} of {syncs} syncs did");
    Line::new("A durable read never fails as lost", reads > 0 && lost == 0, detail)
}

fn charges_stopped(ops: &[Op]) -> usize {
    let vanished: HashSet<Key> =
        ops.iter().filter_map(Op::reading).filter(|&(_, found)| found == Found::Absent).map(|(key, _)| key).collect();
    let reads_vanished = |op: &&Op| op.reading().is_some_and(|(key, _)| vanished.contains(&key));
    let doomed_gets: HashSet<OpId> = ops.iter().filter(reads_vanished).map(|get| get.id).collect();

    let mut first_answers: BTreeMap<u64, Nanos> = BTreeMap::new();
    for (op, log_position) in ops.iter().filter_map(|op| Some((op, op.log_position()?))) {
        first_answers
            .entry(log_position.epoch)
            .and_modify(|first| *first = op.replied.min(*first))
            .or_insert(op.replied);
    }
    let is_stopped = |op: &&Op| match (op.caller, op.call, op.outcome) {
        (Caller::Billing(_), Call::Sync(Some(get)), Outcome::Lost(cut)) if doomed_gets.contains(&get) => {
            first_answers.range(cut.epoch + 1..).any(|(_, &failover)| failover < op.sent)
        }
        _ => false,
    };
    ops.iter().filter(is_stopped).count()
}

fn is_put(op: &Op) -> bool {
    matches!(op.call, Call::Put(_))
}

/// Expects that there are some `relevant` operations, and that none is `bad`.
fn none_of(report: &Report, claim: &str, relevant: impl Fn(&Op) -> bool, bad: impl Fn(&Op) -> bool) -> Line {
    let (all, failed) = (report.count(&relevant), report.count(|op| relevant(op) && bad(op)));
    let first = report.record.ops().filter(|op| relevant(op) && bad(op)).min_by_key(|op| op.sent);
    let line = Line::new(claim, all > 0 && failed == 0, format!("{failed} of {all} calls failed"));
    Line { counterexample: first.map(ToString::to_string), ..line }
}
