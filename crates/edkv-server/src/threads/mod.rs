//! Starts threads and their event loops, and sets their scheduler time slices.

mod lanes;
mod loads;
mod log_load;
mod seat;
mod time_slice;

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

pub(crate) use self::lanes::Lanes;
#[cfg(feature = "test-hooks")]
pub use self::lanes::force_lanes;
pub(crate) use self::loads::{
    ClientTime, Loads, count_as_replication, count_lock_wait, count_spare_time, is_saturated,
};
pub(crate) use self::log_load::LogLoad;
pub(crate) use self::time_slice::{TimeSlice, count_client_time, replication_lag};

/// A thread's scheduler time slice. Linux's default of about 3 ms is three times a put's whole latency budget, and in a
/// virtual machine Linux often wakes a thread on a busy core although others are idle.
#[derive(Clone, Copy)]
pub(crate) struct Slice(Duration);

impl Slice {
    /// A thread with a shorter slice preempts one with a longer, so urgent threads get the shortest that Linux allows.
    pub(crate) const URGENT: Self = Self(Duration::from_micros(100));
    pub(crate) const BACKGROUND: Self = Self(Duration::from_micros(300));

    /// Requests this slice for the calling thread. That needs no privilege, and changes no thread's share of the CPU.
    /// Kernels before 6.12 ignore the request, and a sandbox may refuse it. Either only costs latency.
    #[expect(unsafe_code, reason = "no safe wrapper of sched_setattr exists")]
    fn request(self) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
            sched_priority: 0,
            sched_runtime: self.0.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel reads `size` bytes of `attributes`, which outlives the call, and writes nothing.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

pub(crate) fn spawn(name: String, slice: Slice, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let run = move || {
        // A thread inherits the seat of the one that starts it.
        seat::roam();
        slice.request();
        if slice.0 > Slice::URGENT.0 {
            seat::SEAT.with_borrow_mut(seat::Seat::stand);
        }
        work();
    };
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

/// Leaves the calling thread about a tenth of a core that another thread wants. Any less, and it could hold a lock for long.
pub(crate) fn give_way() {
    seat::roam();
    Slice::BACKGROUND.request();
    // On Linux, each thread has its own niceness. A sandbox may refuse, which only costs latency.
    _ = rustix::process::nice(10);
}

pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// A handle to a thread that runs a single-threaded tokio runtime.
#[derive(Clone)]
pub(crate) struct EventLoop(mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>);

impl EventLoop {
    pub(crate) fn start(name: String, slice: Slice) -> io::Result<Self> {
        let (sender, mut jobs) = mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>();
        let mut builder = Builder::new_current_thread();
        builder
            .enable_all()
            .on_thread_start(seat::roam)
            .on_thread_park(loads::on_park)
            .on_thread_unpark(loads::on_unpark);
        let (report, failure) = std::sync::mpsc::channel();
        spawn(name, slice, move || match builder.build_local(Default::default()) {
            Err(error) => drop(report.send(error)),
            Ok(runtime) => runtime.block_on(async move {
                drop(report);
                while let Some(job) = jobs.recv().await {
                    job();
                }
                std::future::pending().await
            }),
        })?;
        failure.recv().map_or(Ok(Self(sender)), Err)
    }

    /// Like [`Self::spawn`], but the returned future waits for the task, and dropping that future ends the task.
    pub(crate) fn run<Task, Make>(&self, task: Make) -> impl Future<Output = ()> + use<Task, Make>
    where
        Task: Future<Output = ()> + 'static,
        Make: FnOnce() -> Task + Send + 'static,
    {
        let (mut running, ended) = oneshot::channel::<()>();
        self.spawn(async move || tokio::select! { () = task() => {}, () = running.closed() => {} });
        async { _ = ended.await }
    }

    /// Makes a `task` on the thread, and runs it there.
    pub(crate) fn spawn<Task: Future<Output = ()> + 'static>(&self, task: impl FnOnce() -> Task + Send + 'static) {
        // The thread never exits, so this cannot fail.
        let _ = self.0.send(Box::new(move || drop(spawn_local(task()))));
    }
}
