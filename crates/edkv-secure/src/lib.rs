//! Passwords and TLS, for nodes and clients.
//!
//! A client has [`Credentials`]: a [`Password`], and a [`Connector`] that verifies a node's certificate. Every
//! connection becomes a [`Stream`], so other code need not know whether the connection is encrypted.
//!
//! The feature `node` adds a node's side: a `NodeCertificate`, which follows its files, and `PeerTls` between nodes.

#[cfg(feature = "node")]
mod certificate;
mod connector;
pub mod names;
mod password;
#[cfg(feature = "node")]
mod peer;
pub mod pem_file;
mod revocation;
mod sealing;
mod stream;
mod text;
mod tls;
mod verifier;

use std::io;
use std::path::Path;

use tokio::net::TcpStream;

#[cfg(feature = "node")]
pub use certificate::NodeCertificate;
pub use connector::Connector;
pub use password::Password;
#[cfg(feature = "node")]
pub use peer::PeerTls;
pub use revocation::Cutoff;
pub use sealing::SealingKey;
pub use stream::Stream;
pub use tls::provider;
pub use tls::{Acceptor, Authorities, Identity};

const IN_CLEAR_TEXT: &str = "the password would cross the network in clear text; give --tls-ca, or to go on without TLS, \
                             pass --plaintext or set EDKV_PLAINTEXT_CLIENTS=true";
const PEER_SUFFIX: &str = ".edkv";

/// The DNS name that a node's certificate must carry. The name is never resolved, so the node's address may change.
pub fn peer_name(cluster: &str, node: &str) -> String {
    format!("{node}.{cluster}{PEER_SUFFIX}")
}

/// What a client needs to connect. The default suits a cluster with no password and no TLS.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// The data password, the admin password, or [a user's](Password::of_user).
    pub password: Option<Password>,
    /// The certificate authorities to trust, if the nodes use TLS.
    pub tls: Option<Connector>,
}

impl Credentials {
    /// Dials `route` to reach the node whose advertised `host:port` is `address`. The node's certificate must name that
    /// host.
    pub async fn dial(&self, address: &str, route: &str) -> io::Result<Stream> {
        self.handshake(address, names::connect(route).await?).await
    }

    /// Like [`dial`](Self::dial), over a TCP connection that is already open.
    pub async fn handshake(&self, address: &str, tcp: TcpStream) -> io::Result<Stream> {
        tcp.set_nodelay(true)?;
        let stream = match &self.tls {
            Some(tls) => tls.connect(host_of(address), tcp).await?,
            None => tcp.into(),
        };
        if self.password.as_ref().is_some_and(Password::needs_privacy) && !stream.is_private()? {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, IN_CLEAR_TEXT));
        }
        Ok(stream)
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// A password, certificate or key file cannot be used. The message never quotes the file's contents.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {file}: {problem}")]
pub struct Error {
    file: String,
    problem: String,
}

impl Error {
    fn new(path: &Path, problem: impl ToString) -> Self {
        let name = path.to_string_lossy();
        if name.contains("-----BEGIN") {
            let problem = "it must name a file, and not hold the file's contents".to_owned();
            return Self { file: "a flag or variable that holds PEM text".to_owned(), problem };
        }
        // Quotes show a stray space or line ending, such as one from a file of variables.
        let file = if text::trim(&name) == name { name.into_owned() } else { format!("{name:?}") };
        Self { file, problem: problem.to_string() }
    }
}
