//! Metrics, health checks, the audit log, the slow log, samples of commands, monitors, and the list of clients.

pub(crate) mod audit;
pub(crate) mod clients;
pub(crate) mod denials;
pub(crate) mod hot;
pub(crate) mod http;
pub(crate) mod latency;
pub(crate) mod metrics;
pub(crate) mod monitors;
pub(crate) mod samples;
pub(crate) mod slowlog;
pub(crate) mod status;
pub(crate) mod traffic;
mod zones;
