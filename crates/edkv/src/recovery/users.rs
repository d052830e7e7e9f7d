//! The operator's decisions about users: approving the list with which a recovery goes on, and acknowledging the lists
//! that returning nodes have saved.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_acl::Users;
use edkv_client::{Client, Error};
use edkv_wire::resp::Reply;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::remote::{Exit, Failure, Report};

/// The pause before a node is asked again whether an acknowledgement is on its disk.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Reads the file of `--users`.
pub(super) fn load(path: &Path) -> Result<Users> {
    let read = || {
        let text = std::fs::read_to_string(path)?;
        let users = Users::from_listing(&text, edkv_server::catalog())?;
        if users.iter().next().is_none() {
            bail!("it lists no user. To go on with only the built-in users, give the line `user admin on ~* &* +@all`");
        }
        Ok(users)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// What the operator is told before a refounding goes on with `users`.
pub(super) fn warning(users: &Users) -> String {
    format!(
        "The cluster will go on with these users, and with the passwords in the nodes' files:\n\n{}\n\
         A CHANGE THAT ONLY THE LOST NODES KNEW OF IS UNDONE, EVEN A REVOCATION, and does not come back when they return.\n\
         Check this list against your records of `ACL LIST`: every user, password, right and `durable` flag.\n",
        or_none(&users.listing())
    )
}

fn or_none(listing: &str) -> &str {
    if listing.is_empty() { "# No user is stored.\n" } else { listing }
}

/// `edkv node returned-users`: shows the lists that the node `id` has saved, and ends their alert if `acknowledges`.
pub(crate) async fn review(client: &Client, id: &str, acknowledges: bool, limit: Duration) -> Result<Report, Failure> {
    let node = client.nodes().into_iter().find(|node| node.id == id);
    let node = node.ok_or_else(|| Failure::bad_input(&format!("there is no node {id:?}")))?;
    let silent = |why: &dyn std::fmt::Display| {
        Failure::new(Exit::Unavailable, &format!("{id} did not finish: {why}"), "Run the command again.")
    };
    let ask = async |words: &[&str]| -> Result<BTreeMap<String, String>, Failure> {
        let reply = async { client.connection_to(&node.address).await?.call(words).await };
        match reply.await.map_err(|why| silent(&why))? {
            Reply::Error(error) => Err(Error::Rejected(error).into()),
            reply => serde_json::from_str(reply.as_str().unwrap_or_default()).map_err(|why| silent(&why)),
        }
    };
    let reviewing = async {
        let lists = ask(&["ED.RETURNEDUSERS"]).await?;
        for name in lists.keys().filter(|_| acknowledges) {
            while ask(&["ED.RETURNEDUSERS", name]).await?.contains_key(name) {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok::<_, Failure>(lists)
    };
    let lists = timeout(limit, reviewing).await.map_err(|why| silent(&why))??;
    let advice = match (lists.is_empty(), acknowledges) {
        (true, _) => format!("{id} has no list of users that awaits an acknowledgement."),
        (false, true) => format!("Acknowledged. {id} keeps the files in its data directory."),
        (false, false) => {
            "Compare these users with `ACL LIST`, and make again each change that the cluster lacks. Then run \
            this command with --acknowledge."
                .to_owned()
        }
    };
    let text: String = lists.iter().map(|(name, listing)| format!("# {name}\n{}", or_none(listing))).collect();
    let json = json!({ "lists": lists, "acknowledged": acknowledges });
    Ok(Report { exit: Exit::Done, text: text.into(), advice, json })
}
