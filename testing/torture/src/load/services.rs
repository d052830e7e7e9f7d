//! Kestrel's services, written as an application would write them, with the client library. So the record also tests
//! the library's retries and scopes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use edkv_client::{Client, Fate, Put, Scope};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::RETRY_PAUSE;
use super::recent_writes::Answered;
use super::recorder::{CallResult, OpenOp, Recorder, call_result, failure, found_by_delete, loss};
use crate::record::{Call, Caller, Found, Key, Outcome};

/// The puts a second that a quiet shard gets: fewer than one in each default window age.
const QUIET_PUTS: f64 = 3.0;
/// For every so many charges, the auditor asks for one fate, and billing makes one more charge by `durably`.
const CHARGES_PER_FATE: f64 = 4.0;
/// The longest that the auditor waits before asking for the same put's fate again.
const FATE_PAUSE: Duration = Duration::from_secs(1);
/// The longest that the auditor waits between two syncs of a shard.
const AUDIT_PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn start(recorder: &Rc<Recorder>) -> Result<()> {
    let (shared, thread_share) = (&recorder.shared, recorder.thread_share);
    let connect = || shared.connect(thread_share.zone);
    let (tracker, billing, auditor) = tokio::try_join!(connect(), connect(), connect())?;
    let zone = thread_share.zone as u16;
    let (puts, charges) =
        (thread_share.share * f64::from(shared.workload.puts), thread_share.share * f64::from(shared.workload.charges));

    if thread_share.is_first {
        let (busy, quiet) = shared.keys.at_home(thread_share.zone);
        for &shard in busy {
            spawn_local(audit(recorder.clone(), auditor.clone(), shard));
        }
        for &shard in quiet {
            let tracker = tracker.clone();
            recorder.repeat(QUIET_PUTS, move |recorder| {
                let open = recorder.open_with(Caller::Tracker(zone), shard, |id| Call::Put(Key::Trip(id)));
                spawn_local(track(recorder.clone(), tracker.clone(), open));
            });
        }
    }
    recorder.repeat(puts, move |recorder| {
        let caller = Caller::Tracker(zone);
        for open in
            [recorder.open_write(caller, recorder.pick_shard()), recorder.open_read(caller, recorder.pick_shard())]
        {
            spawn_local(track(recorder.clone(), tracker.clone(), open));
        }
    });
    let client = billing.clone();
    recorder.repeat(charges / CHARGES_PER_FATE, move |recorder| {
        _ = spawn_local(charge_durably(recorder.clone(), client.clone()))
    });
    recorder.repeat(charges, move |recorder| _ = spawn_local(charge(recorder.clone(), billing.scope())));
    recorder.repeat(charges / CHARGES_PER_FATE, move |recorder| {
        _ = spawn_local(follow_up(recorder.clone(), auditor.clone()))
    });
    Ok(())
}

/// Makes one of the tracker's calls.
async fn track(recorder: Rc<Recorder>, client: Client, open: OpenOp) {
    let keys = &recorder.shared.keys;
    let name = |key| keys.name(open.shard, key);
    let put = |key, durable| client.put_with(name(key), keys.value(open.op.id), Put { durable, ..Put::default() });
    let answer = match open.op.call {
        Call::Put(key) => call_result(put(key, false).await, |()| Found::NotRead),
        Call::DurablePut(key) => call_result(put(key, true).await, |()| Found::NotRead),
        Call::Delete(key) => call_result(client.del(name(key)).await, found_by_delete),
        Call::Get(key) => recorder.get_result(client.get(name(key)).await),
        _ => unreachable!("it only writes and reads"),
    };
    recorder.close(open, answer);
}

/// Reads a trip that another client wrote, and syncs. A successful sync is a charge.
async fn charge(recorder: Rc<Recorder>, scope: Scope) {
    let (caller, shard) = (Caller::Billing(recorder.thread_share.zone as u16), recorder.pick_shard());
    let Some(put) = recorder.shared.recent_writes.pick_recent(shard) else { return };
    let trip = Key::Trip(put.id);
    let get = recorder.open(caller, shard, Call::Get(trip));
    let (start, answer) = (get.op.id, recorder.get_result(scope.get(recorder.shared.keys.name(shard, trip)).await));
    recorder.close(get, answer);
    if let Ok((Found::Value(_), _)) = answer {
        pause_up_to(recorder.shared.workload.billing_pause).await;
        recorder.shared.recent_writes.note_sync(shard, put);
        let sync = recorder.open(caller, shard, Call::Sync(Some(start)));
        recorder.close(sync, synced(&scope).await);
    }
}

