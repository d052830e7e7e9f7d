//! Certificates from PEM files, and the two ends of a TLS handshake.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, NamedGroup, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;

use crate::revocation::{REVOKED, Revocations};
use crate::verifier::Verifier;
use crate::{Error, SealingKey, Stream, pem_file, text};

pub(crate) const HAS_SAFE_VERSIONS: &str = "ring has cipher suites for TLS 1.2 and 1.3";
const WERE_CHECKED: &str = "there is a root, and the lists have been parsed";
const UNSUPPORTED_KEY: &str =
    "its key is damaged, or of another kind than RSA with 2,048 to 4,096 bits, ECDSA on P-256 or P-384, and Ed25519";

/// The key exchange to use whenever the other side has it. rustls would choose P-384, which takes several times the
/// processor, and a further round trip with most clients. See journal/851-a-storm-of-handshakes.md.
const QUICK_GROUP: NamedGroup = NamedGroup::X25519;

/// Chosen explicitly, so that it does not matter which other providers the program links.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, which docs/operations/security.md owns up to")]
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    // A client sends a key for its first group.
    provider.kx_groups.sort_by_key(|group| group.name() != QUICK_GROUP);
    Arc::new(provider)
}

/// A TLS error in words, with the remedy if the certificate was made wrongly.
pub(crate) fn explain(error: &rustls::Error) -> String {
    let rustls::Error::InvalidCertificate(problem) = error else { return error.to_string() };
    let cause = match problem {
        CertificateError::Other(other) => other.0.downcast_ref(),
        _ => None,
    };
    let words = match (problem, cause) {
        (CertificateError::UnknownIssuer, _) => {
            "no trusted authority signed it, or its file lacks the intermediate certificates that lead to one"
        }
        (CertificateError::Revoked, _) => REVOKED,
        (_, Some(webpki::Error::CaUsedAsEndEntity)) => {
            "it is marked as an authority (CA:true), as `openssl req -x509` marks a self-signed certificate. Make it \
             again with `-addext basicConstraints=CA:false`"
        }
        (_, Some(webpki::Error::UnsupportedCertVersion)) => {
            "it is of X.509 version 1, which can name no host. Sign it again as version 3, with a subjectAltName: \
             `openssl x509 -req` needs -extfile or -copy_extensions for that"
        }
        _ => return error.to_string(),
    };
    format!("invalid peer certificate: {words}")
}

pub(crate) fn explain_handshake(error: io::Error) -> io::Error {
    let words = error.get_ref().and_then(|cause| cause.downcast_ref()).map(explain);
    match words {
        Some(words) => io::Error::new(error.kind(), words),
        None => error,
    }
}

/// The trusted certificate authorities, and their lists of revoked certificates. The system's authorities are never
/// trusted.
///
/// An authority needs no list, and a list counts past its date. Otherwise a forgotten renewal would stop the cluster.
#[derive(Clone)]
pub struct Authorities {
    pub(crate) certificates: Vec<CertificateDer<'static>>,
    pub(crate) lists: Vec<CertificateRevocationListDer<'static>>,
    pub(crate) file: PathBuf,
    roots: Arc<RootCertStore>,
    pub(crate) revocations: Arc<Revocations>,
}

impl Authorities {
    /// Loads every certificate and every revocation list in the file at `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let (certificates, lists) = text::load(path, pem_file::authorities)?;
        Self::new(certificates, lists, path)
    }

    pub(crate) fn new(
        certificates: Vec<CertificateDer<'static>>,
        lists: Vec<CertificateRevocationListDer<'static>>,
        path: &Path,
    ) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        for (number, root) in (1..).zip(certificates.iter().cloned()) {
            roots.add(root).map_err(|why| Error::new(path, format!("its certificate {number} is damaged ({why})")))?;
        }
        let revocations = Revocations::new(&lists, &certificates, &roots).map_err(|why| Error::new(path, why))?.into();
        Ok(Self { certificates, lists, file: path.into(), roots: roots.into(), revocations })
    }

    /// rustls gets the lists too. It checks the signature of one, which shows a list of the wrong authority.
    pub(crate) fn caller_verifier(&self) -> Arc<dyn ClientCertVerifier> {
        let builder = WebPkiClientVerifier::builder_with_provider(self.roots.clone(), provider());
        let inner =
            builder.with_crls(self.lists.clone()).allow_unknown_revocation_status().build().expect(WERE_CHECKED);
        Arc::new(Verifier { inner, revocations: self.revocations.clone() })
    }

    pub(crate) fn listener_verifier(&self) -> Arc<dyn ServerCertVerifier> {
        let builder = WebPkiServerVerifier::builder_with_provider(self.roots.clone(), provider());
        let inner =
            builder.with_crls(self.lists.clone()).allow_unknown_revocation_status().build().expect(WERE_CHECKED);
        Arc::new(Verifier { inner, revocations: self.revocations.clone() })
    }
}

