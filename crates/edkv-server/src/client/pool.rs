//! The pool of client threads. It uses as few threads as the load needs, and keeps those awake.
//!
//! Waking a thread costs more than a put, and sometimes takes a millisecond. A light load on many threads would let
//! each sleep between requests. So every connection starts on the first thread, and the [`Scaler`] adds threads as
//! utilization rises. A thread under heavy traffic busy-polls briefly before it sleeps.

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
use super::load::{Meter, PollTime};
use crate::clock;
use crate::threads::{EventLoop, priority};

/// How many connections may wait for the thread that will serve them.
const MAX_WAITING: usize = 256;

/// One client's task. The pool may move the task to another thread between polls.
pub(crate) type Connection = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

pub(crate) struct ClientPool {
    threads: Vec<mpsc::Sender<Connection>>,
    scaler: Mutex<Scaler>,
}

impl ClientPool {
    /// Serves clients on `loops`. Each thread busy-polls for at most `busy_poll` before it sleeps.
    pub(crate) fn start(loops: &[EventLoop], busy_poll: Duration) -> Arc<Self> {
        let (threads, receivers): (Vec<_>, Vec<_>) = loops.iter().map(|_| mpsc::channel(MAX_WAITING)).unzip();
        let pool = Arc::new(Self { threads, scaler: Mutex::new(Scaler::new(loops.len())) });
        for (number, connections) in receivers.into_iter().enumerate() {
            let pool = pool.clone();
            loops[number].serve(connections, move || {
                let thread = Rc::new(Thread::new(pool, number, BusyPoll::start(busy_poll)));
                move |connection| thread.clone().serve(connection)
            });
        }
        pool
    }

    pub(crate) async fn add(&self, connection: Connection) {
        self.pass(connection, 0).await;
    }

    async fn pass(&self, connection: Connection, to: usize) {
        // Client threads never exit, so this cannot fail.
        let _ = self.threads[to].send(connection).await;
    }
}

struct Thread {
    pool: Arc<ClientPool>,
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
    fn new(pool: Arc<ClientPool>, number: usize, busy_poll: Rc<BusyPoll>) -> Self {
        Self {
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
            let to = meter.count(poll).and_then(|reading| self.plan.borrow_mut().place(reading.need));
            to.map_or(Poll::Pending, |to| Poll::Ready(Ok(Some(to))))
        });
        if let Some(to) = moved_to.await? {
            self.pool.pass(connection, to).await;
        }
        Ok(())
    }

    fn count(&self, poll @ PollTime { ended, .. }: PollTime) {
        if let Some(reading) = self.meter.borrow_mut().count(poll) {
            let (now, mut scaler) = (clock::now().time, self.pool.scaler.lock());
            self.busy.update(|busy| busy.followed_by(reading.share, now));
            self.is_busy_polling.set(self.busy.get().as_of(now).max(reading.share) > POLL_ABOVE);
            scaler.report(self.number, reading.need, now);
            self.plan.replace(Plan::new(&scaler, self.number, now));
        }
        if self.is_busy_polling.get() { self.busy_poll.after(ended) } else { self.busy_poll.stop() }
    }
}
