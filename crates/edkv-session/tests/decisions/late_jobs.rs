//! A job reaches a blocking command late, and a stall begins just then. The library's timeout has been running all along.

use super::Scene;

/// Each blocking command that writes, and a request that brings it a job.
const COMMANDS: [(&str, &str); 10] = [
    ("BLPOP b 0", "RPUSH b job"),
    ("BRPOP b 100", "RPUSH b job"),
    ("BLMPOP 0 1 b LEFT", "RPUSH b job"),
    ("BLMOVE b {b}doing LEFT RIGHT 0", "RPUSH b job"),
    ("BRPOPLPUSH b {b}doing 0", "RPUSH b job"),
    ("BZPOPMIN b 0", "ZADD b 1 job"),
    ("BZPOPMAX b 0", "ZADD b 1 job"),
    ("BZMPOP 0 1 b MIN", "ZADD b 1 job"),
    ("XREADGROUP GROUP workers one BLOCK 0 STREAMS {b}log >", "XADD {b}log 1-1 job 1"),
    ("XREADGROUP GROUP workers one BLOCK 0 NOACK STREAMS {b}log >", "XADD {b}log 1-1 job 1"),
];
/// The libraries whose timeout includes the wait for a job, and that timeout in milliseconds.
pub(crate) const TIMED: [(&str, u64); 4] =
    [("carrier-pigeon", 2000), ("go-redis", 3000), ("redis-py", 5000), ("valkey-py", 5000)];

