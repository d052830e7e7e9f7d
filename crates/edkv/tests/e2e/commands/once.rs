//! `ED.ONCE`.

use anyhow::Result;
use edkv_lab::{Node, Options};
use edkv_wire::resp::Reply;

use super::durable_keys::{last_reply, patient, send};
use crate::support::{Router, bulk, ok, single, start, wait_until};

fn reply(node: &Node, pipeline: &str) -> Result<Reply> {
    last_reply(send(node, pipeline)?)
}

fn error(node: &Node, pipeline: &str) -> Result<String> {
    let Reply::Error(error) = reply(node, pipeline)? else { anyhow::bail!("{pipeline} has succeeded") };
    Ok(error.to_string())
}

#[test]
fn a_repeat_gets_the_first_reply_after_a_flush_and_a_crash() -> Result<()> {
    let cluster = start(Options { shards: 1, ..single() })?;
    let (a0, array) = (cluster.node("a0"), Reply::Array);
    let writes = [
        ("ED.ONCE fare 1 WHOLE INCRBY fare 200", Reply::Int(200)),
        ("MULTI; ED.ONCE unprefixed 2; INCR fare; GET fare; EXEC", array(vec![ok(), Reply::Int(201), bulk("201")])),
        ("ED.ONCE fare 3 WHOLE EVAL \"return redis.call('INCR', KEYS[1])\" 1 fare", Reply::Int(202)),
        ("ED.ONCE jobs 1 WHOLE LPOP jobs", Reply::Nil),
        ("ED.ONCE jobs 2 WHOLE BLPOP jobs 0.01", Reply::Nil),
        ("ED.ONCE jobs 3 WHOLE RPUSH jobs a b", Reply::Int(2)),
        ("ED.ONCE jobs 4 WHOLE BLPOP jobs 0", array(vec![bulk("jobs"), bulk("a")])),
    ];
    let check = || -> Result<()> {
        for (write, first) in &writes {
            assert_eq!(reply(a0, write)?, *first, "{write}");
        }
        assert!(error(a0, "ED.ONCE jobs 5 WHOLE INCR jobs")?.starts_with("WRONGTYPE"));
        Ok(())
    };
    check().and_then(|()| check())?;
    assert_eq!([reply(a0, "GET fare")?, reply(a0, "LINDEX jobs 0")?], [bulk("202"), bulk("b")]);
    assert_eq!(reply(a0, "FLUSHALL; ED.SET other x DURABLE; DEL other; DBSIZE")?, Reply::Int(0));
    check()?;
    a0.kill();
    a0.start()?;
    cluster.wait_ready()?;
    check()?;
    assert_eq!(reply(a0, "EXISTS fare")?, Reply::Int(0));
    Ok(())
}

#[test]
fn a_misuse_is_refused_and_changes_nothing() -> Result<()> {
    let cluster = start(single())?;
    let a0 = cluster.node("a0");
    assert_eq!(reply(a0, "CLIENT SETINFO LIB-NAME redis-py; ED.ONCE fare used INCR fare")?, Reply::Int(1));
    for (pipeline, words) in [
        ("ED.ONCE fare used WHOLE INCRBY fare 2", "another command"),
        ("MULTI; ED.ONCE fare used; INCR fare; EXEC", "another command"),
        ("CLIENT SETINFO LIB-NAME ioredis; ED.ONCE fare id INCR fare", "prefix"),
        ("ED.ONCE other id WHOLE INCR fare", "CROSSSLOT"),
        ("ED.ONCE fare id WHOLE GET fare", "takes a write"),
        ("ED.ONCE fare id WHOLE FLUSHALL", "takes a write"),
        ("ED.ONCE fare id WHOLE ED.ONCE fare id WHOLE INCR fare", "takes a write"),
        ("ED.ONCE fare id WHOLE INCR", "wrong number"),
        ("ED.ONCE fare id WHOLE EVAL \"redis.call('INCR', 'fare')\" 0", "declare a key"),
        ("ED.ONCE fare id EX 0 WHOLE INCR fare", "EX takes"),
        ("ED.ONCE fare \"\" WHOLE INCR fare", "an id must"),
        ("ED.ONCE fare id WHOLE FIRST ED.SET fare 5 DURABLE", "own clients"),
        ("ED.ONCE fare id", "needs a command"),
        ("MULTI; ED.ONCE fare id INCR fare", "by themselves"),
        ("MULTI; ED.ONCE fare id; EXEC", "commands on keys"),
        ("MULTI; ED.ONCE fare id; ED.ONCE fare other; INCR fare; EXEC", "commands on keys"),
        ("MULTI; ED.ONCE fare id; INCR fare; PUBLISH news x; EXEC", "commands on keys"),
        ("MULTI; ED.ONCE fare id; GET fare; EXEC", "needs a write"),
        ("MULTI; ED.ONCE fare id; EVAL_RO \"return 1\" 1 fare; EXEC", "needs a write"),
        ("WATCH fare; MULTI; ED.ONCE fare id; INCR fare; EXEC", "WATCH"),
    ] {
        let error = error(a0, pipeline)?;
        assert!(error.contains(words), "{pipeline} got {error}");
    }
    assert_eq!(reply(a0, "ED.ONCE fare id WHOLE INCR fare")?, Reply::Int(2));
    Ok(())
}

