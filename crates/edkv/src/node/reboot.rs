//! `edkv node prepare-reboot`: has a node's shards write off any absent replica, so that they serve again after the reboot.

use std::time::Duration;

use edkv_client::{Client, Error};
use edkv_wire::resp::Reply;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::remote::{Exit, Failure, Report, line};

const ASK_EVERY: Duration = Duration::from_millis(100);

pub(super) async fn prepare(client: &Client, id: &str, patience: Duration) -> Result<Report, Failure> {
    let Some(node) = client.nodes().into_iter().find(|node| node.id == id) else {
        return Err(Failure::bad_input(&format!("there is no node {id:?}")));
    };
    let mut obstacle = format!("{id} does not answer");
    let ask = async || client.connection_to(&node.address).await?.call(&["ED.PREPAREREBOOT"]).await;
    let asking = async {
        loop {
            match ask().await {
                Ok(Reply::Array(unready)) if unready.is_empty() => return Ok(()),
                Ok(Reply::Array(unready)) => {
                    obstacle = format!("{} of the groups on {id} are not ready", unready.len())
                }
                Ok(Reply::Error(error)) if !error.is_refusal() => return Err(Error::Rejected(error)),
                _ => {}
            }
            sleep(ASK_EVERY).await;
        }
    };
    let Ok(outcome) = timeout(patience, asking).await else {
        let advice = "Each shard must be serving, the cluster must be at version 4, and write_off_after must not be off. \
                      After a reboot now, a shard may wait for its absent node.";
        return Err(Failure::new(Exit::Unavailable, &obstacle, advice));
    };
    outcome?;
    let text = line(format!("The machine of {id} may reboot now. Its shards will serve when it is back."));
    Ok(Report { exit: Exit::Done, text, advice: String::new(), json: json!({ "node": id }) })
}
