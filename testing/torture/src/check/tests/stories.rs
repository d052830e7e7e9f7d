//! Hand-made histories: for each claim some that break it, beside near misses that do not.

use super::{WINDOW_AGE, blank, broken};
use crate::check::Claim::*;
use crate::check::{Claim, check};
use crate::record::{Call, Caller, Fault, Found, Key, Nanos, Op, OpId, Outcome, Place, Record, Stranded};

const A: Key = Key::Driver(0);
const B: Key = Key::Driver(1);
const C: Key = Key::Driver(2);

/// Operations one after another. They carry no receipts until an epoch is set.
struct Story {
    record: Record,
    now: Nanos,
    epoch: Option<u64>,
    caller: Caller,
}

impl Story {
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

    /// A success. Its receipt's index is its id.
    fn done(&mut self, call: Call, found: Found) -> OpId {
        let place = self.epoch.map(|epoch| Place { epoch, index: self.record.shards[0].len() as u64 });
        self.call(call, Outcome::Done(found, place))
    }

    fn ok(&mut self, call: Call) -> OpId {
        self.done(call, Found::Unasked)
    }

    fn put(&mut self, key: Key) -> OpId {
        self.ok(Call::Put(key))
    }

    fn get(&mut self, key: Key, put: Option<OpId>) -> OpId {
        self.done(Call::Get(key), put.map_or(Found::Absent, Found::Value))
    }

    /// Makes an operation last until the latest one has ended.
    fn overlap(&mut self, id: OpId) {
        self.record.shards[0][id as usize].replied = self.now + 6;
    }

