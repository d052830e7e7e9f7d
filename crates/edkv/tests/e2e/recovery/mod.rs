//! Disks and machines that are lost, or come back out of date.

pub(crate) mod cluster_identity;
mod disks_of_other_clusters;
mod earlier_orders;
mod forgotten_splits;
pub(crate) mod lost_majorities;
mod mistakes;
mod old_disks;
mod returning_machines;
mod staggered_wipes;
