//! `ED.FOLLOW` at a moment when a shard has news, and has not been polled since.

#[path = "lulls/lone_node.rs"]
mod lone_node;

use edkv_session::{Node, Permissions, Session};
use edkv_wire::resp::{Writer, encode_request};
use edkv_wire::{SlotMap, feed_name};
use lone_node::{Anybody, LoneNode};

struct Client {
    session: Session<LoneNode>,
    unread: Vec<u8>,
}

impl Client {
    fn sending(node: &LoneNode, id: u64, request: &[&str]) -> Self {
        let session = Session::new(node, Anybody(id, Permissions::new(true)), Writer::default());
        let mut client = Self { session, unread: Vec::new() };
        encode_request(&mut client.unread, request);
        client.session.begin_batch(false);
        client.run(node);
        client
    }

    /// Returns all the replies so far.
    fn run(&mut self, node: &LoneNode) -> String {
        let consumed = self.session.run(node, &self.unread, false);
        self.unread.drain(..consumed);
        String::from_utf8_lossy(self.session.unsent()).into_owned()
    }
}

/// One round rings the consumer's alarm at its poll, and commits the put at its flush.
#[test]
fn a_blocked_consumer_gets_no_nil_while_a_change_is_durable() {
    let (node, stream) = (LoneNode::start(), feed_name(&SlotMap::even(2).slots_of(0), 1));
    let end = || node.lock(0).unwrap().store().feed().end();
    let before = end();
    let mut consumer = Client::sending(&node, 1, &["ED.FOLLOW", "BLOCK", "5", "STREAMS", &stream, &before.to_string()]);
    Client::sending(&node, 2, &["SET", "bar", "fare"]);
    node.run_round(50);
    assert!(end() > before, "the put is not durable");
    consumer.run(&node);
    node.run_round(1);
    let reply = consumer.run(&node);
    assert!(reply.contains("fare"), "{reply}");
}
