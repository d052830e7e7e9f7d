//! `edkv node confirm-clocks`: tells every node that its wall clock is right, although it has jumped forward.

use std::time::Duration;

use edkv_client::{Client, Error};
use edkv_wire::resp::Reply;
use futures_util::future::join_all;
use serde_json::json;
use tokio::time::timeout;

use crate::remote::{Exit, Failure, Report, line};

pub(super) async fn confirm(client: &Client, patience: Duration) -> Result<Report, Failure> {
    let nodes = client.nodes();
    let ask = async |address: &str| client.connection_to(address).await?.call(&["ED.CONFIRMCLOCK"]).await;
    let replies = join_all(nodes.iter().map(|node| timeout(patience, ask(&node.address)))).await;
    let mut silent = Vec::new();
    for (node, reply) in nodes.iter().zip(replies) {
        match reply {
            Ok(Ok(Reply::Simple(_))) => {}
            Ok(Ok(Reply::Error(error))) if !error.is_refusal() => return Err(Error::Rejected(error).into()),
            _ => silent.push(node.id.as_str()),
        }
    }
    if !silent.is_empty() {
        let message = format!("every node has confirmed its clock, except {}", silent.join(", "));
        return Err(Failure::new(Exit::Unavailable, &message, "Run the command again once every node answers."));
    }
    let text = line("Every node has confirmed its wall clock.");
    Ok(Report { exit: Exit::Done, text, advice: String::new(), json: json!({ "confirmed": nodes.len() }) })
}
