//! What nodes and clients share to keep strangers out.
//!
//! A client has [`Credentials`]: a [`Password`], and a [`Connector`] that checks a node's certificate. A node answers
//! with an [`Acceptor`]. Between nodes, each end has both, as [`PeerTls`]. Whichever way a connection began, it ends up
//! as a [`Stream`], and the code that uses it need not know whether it is encrypted.

mod password;
mod peer;
mod stream;
mod tls;

use std::io;
use std::path::{Path, PathBuf};

use tokio::net::TcpStream;

pub use password::Password;
pub use peer::{PeerTls, peer_name};
pub use stream::Stream;
pub use tls::{Acceptor, Authorities, Connector, Identity};

/// What a client needs to be let in. The default suits a cluster that is open to all.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// The password for data, or the one for administration.
    pub password: Option<Password>,
    /// Whose certificates to trust, if the nodes speak TLS.
    pub tls: Option<Connector>,
}

impl Credentials {
    /// Dials `route` to reach the node whose `host:port` is `address`. Its certificate must name that host.
    pub async fn dial(&self, address: &str, route: &str) -> io::Result<Stream> {
        let tcp = TcpStream::connect(route).await?;
        tcp.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => tls.connect(host_of(address), tcp).await,
            None => Ok(tcp.into()),
        }
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// A password, certificate or key cannot be used. The message never quotes what a file holds.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path}: {problem}")]
pub struct Error {
    path: PathBuf,
    problem: String,
}

impl Error {
    fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|error| Error::new(path, error))
}
