//! Keeps the background threads off the [seats](super::seat), while the machine has cores to spare.
//!
//! A seated loop cannot wake elsewhere, and a flush or a checkpoint may hold a core for a millisecond.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid, sched_setaffinity};

use super::seat;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// With fewer free cores, the background threads would wait for each other.
const LEAST_FREE_CORES: u32 = 4;

static THREADS: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

/// Runs `work`, during which the calling thread is kept off the seats.
pub(super) fn keep_off_seats(work: impl FnOnce()) {
    THREADS.lock().push(gettid());
    work();
    THREADS.lock().retain(|&thread| thread != gettid());
}

pub(crate) fn usher_for_ever() {
    let mut is_confining = false;
    loop {
        std::thread::sleep(REVIEW_EVERY);
        let free = seat::free_cores().filter(|free| free.count() >= LEAST_FREE_CORES);
        let was_confining = std::mem::replace(&mut is_confining, free.is_some());
        if let Some(cores) = free.or_else(|| was_confining.then(seat::all_cores)?) {
            THREADS.lock().iter().for_each(|&thread| _ = sched_setaffinity(Some(thread), &cores));
        }
    }
}
