//! Fault injection for real clusters, with a checker for the five promises.
//!
//! The clients of [`load`] use the cluster while a [`scenario`] injects faults. Everything that the clients send and
//! receive goes into a [`record`]. [`check`] then checks the record. The checker does not trust the store to say what
//! was lost: it derives that from the reads. A [`report`] presents the result.
//!
//! Only [`scenario`] needs the cluster to be on this machine, and [`check`] needs no cluster at all.

pub mod check;
pub mod fault_list;
pub mod load;
pub mod record;
pub mod report;
pub mod scenario;
