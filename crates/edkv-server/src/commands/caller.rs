//! What the server keeps for each connection, beside its session.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::replica::{Now, Shard};
use edkv_session::{Attempt, Audited, Denial, Observed, Permissions, Right};
use edkv_store::Lookups;
use edkv_wire::ErrorReply;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::asker::Probe;
use super::backup::Backup;
use super::counting::{Counting, Logger};
use super::tickets::KnownLeads;
use super::{Context, Login, acl, client};
use crate::clock;
use crate::memory::Account;
use crate::observe::audit::{self, Topic, Who};
use crate::observe::clients::{Client, Usage};
use crate::observe::denials::{self, Denied};
use crate::observe::monitors::Monitor;

pub(crate) struct Caller {
    pub(super) context: &'static Context,
    account: Arc<Account>,
    pub(super) login: Login,
    /// The part that other connections can see.
    pub(super) client: Arc<Client>,
    pub(super) name: Vec<u8>,
    pub(super) counting: Counting,
    /// The running admin command's detail for the audit log.
    audit_detail: String,
    /// `Some` once the client has sent `ED.TICKET`.
    // Off by default. Keeps a write that the client has given up from landing after a later one. Off because the client
    // must revoke its tickets, and resend one write in each new term. Turn it on in a client that does both, as ours
    // do. See journal/bugs/124-a-put-that-was-given-up-landed-later.md.
    pub(super) known_leads: Option<KnownLeads>,
    /// What `ED.DEADLINE` has set.
    pub(super) deadline: Option<Time>,
    /// What `ED.BACKUP` is reading.
    pub(super) backup: Option<Box<Backup>>,
    /// Where the reply to the running `ED.TAIL` will be.
    pub(super) tailed: Option<super::tail::Tailed>,
    /// The number of the first [survey](super::survey) that may answer the running request.
    pub(super) awaited_survey: u64,
    /// When the client last sent `CLUSTER NODES`.
    pub(super) listed_at: Option<Time>,
    /// `Some` once the client has sent `MONITOR`.
    pub(super) monitor: Option<Arc<Monitor>>,
    /// `Some` while the running command [changes the placement](super::asker).
    pub(crate) probes: Option<mpsc::Receiver<Probe>>,
    /// When the connection first did so.
    pub(super) first_change_at: Option<Instant>,
}

impl Caller {
    pub(crate) fn new(context: &'static Context, who: Who, local_address: SocketAddr, account: Arc<Account>) -> Self {
        let login = Login::after_entrance(&context.security, who);
        let permissions = login.grant.clone().into();
        let client = context.metrics.clients.add(who.address, local_address, clock::now().time, permissions);
        acl::bring_up_to_date(context, &client);
        Self {
            context,
            account,
            login,
            client,
            name: Vec::new(),
            counting: Counting::new(context.metrics.traffic.for_this_thread()),
            audit_detail: String::new(),
            known_leads: None,
            deadline: None,
            backup: None,
            tailed: None,
            awaited_survey: 0,
            listed_at: None,
            monitor: None,
            probes: None,
            first_change_at: None,
        }
    }

    /// Call in each task that the connection moves to. `task` is woken when the connection [is killed](Self::is_killed).
    pub(crate) fn move_here(&mut self, task: Waker) {
        self.counting.move_to(self.context.metrics.traffic.for_this_thread());
        self.client.wake_through(task);
    }

    /// Lets other connections find the session's `inbox`.
    pub(crate) fn list_inbox(&self, inbox: &Arc<edkv_push::Inbox>) {
        self.client.inbox.get_or_init(|| inbox.clone());
    }

    /// Whether `CLIENT KILL` has named this connection. It must then be closed at once.
    pub(crate) fn is_killed(&self) -> bool {
        self.client.is_killed()
    }

    /// Whether the cluster is handing over to its standby.
    pub(crate) fn is_retired(&self) -> bool {
        self.client.is_retired()
    }

