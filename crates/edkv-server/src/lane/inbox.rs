//! How other threads tell a lane that it has work, and when the lane gets to it.
//!
//! A packet or a flush costs far more than the puts that it carries, so a leader lets writes gather. All the lane's shards
//! send at the same moments: at the next [`BATCH_INTERVAL`] when nobody is waiting, and sooner when a sync is. A put never
//! wakes the lane. At most it brings the lane's alarm forward.

use std::io;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::Load;
use edkv_core::flow::tuning::{BATCH_INTERVAL, SYNC_INTERVAL};
use edkv_core::replica::{FlushToken, Urgency};
use edkv_timer::{Alarm, Timer};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clock;

pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    /// For what cannot wait.
    bell: Notify,
    /// For what can.
    timer: Timer,
}

/// Bounded, because a shard is stirred only when its urgency rises, and has one token in each batch.
struct Mail {
    /// Shards, each with the time at which to collect from it.
    stirred: Vec<(u32, Time)>,
    flushed: Vec<(u32, FlushToken)>,
    /// The earliest of those times.
    due: Time,
    /// When the timer will ring.
    timer_at: Time,
    is_asleep: bool,
    /// The latest round that somebody waits for, which may be yet to come.
    sync_round: Time,
    sync_interval: Duration,
}

impl Mail {
    fn next_sync_round(&mut self, now: Time) -> Time {
        if self.sync_round < now {
            self.sync_round = now.max(self.sync_round + self.sync_interval);
        }
        self.sync_round
    }
}

impl Inbox {
    pub(super) fn new() -> io::Result<Self> {
        let (stirred, flushed, sync_round) = Default::default();
        let mail = Mail {
            stirred,
            flushed,
            due: Time::NEVER,
            timer_at: Time::NEVER,
            is_asleep: false,
            sync_interval: SYNC_INTERVAL,
            sync_round,
        };
        Ok(Self { mail: Mutex::new(mail), bell: Notify::new(), timer: Timer::new()? })
    }

    /// Asks for `shard` to be collected from.
    pub(super) fn stir(&self, shard: u32, urgency: Urgency) {
        let mut mail = self.mail.lock();
        let due = match urgency {
            Urgency::Idle => return,
            Urgency::Writes => clock::now().time.next_multiple_of(BATCH_INTERVAL),
            Urgency::Awaited => mail.next_sync_round(clock::now().time),
            Urgency::News => Time::ZERO,
        };
        mail.stirred.push((shard, due));
        self.wake_by(mail, due);
    }

    /// Spaces the rounds that somebody waits for by the lane's `load`.
    pub(super) fn pace(&self, load: Load) {
        self.mail.lock().sync_interval = load.sync_interval();
    }

    /// Passes on tokens that are now on disk.
    pub(crate) fn flushed(&self, tokens: &mut Vec<(u32, FlushToken)>) {
        let mut mail = self.mail.lock();
        mail.flushed.append(tokens);
        self.wake_by(mail, Time::ZERO);
    }

    pub(super) fn take_flushed(&self) -> Vec<(u32, FlushToken)> {
        std::mem::take(&mut self.mail.lock().flushed)
    }

    pub(super) fn take_stirred(&self) -> Vec<(u32, Time)> {
        let mut mail = self.mail.lock();
        mail.due = if mail.flushed.is_empty() { Time::NEVER } else { Time::ZERO };
        std::mem::take(&mut mail.stirred)
    }

    pub(super) fn alarm(&self) -> io::Result<Alarm> {
        self.timer.alarm()
    }

    /// Sleeps until `due`, or until something else is. The thread's other tasks get to run in any case.
    pub(super) async fn sleep_until(&self, alarm: &Alarm, due: Time) {
        alarm.forget();
        let must_sleep = {
            let mut mail = self.mail.lock();
            let due = due.min(mail.due);
            mail.is_asleep = due > clock::now().time;
            if mail.is_asleep && due != mail.timer_at {
                self.set_timer(&mut mail, due);
            }
            mail.is_asleep
        };
        if !must_sleep {
            return tokio::task::yield_now().await;
        }
        tokio::select! {
            biased;
            () = self.bell.notified() => {}
            _ = alarm.rung() => {}
        }
        self.mail.lock().is_asleep = false;
    }

    fn wake_by(&self, mut mail: parking_lot::MutexGuard<Mail>, due: Time) {
        mail.due = mail.due.min(due);
        if mail.is_asleep && due == Time::ZERO {
            mail.is_asleep = false;
            drop(mail);
            self.bell.notify_one();
        } else if mail.is_asleep && due < mail.timer_at {
            self.set_timer(&mut mail, due);
        }
    }

    fn set_timer(&self, mail: &mut Mail, at: Time) {
        mail.timer_at = at;
        self.timer.ring_at(Duration::from_nanos(at.0));
    }
}
