//! Certificates from PEM files, and the two ends of a TLS handshake.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Error, Stream, read};

const HAS_SAFE_VERSIONS: &str = "ring has cipher suites for TLS 1.2 and 1.3";

/// Chosen explicitly, so that it does not matter which other providers the program links.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, which docs/operations/security.md owns up to")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let all: Option<Vec<_>> = CertificateDer::pem_slice_iter(&read(path)?).map(Result::ok).collect();
    all.filter(|all| !all.is_empty()).ok_or_else(|| Error::new(path, "it holds no certificate in PEM form"))
}

/// The trusted certificate authorities. The system's authorities are never trusted.
#[derive(Clone)]
pub struct Authorities(pub(crate) Arc<RootCertStore>);

impl Authorities {
    /// Loads every certificate in the file at `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        certificates(path)?.into_iter().try_for_each(|root| roots.add(root)).map_err(|why| Error::new(path, why))?;
        Ok(Self(Arc::new(roots)))
    }

    pub(crate) fn caller_verifier(&self) -> Arc<dyn ClientCertVerifier> {
        WebPkiClientVerifier::builder_with_provider(self.0.clone(), provider()).build().expect("there is a root")
    }
}

/// A certificate, its chain up to an authority, and its private key.
#[derive(Clone)]
pub struct Identity {
    pub(crate) key: Arc<CertifiedKey>,
}

impl Identity {
    /// Loads the two files, and checks that the key matches the certificate.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, Error> {
        let chain = certificates(certificate)?;
        // The parser's error is discarded, because the message may quote a line of the key.
        let secret = PrivateKeyDer::from_pem_slice(&read(key)?);
        let secret = secret.map_err(|_| Error::new(key, "it holds no private key in PEM form"))?;
        let mismatch = |why| Error::new(key, format!("it is no key for {}: {why}", certificate.display()));
        let key = Arc::new(CertifiedKey::from_der(chain, secret, &provider()).map_err(mismatch)?);
        Ok(Self { key })
    }

    fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.key.clone().into())
    }
}

/// The client side of TLS.
#[derive(Clone, Debug)]
pub struct Connector(Arc<ClientConfig>);

impl Connector {
    /// A connector that trusts `authorities`, and presents `identity` if the server asks for a certificate.
    pub fn new(authorities: &Authorities, identity: Option<&Identity>) -> Self {
        let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        let builder = builder.expect(HAS_SAFE_VERSIONS).with_root_certificates(authorities.0.clone());
        Self(Arc::new(match identity {
            Some(identity) => builder.with_client_cert_resolver(identity.resolver()),
            None => builder.with_no_client_auth(),
        }))
    }

    /// Performs the handshake. The server's certificate must be for `name`.
    pub async fn connect(&self, name: &str, tcp: TcpStream) -> io::Result<Stream> {
        let tls = TlsConnector::from(self.0.clone()).connect(server_name(name)?, tcp).await?;
        Ok(Stream::Tls(Box::new(tls.into())))
    }

    /// Begins a TLS session with `name`, for a caller that does its own I/O.
    pub fn begin(&self, name: &str) -> io::Result<ClientConnection> {
        ClientConnection::new(self.0.clone(), server_name(name)?).map_err(io::Error::other)
    }
}

fn server_name(name: &str) -> io::Result<ServerName<'static>> {
    let unfit = |_| io::Error::new(io::ErrorKind::InvalidInput, format!("no certificate can be for {name:?}"));
    ServerName::try_from(name.to_owned()).map_err(unfit)
}

/// The server side of TLS.
#[derive(Clone)]
pub struct Acceptor(TlsAcceptor);

impl Acceptor {
    /// An acceptor that presents `identity`. If `callers` is given, clients must present a certificate signed by one of
    /// those authorities.
    pub fn new(identity: &Identity, callers: Option<&Authorities>) -> Self {
        let verifier = callers.map_or_else(WebPkiClientVerifier::no_client_auth, Authorities::caller_verifier);
        let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        let builder = builder.expect(HAS_SAFE_VERSIONS).with_client_cert_verifier(verifier);
        let mut config = builder.with_cert_resolver(identity.resolver());
        // Resumption is disabled, because a resumed session would skip the check of the certificates' expiry dates.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Self(Arc::new(config).into())
    }

    /// Performs the handshake with a client.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Stream> {
        Ok(Stream::Tls(Box::new(self.0.accept(tcp).await?.into())))
    }
}