    /// Whether a backup is keeping a shard's snapshot alive.
    pub(crate) fn holds_snapshot(&self) -> bool {
        self.backup.as_deref().is_some_and(Backup::holds_snapshot)
    }

    /// Whether the node is about to exit.
    pub(crate) fn is_dismissed(&self) -> bool {
        self.client.is_dismissed()
    }

    /// The heap memory that the caller holds.
    pub(crate) fn memory(&self) -> usize {
        self.name.capacity() + self.known_leads.as_ref().map_or(0, KnownLeads::memory) + self.counting.withheld.memory()
    }

    /// Starts to fetch what the caller points to.
    #[inline]
    pub(crate) fn prefetch_heap(&self) {
        ed_raft::prefetch(&*self.client);
        ed_raft::prefetch(&*self.account);
    }

    /// Goes one pointer further than [`Self::prefetch_heap`].
    #[inline]
    pub(crate) fn prefetch_further(&self) {
        self.client.permissions.prefetch();
        self.account.prefetch();
    }

    /// The next requests to run may have reached the socket as early as `time`.
    #[inline]
    pub(crate) fn note_arrival(&mut self, time: Time) {
        self.counting.stopwatch.note_arrival(time);
    }

    /// Call before each [`Session::run`](super::Session::run).
    #[inline]
    pub(crate) fn begin_run(&mut self) {
        self.counting.begin_run(self.context.metrics);
    }

    /// The figures that `CLIENT LIST` shows.
    pub(crate) fn usage(&self) -> &Usage {
        &self.client.usage
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.client.usage.output_bytes.add(bytes as u64);
        self.counting.thread.lock().output_bytes += bytes as u64;
    }

    /// Sets the detail that the audit log shows for the running admin command. Arguments may hold keys and values, so the
    /// log gets only this and the command's name.
    pub(super) fn describe_for_audit(&mut self, detail: impl Display) {
        self.audit_detail = detail.to_string();
    }

    /// Fails unless the user's patterns cover every key. `admin` may count the keys, although it may read none.
    pub(super) fn check_may_count_keys(&self) -> Result<(), ErrorReply> {
        let grant = self.client.permissions.grant();
        if grant.user().selectors().iter().any(|it| it.allows_all_keys(edkv_session::KeyAccess::Read)) {
            return Ok(());
        }
        Err(ErrorReply::Other("NOPERM this reply counts all keys, so it needs the pattern `*`".into()))
    }

    /// The client, for the logs. A login that came before its user has changed its name since.
    fn who(&self) -> Who {
        let grant = self.client.permissions.grant();
        if grant.is_logged_in() { self.login.who.named(grant.name()) } else { self.login.who }
    }
}

impl edkv_session::Caller for Caller {
    fn id(&self) -> u64 {
        self.account.id()
    }

    #[inline]
    fn has(&self, right: Right) -> bool {
        match right {
            Right::Data => self.login.rights.data,
            Right::Admin => self.login.rights.admin,
        }
    }

    #[inline]
    fn permissions(&self) -> &Permissions {
        &self.client.permissions
    }

    #[inline]
    fn may_have_given_up(&mut self, shard: &Shard) -> bool {
        self.known_leads.as_mut().is_some_and(|leads| leads.may_be_given_up(&self.client, shard))
    }

    /// The time of the request is from before the lock, and another client may have written since.
    #[inline]
    fn is_past_deadline(&self) -> bool {
        self.deadline.is_some_and(|deadline| clock::boot_time() >= deadline)
    }

    fn has_deadline(&self) -> bool {
        self.deadline.is_some()
    }

    fn is_peer(&self) -> bool {
        self.client.shown.lock().is_forwarded
    }

    fn may_forward_until(&self, time: Time) -> bool {
        let mut until = self.client.forwarded_until.lock();
        *until = time.max(*until);
        !self.client.is_killed()
    }

