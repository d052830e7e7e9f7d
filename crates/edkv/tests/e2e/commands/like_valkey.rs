//! The commands of a session and of a node reply as a Valkey 9 cluster's do. `edkv-store` compares the data commands.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Connection, PATIENCE, wait_until};
use edkv_wire::resp::Reply;

use crate::import::redis::{Server, VALKEY};
use crate::support::{single, start};

/// Each script runs on one connection.
const SCRIPTS: &[&str] = &[
    "ROLE; MULTI; SET a 1; SET b 1; EXEC; EXISTS a; EXISTS b; EXEC",
    "MULTI; MSET a 1 b 2; EXEC",
    "MULTI; SET a 1; GET; SET b 1; EXEC",
    "MULTI; SET a 1; MULTI; EXEC; MULTI; SET a 1; WATCH a; EXEC; EXISTS a; DISCARD; WATCH a b",
    "SELECT 0; SELECT 1; SELECT -1; SELECT 01; SELECT 4294967296; COPY {a}1 {a}2 DB 1",
    "SCAN 0 TYPE nonsense; SCAN 0 NOVALUES; SCAN 0 NOSCORES; SCAN x; SCAN 0 COUNT 0; FLUSHALL x",
    "MEMORY USAGE a SAMPLES x; MEMORY USAGE a SAMPLES -1; MEMORY USAGE a SAMPLES 1 SAMPLES 2",
    "CONFIG GET maxmemory-pol*; CONFIG GET APPENDONL? nonsense; CONFIG GET; CONFIG SET save",
    "COMMAND LIST FILTERBY PATTERN zsco*; COMMAND LIST FILTERBY MODULE x; COMMAND LIST x; COMMAND COUNT x",
    "COMMAND GETKEYS; COMMAND GETKEYS nonsense a; COMMAND GETKEYS get a b; COMMAND GETKEYS ping a; COMMAND GETKEYS mget a b",
    "CLIENT SETINFO x y; CLIENT SETNAME; CLIENT ID x; CLUSTER KEYSLOT; CLUSTER KEYSLOT a; SLOWLOG GET x",
    "RANDOMKEY; SET a 1; RANDOMKEY; DEL a; ROLE x; FUNCTION LIST; CLIENT NO-TOUCH on; CLIENT NO-TOUCH x; CLIENT CAPA x",
    "SORT a BY x*; SORT a GET {b}*; SORT a BY x GET #; SORT a BY {a}*; SORT a STORE b; CONFIG SET appendonly yes",
    "BITOP OR a b; PFCOUNT a b; PFMERGE a b; MSETEX 2 {a}1 a {a}2 b XX; OBJECT ENCODING a; OBJECT FREQ",
    "HELLO x; HELLO 4; FUNCTION FLUSH x; FUNCTION FLUSH ASYNC; PING a b; ECHO; TIME x",
    "EVAL 1 -1; EVAL 1 2 a; EVAL 1 x; EVAL return 2 a b; EVALSHA a 0; EVAL_RO redis.call('del','a') 1 a; EVAL + 0",
    "SCRIPT LOAD return; SCRIPT EXISTS 63143B6F8007B98C53CA2149822777B3566F9241 a; SCRIPT SHOW a; SCRIPT KILL",
    "SCRIPT SHOW 63143b6f8007b98c53ca2149822777b3566f9241; SCRIPT FLUSH x; SCRIPT FLUSH; SCRIPT LOAD; SCRIPT LOAD +",
    "MULTI; EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 1 a; SCRIPT LOAD return; \
     EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 1 a; EVAL 1 x; EVAL return(redis.call('incr','a')) 0; DEL a; EXEC",
    "MULTI; EVAL return(1) 0; PING; EVAL error() 0; EXEC; COMMAND GETKEYS eval s 2 a b c",
    "EVAL return(redis.call('incr','b')) 0; GETDEL b; EVAL return(redis.call('cluster','keyslot','a')) 0",
];

/// Valkey describes these by subcommand, gives `SORT` three types, and has the two that wait.
const DESCRIBED_OTHERWISE: [&str; 8] = ["memory", "object", "xgroup", "xinfo", "sort", "sort_ro", "wait", "waitaof"];

