//! The thread that keeps leaders in place, however far behind the workers are.
//!
//! When a worker, a peer or the network is overloaded, seconds of entries can pile up, mostly in the kernel, where nothing
//! can pass them. An election would then erase acknowledged puts, and add to the load. So the few peer messages that keep or
//! find a leader have a connection to each peer that is otherwise silent, and a thread that is otherwise idle.
//! That thread waits for no shard's lock: see [`crate::state::shard_lock`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::replica::PeerMessage;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::clock;
use crate::peer::Links;
use crate::state::node::Node;

/// What the thread calls itself in a handshake, where a worker gives its number.
pub(crate) const WORKER_NUMBER: usize = 255;
/// How many peer messages may wait for the thread. More are dropped, and the protocol sends them again.
const MAX_WAITING: usize = 16_384;
/// How many times in a lease it looks for leaders whose worker is late.
const CHECKS_PER_LEASE: u32 = 4;

/// A peer message, with the node and the shard that it is for.
type Addressed = (NodeId, u32, PeerMessage);

/// How other threads reach that one.
pub(crate) struct ControlQueue(mpsc::Sender<Addressed>);
pub(crate) struct ControlReceiver(mpsc::Receiver<Addressed>);

impl ControlQueue {
    pub(crate) fn new() -> (Self, ControlReceiver) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        (Self(sender), ControlReceiver(receiver))
    }

    pub(crate) fn send(&self, to: NodeId, shard: u32, peer_message: PeerMessage) {
        drop(self.0.try_send((to, shard, peer_message)));
    }

    pub(crate) fn send_all(&self, shard: u32, peer_messages: impl IntoIterator<Item = (NodeId, PeerMessage)>) {
        peer_messages.into_iter().for_each(|(to, peer_message)| self.send(to, shard, peer_message));
    }
}

pub(crate) async fn run(node: Arc<Node>, ControlReceiver(mut queue): ControlReceiver) {
    let mut links = Links::new(node.clone(), WORKER_NUMBER);
    let mut look = pin!(sleep(Duration::ZERO));
    loop {
        tokio::select! {
            Some((to, shard, peer_message)) = queue.recv() => {
                links.queue(to, shard, peer_message);
                links.send_queued();
            }
            () = &mut look => {
                look.set(sleep(node.settings().timing.lease / CHECKS_PER_LEASE));
                links.review(clock::now().time);
                for group in 0..=node.meta_group_number() {
                    node.submit(group, true, |shard| shard.send_lease_probes(clock::now()));
                }
            }
        }
    }
}
