//! A node's own certificate, which can be replaced while the node runs.
//!
//! New connections use the last set of files that passed every check. So a half-written or wrong file does no harm, and
//! the certificate and its key may be replaced in either order. An open connection stays, unless the other end's
//! certificate is revoked.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::net::TcpStream;
use x509_parser::parse_x509_certificate;

use crate::{Acceptor, Authorities, Connector, Cutoff, Error, Identity, SealingKey, Stream, text};

/// Says why other nodes would refuse a certificate.
pub(crate) type PeerCheck = Box<dyn Fn(&Identity, &Authorities) -> Result<(), String> + Send + Sync>;

/// The certificate that a node shows at one of its ports. Clones share their state.
#[derive(Clone)]
pub struct NodeCertificate(Arc<(Files, Mutex<State>)>);

struct Files {
    certificate: PathBuf,
    key: PathBuf,
    /// At the peer port: the file of the authorities, and the check.
    peers: Option<(PathBuf, PeerCheck)>,
}

struct State {
    in_use: Arc<Loaded>,
    /// Why the files on disk are not the ones in use.
    problem: Option<String>,
    /// The connections with peers. Closed ones are dropped before this grows.
    open: Vec<Arc<Open>>,
}

/// A connection with a peer.
struct Open {
    chain: Vec<CertificateDer<'static>>,
    cutoff: Weak<Cutoff>,
}

/// What only the peer port has.
struct Trust {
    authorities: Authorities,
    connector: Connector,
}

struct Loaded {
    /// The files' contents just before they were loaded. Empty if only their revocation lists were.
    contents: Vec<Vec<u8>>,
    identity: Identity,
    acceptor: Acceptor,
    trust: Option<Trust>,
    /// In Unix seconds, the span in which the whole chain is valid.
    valid_from: i64,
    valid_until: i64,
}

impl NodeCertificate {
    /// Loads a certificate for the client port.
    pub fn for_clients(certificate: &Path, key: &Path) -> Result<Self, Error> {
        Self::new(Files { certificate: certificate.into(), key: key.into(), peers: None })
    }

    pub(crate) fn for_peers(
        certificate: &Path,
        key: &Path,
        authorities: &Path,
        check: PeerCheck,
    ) -> Result<Self, Error> {
        Self::new(Files { certificate: certificate.into(), key: key.into(), peers: Some((authorities.into(), check)) })
    }

    fn new(files: Files) -> Result<Self, Error> {
        let state = State { in_use: Arc::new(files.load()?), problem: None, open: Vec::new() };
        Ok(Self(Arc::new((files, Mutex::new(state)))))
    }

    /// Reads the files, and uses them if they have changed and are good. Returns whether the certificate was replaced.
    /// This blocks.
    pub fn reload(&self) -> bool {
        let (files, state) = &*self.0;
        let in_use = self.in_use();
        let outcome = (files.contents() != in_use.contents)
            .then(|| files.load().and_then(|loaded| files.check_dates(&loaded).map(|()| loaded)))
            .transpose();
        let (is_replaced, problem) = (matches!(outcome, Ok(Some(_))), outcome.as_ref().err().map(Error::to_string));
        if let Some(loaded) = outcome.unwrap_or_else(|_| files.load_only_lists(&in_use)).map(Arc::new) {
            state.lock().in_use = loaded.clone();
            let open = state.lock().open.clone();
            open.iter().for_each(|open| open.cut_if_revoked(&loaded));
        }
        state.lock().problem = problem;
        is_replaced
    }

    /// Why the last [reload](Self::reload) kept the earlier certificate, if it did.
    pub fn problem(&self) -> Option<String> {
        self.0.1.lock().problem.clone()
    }

    /// Fails if the certificate in use has expired, or is not valid yet.
    pub fn check_dates(&self) -> Result<(), Error> {
        self.0.0.check_dates(&self.0.1.lock().in_use)
    }

    /// When the certificate in use, or any in its chain, expires. In Unix seconds.
    pub fn expires_at(&self) -> i64 {
        self.0.1.lock().in_use.valid_until
    }

    /// A key that only the holder of the private key in use has.
    pub fn sealing_key(&self) -> SealingKey {
        self.in_use().identity.sealing_key().clone()
    }

    /// Whether the peers' authorities come with a list of revoked certificates.
    pub fn has_revocation_list(&self) -> bool {
        self.in_use().trust.as_ref().is_some_and(|trust| !trust.authorities.lists.is_empty())
    }

