//! Which connections wait when a shard is at its limit.
//!
//! A connection is *light* if it has lately written under half as much as the shard's typical writer. A light
//! connection does not wait. Light connections cannot fill the queue, because connections that write most of the bytes
//! are by definition the typical writers. A heavy connection that keeps missing its turn soon becomes light, so no
//! connection gets much less than half of another's share.
//!
//! A connection's last write always counts in full. Otherwise a writer of large values would become light by waiting
//! briefly, and could then exceed any limit.
//!
//! One large write can be hundreds of times the limit. So smaller writes may follow it without waiting, up to half of
//! its size. Otherwise their share would be one limit for each large write.

use ed_raft::Time;

use super::tuning::{INTERVAL, PACKET_BYTES};

/// The bytes that one connection has written lately, to any shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteRate {
    bytes: f32,
    last_write_bytes: f32,
    request_bytes: u32,
    at: Time,
}

impl WriteRate {
    /// Sets the size of the request that is about to run.
    #[inline]
    pub fn set_request_bytes(&mut self, bytes: usize) {
        self.request_bytes = bytes as u32;
    }

    pub(crate) fn request_bytes(&self) -> u64 {
        self.request_bytes.into()
    }

    /// Decays the count by the time that has passed.
    pub fn advance(&mut self, now: Time) {
        if now > self.at {
            self.bytes /= 1.0 + (now - self.at).div_duration_f32(INTERVAL);
            self.at = now;
        }
    }

    /// Whether the request that is about to run, and the last write, each fit in a packet.
    pub(crate) fn is_small(&self) -> bool {
        (self.request_bytes as f32).max(self.last_write_bytes) <= PACKET_BYTES as f32
    }

    /// Counts a write.
    pub fn add(&mut self, bytes: u64) {
        // A signed number is converted in one instruction.
        self.bytes += bytes.cast_signed() as f32;
        if bytes > 0 {
            self.last_write_bytes = bytes.cast_signed() as f32;
        }
    }
}

/// A shard's writers, or the connections of an event loop.
#[derive(Debug, Default)]
pub struct Writers {
    /// The average [`WriteRate`] of the shard's recent writes, weighted by their bytes.
    typical: f32,
    /// The bytes that smaller writes may still add behind a large one.
    allowance: u64,
}

impl Writers {
    /// Whether `writer` has lately done under half as much as the typical one.
    pub fn is_light(&self, writer: &WriteRate) -> bool {
        writer.bytes.max(writer.last_write_bytes) < self.typical / 2.0
    }

    /// Whether the request that is about to run would alone make its connection heavy.
    pub(crate) fn is_large_request(&self, writer: &WriteRate) -> bool {
        writer.request_bytes as f32 >= self.typical / 2.0
    }

    /// Whether the request that is about to run may follow a larger write without waiting.
    pub(crate) fn has_allowance_for(&self, writer: &WriteRate) -> bool {
        (writer.request_bytes as f32).max(writer.last_write_bytes) < self.allowance as f32
    }

    /// Records a write of `bytes`. The average covers about the last `span` bytes.
    pub fn note(&mut self, writer: &WriteRate, bytes: u64, span: u64) {
        self.allowance = self.allowance.saturating_sub(bytes).max(bytes / 2);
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
