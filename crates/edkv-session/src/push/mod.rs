//! A session's part in what [`edkv_push`] sends unasked. Each file has one part's state, and its commands.
//!
//! A push is written between two replies, and so is charged to the connection like a reply.

pub(crate) mod leads;
pub(crate) mod publishing;
pub(crate) mod silence;
pub(crate) mod subscribing;
pub(crate) mod tracking;

use std::sync::Arc;

use edkv_push::{Hub, Inbox, Kind, Notice};
use edkv_wire::resp::{Protocol, Writer};

use self::leads::Leads;
use self::publishing::Outbox;
use self::silence::Silence;
use self::subscribing::Subscriptions;
use self::tracking::Caching;
use crate::commands::Progress;
use crate::{Args, Call, Caller, Grant, KeyAccess, Node, Result, Stop, bad_input};

/// A connection that has this much unsent output when a push comes is closed, as in Redis.
const MAX_UNSENT_BYTES: usize = 32 << 20;

pub(crate) struct Pushes {
    pub(crate) inbox: Arc<Inbox>,
    /// Whether the connection has ever used any of the parts below. Until then a command pays only for this flag.
    is_used: bool,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) leads: Leads,
    pub(crate) outbox: Outbox,
    caching: Option<Box<Caching>>,
    silence: Silence,
    /// The pushes that came while a read's reply was withheld. An invalidation must not overtake that reply.
    deferred: Option<Box<Writer>>,
    /// The client has missed a push, so the connection must be closed.
    pub(crate) has_missed: bool,
}

impl Pushes {
    pub(crate) fn new(inbox: Arc<Inbox>) -> Self {
        let (subscriptions, leads, outbox, silence) = Default::default();
        Self {
            inbox,
            is_used: false,
            subscriptions,
            leads,
            outbox,
            silence,
            caching: None,
            deferred: None,
            has_missed: false,
        }
    }

    #[inline(always)]
    pub(crate) fn is_used(&self) -> bool {
        self.is_used
    }

    #[inline]
    pub(crate) fn memory(&self) -> usize {
        if !self.is_used {
            return 0;
        }
        let boxed =
            self.caching.as_deref().map_or(0, Caching::memory) + self.deferred.as_deref().map_or(0, Writer::memory);
        self.subscriptions.memory() + self.outbox.memory() + boxed
    }

    /// Whether a user with `grant` could have asked for all that the connection is sent.
    pub(crate) fn are_allowed<N: Node>(&self, grant: &Grant) -> bool {
        let request: Args = &[b"client", b"tracking", b"on"];
        let may_track = || N::table().named(request[0]).is_some_and(|row| grant.check(row, request).is_ok());
        self.subscriptions.are_allowed::<N>(grant) && (self.caching.is_none() || may_track())
    }

    /// See [`Subscriptions::thin_out`].
    pub(crate) fn thin_out(&mut self, hub: &Hub) -> bool {
        self.subscriptions.thin_out(&hub.broker, &self.inbox)
    }

    /// The connection has ended, with this many gaps closed.
    pub(crate) fn close(&mut self, hub: &Hub, closed_gaps: u64) {
        self.reset(hub);
        self.inbox.close();
        self.outbox.send_rest(&hub.broker, closed_gaps);
    }

    /// Ends the subscriptions and the tracking, without a word to the client.
    fn reset(&mut self, hub: &Hub) {
        self.subscriptions.clear(&hub.broker, &self.inbox);
        self.caching.take().into_iter().for_each(|caching| caching.end(&hub.tracking));
        (_, self.deferred) = (self.inbox.take(), None);
    }
}

/// Runs a request of a connection that [has used](Pushes::is_used) pushes.
pub(crate) fn around<N: Node>(call: &mut Call<N>, run: impl FnOnce(&mut Call<N>) -> Result) -> Result {
    silence::around(call, |call| {
        check_listener(call)?;
        let result = run(call);
        if !matches!(result, Err(Stop::Suspend(_))) {
            tracking::end_exception(call);
        }
        result
    })
}

