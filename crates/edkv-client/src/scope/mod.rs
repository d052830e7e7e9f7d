//! Scopes: the reads and writes of one unit of work, and the sync that makes them durable.

mod state;

use std::sync::Arc;
use std::time::{Duration, Instant};

use edkv_wire::Receipt;
use tokio::sync::watch;

use self::state::{Moment, ScopeState, ShardPlan};
use crate::answer::Convert;
use crate::call::{Access, Outcome, Request, Shape, error_of};
use crate::commands::{self, Command, ReadCommands, WriteCommands};
use crate::{Answer, Cause, Client, Error, Fate, Pending, Put, Reply, Response};

/// One unit of work, such as one charge. A scope records the receipts of its operations, so that [`sync`](Self::sync)
/// knows which shards to sync, and from which receipts.
///
/// Clones refer to the same scope, and may be used from several tasks. As with a [`Client`], an operation starts when
/// it is made. The scope records the outcome even if the operation's future is dropped.
#[derive(Clone)]
pub struct Scope {
    client: Client,
    state: Arc<watch::Sender<ScopeState>>,
}

/// Attached to a scope's call, to record the call's outcome in the scope's state.
pub(crate) struct Ticket {
    state: Arc<watch::Sender<ScopeState>>,
    number: u64,
}

impl Ticket {
    pub(crate) fn record_outcome(self, request: &Request, outcome: &Outcome) {
        self.state.send_modify(|state| {
            let failure = state.end(self.number);
            match outcome.as_ref().map(|response| response.value.receipt) {
                Ok(Some(receipt)) if request.shape == Shape::Receipt => state.note_mark(receipt),
                Ok(Some(receipt)) => state.note(Some(request.key().to_vec()), receipt),
                Ok(None) => unreachable!("a scope makes only calls that earn a receipt"),
                Err(_) => {}
            }
            match error_of(outcome) {
                Some(unknown @ Error::Unknown { .. }) => state.poison(unknown),
                Some(Error::Lost(lost)) => state.note_loss(lost.losses[0]),
                Some(error) if needs_success(request) => {
                    failure.get_or_init(|| error);
                    state.note_failure();
                }
                _ => {}
            }
        });
    }
}

/// Whether the request's failure must fail a sync. A failed read leaves at most a receipt. But a sync must not appear to
/// cover a failed write, or work done after a failed mark.
fn needs_success(request: &Request) -> bool {
    request.access != Access::Read
}

