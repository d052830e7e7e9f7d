//! Seven Redis libraries, each given one seed and no other setting, run beside torture's load and checked by torture's
//! checker.
//!
//! Each library has a *writer*, which sets one key of each shard in turn, indefinitely. After each call the writer
//! prints the key, or `error` and the reason. The writers that are not in Rust are in `testing/compat/defaults`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_cluster::{AdminOp, Timing};
use edkv_lab::{Cluster, Flushes, Options, PATIENCE, wait_for, wait_until};
use edkv_torture::check::check;
use edkv_torture::load::{Load, Workload};
use edkv_wire::key_for_shard;
use fred::prelude::{ClientLike, KeysInterface, TransactionInterface};
use redis::AsyncCommands;
use tokio::sync::oneshot;

use crate::libraries::recipes::move_lead;
use crate::support::{Process, ROOT, Router, address, dir_in_memory, holds_within, led_by_a0, losing, small, start};

const LIBRARIES: [&str; 7] = ["redis-py", "ioredis", "node-redis", "redis-rs", "valkey-glide", "fred", "phpredis"];

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_leaves_a_partitioned_node_that_led_every_shard() -> Result<()> {
    leave_and_return(led_by_a0())
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_leaves_a_partitioned_node_that_led_some_shards_and_followed_others() -> Result<()> {
    leave_and_return(small())
}

fn leave_and_return(options: Options) -> Result<()> {
    // A slow flush while the leads go home would strand fred. The next test shows that.
    let dir = dir_in_memory()?;
    with_writers(Options { dir: Some(dir.path().to_owned()), ..options }, Workload::LIGHT, |cluster, writers| {
        cluster.change_network(|network| network.isolate(&["a0"]));
        wait_for("a0 to give up its shards", || {
            ensure!(cluster.node("a0").shards()?.iter().all(|shard| shard.leader.is_none()));
            Ok(())
        })?;
        all_write(writers)?;
        cluster.heal();
        cluster.wait_ready()?;
        all_write(writers)
    })
}

#[test]
fn fred_writes_again_after_a_handover_of_a_second() -> Result<()> {
    assert!(fred_writes_after_a_handover(Some(Duration::from_secs(1)))?);
    Ok(())
}

/// The handover outlasts the time for which `a0` holds the commands of most libraries.
#[test]
fn fred_writes_again_after_a_slow_handover() {
    assert!(fred_writes_after_a_handover(None).unwrap(), "fred never writes again");
}

/// The other disks hang from before the release until fred has its reply, or for `at_most` after its call. The lease is
/// very long, so that `a0` does not campaign again meanwhile.
fn fred_writes_after_a_handover(at_most: Option<Duration>) -> Result<bool> {
    let timing = Timing { lease: Duration::from_secs(10), ..small().timing };
    let cluster = start(Options { shards: 2, timing, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let config = fred::prelude::Config::from_url(&format!("redis-cluster://{}", address(&cluster, "a0")))?;
    let client = fred::prelude::Builder::from_config(config).build()?;
    runtime.block_on(client.init())?;
    let set = || -> Result<()> {
        let setting = client.set(key_for_shard(1, 2), "amsterdam", None, None, false);
        Ok(runtime.block_on(async { tokio::time::timeout(Duration::from_secs(5), setting).await })??)
    };
    set()?;
    Router::new(&cluster).mark_all().and_then(|marks| Router::new(&cluster).sync_from(&marks))?;
    wait_until("b0 to flush all that a successor needs", || {
        let replicas = cluster.node("a0").status()?.replicas;
        Ok(replicas.iter().all(|replica| replica.lags.get("b0") == Some(&0)))
    })?;

    let set_flushes = |flushes| ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(flushes));
    // The partition only keeps the handover from beginning before the disks hang.
    cluster.change_network(|network| network.isolate(&["b0"]));
    cluster.admin(&AdminOp::Home { shards: vec![1], zone: "b".to_owned() })?;
    set_flushes(Flushes::Hung)?;
    cluster.heal();
    wait_until("a0 to give up the lead", || Ok(cluster.node("a0").shards()?[1].leader.is_none()))?;
    thread::scope(|scope| {
        at_most.inspect(|&hang| _ = scope.spawn(move || (thread::sleep(hang), set_flushes(Flushes::Normal))));
        println!("during the handover: {:?}", set());
    });
    set_flushes(Flushes::Normal)?;
    cluster.wait_for_leader(1)?;
    Ok(holds_within(5, || set().map(|()| true)))
}

#[test]
fn fred_keeps_a_watch() {
    let commits = || -> Result<bool> {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let config = fred::prelude::Config::from_url(&format!("redis-cluster://{}", address(&cluster, "a0")))?;
        // Without a policy, the transaction would never reach `b0`.
        let policy = fred::prelude::ReconnectPolicy::new_constant(0, 100);
        let client = fred::prelude::Builder::from_config(config).set_policy(policy).build()?;
        let attempt = async {
            client.init().await?;
            client.watch("seat").await?;
            move_lead(&cluster, "b")?;
            wait_until(
                "a0 to know the leader",
                || Ok(cluster.node("a0").shards()?[0].leader.as_deref() == Some("b0")),
            )?;
            Router::new(&cluster).call(&["SET", "seat", "rival"])?;
            ensure!(client.get::<String, _>("seat").await? == "rival");
            let transaction = client.multi();
            transaction.set::<(), _, _>("seat", "mine", None, None, false).await?;
            match transaction.exec::<fred::prelude::Value>(true).await {
                Err(error) if error.details().starts_with("EXECABORT") => Ok(false),
                replies => Ok(!replies?.is_null()),
            }
        };
        runtime.block_on(async { tokio::time::timeout(PATIENCE, attempt).await })?
    };
    // On a busy machine a refusal can end an attempt.
    let outcomes = Vec::from_iter((0..10).filter_map(|_| commits().inspect_err(|error| println!("{error:#}")).ok()));
    assert!(!outcomes.is_empty(), "no transaction was answered");
    assert!(!outcomes.contains(&true), "fred commits unchecked");
}

/// Prints the figures for `docs/guide/redis-clients.md`: the longest time for which some shard accepted no write from a
/// library.
#[test]
#[ignore = "cargo xtask measure"]
fn measure_gaps() -> Result<()> {
    let workload = Workload { puts: 15_000, charges: 300, ..Workload::FULL };
    println!("{LIBRARIES:?}");
    for (layout, options) in [("a0 leads all", led_by_a0()), ("a0 leads a third", small())] {
        for fault in ["freeze", "partition", "kill"] {
            with_writers(Options { timing: Timing::default(), ..options.clone() }, workload, |cluster, writers| {
                for (phase, seconds) in [(fault, 20), ("return", 15)] {
                    let began = Instant::now();
                    match (fault, phase) {
                        (_, "partition") => cluster.change_network(|network| network.isolate(&["a0"])),
                        (_, "kill") => cluster.node("a0").kill(),
                        (_, "freeze") => cluster.node("a0").pause_sparing_watchdog(),
                        ("freeze", _) => cluster.node("a0").resume(),
                        ("partition", _) => cluster.heal(),
                        _ => cluster.node("a0").start()?,
                    }
                    thread::sleep(Duration::from_secs(seconds));
                    let gaps: Vec<_> = writers.iter().map(|writer| writer.longest_gap(began)).collect();
                    println!("{layout}, {phase} for {seconds} s: {gaps:.1?}");
                    for (writer, _) in writers.iter().zip(gaps).filter(|&(_, gap)| gap > 2.0) {
                        println!("    {}: {}", writer.library, writer.progress.lock().unwrap().last_error);
                    }
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

fn with_writers(options: Options, workload: Workload, act: impl Fn(&Cluster, &[Writer]) -> Result<()>) -> Result<()> {
    let cluster = start(options)?;
    let writers = LIBRARIES.map(|library| Writer::start(&cluster, library)).into_iter().collect::<Result<Vec<_>>>()?;
    all_write(&writers)?;
    let load = Load::start(cluster.file(), 0..cluster.file().shards, Vec::new(), cluster.credentials(), workload);
    act(&cluster, &writers)?;
    let broken = check(&load.finish("library defaults".to_owned())?).verdicts.broken();
    ensure!(broken.is_empty(), "the checker found {broken:?} broken");
    Ok(())
}

/// Waits until every writer has written to every shard twice more. The first write may already have been in flight.
fn all_write(writers: &[Writer]) -> Result<()> {
    let since = Instant::now();
    wait_for("every library to write to every shard", || {
        let stuck = writers.iter().filter_map(|Writer { library, progress, .. }| {
            let progress = progress.lock().unwrap();
            let is_stuck = progress.written.values().any(|times| times.iter().rev().nth(1) < Some(&since));
            is_stuck.then(|| format!("{library} is stuck: {}", progress.last_error))
        });
        let stuck: Vec<_> = stuck.collect();
        ensure!(stuck.is_empty(), "{stuck:#?}");
        Ok(())
    })
}

struct Writer {
    library: &'static str,
    progress: Arc<Mutex<Progress>>,
    /// Dropping these stops the writer, whether it is a process or a thread.
    _running: (Option<Process>, oneshot::Sender<()>),
}

struct Progress {
    /// For each key, when each write succeeded.
    written: BTreeMap<String, Vec<Instant>>,
    last_error: String,
}

impl Writer {
    fn start(cluster: &Cluster, library: &'static str) -> Result<Self> {
        let (shards, seed) = (cluster.file().shards, address(cluster, "b0"));
        let keys: Vec<_> = (0..shards).map(|shard| format!("{{{}}}{library}", key_for_shard(shard, shards))).collect();
        let written = keys.iter().map(|key| (key.clone(), Vec::new())).collect();
        let progress = Arc::new(Mutex::new(Progress { written, last_error: "no error".to_owned() }));
        let (shared, (stop, stopped)) = (progress.clone(), oneshot::channel());
        let note = move |line: String| {
            let progress = &mut *shared.lock().unwrap();
            match progress.written.get_mut(&line) {
                Some(times) => times.push(Instant::now()),
                None => progress.last_error = line,
            }
        };
        let (interpreter, script) = match library {
            "redis-py" | "valkey-glide" => ("python3", "writer.py"),
            "ioredis" | "node-redis" => ("node", "writer.js"),
            "phpredis" => ("php", "writer.php"),
            _ => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let writing = move || async move {
                    tokio::select! {
                        Err(error) = write_in_rust(library, &seed, &keys, &note) => note(format!("error {error}")),
                        _ = stopped => {}
                    }
                };
                thread::spawn(move || runtime.block_on(writing()));
                return Ok(Self { library, progress, _running: (None, stop) });
            }
        };
        let mut command = Command::new(interpreter);
        command.arg(format!("{ROOT}/testing/compat/defaults/{script}")).arg(library).args(seed.split(':')).args(keys);
        let mut process = Process(command.stdout(Stdio::piped()).spawn().context(library)?);
        let lines = BufReader::new(process.0.stdout.take().context("it was asked for")?).lines();
        thread::spawn(move || lines.map_while(Result::ok).for_each(note));
        Ok(Self { library, progress, _running: (Some(process), stop) })
    }

    fn longest_gap(&self, since: Instant) -> f64 {
        let longest = |times: &Vec<Instant>| {
            let times = [&[since], &times[times.partition_point(|&time| time < since)..], &[Instant::now()]].concat();
            times.windows(2).map(|pair| pair[1] - pair[0]).max()
        };
        self.progress.lock().unwrap().written.values().filter_map(longest).max().unwrap_or_default().as_secs_f64()
    }
}

async fn write_in_rust(library: &str, seed: &str, keys: &[String], note: &impl Fn(String)) -> Result<()> {
    if library == "fred" {
        let config = fred::prelude::Config::from_url(&format!("redis-cluster://{seed}"))?;
        let client = fred::prelude::Builder::from_config(config).build()?;
        client.init().await?;
        write_in_turn(keys, note, async |key| Ok(client.set(key, "amsterdam", None, None, false).await?)).await;
    } else {
        let mut client =
            redis::cluster::ClusterClient::new([format!("redis://{seed}")])?.get_async_connection().await?;
        write_in_turn(keys, note, async |key| Ok(client.set(key, "amsterdam").await?)).await;
    }
    Ok(())
}

async fn write_in_turn(keys: &[String], note: &impl Fn(String), mut set: impl AsyncFnMut(String) -> Result<()>) {
    for key in keys.iter().cycle() {
        note(set(key.clone()).await.map_or_else(|error| format!("error {error}"), |()| key.clone()));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