/// Refuses most commands of a connection that [only listens](Call::only_listens).
fn check_listener<N: Node>(call: &mut Call<N>) -> Result {
    let Some(command) = call.command else { return Ok(()) };
    let is_allowed = || command.name.ends_with("subscribe") || matches!(command.name, "ping" | "quit" | "reset");
    if call.only_listens() && !is_allowed() {
        return Err(bad_input(format!(
            "Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context",
            command.name
        )));
    }
    Ok(())
}

/// Sends the messages that are due, and writes what is in the inbox. Call this only between two replies.
pub(crate) fn exchange<N: Node>(call: &mut Call<N>) {
    publishing::send_due(call);
    let mut mail = call.pushes.inbox.take();
    leads::check(call, &mail.notices);
    let is_withheld = matches!(call.progress, Some(Progress::Withheld(_)));
    let has_news = !mail.notices.is_empty() || !mail.invalidations.keys.is_empty() || !mail.redirected.keys.is_empty();
    let Call { pushes, replies, caller, .. } = call;
    pushes.is_used = true;
    pushes.has_missed |= mail.has_missed || (has_news && replies.backlog() >= MAX_UNSENT_BYTES);
    if pushes.has_missed || replies.is_closing() {
        return;
    }
    pushes.deferred.take_if(|_| !is_withheld).inspect(|deferred| replies.tail().append(deferred));
    let out = match is_withheld {
        true => pushes.deferred.get_or_insert_with(|| Box::new(replies.tail().sibling())),
        false => replies.tail(),
    };
    let permissions = caller.permissions();
    for notice in std::mem::take(&mut mail.notices) {
        match notice {
            // Such a client would take the message for a reply.
            _ if out.protocol() == Protocol::Resp2 && pushes.subscriptions.is_empty() => {}
            Notice::Delivery(it) if !permissions.allows_channel(&it.name, it.kind == Kind::Pattern) => {
                pushes.has_missed = true;
                return;
            }
            Notice::Delivery(it) if it.key().is_some_and(|key| !permissions.allows_key(key, KeyAccess::Read)) => {}
            Notice::Delivery(it) => it.write(out),
            Notice::Ended(channel) => pushes.subscriptions.note_end(&channel, out),
        }
    }
    let is_subscriber = !pushes.subscriptions.is_empty();
    if let Some(caching) = pushes.caching.as_deref_mut() {
        tracking::pass_on(permissions, caching, std::mem::take(&mut mail.invalidations), is_subscriber, out);
    }
    tracking::write_all(&mail.redirected, false, is_subscriber, out);
    pushes.has_missed |= out.overflow().is_some();
}

impl<N: Node> Call<'_, N> {
    /// Whether the connection is a subscriber in RESP2, where a reply cannot be told from a message.
    pub(crate) fn only_listens(&mut self) -> bool {
        !self.pushes.subscriptions.is_empty() && self.out().protocol() == Protocol::Resp2
    }

    /// Whether the client may cache what it reads. Only a shard's leader invalidates such a read.
    #[inline]
    pub(crate) fn is_tracking(&self) -> bool {
        self.pushes.caching.is_some()
    }

    /// Whether the client expects invalidations for the keys that the running command reads.
    pub(crate) fn tracks_reads(&self) -> bool {
        self.pushes.caching.as_ref().is_some_and(|it| it.notes_reads())
    }

    /// The session's part of `RESET`: ends the transaction, the subscriptions, the tracking and any `CLIENT REPLY`.
    pub fn reset(&mut self) -> Result {
        if self.pushes.thin_out(self.node.hub()) {
            return Err(Stop::Suspend(crate::Suspended::Yielding));
        }
        self.transaction.end(self.node);
        crate::commands::feed::stop_following(self);
        self.routing.is_readonly = false;
        self.pushes.silence = Silence::None;
        self.pushes.reset(self.node.hub());
        self.report_pushes();
        Ok(())
    }

    /// Whether the running command is a step of a `MULTI`, whose reply is an element of an array.
    pub fn is_in_exec(&self) -> bool {
        self.command_name() == "exec"
    }

    fn report_pushes(&mut self) {
        let subscriptions = Kind::ALL.map(|kind| self.pushes.subscriptions.count(kind));
        self.caller.note_pushes(subscriptions, self.is_tracking());
    }
}
