//! What one of thousands of clients sends during a handover, a failover and a node's return.

use std::time::{Duration, Instant};

use edkv_wire::{ErrorReply, NodeInfo, ShardInfo};
use tokio::sync::oneshot;

use super::watch::tests::with_a_get_for_each;
use super::{LinkId, Router, ShardQueue};
use crate::Cause;
use crate::call::{Access, Call, Request, Shape};

const MILLI: Duration = Duration::from_millis(1);
const ANSWER: &str = "*2\r\n$-1\r\n$7\r\nf-0-1-1\r\n";
const REFUSAL: &str = "-TRYAGAIN handing over\r\n";

fn get(now: Instant) -> Call {
    let request = Request::new(&[b"ED.GET", b"key"], Shape::Pair, Access::Read);
    Call::new(request, 0, now + 60_000 * MILLI, oneshot::channel().0, None)
}

/// A client of one shard.
struct Client {
    router: Router,
    link: LinkId,
    now: Instant,
    calls_per_milli: usize,
    round_trip: Duration,
}

impl Client {
    fn after_a_calm_second(calls_per_milli: usize, round_trip: Duration) -> Self {
        let now = Instant::now();
        let mut router = with_a_get_for_each(1, now);
        let link = router.take_dials()[0].link;
        router.greeted(link, now);
        let mut client = Self { router, link, now, calls_per_milli, round_trip };
        client.run(1000, ANSWER);
        client
    }

    /// Returns the packets that the client sends, if the node gives this `reply` to everything.
    fn run(&mut self, millis: usize, reply: &str) -> Vec<String> {
        let Self { router, link, now, .. } = self;
        let mut packets = Vec::new();
        for _ in 0..millis {
            *now += MILLI;
            for _ in 0..self.calls_per_milli {
                router.submit(get(*now), *now);
            }
            router.wants_fast_retry().then(|| router.retry(*now));
            router.next_tick().is_some_and(|at| at <= *now).then(|| router.tick(*now));
            let mut packet = Vec::new();
            router.take_requests(*link, Some(&mut packet), *now);
            let replies = reply.repeat(router.links.get(*link).unwrap().awaited.len());
            router.receive(*link, replies.as_bytes(), *now + self.round_trip).unwrap();
            packets.extend(String::from_utf8(packet).ok().filter(|packet| !packet.is_empty()));
        }
        packets
    }
}

#[test]
fn a_light_client_sits_out_a_handover_with_a_few_packets_and_no_question() {
    let [light, heavy] = [1, 4].map(|calls| Client::after_a_calm_second(calls, MILLI / 10).run(25, REFUSAL));
    assert_eq!([light.len(), heavy.len()], [4, 25]);
    assert_eq!([light, heavy].map(|packets| packets.concat().contains("ED.SHARDS")), [false, true]);
}

#[test]
fn a_redirection_and_the_new_leaders_one_refusal_cost_no_pause() {
    let pauses = |redirects: &[bool]| {
        let mut queue = ShardQueue::new();
        queue.join(get(Instant::now()), usize::MAX);
        Vec::from_iter(redirects.iter().map(|&redirects| {
            let moved = ErrorReply::Moved { slot: 0, address: "n1".into() };
            let call = queue.next_to_send().unwrap();
            queue.requeue(call, Cause::Node(if redirects { moved } else { ErrorReply::TryAgain("not now".into()) }));
            std::mem::take(&mut queue.backing_off)
        }))
    };
    assert_eq!(pauses(&[false, false, true, false, false]), [false, true, false, false, true]);
    assert_eq!(pauses(&[true, true]), [false, true]);
    assert_eq!(pauses(&[true, false].repeat(20)).last(), Some(&true), "an endless handover is no progress");
}

#[test]
fn a_light_client_asks_after_a_leader_that_refuses_for_longer() {
    assert!(Client::after_a_calm_second(1, MILLI / 10).run(45, REFUSAL).concat().contains("ED.SHARDS"));
}

#[test]
fn only_a_light_client_near_its_node_sends_its_backlog_in_pieces() {
    let largest_packet = |(calls_per_milli, round_trip)| {
        let mut client = Client::after_a_calm_second(calls_per_milli, round_trip);
        client.run(100, REFUSAL);
        let calls = Vec::from_iter(client.run(50, ANSWER).iter().map(|packet| packet.matches("ED.GET").count()));
        assert_eq!(calls.iter().sum::<usize>(), 150 * calls_per_milli);
        client.calls_per_milli = 100;
        assert_eq!(client.run(1, ANSWER)[0].matches("ED.GET").count(), 100, "a later burst is no backlog");
        calls.into_iter().max().unwrap()
    };
    let [light, heavy, distant] = [(1, MILLI / 10), (4, MILLI / 10), (1, MILLI)].map(largest_packet);
    assert!(light == 8 && heavy > 50 && distant > 50, "{light} {heavy} {distant}");
}

#[test]
fn a_light_client_clears_its_backlog_although_its_near_node_has_become_slow() {
    let mut client = Client::after_a_calm_second(1, MILLI / 10);
    client.run(100, REFUSAL);
    // The node answers only every 20 ms.
    let packets = Vec::from_iter((0..25).flat_map(|_| [client.run(19, ""), client.run(1, ANSWER)].concat()));
    let unsent = 600 - packets.concat().matches("ED.GET").count();
    assert!(unsent <= 20, "{unsent} calls are still waiting");
}

#[test]
fn a_home_is_dialled_twice_a_second_while_another_node_leads_until_it_answers() {
    let mut client = Client::after_a_calm_second(1, MILLI / 10);
    let map = &mut client.router.map;
    map.learn_nodes(vec![NodeInfo { id: "home".into(), zone: "b".into(), address: "home".into(), replica: None }]);
    let (home_zone, replicas) = ("b".into(), vec!["n0".into(), "home".into()]);
    map.learn_shard(ShardInfo { home_zone, replicas, epoch: 2, ..map.shards().remove(0) }, false);
    let dials_in_two_seconds = |is_up: bool| {
        let mut dials = 0;
        for _ in 0..2000 {
            client.run(1, ANSWER);
            let Client { router, now, .. } = &mut client;
            for dial in router.take_dials() {
                assert_eq!(dial.address, "home");
                dials += 1;
                if is_up { router.greeted(dial.link, *now) } else { router.close(dial.link, "refused", *now) }
            }
        }
        dials
    };
    assert_eq!([false, true, true].map(dials_in_two_seconds), [4, 1, 0]);
}
