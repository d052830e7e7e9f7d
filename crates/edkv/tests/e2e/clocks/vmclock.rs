//! A hypervisor that reports a restore. An ordinary file stands in for its device.

use std::fs;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Options};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tempfile::{NamedTempFile, TempDir};

use crate::clocks::lost_time::get_after_a_pause;
use crate::support::{EDKV, Records, Router, is_refusal, losing, single, small, start, wait_until};

// The offsets in Linux's `struct vmclock_abi`: of the version, of the disruption marker, of the byte with bit 8 of the flags, and of the counter.
const VERSION: u64 = 8;
const DISRUPTION: u64 = 16;
const HAS_COUNTER: u64 = 25;
const COUNTER: u64 = 104;
const AS_AFTER_A_REBOOT: &str = "no freshness marker shows that it is current";

fn start_with_device(mut options: Options) -> Result<(Cluster, NamedTempFile)> {
    let device = NamedTempFile::new()?;
    device.as_file().set_len(4096)?;
    for (offset, bytes) in [(0, &b"VCLK"[..]), (VERSION, &[1]), (HAS_COUNTER, &[1])] {
        device.as_file().write_all_at(bytes, offset)?;
    }
    options.env.push(("EDKV_VMCLOCK".into(), device.path().display().to_string()));
    Ok((start(options)?, device))
}

#[test]
fn a_restored_node_answers_nothing_more_and_starts_again_as_after_a_reboot() -> Result<()> {
    for options in [single(), small()] {
        let ((cluster, device), records) = (start_with_device(options)?, Records::small(0..100));
        Router::new(&cluster).save(&records)?;
        let node = cluster.node("a0");
        for generation in 1..=2 {
            let mut client = node.connect()?;
            client.call(&["GET", "trip"])?;
            device.as_file().write_all_at(&[generation], COUNTER)?;
            assert!(client.call(&["GET", "trip"]).is_err(), "the restored process has answered");
            wait_until("a new incarnation", || {
                Ok(node.log().matches(AS_AFTER_A_REBOOT).count() == usize::from(generation))
            })?;
            cluster.wait_ready()?;
            Router::new(&cluster).check(&records)?;
        }
        node.restart()?;
        cluster.wait_ready()?;
        assert_eq!(node.log().matches(AS_AFTER_A_REBOOT).count(), 2, "a plain restart is no reboot");
    }
    Ok(())
}

fn restore(cluster: &Cluster, device: &NamedTempFile, generation: u8) -> Result<()> {
    let node = cluster.node("a0");
    let mut client = node.connect()?;
    client.call(&["GET", "trip"])?;
    device.as_file().write_all_at(&[generation], COUNTER)?;
    // So a client's thread is likely to be the first to notice.
    _ = client.call(&["GET", "trip"]);
    wait_until("a new incarnation", || Ok(node.log().matches(AS_AFTER_A_REBOOT).count() == usize::from(generation)))?;
    cluster.wait_ready()
}

#[test]
fn a_restored_node_starts_again_although_its_programs_file_is_gone() -> Result<()> {
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?;
    let binary = dir.path().join("edkv");
    fs::hard_link(EDKV, &binary)?;
    let (cluster, device) = start_with_device(Options { binary: binary.clone(), ..single() })?;
    fs::remove_file(binary)?;
    (1..=2).try_for_each(|generation| restore(&cluster, &device, generation))?;
    wait_until("a third watchdog", || Ok(cluster.node("a0").log().matches("started a watchdog").count() == 3))
}

#[test]
fn a_restored_node_starts_again_on_all_its_cores() -> Result<()> {
    let (cluster, device) = start_with_device(single())?;
    let pid = cluster.node("a0").pid().context("it is running")? as i32;
    let (all, mut one) = (sched_getaffinity(Pid::from_raw(pid))?, CpuSet::new());
    one.set(sched_getcpu());
    for generation in 1..=5 {
        for task in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = task?.file_name().to_string_lossy().parse()?;
            if thread != pid {
                // As a busy loop does. This fails if the thread has ended.
                _ = sched_setaffinity(Pid::from_raw(thread), &one);
            }
        }
        restore(&cluster, &device, generation)?;
        assert_eq!(sched_getaffinity(Pid::from_raw(pid))?.count(), all.count());
    }
    Ok(())
}

