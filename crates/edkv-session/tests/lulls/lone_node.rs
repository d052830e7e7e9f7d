//! A node that has the only replicas of two shards, for sessions to run on. Its flushes reach no disk. A fuzzer uses it too.

use std::cell::{Cell, RefCell, RefMut};
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{Boot, Config, HistoryId, NodeId, Refusal, Time};
use edkv_core::errand::{Answer, Errand};
use edkv_core::family::{Census, Counts, Family};
use edkv_core::node::{Conditions, Resources, Round};
use edkv_core::replica::{FirstReplica, FlushToken, Now, Shard, Start, create_replicas};
use edkv_log::{FreshnessMarker, MemDisk, Options, Owner};
use edkv_push::Hub;
use edkv_script::{Clocks, Scripts};
use edkv_session::{
    Args, Call, Caller, Command, Flags, Greeting, Lull, Node, Permissions, Pipe, Right, Table, reply_row, tracking_rows,
};
use edkv_store::FeedSetting;
use edkv_wire::SlotMap;

const UNCOUNTED_BYTES: u64 = 16 << 10;

static SLOTS: LazyLock<SlotMap> = LazyLock::new(|| SlotMap::even(2));
static TABLE: LazyLock<Table<LoneNode>> = LazyLock::new(|| {
    let client = Command::with_subcommands("client", Flags::NONE, tracking_rows().into_iter().chain([reply_row()]));
    Table::new([client, Command::new("greet", 2, Flags::NONE, greet)])
});

/// `GREET library`: stands for the requests by which that library shows itself to a server.
fn greet(call: &mut Call<LoneNode>, args: Args) -> edkv_session::Result {
    match args[1] {
        b"fred" => [Greeting::ClientId, Greeting::ServerInfo].into_iter().for_each(|it| call.note_greeting(it)),
        name => call.note_greeting(Greeting::Name(name)),
    }
    call.ok()
}

/// What the node has been told of a cluster around it.
#[derive(Clone, Copy, Default)]
pub(crate) struct News {
    /// The node acts as if it had no replica.
    pub(crate) hides_replicas: bool,
    /// Another node, which leads every shard.
    pub(crate) leader: Option<NodeId>,
    pub(crate) leader_has_died: bool,
    pub(crate) last_leader: Option<NodeId>,
    pub(crate) cannot_elect: bool,
}

pub(crate) struct LoneNode {
    /// In one cell, so that a session that takes a second lock panics.
    shards: RefCell<Vec<Shard>>,
    now: Cell<Now>,
    scripts: Scripts,
    hub: Arc<Hub>,
    pub(crate) clock_readings: Cell<usize>,
    pub(crate) limit_readings: Cell<usize>,
    pub(crate) news: Cell<News>,
    /// No flush ends before this time.
    pub(crate) stalled_until: Cell<Time>,
    unflushed: RefCell<Vec<(u32, FlushToken)>>,
    /// How often a session has tried to reach another node. None can be reached.
    pub(crate) dials: Cell<usize>,
}

/// A client with every right.
pub(crate) struct Anybody(pub(crate) u64, pub(crate) Permissions);

impl LoneNode {
    pub(crate) fn start() -> Self {
        let node = Self::among(1);
        while !node.shards.borrow().iter().all(|shard| shard.is_serving(node.now()) && shard.store().feed().is_on()) {
            node.run_round(100);
        }
        node
    }

    /// A node that is the first of so many `voters`, and has run no round. The others never answer.
    pub(crate) fn among(voters: u32) -> Self {
        let (disk, tmpfs, owner) = (MemDisk::new(), MemDisk::new(), Owner { cluster: "fuzz".into(), node: 0 });
        let open = |seed| {
            edkv_log::open(Arc::new(disk.clone()), FreshnessMarker::on(&tmpfs), &owner, Options::default(), seed)
        };
        let voters = Vec::from_iter((0..voters).map(NodeId));
        let first = |shard| FirstReplica { shard, voters: voters.clone(), chunks: Vec::new(), is_restored: false };
        create_replicas(&mut open(1).unwrap().0, HistoryId(1), SLOTS.shards().map(first)).unwrap();
        let (log, hub, now) = (open(2).unwrap().1, Hub::new(0), Now { time: Time::ZERO, unix_ms: 1000 });
        let start = |shard| {
            let boot = Boot { disk_incarnation: 1, loss: None, seed: 1 };
            let start = Start { shard, node: NodeId(0), config: Config::default(), boot, hash_seed: Some(1) };
            let mut shard = Shard::recover(start, Some(&log), || now).unwrap();
            shard.share_hub(hub.clone());
            shard.set_home(NodeId(0));
            shard.configure_feed(FeedSetting { keep: 1 << 20, version: 1 });
            shard
        };
        let shards = RefCell::new(SLOTS.shards().map(start).collect());
        Self {
            shards,
            now: now.into(),
            scripts: Scripts::new(Clocks::SYSTEM, 0),
            hub,
            clock_readings: 0.into(),
            limit_readings: 0.into(),
            news: Cell::default(),
            stalled_until: Cell::default(),
            unflushed: RefCell::default(),
            dials: 0.into(),
        }
    }

    /// Moves the clocks, and polls no shard.
    pub(crate) fn advance(&self, millis: u64) -> Now {
        self.now.update(|now| Now { time: now.time + Duration::from_millis(millis), unix_ms: now.unix_ms + millis });
        self.now()
    }

