//! The order of each key's calls, while a node refuses them, links break, and lanes and the patterns of durable keys change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use edkv_wire::resp::{Reply, RequestParser, Writer};
use edkv_wire::{NodeInfo, ShardInfo, SlotMap};
use tokio::sync::oneshot;

use super::link::LinkId;
use super::map::NodeId;
use super::{Map, Router};
use crate::call::{Call, Outcome};
use crate::connection::{Greeting, Ticket};
use crate::{Error, Options, Put, commands};

const SHARDS: u32 = 2;
const KEYS: [&str; 4] = ["trip:{a}", "driver:{a}", "trip:{b}", "driver:{b}"];
const PATTERNS: [&str; 3] = ["", "trip:*", "*:{a}"];

/// The node's end of a link. It outlives the client's, since the network may still deliver what was sent.
#[derive(Default)]
struct Connection {
    requests: VecDeque<Vec<String>>,
    replies: VecDeque<Vec<u8>>,
    /// The shards whose writes are refused until `ED.RESUME`.
    refusing: BTreeSet<u32>,
}

struct World {
    router: Router,
    now: Instant,
    random: fastrand::Rng,
    patterns: &'static str,
    connections: BTreeMap<LinkId, Connection>,
    /// The puts that have run on each key. A put's value is its place in `calls`.
    ran: BTreeMap<String, Vec<usize>>,
    /// Each call's key, whether it is a put, and its outcome.
    calls: Vec<(&'static str, bool, oneshot::Receiver<Outcome>)>,
}

fn shard_of(key: &str) -> u32 {
    SlotMap::even(SHARDS).shard_of_key(key)
}

impl World {
    fn new(seed: u64) -> Self {
        let node = NodeInfo { id: "n".into(), zone: "a".into(), address: "n".into(), replica: None };
        let row = |shard| {
            let (slots, leader, replicas) = (SlotMap::even(SHARDS).slots_of(shard), Some("n".into()), vec!["n".into()]);
            ShardInfo { shard, slots, epoch: 1, leader, home_zone: "a".into(), replicas }
        };
        let router = Router::new(Map::new(vec![node], (0..SHARDS).map(row).collect()).unwrap(), Options::default(), 1);
        let (patterns, connections, ran, calls) = Default::default();
        Self { router, now: Instant::now(), random: fastrand::Rng::with_seed(seed), patterns, connections, ran, calls }
    }

    fn call(&mut self) {
        let (key, is_put, (caller, outcome)) =
            (self.random.choice(KEYS).unwrap(), self.random.bool(), oneshot::channel());
        let request = match is_put {
            true => commands::put(key.as_bytes(), self.calls.len().to_string().as_bytes(), Put::default()),
            false => commands::get(key.as_bytes(), false),
        };
        self.calls.push((key, is_put, outcome));
        self.router
            .submit(Call::new(request, shard_of(key), self.now + Duration::from_secs(3600), caller, None), self.now);
    }

    fn send(&mut self) {
        self.now += Duration::from_millis(self.random.u64(..10));
        self.router.retry(self.now);
        self.router.tick(self.now);
        for dial in self.router.take_dials() {
            if self.random.u8(..4) == 0 {
                self.router.close(dial.link, "ERR max number of clients reached", self.now);
                continue;
            }
            let ticket = Some(Ticket { issuer: "n".into(), name: format!("{:?}", dial.link) });
            let patterns = Some(self.patterns.to_owned());
            let greeting = Greeting { cluster_ids: Vec::new(), ticket, deadline: None, keeps_ids: false, patterns };
            self.router.identify(dial.link, greeting).unwrap();
            self.router.greeted(dial.link, self.now);
            self.connections.insert(dial.link, Connection::default());
        }
        for (&link, connection) in &mut self.connections {
            let mut sent = Vec::new();
            self.router.take_requests(link, Some(&mut sent), self.now);
            while let Some(request) = RequestParser::default().parse(&sent).unwrap() {
                connection
                    .requests
                    .push_back(request.args.iter().map(|it| String::from_utf8_lossy(it).into()).collect());
                sent.drain(..request.wire.len());
            }
        }
    }

