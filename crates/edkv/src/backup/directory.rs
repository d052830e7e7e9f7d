//! Verifying a backup's directory, for `edkv backup --verify` and before a restore.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use edkv_acl::Users;
use edkv_cluster::ClusterId;
use edkv_server::backup::{self, Label, Reader};
use edkv_store::DurableRule;
use edkv_wire::{SLOTS, Version};

use super::manifest;
use crate::text::list;

const NO_MANIFEST: &str = "The backup has no manifest.json, so a restored cluster has only the built-in users.";
const NO_CHECKSUM: &str =
    "The build that made this backup kept no checksum of the users. Check `ACL LIST` after a restore.";

/// A backup of one cluster, with one file for each shard. All of it has been read once.
pub(crate) struct Directory {
    /// Keyed by shard.
    files: BTreeMap<u32, PathBuf>,
    oldest: Label,
    /// The time of the backup's moment, if it has one.
    moment_ms: Option<u64>,
    /// The shards that have no file.
    pub(crate) missing: Vec<u32>,
    /// The slots that have no file, if every file names its slots. A number can mean other slots in another file's cluster.
    pub(crate) gaps: Vec<RangeInclusive<u16>>,
    /// The shards whose files [may lack slots](Verified::may_lack_slots), although none is known to be missing.
    pub(crate) in_doubt: Vec<u32>,
    /// The shards whose files are not of the backup's moment: all of them, if it has none.
    pub(crate) of_other_moments: Vec<u32>,
    /// The checksum of all the chunks, in order.
    pub(crate) checksum: u32,
    /// The size of all the chunks.
    pub(crate) bytes: u64,
    /// The oldest cluster version that can hold the keys and the users.
    pub(crate) version: Version,
    /// The latest rule for durable keys that any file has.
    pub(crate) rule: Option<DurableRule>,
    pub(crate) users: Users,
    /// Whether there is no manifest, although a file is of a version whose backups all have one.
    pub(crate) has_lost_manifest: bool,
    /// The durable users that the files name, if there is no manifest. Any other users are then missing too.
    pub(crate) missing_users: Vec<String>,
    /// What the operator must know of the users, if anything.
    doubt_of_users: Option<&'static str>,
}

/// What reading one file has shown.
pub(crate) struct Verified {
    pub(crate) path: PathBuf,
    pub(crate) label: Label,
    pub(crate) version: Version,
    /// From the lowest slot that has a key to the highest.
    pub(crate) used_slots: Option<RangeInclusive<u16>>,
    /// The slots that the file says it has.
    pub(crate) slots: Option<RangeInclusive<u16>>,
    rule: Option<DurableRule>,
    checksum: crc32fast::Hasher,
    bytes: u64,
}

impl Directory {
    /// Reads the whole backup. Fails if any file is damaged, or does not belong with the others.
    pub(crate) fn verify(directory: &Path) -> Result<Self> {
        let name = directory.display();
        let paths = backup::list(directory).with_context(|| format!("cannot read the backup {name}"))?;
        let moment = manifest::moment_of(directory)?;
        let mut found = Verified::read_all(paths)?;
        found.sort_by_key(|file| file.label.as_of.shard);

        let oldest = found.iter().map(|file| &file.label).min_by_key(|label| label.unix_ms);
        let oldest = oldest.with_context(|| format!("there is no backup in {name}"))?.clone();
        let (gaps, shards) = (gaps_in(&found), found.iter().map(|file| file.label.shards).fold(0, u32::max));
        let listed: HashSet<_> = moment.iter().flat_map(|moment| &moment.files).collect();
        let (mut files, mut of_other_moments, mut checksum) = (BTreeMap::new(), Vec::new(), crc32fast::Hasher::new());
        for Verified { path, label, checksum: of_file, .. } in &found {
            let shard = label.as_of.shard;
            ensure!(label.cluster_id == oldest.cluster_id, "{name} has backups of several clusters");
            ensure!(gaps.is_some() || label.shards == shards, "{name} has files from before and after a split");
            ensure!(shard < label.shards, "{name} holds a backup of the meta group, which has no keys of yours");
            ensure!(files.insert(shard, path.clone()).is_none(), "{name} has two backups of shard {shard}");
            of_other_moments.extend((!listed.contains(&label.as_of)).then_some(shard));
            checksum.combine(of_file);
        }
        ensure!(
            moment.as_ref().and_then(|it| it.cluster_id).is_none_or(|id| id == oldest.cluster_id),
            "{name} has the {} of another cluster",
            manifest::NAME
        );
        check_disjoint(&found).with_context(|| format!("{name} has files from before and after a split"))?;
        let in_doubt = found.iter().filter(|file| file.may_lack_slots() && !listed.contains(&file.label.as_of));
        let in_doubt = in_doubt.map(|file| file.label.as_of.shard).collect();
        let may_lack = gaps.as_ref().is_none_or(|gaps| !gaps.is_empty());
        let rule = found.iter().filter_map(|file| file.rule.clone()).max_by_key(|rule| rule.version);
        let named_users = rule.iter().filter(|_| moment.is_none()).flat_map(|rule| rule.users.split_whitespace());
        let doubt_of_users = match &moment {
            None => Some(NO_MANIFEST),
            Some(moment) => (moment.cluster_id.is_none() && moment.users.version > 0).then_some(NO_CHECKSUM),
        };
        let users = moment.as_ref().map(|it| it.users.restored()).unwrap_or_default();
        let of_users = if users.version > 0 { Version::THIRD } else { Version::FIRST };
        Ok(Self {
            users,
            has_lost_manifest: moment.is_none() && found.iter().any(|file| file.version >= Version::THIRD),
            missing_users: named_users.map(str::to_owned).collect(),
            doubt_of_users,
            missing: (0..shards).filter(|shard| may_lack && !files.contains_key(shard)).collect(),
            gaps: gaps.unwrap_or_default(),
            in_doubt,
            moment_ms: moment.as_ref().map(|it| it.unix_ms).filter(|_| of_other_moments.len() < files.len()),
            checksum: checksum.finalize(),
            bytes: found.iter().map(|file| file.bytes).sum(),
            version: found.iter().map(|file| file.version).fold(of_users, Version::max),
            rule,
            of_other_moments,
            files,
            oldest,
        })
    }

