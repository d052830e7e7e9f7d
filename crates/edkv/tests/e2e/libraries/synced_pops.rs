//! A worker that makes each pop durable before it does the job.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Flushes, Options, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use redis::AsyncCommands;

use crate::commands::durable_keys::{last_reply, send, start_with_rule};
use crate::libraries::holding::order::{connect_as, settle_lead};
use crate::libraries::recipes::{id_of, recipe};
use crate::support::{Process, ROOT, Router, address, bulk, led_by_a0, losing, single, start, wait_until};

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    check_program("python3", &["popping.py"], "a0")
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    check_program("node", &["popping.js", "ioredis"], "a0")
}

#[test]
#[ignore = "cargo xtask compat"]
fn node_redis_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    // node-redis looks for a new leader only through its seed and the masters.
    check_program("node", &["popping.js", "node-redis"], "b0")
}

#[test]
fn redis_rs_keeps_the_job_that_it_pops_after_a_crash_during_its_wait() -> Result<()> {
    let (cluster, (print, lines)) = (start(Options { shards: 1, ..led_by_a0() })?, mpsc::channel());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let worker = thread::spawn(move || {
        (0..2).try_for_each(|_| {
            let (_, job): (String, String) = runtime.block_on(recipe::durably(&mut redis, "todo", async |redis| {
                _ = print.send("waiting".into());
                redis.blpop("todo", 0.0).await
            }))?;
            Ok(print.send(job)?)
        })
    });
    check_worker(&cluster, lines.iter())?;
    worker.join().expect("it does not panic")
}

/// A read of the queue would wait until the pop is durable.
fn await_pop(operator: &mut edkv_lab::Connection) -> Result<()> {
    wait_until("the pop", || {
        Ok(operator.call(&["INFO", "memory"])?.as_str().is_some_and(|it| it.contains("write_ids:1")))
    })
}

