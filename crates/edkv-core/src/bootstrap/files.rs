//! The two files that tie a data directory to a cluster. Each has a line with a CRC-32 in hex, a line with its
//! [layout](Version::LAYOUT), a line with the cluster version, and then JSON. The first two lines will never change, so
//! every release can tell a newer file from a damaged one.
//!
//! `identity` records the node's stage during an init, and then changes only if the cluster is refounded. `cluster_meta` holds
//! the latest placement, and only a sealed node writes it. Both files contain a placement, so a node can start from
//! either.

use std::io;
use std::sync::Arc;

use ed_raft::NodeId;
use edkv_cluster::{OldPlacement, Placement};
use edkv_log::{Disk, File, TempFile};
use edkv_wire::{Unsupported, Version};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::Stage;
use super::migration::OldIdentity;

const IDENTITY: &str = "identity";
const CLUSTER_META: &str = "cluster_meta";

#[derive(Serialize, Deserialize)]
pub(super) struct Identity {
    pub(super) node: String,
    pub(super) stage: Stage,
    /// The placement with which the node was claimed, or joined or adopted its cluster.
    pub(super) placement: Arc<Placement>,
}

impl Identity {
    pub(super) fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        load::<_, OldIdentity>(disk, IDENTITY)
    }

    pub(super) fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        save(disk, IDENTITY, self.placement.cluster_version, self)
    }

    pub(super) fn remove(disk: &dyn Disk) -> io::Result<()> {
        disk.remove(IDENTITY).and_then(|()| disk.sync())
    }
}

/// The latest placement in a data directory, if its node is sealed.
pub fn load_placement(disk: &dyn Disk) -> io::Result<Option<Placement>> {
    let latest: Option<Placement> = load::<_, OldPlacement>(disk, CLUSTER_META)?;
    let sealed = Identity::load(disk)?.filter(|identity| matches!(identity.stage, Stage::Sealed(_)));
    let first = sealed.map(|identity| Arc::unwrap_or_clone(identity.placement));
    // An adoption may have stopped between the two files.
    let is_left = |latest: &Placement| {
        first.as_ref().is_some_and(|it| it.cluster_id != latest.cluster_id && it.first_id() == latest.first_id())
    };
    Ok(latest.filter(|latest| !is_left(latest)).or(first))
}

/// The files that are there, and fail their checksums. A node starts without them, as long as one has a placement.
pub fn damaged_files(disk: &dyn Disk) -> io::Result<Vec<&'static str>> {
    let mut damaged = Vec::new();
    for name in placement_files(disk)? {
        damaged.extend(load::<IgnoredAny, IgnoredAny>(disk, name)?.is_none().then_some(name));
    }
    Ok(damaged)
}

/// The files that are there and can hold a placement, intact or not.
pub fn placement_files(disk: &dyn Disk) -> io::Result<Vec<&'static str>> {
    let listed = disk.list()?;
    Ok([IDENTITY, CLUSTER_META].into_iter().filter(|name| listed.iter().any(|it| it == name)).collect())
}

/// Replaces the placement of a sealed node, atomically and durably.
pub fn save_placement(disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
    save(disk, CLUSTER_META, placement.cluster_version, placement)
}

/// Moves a sealed node to the refounded cluster of `placement`, durably. Both files change, so that losing one cannot take
/// the node back.
pub(crate) fn save_adoption(disk: &dyn Disk, node: NodeId, placement: &Placement) -> io::Result<()> {
    let node = placement.id_of(node.0).expect("a node adopts only a cluster that knows it").to_owned();
    Identity { node, stage: Stage::Sealed(placement.cluster_id), placement: Arc::new(placement.clone()) }.save(disk)?;
    save_placement(disk, placement)
}

/// Reads a file that a node can do without. A damaged file counts as missing. A read that fails is an error, since the
/// node would otherwise forget what the file says, and write over it.
pub fn load_hint<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    open(disk, name)?.map_or(Ok(None), |file| decode::<T, T>(&file.read_all()?, name))
}

/// Like [`load_hint`], but a file with a bad sector counts as damaged.
pub fn load_hint_despite_bad_sector<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    load::<T, T>(disk, name)
}

/// Replaces a file for [`load_hint`].
pub fn save_hint(disk: &dyn Disk, name: &str, placement: &Placement, hint: &impl Serialize) -> io::Result<()> {
    save(disk, name, placement.cluster_version, hint)
}

/// `Old` is what the file held in the old layout.
fn load<T: DeserializeOwned, Old: DeserializeOwned + Into<T>>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    let Some(file) = open(disk, name)? else { return Ok(None) };
    decode::<T, Old>(&file.read_all().or_else(|_| file.salvage_all())?, name)
}

fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Box<dyn File>>> {
    match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn decode<T: DeserializeOwned, Old: DeserializeOwned + Into<T>>(bytes: &[u8], name: &str) -> io::Result<Option<T>> {
    let text = String::from_utf8_lossy(bytes);
    let Some((_, intact)) = text.split_once('\n').filter(|(checksum, rest)| *checksum == checksum_of(rest)) else {
        tracing::warn!("the file `{name}` in the data directory is damaged");
        return Ok(None);
    };
    let unreadable = |why| io::Error::new(io::ErrorKind::Unsupported, format!("cannot read the file `{name}`: {why}"));
    parse::<T, Old>(intact).map(Some).map_err(unreadable)
}

fn parse<T: DeserializeOwned, Old: DeserializeOwned + Into<T>>(intact: &str) -> Result<T, String> {
    let parsed = match take_version(intact)? {
        (Version::LAYOUT, rest) => {
            let (version, json) = take_version(rest)?;
            version.check().map_err(|why| why.to_string())?;
            serde_json::from_str(json)
        }
        (layout, json) if layout < Version::LAYOUT => serde_json::from_str(json).map(Old::into),
        (layout, _) => return Err(Unsupported::Newer(layout).to_string()),
    };
    parsed.map_err(|why| format!("it is intact, but {why}; run a newer edkv"))
}

/// The version on the first line of `text`, and the other lines.
fn take_version(text: &str) -> Result<(Version, &str), &'static str> {
    let split = text.split_once('\n').and_then(|(version, rest)| Some((version.parse().ok()?, rest)));
    split.ok_or("it does not say its cluster version")
}

fn save(disk: &dyn Disk, name: &str, version: Version, contents: &impl Serialize) -> io::Result<()> {
    let text = format!("{}\n{version}\n{}", Version::LAYOUT, serde_json::to_string(contents)?);
    TempFile::new(name).write(disk, format!("{}\n{text}", checksum_of(&text)).as_bytes())
}

fn checksum_of(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}
