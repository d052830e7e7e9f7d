//! The threads that serve clients: as few as the load needs, and those kept awake.
//!
//! Waking a thread costs more than a put does, and now and then takes a millisecond. A load that is spread thinly over
//! many threads has them all sleeping between requests. So every connection starts on the first thread. A thread that
//! is getting full passes some of its connections to one that is not, and passes them back when the rush is over. And
//! a thread whose requests are coming thick and fast polls briefly for the next before it sleeps.

use std::cell::RefCell;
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

use crate::threads::{self, Slice};

/// How many connections may wait for the thread that will serve them.
const MAX_WAITING: usize = 256;
/// How often a thread works out how busy it is.
const PERIOD: Duration = Duration::from_millis(10);
/// A turn counts as work for this long at most. One that took longer was probably kept off its core.
const LONGEST_TURN: Duration = Duration::from_micros(500);
/// A thread that is busier than this passes a third of its connections on, to one that is less busy than `ROOMY`.
const FULL: f32 = 0.7;
const ROOMY: f32 = 0.4;
/// A thread passes all its connections back once it and an earlier one have been less busy than this together for
/// `LULL`. That is long, because a rush that has come once tends to come again.
const MERGEABLE: f32 = 0.55;
const LULL: Duration = Duration::from_secs(5);
/// A thread polls only while the usual gap between its turns is shorter than this, which bounds the waste.
const DENSE: Duration = Duration::from_micros(50);

/// All that there is to do for one client. It may be polled on one thread and then on another.
pub(crate) type Connection = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

pub(crate) struct Crew(Vec<Member>);

struct Member {
    connections: mpsc::Sender<Connection>,
    /// The share of its last period that it spent working, and when that period ended.
    busy: Mutex<(f32, Instant)>,
}

impl Crew {
    /// Starts `count` threads, each of which polls for up to `linger` before it sleeps.
    pub(crate) fn start(count: NonZeroUsize, linger: Duration) -> io::Result<Arc<Self>> {
        let (senders, receivers): (Vec<_>, Vec<_>) = (0..count.get()).map(|_| mpsc::channel(MAX_WAITING)).unzip();
        let member = |connections| Member { connections, busy: Mutex::new((0.0, Instant::now())) };
        let crew = Arc::new(Self(senders.into_iter().map(member).collect()));
        for (number, connections) in receivers.into_iter().enumerate() {
            let crew = crew.clone();
            threads::spawn_event_loop(format!("client-{number}"), Slice::CLIENTS, connections, move || {
                let pace = RefCell::new(Pace::new(Instant::now()));
                let thread = Rc::new(Thread { crew, number, pace, is_dense: Notify::new() });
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

    /// Records how busy thread `number` is, and returns how busy each one is. One that has not said lately is idle.
    fn compare(&self, number: usize, busy: f32, now: Instant) -> Vec<f32> {
        *self.0[number].busy.lock() = (busy, now);
        let reports = self.0.iter().map(|member| *member.busy.lock());
        reports.map(|(busy, at)| if now.saturating_duration_since(at) < 3 * PERIOD { busy } else { 0.0 }).collect()
    }
}

struct Thread {
    crew: Arc<Crew>,
    number: usize,
    pace: RefCell<Pace>,
    is_dense: Notify,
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
            if let Some(busy) = pace.count_turn(began, now) {
                pace.plan(self.number, &self.crew.compare(self.number, busy, now), now);
            }
            if pace.gap < DENSE && !std::mem::replace(&mut pace.is_lingering, true) {
                self.is_dense.notify_one();
            }
            let is_first_turn = last_period.replace(pace.period_began) != Some(pace.period_began);
            is_first_turn
                .then(|| pace.place_connection())
                .flatten()
                .map_or(Poll::Pending, |to| Poll::Ready(Ok(Some(to))))
        });
        if let Some(to) = moved_to.await? {
            self.crew.pass(connection, to).await;
        }
        Ok(())
    }

    /// Keeps the event loop from sleeping: for as long as a task is ready to run, it only glances at its sockets.
    async fn linger(self: Rc<Self>, limit: Duration) {
        let is_worthwhile = |pace: &Pace| pace.gap < DENSE && pace.last_turn_ended.elapsed() < limit;
        while !limit.is_zero() {
            self.is_dense.notified().await;
            while is_worthwhile(&self.pace.borrow()) {
                tokio::task::yield_now().await;
            }
            self.pace.borrow_mut().is_lingering = false;
        }
    }
}

/// How hard one thread is working, and what it means to do about that.
struct Pace {
    period_began: Instant,
    worked: Duration,
    last_turn_ended: Instant,
    /// A moving average of the time from the end of one turn to the start of the next.
    gap: Duration,
    is_lingering: bool,
    /// When it last found that no earlier thread had room for its load.
    needed_at: Instant,
    plan: Plan,
    /// How many connections have had a turn in this period.
    connections: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plan {
    Keep,
    ShareWith(usize),
    LeaveTo(usize),
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self {
            period_began: now,
            worked: Duration::ZERO,
            last_turn_ended: now,
            gap: PERIOD,
            is_lingering: false,
            needed_at: now,
            plan: Plan::Keep,
            connections: 0,
        }
    }

