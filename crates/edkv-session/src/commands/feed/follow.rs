//! `ED.FOLLOW`: the feeds of many shards, on one connection.
//!
//! The connection keeps its place in each stream. A stream is either in the queue of those that are *due* to be read, or
//! has left a [`Bell`] with its shard, which puts it back in that queue. So a change costs nothing for the other streams.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};

use ed_raft::{Refusal, Time};
use edkv_core::replica::Awaited;
use edkv_store::{FeedChanges, Prefixes, Work};
use edkv_wire::{ErrorReply, FeedId, history_of_feed, slot};
use parking_lot::Mutex;

use super::reply::{self, News, SKIPS_WAIT};
use super::request::{Request, parse_id, parse_prefixes};
use super::snapshot::Snapshot;
use crate::acl::KeyFilter;
use crate::commands::Progress;
use crate::dispatch::route;
use crate::session::Ticket;
use crate::{Args, Call, Caller, Node, Result, Stop, Suspended, bad_input};

/// How many streams are read before other connections get a turn.
const STREAMS_AT_ONCE: usize = 32;
/// About what a stream takes besides its name, here and in its shard.
const BYTES_PER_STREAM: usize = 512;

/// A stream's shard by the map of the time when it was named, and its era. One shard may serve several: the streams from
/// before its splits, and that of a child which the map does not have yet.
type StreamKey = (u32, Option<u64>);
/// Streams, in the order in which they will be read.
type Due = Arc<Mutex<VecDeque<StreamKey>>>;

/// What a connection's `ED.FOLLOW` goes on with.
pub(crate) struct Following {
    subject: Subject,
    pub(crate) memory: usize,
}

enum Subject {
    Streams(Streams),
    Snapshot(Box<Snapshot>),
}

/// The streams that a connection follows.
struct Streams {
    prefixes: Prefixes,
    streams: BTreeMap<StreamKey, Stream>,
    due: Due,
    /// The streams that have skipped past the id that the client has, and when the client must be told.
    skipped: BTreeSet<StreamKey>,
    tell_skips_at: Time,
    alarm: Option<Alarm>,
    memory: usize,
}

struct Stream {
    name: Arc<[u8]>,
    after: FeedId,
    /// The shard that was last asked for the stream, and has any bell of it.
    shard: u32,
}

/// Wakes the session at a deadline. Only shards have timers, so one of them keeps the bell.
struct Alarm {
    shard: u32,
    at: Time,
    bell: Weak<Bell>,
}

/// A waker that rings when it is dropped, as the session's others do.
struct Bell {
    /// `None` for an [`Alarm`].
    stream: Option<(StreamKey, Due)>,
    /// Dropped after the stream has become due.
    _session: Waker,
}

impl Bell {
    fn new<N: Node>(call: &Call<N>, stream: Option<(StreamKey, Due)>) -> Arc<Self> {
        Arc::new(Self { stream, _session: call.wakeups.on_drop(Ticket::Feed) })
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {}
}

impl Drop for Bell {
    fn drop(&mut self) {
        self.stream.iter().for_each(|(key, due)| due.lock().push_back(*key));
    }
}

/// `ED.FOLLOW [COUNT n] [BLOCK ms] [[PREFIX prefix ...] STREAMS name ... id ... | SNAPSHOT name]`
pub(super) fn follow<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let request = Request::parse(args)?;
    let is_amid_snapshot = call.routing.following.as_ref().is_some_and(|it| it.holds_snapshot());
    call.require_permit(request.snapshot.is_some() || (is_amid_snapshot && request.names.is_empty()))?;
    let deadline = if let Some(Progress::Follow(deadline)) = call.progress.take() {
        // The wait must not use up the time for which later commands may be held by a refusal.
        call.routing.batch.restart_clock(call.now.time);
        deadline
    } else {
        if let Some(name) = request.snapshot {
            Subject::Snapshot(Box::new(Snapshot::take(call, name, &request.prefixes)?)).leave_with(call);
        } else if !request.names.is_empty() {
            Subject::Streams(Streams::new(call, &request)?).leave_with(call);
        } else if !request.prefixes.is_empty() {
            return Err(bad_input("syntax error: PREFIX needs STREAMS"));
        }
        request.deadline(call.now.time)
    };
    let has_more = |it: &mut Box<Following>| !matches!(&it.subject, Subject::Streams(it) if it.streams.is_empty());
    let mut streams = match call.routing.following.take_if(has_more).map(|it| it.subject) {
        Some(Subject::Streams(streams)) => streams,
        Some(Subject::Snapshot(mut snapshot)) => {
            if snapshot.reply(call)? {
                Subject::Snapshot(snapshot).leave_with(call);
            }
            return Ok(());
        }
        None => return Err(bad_input("this connection follows no stream; give STREAMS")),
    };
    let result = streams.try_to_reply(call, &request, deadline);
    Subject::Streams(streams).leave_with(call);
    match result {
        Ok(()) => {}
        Err(Stop::Suspend(_)) => *call.progress = Some(Progress::Follow(deadline)),
        // The streams have moved past changes that the client has not got.
        Err(_) => stop_following(call),
    }
    result
}

