//! The reply to `ED.SLOW`: one node's slow log, with each request's time in its parts.
//!
//! The reply is a JSON array, so an entry may gain fields. Every text in it is printable ASCII.

use serde::{Deserialize, Serialize};

/// One entry of the slow log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SlowRequest {
    /// As in `SLOWLOG GET`, on the same node.
    pub id: u64,
    /// How long ago the request was answered.
    pub age_ms: u64,
    /// Where its time went.
    #[serde(flatten)]
    pub parts: Parts,
    /// The command and its abridged arguments, with escapes such as `\n` and `\xff`.
    pub request: Vec<String>,
    /// The request may tell of a key that the caller may not read, so `request` has only the command.
    pub hides_arguments: bool,
    /// The client's end of the connection.
    pub address: String,
    /// From `CLIENT SETNAME`.
    pub name: String,
}

/// A request's time on a node, from its arrival until its reply could leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Parts {
    /// Before its first try: behind other connections, or behind earlier requests of its own.
    pub queued_micros: u64,
    /// From its first try to its last, as in an election. Also the wait for a leader's reply to a forwarded request.
    pub held_micros: u64,
    /// Its last try.
    pub running_micros: u64,
    /// Its own wait for durability, or that of an earlier request on its connection.
    pub durability_micros: u64,
}

impl Parts {
    /// The parts, in the order of their fields.
    pub fn micros(&self) -> [u64; 4] {
        [self.queued_micros, self.held_micros, self.running_micros, self.durability_micros]
    }

    /// The time that `SLOWLOG GET` shows.
    pub fn total_micros(&self) -> u64 {
        self.micros().into_iter().fold(0, u64::saturating_add)
    }
}
