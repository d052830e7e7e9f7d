//! Handwritten histories: for each claim, some that break the claim, and similar ones that do not.

use super::{WINDOW_AGE, blank, broken};
use crate::check::Claim::*;
use crate::check::{Claim, check};
use crate::record::{
    Call, Caller, Collection, Fault, Found, Key, LogPosition, Nanos, Op, OpId, Outcome, Record, WithoutMajority,
};

mod collections;

const A: Key = Key::Driver(0);
const B: Key = Key::Driver(1);
const C: Key = Key::Driver(2);

/// A sequence of operations. The operations carry no receipts until an epoch is set.
struct History {
    record: Record,
    now: Nanos,
    epoch: Option<u64>,
    caller: Caller,
}

impl History {
    fn new() -> Self {
        Self { record: blank(), now: 0, epoch: None, caller: Caller::Tracker(0) }
    }

    fn in_epoch(epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..Self::new() }
    }

    fn call(&mut self, call: Call, outcome: Outcome) -> OpId {
        let id = self.record.shards[0].len() as OpId;
        self.now += 10;
        self.record.shards[0].push(Op {
            id,
            caller: self.caller,
            sent: self.now,
            replied: self.now + 5,
            call,
            outcome,
        });
        id
    }

    /// Adds a successful operation. The receipt's index is the operation's id.
    fn done(&mut self, call: Call, found: Found) -> OpId {
        let log_position = self.epoch.map(|epoch| LogPosition { epoch, index: self.record.shards[0].len() as u64 });
        self.call(call, Outcome::Done(found, log_position))
    }

    fn ok(&mut self, call: Call) -> OpId {
        self.done(call, Found::NotRead)
    }

    fn put(&mut self, key: Key) -> OpId {
        self.ok(Call::Put(key))
    }

    fn get(&mut self, key: Key, put: Option<OpId>) -> OpId {
        self.done(Call::Get(key), put.map_or(Found::Absent, Found::Value))
    }

    fn add(&mut self, collection: Collection) -> OpId {
        self.put(Key::Element(collection, self.record.shards[0].len() as OpId))
    }

    fn list(&mut self, collection: Collection, puts: &[OpId]) {
        let id = self.ok(Call::List(collection));
        self.record.listings.insert(id, puts.iter().copied().map(Found::Value).collect());
    }

    /// Extends an operation until just after the latest operation has ended.
    fn overlap(&mut self, id: OpId) {
        self.record.shards[0][id as usize].replied = self.now + 6;
    }

    fn deny_majority(&mut self, caller: Caller) {
        self.record.faults.push(Fault {
            what: String::new(),
            from: self.now + 6,
            until: Nanos::MAX,
            without_majority: WithoutMajority::These(vec![caller]),
        });
    }

    #[track_caller]
    fn breaks(&self, claims: &[Claim]) {
        assert_eq!(broken(&self.record), claims);
    }

    #[track_caller]
    fn is_fine(&self) {
        self.breaks(&[]);
    }
}

fn lost(epoch: u64, index: OpId) -> Outcome {
    Outcome::Lost(LogPosition { epoch, index: index.into() })
}

