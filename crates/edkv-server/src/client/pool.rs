//! The pool of client threads. It uses as few threads as the load needs, and keeps those awake.
//!
//! Waking a thread costs more than a put, and sometimes takes a millisecond. A light load on many threads would let
//! each sleep between requests. So every connection starts on the first thread, and the [`Scaler`] adds threads as
//! utilization rises. A thread under heavy traffic busy-polls briefly before it sleeps.
//!
//! Consumers of the feed have a second pool. A round commits many shards at once, so their replies come in a burst,
//! and a put on the same thread would wait for all of them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use edkv_core::flow::tuning::POLL_ABOVE;
use edkv_core::flow::{Scaler, Utilization};
use edkv_timer::BusyPoll;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::balancer::Plan;
use super::load::{Meter, PollTime, Pool, Reading};
use crate::clock;
use crate::threads::{EventLoop, priority};

/// How many connections may wait for the thread that will serve them.
const MAX_WAITING: usize = 256;

/// One client's task. The pool may move the task to another thread between polls.
pub(crate) type Connection = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

pub(crate) struct ClientPool {
    clients: Threads,
    /// If this pool has no threads, consumers stay among the other clients.
    consumers: Threads,
}

/// The threads of one [`Pool`].
struct Threads {
    senders: Vec<mpsc::Sender<Connection>>,
    scaler: Mutex<Scaler>,
}

impl Threads {
    fn new(count: usize) -> (Self, Vec<mpsc::Receiver<Connection>>) {
        let (senders, receivers) = (0..count).map(|_| mpsc::channel(MAX_WAITING)).unzip();
        (Self { senders, scaler: Mutex::new(Scaler::new(count)) }, receivers)
    }

    async fn pass(&self, connection: Connection, to: usize) {
        // Client threads never exit, so this cannot fail.
        let _ = self.senders[to].send(connection).await;
    }
}

impl ClientPool {
    /// Serves consumers of the feed on `feed_loops`, and other clients on `loops`. Each of `loops` busy-polls for at
    /// most `busy_poll` before it sleeps.
    pub(crate) fn start(loops: &[EventLoop], feed_loops: &[EventLoop], busy_poll: Duration) -> Arc<Self> {
        let ((clients, for_clients), (consumers, for_consumers)) =
            (Threads::new(loops.len()), Threads::new(feed_loops.len()));
        let pools = Arc::new(Self { clients, consumers });
        for (pool, loops, receivers, busy_poll) in [
            (Pool::Clients, loops, for_clients, busy_poll),
            (Pool::Consumers, feed_loops, for_consumers, Duration::ZERO),
        ] {
            for (number, connections) in receivers.into_iter().enumerate() {
                let pools = pools.clone();
                loops[number].serve(connections, move || {
                    let thread = Rc::new(Thread::new(pools, pool, number, BusyPoll::start(busy_poll)));
                    move |connection| thread.clone().serve(connection)
                });
            }
        }
        pools
    }

    pub(crate) async fn add(&self, connection: Connection) {
        self.clients.pass(connection, 0).await;
    }

    fn threads(&self, pool: Pool) -> &Threads {
        match pool {
            Pool::Clients => &self.clients,
            Pool::Consumers => &self.consumers,
        }
    }
}

struct Thread {
    pools: Arc<ClientPool>,
    pool: Pool,
    number: usize,
    meter: RefCell<Meter>,
    /// The fraction of this thread's time spent polling connections.
    busy: Cell<Utilization>,
    /// Whether traffic is heavy enough for the thread to busy-poll before it sleeps.
    is_busy_polling: Cell<bool>,
    plan: RefCell<Plan>,
    busy_poll: Rc<BusyPoll>,
}

impl Thread {
    fn new(pools: Arc<ClientPool>, pool: Pool, number: usize, busy_poll: Rc<BusyPoll>) -> Self {
        Self {
            pools,
            pool,
            number,
            meter: RefCell::new(Meter::new(Instant::now())),
            busy: Cell::default(),
            is_busy_polling: Cell::new(false),
            plan: RefCell::new(Plan::Keep),
            busy_poll,
        }
    }

    /// Polls and meters a connection, until the connection closes or moves to another thread.
    async fn serve(self: Rc<Self>, mut connection: Connection) -> io::Result<()> {
        let mut served_at = Instant::now();
        let mut meter = Meter::new(served_at);
        let moved_to = poll_fn(|cx| {
            let began = Instant::now();
            if let Poll::Ready(ended) = connection.as_mut().poll(cx) {
                return Poll::Ready(ended.map(|()| None));
            }
            let poll = PollTime::new(&mut served_at, began);
            priority::count_client_time(poll.ended - began);
            self.count(poll);
            let to = meter.count(poll).and_then(|reading| self.place(reading));
            to.map_or(Poll::Pending, |to| Poll::Ready(Ok(Some(to))))
        });
        if let Some((pool, to)) = moved_to.await? {
            self.pools.threads(pool).pass(connection, to).await;
        }
        Ok(())
    }

    /// The thread to move a connection to, if any.
    fn place(&self, Reading { need, pool, .. }: Reading) -> Option<(Pool, usize)> {
        if pool != self.pool && !self.pools.threads(pool).senders.is_empty() {
            return Some((pool, 0));
        }
        self.plan.borrow_mut().place(need).map(|to| (self.pool, to))
    }

    fn count(&self, poll @ PollTime { ended, .. }: PollTime) {
        if let Some(reading) = self.meter.borrow_mut().count(poll) {
            let (now, mut scaler) = (clock::now().time, self.pools.threads(self.pool).scaler.lock());
            self.busy.update(|busy| busy.followed_by(reading.share, now));
            self.is_busy_polling.set(self.busy.get().as_of(now).max(reading.share) > POLL_ABOVE);
            scaler.report(self.number, reading.need, now);
            self.plan.replace(Plan::new(&scaler, self.number, now));
        }
        if self.is_busy_polling.get() { self.busy_poll.after(ended) } else { self.busy_poll.stop() }
    }
}
