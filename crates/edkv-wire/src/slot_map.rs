//! Which shard owns which slots.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{SLOTS, slot};

/// The meta group's number as a group. No shard ever has it.
pub const META_GROUP: u32 = u32::MAX;

/// A group's number in a log: a shard's number, or `meta`.
pub fn group_label(group: u32) -> impl fmt::Display {
    if group == META_GROUP { "meta".to_owned() } else { group.to_string() }
}

/// The range of slots that each shard owns. Clones share their contents.
///
/// Shards are numbered from zero, and a new shard takes the next number, so no number is ever reused. A shard's number
/// says nothing about its slots.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Ranges", into = "Ranges")]
pub struct SlotMap(Arc<Tables>);

/// The stored form: each shard's first and last slot.
type Ranges = Vec<(u16, u16)>;

struct Tables {
    /// By shard.
    ranges: Vec<RangeInclusive<u16>>,
    /// By shard: its [key](SlotMap::key_for), once any has been asked for.
    keys: OnceLock<Vec<&'static str>>,
    /// By slot. Every shard owns a slot, so its number fits.
    owners: [u16; SLOTS as usize],
}

/// The ranges are no [`SlotMap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("every slot must belong to exactly one shard, and every shard must own a slot")]
pub struct BadSlotMap;

impl SlotMap {
    /// The map in which shard `n` owns the `n`th of `ranges`.
    pub fn new(ranges: Vec<RangeInclusive<u16>>) -> Result<Self, BadSlotMap> {
        const UNOWNED: u16 = u16::MAX;
        let mut owners = [UNOWNED; SLOTS as usize];
        for (shard, range) in (0..).zip(&ranges) {
            let owned = owners.get_mut(usize::from(*range.start())..=usize::from(*range.end())).ok_or(BadSlotMap)?;
            if owned.is_empty() || owned.iter().any(|&owner| owner != UNOWNED) {
                return Err(BadSlotMap);
            }
            owned.fill(shard);
        }
        if owners.contains(&UNOWNED) {
            return Err(BadSlotMap);
        }
        Ok(Self(Arc::new(Tables { keys: OnceLock::new(), ranges, owners })))
    }

    /// The map of a new cluster: equal ranges, in order.
    ///
    /// # Panics
    ///
    /// Unless `shards` is from 1 to [`SLOTS`].
    pub fn even(shards: u32) -> Self {
        let first_of = |shard: u32| (shard * u32::from(SLOTS)).div_ceil(shards) as u16;
        let ranges = (0..shards).map(|shard| first_of(shard)..=first_of(shard + 1) - 1);
        Self::new(ranges.collect()).expect("there are at most as many shards as slots")
    }

    /// This map with a new shard, which takes `at` and the later slots of the same shard. Fails if a shard begins at `at`.
    pub fn split_at(&self, at: u16) -> Result<Self, BadSlotMap> {
        let mut ranges = self.0.ranges.clone();
        let parent = &mut ranges[self.shard_of(at) as usize];
        let child = at..=*parent.end();
        *parent = *parent.start()..=at.checked_sub(1).ok_or(BadSlotMap)?;
        ranges.push(child);
        Self::new(ranges)
    }

    /// How many shards there are.
    pub fn shard_count(&self) -> u32 {
        self.0.ranges.len() as u32
    }

    /// The number of every shard.
    pub fn shards(&self) -> Range<u32> {
        0..self.shard_count()
    }

    /// The shard that owns `slot`.
    #[inline]
    pub fn shard_of(&self, slot: u16) -> u32 {
        self.0.owners[usize::from(slot % SLOTS)].into()
    }

    /// The shard that holds `key`.
    #[inline]
    pub fn shard_of_key(&self, key: impl AsRef<[u8]>) -> u32 {
        self.shard_of(slot(key.as_ref()))
    }

    /// The slots that `shard` owns.
    ///
    /// # Panics
    ///
    /// If there is no such shard.
    pub fn slots_of(&self, shard: u32) -> RangeInclusive<u16> {
        self.0.ranges[shard as usize].clone()
    }

    /// The smallest decimal number that, as a key, hashes to `shard`. Commands about a whole shard, such as `ED.SYNC`,
    /// are also routed by a key.
    ///
    /// # Panics
    ///
    /// If there is no such shard.
    pub fn key_for(&self, shard: u32) -> &'static str {
        /// The smallest number of each slot. It outlives every map, so that a client can lend it and still change maps.
        static BY_SLOT: [OnceLock<Box<str>>; SLOTS as usize] = [const { OnceLock::new() }; SLOTS as usize];
        // One search serves every shard. A search for each would take time with the square of their number.
        let find_all = || {
            let (mut keys, mut missing) = (vec![""; self.0.ranges.len()], self.0.ranges.len());
            let (mut digits, mut number) = (itoa::Buffer::new(), 0u32);
            while missing > 0 {
                let key = digits.format(number);
                let slot = slot(key.as_bytes());
                if let found @ &mut "" = &mut keys[self.shard_of(slot) as usize] {
                    (*found, missing) = (BY_SLOT[usize::from(slot)].get_or_init(|| key.into()), missing - 1);
                }
                number += 1;
            }
            keys
        };
        self.0.keys.get_or_init(find_all)[shard as usize]
    }
}

/// A key that hashes to `shard` in a new cluster of `shards`, for tests and tools that have made that cluster.
pub fn key_for_shard(shard: u32, shards: u32) -> String {
    SlotMap::even(shards).key_for(shard).to_owned()
}

/// The smallest decimal number that, as a key, hashes to one of `slots`.
///
/// # Panics
///
/// If there is no such slot.
pub fn key_in(slots: &RangeInclusive<u16>) -> String {
    static BY_SLOT: OnceLock<Vec<u32>> = OnceLock::new();
    let slot_of = |number: u32| slot(itoa::Buffer::new().format(number).as_bytes());
    let find_all = || {
        let (mut numbers, mut missing) = (vec![u32::MAX; SLOTS.into()], SLOTS);
        for number in 0.. {
            let least = &mut numbers[usize::from(slot_of(number))];
            missing -= u16::from(*least == u32::MAX);
            *least = number.min(*least);
            if missing == 0 {
                break;
            }
        }
        numbers
    };
    // The table takes milliseconds to make, and only a narrow range needs it.
    let from_table = || slots.clone().map(|slot| BY_SLOT.get_or_init(find_all)[usize::from(slot)]).min();
    (0..2000).find(|&number| slots.contains(&slot_of(number))).or_else(from_table).expect("there is a slot").to_string()
}

impl PartialEq for SlotMap {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.ranges == other.0.ranges
    }
}

impl Eq for SlotMap {}

impl fmt::Debug for SlotMap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.ranges.fmt(f)
    }
}

impl TryFrom<Ranges> for SlotMap {
    type Error = BadSlotMap;

    fn try_from(ranges: Ranges) -> Result<Self, BadSlotMap> {
        Self::new(ranges.into_iter().map(|(first, last)| first..=last).collect())
    }
}

impl From<SlotMap> for Ranges {
    fn from(map: SlotMap) -> Self {
        map.0.ranges.iter().map(|range| (*range.start(), *range.end())).collect()
    }
}