/// A certificate, its chain up to an authority, and its private key.
#[derive(Clone)]
pub struct Identity {
    pub(crate) key: Arc<CertifiedKey>,
    sealing_key: SealingKey,
}

impl Identity {
    /// Loads the two files, and checks that the key matches the certificate.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, Error> {
        let chain = text::load(certificate, pem_file::certificates)?;
        let secret = text::load(key, pem_file::private_key)?;
        let sealing_key = SealingKey::derive(secret.secret_der());
        let secret = provider().key_provider.load_private_key(secret);
        let secret = secret.map_err(|_| Error::new(key, UNSUPPORTED_KEY))?;
        let check = |link: &CertificateDer<'static>| CertifiedKey::new(vec![link.clone()], secret.clone()).keys_match();
        match check(&chain[0]) {
            Ok(()) => Ok(Self { key: Arc::new(CertifiedKey::new(chain, secret)), sealing_key }),
            Err(_) if chain.iter().any(|link| check(link).is_ok()) => {
                Err(Error::new(certificate, "the key's own certificate must come first, and its authorities after it"))
            }
            Err(rustls::Error::InconsistentKeys(_)) => {
                Err(Error::new(key, format!("it is no key for {}", certificate.display())))
            }
            Err(why) => Err(Error::new(certificate, explain(&why).replace("invalid peer certificate: ", ""))),
        }
    }

    /// A key that only the holder of this private key has.
    pub fn sealing_key(&self) -> &SealingKey {
        &self.sealing_key
    }

    pub(crate) fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.key.clone().into())
    }
}

/// The server side of TLS.
#[derive(Clone)]
pub struct Acceptor {
    /// Has only the [`QUICK_GROUP`].
    quick: Arc<ServerConfig>,
    general: Arc<ServerConfig>,
}

impl Acceptor {
    /// An acceptor that presents `identity`. If `callers` is given, clients must present a certificate signed by one of
    /// those authorities.
    pub fn new(identity: &Identity, callers: Option<&Authorities>) -> Self {
        let mut quick = Arc::unwrap_or_clone(provider());
        quick.kx_groups.retain(|group| group.name() == QUICK_GROUP);
        let [quick, general] = [quick.into(), provider()].map(|provider| Self::config(provider, identity, callers));
        Self { quick, general }
    }

    fn config(provider: Arc<CryptoProvider>, identity: &Identity, callers: Option<&Authorities>) -> Arc<ServerConfig> {
        let verifier = callers.map_or_else(WebPkiClientVerifier::no_client_auth, Authorities::caller_verifier);
        let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let builder = builder.expect(HAS_SAFE_VERSIONS).with_client_cert_verifier(verifier);
        let mut config = builder.with_cert_resolver(identity.resolver());
        // Resumption is disabled, because a resumed session would skip the check of the certificates' expiry dates.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    /// Performs the handshake with a client.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Stream> {
        let start = LazyConfigAcceptor::new(Default::default(), tcp).await.map_err(explain_handshake)?;
        let is_quick = start.client_hello().named_groups().is_some_and(|groups| groups.contains(&QUICK_GROUP));
        let config = if is_quick { &self.quick } else { &self.general };
        let tls = start.into_stream(config.clone()).await.map_err(explain_handshake)?;
        Ok(Stream::Tls(Box::new(tls.into()), None))
    }
}
