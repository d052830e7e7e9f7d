//! Real sessions on simulated nodes. This file replaces the server's sockets, and what it tells sessions of the node.

use std::cell::RefMut;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Waker;

use ed_raft::{NodeId, Refusal, Time};
use edkv_core::errand::{Answer, Errand};
use edkv_core::family::{Census, Counts, Family};
use edkv_core::rebalance::Host;
use edkv_core::replica::{Now, Shard};
use edkv_script::Scripts;
use edkv_session::{Caller, Command, Flags, Permissions, Right, Session, Table, tracking_rows};
use edkv_wire::resp::{Protocol, Reply, Writer, encode_request};

use super::process::Node;

static TABLE: LazyLock<Table<Node>> =
    LazyLock::new(|| Table::new([Command::with_subcommands("client", Flags::NONE, tracking_rows())]));

/// A client's connection to one process.
pub(super) struct Connection {
    session: Session<Node>,
    /// The requests that the session has not consumed.
    input: Vec<u8>,
}

/// A client that may do what its permissions allow, and has all the memory that it wants.
pub(super) struct Anybody(u64, Permissions);

impl Connection {
    pub(super) fn open(node: &Node) -> Self {
        Self::open_in(node, Protocol::Resp2)
    }

    pub(super) fn open_in(node: &Node, protocol: Protocol) -> Self {
        Self::open_with(node, protocol, Permissions::new(true))
    }

    pub(super) fn open_with(node: &Node, protocol: Protocol, permissions: Permissions) -> Self {
        Self {
            session: Session::new(node, Anybody(node.entropy(), permissions), Writer::new(protocol)),
            input: Vec::new(),
        }
    }

    /// A connection to the node's `replica` address.
    pub(super) fn open_replica(node: &Node) -> Self {
        let mut connection = Self::open(node);
        connection.session.read_from_replicas();
        connection
    }

    /// Sends `commands` as one pipeline. The words of a command have one space between them.
    pub(super) fn send(&mut self, commands: &[String]) {
        for command in commands {
            encode_request(&mut self.input, &Vec::from_iter(command.split(' ')));
        }
        self.session.begin_batch(false);
    }

    /// Lets the session run, and returns its new replies.
    pub(super) fn poll(&mut self, node: &Node) -> Vec<Reply> {
        let consumed = self.session.run(node, &self.input, self.session.needs_permit().is_some());
        self.input.drain(..consumed);
        let next = || {
            let (reply, length) = Reply::parse(self.session.unsent()).expect("a session writes RESP")?;
            self.session.sent(length);
            Some(reply)
        };
        std::iter::from_fn(next).collect()
    }

    pub(super) fn close(mut self, node: &Node) {
        self.session.close(node);
    }
}

impl Caller for Anybody {
    fn id(&self) -> u64 {
        self.0
    }

    fn has(&self, _: Right) -> bool {
        true
    }

    fn permissions(&self) -> &Permissions {
        &self.1
    }

    fn may_have_given_up(&mut self, _: &Shard) -> bool {
        false
    }

    fn free_bytes(&self) -> usize {
        usize::MAX
    }
}

impl edkv_session::Node for Node {
    type Caller = Anybody;
    type Locked<'a> = RefMut<'a, Shard>;

    fn table() -> &'static Table<Self> {
        &TABLE
    }

    fn scripts(&self) -> &Scripts {
        &self.scripts
    }

    fn hub(&self) -> &edkv_push::Hub {
        &self.hub
    }

    fn now(&self) -> Now {
        Host::now(self)
    }

    fn coarse_time(&self) -> Time {
        self.time.get()
    }

    fn shard_of(&self, slot: u16) -> u32 {
        self.placement().slots.shard_of(slot)
    }

    fn slots(&self) -> edkv_wire::SlotMap {
        self.placement().slots.clone()
    }

    fn descends_from(&self, shard: u32, ancestor: u32) -> bool {
        self.placement().lineage(shard).any(|it| it == ancestor)
    }

    fn has_seen_split(&self) -> bool {
        self.nursery().has_seen_split()
    }

    fn kin_of(&self, shard: u32) -> Option<Family> {
        Family::kin_of(&self.placement(), shard)
    }

    fn join_census(&self, family: Family, deadline: Time, waker: Waker) -> Arc<OnceLock<Census>> {
        self.censuses.join(family, deadline, waker)
    }

    fn recent_counts(&self, family: Family, since: Time, now: Now) -> Option<Counts> {
        self.censuses.recent(self, family, since, now.time)
    }

    /// A session that takes a second lock panics here, where a real one might deadlock.
    fn lock(&self, shard: u32) -> Option<RefMut<'_, Shard>> {
        RefMut::filter_map(self.shards.borrow_mut(), |shards| shards.get_mut(&shard)).ok()
    }

    fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.shards.borrow().get(&shard).map(look)
    }

    fn redirection(&self, shard: u32, now: Now) -> Refusal {
        let own_view =
            |shard: &Shard| shard.replica().guess(now.time).unwrap_or(Refusal::NotLeader(shard.replica().leader()));
        self.peek(shard, own_view).unwrap_or(Refusal::NotLeader(self.leaders().of(shard).map(|heard| heard.leader)))
    }

    fn address_to_ask(&self, _: u32, leader: Option<NodeId>) -> Option<String> {
        self.client_address(leader.filter(|&leader| leader != self.id())?)
    }

    fn client_address(&self, node: NodeId) -> Option<String> {
        Some(self.placement().node(node.0)?.client.clone())
    }

    fn every_shard_if_held(&self) -> Option<Vec<u32>> {
        unreachable!("no simulated client sends a command without a key")
    }

    fn cannot_elect(&self, _: u32) -> bool {
        false
    }

    fn shards_mastered(&self, _: Now) -> Vec<u32> {
        unreachable!("no simulated client sends a command without a key")
    }

    fn shards_covered(&self, now: Now) -> Vec<u32> {
        self.shards_mastered(now)
    }

    fn other_leader(&self, _: u32, _: Now) -> Option<NodeId> {
        unreachable!("only a command without a key asks")
    }

    fn led_elsewhere_since(&self, _: u32, _: Now) -> Option<Time> {
        unreachable!("only a command without a key asks")
    }

    fn send_errand(&self, _: NodeId, _: u32, _: Errand, _: Waker) -> Arc<OnceLock<Answer>> {
        unreachable!("only a command without a key sends one")
    }
}