    /// If this turn ends a period, returns the share of it that was work.
    fn count_turn(&mut self, began: Instant, ended: Instant) -> Option<f32> {
        let gap = (began - std::mem::replace(&mut self.last_turn_ended, ended)).min(8 * DENSE);
        self.gap = (self.gap * 31 + gap) / 32;
        self.worked += (ended - began).min(LONGEST_TURN);
        let period = ended - self.period_began;
        (period >= PERIOD).then(|| std::mem::take(&mut self.worked).div_duration_f32(period))
    }

    /// Begins a period, knowing how `busy` each thread was in its last.
    fn plan(&mut self, me: usize, busy: &[f32], now: Instant) {
        let roomy = busy.iter().position(|&theirs| theirs < ROOMY).filter(|_| busy[me] > FULL);
        let earlier = busy[..me].iter().position(|theirs| theirs + busy[me] < MERGEABLE);
        // After a long silence there is no telling what a new turn is the start of.
        if earlier.is_none() || now - self.period_began > LULL {
            self.needed_at = now;
        }
        let earlier = earlier.filter(|_| now - self.needed_at > LULL);
        self.plan = roomy.map(Plan::ShareWith).or(earlier.map(Plan::LeaveTo)).unwrap_or(Plan::Keep);
        (self.period_began, self.connections) = (now, 0);
    }

    /// Where a connection that has just had its first turn of the period should go, if anywhere.
    fn place_connection(&mut self) -> Option<usize> {
        self.connections += 1;
        match self.plan {
            Plan::ShareWith(thread) if self.connections % 3 == 2 => Some(thread),
            Plan::LeaveTo(thread) => Some(thread),
            Plan::ShareWith(_) | Plan::Keep => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The plan of thread `me` after the threads have been this busy for `span`.
    fn plan_after(span: Duration, me: usize, busy: &[f32]) -> Pace {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        (1..=span.div_duration_f32(PERIOD) as u32).for_each(|period| pace.plan(me, busy, start + PERIOD * period));
        pace
    }

    #[test]
    fn a_full_thread_shares_with_the_first_that_has_room() {
        assert_eq!(plan_after(PERIOD, 0, &[0.9, 0.6, 0.1, 0.0]).plan, Plan::ShareWith(2));
        assert_eq!(plan_after(PERIOD, 0, &[0.9, 0.6]).plan, Plan::Keep);
        assert_eq!(plan_after(PERIOD, 0, &[0.6, 0.0]).plan, Plan::Keep);
    }

    #[test]
    fn it_shares_a_third_of_its_connections_but_never_its_only_one() {
        let mut pace = plan_after(PERIOD, 0, &[0.9, 0.0]);
        let places: Vec<_> = (0..6).map(|_| pace.place_connection()).collect();
        assert_eq!(places, [None, Some(1), None, None, Some(1), None]);
    }

    #[test]
    fn connections_go_back_only_after_a_lull() {
        assert_eq!(plan_after(LULL / 2, 1, &[0.2, 0.2]).plan, Plan::Keep);
        assert_eq!(plan_after(LULL * 2, 1, &[0.2, 0.2]).plan, Plan::LeaveTo(0));
        assert_eq!(plan_after(LULL * 2, 1, &[0.4, 0.4]).plan, Plan::Keep);
    }
}
