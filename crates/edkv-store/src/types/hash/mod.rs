//! Hashes. A write logs only the fields that it changes.

mod commands;
pub(crate) mod effect;
mod value;

pub(crate) use self::commands::COMMANDS;
pub(crate) use self::value::Fields;