    /// Polls and flushes both shards, after `millis`.
    pub(crate) fn run_round(&self, millis: u64) {
        let now = self.advance(millis);
        for shard in self.shards.borrow_mut().iter_mut() {
            let conditions = Conditions {
                now,
                resources: Default::default(),
                load: Default::default(),
                replicas: 2,
                is_catching_up: false,
                may_transfer: false,
                received_from: &mut |_| 0,
            };
            let mut round = Round::default();
            round.poll(shard, conditions);
            round.deliver(shard.number(), |_, _| ());
            let mut unflushed = self.unflushed.borrow_mut();
            unflushed.append(&mut round.tokens);
            let number = shard.number();
            for (_, token) in unflushed.extract_if(.., |it| it.0 == number && now.time >= self.stalled_until.get()) {
                shard.flushed(now, token);
            }
            shard.take_usage();
        }
    }
}

impl Node for LoneNode {
    type Caller = Anybody;
    type Locked<'a> = RefMut<'a, Shard>;

    fn table() -> &'static Table<Self> {
        &TABLE
    }

    fn scripts(&self) -> &Scripts {
        &self.scripts
    }

    fn hub(&self) -> &Hub {
        &self.hub
    }

    fn now(&self) -> Now {
        self.now.get()
    }

    fn coarse_time(&self) -> Time {
        self.clock_readings.update(|count| count + 1);
        self.now().time
    }

    fn shard_of(&self, slot: u16) -> u32 {
        SLOTS.shard_of(slot)
    }

    fn slots(&self) -> SlotMap {
        SLOTS.clone()
    }

    fn issuer_of(&self, _: edkv_wire::Receipt) -> edkv_core::family::Issuer {
        edkv_core::family::Issuer::Present
    }

    fn descends_from(&self, shard: u32, ancestor: u32) -> bool {
        shard == ancestor
    }

    fn lock(&self, shard: u32) -> Option<RefMut<'_, Shard>> {
        let locked = RefMut::filter_map(self.shards.borrow_mut(), |shards| shards.get_mut(shard as usize));
        locked.ok().filter(|_| !self.news.get().hides_replicas)
    }

    fn lock_to_serve(&self, shard: u32, _: Now, may_write: bool, lull: &mut Lull) -> Option<RefMut<'_, Shard>> {
        let mut shard = self.lock(shard)?;
        if may_write && lull.calm.is_none() {
            self.limit_readings.update(|count| count + 1);
            lull.calm =
                Resources { memory: Some(Default::default()), ..Default::default() }.give_for_command(&mut shard);
        }
        Some(shard)
    }

    fn unlock(mut shard: RefMut<'_, Shard>) -> bool {
        (shard.usage_drift() > UNCOUNTED_BYTES).then(|| shard.take_usage()).is_none()
    }

    fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.shards.borrow().get(shard as usize).map(look)
    }

    /// Every timer ends at once.
    fn wake_after(&self, _: Duration, _: Waker) -> bool {
        true
    }

    fn redirection(&self, _: u32, _: Now) -> Refusal {
        Refusal::NotLeader(self.news.get().leader)
    }

    fn last_leader(&self, _: u32) -> Option<NodeId> {
        self.news.get().last_leader
    }

    fn known_leader(&self, _: u32) -> Option<NodeId> {
        self.news.get().leader
    }

    fn has_died(&self, _: NodeId) -> bool {
        self.news.get().leader_has_died
    }

    fn dial_as(&self, _: NodeId, _: &str) -> Option<Box<dyn Pipe>> {
        self.dials.update(|count| count + 1);
        None
    }

    fn address_to_ask(&self, _: u32, leader: Option<NodeId>) -> Option<String> {
        self.client_address(leader.or(self.news.get().leader)?)
    }

    fn own_address(&self, _: u32) -> Option<String> {
        self.client_address(NodeId(0))
    }

    fn client_address(&self, node: NodeId) -> Option<String> {
        Some(if node == NodeId(0) { "self:1" } else { "other:1" }.into())
    }

    fn every_shard_if_held(&self) -> Option<Vec<u32>> {
        Some(SLOTS.shards().collect())
    }

    fn cannot_elect(&self, _: u32) -> bool {
        self.news.get().cannot_elect
    }

    fn shards_mastered(&self, _: Now) -> Vec<u32> {
        SLOTS.shards().collect()
    }

    fn shards_covered(&self, now: Now) -> Vec<u32> {
        self.shards_mastered(now)
    }

    fn other_leader(&self, _: u32, _: Now) -> Option<NodeId> {
        self.news.get().leader
    }

    fn led_elsewhere_since(&self, _: u32, _: Now) -> Option<Time> {
        None
    }

    fn has_seen_split(&self) -> bool {
        false
    }

    fn kin_of(&self, _: u32) -> Option<Family> {
        None
    }

    fn join_census(&self, _: Family, _: Time, _: Waker) -> Arc<OnceLock<Census>> {
        unreachable!("no shard is split")
    }

    fn recent_counts(&self, _: Family) -> Counts {
        unreachable!("no shard is split")
    }

    fn cluster_version(&self) -> edkv_wire::Version {
        edkv_wire::Versions::of_build().newest
    }

    fn durable_keys(&self) -> String {
        String::new()
    }

    /// No errand is answered.
    fn send_errand(&self, _: NodeId, _: u32, _: Errand, _: Waker) -> Arc<OnceLock<Answer>> {
        Arc::default()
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
