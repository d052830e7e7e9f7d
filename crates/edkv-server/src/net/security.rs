//! Who may connect, and what each may do.

use std::net::SocketAddr;
use std::path::PathBuf;

use edkv_secure::{Connector, Credentials, NodeCertificate, PeerTls};

use super::passwords::{Logins, RELOAD_EVERY};

// Every field is off by default, and the node then listens only on loopback. What each gains, and when to turn it on,
// is beside its flag in crates/edkv/src/secrets.rs. journal/024-where-strangers-wait.md has the costs.
/// A node's passwords and TLS settings. The default has none, and is safe only on loopback.
#[derive(Clone, Default)]
pub struct Security {
    /// The passwords and users that may log in.
    pub logins: Logins,
    /// If set, clients must use TLS.
    pub client_tls: Option<NodeCertificate>,
    /// If set, nodes authenticate each other with certificates.
    pub peer_tls: Option<PeerTls>,
    /// Whether a port without authentication may listen beyond loopback.
    pub insecure: bool,
    /// Whether clients may send their passwords without TLS beyond loopback.
    pub plaintext_clients: bool,
    /// If set, a standby's node reaches its source over TLS.
    pub source_tls: Option<Connector>,
    /// If set, a file whose lines each have an address of the source, and the address to dial in its place.
    pub source_routes: Option<PathBuf>,
}

/// One of a node's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Port {
    Client,
    Peer,
    Http,
    Replica,
}

impl Port {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Client => "client",
            Self::Peer => "peer",
            Self::Http => "http",
            Self::Replica => "replica",
        }
    }
}

impl Security {
    /// The node's certificates, each with the port that shows it.
    pub(crate) fn certificates(&self) -> impl Iterator<Item = (Port, &NodeCertificate)> {
        let peer = self.peer_tls.iter().map(|tls| (Port::Peer, tls.certificate()));
        self.client_tls.iter().map(|certificate| (Port::Client, certificate)).chain(peer)
    }

    /// How a standby's node logs in to its source: with one of its own admin passwords, and the next at each `attempt`.
    pub(crate) fn for_source(&self, attempt: usize) -> Credentials {
        let passwords = self.logins.admin_passwords();
        let password = passwords.get(attempt % passwords.len().max(1)).cloned();
        let may_be_clear = self.insecure || self.plaintext_clients;
        let password = password.map(|password| if may_be_clear { password } else { password.only_in_private() });
        Credentials { password, tls: self.source_tls.clone() }
    }

    /// The flags that the operator must add before `port` may listen on `address`, if any.
    pub(crate) fn missing_for(&self, port: Port, address: SocketAddr) -> Option<&'static str> {
        let missing = match port {
            Port::Client | Port::Replica | Port::Http => {
                (!self.logins.has_data_password()).then_some("--password-file")
            }
            Port::Peer => self.peer_tls.is_none().then_some("--peer-cert, --peer-key and --peer-ca"),
        };
        missing.filter(|_| self.guards(address))
    }

    /// Whether passwords would cross a network to `address` in clear text, which the operator has not allowed.
    pub(crate) fn exposes_passwords(&self, port: Port, address: SocketAddr) -> bool {
        let is_clear = matches!(port, Port::Client | Port::Replica) && self.client_tls.is_none();
        is_clear && !self.plaintext_clients && self.guards(address)
    }

    fn guards(&self, address: SocketAddr) -> bool {
        !self.insecure && !address.ip().to_canonical().is_loopback()
    }
}

/// Keeps `certificate` up to date with its files, and logs each change and each new problem.
pub(crate) async fn reload_for_ever(port: Port, certificate: NodeCertificate) {
    loop {
        tokio::time::sleep(RELOAD_EVERY).await;
        let (port, reloading, known_problem) = (port.name(), certificate.clone(), certificate.problem());
        if tokio::task::spawn_blocking(move || reloading.reload()).await.unwrap_or(false) {
            tracing::info!("loaded a new {port} certificate");
        } else if let Some(problem) = certificate.problem().filter(|it| Some(it) != known_problem.as_ref()) {
            tracing::error!("keeping the earlier {port} certificate: {problem}");
        }
    }
}
