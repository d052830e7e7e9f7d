//! Error replies. The first word of an error tells a client what it may assume, and whether it may retry.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Receipt;

/// The words between the error of a command such as `ED.GET` and the error's receipt.
pub const RECEIPT_IN_ERROR: &str = "; receipt ";

/// The `ERR` by which a node tells one of our clients that the write which it asks about has not come.
pub const NEVER_APPLIED: &str = "the write has not been applied, and never will be";

/// The error of a primary that has ended for a switchover. Our clients send the request again, to the new primary.
pub const TAKING_OVER: &str = "READONLY this cluster's standby is taking over; write there";

/// An error as a node sends it. `Display` gives the text on the wire, without the leading `-`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErrorReply {
    /// Not applied: another node leads the shard.
    #[error("MOVED {slot} {address}")]
    Moved {
        /// The slot of the command's key.
        slot: u16,
        /// The client address of the node to ask instead.
        address: String,
    },
    /// Not applied: the window is full, or the leader is settling a new epoch or transferring leadership.
    #[error("TRYAGAIN {0}")]
    TryAgain(Cow<'static, str>),
    /// Not applied: the node knows of no leader.
    #[error("CLUSTERDOWN {0}")]
    ClusterDown(Cow<'static, str>),
    /// A failover erased, or may have erased, something that the command asked about.
    #[error("LOST {} {} {} {}", .0.epoch, .0.last_index, .0.resume, .0)]
    Lost(Loss),
    /// A sync or fate has no result yet. Repeat the command with the same receipt.
    #[error("TIMEOUT {0}")]
    Timeout(Cow<'static, str>),
    /// A `DURABLE` write may or may not have survived.
    #[error("UNKNOWN {0}")]
    Unknown(Cow<'static, str>),
    /// The feed cannot continue from the consumer's position without a gap.
    #[error("STALE {0}")]
    Stale(Cow<'static, str>),
    /// Bad input. Nothing changed.
    #[error("ERR {0}")]
    Err(Cow<'static, str>),
    /// Any other error, such as `WRONGTYPE` or `OOM`. The text includes the first word.
    #[error("{0}")]
    Other(Cow<'static, str>),
}

/// The first cut that a sync or fate found. A cut is a failover's loss of the last acknowledged writes of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The epoch that lost writes. Zero after a restore, if that epoch has been forgotten, or if it came after a split
    /// that the sync crossed.
    pub epoch: u64,
    /// The last surviving index of that epoch.
    pub last_index: u64,
    /// A receipt from just after the cut. Once the loss is handled, sync from this receipt to find any later cut.
    pub resume: Receipt,
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, last_index, resume } = self;
        if *epoch == 0 {
            let shard = resume.shard;
            return write!(
                f,
                "shard {shard} was restored from a backup, or lost writes in an epoch that it no longer remembers, or one \
                 of several shards that the sync covers may have lost writes"
            );
        }
        write!(
            f,
            "a failover or a recovery cut epoch {epoch} of shard {} short: everything up to index {last_index} is safe, \
             and whatever that epoch acknowledged after it is gone for good",
            resume.shard
        )
    }
}

impl ErrorReply {
    /// Parses an error's text. Unrecognised text becomes [`ErrorReply::Other`].
    pub fn parse(text: &[u8]) -> Self {
        let text = String::from_utf8_lossy(text);
        Self::parse_known(&text).unwrap_or_else(|| Self::Other(text.into_owned().into()))
    }

    /// Parses the error of a command such as `ED.GET`, and separates out its receipt, if it has one.
    pub fn parse_with_receipt(text: &[u8]) -> (Self, Option<Receipt>) {
        let parts = str::from_utf8(text).ok().and_then(|text| text.rsplit_once(RECEIPT_IN_ERROR));
        match parts.map(|(words, receipt)| (words, receipt.parse())) {
            Some((words, Ok(receipt))) => (Self::parse(words.as_bytes()), Some(receipt)),
            _ => (Self::parse(text), None),
        }
    }

    fn parse_known(text: &str) -> Option<Self> {
        let (kind, rest) = text.split_once(' ').unwrap_or((text, ""));
        let words = || Cow::Owned(rest.to_owned());
        let mut fields = rest.split(' ');
        Some(match kind {
            "MOVED" => Self::Moved { slot: fields.next()?.parse().ok()?, address: fields.next()?.to_owned() },
            "TRYAGAIN" => Self::TryAgain(words()),
            "CLUSTERDOWN" => Self::ClusterDown(words()),
            "LOST" => Self::Lost(Loss {
                epoch: fields.next()?.parse().ok()?,
                last_index: fields.next()?.parse().ok()?,
                resume: fields.next()?.parse().ok()?,
            }),
            "TIMEOUT" => Self::Timeout(words()),
            "UNKNOWN" => Self::Unknown(words()),
            "STALE" => Self::Stale(words()),
            "ERR" => Self::Err(words()),
            _ => return None,
        })
    }

    /// The first word, such as `MOVED` or `WRONGTYPE`.
    pub fn code(&self) -> &str {
        match self {
            Self::Moved { .. } => "MOVED",
            Self::TryAgain(_) => "TRYAGAIN",
            Self::ClusterDown(_) => "CLUSTERDOWN",
            Self::Lost(_) => "LOST",
            Self::Timeout(_) => "TIMEOUT",
            Self::Unknown(_) => "UNKNOWN",
            Self::Stale(_) => "STALE",
            Self::Err(_) => "ERR",
            Self::Other(text) => text.split(|letter: char| !letter.is_ascii_uppercase()).next().unwrap_or_default(),
        }
    }

    /// Whether this is a refusal: the command was certainly not applied, and a retry may succeed.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Moved { .. } | Self::TryAgain(_) | Self::ClusterDown(_))
    }
}
