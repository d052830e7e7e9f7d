//! Real sessions on simulated nodes. This file replaces the server's sockets, and what it tells sessions of the node.

use std::cell::RefMut;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Time};
use edkv_core::errand::{Answer, Errand};
use edkv_core::family::{Census, Counts, Family};
use edkv_core::rebalance::Host;
use edkv_core::replica::{Now, Shard};
use edkv_script::Scripts;
use edkv_session::{
    Args, BRIEF_HOLD, Call, Caller, Command, Flags, Greeting, Permissions, Pipe, Right, Session, Table, number,
    tracking_rows,
};
use edkv_wire::resp::{Protocol, Reply, Writer, encode_request};

use super::process::Node;

static TABLE: LazyLock<Table<Node>> = LazyLock::new(|| {
    let setinfo = Command::new("client setinfo", 4, Flags::NONE, name_library);
    Table::new([
        Command::with_subcommands("client", Flags::NONE, tracking_rows().into_iter().chain([setinfo])),
        Command::new("ed.deadline", -1, Flags::NO_MULTI, set_deadline),
    ])
});

/// `CLIENT SETINFO LIB-NAME name`. The name `fred` stands for that library's own greeting.
fn name_library(call: &mut Call<Node>, args: Args) -> edkv_session::Result {
    match args[3] {
        b"fred" => [Greeting::ClientId, Greeting::ServerInfo].into_iter().for_each(|it| call.note_greeting(it)),
        name => call.note_greeting(Greeting::Name(name)),
    }
    call.ok()
}

/// `ED.DEADLINE [time]`
fn set_deadline(call: &mut Call<Node>, args: Args) -> edkv_session::Result {
    if let Some(ms) = args.get(1) {
        call.caller.deadline = Some(Time::ZERO + Duration::from_millis(number(ms)?));
    }
    let now = call.now.time - Time::ZERO;
    call.out().int(now.as_millis() as i64);
    Ok(())
}

/// A client's connection to one process.
pub(super) struct Connection {
    session: Session<Node>,
    /// The requests that the session has not consumed.
    input: Vec<u8>,
}

/// A client that may do what its permissions allow, and has all the memory that it wants.
pub(super) struct Anybody {
    id: u64,
    permissions: Permissions,
    is_peer: bool,
    deadline: Option<Time>,
    now: Time,
}

impl Connection {
    pub(super) fn open(node: &Node) -> Self {
        Self::open_in(node, Protocol::Resp2)
    }

    pub(super) fn open_in(node: &Node, protocol: Protocol) -> Self {
        Self::open_with(node, protocol, Permissions::new(true))
    }

    pub(super) fn open_with(node: &Node, protocol: Protocol, permissions: Permissions) -> Self {
        let caller = Anybody { id: node.entropy(), permissions, is_peer: false, deadline: None, now: Time::ZERO };
        Self { session: Session::new(node, caller, Writer::new(protocol)), input: Vec::new() }
    }

    /// A connection from another node.
    pub(super) fn open_for_peer(node: &Node) -> Self {
        let mut connection = Self::open(node);
        connection.session.caller.is_peer = true;
        connection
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

    /// Gives the session `bytes`, lets it run, and returns its output.
    pub(super) fn exchange(&mut self, node: &Node, bytes: &[u8]) -> Vec<u8> {
        if !bytes.is_empty() {
            self.input.extend(bytes);
            self.session.begin_batch(false);
        }
        self.run(node);
        let output = self.session.unsent().to_vec();
        self.session.sent(output.len());
        output
    }

    /// Lets the session run after its client has closed the connection, as the server does. Returns false once it is finished.
    pub(super) fn linger(&mut self, node: &Node) -> bool {
        if self.session.unserved_since().is_some_and(|since| node.time.get() - since >= BRIEF_HOLD) {
            self.session.drop_requests();
        }
        self.exchange(node, &[]);
        !self.session.is_finished(true)
    }

    fn run(&mut self, node: &Node) {
        self.session.caller.now = node.time.get();
        node.switchboard.ring(node.time.get());
        let consumed = self.session.run(node, &self.input, self.session.needs_permit().is_some());
        self.input.drain(..consumed);
    }

    /// Lets the session run, and returns its new replies.
    pub(super) fn poll(&mut self, node: &Node) -> Vec<Reply> {
        self.run(node);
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
        self.id
    }

    fn has(&self, _: Right) -> bool {
        true
    }

    fn permissions(&self) -> &Permissions {
        &self.permissions
    }

    fn may_have_given_up(&mut self, _: &Shard) -> bool {
        false
    }

    fn is_past_deadline(&self) -> bool {
        self.deadline.is_some_and(|deadline| self.now >= deadline)
    }

    fn has_deadline(&self) -> bool {
        self.deadline.is_some()
    }

    fn is_peer(&self) -> bool {
        self.is_peer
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

    fn wake_after(&self, delay: Duration, waker: Waker) -> bool {
        self.switchboard.wake_at(self.time.get() + delay, waker);
        true
    }

    fn known_leader(&self, shard: u32) -> Option<NodeId> {
        let own_view = self
            .peek(shard, |it| (it.replica().leader().is_some() || !it.has_moved_away()).then(|| it.replica().leader()));
        own_view.flatten().unwrap_or_else(|| self.leaders().of(shard).map(|heard| heard.leader))
    }

    fn dial_as(&self, node: NodeId, _: &str) -> Option<Box<dyn Pipe>> {
        Some(self.switchboard.dial(node))
    }

    fn shard_of(&self, slot: u16) -> u32 {
        self.placement().slots.shard_of(slot)
    }

    fn slots(&self) -> edkv_wire::SlotMap {
        self.placement().slots.clone()
    }

    fn issuer_of(&self, receipt: edkv_wire::Receipt) -> edkv_cluster::Issuer {
        edkv_cluster::namesakes::issuer_of(&self.placement(), receipt)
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

    fn recent_counts(&self, family: Family) -> Counts {
        self.censuses.recent(self.placement().cluster_id, family)
    }

    fn cluster_version(&self) -> edkv_wire::Version {
        self.placement().cluster_version
    }

    fn durable_keys(&self) -> String {
        self.placement().settings.durable_keys.as_str().to_owned()
    }

    /// A session that takes a second lock panics here, where a real one might deadlock.
    fn lock(&self, shard: u32) -> Option<RefMut<'_, Shard>> {
        RefMut::filter_map(self.shards.borrow_mut(), |shards| shards.get_mut(&shard)).ok()
    }

    fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.shards.borrow().get(&shard).map(look)
    }

    fn redirection(&self, shard: u32, now: Now) -> Refusal {
        let own_view = |shard: &Shard| {
            shard.replica().status().guess(now.time).unwrap_or(Refusal::NotLeader(shard.replica().leader()))
        };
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

    fn other_leader(&self, shard: u32, now: Now) -> Option<NodeId> {
        let Refusal::NotLeader(leader) = self.redirection(shard, now) else { return None };
        leader.filter(|&leader| leader != self.id())
    }

    fn led_elsewhere_since(&self, shard: u32, now: Now) -> Option<Time> {
        self.leaders().known_since(shard, self.other_leader(shard, now)?)
    }

    fn send_errand(&self, _: NodeId, _: u32, _: Errand, _: Waker) -> Arc<OnceLock<Answer>> {
        unreachable!("only a command without a key sends one")
    }
}
