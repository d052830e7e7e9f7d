//! The user for whom a command runs.

/// Every key is a durable key for a user if the shard's [rule](crate::DurableRule) says so, or the user's node does. Either
/// may be the first to hear of a change.
#[derive(Clone, Copy, Debug)]
pub struct Actor<'a> {
    /// The user's name.
    pub name: &'a str,
    /// Whether the user's node knows it as a durable user.
    pub is_durable: bool,
}
