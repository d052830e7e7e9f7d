//! The router, against a node that runs its links' requests in any order, and withholds the replies on durable keys.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use edkv_wire::resp::{RequestParser, Writer};
use edkv_wire::{NodeInfo, ShardInfo};
use tokio::sync::oneshot;

use super::link::LinkId;
use super::{Map, Router, WriteId};
use crate::call::{Access, Call, Outcome, Request, Shape};
use crate::connection::Greeting;
use crate::{Error, Options, Put, commands};

struct World {
    router: Router,
    now: Instant,
    patterns: &'static str,
    /// Whether the node turns new connections away.
    is_full: bool,
    /// The requests that each link has sent, and that the node has yet to run.
    links: BTreeMap<LinkId, VecDeque<Vec<String>>>,
    /// The values of the calls that have run, in order.
    ran: Vec<usize>,
    outcomes: Vec<oneshot::Receiver<Outcome>>,
}

impl World {
    /// One shard, whose node has greeted the client.
    fn new(patterns: &'static str) -> Self {
        let node = NodeInfo { id: "a".into(), zone: "a".into(), address: "a".into(), replica: None };
        let (leader, replicas) = (Some("a".into()), vec!["a".into()]);
        let shard = ShardInfo { shard: 0, slots: 0..=16_383, epoch: 1, leader, home_zone: "a".into(), replicas };
        let router = Router::new(Map::new(vec![node], vec![shard]).unwrap(), Options::default(), 1);
        let (is_full, links, ran, outcomes) = Default::default();
        let mut world = Self { router, now: Instant::now(), patterns, is_full, links, ran, outcomes };
        world.put("first", false);
        world.run_all_but(|_| false);
        world
    }

    /// The call's value is its place among all calls.
    fn submit(&mut self, request: impl FnOnce(&[u8]) -> Request) -> Option<WriteId> {
        let (request, (caller, outcome)) = (request(self.outcomes.len().to_string().as_bytes()), oneshot::channel());
        self.outcomes.push(outcome);
        self.router.submit(Call::new(request, 0, self.now + Duration::from_secs(3600), caller, None), self.now)
    }

    fn put(&mut self, key: &str, durable: bool) -> Option<WriteId> {
        self.submit(|value| commands::put(key.as_bytes(), value, Put { ttl: None, durable }))
    }

    fn eval(&mut self, key: &str) -> Option<WriteId> {
        self.submit(|value| commands::any("EVAL", b"source", &[b"1", key.as_bytes(), value], Shape::Any, Access::Write))
    }

    fn send(&mut self) {
        self.now += Duration::from_millis(2);
        self.router.tick(self.now);
        for dial in self.router.take_dials() {
            if self.is_full {
                self.router.close(dial.link, "ERR max number of clients reached", self.now);
                continue;
            }
            let patterns = Some(self.patterns.to_owned());
            let greeting =
                Greeting { cluster_ids: Vec::new(), ticket: None, deadline: None, keeps_ids: false, patterns };
            self.router.identify(dial.link, greeting).unwrap();
            self.router.greeted(dial.link, self.now);
            self.links.insert(dial.link, VecDeque::new());
        }
        self.links.retain(|&link, requests| {
            let mut sent = Vec::new();
            let is_open = self.router.take_requests(link, Some(&mut sent), self.now);
            while let Some(request) = RequestParser::default().parse(&sent).unwrap() {
                requests.push_back(request.args.iter().map(|it| String::from_utf8_lossy(it).into_owned()).collect());
                sent.drain(..request.wire.len());
            }
            is_open
        });
    }

    /// Runs the next request of `link`, and replies.
    fn run(&mut self, link: LinkId) {
        let (Some(args), mut out) = (self.links.get_mut(&link).unwrap().pop_front(), Writer::default()) else { return };
        match &*args[0] {
            "ED.SET" => {
                self.ran.push(args[2].parse().unwrap());
                out.raw(b"*2\r\n+OK\r\n$7\r\nf-0-1-1\r\n");
            }
            "EVAL" => {
                self.ran.push(args[4].parse().unwrap());
                out.ok();
            }
            "ED.CLIENT" => out.bulk(self.patterns),
            _ => out.error("ERR unknown command"),
        }
        self.router.receive(link, out.as_bytes(), self.now).unwrap();
    }

    /// Runs requests for a while. A link stops at the first that `is_withheld`.
    fn run_all_but(&mut self, is_withheld: impl Fn(&[String]) -> bool) {
        for _ in 0..20 {
            self.send();
            for link in Vec::from_iter(self.links.keys().copied()) {
                while self.links[&link].front().is_some_and(|it| !is_withheld(it)) {
                    self.run(link);
                }
            }
        }
    }
}

fn uses_a_trip(args: &[String]) -> bool {
    args.iter().any(|it| it.starts_with("trip:"))
}

