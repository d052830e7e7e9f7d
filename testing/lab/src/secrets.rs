//! Passwords and certificates for a lab cluster, generated each time that the cluster starts.

use std::fs::{self, DirBuilder};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use edkv_secure::{Authorities, Connector, Credentials, Password, peer_name};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};

/// A certificate authority, and the directory for its files. A root's own key is never written to disk.
pub struct Authority {
    dir: PathBuf,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

/// The PEM files of a certificate and of its key.
#[derive(Clone, Debug)]
pub struct Issued {
    /// The certificate.
    pub certificate: PathBuf,
    /// The key.
    pub key: PathBuf,
}

impl Authority {
    /// Creates a new authority in `dir`.
    pub fn create(dir: &Path) -> Result<Self> {
        Self::save(dir, CertifiedIssuer::self_signed(authority_params("edkv lab"), KeyPair::generate()?)?)
    }

    fn save(dir: &Path, issuer: CertifiedIssuer<'static, KeyPair>) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let authority = Self { dir: dir.to_owned(), issuer };
        fs::write(authority.certificate(), authority.issuer.pem())?;
        Ok(authority)
    }

    /// The file of the authority's own certificate.
    pub fn certificate(&self) -> PathBuf {
        self.dir.join("ca.pem")
    }

    /// Signs a certificate for a DNS name or an IP address.
    pub fn issue(&self, name: &str) -> Result<Issued> {
        self.sign(name, CertificateParams::new([name.to_owned()])?)
    }

    /// Signs a certificate that expired long ago.
    pub fn issue_expired(&self, name: &str) -> Result<Issued> {
        self.issue_until(name, 2020)
    }

    /// Signs a certificate that expires when `year` begins.
    pub fn issue_until(&self, name: &str, year: i32) -> Result<Issued> {
        let mut params = CertificateParams::new([name.to_owned()])?;
        params.not_after = date_time_ymd(year, 1, 1);
        self.sign(&format!("until-{year}-{name}"), params)
    }

    /// A PEM list that revokes the certificates that are now in these files.
    pub fn revocation_list(&self, revoked: &[&Issued]) -> Result<String> {
        self.list_for(None, revoked)
    }

    /// Like [`Self::revocation_list`], for one part of the authority's list: a distribution point, and maybe a kind of
    /// certificate.
    pub fn partial_list(&self, point: &str, is_of_authorities: bool, revoked: &[&Issued]) -> Result<String> {
        let distribution_point = rcgen::CrlDistributionPoint { uris: vec![point.to_owned()] };
        let scope = is_of_authorities.then_some(rcgen::CrlScope::CaCertsOnly);
        self.list_for(Some(rcgen::CrlIssuingDistributionPoint { distribution_point, scope }), revoked)
    }

    /// Like [`Self::issue`], for a certificate that says at which distribution `point` it would be revoked.
    pub fn issue_for_point(&self, name: &str, point: &str) -> Result<Issued> {
        let mut params = CertificateParams::new([name.to_owned()])?;
        params.crl_distribution_points = vec![rcgen::CrlDistributionPoint { uris: vec![point.to_owned()] }];
        self.sign(name, params)
    }

    /// Creates an intermediate authority in `dir`. Also returns its files, by which a list can revoke it.
    pub fn delegate(&self, dir: &Path) -> Result<(Self, Issued)> {
        let (mut params, key) = (authority_params("edkv lab intermediate"), KeyPair::generate()?);
        params.serial_number = Some(serial_number(&key));
        let pem = key.serialize_pem();
        let delegate = Self::save(dir, CertifiedIssuer::signed_by(params, key, &self.issuer)?)?;
        let files = delegate.files("ca");
        fs::write(&files.key, pem)?;
        Ok((delegate, files))
    }

