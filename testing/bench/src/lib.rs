//! The benchmark behind `edkv bench`: Kestrel's workload, sent open-loop with every answer checked, against edkv, Redis
//! or a null server.
//!
//! A [`run()`] sends a [`Workload`] from some [`Clients`] to one [`Target`], optionally with an [`Event`] part-way, and
//! returns a [`Report`]. The modules, from the top down:
//!
//! - `run` runs one measurement, and `sweep` repeats runs at rising rates for `plot`.
//! - `servers` starts the target on this machine, if asked, and measures its resource usage. `null_server` is the
//!   simplest target.
//! - `layout` finds the target's shards, and `cores` keeps the target off the generators' cores.
//! - `load` decides what is sent when, and checks the answers. It also has a second workload, [`Dispatch`].
//! - `faults` applies a chain of faults, and reports on each step.
//! - `flood` adds a second client, which sends more than the target can handle.
//! - `driver` sends the requests, through edkv's client or through plain Redis connections.
//! - `report` collects the statistics.
//!
//! [`race`] is a second benchmark, a closed loop that finds the most that each store can carry.
//!
//! `docs/operations/benchmark.md` explains how to use the benchmark, and the reasons for its method.

mod busy_poll;
mod cores;
mod driver;
mod faults;
mod flood;
mod layout;
mod load;
mod null_server;
mod options;
mod plot;
pub mod race;
pub mod report;
mod run;
mod servers;
mod sweep;

pub use driver::DriverKind;
pub use faults::{Step, StepReport};
pub use flood::FloodReport;
pub use load::{BeginAt, Clients, Dispatch, Hot, Op, Part, Workload};
pub use null_server::NullServer;
pub use options::{Options, Target};
pub use plot::{Point, plot};
pub use report::Report;
pub use run::run;
pub use servers::{Event, Setup};
pub use sweep::Sweep;

/// Runs `work` on this thread, in a new event loop.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build_local(Default::default())?;
    runtime.block_on(work)
}
