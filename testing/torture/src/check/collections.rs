//! Checks lists, sets and streams.
//!
//! Each element counts as a key that is written once, and a read of a collection as a get of each of its elements. So the
//! other rules find every loss that the promises forbid. Only repeats and order are checked here.

use std::borrow::Cow;
use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::{Claim, Verdicts};
use crate::record::{Call, Collection, Found, Key, Op, OpId, Outcome};

/// A successful read of a collection.
struct Listing<'a> {
    op: &'a Op,
    /// The puts whose elements it returned, in order, and the place of each.
    puts: Vec<&'a Op>,
    places: HashMap<OpId, usize>,
}

/// Returns `ops`, with the gets that the reads of collections amount to.
pub(super) fn check<'a>(
    ops: &'a [Op],
    listings: &BTreeMap<OpId, Vec<Found>>,
    verdicts: &mut Verdicts,
) -> Cow<'a, [Op]> {
    let mut sorted: Vec<_> = ops.iter().filter_map(|op| Some((op.collection()?, op))).collect();
    sorted.sort_unstable_by_key(|&(collection, op)| (collection, op.sent));
    let mut all = Cow::Borrowed(ops);
    for of_one in sorted.chunk_by(|one, next| one.0 == next.0) {
        let (collection, ops) = (of_one[0].0, of_one.iter().map(|&(_, op)| op));
        let puts: BTreeMap<_, _> =
            ops.clone().filter(|op| matches!(op.call, Call::Put(_))).map(|op| (op.id, op)).collect();
        let mut earlier = Vec::new();
        for (op, elements) in ops.filter_map(|op| Some((op, listings.get(&op.id)?))) {
            let listing = Listing::of(op, elements, &puts, verdicts);
            all.to_mut().extend(puts.keys().map(|&put| listing.as_get(collection, put)));
            if !matches!(collection, Collection::Set(_)) {
                listing.check_order(verdicts);
                earlier.iter().for_each(|other| listing.check_agreement(other, verdicts));
                earlier.push(listing);
            }
        }
    }
    all
}

impl<'a> Listing<'a> {
    fn of(op: &'a Op, elements: &[Found], puts: &BTreeMap<OpId, &'a Op>, verdicts: &mut Verdicts) -> Self {
        const CLAIM: Claim = Claim::ElementsComeOnce;
        verdicts.count(CLAIM, elements.len());
        let mut listing = Self { op, puts: Vec::new(), places: HashMap::new() };
        for element in elements {
            let put = if let Found::Value(put) = element { puts.get(put) } else { None };
            match put {
                None => verdicts.refute(CLAIM, &[("This returned an element that nobody added there", op)]),
                Some(put) if listing.places.contains_key(&put.id) => {
                    verdicts.refute(CLAIM, &[("An element was added once", put), ("Yet this returned it twice", op)]);
                }
                Some(put) => {
                    listing.places.insert(put.id, listing.puts.len());
                    listing.puts.push(put);
                }
            }
        }
        listing
    }

    fn as_get(&self, collection: Collection, put: OpId) -> Op {
        let found = if self.places.contains_key(&put) { Found::Value(put) } else { Found::Absent };
        let (call, outcome) = (Call::Get(Key::Element(collection, put)), Outcome::Done(found, self.op.log_position()));
        Op { call, outcome, ..*self.op }
    }

    /// No element may follow one that was added later: in real time, or by the receipts.
    fn check_order(&self, verdicts: &mut Verdicts) {
        verdicts.count(Claim::ElementsKeepOrder, 1);
        for (place, put) in self.puts.iter().enumerate().filter(|(_, put)| put.succeeded()) {
            let is_later = |other: &&&Op| {
                other.sent > put.replied || put.log_position().is_some_and(|at| other.log_position() > Some(at))
            };
            if let Some(later) = self.puts[..place].iter().find(is_later) {
                let steps = [
                    ("An element was added", *put),
                    ("And then another", later),
                    ("Yet this has the other first", self.op),
                ];
                verdicts.refute(Claim::ElementsKeepOrder, &steps);
            }
        }
    }

    /// Elements that were added at once may have either order, but not both.
    fn check_agreement(&self, other: &Self, verdicts: &mut Verdicts) {
        let shared = self.puts.iter().filter_map(|&put| Some((put, other.places.get(&put.id)?)));
        if let Some(((one, _), (next, _))) = shared.clone().zip(shared.skip(1)).find(|(one, next)| one.1 > next.1) {
            let steps = [
                ("An element", one),
                ("Another", next),
                ("This has them in that order", self.op),
                ("This has not", other.op),
            ];
            verdicts.refute(Claim::ElementsKeepOrder, &steps);
        }
    }
}