    /// Runs the next request of `link`.
    fn run(&mut self, link: LinkId, refuses: bool) -> Option<()> {
        let (connection, mut out) = (self.connections.get_mut(&link)?, Writer::default());
        match Vec::from_iter(connection.requests.pop_front()?.iter().map(String::as_str))[..] {
            [name @ ("ED.SET" | "ED.GET"), key, ..]
                if refuses || (name == "ED.SET" && connection.refusing.contains(&shard_of(key))) =>
            {
                connection.refusing.extend((name == "ED.SET").then(|| shard_of(key)));
                out.error("TRYAGAIN no lease");
            }
            ["ED.SET", key, value] => {
                self.ran.entry(key.into()).or_default().push(value.parse().unwrap());
                out.raw(format!("*2\r\n+OK\r\n+f-{}-1-1\r\n", shard_of(key)).as_bytes());
            }
            ["ED.GET", key] => {
                let value = self.ran.get(key).and_then(|puts| puts.last()).map_or(-1, |&put| put as i64);
                out.raw(format!("*2\r\n:{value}\r\n+f-{}-1-1\r\n", shard_of(key)).as_bytes());
            }
            ["ED.RESUME", shard] => {
                connection.refusing.remove(&shard.parse().unwrap());
                out.ok();
            }
            ["ED.REVOKE", ticket] => {
                self.connections.retain(|link, _| format!("{link:?}") != ticket);
                out.ok();
            }
            _ => out.error("ERR unknown command"),
        }
        self.connections.get_mut(&link).map(|it| it.replies.push_back(out.as_bytes().to_vec()))
    }

    fn reply(&mut self, link: LinkId) -> Option<usize> {
        let reply = self.connections.get_mut(&link)?.replies.pop_front()?;
        Some(self.router.receive(link, &reply, self.now).unwrap())
    }

    fn step(&mut self) {
        match (self.random.u8(..100), self.random.choice(self.connections.keys()).copied()) {
            (0, Some(link)) => self.router.close(link, "reset", self.now),
            (1..3, _) => {
                self.patterns = self.random.choice(PATTERNS).unwrap();
                self.router.durable_keys.learn(self.patterns, self.router.calls_numbered);
            }
            (3..8, _) => {
                let lanes = Vec::from_iter((0..SHARDS).map(|shard| (shard, self.random.usize(..4))));
                self.router.take_lanes(NodeId(0), 3, &lanes, self.now);
            }
            (draw @ 8..50, Some(link)) => _ = self.run(link, draw < 12),
            (50..75, Some(link)) => _ = self.reply(link),
            (75..87, _) => self.send(),
            _ => self.call(),
        }
    }

    /// Serves everything, with no more faults.
    fn settle(&mut self) {
        for _ in 0..200 {
            self.send();
            for link in Vec::from_iter(self.connections.keys().copied()) {
                while self.run(link, false).is_some() {}
                while self.reply(link).is_some() {}
            }
        }
    }
}

#[test]
fn each_keys_puts_and_gets_keep_their_order_on_whichever_links() {
    assert_ne!(shard_of(KEYS[0]), shard_of(KEYS[2]));
    for seed in 0..1000 {
        let mut world = World::new(seed);
        (0..500).for_each(|_| world.step());
        world.settle();
        assert!(world.ran.values().all(|puts| puts.is_sorted_by(|a, b| a < b)), "seed {seed}: {:?}", world.ran);
        let mut last_confirmed = BTreeMap::new();
        for (place, (key, is_put, mut outcome)) in world.calls.into_iter().enumerate() {
            let has_run = world.ran.get(key).is_some_and(|puts| puts.contains(&place));
            let is_right = match outcome.try_recv() {
                Ok(Ok(_)) if is_put => {
                    last_confirmed.insert(key, place as i64);
                    has_run
                }
                Ok(Ok(got)) => {
                    let allowed = last_confirmed.get(key).copied().unwrap_or(-1)..place as i64;
                    matches!(got.value.reply, Reply::Int(put) if allowed.contains(&put))
                }
                Ok(Err(Error::Unavailable { .. })) => !has_run,
                Ok(Err(Error::Unknown { .. })) => is_put,
                _ => false,
            };
            assert!(is_right, "seed {seed}: call {place}");
        }
    }
}
