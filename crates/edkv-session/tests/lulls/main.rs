//! Which of a pipeline's commands share one reading of the clock, and of the node's limits.

mod lone_node;
mod timed;

use edkv_session::{Permissions, Session};
use edkv_wire::resp::{Writer, encode_request};
use lone_node::{Anybody, LoneNode};

/// Two puts in different shards, which share no lock.
const PUTS: [&str; 2] = ["SET a 1", "SET b 1"];

/// How often a session reads the clock and the limits, to run `lines` as one pipeline.
fn readings(node: &LoneNode, lines: &[&str]) -> [usize; 2] {
    let (mut session, mut input) =
        (Session::new(node, Anybody(1, Permissions::new(true)), Writer::default()), Vec::new());
    lines.iter().for_each(|line| encode_request(&mut input, &Vec::from_iter(line.split(' '))));
    node.run_round(1);
    session.begin_batch(false);
    assert_eq!(session.run(node, &input, false), input.len());
    [node.clock_readings.take(), node.limit_readings.take()]
}

fn node_with_keys() -> LoneNode {
    let node = LoneNode::start();
    readings(&node, &[PUTS[0], PUTS[1], "SETRANGE {b}long 100000 x"]);
    node
}

#[test]
fn brief_puts_share_one_reading() {
    assert_eq!(readings(&node_with_keys(), &PUTS.repeat(10)), [1, 1]);
}

#[test]
fn a_long_read_an_error_or_a_command_without_a_key_ends_the_lull() {
    for line in ["BITCOUNT {b}long", "LPOP b", "PING"] {
        assert_eq!(readings(&node_with_keys(), &[PUTS[0], line, PUTS[0], PUTS[1]]), [2, 2], "{line}");
    }
}

#[test]
fn puts_that_add_up_to_much_memory_end_the_lull() {
    let value = "v".repeat(200);
    let lines = Vec::from_iter((0..200).map(|number| format!("SET {{{}}}{number} {value}", ["a", "b"][number % 2])));
    let [clock, limits] = readings(&node_with_keys(), &Vec::from_iter(lines.iter().map(String::as_str)));
    assert!(clock == limits && (2..10).contains(&limits), "{clock} and {limits}");
}
