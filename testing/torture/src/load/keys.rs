//! How the clients choose shards and keys, and the bytes of keys and values.

use std::ops::Range;

use edkv_cluster::{ClusterFile, Placement};
use edkv_wire::key_for_shard;
use fastrand::Rng;

use crate::record::{Found, Key, OpId};

/// One shard in this many is quiet: it gets a few puts a second and no syncs, so nothing forces early replication.
const QUIET_ONE_IN: u32 = 8;
/// One call in this many goes to any busy shard, instead of one whose home is the caller's zone.
const FAR_ONE_IN: u8 = 10;
const HOT_KEYS_PER_SHARD: u32 = 2;
const VALUE_BYTES: std::ops::RangeInclusive<usize> = 64..=256;

pub(super) struct Keys {
    /// A random id that makes this run's keys and values differ from those of any other run.
    run: u32,
    /// For each shard, a hash tag that maps to the shard. After a split, a record still goes by these numbers: each then
    /// stands for whichever shard has its tag.
    tags: Vec<String>,
    /// The busy shards, which come first among the shards in use. The rest are quiet.
    busy: Range<u32>,
    /// For each zone, the shards in use whose home is that zone.
    homes: Vec<Vec<u32>>,
    drivers_per_shard: u32,
}

impl Keys {
    pub(super) fn new(file: &ClusterFile, placement: &Placement, shards: &Range<u32>, drivers: u32) -> Self {
        let busy = shards.start..shards.end - shards.len() as u32 / QUIET_ONE_IN;
        let at_home = |zone| shards.clone().filter(|&shard| placement.home_node(shard).zone == zone).collect();
        Self {
            run: fastrand::u32(..),
            tags: (0..file.shards).map(|shard| key_for_shard(shard, file.shards)).collect(),
            homes: file.zones().into_iter().map(at_home).collect(),
            drivers_per_shard: drivers.div_ceil(busy.len() as u32).max(1),
            busy,
        }
    }

    /// The shards whose home is `zone`: the busy ones, and the quiet ones.
    pub(super) fn at_home(&self, zone: usize) -> (&[u32], &[u32]) {
        let shards = &self.homes[zone];
        shards.split_at(shards.partition_point(|&shard| self.is_busy(shard)))
    }

    pub(super) fn is_busy(&self, shard: u32) -> bool {
        self.busy.contains(&shard)
    }

    pub(super) fn busy_share(&self, zone: usize) -> f64 {
        self.at_home(zone).0.len() as f64 / self.busy.len() as f64
    }

    /// A busy shard for a client of `zone`.
    pub(super) fn pick_shard(&self, zone: usize) -> u32 {
        pick_near(self.at_home(zone).0).unwrap_or_else(|| fastrand::u32(self.busy.clone()))
    }

    pub(super) fn pick_driver(&self) -> Key {
        Key::Driver(fastrand::u32(..self.drivers_per_shard))
    }

    pub(super) fn pick_hot(&self) -> Key {
        Key::Hot(fastrand::u32(..HOT_KEYS_PER_SHARD))
    }

    /// A key that routes a whole-shard call to `shard`.
    pub(super) fn tag(&self, shard: u32) -> &str {
        &self.tags[shard as usize]
    }

    pub(super) fn name(&self, shard: u32, key: impl std::fmt::Display) -> String {
        format!("torture-{:x}{{{}}}{key}", self.run, self.tag(shard))
    }

    /// The inverse of [`Self::name`]. `None` for a key that is not of this run.
    pub(super) fn parse(&self, name: &[u8]) -> Option<(usize, Key)> {
        let (run, rest) = str::from_utf8(name).ok()?.strip_prefix("torture-")?.split_once('{')?;
        let (tag, rest) = rest.split_once('}')?;
        let (shard, (kind, number)) = (self.tags.iter().position(|it| it == tag)?, rest.split_once(':')?);
        let kind = match kind {
            "trip" => Key::Trip,
            "driver" => Key::Driver,
            "hot" => Key::Hot,
            _ => return None,
        };
        (u32::from_str_radix(run, 16) == Ok(self.run)).then_some((shard, kind(number.parse().ok()?)))
    }

    /// The value of a put: the put's id, followed by pseudo-random bytes that the id determines.
    pub(super) fn value(&self, put: OpId) -> Vec<u8> {
        let mut noise = Rng::with_seed(u64::from(self.run) << 32 | u64::from(put));
        let mut value = vec![0; noise.usize(VALUE_BYTES)];
        noise.fill(&mut value);
        value[..size_of::<OpId>()].copy_from_slice(&put.to_le_bytes());
        value
    }

    /// Identifies the put that wrote a value.
    pub(super) fn recognise(&self, value: Option<&[u8]>) -> Found {
        let Some(value) = value else { return Found::Absent };
        let put = value.first_chunk().map(|&id| OpId::from_le_bytes(id));
        put.filter(|&put| self.value(put) == value).map_or(Found::Garbage, Found::Value)
    }
}

/// Picks one of `near`. Returns `None` one time in [`FAR_ONE_IN`], so that the caller picks any shard.
pub(super) fn pick_near(near: &[u32]) -> Option<u32> {
    fastrand::choice(near).copied().filter(|_| fastrand::u8(..FAR_ONE_IN) != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_names_its_put_only_if_it_is_whole_and_of_this_run() {
        let of_run = |run| Keys { run, tags: Vec::new(), busy: 0..0, homes: Vec::new(), drivers_per_shard: 0 };
        let (keys, mut value) = (of_run(1), of_run(1).value(7));
        assert_eq!(keys.recognise(Some(&value)), Found::Value(7));
        assert_eq!(of_run(2).recognise(Some(&value)), Found::Garbage);
        assert_eq!(keys.recognise(Some(&value[..40])), Found::Garbage);
        value[40] ^= 1;
        assert_eq!(keys.recognise(Some(&value)), Found::Garbage);
    }
}
