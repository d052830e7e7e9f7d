//! Keeps a busy loop on one core, its *seat*, for as long as little else wants that core.
//!
//! A loop sleeps thousands of times a second, and Linux often wakes it on a core that another loop is using. One of the two
//! then waits for milliseconds, perhaps with a shard's lock. See journal/1050-where-a-slow-put-spends-its-time.md.
//!
//! A loop that serves clients also *reserves* its seat. The background threads, and the loops without a seat, then keep to
//! the node's other cores, so that no put waits behind a flush or a checkpoint. A [heavy](super::log_load) log does the same.

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A loop wants a seat if it runs for this share of its time.
const BUSY: f32 = 0.15;
/// A loop that waits for its core for this share of its time is better off wherever Linux puts it.
const CROWDED: f32 = 0.15;
/// A loop takes or leaves a seat once so many periods in a row have spoken for that.
const PERIODS: u32 = 3;

thread_local! {
    pub(super) static SEAT: RefCell<Seat> = const { RefCell::new(Seat::new("edkv-core")) };
}

/// The reserved seats, and the threads that keep off them.
static FLOOR: Mutex<Floor> = Mutex::new(Floor { reserved: Vec::new(), standing: Vec::new() });

struct Floor {
    reserved: Vec<usize>,
    standing: Vec<Pid>,
}

impl Floor {
    /// Keeps `threads` to the cores that are not reserved, if there are any.
    fn confine(&self, threads: &[Pid]) {
        let Ok(all) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        let mut free = all;
        self.reserved.iter().for_each(|&core| free.unset(core));
        threads.iter().for_each(|&it| _ = sched_setaffinity(Some(it), if free.count() > 0 { &free } else { &all }));
    }
}

/// Keeps a thread off the reserved seats, until this is dropped.
struct Standing(Pid);

impl Standing {
    fn begin() -> Self {
        let (mut floor, thread) = (FLOOR.lock(), gettid());
        floor.standing.push(thread);
        floor.confine(&[thread]);
        Self(thread)
    }
}

impl Drop for Standing {
    fn drop(&mut self) {
        FLOOR.lock().standing.retain(|&it| it != self.0);
    }
}

/// The calling thread's seat, if it has one.
pub(super) struct Seat {
    /// What each claim's name begins with.
    prefix: &'static str,
    /// A socket that is never used. Only one loop on the machine can hold its name, whichever node that loop belongs to.
    claim: Option<(OwnedFd, usize)>,
    is_reserved: bool,
    /// Set while the thread has no seat, from the first call of [`Self::stand`] on.
    standing: Option<Standing>,
    periods_for_a_change: u32,
}

impl Seat {
    const fn new(prefix: &'static str) -> Self {
        Self { prefix, claim: None, is_reserved: false, standing: None, periods_for_a_change: 0 }
    }

    /// Call this with the shares of each period for which the thread was `running`, and `waiting` for a core.
    pub(super) fn review(&mut self, running: f32, waiting: f32) {
        let wants_change = (running > BUSY && waiting < CROWDED) != self.is_taken();
        self.periods_for_a_change = if wants_change { self.periods_for_a_change + 1 } else { 0 };
        if self.periods_for_a_change >= PERIODS {
            self.periods_for_a_change = 0;
            self.reserve(false);
            if self.claim.take().is_none() {
                // Another loop may have the core, or a sandbox may refuse. Either only costs latency.
                self.claim = self.take(sched_getcpu()).ok();
            }
        }
        self.stand();
    }

    /// Keeps the thread off the reserved seats, unless it has a seat of its own.
    pub(super) fn stand(&mut self) {
        if !self.is_taken() {
            self.standing.get_or_insert_with(Standing::begin);
        }
    }

    /// Sets whether the node's other threads keep off the seat, if there is one.
    pub(super) fn reserve(&mut self, is_reserved: bool) {
        if let Some((_, core)) = self.claim.as_ref().filter(|_| is_reserved != self.is_reserved) {
            let mut floor = FLOOR.lock();
            floor.reserved.retain(|it| it != core);
            floor.reserved.extend(is_reserved.then_some(core));
            floor.confine(&floor.standing);
            self.is_reserved = is_reserved;
        }
    }

    pub(super) fn is_taken(&self) -> bool {
        self.claim.is_some()
    }

    fn take(&mut self, core: usize) -> io::Result<(OwnedFd, usize)> {
        if core >= CpuSet::MAX_CPU {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let claim = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        rustix::net::bind(&claim, &SocketAddrUnix::new_abstract_name(format!("{}-{core}", self.prefix).as_bytes())?)?;
        let mut only = CpuSet::new();
        only.set(core);
        self.standing = None;
        sched_setaffinity(None, &only)?;
        Ok((claim, core))
    }
}

/// Lets the calling thread run wherever the process's main thread may.
pub(super) fn roam() {
    _ = sched_getaffinity(Some(rustix::process::getpid())).and_then(|all| sched_setaffinity(None, &all));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cores() -> u32 {
        sched_getaffinity(None).unwrap().count()
    }

    /// The tests have names of their own, since real nodes may be running on every core.
    fn seat_for(test: &str) -> Seat {
        Seat::new(format!("edkv-test-{}-{test}", std::process::id()).leak())
    }

    fn is_taken_after(seat: &mut Seat, periods: u32, running: f32, waiting: f32) -> bool {
        (0..periods).for_each(|_| seat.review(running, waiting));
        seat.is_taken()
    }

    #[test]
    fn a_loop_keeps_to_one_core_only_while_it_is_busy_and_undisturbed() {
        let (mut seat, all) = (seat_for("alone"), cores());
        for (running, waiting) in [(0.05, 0.0), (0.5, 0.4)] {
            assert!(!is_taken_after(&mut seat, 10 * PERIODS, running, waiting));
            assert!(is_taken_after(&mut seat, PERIODS, 0.6, 0.0) && cores() == 1);
            assert!(is_taken_after(&mut seat, PERIODS - 1, running, waiting));
            assert!(!is_taken_after(&mut seat, 1, running, waiting) && cores() == all);
        }
    }

    #[test]
    fn no_two_loops_have_the_same_seat() {
        let (mut first, mut second) = (seat_for("two"), seat_for("two"));
        assert!(is_taken_after(&mut first, PERIODS, 0.6, 0.0));
        assert!(!is_taken_after(&mut second, PERIODS, 0.6, 0.0));
        drop(first);
        assert!(is_taken_after(&mut second, PERIODS, 0.6, 0.0));
    }

    #[test]
    fn standing_threads_keep_off_the_reserved_seats_unless_no_core_is_left() {
        let all = sched_getaffinity(None).unwrap();
        let every_core = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)));
        for (reserved, left) in [(&every_core[1..], 1), (&every_core, all.count()), (&[], all.count())] {
            Floor { reserved: reserved.to_vec(), standing: Vec::new() }.confine(&[gettid()]);
            assert_eq!(cores(), left);
        }
    }

    #[test]
    fn a_thread_that_a_seated_loop_starts_may_use_every_core() {
        let (mut seat, all, (report, reported)) = (seat_for("parent"), cores(), std::sync::mpsc::channel());
        assert!(is_taken_after(&mut seat, PERIODS, 0.6, 0.0));
        crate::threads::spawn("child".into(), crate::threads::Slice::BACKGROUND, move || report.send(cores()).unwrap())
            .unwrap();
        assert_eq!(reported.recv(), Ok(all));
    }
}
