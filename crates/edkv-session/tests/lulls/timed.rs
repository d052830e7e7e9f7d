//! What depends on the order and the times of several connections' commands: lost watches, and expiries under `NOLOOP`.

use edkv_session::{Permissions, Session};
use edkv_wire::resp::Writer;

use crate::lone_node::{Anybody, LoneNode};

const OVER_A_MINUTE: u64 = 61_000;

struct Client<'a> {
    node: &'a LoneNode,
    session: Session<LoneNode>,
    input: Vec<u8>,
}

impl<'a> Client<'a> {
    fn new(node: &'a LoneNode) -> Self {
        node.run_round(1);
        let id = edkv_session::Node::now(node).unix_ms;
        Self {
            node,
            session: Session::new(node, Anybody(id, Permissions::new(true)), Writer::default()),
            input: Vec::new(),
        }
    }

    /// Sends commands that have semicolons between them.
    fn send(&mut self, commands: &str) {
        self.input.extend(format!("{}\r\n", commands.replace("; ", "\r\n")).bytes());
        self.session.begin_batch(false);
        self.run();
    }

    fn run(&mut self) {
        let consumed = self.session.run(self.node, &self.input, true);
        self.input.drain(..consumed);
    }

    /// Lets time pass until every command has its reply.
    fn replies(&mut self) -> String {
        while !self.input.is_empty() {
            self.node.run_round(1);
            self.run();
        }
        let replies = String::from_utf8_lossy(self.session.unsent()).into_owned();
        self.session.sent(self.session.unsent().len());
        replies
    }

    fn say(&mut self, commands: &str) -> String {
        self.send(commands);
        self.replies()
    }

    fn watching(node: &'a LoneNode, key: &str) -> Self {
        let mut client = Self::new(node);
        assert_eq!(client.say(&format!("WATCH {key}")), "+OK\r\n");
        client
    }

    fn is_aborted(&mut self, key: &str) -> bool {
        let replies = self.say(&format!("MULTI; SET {key} mine; EXEC"));
        let is_aborted = replies.contains("a WATCH on its slot was lost");
        assert!(is_aborted || replies.ends_with("*1\r\n+OK\r\n"), "{replies}");
        is_aborted
    }
}

fn lose_watch(node: &LoneNode, key: &str) {
    Client::watching(node, key).session.close(node);
}

fn pass(node: &LoneNode, millis: u64) {
    (0..millis / 50).for_each(|_| node.run_round(50));
}

/// `b` and `c` are in one shard, and `a` is in the other.
#[test]
fn each_lost_watch_aborts_a_transaction_of_its_own_slot() {
    for delay in [0, OVER_A_MINUTE] {
        let node = LoneNode::start();
        ["a", "b", "c"].into_iter().for_each(|key| lose_watch(&node, key));
        let mut heir = Client::new(&node);
        pass(&node, delay);
        let aborted = ["a", "b", "c", "d", "a", "b", "c"].map(|key| heir.is_aborted(key));
        assert_eq!(aborted, [true, true, true, false, false, false, false]);
    }
}

#[test]
fn a_watch_whose_connection_broke_only_at_the_client_aborts_a_later_connections_transaction() {
    let node = LoneNode::start();
    let (mut rival, _forsaken) = (Client::new(&node), Client::watching(&node, "seat"));
    assert!(!Client::new(&node).is_aborted("{seat}other"), "the watch would have let that commit");
    assert!(!rival.is_aborted("seat") && !rival.is_aborted("seat"));
    let mut heir = Client::new(&node);
    assert!(heir.is_aborted("seat") && !heir.is_aborted("seat"));
    assert!(!Client::watching(&node, "seat").is_aborted("seat"));
    pass(&node, OVER_A_MINUTE);
    assert!(!Client::new(&node).is_aborted("seat"), "a program that connects for each try fails for ever");
}

#[test]
fn a_watch_that_a_rival_has_broken_makes_no_way_for_another_slots() {
    let node = LoneNode::start();
    let mut watcher = Client::watching(&node, "a");
    Client::new(&node).say("SET a taken");
    let second_watch = watcher.say("WATCH b");
    watcher.session.close(&node);
    assert!(Client::new(&node).is_aborted("a"));
    assert!(second_watch.starts_with("-CROSSSLOT"), "{second_watch}");
}

