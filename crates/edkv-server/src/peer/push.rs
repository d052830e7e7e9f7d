//! The `push` thread. It carries [messages](edkv_push) between nodes, and delivers keyspace events.
//!
//! A node dials a peer when it first has a message for it, so a cluster in which nobody publishes has no such
//! connection. Each batch is one frame.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use edkv_core::framing::{self, HEADER_BYTES, Header};
use edkv_core::rebalance::held_slots;
use edkv_push::{Broker, Events, Holds, Hub};
use edkv_secure::Stream;
use rustix::net::sockopt::set_tcp_user_timeout;
use serde_bytes::ByteBuf;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::ConnectionSender;
use super::handshake::{MESSAGES, dial_once, is_unknown_to};
use super::placement_query::MemberQueries;
use super::preamble::HANDSHAKE_TIMEOUT;
use crate::memory::Memory;
use crate::net::buffer::ReadBuffer;
use crate::state::Cluster;
use crate::threads::{self, Slice};

const READ_BYTES: usize = 64 << 10;
/// A batch has at most 1 MiB and one message. Only a node of an earlier release sends more.
const MAX_BATCH_BYTES: usize = 1 << 30;
/// The memory for the long batches that are arriving from all peers. Further ones wait in their sockets.
const ARRIVING_BYTES: usize = 12 << 20;
const PING_EVERY: Duration = Duration::from_secs(1);
/// A connection is given up after this long without a byte. So a frozen peer delays a `SUBSCRIBE` this long at most.
const SILENT_AFTER: Duration = Duration::from_secs(3);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// The peers' subscriptions may take this fraction of `max_memory`, and so may the tracked keys.
const PART_OF_MEMORY: u64 = 64;
/// Neither takes more than this, at which one step of a table's growth would begin to delay puts.
const MAX_TABLE_BYTES: u64 = 256 << 20;

/// Tells `hub` of the node's placement and its limit on memory.
pub(crate) fn inform_hub(hub: &Hub, me: NodeId, placement: &Placement, memory: &Memory) {
    let (own, peers) = held_slots(placement, me);
    hub.broker.set_peers(own, peers);
    let bytes = (memory.limit() / PART_OF_MEMORY).min(MAX_TABLE_BYTES) as usize;
    hub.broker.limit_memory(bytes);
    hub.tracking.limit_memory(bytes);
}

/// Starts the thread. Returns where to send the connections that peers dial for their messages.
pub(crate) fn start_pushing(
    cluster: &'static Cluster,
    hub: &'static Hub,
    memory: &'static Memory,
) -> io::Result<ConnectionSender> {
    let ((sender, mut accepted), runtime) = (mpsc::channel::<(Stream, NodeId)>(16), threads::runtime()?);
    let run = async move {
        tokio::spawn(follow_placement(cluster, hub, memory));
        tokio::spawn(deliver_events(hub));
        tokio::spawn(open_to_subscribers(cluster, &hub.broker));
        tokio::spawn(open_to_publishers(cluster, hub, memory));
        let room = &*Box::leak(Box::new(Semaphore::new(ARRIVING_BYTES)));
        while let Some((stream, peer)) = accepted.recv().await {
            tokio::spawn(run_inlet(cluster, &hub.broker, peer, stream, room));
        }
    };
    threads::spawn("push".into(), Slice::BACKGROUND, move || runtime.block_on(run))?;
    Ok(sender)
}

/// A peer sends nothing to a node that it has not heard of. So a node that was added confirms no subscription while a peer
/// that it can reach is one of those.
async fn open_to_subscribers(cluster: &'static Cluster, broker: &Broker) {
    let (placement, me) = (cluster.placement(), cluster.me.number);
    let older =
        placement.nodes.iter().map(|node| node.number).filter(|&peer| peer < me && me >= placement.initial_nodes);
    let until_known = |peer| async move {
        while is_unknown_to(cluster, NodeId(peer)).await {
            sleep(REDIAL_AFTER).await;
        }
    };
    JoinSet::from_iter(older.map(until_known)).join_all().await;
    broker.note_reachable();
}

/// Nodes may have been added while this one was down. So it takes no message until it has asked the members.
async fn open_to_publishers(cluster: &Cluster, hub: &Hub, memory: &Memory) {
    MemberQueries::default().ask_members(cluster).await;
    inform_hub(hub, cluster.id(), &cluster.placement(), memory);
    hub.broker.resume_publishing();
}

/// Keeps one task for each other node.
async fn follow_placement(cluster: &'static Cluster, hub: &'static Hub, memory: &Memory) {
    let (mut placements, mut tasks) = (cluster.placements(), BTreeMap::<u32, AbortHandle>::new());
    loop {
        let placement = placements.borrow_and_update().clone();
        inform_hub(hub, cluster.id(), &placement, memory);
        tasks.extract_if(.., |&peer, _| placement.node(peer).is_none()).for_each(|(_, task)| task.abort());
        for peer in placement.nodes.iter().map(|node| node.number).filter(|&peer| peer != cluster.me.number) {
            let start = || tokio::spawn(run_outlet(cluster, &hub.broker, NodeId(peer))).abort_handle();
            tasks.entry(peer).or_insert_with(start);
        }
        _ = placements.changed().await;
    }
}

async fn deliver_events(Hub { broker, events, .. }: &Hub) {
    loop {
        let batch = poll_fn(|cx| events.poll_batch(broker, cx)).await;
        let mut rest = &batch[..];
        while !rest.is_empty() {
            with_holds(|holds| Events::deliver(broker, &mut rest, holds)).await;
        }
    }
}

