//! The log's target sizes, from which its budget of space follows.

/// How many bytes of log are kept for each byte of checkpoint. A higher value means fewer checkpoint writes and a
/// longer replay.
pub(crate) const LOG_PER_CHECKPOINT: u64 = 2;

/// The log's target sizes. They may change from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size at which a segment is full, when the disk has ample space. Space is freed a segment at a time.
    pub segment_bytes: u64,
    /// The log may grow to this size, to a sixteenth of a segment for each group, or to twice the total size of the
    /// checkpoints, whichever is largest.
    pub min_log_bytes: u64,
}

impl Options {
    /// The least budget of a log of so many `groups`. Even the smallest checkpoint costs several flushes.
    pub(crate) fn least_budget(self, groups: usize) -> u64 {
        self.min_log_bytes.max(groups as u64 * (self.segment_bytes / 16))
    }
}

impl Default for Options {
    fn default() -> Options {
        Options { segment_bytes: 16 << 20, min_log_bytes: 64 << 20 }
    }
}
