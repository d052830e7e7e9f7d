//! A small write can replace a large version of a collection. Whatever applies such entries frees those versions as it goes.

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options};
use edkv_wire::resp::Reply;

use crate::support::{Router, single, start};

const MAX_MEMORY: u64 = 256 << 20;
const ELEMENTS: usize = 50_000;

type Command = Vec<String>;

/// `words`, and then each of so many elements with its `suffix`. They are far apart, and differ for each `round`.
fn on_elements(words: &str, round: usize, count: usize, suffix: &str) -> Command {
    let elements = (round * count..(round + 1) * count).map(|number| number * 7919 % ELEMENTS);
    let line = elements.fold(words.to_owned(), |line, element| format!("{line} driver:{element} {suffix}"));
    line.split_whitespace().map(str::to_owned).collect()
}

fn run_all(cluster: &Cluster, commands: &[Command]) -> Result<()> {
    let mut client = cluster.wait_for_leader(0)?.connect()?;
    for pipeline in commands.chunks(100) {
        pipeline.iter().try_for_each(|command| client.send(command))?;
        for command in pipeline {
            let reply = client.receive()?;
            ensure!(!matches!(reply, Reply::Error(_)), "{}: {reply:?}", command[0]);
        }
    }
    Ok(())
}

/// Fills the key `k` by `fill`, makes the writes of so many `rounds`, and starts the node again.
fn starts_within_max_memory(
    (fill, suffix): (&str, &str),
    rounds: usize,
    writes: impl Fn(usize) -> Vec<Command>,
    length: &str,
) -> Result<()> {
    let cluster = start(Options { max_memory: Some(MAX_MEMORY), shards: 1, ..single() })?;
    let filling = (0..ELEMENTS / 1000).map(|round| on_elements(fill, round, 1000, suffix));
    run_all(&cluster, &Vec::from_iter(filling.chain((0..rounds).flat_map(writes))))?;
    let before = Router::new(&cluster).call(&[length, "k"])?;
    ensure!(matches!(before, Reply::Int(1000..)), "{before:?}");

    let node = cluster.node("a0");
    node.restart()?;
    cluster.wait_ready()?;
    assert_eq!(Router::new(&cluster).call(&[length, "k"])?, before);
    let peak = node.peak_memory()?;
    ensure!(peak <= MAX_MEMORY, "the start took {} MiB", peak >> 20);
    Ok(())
}

#[test]
fn a_start_after_writes_of_five_fields_keeps_within_max_memory() -> Result<()> {
    let write = |round: usize| vec![on_elements("HSET k", round, 5, &round.to_string())];
    starts_within_max_memory(("HSET k", "free"), 15_000, write, "HLEN")
}

#[test]
fn a_start_after_trims_of_a_list_keeps_within_max_memory() -> Result<()> {
    let writes = |round| vec![on_elements("LPUSH k", round, 2, ""), on_elements("LTRIM k 0 -3", 0, 0, "")];
    starts_within_max_memory(("RPUSH k", ""), 40_000, writes, "LLEN")
}

#[test]
fn a_start_after_many_changed_copies_of_a_hash_keeps_within_max_memory() -> Result<()> {
    let writes =
        |round| vec![on_elements("COPY k {k}copy REPLACE", 0, 0, ""), on_elements("HSET {k}copy", round, 200, "busy")];
    starts_within_max_memory(("HSET k", "free"), 600, writes, "HLEN")
}