    fn list_for(&self, part: Option<rcgen::CrlIssuingDistributionPoint>, revoked: &[&Issued]) -> Result<String> {
        let entry = |issued: &&Issued| {
            Ok(rcgen::RevokedCertParams {
                serial_number: serial_number(&KeyPair::from_pem(&fs::read_to_string(&issued.key)?)?),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            })
        };
        let list = rcgen::CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2100, 1, 1),
            crl_number: (revoked.len() as u64).into(),
            issuing_distribution_point: part,
            revoked_certs: revoked.iter().map(entry).collect::<Result<_>>()?,
            key_identifier_method: rcgen::KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.issuer)?.pem()?)
    }

    /// Puts a list of just these certificates in [the authority's file](Self::certificate), which the nodes follow.
    pub fn revoke(&self, revoked: &[&Issued]) -> Result<()> {
        let new = self.dir.join("ca.new");
        fs::write(&new, self.issuer.pem() + &self.revocation_list(revoked)?)?;
        Ok(fs::rename(new, self.certificate())?)
    }

    fn sign(&self, stem: &str, mut params: CertificateParams) -> Result<Issued> {
        params.use_authority_key_identifier_extension = true;
        let (key, issued) = (KeyPair::generate()?, self.files(stem));
        params.serial_number = Some(serial_number(&key));
        fs::write(&issued.certificate, params.signed_by(&key, &self.issuer)?.pem())?;
        fs::write(&issued.key, key.serialize_pem())?;
        Ok(issued)
    }

    /// The files that [`Authority::issue`] writes for this name.
    pub fn files(&self, stem: &str) -> Issued {
        Issued { certificate: self.dir.join(format!("{stem}.pem")), key: self.dir.join(format!("{stem}.key")) }
    }
}

fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign, rcgen::KeyUsagePurpose::CrlSign];
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

/// Each certificate has a key of its own, so the key's file tells which number to revoke.
fn serial_number(key: &KeyPair) -> rcgen::SerialNumber {
    rcgen::SerialNumber::from_slice(&key.public_key_raw()[..16])
}

/// The passwords and certificates of a secure cluster.
pub struct Secrets {
    /// Signs both the client-facing certificates and the peer certificates.
    pub authority: Authority,
    /// The file that holds the data password.
    pub password_file: PathBuf,
    /// The file that holds the admin password.
    pub admin_password_file: PathBuf,
    /// The credentials for reading and writing keys.
    pub data: Credentials,
    /// The credentials for admin commands.
    pub admin: Credentials,
    for_clients: Issued,
}

impl Secrets {
    /// Creates the secrets for a cluster whose nodes all accept clients at `ip`.
    pub(crate) fn create(dir: &Path, ip: IpAddr) -> Result<Self> {
        let authority = Authority::create(dir)?;
        let tls = Connector::new(&Authorities::load(&authority.certificate())?, None);
        let credentials = |file: &Path| {
            let secret = format!("{:016x}", getrandom::u64().map_err(|error| anyhow!(error))?);
            fs::write(file, &secret)?;
            anyhow::Ok(Credentials { password: Some(Password::new(secret)), tls: Some(tls.clone()) })
        };
        let (password_file, admin_password_file) = (dir.join("password"), dir.join("admin-password"));
        let (data, admin) = (credentials(&password_file)?, credentials(&admin_password_file)?);
        let for_clients = authority.issue(&ip.to_string())?;
        Ok(Self { authority, password_file, admin_password_file, data, admin, for_clients })
    }

    /// Signs a node's certificate, and returns the environment variables through which `edkv serve` finds its secrets.
    pub(crate) fn enrol(&self, cluster: &str, node: &str) -> Result<Vec<(&'static str, PathBuf)>> {
        let (for_clients, for_peers) = (self.for_clients.clone(), self.authority.issue(&peer_name(cluster, node))?);
        Ok(vec![
            ("EDKV_PASSWORD_FILE", self.password_file.clone()),
            ("EDKV_ADMIN_PASSWORD_FILE", self.admin_password_file.clone()),
            ("EDKV_TLS_CERT", for_clients.certificate),
            ("EDKV_TLS_KEY", for_clients.key),
            ("EDKV_PEER_CERT", for_peers.certificate),
            ("EDKV_PEER_KEY", for_peers.key),
            ("EDKV_PEER_CA", self.authority.certificate()),
        ])
    }
}
