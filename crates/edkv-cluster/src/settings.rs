//! The settings that can change while a cluster runs. `edkv init` copies them from the cluster file into the
//! placement, and from then on only `edkv config set` changes them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use edkv_wire::standby::RoleOrder;
use edkv_wire::{EventClasses, Version};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::archive::ArchiveSettings;
use crate::regions::Regions;
use crate::validate::{invalid, require};
use crate::{Balance, Error, KeyPatterns, KeyPrefixes, size};

/// Below this range, no majority responds in time. A granted lease cannot be revoked, so the maximum limits a typo's
/// harm.
const LEASES: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_secs(60);
/// With this many, a lease survives a few lost heartbeats and still leaves time for a round trip.
const MIN_HEARTBEATS_PER_LEASE: u32 = 5;
/// Gossip runs twice a second, so a shorter time could not distinguish a dead node from a live one.
const MIN_SILENCE: Duration = Duration::from_secs(2);
/// A replica that is being read asks its leader three times within this age.
const REPLICA_AGES: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(60);

const ROLE: &str = "role";
const REGIONS: &str = "regions";
/// The sections that `edkv config` neither lists nor sets.
const HIDDEN: [&str; 2] = [ROLE, REGIONS];

/// The settings, or sections of settings, that came after the first cluster version. Before its version, such a setting
/// must keep its default. At its default it is not stored, so that an older build can read the placement.
const ADDED: &[(&str, Version)] = &[
    ("feed", Version::SECOND),
    ("write_off_after", Version::THIRD),
    (Settings::DURABLE_KEYS, Version::THIRD),
    ("feed_keys", Version::THIRD),
    ("balance", Version::THIRD),
    ("replica_max_age", Version::THIRD),
    (Settings::KEYSPACE_EVENTS, Version::THIRD),
    (Settings::DURABILITY, Version::FOURTH),
    ("volume_rollbacks", Version::FOURTH),
    ("archive", Version::FOURTH),
    (ROLE, Version::FOURTH),
    (REGIONS, Version::FOURTH),
    ("step_aside", Version::FOURTH),
];

/// A cluster's settings. Each has the same name and form as in the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The bytes of data at which a node refuses writes that add more.
    #[serde(with = "size::optional")]
    pub max_memory: Option<u64>,
    /// The highest copy rate of one move, in bytes a second. Flow control protects the clients at any rate.
    #[serde(with = "size")]
    pub move_rate: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere. `None` switches repair off.
    #[serde(with = "crate::duration::optional")]
    pub repair_after: Option<Duration>,
    /// How long a replica may be silent before the others go on without it, even through reboots. `None` means never.
    #[serde(default = "Settings::usual_write_off_after", with = "crate::duration::optional")]
    pub write_off_after: Option<Duration>,
    // "possible" by default. "never" gains shards that serve after a power cut from which a machine does not return. It is not
    // the default because one restored volume can then lose synced puts. Set it where nobody and nothing restores a volume.
    // See journal/3161-two-sound-disks.md.
    /// The operator's statement on whether a node can ever start on an earlier state of its volume.
    #[serde(default)]
    pub volume_rollbacks: Rollbacks,
    // Off by default. Gains replies that no failover can erase, with any Redis library. Off because a write to such a
    // key waits for a follower, and only the operator knows which keys are worth that. Set it for the keys that money
    // rests on. See journal/711-durable-keys.md.
    /// The keys on which a command replies only once all that it wrote or read is durable.
    #[serde(default)]
    pub durable_keys: KeyPatterns,
    // Every key by default. A narrower value keeps those keys' changes for longer in the same memory. Only the operator
    // knows which keys have consumers. Set it when busy keys have none. See journal/975-a-feed-of-a-few-keys.md.
    /// The keys whose changes the feed keeps.
    #[serde(default)]
    pub feed_keys: KeyPrefixes,
    /// The age of the oldest state that a read on a node's `replica` address may show.
    #[serde(default = "Settings::usual_replica_max_age", with = "crate::duration")]
    pub replica_max_age: Duration,
    // Off by default, as in Redis. Gains a message for each durable change. Off because every write then works out its
    // events. Turn on the classes that a subscriber needs. See journal/921-keyspace-events.md.
    /// The keyspace events that nodes send.
    #[serde(default)]
    pub notify_keyspace_events: EventClasses,
    /// When a sick node hands its shards to sounder nodes.
    #[serde(default)]
    pub step_aside: StepAside,
    /// How much a shard may acknowledge ahead of replication.
    pub window: Window,
    /// The lease and the heartbeat interval.
    pub timing: Timing,
    /// The change feed.
    #[serde(default)]
    pub feed: Feed,
    /// Balancing by load.
    #[serde(default)]
    pub balance: Balance,
    // `region` by default. `remote` gains that no confirmed write is lost with a region. Off because it needs a standby, and
    // each confirmation then crosses to that and fails without it. Turn it on if a lost charge is worse than a late one. See
    // journal/3080-durability-remote.md.
    /// Where a write must be before it counts as durable.
    #[serde(default)]
    pub durability: Durability,
    /// The archive. The cluster file lacks this section.
    #[serde(default)]
    pub archive: ArchiveSettings,
    /// The cluster's role, unless it has always been a primary. Only an [`AdminOp::Role`](crate::AdminOp::Role) changes it, and
    /// `edkv config` does not list it. It is stored here because no other part of a placement can gain a field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<RoleOrder>,
    /// The cluster's source or standby, which is hidden in the same way.
    #[serde(default, skip_serializing_if = "Regions::is_empty")]
    pub regions: Regions,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_memory: None,
            move_rate: bytesize::GIB,
            repair_after: Some(Duration::from_secs(60)),
            write_off_after: Self::usual_write_off_after(),
            volume_rollbacks: Rollbacks::default(),
            durable_keys: KeyPatterns::default(),
            feed_keys: KeyPrefixes::default(),
            replica_max_age: Self::usual_replica_max_age(),
            notify_keyspace_events: EventClasses::default(),
            step_aside: StepAside::default(),
            window: Window::default(),
            timing: Timing::default(),
            feed: Feed::default(),
            balance: Balance::default(),
            durability: Durability::default(),
            archive: ArchiveSettings::default(),
            role: None,
            regions: Regions::default(),
        }
    }
}

