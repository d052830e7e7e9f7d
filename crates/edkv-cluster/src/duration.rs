//! Lengths of time, such as `"250ms"`.

use std::time::Duration;

use humantime_serde::re::humantime;
use serde::Deserializer;

pub(crate) use humantime_serde::serialize;

/// Any longer time is taken for this, so that no sum with an `Instant`, and no small multiple, can overflow.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// Reads a length of time that an operator has given. One of over a century is taken for a century.
#[expect(clippy::disallowed_methods, reason = "this is the replacement")]
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text).map(|duration| duration.min(LONGEST))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    humantime_serde::deserialize(deserializer).map(|duration: Duration| duration.min(LONGEST))
}
