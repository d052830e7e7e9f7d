//! The handshake between nodes, in which the listener checks that the dialler is a member. The handshake is text, and
//! any TLS starts after its first line: see [`preamble`](super::preamble).
//!
//! ```text
//! dialler:  edkv-peer +<versions> <cluster> <from> <to>
//!           <cluster id> <worker> <the dialler's number> <revision>
//! listener: welcome <version of its placement> <its clock> <testimony>        or        refused: <why>
//! dialler:  <its clock>
//! ```
//!
//! The [testimony](edkv_core::witnesses) and the [clocks](edkv_core::lost_time) are in JSON. A node that either accuses
//! sends nothing more. The last two lines have [checksums](super::line_check). A watchdog gets only [`NOTICE_WELCOME`].
//!
//! An unknown dialler may have been added while the listener was down, so the listener first
//! [queries](super::placement_query) the members that it knows. It never takes the dialler's own word, since anybody
//! with a certificate could then write a placement. If none of those members is left, the dialler
//! [introduces itself](super::introduction).

use std::io;
use std::io::ErrorKind::{ConnectionRefused, ConnectionReset, UnexpectedEof};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::{ClusterId, Node};
use edkv_core::bootstrap::{Admission, admit};
use edkv_core::lost_time::{FIRST_COMPARISON, WATCH_EVERY, compare_every};
use edkv_core::witnesses::Witnesses;
use edkv_log::Sighting;
use edkv_secure::Stream;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::charters::{heed_charter, show_charter};
use super::introduction::{hear_introduction, introduce_to};
use super::line_check::LineCheck;
use super::lines::{read_line, refusal};
use super::placement_query::{MemberQueries, OF_OTHER_CLUSTER, answer_query, refuse_foreign};
use super::preamble::{Answered, HANDSHAKE_TIMEOUT, Preamble, accept, call, check_not_left_behind, check_versions};
use crate::clock;
use crate::state::{Cluster, LocalHost};

/// A node that gets this refusal shuts down, if the version that follows is later than its own.
const REMOVED: &str = "the caller has been removed from the cluster, by placement ";
/// The answer to a member whose first line promises no checksums. No build takes it for a welcome, so only a watchdog's frames
/// follow. The words are for the log of a node that is too old.
const NOTICE_WELCOME: &str = "welcome only to a death notice; a node older than 0.1.0 must be upgraded to 0.1.0 first";
/// The end of the refusal of a caller that the placement does not list.
const UNKNOWN: &str = "this cluster has no such node";
/// A refusal's testimony stands between these.
const TESTIMONY: [&str; 2] = [" (it has seen ", ")"];
/// Names the [layout](edkv_wire::Version::LAYOUT) of frames. A build of an earlier layout can run the same cluster versions
/// as this one, so the versions alone would not keep the two apart.
const REVISION: &str = "r3";
/// The first and the longest pause between attempts to dial. The pause doubles each time.
const REDIAL: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(160));

/// The control thread gives this in a handshake, where a worker gives its number.
pub(crate) const CONTROL_THREAD: usize = 255;
/// Likewise, for a connection that takes [backup points](super::backup_points).
pub(super) const BACKUP_POINTS: usize = 254;
/// Likewise, for a connection that carries [published messages](super::push).
pub(super) const MESSAGES: usize = 250;
/// Likewise, for a [change of the users](super::users).
pub(super) const USERS: usize = 251;
/// Likewise, for [a client's commands](super::forwarding).
pub(super) const FORWARDING: usize = 249;
/// Likewise, for [the question of an earlier release](super::old_imports).
pub(super) const IMPORTS: usize = 248;
/// Likewise, for [a request to a keeper of the archive](super::archive).
pub(super) const ARCHIVE: usize = 245;
/// These are sent as words, so that an earlier build refuses them.
const WORDS: [(usize, &str); 3] = [(ARCHIVE, "archive"), (FORWARDING, "forwarding"), (IMPORTS, "imports")];

