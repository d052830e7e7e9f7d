//! The network that a [`Relay`](crate::Relay) or a [`Wire`](crate::Wire) simulates: delays, partitions and bandwidth limits.
//!
//! A *host* is anything that dials or listens: a node, or the clients of one zone. A *place* is the name of a host or
//! of a whole zone.

use std::collections::HashMap;
use std::mem::discriminant;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Impairment;

pub(crate) const MILLION: u32 = 1_000_000;

/// Hosts in zones, the delays between the zones, and the current faults.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Network {
    zone_of_host: HashMap<String, String>,
    /// Holds each pair of zones in both orders.
    round_trips: HashMap<String, HashMap<String, Duration>>,
    partitions: Vec<Partition>,
    congested: HashMap<String, Congestion>,
    /// Each limit, with its source place and its destination place.
    limits: Vec<(String, String, LinkLimit)>,
    /// How often the open connections have been [stalled](Self::stall_open_connections).
    pub(crate) stalls: u64,
    /// Each place has at most one of each kind.
    impairments: Vec<(String, Impairment)>,
    /// How often a relay has changed this network.
    pub(crate) changes: u64,
}

/// The limits on one direction of a degraded link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkLimit {
    /// The bandwidth of each connection.
    pub bytes_per_second: Option<u64>,
    /// A larger write never arrives, as in a path-MTU black hole. The connection stalls, and breaks two seconds later.
    pub largest_write: Option<usize>,
}

/// The extra delay and the bandwidth limit on a congested host's traffic, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Congestion {
    /// Added in each direction.
    pub extra_delay: Duration,
    /// The bandwidth of each of the host's connections.
    pub bytes_per_second: Option<u64>,
}

/// The conditions on the bytes that one host sends to another.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Conditions {
    pub(crate) is_partitioned: bool,
    pub(crate) delay: Duration,
    pub(crate) bytes_per_second: Option<u64>,
    pub(crate) largest_write: Option<usize>,
    pub(crate) lost_in_a_million: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Partition {
    OneWay { from: String, to: String },
    Around(Vec<String>),
}

impl Network {
    /// Puts `host` in `zone`. A host that is never added forms its own zone.
    pub fn add_host(&mut self, host: &str, zone: &str) {
        self.zone_of_host.insert(host.to_owned(), zone.to_owned());
    }

    /// Sets the round trip between two zones. Half is added in each direction.
    pub fn set_round_trip(&mut self, zone: &str, other: &str, round_trip: Duration) {
        for (from, to) in [(zone, other), (other, zone)] {
            self.round_trips.entry(from.to_owned()).or_default().insert(to.to_owned(), round_trip);
        }
    }

    /// The round trip between two places, without faults.
    pub fn round_trip(&self, place: &str, other: &str) -> Duration {
        let from_here = self.round_trips.get(self.zone_of(place));
        from_here.and_then(|round_trips| round_trips.get(self.zone_of(other))).copied().unwrap_or_default()
    }

    /// Blocks the traffic from `from` to `to`. The other direction still works.
    pub fn partition_one_way(&mut self, from: &str, to: &str) {
        self.partitions.push(Partition::OneWay { from: from.to_owned(), to: to.to_owned() });
    }

    /// Blocks both directions between two places. Each place still reaches all others.
    pub fn partition(&mut self, place: &str, other: &str) {
        self.partition_one_way(place, other);
        self.partition_one_way(other, place);
    }

    /// Partitions these places from the rest. The places still reach each other.
    pub fn isolate(&mut self, places: &[impl AsRef<str>]) {
        self.partitions.push(Partition::Around(places.iter().map(|place| place.as_ref().to_owned()).collect()));
    }

    /// Blocks every open connection for good, as in a proxy whose onward connections have died. New connections work.
    pub fn stall_open_connections(&mut self) {
        self.stalls += 1;
    }

    /// Limits the traffic from `from` to `to`. The other direction is unaffected.
    pub fn limit(&mut self, from: &str, to: &str, limit: LinkLimit) {
        self.limits.push((from.to_owned(), to.to_owned(), limit));
    }

    /// Impairs the links between `place` and everything outside it. This replaces its last impairment of the same kind.
    pub fn impair(&mut self, place: &str, impairment: Impairment) {
        self.impairments.retain(|(other, old)| other != place || discriminant(old) != discriminant(&impairment));
        self.impairments.push((place.to_owned(), impairment));
    }

    /// Ends the [impairments](Self::impair) of `place`.
    pub fn mend(&mut self, place: &str) {
        self.impairments.retain(|(other, _)| other != place);
    }

    /// Ends every partition, and removes every [limit](Self::limit) and impairment.
    pub fn heal(&mut self) {
        self.impairments.clear();
        self.limits.clear();
        self.partitions.clear();
    }

