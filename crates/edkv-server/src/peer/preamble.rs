//! The first lines of a connection between nodes, up to the point where each end knows the other's id.
//!
//! ```text
//! dialler:  edkv-peer +<versions> <cluster> <from> <to>
//!           starttls                                            ┐
//! listener: proceed <its id>       or       refused: <why>      │ only between nodes that have certificates
//!           (the TLS handshake, which covers all that follows)  ┘
//! dialler:  <details: see handshake.rs and placement_query.rs>
//! ```
//!
//! The first line is always plain text, so that a proxy or a person can read it. Anybody can forge that line, so with
//! TLS each end's certificate must match the id that it claimed.
//!
//! `<versions>` is a range such as `1-2`: from the cluster version that the dialler knows of, to the newest that its
//! build has. The listener compares that with its own range only after both ends are identified, because a refusal for
//! that reason can stop the dialler. These lines, and that refusal, are the same in every release. The `+` promises
//! [checksums](super::line_check). Only a [watchdog](super::watchdog) leaves it out, since that takes no notice of the answer.

use std::io;
use std::time::Duration;

use edkv_secure::names::{connect_to_any, resolve};
use edkv_secure::{PeerTls, Stream};
use edkv_wire::{Unsupported, Versions};
use tokio::net::TcpStream;

use super::line_check::LineCheck;
use super::lines::{read_line, refusal, send};
use crate::net::descriptors::leave_room;
use crate::net::security::Port;
use crate::net::silence::close_after_silence;
use crate::state::Cluster;

/// Stands for a cluster or a node that the dialler does not know.
pub(super) const ANY: &str = "*";
/// The refusal of a caller that has no version in common with the listener. The listener's range follows.
const OTHER_VERSIONS: &str = "this node runs only cluster versions ";
/// How the first line begins, unless it is a watchdog's.
const CHECKED: &str = "edkv-peer +";
const START_TLS: &str = "starttls";
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection is closed when its data goes unacknowledged for this long. TCP's own backoff would leave it silent long
/// after a partition heals.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// An accepted connection, and what its preamble said.
pub(super) struct Preamble {
    pub(super) stream: Stream,
    /// The dialler's id. With TLS, its certificate has been checked against this.
    pub(super) from: String,
    /// Whether the dialler addressed [`ANY`] node, as a placement query does.
    pub(super) is_to_any: bool,
    /// Whether the dialler reads the answer, and checks it.
    pub(super) is_checked: bool,
    pub(super) versions: Versions,
    pub(super) details: String,
    pub(super) lines: LineCheck,
}

/// A dialled connection, and what its listener answered.
pub(super) struct Answered {
    pub(super) stream: Stream,
    /// With TLS, the id that the listener has proved.
    pub(super) certified: Option<String>,
    pub(super) answer: String,
    pub(super) lines: LineCheck,
}

/// The dialler's side: [connects](connect), and reads the answer.
pub(super) async fn call(
    address: &str,
    tls: Option<&PeerTls>,
    versions: Versions,
    [cluster, from, to]: [&str; 3],
    details: &str,
) -> io::Result<Answered> {
    let greeting = format!("{CHECKED}{versions} {cluster} {from} {to}");
    let (mut stream, certified) = connect(address, tls, &greeting, to, details).await?;
    let lines = LineCheck::after(&greeting, details);
    // If the peer rejects this node's certificate, this read is where the error appears.
    let answer = lines.read_answer(&mut stream).await.map_err(|error| tls_error("the call", error))?;
    Ok(Answered { stream, certified, answer, lines })
}

/// Connects to `address`, and sends the preamble up to `details`. With TLS, also returns the id that
/// the listener has proved.
pub(super) async fn connect(
    address: &str,
    tls: Option<&PeerTls>,
    greeting: &str,
    to: &str,
    details: &str,
) -> io::Result<(Stream, Option<String>)> {
    let mut tcp = leave_room(Port::Peer, connect_to_any(resolve(address).await?).await?)?;
    tune(&tcp)?;
    let Some(tls) = tls else {
        send(&mut tcp, format!("{greeting}\n{details}\n")).await?;
        return Ok((tcp.into(), None));
    };
    send(&mut tcp, format!("{greeting}\n{START_TLS}\n")).await?;
    let answer = read_line(&mut tcp).await?;
    let Some(listener) = answer.strip_prefix("proceed ").filter(|&listener| to == ANY || to == listener) else {
        return Err(refusal(format!("it answered {answer:?}")));
    };
    let mut stream = tls.connect(listener, tcp).await.map_err(|error| tls_error("it", error))?;
    send(&mut stream, format!("{details}\n")).await?;
    Ok((stream, Some(listener.to_owned())))
}