/// The dialler of an accepted connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) node: NodeId,
    /// The dialling worker's number, or [`CONTROL_THREAD`]. The listener's matching thread reads the connection, so a
    /// message needs no handoff between threads.
    pub(crate) worker: usize,
}

/// Dials until `to` completes a handshake, and calls `failed` after each failure. Returns the connection, and the
/// version of the peer's placement.
pub(super) async fn dial(cluster: &Cluster, to: NodeId, worker: usize, mut failed: impl FnMut()) -> (Stream, u64) {
    let (mut pause, mut last_refusal) = (REDIAL.0, String::new());
    loop {
        let outcome =
            timeout(HANDSHAKE_TIMEOUT, dial_once(cluster, to, worker)).await.unwrap_or_else(|late| Err(late.into()));
        note_call(cluster, to, &outcome);
        match outcome {
            Ok(connected) => return connected,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && error.to_string() != last_refusal => {
                last_refusal = error.to_string();
                let peer = cluster.placement().node(to.0).map(|peer| format!("{} ({})", peer.id, peer.peer));
                tracing::error!("cannot use the peer address of {}: {last_refusal}", peer.unwrap_or_default());
            }
            Err(error) => tracing::debug!("cannot reach node {to}: {error}"),
        }
        failed();
        sleep(pause).await;
        failed();
        pause = (pause * 2).min(REDIAL.1);
    }
}

/// Notes whether the `outcome` of a call to `peer` shows that its process has ended.
pub(super) fn note_call<T>(cluster: &Cluster, peer: NodeId, outcome: &io::Result<T>) {
    match outcome.as_ref().map_err(io::Error::kind) {
        Err(ConnectionRefused | ConnectionReset | UnexpectedEof) => cluster.closed_peers.lock().insert(peer),
        _ => cluster.closed_peers.lock().remove(&peer),
    };
}

/// Dials `to` at its address in the placement, and in parallel at its address in the cluster file if that differs.
pub(super) async fn dial_once(cluster: &Cluster, to: NodeId, worker: usize) -> io::Result<(Stream, u64)> {
    let placement = cluster.placement();
    let peer = placement.node(to.0).ok_or(io::ErrorKind::NotFound)?;
    let by_placement = dial_address(cluster, &peer.peer, peer, worker);
    let Some(listed) = cluster.listed_peers.get(&peer.id).filter(|&listed| *listed != peer.peer) else {
        return by_placement.await;
    };
    // `try_join!` returns at the first `Err`. Swap `Ok` and `Err`, so that it returns at the first success.
    let end_on_success = |outcome: io::Result<_>| outcome.map_or_else(Ok, Err);
    let by_file = async { end_on_success(dial_address(cluster, listed, peer, worker).await) };
    match tokio::try_join!(async { end_on_success(by_placement.await) }, by_file) {
        Ok((error, _)) => Err(error),
        Err(connected) => Ok(connected),
    }
}

/// Whether `to` answers that it has not heard of this node. Before it says so, it spends a handshake's time on its queries.
pub(super) async fn is_unknown_to(cluster: &Cluster, to: NodeId) -> bool {
    // A connection for the users replaces no other, and its listener only waits for a request.
    let outcome = timeout(2 * HANDSHAKE_TIMEOUT, dial_once(cluster, to, USERS)).await;
    matches!(outcome, Ok(Err(error)) if error.to_string().contains(UNKNOWN))
}

