//! Reading one moment of an archive. All of it is read and checked before any cluster is changed, so it waits on the command's
//! disk: first the snapshots and writes as they come, and then the keys that they add up to, by the shards of the new cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use edkv_archive::{Archive, Bucket, Moment, Part, Replay};
use edkv_core::backup::divide;
use edkv_store::Patch;
use edkv_wire::SlotMap;
use futures_util::StreamExt;
use indicatif::ProgressBar;

use super::Opened;

/// A new shard's chunk ends with the first key that reaches this size.
const CHUNK_BYTES: usize = 256 << 10;
/// Each takes the memory of its shard's changed keys.
const MOST_PATCHES_AT_ONCE: usize = 8;

/// A temporary file. It has no name, so nothing is left of it however the command ends.
struct Spool {
    file: File,
    length: AtomicU64,
}

/// Where some bytes are in a [`Spool`].
#[derive(Clone, Copy)]
struct Extent {
    start: u64,
    length: usize,
}

/// The keys of one moment.
pub(super) struct Unpacked {
    spool: Spool,
    /// For each shard of the new cluster.
    chunks: Vec<Vec<Extent>>,
    pub(super) bytes: u64,
}

/// One shard of the archive.
#[derive(Clone, Default)]
struct Fetched {
    keys: Vec<Extent>,
    writes: Vec<Extent>,
}

impl Spool {
    fn new() -> Result<Self> {
        Ok(Self { file: tempfile::tempfile().with_context(no_room)?, length: 0.into() })
    }

    fn append(&self, bytes: &[u8]) -> Result<Extent> {
        let start = self.length.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(bytes, start).with_context(no_room)?;
        Ok(Extent { start, length: bytes.len() })
    }

    fn read(&self, Extent { start, length }: Extent) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, start).context("cannot read a temporary file")?;
        Ok(bytes)
    }
}

fn no_room() -> String {
    format!("cannot write a temporary file in {}; TMPDIR names another place", std::env::temp_dir().display())
}

impl Unpacked {
    pub(super) fn chunk_count(&self, shard: u32) -> u64 {
        self.chunks[shard as usize].len() as u64
    }

    /// The chunk with this `number`. It is empty after the last.
    pub(super) fn chunk(&self, shard: u32, number: u64) -> Result<Vec<u8>> {
        self.chunks[shard as usize].get(number as usize).map_or(Ok(Vec::new()), |&it| self.spool.read(it))
    }
}

/// Reads `moment`, and divides its keys by `slots`. Unless it `keeps` them, they are only checked and measured.
pub(super) async fn unpack(opened: &Opened, moment: &Moment, slots: &SlotMap, keeps: bool) -> Result<Unpacked> {
    let (raw, spool) = (Spool::new()?, Spool::new()?);
    let fetched = fetch(&opened.archive, moment, &raw).await.with_context(|| opened.unusable())?;
    let slots = slots.clone();
    let patching = tokio::task::spawn_blocking(move || {
        let (progress, bytes) = (ProgressBar::new(fetched.len() as u64), AtomicU64::new(0));
        let threads = std::thread::available_parallelism().map_or(1, Into::into).min(MOST_PATCHES_AT_ONCE);
        let patched = edkv_log::parallel::map(threads, &fetched, |shard, (): &mut ()| {
            let mut extents = Vec::new();
            patch(shard, &raw, &slots, |to, chunk| {
                bytes.fetch_add(chunk.len() as u64, Relaxed);
                extents.extend(keeps.then(|| spool.append(chunk)).transpose()?.map(|extent| (to, extent)));
                Ok(())
            })?;
            progress.inc(1);
            anyhow::Ok(extents)
        });
        progress.finish_and_clear();
        let mut chunks = vec![Vec::new(); slots.shard_count() as usize];
        patched?.into_iter().flatten().for_each(|(shard, extent)| chunks[shard as usize].push(extent));
        anyhow::Ok(Unpacked { spool, chunks, bytes: bytes.into_inner() })
    });
    patching.await?.with_context(|| opened.unusable())
}

async fn fetch(archive: &Archive<Bucket>, moment: &Moment, spool: &Spool) -> Result<Vec<Fetched>> {
    let (names, mut replay) = (Archive::<Bucket>::names_for(moment)?, Replay::new(moment)?);
    let (progress, mut fetched) = (ProgressBar::new(names.len() as u64), vec![Fetched::default(); moment.chains.len()]);
    let mut objects = pin!(archive.pieces(names));
    while let Some((name, pieces)) = objects.next().await {
        for piece in pieces? {
            match replay.take(name, piece)? {
                Some((shard, Part::Keys(chunk))) => fetched[shard as usize].keys.push(spool.append(&chunk)?),
                Some((shard, Part::Writes(effects))) => fetched[shard as usize].writes.push(spool.append(&effects)?),
                None => {}
            }
        }
        progress.inc(1);
    }
    progress.finish_and_clear();
    replay.finish().map(|()| fetched)
}

/// Applies one shard's writes to its snapshot, and gives `save` the keys in chunks, each for one shard of `slots`.
fn patch(
    Fetched { keys, writes }: &Fetched,
    spool: &Spool,
    slots: &SlotMap,
    mut save: impl FnMut(u32, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut unsaved = BTreeMap::<u32, Vec<u8>>::new();
    let mut add = |chunk: &[u8]| -> Result<()> {
        for (shard, keys) in divide(chunk, slots)? {
            let unsaved = unsaved.entry(shard).or_default();
            unsaved.extend_from_slice(&keys);
            if unsaved.len() >= CHUNK_BYTES {
                save(shard, &std::mem::take(unsaved))?;
            }
        }
        Ok(())
    };
    let mut patch = Patch::new(fastrand::u64(..));
    writes.iter().try_for_each(|&it| anyhow::Ok(patch.note(&spool.read(it)?)?))?;
    keys.iter().try_for_each(|&it| add(&patch.sift(&spool.read(it)?)?))?;
    writes.iter().try_for_each(|&it| anyhow::Ok(patch.apply(&spool.read(it)?)?))?;
    let (mut changed, mut chunk) = (patch.finish(), Vec::new());
    while changed.next_chunk(&mut chunk) {
        add(&chunk)?;
    }
    unsaved.iter().filter(|(_, keys)| !keys.is_empty()).try_for_each(|(&shard, keys)| save(shard, keys))
}
