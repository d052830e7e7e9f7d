//! Measures the machine for the node's [vitals](edkv_core::vitals), on the control thread.
//!
//! The kernel counts how long each thread has waited for a core. It does not count the time for which a signal or a
//! hypervisor has stopped the process. That shows as a timer which is later than those waits and the thread's own work explain.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::vitals::{Machine, period};
use tokio::time::sleep;

use super::Replication;
use crate::clock;

/// A timer may be this late on a sound machine.
const TIMER_SLACK: Duration = Duration::from_millis(3);
/// Timers that are a heartbeat apart miss most of a short stop. So for two leases after one, there are so many in a lease.
const TIMERS_AFTER_A_STOP: u32 = 40;
/// The node's own threads fill its cores if they take this part of them.
const SATURATED: f32 = 0.75;

/// The kernel's counts of one thread's time. They stay at zero if the kernel keeps none.
struct ThreadTimes {
    file: Option<File>,
    totals: [Duration; 2],
}

impl ThreadTimes {
    fn of(thread: &Path) -> Self {
        let mut times = Self { file: File::open(thread.join("schedstat")).ok(), totals: Default::default() };
        times.take();
        times
    }

    fn of_loops() -> Vec<Self> {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|it| it.path());
        let is_loop = |thread: &Path| fs::read_to_string(thread.join("comm")).is_ok_and(|it| it.starts_with("loop-"));
        threads.filter(|it| is_loop(it)).map(|it| Self::of(&it)).collect()
    }

    /// How long the thread has run since the last call, and how long it has waited for a core.
    fn take(&mut self) -> [Duration; 2] {
        let totals = self.read().unwrap_or(self.totals);
        let before = std::mem::replace(&mut self.totals, totals);
        [0, 1].map(|which| totals[which].saturating_sub(before[which]))
    }

    fn read(&self) -> Option<[Duration; 2]> {
        let mut line = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut counts = str::from_utf8(&line[..length]).ok()?.split(' ').map(|it| it.parse().ok());
        Some([counts.next()??, counts.next()??].map(Duration::from_nanos))
    }
}

/// Names the machine, and the cgroup whose quota this process shares.
fn name_of_machine() -> DefaultHasher {
    let mut hasher = DefaultHasher::new();
    ["/proc/sys/kernel/random/boot_id", "/proc/self/cgroup"].map(|it| fs::read(it).ok()).hash(&mut hasher);
    fs::read_link("/proc/self/ns/cgroup").ok().hash(&mut hasher);
    hasher
}

/// Adds the cores that the process may use, which can change while it runs.
fn name_of_cores(mut machine: DefaultHasher) -> u64 {
    rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).ok().hash(&mut machine);
    machine.finish()
}

pub(super) async fn watch(Replication { cluster, replicas, loads, .. }: Replication) {
    // A thread that has only just been started has no name yet.
    sleep(cluster.settings().timing.lease).await;
    let (mut own, mut loops) = (ThreadTimes::of(Path::new("/proc/thread-self")), ThreadTimes::of_loops());
    let (core_count, mut is_alert_until) = (loads.cores, Time::ZERO);
    let (vitals, machine, mut logged) = (replicas.leases.vitals(), name_of_machine(), None);
    loop {
        let (timing, began, cpu) = (cluster.settings().timing, clock::boot_time(), clock::process_cpu_time());
        let ([mut stopped, mut waited, mut latest], mut now) = ([Duration::ZERO; 3], began);
        // The period ends a heartbeat before the next reading, which thus has new figures.
        let (early, lease) = (timing.heartbeat_interval(), period(timing.lease));
        while now + early < (began + early).next_multiple_of(lease) {
            let step = if now < is_alert_until { lease / TIMERS_AFTER_A_STOP } else { early };
            let due = now.next_multiple_of(step);
            sleep(due - now).await;
            now = clock::boot_time();
            let [ran, wait] = own.take();
            let stop = (now - due).saturating_sub(ran + wait);
            if stop > TIMER_SLACK {
                (stopped, is_alert_until) = (stopped + stop, now + lease * 2);
            }
            (waited, latest) = (waited + wait, latest.max(now - due));
        }
        let share = |time: Duration| time.div_duration_f32(now - began);
        let cpu = clock::process_cpu_time() - cpu;
        // The node's other threads explain a part of a loop's waits.
        let for_others = |[ran, wait]: [Duration; 2]| wait.saturating_sub(cpu.saturating_sub(ran) / core_count as u32);
        match (std::mem::replace(&mut logged, vitals.aside_for()), logged) {
            (None, Some(symptom)) => tracing::warn!(reading = ?vitals.reading(), "stepping aside, as {symptom}"),
            (Some(_), None) => tracing::info!("no longer aside"),
            _ => tracing::trace!(reading = ?vitals.reading(), "vitals"),
        }
        cluster.packets.totals().into_iter().for_each(|(peer, it)| vitals.note_packets(peer, it.sent, it.resent));
        vitals.set_policy(cluster.settings().step_aside);
        vitals.note_machine(Machine {
            stopped: share(stopped),
            crowded: share(loops.iter_mut().map(|it| for_others(it.take())).fold(waited, Duration::max)),
            pulses_waited: share(waited.max(latest)),
            is_saturated: share(cpu) >= core_count as f32 * SATURATED,
            cores: name_of_cores(machine.clone()),
        });
    }
}
