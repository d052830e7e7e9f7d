//! The consumer, which follows every shard's change feed with the real client library, from before the first put until
//! after the read-back, and records each change.

use std::panic::resume_unwind;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::{Context, Result};
use edkv_client::{Change, Client, Edit, Event, FeedPosition};
use tokio::sync::oneshot;

use super::{RETRY_PAUSE, Shared};
use crate::record::{Call, Caller, Found, LogPosition, Op, OpId, Outcome};

/// The running consumer. Dropping this value stops it.
pub(super) struct Consumer {
    finish: oneshot::Sender<()>,
    thread: JoinHandle<Result<Vec<Vec<Op>>>>,
}

impl Consumer {
    /// Returns once the consumer has its starting position, or has given up.
    pub(super) fn start(shared: Arc<Shared>) -> Self {
        let ((finish, finished), (begin, begun)) = (oneshot::channel(), mpsc::channel());
        let thread = thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(follow(&shared, begin, finished))
        });
        _ = begun.recv();
        Self { finish, thread }
    }

    /// Reads on to the end of every feed. Returns the changes of each shard, in the order of their arrival.
    pub(super) fn finish(self) -> Result<Vec<Vec<Op>>> {
        _ = self.finish.send(());
        self.thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }
}

async fn follow(shared: &Shared, begin: mpsc::Sender<()>, finished: oneshot::Receiver<()>) -> Result<Vec<Vec<Op>>> {
    // The first zone is the one that most scenarios cut off.
    let client = shared.connect(0).await?;
    let mut feed = client.feed(durable_end(shared, &client).await?);
    let mut shards = vec![Vec::new(); shared.file.shards as usize];
    drop(begin);

    let mut ending = std::pin::pin!(async {
        finished.await.context("the load was dropped")?;
        durable_end(shared, &client).await
    });
    let (mut end, mut progressed_at) = (None::<FeedPosition>, Instant::now());
    loop {
        // If the cluster is down, the record is still worth checking, and the check will report the missing changes.
        if let Some(end) = &end
            && ((0..).take_while(|&it| end.id(it).is_some()).all(|shard| feed.position().id(shard) >= end.id(shard))
                || progressed_at.elapsed() > shared.workload.patience)
        {
            return Ok(shards);
        }
        tokio::select! {
            found = &mut ending, if end.is_none() => (end, progressed_at) = (Some(found?), Instant::now()),
            event = feed.next() => match event {
                Ok(event) => {
                    record(shared, event, &mut shards);
                    progressed_at = Instant::now();
                }
                Err(_) => tokio::time::sleep(RETRY_PAUSE / shared.file.shards).await,
            },
        }
    }
}

/// The end of every feed, once all the puts so far have committed or been lost.
async fn durable_end(shared: &Shared, client: &Client) -> Result<FeedPosition> {
    let deadline = Instant::now() + shared.workload.patience;
    let attempt = async || {
        for shard in 0..shared.file.shards {
            client.sync(client.mark(shared.keys.tag(shard)).await?.receipt).await?;
        }
        client.feed_end().await
    };
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
            result => return result.context("the feed's consumer gave up"),
        }
    }
}

fn record(shared: &Shared, event: Event, shards: &mut [Vec<Op>]) {
    let now = shared.now();
    let op = |call, outcome| Op { id: OpId::MAX, caller: Caller::Consumer, sent: now, replied: now, call, outcome };
    let change = |Change { id, key, edit }| {
        let found = match edit {
            Edit::Set { value, expires_at: None } => shared.keys.recognise(Some(&value)),
            Edit::Del => Found::Absent,
            _ => Found::Garbage,
        };
        let position = LogPosition { epoch: 0, index: id.index };
        let (shard, key) = shared.keys.parse(&key)?;
        Some((shard, op(Call::Change(key), Outcome::Done(found, Some(position)))))
    };
    match event {
        Event::Changes { shard, changes } => {
            // Until a split, a change that comes under the wrong shard must show in the record.
            let has_splits = shared.has_splits.load(std::sync::atomic::Ordering::Relaxed);
            for (of_key, op) in changes.into_iter().filter_map(change) {
                shards[if has_splits { of_key } else { shard as usize }].push(op);
            }
        }
        Event::Snapshot { shard, .. } => shards[shard as usize % shards.len()].push(op(Call::Stale, Outcome::Rejected)),
        Event::Split { .. } => {}
    }
}
