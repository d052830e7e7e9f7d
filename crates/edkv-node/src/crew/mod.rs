//! The threads that serve clients: as few as the load needs, and those kept awake.
//!
//! Waking a thread costs more than a put does, and now and then takes a millisecond. A load that is spread thinly over
//! many threads has them all sleeping between requests. So every connection starts on the first thread. A thread that
//! is getting full passes some of its connections to one that is not, and passes them back when the rush is over. And
//! a thread whose requests are coming thick and fast polls briefly for the next before it sleeps.

mod pace;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use self::pace::{Load, Pace};
use crate::threads::{self, Slice};

/// How many connections may wait for the thread that will serve them.
const MAX_WAITING: usize = 256;

/// All that there is to do for one client. It may be polled on one thread and then on another.
pub(crate) type Connection = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

pub(crate) struct Crew(Vec<Member>);

struct Member {
    connections: mpsc::Sender<Connection>,
    load: Mutex<Load>,
}

impl Crew {
    /// Starts `count` threads, each of which polls for up to `linger` before it sleeps.
    pub(crate) fn start(count: NonZeroUsize, linger: Duration) -> io::Result<Arc<Self>> {
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..count.get()).map(|_| mpsc::channel(MAX_WAITING)).unzip();
        let member = |connections| Member { connections, load: Mutex::new(Load::none(Instant::now())) };
        let crew = Arc::new(Self(senders.into_iter().map(member).collect()));
        for (number, connections) in receivers.into_iter().enumerate() {
            let crew = crew.clone();
            threads::spawn_event_loop(format!("client-{number}"), Slice::CLIENTS, connections, move || {
                let pace = RefCell::new(Pace::new(Instant::now()));
                let thread = Rc::new(Thread {
                    crew,
                    number,
                    pace,
                    is_lingering: Cell::new(false),
                    start_lingering: Notify::new(),
                });
                tokio::task::spawn_local(thread.clone().linger(linger));
                move |connection| thread.clone().attend(connection)
            })?;
        }
        Ok(crew)
    }

    pub(crate) async fn take_on(&self, connection: Connection) {
        self.pass(connection, 0).await;
    }

    async fn pass(&self, connection: Connection, to: usize) {
        // A thread outlives its senders, so this cannot fail.
        let _ = self.0[to].connections.send(connection).await;
    }

    /// Records the load of thread `number`, and returns every thread's.
    fn compare(&self, number: usize, load: Load) -> Vec<Load> {
        *self.0[number].load.lock() = load;
        self.0.iter().map(|member| *member.load.lock()).collect()
    }
}

struct Thread {
    crew: Arc<Crew>,
    number: usize,
    pace: RefCell<Pace>,
    is_lingering: Cell<bool>,
    start_lingering: Notify,
}

impl Thread {
    /// Gives a connection its turns, until it ends or goes to another thread.
    async fn attend(self: Rc<Self>, mut connection: Connection) -> io::Result<()> {
        let mut last_period = None;
        let moved_to = poll_fn(|cx| {
            let began = Instant::now();
            if let Poll::Ready(ended) = connection.as_mut().poll(cx) {
                return Poll::Ready(ended.map(|()| None));
            }
            let (mut pace, now) = (self.pace.borrow_mut(), Instant::now());
            if let Some(load) = pace.count_turn(began, now) {
                pace.plan(self.number, &self.crew.compare(self.number, load), now);
            }
            if pace.is_dense() && !self.is_lingering.replace(true) {
                self.start_lingering.notify_one();
            }
            pace.place(&mut last_period).map_or(Poll::Pending, |to| Poll::Ready(Ok(Some(to))))
        });
        if let Some(to) = moved_to.await? {
            self.crew.pass(connection, to).await;
        }
        Ok(())
    }

    /// Keeps the event loop from sleeping: for as long as a task is ready to run, it only glances at its sockets.
    async fn linger(self: Rc<Self>, limit: Duration) {
        let is_worthwhile = |pace: &Pace| pace.is_dense() && pace.last_turn_ended().elapsed() < limit;
        while !limit.is_zero() {
            self.start_lingering.notified().await;
            while is_worthwhile(&self.pace.borrow()) {
                tokio::task::yield_now().await;
            }
            self.is_lingering.set(false);
        }
    }
}