#[test]
fn an_id_is_one_users_and_gives_that_user_no_rights() -> Result<()> {
    let cluster = start(single())?;
    let a0 = cluster.node("a0");
    assert_eq!(reply(a0, "ACL SETUSER team on >a-long-enough-password ~fare +incr")?, ok());
    let as_team = |command: &str| format!("AUTH team a-long-enough-password; {command}");
    assert_eq!(reply(a0, "ED.ONCE fare id WHOLE INCR fare")?, Reply::Int(1));
    for _ in 0..2 {
        assert_eq!(reply(a0, &as_team("ED.ONCE fare id WHOLE INCR fare"))?, Reply::Int(2));
    }
    for forbidden in ["ED.ONCE fare other WHOLE DEL fare", "ED.ONCE fare other WHOLE INCR {fare}secret"] {
        assert!(error(a0, &as_team(forbidden))?.starts_with("NOPERM"));
    }
    Ok(())
}

#[test]
fn a_script_that_the_node_lacks_leaves_its_id_free_and_hides_no_first_reply() -> Result<()> {
    let cluster = start(single())?;
    let (a0, script) = (cluster.node("a0"), "\"return redis.call('INCR', KEYS[1])\"");
    let digest = reply(a0, &format!("SCRIPT LOAD {script}"))?;
    let scripts = [format!("EVALSHA {} 1 fare", digest.as_str().unwrap_or_default()), format!("EVAL {script} 1 fare")];
    for form in ["ED.ONCE fare a WHOLE #", "MULTI; ED.ONCE fare b; INCR fare; #; EXEC"] {
        let [by_digest, by_source] = [0, 1].map(|at| format!("SCRIPT FLUSH; {}", form.replace('#', &scripts[at])));
        assert!(error(a0, &by_digest)?.starts_with("NOSCRIPT"));
        assert_eq!(reply(a0, &by_source)?, reply(a0, &by_digest)?);
    }
    assert_eq!(reply(a0, "GET fare")?, bulk("3"));
    Ok(())
}

#[test]
fn two_copies_of_a_waiting_pop_get_the_same_job() -> Result<()> {
    let cluster = start(single())?;
    let (a0, pop) = (cluster.node("a0"), "ED.ONCE jobs id WHOLE BLPOP jobs 0");
    let copies = [send(a0, pop)?, send(a0, pop)?];
    let is_waiting = || Ok(reply(a0, "INFO clients")?.as_str().is_some_and(|it| it.contains("blocked_clients:2")));
    wait_until("both copies to wait", is_waiting)?;
    reply(a0, "RPUSH jobs first")?;
    for copy in copies {
        assert_eq!(last_reply(copy)?, Reply::Array(vec![bulk("jobs"), bulk("first")]));
    }
    Ok(())
}

#[test]
fn an_id_is_forgotten_after_its_time() -> Result<()> {
    let cluster = start(single())?;
    let (a0, began) = (cluster.node("a0"), std::time::Instant::now());
    wait_until("the id to expire", || Ok(reply(a0, "ED.ONCE fare id EX 1 WHOLE INCR fare")? == Reply::Int(2)))?;
    assert!(began.elapsed().as_millis() >= 1_000);
    Ok(())
}

#[test]
fn nobody_sees_a_write_that_is_lost_and_then_repeated() -> Result<()> {
    let cluster = start(patient())?;
    let (a0, write) = (cluster.node("a0"), "ED.ONCE fare id WHOLE INCR fare");
    cluster.change_network(|network| network.isolate(&["a0"]));
    let (mut first, _) = send(a0, &format!("{write}; SET sent yes"))?;
    wait_until("the write", || Ok(reply(a0, "GET sent")? == bulk("yes")))?;
    let others = [write, "GET fare", "KEYS *"].map(|pipeline| send(a0, pipeline));
    assert!(matches!(first.receive()?, Reply::Error(error) if matches!(error.code(), "UNKNOWN" | "LOST")));
    for other in others {
        let reply = last_reply(other?)?;
        assert!(matches!(reply, Reply::Error(_)), "{reply:?}");
    }
    a0.kill();
    assert_eq!(Router::new(&cluster).call(&Vec::from_iter(write.split(' ')))?, Reply::Int(1));
    Ok(())
}
