//! What a node does for all of its replicas, in the server and in every simulator.
//!
//! - [`Agenda`] says when each of a worker's replicas is due, and which worker has it next.
//! - [`Round`] polls each replica, and gathers the messages and the records for the log.
//! - [`Conditions`] is all that a replica must be told before it is polled.
//! - [`Shares`] divides `max_memory`, and gives each replica its budget.

mod agenda;
mod round;
mod shares;

pub use self::agenda::{Agenda, Candidates, Duty};
pub use self::round::{Calm, Conditions, Leftovers, Resources, Round};
pub use self::shares::{Shares, Totals};
