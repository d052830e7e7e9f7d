//! One copy of one shard from one replica: the snapshot, and the trail of later writes.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use edkv_core::backup::{Changes, TrailEnd};
use edkv_server::backup::{Label, Writer};
use edkv_wire::Receipt;
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::connection::NodeConnection;
use super::spool::{Saved, Spool};
use super::{blocking, file_name};

/// A source whose trail does not advance for this long is replaced, even if the command would wait longer for a leader.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(5);
/// How often a trail is read while the backup waits for it to reach its point.
const HURRIED_POLL: Duration = Duration::from_millis(10);

pub(super) struct ShardCopy {
    /// The node that the copy is from.
    pub(super) source: String,
    label: Label,
    directory: PathBuf,
    shared: Arc<Shared>,
    /// The size of the snapshot, once its file is complete.
    key_bytes: Option<u64>,
    /// The task that reads the trail. It ends with the copy.
    _follower: JoinSet<()>,
}

struct Shared {
    /// The lock is fair, so chunks of the snapshot and reads of the trail take turns.
    connection: Mutex<NodeConnection>,
    trail: watch::Sender<Followed>,
    hurry: Notify,
}

/// As much of the trail as has been read.
#[derive(Clone, Default)]
struct Followed {
    spool: Spool,
    through: u64,
    /// Set once no more will be read.
    end: Option<End>,
}

/// Why a copy can be brought to no later point.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum End {
    #[error("{}", TrailEnd::Overflowed)]
    TooManyWrites,
    #[error("{0}")]
    Failed(String),
}

/// How to read a trail.
#[derive(Clone, Copy)]
pub(super) struct Following {
    pub(super) poll_every: Duration,
    /// The trail is given up once it has taken this much disk.
    pub(super) max_bytes: u64,
}

/// Keeps all the copies together to a rate.
pub(super) struct Pacer {
    bytes_per_second: u64,
    /// When the bytes so far have been paid for.
    due: Cell<Instant>,
}

impl ShardCopy {
    /// Has the replica take its snapshot, and starts to read the trail. `label` makes the file's label from a receipt.
    pub(super) async fn begin(
        (source, mut connection): (String, NodeConnection),
        (directory, shard, shards): (PathBuf, u32, u32),
        label: impl FnOnce(Receipt) -> Label,
        following: Following,
    ) -> Result<Self> {
        let reply = connection.call(&[b"BEGIN", shard.to_string().as_bytes(), shards.to_string().as_bytes()]).await?;
        let label = label(Receipt::parse(&reply.unwrap_or_default())?);
        let trail = watch::Sender::new(Followed { through: label.as_of.index, ..Followed::default() });
        let shared = Arc::new(Shared { connection: connection.into(), trail, hurry: Notify::new() });
        let mut follower = JoinSet::new();
        follower.spawn(shared.clone().follow(directory.clone(), following));
        Ok(Self { source, label, directory, shared, key_bytes: None, _follower: follower })
    }

    pub(super) fn as_of(&self) -> Receipt {
        self.label.as_of
    }

    pub(super) fn end(&self) -> Option<End> {
        self.shared.trail.borrow().end.clone()
    }

    /// Writes the snapshot to the shard's file, unless that has been done. If it `needs_trail`, stops once the trail ends.
    pub(super) async fn fetch_keys(&mut self, pacer: &Pacer, needs_trail: bool) -> Result<()> {
        if self.key_bytes.is_some() {
            return Ok(());
        }
        let (directory, label) = (self.directory.clone(), self.label.clone());
        let mut file = blocking(move || Ok(Writer::create(&directory, &file_name(label.as_of.shard), label)?)).await?;
        while let Some(chunk) = self.shared.call(b"NEXT").await? {
            if let Some(end) = self.end().filter(|_| needs_trail) {
                bail!(end);
            }
            let paced = pacer.pay(chunk.len() as u64);
            file = blocking(move || Ok(file.write(chunk).map(|()| file)?)).await?;
            paced.await;
        }
        self.key_bytes = Some(blocking(move || Ok(file.finish()?)).await?);
        Ok(())
    }

