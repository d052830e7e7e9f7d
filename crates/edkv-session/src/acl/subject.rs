//! What a request tells of, and so which other users may see it in `MONITOR` or `SLOWLOG`.

use edkv_acl::KeyAccess;

use super::Permissions;
use crate::dispatch::Handler;
use crate::{Args, Command, Flags, Node};

/// A request with more keys, or a longer one, counts as telling of any key.
const MAX_KEYS: usize = 32;
const MAX_KEY_BYTES: usize = 128;

/// What the arguments of a request may tell of.
pub enum Subject {
    /// Only these keys.
    Keys(Vec<Vec<u8>>),
    /// Any key.
    AnyKey,
    /// Any key, and any channel.
    Anything,
}

impl Subject {
    /// The subject of `args`, which may be malformed. The arguments of a command without [`Flags::DATA`] must not be shown.
    pub fn of<N: Node>(command: &Command<N>, args: Args) -> Self {
        match command.handler {
            _ if matches!(command.family, Some("pubsub" | "scripting")) || command.name == "ed.once" => Self::Anything,
            _ if !command.has(Flags::DATA) => Self::Keys(Vec::new()),
            // Where a count or a timeout ends the keys, a malformed request has keys that it does not declare.
            Handler::Data(_) if command.fits(args) && !command.keys.are_movable() && !command.blocks() => {
                let keys = command.keys.among(args);
                let fit = (1..=MAX_KEYS).contains(&keys.len()) && keys.iter().all(|key| key.len() <= MAX_KEY_BYTES);
                if fit { Self::Keys(keys.into_iter().map(Vec::from).collect()) } else { Self::AnyKey }
            }
            _ => Self::AnyKey,
        }
    }

    /// Whether a connection with `permissions` may see the request.
    pub fn is_visible_with(&self, permissions: &Permissions) -> bool {
        match self {
            Self::Keys(keys) => keys.iter().all(|key| permissions.allows_key(key, KeyAccess::Read)),
            Self::AnyKey => permissions.allows_all_keys(KeyAccess::Read),
            Self::Anything => permissions.is_unrestricted(),
        }
    }
}
