//! One shard's stream, on the command's disk. The snapshot goes to the shard's file, and the later writes to a spool. In the
//! end they are applied to the file, so that a backup holds only keys, and can be restored to any number of shards.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use edkv_copy::Sink;
use edkv_core::backup::Write;
use edkv_core::backup::key_file::read_frame;
use edkv_core::framing;
use edkv_server::backup::{Label, Reader, Writer};
use edkv_store::Patch;
use edkv_wire::Receipt;
use futures_util::{Stream, TryStreamExt};
use indicatif::ProgressBar;

use super::file_name;

pub(super) struct ShardFile {
    label: Label,
    slots: RangeInclusive<u16>,
    directory: PathBuf,
    /// The size of the snapshot, once its file is complete.
    key_bytes: Cell<Option<u64>>,
    spool: RefCell<Spool>,
    /// Counts the snapshots.
    progress: ProgressBar,
}

/// A file of frames, each with some writes. It has no name, so nothing is left of it however the command ends. A clone
/// keeps its length, whatever is appended later.
#[derive(Clone, Default)]
struct Spool {
    file: Option<Arc<File>>,
    length: u64,
}

/// A shard's finished file.
pub(super) struct Saved {
    pub(super) as_of: Receipt,
    pub(super) bytes: u64,
}

impl ShardFile {
    pub(super) fn new(label: Label, slots: RangeInclusive<u16>, directory: PathBuf, progress: ProgressBar) -> Self {
        Self { label, slots, directory, key_bytes: None.into(), spool: RefCell::default(), progress }
    }

    /// Brings the file up to `point`, which the writes have reached.
    pub(super) async fn finish(&self, point: Receipt, unix_ms: u64) -> Result<Saved> {
        let bytes = self.key_bytes.get().context("its keys have not been copied")?;
        let (snapshot, directory) = (Saved { as_of: self.label.as_of, bytes }, self.directory.clone());
        let spool = self.spool.take();
        let saved = blocking(move || spool.patch(&directory, snapshot, point, unix_ms)).await;
        saved.with_context(|| format!("cannot save shard {}", point.shard))
    }
}

impl Sink for ShardFile {
    async fn save_snapshot(&self, chunks: impl Stream<Item = Result<Vec<u8>>>) -> Result<()> {
        let (directory, label, mut chunks) = (self.directory.clone(), self.label.clone(), pin!(chunks));
        let mut file = blocking(move || Ok(Writer::create(&directory, &file_name(label.as_of.shard), label)?)).await?;
        while let Some(chunk) = chunks.try_next().await? {
            file = blocking(move || Ok(file.write(chunk).map(|()| file)?)).await?;
        }
        let slots = self.slots.clone();
        self.key_bytes.set(Some(blocking(move || Ok(file.finish(Some(slots))?)).await?));
        self.progress.inc(1);
        Ok(())
    }

    async fn save_writes(&self, writes: Vec<Write>) -> Result<u64> {
        let (spool, directory) = (self.spool.borrow().clone(), self.directory.clone());
        self.spool.replace(blocking(move || spool.append(&directory, &writes)).await?);
        Ok(self.spool.borrow().length)
    }
}

impl Spool {
    /// Appends `writes`. The first call makes the file in `directory`.
    fn append(self, directory: &Path, writes: &[Write]) -> Result<Self> {
        let file = self.file.map_or_else(|| tempfile::tempfile_in(directory).map(Arc::new), Ok)?;
        let mut frame = Vec::new();
        framing::encode(&writes, &mut frame);
        file.write_all_at(&frame, self.length)?;
        Ok(Self { file: Some(file), length: self.length + frame.len() as u64 })
    }

    /// Replaces the shard's file in `directory`, which has its `snapshot`, by one as of `point`.
    fn patch(&self, directory: &Path, snapshot: Saved, point: Receipt, unix_ms: u64) -> Result<Saved> {
        let mut patch = Patch::new(fastrand::u64(..));
        if self.each_effect(point.index, |effect| Ok(patch.note(effect)?))? == 0 {
            return Ok(snapshot);
        }
        let name = file_name(point.shard);
        let mut old = Reader::open(&directory.join(&name))?;
        let mut new = Writer::create(directory, &name, Label { as_of: point, unix_ms, ..old.label().clone() })?;
        while let Some(chunk) = old.next_chunk()? {
            new.write(patch.sift(&chunk)?)?;
        }
        self.each_effect(point.index, |effect| Ok(patch.apply(effect)?))?;
        let (mut changed, mut chunk) = (patch.finish(), Vec::new());
        while changed.next_chunk(&mut chunk) {
            new.write(std::mem::take(&mut chunk))?;
        }
        Ok(Saved { as_of: point, bytes: new.finish(old.slots())? })
    }

    /// Visits the writes up to index `through`, in order. Returns their number.
    fn each_effect(&self, through: u64, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<u64> {
        let Some(mut file) = self.file.as_deref() else { return Ok(0) };
        file.rewind()?;
        let (mut frames, mut count) = (BufReader::new(file.take(self.length)), 0);
        while !frames.fill_buf()?.is_empty() {
            for write in read_frame::<Vec<Write>>(&mut frames)? {
                if write.index > through {
                    return Ok(count);
                }
                visit(&write.effect)?;
                count += 1;
            }
        }
        Ok(count)
    }
}

/// Runs `work`, which waits for the disk or takes long, beside the event loop.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await?
}
