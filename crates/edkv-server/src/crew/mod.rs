//! The threads that serve clients: as few as the load needs, and those kept awake.
//!
//! Waking a thread costs more than a put does, and now and then takes a millisecond. A load that is spread thinly over
//! many threads has them all sleeping between requests. So every connection starts on the first thread, and others
//! come into use only as a [`Scaler`] calls for them. A thread whose requests are coming thick and fast polls briefly
//! for the next before it sleeps.

mod balance;
mod load;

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
use edkv_timer::Linger;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::balance::Plan;
pub(crate) use self::load::count_running;
use self::load::{Meter, Stint};
use crate::clock;
use crate::threads::{self, EventLoop};

/// How many connections may wait for the thread that will serve them.
const MAX_WAITING: usize = 256;

/// All that there is to do for one client. It may be polled on one thread and then on another.
pub(crate) type Connection = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

pub(crate) struct Crew {
    threads: Vec<mpsc::Sender<Connection>>,
    scaler: Mutex<Scaler>,
}

impl Crew {
    /// Serves clients on `loops`, each of which polls for up to `linger` before it sleeps.
    pub(crate) fn start(loops: &[EventLoop], linger: Duration) -> Arc<Self> {
        let (threads, receivers): (Vec<_>, Vec<_>) = loops.iter().map(|_| mpsc::channel(MAX_WAITING)).unzip();
        let crew = Arc::new(Self { threads, scaler: Mutex::new(Scaler::new(loops.len())) });
        for (number, connections) in receivers.into_iter().enumerate() {
            let crew = crew.clone();
            loops[number].serve(connections, move || {
                let thread = Rc::new(Thread::new(crew, number, Linger::start(linger)));
                move |connection| thread.clone().attend(connection)
            });
        }
        crew
    }

    pub(crate) async fn take_on(&self, connection: Connection) {
        self.pass(connection, 0).await;
    }

    async fn pass(&self, connection: Connection, to: usize) {
        // A thread outlives its senders, so this cannot fail.
        let _ = self.threads[to].send(connection).await;
    }
}

struct Thread {
    crew: Arc<Crew>,
    number: usize,
    meter: RefCell<Meter>,
    /// The share of its time that goes on stints, needed or not.
    busy: Cell<Utilization>,
    /// Whether it polls before it sleeps.
    is_dense: Cell<bool>,
    plan: RefCell<Plan>,
    linger: Rc<Linger>,
}

impl Thread {
    fn new(crew: Arc<Crew>, number: usize, linger: Rc<Linger>) -> Self {
        Self {
            crew,
            number,
            meter: RefCell::new(Meter::new(Instant::now())),
            busy: Cell::default(),
            is_dense: Cell::new(false),
            plan: RefCell::new(Plan::Keep),
            linger,
        }
    }

    /// Gives a connection its stints, until it ends or goes to another thread.
    async fn attend(self: Rc<Self>, mut connection: Connection) -> io::Result<()> {
        let mut previous = Instant::now();
        let mut meter = Meter::new(previous);
        let moved_to = poll_fn(|cx| {
            let began = Instant::now();
            if let Poll::Ready(ended) = connection.as_mut().poll(cx) {
                return Poll::Ready(ended.map(|()| None));
            }
            let stint = Stint::new(previous, began);
            previous = stint.ended;
            threads::count_client_time(stint.ended - began);
            self.count(stint);
            let to = meter.count(stint).and_then(|reading| self.plan.borrow_mut().place(reading.need));
            to.map_or(Poll::Pending, |to| Poll::Ready(Ok(Some(to))))
        });
        if let Some(to) = moved_to.await? {
            self.crew.pass(connection, to).await;
        }
        Ok(())
    }

    fn count(&self, stint @ Stint { ended, .. }: Stint) {
        if let Some(reading) = self.meter.borrow_mut().count(stint) {
            let (now, mut scaler) = (clock::now().time, self.crew.scaler.lock());
            self.busy.update(|busy| busy.followed_by(reading.share, now));
            self.is_dense.set(self.busy.get().as_of(now).max(reading.share) > POLL_ABOVE);
            scaler.report(self.number, reading.need, now);
            self.plan.replace(Plan::new(&scaler, self.number, now));
        }
        if self.is_dense.get() { self.linger.after(ended) } else { self.linger.stop() }
    }
}
