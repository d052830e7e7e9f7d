//! What becomes of the packets from one host to another.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use crate::network::{Conditions, MILLION};

/// A narrow path drops a packet that would wait for longer than this, as a router with a full queue does.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
const TCP_SYN: u8 = 0x02;

/// One direction between two hosts.
#[derive(Default)]
pub(super) struct Path {
    pub(super) conditions: Conditions,
    /// When a narrow path will have passed all that it has taken.
    free_at: Option<Instant>,
    /// No packet overtakes another, even when the delay shrinks.
    last_due: Option<Instant>,
    /// The connections, by their two ports, that have opened since the last stall. `None` before any stall.
    since_stall: Option<HashSet<[u8; 4]>>,
}

impl Path {
    /// Drops all further packets of the connections that are open.
    pub(super) fn stall(&mut self) {
        self.since_stall = Some(HashSet::new());
    }

    /// When an IPv4 `packet` arrives, if it does.
    pub(super) fn due(&mut self, now: Instant, packet: &[u8], chance: &mut fastrand::Rng) -> Option<Instant> {
        let Conditions { is_partitioned, delay, bytes_per_second, largest_write, lost_in_a_million } = self.conditions;
        let is_too_large = largest_write.is_some_and(|largest| packet.len() > largest);
        if self.is_stalled(packet) || is_partitioned || is_too_large || chance.u32(..MILLION) < lost_in_a_million {
            return None;
        }
        let mut passed_at = now;
        if let Some(rate) = bytes_per_second {
            let begins_at = self.free_at.map_or(now, |at| at.max(now));
            if begins_at > now + LONGEST_QUEUE {
                return None;
            }
            passed_at = begins_at + Duration::from_secs_f64(packet.len() as f64 / rate.max(1) as f64);
        }
        self.free_at = Some(passed_at);
        self.last_due = self.last_due.max(Some(passed_at + delay));
        self.last_due
    }

    fn is_stalled(&mut self, packet: &[u8]) -> bool {
        let tcp = packet.get(usize::from(packet[0] & 0xf) * 4..).and_then(<[u8]>::first_chunk::<14>);
        let (Some(opened), Some(&[a, b, c, d, .., flags])) = (&mut self.since_stall, tcp) else { return false };
        opened.extend((flags & TCP_SYN != 0).then_some([a, b, c, d]));
        !opened.contains(&[a, b, c, d])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(port: u8, flags: u8) -> [u8; 1000] {
        let mut packet = [0; 1000];
        (packet[0], packet[21], packet[33]) = (0x45, port, flags);
        packet
    }

    /// The milliseconds after which each of a burst of packets arrives, for those that do.
    fn arrivals(path: &mut Path, now: Instant, count: usize) -> Vec<u128> {
        let mut chance = fastrand::Rng::with_seed(1);
        (0..count).filter_map(|_| path.due(now, &packet(1, 0), &mut chance)).map(|at| (at - now).as_millis()).collect()
    }

    #[test]
    fn a_path_loses_its_share_and_a_narrow_one_what_overflows_its_queue() {
        let path = |conditions| Path { conditions, ..Path::default() };
        let mut lossy = path(Conditions { lost_in_a_million: 20_000, ..Conditions::default() });
        assert!((97_800..98_200).contains(&arrivals(&mut lossy, Instant::now(), 100_000).len()));

        let (delay, now) = (Duration::from_millis(3), Instant::now());
        let mut narrow = path(Conditions { delay, bytes_per_second: Some(25_000), ..Conditions::default() });
        assert_eq!(arrivals(&mut narrow, now, 9), [43, 83, 123]);
        narrow.conditions = Conditions::default();
        assert_eq!(arrivals(&mut narrow, now, 1), [123], "it does not overtake");
    }

    #[test]
    fn a_stall_spares_only_new_connections() {
        let (mut path, mut chance) = (Path::default(), fastrand::Rng::with_seed(1));
        path.stall();
        let sent = [packet(1, 0), packet(2, TCP_SYN), packet(2, 0), packet(1, 0)];
        assert_eq!(sent.map(|it| path.due(Instant::now(), &it, &mut chance).is_some()), [false, true, true, false]);
    }
}
