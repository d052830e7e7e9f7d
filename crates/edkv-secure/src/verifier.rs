//! rustls's verifiers of certificates, with every revocation list consulted afterwards.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::revocation::Revocations;

/// Accepts what `inner` accepts, unless it is revoked.
#[derive(Debug)]
pub(crate) struct Verifier<Inner: ?Sized> {
    pub(crate) inner: Arc<Inner>,
    pub(crate) revocations: Arc<Revocations>,
}

impl<Inner: ?Sized> Verifier<Inner> {
    fn unless_revoked<'a, T>(
        &self,
        own: &CertificateDer<'a>,
        rest: &[CertificateDer<'a>],
        proof: T,
    ) -> Result<T, Error> {
        if self.revocations.cover(rest.iter().chain([own])) { Err(CertificateError::Revoked.into()) } else { Ok(proof) }
    }
}

/// The methods that both traits have, and that `inner` answers alone.
macro_rules! signatures_by_inner {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.inner.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.inner.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.inner.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for Verifier<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.unless_revoked(own, rest, self.inner.verify_client_cert(own, rest, now)?)
    }

    signatures_by_inner!();
}

impl<Inner: ServerCertVerifier> ServerCertVerifier for Verifier<Inner> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.unless_revoked(own, rest, self.inner.verify_server_cert(own, rest, name, ocsp_response, now)?)
    }

    signatures_by_inner!();
}
