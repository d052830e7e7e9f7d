//! Wrong wall clocks on a minority of nodes change no key's deadline, and are reported.

use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::resp::Reply;
use rustix::process::{Pid, Signal, kill_process};

use crate::backups::backup_and_inspect::edkv;
use crate::support::{EDKV, Router, address, led_by_a0, ok, start, wait_until};

const TWO_HOURS: i64 = 7200;
/// No test takes this long, in seconds.
const SLACK: i64 = 900;

fn unix_time() -> Result<i64> {
    Ok(UNIX_EPOCH.elapsed()?.as_secs() as i64)
}

/// Saves keys that have an hour to live, by a relative and by an absolute deadline.
fn save_for_an_hour(cluster: &Cluster, name: &str) -> Result<Vec<String>> {
    let (mut router, at) = (Router::new(cluster), (unix_time()? + 3600).to_string());
    let (marks, keys) = (router.mark_all()?, (0..40).map(|number| format!("{name}:{number}")).collect::<Vec<_>>());
    for (key, [option, time]) in keys.iter().zip([["EX", "3600"], ["EXAT", &at]].into_iter().cycle()) {
        assert_eq!(router.call(&["SET", key, "1", option, time])?, ok());
    }
    router.sync_from(&marks)?;
    Ok(keys)
}

fn assert_an_hour_is_left(cluster: &Cluster, keys: &[String]) -> Result<()> {
    let mut router = Router::new(cluster);
    for key in keys {
        let ttl: i64 = router.call(&["TTL", key])?.as_int().context("TTL gives a number")?;
        assert!((3600 - SLACK..=3604).contains(&ttl), "{key} has a TTL of {ttl}");
    }
    Ok(())
}

/// Waits until each key's reply to `command` is the expected one.
fn wait_for_all(cluster: &Cluster, command: &str, keys: &[String], is_expected: impl Fn(&Reply) -> bool) -> Result<()> {
    let mut router = Router::new(cluster);
    wait_for("the expected replies", || {
        keys.iter().try_for_each(|key| {
            let reply = router.call(&[command, key])?;
            ensure!(is_expected(&reply), "{key} gives {reply:?}");
            Ok(())
        })
    })
}

/// Only a key that has not been deleted can be in doubt.
fn wait_for_doubt(cluster: &Cluster, keys: &[String]) -> Result<()> {
    let is_refused = |reply: &Reply| format!("{reply:?}").contains("in doubt");
    ["EXISTS", "TTL"].into_iter().try_for_each(|command| wait_for_all(cluster, command, keys, is_refused))
}

fn wait_for_skew(node: &Node, seconds: i64) -> Result<()> {
    wait_until("the node to measure its skew", || Ok(node.metric("edkv_clock_skew_seconds")?.round() as i64 == seconds))
}

#[test]
fn a_rolling_restart_with_a_minority_of_wrong_clocks_erases_no_key() -> Result<()> {
    for (replicas, offset) in [(3, TWO_HOURS), (5, -TWO_HOURS)] {
        let cluster = start(Options { replicas, ..led_by_a0() })?;
        let mut keys = save_for_an_hour(&cluster, "before")?;
        for node in &cluster.nodes()[..replicas / 2] {
            node.set_clock_offset(offset)?;
        }
        keys.extend(save_for_an_hour(&cluster, "after")?);
        for node in &cluster.nodes()[..2] {
            node.restart()?;
            cluster.wait_ready()?;
            assert_an_hour_is_left(&cluster, &keys)?;
        }
        cluster.node("a0").stop()?;
        let mut router = Router::new(&cluster);
        for key in &keys {
            assert_eq!(router.call(&["EXISTS", key])?, Reply::Int(1));
        }
    }
    Ok(())
}

#[test]
fn a_restart_after_most_clocks_have_stepped_forward_erases_no_key() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (keys, [a0, b0, c0]) = (save_for_an_hour(&cluster, "before")?, ["a0", "b0", "c0"].map(|id| cluster.node(id)));
    [b0, c0].into_iter().try_for_each(|node| node.set_clock_offset(TWO_HOURS))?;
    c0.restart()?;
    cluster.wait_ready()?;
    wait_for_skew(a0, -TWO_HOURS)?;
    wait_for_doubt(&cluster, &keys)?;
    [b0, c0].into_iter().try_for_each(|node| node.set_clock_offset(0))?;
    wait_for_all(&cluster, "EXISTS", &keys, |reply| *reply == Reply::Int(1))
}