async fn dial_address(cluster: &Cluster, address: &str, peer: &Node, worker: usize) -> io::Result<(Stream, u64)> {
    let to = &*peer.id;
    let (tls, names) = (cluster.peer_tls.as_ref(), [&*cluster.name, &cluster.me.id, to]);
    let began = clock::unslewed_boot_time();
    let Answered { mut stream, answer, lines, .. } =
        call(address, tls, cluster.versions(), names, &details(cluster, worker)).await?;
    if let Err(why) = check_not_left_behind(&answer) {
        cluster.stop_for(format!("cannot follow the cluster, according to {to}: {why}"));
    }
    let removed_by = answer.strip_prefix("refused: ").and_then(|why| why.strip_prefix(REMOVED)?.parse().ok());
    if removed_by > Some(cluster.placement().version) {
        cluster.removed.notify_one();
    }
    if answer.contains(OF_OTHER_CLUSTER) {
        heed_charter(cluster, to, &answer);
        cluster.met_other_cluster.notify_one();
        if let Some((testimony, _)) = answer.split_once(TESTIMONY[0]).and_then(|(_, it)| it.split_once(TESTIMONY[1])) {
            let testimony: Vec<Sighting> = serde_json::from_str(testimony)?;
            stop_unless(cluster, cluster.witnesses.hear(NodeId(peer.number), &testimony))?;
        }
    }
    if answer.ends_with(UNKNOWN) {
        drop(introduce_to(cluster, peer.number, &mut stream, lines).await);
    }
    let (version, shown, testimony) =
        parse_welcome(&answer).ok_or_else(|| refusal(format!("it answered {answer:?}")))?;
    let peer = NodeId(peer.number);
    stop_unless(cluster, cluster.witnesses.hear(peer, &testimony))?;
    hear_clock(cluster, peer, shown, began)?;
    lines.send(&mut stream, &show_clock(cluster, peer)?).await?;
    Ok((stream, version))
}

fn parse_welcome(answer: &str) -> Option<(u64, &str, Vec<Sighting>)> {
    let (version, rest) = answer.strip_prefix("welcome ")?.split_once(' ')?;
    let (shown, testimony) = rest.split_once(' ')?;
    Some((version.parse().ok()?, shown, serde_json::from_str(testimony).ok()?))
}

fn show_clock(cluster: &Cluster, peer: NodeId) -> io::Result<String> {
    Ok(serde_json::to_string(&cluster.peer_clocks.show(peer, clock::unslewed_boot_time()))?)
}

/// Judges the clock that `peer` has `shown` since `began`.
fn hear_clock(cluster: &Cluster, peer: NodeId, shown: &str, began: Time) -> io::Result<()> {
    stop_unless(
        cluster,
        cluster.peer_clocks.hear(peer, serde_json::from_str(shown)?, began, clock::unslewed_boot_time()),
    )
}

fn stop_unless(cluster: &Cluster, is_current: bool) -> io::Result<()> {
    if !is_current {
        cluster.accused.notify_one();
        return Err(io::Error::other("this node has gone back in time"));
    }
    Ok(())
}

/// Reads the boot clock often, so that a jump of it accuses no peer.
pub(crate) async fn watch_own_clock(cluster: &'static Cluster) {
    loop {
        cluster.peer_clocks.watch(clock::unslewed_boot_time());
        sleep(WATCH_EVERY).await;
    }
}

/// Repeats the handshake with each witness now and then, so that their last exchange of clocks is recent.
pub(crate) async fn compare_clocks_for_ever(cluster: &'static Cluster) {
    sleep(FIRST_COMPARISON).await;
    loop {
        for peer in Witnesses::of(&cluster.placement(), cluster.id()) {
            tokio::spawn(timeout(HANDSHAKE_TIMEOUT, dial_once(cluster, peer, USERS)));
        }
        sleep(compare_every(Witnesses::of(&cluster.placement(), cluster.id()).len())).await;
    }
}

/// The handshake's second line, for a connection from `worker`.
pub(super) fn details(cluster: &Cluster, worker: usize) -> String {
    let worker = WORDS.iter().find(|it| it.0 == worker).map_or_else(|| worker.to_string(), |it| it.1.to_owned());
    format!("{} {worker} {} {REVISION}", cluster.placement().cluster_id, cluster.me.number)
}

