//! The first lines of a call between nodes, up to the point where each end knows who the other is.
//!
//! ```text
//! dialler:  edkv-peer <version> <cluster> <from> <to>
//!           starttls                                            ┐
//! listener: proceed <its id>       or       refused: <why>      │ only between nodes that have certificates
//!           (the TLS handshake, which covers all that follows)  ┘
//! dialler:  <details, which are the `handshake`'s business>
//! ```
//!
//! The first line is always plain, so that a proxy or a person can read it. But anybody can write it too, so with TLS
//! each end's certificate must be for the node that it has claimed to be.

use std::io;
use std::time::Duration;

use edkv_core::frame::VERSION;
use edkv_secure::{PeerTls, Stream};
use rustix::net::sockopt;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::state::Cluster;

/// In place of a cluster or a node that the dialler does not know.
pub(super) const ANY: &str = "*";
const START_TLS: &str = "starttls";
const MAX_LINE_BYTES: usize = 1024;
/// Room for the largest placement, many times over.
const MAX_LONG_LINE_BYTES: u64 = 64 << 20;
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection whose data goes unacknowledged for this long is given up. TCP's own retries would back off so far that
/// it stayed silent long after the network had healed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an idle connection may be dead before that is noticed.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// A call that has been taken.
pub(super) struct Preamble {
    pub(super) stream: Stream,
    /// The caller's id, which it has proved if this node asks for certificates.
    pub(super) from: String,
    /// Whether any node would have done.
    pub(super) is_to_any: bool,
    pub(super) details: String,
}

/// Dials `address`, and gets as far as sending `details`.
pub(super) async fn connect(
    address: &str,
    tls: Option<&PeerTls>,
    [cluster, from, to]: [&str; 3],
    details: &str,
) -> io::Result<Stream> {
    let mut tcp = TcpStream::connect(address).await?;
    tune(&tcp)?;
    let greeting = format!("edkv-peer {VERSION} {cluster} {from} {to}");
    let Some(tls) = tls else {
        send(&mut tcp, format!("{greeting}\n{details}\n")).await?;
        return Ok(tcp.into());
    };
    send(&mut tcp, format!("{greeting}\n{START_TLS}\n")).await?;
    let answer = read_line(&mut tcp).await?;
    let Some(listener) = answer.strip_prefix("proceed ").filter(|&listener| to == ANY || to == listener) else {
        return Err(refusal(format!("it answered {answer:?}")));
    };
    let mut stream = tls.connect(listener, tcp).await.map_err(|error| tls_error("it", error))?;
    send(&mut stream, format!("{details}\n")).await?;
    Ok(stream)
}

/// Gets as far as reading the details, or else tells the caller why not.
pub(super) async fn accept(cluster: &Cluster, mut tcp: TcpStream) -> io::Result<Preamble> {
    tune(&tcp)?;
    let greeting = read_line(&mut tcp).await?;
    let (from, to) = match check(cluster, &greeting) {
        Ok(ends) => ends,
        Err(why) => return refuse(&mut tcp, why).await,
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
        _ => return refuse(&mut tcp, format!("only one of {from:?} and {:?} has a certificate", cluster.me.id)).await,
    };
    Ok(Preamble { stream, from: from.to_owned(), is_to_any: to == ANY, details })
}

/// Whether the caller claims to take `node` for a member, and is not merely asking whoever answers.
pub(crate) async fn is_addressed_to(node: &str, mut tcp: TcpStream) -> io::Result<bool> {
    Ok(read_line(&mut tcp).await?.rsplit(' ').next() == Some(node))
}

/// Whom a first line is from and to, or why it is not for this node.
fn check<'a>(cluster: &Cluster, greeting: &'a str) -> Result<(&'a str, &'a str), String> {
    let ["edkv-peer", version, name, from, to] = greeting.split(' ').collect::<Vec<_>>()[..] else {
        return Err("this is the port for edkv's own nodes; clients use the `client` address".to_owned());
    };
    if version != VERSION.to_string() {
        return Err(format!("the caller speaks version {version:?} of the peer protocol, and this node {VERSION}"));
    }
    if name != cluster.name && [name, to] != [ANY, ANY] {
        return Err(format!("the caller is of cluster {name:?}, and this node of {:?}", cluster.name));
    }
    if to != cluster.me.id && to != ANY {
        return Err(format!("the caller wants node {to:?}, and this is {:?}", cluster.me.id));
    }
    Ok((from, to))
}

/// An error that calling again will not mend, so the operator is told of it.
pub(super) fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

pub(super) async fn refuse<T>(stream: &mut (impl AsyncWrite + Unpin), why: String) -> io::Result<T> {
    send(stream, format!("refused: {why}\n")).await?;
    Err(refusal(why))
}

/// TLS reports all of its own failures as invalid data. Any other error is the network's.
pub(super) fn tls_error(who: &str, error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::InvalidData { refusal(format!("{who} failed at TLS: {error}")) } else { error }
}

/// Writes `bytes`, and leaves none of them with TLS.
pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: impl AsRef<[u8]>) -> io::Result<()> {
    stream.write_all(bytes.as_ref()).await?;
    stream.flush().await
}

/// Reads a byte at a time, so as to take nothing that follows the line.
pub(super) async fn read_line(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<String> {
    let mut line = Vec::new();
    while line.len() < MAX_LINE_BYTES {
        match stream.read_u8().await? {
            b'\n' => break,
            byte => line.push(byte),
        }
    }
    Ok(String::from_utf8_lossy(&line).into_owned())
}

/// Reads a line that holds a placement. The other end must send nothing more until it is answered.
pub(super) async fn read_long_line(stream: &mut Stream) -> io::Result<String> {
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LONG_LINE_BYTES)).read_line(&mut line).await?;
    line.strip_suffix('\n').map(str::to_owned).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(stream, SILENCE_TIMEOUT.as_millis() as u32)?;
    sockopt::set_socket_keepalive(stream, true)?;
    Ok(sockopt::set_tcp_keepidle(stream, KEEPALIVE)?)
}
