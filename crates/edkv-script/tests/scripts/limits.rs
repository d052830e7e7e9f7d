//! A script that runs away is stopped in time, and undone.

use std::time::Duration;

use edkv_script::Clocks;

use crate::node::Node;

/// One on each line. Each spends its time or memory in another place.
const RUNAWAYS: &str = include_str!("runaways.txt");
const LONGEST_HOLD: Duration = Duration::from_millis(60);

/// Returns how long the script held its shard.
fn run_away(node: &mut Node, script: &str) -> Duration {
    let reply = node.eval(&format!("redis.call('set', 'k', 1) {script}"));
    let held = node.held;
    assert!(reply.starts_with("-ERR too much work") && node.store.is_empty(), "{script}: {reply:.200}");
    assert_eq!(node.eval("return redis.call('exists', 'k')"), ":0", "after {script}");
    held
}

/// A virtual machine may charge its own stalls to the thread, so the time that counts is the best of three.
#[test]
fn a_runaway_is_undone_whole_and_in_time() {
    let mut node = Node::new(Clocks::SYSTEM);
    for script in RUNAWAYS.lines() {
        let times = [(); 3].map(|()| run_away(&mut node, script));
        println!("{times:>7.1?} {script}");
        assert!(times.iter().any(|&held| held < LONGEST_HOLD), "{times:?}: {script}");
    }
}

/// Lua keeps one copy of each string. So a script that makes a string which an earlier one has left allocates nothing.
#[test]
fn a_string_that_an_earlier_script_has_left_does_not_prolong_a_runaway() {
    let constant = format!("local _ = '{}'", "0".repeat(500_000));
    for (earlier, bytes) in [("ARGV[1] = ('0'):rep(3e6)", 3_000_000), (&constant, 500_000)] {
        let mut node = Node::new(Clocks::SYSTEM);
        let script = format!("local s, sum = ('0'):rep({bytes}) while true do {} end", "sum = s + s ".repeat(200));
        let times = [(); 3].map(|()| {
            assert_eq!(node.eval(earlier), "$-1");
            run_away(&mut node, &script)
        });
        assert!(times.iter().any(|&held| held < LONGEST_HOLD), "{times:?} with {bytes} bytes");
    }
}

/// With Lua's own hash, the last key makes the table grow to a size in which all the keys collide.
#[test]
fn no_series_of_keys_makes_a_table_slow_to_grow() {
    let mut node = Node::new(Clocks::FROZEN);
    let script = "local t, sum = {}, 0
        for i = 1, 32769 do t[2^52 + i * 65535] = 1 end
        for i = 1, 32769 do sum = sum + t[2^52 + i * 65535] end
        return sum";
    assert_eq!(node.eval(script), ":32769");
    assert!(node.held < Duration::from_millis(200), "{:?}", node.held);
}

#[test]
fn the_count_alone_ends_a_script_when_the_clock_stands_still() {
    let mut node = Node::new(Clocks::FROZEN);
    RUNAWAYS.lines().take(8).for_each(|script| _ = run_away(&mut node, script));
}

#[test]
fn time_for_which_the_thread_does_not_run_is_not_held_against_a_script() {
    let mut node = Node::new(Clocks { wall: || 1000 * (Clocks::SYSTEM.wall)(), ..Clocks::FROZEN });
    assert_eq!(node.eval("local sum = 0 for i = 1, 1e5 do sum = sum + 1 end return sum"), ":100000");
}

#[test]
fn a_script_takes_no_more_memory_than_its_limit_or_than_the_node_has_free() {
    let mut node = Node::new(Clocks::FROZEN);
    let megabytes = |count| format!("local s = ('x'):rep(2^20) for i = 2, {count} do local _ = s .. i end return 1");
    for (free_bytes, fits) in [(usize::MAX, 28), (8 << 20, 4)] {
        node.free_bytes = free_bytes;
        assert_eq!(node.eval(&megabytes(fits)), ":1");
        run_away(&mut node, &megabytes(fits + 4));
    }
}

/// The script does what a worker of BullMQ does in one step.
#[test]
fn a_thousand_delayed_jobs_are_promoted_within_the_count() {
    let script = "for id = 1, 1000 do
            redis.call('hget', '{k}' .. id, 'priority')
            redis.call('lpush', '{k}wait', id)
            redis.call('xadd', '{k}events', id, 'event', 'waiting', 'jobId', id, 'prev', 'delayed')
            redis.call('hset', '{k}' .. id, 'delay', 0)
        end
        return redis.call('llen', '{k}wait')";
    assert_eq!(Node::new(Clocks::FROZEN).eval(script), ":1000");
}

#[test]
fn large_values_and_long_commands_fit() {
    let mut node = Node::new(Clocks::FROZEN);
    let script = b"redis.call('set', 'k', ARGV[1]) return #redis.call('get', 'k')";
    assert_eq!(node.run(&[b"EVAL", script, b"0", &vec![b'x'; edkv_wire::MAX_VALUE_BYTES]]), b":4194304\r\n");
    let script = "local t = {} for i = 1, 7990 do t[i] = i end return redis.call('rpush', '{k}l', unpack(t))";
    assert_eq!(node.eval(script), ":7990");
}

/// Lua 5.1 hashes only some bytes of a long string, and these strings differ only in the others.
#[test]
#[should_panic(expected = "known issue: the script is stopped")]
fn a_script_takes_many_long_strings_that_differ_only_near_their_end() {
    let jobs = Vec::from_iter((0..8000).map(|id| format!(r#"{{"body":"{}","id":{}}}"#, "x".repeat(476), 100_000 + id)));
    let words = ["EVAL", "return #ARGV", "1", "k"].into_iter().chain(jobs.iter().map(String::as_str));
    let reply = Node::new(Clocks::SYSTEM).run(&Vec::from_iter(words.map(str::as_bytes)));
    assert!(!reply.starts_with(b"-ERR too much work"), "known issue: the script is stopped");
    assert_eq!(reply, b":8000\r\n");
}
