//! Asks a node for its placement, without becoming its peer. The dialler writes `*` for any field that it does not
//! know, and gets an answer only if the placement names it.
//!
//! ```text
//! dialler:  edkv-peer +<versions> <cluster> <from> *
//!           <cluster id>
//! listener: welcome <its id and its placement>            or            refused: <why>
//! ```
//!
//! With the word `leaders` after the cluster id, the answer is the leaders that the listener knows, for the shards that
//! it [vouches](crate::state::Vouchers) for.
//!
//! Anybody with a certificate may answer at an address. So an answer counts under the id of that certificate, and
//! [`edkv_core::bootstrap`] decides whose answers to believe.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use ed_raft::NodeId;
use edkv_cluster::{ClusterId, Placement};
use edkv_core::bootstrap::{Answer, ENOUGH_ANSWERS, is_in_touch, later_placement};
use edkv_core::rebalance::LeaderInfo;
use edkv_core::recovery::{follow_refounding, take_returned_keys};
use edkv_secure::names::resolve;
use edkv_secure::{PeerTls, Stream};
use edkv_wire::{Unsupported, Versions};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::charters::ask_for_charter;
use super::handshake::note_call;
use super::line_check::LineCheck;
use super::lines::refusal;
use super::preamble::{ANY, Answered, HANDSHAKE_TIMEOUT, call, check_not_left_behind, check_versions};
use crate::clock;
use crate::state::{Cluster, LocalHost};

/// Part of the refusal that a node of another cluster gets.
pub(super) const OF_OTHER_CLUSTER: &str = "is of the cluster with id";
const FOR_LEADERS: &str = " leaders";
/// How long the members' answers are cached, so that refused callers cannot cause a stream of queries.
const ANSWERS_LAST: Duration = Duration::from_secs(1);

/// The querying node, and what it knows of its cluster.
pub(crate) struct PlacementQuery<'a> {
    pub(crate) node: &'a str,
    pub(crate) cluster: Option<&'a str>,
    pub(crate) id: Option<ClusterId>,
    pub(crate) tls: Option<&'a PeerTls>,
}

/// What some nodes replied to a query.
#[derive(Default)]
pub(crate) struct Replies {
    pub(crate) answers: Vec<Answer>,
    pub(crate) refusals: Vec<String>,
    /// Set if a node's cluster lists the querying node, and is at a version that this build lacks.
    pub(crate) unsupported: Option<Unsupported>,
}

impl PlacementQuery<'_> {
    /// Queries a few random members of `placement`, on behalf of the member `node`. They may all have moved, so a few of
    /// the addresses that the operator has `given` are tried too.
    pub(crate) async fn ask_members(
        placement: &Placement,
        given: &[String],
        node: &str,
        tls: Option<&PeerTls>,
    ) -> Vec<Answer> {
        let query = PlacementQuery { node, cluster: Some(&placement.name), id: Some(placement.first_id()), tls };
        let saved = BTreeSet::from_iter(placement.nodes.iter().filter(|other| other.id != node).map(|it| &it.peer));
        let given = Vec::from_iter(given.iter().filter(|address| !saved.contains(address)));
        let replies =
            tokio::join!(query.ask_some(saved, 2 * ENOUGH_ANSWERS), query.ask_some(given, 2 * ENOUGH_ANSWERS));
        replies.0.answers.into_iter().chain(replies.1.answers).filter(|answer| answer.node != node).collect()
    }

    /// Queries at most `most` of `addresses`, chosen at random, in parallel.
    pub(crate) async fn ask_some(&self, addresses: impl IntoIterator<Item = &String>, most: usize) -> Replies {
        let mut asking = JoinSet::new();
        for address in fastrand::Rng::with_seed(clock::entropy()).choose_multiple(addresses, most) {
            let (address, tls) = (address.clone(), self.tls.cloned());
            let (cluster, node) = (self.cluster.unwrap_or(ANY).to_owned(), self.node.to_owned());
            let details = self.id.map_or(ANY.to_owned(), |id| id.to_string());
            asking.spawn(async move {
                // Some queries are made only once, so the first lookup of the name must not count against their time.
                drop(resolve(&address).await);
                let request = query_one(&address, tls.as_ref(), [&cluster, &node, ANY], &details);
                (timeout(HANDSHAKE_TIMEOUT, request).await, address.clone())
            });
        }
        let mut replies = Replies::default();
        for (outcome, address) in asking.join_all().await {
            match outcome {
                Ok(Ok(Ok(answer))) => replies.answers.push(answer),
                Ok(Ok(Err(why))) => replies.unsupported = Some(why),
                Ok(Err(why)) if why.kind() == io::ErrorKind::PermissionDenied => {
                    replies.refusals.push(format!("at the peer address {address}, {why}"));
                }
                Ok(Err(_)) | Err(_) => {}
            }
        }
        replies
    }
}

