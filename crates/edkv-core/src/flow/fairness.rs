//! Who waits when a shard is at its limit: the connections that write the most.
//!
//! A connection that has lately written under half as much as the shard's typical writer goes ahead. Such connections
//! cannot fill the queue, for if they wrote most of the bytes they would be the typical ones. Among the others, one that
//! keeps losing the race for room soon counts as light, so none gets less than about half of another's share.

use ed_raft::Time;

use super::tuning::INTERVAL;

/// The bytes that one connection has written lately, to any shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteRate {
    bytes: f32,
    last_write_bytes: f32,
    at: Time,
}

impl WriteRate {
    /// Forgets the older writes, by the time that has passed.
    pub(crate) fn advance(&mut self, now: Time) {
        if now > self.at {
            self.bytes /= 1.0 + (now - self.at).div_duration_f32(INTERVAL);
            self.at = now;
        }
    }

    pub(crate) fn add(&mut self, bytes: u64) {
        self.bytes += bytes as f32;
        if bytes > 0 {
            self.last_write_bytes = bytes as f32;
        }
    }
}

/// A shard's writers.
#[derive(Debug, Default)]
pub(crate) struct Writers {
    /// The [`WriteRate`] behind the average byte of its recent writes.
    typical: f32,
}

impl Writers {
    pub(crate) fn is_light(&self, writer: &WriteRate) -> bool {
        writer.bytes.max(writer.last_write_bytes) < self.typical / 2.0
    }

    /// Takes in a write of so many `bytes`. The average is over about the last `span` bytes.
    pub(crate) fn note(&mut self, writer: &WriteRate, bytes: u64, span: u64) {
        self.typical += (writer.bytes - self.typical) * bytes as f32 / (bytes + span) as f32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_with_large_writes_does_not_become_light_by_waiting() {
        let (mut writers, mut large, mut small) = (Writers::default(), WriteRate::default(), WriteRate::default());
        large.add(1 << 20);
        small.add(100);
        writers.note(&large, 1 << 20, 4 << 10);
        large.advance(Time::ZERO + 10 * INTERVAL);
        assert!(!writers.is_light(&large) && writers.is_light(&small));
    }
}
