//! Starting the node's threads.

use std::io;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use crate::lane::awake;

/// How long a thread may keep a core from another that wants it. Linux's default of about 3 ms is three times a put's
/// whole budget, and in a virtual machine it often wakes a thread on a busy core though others are idle.
#[derive(Clone, Copy)]
pub(crate) struct Slice(Duration);

impl Slice {
    /// A thread with a shorter slice takes the core from one with a longer, so what is urgent gets the shortest there is.
    pub(crate) const URGENT: Self = Self(Duration::from_micros(100));
    pub(crate) const BACKGROUND: Self = Self(Duration::from_micros(300));

    /// Asks for this slice for the calling thread. It changes nobody's share of the processor, and needs no privilege.
    /// Kernels before 6.12 ignore it, and a sandbox may refuse it; either costs only latency.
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
        .on_thread_park(awake::on_park)
        .on_thread_unpark(awake::on_unpark)
        .build()
}

/// Starts a thread with an event loop of its own. `start` runs there first, and returns what makes a task of each
/// connection that comes out of `connections`.
pub(crate) fn spawn_event_loop<
    C: Send + 'static,
    Attend: Fn(C) -> Task,
    Task: Future<Output = io::Result<()>> + 'static,
>(
    name: String,
    slice: Slice,
    mut connections: mpsc::Receiver<C>,
    start: impl FnOnce() -> Attend + Send + 'static,
) -> io::Result<()> {
    let runtime = runtime()?;
    spawn(name, slice, move || {
        LocalSet::new().block_on(&runtime, async move {
            let attend = start();
            while let Some(connection) = connections.recv().await {
                let task = attend(connection);
                tokio::task::spawn_local(async {
                    if let Err(error) = task.await {
                        tracing::debug!("a connection ended: {error}");
                    }
                });
            }
        });
    })
}
