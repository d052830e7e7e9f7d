//! What the placement says of archives: where this cluster writes its own, and which moment of one it shows.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use edkv_acl::Users;
use edkv_wire::Receipt;
use edkv_wire::standby::{Role, RoleId};
use serde::{Deserialize, Serialize};

use crate::admin_op::refuse;
use crate::validate::{invalid, require};
use crate::{BadAdminOp, Error, Placement, Settings};

const OFF: &str = "off";
const S3: &str = "s3://";
/// S3's limit on a key is 1,024 bytes, and the names in an archive need some of those.
const MAX_LOCATION_BYTES: usize = 800;
/// Each moment holds syncs up for a round trip, and is one more object.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
/// Snapshots are renewed within half of `archive.keep`, and must be of use to some moments meanwhile.
const LEAST_INTERVALS_KEPT: u32 = 10;
/// The settings that say what the keys mean to their users. The others are about a cluster's own machines and ties.
const RESTORED_SETTINGS: [&str; 4] = [Settings::DURABLE_KEYS, "feed.keep", "feed_keys", Settings::KEYSPACE_EVENTS];

/// The settings of the cluster's archive. Only `edkv config set` changes them, since it first has the nodes try the location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveSettings {
    // Off by default, since only the operator has a place for it. Gains a restore to any moment, for a copy of every write.
    // Set it in production. See journal/3100-the-archive.md.
    /// A [`Location`], or `off`. Workers often clone the settings, which allocates nothing by default.
    to: Cow<'static, str>,
    /// How long moments are kept. `None` means that nothing is deleted.
    #[serde(with = "crate::duration::optional")]
    pub keep: Option<Duration>,
    /// The time between two moments.
    #[serde(with = "crate::duration")]
    pub every: Duration,
}

impl Default for ArchiveSettings {
    fn default() -> Self {
        Self { to: OFF.into(), keep: None, every: Duration::from_secs(10) }
    }
}

impl ArchiveSettings {
    /// The name of the setting that has the location.
    pub const TO: &str = "archive.to";

    /// Where the archive is, unless it is off.
    pub fn location(&self) -> Option<Location> {
        self.to.parse().ok()
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        if self.to != OFF {
            self.to.parse::<Location>().map_err(|why| invalid(Self::TO, format!("is wrong: {why}")))?;
        }
        require(self.every >= SHORTEST_INTERVAL, "archive.every", format!("must be at least {SHORTEST_INTERVAL:?}"))?;
        let is_long_enough = self.keep.is_none_or(|keep| keep >= LEAST_INTERVALS_KEPT * self.every);
        let least = format!("must be at least {LEAST_INTERVALS_KEPT} times archive.every, or \"off\"");
        require(is_long_enough, "archive.keep", least)
    }
}

/// A place for objects. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Location {
    /// `s3://bucket/prefix`.
    Bucket {
        /// The bucket.
        name: String,
        /// It has no slash at either end, and may be empty.
        prefix: String,
    },
    /// An absolute path.
    Directory(PathBuf),
}

/// The text is no [`Location`]. The error does not quote it, since it may hold a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "give s3://BUCKET/PREFIX, with only letters, digits and -_.= between the slashes, or a directory's absolute path; \
     credentials go in the environment"
)]
pub struct BadLocation;

impl Location {
    /// Whether `text` is meant to name a bucket, and not a file.
    pub fn is_url(text: &str) -> bool {
        text.contains("://")
    }
}

impl FromStr for Location {
    type Err = BadLocation;

    fn from_str(text: &str) -> Result<Self, BadLocation> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.=".contains(letter);
        let is_name = |part: &str| !["", ".", ".."].contains(&part) && part.chars().all(is_plain);
        match text.strip_prefix(S3).map(|rest| rest.strip_suffix('/').unwrap_or(rest)) {
            _ if text.len() > MAX_LOCATION_BYTES || text.chars().any(char::is_control) => Err(BadLocation),
            Some(rest) if rest.split('/').all(is_name) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::Bucket { name: name.to_owned(), prefix: prefix.to_owned() })
            }
            None if text.starts_with('/') && !Self::is_url(text) => Ok(Self::Directory(text.into())),
            _ => Err(BadLocation),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bucket { name, prefix } if prefix.is_empty() => write!(f, "{S3}{name}"),
            Self::Bucket { name, prefix } => write!(f, "{S3}{name}/{prefix}"),
            Self::Directory(path) => path.display().fmt(f),
        }
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.to_string()
    }
}

