//! Self-describing values, so that a get can be checked without storing what was put.
//!
//! A value is a [`ValueHeader`] followed by pseudo-random bytes. The header determines the length and all those bytes.
//! So no two puts carry the same data, nothing compresses, and a truncated, spliced or misplaced value fails the check.

use bytes::Buf;

const HEADER_BYTES: usize = 12;
const WORD_BYTES: usize = 8;
pub(crate) const LARGE_BYTES: usize = 64 * 1024;

/// The mean length of a small value, which the null server uses for its replies.
pub(crate) const MEAN_BYTES: usize = 164;

/// Identifies the put that wrote a value: the run, the key and the key's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ValueHeader {
    pub(crate) run: u32,
    pub(crate) key: u32,
    pub(crate) version: u32,
}

impl ValueHeader {
    pub(crate) fn encode(self, large: bool) -> Vec<u8> {
        let mut noise = self.noise();
        let length = length(&mut noise, large);
        let mut value = Vec::with_capacity(length + WORD_BYTES);
        value.extend_from_slice([self.run, self.key, self.version].map(u32::to_le_bytes).as_flattened());
        while value.len() < length {
            value.extend_from_slice(&word(&mut noise));
        }
        value.truncate(length);
        value
    }

    /// The header of a value, if every byte is what [`ValueHeader::encode`] would have written.
    pub(crate) fn decode(value: &[u8], large: bool) -> Option<Self> {
        let (mut head, rest) = value.split_at_checked(HEADER_BYTES)?;
        let header = Self { run: head.get_u32_le(), key: head.get_u32_le(), version: head.get_u32_le() };
        let mut noise = header.noise();
        let (words, tail) = rest.as_chunks();
        let whole = value.len() == length(&mut noise, large)
            && words.iter().all(|&got| got == word(&mut noise))
            && word(&mut noise).starts_with(tail);
        whole.then_some(header)
    }

    fn noise(self) -> fastrand::Rng {
        let seed = u64::from(self.key) << 32 | u64::from(self.version);
        fastrand::Rng::with_seed(seed ^ fastrand::Rng::with_seed(self.run.into()).u64(..))
    }
}

fn word(noise: &mut fastrand::Rng) -> [u8; WORD_BYTES] {
    noise.u64(..).to_le_bytes()
}

/// A value's length. Most values are just a location, some add a trip's state, and a few add the route.
fn length(noise: &mut fastrand::Rng, large: bool) -> usize {
    match noise.u8(..100) {
        _ if large => LARGE_BYTES,
        0..80 => noise.usize(64..=128),
        80..98 => noise.usize(129..=512),
        _ => noise.usize(513..=2432),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_decodes_only_if_every_byte_is_intact() {
        let header = ValueHeader { run: 1, key: 2, version: 3 };
        let value = header.encode(false);
        assert_eq!(ValueHeader::decode(&value, false), Some(header));
        for at in 0..value.len() {
            let mut damaged = value.clone();
            damaged[at] ^= 1;
            assert_eq!(ValueHeader::decode(&damaged, false), None, "byte {at} changed");
            assert_eq!(ValueHeader::decode(&value[..at], false), None, "cut at byte {at}");
        }
    }

    #[test]
    fn the_stated_mean_length_is_true() {
        let total: usize =
            (0..100_000).map(|version| ValueHeader { run: 1, key: 2, version }.encode(false).len()).sum();
        assert!((total / 100_000).abs_diff(MEAN_BYTES) <= 2, "the mean is {}", total / 100_000);
    }
}