#[test]
fn a_watcher_that_is_still_there_fails_nobody() {
    let node = LoneNode::start();
    let (mut watcher, mut rival, mut other) = (Client::watching(&node, "seat"), Client::new(&node), Client::new(&node));
    assert!(!rival.is_aborted("seat") && !rival.is_aborted("seat"));
    other.send("MULTI; SET seat other; EXEC");
    pass(&node, 100);
    assert!(watcher.say("MULTI; SET seat mine; EXEC").ends_with("*-1\r\n"));
    assert!(other.replies().ends_with("*1\r\n+OK\r\n"));
}

#[test]
fn a_transaction_is_aborted_on_a_new_connection_over_a_minute_after_its_watch_was_lost() {
    let node = LoneNode::start();
    lose_watch(&node, "seat");
    pass(&node, OVER_A_MINUTE);
    assert!(Client::new(&node).is_aborted("seat"));
}

/// The same bytes come from one program that has watched nothing, and connects for each try.
#[test]
#[should_panic(expected = "known issue: the transaction commits without its watch")]
fn a_late_transaction_is_aborted_although_another_late_connection_came_first() {
    let node = LoneNode::start();
    lose_watch(&node, "seat");
    Client::new(&node).say("SET seat taken");
    pass(&node, OVER_A_MINUTE);
    assert!(Client::new(&node).is_aborted("seat"));
    assert!(Client::new(&node).is_aborted("seat"), "known issue: the transaction commits without its watch");
}

/// The node cannot see whether the client has read the nil, and may not see its connection end.
#[test]
fn a_transaction_whose_abort_was_never_read_is_aborted_again() {
    for is_closed in [true, false] {
        let node = LoneNode::start();
        let mut watcher = Client::watching(&node, "seat");
        Client::new(&node).say("SET seat taken");
        assert!(watcher.say("MULTI; SET seat mine; EXEC").ends_with("*-1\r\n"));
        if is_closed {
            watcher.session.close(&node);
        }
        assert!(!Client::new(&node).is_aborted("{seat}other"), "another transaction is aborted");
        assert!(!Client::watching(&node, "seat").is_aborted("seat"), "one with its own watch is aborted");
        assert!(Client::new(&node).is_aborted("seat"), "the aborted transaction commits");
        assert!(!Client::new(&node).is_aborted("seat"), "a program that connects for each try fails for ever");
    }
}

/// Callers that share a connection do not await each other's replies.
#[test]
fn an_unread_abort_outlasts_its_connection_s_next_watch() {
    for rest in ["UNWATCH", "SET {seat}row 1; MULTI; SET {seat}row 2; EXEC"] {
        let node = LoneNode::start();
        let mut watcher = Client::watching(&node, "seat");
        Client::new(&node).say("SET seat taken");
        assert!(watcher.say(&format!("MULTI; SET seat mine; EXEC; WATCH {{seat}}row; {rest}")).contains("*-1\r\n+OK"));
        assert!(Client::new(&node).is_aborted("seat"), "{rest}");
    }
}

/// The other caller's `MULTI` only happens to arrive after the reply to its `WATCH`.
#[test]
#[should_panic(expected = "known issue: the aborted transaction commits")]
fn an_unread_abort_outlasts_a_watch_that_was_not_awaited() {
    let node = LoneNode::start();
    let mut shared = aborted(&node);
    shared.send("WATCH {seat}row");
    node.run_round(1);
    shared.send("MULTI; SET {seat}row 2; EXEC");
    assert!(Client::new(&node).is_aborted("seat"), "known issue: the aborted transaction commits");
}

/// ioredis pauses before it sends a transaction again, and lets other calls go first.
#[test]
#[should_panic(expected = "known issue: the aborted transaction commits")]
fn an_unread_abort_outlasts_a_watch_or_an_unwatch_of_the_new_connection() {
    let is_aborted_after = |other_call| {
        let node = LoneNode::start();
        let (_watcher, mut heir) = (aborted(&node), Client::new(&node));
        assert_eq!(heir.say(other_call), "+OK\r\n");
        !heir.say("MULTI; SET seat mine; EXEC").ends_with("*1\r\n+OK\r\n")
    };
    let verdicts = ["WATCH {seat}log", "UNWATCH"].map(is_aborted_after);
    assert!(verdicts == [true; 2], "known issue: the aborted transaction commits");
}

#[test]
#[should_panic(expected = "known issue: the transactions fail again")]
fn two_transactions_that_alternate_fail_only_once_each_for_many_aborts() {
    let (node, keys) = (LoneNode::start(), ["seat", "{seat}row"]);
    let _watchers = [keys; 2].map(|keys| {
        keys.map(|key| {
            let mut watcher = Client::watching(&node, key);
            assert!(watcher.say(&format!("SET {key} taken; MULTI; SET {key} mine; EXEC")).ends_with("*-1\r\n"));
            watcher
        })
    });
    let mut heir = Client::new(&node);
    let [first, second] = [keys; 2].map(|keys| keys.map(|key| heir.is_aborted(key)));
    assert_eq!(first, [true; 2]);
    assert!(second == [false; 2], "known issue: the transactions fail again");
}

