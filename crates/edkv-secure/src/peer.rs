//! Mutual TLS between nodes. A certificate shows not only that its holder belongs to the cluster, but which node it is.
//! Otherwise one stolen key could vote as a majority.

use std::io;

use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::net::TcpStream;
use webpki::EndEntityCert;

use crate::{Acceptor, Authorities, Connector, Error, Identity, Stream};

const SUFFIX: &str = ".edkv";

/// The DNS name that a node's certificate must be for. Nobody looks it up, so the node's address is free to change.
pub fn peer_name(cluster: &str, node: &str) -> String {
    format!("{node}.{cluster}{SUFFIX}")
}

/// One node's means of dialling its peers, and of answering them.
#[derive(Clone)]
pub struct PeerTls {
    cluster: String,
    connector: Connector,
    acceptor: Acceptor,
}

impl PeerTls {
    /// Fails unless its peers would accept `identity` as that of `node` today.
    pub fn new(node: &str, identity: &Identity, authorities: &Authorities) -> Result<Self, Error> {
        let (own, chain) = identity.key.cert.split_first().expect("an identity has a certificate");
        let refused = |why: String| Error::new(&identity.path, format!("other nodes would refuse it: {why}"));
        let signed = authorities.caller_verifier().verify_client_cert(own, chain, UnixTime::now());
        signed.map_err(|why| refused(why.to_string()))?;
        let cluster = clusters_of(own, node).pop();
        Ok(Self {
            cluster: cluster.ok_or_else(|| refused(format!("it is not for {}", peer_name("CLUSTER", node))))?,
            connector: Connector::new(authorities, Some(identity)),
            acceptor: Acceptor::new(identity, Some(authorities)),
        })
    }

    /// The cluster that its certificate is for. A node that is joining has no other way to know.
    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    /// Shakes hands with a listener, which must prove that it is `node`.
    pub async fn connect(&self, node: &str, tcp: TcpStream) -> io::Result<Stream> {
        self.connector.connect(&peer_name(&self.cluster, node), tcp).await
    }

    /// Shakes hands with a caller, which must prove that it is `node`.
    pub async fn accept(&self, node: &str, tcp: TcpStream) -> io::Result<Stream> {
        let stream = self.acceptor.accept(tcp).await?;
        let Stream::Tls(tls) = &stream else { unreachable!("an acceptor encrypts") };
        let shown = tls.get_ref().1.peer_certificates().and_then(<[_]>::first);
        if shown.is_some_and(|shown| clusters_of(shown, node).contains(&self.cluster)) {
            return Ok(stream);
        }
        let why = format!("its certificate is not for {}", peer_name(&self.cluster, node));
        Err(io::Error::new(io::ErrorKind::InvalidData, why))
    }
}

/// The clusters in which `certificate` says that its holder is `node`. A wildcard stands for no node.
fn clusters_of(certificate: &CertificateDer, node: &str) -> Vec<String> {
    let Ok(parsed) = EndEntityCert::try_from(certificate) else { return Vec::new() };
    let cluster = |name: &str| Some(name.strip_prefix(node)?.strip_prefix('.')?.strip_suffix(SUFFIX)?.to_owned());
    parsed.valid_dns_names().filter_map(cluster).collect()
}
