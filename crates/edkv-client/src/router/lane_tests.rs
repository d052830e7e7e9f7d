//! A busy client and one node, whose loops each read their connections in their own time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use edkv_wire::resp::{Reply, Writer};
use edkv_wire::{NodeInfo, ShardInfo, SlotMap};
use tokio::sync::oneshot;

use super::{LinkId, Map, Router};
use crate::Options;
use crate::call::{Access, Call, Request, Shape};

const SHARDS: u32 = 6;
const STEP: Duration = Duration::from_micros(100);
const SECOND: Duration = Duration::from_secs(1);

/// What becomes of each dial but the first.
#[derive(Clone, Copy)]
enum Dials {
    Open,
    Fail,
    Hang,
}

struct World {
    router: Router,
    now: Instant,
    random: fastrand::Rng,
    /// What the node has yet to read of each link.
    unread: BTreeMap<LinkId, Vec<u8>>,
    dials: Dials,
    lane_of: fn(u32) -> Option<usize>,
    /// For each shard, how many puts the client has made, and how many the node has run.
    puts: [(u64, u64); SHARDS as usize],
    /// In the latest run: the shards that each link has carried, the packets, and the questions.
    carried: BTreeMap<LinkId, BTreeSet<u32>>,
    packets: usize,
    questions: usize,
}

fn row(shard: u32) -> ShardInfo {
    let (slots, leader, replicas) = (SlotMap::even(SHARDS).slots_of(shard), Some("n".into()), vec!["n".into()]);
    ShardInfo { shard, slots, epoch: 1, leader, home_zone: "a".into(), replicas }
}

impl World {
    fn new(dials: Dials, lane_of: fn(u32) -> Option<usize>) -> Self {
        let node = NodeInfo { id: "n".into(), zone: "a".into(), address: "n".into(), replica: None };
        let router = Router::new(Map::new(vec![node], (0..SHARDS).map(row).collect()).unwrap(), Options::default(), 1);
        let (unread, puts, carried, packets, questions) = Default::default();
        let (now, random) = (Instant::now(), fastrand::Rng::with_seed(1));
        Self { router, now, random, unread, dials, lane_of, puts, carried, packets, questions }
    }

    /// Makes so many `puts` in each [`STEP`]. Returns the shards that each link has carried in the last half of the `span`.
    fn run(&mut self, span: Duration, puts: usize) -> BTreeSet<Vec<u32>> {
        for _ in 0..2 {
            (self.carried, self.packets, self.questions) = Default::default();
            (0..span.div_duration_f32(2 * STEP) as u32).for_each(|_| self.step(puts));
        }
        self.carried.values().map(|shards| shards.iter().copied().collect()).collect()
    }

    fn step(&mut self, puts: usize) {
        self.now += STEP;
        let Self { router, now, .. } = self;
        for shard in (0..puts).map(|_| self.random.u32(..SHARDS)) {
            let made = &mut self.puts[shard as usize].0;
            *made += 1;
            let [key, value] = [shard.to_string(), made.to_string()];
            let request = Request::new(&[b"SET", key.as_bytes(), value.as_bytes()], Shape::Any, Access::Write);
            router.submit(Call::new(request, shard, *now + 60 * SECOND, oneshot::channel().0, None), *now);
        }
        router.wants_fast_retry().then(|| router.retry(*now));
        router.next_tick().is_some_and(|at| at <= *now).then(|| router.tick(*now));
        assert!(router.map.trusted_leader(0).is_some(), "the node is suspect");
        for dial in router.take_dials() {
            match if self.unread.is_empty() { Dials::Open } else { self.dials } {
                Dials::Open => {
                    router.greeted(dial.link, *now);
                    self.unread.insert(dial.link, Vec::new());
                }
                Dials::Fail => router.close(dial.link, "no room", *now),
                Dials::Hang => {}
            }
        }
        assert!(router.map.trusted_leader(0).is_some(), "the node is suspect");
        for link in Vec::from_iter(self.unread.keys().copied()) {
            let mut packet = Vec::new();
            self.router.take_requests(link, Some(&mut packet), self.now);
            self.packets += usize::from(!packet.is_empty());
            self.unread.entry(link).or_default().extend(packet);
            if self.random.u8(..3) == 0 {
                self.serve(link);
            }
        }
    }

