//! The flags for passwords and certificates. No flag takes a secret directly, because any local user can read a command
//! line.

use std::env;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, anyhow, ensure};
use edkv_secure::{Authorities, Connector, Credentials, NodeCertificate, Password, PeerTls};
use edkv_server::{Logins, PasswordSource, Security};

use crate::pipes;

const PASSWORD: &str = "EDKV_PASSWORD";
const ADMIN_PASSWORD: &str = "EDKV_ADMIN_PASSWORD";

/// The flags with which a subcommand authenticates to a cluster.
#[derive(clap::Args)]
pub(crate) struct CredentialFlags {
    /// Log in as this user, whom ACL SETUSER has made. The data and admin passwords need no user
    #[arg(long, global = true, env = "EDKV_USER", value_name = "NAME")]
    pub(crate) user: Option<String>,
    /// A file whose first line is the password. Admin commands need the admin password [default: $EDKV_PASSWORD]
    #[arg(long, global = true, env = "EDKV_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    // Off by default, as on a node. Set it when the nodes have --tls-cert. journal/024-where-strangers-wait.md has its
    // cost.
    /// Use TLS, and trust the certificate authorities in this PEM file
    #[arg(long, global = true, env = "EDKV_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    // Off by default, since whoever can read the network would have the password. Turn it on where the nodes have
    // --plaintext-clients or --insecure. See journal/2623-four-small-guards.md.
    /// Allow a password to cross the network without TLS. To a loopback address it always may
    #[arg(long, global = true, env = "EDKV_PLAINTEXT_CLIENTS", value_parser = clap::builder::BoolishValueParser::new())]
    pub(crate) plaintext: bool,
}

impl CredentialFlags {
    pub(crate) fn load(&self) -> Result<Credentials> {
        let authorities = self.tls_ca.as_deref().map(Authorities::load).transpose()?;
        let mut password = password(self.password_file.as_deref(), PASSWORD)?;
        if !self.plaintext {
            password = password.map(Password::only_in_private);
        }
        if let Some(user) = &self.user {
            // A user with `nopass` takes any password.
            password = Some(password.unwrap_or_else(|| Password::new("")).of_user(user));
        }
        Ok(Credentials { password, tls: authorities.map(|authorities| Connector::new(&authorities, None)) })
    }
}

/// A node's flags for passwords and TLS.
#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub(crate) struct SecurityFlags {
    // Off by default, when a node listens only on loopback. Keeps strangers from the keys. Set it before listening on
    // any other address. See journal/024-where-strangers-wait.md, which timed it only together with TLS.
    /// A file with the password for reading and writing keys. May be repeated [default: $EDKV_PASSWORD]
    #[arg(long, env = "EDKV_PASSWORD_FILE", value_name = "FILE")]
    password_file: Vec<PathBuf>,
    // Keeps admin commands from those who have only the data password. Set it with --password-file, or the node refuses
    // every admin command. See docs/operations/security.md.
    /// A file with the admin password. May be repeated [default: $EDKV_ADMIN_PASSWORD]
    #[arg(long, env = "EDKV_ADMIN_PASSWORD_FILE", value_name = "FILE")]
    admin_password_file: Vec<PathBuf>,
    // Off by default, with --tls-key. Encrypts clients' passwords and data. With a password, it raised a client
    // thread's CPU for a put from 15.4 to 19.1 µs, and left it at 3.52 with 16 puts at a time. Turn it on where
    // passwords must not cross the network in clear. See journal/024-where-strangers-wait.md.
    /// Require TLS from clients, with this PEM certificate for the host of the client address
    #[arg(long, env = "EDKV_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The private key for --tls-cert
    #[arg(long, env = "EDKV_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // Off by default. Spares the certificate for clients, and the CPU of TLS. Off because whoever can read the network
    // then has the passwords. Turn it on where the network is encrypted already. See journal/1680-access-rules.md.
    /// Allow clients to send passwords and data without TLS on non-loopback addresses
    #[arg(long, env = "EDKV_PLAINTEXT_CLIENTS", value_parser = clap::builder::BoolishValueParser::new())]
    plaintext_clients: bool,
    // Off by default, as TLS is for clients. Set it on a standby whose source has --tls-cert, and on a primary that may
    // become such a standby. See journal/2820-a-second-region.md.
    /// As a standby, reach the source over TLS, and trust the certificate authorities in this PEM file
    #[arg(long, env = "EDKV_SOURCE_TLS_CA", value_name = "FILE")]
    source_tls_ca: Option<PathBuf>,
    // Off by default, since most regions can dial each other's addresses. Set it where a gateway or a tunnel lies between
    // them, as `edkv dev --standby` has. See journal/2820-a-second-region.md.
    /// As a standby, dial the source's nodes at other addresses. Each line has a node's client address, and then its route
    #[arg(long, env = "EDKV_SOURCE_ROUTES", value_name = "FILE")]
    source_routes: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) peer: PeerFlags,
    // Off by default. Spares setting up passwords and certificates. Off because whoever reaches the node can then use
    // its keys or pose as a peer. Turn it on only on a network that nobody else can reach.
    // journal/020-on-separate-machines.md uses it for tests.
    /// Allow listening on non-loopback addresses without a password, TLS or peer certificates
    #[arg(long)]
    insecure: bool,
}

