//! Parsing and printing durations, such as `"250ms"`.

use std::time::Duration;

use humantime_serde::re::humantime;
use serde::Deserializer;

pub(crate) use humantime_serde::serialize;

/// The cap on durations, so that adding one, or a small multiple, to an `Instant` cannot overflow.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// Parses a duration given by an operator, capped at a century.
#[expect(clippy::disallowed_methods, reason = "this is the replacement")]
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text).map(|duration| duration.min(LONGEST))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    humantime_serde::deserialize(deserializer).map(|duration: Duration| duration.min(LONGEST))
}

/// For a duration that can be switched off, which is written `"off"`.
pub(crate) mod optional {
    use std::time::Duration;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    const OFF: &str = "off";

    pub(crate) fn serialize<S: Serializer>(duration: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
        match duration {
            Some(duration) => super::serialize(duration, serializer),
            None => serializer.serialize_str(OFF),
        }
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
        let text = String::deserialize(deserializer)?;
        let expected = |_| D::Error::custom("expected a length of time, such as \"1m\", or \"off\"");
        (text != OFF).then(|| super::parse_duration(&text).map_err(expected)).transpose()
    }
}