/// Forgets the connection's streams, and takes back its bells.
pub(crate) fn stop_following<N: Node>(call: &mut Call<N>) {
    let Some(Subject::Streams(following)) = call.routing.following.take().map(|it| it.subject) else { return };
    for number in following.streams.values().map(|stream| stream.shard).chain(following.alarm.map(|alarm| alarm.shard))
    {
        call.node.lock(number).into_iter().for_each(|mut shard| shard.cancel_waits(call.caller.id()));
    }
}

impl Following {
    /// Whether the connection keeps a shard's old values alive.
    pub(crate) fn holds_snapshot(&self) -> bool {
        matches!(self.subject, Subject::Snapshot(_))
    }
}

impl Subject {
    fn leave_with<N: Node>(self, call: &mut Call<N>) {
        let memory = match &self {
            Self::Streams(streams) => streams.memory,
            Self::Snapshot(snapshot) => snapshot.memory(),
        };
        stop_following(call);
        call.routing.following = Some(Box::new(Following { subject: self, memory }));
    }
}

impl Streams {
    fn new<N: Node>(call: &Call<N>, request: &Request) -> Result<Self> {
        let (prefixes, mut streams) = (parse_prefixes(&request.prefixes)?, BTreeMap::new());
        for (&name, id) in request.names.iter().zip(request.ids) {
            let shard = call.node.shard_of(slot(name));
            let stream = Stream { name: name.into(), after: parse_id(id)?, shard };
            match streams.insert((shard, history_of_feed(name)), stream) {
                Some(other) if *other.name == *name => return Err(bad_input("one of those streams is named twice")),
                Some(_) if history_of_feed(name).is_none() => return Err(bad_input("those are not names of streams")),
                Some(_) => {
                    return Err(call
                        .routing
                        .dialect
                        .not_now("this node has one shard for two of those streams")
                        .into());
                }
                None => {}
            }
        }
        let memory = prefixes.memory() + streams.values().map(|it| BYTES_PER_STREAM + it.name.len()).sum::<usize>();
        let due = Arc::new(Mutex::new(streams.keys().copied().collect()));
        Ok(Self { prefixes, streams, due, skipped: BTreeSet::new(), tell_skips_at: Time::NEVER, alarm: None, memory })
    }

    fn try_to_reply<N: Node>(&mut self, call: &mut Call<N>, request: &Request, deadline: Time) -> Result {
        let readable = reply::readable_keys(call);
        let mut news = self.read_due(call, request.count, &readable)?;
        if call.now.time >= self.tell_skips_at.min(deadline) {
            self.tell_skips_at = Time::NEVER;
            let skipped = std::mem::take(&mut self.skipped).into_iter().map(|key| &self.streams[&key]);
            news.extend(skipped.map(|stream| (stream.name.clone(), News::Skip(stream.after))));
        }
        if !news.is_empty() {
            call.write_long_reply(|out| reply::write(&news, &readable, out))
        } else if !self.due.lock().is_empty() {
            Err(Stop::Suspend(Suspended::Yielding))
        } else if call.now.time < deadline {
            Err(Stop::Suspend(Suspended::OnShard { shard: self.set_alarm(call, self.tell_skips_at.min(deadline)) }))
        } else if let Some(shard) = self.ring_late_bell(call) {
            Err(Stop::Suspend(Suspended::OnShard { shard }))
        } else {
            call.out().nil_array();
            Ok(())
        }
    }