    fn connected_at(&self) -> Time {
        self.client.connected_at
    }

    fn has_read_masters_since(&self, time: Time) -> bool {
        // As `redis-cli --cluster` does. A library may only have passed that command on, and kept its own list.
        self.client.labels.lock().library.is_empty() && self.listed_at > Some(time)
    }

    fn free_bytes(&self) -> usize {
        self.account.free_bytes()
    }

    fn note_progress(&self, now: Time, kept_bytes: usize) {
        self.account.note_progress(now, kept_bytes + self.name.capacity());
    }

    fn audit(&mut self, name: &'static str, what: Audited) {
        let (who, detail) = (self.who(), std::mem::take(&mut self.audit_detail));
        match what {
            Audited::Forbidden => self
                .note_denial(&Denial { command: name, reason: "command", object: name.replace(' ', "|") }, "toplevel"),
            // A relay asks many times a second, and only its first request is described. A restore's keys are not.
            Audited::Done if matches!(name, "ed.tail" | "ed.archive") && detail.is_empty() => {}
            Audited::Done => audit::record(Topic::Done(name), who, detail),
            // Log only the error's code, because its text may quote the request.
            Audited::Failed(error) => {
                audit::record(Topic::Failed(name), who, format!("{} {detail}", error.code()).trim_end());
            }
        }
    }

    #[inline(always)]
    fn observes_next(&mut self) -> bool {
        self.counting.observes_next()
    }

    fn observe(&mut self, command: &Observed) {
        self.counting.observe(self.context, &self.client, command);
    }

    fn note_denial(&mut self, denial: &Denial, context: &'static str) {
        let (Denial { command, reason, object }, mut info) = (denial.clone(), String::new());
        let detail = if reason == "command" { String::new() } else { format!("on a {reason}") };
        audit::record(Topic::Forbidden(command), self.who(), detail);
        client::describe(&self.client, clock::now().time, &mut info);
        let user = self.who().user.to_string();
        denials::record(Denied { reason, context, object, user }, info.trim_end().to_owned());
    }

    #[inline]
    fn begin_command(&mut self, name: &'static str) {
        self.counting.begin_command(name);
    }

    #[inline]
    fn end_attempt(&mut self, input: &[u8], offset: usize, now: Now, attempt: Attempt) {
        let log =
            Logger { slowlog: &self.context.metrics.slowlog, cluster: self.context.host.cluster, client: &self.client };
        self.counting.end_attempt(log, (input, offset), now, attempt);
    }

    #[inline]
    fn count_call(&mut self) {
        self.counting.count_call();
    }

    fn count_error(&mut self, command: Option<&'static str>, error: &ErrorReply) {
        self.counting.count_error(command, error.code());
    }

    fn count_late_error(&mut self, command: &'static str, error: &ErrorReply) {
        if error.code() == "LOST" {
            self.context.metrics.losses_reported.inc();
        }
        self.counting.count_late_error(command, error.code());
    }

    #[inline]
    fn count_lookups(&mut self, lookups: Lookups) {
        self.counting.lookups += lookups;
    }

    fn note_pushes(&mut self, subscriptions: [usize; 3], is_tracking: bool) {
        let mut labels = self.client.labels.lock();
        (labels.subscriptions, labels.is_tracking) = (subscriptions, is_tracking);
    }

    fn count_call_without_slots(&self) {
        self.context.metrics.calls_without_slots.inc();
    }

    fn count_sync(&mut self, took: Duration) {
        self.context.metrics.syncs.observe(took);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.context.metrics.clients.remove(&self.client);
        self.counting.set_blocked(false);
        // A client that has given up has seen the worst latency of all.
        self.counting.release(u64::MAX, clock::boot_time(), &self.context.metrics.slowlog);
        self.context.memory.discard(self.backup.take().into_iter().map(|backup| backup as _).collect());
    }
}
