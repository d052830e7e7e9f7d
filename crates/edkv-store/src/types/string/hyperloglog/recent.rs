//! The counts that a thread has made lately. A read cannot store its count in the string as Redis does, and hashing a sketch
//! is over ten times as fast as counting it.
//!
//! A sketch is known by 64 bits of a seeded hash. It is taken for another about once in 2^52 counts.

use std::cell::RefCell;
use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;

use crate::commands::Result;

/// The counts take 64 KiB for each thread that counts.
const PLACES: usize = 4096;

thread_local! {
    /// Each place has a sketch's hash, and its count.
    static RECENT: RefCell<(DefaultHashBuilder, Vec<(u64, i64)>)> = RefCell::new((Default::default(), vec![(0, 0); PLACES]));
}

/// What `count` gives, which must depend only on `sketch`.
pub(super) fn count_of(sketch: &[u8], count: impl FnOnce() -> Result<i64>) -> Result<i64> {
    RECENT.with_borrow_mut(|(hasher, places)| {
        let hash = hasher.hash_one(sketch);
        let place = &mut places[hash as usize % PLACES];
        if place.0 != hash {
            *place = (hash, count()?);
        }
        Ok(place.1)
    })
}
