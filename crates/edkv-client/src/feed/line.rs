//! A *line*: one connection, on which `ED.FOLLOW` waits for the changes of all the shards that one node leads.
//!
//! A line deals with no trouble. It gives the shard back, with its cursor, and an ordinary call then finds the leader or
//! the error.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::change::{self, Batch};
use super::outlet::Outlet;
use super::{COUNT, Cursor, Source};
use crate::{Client, Connection};

/// How long a node holds an `ED.FOLLOW` when there are no changes. A paused leader goes unnoticed for this long, and a
/// shard waits this long to join a line.
const BLOCK: Duration = Duration::from_millis(100);
/// The pause after a line has failed. If only lines fail, as on a node with no room for a client, the feed polls so often.
const REDIAL_AFTER: Duration = Duration::from_millis(50);
/// A client with no calls never refreshes its map, so a line has that done. It may tell of a recovery.
const REFRESH_EVERY: Duration = Duration::from_secs(60);

/// A feed's lines, by their nodes' addresses. Dropping this ends them.
#[derive(Default)]
pub(super) struct Lines {
    entrances: Mutex<HashMap<String, mpsc::UnboundedSender<Member>>>,
    tasks: Mutex<JoinSet<()>>,
}

/// A shard on a line.
struct Member {
    shard: u32,
    cursor: Cursor,
    give_back: oneshot::Sender<Cursor>,
}

struct Line {
    source: Arc<Source>,
    outlet: Outlet,
    address: String,
    /// With the cluster's id at the time of the dial.
    connection: Option<(Connection, Option<String>)>,
    /// By stream name.
    members: BTreeMap<String, Member>,
    /// Whether the node has the same streams and ids.
    is_in_step: bool,
}

impl Lines {
    /// Has the node at `address` serve `shard` from `cursor` on. Returns the cursor at which that ended.
    pub(super) async fn follow(
        &self,
        (source, outlet): (&Arc<Source>, &Outlet),
        address: String,
        shard: u32,
        cursor: Cursor,
    ) -> Option<Cursor> {
        let open = |address: &String| {
            let ((entrance, joining), address) = (mpsc::unbounded_channel(), address.clone());
            let (source, outlet, members) = (source.clone(), outlet.clone(), BTreeMap::new());
            let line = Line { source, outlet, address, connection: None, members, is_in_step: false };
            self.tasks.lock().spawn(line.run(joining));
            entrance
        };
        let (give_back, given_back) = oneshot::channel();
        _ = self.entrances.lock().entry(address).or_insert_with_key(open).send(Member { shard, cursor, give_back });
        given_back.await.ok()
    }
}

impl Member {
    fn leave(self) {
        _ = self.give_back.send(self.cursor);
    }
}

impl Line {
    async fn run(mut self, mut joining: mpsc::UnboundedReceiver<Member>) {
        let (client, address, mut refreshed_at) = (self.source.client.clone(), self.address.clone(), Instant::now());
        loop {
            // A feed may hear of a split before the map does, so go by the shard that the map has for the stream.
            let Some(shard) = self.members.keys().next().map(|stream| client.shard_of(stream)) else {
                self.connection = None;
                let Some(member) = joining.recv().await else { return };
                self.admit(member);
                continue;
            };
            if refreshed_at.elapsed() >= REFRESH_EVERY {
                refreshed_at = Instant::now();
                client.ask_follower_of(shard, true);
            }
            let reply = tokio::select! {
                biased;
                reply = self.ask(&mut joining) => reply,
                () = give_up(&client, &address, shard) => None,
            };
            if let Some(reply) = reply {
                self.hand_over(reply).await;
            } else {
                self.connection = None;
                std::mem::take(&mut self.members).into_values().for_each(Member::leave);
                sleep(REDIAL_AFTER).await;
            }
        }
    }

    fn admit(&mut self, member: Member) {
        self.members.insert(member.cursor.stream.clone(), member);
        self.is_in_step = false;
    }

    /// Sends one `ED.FOLLOW`. Gives `None` if the connection has failed.
    async fn ask(&mut self, joining: &mut mpsc::UnboundedReceiver<Member>) -> Option<Vec<(String, Option<Batch>)>> {
        let cluster_id = self.source.client.cluster_id();
        // Since the dial, the client may have heard of a recovery that gave the node up.
        if self.connection.as_ref().is_none_or(|(_, id)| *id != cluster_id) {
            self.connection = Some((self.source.client.greeted_connection_to(&self.address).await.ok()?, cluster_id));
            self.is_in_step = false;
        }
        while let Ok(member) = joining.try_recv() {
            self.admit(member);
        }
        let millis = block(&self.source.client).as_millis().max(1).to_string();
        let mut args = Vec::from([b"ED.FOLLOW", &b"COUNT"[..], COUNT, b"BLOCK", millis.as_bytes()].map(<[u8]>::to_vec));
        if !std::mem::replace(&mut self.is_in_step, true) {
            args.extend(self.source.prefixes_after(b"PREFIX").chain([&b"STREAMS"[..]]).map(<[u8]>::to_vec));
            args.extend(self.members.keys().map(|stream| stream.clone().into_bytes()));
            args.extend(self.members.values().map(|member| member.cursor.id.to_string().into_bytes()));
        }
        change::parse_streams(self.connection.as_mut()?.0.call(&args).await.ok()?)
    }

    /// Waits until the caller has taken every event of a reply.
    async fn hand_over(&mut self, reply: Vec<(String, Option<Batch>)>) {
        let mut last_offer = None;
        for (stream, batch) in reply {
            let Some(member) = self.members.get_mut(&stream) else { continue };
            // The node goes on after a `reread`, but this reader needs a snapshot.
            self.is_in_step &= batch.as_ref().is_none_or(|batch| batch.rereads.is_empty());
            let Some(Batch { changes, last, .. }) = batch.filter(|batch| batch.rereads.is_empty()) else {
                self.members.remove(&stream).into_iter().for_each(Member::leave);
                continue;
            };
            member.cursor.id = last;
            let (shard, cursor) = (member.shard, member.cursor.clone());
            match changes.is_empty() {
                true => self.outlet.skip(shard, cursor),
                false => last_offer = Some(self.outlet.offer_changes(shard, changes, cursor)),
            }
        }
        if let Some(taken) = last_offer {
            taken.await;
        }
    }
}

fn block(client: &Client) -> Duration {
    BLOCK.min(client.options().reply_timeout / 2)
}

/// Ends once a reply that is asked for now is too late, or is late and the node at `address` no longer leads `shard`.
async fn give_up(client: &Client, address: &str, shard: u32) {
    sleep(block(client)).await;
    let deposed = async {
        loop {
            sleep(client.options().suspect_after.max(Duration::from_millis(1))).await;
            if client.leader_address(shard).as_deref() != Some(address) {
                return;
            }
            client.ask_follower_of(shard, false);
        }
    };
    _ = timeout(client.options().reply_timeout, deposed).await;
}
