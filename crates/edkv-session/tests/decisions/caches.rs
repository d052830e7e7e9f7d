//! A client's cache, when its node runs a session before it has polled its shards.

use edkv_session::{Permissions, Session};
use edkv_wire::resp::{Protocol, Writer};

use crate::lone_node::{Anybody, LoneNode};

/// What a client that has cached `b` gets for a `PING`, after the node has been paused for so long.
fn ping_after_pause(tracking: &str, pause_ms: u64) -> String {
    let node = LoneNode::start();
    let mut session = Session::new(&node, Anybody(1, Permissions::new(true)), Writer::new(Protocol::Resp3));
    // The write keeps the leader awake. A lone one that sleeps has a lease for ever.
    session.run(&node, b"SET b due\r\n", true);
    node.run_round(1);
    session.run(&node, format!("CLIENT TRACKING {tracking}\r\nGET b\r\n").as_bytes(), true);
    assert!(session.unsent().ends_with(b"due\r\n"));
    session.sent(session.unsent().len());
    node.advance(pause_ms);
    session.run(&node, b"PING\r\n", true);
    String::from_utf8_lossy(session.unsent()).replace("\r\n", " ")
}

#[test]
fn a_leader_whose_lease_has_ended_in_a_pause_invalidates_before_it_answers() {
    for tracking in ["ON", "ON BCAST"] {
        assert_eq!(ping_after_pause(tracking, 10), "+PONG ");
        assert_eq!(ping_after_pause(tracking, 5000), ">2 $10 invalidate _ +PONG ");
    }
}
