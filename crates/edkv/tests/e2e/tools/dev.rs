//! `edkv dev`, driven as a user or a script would.

use std::fs;
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Connection, Options, PATIENCE, wait_for};
use edkv_wire::resp::Reply;
use rustix::process::{Pid, Signal, getpriority_process, kill_process};
use tempfile::TempDir;

use crate::support::{EDKV, Process, bulk, complaint, is_refusal, ok, single, start};

/// `edkv dev` uses ports in five blocks of a hundred.
const PORTS_PER_CLUSTER: u16 = 500;

/// A directory and a range of ports reserved for one test.
pub(crate) struct Site {
    pub(crate) dir: TempDir,
    pub(crate) port: u16,
    /// A listener on the last port of the range, which no small cluster uses. Holding the port keeps other tests out of
    /// the range.
    _claim: TcpListener,
}

type Output = Lines<BufReader<ChildStdout>>;

impl Site {
    pub(crate) fn new() -> Result<Self> {
        let bind = |port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        // This does not listen. A child that another test is forking holds a copy of each socket for a moment, and a
        // listening copy would keep the port in use.
        let probe = |port: u16| {
            let socket = tokio::net::TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind((Ipv4Addr::LOCALHOST, port).into())
        };
        let claim = |port: u16| {
            let claim = bind(port + PORTS_PER_CLUSTER - 1)?;
            (port..port + PORTS_PER_CLUSTER - 1).all(|port| probe(port).is_ok()).then_some((port, claim))
        };
        let (port, _claim) = (20_000..32_000).step_by(PORTS_PER_CLUSTER.into()).find_map(claim).context("no ports")?;
        Ok(Self { dir: TempDir::new()?, port, _claim })
    }

    pub(crate) fn dev(&self, words: &str) -> Command {
        let mut command = Command::new(EDKV);
        command.args(["dev", "--port", &self.port.to_string(), "--data"]).arg(self.dir.path()).args(words.split(' '));
        command
    }

    /// Starts a cluster whose shards all have `a0` as their home, and returns once the cluster has printed `ready`.
    fn start(&self, stdin: Stdio) -> Result<(Process, Output)> {
        run_until_ready(self.dev("--shards 4 --leader-zones a --threads 1 --rtt 4-8ms").stdin(stdin))
    }

    /// Runs the action `fault`, waits for another node to take over from `victim`, runs `remedy`, and waits for
    /// recovery.
    fn check_failover(&self, victim: &str, fault: &str, remedy: &str) -> Result<()> {
        self.order(fault)?;
        wait_for("a failover", || {
            ensure!(self.order("leader driver:17")? != victim, "{victim} still leads");
            Ok(())
        })?;
        assert!(self.order("ready").is_err());
        self.order(remedy)?;
        wait_for("the cluster to recover", || self.order("ready").map(drop))
    }