async fn query_one(
    address: &str,
    tls: Option<&PeerTls>,
    names: [&str; 3],
    details: &str,
) -> io::Result<Result<Answer, Unsupported>> {
    let Answered { certified, answer: line, .. } = call(address, tls, Versions::of_build(), names, details).await?;
    if let Err(why) = check_not_left_behind(&line) {
        return Ok(Err(why));
    }
    let answer: Answer = serde_json::from_str(welcome(&line)?)?;
    if let Some(certified) = certified.filter(|certified| *certified != answer.node) {
        return Err(refusal(format!("it has the certificate of {certified:?}, and answered for another node")));
    }
    if answer.placement.is_valid() { Ok(Ok(answer)) } else { Err(refusal("its placement is malformed".to_owned())) }
}

/// Learns the leaders that `member` knows, or that its port is closed, for a node that does not gossip yet.
pub(crate) async fn ask_for_leaders(cluster: &Cluster, member: &edkv_cluster::Node) {
    let leaders = leaders_known_to(cluster, member).await.unwrap_or_default();
    let shards = leaders.iter().map(|it| it.shard).filter(|&shard| cluster.holds(shard));
    cluster.vouchers.note(NodeId(member.number), shards.collect());
    leaders.into_iter().for_each(|leader| cluster.leaders.learn(leader));
}

async fn leaders_known_to(cluster: &Cluster, member: &edkv_cluster::Node) -> io::Result<Vec<LeaderInfo>> {
    let details = format!("{}{FOR_LEADERS}", cluster.placement().cluster_id);
    let (tls, names) = (cluster.peer_tls.as_ref(), [&*cluster.name, &cluster.me.id, ANY]);
    let asking = call(&member.peer, tls, cluster.versions(), names, &details);
    let outcome = timeout(HANDSHAKE_TIMEOUT, asking).await.unwrap_or_else(|late| Err(late.into()));
    note_call(cluster, NodeId(member.number), &outcome);
    let Answered { certified, answer: line, .. } = outcome?;
    if certified.is_some_and(|certified| certified != member.id) {
        return Err(refusal("it has another node's certificate".to_owned()));
    }
    Ok(serde_json::from_str(welcome(&line)?)?)
}

fn welcome(line: &str) -> io::Result<&str> {
    line.strip_prefix("welcome ").ok_or_else(|| refusal(format!("it answered {line:?}")))
}

pub(super) async fn answer_query(
    host: LocalHost,
    stream: &mut Stream,
    lines: LineCheck,
    from: &str,
    versions: Versions,
    details: &str,
) -> io::Result<()> {
    let (cluster, placement) = (host.cluster, host.cluster.placement());
    if let Some(id) = details.parse().ok().filter(|id| !placement.ids.contains(id)) {
        return lines.refuse(stream, refuse_foreign(cluster, from, id)).await;
    }
    if placement.node_named(from).is_none() && !placement.has_removed(from) {
        return lines
            .refuse(stream, format!("this cluster has no node {from:?}; waiting for `edkv node add {from}`"))
            .await;
    }
    check_versions(cluster, stream, lines, versions).await?;
    if let Some(id) = details.strip_suffix(FOR_LEADERS) {
        let mut leaders =
            if id.parse().ok() == Some(placement.cluster_id) { cluster.leaders.since(&mut 0) } else { Vec::new() };
        let now = clock::now().time;
        let guess = |shard| host.replicas.with_shard(shard, |it| it.replica().status().guess(now)).flatten();
        leaders.retain(|it| it.leader != cluster.id() || guess(it.shard).is_none());
        return lines.send(stream, &format!("welcome {}", serde_json::to_string(&leaders)?)).await;
    }
    let asker_disks = cluster.witnesses.disks_of(&placement, from);
    let (node, peer) = (cluster.me.id.clone(), cluster.me.peer.clone());
    let answer = Answer { node, placement: Placement::clone(&placement), peer, asker_disks };
    lines.send(stream, &format!("welcome {}", serde_json::to_string(&answer)?)).await
}

