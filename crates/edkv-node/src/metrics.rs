//! What a node counts, for `/metrics`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

pub(crate) struct Metrics {
    pub(crate) flushes: Counter,
    pub(crate) peer_packets: Counter,
    pub(crate) elections: Counter,
    registry: Registry,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut registry = Registry::with_prefix("edkv");
        let mut counter = |name: &str, help: &str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            flushes: counter("flushes", "Flushes of the write-ahead log"),
            peer_packets: counter("peer_packets", "Batches of letters written to peers"),
            elections: counter("elections", "Terms that a replica on this node has won, by handover too"),
            registry,
        }
    }

    pub(crate) fn render(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).expect("a string takes any text");
        text
    }
}
