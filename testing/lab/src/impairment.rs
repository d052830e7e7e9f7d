//! The ways in which the links of a node or a zone can be sick.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::network::MILLION;

const IN_A_PERCENT: f64 = MILLION as f64 / 100.0;
const LONGEST_DELAY: Duration = Duration::from_secs(3600);

/// A fault of both directions of a link. It is written as `loss=2%`, `delay=50ms` or `narrow=2MB`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impairment {
    /// So many packets in a million are lost. Only the [wire](crate::Wire) has packets.
    Loss(u32),
    /// The round trip is this much longer.
    Delay(Duration),
    /// At most so many bytes a second pass: between two nodes on the wire, and on each connection through the relay.
    Narrow(u64),
}

impl Impairment {
    /// Whether the relay cannot do this.
    pub fn needs_wire(self) -> bool {
        matches!(self, Self::Loss(_))
    }
}

impl FromStr for Impairment {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once('=') {
            Some(("loss", share)) => {
                let percent = share.strip_suffix('%').and_then(|it| it.parse().ok());
                let percent = percent.filter(|it| (0.0..=100.0).contains(it));
                let percent: f64 = percent.ok_or_else(|| anyhow!("a loss is from 0% to 100%, and not {share:?}"))?;
                Self::Loss((percent * IN_A_PERCENT).round() as u32)
            }
            Some(("delay", time)) => {
                let delay = edkv_cluster::parse_duration(time)?;
                ensure!(delay <= LONGEST_DELAY, "a delay is at most an hour");
                Self::Delay(delay)
            }
            Some(("narrow", rate)) => match rate.parse() {
                Ok(ByteSize(bytes @ 1..)) => Self::Narrow(bytes),
                _ => bail!("give the bytes that pass in a second, such as 2MB, and not {rate:?}"),
            },
            _ => bail!("{text:?} is not like loss=2%, delay=50ms or narrow=2MB"),
        })
    }
}

impl fmt::Display for Impairment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Loss(share) => write!(f, "loss={}%", f64::from(share) / IN_A_PERCENT),
            Self::Delay(time) => write!(f, "delay={}ms", time.as_nanos() as f64 / 1e6),
            Self::Narrow(bytes) if bytes % 1000 == 0 => write!(f, "narrow={}kB", bytes / 1000),
            Self::Narrow(bytes) => write!(f, "narrow={bytes}B"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_impairment_reads_as_it_is_shown_and_nonsense_is_refused() {
        for text in ["loss=0.5%", "loss=100%", "delay=50ms", "narrow=2000kB", "narrow=1024B"] {
            assert_eq!(text.parse::<Impairment>().unwrap().to_string(), text);
        }
        assert_eq!("loss=0.5%".parse::<Impairment>().unwrap(), Impairment::Loss(5000));
        for text in
            ["loss=2", "loss=101%", "loss=-1%", "loss=NaN%", "delay=50", "delay=2h", "narrow=0", "slow=1", "loss"]
        {
            assert!(text.parse::<Impairment>().is_err(), "{text}");
        }
    }
}