/// The node closes the connection while it withholds the reply.
#[test]
fn the_recipe_for_redis_rs_gets_what_it_has_popped_although_the_reply_is_lost() -> Result<()> {
    let cluster = start_with_rule(single())?;
    let (a0, runtime) = (cluster.node("a0"), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let mut operator = a0.connect()?;
    operator.call(&["RPUSH", "{t}todo", "trip:1", "trip:2"])?;
    a0.set_flushes(Flushes::Hung)?;
    let worker = thread::spawn(move || {
        let pop = async |redis: &mut recipe::Connection| redis.rpoplpush("{t}todo", "trip:{t}").await;
        runtime.block_on(recipe::durably::<String>(&mut redis, "{t}todo", pop))
    });
    await_pop(&mut operator)?;
    operator.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
    a0.set_flushes(Flushes::Normal)?;
    assert_eq!(worker.join().expect("it does not panic")?, "trip:2");
    assert_eq!(operator.call(&["LLEN", "{t}todo"])?, Reply::Int(1));
    Ok(())
}

/// The leader closes the forwarding node's connection while it withholds the reply, so `EXEC` gets `UNKNOWN`.
#[test]
fn the_recipe_for_redis_rs_gets_what_it_has_popped_although_a_forwarded_reply_is_lost() -> Result<()> {
    let cluster = start_with_rule(Options { shards: 1, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    runtime.block_on(redis.rpush::<_, _, ()>("{t}todo", &["trip:1", "trip:2"]))?;
    settle_lead(&cluster, "b")?;
    let mut operator = cluster.node("b0").connect()?;
    let set_flushes = |flushes| ["a0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(flushes));
    set_flushes(Flushes::Hung)?;
    let worker = thread::spawn(move || {
        let pop = async |redis: &mut recipe::Connection| redis.rpoplpush("{t}todo", "trip:{t}").await;
        runtime.block_on(recipe::durably::<String>(&mut redis, "{t}todo", pop))
    });
    await_pop(&mut operator)?;
    operator.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
    set_flushes(Flushes::Normal)?;
    assert_eq!(worker.join().expect("it does not panic")?, "trip:2");
    assert_eq!(operator.call(&["LLEN", "{t}todo"])?, Reply::Int(1));
    Ok(())
}

/// Has the recipe pop `count` jobs of `bytes` each at once, which is a reply that no log entry can hold. Checks that every job is still there,
/// and that smaller pops get them.
fn check_a_pop_without_a_copy((count, bytes): (usize, usize), stalls: bool) -> Result<()> {
    let cluster = start_with_rule(single())?;
    let (a0, runtime) = (cluster.node("a0"), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let mut operator = a0.connect()?;
    let jobs = Vec::from_iter((0..count).map(|job| format!("{job:08}{}", "0".repeat(bytes - 8))));
    for jobs in jobs.chunks(count / 20) {
        let scored = jobs.iter().flat_map(|job| ["1", job.as_str()]);
        let added = operator.call(&Vec::from_iter(["ZADD", "{t}todo"].into_iter().chain(scored)))?;
        assert_eq!(added, Reply::Int(jobs.len() as i64));
    }
    crate::support::receipt(&operator.call(&["ED.SYNC", "{t}todo", "WHOLE", "TIMEOUT", "60000"])?)?;
    if stalls {
        crate::libraries::redis_tools::run(&mut cluster.tool(&["config", "set", "durable_keys", "{t}todo"])?)?;
        a0.set_flushes(Flushes::Hung)?;
    }
    let mut pop = |count: usize| {
        let pop = async |redis: &mut recipe::Connection| redis.zpopmin("{t}todo", count as isize).await;
        runtime.block_on(recipe::durably::<Vec<(String, f64)>>(&mut redis, "{t}todo", pop))
    };
    let outcome = pop(count).map(|jobs| jobs.len());
    a0.set_flushes(Flushes::Normal)?;
    let mut left = Vec::new();
    for _ in 0..20 {
        left.extend(pop(count / 20)?.into_iter().map(|(job, _)| job));
    }
    assert!(left == jobs, "{} jobs are left after {outcome:?}", left.len());
    let is_for_a_limit =
        |error: &redis::RedisError| ["too much", "exceed"].iter().any(|it| error.to_string().contains(it));
    assert!(outcome.as_ref().is_err_and(is_for_a_limit), "{outcome:?}");
    Ok(())
}

#[test]
fn the_recipe_for_redis_rs_takes_nothing_that_it_cannot_copy() -> Result<()> {
    check_a_pop_without_a_copy((20_000, 1_000), false)?;
    check_a_pop_without_a_copy((400, 50_000), false)
}

#[test]
fn a_pop_that_a_recipe_cannot_copy_outlasts_a_stall() -> Result<()> {
    check_a_pop_without_a_copy((20_000, 1_000), true)
}

/// Each program tries a pipeline, a transaction, a script and an inner `durably`. When the pop is refused, it counts the jobs in the same way.
#[test]
#[ignore = "cargo xtask compat"]
fn the_recipes_for_python_and_javascript_take_no_job_whose_fate_they_cannot_ask() -> Result<()> {
    let cluster = start(single())?;
    Router::new(&cluster).call(&["RPUSH", "todo", "trip:1"])?;
    for words in [
        &["python3", "hidden_pops.py"][..],
        &["node", "hidden_pops.js", "ioredis"],
        &["node", "hidden_pops.js", "node-redis"],
    ] {
        let mut program = Command::new(words[0]);
        program.current_dir(format!("{ROOT}/testing/compat")).args(&words[1..]).arg(address(&cluster, "a0"));
        assert_eq!(crate::libraries::redis_tools::run(&mut program)?.trim(), "1\n1\n1\n1", "{words:?}");
    }
    Ok(())
}

#[test]
fn the_recipe_for_redis_rs_takes_no_job_whose_fate_it_cannot_ask() -> Result<()> {
    let cluster = start(single())?;
    Router::new(&cluster).call(&["RPUSH", "todo", "trip:1"])?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    for way in ["pipeline", "transaction", "nested", "script"] {
        let mut send = |command: &str| {
            runtime.block_on(recipe::durably::<(String,)>(&mut redis, "todo", async |redis| match way {
                "pipeline" => redis::pipe().cmd(command).arg("todo").query_async(redis).await,
                "transaction" => redis::pipe().atomic().cmd(command).arg("todo").query_async(redis).await,
                "nested" => {
                    let send =
                        async |redis: &mut recipe::Connection| redis::cmd(command).arg("todo").query_async(redis).await;
                    recipe::durably(redis, "todo", send).await.map(|reply| (reply,))
                }
                _ => {
                    let args = ["return {redis.call(ARGV[1], KEYS[1])}", "1", "todo", command];
                    redis::cmd("EVAL").arg(&args).query_async(redis).await
                }
            }))
        };
        assert!(send("LPOP").is_err(), "a {way} has popped");
        assert_eq!(send("LLEN")?.0, "1");
    }
    Ok(())
}

#[test]
fn the_recipe_for_redis_rs_gives_no_nil_to_an_endless_wait_in_a_pipeline() -> Result<()> {
    let cluster = start(single())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let reply = runtime.block_on(redis::pipe().blpop("todo", 0.0).query_async::<redis::Value>(&mut redis));
    assert_eq!(reply.map_err(|error| error.kind()), Err(redis::ErrorKind::Client));
    Ok(())
}

/// redis-rs by itself gives one error for `LOST`, `UNKNOWN` and every other failure of an `EXEC`.
#[test]
fn the_recipe_for_redis_rs_tells_why_a_transaction_has_failed() -> Result<()> {
    let cluster = start(single())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut redis = runtime.block_on(recipe::connect(&address(&cluster, "a0"), &id_of(&cluster)?, None, None))?;
    let runaway = redis::pipe().atomic().cmd("EVAL").arg(&["while true do end", "1", "todo"]).clone();
    let error = runtime.block_on(runaway.exec_async(&mut redis)).expect_err("the script never ends");
    assert!(error.to_string().contains("too much work"), "{error}");
    Ok(())
}

/// The stall lasts until a later write has got `UNKNOWN`.
#[test]
fn a_pop_of_a_durable_key_loses_no_job_in_a_stall() -> Result<()> {
    let cluster = start_with_rule(single())?;
    let a0 = cluster.node("a0");
    let pops = [
        "LPOP trip:todo",
        "BRPOP trip:todo 0",
        "MULTI; LPOP trip:todo; ED.MARK trip:todo; EXEC",
        r#"EVAL "return redis.call('LPOP', KEYS[1])" 1 trip:todo"#,
        r#"MULTI; EVAL "return redis.call('LPOP', KEYS[1])" 1 trip:todo; EXEC"#,
    ];
    last_reply(send(a0, &format!("RPUSH trip:todo{}", " job".repeat(pops.len())))?)?;
    a0.set_flushes(Flushes::Hung)?;
    let workers = pops.map(|pop| send(a0, &format!("{pop}; INCR sent")));
    wait_until("the pops", || Ok(a0.connect()?.call(&["GET", "sent"])? == bulk(&pops.len().to_string())))?;
    let write = last_reply(send(a0, "SET trip:1 x")?)?;
    assert!(matches!(write, Reply::Error(ErrorReply::Unknown(_))), "{write:?}");
    a0.set_flushes(Flushes::Normal)?;
    for (pop, worker) in pops.into_iter().zip(workers) {
        let reply = last_reply(worker.map(|(connection, count)| (connection, count - 1))?)?;
        assert_eq!(reply.as_array().map_or(&reply, |it| &it[usize::from(pop.starts_with('B'))]), &bulk("job"), "{pop}");
    }
    Ok(())
}

/// redis-py would give up at 5 s, and pop again without a word.
#[test]
#[should_panic(expected = "known issue: the job is gone")]
fn a_pop_of_redis_py_loses_no_job_in_a_long_stall() {
    let is_kept = || -> Result<bool> {
        let cluster = start_with_rule(single())?;
        let mut worker = connect_as(&cluster, "a0", "redis-py")?;
        Router::new(&cluster).call(&["RPUSH", "trip:todo", "job"])?;
        cluster.node("a0").set_flushes(Flushes::Hung)?;
        let job = worker.call(&["LPOP", "trip:todo"])?;
        cluster.node("a0").set_flushes(Flushes::Normal)?;
        let left: u64 =
            wait_for("the length", || worker.call(&["LLEN", "trip:todo"])?.as_int().context("it was refused"))?;
        Ok(job.as_str().is_some() || left > 0)
    };
    assert!(is_kept().unwrap(), "known issue: the job is gone");
}

fn check_program(interpreter: &str, args: &[&str], seed: &str) -> Result<()> {
    let (cluster, mut command) = (start(Options { shards: 1, ..led_by_a0() })?, Command::new(interpreter));
    command.current_dir(format!("{ROOT}/testing/compat")).args(args).arg(address(&cluster, seed));
    let mut worker = Process(command.stdout(Stdio::piped()).spawn()?);
    let lines = BufReader::new(worker.0.stdout.take().context("it was asked for")?).lines().map_while(Result::ok);
    check_worker(&cluster, lines)
}

/// The worker says "waiting" before each pop, and then names the job.
fn check_worker(cluster: &Cluster, mut lines: impl Iterator<Item = String>) -> Result<()> {
    assert_eq!(lines.next().as_deref(), Some("waiting"));
    cluster.node("a0").kill();
    wait_until("a failover", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;
    Router::new(cluster).call(&["RPUSH", "todo", "trip:1", "trip:2", "trip:3"])?;
    assert_eq!(Vec::from_iter(lines.filter(|line| line != "waiting").take(2)), ["trip:1", "trip:2"]);
    Ok(())
}
