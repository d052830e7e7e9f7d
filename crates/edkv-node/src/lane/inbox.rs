//! How other threads tell a lane that it has work, and when the lane gets to it.
//!
//! A packet or a flush costs far more than the puts that it carries, so a leader lets writes gather. It sends them on
//! the next *beat*, which all its shards share: a slow beat when nobody is waiting, and a quick one when a
//! sync is. A put never wakes the lane. At most it brings the lane's alarm forward.

use std::io;
use std::time::Duration;

use ed_raft::Time;
use edkv_timer::{Alarm, Timer};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::beat::SlowBeat;
use crate::clock;
use crate::shard::{FlushToken, Urgency};

/// The least time between two quick beats. A lone sync waits for none, and a burst, however large, shares them.
const QUICK_BEAT: Duration = Duration::from_micros(250);
/// So much more for each further lane in use. Those were added for want of processor, and must not spend it on packets.
const PER_FURTHER_LANE: Duration = Duration::from_micros(500);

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
    slow_beat: SlowBeat,
    /// The latest quick beat, which may be yet to come.
    quick_beat: Time,
    quick_period: Duration,
}

impl Mail {
    fn next_quick_beat(&mut self, now: Time) -> Time {
        if self.quick_beat < now {
            self.quick_beat = now.max(self.quick_beat + self.quick_period);
        }
        self.quick_beat
    }
}

impl Inbox {
    pub(super) fn new() -> io::Result<Self> {
        let (stirred, flushed, slow_beat, quick_beat) = Default::default();
        let mail = Mail {
            stirred,
            flushed,
            due: Time::NEVER,
            timer_at: Time::NEVER,
            is_asleep: false,
            slow_beat,
            quick_beat,
            quick_period: QUICK_BEAT,
        };
        Ok(Self { mail: Mutex::new(mail), bell: Notify::new(), timer: Timer::new()? })
    }

    /// Asks for `shard` to be collected from.
    pub(super) fn stir(&self, shard: u32, urgency: Urgency) {
        let mut mail = self.mail.lock();
        let due = match urgency {
            Urgency::Idle => return,
            Urgency::Writes => clock::now().time.next_multiple_of(mail.slow_beat.period()),
            Urgency::Awaited => mail.next_quick_beat(clock::now().time),
            Urgency::News => Time::ZERO,
        };
        mail.stirred.push((shard, due));
        self.wake_by(mail, due);
    }

    /// Sets both beats by what a round has found. For `waited`, see [`SlowBeat::observe`].
    pub(super) fn set_beats(&self, waited: Duration, lanes_in_use: usize, now: Time) {
        let mut mail = self.mail.lock();
        mail.slow_beat.observe(waited, now);
        mail.quick_period = QUICK_BEAT + PER_FURTHER_LANE * (lanes_in_use as u32 - 1);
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