fn wait_for_job(library: &str, keys: &str, (command, push): (&str, &'static str), job_at: u64) -> Scene {
    let mut scene = Scene::new(false);
    for step in [&format!("GREET {library}"), keys, "XGROUP CREATE {b}log workers $ MKSTREAM"] {
        scene.take(step);
    }
    scene.meanwhile = Some((job_at, push));
    scene.take(command);
    scene
}

pub(crate) fn milliseconds(scene: &Scene) -> u64 {
    scene.outcome.trim().split(' ').next().unwrap().replace('.', "").parse::<u64>().unwrap() * 100
}

#[test]
fn a_command_that_takes_a_durable_job_is_answered_before_its_library_times_out() {
    for (library, timeout) in TIMED {
        for command in COMMANDS {
            let scene = wait_for_job(library, "durable", command, timeout * 3 / 10);
            let is_in_time = scene.outcome.ends_with("[UNKNOWN]") && milliseconds(&scene) < timeout;
            assert!(is_in_time, "{library}, {command:?}: {}", scene.outcome);
        }
    }
}

#[test]
fn a_durable_job_that_comes_late_is_left_for_the_retry() {
    for (library, timeout) in TIMED {
        for (command, job_at) in COMMANDS.into_iter().flat_map(|it| [(it, timeout * 7 / 10), (it, timeout * 2)]) {
            let mut scene = wait_for_job(library, "durable", command, job_at);
            let is_sent_back = scene.outcome.contains("[ASK") && milliseconds(&scene) <= job_at + 100;
            assert!(is_sent_back, "{library}, {command:?}: {}", scene.outcome);
            (0..400).for_each(|_| scene.node.run_round(20));
            scene.take(&format!("ASKING; {}", command.0));
            assert!(scene.outcome.ends_with("[served, served]"), "{library}, {command:?}: {}", scene.outcome);
        }
    }
}

/// The pop's reply would wait for the push, although the key is not durable.
#[test]
fn a_late_job_that_is_pushed_with_an_id_is_left_for_the_retry() {
    for (library, timeout) in TIMED {
        let job_at = timeout * 7 / 10;
        let mut scene = wait_for_job(library, "leader", ("BLPOP b 0", "ED.ONCE b id WHOLE RPUSH b job"), job_at);
        assert!(scene.outcome.contains("[ASK") && milliseconds(&scene) <= job_at + 100, "{library}: {}", scene.outcome);
        (0..400).for_each(|_| scene.node.run_round(20));
        scene.take("ASKING; BLPOP b 0");
        assert!(scene.outcome.ends_with("[served, served]"), "{library}: {}", scene.outcome);
    }
}

#[test]
fn a_late_job_is_taken_at_once_if_its_key_is_not_durable() {
    for (library, timeout) in TIMED {
        let scene = wait_for_job(library, "leader", COMMANDS[0], timeout * 2);
        assert!(scene.outcome.ends_with("[served]"), "{library}: {}", scene.outcome);
    }
}

/// Jedis also throws if it is redirected over 10 s after the call.
#[test]
fn a_blocking_pop_that_has_no_timeout_outlasts_the_stall() {
    for library in ["jedis", "rueidis", "ioredis"] {
        let scene = wait_for_job(library, "durable", COMMANDS[0], 6000);
        assert!(scene.outcome.ends_with("[served]"), "{library}: {}", scene.outcome);
    }
}

/// go-redis times a pipeline as a whole, and would send all of it again.
#[test]
fn a_wait_for_a_job_spends_the_budget_of_a_whole_pipeline() {
    let scene = wait_for_job("go-redis", "durable", ("BLPOP {b}other 2; INCR {b}trips", "PING"), 1900);
    assert!(scene.outcome.contains("[served, ASK") && milliseconds(&scene) < 3000, "{}", scene.outcome);
}

#[test]
fn lettuce_is_sent_back_only_after_half_of_its_long_budget() {
    for (job_at, reply) in [(20_000, "[served]"), (30_000, "[ASK")] {
        let scene = wait_for_job("Lettuce", "durable", COMMANDS[0], job_at);
        assert!(scene.outcome.contains(reply), "{}", scene.outcome);
    }
}

#[test]
fn a_write_whose_reply_may_be_the_only_copy_of_its_data_outlasts_a_stall() {
    for (write, end) in [
        ("GETSET b 0", "served]"),
        ("SET b 0 GET", "served]"),
        ("MULTI; LRANGE {b}list 0 9; LTRIM {b}list 10 -1; EXEC", "served]"),
        ("EVAL return{redis.call('get','b'),redis.call('del','b')} 1 b", "served]"),
        ("XREADGROUP GROUP workers one NOACK STREAMS {b}log >", "served]"),
        ("EVAL return(redis.call('get','b')*redis.call('del','b')) 1 b", "served]"),
        ("MULTI; EVAL return(redis.call('get','b')*redis.call('del','b')) 1 b; EXEC", "served]"),
        ("MULTI; LLEN {b}list; DEL {b}list; EXEC", "served]"),
        ("BITFIELD b SET u8 0 0", "served]"),
        ("MULTI; INCR b; DEL {b}list; EXEC", "UNKNOWN]"),
        ("INCR b", "UNKNOWN]"),
        ("ED.SET b 0", "UNKNOWN]"),
        ("XADD {b}log 2-1 job 2", "UNKNOWN]"),
    ] {
        let mut scene = Scene::new(false);
        let fill = "SET b 1250; RPUSH {b}list job; XADD {b}log 1-1 job 1; XGROUP CREATE {b}log workers 0";
        [fill, "durable", "stall_3000", write].into_iter().for_each(|step| scene.take(step));
        assert!(scene.outcome.ends_with(end), "{write}: {}", scene.outcome);
    }
}

/// Whether `write` gets `UNKNOWN` in a long stall within 6 s, which is the timeout that the manual asks of a library without a name.
fn is_given_up_in_time(write: &str) -> bool {
    let mut scene = Scene::new(false);
    ["durable", "stall_8000", write].into_iter().for_each(|step| scene.take(step));
    scene.outcome.ends_with("UNKNOWN]") && milliseconds(&scene) < 6000
}

#[test]
fn a_write_that_may_only_count_is_answered_before_a_library_without_a_name_times_out() {
    for write in ["EVAL return(redis.call('incr','b')) 1 b", "MULTI; INCR b; TTL b; EXEC", "BITFIELD b INCRBY u8 0 1"] {
        assert!(is_given_up_in_time(write), "{write}");
    }
}

#[test]
#[should_panic(expected = "known issue: the script outlasts the timeout")]
fn a_script_that_returns_a_string_is_answered_before_a_library_without_a_name_times_out() {
    let write = "EVAL return(redis.call('incrbyfloat','b',1)) 1 b";
    assert!(is_given_up_in_time(write), "known issue: the script outlasts the timeout");
}