    /// Performs the handshake with a caller.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Stream> {
        let used = self.in_use();
        Ok(self.track(used.acceptor.accept(tcp).await?, &used))
    }

    /// Performs the handshake with a peer, whose certificate must be for `name`.
    pub(crate) async fn connect(&self, name: &str, tcp: TcpStream) -> io::Result<Stream> {
        let used = self.in_use();
        let trust = used.trust.as_ref().expect("only a certificate for peers is used to dial");
        Ok(self.track(trust.connector.connect(name, tcp).await?, &used))
    }

    /// Lets a later list end `stream`, if its other end has shown a certificate. The handshake went by `used`.
    fn track(&self, mut stream: Stream, used: &Arc<Loaded>) -> Stream {
        let Stream::Tls(tls, cutoff) = &mut stream else { return stream };
        let Some(chain) = tls.get_ref().1.peer_certificates() else { return stream };
        let open = Arc::new(Open { chain: chain.to_vec(), cutoff: Arc::downgrade(cutoff.insert(Arc::default())) });
        let in_use = {
            let mut state = self.0.1.lock();
            if state.open.len() == state.open.capacity() {
                state.open.retain(|open| open.cutoff.strong_count() > 0);
            }
            state.open.push(open.clone());
            state.in_use.clone()
        };
        // A reload during the handshake has not seen this connection.
        if !Arc::ptr_eq(used, &in_use) {
            open.cut_if_revoked(&in_use);
        }
        stream
    }

    fn in_use(&self) -> Arc<Loaded> {
        self.0.1.lock().in_use.clone()
    }
}

impl Open {
    fn cut_if_revoked(&self, loaded: &Loaded) {
        if let Some((cutoff, trust)) = self.cutoff.upgrade().zip(loaded.trust.as_ref())
            && trust.authorities.revocations.cover(&self.chain)
        {
            cutoff.cut();
        }
    }
}

impl Files {
    fn contents(&self) -> Vec<Vec<u8>> {
        let paths = [&self.certificate, &self.key].into_iter().chain(self.peers.iter().map(|(path, _)| path));
        paths.map(|path| text::read(path).unwrap_or_default()).collect()
    }

    fn load(&self) -> Result<Loaded, Error> {
        let (contents, identity) = (self.contents(), Identity::load(&self.certificate, &self.key)?);
        let authorities = self.peers.as_ref().map(|(path, _)| Authorities::load(path)).transpose()?;
        if let Some(((_, check), authorities)) = self.peers.as_ref().zip(authorities.as_ref()) {
            let refused = |why| Error::new(&self.certificate, format!("other nodes would refuse it: {why}"));
            check(&identity, authorities).map_err(refused)?;
        }
        self.assemble(contents, identity, authorities)
    }

    /// `in_use` with any new revocation lists. They count even if the node's own certificate is unusable, or is on one.
    fn load_only_lists(&self, in_use: &Loaded) -> Option<Loaded> {
        let (earlier, lists) =
            (&in_use.trust.as_ref()?.authorities, Authorities::load(&self.peers.as_ref()?.0).ok()?.lists);
        if lists.is_empty() || lists == earlier.lists {
            return None;
        }
        let authorities = Authorities::new(earlier.certificates.clone(), lists, &earlier.file).ok()?;
        let loaded = self.assemble(Vec::new(), in_use.identity.clone(), Some(authorities)).ok()?;
        // A list with a bad signature would shut out every peer.
        let at = UnixTime::since_unix_epoch(Duration::from_secs(loaded.valid_from.try_into().unwrap_or(0)));
        let (own, chain) = loaded.identity.key.cert.split_first()?;
        let fault = loaded.trust.as_ref()?.authorities.caller_verifier().verify_client_cert(own, chain, at).err();
        fault.is_none_or(|fault| fault == CertificateError::Revoked.into()).then_some(loaded)
    }

    fn assemble(
        &self,
        contents: Vec<Vec<u8>>,
        identity: Identity,
        authorities: Option<Authorities>,
    ) -> Result<Loaded, Error> {
        let (mut valid_from, mut valid_until) = (i64::MIN, i64::MAX);
        for link in &identity.key.cert {
            let (_, parsed) = parse_x509_certificate(link).map_err(|why| Error::new(&self.certificate, why))?;
            valid_from = valid_from.max(parsed.validity().not_before.timestamp());
            valid_until = valid_until.min(parsed.validity().not_after.timestamp());
        }
        let acceptor = Acceptor::new(&identity, authorities.as_ref());
        let trust = authorities.map(|authorities| Trust {
            connector: Connector::build(&authorities, Some(&identity), false),
            authorities,
        });
        Ok(Loaded { contents, identity, acceptor, trust, valid_from, valid_until })
    }

    fn check_dates(&self, loaded: &Loaded) -> Result<(), Error> {
        match UnixTime::now().as_secs() as i64 {
            now if now < loaded.valid_from => Err(Error::new(&self.certificate, "it is not valid yet")),
            now if now > loaded.valid_until => Err(Error::new(&self.certificate, "it has expired")),
            _ => Ok(()),
        }
    }
}
