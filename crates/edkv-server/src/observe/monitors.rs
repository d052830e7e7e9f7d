//! The way of a command to the clients that have sent `MONITOR`. Every step drops lines rather than wait.
//!
//! 1. The command's loop copies the request, while the node's allowance lasts. After that, loops do not even look.
//! 2. The main thread turns a [`TICK`]'s requests into lines, queues those for each monitor, and renews the allowance.
//! 3. The monitor's connection takes its lines once it has sent the earlier ones.

use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use edkv_session::Subject;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::clients::Client;

const TICK: Duration = Duration::from_millis(10);
/// What the allowance gains in each tick, as a [cost](Seen::cost). That makes about 5,000 short commands a second.
const COST_PER_TICK: usize = 12 << 10;
/// The most allowance that is saved up for a burst, and the most that waits for one monitor.
const MAX_COST: usize = 512 << 10;
/// The cost of a line, and (below) of an argument, besides the bytes.
const LINE_COST: usize = 128;
const ARG_COST: usize = 32;

#[derive(Default)]
pub(crate) struct Monitors {
    flags: Flags,
    intake: Mutex<Intake>,
    /// Bounded by the number of clients.
    listening: Mutex<Vec<Weak<Monitor>>>,
    joined: Notify,
    /// Lines that were copied, or about to be, and then found no room.
    pub(crate) dropped: AtomicU64,
}

/// Every loop reads these, so they have a cache line that is seldom written.
#[derive(Default)]
#[repr(align(128))]
struct Flags {
    has_any: AtomicBool,
    has_allowance: AtomicBool,
}

#[derive(Default)]
struct Intake {
    /// Bounded by the allowance.
    seen: Vec<Seen>,
    /// How much of [`MAX_COST`] has been used.
    spent: usize,
}

/// A command that has run.
pub(crate) struct Seen {
    pub(crate) unix_time: Duration,
    pub(crate) address: SocketAddr,
    /// Without anything that might be a password.
    pub(crate) args: Vec<Vec<u8>>,
    pub(crate) subject: Subject,
}

/// A [`Seen`] command, as a monitor gets it.
pub(crate) struct Line {
    pub(crate) text: String,
    pub(crate) subject: Subject,
}

/// One connection's queue. The connection stops being a monitor by dropping this.
pub(crate) struct Monitor {
    client: Arc<Client>,
    /// The lines of some ticks, and their cost.
    waiting: Mutex<(Vec<Arc<[Line]>>, usize)>,
}

impl Monitors {
    pub(crate) fn join(&self, client: Arc<Client>) -> Arc<Monitor> {
        let (monitor, mut listening) = (Arc::new(Monitor { client, waiting: Mutex::default() }), self.listening.lock());
        listening.push(Arc::downgrade(&monitor));
        self.flags.has_allowance.store(true, Relaxed);
        self.flags.has_any.store(true, Relaxed);
        self.joined.notify_one();
        monitor
    }

    #[inline]
    pub(crate) fn has_any(&self) -> bool {
        self.flags.has_any.load(Relaxed)
    }

    pub(crate) fn has_allowance(&self) -> bool {
        self.flags.has_allowance.load(Relaxed)
    }

    /// Takes a command, unless another thread holds on to the lock. The last command may overdraw the allowance.
    pub(crate) fn offer(&self, seen: Seen) {
        const PATIENCE: Duration = Duration::from_micros(20);
        let cost = seen.cost();
        let Some(mut intake) = self.intake.try_lock_for(PATIENCE) else {
            self.dropped.fetch_add(1, Relaxed);
            return;
        };
        intake.spent += cost;
        intake.seen.push(seen);
        if intake.spent >= MAX_COST {
            self.flags.has_allowance.store(false, Relaxed);
        }
    }

    /// Has no timer while there is no monitor.
    pub(crate) async fn distribute_for_ever(&self) {
        loop {
            self.joined.notified().await;
            while self.has_any() {
                tokio::time::sleep(TICK).await;
                self.tick();
            }
        }
    }

