//! The bytes of a [`Batch`](crate::Batch), or of a packet. Long stretches stay in their owners' buffers, so their only copy
//! is the one for the device.

use bytes::Bytes;

/// A cleared buffer of up to this size is always kept.
const KEPT_BYTES: usize = 1 << 20;

/// A sequence of bytes, some copied and some shared.
#[derive(Clone, Debug, Default)]
pub struct Pieces {
    copied: Vec<u8>,
    /// Each stretch, with the number of copied bytes that precede it.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
}

impl Pieces {
    /// Fewer bytes are cheaper to copy than to share.
    pub const WORTH_SHARING: usize = 1 << 10;

    /// The buffer to which to append copied bytes. Its existing bytes must not change.
    #[inline]
    pub fn copied(&mut self) -> &mut Vec<u8> {
        &mut self.copied
    }

    /// Appends `bytes` without copying them.
    pub fn share(&mut self, bytes: Bytes) {
        self.shared_bytes += bytes.len();
        self.shared.push((self.copied.len(), bytes));
    }

    /// The number of bytes.
    #[inline]
    pub fn len(&self) -> usize {
        self.copied.len() + self.shared_bytes
    }

    /// Whether there are no bytes.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// All the bytes, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.after(0)
    }

    /// All the bytes that were added once the [`copied`](Self::copied) buffer had reached `length`.
    pub fn after(&self, length: usize) -> impl Iterator<Item = &[u8]> {
        let shared = &self.shared[self.shared.partition_point(|(before, _)| *before < length)..];
        let pairs = shared
            .iter()
            .scan(length, |start, (end, shared)| Some([&self.copied[std::mem::replace(start, *end)..*end], shared]));
        pairs.flatten().chain([&self.copied[shared.last().map_or(length, |(end, _)| *end)..]])
    }

    /// A copy of all the bytes.
    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.iter()).concat()
    }

    /// Moves all of `other`'s bytes to the end.
    pub(crate) fn append(&mut self, other: &mut Pieces) {
        self.shared.extend(other.shared.drain(..).map(|(before, bytes)| (self.copied.len() + before, bytes)));
        self.shared_bytes += other.shared_bytes;
        self.copied.extend_from_slice(&other.copied);
        other.clear();
    }

    /// The buffer is kept, unless it is both large and much larger than its contents were.
    pub fn clear(&mut self) {
        if self.copied.capacity() > KEPT_BYTES.max(8 * self.copied.len()) {
            self.copied = Vec::new();
        }
        self.copied.clear();
        self.shared.clear();
        self.shared_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_keep_their_order_however_they_were_added() {
        let mut rng = fastrand::Rng::with_seed(1);
        let [(mut all, mut in_all), (mut next, mut in_next)]: [(Pieces, Vec<u8>); 2] = Default::default();
        for _ in 0..10_000 {
            let bytes = Vec::from_iter((0..rng.usize(..5)).map(|_| rng.u8(..)));
            in_next.extend(&bytes);
            if rng.bool() {
                next.share(bytes.into())
            } else {
                next.copied().extend(bytes)
            }
            if rng.u8(..4) == 0 {
                all.append(&mut next);
                in_all.append(&mut in_next);
            } else if rng.u8(..16) == 0 {
                all.clear();
                in_all.clear();
            }
            assert_eq!((&all.to_vec(), all.len()), (&in_all, in_all.len()));
        }
    }
}