/// Reads a trip with `durably`, which retries by itself. An abandoned attempt is recorded with an unknown outcome.
async fn charge_durably(recorder: Rc<Recorder>, client: Client) {
    let (caller, shard) = (Caller::Billing(recorder.thread_share.zone as u16), recorder.pick_shard());
    let Some(trip) = recorder.shared.recent_writes.pick_recent(shard).map(|put| Key::Trip(put.id)) else { return };
    let (recorder, attempt) = (&recorder, &Cell::new(None));
    let end_attempt = |call_result| attempt.take().map(|open| recorder.close(open, call_result));
    let charged = client.durably(|reads| async move {
        let is_first = end_attempt(Err(Outcome::Unknown)).is_none();
        let get = recorder.open(caller, shard, Call::Get(trip));
        let (id, answer) = (get.op.id, reads.get(recorder.shared.keys.name(shard, trip)).await);
        recorder.close(get, recorder.get_result(answer.clone()));
        answer?;
        if is_first {
            pause_up_to(recorder.shared.workload.billing_pause).await;
        }
        attempt.set(Some(recorder.open(caller, shard, Call::Durably(id))));
        Ok((Found::NotRead, None))
    });
    end_attempt(charged.await.map_err(failure));
}

/// Keeps syncing one scope on a shard until a loss ends the scope, so that the syncs cover every client's puts without
/// a gap.
async fn audit(recorder: Rc<Recorder>, client: Client, shard: u32) {
    let (caller, tag) = (Caller::Auditor(recorder.thread_share.zone as u16), recorder.shared.keys.tag(shard));
    while !recorder.shared.is_stopped() {
        let sync = recorder.open(caller, shard, Call::Sync(None));
        recorder.close(sync, call_result(client.sync_whole_history(tag).await, |()| Found::NotRead));

        let (scope, mark) = (client.scope(), recorder.open(caller, shard, Call::Mark));
        let (start, mut answer) = (mark.op.id, call_result(scope.mark(tag).await, |()| Found::NotRead));
        recorder.close(mark, answer);
        if answer.is_err() {
            sleep(RETRY_PAUSE).await;
            continue;
        }
        while !recorder.shared.is_stopped() && !matches!(answer, Err(Outcome::Lost(_))) {
            pause_up_to(AUDIT_PAUSE).await;
            let sync = recorder.open(caller, shard, Call::Sync(Some(start)));
            answer = synced(&scope).await;
            recorder.close(sync, answer);
        }
    }
}

/// Asks for the fate of a recent put, and later asks again.
async fn follow_up(recorder: Rc<Recorder>, client: Client) {
    let shard = recorder.pick_shard();
    let Some(put) = recorder.shared.recent_writes.pick_recent(shard) else { return };
    let caller = Caller::Auditor(recorder.thread_share.zone as u16);
    ask_fate(&recorder, &client, caller, shard, put).await;
    pause_up_to(FATE_PAUSE).await;
    ask_fate(&recorder, &client, caller, shard, put).await;
}

pub(super) async fn ask_fate(recorder: &Recorder, client: &Client, caller: Caller, shard: u32, put: Answered) {
    let open = recorder.open(caller, shard, Call::Fate(put.id));
    let answer = client.fate(put.receipt).await.map_err(failure).and_then(|fate| match fate.value {
        Fate::Durable => Ok((Found::NotRead, None)),
        Fate::Lost(cut) => Err(loss(cut)),
    });
    recorder.close(open, answer);
}

async fn synced(scope: &Scope) -> CallResult {
    scope.sync().await.map(|()| (Found::NotRead, None)).map_err(failure)
}

async fn pause_up_to(longest: Duration) {
    if !longest.is_zero() {
        sleep(longest.mul_f64(fastrand::f64())).await;
    }
}
