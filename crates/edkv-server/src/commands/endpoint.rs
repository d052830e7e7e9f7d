//! What Redis calls a node: one address of an edkv node, as the `CLUSTER` replies describe it.

use edkv_cluster::Node;
use edkv_wire::resp::{Protocol, Writer};

/// A node's client address, or its `replica` address.
#[derive(Clone, Copy)]
pub(super) struct Endpoint<'p> {
    pub(super) node: &'p Node,
    pub(super) address: &'p str,
    pub(super) is_replica_address: bool,
}

impl<'p> Endpoint<'p> {
    pub(super) fn client(node: &'p Node) -> Self {
        Self { node, address: &node.client, is_replica_address: false }
    }

    pub(super) fn replica(node: &'p Node) -> Option<Self> {
        Some(Self { node, address: node.replica.as_ref()?, is_replica_address: true })
    }

    /// Redis clients expect a node id of forty hexadecimal digits.
    pub(super) fn id(self) -> String {
        self.id_of_kind(self.is_replica_address.into())
    }

    /// Another id for a `replica` address, under which `CLUSTER NODES` lists it as a replica of one more `master`.
    pub(super) fn alias_for(self, master: Self) -> String {
        self.id_of_kind(2 + u64::from(master.node.number))
    }

    fn id_of_kind(self, kind: u64) -> String {
        let name = crc32fast::hash(self.node.id.as_bytes());
        format!("{name:08x}{kind:024x}{:08x}", self.node.number)
    }

    /// One node of `CLUSTER SLOTS`.
    pub(super) fn for_slots(self, protocol: Protocol) -> Writer {
        let ((host, port), mut out) = (self.host_and_port(), Writer::new(protocol));
        out.array(4);
        out.bulk(host);
        out.int(port);
        out.bulk(self.id());
        out.map(self.zone().iter().len());
        self.zone().into_iter().flat_map(<[_; 2]>::from).for_each(|word| out.bulk(word));
        out
    }

    /// Writes one node of `CLUSTER SHARDS`. A node has a log for each shard, so its offset is given as 0.
    pub(super) fn write_for_shards(self, role: &str, has_failed: bool, has_tls: bool, out: &mut Writer) {
        let (id, (host, port)) = (self.id(), self.host_and_port());
        let health = if has_failed { "fail" } else { "online" };
        let mut words = vec![("id", id.as_str()), ("ip", host), ("endpoint", host), ("role", role), ("health", health)];
        words.extend(self.zone());
        let mut numbers = vec![("port", port), ("replication-offset", 0)];
        numbers.extend(has_tls.then_some(("tls-port", port)));
        out.map(words.len() + numbers.len());
        for (name, word) in words {
            out.bulk(name);
            out.bulk(word);
        }
        for (name, number) in numbers {
            out.bulk(name);
            out.int(number);
        }
    }

    /// Writes the reply to `ROLE` for a replica of this endpoint.
    pub(super) fn write_role_of_replica(self, out: &mut Writer) {
        let (host, port) = self.host_and_port();
        out.array(5);
        out.bulk("slave");
        out.bulk(host);
        out.int(port);
        out.bulk("connected");
        out.int(0);
    }

    /// Valkey names a zone only where the operator has set one, for readers to choose by.
    fn zone(self) -> Option<(&'static str, &'p str)> {
        self.node.replica.is_some().then_some(("availability-zone", &self.node.zone))
    }

    fn host_and_port(self) -> (&'p str, i64) {
        let (host, port) = self.address.rsplit_once(':').unwrap_or_default();
        (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
    }
}
