//! Cluster versions, and the data and messages of other builds.

mod formats;
mod last_release;
mod mixed_forwarding;
mod old_meta_group;
mod versions;
