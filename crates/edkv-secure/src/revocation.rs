//! Lists of revoked certificates, and the end of a connection whose certificate is revoked after its handshake.
//!
//! rustls reads only the first list whose scope fits a certificate, and none for an authority that is itself trusted. So
//! [`Revocations`] also looks each certificate up in every list of its issuer. A serial number is unique within its issuer,
//! so a list's scope adds nothing to that.

use std::collections::HashSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Waker};

use parking_lot::Mutex;
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use webpki::{CertRevocationList, EndEntityCert, OwnedCertRevocationList};

pub(crate) const REVOKED: &str = "it has been revoked";

/// What the lists in a file of authorities revoke. The operator has put them there, so each is as trusted as the file.
#[derive(Debug)]
pub(crate) struct Revocations {
    lists: Vec<CertRevocationList<'static>>,
    /// The names of the file's authorities that are revoked, or that a revoked one has signed.
    authorities: HashSet<Vec<u8>>,
}

impl Revocations {
    /// `roots` are the `trusted` certificates. Fails for a list that cannot be read, or whose issuer is in doubt.
    pub(crate) fn new(
        lists: &[CertificateRevocationListDer],
        trusted: &[CertificateDer],
        roots: &RootCertStore,
    ) -> Result<Self, String> {
        let parse = |(number, list)| parse(list, roots).map_err(|why| format!("its revocation list {number} {why}"));
        let lists = (1..).zip(lists).map(parse).collect::<Result<_, _>>()?;
        let mut revocations = Self { lists, authorities: HashSet::new() };
        let trusted = Vec::from_iter(trusted.iter().filter_map(|it| EndEntityCert::try_from(it).ok()));
        while let Some(revoked) =
            trusted.iter().find(|it| !revocations.authorities.contains(it.subject()) && revocations.name(it))
        {
            revocations.authorities.insert(revoked.subject().to_vec());
        }
        Ok(revocations)
    }

    /// Whether any certificate of `chain` is revoked. One that cannot be read is part of no valid path.
    pub(crate) fn cover<'a>(&self, chain: impl IntoIterator<Item = &'a CertificateDer<'a>>) -> bool {
        !self.lists.is_empty() && chain.into_iter().any(|it| EndEntityCert::try_from(it).is_ok_and(|it| self.name(&it)))
    }

    fn name(&self, certificate: &EndEntityCert) -> bool {
        let mut of_issuer = self.lists.iter().filter(|list| list.issuer() == certificate.issuer());
        of_issuer.any(|list| !matches!(list.find_serial(certificate.serial()), Ok(None)))
            || self.authorities.contains(certificate.issuer())
    }
}

/// A list names its issuer only by name.
fn parse(list: &CertificateRevocationListDer, roots: &RootCertStore) -> Result<CertRevocationList<'static>, String> {
    let list = CertRevocationList::from(OwnedCertRevocationList::from_der(list).map_err(|why| {
        format!(
            "is damaged, or no full list of version 2 ({why}). `openssl ca` needs the setting crlnumber to make one"
        )
    })?);
    let named = roots.roots.iter().filter(|root| *root.subject == *list.issuer());
    if named.map(|root| &*root.subject_public_key_info).collect::<HashSet<_>>().len() > 1 {
        return Err("could be from either of two authorities with one name. Give the new one another name".into());
    }
    Ok(list)
}

/// Lets another thread end a [`Stream`](crate::Stream). Every later read and write fails, so its owner closes it.
#[derive(Default)]
pub struct Cutoff {
    is_cut: AtomicBool,
    /// The task that last waited to read. Its peer may never send another byte to wake it.
    reader: Mutex<Option<Waker>>,
}

impl Cutoff {
    /// Ends the stream.
    pub fn cut(&self) {
        self.is_cut.store(true, Relaxed);
        let reader = self.reader.lock().take();
        reader.into_iter().for_each(Waker::wake);
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        if self.is_cut.load(Relaxed) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("invalid peer certificate: {REVOKED}")));
        }
        Ok(())
    }

    /// Like [`check`](Self::check), and a later cut wakes the task. The lock orders this against the cut.
    pub(crate) fn check_and_watch(&self, cx: &Context) -> io::Result<()> {
        self.reader.lock().get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        self.check()
    }
}