/// The listener's side of the handshake. Returns `None` after answering a placement query, which ends the connection.
pub(super) async fn answer(
    host: LocalHost,
    queries: &MemberQueries,
    tcp: TcpStream,
) -> io::Result<Option<(Stream, Caller)>> {
    let cluster = host.cluster;
    let Preamble { mut stream, from, is_to_any, is_checked, versions, details, lines } =
        timeout(HANDSHAKE_TIMEOUT, accept(cluster, tcp)).await??;
    if is_to_any {
        return answer_query(host, &mut stream, lines, &from, versions, &details).await.map(|()| None);
    }
    let Some((details, REVISION)) = details.rsplit_once(' ') else {
        let why =
            format!("the build of {from:?} cannot be a peer of this one; stop every node, and start all on one build");
        return lines.refuse(&mut stream, why).await;
    };
    let Some((id, worker, number)) = parse_details(details) else {
        return lines.refuse(&mut stream, format!("the caller is {from:?}, and did not say of which cluster")).await;
    };
    let admission = || admit(&cluster.placement(), id, &from, number);
    let may_be_behind =
        admission() == Admission::Unknown && !queries.ask_members(cluster).await && admission() == Admission::Unknown;
    if may_be_behind {
        cluster.heard_of.note_caller(&from);
        cluster.foreign_callers.note_unknown(&from, cluster.placement().version);
    }
    let why = match admission() {
        Admission::Member => {
            check_versions(cluster, &mut stream, lines, versions).await?;
            match is_checked {
                true => welcome(cluster, &mut stream, lines, NodeId(number)).await?,
                false => lines.send(&mut stream, NOTICE_WELCOME).await?,
            }
            return Ok(Some((stream, Caller { node: NodeId(number), worker })));
        }
        Admission::OtherCluster => {
            refuse_foreign(cluster, &from, id) + &testify_to_outsider(cluster, NodeId(number))? + &show_charter(cluster)
        }
        Admission::Removed => format!("{REMOVED}{}", cluster.placement().version),
        Admission::Unknown | Admission::Impostor => {
            let refused =
                lines.refuse(&mut stream, format!("the caller is {from:?}, number {number}, and {UNKNOWN}")).await;
            // Whoever once held a member's key may have the watchword, so a node that can ask its peers does not go by it.
            if may_be_behind {
                drop(timeout(HANDSHAKE_TIMEOUT, hear_introduction(cluster, &mut stream, lines)).await);
            }
            return refused;
        }
    };
    lines.refuse(&mut stream, why).await
}

fn testify_to_outsider(cluster: &Cluster, caller: NodeId) -> io::Result<String> {
    let testimony = cluster.witnesses.testimony_for_outsider(&cluster.placement(), caller);
    testimony.map_or(Ok(String::new()), |it| Ok(TESTIMONY.join(&serde_json::to_string(&it)?)))
}

async fn welcome(cluster: &Cluster, stream: &mut Stream, lines: LineCheck, caller: NodeId) -> io::Result<()> {
    let (version, testimony) =
        (cluster.placement().version, serde_json::to_string(&cluster.witnesses.testimony(caller))?);
    let began = clock::unslewed_boot_time();
    lines.send(stream, &format!("welcome {version} {} {testimony}", show_clock(cluster, caller)?)).await?;
    let shown = timeout(HANDSHAKE_TIMEOUT, read_line(stream)).await??;
    hear_clock(cluster, caller, lines.verify(&shown)?, began)
}

fn parse_details(details: &str) -> Option<(ClusterId, usize, u32)> {
    let [id, worker, number] = details.split(' ').collect::<Vec<_>>()[..] else { return None };
    let worker = WORDS.iter().find(|it| it.1 == worker).map(|it| it.0).or_else(|| worker.parse().ok())?;
    Some((id.parse().ok()?, worker, number.parse().ok()?))
}
