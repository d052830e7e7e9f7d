//! A node whose replication workers are stalled keeps its leaders for a limited time, through its control thread. A
//! node whose disk has stopped is not ready.
//!
//! A signal would stop the whole process, so the tests stop only those threads, with `ptrace`. Only on x86-64 does the
//! kernel then report which system call a thread was in.
#![cfg(target_arch = "x86_64")]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Node, Options, Threads, wait_for};
use edkv_wire::Receipt;
use edkv_wire::resp::Reply;
use nix::libc::{SYS_epoll_pwait, SYS_epoll_wait, SYS_fdatasync};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use crate::support::{Router, bulk, led_by_a0, receipt, small, start, wait_until};

const KEY: &str = "trip";
/// What the kernel reports as the system call of a thread that is in none.
const NO_CALL: i64 = -1;

/// A thread that is stopped until this value is dropped.
struct Held(Pid);

impl Held {
    fn anywhere(thread: Pid) -> Result<Self> {
        ptrace::seize(thread, ptrace::Options::empty()).context("this test must be allowed to trace its children")?;
        let held = Self(thread);
        ptrace::interrupt(thread)?;
        waitpid(thread, Some(WaitPidFlag::__WALL))?;
        Ok(held)
    }

    /// Fails unless the thread was waiting for events. Anywhere else, the thread might hold a lock that the control
    /// thread needs.
    fn while_idle(thread: Pid) -> Result<Self> {
        let held = Self::anywhere(thread)?;
        ensure!(held.is_in(SYS_epoll_wait)? || held.is_in(SYS_epoll_pwait)?, "it is at work");
        Ok(held)
    }

    /// Runs the thread until it `is_far_enough`, as it enters or leaves a system call.
    fn run_until(&self, is_far_enough: impl Fn() -> Result<bool>) -> Result<()> {
        while !is_far_enough()? {
            ptrace::syscall(self.0, None)?;
            waitpid(self.0, Some(WaitPidFlag::__WALL))?;
        }
        Ok(())
    }

    fn is_in(&self, call: i64) -> Result<bool> {
        Ok(fs::read_to_string(format!("/proc/{}/syscall", self.0))?.starts_with(&format!("{call} ")))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // It fails only if the thread has died.
        let _ = ptrace::detach(self.0, None);
    }
}

fn threads_named(prefix: &str, node: &Node) -> Result<Vec<Pid>> {
    let mut threads = Vec::new();
    for task in fs::read_dir(format!("/proc/{}/task", node.pid().context("it is not running")?))? {
        let task = task?;
        if fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name.starts_with(prefix)) {
            threads.push(Pid::from_raw(task.file_name().to_string_lossy().parse()?));
        }
    }
    ensure!(!threads.is_empty(), "{} has no thread named {prefix}", node.id());
    Ok(threads)
}

fn stall_workers(node: &Node) -> Result<Vec<Held>> {
    let stall = |worker| wait_for("a worker to be idle", || Held::while_idle(worker));
    threads_named("loop-", node)?.into_iter().map(stall).collect()
}

/// A cluster in which `a0` leads every shard, with two workers, and in which [`KEY`] is durably "old".
fn with_two_workers() -> Result<Cluster> {
    let cluster = start(Options { threads: Threads::Each(2), ..led_by_a0() })?;
    receipt(&Router::new(&cluster).call(&["ED.SET", KEY, "old", "DURABLE"])?)?;
    Ok(cluster)
}

fn put_new(cluster: &Cluster) -> Result<String> {
    receipt(&cluster.node("a0").connect()?.call(&["ED.SET", KEY, "new"])?)
}

/// Like [`put_new`], for a leader that is stalled. Its `first_loop` runs only until it has replied, and so sends no entry.
fn put_new_through(first_loop: &Held, cluster: &Cluster) -> Result<String> {
    let (mut client, mut reply) = (TcpStream::connect(cluster.node("a0").addresses().client)?, [0; 256]);
    client.write_all(format!("ED.SET {KEY} new\r\n").as_bytes())?;
    client.set_nonblocking(true)?;
    first_loop.run_until(|| Ok(client.peek(&mut [0]).is_ok()))?;
    let length = client.read(&mut reply)?;
    receipt(&Reply::parse(&reply[..length])?.context("the reply is not whole")?.0)
}

fn taken_over(cluster: &Cluster) -> Result<usize> {
    Ok(cluster.node("b0").serving()?.len() + cluster.node("c0").serving()?.len())
}

fn leases(count: u32) -> Duration {
    small().timing.lease * count
}

fn rides_out_a_stall_of(nodes: &[&str]) -> Result<()> {
    let cluster = with_two_workers()?;
    let mut router = Router::new(&cluster);
    let epochs = |marks: Vec<(String, String)>| -> Result<Vec<_>> {
        marks.iter().map(|(_, mark)| Ok(mark.parse::<Receipt>()?.epoch)).collect()
    };
    let before = epochs(router.mark_all()?)?;

    let replicas = cluster.node("a0").status()?.replicas.len();
    let held = nodes.iter().map(|node| stall_workers(cluster.node(node))).collect::<Result<Vec<_>>>()?;
    let put = if nodes == ["a0"] { put_new_through(&held[0][0], &cluster)? } else { put_new(&cluster)? };
    thread::sleep(leases(5));
    let leader = cluster.node("a0").metrics()?;
    assert_eq!(leader.get("edkv_shard_serving"), Some(replicas as f64), "a0 has stopped serving");
    assert!(leader.get("edkv_shard_window_entries") > Some(0.0), "the stall did not hold up the put");
    drop(held);

    receipt(&router.call(&["ED.SYNC", KEY, &put])?)?;
    assert_eq!(router.call(&["GET", KEY])?, bulk("new"));
    assert_eq!(epochs(router.mark_all()?)?, before);
    Ok(())
}

