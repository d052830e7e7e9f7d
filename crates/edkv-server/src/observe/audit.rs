//! The audit log: who failed to log in, who was refused, and who ran which administrative command.
//!
//! Callers cause these lines, so they must not be able to fill the disk with them. Each [`Topic`] has an allowance of its
//! own, so that a flood of one kind hides no other, and what is left out is counted. Like the log itself, the allowances
//! belong to the process.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time for which an allowance is given.
const PERIOD: Duration = Duration::from_secs(60);
/// How often the count of what was left out is logged.
const COUNT_EVERY: Duration = Duration::from_secs(5);
const MAX_LINE_CHARS: usize = 400;

static LIMITER: Mutex<RateLimiter> = Mutex::new(RateLimiter(BTreeMap::new()));

/// A kind of line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    FailedLogin,
    RefusedPeer,
    /// An administrative command of this name, from a client without the right to it.
    Forbidden(&'static str),
    /// One that was allowed, but failed.
    Failed(&'static str),
    /// One that succeeded.
    Done(&'static str),
}

impl Topic {
    /// The most lines in a [`PERIOD`], and how long a line is not repeated. Whoever is refused keeps trying, and once is
    /// enough to say so. A command that is run again is news, unless it is one of many steps, as in a backup.
    fn allowance(self) -> (usize, Duration) {
        match self {
            Self::FailedLogin | Self::RefusedPeer | Self::Forbidden(_) => (32, PERIOD),
            Self::Failed(_) | Self::Done(_) => (128, Duration::from_secs(1)),
        }
    }

    fn words(self) -> String {
        match self {
            Self::FailedLogin => "failed login".to_owned(),
            Self::RefusedPeer => "refused a call to the peer address".to_owned(),
            Self::Forbidden(command) => format!("forbade {}", command.to_uppercase()),
            Self::Failed(command) => format!("failed to run {}", command.to_uppercase()),
            Self::Done(command) => format!("ran {}", command.to_uppercase()),
        }
    }
}

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Who {
    pub(crate) address: SocketAddr,
    /// Never a caller's own word, which might be a password in the wrong place.
    pub(crate) user: &'static str,
}

impl Who {
    /// A caller that has not logged in.
    pub(crate) fn at(address: SocketAddr) -> Self {
        Self { address, user: "none" }
    }
}

/// Logs a line, if its topic's allowance permits. `detail` must hold no password and no value.
pub(crate) fn record(topic: Topic, Who { address, user }: Who, detail: impl Display) {
    let printable = |letter: char| if letter.is_control() { ' ' } else { letter };
    let detail: String = detail.to_string().chars().take(MAX_LINE_CHARS).map(printable).collect();
    // Without the port, which is new for each connection.
    if LIMITER.lock().admits(topic, format!("{} {user} {detail}", address.ip()), Instant::now()) {
        let line = format!("audit: {}{}{detail}", topic.words(), if detail.is_empty() { "" } else { ": " });
        match topic {
            Topic::Done(_) => tracing::info!(from = %address, %user, "{line}"),
            _ => tracing::warn!(from = %address, %user, "{line}"),
        }
    }
}

/// Logs how many lines have been left out, now and then and when it is dropped.
pub(crate) async fn count_suppressed() {
    struct Count;
    impl Drop for Count {
        fn drop(&mut self) {
            let counts = LIMITER.lock().take_suppressed();
            for (topic, count) in counts {
                tracing::warn!("audit: suppressed {count} more lines of \"{}\"", topic.words());
            }
        }
    }
    loop {
        let _at_the_end = Count;
        tokio::time::sleep(COUNT_EVERY).await;
    }
}

struct RateLimiter(BTreeMap<Topic, Recent>);

#[derive(Default)]
struct Recent {
    /// The lines of the last [`PERIOD`], oldest first.
    lines: VecDeque<(Instant, String)>,
    suppressed: u64,
}

impl RateLimiter {
    fn admits(&mut self, topic: Topic, line: String, now: Instant) -> bool {
        let (recent, (most, quiet_for)) = (self.0.entry(topic).or_default(), topic.allowance());
        recent.lines.retain(|&(at, _)| now - at < PERIOD);
        let is_repeat = recent.lines.iter().any(|(at, earlier)| now - *at < quiet_for && *earlier == line);
        if is_repeat || recent.lines.len() == most {
            recent.suppressed += 1;
            return false;
        }
        recent.lines.push_back((now, line));
        true
    }

    fn take_suppressed(&mut self) -> Vec<(Topic, u64)> {
        let counts = self.0.iter_mut().map(|(&topic, recent)| (topic, std::mem::take(&mut recent.suppressed)));
        counts.filter(|&(_, count)| count > 0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_and_hides_no_other_topic() {
        let (mut limiter, now) = (RateLimiter(BTreeMap::new()), Instant::now());
        for (topic, logged) in
            [(Topic::FailedLogin, 32), (Topic::Done("ed.backup"), 128), (Topic::Done("ed.place"), 128)]
        {
            assert_eq!((0..1000).filter(|line| limiter.admits(topic, line.to_string(), now)).count(), logged);
        }
        assert_eq!(limiter.take_suppressed()[0], (Topic::FailedLogin, 968));
        assert_eq!(limiter.take_suppressed(), []);
        assert!(limiter.admits(Topic::FailedLogin, "0".to_owned(), now + PERIOD));
    }

    #[test]
    fn a_repeated_command_is_logged_again_sooner_than_a_repeated_refusal() {
        let (mut limiter, now) = (RateLimiter(BTreeMap::new()), Instant::now());
        for (topic, expected) in
            [(Topic::Done("flushall"), [true, false, true]), (Topic::RefusedPeer, [true, false, false])]
        {
            assert_eq!(
                [0, 10, 2000].map(|ms| limiter.admits(topic, String::new(), now + Duration::from_millis(ms))),
                expected
            );
        }
    }
}
