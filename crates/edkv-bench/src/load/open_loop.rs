//! A generator's loop. It starts each request when it is due, whatever became of the earlier ones, and times it.
//!
//! It works in *turns*. A turn starts all that has fallen due since the last one, so those requests can share packets
//! and one reading of the clock. Between turns it collects answers. All times count from the start of the run.

use std::cell::Cell;
use std::future::poll_fn;
use std::iter;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::task::coop::unconstrained;
use tokio::task::spawn_local;

use super::generator::Generator;
use super::pacer::Pacer;
use super::queues::Queues;
use super::schedule::{Request, Schedule};
use super::{Load, Op};
use crate::driver::Miss;
use crate::report::Latency;

/// Beyond this many unanswered requests in one thread, new ones are counted as misses without being sent.
const MAX_IN_FLIGHT: usize = 100_000;

/// A thread that has fallen behind starts this many requests and then sees to its answers. Starting all that is due
/// would push them out of the processor's cache, and leave it slower and further behind.
const MAX_STARTS_PER_TURN: usize = 256;

/// After the last request has been started, how often to look whether all have ended.
const CLOSING_TURN: Duration = Duration::from_millis(20);

struct Ended {
    request: Request,
    started_at: Duration,
    outcome: Result<(), Miss>,
}

/// Sends this thread's share of the traffic, whose warm-up begins at `start`, and waits for the last answer.
pub(super) async fn run(generator: Rc<Generator>, start: Instant) -> anyhow::Result<()> {
    let (load, pacer) = (&*generator.load, Pacer::new()?);
    let mut schedule = Schedule::new(load, generator.index);
    let mut queues = Queues::new(load.layout.shards.len());
    // Each task holds one reference to the generator.
    let in_flight = |queues: &Queues<_>| queues.len() + Rc::strong_count(&generator) - 1;
    let mut next_turn = schedule.next_due();
    while let Some(turn) = next_turn {
        let mut pause = pin!(pacer.wait_until(start + turn));
        let collect = poll_fn(|context| {
            // No answer can come during a sweep, since this is the thread that would read it.
            let now = start.elapsed();
            queues.sweep(context, |ended| record(&generator, ended, now));
            pause.as_mut().poll(context)
        });
        unconstrained(collect).await?;

        let now = start.elapsed();
        for request in iter::from_fn(|| schedule.take_due(now)).take(MAX_STARTS_PER_TURN) {
            let refused = |reason| Some(Ended { request, started_at: now, outcome: Err(Miss::refused(reason)) });
            let ended_at_once = if now - request.due > load.workload.timeout {
                refused("the generator fell behind")
            } else if in_flight(&queues) >= MAX_IN_FLIGHT {
                refused("too many in flight")
            } else if generator.keeps_order(request.op) {
                queues.start(load.keys.all[request.key].shard.into(), perform(&generator, request, now, || ()))
            } else {
                spawn_local(perform_in_task(generator.clone(), request, start));
                None
            };
            ended_at_once.into_iter().for_each(|ended| record(&generator, ended, start.elapsed()));
        }
        next_turn = match schedule.next_due() {
            Some(overdue) if overdue <= now => Some(now),
            Some(due) => Some(due.max(now + load.clients.turn)),
            None => (in_flight(&queues) > 0).then_some(now + CLOSING_TURN),
        };
    }
    Ok(())
}

async fn perform(generator: &Generator, request: Request, started_at: Duration, between: impl Fn()) -> Ended {
    let outcome = generator.perform(request.op, &generator.load.keys.all[request.key], between).await;
    Ended { request, started_at, outcome }
}

async fn perform_in_task(generator: Rc<Generator>, request: Request, start: Instant) {
    let got_at = Cell::new(None);
    let ended = perform(&generator, request, start.elapsed(), || got_at.set(Some(start.elapsed()))).await;
    let now = start.elapsed();
    if let Some(got_at) =
        got_at.get().filter(|_| request.op == Op::Sync && request.due >= generator.load.workload.warm_up_time())
    {
        let latency = if ended.outcome.is_ok() { Latency::from(now - got_at) } else { Latency::Missed };
        generator.tally().lock().sync_alone.record(latency, 1);
    }
    record(&generator, ended, now);
}

fn record(generator: &Generator, Ended { request, started_at, outcome }: Ended, now: Duration) {
    let Load { workload, keys, gaps, .. } = &*generator.load;
    let (key, lateness, took) = (&keys.all[request.key], started_at - request.due, now - request.due);
    let latency = if took > workload.timeout { Err(Miss::unknown("timed out")) } else { outcome.map(|()| took) };
    if latency.is_ok() {
        gaps[usize::from(key.shard)].answered(now.saturating_sub(workload.warm_up_time()));
    }
    if let Some(second) = (request.due.as_secs() as u32).checked_sub(workload.warm_up) {
        let latency = latency.map_err(|miss| miss.reason);
        generator.tally().lock().record(request.op, key.cross_zone, second, lateness, latency);
    }
}
