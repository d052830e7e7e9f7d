//! `PUBLISH` and `SPUBLISH`, which have connections of their own.
//!
//! A node holds a message while a subscriber's node is slow, and with it all that follows on its connection. A message
//! still follows the earlier calls on its shard, since it may tell of what those wrote.

use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::answer::Convert;
use crate::call::{Access, CallKind, Request};
use crate::scope::Ticket;
use crate::{Client, Pending, commands};

pub(crate) struct Publisher {
    /// Sends only messages.
    own: Client,
    /// The task of the last message that had to wait for an earlier call. That call's timeout bounds the wait.
    last_waiting: Mutex<Option<JoinHandle<()>>>,
}

impl Publisher {
    pub(crate) fn beside(client: &Client) -> Self {
        let _runtime = client.pools().runtime.enter();
        Self { own: client.unshared(), last_waiting: Mutex::default() }
    }

    /// Starts a message of `client`.
    pub(crate) fn start<T>(
        &self,
        client: &Client,
        request: Request,
        ticket: Option<Ticket>,
        convert: Convert<T>,
    ) -> Pending<T> {
        let mut last_waiting = self.last_waiting.lock();
        let earlier_message = last_waiting.take().filter(|task| !task.is_finished());
        let earlier_calls = [CallKind::Immediate, CallKind::Withheld].map(|kind| {
            client.is_busy_at(request.slot, kind).then(|| {
                // As a read, the mark is answered after the earlier writes to its key.
                let mut mark = commands::mark(request.key());
                (mark.access, mark.kind) = (Access::Read, kind);
                client.start(mark, None, Some)
            })
        });
        let (own, began, (caller, outcome)) = (self.own.clone(), Instant::now(), oneshot::channel());
        let (shard, access) = (client.shard_of(request.key()), request.access);
        let submit = move || _ = own.submit(request, caller, ticket, Some(began));
        if earlier_message.is_none() && earlier_calls.iter().all(Option::is_none) {
            submit();
        } else {
            *last_waiting = Some(client.pools().runtime.spawn(async move {
                if let Some(message) = earlier_message {
                    _ = message.await;
                }
                for calls in earlier_calls.into_iter().flatten() {
                    _ = calls.await;
                }
                submit();
            }));
        }
        Pending { outcome, convert, shard, access, write: None, observer: None }
    }
}