    /// What the backup lacks, if anything, such as `shards 2-3`.
    pub(crate) fn lack(&self) -> Option<String> {
        let gaps = Vec::from_iter(self.gaps.iter().map(|gap| format!("{}-{}", gap.start(), gap.end())));
        match (self.missing.is_empty(), gaps.is_empty()) {
            (false, _) => Some(list(&self.missing)),
            (true, false) => Some(format!("slots {}", gaps.join(", "))),
            (true, true) => None,
        }
    }

    /// Fails if the backup, which is in `directory`, lacks any shard or slot, or may do so.
    pub(crate) fn check_whole(&self, directory: &Path) -> Result<()> {
        let Some(lack) = self.lack() else { return self.doubt_of_slots().map_or(Ok(()), |doubt| bail!(doubt)) };
        bail!(
            "{} holds {} of {} shards, and lacks {lack}. Copy the missing files in from another backup of that cluster, or \
             pass --allow-missing-shards to go on without those keys",
            directory.display(),
            self.files.len(),
            self.files.len() + self.missing.len().max(1),
        )
    }

    /// Fails if the backup, which is in `directory`, has lost its users, or if it may have, and the new cluster `has_passwords`.
    pub(crate) fn check_has_users(&self, directory: &Path, has_passwords: bool) -> Result<()> {
        let such_as = if self.missing_users.is_empty() { "" } else { ", such as " };
        ensure!(
            !self.has_lost_manifest,
            "{} lacks its {}, and so the cluster's users{such_as}{}. Copy that file in from another backup of that \
             cluster, or pass --allow-missing-users to go on without the users",
            directory.display(),
            manifest::NAME,
            self.missing_users.join(", ")
        );
        ensure!(
            !has_passwords || self.doubt_of_users != Some(NO_MANIFEST),
            "{} has no {}, so users and revoked passwords may be missing from it. Copy that file in, or pass \
             --allow-missing-users if the backup is from before cluster version 3, which had none",
            directory.display(),
            manifest::NAME
        );
        Ok(())
    }

    pub(crate) fn cluster_id(&self) -> ClusterId {
        self.oldest.cluster_id
    }

    /// Each shard's file, in the order of the shards.
    pub(crate) fn files(&self) -> impl Iterator<Item = (u32, &Path)> {
        self.files.iter().map(|(&shard, path)| (shard, path.as_path()))
    }

    /// What the operator must know if the backup is not one moment of the whole cluster, users included. Otherwise empty.
    pub(crate) fn caveat(&self) -> String {
        Vec::from_iter(self.doubt_of_moment().as_deref().into_iter().chain(self.doubt_of_users)).join("\n")
    }

    /// Why the backup may lack keys, although it has a file for each shard.
    pub(crate) fn doubt_of_slots(&self) -> Option<String> {
        (!self.in_doubt.is_empty()).then(|| {
            format!(
                "the backup may have only a part of {}, since a file that 0.1.0 has set aside names no slots. If no recovery \
                 has forgotten a split, restore it with --allow-missing-shards",
                list(&self.in_doubt)
            )
        })
    }

    fn doubt_of_moment(&self) -> Option<String> {
        let apart = match (self.moment_ms, &self.of_other_moments[..]) {
            (None, _) if self.files.len() == 1 && self.lack().is_none() => return None,
            (None, _) => "Each shard of this backup is of a different moment".to_owned(),
            (Some(_), []) => format!("The backup lacks {}", self.lack()?),
            (Some(_), others) => format!("The backup has {} from another moment than the rest", list(others)),
        };
        Some(format!("{apart}. So it may have a write, and lack one on another shard that was durable before."))
    }
}

