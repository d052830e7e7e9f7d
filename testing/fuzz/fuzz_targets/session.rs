//! Any commands of two clients, through real sessions: transactions, syncs, the feed, subscriptions and tracking.
//!
//! The input is lines of words. A `;` ends a pipeline, and the other client sends the next.

#![no_main]

#[path = "../../../crates/edkv-session/tests/lulls/lone_node.rs"]
mod lone_node;

use edkv_session::{Permissions, Session};
use edkv_wire::resp::{Tokens, Writer, encode_request};
use lone_node::{Anybody, LoneNode};

/// Turns without new requests, in which waits end.
const LAST_TURNS: [&[u8]; 4] = [b""; _];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let node = LoneNode::start();
    let mut clients = [1, 2].map(|id| Session::new(&node, Anybody(id, Permissions::new(true)), Writer::default()));
    let mut unread = [Vec::new(), Vec::new()];
    for (turn, pipeline) in input.split(|&byte| byte == b';').take(8).chain(LAST_TURNS).enumerate() {
        let (session, unread) = (&mut clients[turn % 2], &mut unread[turn % 2]);
        for line in pipeline.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
            encode_request(unread, &Vec::from_iter(line.split(|&byte| byte == b' ')));
        }
        session.begin_batch(pipeline.is_empty());
        let consumed = session.run(&node, unread, session.needs_permit().is_some());
        unread.drain(..consumed);

        let (mut replies, len) = (Tokens::new(session.unsent()), session.unsent().len());
        while replies.position() < len {
            replies.skip_reply().expect("a session writes whole replies");
        }
        session.sent(len);
        node.run_round(10);
    }
    clients.iter_mut().for_each(|session| session.close(&node));
});