    fn tick(&self) {
        let mut listening = self.listening.lock();
        listening.retain(|monitor| monitor.strong_count() > 0);
        self.flags.has_any.store(!listening.is_empty(), Relaxed);
        let monitors = Vec::from_iter(listening.iter().filter_map(Weak::upgrade));
        drop(listening);

        let mut intake = self.intake.lock();
        // Each monitor's loop must send each line, so the monitors share the allowance.
        intake.spent = intake.spent.saturating_sub(COST_PER_TICK.checked_div(monitors.len()).unwrap_or(usize::MAX));
        self.flags.has_allowance.store(intake.spent < MAX_COST, Relaxed);
        let seen = std::mem::take(&mut intake.seen);
        drop(intake);
        if seen.is_empty() {
            return;
        }

        let cost = seen.iter().map(Seen::cost).sum();
        let lines: Arc<[Line]> = seen.into_iter().map(|it| Line { text: it.text(), subject: it.subject }).collect();
        for monitor in monitors {
            if !monitor.queue(&lines, cost) {
                self.dropped.fetch_add(lines.len() as u64, Relaxed);
            }
        }
    }
}

impl Monitor {
    /// Returns false if there is no room.
    fn queue(&self, lines: &Arc<[Line]>, cost: usize) -> bool {
        let mut waiting = self.waiting.lock();
        if waiting.1 >= MAX_COST {
            return false;
        }
        waiting.0.push(lines.clone());
        waiting.1 += cost;
        drop(waiting);
        self.client.wake();
        true
    }

    pub(crate) fn take(&self) -> Vec<Arc<[Line]>> {
        std::mem::take(&mut *self.waiting.lock()).0
    }
}

impl Seen {
    /// About the memory that the command takes here. The work of showing the command grows in the same way.
    fn cost(&self) -> usize {
        LINE_COST + self.args.iter().map(|arg| ARG_COST + arg.len()).sum::<usize>()
    }

    /// Valkey's line, which tools parse. It is printable ASCII, whatever the arguments hold.
    fn text(&self) -> String {
        let Self { unix_time, address, args, .. } = self;
        let mut text = format!("{}.{:06} [0 {address}]", unix_time.as_secs(), unix_time.subsec_micros());
        for arg in args {
            text += " \"";
            for &byte in arg {
                match byte {
                    0x07 => text += r"\a",
                    0x08 => text += r"\b",
                    b' '..=b'~' if byte != b'"' && byte != b'\\' => text.push(byte.into()),
                    _ => write!(text, "{}", byte.escape_ascii()).expect("a string takes any text"),
                }
            }
            text.push('"');
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use ed_raft::Time;

    use super::*;
    use crate::observe::clients::Clients;

    fn seen(args: &[&[u8]]) -> Seen {
        let (unix_time, args) = (Duration::from_micros(7_000_042), args.iter().map(|arg| arg.to_vec()).collect());
        Seen { unix_time, address: ([127, 0, 0, 1], 9).into(), args, subject: Subject::AnyKey }
    }

    #[test]
    fn a_line_is_valkeys_and_any_byte_stays_text() {
        let line = seen(&[b"set", b"it's \"a\"\\", b"\r\n\t\x07\x08\x1b\xff"]).text();
        assert_eq!(line, r#"7.000042 [0 127.0.0.1:9] "set" "it's \"a\"\\" "\r\n\t\a\b\x1b\xff""#);
        assert!(seen(&[&Vec::from_iter(0..=255)]).text().bytes().all(|byte| matches!(byte, b' '..=b'~')));
    }

    #[test]
    fn a_flood_is_cut_to_the_allowance_and_a_monitor_that_never_reads_holds_up_no_other() {
        let (monitors, address) = (Monitors::default(), seen(&[]).address);
        let [reader, stalled] = [(); 2].map(|()| {
            monitors.join(Clients::default().add(address, address, Time::ZERO, edkv_session::Permissions::new(true)))
        });
        let cost_taken = |it: &Monitor| it.take().iter().map(|it| it.len()).sum::<usize>() * seen(&[b"ping"]).cost();
        for tick in 0..200 {
            while monitors.has_allowance() {
                monitors.offer(seen(&[b"ping"]));
            }
            monitors.tick();
            assert!(cost_taken(&reader).abs_diff(if tick == 0 { MAX_COST } else { COST_PER_TICK / 2 }) < 200);
        }
        assert!(cost_taken(&stalled) < 2 * MAX_COST && monitors.dropped.load(Relaxed) > 0);
        drop((reader, stalled));
        monitors.tick();
        assert!(!monitors.has_any());
    }
}