    /// Waits until the trail has every write up to `point`, for as long as it advances within `patience`.
    pub(super) async fn reach(&self, point: Receipt, patience: Duration) -> Result<()> {
        let as_of = self.as_of();
        ensure!(as_of.history == point.history && as_of.index <= point.index, "{} has another history", self.source);
        let (mut seen, mut since) = (0, Instant::now());
        loop {
            let Followed { through, end, .. } = self.shared.trail.borrow().clone();
            if through >= point.index {
                return Ok(());
            } else if through > seen {
                (seen, since) = (through, Instant::now());
            }
            end.map_or(Ok(()), Err)?;
            ensure!(since.elapsed() < patience.min(LONGEST_STANDSTILL), "{} is behind its leader", self.source);
            self.shared.hurry.notify_one();
            sleep(HURRIED_POLL).await;
        }
    }

    /// Brings the shard's file up to `point`, which the copy has reached. The connection is closed at once.
    pub(super) fn finish(self, point: Receipt, unix_ms: u64) -> impl Future<Output = Result<Saved>> + use<> {
        let spool = self.shared.trail.borrow().spool.clone();
        let (as_of, Self { directory, key_bytes, .. }) = (self.as_of(), self);
        blocking(move || {
            let snapshot = Saved { as_of, bytes: key_bytes.context("its keys have not been copied")? };
            spool
                .patch(&directory, snapshot, point, unix_ms)
                .with_context(|| format!("cannot save shard {}", point.shard))
        })
    }
}

impl Shared {
    async fn call(&self, word: &[u8]) -> Result<Option<Vec<u8>>> {
        self.connection.lock().await.call(&[word]).await
    }

    async fn follow(self: Arc<Self>, directory: PathBuf, following: Following) {
        let end = loop {
            match self.read_trail(directory.clone()).await {
                Err(error) if error.downcast_ref() == Some(&TrailEnd::Overflowed) => break End::TooManyWrites,
                Err(error) => break End::Failed(format!("{error:#}")),
                Ok(_) if self.trail.borrow().spool.bytes() > following.max_bytes => break End::TooManyWrites,
                Ok(true) => {}
                Ok(false) => {
                    tokio::select! { () = sleep(following.poll_every) => {}, () = self.hurry.notified() => {} }
                }
            }
        };
        self.trail.send_modify(|trail| trail.end = Some(end));
        // The snapshot may still be needed, so the connection stays.
        drop(self.call(b"UNFOLLOW").await);
    }

    /// Returns whether more writes are waiting.
    async fn read_trail(&self, directory: PathBuf) -> Result<bool> {
        let reply: Result<Changes, TrailEnd> = self.connection.lock().await.ask(&[b"CHANGES"]).await?;
        let (Changes { writes, through, has_more }, mut spool) = (reply.map_err(|end| anyhow!(end))?, self.spool());
        if !writes.is_empty() {
            spool = blocking(move || spool.append(&directory, &writes)).await?;
        }
        self.trail.send_replace(Followed { spool, through, end: None });
        Ok(has_more)
    }

    fn spool(&self) -> Spool {
        self.trail.borrow().spool.clone()
    }
}

impl Pacer {
    pub(super) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, due: Instant::now().into() }
    }

    /// Charges for `bytes` now. The future ends when they are paid for.
    fn pay(&self, bytes: u64) -> impl Future<Output = ()> + use<> {
        // Timers are coarse, so a little unused time is kept. A long pause earns no burst.
        let now = Instant::now();
        let earliest = now.checked_sub(HURRIED_POLL).unwrap_or(now);
        let due = self.due.get().max(earliest) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        self.due.set(due);
        async move {
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
        }
    }
}