pub(crate) fn start_both() -> Result<(Cluster, Server)> {
    let cluster = start(single())?;
    let valkey = Server::start(&cluster, VALKEY, 0, &["--cluster-enabled", "yes", "--appendonly", "yes"])?;
    valkey.call(&["CLUSTER", "ADDSLOTSRANGE", "0", "16383"])?;
    wait_until("Valkey to serve", || Ok(valkey.text(&["CLUSTER", "INFO"])?.contains("state:ok")))?;
    Ok((cluster, valkey))
}

#[test]
#[ignore = "cargo xtask compat"]
fn sessions_and_nodes_reply_as_valkey_does() -> Result<()> {
    let (cluster, valkey) = start_both()?;
    for script in SCRIPTS {
        let (mut ours, mut theirs) = (cluster.node("a0").connect()?, Connection::open(valkey.address, PATIENCE)?);
        for command in script.split("; ") {
            let words: Vec<_> = command.split(' ').collect();
            assert_eq!(ours.call(&words)?, theirs.call(&words)?, "{command}, in {script}");
        }
    }
    Ok(())
}

/// A command's arity and key positions, and those of its flags and categories that edkv gives.
type Description<'a> = (Vec<&'a Reply>, BTreeSet<&'a str>);

fn described(reply: &Reply) -> Option<BTreeMap<&str, Description<'_>>> {
    const GIVEN: &str =
        "write fast blocking pubsub movablekeys @string @bitmap @hash @list @set @sortedset @geo @stream";
    let rows = reply.as_array()?.iter().map(|row| {
        let [name, arity, flags, first, last, step, categories, ..] = row.as_array()? else { return None };
        let words = flags.as_array()?.iter().chain(categories.as_array()?).filter_map(Reply::as_str);
        let words = words.filter(|word| GIVEN.split(' ').any(|given| given == *word));
        Some((name.as_str()?, (vec![arity, first, last, step], words.collect())))
    });
    rows.collect()
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_command_is_described_as_in_valkey() -> Result<()> {
    let (cluster, valkey) = start_both()?;
    let (ours, theirs) = (cluster.node("a0").connect()?.call(&["COMMAND"])?, valkey.call(&["COMMAND"])?);
    let (ours, mut theirs) = described(&ours).zip(described(&theirs)).context("a row is malformed")?;
    // These take one more word, `CLUSTER` or `LOCAL`.
    let arities = [("dbsize", Reply::Int(-1)), ("keys", Reply::Int(-2))];
    for (name, arity) in &arities {
        theirs.get_mut(name).context("Valkey lacks a command")?.0[0] = arity;
    }
    let is_compared = |name: &str| !name.starts_with("ed.") && !DESCRIBED_OTHERWISE.contains(&name);
    let wrong: Vec<_> = ours.iter().filter(|(name, it)| is_compared(name) && theirs.get(*name) != Some(it)).collect();
    assert!(ours.len() > 150 && wrong.is_empty(), "{wrong:?}");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_manual_names_exactly_the_commands_of_valkey_that_are_absent() -> Result<()> {
    const PAGE: &str = include_str!("../../../../../docs/guide/absent-commands.md");
    let first_cells = PAGE.lines().filter_map(|row| Some(row.strip_prefix("| `")?.split_once("` |")?.0));
    let named: BTreeSet<_> = first_cells.flat_map(|cell| cell.split("`, `")).map(str::to_lowercase).collect();
    let (cluster, valkey) = start_both()?;
    let (all, mut absent) = (valkey.call(&["COMMAND", "LIST"])?, BTreeSet::new());
    for name in all.as_array().context("no list")?.iter().filter_map(Reply::as_str).filter(|it| !it.ends_with("|help"))
    {
        // No command waits with these arguments, and all of them are in one slot.
        let words: Vec<_> = name.split('|').chain(["x"; 2]).collect();
        let Reply::Error(error) = cluster.node("a0").connect()?.call(&words)? else { continue };
        if error.to_string().starts_with("ERR unknown command") {
            absent.insert(words[0].to_owned());
        } else if name.contains('|')
            && error.to_string().strip_prefix("ERR unknown subcommand").is_some_and(|it| !it.starts_with(" or"))
        {
            absent.insert(name.replace('|', " "));
        }
    }
    assert!(absent == named, "the page is wrong about {:?}", Vec::from_iter(absent.symmetric_difference(&named)));
    Ok(())
}