    /// A description of each current partition and impairment.
    pub fn partitions(&self) -> Vec<String> {
        let describe = |partition: &Partition| match partition {
            Partition::OneWay { from, to } => format!("{to} cannot hear {from}"),
            Partition::Around(places) => format!("{} is cut off", places.join("+")),
        };
        let impaired =
            self.impairments.iter().map(|(place, impairment)| format!("the links of {place} have {impairment}"));
        self.partitions.iter().map(describe).chain(impaired).collect()
    }

    /// Replaces the congestion at `host`. The default is none.
    pub fn congest(&mut self, host: &str, congestion: Congestion) {
        self.congested.insert(host.to_owned(), congestion);
    }

    pub(crate) fn conditions(&self, from: &str, to: &str) -> Conditions {
        let ends = [from, to].map(|host| self.congested.get(host).copied().unwrap_or_default());
        let limits = self.limits.iter().filter(|(start, end, _)| self.is_in(from, start) && self.is_in(to, end));
        let limits = limits.map(|(_, _, limit)| limit);
        let rates = ends.iter().map(|end| end.bytes_per_second).chain(limits.clone().map(|it| it.bytes_per_second));
        let mut conditions = Conditions {
            is_partitioned: self.partitions.iter().any(|partition| self.is_across(partition, from, to)),
            delay: self.round_trip(from, to) / 2 + ends.iter().map(|end| end.extra_delay).sum::<Duration>(),
            bytes_per_second: rates.flatten().min(),
            largest_write: limits.filter_map(|limit| limit.largest_write).min(),
            lost_in_a_million: 0,
        };
        for (_, impairment) in self.impairments.iter().filter(|it| self.is_in(from, &it.0) != self.is_in(to, &it.0)) {
            match *impairment {
                Impairment::Loss(share) => conditions.lost_in_a_million += share,
                Impairment::Delay(extra) => conditions.delay += extra / 2,
                Impairment::Narrow(rate) => {
                    conditions.bytes_per_second = Some(conditions.bytes_per_second.map_or(rate, |it| it.min(rate)));
                }
            }
        }
        conditions
    }

    fn is_across(&self, partition: &Partition, sender: &str, receiver: &str) -> bool {
        match partition {
            Partition::OneWay { from, to } => self.is_in(sender, from) && self.is_in(receiver, to),
            Partition::Around(places) => {
                let is_inside = |host| places.iter().any(|place| self.is_in(host, place));
                is_inside(sender) != is_inside(receiver)
            }
        }
    }

    fn is_in(&self, host: &str, place: &str) -> bool {
        host == place || self.zone_of(host) == place
    }

    fn zone_of<'a>(&'a self, host: &'a str) -> &'a str {
        self.zone_of_host.get(host).map_or(host, String::as_str)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocked directions among the hosts a0, a1, b0 and c0, after `fault`.
    fn silenced(fault: impl FnOnce(&mut Network)) -> String {
        let hosts = ["a0", "a1", "b0", "c0"];
        let mut network = Network::default();
        hosts.iter().for_each(|host| network.add_host(host, &host[..1]));
        fault(&mut network);
        let pairs = hosts.iter().flat_map(|from| hosts.iter().map(move |to| (from, to)));
        let cut = pairs.filter(|(from, to)| network.conditions(from, to).is_partitioned);
        cut.map(|(from, to)| format!("{from}>{to}")).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn an_impairment_is_on_the_links_that_leave_its_place() {
        let mut network = Network::default();
        ["a0", "a1", "b0", "c0"].iter().for_each(|host| network.add_host(host, &host[..1]));
        [Impairment::Loss(1), Impairment::Narrow(9), Impairment::Loss(5)]
            .into_iter()
            .for_each(|it| network.impair("a", it));
        let seen =
            |(from, to)| Some(network.conditions(from, to)).map(|it| (it.lost_in_a_million, it.bytes_per_second));
        let (impaired, sound) = (Some((5, Some(9))), Some((0, None)));
        assert_eq!(
            [("a0", "b0"), ("c0", "a1"), ("a0", "a1"), ("b0", "c0")].map(seen),
            [impaired, impaired, sound, sound]
        );
    }

    #[test]
    fn a_partition_silences_exactly_what_it_names() {
        assert_eq!(silenced(|network| network.partition_one_way("a", "b0")), "a0>b0 a1>b0");
        assert_eq!(silenced(|network| network.partition("a0", "c")), "a0>c0 c0>a0");
        assert_eq!(silenced(|network| network.isolate(&["a0"])), "a0>a1 a0>b0 a0>c0 a1>a0 b0>a0 c0>a0");
        assert_eq!(silenced(|network| network.isolate(&["a", "b0"])), "a0>c0 a1>c0 b0>c0 c0>a0 c0>a1 c0>b0");
    }
}
