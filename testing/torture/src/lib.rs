//! Holds a real cluster to its promises.
//!
//! The clients of [`load`] work the cluster while a [`scenario`] hurts it, and write down everything that they send
//! and get back: the [`record`]. Then [`check`] judges the record. It never asks the store what it lost: it works that
//! out from the reads. A [`report`] tells the result.
//!
//! Only [`scenario`] needs the cluster to be on this machine, and [`check`] needs no cluster at all.

pub mod check;
pub mod fault_list;
pub mod load;
pub mod record;
pub mod report;
pub mod scenario;
