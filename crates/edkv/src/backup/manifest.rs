//! `manifest.json`, which says which of a backup's files are one moment, and has the users.
//! Backups from before cluster version 3 have none.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use edkv_acl::Users;
use edkv_cluster::{ClusterId, Placement};
use edkv_log::{RealDisk, TempFile};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub(super) const NAME: &str = "manifest.json";

/// The file. An unknown field is damage, or a flipped bit in the word `checksum` would switch the check off.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    /// A [`Moment`], or null until the backup has ended. Until then each file is whole, but of a moment of its own.
    moment: Value,
    /// Of `moment`. The first builds of cluster version 3 wrote none.
    checksum: Option<u32>,
}

/// JSON, so it may gain fields.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Moment {
    /// By the clock of the command's machine.
    pub(super) unix_ms: u64,
    /// The receipt in the label of each file of this moment.
    pub(super) files: Vec<Receipt>,
    /// The cluster's users, from just after the moment.
    pub(super) users: Users,
    /// The cluster's first id. A manifest without a checksum has none.
    pub(super) cluster_id: Option<ClusterId>,
}

impl Moment {
    pub(super) fn of(placement: &Placement, unix_ms: u64, files: Vec<Receipt>) -> Self {
        Self { unix_ms, files, users: placement.users.clone(), cluster_id: Some(placement.first_id()) }
    }
}

/// Replaces the manifest in `directory`. Without a `moment`, the manifest says that the backup is unfinished.
pub(super) fn save(directory: &Path, moment: Option<&Moment>) -> Result<()> {
    let saved = TempFile::new(NAME).write(&RealDisk::existing(directory)?, &encode(moment)?);
    saved.with_context(|| format!("cannot write in {}", directory.display()))
}

/// The moment of the backup in `directory`, if it has a manifest. Fails if the backup was interrupted.
pub(super) fn moment_of(directory: &Path) -> Result<Option<Moment>> {
    let path = directory.join(NAME);
    let loaded = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(Into::into).and_then(|bytes| decode(&bytes).context("it is damaged")),
    };
    let moment = loaded.with_context(|| format!("cannot use {}", path.display()))?;
    ensure!(
        moment.is_some(),
        "{} is left from a backup that was interrupted, so its shards are of different moments. If there is no other \
         backup, delete its {NAME} to use it all the same",
        directory.display()
    );
    Ok(moment)
}

pub(super) fn encode(moment: Option<&Moment>) -> Result<Vec<u8>> {
    let moment = serde_json::to_value(moment)?;
    Ok(serde_json::to_vec_pretty(&Manifest { checksum: Some(checksum_of(moment.clone())), moment })?)
}

fn decode(bytes: &[u8]) -> Result<Option<Moment>> {
    let Manifest { moment, checksum } = serde_json::from_slice(bytes)?;
    ensure!(checksum.is_none_or(|it| it == checksum_of(moment.clone())), "its checksum does not match");
    Ok(serde_json::from_value(moment)?)
}

/// Spacing, line ends and the order of fields do not count.
fn checksum_of(mut moment: Value) -> u32 {
    moment.sort_all_objects();
    crc32fast::hash(moment.to_string().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const WITHOUT_CHECKSUM: &str = r#"{"moment": {"unix_ms": 5, "files": [], "users": {"version": 3, "by_name":
        {"billing": {"user": ["on", "nopass", "durable", "~trip:*", "+@all"], "retired": [], "on_since": 3}}}}}"#;

    #[test]
    fn no_flipped_bit_and_no_cut_changes_what_a_manifest_says() -> Result<()> {
        let moment = decode(WITHOUT_CHECKSUM.as_bytes())?;
        let bytes = encode(moment.as_ref())?;
        assert_eq!(decode(String::from_utf8(bytes.clone())?.replace('\n', "\r\n").as_bytes())?, moment);
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&flipped).is_err() && decode(&bytes[..bit / 8]).is_err(), "at bit {bit}");
        }
        Ok(())
    }

    #[test]
    fn a_manifest_without_a_checksum_must_still_have_its_users() {
        assert!(decode(WITHOUT_CHECKSUM.replace("users", "usurs").as_bytes()).is_err());
    }
}