    fn order(&self, words: &str) -> Result<String> {
        let output = self.dev(words).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    fn call_a0(&self, command: &[&str]) -> Result<Reply> {
        wait_for("a0 to answer", || {
            let reply = Connection::open((Ipv4Addr::LOCALHOST, self.port).into(), PATIENCE)?.call(command)?;
            ensure!(!is_refusal(&reply), "{reply:?}");
            Ok(reply)
        })
    }

    /// The `/proc` entries that hold the command lines of the nodes.
    fn node_commands(&self) -> Result<Vec<String>> {
        let nodes = self.order("nodes")?;
        let pids = nodes.lines().skip(1).filter_map(|row| row.split_whitespace().nth(2));
        Ok(pids.map(|pid| format!("/proc/{pid}/cmdline")).collect())
    }
}

pub(crate) fn run_until_ready(command: &mut Command) -> Result<(Process, Output)> {
    let mut process = Process(command.stdout(Stdio::piped()).spawn()?);
    let mut output = BufReader::new(process.0.stdout.take().context("it was asked for")?).lines();
    read_until(&mut output, "ready")?;
    Ok((process, output))
}

fn read_until(output: &mut Output, start: &str) -> Result<String> {
    output.map_while(Result::ok).find(|line| line.starts_with(start)).with_context(|| format!("no line of {start:?}"))
}

/// A process that has died but has not been reaped has no command line.
fn is_alive(command_path: &str) -> bool {
    fs::read(command_path).is_ok_and(|command| !command.is_empty())
}

#[test]
fn it_runs_without_input_and_keeps_its_data_from_one_run_to_the_next() -> Result<()> {
    let site = Site::new()?;
    let (mut dev, output) = site.start(Stdio::null())?;
    drop(output);
    assert!(site.dir.path().join("cluster.toml").exists());
    let nodes = site.node_commands()?;
    assert_eq!(nodes.iter().filter(|node| is_alive(node)).count(), 3);
    assert!(complaint(&mut site.dev("--shards 4"))?.contains("another cluster is running"));

    assert_eq!(site.call_a0(&["SET", "driver:17", "52.37,4.90"])?, ok());
    kill_process(Pid::from_child(&dev.0), Signal::INT)?;
    assert!(dev.wait_for_exit()?.success());
    assert!(!nodes.iter().any(|node| is_alive(node)));

    assert!(complaint(&mut site.dev("--shards 5"))?.contains("another shape"));
    let _dev = site.start(Stdio::null())?;
    assert_eq!(site.call_a0(&["GET", "driver:17"])?, bulk("52.37,4.90"));
    Ok(())
}

#[test]
fn it_is_ready_on_another_port_only_once_every_node_gives_out_the_new_addresses() -> Result<()> {
    let (old, mut site) = (Site::new()?, Site::new()?);
    let (mut dev, _output) = old.start(Stdio::null())?;
    old.order("quit")?;
    assert!(dev.wait_for_exit()?.success());

    site.dir = old.dir;
    let _dev = site.start(Stdio::null())?;
    let ports = site.port..site.port + 3;
    for port in ports.clone() {
        let nodes = Connection::open((Ipv4Addr::LOCALHOST, port).into(), PATIENCE)?.call(&["ED.NODES"])?;
        let entry = |(zone, port)| {
            let [client, replica] = [port, port + 400].map(|port: u16| bulk(&format!("127.0.0.1:{port}")));
            Reply::Array(vec![bulk(&format!("{zone}0")), bulk(zone), client, replica])
        };
        assert_eq!(nodes, Reply::Array(["a", "b", "c"].into_iter().zip(ports.clone()).map(entry).collect()));
    }
    Ok(())
}

#[test]
fn it_is_ready_on_another_port_with_the_nodes_that_were_added() -> Result<()> {
    let (old, mut site) = (Site::new()?, Site::new()?);
    let (mut dev, _output) = old.start(Stdio::null())?;
    let has_ready_nodes = |port: u16, count: usize| {
        let output = Command::new(EDKV).args(["status", &format!("--addr=127.0.0.1:{port}")]).output()?;
        let expected = format!("{count} of {count} nodes are ready");
        ensure!(String::from_utf8_lossy(&output.stdout).contains(&expected), "{output:?}");
        Ok(())
    };
    old.order("add a")?;
    wait_for("the first new node", || has_ready_nodes(old.port, 4))?;
    // This one has no time to join.
    old.order("add b")?;
    old.order("quit")?;
    dev.wait_for_exit()?;

    site.dir = old.dir;
    let _dev = site.start(Stdio::null())?;
    wait_for("both new nodes", || has_ready_nodes(site.port, 5))
}

#[test]
#[ignore = "cargo xtask slow"]
fn it_is_ready_on_another_port_although_a_node_was_removed_while_it_was_down() -> Result<()> {
    let (old, mut site) = (Site::new()?, Site::new()?);
    let (mut dev, _output) = old.start(Stdio::null())?;
    let operate = |verb| {
        let address = format!("--addr=127.0.0.1:{}", old.port);
        let output = Command::new(EDKV).args(["node", verb, "a1", "--timeout=60s", &address]).output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    old.order("add a")?;
    wait_for("the drain", || operate("drain"))?;
    old.order("kill a1")?;
    wait_for("the removal", || operate("remove"))?;
    old.order("quit")?;
    dev.wait_for_exit()?;

    site.dir = old.dir;
    site.start(Stdio::null()).map(drop)
}

#[test]
fn its_nodes_and_their_markers_go_with_it_even_when_it_is_killed() -> Result<()> {
    let site = Site::new()?;
    let dev = site.start(Stdio::null())?;
    let nodes = site.node_commands()?;
    let command = fs::read_to_string(&nodes[0])?;
    let marker =
        Path::new(command.split('\0').skip_while(|word| *word != "--runtime-dir").nth(1).context("no marker")?);
    assert!(marker.exists());
    site.order("pause b0")?;

    drop(dev);
    wait_for("the nodes to die", || {
        ensure!(!nodes.iter().any(|node| is_alive(node)) && !marker.exists(), "something is left");
        Ok(())
    })
}

#[test]
fn it_takes_orders_from_its_prompt_and_from_other_terminals() -> Result<()> {
    let site = Site::new()?;
    let (mut dev, mut output) = site.start(Stdio::piped())?;
    let mut prompt = dev.0.stdin.take().context("it was asked for")?;

    for (fault, remedy) in
        [("kill a0", "start a0"), ("stop a", "restart a"), ("pause a0", "resume a0"), ("partition a", "heal")]
    {
        site.check_failover("a0", fault, remedy)?;
    }
    assert!(site.order("kill b0 z9").is_err_and(|error| error.to_string().contains("z9")));

    prompt.write_all(b"dance\nslow b0\npartition b0 c --one-way\nquit\n")?;
    assert!(read_until(&mut output, "error")?.contains("dance"));
    read_until(&mut output, "b0 is slow")?;
    read_until(&mut output, "c cannot hear b0")?;
    assert!(dev.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn it_runs_a_cluster_with_more_connections_than_one_process_may_hold() -> Result<()> {
    let site = Site::new()?;
    // These 18 nodes make over 100 connections, and a relay needs two descriptors for each.
    let dev = site.dev("--shards 6 --nodes-per-zone 6 --leader-zones c --threads 1");
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 128; exec "$@""#, "sh", EDKV]).args(dev.get_args());
    let _dev = run_until_ready(limited.stdin(Stdio::null()))?;
    let home =
        wait_for("the leader to be at home", || site.order("ready").and_then(|_| site.order("leader driver:17")))?;
    site.check_failover(&home, &format!("partition {home}"), "heal")
}

#[test]
fn zones_that_are_too_far_apart_for_the_lease_are_refused() -> Result<()> {
    assert!(complaint(&mut Site::new()?.dev("--rtt 300ms"))?.contains("--lease"));
    Ok(())
}

#[test]
fn a_port_in_use_is_named() -> Result<()> {
    let site = Site::new()?;
    let squatter = TcpListener::bind((Ipv4Addr::LOCALHOST, site.port + 1))?;
    assert!(complaint(&mut site.dev("--shards 4"))?.contains(&squatter.local_addr()?.to_string()));
    Ok(())
}

/// A cluster large enough to need low priority is too large for a test. Each thread requests a time slice, which could
/// reset the thread's priority.
#[test]
fn every_thread_of_a_node_keeps_the_low_priority_that_it_was_started_with() -> Result<()> {
    let cluster = start(Options { low_priority: true, ..single() })?;
    let pid = cluster.node("a0").pid().context("it is running")?;
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = thread?.file_name().to_string_lossy().parse()?;
        assert_eq!(getpriority_process(Pid::from_raw(thread))?, 19, "thread {thread}");
    }
    Ok(())
}

#[test]
fn clients_in_a_chosen_zone_have_its_delays_and_a_replica_address() -> Result<()> {
    let site = Site::new()?;
    let refused = site.order("--client-zone x").expect_err("there is no such zone").to_string();
    assert!(refused.contains("the zones are a, b, c"), "{refused}");
    let flags = "--shards 1 --leader-zones a --threads 1 --rtt 40ms --lease 2s --client-zone b";
    let _running = run_until_ready(site.dev(flags).stdin(Stdio::piped()))?;
    let began = std::time::Instant::now();
    assert_eq!(site.call_a0(&["SET", "k", "1"])?, ok());
    assert!(began.elapsed().as_millis() >= 40);
    let mut replica = Connection::open((Ipv4Addr::LOCALHOST, site.port + 401).into(), PATIENCE)?;
    assert_eq!(replica.call(&["READONLY"])?, ok());
    wait_for("a read within zone b", || {
        let (began, reply) = (std::time::Instant::now(), replica.call(&["GET", "k"])?);
        ensure!(reply == bulk("1") && began.elapsed().as_millis() < 40, "{reply:?}");
        Ok(())
    })
}

#[test]
fn a_cluster_whose_disks_were_all_wiped_starts_afresh() -> Result<()> {
    let site = Site::new()?;
    let (mut first, _output) = site.start(Stdio::null())?;
    ["kill a b c", "wipe a b c", "quit"].iter().try_for_each(|words| site.order(words).map(drop))?;
    first.wait_for_exit()?;
    site.start(Stdio::null()).map(drop)
}

#[test]
fn it_starts_a_standby_and_cuts_the_link_to_that() -> Result<()> {
    // The standby takes the next range of ports.
    let mut sites = vec![Site::new()?, Site::new()?];
    while sites[sites.len() - 2].port + PORTS_PER_CLUSTER != sites[sites.len() - 1].port {
        sites.push(Site::new()?);
    }
    let [.., site, far] = &sites[..] else { unreachable!("there are two") };
    let _dev = run_until_ready(site.dev("--shards 1 --replicas 1 --threads 1 --standby").stdin(Stdio::null()))?;
    let await_copy = |value| edkv_lab::wait_until("the copy", || Ok(far.call_a0(&["GET", "fare"])? == bulk(value)));
    site.call_a0(&["SET", "fare", "due"])?;
    await_copy("due")?;

    site.order("cut")?;
    site.call_a0(&["SET", "fare", "paid"])?;
    edkv_lab::wait_until("the standby to miss its source", || {
        Ok(far.call_a0(&["ED.STATUS"])?.as_str().is_some_and(|it| it.contains("cannot be followed")))
    })?;
    assert_eq!(far.call_a0(&["GET", "fare"])?, bulk("due"));
    site.order("heal")?;
    await_copy("paid")
}