async fn run_outlet(cluster: &Cluster, broker: &Broker, peer: NodeId) {
    loop {
        poll_fn(|cx| broker.poll_dial(peer.0, cx)).await;
        let Ok(Ok((stream, _))) = timeout(HANDSHAKE_TIMEOUT, dial_once(cluster, peer, MESSAGES)).await else {
            broker.note_failed_dial(peer.0);
            sleep(REDIAL_AFTER).await;
            continue;
        };
        // The peer may leave a batch unread for long, while it has no room. Its pings show that the link works.
        _ = set_tcp_user_timeout(stream.socket(), 0);
        broker.open_outlet(peer.0);
        let receive = async |batch: Vec<u8>| broker.receive_at_outlet(peer.0, &batch).map_err(io::Error::other);
        exchange(cluster, peer, stream, None, |cx| broker.poll_outlet(peer.0, cx), receive).await;
        broker.close_outlet(peer.0);
    }
}

async fn run_inlet(cluster: &Cluster, broker: &Broker, peer: NodeId, mut stream: Stream, room: &Semaphore) {
    // If no file descriptor is free, the main thread keeps watching the socket. That only costs time.
    _ = stream.move_here();
    let id = broker.open_inlet(peer.0);
    let receive = |batch: Vec<u8>| async move {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            with_holds(|holds| broker.receive_at_inlet(id, &mut rest, holds)).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let ping = async {
        loop {
            sleep(PING_EVERY).await;
            broker.ping(id);
        }
    };
    let next_batch = |cx: &mut Context| broker.poll_inlet(id, cx).map(|batch| vec![batch]);
    tokio::select! { () = exchange(cluster, peer, stream, Some(room), next_batch, receive) => {}, () = ping => {} }
    broker.close_inlet(id);
}

/// Sends and receives batches, until the connection fails or `peer` is no longer of this node's cluster.
async fn exchange<Part: Borrow<[u8]>, Received: Future<Output = io::Result<()>>>(
    cluster: &Cluster,
    peer: NodeId,
    stream: Stream,
    room: Option<&Semaphore>,
    next_batch: impl Fn(&mut Context) -> Poll<Vec<Part>>,
    receive: impl Fn(Vec<u8>) -> Received,
) {
    let ((mut reader, writer), mut input) = (tokio::io::split(stream), ReadBuffer::new(READ_BYTES));
    let receiving = async {
        loop {
            let (batch, _permit) = read_batch(&mut reader, &mut input, room).await?;
            receive(batch).await?;
        }
    };
    let (mut placements, id) = (cluster.placements(), cluster.placement().cluster_id);
    let parted = async { drop(placements.wait_for(|it| it.cluster_id != id || it.node(peer.0).is_none()).await) };
    let Err(error): io::Result<Infallible> = tokio::select! {
        outcome = receiving => outcome,
        outcome = send_batches(writer, next_batch) => outcome,
        () = parted => return,
    };
    tracing::debug!("lost a connection for messages with node {peer}: {error}");
}

async fn send_batches<Part: Borrow<[u8]>>(
    mut writer: impl AsyncWrite + Unpin,
    next_batch: impl Fn(&mut Context) -> Poll<Vec<Part>>,
) -> io::Result<Infallible> {
    loop {
        let parts = poll_fn(&next_batch).await;
        let prefix = framing::prefix_of(parts.iter().map(Part::borrow));
        let mut writer = BufWriter::with_capacity(READ_BYTES, &mut writer);
        writer.write_all(&prefix).await?;
        for part in parts {
            writer.write_all(part.borrow()).await?;
        }
        writer.flush().await?;
    }
}

/// A long batch first waits for its part of `room`, if there is such a limit.
async fn read_batch<'a>(
    reader: &mut (impl AsyncRead + Unpin),
    input: &mut ReadBuffer,
    mut room: Option<&'a Semaphore>,
) -> io::Result<(Vec<u8>, Option<SemaphorePermit<'a>>)> {
    let mut permit = None;
    loop {
        if let Some((&header, rest)) = input.unread().split_first_chunk() {
            let header = Header::decode(header, MAX_BATCH_BYTES).map_err(io::Error::other)?;
            if let Some(room) = room.take_if(|_| header.body_bytes > READ_BYTES) {
                permit = room.acquire_many(header.body_bytes.min(ARRIVING_BYTES) as u32).await.ok();
            }
            if let Some(body) = rest.get(..header.body_bytes) {
                let batch: ByteBuf = header.decode_body(body).map_err(io::Error::other)?;
                input.consume(HEADER_BYTES + header.body_bytes);
                if batch.len() > READ_BYTES {
                    input.shrink();
                }
                return Ok((batch.into_vec(), permit));
            }
        }
        if timeout(SILENT_AFTER, input.fill(reader)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}

/// Runs `deliver`, and then waits until every hold that it has taken is dropped.
async fn with_holds<T>(deliver: impl FnOnce(&mut Holds) -> T) -> T {
    struct Hold(#[expect(dead_code, reason = "dropping it is the signal")] oneshot::Sender<()>);
    impl Wake for Hold {
        fn wake(self: Arc<Self>) {}
    }

    let (sender, released) = oneshot::channel();
    let hold = Waker::from(Arc::new(Hold(sender)));
    let outcome = deliver(&mut move || hold.clone());
    _ = released.await;
    // Otherwise a run of costly messages would keep the pings back, and peers would give up their connections.
    tokio::task::yield_now().await;
    outcome
}