#[test]
fn a_jump_of_every_clock_erases_no_key_through_restarts_until_it_is_confirmed() -> Result<()> {
    for jumps_while_stopped in [false, true] {
        let cluster = start(led_by_a0())?;
        let keys = save_for_an_hour(&cluster, "before")?;
        let set_clocks = |offset| cluster.nodes().iter().try_for_each(|node| node.set_clock_offset(offset));
        let wait_for_step = |seconds: f64| {
            let has_it =
                |node: &Node| node.metric("edkv_clock_step_seconds").is_ok_and(|it| (it - seconds).abs() < 60.0);
            wait_until("every node to know the step", || Ok(cluster.nodes().iter().all(has_it)))
        };
        if !jumps_while_stopped {
            set_clocks(TWO_HOURS).and_then(|()| wait_for_step(7200.0))?;
        }
        for _ in 0..2 {
            cluster.nodes().iter().try_for_each(Node::stop)?;
            set_clocks(TWO_HOURS)?;
            cluster.nodes().iter().try_for_each(Node::start)?;
            cluster.wait_ready()?;
        }
        let reply = Router::new(&cluster).call(&["EXISTS", &keys[0]])?;
        assert!(format!("{reply:?}").contains("in doubt"), "{reply:?}");
        let status = Command::new(EDKV).args(["status", "--addr", &address(&cluster, "c0")]).output()?;
        assert!(String::from_utf8(status.stdout)?.contains("edkv node confirm-clocks"));

        let wait_for_count = |count| wait_for_all(&cluster, "EXISTS", &keys, |reply| *reply == Reply::Int(count));
        set_clocks(0).and_then(|()| wait_for_step(0.0)).and_then(|()| wait_for_count(1))?;
        let is_an_hour = |reply: &Reply| reply.as_int().is_some_and(|ttl: i64| (3600 - SLACK..=3604).contains(&ttl));
        wait_for_all(&cluster, "TTL", &keys, is_an_hour)?;
        set_clocks(TWO_HOURS).and_then(|()| wait_for_doubt(&cluster, &keys))?;
        edkv(&cluster, &["node", "confirm-clocks"], "", 0)?;
        wait_for_step(0.0).and_then(|()| wait_for_count(0))?;
        wait_for_all(&cluster, "TTL", &keys, |reply| *reply == Reply::Int(-2))?;
    }
    Ok(())
}

#[test]
fn a_wrong_clock_is_reported_and_neither_delays_expiry_nor_shows_in_time() -> Result<()> {
    let cluster = start(led_by_a0())?;
    for (id, offset, words) in [("a0", -TWO_HOURS, "a0 is 2h behind"), ("b0", TWO_HOURS, "b0 is 2h ahead")] {
        let node = cluster.node(id);
        node.set_clock_offset(offset)?;
        wait_for_skew(node, offset)?;
        wait_for_skew(cluster.node("c0"), 0)?;
        let status = Command::new(EDKV).args(["status", "--addr", &address(&cluster, "c0")]).output()?;
        let text = String::from_utf8(status.stdout)?;
        assert!(text.contains(words) && text.matches("wall clock").count() == 1, "{text}");

        let reply = node.connect()?.call(&["TIME"])?;
        let time: i64 =
            reply.as_array().and_then(|parts| parts[0].as_str()).context("TIME gives two strings")?.parse()?;
        assert!((time - unix_time()?).abs() < SLACK);

        let mut router = Router::new(&cluster);
        let soon = (UNIX_EPOCH.elapsed()? + Duration::from_millis(100)).as_millis().to_string();
        assert_eq!(router.call(&["SET", "brief", "1", "PXAT", &soon])?, ok());
        wait_until("the key to expire", || Ok(router.call(&["EXISTS", "brief"])? == Reply::Int(0)))?;
        node.set_clock_offset(0)?;
        wait_for_skew(node, 0)?;
    }
    Ok(())
}

/// The pause outlasts the time between two comparisons of clocks, so the node mostly hears of its loss during its stop.
#[test]
fn a_node_that_learns_of_lost_time_while_it_stops_does_not_start_again() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let a0 = cluster.node("a0");
    assert_eq!(Router::new(&cluster).call(&["SET", "trip", "paid"])?, ok());
    a0.pause();
    std::thread::sleep(Duration::from_secs(5));
    a0.set_lost_time(4)?;
    kill_process(a0.pid().and_then(|pid| Pid::from_raw(pid as i32)).context("a0 runs")?, Signal::TERM)?;
    a0.resume();
    assert!(matches!(a0.wait_for_exit()?.code(), Some(0 | 1)));
    a0.start()?;
    cluster.wait_ready()
}