impl TryFrom<String> for Location {
    type Error = BadLocation;

    fn try_from(text: String) -> Result<Self, BadLocation> {
        text.parse()
    }
}

/// What a moment of an archive has of its cluster's placement. Archives store it, so change no field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    settings: BTreeMap<String, String>,
    users: Users,
}

impl Rules {
    /// The users and settings of `placement`.
    pub fn of(placement: &Placement) -> Self {
        let mut settings = placement.settings.list();
        settings.retain(|name, _| RESTORED_SETTINGS.contains(&name.as_str()));
        Self { settings, users: placement.users.clone() }
    }
}

/// One moment of one archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shown {
    /// The archive.
    pub from: Location,
    /// The first id of the cluster that wrote it.
    pub cluster: RoleId,
    /// The moment's time.
    pub unix_ms: u64,
}

impl Shown {
    /// The position of a `shard` that has this moment. See [`Receipt::is_of_archive`].
    pub fn position(&self, shard: u32) -> Receipt {
        Receipt { history: self.cluster.0.get(), shard, epoch: 0, index: self.unix_ms }
    }
}

/// Set from when a cluster is ordered to follow an archive until it has another writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Restore {
    /// The moment whose users and settings the cluster has. It is promoted only once every shard has that moment too.
    pub moment: Option<Shown>,
}

/// Call when the cluster is about to be ordered into `role`.
pub(crate) fn take_up_role(placement: &mut Placement, role: Role) {
    let regions = &mut placement.settings.regions;
    match role {
        Role::Stopped | Role::Ended => {}
        Role::RESTORING => _ = regions.restore.get_or_insert_default(),
        Role::Primary | Role::Following(_) => regions.is_restored |= regions.restore.take().is_some(),
    }
}

/// Makes `moment` the one that the shards must have, and takes its `rules`.
pub(crate) fn show(placement: &mut Placement, moment: &Shown, rules: &Rules) -> Result<(), BadAdminOp> {
    if Role::under(placement.settings.role) != Role::RESTORING {
        return refuse("the cluster no longer follows an archive".into());
    }
    if i64::try_from(moment.unix_ms).is_err() {
        return refuse("that is no time of a moment".into());
    }
    let own = placement.settings.list();
    let settings = rules.settings.iter().filter(|(name, _)| RESTORED_SETTINGS.contains(&name.as_str()));
    for (name, value) in settings.filter(|&(name, value)| own.get(name) != Some(value)) {
        placement.set(name, value)?;
    }
    crate::regions::copy_users(placement, &rules.users)?;
    placement.settings.regions.restore = Some(Restore { moment: Some(moment.clone()) });
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_reads_back_and_a_refusal_quotes_no_secret() {
        for text in ["s3://backups", "s3://backups/trips/a=1", "/mnt/my archive"] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        assert_eq!("s3://backups/trips/".parse::<Location>(), "s3://backups/trips".parse());
        let bad = ["s3://key:SECRET@b/p", "s3://b/p?token=SECRET", "https://SECRET/b", "SECRET", "s3://b/../SECRET"];
        for text in bad.into_iter().chain(["s3://", "s3:///p", "/a\nb", "/s3://key:SECRET@b", ""]) {
            let refusal = Settings::default().with(ArchiveSettings::TO, text).unwrap_err().to_string();
            assert!(!refusal.contains("SECRET"), "{refusal}");
        }
    }

    #[test]
    fn the_settings_need_the_fourth_version_and_several_moments_to_keep() {
        let on = Settings::default().with(ArchiveSettings::TO, "s3://b/p").unwrap();
        assert_eq!(on.version(), edkv_wire::Version::FOURTH);
        assert_eq!(on.with(ArchiveSettings::TO, OFF).unwrap(), Settings::default());
        assert!(on.with("archive.keep", "7d").is_ok() && on.with("archive.keep", "20s").is_err());
        assert!(on.with("archive.every", "0s").is_err());
    }
}
