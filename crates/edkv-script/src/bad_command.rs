//! The refusals of `redis.call`, which the commands give and the interpreter shows.

/// Why a script cannot run a command. The `Display` text is an error reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCommand {
    /// The node has no such command.
    #[error("ERR Unknown command called from script")]
    Unknown,
    /// The request has too few or too many arguments.
    #[error("ERR Wrong number of args calling command from script")]
    Arity,
    /// The command is about more than one slot's keys, or waits.
    #[error("ERR This command is not allowed from script")]
    NotAllowed,
    /// The user's rules forbid the request.
    #[error("ERR ACL failure in script")]
    Forbidden,
}
