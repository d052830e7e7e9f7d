//! The read-back: after the load, reads every key that was or may have been written.

use std::cell::{Cell, RefCell};
use std::panic::resume_unwind;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use edkv_client::Client;
use edkv_wire::Receipt;
use tokio::task::spawn_local;

use super::dispatcher::list;
use super::recent_writes::Answered;
use super::recorder::{CallResult, Recorder};
use super::services::ask_fate;
use super::{RETRY_PAUSE, Shared, ThreadShare, work_at};
use crate::record::{Call, Caller, Found, Key, LogPosition, Op};

/// How many gets are in flight for each shard.
const READERS_PER_SHARD: usize = 128;

/// The keys of one shard that remain to be read.
struct UnreadKeys {
    recorder: Rc<Recorder>,
    client: Client,
    shard: u32,
    /// Each key. An acknowledged trip also has the log position of its put.
    keys: RefCell<Vec<(Key, Option<LogPosition>)>>,
    last_answer: Cell<Instant>,
}

/// Reads each shard from its home zone. Returns the operations of each zone.
pub(super) fn everything(shared: &Arc<Shared>, shards: &[Vec<Op>]) -> Vec<Result<Vec<Vec<Op>>>> {
    let read_zone = |thread_share: ThreadShare| {
        work_at(shared.clone(), thread_share, async |recorder: Rc<Recorder>| {
            // If the cluster is down, the record is still worth checking, and the check will report the unread keys.
            let Ok(client) = shared.connect(thread_share.zone).await else { return Ok(()) };
            let (busy, quiet) = shared.keys.at_home(thread_share.zone);
            for &shard in busy.iter().chain(quiet) {
                let (keys, last_answer) = (written_keys(&shards[shard as usize]).into(), Instant::now().into());
                let unread = Rc::new(UnreadKeys {
                    recorder: recorder.clone(),
                    client: client.clone(),
                    shard,
                    keys,
                    last_answer,
                });
                (0..READERS_PER_SHARD).for_each(|_| _ = spawn_local(unread.clone().read()));
            }
            Ok(())
        })
    };
    thread::scope(|scope| {
        let thread_shares = shared.thread_shares().into_iter().filter(|thread_share| thread_share.is_first);
        let threads: Vec<_> = thread_shares.map(|thread_share| scope.spawn(move || read_zone(thread_share))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

fn written_keys(ops: &[Op]) -> Vec<(Key, Option<LogPosition>)> {
    let entry = |op: &Op| op.written_key().map(|key| (key, op.log_position().filter(|_| matches!(key, Key::Trip(_)))));
    let mut keys: Vec<_> = ops.iter().filter_map(entry).collect();
    keys.sort_unstable();
    keys.dedup();
    // One element stands for its whole collection.
    keys.dedup_by(
        |next, first| matches!((next.0, first.0), (Key::Element(one, _), Key::Element(other, _)) if one == other),
    );
    keys
}

impl UnreadKeys {
    async fn get(&self, key: Key) -> CallResult {
        let Self { recorder, client, shard, .. } = self;
        if let Key::Element(collection, _) = key {
            // A gap breaks promise 2 only if a later element is seen after the read that missed the earlier one.
            list(recorder, client, Caller::ReadBack, *shard, collection).await?;
            return list(recorder, client, Caller::ReadBack, *shard, collection).await.and(Ok((Found::NotRead, None)));
        }
        let open = recorder.open(Caller::ReadBack, *shard, Call::Get(key));
        let answer = recorder.get_result(client.get(recorder.shared.keys.name(*shard, key)).await);
        recorder.close(open, answer);
        answer
    }

    async fn read(self: Rc<Self>) {
        let Self { recorder, client, .. } = &*self;
        while self.last_answer.get().elapsed() < recorder.shared.workload.patience {
            let Some((key, log_position)) = self.keys.borrow_mut().pop() else { return };
            let Ok(answer) = self.get(key).await else {
                self.keys.borrow_mut().push((key, log_position));
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            self.last_answer.set(Instant::now());

            // For each missing trip, ask for the fate: the store must report the loss too.
            if let (Key::Trip(id), Some(LogPosition { epoch, index }), (Found::Absent, Some(ours))) =
                (key, log_position, answer)
            {
                let receipt = Receipt { epoch, index, ..ours };
                ask_fate(recorder, client, Caller::ReadBack, self.shard, Answered { id, receipt }).await;
            }
        }
    }
}
