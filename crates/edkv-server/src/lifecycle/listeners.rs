//! Binds a node's ports.

use edkv_cluster::NodeEntry;
use edkv_secure::names::resolve;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::net::TcpListener;

use super::error::Error;
use super::options::Options;
use crate::net::accept::BACKLOG;
use crate::net::security::Port;

/// The listening sockets. A node binds them before it joins a cluster and keeps them, so that no caller finds a port
/// closed in between.
#[derive(Clone, Default)]
pub(crate) struct Listeners {
    pub(crate) client: Option<Arc<TcpListener>>,
    pub(crate) peer: Option<Arc<TcpListener>>,
    pub(crate) http: Option<Arc<TcpListener>>,
    pub(crate) replica: Option<Arc<TcpListener>>,
}

impl Listeners {
    /// The local addresses of the client port and the replica port.
    pub(crate) fn for_clients(&self) -> Vec<SocketAddr> {
        self.client.iter().chain(&self.replica).filter_map(|it| it.local_addr().ok()).collect()
    }

    /// Binds each port that is not bound yet, if a flag or `entry` gives its address.
    pub(crate) async fn bind(&mut self, options: &Options, entry: Option<&NodeEntry>) -> Result<(), Error> {
        let ports = [
            (Port::Client, &mut self.client, options.listen_client.as_ref().or(entry.map(|entry| &entry.client))),
            (Port::Peer, &mut self.peer, options.listen_peer.as_ref().or(entry.map(|entry| &entry.peer))),
            (Port::Http, &mut self.http, options.listen_http.as_ref().or(entry.and_then(|entry| entry.http.as_ref()))),
            (
                Port::Replica,
                &mut self.replica,
                options.listen_replica.as_ref().or(entry.and_then(|it| it.replica.as_ref())),
            ),
        ];
        for (port, listener, address) in ports {
            if let Some(address) = address.filter(|_| listener.is_none()) {
                *listener = Some(Arc::new(bind(options, port, address).await?));
            }
        }
        Ok(())
    }
}

async fn bind(options: &Options, port: Port, address: &str) -> Result<TcpListener, Error> {
    let failed = |error| Error::Listen(port.name(), address.into(), error);
    let resolved = resolve(address).await.map_err(failed)?;
    if let Some(flags) = resolved.iter().find_map(|&resolved| options.security.missing_for(port, resolved)) {
        return Err(Error::Exposed(port.name(), address.into(), flags));
    }
    if resolved.iter().any(|&resolved| options.security.exposes_passwords(port, resolved)) {
        return Err(Error::ClearText(port.name(), address.into()));
    }
    let listener = TcpListener::bind(resolved.as_slice()).await.map_err(failed)?;
    rustix::net::listen(&listener, BACKLOG).map_err(io::Error::from)?;
    Ok(listener)
}
