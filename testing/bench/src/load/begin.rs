//! The moment at which all parts of a run begin their warm-up.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::Context;

/// A Unix time, or `-`.
#[derive(Clone, Copy, Debug)]
pub enum BeginAt {
    /// A time that is known beforehand.
    Time(SystemTime),
    /// A time that is read from standard input. Nobody can tell how long it will take to write millions of keys.
    Input,
}

impl FromStr for BeginAt {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if text == "-" { Ok(Self::Input) } else { unix_time(text).map(Self::Time) }
    }
}

impl BeginAt {
    /// Call this once the keys have been written.
    pub(crate) fn time_left(self) -> anyhow::Result<Duration> {
        let time = match self {
            Self::Time(time) => time,
            Self::Input => {
                eprintln!("ready: waiting for a Unix time on standard input");
                let line = std::io::stdin().lines().next().context("standard input had no time for --begin-at")??;
                unix_time(line.trim()).with_context(|| format!("{line:?} is not a Unix time"))?
            }
        };
        time.duration_since(SystemTime::now()).context("--begin-at had passed by the time the keys were written")
    }
}

fn unix_time(text: &str) -> anyhow::Result<SystemTime> {
    SystemTime::UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse()?)?).context("that time is too late")
}
