//! The keys that this process owns, and the popularity of each.
//!
//! Only the process that sends every put of a key can check that key's gets. So processes that load one cluster
//! together split the keys, and each process sends the share of the traffic that belongs to its keys.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::Clients;
use super::city::CITY_KEY;
use super::versions::Versions;
use super::workload::{Hot, Workload};
use crate::layout::{Layout, Shard};
use crate::report::Class;

/// This many hot keys, such as an airport's queue, get `HOT_SHARE` of the traffic.
const HOT_KEYS: usize = 16;
const HOT_SHARE: f64 = 0.05;

/// One key in this many has a companion key that holds a large value.
const KEYS_PER_LARGE_KEY: usize = 1000;
pub(super) const SMALL_KEY_PREFIX: &str = "driver:";
pub(crate) const LARGE_KEY_PREFIX: &str = "photo:{driver:";

/// The `index`th of `count` equal parts of the keys, written `1/4` to `4/4`.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub(crate) index: u32,
    count: u32,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("write it as 2/4, for the second of four parts")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!((1..=count).contains(&index), "parts count from 1/{count} to {count}/{count}");
        Ok(Self { index, count })
    }
}

/// Key names are built on demand, on the stack.
type Name = SmallVec<[u8; 32]>;

/// One key. Each has its own cache line, so one memory read fetches the whole key, and hot keys have no false sharing.
#[repr(align(64))]
pub(crate) struct Key {
    pub(crate) number: u32,
    pub(crate) shard: u16,
    pub(crate) large: bool,
    pub(crate) class: Class,
    pub(crate) versions: Mutex<Versions>,
}

impl Key {
    pub(crate) fn name(&self) -> Name {
        name(self.number, self.large)
    }

    fn is_hot(&self) -> bool {
        self.class == Class::Hot
    }
}

/// A large value's key has the same hash tag, and so the same shard, as the small value's key with the same number.
pub(super) fn name(number: u32, large: bool) -> Name {
    let mut digits = itoa::Buffer::new();
    let (before, after) = if large { (LARGE_KEY_PREFIX, "}") } else { (SMALL_KEY_PREFIX, "") };
    let mut name = Name::from_slice(before.as_bytes());
    name.extend_from_slice(digits.format(number).as_bytes());
    name.extend_from_slice(after.as_bytes());
    name
}

pub(crate) struct Keys {
    /// The keys of small values, most popular first, followed by the keys of large values.
    pub(crate) all: Vec<Key>,
    small: usize,
    /// With `--hot-puts`, the indexes of the hot shard's keys, and the fraction of the requests that are kept for them.
    hot_shard: (Vec<usize>, f64),
    /// The fraction of the workload's traffic that this process sends.
    pub(crate) share: f64,
}

impl Keys {
    /// If the run `has_repair`, the node that dies is the home node of shard 0.
    pub(crate) fn new(
        workload: &Workload,
        clients: &Clients,
        layout: &Layout,
        has_repair: bool,
    ) -> anyhow::Result<Self> {
        let key = |number, large| {
            let name = name(number, large);
            let shard = layout.shard_of(if workload.dispatch.is_on { CITY_KEY.as_bytes() } else { &name });
            let zones = clients.zone.as_ref().zip(layout.shards[shard].home_zone.as_ref());
            let class = match zones {
                _ if workload.hot_puts > 0 && shard == 0 => Class::Hot,
                Some((ours, home)) if ours != home => Class::CrossZone,
                _ if has_repair && layout.shards[shard].address == layout.shards[0].address => Class::Repaired,
                _ => Class::SameZone,
            };
            Key { number, shard: shard as u16, large, class, versions: Mutex::default() }
        };
        let (is_ours, Part { index, count }) = (shards_of_part(clients, layout), clients.part);
        // A fleet's keys may not fit in one machine's memory, so the other parts' are only counted.
        let (mut everyones, mut everyones_hot) = (0, 0);
        let mut all: Vec<_> = (0..if workload.hot == Some(Hot::Key) { 1 } else { workload.keys })
            .map(|number| key(number, false))
            .filter(|key| workload.hot != Some(Hot::Shard) || key.shard == 0)
            .inspect(|key| (everyones, everyones_hot) = (everyones + 1, everyones_hot + usize::from(key.is_hot())))
            .filter(|key| is_ours[usize::from(key.shard)] && (clients.by_node || key.number % count == index - 1))
            .collect();
        ensure!(workload.hot_puts <= workload.puts, "--hot-puts are a part of --puts, and cannot be more");
        ensure!(workload.hot_puts == 0 || everyones_hot > 0, "no key is in the hot shard: raise --keys");
        let hot = f64::from(workload.hot_puts) / f64::from(workload.puts.max(1));
        let hot_share = hot * all.iter().filter(|key| key.is_hot()).count() as f64 / everyones_hot.max(1) as f64;
        let share = hot_share + (1.0 - hot) * all.len() as f64 / everyones as f64;
        all.retain(|key| clients.half.is_none_or(|half| key.number / count % 2 == half));
        let small = all.len();
        ensure!(small > 0, "no key is left for this process: check --zone, --part and --keys");
        let hot_keys: Vec<_> = (0..small).filter(|&index| all[index].is_hot()).collect();
        ensure!(hot_share == 0.0 || !hot_keys.is_empty(), "no key is in the hot shard: raise --keys");
        let hot_shard = (hot_keys, hot_share / share);
        if workload.large > 0 {
            let large: Vec<_> = all.iter().step_by(KEYS_PER_LARGE_KEY).map(|small| key(small.number, true)).collect();
            all.extend(large);
        }
        Ok(Self { all, small, hot_shard, share })
    }

    /// The index in [`Keys::all`] of the next request's key.
    pub(crate) fn pick(&self, large: bool, random: &mut fastrand::Rng) -> usize {
        if large {
            random.usize(self.small..self.all.len())
        } else if self.hot_shard.1 > 0.0 && random.f64() < self.hot_shard.1 {
            self.hot_shard.0[by_popularity(self.hot_shard.0.len(), random)]
        } else {
            by_popularity(self.small, random)
        }
    }
}

/// For each shard, whether this process may have keys in it.
fn shards_of_part(clients: &Clients, layout: &Layout) -> Vec<bool> {
    let is_near = |shard: &Shard| !clients.home_only || shard.home_zone.is_none() || shard.home_zone == clients.zone;
    let nodes = BTreeSet::from_iter(layout.shards.iter().filter(|shard| is_near(shard)).map(|shard| &shard.address));
    let Part { index, count } = clients.part;
    let ours = BTreeSet::from_iter(nodes.into_iter().skip(index as usize - 1).step_by(count as usize));
    layout.shards.iter().map(|shard| is_near(shard) && (!clients.by_node || ours.contains(&shard.address))).collect()
}

/// One of `count` keys, of which the first are the most popular.
fn by_popularity(count: usize, random: &mut fastrand::Rng) -> usize {
    if random.f64() < HOT_SHARE {
        random.usize(..HOT_KEYS.min(count))
    } else {
        // Squaring gives the busiest hundredth of the drivers a tenth of the traffic, and still reaches every driver.
        (random.f64().powi(2) * count as f64) as usize
    }
}