/// A shard's slots are one range. Files that overlap would give a restore two versions of some keys.
fn check_disjoint(files: &[Verified]) -> Result<()> {
    let slots = |file: &Verified| file.slots.clone().or(file.used_slots.clone());
    let span = |file: &Verified| Some((slots(file)?.into_inner(), file.label.as_of.shard));
    let mut spans = Vec::from_iter(files.iter().filter_map(span));
    spans.sort_unstable();
    for (((_, last), shard), ((first, _), next)) in spans.iter().zip(spans.iter().skip(1)) {
        ensure!(last < first, "the slots of shards {shard} and {next} overlap");
    }
    Ok(())
}

/// The slots that none of the `files` has. `None` if any file does not name its slots.
fn gaps_in(files: &[Verified]) -> Option<Vec<RangeInclusive<u16>>> {
    let mut spans = files.iter().map(|file| Some(file.slots.clone()?.into_inner())).collect::<Option<Vec<_>>>()?;
    spans.sort_unstable();
    let starts = [0].into_iter().chain(spans.iter().map(|&(_, last)| last + 1));
    let ends = spans.iter().map(|&(first, _)| first).chain([SLOTS]);
    Some(starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| start..=end - 1).collect())
}

impl Verified {
    /// Whether the file may be half of a shard whose split a recovery has forgotten. `edkv backup` makes no such file, and only
    /// the name shows who has made one that names no slots.
    pub(crate) fn may_lack_slots(&self) -> bool {
        self.slots.is_none() && !self.path.ends_with(super::file_name(self.label.as_of.shard))
    }

    pub(crate) fn read_all(paths: Vec<PathBuf>) -> Result<Vec<Self>> {
        let cores = std::thread::available_parallelism().map_or(1, Into::into);
        edkv_log::parallel::map(cores, &paths, |path, (): &mut ()| {
            Self::read(path).with_context(|| format!("cannot use {}", path.display()))
        })
    }

    fn read(path: &Path) -> Result<Self> {
        let (mut file, mut checksum, mut bytes) = (Reader::open(path)?, crc32fast::Hasher::new(), 0);
        let (mut rule, mut first, mut last) = (None, u16::MAX, 0);
        while let Some(chunk) = file.next_chunk()? {
            rule = DurableRule::in_chunk(&chunk).or(rule);
            ensure!(edkv_store::version_of(&chunk)? <= file.version(), "it has keys that are newer than it says");
            for slot in edkv_store::split_chunk(&chunk)?.map(|(key, _)| edkv_wire::slot(key)) {
                (first, last) = (first.min(slot), last.max(slot));
            }
            checksum.update(&chunk);
            bytes += chunk.len() as u64;
        }
        let (slots, used_slots) = (file.slots(), (first <= last).then_some(first..=last));
        let is_within = |slots: &RangeInclusive<u16>| slots.contains(&first) && slots.contains(&last);
        ensure!(
            used_slots.is_none() || slots.as_ref().is_none_or(is_within),
            "it has keys of other slots than it says"
        );
        Ok(Self {
            path: path.into(),
            label: file.label().clone(),
            version: file.version(),
            used_slots,
            slots,
            rule,
            checksum,
            bytes,
        })
    }
}

impl fmt::Display for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Label { cluster, cluster_id, unix_ms, .. } = &self.oldest;
        let (how, unix_ms) = self.moment_ms.map_or(("that was begun at", *unix_ms), |moment| ("as of", moment));
        // A later date cannot be printed, and only an edited manifest has one.
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms.min(1 << 47)));
        write!(f, "a backup of cluster {cluster} ({cluster_id}) {how} {time}")?;
        self.lack().map_or(Ok(()), |lack| write!(f, ", WITHOUT the keys of its {lack}"))
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::Receipt;

    use super::*;

    /// This is what 0.1.0 sets aside for the lower half of a cluster's only shard, once a recovery has forgotten the split.
    #[test]
    fn half_a_shard_that_an_earlier_release_set_aside_is_no_whole_backup() {
        let (directory, as_of) = (tempfile::tempdir().unwrap(), Receipt { history: 7, shard: 0, epoch: 2, index: 3 });
        let label = Label { cluster: "kestrel".into(), cluster_id: ClusterId(9), shards: 1, as_of, unix_ms: 5 };
        let mut writer = backup::Writer::create(directory.path(), &format!("{as_of}.backup"), label).unwrap();
        writer.write(b"\0\x01b\0\x04paid".to_vec()).unwrap();
        writer.finish(None).unwrap();
        let checked = Directory::verify(directory.path()).and_then(|found| found.check_whole(directory.path()));
        assert!(checked.is_err_and(|error| error.to_string().contains("only a part of shard 0")));
    }
}
