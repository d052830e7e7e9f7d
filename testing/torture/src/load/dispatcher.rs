//! The service that uses collections: it queues jobs, takes them by a script, and keeps sets and streams.

use std::rc::Rc;
use std::sync::atomic::Ordering;

use edkv_client::{Answer, Client, Error, ReadCommands, WriteCommands};
use edkv_wire::resp::Reply;
use tokio::task::spawn_local;

use super::recorder::{Recorder, call_result, failure, found_by_delete};
use crate::record::{Call, Caller, Collection, Found, Key, OpId, Outcome};

/// A shard begins new collections after this many elements. By then each has outgrown its packed form.
const ELEMENTS_PER_GENERATION: u32 = 320;
/// One element in this many is followed by a read of its collection.
const READ_ONE_IN: u8 = 4;

/// Moves the first job to the list of takes, behind the take's own value. An empty string stands for no job.
const TAKE: &str = "return redis.call('RPUSH', KEYS[2], ARGV[1], redis.call('LPOP', KEYS[1]) or '')";
/// A take that was applied or undone only in part shows here as a job that is repeated, or lost.
const ALL_JOBS: &str = "
    local takes, jobs = redis.call('LRANGE', KEYS[2], 0, -1), {}
    for at = 2, #takes, 2 do
        if takes[at] ~= '' then table.insert(jobs, takes[at]) end
    end
    for _, job in ipairs(redis.call('LRANGE', KEYS[1], 0, -1)) do table.insert(jobs, job) end
    return jobs";

pub(super) async fn start(recorder: &Rc<Recorder>) -> anyhow::Result<()> {
    let rate = recorder.thread_share.share * f64::from(recorder.shared.workload.elements);
    if rate > 0.0 {
        let client = recorder.shared.connect(recorder.thread_share.zone).await?;
        recorder.repeat(rate, move |recorder| _ = spawn_local(act(recorder.clone(), client.clone())));
    }
    Ok(())
}

/// Adds an element. Sometimes also reads its collection, and removes one of the elements found.
async fn act(recorder: Rc<Recorder>, client: Client) {
    let (caller, shard) = (Caller::Dispatcher(recorder.thread_share.zone as u16), recorder.pick_shard());
    let generation = recorder.shared.elements[shard as usize].fetch_add(1, Ordering::Relaxed) / ELEMENTS_PER_GENERATION;
    let kind = match fastrand::u8(..8) {
        0..3 => Collection::Jobs,
        3 => Collection::Takes,
        4..6 => Collection::Set,
        _ => Collection::Stream,
    };
    let collection = kind(generation as u16);
    let open = recorder.open_with(caller, shard, |id| Call::Put(Key::Element(collection, id)));
    let (key, value) = (name(&recorder, shard, collection), recorder.shared.keys.value(open.op.id));
    let answer = match collection {
        Collection::Jobs(_) => client.scope().command("RPUSH", key, &[&value]),
        Collection::Takes(number) => {
            client.eval(TAKE, &[&name(&recorder, shard, Collection::Jobs(number)), &key], &[&value])
        }
        Collection::Set(_) => client.scope().command("SADD", key, &[&value]),
        Collection::Stream(_) => client.scope().command("XADD", key, &[b"*", b"job", &value]),
    };
    recorder.close(open, call_result(answer.await, |_| Found::NotRead));

    if fastrand::u8(..READ_ONE_IN) == 0
        && let Ok(elements) = list(&recorder, &client, caller, shard, collection).await
        && let Some(Found::Value(put)) = fastrand::choice(elements)
    {
        remove(&recorder, &client, caller, shard, (collection, put)).await;
    }
}

async fn remove(
    recorder: &Recorder,
    client: &Client,
    caller: Caller,
    shard: u32,
    (collection, put): (Collection, OpId),
) {
    let Collection::Set(_) = collection else { return };
    let open = recorder.open(caller, shard, Call::Delete(Key::Element(collection, put)));
    let answer = client.scope().command("SREM", name(recorder, shard, collection), &[&recorder.shared.keys.value(put)]);
    recorder.close(open, call_result(answer.await, |reply| found_by_delete(reply == Reply::Int(1))));
}

/// Reads a whole collection, and records its elements.
pub(super) async fn list(
    recorder: &Recorder,
    client: &Client,
    caller: Caller,
    shard: u32,
    collection: Collection,
) -> Result<Vec<Found>, Outcome> {
    let open = recorder.open(caller, shard, Call::List(collection));
    let (id, answer) = (open.op.id, read(recorder, client, shard, collection).await.map_err(failure));
    recorder.close(open, answer.as_ref().map(|it| (Found::NotRead, Some(it.receipt))).map_err(|outcome| *outcome));
    let elements = answer?.value;
    recorder.shared.listings.lock().insert(id, elements.clone());
    Ok(elements)
}

async fn read(
    recorder: &Recorder,
    client: &Client,
    shard: u32,
    collection: Collection,
) -> Result<Answer<Vec<Found>>, Error> {
    let key = name(recorder, shard, collection);
    let answer = match collection {
        Collection::Jobs(number) => {
            client.eval_ro(ALL_JOBS, &[&key, &name(recorder, shard, Collection::Takes(number))], &[])
        }
        Collection::Takes(_) => client.query("LRANGE", key, &[b"0", b"-1"]),
        Collection::Set(_) => client.query("SMEMBERS", key, &[]),
        Collection::Stream(_) => client.query("XRANGE", key, &[b"-", b"+"]),
    };
    let Answer { value, receipt, node } = answer.await?;
    let step = if let Collection::Takes(_) = collection { 2 } else { 1 };
    let recognise =
        |item| last_string(item).map_or(Found::Garbage, |value| recorder.shared.keys.recognise(Some(value)));
    let value = value.as_array().map_or(vec![Found::Garbage], |all| all.iter().step_by(step).map(recognise).collect());
    Ok(Answer { value, receipt, node })
}

/// An element, or the value of a stream's entry.
fn last_string(reply: &Reply) -> Option<&[u8]> {
    reply.as_bytes().or_else(|| last_string(reply.as_array()?.last()?))
}

fn name(recorder: &Recorder, shard: u32, collection: Collection) -> Vec<u8> {
    recorder.shared.keys.name(shard, format_args!("{collection:?}")).into_bytes()
}