#[test]
fn promise_1_a_synced_put_of_another_client_is_lost() {
    let mut history = History::new();
    let mark = history.ok(Call::Mark);
    history.put(A);
    history.ok(Call::Sync(Some(mark)));
    history.put(B);
    history.get(B, None);
    history.is_fine();
    history.get(A, None);
    history.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_1_a_value_read_before_the_sync_is_lost_although_its_put_was_never_acknowledged() {
    let mut history = History::new();
    let put = history.call(Call::Put(A), Outcome::Unknown);
    history.get(A, Some(put));
    history.ok(Call::Sync(None));
    history.get(A, None);
    history.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_1_a_durable_put_or_a_synced_delete_is_undone() {
    let mut history = History::new();
    history.ok(Call::DurablePut(A));
    history.get(A, None);
    history.breaks(&[SyncedSurvives]);

    let mut history = History::new();
    let put = history.put(A);
    let delete = history.ok(Call::Delete(A));
    history.ok(Call::Sync(Some(delete)));
    history.get(A, Some(put));
    history.breaks(&[SyncedSurvives]);
}

#[test]
fn a_sync_covers_neither_a_put_that_overlaps_it_nor_a_loss_before_its_start() {
    let mut history = History::new();
    history.put(A);
    let mark = history.ok(Call::Mark);
    let put = history.put(B);
    history.ok(Call::Sync(Some(mark)));
    history.overlap(put);
    history.get(A, None);
    history.get(B, None);
    history.is_fine();
}

#[test]
fn a_sync_covers_all_of_its_starting_epoch() {
    let mut history = History::in_epoch(1);
    history.put(A);
    let mark = history.ok(Call::Mark);
    history.ok(Call::Sync(Some(mark)));
    history.get(A, None);
    history.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_2_a_later_put_of_the_same_epoch_survives() {
    for (second_epoch, claims) in [(1, &[LossIsSuffix][..]), (2, &[])] {
        let mut history = History::in_epoch(1);
        history.put(A);
        history.epoch = Some(second_epoch);
        let second = history.put(B);
        history.epoch = Some(3);
        history.get(A, None);
        history.get(B, Some(second));
        history.breaks(claims);
    }
}

#[test]
fn promise_2_lying_receipts_do_not_hide_a_hole_that_a_chain_of_reads_reveals() {
    let mut history = History::in_epoch(1);
    let first = history.put(A);
    history.epoch = Some(2);
    let second = history.put(B);
    history.get(A, Some(first));
    history.epoch = Some(3);
    let third = history.put(C);
    history.get(B, Some(second));
    history.get(A, None);
    history.is_fine();
    history.get(C, Some(third));
    history.breaks(&[LossIsSuffix]);
}

#[test]
fn of_two_overlapping_puts_either_may_be_the_one_lost() {
    let mut history = History::in_epoch(1);
    let first = history.put(A);
    let second = history.put(B);
    history.overlap(first);
    history.get(A, None);
    history.get(B, Some(second));
    history.is_fine();
}

#[test]
fn promise_3_a_lost_put_reappears() {
    let mut history = History::new();
    let old = history.put(A);
    let new = history.put(A);
    history.get(A, Some(old));
    history.is_fine();
    history.get(A, Some(new));
    history.breaks(&[LostStaysLost]);
}

#[test]
fn promise_3_two_overlapping_puts_take_turns() {
    let mut history = History::new();
    let (one, other) = (history.put(A), history.put(A));
    history.overlap(one);
    history.get(A, Some(one)); // Both had been acknowledged, so this one was the later.
    history.get(A, Some(other));
    history.is_fine();
    history.get(A, Some(one));
    history.breaks(&[LostStaysLost]);
}

#[test]
fn a_write_of_unknown_outcome_may_take_effect_late() {
    let mut history = History::new();
    let put = history.call(Call::Put(A), Outcome::Unknown);
    history.call(Call::Delete(A), Outcome::Unknown);
    history.get(A, None);
    history.get(A, Some(put));
    history.ok(Call::Sync(None));
    history.get(A, None);
    history.is_fine();
}

#[test]
fn a_lost_delete_does_not_explain_a_later_nil() {
    let mut history = History::new();
    let put = history.ok(Call::DurablePut(A));
    history.ok(Call::Delete(A));
    history.get(A, Some(put));
    history.is_fine();
    history.get(A, None);
    history.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_4_a_sync_succeeds_over_a_known_loss_whatever_the_receipts_say() {
    let mut history = History::new();
    let mark = history.ok(Call::Mark);
    history.put(A);
    history.get(A, None);
    history.call(Call::Sync(Some(mark)), lost(1, 0));
    history.is_fine();
    history.ok(Call::Sync(Some(mark)));
    history.breaks(&[OneHistory]);
}

#[test]
fn promise_4_a_get_returns_what_nobody_put_there() {
    // Operation 0 is refused, 1 is of another key, 3 comes too late, and 99 does not exist.
    for found in [Found::Value(0), Found::Value(1), Found::Value(3), Found::Value(99), Found::Garbage] {
        let mut history = History::new();
        history.call(Call::Put(A), Outcome::Refused);
        history.put(B);
        history.done(Call::Get(A), found);
        history.put(A);
        history.breaks(&[OneHistory]);
    }
}

#[test]
fn promise_4_an_old_epoch_serves_after_a_new_one() {
    let mut history = History::in_epoch(2);
    history.put(A);
    history.epoch = Some(1);
    history.get(B, None);
    history.breaks(&[OneHistory]);
}

#[test]
fn promise_5_a_client_without_a_majority_has_a_sync_confirmed() {
    let mut history = History::new();
    history.deny_majority(Caller::Pinned(0));
    history.ok(Call::Sync(None));
    history.is_fine();
    history.caller = Caller::Pinned(0);
    history.ok(Call::Sync(None));
    history.breaks(&[NothingWithoutMajority]);
}

#[test]
fn promise_5_a_client_without_a_majority_has_puts_taken_beyond_the_window() {
    let mut history = History::new();
    history.deny_majority(Caller::Tracker(0));
    history.put(A);
    history.now += WINDOW_AGE - 10;
    history.put(B);
    history.is_fine();
    history.record.window_entries = 1;
    history.breaks(&[NothingWithoutMajority]);
    history.record.window_entries = 10;
    history.now += 20;
    history.put(C);
    history.breaks(&[NothingWithoutMajority]);
}

#[test]
fn billing_charges_for_a_trip_that_vanishes() {
    let mut history = History::new();
    let put = history.put(A);
    history.caller = Caller::Billing(0);
    let get = history.get(A, Some(put));
    history.ok(Call::Sync(Some(get)));
    history.get(A, None);
    history.breaks(&[SyncedSurvives, NoChargeForVanished]);
}

#[test]
fn a_trip_that_was_read_durably_vanishes() {
    let mut history = History::new();
    let put = history.put(A);
    history.put(B);
    history.caller = Caller::Billing(0);
    let get = history.get(A, Some(put));
    history.ok(Call::Durably(get));
    history.get(B, None);
    history.is_fine();
    history.get(A, None);
    history.breaks(&[SyncedSurvives, NoChargeForVanished]);
}

#[test]
fn a_fate_is_false_or_changes() {
    let ending = |tell: fn(&mut History, OpId)| {
        let mut history = History::in_epoch(1);
        history.put(B);
        let put = history.put(A);
        history.epoch = Some(2);
        tell(&mut history, put);
        history
    };
    ending(|history, put| _ = (history.call(Call::Fate(put), lost(1, 0)), history.get(A, None))).is_fine();
    ending(|history, put| _ = (history.ok(Call::Fate(put)), history.get(A, Some(put)))).is_fine();
    let lies: [fn(&mut History, OpId); 7] = [
        |history, put| _ = history.call(Call::Fate(put), Outcome::Rejected),
        |history, put| _ = (history.ok(Call::Fate(put)), history.get(A, None)),
        |history, put| _ = (history.call(Call::Fate(put), lost(1, 0)), history.get(A, Some(put))),
        |history, put| _ = (history.ok(Call::Fate(put)), history.call(Call::Fate(put), lost(1, 0))),
        |history, put| _ = history.call(Call::Fate(put), lost(1, put)),
        |history, put| _ = (history.call(Call::Sync(None), lost(1, put)), history.get(A, None)),
        |history, put| _ = (history.call(Call::Sync(None), lost(1, put)), history.call(Call::Sync(None), lost(1, 0))),
    ];
    lies.into_iter().for_each(|lie| ending(lie).breaks(&[FatesAreTrue]));
}

#[test]
fn one_failure_erases_more_than_the_window() {
    for (gap, claims) in [(WINDOW_AGE - 10, &[][..]), (WINDOW_AGE + 20, &[LossWithinWindow])] {
        for mut history in [History::in_epoch(1), History::new()] {
            let first = history.put(A);
            history.now += gap;
            history.put(B);
            if history.epoch.is_none() {
                history.get(A, Some(first)); // With no receipts, only this shows that it was one failure.
            }
            history.get(A, None);
            history.breaks(claims);
        }
    }
}

#[test]
fn a_key_that_is_not_read_back_fails_the_run() {
    let mut history = History::new();
    let put = history.put(A);
    history.get(A, Some(put));
    history.record.load_ended = history.now + 6;
    assert_eq!(check(&history.record).verdicts.broken(), [EverythingReadBack]);
    history.get(A, Some(put));
    assert_eq!(check(&history.record).verdicts.broken(), []);
}
