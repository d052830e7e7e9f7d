//! This build reads the samples of every cluster version that it can run, in `tests/samples/`.
//!
//! A failure here means that a format has changed in place, which breaks rolling upgrades. Do not write the samples of
//! a released version again: `CONTRIBUTING.md` says how to change a format.
//!
//! The formats of an unreleased version may still change, so each run makes that version's samples afresh.

pub(crate) mod clusters;
mod messages;
mod writing;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use edkv_cluster::Placement;
use edkv_core::bootstrap::{load_placement, owner};
use edkv_lab::{Cluster, Options};
use edkv_log::{FreshnessMarker, MemDisk, RealDisk, Recovered};
use edkv_wire::{META_GROUP, Version, Versions, key_for_shard};

use crate::support::{Router, bulk, single};

const SHARDS: u32 = 2;
/// The newest version that has been released, in 0.1.0. Raise it at a release, and commit the samples that the tests then write.
const RELEASED: Version = Version::THIRD;

/// Writes that use every kind of change, each with the version that it needs. `@` stands for a shard's hash tag.
const WRITES: &[(Version, &str)] = &[
    (Version::FIRST, "SET @string text"),
    (Version::FIRST, "HSET @hash field value other gone"),
    (Version::FIRST, "HDEL @hash other"),
    (Version::FIRST, "SET @old-name moved"),
    (Version::FIRST, "RENAME @old-name @new-name"),
    (Version::FIRST, "PEXPIREAT @string 9000000000000"),
    (Version::SECOND, "ZADD @sorted 1.5 member 2 gone"),
    (Version::SECOND, "ZREM @sorted gone"),
    (Version::THIRD, "SADD @set member"),
    (Version::THIRD, "HSETEX @fields PXAT 9000000000000 FIELDS 1 field value"),
    (Version::THIRD, "SETRANGE @long 2000 pat"),
    (Version::THIRD, "APPEND @long ched"),
    (Version::THIRD, "RPUSH @list gone gone element"),
    (Version::THIRD, "LPOP @list 2"),
    (Version::THIRD, "XADD @stream * field value"),
    (Version::THIRD, "XGROUP CREATE @stream group 0"),
    (Version::THIRD, "XREADGROUP GROUP group consumer STREAMS @stream >"),
    (Version::FOURTH, "ED.ONCE @once id EX 86400 WHOLE GETDEL @once"),
];

/// Reads of what [`WRITES`] left, each with its reply.
const READS: &[(Version, &str, &str)] = &[
    (Version::FIRST, "GET @string", "text"),
    (Version::FIRST, "HGET @hash field", "value"),
    (Version::FIRST, "GET @new-name", "moved"),
    (Version::SECOND, "ZSCORE @sorted member", "1.5"),
    (Version::THIRD, "SRANDMEMBER @set", "member"),
    (Version::THIRD, "HGET @fields field", "value"),
    (Version::THIRD, "GETRANGE @long 2000 -1", "patched"),
    (Version::THIRD, "LINDEX @list 0", "element"),
];

fn versions() -> impl Iterator<Item = Version> {
    (Versions::of_build().oldest.0..=Versions::of_build().newest.0).map(Version)
}

fn samples(version: Version) -> PathBuf {
    static UNRELEASED: LazyLock<PathBuf> = LazyLock::new(|| {
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("unreleased-samples");
        drop(fs::remove_dir_all(&folder));
        writing::write_samples(Versions::of_build().newest, &folder).expect("this build can write its own formats");
        folder
    });
    if version > RELEASED {
        return UNRELEASED.clone();
    }
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/version-{version}"))
}

fn options() -> Options {
    Options { shards: SHARDS, ..single() }
}

fn call(router: &mut Router, shard: u32, command: &str) -> Result<edkv_wire::resp::Reply> {
    let command = command.replace('@', &format!("{{{}}}", key_for_shard(shard, SHARDS)));
    router.call(&command.split(' ').collect::<Vec<_>>())
}

fn check_keys(cluster: &Cluster, version: Version) -> Result<()> {
    let mut router = Router::new(cluster);
    for shard in 0..SHARDS {
        for (_, read, expected) in READS.iter().filter(|(needed, ..)| *needed <= version) {
            assert_eq!(call(&mut router, shard, read)?, bulk(expected), "{read}, at version {version}");
        }
        assert_eq!(call(&mut router, shard, "PEXPIRETIME @string")?, edkv_wire::resp::Reply::Int(9_000_000_000_000));
    }
    Ok(())
}

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for file in fs::read_dir(from)? {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}

/// Opens a data directory with a marker that belongs to no boot, and so stays valid.
fn open(data: &Path, tmpfs: &MemDisk) -> Result<(edkv_log::Log, Recovered, Placement)> {
    let disk = Arc::new(RealDisk::existing(data)?);
    let placement = load_placement(&*disk)?.expect("the node is sealed");
    let (marker, owner) = (FreshnessMarker::on(tmpfs), owner(&placement, 0));
    let (log, recovered) = edkv_log::open(disk, marker, &owner, Default::default(), fastrand::u64(..))?;
    Ok((log, recovered, placement))
}

#[test]
fn a_data_directory_and_a_marker_of_each_version_are_read() -> Result<()> {
    for version in versions() {
        let (cluster, tmpfs) = (Cluster::prepare(options())?, MemDisk::new());
        let node = cluster.node("a0");
        copy_files(&samples(version).join("data"), &node.data_dir())?;
        tmpfs.put_file("marker", fs::read(samples(version).join("marker"))?);
        let finding = open(&node.data_dir(), &tmpfs)?.1.finding;
        assert!(finding.contains("shows that it is current"), "{finding}");

        let meta_group = || -> Result<_> {
            let replicas = edkv_server::inspect(&node.data_dir(), None)?.replicas;
            Ok(replicas.into_iter().find(|it| it.shard == META_GROUP).map(|it| (it.history, it.keys, it.last_index)))
        };
        let (history, keys, last_index) = meta_group()?.expect("the sample has the meta group");

        node.start()?;
        check_keys(&cluster, version)?;
        let running = node.status()?.meta_group.expect("the node has the meta group");
        assert!((running.history, running.keys) == (history, keys) && running.last_index >= last_index);
        cluster.admin(&edkv_cluster::AdminOp::Pace(5))?;
        let placement = node.placement()?;
        assert_eq!((placement.cluster_version, placement.settings.window.entries), (version, 1234));
        assert_eq!(placement.settings.feed.is_off(), version < Version::SECOND);
        assert_eq!(placement.settings.role.is_none(), version < Version::FOURTH);
        let logged = edkv_server::inspect(&node.stop().map(|()| node.data_dir())?, None)?.replicas;
        assert!(logged.iter().all(|it| it.shard == META_GROUP || it.role_order == placement.settings.role));
    }
    Ok(())
}

#[test]
fn a_backup_of_each_version_is_restored() -> Result<()> {
    for version in versions() {
        let (cluster, backup) = (Cluster::start_uninitialized(options())?, samples(version).join("backup"));
        cluster.init(&[&format!("--from={}", backup.display()), &format!("--cluster-version={version}")])?;
        check_keys(&cluster, version)?;
    }
    Ok(())
}
