//! Starts threads and their event loops, and sets their scheduler time slices.

pub(crate) mod busy_period;
pub(crate) mod priority;

use std::io;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};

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
        slice.request();
        work();
    };
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

pub(crate) fn runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(busy_period::on_park)
        .on_thread_unpark(busy_period::on_unpark)
        .build()
}

/// A handle to a thread that runs a single-threaded tokio runtime.
#[derive(Clone)]
pub(crate) struct EventLoop(mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>);

impl EventLoop {
    pub(crate) fn start(name: String, slice: Slice) -> io::Result<Self> {
        let (runtime, (sender, mut jobs)) = (runtime()?, mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>());
        spawn(name, slice, move || {
            LocalSet::new().block_on(&runtime, async move {
                while let Some(job) = jobs.recv().await {
                    job();
                }
                std::future::pending().await
            })
        })?;
        Ok(Self(sender))
    }

    /// Starts `count` threads, named `kind-0`, `kind-1` and so on.
    pub(crate) fn start_many(kind: &str, count: usize, slice: Slice) -> io::Result<Vec<Self>> {
        (0..count).map(|number| Self::start(format!("{kind}-{number}"), slice)).collect()
    }

    /// Runs `start` on the thread to get a handler. Then spawns the handler's task there for each of `connections`.
    pub(crate) fn serve<C: Send + 'static, Handler, Task>(
        &self,
        mut connections: mpsc::Receiver<C>,
        start: impl FnOnce() -> Handler + Send + 'static,
    ) where
        Handler: Fn(C) -> Task + 'static,
        Task: Future<Output = io::Result<()>> + 'static,
    {
        let accept = move |serve_one: Handler| async move {
            while let Some(connection) = connections.recv().await {
                let task = serve_one(connection);
                spawn_local(async { task.await.inspect_err(|error| tracing::debug!("a connection ended: {error}")) });
            }
        };
        // The thread never exits, so this cannot fail.
        let _ = self.0.send(Box::new(move || drop(spawn_local(accept(start())))));
    }
}
