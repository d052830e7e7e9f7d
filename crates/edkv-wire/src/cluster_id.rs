//! The date in a cluster's id, by which a client tells a restored cluster from an earlier one that has returned.
//!
//! An id is a Unix time in milliseconds, followed by [`RANDOM_BITS`] random bits. Older builds drew the whole id at
//! random, and nearly all such ids show a date too late to be true.

const RANDOM_BITS: u32 = 16;
/// In the year 2109.
const END_OF_DATES: u64 = 1 << 42;

/// The id of a cluster that is made at `unix_ms`.
pub fn dated_cluster_id(unix_ms: u64, random: u64) -> u64 {
    unix_ms.max(1) << RANDOM_BITS | (random % (1 << RANDOM_BITS))
}

/// When the cluster `id` was made, in Unix milliseconds. `None`, which sorts first, if the id has no date.
pub fn date_of_cluster(id: u64) -> Option<u64> {
    Some(id >> RANDOM_BITS).filter(|&date| date < END_OF_DATES)
}
