//! Errors, grouped by what the caller may assume.

use std::fmt;
use std::sync::Arc;

use edkv_wire::{ErrorReply, Loss, NodeInfo, Receipt};

use crate::call::Access;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A write was certainly not applied, or a read, sync or fate got no answer. Retrying is safe.
    #[error("shard {shard} is unavailable, and nothing was changed: {cause}")]
    Unavailable {
        /// The shard that the call was for.
        shard: u32,
        /// Why the call could not be served.
        cause: Cause,
    },
    /// A write may have been applied. It cannot be applied after a write that anybody makes from now on, and the client
    /// never resends it.
    #[error("a write to shard {shard} may or may not have been applied: {cause}")]
    Unknown {
        /// The shard that the write was for.
        shard: u32,
        /// Why the outcome is unknown.
        cause: Cause,
    },
    /// A failover may have erased something that the call covered. Repeating the call fails again.
    #[error(transparent)]
    Lost(Box<Lost>),
    /// The request is invalid, and would fail again. Nothing changed.
    #[error(transparent)]
    Rejected(ErrorReply),
    /// No node answered [`Client::connect`](crate::Client::connect) or [`Client::zones`](crate::Client::zones).
    #[error("cannot reach the cluster: {0}")]
    Connect(String),
}

impl Error {
    pub(crate) fn rejected(words: String) -> Self {
        Self::Rejected(ErrorReply::Err(words.into()))
    }

    pub(crate) fn malformed(shard: u32, access: Access) -> Self {
        match access {
            Access::Write => Self::Unknown { shard, cause: Cause::Malformed },
            Access::Read | Access::Shard => Self::Unavailable { shard, cause: Cause::Malformed },
        }
    }

    pub(crate) fn no_such_shard(shard: u32) -> Self {
        Self::rejected(format!("this cluster has no shard {shard}"))
    }
}

/// The cause of an [`Error::Unavailable`] or an [`Error::Unknown`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// No leader could be reached before the timeout.
    #[error("no leader could be reached in time")]
    NoLeader,
    /// Another replica reports that the shard has a leader, but this client cannot reach that leader.
    #[error(
        "{} says that the leader {} is up, but this client cannot reach it at {}: {why}",
        named_by.id, leader.id, leader.address
    )]
    Unreachable {
        /// The leader, with its advertised address.
        leader: Arc<NodeInfo>,
        /// The replica that reported the leader.
        named_by: Arc<NodeInfo>,
        /// The error from dialling the leader.
        why: String,
    },
    /// The last error reply that the call received.
    #[error("the node said \"{0}\"")]
    Node(ErrorReply),
    /// The connection ended before the reply came.
    #[error("the connection ended: {0}")]
    Disconnected(String),
    /// The reply was not of the form that the command gives.
    #[error("the reply is malformed")]
    Malformed,
    /// The shard's unanswered calls already hold [`backlog_bytes`](crate::Options::backlog_bytes) of memory.
    #[error("too many calls are waiting for it")]
    Backlog,
    /// The call was refused, but a later write to the same key was accepted. Resending the call would reorder the two.
    #[error("it was refused, and a later write to the same key overtook it")]
    Overtaken,
    /// The call was held for an earlier write to its slot, whose future was dropped and which has not ended.
    #[error("an earlier write to the key was dropped, and may still land")]
    BehindDroppedWrite,
    /// A scope's sync spent its `timeout` waiting for the scope's earlier operations.
    #[error("an earlier call of this scope took all the time")]
    BehindEarlierCall,
    /// The runtime on which the client was connected has shut down.
    #[error("the client's runtime has shut down")]
    Closed,
}

/// What a failover erased.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Lost {
    /// The first cut of each affected shard. Never empty.
    pub losses: Vec<Loss>,
    /// If a scope's sync failed: the scope's operations since its last successful sync, oldest first.
    pub operations: Vec<Operation>,
    /// Whether the oldest operations are missing from `operations`, because there were too many to keep. Check their
    /// receipts with [`Client::fate`](crate::Client::fate).
    pub truncated: bool,
}

impl From<Loss> for Error {
    fn from(loss: Loss) -> Self {
        Self::Lost(Box::new(Lost { losses: vec![loss], operations: Vec::new(), truncated: false }))
    }
}

impl fmt::Display for Lost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.losses.iter().map(Loss::to_string).collect::<Vec<_>>().join("; "))?;
        if !self.operations.is_empty() {
            let survivors = self.operations.iter().filter(|operation| operation.survived == Some(true)).count();
            write!(f, " ({survivors} of the scope's last {} operations are known to be safe)", self.operations.len())?;
        }
        Ok(())
    }
}

/// A scope's read, write or adopted receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// The key, or `None` for an adopted receipt.
    pub key: Option<Vec<u8>>,
    /// The operation's receipt.
    pub receipt: Receipt,
    /// Whether the operation is durable (`true`) or lost (`false`). `None` if the shard has not said.
    pub survived: Option<bool>,
}