/// Remembers a caller of another cluster, and returns the reason to give it.
pub(super) fn refuse_foreign(cluster: &Cluster, caller: &str, id: ClusterId) -> String {
    cluster.foreign_callers.note(caller, id);
    cluster.met_other_cluster.notify_one();
    format!("{caller:?} {OF_OTHER_CLUSTER} {id}, and {:?} of {}", cluster.me.id, cluster.placement().cluster_id)
}

/// Whenever the node meets one of another cluster, asks its members whether a recovery has refounded theirs.
pub(crate) async fn follow_refoundings(host: LocalHost) {
    let Cluster { me, given_peers, peer_tls, met_other_cluster, .. } = host.cluster;
    loop {
        met_other_cluster.notified().await;
        let own = host.cluster.placement();
        let answers = PlacementQuery::ask_members(&own, given_peers, &me.id, peer_tls.as_ref()).await;
        follow_refounding(&host, host.cluster.witnesses.disk(), given_peers, &answers);
        let later = answers.into_iter().filter(|it| it.placement.established_at() > own.established_at());
        let foreign = BTreeSet::from_iter(later.map(|it| it.node).chain(host.cluster.foreign_callers.recent()));
        let members = foreign.iter().filter_map(|id| own.node_named(id));
        // These end by themselves, and a silent member must not delay the next query.
        members.for_each(|member| drop(tokio::spawn(meet_outsider(host, member.clone()))));
        tokio::time::sleep(ANSWERS_LAST).await;
    }
}

/// Asks a member of another cluster for its charter, and for the durable keys that it knows.
async fn meet_outsider(host: LocalHost, member: edkv_cluster::Node) {
    ask_for_charter(host.cluster, ed_raft::NodeId(member.number)).await;
    let Cluster { me, name, peer_tls, .. } = host.cluster;
    // The outsider may know no later id.
    let id = Some(host.cluster.placement().first_id());
    let query = PlacementQuery { node: &me.id, cluster: Some(name), id, tls: peer_tls.as_ref() };
    take_returned_keys(&host, &query.ask_some([&member.peer], 1).await.answers);
}

/// The queries that this node makes when an unknown node dials it.
#[derive(Default)]
pub(super) struct MemberQueries {
    /// When the members were last queried, and whether enough answered.
    asked: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl MemberQueries {
    /// Learns the latest placement that the members have. Returns whether [enough members answered](is_in_touch).
    pub(super) async fn ask_members(&self, cluster: &Cluster) -> bool {
        let mut asked = self.asked.lock().await;
        if let Some((_, is_enough)) = asked.filter(|(at, _)| at.elapsed() < ANSWERS_LAST) {
            return is_enough;
        }
        let (placement, tls) = (cluster.placement(), cluster.peer_tls.as_ref());
        let answers = PlacementQuery::ask_members(&placement, &cluster.given_peers, &cluster.me.id, tls).await;
        // A lone node is its own majority, but its disk may be from before the other nodes were added.
        let is_enough = !answers.is_empty() && is_in_touch(&placement, &cluster.me.id, &answers);
        later_placement(&cluster.placement(), &answers).into_iter().for_each(|later| cluster.learn(later.clone()));
        asked.insert((Instant::now(), is_enough)).1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use edkv_secure::names::pretend_lookups_hang;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::PlacementQuery;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// No name server knows the name, so only a dial that goes through `resolve` arrives.
    #[tokio::test]
    async fn a_peer_is_dialled_at_its_last_good_address_while_a_lookup_hangs() {
        let (peer, address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), "no such name:1".to_owned());
        pretend_lookups_hang(&address, peer.local_addr().unwrap());
        let dialling = async {
            loop {
                PlacementQuery { node: "a0", cluster: None, id: None, tls: None }.ask_some([&address], 1).await;
            }
        };
        tokio::select! {
            call = timeout(PATIENCE, peer.accept()) => drop(call.expect("the peer was never dialled").unwrap()),
            () = dialling => {}
        }
    }
}
