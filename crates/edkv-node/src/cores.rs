//! Experiments in keeping client threads from waiting for a core.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::sync::Notify;

use crate::inbox::knob;

thread_local! {
    static ACTIVE: Cell<bool> = const { Cell::new(false) };
    static BELL: Rc<Notify> = Rc::default();
}

pub(crate) fn note_activity() {
    if !ACTIVE.replace(true) {
        BELL.with(|bell| bell.notify_one());
    }
}

pub(crate) async fn linger() {
    let (spin, bell) = (Duration::from_micros(knob("EDKV_SPIN", 0)), BELL.with(Rc::clone));
    while !spin.is_zero() {
        bell.notified().await;
        let mut last = Instant::now();
        while last.elapsed() < spin {
            if ACTIVE.replace(false) {
                last = Instant::now();
            }
            tokio::task::yield_now().await;
        }
        ACTIVE.set(false);
    }
}

pub(crate) fn settle_thread(name: &str) {
    let client = name.strip_prefix("client-").map(|number| number.parse::<usize>().unwrap_or(0));
    match (client, knob("EDKV_BG", 0)) {
        (Some(_), _) => schedule(libc::SCHED_OTHER, knob("EDKV_SLICE", 0)),
        (None, 1..) if name == "checkpoint" => schedule(libc::SCHED_IDLE, 0),
        (None, 2) => schedule(libc::SCHED_BATCH, 0),
        (None, 3) => schedule(libc::SCHED_OTHER, 300),
        _ => {}
    }
    if knob("EDKV_PIN", 0) == 1 {
        let id = std::env::args().skip_while(|arg| arg != "--node").nth(1).unwrap_or_default();
        let first = 4 + usize::from(id.as_bytes()[0] - b'a') * 6;
        let mut set = CpuSet::new();
        client.map_or(3..6, |number| number..number + 1).for_each(|core| set.set(first + core));
        let _ = sched_setaffinity(None, &set);
    }
}

#[expect(unsafe_code, reason = "no library wraps sched_setattr")]
fn schedule(policy: i32, slice_us: u64) {
    let attributes: [u64; 6] = [48 | (policy as u64) << 32, 0, 0, slice_us * 1000, 0, 0];
    // SAFETY: the kernel only reads the 48 bytes that the first field announces.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, attributes.as_ptr(), 0) };
}