/// When a sick node hands its shards to sounder nodes. Clients in its zone then put across zones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StepAside {
    /// For any fault, even one that slows only syncs.
    #[default]
    Always,
    /// Not for links that slow only syncs.
    ForPuts,
    /// A leader is replaced only if it has all but stopped.
    Never,
}

impl StepAside {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A value of [`Settings::durability`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// On a majority of this cluster's zones.
    #[default]
    Region,
    /// There, and on a majority of its standby's zones.
    Remote,
}

/// A value of [`Settings::volume_rollbacks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rollbacks {
    /// A disk that has rebooted may be an old copy, and counts only once it has caught up.
    #[default]
    Possible,
    /// A disk that has rebooted counts at once, unless it is known to have lost data.
    Never,
}

impl Rollbacks {
    /// Whether this is the default.
    pub fn are_possible(&self) -> bool {
        *self == Self::Possible
    }
}

/// Limits on a shard's uncommitted tail. The leader refuses writes when any limit is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Window {
    /// The age of the oldest entry, and so the longest span of acknowledgements that one failure can erase.
    #[serde(with = "crate::duration")]
    pub age: Duration,
    /// The number of entries.
    pub entries: u64,
    /// The total size of the entries.
    #[serde(with = "size")]
    pub bytes: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { age: Duration::from_millis(250), entries: 50_000, bytes: 16 * bytesize::MIB }
    }
}

/// The protocol's two timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// How long a leader may serve after one response from a quorum, and so how long a failover must wait.
    #[serde(with = "crate::duration")]
    pub lease: Duration,
    /// The longest interval between an idle leader's heartbeats.
    #[serde(with = "crate::duration")]
    pub heartbeat: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { lease: Duration::from_millis(200), heartbeat: Duration::from_millis(40) }
    }
}

impl Timing {
    /// How often heartbeats are sent: every `heartbeat`, or more often if the lease is short.
    pub fn heartbeat_interval(&self) -> Duration {
        self.heartbeat.min(self.lease / MIN_HEARTBEATS_PER_LEASE)
    }
}

/// The settings of the change feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Feed {
    // Off by default. Gains a stream of each shard's durable changes, which at Kestrel's load arrive with a p99 of 14.1
    // to 15.1 ms. Off because it needs memory on every replica. Following every shard also raised put p99 by 13% to
    // 30%, and the servers' cores from 8.3-8.6 to 9.4-9.7. Turn it on when something consumes the changes. See
    // journal/105-the-feed-is-replicated-state.md, and journal/112-consumers-take-turns.md for the figures.
    /// The bytes of changes that each shard keeps. At 0 the feed is off.
    #[serde(with = "size")]
    pub keep: u64,
}

impl Feed {
    /// Whether no changes are kept.
    pub fn is_off(&self) -> bool {
        self.keep == 0
    }
}

impl Settings {
    /// The name of [`Self::durable_keys`].
    pub const DURABLE_KEYS: &str = "durable_keys";
    /// The name of [`Self::durability`].
    pub const DURABILITY: &str = "durability";
    /// The name of [`Self::notify_keyspace_events`].
    pub const KEYSPACE_EVENTS: &str = "notify_keyspace_events";

    /// Whether [`Self::durability`] is `remote`.
    pub fn is_remote(&self) -> bool {
        self.durability == Durability::Remote
    }

