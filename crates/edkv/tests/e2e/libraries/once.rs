//! Writes with ids, from seven Redis libraries and through crashes and stalls.
//!
//! Each library has a *worker*, which adds one to a fare, pushes a job and pops that, again and again. It sends each write until
//! it is answered, and then prints the round's number and the three replies. The workers that are not in Rust are in
//! `testing/compat/once`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Flushes, Options, wait_for};
use fred::prelude::{ClientLike, KeysInterface, TransactionInterface};
use fred::types::CustomCommand;
use tokio::sync::oneshot;

use crate::support::{Process, ROOT, Router, address, bulk, small, start};

const LIBRARIES: [&str; 7] = ["redis-py", "ioredis", "node-redis", "redis-rs", "valkey-glide", "fred", "phpredis"];

#[test]
#[ignore = "cargo xtask compat"]
fn no_library_counts_a_fare_twice_or_loses_a_job() -> Result<()> {
    work_through(4)
}

#[test]
#[ignore = "cargo xtask measure"]
fn measure_repeats_through_a_hundred_faults() -> Result<()> {
    work_through(100)
}

fn work_through(faults: usize) -> Result<()> {
    let cluster = start(Options { shards: 1, ..small() })?;
    let workers = LIBRARIES.map(|library| Worker::start(&cluster, library)).into_iter().collect::<Result<Vec<_>>>()?;
    for fault in 0..faults {
        all_go_on(&workers)?;
        let leader = cluster.wait_for_leader(0)?;
        match fault % 4 {
            0 | 2 => {
                leader.kill();
                cluster.wait_for_leader(0)?;
                leader.start()?;
            }
            // The writes have been applied, and their replies are withheld. The longest stall outlasts most timeouts.
            1 => {
                cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Hung))?;
                thread::sleep(Duration::from_millis(if fault % 8 == 1 { 2_600 } else { 6_500 }));
                leader.connect()?.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
                cluster.nodes().iter().try_for_each(|node| node.set_flushes(Flushes::Normal))?;
            }
            _ => {
                leader.pause_sparing_watchdog();
                thread::sleep(Duration::from_millis(2_600));
                leader.resume();
            }
        }
        cluster.wait_ready()?;
    }
    all_go_on(&workers)?;
    for Worker { library, progress, .. } in &workers {
        let Progress { rounds, errors, .. } = *progress.lock().unwrap();
        println!("{library}: {rounds} rounds, and {errors} errors after which it sent a write again");
    }
    // A write that went to an unprefixed key would have left the whole one empty.
    let fare = Router::new(&cluster).call(&["GET", "app:fare:ioredis"])?;
    ensure!(fare.as_str().is_some() && fare != bulk("0"), "{fare:?}");
    Ok(())
}

/// Waits until every worker has done two more rounds, and fails if any has had a wrong reply.
fn all_go_on(workers: &[Worker]) -> Result<()> {
    for Worker { library, progress, .. } in workers {
        let before = progress.lock().unwrap().rounds;
        wait_for(&format!("{library} to go on"), || {
            let progress = progress.lock().unwrap();
            ensure!(progress.rounds >= before + 2, "{}", progress.last_error);
            Ok(())
        })?;
        let wrong = &progress.lock().unwrap().first_wrong;
        ensure!(wrong.is_none(), "{library} printed {wrong:?} for its round, fare, length and job");
    }
    Ok(())
}

struct Worker {
    library: &'static str,
    progress: Arc<Mutex<Progress>>,
    /// Dropping these stops the worker, whether it is a process or a thread.
    _running: (Option<Process>, oneshot::Sender<()>),
}

#[derive(Default)]
struct Progress {
    rounds: u64,
    first_wrong: Option<String>,
    errors: u64,
    last_error: String,
}

impl Progress {
    fn note(&mut self, line: String) {
        if line.starts_with("error") {
            (self.errors, self.last_error) = (self.errors + 1, line);
            return;
        }
        self.rounds += 1;
        if line != format!("{0} {0} 1 {0}", self.rounds) {
            self.first_wrong.get_or_insert(line);
        }
    }
}

