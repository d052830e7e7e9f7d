//! Holds a real cluster to its promises.
//!
//! Clients load the cluster while faults strike it, and write down everything they send and get back: the
//! [`record`]. Then [`check`] judges that record. It never asks the store what it lost: it works that out from the
//! reads.

pub mod check;
pub mod record;
pub mod report;
