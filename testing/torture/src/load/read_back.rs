//! After the load: reads every key that was or may have been written, to see what is really there.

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

use super::board::Answered;
use super::desk::Desk;
use super::services::ask_fate;
use super::{RETRY_PAUSE, Seat, Shared, work_at};
use crate::record::{Call, Caller, Found, Key, Op, Place};

/// How many gets each shard has under way at once.
const READERS_PER_SHARD: usize = 128;

/// What is left to read of one shard.
struct Pile {
    desk: Rc<Desk>,
    client: Client,
    shard: u32,
    /// Each key, with the place of its put if it is a trip that was acknowledged.
    keys: RefCell<Vec<(Key, Option<Place>)>>,
    last_answer: Cell<Instant>,
}

/// Reads each shard from its home zone. Returns each zone's operations.
pub(super) fn everything(shared: &Arc<Shared>, shards: &[Vec<Op>]) -> Vec<Result<Vec<Vec<Op>>>> {
    let read_zone = |seat: Seat| {
        work_at(shared.clone(), seat, async |desk: Rc<Desk>| {
            // With no cluster to read from, the record is still worth checking, and will say what was not read.
            let Ok(client) = shared.connect(seat.zone).await else { return Ok(()) };
            let (busy, quiet) = shared.keys.at_home(seat.zone);
            for &shard in busy.iter().chain(quiet) {
                let (keys, last_answer) = (written_keys(&shards[shard as usize]).into(), Instant::now().into());
                let pile = Rc::new(Pile { desk: desk.clone(), client: client.clone(), shard, keys, last_answer });
                (0..READERS_PER_SHARD).for_each(|_| _ = spawn_local(pile.clone().read()));
            }
            Ok(())
        })
    };
    thread::scope(|scope| {
        let seats = shared.seats().into_iter().filter(|seat| seat.is_first);
        let threads: Vec<_> = seats.map(|seat| scope.spawn(move || read_zone(seat))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

fn written_keys(ops: &[Op]) -> Vec<(Key, Option<Place>)> {
    let entry = |op: &Op| op.written_key().map(|key| (key, op.place().filter(|_| matches!(key, Key::Trip(_)))));
    let mut keys: Vec<_> = ops.iter().filter_map(entry).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

impl Pile {
    async fn read(self: Rc<Self>) {
        let Self { desk, client, shard, .. } = &*self;
        while self.last_answer.get().elapsed() < desk.shared.workload.patience {
            let Some((key, place)) = self.keys.borrow_mut().pop() else { return };
            let open = desk.open(Caller::ReadBack, *shard, Call::Get(key));
            let answer = desk.heard_value(client.get(desk.shared.keys.name(*shard, key)).await);
            desk.close(open, answer);
            let Ok(answer) = answer else {
                self.keys.borrow_mut().push((key, place));
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            self.last_answer.set(Instant::now());

            // The store must own up to each loss that we have found for ourselves.
            if let (Key::Trip(id), Some(Place { epoch, index }), (Found::Absent, Some(ours))) = (key, place, answer) {
                let receipt = Receipt { epoch, index, ..ours };
                ask_fate(desk, client, Caller::ReadBack, Answered { id, receipt }).await;
            }
        }
    }
}
