//! Each stock library, with no recipe, sends long pipelines and waits for jobs through each kind of fault.
//!
//! A pipeline pushes the numbers below its length to a new list, which is a durable key. A worker prints `pushed KEY` or
//! `failed KEY why` for each pipeline, and `moved` or `nil` after each wait. The programs are in `testing/compat/matrix`. Their
//! only settings are long reply timeouts, and fred's `ReconnectPolicy`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Options, PATIENCE};
use fred::prelude::{Builder, ClientLike, Config, ReconnectPolicy};
use fred::types::{ClusterHash, CustomCommand};

use super::order::settle_lead;
use crate::libraries::redis_tools::run;
use crate::support::{Process, ROOT, Router, address, small, start, unhurried, wait_until};

/// Each library, its interpreter and program, and the length of its pipelines. Two libraries take a round trip for each
/// redirected command, and phpredis for every command.
const LIBRARIES: [(&str, Option<[&str; 2]>, usize); 7] = [
    ("redis-py", Some(["python3", "worker.py"]), 50),
    ("valkey-glide", Some(["python3", "worker.py"]), 300),
    ("ioredis", Some(["node", "worker.js"]), 300),
    ("node-redis", Some(["node", "worker.js"]), 300),
    ("phpredis", Some(["php", "worker.php"]), 20),
    ("redis-rs", None, 300),
    ("fred", None, 50),
];

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_s_pipelines_are_applied_once_and_in_order_through_handovers() -> Result<()> {
    check(Promise::OnceAndInOrder, |cluster| {
        ["b", "c", "a", "b", "a"].into_iter().try_for_each(|it| settle_lead(cluster, it))
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_loses_nothing_and_goes_on_through_a_rolling_restart() -> Result<()> {
    check(Promise::NothingLost, |cluster| {
        cluster.nodes().iter().try_for_each(|node| node.restart().and_then(|()| cluster.wait_ready()))
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_loses_nothing_and_goes_on_through_a_restart_of_all_nodes() -> Result<()> {
    check(Promise::NothingLost, |cluster| {
        cluster.stop_all()?;
        cluster.nodes().iter().try_for_each(edkv_lab::Node::start)
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_loses_nothing_and_goes_on_through_a_crash() -> Result<()> {
    check(Promise::NothingLost, |cluster| {
        cluster.node("a0").kill();
        await_failover(cluster).and_then(|()| cluster.node("a0").start())
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_loses_nothing_and_goes_on_through_a_pause() -> Result<()> {
    check(Promise::NothingLost, |cluster| {
        cluster.node("a0").pause();
        await_failover(cluster).map(|()| cluster.node("a0").resume())
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_library_loses_nothing_and_goes_on_through_a_partition() -> Result<()> {
    check(Promise::NothingLost, |cluster| {
        cluster.change_network(|network| network.isolate(&["a0"]));
        await_failover(cluster).map(|()| cluster.heal())
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Promise {
    OnceAndInOrder,
    /// A library that must leave a node decides by itself what to send again, and when.
    NothingLost,
}

fn await_failover(cluster: &Cluster) -> Result<()> {
    wait_until("a failover", || Ok(cluster.node("b0").shards()?[0].leader.as_ref().is_some_and(|it| it != "a0")))
}

fn check(promise: Promise, fault: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let cluster = start(unhurried(Options { shards: 3, ..small() }))?;
    run(&mut cluster.tool(&["config", "set", "durable_keys", "*"])?)?;
    settle_lead(&cluster, "a")?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _entered = runtime.enter();
    let mut workers = LIBRARIES.into_iter().map(|it| Worker::start(&cluster, it)).collect::<Result<Vec<_>>>()?;
    await_work(&cluster, &mut workers)?;
    fault(&cluster)?;
    cluster.wait_ready()?;
    await_work(&cluster, &mut workers)?;
    workers.iter_mut().for_each(|worker| worker.process = None);
    workers.iter().try_for_each(|worker| worker.judge(&cluster, promise).context(worker.library))
}

/// Waits until each worker has taken a new job, and has sent a whole new pipeline.
fn await_work(cluster: &Cluster, workers: &mut [Worker]) -> Result<()> {
    let (mut router, todo) = (Router::new(cluster), |worker: &Worker| format!("{{b}}{}:todo", worker.library));
    for worker in &mut *workers {
        router.call(&["RPUSH", &todo(worker), "job"])?;
        worker.lines.extend(worker.output.try_iter());
    }
    for worker in workers {
        let what = format!("{} to take its job", worker.library);
        wait_until(&what, || Ok(router.call(&["LLEN", &todo(worker)])?.as_int() == Some(0)))?;
        let (deadline, mut pushed) = (Instant::now() + PATIENCE, 0);
        while pushed < 2 {
            let line = worker.output.recv_timeout(PATIENCE).ok().filter(|_| Instant::now() < deadline);
            let line = line.with_context(|| format!("{} is stuck after {:?}", worker.library, worker.lines.last()))?;
            pushed += usize::from(line.starts_with("pushed"));
            worker.lines.push(line);
        }
    }
    Ok(())
}

struct Worker {
    library: &'static str,
    length: usize,
    process: Option<Process>,
    output: Receiver<String>,
    lines: Vec<String>,
}

impl Worker {
    fn start(cluster: &Cluster, (library, program, length): (&'static str, Option<[&str; 2]>, usize)) -> Result<Self> {
        let ((print, output), seed, mut process) = (mpsc::channel(), address(cluster, "b0"), None);
        if let Some([interpreter, file]) = program {
            let mut command = Command::new(interpreter);
            command.current_dir(format!("{ROOT}/testing/compat/matrix")).args([file, library]).args(seed.split(':'));
            let child = &mut process.insert(Process(command.arg(length.to_string()).stdout(Stdio::piped()).spawn()?)).0;
            let lines = BufReader::new(child.stdout.take().context("it was asked for")?).lines();
            thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| print.send(line)));
        } else {
            for length in [Some(length), None] {
                tokio::spawn(work_in_rust(library, seed.clone(), length, print.clone()));
            }
        }
        Ok(Self { library, length, process, output, lines: Vec::new() })
    }

    fn judge(&self, cluster: &Cluster, promise: Promise) -> Result<()> {
        let mut router = Router::new(cluster);
        for line in self.lines.iter().filter(|line| *line != "moved") {
            let key = line.split(' ').nth(1).with_context(|| format!("an endless wait gave {line}"))?;
            let list = router.call(&["LRANGE", key, "0", "-1"])?;
            let elements = list.as_array().with_context(|| format!("{list:?}"))?;
            let numbers = Vec::from_iter(elements.iter().filter_map(|it| it.as_str()?.parse::<usize>().ok()));
            let is_whole = (0..self.length).all(|number| numbers.contains(&number));
            ensure!(is_whole || line.starts_with("failed"), "{line} left {numbers:?}");
            ensure!(numbers.is_sorted_by(|a, b| a < b) || promise == Promise::NothingLost, "{line} left {numbers:?}");
        }
        Ok(())
    }
}

/// Sends pipelines of `length`, or else waits for jobs.
async fn work_in_rust(library: &str, seed: String, length: Option<usize>, print: Sender<String>) -> Result<()> {
    let mut client = RustClient::connect(library, &seed).await?;
    for number in 0.. {
        let key = format!("{{b}}{library}:{length:?}:{number}");
        let outcome = if let Some(length) = length {
            let pushes = Vec::from_iter((0..length).map(|number| vec![key.clone(), number.to_string()]));
            client.send("RPUSH", pushes).await.map(|_| format!("pushed {key}"))
        } else {
            let words = format!("{{b}}{library}:todo {{b}}{library}:done LEFT LEFT 0");
            let args = words.split(' ').map(str::to_owned).collect();
            client.send("BLMOVE", vec![args]).await.map(|has_nil| if has_nil { "nil" } else { "moved" }.to_owned())
        };
        print.send(outcome.unwrap_or_else(|error| format!("failed {key} {:.200}", error.to_string())))?;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}

enum RustClient {
    RedisRs(redis::cluster_async::ClusterConnection),
    Fred(fred::clients::Client),
}

impl RustClient {
    async fn connect(library: &str, seed: &str) -> Result<Self> {
        if library == "redis-rs" {
            let client =
                redis::cluster::ClusterClient::builder([format!("redis://{seed}")]).connection_timeout(PATIENCE);
            return Ok(Self::RedisRs(client.build()?.get_async_connection().await?));
        }
        let config = Config::from_url(&format!("redis-cluster://{seed}"))?;
        let client = Builder::from_config(config).set_policy(ReconnectPolicy::new_constant(0, 100)).build()?;
        client.init().await?;
        Ok(Self::Fred(client))
    }

    /// Sends `command` with each of the `calls`' arguments, in one pipeline. Returns whether any reply is nil.
    async fn send(&mut self, command: &'static str, calls: Vec<Vec<String>>) -> Result<bool> {
        match self {
            Self::RedisRs(client) => {
                let mut pipeline = redis::pipe();
                calls.iter().for_each(|args| _ = pipeline.cmd(command).arg(args));
                Ok(pipeline.query_async::<Vec<redis::Value>>(client).await?.contains(&redis::Value::Nil))
            }
            Self::Fred(client) => {
                let pipeline = client.pipeline();
                for args in calls {
                    pipeline
                        .custom::<(), _>(CustomCommand::new_static(command, ClusterHash::FirstValue, false), args)
                        .await?;
                }
                Ok(pipeline.all::<fred::types::Value>().await?.is_null())
            }
        }
    }
}
