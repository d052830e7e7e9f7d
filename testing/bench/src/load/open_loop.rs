//! A generator's open loop: starts each request when due, regardless of earlier requests, and times the request.
//!
//! The loop works in *turns*. A turn starts every request that has fallen due since the last turn, so those requests
//! share packets and one reading of the clock. Between turns, the loop collects answers. All times count from the start
//! of the run.

use std::cell::Cell;
use std::future::poll_fn;
use std::iter;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::task::coop::unconstrained;
use tokio::task::spawn_local;

use super::generator::Generator;
use super::immediate::Immediate;
use super::in_flight::InFlight;
use super::pacer::Pacer;
use super::schedule::{Request, Schedule};
use super::{Load, Op};
use crate::driver::{Driver, Miss, Plain};
use crate::report::{Class, Latency};

/// Beyond this many unanswered requests in one thread, new requests are counted as misses without being sent.
const MAX_IN_FLIGHT: usize = 100_000;
/// The same for syncs. Billing has its own connections, so it is still sent and timed while puts have a backlog.
const MAX_IN_FLIGHT_FOR_SYNCS: usize = 2 * MAX_IN_FLIGHT;

/// A thread that has fallen behind starts this many requests, and then collects answers. Starting the whole backlog
/// would evict the requests from the CPU cache, and make the thread fall further behind.
const MAX_STARTS_PER_TURN: usize = 256;
/// Or this many for each of its clients. The thread catches up only if late requests share packets.
const MAX_STARTS_PER_CLIENT: usize = 16;

/// After the last request has been started, how often to check whether all have ended.
const CLOSING_TURN: Duration = Duration::from_millis(20);

struct Sent {
    request: Request,
    started_at: Duration,
    immediate: Immediate,
}

impl Sent {
    /// Checks and records the answer, if it has arrived.
    fn poll(&mut self, generator: &Generator, now: Duration, context: &mut Context) -> Poll<()> {
        let &mut Self { request, started_at, ref mut immediate } = self;
        let outcome = immediate.poll(generator, &generator.load.keys.all[request.key], context);
        outcome.map(|outcome| record(generator, Ended { request, started_at, outcome }, now))
    }
}

struct Ended {
    request: Request,
    started_at: Duration,
    outcome: Result<(), Miss>,
}

struct OpenLoop {
    generator: Rc<Generator>,
    /// When the warm-up begins.
    start: Instant,
    immediate: InFlight<Sent>,
    /// Whether the thread has fallen a whole timeout behind, and has yet to make up half of that.
    is_skipping: bool,
}

/// Sends this thread's share of the traffic, whose warm-up begins at `start`, and waits for the last answer.
pub(super) async fn run(generator: Rc<Generator>, start: Instant) -> anyhow::Result<()> {
    let load = generator.load.clone();
    let pacer =
        Pacer::new(load.rate / (load.generators() as f64) < load.clients.costs_like(load.driver).busy_poll_rate())?;
    let mut schedule = Schedule::new(&load, generator.index);
    let searchers = (generator.index..load.workload.dispatch.flat_out.unwrap_or(0)).step_by(load.generators());
    let searchers: Vec<_> = searchers.map(|it| spawn_local(search_flat_out(generator.clone(), it, start))).collect();
    let mut open_loop = OpenLoop { generator, start, immediate: InFlight::new(), is_skipping: false };
    let max_starts = MAX_STARTS_PER_TURN.max(MAX_STARTS_PER_CLIENT * load.clients_per_generator());
    let mut next_turn = schedule.next_due();
    while let Some(turn) = next_turn {
        let mut pause = pin!(pacer.wait_until(start + turn));
        let between_turns = poll_fn(|context| {
            open_loop.collect_answers(context);
            pause.as_mut().poll(context)
        });
        unconstrained(between_turns).await?;

        let now = start.elapsed();
        for request in iter::from_fn(|| schedule.take_due(now)).take(max_starts) {
            open_loop.send(request, now);
        }
        next_turn = match schedule.next_due() {
            Some(overdue) if overdue <= now => Some(now),
            Some(due) => Some(due.max(now + load.clients.turn)),
            None => (open_loop.in_flight() > 0).then_some(now + CLOSING_TURN),
        };
    }
    for searcher in searchers {
        searcher.await?;
    }
    Ok(())
}

/// The one closed loop: sends a search whenever the last one has ended.
async fn search_flat_out(generator: Rc<Generator>, searcher: usize, start: Instant) {
    let (Load { workload, keys, .. }, mut random) = (&*generator.load, fastrand::Rng::with_seed(searcher as u64));
    tokio::time::sleep_until(start.into()).await;
    while start.elapsed() < workload.length() {
        let request = Request { op: Op::Search, key: random.usize(..keys.all.len()), due: start.elapsed() };
        perform(generator.clone(), request, start).await;
    }
}