/// The listener's side: reads the preamble up to the details, or sends a refusal.
pub(super) async fn accept(cluster: &Cluster, mut tcp: TcpStream) -> io::Result<Preamble> {
    tune(&tcp)?;
    let greeting = read_line(&mut tcp).await?;
    let (versions, from, to) = match check(cluster, &greeting) {
        Ok(ends) => ends,
        Err(why) => return refuse_greeting(&mut tcp, why).await,
    };
    let second_line = read_line(&mut tcp).await?;
    let (stream, details) = match (&cluster.peer_tls, second_line == START_TLS) {
        (None, false) => (tcp.into(), second_line),
        (Some(tls), true) => {
            send(&mut tcp, format!("proceed {}\n", cluster.me.id)).await?;
            let blame = |error| tls_error(&format!("the caller that claims to be {from:?}"), error);
            let mut stream = tls.accept(from, tcp).await.map_err(blame)?;
            let details = read_line(&mut stream).await?;
            (stream, details)
        }
        _ => {
            return refuse_greeting(
                &mut tcp,
                format!("only one of {from:?} and {:?} has a certificate", cluster.me.id),
            )
            .await;
        }
    };
    let lines = LineCheck::after(&greeting, &details);
    Ok(Preamble {
        stream,
        from: from.to_owned(),
        is_to_any: to == ANY,
        is_checked: greeting.starts_with(CHECKED),
        versions,
        details,
        lines,
    })
}

/// Refuses a caller before the details are known, and so with no checksum.
async fn refuse_greeting<T>(tcp: &mut TcpStream, why: String) -> io::Result<T> {
    send(tcp, format!("refused: {why}\n")).await?;
    Err(refusal(why))
}

/// Whether the first line is addressed to `node` by id, as a member's connection is and a placement query is not.
pub(crate) async fn is_addressed_to(node: &str, mut tcp: TcpStream) -> io::Result<bool> {
    Ok(read_line(&mut tcp).await?.rsplit(' ').next() == Some(node))
}

/// Parses the first line into the dialler's versions and the ids of both ends, or the reason to refuse it.
fn check<'a>(cluster: &Cluster, greeting: &'a str) -> Result<(Versions, &'a str, &'a str), String> {
    let ["edkv-peer", versions, name, from, to] = greeting.split(' ').collect::<Vec<_>>()[..] else {
        return Err("this is the port for edkv's own nodes; clients use the `client` address".to_owned());
    };
    let versions = versions.parse().map_err(|_| format!("{versions:?} is no range of cluster versions"))?;
    if name != cluster.name && [name, to] != [ANY, ANY] {
        return Err(format!("the caller is of cluster {name:?}, and this node of {:?}", cluster.name));
    }
    if to != cluster.me.id && to != ANY {
        return Err(format!("the caller wants node {to:?}, and this is {:?}", cluster.me.id));
    }
    Ok((versions, from, to))
}

/// The listener's side: refuses an identified caller that has no version in common with this node.
pub(super) async fn check_versions(
    cluster: &Cluster,
    stream: &mut Stream,
    lines: LineCheck,
    theirs: Versions,
) -> io::Result<()> {
    let ours = cluster.versions();
    if ours.overlaps(theirs) { Ok(()) } else { lines.refuse(stream, format!("{OTHER_VERSIONS}{ours}")).await }
}

/// The dialler's side: fails if `answer` shows that the cluster has been finalized at a version that this build lacks.
pub(super) fn check_not_left_behind(answer: &str) -> Result<(), Unsupported> {
    let theirs = answer.strip_prefix("refused: ").and_then(|why| why.strip_prefix(OTHER_VERSIONS)?.parse().ok());
    theirs.map_or(Ok(()), |Versions { oldest, .. }| oldest.max(Versions::of_build().oldest).check())
}

/// Turns a TLS failure, which rustls reports as invalid data, into a refusal. Other errors are the network's.
pub(super) fn tls_error(who: &str, error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::InvalidData { refusal(format!("{who} failed at TLS: {error}")) } else { error }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    close_after_silence(stream, SILENCE_TIMEOUT)
}
