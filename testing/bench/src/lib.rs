//! The benchmark behind `edkv bench`: Kestrel's traffic, sent open-loop and checked, against edkv or a yardstick.
//!
//! A [`run()`] is a [`Workload`], sent by some [`Clients`] to one [`Target`], perhaps with an [`Event`] on the way. It
//! ends in a [`Report`]. From the top down:
//!
//! - `run` conducts it, and `sweep` repeats it at rising rates for `plot`.
//! - `servers` starts the target on this machine, if asked to, and meters it. `null_server` is the simplest target.
//! - `layout` says where its shards are, and `cores` keeps it out of the generators' way.
//! - `load` decides what is sent when, and judges the answers.
//! - `flood` adds a second client, which sends more than the target can carry.
//! - `driver` puts it on the wire, through edkv's client or through plain Redis connections.
//! - `report` keeps the count.
//!
//! `docs/operations/benchmark.md` says how to use it, and why it measures as it does.

mod cores;
mod driver;
mod flood;
mod layout;
mod load;
mod null_server;
mod options;
mod plot;
pub mod report;
mod run;
mod servers;
mod sweep;

pub use driver::DriverKind;
pub use flood::FloodReport;
pub use load::{Clients, Hot, Op, Part, Workload};
pub use null_server::NullServer;
pub use options::{Options, Target};
pub use plot::{Point, plot};
pub use report::Report;
pub use run::run;
pub use servers::{Event, Setup};
pub use sweep::Sweep;

/// Runs `work` on this thread, with an event loop of its own.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build_local(Default::default())?;
    runtime.block_on(work)
}