impl SecurityFlags {
    pub(crate) fn load(&self, node: &str) -> Result<Security> {
        let data = accepted_passwords(&self.password_file, PASSWORD)?;
        let admin = accepted_passwords(&self.admin_password_file, ADMIN_PASSWORD)?;
        let logins = Logins::new(data, admin).map_err(anyhow::Error::msg)?;

        let client_tls = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        let read = |[certificate, key]: [&Path; 2]| Ok(NodeCertificate::for_clients(certificate, key)?);
        let client_tls = client_tls.map(|files| pipes::load_all(files.into(), read)).transpose()?;
        if let Some(Err(problem)) = client_tls.as_ref().map(NodeCertificate::check_dates) {
            tracing::warn!("clients will refuse this node until its certificate is replaced: {problem}");
        }
        let peer_tls = self.peer.load(node)?;
        let source_ca = self.source_tls_ca.as_deref().map(|file| pipes::load(file, |it| Ok(Authorities::load(it)?)));
        Ok(Security {
            source_routes: self.source_routes.clone(),
            source_tls: source_ca.transpose()?.map(|authorities| Connector::new(&authorities, None)),
            logins,
            client_tls,
            peer_tls,
            insecure: self.insecure,
            plaintext_clients: self.plaintext_clients,
        })
    }
}

/// The flags for mutual TLS between nodes, which the watchdog also takes.
#[derive(clap::Args)]
pub(crate) struct PeerFlags {
    // Off by default, with --peer-key and --peer-ca, when a node listens only on loopback. Encrypts the peers' traffic
    // and makes each prove which node it is. A crash's longest gap was 93 and 128 ms with TLS, and 64 to 111 without.
    // Turn it on before listening on any other address, and on all nodes at once. See
    // journal/024-where-strangers-wait.md, and journal/034-a-will-and-its-executor.md for the gaps.
    /// Require mutual TLS between nodes, with this PEM certificate for the name NODE.CLUSTER.edkv
    #[arg(long, env = "EDKV_PEER_CERT", value_name = "FILE", requires = "peer_key")]
    peer_cert: Option<PathBuf>,
    /// The private key for --peer-cert
    #[arg(long, env = "EDKV_PEER_KEY", value_name = "FILE", requires = "peer_ca")]
    peer_key: Option<PathBuf>,
    /// The certificate authorities that sign the certificates of this cluster's nodes
    #[arg(long, env = "EDKV_PEER_CA", value_name = "FILE", requires = "peer_cert")]
    peer_ca: Option<PathBuf>,
}

impl PeerFlags {
    pub(crate) fn load(&self, node: &str) -> Result<Option<PeerTls>> {
        let Self { peer_cert: Some(certificate), peer_key: Some(key), peer_ca: Some(ca) } = self else {
            return Ok(None);
        };
        pipes::load_all([certificate, key, ca], |[certificate, key, ca]| {
            Ok(Some(PeerTls::load(node, certificate, key, ca)?))
        })
    }

    /// Passes these flags to `command`, and removes the passwords from its environment.
    pub(crate) fn pass_to(&self, command: &mut Command) {
        let flags = [("--peer-cert", &self.peer_cert), ("--peer-key", &self.peer_key), ("--peer-ca", &self.peer_ca)];
        for (flag, path) in flags {
            command.args(path.iter().flat_map(|path| [flag.as_ref(), path.as_os_str()]));
        }
        command.env_remove(PASSWORD).env_remove(ADMIN_PASSWORD);
    }
}

/// The password that a command sends: the first in `file`, or else the one in the environment `variable`.
pub(crate) fn password(file: Option<&Path>, variable: &str) -> Result<Option<Password>> {
    match file {
        Some(file) => Ok(Password::load_all(file)?.into_iter().next()),
        None => env::var_os(variable).map(|value| parse_variable(variable, value.as_bytes())).transpose(),
    }
}

/// The passwords that a node accepts: all those in `files`, or else the one in the environment `variable`.
fn accepted_passwords(files: &[PathBuf], variable: &str) -> Result<Vec<PasswordSource>> {
    match (files.first(), env::var_os(variable)) {
        // A Redis library that is given the same variable sends its line ending too.
        (None, Some(value)) => {
            let passwords = vec![parse_variable(variable, value.as_bytes())?, Password::verbatim(value.as_bytes())];
            return Ok(vec![PasswordSource { file: None, passwords }]);
        }
        (Some(file), Some(_)) => tracing::warn!("{variable} is ignored, since {} has the password", file.display()),
        (_, None) => {}
    }
    let mut accepted = Vec::new();
    for file in files {
        let passwords = pipes::load(file, |it| Ok(Password::load_all(it)?))?;
        if let count @ 2.. = passwords.len() {
            tracing::warn!("each of the {count} lines of {} is a password, and logs in by itself", file.display());
        }
        accepted.push(PasswordSource { file: Some(file.clone()), passwords });
    }
    Ok(accepted)
}

/// An empty variable is an error, so that a script that failed to fetch the secret starts no node without a password.
fn parse_variable(variable: &str, value: &[u8]) -> Result<Password> {
    // A shell drops the zero bytes of a UTF-16 file, and what is left could still pass for UTF-16.
    ensure!(
        str::from_utf8(value).is_ok(),
        "cannot use {variable}: it is not UTF-8. If it is from a file, name the file"
    );
    let mut passwords = Password::parse_all(value).map_err(|why| anyhow!("cannot use {variable}: {why}"))?;
    ensure!(passwords.len() == 1, "cannot use {variable}: it has several lines. Join them, or use a file of passwords");
    Ok(passwords.remove(0))
}