impl Scope {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, state: Arc::default() }
    }

    /// Stores a value.
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        self.start(commands::put(key.as_ref(), value.as_ref(), Put::default()), Response::receipt_only)
    }

    /// Stores a value that is deleted after `ttl`.
    pub fn put_for(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, ttl: Duration) -> Pending<Answer<()>> {
        let options = Put { ttl: Some(ttl), durable: false };
        self.start(commands::put(key.as_ref(), value.as_ref(), options), Response::receipt_only)
    }

    /// Reads a value. Until a sync succeeds, a failover may still erase the value.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Answer<Option<Vec<u8>>>> {
        self.start(commands::get(key.as_ref(), false), Response::stored_value)
    }

    /// Deletes a key, and returns whether the key existed.
    pub fn del(&self, key: impl AsRef<[u8]>) -> Pending<Answer<bool>> {
        self.start(commands::del(key.as_ref(), false), Response::existed)
    }

    /// Like [`Client::command`], but with a receipt, so that the scope's sync covers what the command read or wrote.
    /// The command is treated as a write. For one that only reads, prefer [`query`](ReadCommands::query).
    pub fn command(&self, name: &str, key: impl AsRef<[u8]>, rest: &[&[u8]]) -> Pending<Answer<Reply>> {
        self.start(commands::any(name, key.as_ref(), rest, Shape::Marked, Access::Write), |it| it.with_receipt(Some))
    }

    /// Marks `key`'s shard. Once the mark is answered, every sync of this scope covers all clients' work on that shard,
    /// and on every shard that splits have parted from it.
    /// Use a mark before work that is done with another Redis client.
    pub fn mark(&self, key: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        self.start(commands::mark(key.as_ref()), Response::receipt_only)
    }

    /// Marks every shard.
    pub fn mark_all(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let scope = self.clone();
        let marks = self.client.on_every_shard(move |key| scope.mark(key));
        async move { marks.await.map(drop) }
    }

    /// Adds a receipt from elsewhere, such as a queue message, so that the next sync covers the receipt. If the receipt
    /// cannot belong to this cluster, every sync fails.
    pub fn adopt(&self, receipt: Receipt) {
        self.state.send_modify(|state| state.note(None, receipt));
    }

    /// Makes durable every operation that the scope began before this call, after waiting for any still in flight. The
    /// shards are synced in parallel, and all of this has one `timeout`.
    ///
    /// # Errors
    ///
    /// - After [`Error::Lost`] or [`Error::Unknown`], every later sync of this scope fails too. Redo the work in a new
    ///   scope.
    /// - After [`Error::Unavailable`], or if the future is dropped, the scope is unchanged. Sync again.
    /// - [`Error::Rejected`] means that a write or mark that the sync waited for has failed, or that an earlier one
    ///   failed and has not been awaited.
    pub async fn sync(&self) -> Result<(), Error> {
        let (mut changes, called_at) = (self.state.subscribe(), Instant::now());
        let (begun, earlier) = {
            let state = changes.borrow();
            (state.now(), state.in_flight())
        };
        let ended = changes.wait_for(|state| state.has_ended_all_before(begun));
        let plan = ended.await.expect("the scope holds the sender").plan(&earlier)?;
        if let Some(first) = plan.shards.first().filter(|_| Instant::now() >= self.client.deadline(called_at)) {
            return Err(Error::Unavailable { shard: first.from.shard, cause: Cause::BehindEarlierCall });
        }

        if let Some(last) = plan.shards.iter().map(|it| it.from.shard).max()
            && !self.client.knows(last)
        {
            self.client.look_for(last, called_at).await?;
        }
        let syncs: Vec<_> =
            plan.shards.iter().map(|part| (part, self.client.sync_since(part.from, called_at))).collect();
        let (mut result, mut confirmations) = (Ok(()), Vec::new());
        for (part, sync) in syncs {
            match sync.await {
                Ok(next) => confirmations.push(self.confirm(part, plan.made_at, next.receipt, called_at)),
                Err(Error::Lost(lost)) => self.state.send_modify(|state| state.cut(part.from, lost.losses[0])),
                Err(error) => result = result.and(Err(error)),
            }
        }
        for confirmation in confirmations {
            result = result.and(confirmation.await);
        }
        self.judge_operations_after_cuts(called_at).await;
        // Check the state again: another task's sync may have found a loss in the meantime.
        self.state.borrow().health()?;
        result.inspect(|()| self.state.send_modify(|state| state.forget_through(plan.made_at)))
    }

    /// Records a shard's successful sync, once the shard has vouched for the adopted receipts that the sync left
    /// unproven. The queries start at once.
    fn confirm(
        &self,
        part: &ShardPlan,
        made_at: Moment,
        next: Receipt,
        began: Instant,
    ) -> impl Future<Output = Result<(), Error>> {
        let unreached = part.unreached(next);
        let unproven = part.unproven(next).filter(|_| unreached.is_none());
        let fates = Vec::from_iter(unproven.map(|receipt| self.client.fate_since(receipt, began)));
        async move {
            if let Some(receipt) = unreached {
                let error = Error::rejected(format!(
                    "the shard's history never issued the receipt {receipt}, or the shard has been split and its nodes \
                     must be upgraded"
                ));
                self.state.send_modify(|state| state.poison(error));
                return Ok(());
            }
            for fate in fates {
                if let Fate::Lost(loss) = fate.await?.value {
                    self.state.send_modify(|state| state.note_loss(loss));
                    return Ok(());
                }
            }
            self.state.send_modify(|state| state.synced(part, made_at, next));
            Ok(())
        }
    }

    /// Asks for the fate of each undecided operation. A sync reports only the first cut, and nothing on later epochs.
    async fn judge_operations_after_cuts(&self, began: Instant) {
        let undecided = self.state.borrow().undecided_after_cuts();
        let fates: Vec<_> =
            undecided.into_iter().map(|receipt| (receipt, self.client.fate_since(receipt, began))).collect();
        for (receipt, fate) in fates {
            if let Ok(fate) = fate.await {
                self.state.send_modify(|state| state.judged(receipt, fate.value == Fate::Durable));
            }
        }
    }

    fn start<T>(&self, request: Request, convert: Convert<T>) -> Pending<T> {
        let (state, mut number) = (self.state.clone(), 0);
        state.send_modify(|state| number = state.begin());
        let must_be_seen = needs_success(&request);
        let pending = self.client.start(request, Some(Ticket { state, number }), convert);
        if must_be_seen { self.forgiven_once_seen(pending) } else { pending }
    }

    /// Lets syncs succeed again once the caller has seen the failure of a write or mark.
    fn forgiven_once_seen<T>(&self, pending: Pending<T>) -> Pending<T> {
        let state = self.state.clone();
        pending.observed_by(move |outcome| {
            if error_of(outcome).is_some_and(|error| !matches!(error, Error::Unknown { .. } | Error::Lost(_))) {
                state.send_modify(ScopeState::failure_seen);
            }
            Ok(())
        })
    }
}

impl ReadCommands for Scope {
    fn run<T>(&self, command: Command<T>) -> Pending<T> {
        match command.request {
            Ok(request) => self.start(request, command.convert),
            // The command that could not be made may have been meant to write.
            Err(error) => {
                self.state.send_modify(ScopeState::note_failure);
                self.forgiven_once_seen(Pending::failed(error))
            }
        }
    }
}

impl WriteCommands for Scope {}
