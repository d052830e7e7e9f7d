//! What a cluster reports about itself.

pub(crate) mod info;
pub(crate) mod metrics;
mod real_tools;
mod reported_nodes;
mod slow;
mod statistics;