    fn strand(&mut self, caller: Caller) {
        self.record.faults.push(Fault {
            what: String::new(),
            from: self.now + 6,
            until: Nanos::MAX,
            stranded: Stranded::These(vec![caller]),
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
    Outcome::Lost(Place { epoch, index: index.into() })
}

#[test]
fn promise_1_a_synced_put_of_another_client_is_lost() {
    let mut story = Story::new();
    let mark = story.ok(Call::Mark);
    story.put(A);
    story.ok(Call::Sync(Some(mark)));
    story.put(B);
    story.get(B, None);
    story.is_fine();
    story.get(A, None);
    story.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_1_a_value_read_before_the_sync_is_lost_although_its_put_was_never_acknowledged() {
    let mut story = Story::new();
    let put = story.call(Call::Put(A), Outcome::Unknown);
    story.get(A, Some(put));
    story.ok(Call::Sync(None));
    story.get(A, None);
    story.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_1_a_durable_put_or_a_synced_delete_is_undone() {
    let mut story = Story::new();
    story.ok(Call::DurablePut(A));
    story.get(A, None);
    story.breaks(&[SyncedSurvives]);

    let mut story = Story::new();
    let put = story.put(A);
    let delete = story.ok(Call::Delete(A));
    story.ok(Call::Sync(Some(delete)));
    story.get(A, Some(put));
    story.breaks(&[SyncedSurvives]);
}

#[test]
fn a_sync_covers_neither_a_put_that_overlaps_it_nor_a_loss_before_its_start() {
    let mut story = Story::new();
    story.put(A);
    let mark = story.ok(Call::Mark);
    let put = story.put(B);
    story.ok(Call::Sync(Some(mark)));
    story.overlap(put);
    story.get(A, None);
    story.get(B, None);
    story.is_fine();
}

#[test]
fn a_sync_covers_all_of_its_starting_epoch() {
    let mut story = Story::in_epoch(1);
    story.put(A);
    let mark = story.ok(Call::Mark);
    story.ok(Call::Sync(Some(mark)));
    story.get(A, None);
    story.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_2_a_later_put_of_the_same_epoch_survives() {
    for (second_epoch, claims) in [(1, &[LossIsSuffix][..]), (2, &[])] {
        let mut story = Story::in_epoch(1);
        story.put(A);
        story.epoch = Some(second_epoch);
        let second = story.put(B);
        story.epoch = Some(3);
        story.get(A, None);
        story.get(B, Some(second));
        story.breaks(claims);
    }
}

#[test]
fn promise_2_lying_receipts_do_not_hide_a_hole_that_a_chain_of_reads_reveals() {
    let mut story = Story::in_epoch(1);
    let first = story.put(A);
    story.epoch = Some(2);
    let second = story.put(B);
    story.get(A, Some(first));
    story.epoch = Some(3);
    let third = story.put(C);
    story.get(B, Some(second));
    story.get(A, None);
    story.is_fine();
    story.get(C, Some(third));
    story.breaks(&[LossIsSuffix]);
}

#[test]
fn of_two_overlapping_puts_either_may_be_the_one_lost() {
    let mut story = Story::in_epoch(1);
    let first = story.put(A);
    let second = story.put(B);
    story.overlap(first);
    story.get(A, None);
    story.get(B, Some(second));
    story.is_fine();
}

#[test]
fn promise_3_a_lost_put_reappears() {
    let mut story = Story::new();
    let old = story.put(A);
    let new = story.put(A);
    story.get(A, Some(old));
    story.is_fine();
    story.get(A, Some(new));
    story.breaks(&[LostStaysLost]);
}

#[test]
fn promise_3_two_overlapping_puts_take_turns() {
    let mut story = Story::new();
    let (one, other) = (story.put(A), story.put(A));
    story.overlap(one);
    story.get(A, Some(one)); // Both had been acknowledged, so this one was the later.
    story.get(A, Some(other));
    story.is_fine();
    story.get(A, Some(one));
    story.breaks(&[LostStaysLost]);
}

#[test]
fn a_write_of_unknown_outcome_may_take_effect_late() {
    let mut story = Story::new();
    let put = story.call(Call::Put(A), Outcome::Unknown);
    story.call(Call::Delete(A), Outcome::Unknown);
    story.get(A, None);
    story.get(A, Some(put));
    story.ok(Call::Sync(None));
    story.get(A, None);
    story.is_fine();
}

#[test]
fn a_lost_delete_does_not_explain_a_later_nil() {
    let mut story = Story::new();
    let put = story.ok(Call::DurablePut(A));
    story.ok(Call::Delete(A));
    story.get(A, Some(put));
    story.is_fine();
    story.get(A, None);
    story.breaks(&[SyncedSurvives]);
}

#[test]
fn promise_4_a_sync_succeeds_over_a_known_loss_whatever_the_receipts_say() {
    let mut story = Story::new();
    let mark = story.ok(Call::Mark);
    story.put(A);
    story.get(A, None);
    story.call(Call::Sync(Some(mark)), lost(1, 0));
    story.is_fine();
    story.ok(Call::Sync(Some(mark)));
    story.breaks(&[OneHistory]);
}

#[test]
fn promise_4_a_get_returns_what_nobody_put_there() {
    // Operation 0 is refused, 1 is of another key, 3 comes too late, and 99 does not exist.
    for found in [Found::Value(0), Found::Value(1), Found::Value(3), Found::Value(99), Found::Garbage] {
        let mut story = Story::new();
        story.call(Call::Put(A), Outcome::Refused);
        story.put(B);
        story.done(Call::Get(A), found);
        story.put(A);
        story.breaks(&[OneHistory]);
    }
}

#[test]
fn promise_4_an_old_epoch_serves_after_a_new_one() {
    let mut story = Story::in_epoch(2);
    story.put(A);
    story.epoch = Some(1);
    story.get(B, None);
    story.breaks(&[OneHistory]);
}

#[test]
fn promise_5_a_stranded_client_has_a_sync_confirmed() {
    let mut story = Story::new();
    story.strand(Caller::Pinned(0));
    story.ok(Call::Sync(None));
    story.is_fine();
    story.caller = Caller::Pinned(0);
    story.ok(Call::Sync(None));
    story.breaks(&[NothingWithoutMajority]);
}

#[test]
fn promise_5_a_stranded_client_has_puts_taken_beyond_the_window() {
    let mut story = Story::new();
    story.strand(Caller::Tracker(0));
    story.put(A);
    story.now += WINDOW_AGE - 10;
    story.put(B);
    story.is_fine();
    story.record.window_entries = 1;
    story.breaks(&[NothingWithoutMajority]);
    story.record.window_entries = 10;
    story.now += 20;
    story.put(C);
    story.breaks(&[NothingWithoutMajority]);
}

#[test]
fn billing_charges_for_a_trip_that_vanishes() {
    let mut story = Story::new();
    let put = story.put(A);
    story.caller = Caller::Billing(0);
    let get = story.get(A, Some(put));
    story.ok(Call::Sync(Some(get)));
    story.get(A, None);
    story.breaks(&[SyncedSurvives, NoChargeForVanished]);
}

#[test]
fn a_trip_that_was_read_durably_vanishes() {
    let mut story = Story::new();
    let put = story.put(A);
    story.put(B);
    story.caller = Caller::Billing(0);
    let get = story.get(A, Some(put));
    story.ok(Call::Durably(get));
    story.get(B, None);
    story.is_fine();
    story.get(A, None);
    story.breaks(&[SyncedSurvives, NoChargeForVanished]);
}

#[test]
fn a_fate_is_false_or_changes() {
    let ending = |tell: fn(&mut Story, OpId)| {
        let mut story = Story::in_epoch(1);
        story.put(B);
        let put = story.put(A);
        story.epoch = Some(2);
        tell(&mut story, put);
        story
    };
    ending(|story, put| _ = (story.call(Call::Fate(put), lost(1, 0)), story.get(A, None))).is_fine();
    ending(|story, put| _ = (story.ok(Call::Fate(put)), story.get(A, Some(put)))).is_fine();
    let lies: [fn(&mut Story, OpId); 7] = [
        |story, put| _ = story.call(Call::Fate(put), Outcome::Rejected),
        |story, put| _ = (story.ok(Call::Fate(put)), story.get(A, None)),
        |story, put| _ = (story.call(Call::Fate(put), lost(1, 0)), story.get(A, Some(put))),
        |story, put| _ = (story.ok(Call::Fate(put)), story.call(Call::Fate(put), lost(1, 0))),
        |story, put| _ = story.call(Call::Fate(put), lost(1, put)),
        |story, put| _ = (story.call(Call::Sync(None), lost(1, put)), story.get(A, None)),
        |story, put| _ = (story.call(Call::Sync(None), lost(1, put)), story.call(Call::Sync(None), lost(1, 0))),
    ];
    lies.into_iter().for_each(|lie| ending(lie).breaks(&[FatesAreTrue]));
}

#[test]
fn one_failure_erases_more_than_the_window() {
    for (gap, claims) in [(WINDOW_AGE - 10, &[][..]), (WINDOW_AGE + 20, &[LossWithinWindow])] {
        for mut story in [Story::in_epoch(1), Story::new()] {
            let first = story.put(A);
            story.now += gap;
            story.put(B);
            if story.epoch.is_none() {
                story.get(A, Some(first)); // With no receipts, only this shows that it was one failure.
            }
            story.get(A, None);
            story.breaks(claims);
        }
    }
}

#[test]
fn a_key_that_is_not_read_back_fails_the_run() {
    let mut story = Story::new();
    let put = story.put(A);
    story.get(A, Some(put));
    story.record.load_ended = story.now + 6;
    assert_eq!(check(&story.record).verdicts.broken(), [EverythingReadBack]);
    story.get(A, Some(put));
    assert_eq!(check(&story.record).verdicts.broken(), []);
}
