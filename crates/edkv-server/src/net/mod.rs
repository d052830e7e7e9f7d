//! What all three ports share: accepting, buffering, and access control.

pub(crate) mod accept;
pub(crate) mod buffer;
pub(crate) mod descriptors;
pub(crate) mod guesses;
pub(crate) mod limiter;
mod origin;
pub(crate) mod passwords;
pub(crate) mod security;
pub(crate) mod silence;
pub(crate) mod tcp_window;
pub(crate) mod trust;
pub(crate) mod users;
