//! Clients that talk to one node only, whatever the node replies and however long the node is silent.
//!
//! The client library soon abandons a paused or partitioned node, and so would never catch that node serving stale
//! data. Pinned clients keep sending. They speak RESP directly, so they also record each refusal that the library would
//! retry. A connection that they give up is read to its end, since a live node must answer every request.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use edkv_cluster::Node;
use edkv_secure::Stream;
use edkv_wire::Receipt;
use edkv_wire::resp::{Reply, encode_request};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::spawn_local;
use tokio::time::{interval, sleep, timeout};

use super::keys::pick_near;
use super::recent_writes::Answered;
use super::recorder::{CallResult, OpenOp, Recorder, error_reply, found_by_delete};
use super::{RETRY_PAUSE, Shared};
use crate::record::{Call, Caller, Found, Outcome, nanos};

/// The time between two calls on one connection.
const IMMEDIATE_GAP: Duration = Duration::from_millis(4);
const WAITING_GAP: Duration = Duration::from_millis(20);
/// With more nodes than this in a zone, the gaps grow in proportion, so that pinned calls do not crowd out the others.
const NODES_AT_FULL_RATE: usize = 4;
/// A connection is given up when a call has waited this long. This also bounds the number of unanswered calls.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The kind of call that a connection carries. Replies arrive in order, so syncs have their own connection.
#[derive(Clone, Copy)]
enum Calls {
    /// Writes and reads.
    Immediate,
    /// Syncs.
    Waiting,
}

struct Pinned {
    recorder: Rc<Recorder>,
    caller: Caller,
    address: String,
    /// The busy shards that the node holds. `at_home` lists those for which the node is the home.
    held: Vec<u32>,
    at_home: Vec<u32>,
    /// The factor by which this client's gaps are lengthened.
    stretch: u32,
    /// The node's latest answer for each shard, from which the next sync starts.
    latest: RefCell<HashMap<u32, Answered>>,
}

/// Starts a pinned client for each node of the recorder's zone that holds a busy shard.
pub(super) fn start(recorder: &Rc<Recorder>) {
    let Shared { file, placement, keys, .. } = &*recorder.shared;
    let zone = file.zones()[recorder.thread_share.zone];
    let held_by = |node: &Node| Vec::from_iter(placement.shards_on(node.number).filter(|&shard| keys.is_busy(shard)));
    let of_zone = placement.nodes.iter().filter(|node| node.zone == zone);
    let nodes: Vec<_> = of_zone.map(|node| (node, held_by(node))).filter(|(_, held)| !held.is_empty()).collect();
    let stretch = nodes.len().div_ceil(NODES_AT_FULL_RATE) as u32;
    for (node, held) in nodes {
        let pinned = Rc::new(Pinned {
            recorder: recorder.clone(),
            caller: Caller::Pinned(node.number as u16),
            address: node.client.clone(),
            at_home: held.iter().copied().filter(|&shard| placement.home_node(shard) == node).collect(),
            held,
            stretch,
            latest: RefCell::default(),
        });
        spawn_local(pinned.clone().keep_calling(Calls::Immediate));
        spawn_local(pinned.keep_calling(Calls::Waiting));
    }
}