    fn serve(&mut self, link: LinkId) {
        let (unread, mut replies) = (std::mem::take(self.unread.entry(link).or_default()), Writer::default());
        let mut rest = &unread[..];
        while let Some((request, size)) = Reply::parse(rest).unwrap() {
            rest = &rest[size..];
            match Vec::from_iter(request.as_array().unwrap().iter().filter_map(Reply::as_str))[..] {
                ["SET", shard, value] => {
                    let ran = &mut self.puts[shard.parse::<usize>().unwrap()].1;
                    *ran += 1;
                    assert_eq!(value, ran.to_string(), "the puts to a key are out of order");
                    self.carried.entry(link).or_default().insert(shard.parse().unwrap());
                    replies.int(0);
                }
                ["ED.SHARDS", ref shards @ ..] => {
                    self.questions += 1;
                    replies.array(shards.len());
                    for shard in shards.iter().map(|shard| shard.parse().unwrap()) {
                        row(shard).encode_with_lane((self.lane_of)(shard), &mut replies);
                    }
                }
                _ => replies.int(0),
            }
        }
        self.router.receive(link, replies.as_bytes(), self.now).unwrap();
    }

    fn assert_every_put_runs(mut self) {
        self.run(SECOND / 5, 0);
        assert!(self.puts.iter().all(|&(made, ran)| made == ran), "{:?}", self.puts);
    }
}

fn one_link() -> BTreeSet<Vec<u32>> {
    [Vec::from_iter(0..SHARDS)].into()
}

fn by_parity(shard: u32) -> Option<usize> {
    Some(shard as usize % 2)
}

#[test]
fn calls_follow_the_nodes_lanes_and_keep_their_order_through_each_change() {
    let mut world = World::new(Dials::Open, by_parity);
    for _ in 0..2 {
        world.lane_of = by_parity;
        assert_eq!(world.run(2 * SECOND, 16), [vec![0, 2, 4], vec![1, 3, 5]].into());
        world.lane_of = |shard| Some(shard as usize / 2);
        assert_eq!(world.run(2 * SECOND, 16), [vec![0, 1], vec![2, 3], vec![4, 5]].into());
        world.lane_of = |_| None;
        assert_eq!(world.run(2 * SECOND, 16), one_link());
    }
    world.assert_every_put_runs();
}

#[test]
fn two_lanes_send_about_as_many_packets_as_one_link() {
    let packets = [|_| None, by_parity].map(|lane_of| {
        let mut world = World::new(Dials::Open, lane_of);
        world.run(2 * SECOND, 4);
        world.packets
    });
    assert!(packets[1] < packets[0] * 3 / 2, "{packets:?}");
}

#[test]
fn a_client_uses_no_more_lanes_than_its_calls_pay_for_and_a_quiet_one_does_not_ask() {
    for (puts, lane_of, questions) in
        [(1, by_parity as fn(u32) -> _, 0), (4, |shard| Some(shard as usize), 2), (12, |_| Some(i64::MAX as usize), 2)]
    {
        let mut world = World::new(Dials::Open, lane_of);
        assert_eq!((world.run(2 * SECOND, puts), world.unread.len()), (one_link(), 1));
        assert!(world.questions.abs_diff(questions) <= questions / 2, "{}", world.questions);
    }
}

#[test]
fn a_lane_that_cannot_be_opened_holds_up_no_call() {
    for dials in [Dials::Fail, Dials::Hang] {
        let mut world = World::new(dials, by_parity);
        assert_eq!(world.run(2 * SECOND, 4), one_link());
        world.assert_every_put_runs();
    }
}

#[test]
fn a_lane_whose_link_has_closed_is_opened_again() {
    let mut world = World::new(Dials::Open, by_parity);
    for _ in 0..3 {
        assert_eq!(world.run(3 * SECOND, 4).len(), 2);
        world.run(SECOND / 50, 0);
        let (oldest, _) = world.unread.pop_first().unwrap();
        world.router.close(oldest, "reset", world.now);
    }
    world.assert_every_put_runs();
}
