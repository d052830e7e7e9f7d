//! Lists, sets and streams for a source of any kind, and a view of them that the import's own code has no part in.

use anyhow::{Result, ensure};
use edkv_wire::MAX_VALUE_BYTES;
use edkv_wire::resp::Reply;

use crate::support::Router;

pub(super) const KEYS: [&str; 8] =
    ["list", "long list", "large elements", "set", "large set", "jobs", "drained", "never used"];

/// Sends a command to a server.
type Call<'a> = &'a mut dyn FnMut(&[&[u8]]) -> Result<Reply>;

pub(super) fn key_place(command: &[&[u8]]) -> usize {
    match command[0] {
        b"XGROUP" | b"XINFO" => 2,
        b"XREADGROUP" => command.len() - 2,
        _ => 1,
    }
}

pub(super) fn on_edkv(router: &mut Router, command: &[&[u8]]) -> Result<Reply> {
    let words = command.iter().map(|word| str::from_utf8(word)).collect::<Result<Vec<_>, _>>()?;
    router.call_in_shard_of(words[key_place(command)], &words)
}

/// Makes the [`KEYS`].
pub(super) fn add_lists_sets_and_streams(call: Call) -> Result<()> {
    let mut run = |line: String| {
        let words: Vec<_> = line.split(' ').map(|word| word.replace('_', " ").into_bytes()).collect();
        let reply = call(&Vec::from_iter(words.iter().map(Vec::as_slice)))?;
        ensure!(!matches!(reply, Reply::Error(_)), "{line:.80}: {reply:?}");
        Ok(())
    };
    for hundred in 0..30 {
        let numbers: String = (0..100).map(|number| format!(" {}", 100 * hundred + number)).collect();
        ["LPUSH long_list", "SADD large_set"].iter().try_for_each(|start| run(format!("{start}{numbers}")))?;
    }
    (0..20)
        .try_for_each(|it| run(format!("RPUSH large_elements {it}{}", "x".repeat(it / 17 * (MAX_VALUE_BYTES - 2)))))?;
    (1..=700).try_for_each(|number| run(format!("XADD jobs {number}-1 trip {number} trip again")))?;
    let lines = [
        "RPUSH list a b a  c",
        "PEXPIRE list 9000000",
        "SADD set 1 2 three",
        "XGROUP CREATE jobs billing 0",
        "XGROUP CREATE jobs audit 650-7",
        "XGROUP CREATECONSUMER jobs audit idle",
        "XREADGROUP GROUP billing ann COUNT 400 STREAMS jobs >",
        "XREADGROUP GROUP billing bob COUNT 200 STREAMS jobs >",
        "XACK jobs billing 30-1 31-1",
        "XCLAIM jobs billing cid 0 40-1 IDLE 1000000 RETRYCOUNT 7",
        // These entries stay pending.
        "XTRIM jobs MINID 10",
        "XDEL jobs 50-1 700-1",
        "XADD drained 5-5 a b",
        "XGROUP CREATE drained billing 0",
        "XREADGROUP GROUP billing ann STREAMS drained >",
        "XTRIM drained MAXLEN 0",
        "PEXPIRE drained 9000000",
        "XGROUP CREATE never_used billing $ MKSTREAM",
    ];
    lines.into_iter().map(str::to_owned).try_for_each(run)
}

/// All that a client can see of a list, a set or a stream, except for idle times.
pub(super) fn describe(call: Call, key: &[u8]) -> Result<Vec<Reply>> {
    let mut seen = vec![call(&[b"PEXPIRETIME", key])?];
    let items = |reply: Reply| reply.as_array().expect("it is an array").to_vec();
    match call(&[b"TYPE", key])?.as_str() {
        Some("list") => {
            for place in 0..call(&[b"LLEN", key])?.as_int().unwrap_or(0_usize) {
                seen.push(call(&[b"LINDEX", key, place.to_string().as_bytes()])?);
            }
        }
        Some("set") => {
            seen.extend(items(call(&[b"SMEMBERS", key])?));
            seen.sort_by(|one, other| one.as_bytes().cmp(&other.as_bytes()));
        }
        _ => {
            let info = items(call(&[b"XINFO", b"STREAM", key])?);
            // Redis's own structures, and those of `XADD ... IDMP`, which edkv lacks.
            let is_own = |name: &str| ["radix-", "idmp-", "pids-", "iids-"].iter().any(|it| name.starts_with(it));
            seen.extend(info.chunks(2).filter(|it| !it[0].as_str().is_some_and(is_own)).flatten().cloned());
            seen.push(call(&[b"XRANGE", key, b"-", b"+"])?);
            for group in items(call(&[b"XINFO", b"GROUPS", key])?).into_iter().map(items) {
                let name = group[1].as_bytes().expect("it has a name");
                let consumers = items(call(&[b"XINFO", b"CONSUMERS", key, name])?).into_iter();
                seen.extend(consumers.flat_map(|it| items(it).into_iter().take(4)));
                let pending = items(call(&[b"XPENDING", key, name, b"-", b"+", b"1000"])?).into_iter().map(items);
                seen.extend(pending.flat_map(|row| [0, 1, 3].map(|column| row[column].clone())));
                // The last pair is the lag, which each server estimates in its own way.
                seen.extend(group.iter().take(10).cloned());
            }
        }
    }
    Ok(seen)
}
