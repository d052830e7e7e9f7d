//! Passwords, users and TLS.

mod authentication;
mod certificates;
pub(crate) mod peer_tls;
mod revocation;
mod secret_files;
pub(crate) mod users;
