//! Crowds of clients that connect, or ask for the leaders, all at once.

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Connection, Options, Threads};
use edkv_wire::resp::Reply;
use edkv_wire::{ShardInfo, key_for_shard};

use crate::support::{led_by_a0, ok, single, start, unhurried, wait_until};

/// Too many to list without a permit.
const SHARDS: u32 = 300;

fn crowd(cluster: &Cluster, node: &str, size: usize) -> Result<Vec<Connection>> {
    let mut crowd = (0..size).map(|_| cluster.node(node).connect()).collect::<Result<Vec<_>>>()?;
    crowd.iter_mut().try_for_each(|member| member.call(&["PING"]).map(drop))?;
    Ok(crowd)
}

#[test]
fn a_put_overtakes_a_crowd_that_asks_for_the_slots() -> Result<()> {
    const CROWD: usize = 200;
    let cluster = start(Options { shards: SHARDS, threads: Threads::Each(1), ..unhurried(single()) })?;
    let (node, mut crowd) = (cluster.node("a0"), crowd(&cluster, "a0", CROWD)?);
    let mut client = node.connect()?;
    let slots = client.call(&["CLUSTER", "SLOTS"])?;
    assert_eq!(slots.as_array().map(<[_]>::len), Some(SHARDS as usize));

    // When the node resumes, the whole crowd is waiting, with the put behind it.
    node.pause();
    crowd.iter_mut().try_for_each(|member| member.send_raw(b"CLUSTER SLOTS\r\nINCR answered\r\n"))?;
    client.send(&["INCRBY", "answered", "0"])?;
    node.resume();
    let ran_first: usize = client.receive()?.as_int().context("the put was refused")?;
    assert!(ran_first < CROWD / 2, "the put waited for {ran_first} lists");
    for member in &mut crowd {
        assert_eq!(member.receive()?, slots);
    }
    Ok(())
}

#[test]
fn a_node_that_has_taken_a_put_names_itself_in_every_later_list() -> Result<()> {
    let cluster = start(Options { shards: SHARDS, ..unhurried(led_by_a0()) })?;
    let (ids, key) = (["b0", "c0"], key_for_shard(0, SHARDS).to_string());
    let mut clients = [cluster.node(ids[0]).connect()?, cluster.node(ids[1]).connect()?];
    let lists: [&[&str]; 4] = [&["ED.SHARDS"], &["CLUSTER", "SLOTS"], &["CLUSTER", "SHARDS"], &["CLUSTER", "NODES"]];
    let ask = |client: &mut Connection| lists.iter().map(|list| client.call(list)).collect::<Result<Vec<_>>>();
    let before = [ask(&mut clients[0])?, ask(&mut clients[1])?];

    cluster.node("a0").kill();
    let mut heir = 0;
    wait_until("a new leader", || {
        heir = 1 - heir;
        // A connection that has been refused a write is not served by repeating it.
        Ok(cluster.node(ids[heir]).connect()?.call(&["SET", &key, "v"])? == ok())
    })?;
    let after = ask(&mut clients[heir])?;
    assert!(after.iter().zip(&before[heir]).all(|(after, before)| after != before));
    let item = |reply: &Reply, place: usize| Some(reply.as_array()?.get(place)?.clone());
    let leader = item(&after[0], 0).and_then(|row| ShardInfo::parse(&row)?.leader);
    assert_eq!(leader.as_deref(), Some(ids[heir]));
    let port = [0, 2, 1].into_iter().try_fold(after[1].clone(), |reply, place| item(&reply, place));
    assert_eq!(port, Some(Reply::Int(cluster.node(ids[heir]).addresses().client.port().into())));
    Ok(())
}
