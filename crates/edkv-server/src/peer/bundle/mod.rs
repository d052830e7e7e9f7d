//! The sockets of a [bundle](edkv_core::bundle): `outflow` at the dialler, and `inflow` at the listener.

mod inflow;
mod outflow;

pub(super) use self::inflow::Inflow;
#[cfg(test)]
pub(super) use self::outflow::send_all;
pub(super) use self::outflow::{Outflow, SharedStream};
