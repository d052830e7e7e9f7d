//! A pool's connections to one node, and the calls that wait for a connection.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use edkv_secure::Credentials;
use tokio::sync::oneshot;

use super::Miss;
use super::connection::{Abandoned, Connection};
use super::pool::{Call, Replies};

pub(super) struct NodePool {
    pub(super) address: String,
    credentials: Credentials,
    abandoned: Arc<Abandoned>,
    /// The connection that has been idle longest is used next, as if each belonged to a separate client.
    idle: RefCell<VecDeque<Connection>>,
    /// A channel to each idle caller task.
    idle_callers: RefCell<Vec<oneshot::Sender<Call>>>,
    /// The calls that found every caller busy. The wait counts towards their latency. The generator's limit on requests
    /// in flight bounds their number.
    waiting: RefCell<VecDeque<Call>>,
}

impl NodePool {
    pub(super) fn new(address: String, credentials: Credentials, abandoned: Arc<Abandoned>) -> Self {
        Self {
            address,
            credentials,
            abandoned,
            idle: RefCell::default(),
            idle_callers: RefCell::default(),
            waiting: RefCell::default(),
        }
    }

    /// Opens a connection in advance. If that fails, a later call dials again, and counts as a miss if that fails too.
    pub(super) async fn open_spare(&self) {
        let opened = Connection::open(&self.address, &self.credentials, self.abandoned.clone()).await;
        self.idle.borrow_mut().extend(opened);
    }

    /// Hands `call` to an idle caller, or queues the call.
    pub(super) fn accept(&self, call: Call) {
        match self.idle_callers.borrow_mut().pop() {
            // Callers live as long as the event loop, so this cannot fail.
            Some(caller) => drop(caller.send(call)),
            None => self.waiting.borrow_mut().push_back(call),
        }
    }

    /// Waits for the next call for an idle caller.
    pub(super) async fn next_call(&self) -> Call {
        if let Some(call) = self.waiting.borrow_mut().pop_front() {
            return call;
        }
        let (caller, call) = oneshot::channel();
        self.idle_callers.borrow_mut().push(caller);
        let call = call.await.expect("the node pool outlives this wait");
        // The call did not wait for a connection, so unless it was redirected, any delay so far is the generator's
        // lateness.
        if call.redirects == 0 { Call { started: Instant::now(), ..call } } else { call }
    }

    /// Sends the command of `call`, and its follow-up, on one connection.
    pub(super) async fn exchange(&self, call: &Call) -> Result<Replies, Miss> {
        let idle = self.idle.borrow_mut().pop_front();
        let mut connection = match idle {
            Some(connection) => connection,
            // Boxed, since the TLS handshake's state would enlarge every exchange's future.
            None => Box::pin(Connection::open(&self.address, &self.credentials, self.abandoned.clone()))
                .await
                .map_err(|_| Miss::refused("cannot connect"))?,
        };
        let broken = |_| {
            self.idle.borrow_mut().clear();
            Miss::unknown("connection lost")
        };
        let first = connection.call(&call.command).await.map_err(broken)?;
        let second = match (call.follow_up)(&first) {
            Some(command) => Some(connection.call(&command).await.map_err(broken)?),
            None => None,
        };
        self.idle.borrow_mut().push_back(connection);
        Ok((first, second))
    }
}