impl Worker {
    fn start(cluster: &Cluster, library: &'static str) -> Result<Self> {
        let seeds = Vec::from_iter(cluster.nodes().iter().map(|node| address(cluster, node.id())));
        let keys = ["fare", "jobs"].map(|name| format!("app:{name}:{library}"));
        let (progress, (stop, stopped)) = (Arc::<Mutex<Progress>>::default(), oneshot::channel());
        let shared = progress.clone();
        let note = move |line: String| shared.lock().unwrap().note(line);
        let (interpreter, script) = match library {
            "redis-py" | "valkey-glide" => ("python3", "worker.py"),
            "ioredis" | "node-redis" => ("node", "worker.js"),
            "phpredis" => ("php", "worker.php"),
            _ => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let working = move || async move {
                    tokio::select! {
                        Err(error) = work_in_rust(library, &seeds, &keys, &note) => note(format!("error {error}")),
                        _ = stopped => {}
                    }
                };
                thread::spawn(move || runtime.block_on(working()));
                return Ok(Self { library, progress, _running: (None, stop) });
            }
        };
        let mut command = Command::new(interpreter);
        command.arg(format!("{ROOT}/testing/compat/once/{script}")).arg(library).args(keys).args(seeds);
        let mut process = Process(command.stdout(Stdio::piped()).spawn().context(library)?);
        let lines = BufReader::new(process.0.stdout.take().context("it was asked for")?).lines();
        thread::spawn(move || lines.map_while(Result::ok).for_each(note));
        Ok(Self { library, progress, _running: (Some(process), stop) })
    }
}

async fn work_in_rust(library: &str, seeds: &[String], keys: &[String; 2], note: &impl Fn(String)) -> Result<()> {
    let [fare, jobs] = keys;
    if library == "fred" {
        let url = format!("redis-cluster://{}?node={}&node={}", seeds[0], seeds[1], seeds[2]);
        let mut builder = fred::prelude::Builder::from_config(fred::prelude::Config::from_url(&url)?);
        let client = builder.set_policy(fred::prelude::ReconnectPolicy::new_constant(0, 100)).build()?;
        client.init().await?;
        let once = |key: &str| CustomCommand::new("ED.ONCE", key, false);
        let count = async |id: &str| {
            let transaction = client.multi();
            transaction.custom::<(), _>(once(fare), vec![fare, id]).await?;
            transaction.incr::<(), _>(fare).await?;
            Ok(transaction.exec::<(String, u64)>(true).await?.1)
        };
        let send = async |words: Vec<&str>| Ok(client.custom(once(jobs), words).await?);
        work(jobs, note, count, send).await;
    } else {
        let urls = seeds.iter().map(|seed| format!("redis://{seed}"));
        let client = redis::cluster::ClusterClient::new(urls)?.get_async_connection().await?;
        let count = async |id: &str| {
            let mut transaction = redis::pipe();
            transaction.atomic().cmd("ED.ONCE").arg(fare).arg(id).incr(fare, 1);
            Ok(transaction.query_async::<(String, u64)>(&mut client.clone()).await?.1)
        };
        let send = async |words: Vec<&str>| {
            let reply: redis::Value = redis::cmd("ED.ONCE").arg(words).query_async(&mut client.clone()).await?;
            Ok(if let redis::Value::Int(it) = reply { vec![it.to_string()] } else { redis::from_redis_value(reply)? })
        };
        work(jobs, note, count, send).await;
    }
    Ok(())
}

/// `count` sends the transaction with an id, and `send` the arguments of the short form.
async fn work(
    jobs: &str,
    note: &impl Fn(String),
    count: impl AsyncFn(&str) -> Result<u64>,
    send: impl AsyncFn(Vec<&str>) -> Result<Vec<String>>,
) {
    for number in (1_u64..).map(|number| number.to_string()) {
        let [fare, push, pop] = ["fare", "push", "pop"].map(|name| format!("{name}-{number}"));
        let total = until_answered(note, async || count(&fare).await).await;
        let length =
            until_answered(note, async || send(vec![jobs, &push, "WHOLE", "RPUSH", jobs, &number]).await).await;
        let popped = until_answered(note, async || send(vec![jobs, &pop, "WHOLE", "BLPOP", jobs, "1"]).await).await;
        note(format!("{number} {total} {} {}", length.concat(), popped.last().map_or("nil", String::as_str)));
    }
}

async fn until_answered<T>(note: &impl Fn(String), call: impl AsyncFn() -> Result<T>) -> T {
    loop {
        match call().await {
            Ok(reply) => return reply,
            Err(error) => note(format!("error {error}")),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