/// A connection whose `MULTI; SET seat mine; EXEC` has just got nil.
fn aborted(node: &LoneNode) -> Client<'_> {
    let mut watcher = Client::watching(node, "seat");
    Client::new(node).say("SET seat taken");
    assert!(watcher.say("MULTI; SET seat mine; EXEC").ends_with("*-1\r\n"));
    watcher
}

#[test]
fn an_abort_that_its_client_has_read_fails_nobody() {
    for (key, rest) in [("seat", "MULTI; SET seat other; EXEC"), ("seat", "UNWATCH"), ("a", "MULTI; SET a 1; EXEC")] {
        let node = LoneNode::start();
        let mut watcher = aborted(&node);
        watcher.say(&format!("WATCH {key}"));
        node.run_round(1);
        watcher.say(rest);
        assert!(!Client::new(&node).is_aborted("seat"), "{rest}");
    }
}

#[test]
fn a_connection_fails_only_once_for_many_aborts_that_may_be_unread() {
    let node = LoneNode::start();
    let _watchers = [(); 3].map(|()| aborted(&node));
    for mut heir in [(); 3].map(|()| Client::new(&node)) {
        assert_eq!([heir.is_aborted("seat"), heir.is_aborted("seat")], [true, false]);
    }
}

/// ioredis pauses before it sends a transaction again, and lets other calls go first.
#[test]
fn an_unread_abort_outlasts_another_transaction_of_the_new_connection() {
    for is_rival_s_watch_lost in [false, true] {
        let node = LoneNode::start();
        let (_watcher, mut rival) = (aborted(&node), Client::watching(&node, "seat"));
        if is_rival_s_watch_lost {
            rival.session.close(&node);
        }
        let mut heir = Client::new(&node);
        assert_eq!(heir.is_aborted("{seat}log"), is_rival_s_watch_lost);
        assert!(heir.is_aborted("seat"), "the aborted transaction commits");
    }
}

#[test]
fn a_forwarded_transaction_waits_as_long_as_any_for_another_client_s_watch() {
    let node = LoneNode::start();
    let mut watcher = Client::watching(&node, "seat");
    watcher.say("SET seat taken");
    let mut line = Client::new(&node);
    line.say("ED.RESUME; ED.HEIR 0 0; MULTI; SET seat mine");
    line.send("EXEC");
    for _ in 0..300 {
        node.run_round(1);
        line.run();
    }
    watcher.say("UNWATCH");
    assert_eq!(line.replies(), "*1\r\n+OK\r\n");
}

#[test]
fn nothing_of_a_forwarded_transaction_runs_if_its_start_is_rejected() {
    for start in ["ED.HEIR 0 0; MULTI rejected", "ED.HEIR; MULTI"] {
        let node = LoneNode::start();
        Client::new(&node).send(&format!("{start}; SET seat mine; EXEC"));
        assert_eq!(Client::new(&node).say("EXISTS seat"), ":0\r\n", "{start}");
    }
}

#[test]
#[should_panic(expected = "known issue: the aborted transaction commits")]
fn an_unread_abort_outlasts_any_number_of_others() {
    let node = LoneNode::start();
    for key in std::iter::once("seat").chain(["{seat}other"; 1024]) {
        let replies = Client::watching(&node, key).say(&format!("SET {key} taken; MULTI; SET {key} mine; EXEC"));
        assert!(replies.ends_with("*-1\r\n"));
    }
    assert!(Client::new(&node).is_aborted("seat"), "known issue: the aborted transaction commits");
}

#[test]
fn noloop_hides_no_expiry_that_a_clients_own_write_finds() {
    let cases = [
        ("SET k v PX 5; GET k", "COPY k {k}2"),
        ("SET k v PX 5; GET k", "SET k w XX"),
        ("HSET k a 1 b 2; HPEXPIRE k 5 FIELDS 1 a; HGET k a", "HDEL k a"),
    ];
    for (read, write) in cases {
        let node = LoneNode::start();
        let mut client = Client::new(&node);
        assert!(!client.say(&format!("CLIENT TRACKING ON NOLOOP; {read}")).contains("invalidate"));
        client.session.out().set_protocol(edkv_wire::resp::Protocol::Resp3);
        node.advance(20);
        assert!(client.say(write).contains("invalidate"), "{write}");
    }
}
