//! The ways in which a command may use a key, and which right covers which.

/// What a command does with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAccess {
    /// Shows only the key's existence, type or size. A right to read or to write will do.
    Any,
    /// Shows the value.
    Read,
    /// Changes the value.
    Write,
    /// Shows and changes the value.
    ReadWrite,
}

impl KeyAccess {
    pub(crate) fn includes(self, needed: Self) -> bool {
        self == needed || self == Self::ReadWrite || needed == Self::Any
    }
}
