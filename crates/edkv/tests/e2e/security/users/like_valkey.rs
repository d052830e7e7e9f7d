//! Rules parse, list and bind as they do in a real Valkey.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use edkv_lab::{Connection, PATIENCE};
use edkv_wire::resp::Reply;

use super::say;
use crate::commands::like_valkey::start_both;

const RULES: &str = "on off >a >b <a nopass resetpass reset ~a* ~* allkeys resetkeys %R~a* %W~a* %rw~b %R~* %~a %X~a &c \
    &* resetchannels +get -get +@read -@read +@all -@all allcommands nocommands +client|id -client|list -client \
    +select|0 -select|0 +client|no +client| +client|id|x -xgroup|destroy +no +@no + (+get ~z) () (on) clearselectors \
    #abc bogus alldbs skip-sanitize-payload";
const REQUESTS: [&str; 8] =
    ["GET a", "SET a 1", "SET a 1 GET", "GET z", "CLIENT ID", "SELECT 0", "EXISTS b", "XGROUP DESTROY a g"];
const SCRIPT: &str = "ACL WHOAMI; ACL USERS; ACL LIST; ACL CAT; ACL CAT no; ACL CAT a b; ACL GENPASS 0; ACL GENPASS x; \
    ACL LOG x; ACL LOG -1; ACL LOG RESET; ACL GETUSER no; ACL SETUSER; ACL DELUSER default; ACL DELUSER no; \
    ACL SETUSER u on >p ~a* +get +eval +@transaction +acl|whoami (+del ~z*); ACL GETUSER u; ACL DRYRUN no get a; \
    ACL DRYRUN u no; ACL DRYRUN u get; ACL DRYRUN u client; ACL DRYRUN u client no; ACL DRYRUN u del a; \
    ACL SETUSER v; ACL DELUSER v v no; AUTH u p; ACL WHOAMI; ACL LIST; GET a; GET b; DEL z; PING; \
    MULTI; GET b; EXEC; EVAL return(redis.call('get','b')) 0; EVAL return(redis.pcall('hget','a','b')) 0; \
    EVAL return(redis.acl_check_cmd('get','a')) 0; EVAL return(redis.acl_check_cmd('get','b')) 0; AUTH u wrong";

/// Valkey 9.1.0 still lists three rules that change nothing.
fn as_since_9_1_2(reply: String) -> String {
    let reply = reply.replace(" skip-sanitize-payload", "").replace(" sanitize-payload", "");
    reply.replace(" alldbs +", " +").replace(" alldbs -", " -")
}

/// Runs `compare` with a function that sends a command to both servers, and gives both replies.
fn with_both(compare: impl FnOnce(&mut dyn FnMut(&str) -> Result<[String; 2]>, Reply) -> Result<()>) -> Result<()> {
    let (cluster, valkey) = start_both()?;
    let (mut ours, mut theirs) = (cluster.node("a0").connect()?, Connection::open(valkey.address, PATIENCE)?);
    let commands = ours.call(&["COMMAND"])?;
    compare(&mut |command| Ok([say(&mut ours, command)?, as_since_9_1_2(say(&mut theirs, command)?)]), commands)
}

#[test]
#[ignore = "cargo xtask compat"]
fn rules_and_their_errors_are_those_of_valkey() -> Result<()> {
    let (rules, mut rng, mut commands) = (Vec::from_iter(RULES.split(' ')), fastrand::Rng::with_seed(1), Vec::new());
    for round in 0..250 {
        let drawn = Vec::from_iter((0..rng.usize(1..5)).map(|_| rules[rng.usize(..rules.len())]));
        commands.push(format!("ACL SETUSER r {}{}", if round % 20 == 0 { "reset " } else { "" }, drawn.join(" ")));
        commands.push("ACL LIST".to_owned());
        commands.extend(REQUESTS.map(|request| format!("ACL DRYRUN r {request}")));
    }
    with_both(|ask, _| {
        for command in commands.iter().map(String::as_str).chain(SCRIPT.split("; ")) {
            let [ours, theirs] = ask(command)?;
            assert_eq!(ours, theirs, "{command}");
        }
        Ok(())
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn every_command_is_in_the_categories_of_valkey() -> Result<()> {
    with_both(|ask, _| {
        let mut pairs = [BTreeSet::new(), BTreeSet::new()];
        for category in edkv_acl::CATEGORIES {
            for (pairs, names) in pairs.iter_mut().zip(ask(&format!("ACL CAT {category}"))?) {
                pairs.extend(names.trim_matches(['[', ']']).split_whitespace().map(|name| (name.to_owned(), category)));
            }
        }
        // A command that needs a subcommand is never run by itself, and edkv refuses the two that wait.
        let is_compared = |name: &String| {
            let has = |is_it: &dyn Fn(&str) -> bool| pairs[0].iter().any(|(ours, _)| is_it(ours));
            has(&|ours| ours == name)
                && !has(&|ours| ours.starts_with(&format!("{name}|")))
                && !name.starts_with("ed.")
                && !name.starts_with("wait")
                && !name.ends_with("|help")
        };
        let wrong = Vec::from_iter(pairs[0].symmetric_difference(&pairs[1]).filter(|(name, _)| is_compared(name)));
        assert!(pairs[0].len() > 500 && wrong.is_empty(), "{wrong:?}");
        Ok(())
    })
}

/// Most requests are made of the numbers 1, 2, 3 and so on, which pass for keys, for counts of keys, and for channels.
#[test]
#[ignore = "cargo xtask compat"]
fn every_command_needs_the_rights_to_its_keys_that_it_does_in_valkey() -> Result<()> {
    /// These return values or any key's name, or empty every key, and Valkey asks no right for that.
    const STRICTER: [&str; 6] = ["xclaim", "xautoclaim", "hgetex", "flushall", "flushdb", "randomkey"];
    const BY_HAND: &str = "xread STREAMS 1 2 0 0, xreadgroup GROUP g c STREAMS 1 2 0 0, xgroup CREATE 1 g 0, \
        xinfo STREAM 1, memory USAGE 1, zunionstore 1 1 2, blmpop 0 2 1 2 LEFT, georadius 1 0 0 1 m STORE 2";
    with_both(|ask, commands| {
        let mut requests = Vec::from_iter(BY_HAND.split(", ").map(String::from));
        for row in commands.as_array().context("no commands")? {
            let Some([name, Reply::Int(arity), ..]) = row.as_array() else { anyhow::bail!("{row:?} is malformed") };
            let numbers = (1..if *arity < 0 { 1 - arity } else { *arity }).map(|number| format!(" {number}"));
            let name = name.as_str().filter(|name| !name.starts_with("ed.") && !STRICTER.contains(name));
            requests.extend(name.map(|name| name.to_owned() + &String::from_iter(numbers)));
        }
        let (mut compared, mut wrong) = (0, Vec::new());
        for keys in ["resetkeys", "%R~*", "%W~*", "%R~1 %W~[^1]", "%W~1 %R~[^1]", "~1 %R~* &1", "~1 %W~* &?"] {
            assert_eq!(ask(&format!("ACL SETUSER u reset +@all {keys}"))?, ["OK", "OK"]);
            for request in &requests {
                let [ours, theirs] = ask(&format!("ACL DRYRUN u {request}"))?;
                if !theirs.starts_with("ERR") && !ours.ends_with("not found") {
                    compared += 1;
                    wrong.extend((ours != theirs).then(|| format!("{request}, with {keys}: {ours}, and not {theirs}")));
                }
            }
        }
        assert!(compared > 1000 && wrong.is_empty(), "{wrong:#?}");
        Ok(())
    })
}
