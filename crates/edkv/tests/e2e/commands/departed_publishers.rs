//! The messages of a client that leaves while its transaction waits to be durable.

use anyhow::Result;
use edkv_lab::Options;
use edkv_wire::resp::Reply;

use crate::backups::backup_and_inspect::edkv;
use crate::support::{bulk, losing, start, wait_until};

#[test]
fn a_durable_transaction_publishes_although_its_client_has_left() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    edkv(&cluster, &["config", "set", "durable_keys", "trip:*"], "", 0)?;
    let (a0, followers) = (cluster.node("a0"), [cluster.node("b0"), cluster.node("c0")]);
    let (mut subscriber, mut other, mut publisher) = (a0.connect()?, a0.connect()?, a0.connect()?.reset_on_drop()?);
    subscriber.call(&["SUBSCRIBE", "paid"])?;
    followers.iter().for_each(|node| node.pause());
    publisher.send_raw(b"MULTI\r\nSET trip:7 paid\r\nPUBLISH paid 7\r\nEXEC\r\n")?;
    wait_until("the transaction to wait", || {
        Ok(other.call(&["INFO", "clients"])?.as_str().is_some_and(|it| it.contains("blocked_clients:1")))
    })?;
    drop(publisher);
    other.call(&["PING"])?;
    followers.iter().for_each(|node| node.resume());
    assert_eq!(subscriber.receive()?, Reply::Array(["message", "paid", "7"].map(bulk).into()));
    cluster.wait_until_no_client_waits()
}
