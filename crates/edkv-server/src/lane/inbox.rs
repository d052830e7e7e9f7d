//! How other threads tell a lane that it has work, and when the lane gets to it.
//!
//! [`Rounds`] decides when. A put never wakes the lane. At most it brings the lane's alarm forward.

use std::io;
use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::{Load, Rounds};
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
    rounds: Rounds,
}

impl Inbox {
    pub(super) fn new() -> io::Result<Self> {
        let (stirred, flushed, rounds) = Default::default();
        let mail = Mail { stirred, flushed, due: Time::NEVER, timer_at: Time::NEVER, is_asleep: false, rounds };
        Ok(Self { mail: Mutex::new(mail), bell: Notify::new(), timer: Timer::new()? })
    }

    /// Asks for `shard` to be collected from.
    pub(super) fn stir(&self, shard: u32, urgency: Urgency) {
        if urgency > Urgency::Idle {
            let mut mail = self.mail.lock();
            let due = mail.rounds.due(urgency, clock::now().time);
            mail.stirred.push((shard, due));
            self.wake_by(mail, due);
        }
    }

    /// Spaces the rounds that somebody waits for by the lane's `load`.
    pub(super) fn pace(&self, load: Load) {
        self.mail.lock().rounds.pace(load);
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