    /// Reads as many due streams as one reply's work pays for.
    fn read_due<N: Node>(
        &mut self,
        call: &mut Call<N>,
        count: usize,
        readable: &KeyFilter,
    ) -> Result<Vec<(Arc<[u8]>, News)>> {
        // A stream that becomes due again goes to the back, and so is not read twice.
        let (mut news, mut work, turns) = (Vec::new(), Work::LIGHT, self.due.lock().len().min(STREAMS_AT_ONCE));
        for turn in 0..turns {
            let key = self.due.lock().pop_front().expect("only the session takes from the queue");
            let stream = self.streams.get_mut(&key).expect("a stream that has ended has no bell");
            stream.shard = call.node.shard_of(slot(&stream.name));
            call.routing.last_shard = Some(stream.shard);
            let changes = match stream.read_or_wait(call, key, &self.prefixes, &self.due) {
                Ok(changes) if changes.is_empty() => continue,
                Ok(changes) => changes,
                Err(error) => {
                    news.push((stream.name.clone(), News::End(error)));
                    self.streams.remove(&key);
                    self.skipped.remove(&key);
                    continue;
                }
            };
            let light = changes.select(count, true, &mut work, |key| readable.shows(key));
            let put_back = || self.due.lock().push_front(key);
            let selection = match light {
                Ok(selection) => selection,
                Err(_) if turn == 0 => reply::select_heavy(call, &changes, readable).inspect_err(|_| put_back())?,
                Err(_) => {
                    put_back();
                    break;
                }
            };
            stream.after = selection.last;
            self.due.lock().push_back(key);
            if selection.shown > 0 {
                self.skipped.remove(&key);
                news.push((stream.name.clone(), News::Changes(changes, selection)));
            } else {
                self.skipped.insert(key);
                self.tell_skips_at = self.tell_skips_at.min(call.now.time + SKIPS_WAIT);
            }
            if light.is_err() {
                break;
            }
        }
        Ok(news)
    }

    /// Finds a stream that has news although its bell has not rung, and has its shard ring. A bell rings only at a poll,
    /// so after a pause the lease may be long over.
    fn ring_late_bell<N: Node>(&self, call: &Call<N>) -> Option<u32> {
        self.streams.values().find_map(|stream @ &Stream { shard: number, .. }| {
            // A replica that has been removed rings when it is dropped.
            let Some(mut shard) = call.node.lock(number) else { return Some(number) };
            let answer = super::changes_after(&mut shard, call.now, &stream.name, stream.after, &self.prefixes);
            let has_news = !matches!(answer, Ok(Ok(changes)) if changes.is_empty());
            has_news.then_some(number).inspect(|_| shard.cancel_waits(call.caller.id()))
        })
    }

    /// Has the session woken by `at`, and returns the shard that will do that. There is only ever one alarm.
    fn set_alarm<N: Node>(&mut self, call: &Call<N>, at: Time) -> u32 {
        if let Some(alarm) = self.alarm.as_mut().filter(|alarm| alarm.bell.strong_count() > 0) {
            if alarm.at > at {
                alarm.at = Time::ZERO;
                call.node.lock(alarm.shard).into_iter().for_each(|mut shard| shard.cancel_waits(call.caller.id()));
            }
            return alarm.shard;
        }
        let (number, bell) = (self.streams.values().next().expect("a stream is left").shard, Bell::new(call, None));
        self.alarm = Some(Alarm { shard: number, at, bell: Arc::downgrade(&bell) });
        if let Some(mut shard) = call.node.lock(number) {
            let never = Awaited::Feed(Some(FeedId { index: u64::MAX, place: u64::MAX }));
            shard.wake_for(call.caller.id(), never, at, bell.into());
        }
        number
    }
}

impl Stream {
    /// The stream's next changes. If there are none, its shard is given a bell.
    fn read_or_wait<N: Node>(
        &self,
        call: &Call<N>,
        key: StreamKey,
        prefixes: &Prefixes,
        due: &Due,
    ) -> Result<FeedChanges, ErrorReply> {
        let answer = call.node.lock(self.shard).map_or(Err(Refusal::NotLeader(None)), |mut shard| {
            let answer = super::changes_after(&mut shard, call.now, &self.name, self.after, prefixes);
            if matches!(&answer, Ok(Ok(changes)) if changes.is_empty()) {
                let bell = Bell::new(call, Some((key, due.clone())));
                shard.wake_for(call.caller.id(), Awaited::Feed(Some(self.after)), Time::NEVER, bell.into());
            }
            answer
        });
        let served = answer.map_err(|refusal| route::reply(call, slot(&self.name), refusal))?;
        served.map_err(|error| reply::error_for(call, error))
    }
}
