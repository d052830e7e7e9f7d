//! The memory allocator, and when it gives memory back to the system.
//!
//! Left to itself, mimalloc does that a second after the memory was freed, on whichever thread next allocates. That is
//! usually one with a put to answer, and it can take tens of milliseconds. So a node has a thread for it.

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
/// A day. "Never" would stop [`mi_collect`] too.
const LONG_DELAY_MS: c_long = 24 * 60 * 60 * 1000;

/// Call this before any other thread is started.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper of these")]
pub(crate) fn release_in_background() -> io::Result<()> {
    // SAFETY: no other thread is reading the options.
    unsafe { mi_option_set(PURGE_DELAY, LONG_DELAY_MS) };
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
    /// The number of an option is not part of mimalloc's interface, but this one's default tells it from its neighbours.
    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
    fn the_option_is_the_delay_of_a_second() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
