//! The client side of TLS, which follows the revocation lists in the file of its authorities.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fmt, io};

use parking_lot::Mutex;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::{ClientConfig, ClientConnection};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::tls::{HAS_SAFE_VERSIONS, explain_handshake, provider};
use crate::{Authorities, Cutoff, Identity, Stream};

const RELOAD_EVERY: Duration = Duration::from_secs(1);

/// The client side of TLS. Clones share their state.
#[derive(Clone)]
pub struct Connector(Arc<Shared>);

struct Shared {
    identity: Option<Identity>,
    follows_file: bool,
    /// With the time at which the file was last read.
    trust: Mutex<(Arc<Trust>, Instant)>,
}

struct Trust {
    authorities: Authorities,
    config: Arc<ClientConfig>,
}

/// What a server showed in a handshake. A connection may outlive its certificate, so the time is kept too.
struct Shown {
    name: ServerName<'static>,
    chain: Vec<CertificateDer<'static>>,
    at: UnixTime,
}

impl Connector {
    /// A connector that trusts `authorities`, and presents `identity` if the server asks for a certificate.
    ///
    /// While it is in use, the connector reads the authorities' file every second, and takes any new revocation
    /// lists. A connection ends once a list revokes its server's certificate.
    pub fn new(authorities: &Authorities, identity: Option<&Identity>) -> Self {
        Self::build(authorities, identity, true)
    }

    /// A node follows its files by itself.
    pub(crate) fn build(authorities: &Authorities, identity: Option<&Identity>, follows_file: bool) -> Self {
        let trust = Mutex::new((Trust::new(authorities.clone(), identity), Instant::now()));
        Self(Arc::new(Shared { identity: identity.cloned(), follows_file, trust }))
    }

    /// Performs the handshake. The server's certificate must be for `name`.
    pub async fn connect(&self, name: &str, tcp: TcpStream) -> io::Result<Stream> {
        let (name, trust) = (server_name(name)?, self.trust());
        let handshake = TlsConnector::from(trust.config.clone()).connect(name.clone(), tcp);
        let tls = handshake.await.map_err(explain_handshake)?;
        let cutoff = tls.get_ref().1.peer_certificates().filter(|_| self.0.follows_file).map(|chain| {
            let (shown, cutoff) = (Shown { name, chain: chain.to_vec(), at: UnixTime::now() }, Arc::default());
            tokio::spawn(self.clone().cut_once_revoked(trust, shown, Arc::downgrade(&cutoff)));
            cutoff
        });
        Ok(Stream::Tls(Box::new(tls.into()), cutoff))
    }

    /// Begins a TLS session with `name`, for a caller that does its own I/O. No later revocation ends the session.
    pub fn begin(&self, name: &str) -> io::Result<ClientConnection> {
        ClientConnection::new(self.trust().config.clone(), server_name(name)?).map_err(io::Error::other)
    }

    fn trust(&self) -> Arc<Trust> {
        let (trust, read_at) = &mut *self.0.trust.lock();
        if self.0.follows_file && read_at.elapsed() >= RELOAD_EVERY {
            *read_at = Instant::now();
            let known = &trust.authorities;
            // A pipe can be read only once.
            if known.file.is_file()
                && let Ok(latest) = Authorities::load(&known.file)
                && latest.lists != known.lists
                // Otherwise a list could be from a namesake, and its signature would shut out every node.
                && known.roots.roots.iter().all(|root| latest.roots.roots.contains(root) || !has_namesake(&latest, root))
            {
                *trust = Trust::new(known.with_lists(latest.lists), self.0.identity.as_ref());
            }
        }
        trust.clone()
    }

    async fn cut_once_revoked(self, mut checked: Arc<Trust>, shown: Shown, cutoff: Weak<Cutoff>) {
        loop {
            tokio::time::sleep(RELOAD_EVERY).await;
            let Some(cutoff) = cutoff.upgrade() else { return };
            let latest = self.trust();
            if !Arc::ptr_eq(&latest, &checked) && shown.is_revoked_by(&latest.authorities) {
                return cutoff.cut();
            }
            checked = latest;
        }
    }
}

impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Connector").finish_non_exhaustive()
    }
}

impl Trust {
    fn new(authorities: Authorities, identity: Option<&Identity>) -> Arc<Self> {
        let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        let builder = builder.expect(HAS_SAFE_VERSIONS).with_webpki_verifier(authorities.listener_verifier());
        let config = Arc::new(match identity {
            Some(identity) => builder.with_client_cert_resolver(identity.resolver()),
            None => builder.with_no_client_auth(),
        });
        Arc::new(Self { authorities, config })
    }
}

impl Shown {
    /// Whether the chain fails only for the lists.
    fn is_revoked_by(&self, authorities: &Authorities) -> bool {
        let passes = |authorities: &Authorities| {
            let verifier = authorities.listener_verifier();
            verifier.verify_server_cert(&self.chain[0], &self.chain[1..], &self.name, &[], self.at).is_ok()
        };
        !passes(authorities) && passes(&authorities.with_lists(Vec::new()))
    }
}

fn has_namesake(authorities: &Authorities, root: &TrustAnchor) -> bool {
    authorities.roots.roots.iter().any(|other| other.subject == root.subject)
}

fn server_name(name: &str) -> io::Result<ServerName<'static>> {
    let unfit = |_| io::Error::new(io::ErrorKind::InvalidInput, format!("no certificate can be for {name:?}"));
    ServerName::try_from(name.to_owned()).map_err(unfit)
}