#[test]
fn a_device_that_would_report_no_restore_stops_the_start() -> Result<()> {
    let (cluster, device) = start_with_device(single())?;
    let node = cluster.node("a0");
    node.stop()?;
    for (offset, reason) in [(HAS_COUNTER, "does not report restores"), (VERSION, "is no VMClock device")] {
        device.as_file().write_all_at(&[0], offset)?;
        node.start()?;
        assert!(!node.wait_for_exit()?.success());
        assert!(node.log_tail().contains(reason), "{}", node.log_tail());
    }
    Ok(())
}

#[test]
fn a_leader_that_was_paused_with_all_its_clocks_shows_nothing_stale_if_the_hypervisor_says_so() -> Result<()> {
    let (cluster, device) = start_with_device(Options { shards: 1, ..losing() })?;
    let reply = get_after_a_pause(&cluster, |lost| {
        cluster.node("a0").set_clock_offset(-lost)?;
        Ok(device.as_file().write_all_at(&[1], DISRUPTION)?)
    })?;
    assert!(is_refusal(&reply), "the deposed leader answers {reply:?}");
    Ok(())
}

#[test]
fn a_restored_node_starts_again_with_what_its_pipes_held() -> Result<()> {
    let (cluster, device) = start_with_device(single())?;
    let (node, serve) = (cluster.node("a0"), crate::support::serve(&cluster));
    let mut piped = node.command("sh");
    piped.args(["-c", r#"mkfifo "$0"; echo sesame > "$0" & exec "$@" --password-file "$0""#]);
    piped.arg(cluster.dir().join("pipe")).arg(EDKV).args(serve.get_args()).env("EDKV_VMCLOCK", device.path());
    node.kill();
    node.start_stand_in(&mut piped)?;
    let logs_in = || Ok(node.connect()?.call(&["AUTH", "sesame"])? == crate::support::ok());
    wait_until("the first login", logs_in)?;
    device.as_file().write_all_at(&[1], COUNTER)?;
    wait_until("a login after the restore", || Ok(node.log().contains(AS_AFTER_A_REBOOT) & logs_in()?))
}

/// An open transaction holds the stop up, so the restore mostly comes before its end.
#[test]
fn a_node_that_is_restored_while_it_stops_does_not_start_again() -> Result<()> {
    let (cluster, device) = start_with_device(single())?;
    let node = cluster.node("a0");
    let mut client = node.connect()?;
    client.call(&["MULTI"])?;
    kill_process(node.pid().and_then(|pid| Pid::from_raw(pid as i32)).context("it is running")?, Signal::TERM)?;
    wait_until("the stop to begin", || Ok(node.log().contains("stopping")))?;
    device.as_file().write_all_at(&[1], COUNTER)?;
    assert!(matches!(node.wait_for_exit()?.code(), Some(0 | 1)));
    node.start()?;
    cluster.wait_ready()
}

/// A thread that has taken the signal may never get to its handler, if another thread starts the node again just then.
#[test]
fn no_thread_can_take_a_signal_to_stop_away_from_the_one_that_restarts() -> Result<()> {
    let (cluster, device) = start_with_device(single())?;
    let (node, both) = (cluster.node("a0"), 1 << (Signal::TERM.as_raw() - 1) | 1 << (Signal::INT.as_raw() - 1));
    for starts in 1..=2 {
        wait_until("the start", || Ok(node.log().matches(" started node=").count() >= starts))?;
        let threads = fs::read_dir(format!("/proc/{}/task", node.pid().context("it is running")?))?;
        // A thread may end meanwhile, and then shows no signals.
        let statuses = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("status")).ok());
        for status in statuses.filter(|status| !status.contains("SigCgt:\t0000000000000000")) {
            let blocked = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).context("no mask")?;
            assert_eq!(u64::from_str_radix(blocked, 16)? & both, both, "{status}");
        }
        device.as_file().write_all_at(&[1], COUNTER)?;
    }
    Ok(())
}
