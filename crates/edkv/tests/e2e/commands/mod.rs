//! What commands reply and do on a running cluster.

mod departed_publishers;
pub(crate) mod durable_keys;
mod feed;
mod feed_filters;
pub(crate) mod keyspace;
pub(crate) mod like_valkey;
mod once;
pub(crate) mod push;
mod push_like_valkey;
mod queues;
pub(crate) mod replica_reads;
mod routing;
mod scripts;
mod sorted_set_failovers;
mod sorted_sets;
mod transactions;
