//! Commands that connect just before their cluster is deposed.

use std::io::{Read, Write, copy};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, wait_until};
use edkv_wire::resp::{RequestParser, encode_request};

use super::{Regions, expect, promote};
use crate::backups::backup_and_inspect::edkv;
use crate::support::single;

/// Starts a seed that is the lone node of `cluster` in all but its ids. Returns the flag that names it.
fn seed_with(cluster: &Cluster, first_id: &str, id_for_clients: &str) -> Result<String> {
    let node = cluster.node("a0").addresses().client;
    let listener = TcpListener::bind((node.ip(), 0))?;
    let flag = format!("--addr={}", listener.local_addr()?);
    let ids = [first_id, id_for_clients].map(str::to_owned);
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let ids = ids.clone();
            thread::spawn(move || relay(client, node, &ids));
        }
    });
    Ok(flag)
}

/// The node itself says the ids, so that the replies stay in order.
fn relay(mut client: TcpStream, node: SocketAddr, [first_id, id_for_clients]: &[String; 2]) -> Result<()> {
    let (mut server, mut parser, mut input) = (TcpStream::connect(node)?, RequestParser::default(), Vec::new());
    let (mut replies, mut back) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || (copy(&mut replies, &mut back), back.shutdown(Shutdown::Both)));
    loop {
        let Some(request) = parser.parse(&input)? else {
            let mut buffer = [0; 1024];
            match client.read(&mut buffer)? {
                0 => return Ok(server.shutdown(Shutdown::Both)?),
                length => input.extend(&buffer[..length]),
            }
            continue;
        };
        let mut passed = Vec::new();
        match request.args.get(0) {
            Some(b"ED.ID") => encode_request(&mut passed, &["ECHO", first_id]),
            Some(b"ED.IDS") => encode_request(&mut passed, &["EVAL_RO", "return ARGV", "0", id_for_clients]),
            _ => passed.extend(request.wire),
        }
        server.write_all(&passed)?;
        let length = request.wire.len();
        input.drain(..length);
    }
}

fn id_for_clients(cluster: &Cluster) -> Result<String> {
    cluster.node("a0").status()?.id_for_clients.context("it shows no id")
}

/// Promotes `standby` by force. Returns the id that `primary` has then stopped showing.
fn depose(primary: &Cluster, standby: &Cluster) -> Result<String> {
    super::catch_up(primary, standby)?;
    let old = id_for_clients(primary)?;
    promote(standby)?;
    wait_until("the old primary to be deposed", || Ok(id_for_clients(primary)? != old))?;
    Ok(old)
}

#[test]
fn a_command_outlasts_the_deposing_of_its_cluster_and_uses_no_other() -> Result<()> {
    let Regions { east, west, .. } = &Regions::start(single())?;
    let old = &depose(east, west)?;
    let overtaken = &seed_with(east, old, old)?;
    expect(east, &["promote", overtaken], 1, "--force")?;

    let unknown = "0123456789abcdef";
    let refuses = |flags: &[&str]| {
        let printed = edkv(east, &[&["promote", "--force", "--timeout=3s"], flags].concat(), "", 1)?;
        ensure!(printed.contains("no node answers"), "{flags:?}: {printed}");
        Ok(())
    };
    let (of_a_recovery, of_another_cluster) = (&seed_with(east, old, unknown)?, &seed_with(east, unknown, old)?);
    let cases: [&[&str]; 3] = [&[of_a_recovery], &[of_another_cluster], &[overtaken, "--cluster-id", old]];
    thread::scope(|scope| {
        cases.map(|flags| scope.spawn(move || refuses(flags))).into_iter().try_for_each(|it| it.join().unwrap())
    })?;

    // The second primary's id is that of a reign, and none of its own.
    expect(east, &["follow", &super::seeds(west), "--discard", overtaken], 0, "is a standby of west")?;
    let reign = &depose(west, east)?;
    let overtaken = &seed_with(west, &west.current_placement()?.first_id().to_string(), reign)?;
    expect(west, &["promote", overtaken], 1, "--force")?;
    expect(west, &["detach", overtaken], 0, "has no standby").map(drop)
}