#[test]
fn a_leader_whose_workers_stall_for_five_leases_loses_nothing() -> Result<()> {
    rides_out_a_stall_of(&["a0"])
}

#[test]
fn followers_whose_workers_stall_for_five_leases_keep_their_leader() -> Result<()> {
    rides_out_a_stall_of(&["b0", "c0"])
}

#[test]
fn a_leader_whose_workers_stay_stalled_is_replaced_after_ten_leases_with_nothing_lost() -> Result<()> {
    let cluster = with_two_workers()?;
    let began = Instant::now();
    let held = stall_workers(cluster.node("a0"))?;
    let put = put_new_through(&held[0], &cluster)?;

    wait_until("another node to lead", || Ok(taken_over(&cluster)? > 0))?;
    assert!(began.elapsed() >= leases(10), "it was replaced after {:?}", began.elapsed());
    wait_until("others to lead every shard", || Ok(taken_over(&cluster)? == cluster.file().shards as usize))?;
    assert_eq!(cluster.node("a0").metric("edkv_shard_serving")?, 0.0);
    drop(held);

    cluster.wait_ready()?;
    let mut router = Router::new(&cluster);
    receipt(&router.call(&["ED.SYNC", KEY, &put])?)?;
    assert_eq!(router.call(&["GET", KEY])?, bulk("new"));
    Ok(())
}

/// No client can reach such a shard, and no timer of its own is overdue.
#[test]
fn a_sleeping_leader_whose_loops_stay_stalled_is_replaced_too() -> Result<()> {
    // With so many shards, each sleeps as soon as it is idle.
    let cluster = start(Options { shards: 24, threads: Threads::Each(2), ..led_by_a0() })?;
    let put = put_new(&cluster)?;
    thread::sleep(leases(2));
    let began = Instant::now();
    let held = stall_workers(cluster.node("a0"))?;

    wait_until("another node to lead", || Ok(taken_over(&cluster)? > 0))?;
    assert!(began.elapsed() >= leases(10), "it was replaced after {:?}", began.elapsed());
    wait_until("others to lead every shard", || Ok(taken_over(&cluster)? == cluster.file().shards as usize))?;
    drop(held);

    cluster.wait_ready()?;
    receipt(&Router::new(&cluster).call(&["ED.SYNC", KEY, &put])?).map(drop)
}

/// Stops an event loop of `a0` for three leases, while that thread runs heavy reads. Returns whether the shard kept
/// its epoch.
fn keeps_its_epoch_through_a_starved_read(cluster: &Cluster) -> Result<bool> {
    let (leader, mut router) = (cluster.node("a0"), Router::new(cluster));
    router.call(&["HSET", "hash", &"a".repeat(60_000), "1"])?;
    let mut epoch = || anyhow::Ok(receipt(&router.call(&["ED.MARK", "hash", "WHOLE"])?)?.parse::<Receipt>()?.epoch);
    let (before, scan) = (epoch()?, format!("HSCAN hash 0 MATCH *{}b\r\n", "a".repeat(50)));
    let mut reader = leader.connect()?;
    let held = wait_for("an event loop to be at work", || {
        reader.send_raw(scan.as_bytes())?;
        thread::sleep(Duration::from_millis(1));
        let mut stopped = threads_named("loop-", leader)?.into_iter().flat_map(Held::anywhere);
        stopped.find(|held| held.is_in(NO_CALL).unwrap_or(false)).context("each is in a system call")
    })?;
    thread::sleep(leases(3));
    drop((held, reader));
    Ok(epoch()? == before)
}

/// A thread is not always stopped with the shard's lock in its hands, so the test tries many times.
#[test]
#[ignore = "cargo xtask slow"]
fn a_leader_keeps_the_lead_while_a_heavy_read_waits_for_a_core() {
    let cluster = with_two_workers().unwrap();
    for _ in 0..20 {
        let is_kept = keeps_its_epoch_through_a_starved_read(&cluster).unwrap();
        assert!(is_kept, "a starved read causes an election");
    }
}

/// The follower holds every entry in memory, but the shard would stop if another node were restarted.
#[test]
fn a_follower_whose_flush_hangs_is_not_ready_and_says_why() -> Result<()> {
    let cluster = with_two_workers()?;
    let follower = cluster.node("b0");
    let log_thread = Held::anywhere(threads_named("log", follower)?[0])?;
    put_new(&cluster)?;
    log_thread.run_until(|| log_thread.is_in(SYS_fdatasync))?;

    wait_until("it not to be ready", || Ok(!follower.status()?.ready))?;
    let problem = follower.status()?.replicas.remove(0).problem.unwrap_or_default();
    assert!(problem.contains("disk"), "{problem}");
    drop(log_thread);
    cluster.wait_ready()
}
