//! The deadlines that a link with a long backlog of replies sends, and how long its calls then wait.

use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::watch::tests::with_a_get_for_each;
use super::{Deadline, LinkId, Router};
use crate::Error;
use crate::call::{Access, Call, Outcome, Request, Shape};

/// A router whose one link has sent a get at `now`, which stays unanswered.
fn behind_a_get(now: Instant) -> (Router, LinkId) {
    let mut router = with_a_get_for_each(1, now);
    let link = router.take_dials()[0].link;
    router.links.get_mut(link).unwrap().deadline = Some(Deadline::new(7, now, now));
    router.greeted(link, now);
    router.take_requests(link, Some(&mut Vec::new()), now);
    (router, link)
}

/// Returns what the link sends for the request, and where its outcome will come.
fn send((router, link): &mut (Router, LinkId), request: Request, now: Instant) -> (String, oneshot::Receiver<Outcome>) {
    let ((sender, outcome), mut packet) = (oneshot::channel(), Vec::new());
    router.submit(Call::new(request, 0, now + router.options.timeout, sender, None), now);
    router.take_requests(*link, Some(&mut packet), now);
    (String::from_utf8(packet).unwrap(), outcome)
}

fn put() -> Request {
    Request::new(&[b"ED.SET", b"key", b"v"], Shape::Pair, Access::Write)
}

#[test]
fn an_unanswered_put_ends_in_its_own_time_whatever_the_backlog_and_later_puts() {
    let start = Instant::now();
    let (mut client, at) = (behind_a_get(start), |second| start + Duration::from_secs(second));
    let (packet, mut first) = send(&mut client, put(), at(12));
    assert!(packet.contains("ED.DEADLINE"), "{packet}");
    let (_, mut second) = send(&mut client, put(), at(17));
    let (mut router, link) = client;
    router.close(link, "the node has crashed", at(18));
    router.tick(at(12) + router.options.timeout + router.options.reply_timeout);
    assert!(matches!(first.try_recv(), Ok(Err(Error::Unknown { .. }))));
    assert!(second.try_recv().is_err(), "the second put may still land");
}

#[test]
fn no_deadline_cuts_short_the_reads_of_a_link_that_has_not_written() {
    let start = Instant::now();
    let scan = Request::new(&[b"HSCAN", b"key", b"0"], Shape::Marked, Access::Read);
    let (packet, _) = send(&mut behind_a_get(start), scan, start + Duration::from_secs(1));
    assert!(packet.contains("HSCAN") && !packet.contains("ED.DEADLINE"), "{packet}");
}

#[test]
#[should_panic(expected = "known issue: the put is still waiting")]
fn a_put_ends_in_its_own_time_behind_replies_that_keep_coming() {
    let start = Instant::now();
    let mut client = behind_a_get(start);
    for _ in 0..20 {
        send(&mut client, Request::new(&[b"ED.GET", b"key"], Shape::Pair, Access::Read), start);
    }
    let ((_, mut outcome), (mut router, link)) = (send(&mut client, put(), start), client);
    for second in 1..=(router.options.timeout + router.options.reply_timeout).as_secs() + 1 {
        let now = start + Duration::from_secs(second);
        router.receive(link, b"-WRONGTYPE that is no string\r\n", now).unwrap();
        router.tick(now);
    }
    assert!(outcome.try_recv().is_ok(), "known issue: the put is still waiting");
}
