//! The time that an operator gives as `--until`, and the moment that it means.

use std::str::FromStr;

use anyhow::{Result, bail};
use chrono::{DateTime, Local, NaiveDateTime, NaiveTime, TimeZone};

const FORMS: &str = "give a local time such as 14:02, 14:02:30 or \"2027-01-10 14:02\", or one with a zone, such as \
                     2027-01-10T14:02:00Z";

/// A Unix millisecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Until(u64);

impl FromStr for Until {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse(text.trim(), &Local::now())
    }
}

impl Until {
    /// A time without a date is on the day of `now`, and one without a zone is in the zone of `now`.
    fn parse<Zone: TimeZone>(text: &str, now: &DateTime<Zone>) -> Result<Self, &'static str> {
        let of_day = |text| NaiveTime::parse_from_str(text, "%H:%M:%S%.f").or(NaiveTime::parse_from_str(text, "%H:%M"));
        let unix_ms = match (DateTime::parse_from_rfc3339(text), text.split_once(['T', ' '])) {
            (Ok(time), _) => time.timestamp_millis(),
            (Err(_), parts) => {
                let (date, time) = match parts {
                    Some((date, time)) => (date.parse().map_err(|_| FORMS)?, time),
                    None => (now.date_naive(), text),
                };
                let local = NaiveDateTime::new(date, of_day(time).map_err(|_| FORMS)?);
                let time = now.timezone().from_local_datetime(&local).single();
                time.ok_or("the clocks were changed at that local time; add a zone, as in 2027-01-10T14:02:00Z")?
                    .timestamp_millis()
            }
        };
        Ok(Self(unix_ms.try_into().unwrap_or(0)))
    }

    /// The last of `moments`, which are sorted, up to this time. A later moment must show that no other is still to come.
    pub(super) fn pick(self, moments: &[u64]) -> Result<u64> {
        match (moments[..moments.partition_point(|&it| it <= self.0)].last(), moments) {
            (Some(&time), [.., last]) if self.0 <= *last => Ok(time),
            (_, [first, ..]) => bail!(
                "{} is outside the archive, which has moments from {} to {}. Without --until, the newest is used",
                show_time(self.0),
                show_time(*first),
                show_time(moments[moments.len() - 1])
            ),
            (_, []) => bail!("the archive has no moment"),
        }
    }
}

/// The time in this machine's zone, in a form that `--until` takes.
pub(crate) fn show_time(unix_ms: u64) -> String {
    let time = i64::try_from(unix_ms).ok().and_then(DateTime::from_timestamp_millis);
    let shown = time.map(|time| time.with_timezone(&Local).to_rfc3339_opts(chrono::SecondsFormat::Millis, true));
    shown.unwrap_or_else(|| format!("Unix millisecond {unix_ms}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_means_the_same_time_and_picks_the_last_moment_up_to_it() {
        let now = DateTime::parse_from_rfc3339("2027-01-10T00:30:00+02:00").unwrap();
        let due = Until::parse("2027-01-10T12:02:00Z", &now).unwrap();
        for text in ["14:02", "14:02:00", "14:02:00.000", "2027-01-10 14:02", "2027-01-10T14:02:00", &show_time(due.0)]
        {
            assert_eq!(Until::parse(text, &now), Ok(due), "{text}");
        }
        for text in ["", "14", "25:00", "yesterday", "2027-01-10", "2027-02-30 14:02", "14:02 UTC"] {
            assert!(Until::parse(text, &now).is_err(), "{text}");
        }
        let picked = [9, 10, 19, 20, 30, 31].map(|time| Until(time).pick(&[10, 20, 30]).ok());
        assert_eq!(picked, [None, Some(10), Some(10), Some(20), Some(30), None]);
    }
}