#[test]
fn a_plain_put_waits_for_no_durable_key_not_even_a_dropped_one_of_its_own_slot() {
    let mut world = World::new("fare:* trip:*");
    let dropped = world.put("trip:{1}", false);
    world.router.note_dropped(dropped.unwrap());
    world.eval("trip:2");
    world.put("driver:{1}", false);
    world.put("driver:17", false);
    world.run_all_but(uses_a_trip);
    assert_eq!(world.ran, [0, 3, 4]);
    world.run_all_but(|_| false);
    assert_eq!(world.ran, [0, 3, 4, 1, 2]);
}

#[test]
fn a_running_client_learns_of_new_patterns() {
    let mut world = World::new("");
    (world.patterns, world.now) = ("trip:*", world.now + Duration::from_secs(1));
    world.put("driver:17", false);
    world.run_all_but(|_| false);
    world.put("trip:1", false);
    world.put("driver:17", false);
    world.run_all_but(uses_a_trip);
    assert_eq!(world.ran, [0, 1, 3]);
}

#[test]
fn a_leader_that_withholds_replies_for_long_gets_no_more_durable_keys_and_is_left_for_its_successor() {
    let mut world = World::new("trip:*");
    world.put("trip:1", false);
    // Each of these takes 40 ms.
    (0..6).for_each(|_| world.run_all_but(uses_a_trip));
    world.put("trip:2", false);
    world.put("driver:17", false);
    world.run_all_but(uses_a_trip);
    assert_eq!(world.ran, [0, 3]);
    assert!(world.outcomes[1].is_empty(), "the leader may only be slow");

    world.router.map.learn_nodes(vec![NodeInfo {
        id: "b".into(),
        zone: "b".into(),
        address: "b".into(),
        replica: None,
    }]);
    let row = ShardInfo { epoch: 2, leader: Some("b".into()), ..world.router.map.shards().remove(0) };
    world.router.learn_shards(vec![row], None, None, world.now);
    world.run_all_but(|args| args.contains(&"trip:1".into()));
    assert_eq!(world.ran, [0, 3, 2]);
    assert!(matches!(world.outcomes[1].try_recv(), Ok(Err(Error::Unknown { .. }))));
}

#[test]
fn durable_keys_share_the_open_link_only_while_the_node_has_no_room_for_another() {
    let mut world = World::new("trip:*");
    world.is_full = true;
    world.put("trip:1", false);
    world.send();
    assert!(world.router.map.trusted_leader(0).is_some(), "the node is suspect");
    world.run_all_but(|_| false);
    assert_eq!(world.ran, [0, 1]);

    (world.is_full, world.now) = (false, world.now + Duration::from_secs(1));
    world.run_all_but(|_| false);
    world.put("trip:2", false);
    world.put("driver:17", false);
    world.run_all_but(uses_a_trip);
    assert_eq!(world.ran, [0, 1, 3]);
}

/// A call, as far as its order goes.
struct Made {
    key: &'static str,
    is_script: bool,
    is_durable: bool,
    is_dropped: bool,
}

impl Made {
    fn must_precede(&self, later: &Self) -> bool {
        let covers = (self.is_script || later.is_script)
            && edkv_wire::slot(self.key.as_bytes()) == edkv_wire::slot(later.key.as_bytes());
        (self.is_durable == later.is_durable && (self.key == later.key || covers))
            || (self.is_dropped && self.key == later.key)
    }
}

#[test]
fn each_keys_calls_keep_their_order_among_scripts_dropped_writes_and_changes_of_the_patterns() {
    const KEYS: [&str; 4] = ["trip:{1}", "fare:{1}", "driver:{1}", "trip:2"];
    const PATTERNS: [&str; 4] = ["", "trip:*", "fare:* trip:*", "*:{1}"];
    for seed in 0..3000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut world, mut calls) = (World::new(rng.choice(PATTERNS).unwrap()), Vec::new());
        for _ in 0..60 {
            match rng.u8(..20) {
                0 => {
                    world.patterns = rng.choice(PATTERNS).unwrap();
                    world.router.durable_keys.learn(world.patterns, world.router.calls_numbered);
                }
                1..4 => world.send(),
                4..13 => world.run(*rng.choice(world.links.keys()).unwrap()),
                _ => {
                    let (key, is_script) = (rng.choice(KEYS).unwrap(), rng.u8(..6) == 0);
                    let (is_durable, is_dropped) = (!is_script && rng.u8(..4) == 0, rng.u8(..3) == 0);
                    let write = if is_script { world.eval(key) } else { world.put(key, is_durable) };
                    write.filter(|_| is_dropped).inspect(|&write| world.router.note_dropped(write));
                    calls.push(Made { key, is_script, is_durable, is_dropped });
                }
            }
        }
        (0..3).for_each(|_| world.run_all_but(|_| false));
        assert!(world.outcomes.iter_mut().all(|it| matches!(it.try_recv(), Ok(Ok(_)))), "seed {seed}");
        for (place, &first) in world.ran.iter().enumerate().skip(1) {
            for &overtaken in world.ran[place..].iter().filter(|&&it| it < first) {
                assert!(
                    !calls[overtaken - 1].must_precede(&calls[first - 1]),
                    "seed {seed}: {first} before {overtaken}"
                );
            }
        }
    }
}
