//! The open client connections, for `CLIENT LIST` and `CLIENT KILL`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use ed_raft::Time;
use edkv_push::Inbox;
use edkv_session::Permissions;
use parking_lot::Mutex;

use crate::net::users::Shown;

/// Labels are cut to this length, so that a connection's fixed charge of memory covers them.
const MAX_LABEL_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct Clients {
    /// By id. Bounded by `max_clients`, and by the clients' share of memory.
    open: Mutex<BTreeMap<u64, Arc<Client>>>,
    /// Until when a forwarded write of a connection that is no longer listed may land. Read this after the list.
    pub(crate) closed_forwarded_until: Mutex<Time>,
    /// How many connections have been admitted, and so the latest id.
    pub(crate) received: AtomicU64,
    /// How many were turned away for lack of room.
    pub(crate) rejected: AtomicU64,
}

/// The part of a session that other connections can see.
pub(crate) struct Client {
    pub(crate) id: u64,
    pub(crate) address: SocketAddr,
    pub(crate) local_address: SocketAddr,
    pub(crate) connected_at: Time,
    pub(crate) activity: Mutex<Activity>,
    pub(crate) labels: Mutex<Labels>,
    pub(crate) usage: Usage,
    pub(crate) permissions: Permissions,
    /// Set by `ED.TICKET`. Whoever knows it may close the connection.
    pub(crate) secret: OnceLock<u64>,
    /// For `CLIENT TRACKING` with `REDIRECT`.
    pub(crate) inbox: OnceLock<Arc<Inbox>>,
    /// The connection awaits a change of the users. If that removes its own user, it must still get the reply.
    pub(crate) is_changing_users: AtomicBool,
    pub(crate) shown: Mutex<Shown>,
    /// Until when a forwarded write may land. Whoever reads this after [`Self::kill`] has the last word.
    pub(crate) forwarded_until: Mutex<Time>,
    is_killed: AtomicBool,
    is_dismissed: AtomicBool,
    is_retired: AtomicBool,
    task: Mutex<Waker>,
}

/// A session's state after it last ran commands.
#[derive(Clone, Copy)]
pub(crate) struct Activity {
    pub(crate) at: Time,
    pub(crate) command: &'static str,
    pub(crate) is_blocked: bool,
    pub(crate) is_in_multi: bool,
}

/// A connection's buffers after its last turn, in bytes, and its totals.
#[derive(Default)]
pub(crate) struct Usage {
    pub(crate) unread: Figure,
    pub(crate) input_memory: Figure,
    pub(crate) unsent: Figure,
    pub(crate) reply_memory: Figure,
    pub(crate) multi_memory: Figure,
    pub(crate) memory: Figure,
    pub(crate) input_bytes: Figure,
    pub(crate) output_bytes: Figure,
    pub(crate) commands: Figure,
}

/// A number that only the connection's own task writes, so that a write is a plain store.
#[derive(Default)]
pub(crate) struct Figure(AtomicU64);

impl Figure {
    #[inline]
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[inline]
    pub(crate) fn set(&self, value: usize) {
        self.0.store(value as u64, Relaxed);
    }

    #[inline]
    pub(crate) fn add(&self, more: u64) {
        self.0.store(self.get() + more, Relaxed);
    }
}

/// What a client has said about itself. Each text is a [`label`].
#[derive(Default)]
pub(crate) struct Labels {
    pub(crate) name: String,
    pub(crate) library: String,
    pub(crate) library_version: String,
    pub(crate) is_resp3: bool,
    pub(crate) is_monitor: bool,
    /// How many of each [kind](edkv_push::Kind).
    pub(crate) subscriptions: [usize; 3],
    pub(crate) is_tracking: bool,
}

/// A client's text, shortened, and without the spaces and line breaks by which it could forge a line of `CLIENT LIST`.
pub(crate) fn label(text: &[u8]) -> String {
    text.iter().take(MAX_LABEL_BYTES).map(|&byte| if byte.is_ascii_graphic() { byte.into() } else { '?' }).collect()
}

impl Clients {
    /// Lists a new connection, until [`Self::remove`].
    pub(crate) fn add(
        &self,
        address: SocketAddr,
        local_address: SocketAddr,
        now: Time,
        permissions: Permissions,
    ) -> Arc<Client> {
        let client = Arc::new(Client {
            id: self.received.fetch_add(1, Relaxed) + 1,
            address,
            local_address,
            connected_at: now,
            activity: Mutex::new(Activity { at: now, command: "NULL", is_blocked: false, is_in_multi: false }),
            labels: Mutex::default(),
            usage: Usage::default(),
            permissions,
            secret: OnceLock::new(),
            inbox: OnceLock::new(),
            is_changing_users: AtomicBool::new(false),
            shown: Mutex::default(),
            forwarded_until: Mutex::new(Time::ZERO),
            is_killed: AtomicBool::new(false),
            is_dismissed: AtomicBool::new(false),
            is_retired: AtomicBool::new(false),
            task: Mutex::new(Waker::noop().clone()),
        });
        self.open.lock().insert(client.id, client.clone());
        client
    }

    pub(crate) fn remove(&self, client: &Client) {
        let mut until = self.closed_forwarded_until.lock();
        *until = (*until).max(*client.forwarded_until.lock());
        self.open.lock().remove(&client.id);
    }

    pub(crate) fn get(&self, id: u64) -> Option<Arc<Client>> {
        self.open.lock().get(&id).cloned()
    }

    pub(crate) fn count(&self) -> usize {
        self.open.lock().len()
    }

    /// The open connections, oldest first.
    pub(crate) fn all(&self) -> Vec<Arc<Client>> {
        self.open.lock().values().cloned().collect()
    }
}

impl Client {
    /// Registers `task`, to be woken if the connection is killed, or is a monitor and has lines.
    pub(crate) fn wake_through(&self, task: Waker) {
        *self.task.lock() = task;
    }

    pub(crate) fn wake(&self) {
        self.task.lock().wake_by_ref();
    }

    pub(crate) fn kill(&self) {
        self.is_killed.store(true, Relaxed);
        self.wake();
    }

    /// Tells the connection to close as soon as nothing is under way on it.
    pub(crate) fn dismiss(&self) {
        if !self.is_dismissed.swap(true, Relaxed) {
            self.wake();
        }
    }

    /// Tells the connection to run no more requests, and to close once the earlier ones are answered.
    pub(crate) fn retire(&self) {
        self.is_retired.store(true, Relaxed);
        self.wake();
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.is_retired.load(Relaxed)
    }

    pub(crate) fn is_dismissed(&self) -> bool {
        self.is_dismissed.load(Relaxed)
    }

    pub(crate) fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }
}