impl Pinned {
    async fn keep_calling(self: Rc<Self>, calls: Calls) {
        while !self.recorder.shared.is_stopped() {
            let mut unanswered = VecDeque::new();
            // However the connection ended, the unanswered calls are recorded as unknown.
            let _ = self.converse(calls, &mut unanswered).await;
            unanswered.into_iter().for_each(|open| self.recorder.close(open, Err(Outcome::Unknown)));
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn converse(&self, calls: Calls, unanswered: &mut VecDeque<OpenOp>) -> io::Result<()> {
        let shared = &self.recorder.shared;
        let stream = timeout(CONNECT_TIMEOUT, shared.credentials.dial(&self.address, &self.address)).await??;
        let (mut reader, mut writer) = tokio::io::split(stream);
        let (mut inbox, mut outbox, mut is_flushed) = (Vec::new(), Vec::new(), true);
        let mut greetings = self.greet(&mut outbox);
        let gap = if matches!(calls, Calls::Immediate) { IMMEDIATE_GAP } else { WAITING_GAP };
        let mut ticks = interval(gap * self.stretch);

        while !shared.is_stopped() {
            tokio::select! {
                _ = ticks.tick() => unanswered.extend(self.call(calls, &mut outbox)),
                written = push(&mut writer, &outbox), if !outbox.is_empty() || !is_flushed => {
                    is_flushed = outbox.is_empty();
                    outbox.drain(..written?);
                }
                read = reader.read_buf(&mut inbox) => if read? == 0 { return Ok(()) },
            }
            while let Some((reply, length)) = Reply::parse(&inbox).map_err(io::Error::other)? {
                inbox.drain(..length);
                match greetings {
                    0 => self.conclude(unanswered.pop_front().ok_or(io::ErrorKind::InvalidData)?, &reply),
                    _ => greetings -= 1,
                }
            }
            if unanswered.front().is_some_and(|oldest| shared.now() - oldest.op.sent > nanos(REPLY_TIMEOUT)) {
                break;
            }
        }
        let (recorder, owed) = (self.recorder.clone(), greetings + unanswered.len());
        spawn_local(async move {
            tokio::select! {
                _ = read_owed((reader, inbox), (writer, outbox), owed) => {}
                () = recorder.shared.out_of_patience() => drop(recorder.shared.hung.fetch_add(1, Ordering::Relaxed)),
            }
        });
        Ok(())
    }

    /// Appends the connection's opening requests to `outbox`, and returns their number. Calls do not wait for these
    /// replies, or a paused node would be sent no calls.
    fn greet(&self, outbox: &mut Vec<u8>) -> usize {
        let password = &self.recorder.shared.credentials.password;
        if let Some(password) = password {
            encode_request(outbox, &password.login());
        }
        encode_request(outbox, &["ED.HOLD", "0"]);
        1 + usize::from(password.is_some())
    }

    /// Generates a call, and appends its request to `outbox`.
    fn call(&self, calls: Calls, outbox: &mut Vec<u8>) -> Option<OpenOp> {
        let (recorder, keys) = (&self.recorder, &self.recorder.shared.keys);
        let shard = pick_near(&self.at_home).or_else(|| fastrand::choice(&self.held).copied())?;
        if let Calls::Waiting = calls {
            let start = *self.latest.borrow().get(&shard)?;
            encode_request(outbox, &["ED.SYNC", keys.tag(shard), &start.receipt.to_string()]);
            return Some(recorder.open(self.caller, shard, Call::Sync(Some(start.id))));
        }
        let mut open = if fastrand::bool() {
            recorder.open_write(self.caller, shard)
        } else {
            recorder.open_read(self.caller, shard)
        };
        match open.op.call {
            Call::Put(key) | Call::DurablePut(key) => {
                open.op.call = Call::Put(key); // A durable one would hold up this connection.
                encode_request(outbox, &[&b"ED.SET"[..], keys.name(shard, key).as_bytes(), &keys.value(open.op.id)]);
            }
            Call::Delete(key) => encode_request(outbox, &["ED.DEL", &keys.name(shard, key)]),
            Call::Get(key) => encode_request(outbox, &["ED.GET", &keys.name(shard, key)]),
            _ => unreachable!("it is not of the usual mix"),
        }
        Some(open)
    }

    fn conclude(&self, open: OpenOp, reply: &Reply) {
        let call_result = self.understand(open.op.call, reply);
        if let Ok((_, Some(receipt))) = call_result {
            self.latest.borrow_mut().insert(open.shard, Answered { id: open.op.id, receipt });
        }
        self.recorder.close(open, call_result);
    }

    fn understand(&self, call: Call, reply: &Reply) -> CallResult {
        let (value, receipt) = match (reply, reply.as_array()) {
            (Reply::Error(error), _) => return Err(error_reply(error)),
            (_, Some([value, receipt])) => (value, receipt),
            _ => (&Reply::Nil, reply),
        };
        let found = match call {
            Call::Get(_) => self.recorder.shared.keys.recognise(value.as_bytes()),
            Call::Delete(_) => found_by_delete(*value == Reply::Int(1)),
            _ => Found::NotRead,
        };
        Ok((found, receipt.as_str().and_then(|text| text.parse::<Receipt>().ok())))
    }
}

/// Sends the rest of the requests, and returns once `owed` more replies have come or the connection has ended.
async fn read_owed(
    (mut reader, mut inbox): (ReadHalf<Stream>, Vec<u8>),
    (mut writer, outbox): (WriteHalf<Stream>, Vec<u8>),
    mut owed: usize,
) -> io::Result<()> {
    let send = async {
        writer.write_all(&outbox).await?;
        writer.flush().await
    };
    let receive = async {
        while owed > 0 && reader.read_buf(&mut inbox).await? > 0 {
            while let Some((_, length)) = Reply::parse(&inbox).map_err(io::Error::other)? {
                inbox.drain(..length);
                owed = owed.saturating_sub(1);
            }
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

/// Writes part of `outbox`, and returns the length written. If `outbox` is empty, flushes what TLS has buffered.
/// Cancel-safe.
async fn push(writer: &mut (impl AsyncWriteExt + Unpin), outbox: &[u8]) -> io::Result<usize> {
    if outbox.is_empty() { writer.flush().await.map(|()| 0) } else { writer.write(outbox).await }
}