    /// The default [`Self::write_off_after`]. See journal/431-writing-off-an-absent-replica.md.
    pub fn usual_write_off_after() -> Option<Duration> {
        Some(Duration::from_secs(300))
    }

    /// The default [`Self::replica_max_age`].
    pub fn usual_replica_max_age() -> Duration {
        Duration::from_millis(500)
    }

    /// The value of each setting, by its name, such as `window.age`.
    pub fn list(&self) -> BTreeMap<String, String> {
        let text = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let flatten = |(name, value)| match value {
            Value::Table(section) => section.into_iter().map(|(key, it)| (format!("{name}.{key}"), text(it))).collect(),
            value => vec![(name, text(value))],
        };
        self.to_table().into_iter().filter(|(name, _)| !HIDDEN.contains(&name.as_str())).flat_map(flatten).collect()
    }

    /// These settings with one changed. `text` is written as in the cluster file, without quotation marks.
    pub fn with(&self, name: &str, text: &str) -> Result<Self, Error> {
        let mut table = self.to_table();
        let setting = match name.split_once('.') {
            Some((section, key)) => {
                table.get_mut(section).filter(|_| !HIDDEN.contains(&section)).and_then(|section| section.get_mut(key))
            }
            None => table.get_mut(name).filter(|value| !value.is_table()),
        };
        let names = || self.list().into_keys().collect::<Vec<_>>().join(", ");
        let setting = setting.ok_or_else(|| invalid(name, format!("cannot be set; the settings are {}", names())))?;
        *setting = match text.parse() {
            Ok(number) if setting.is_integer() => Value::Integer(number),
            _ => Value::String(text.to_owned()),
        };
        let changed: Self =
            table.try_into().map_err(|error| invalid(name, format!("cannot be {text:?}: {}", error.message())))?;
        changed.validate().map(|()| changed)
    }

    /// The oldest cluster version that has these settings.
    pub fn version(&self) -> Version {
        let stored = self.to_stored();
        let in_use = ADDED.iter().filter(|(name, _)| stored.contains_key(*name));
        in_use.map(|&(_, version)| version).max().unwrap_or(Version::FIRST)
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        let zero = [
            ("max_memory", self.max_memory == Some(0)),
            ("move_rate", self.move_rate == 0),
            ("window.age", self.window.age.is_zero()),
            ("window.entries", self.window.entries == 0),
            ("window.bytes", self.window.bytes == 0),
        ];
        zero.into_iter().try_for_each(|(name, is_zero)| require(!is_zero, name, "must be more than zero"))?;
        self.archive.validate()?;
        let waits = [
            ("repair_after", self.repair_after),
            ("write_off_after", self.write_off_after),
            ("balance.after", self.balance.after),
        ];
        for (name, after) in waits {
            let is_long_enough = after.is_none_or(|after| after >= MIN_SILENCE);
            require(is_long_enough, name, format!("must be at least {MIN_SILENCE:?}, or \"off\""))?;
        }
        let ages = format!("must be from {:?} to {:?}", REPLICA_AGES.start(), REPLICA_AGES.end());
        require(REPLICA_AGES.contains(&self.replica_max_age), "replica_max_age", ages)?;
        let (shortest, longest) = LEASES.into_inner();
        let range = format!("must be from {shortest:?} to {longest:?}");
        require(LEASES.contains(&self.timing.lease), "timing.lease", range)?;
        let least = shortest / MIN_HEARTBEATS_PER_LEASE;
        require(self.timing.heartbeat >= least, "timing.heartbeat", format!("must be at least {least:?}"))
    }

    fn to_table(&self) -> Table {
        Table::try_from(self).expect("every setting has a TOML form")
    }

    fn to_stored(&self) -> Table {
        let (mut table, defaults) = (self.to_table(), Self::default().to_table());
        table.retain(|name, value| ADDED.iter().all(|(added, _)| *added != name) || defaults.get(name) != Some(value));
        table
    }
}

/// The encoding of settings in a placement. Binary formats get TOML text, so that adding a setting changes no other
/// setting's encoding, and an unknown setting is an error.
pub(crate) mod by_name {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use toml::Table;

    use super::Settings;

    pub(crate) fn serialize<S: Serializer>(settings: &Settings, serializer: S) -> Result<S::Ok, S::Error> {
        let table = settings.to_stored();
        if serializer.is_human_readable() {
            table.serialize(serializer)
        } else {
            table.to_string().serialize(serializer)
        }
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Settings, D::Error> {
        let table = match deserializer.is_human_readable() {
            true => Table::deserialize(deserializer)?,
            false => String::deserialize(deserializer)?.parse().map_err(D::Error::custom)?,
        };
        table.try_into().map_err(|error| D::Error::custom(error.message()))
    }
}