impl OpenLoop {
    fn in_flight(&self) -> usize {
        // Each task, and each call on a plain connection, holds one reference to the generator.
        self.immediate.len() + Rc::strong_count(&self.generator) - 1
    }

    fn collect_answers(&mut self, context: &mut Context) {
        // One reading of the clock is enough: no answer can arrive during a sweep, since this thread reads the sockets.
        let (generator, now) = (&self.generator, self.start.elapsed());
        self.immediate.sweep(context.waker(), |sent, context| sent.poll(generator, now, context));
    }

    /// Starts a request in the cheapest way that its kind and the driver allow.
    fn send(&mut self, request: Request, now: Duration) {
        let generator = &self.generator;
        let key = &generator.load.keys.all[request.key];
        let refuse =
            |reason| record(generator, Ended { request, started_at: now, outcome: Err(Miss::refused(reason)) }, now);
        // A thread that stayed a timeout behind would send only requests that are bound to time out.
        self.is_skipping = now - request.due > generator.load.workload.timeout / if self.is_skipping { 2 } else { 1 };
        let is_sync = matches!(request.op, Op::Sync | Op::BurstSync);
        if self.is_skipping {
            refuse("the generator fell behind");
        } else if self.in_flight() >= if is_sync { MAX_IN_FLIGHT_FOR_SYNCS } else { MAX_IN_FLIGHT } {
            refuse("too many in flight");
        } else if generator.load.city.is_some() {
            spawn_local(perform(generator.clone(), request, self.start));
        } else if let Some(immediate) = Immediate::send(generator, request.op, key) {
            let sent = Sent { request, started_at: now, immediate };
            self.immediate.push(sent, |sent, context| sent.poll(generator, now, context));
        } else if let Driver::Plain(plain) = &generator.driver
            && !is_sync
        {
            send_plainly(generator, plain, request, self.start);
        } else {
            spawn_local(perform(generator.clone(), request, self.start));
        }
    }
}

/// Starts a put or a get on a plain connection. The task that reads the answer also checks and records it.
fn send_plainly(generator: &Rc<Generator>, plain: &Plain, request: Request, start: Instant) {
    let (this, key) = (generator.clone(), &generator.load.keys.all[request.key]);
    let end = move |this: &Generator, started: Instant, outcome| {
        record(this, Ended { request, started_at: started - start, outcome }, start.elapsed());
    };
    if matches!(request.op, Op::Put | Op::LargePut) {
        let (put, value) = generator.begin_put(key);
        plain.put(key, &value, generator.load.workload.durable, move |started, outcome| {
            end(&this, started, this.end_put(&this.load.keys.all[request.key], put, outcome));
        });
    } else {
        let get = key.versions.lock().begin_get();
        plain.get(key, move |started, value: Result<_, _>| {
            end(&this, started, value.map(|value| this.end_get(&this.load.keys.all[request.key], get, value)));
        });
    }
}

/// The task for any other kind of request.
async fn perform(generator: Rc<Generator>, request: Request, start: Instant) {
    let Load { workload, keys, .. } = &*generator.load;
    let (started_at, got_at) = (start.elapsed(), Rc::new(Cell::new(None)));
    let noted = got_at.clone();
    let between = move || noted.set(Some(start.elapsed()));
    let outcome = generator.perform(request.op, &keys.all[request.key], between).await;
    let now = start.elapsed();
    if let Some(got_at) = got_at.get().filter(|_| request.op == Op::Sync && request.due >= workload.warm_up_time()) {
        let latency = if outcome.is_ok() { Latency::from(now - got_at) } else { Latency::Missed };
        generator.stats().lock().sync_alone.record(latency, 1);
    }
    record(&generator, Ended { request, started_at, outcome }, now);
}

fn record(generator: &Generator, Ended { request, started_at, outcome }: Ended, now: Duration) {
    let Load { workload, keys, gaps, chain, .. } = &*generator.load;
    let (key, lateness, took) = (&keys.all[request.key], started_at - request.due, now - request.due);
    let latency = if took > workload.timeout { Err(Miss::unknown("timed out")) } else { outcome.map(|()| took) };
    if latency.is_ok() {
        gaps[usize::from(key.shard)].answered(now.saturating_sub(workload.warm_up_time()));
    }
    let second_of = |time: Duration| (time.as_secs() as u32).checked_sub(workload.warm_up);
    let mut stats = generator.stats().lock();
    if latency.is_ok() && request.op == Op::Put && second_of(now).is_some_and(|second| second < workload.duration) {
        stats.puts_answered += 1;
    }
    if let Some(second) = second_of(request.due) {
        let class =
            if key.class != Class::Hot && chain.has_struck(key.shard, second) { Class::Struck } else { key.class };
        stats.record(request.op, class, second, lateness, latency.map_err(|miss| miss.reason));
    }
}
