//! Elements that are lost, repeated or out of order.

use super::History;
use crate::check::Claim::*;
use crate::check::check;
use crate::record::Collection::{self, Jobs, Set, Stream, Takes};
use crate::record::{Call, Key, Outcome};

const EVERY_KIND: [Collection; 4] = [Jobs(0), Takes(0), Set(0), Stream(0)];

/// Operations 0 to 2 have each added an element.
fn with_three(collection: Collection) -> History {
    let mut history = History::in_epoch(1);
    assert_eq!([(); 3].map(|()| history.add(collection)), [0, 1, 2]);
    history
}

#[test]
fn the_last_elements_may_be_lost_but_none_before_a_survivor() {
    for collection in EVERY_KIND {
        for (left, broken) in [(&[0][..], &[][..]), (&[0, 2], &[LossIsSuffix])] {
            let mut history = with_three(collection);
            history.list(collection, left);
            history.list(collection, left);
            history.breaks(broken);
        }
    }
}

#[test]
fn a_synced_element_is_lost_or_a_lost_one_returns() {
    for collection in EVERY_KIND {
        let mut history = with_three(collection);
        history.ok(Call::Sync(None));
        history.list(collection, &[0, 1]);
        history.breaks(&[SyncedSurvives]);

        let mut history = with_three(collection);
        history.list(collection, &[0, 1]);
        history.list(collection, &[0, 1, 2]);
        history.breaks(&[LostStaysLost]);
    }
}

#[test]
fn a_removal_is_no_loss_and_may_be_undone_only_until_a_sync() {
    for (is_synced, broken) in [(false, &[][..]), (true, &[SyncedSurvives])] {
        let mut history = with_three(Set(0));
        history.ok(Call::Delete(Key::Element(Set(0), 1)));
        history.list(Set(0), &[2, 0]);
        history.ok(if is_synced { Call::Sync(None) } else { Call::Mark });
        history.list(Set(0), &[2, 1, 0]);
        history.breaks(broken);
    }
}

#[test]
fn an_element_is_repeated_or_in_another_collection_or_was_refused() {
    for collection in EVERY_KIND {
        let mut history = with_three(collection);
        history.list(collection, &[0, 1, 1, 2]);
        history.breaks(&[ElementsComeOnce]);

        let mut history = with_three(collection);
        history.list(Jobs(1), &[2]);
        history.breaks(&[ElementsComeOnce]);

        let mut history = with_three(collection);
        history.call(Call::Put(Key::Element(collection, 3)), Outcome::Refused);
        history.list(collection, &[0, 1, 2, 3]);
        history.breaks(&[OneHistory]);
    }
}

#[test]
fn only_a_set_may_reorder_its_elements() {
    for collection in EVERY_KIND {
        let mut history = History::new();
        let [first, second] = [(); 2].map(|()| history.add(collection));
        history.list(collection, &[second, first]);
        history.breaks(if collection == Set(0) { &[] } else { &[ElementsKeepOrder] });
    }
}

#[test]
fn elements_that_were_added_at_once_have_one_order_which_their_receipts_give() {
    let mut history = History::new();
    let [first, second] = [(); 2].map(|()| history.add(Stream(0)));
    history.overlap(first);
    history.list(Stream(0), &[second, first]);
    history.is_fine();
    history.list(Stream(0), &[first, second]);
    history.breaks(&[ElementsKeepOrder]);

    let mut history = with_three(Jobs(0));
    history.overlap(1);
    history.list(Jobs(0), &[0, 2, 1]);
    history.breaks(&[ElementsKeepOrder]);
}

#[test]
fn a_collection_must_be_read_back() {
    let mut history = with_three(Stream(0));
    assert_eq!(check(&history.record).verdicts.broken(), [EverythingReadBack]);
    history.list(Stream(0), &[0, 1, 2]);
    assert_eq!(check(&history.record).verdicts.broken(), []);
}
