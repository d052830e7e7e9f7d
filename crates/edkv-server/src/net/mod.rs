//! What all three ports share: accepting, buffering, looking up names, and access control.

pub(crate) mod accept;
pub(crate) mod buffer;
pub(crate) mod limiter;
pub(crate) mod names;
pub(crate) mod security;
