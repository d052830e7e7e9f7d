//! Metrics, health checks and the audit log.

pub(crate) mod audit;
pub(crate) mod http;
pub(crate) mod metrics;
pub(crate) mod status;
