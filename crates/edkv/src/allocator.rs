//! The memory allocator, and when it gives memory back to the system.
//!
//! Left to itself, mimalloc does that a second after the memory was freed, on whichever thread next allocates. That is
//! usually one with a put to answer, and it can take tens of milliseconds. So a node has a thread for it.
//!
//! And it gives each page back to the thread that first filled it, as soon as that frees something there. But a node's
//! threads go off duty, and nobody could then use the room in their pages. So a page goes to whoever next needs one.

use std::ffi::c_long;
use std::time::Duration;
use std::{io, thread};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Seldom, because what is given back and then needed again costs a fault for every page.
const RELEASE_EVERY: Duration = Duration::from_secs(10);
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
/// `mi_option_page_reclaim_on_free`, likewise.
const RECLAIM_ON_FREE: mi_option_t = 35;
const NEVER: c_long = -1;
/// A day. "Never" would stop [`mi_collect`] too.
const LONG_DELAY_MS: c_long = 24 * 60 * 60 * 1000;

/// Call this before any other thread is started.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper of these")]
pub(crate) fn tune() -> io::Result<()> {
    // SAFETY: no other thread is reading the options.
    unsafe {
        mi_option_set(PURGE_DELAY, LONG_DELAY_MS);
        mi_option_set(RECLAIM_ON_FREE, NEVER);
    }
    let release = || {
        loop {
            thread::sleep(RELEASE_EVERY);
            // SAFETY: it has no preconditions, and touches only memory that is free.
            unsafe { mi_collect(true) };
        }
    };
    thread::Builder::new().name("release".into()).spawn(release).map(drop)
}

#[cfg(test)]
mod tests {
    /// The number of an option is not part of mimalloc's interface, but the defaults there and beside it tell which it is.
    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
    fn the_options_are_those_that_we_mean() {
        // SAFETY: no test sets an option.
        let default = |option| unsafe { libmimalloc_sys::mi_option_get(option) };
        assert_eq!(default(super::PURGE_DELAY), 1000);
        assert_eq!([-1, 0, 1].map(|beside| default(super::RECLAIM_ON_FREE + beside)), [10_000, 0, 2]);
    }
}
