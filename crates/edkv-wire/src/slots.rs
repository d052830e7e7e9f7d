//! Mapping a key to its slot.

use crc::{CRC_16_XMODEM, Crc, Table};
use memchr::memchr;

/// How many slots there are. Redis Cluster fixes the number.
pub const SLOTS: u16 = 16_384;

/// The CRC processes this many bytes in one step.
const STEP_BYTES: usize = 16;
static CRC16: Crc<u16, Table<STEP_BYTES>> = Crc::<u16, Table<STEP_BYTES>>::new(&CRC_16_XMODEM);

/// The slot of a key. Keys with the same `{hash tag}` share a slot, and so a shard.
#[inline(always)]
pub fn slot(key: &[u8]) -> u16 {
    // Most keys are short. Two words then give both the CRC and any brace, with no loop and no call.
    if key.len() <= STEP_BYTES
        && let step @ [first, last] = padded(key)
        && braces_in(first) | braces_in(last) == 0
    {
        return crc_of(step) % SLOTS;
    }
    slot_of_any(key)
}

#[inline(never)]
fn slot_of_any(key: &[u8]) -> u16 {
    let hashed = hash_tag(key).unwrap_or(key);
    let (odd, whole_steps) = hashed.split_at(hashed.len() % STEP_BYTES);
    let mut digest = CRC16.digest_with_initial(crc_of(padded(odd)));
    digest.update(whole_steps);
    digest.finalize() % SLOTS
}

/// At most one step of `bytes`, as little-endian words. Zeros come first, since those leave this CRC at zero.
#[inline(always)]
fn padded(bytes: &[u8]) -> [u64; 2] {
    match bytes.first_chunk().zip(bytes.last_chunk()) {
        Some((&first, &last)) => {
            [u64::from_le_bytes(first).unbounded_shl(8 * (STEP_BYTES - bytes.len()) as u32), u64::from_le_bytes(last)]
        }
        None => [0, bytes.iter().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56)],
    }
}

/// Row `n` of the table has the CRC of each byte before `n` zeros, so no lookup waits for another.
#[inline(always)]
fn crc_of(step: [u64; 2]) -> u16 {
    let byte = |at: usize| usize::from((step[at / 8] >> (at % 8 * 8)) as u8);
    (0..STEP_BYTES).fold(0, |crc, at| crc ^ CRC16.table()[STEP_BYTES - 1 - at][byte(at)])
}

/// Zero unless a byte of `word` is `{`.
#[inline(always)]
fn braces_in(word: u64) -> u64 {
    let each = |byte| u64::from_ne_bytes([byte; 8]);
    let others = word ^ each(b'{');
    others.wrapping_sub(each(1)) & !others & each(0x80)
}

/// The text between the first `{` and the next `}`, unless that text is empty.
#[inline]
pub fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr(b'{', key)? + 1..];
    Some(&rest[..memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}
