//! Mutual TLS between nodes. A certificate identifies one node, not just the cluster. Otherwise one stolen key could
//! vote as a majority of the nodes.

use std::io;

use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::net::TcpStream;
use webpki::EndEntityCert;

use crate::{Acceptor, Authorities, Connector, Error, Identity, Stream};

const SUFFIX: &str = ".edkv";

/// The DNS name that a node's certificate must carry. The name is never resolved, so the node's address may change.
pub fn peer_name(cluster: &str, node: &str) -> String {
    format!("{node}.{cluster}{SUFFIX}")
}

/// One node's TLS configuration for dialling its peers and for accepting their connections.
#[derive(Clone)]
pub struct PeerTls {
    cluster: String,
    connector: Connector,
    acceptor: Acceptor,
}

impl PeerTls {
    /// Fails unless peers would accept `identity` for `node` at the current time.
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

    /// The cluster named in this node's certificate. A joining node has no other way to learn the cluster's name.
    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    /// Performs the handshake as the client. The server must prove that it is `node`.
    pub async fn connect(&self, node: &str, tcp: TcpStream) -> io::Result<Stream> {
        self.connector.connect(&peer_name(&self.cluster, node), tcp).await
    }

    /// Performs the handshake as the server. The client must prove that it is `node`.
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

/// The clusters in which `certificate` identifies its holder as `node`. A wildcard name matches no node.
fn clusters_of(certificate: &CertificateDer, node: &str) -> Vec<String> {
    let Ok(parsed) = EndEntityCert::try_from(certificate) else { return Vec::new() };
    let cluster = |name: &str| Some(name.strip_prefix(node)?.strip_prefix('.')?.strip_suffix(SUFFIX)?.to_owned());
    parsed.valid_dns_names().filter_map(cluster).collect()
}
