//! The client side of TLS, which follows the file of its authorities.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fmt, io};

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName};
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

impl Connector {
    /// A connector that trusts `authorities`, and presents `identity` if the server asks for a certificate.
    ///
    /// While it is in use, the connector reads the authorities' file every second, and follows its authorities and
    /// revocation lists, unless the file is unusable. An open connection ends only once a list revokes its server.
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
        let handshake = TlsConnector::from(trust.config.clone()).connect(name, tcp);
        let tls = handshake.await.map_err(explain_handshake)?;
        let cutoff = tls.get_ref().1.peer_certificates().filter(|_| self.0.follows_file).map(|chain| {
            let cutoff = Arc::default();
            tokio::spawn(self.clone().cut_once_revoked(trust, chain.to_vec(), Arc::downgrade(&cutoff)));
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
                && (&latest.certificates, &latest.lists) != (&known.certificates, &known.lists)
            {
                *trust = Trust::new(latest, self.0.identity.as_ref());
            }
        }
        trust.clone()
    }

    async fn cut_once_revoked(
        self,
        mut checked: Arc<Trust>,
        chain: Vec<CertificateDer<'static>>,
        cutoff: Weak<Cutoff>,
    ) {
        loop {
            tokio::time::sleep(RELOAD_EVERY).await;
            let Some(cutoff) = cutoff.upgrade() else { return };
            let latest = self.trust();
            if !Arc::ptr_eq(&latest, &checked) && latest.authorities.revocations.cover(&chain) {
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
        let builder = builder.expect(HAS_SAFE_VERSIONS).dangerous();
        // The verifier is rustls's own, with one more check.
        let builder = builder.with_custom_certificate_verifier(authorities.listener_verifier());
        let config = Arc::new(match identity {
            Some(identity) => builder.with_client_cert_resolver(identity.resolver()),
            None => builder.with_no_client_auth(),
        });
        Arc::new(Self { authorities, config })
    }
}

fn server_name(name: &str) -> io::Result<ServerName<'static>> {
    let unfit = |_| io::Error::new(io::ErrorKind::InvalidInput, format!("no certificate can be for {name:?}"));
    ServerName::try_from(name.to_owned()).map_err(unfit)
}
