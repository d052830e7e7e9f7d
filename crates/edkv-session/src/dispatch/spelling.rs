//! Compares a client's word with a command's name, in any case. Most names fit in one register, and need no loop.

/// The bit in which the two cases of a letter differ.
const CASE: u8 = 0x20;

/// A word that may name a command.
#[derive(Clone, Copy)]
pub(super) struct Word<'a> {
    bytes: &'a [u8],
    /// The first and the last four bytes. So with the length, this tells apart all words of up to eight.
    ends: u64,
}

/// A name, in lower case.
#[derive(Clone, Copy)]
pub(super) struct Spelling {
    name: Word<'static>,
    /// [`CASE`] in each byte of the name's ends that is a letter.
    letters: u64,
}

impl<'a> Word<'a> {
    #[inline(always)]
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        let ends = match (bytes.first_chunk().zip(bytes.last_chunk()), bytes) {
            (Some((&first, &last)), _) => {
                u64::from(u32::from_le_bytes(first)) | u64::from(u32::from_le_bytes(last)) << 32
            }
            (None, []) => 0,
            (None, _) => {
                let byte = |at: usize| u64::from(bytes[at]);
                byte(0) | byte(bytes.len() / 2) << 8 | byte(bytes.len() - 1) << 16
            }
        };
        Self { bytes, ends }
    }

    /// The same for both cases of a letter. Clients add no rows, so they cannot make names collide.
    #[inline(always)]
    pub(super) fn hash(self) -> u64 {
        let folded = (self.ends | u64::from_ne_bytes([CASE; 8])) ^ self.bytes.len() as u64;
        let mixed = folded.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ mixed >> 32
    }
}

impl Spelling {
    pub(super) fn of(name: &'static str) -> Self {
        let name = Word::new(name.as_bytes());
        let letters = name.ends.to_ne_bytes().map(|byte| if byte.is_ascii_lowercase() { CASE } else { 0 });
        Self { name, letters: u64::from_ne_bytes(letters) }
    }

    #[inline(always)]
    pub(super) fn matches(&self, word: Word) -> bool {
        word.ends | self.letters == self.name.ends
            && word.bytes.len() == self.name.bytes.len()
            && (word.bytes.len() <= size_of::<u64>() || self.matches_whole(word.bytes))
    }

    #[inline(never)]
    fn matches_whole(&self, word: &[u8]) -> bool {
        word.eq_ignore_ascii_case(self.name.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_matches_only_if_it_differs_in_nothing_but_case() {
        for name in ["a", "ab", "get", "aaaa", "ed.set", "sort_ro", "zrevrank", "incrbyfloat"] {
            let bytes = name.as_bytes();
            for (at, byte) in (0..name.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
                let (before, after) = (&bytes[..at], &bytes[at + 1..]);
                let words = [[before, &[byte], after], [before, &[byte], &bytes[at..]], [before, &[], after]]
                    .map(|it| it.concat());
                for word in words {
                    let is_same = word.eq_ignore_ascii_case(bytes);
                    assert_eq!(Spelling::of(name).matches(Word::new(&word)), is_same, "{name} and {word:?}");
                    assert!(!is_same || Word::new(&word).hash() == Word::new(bytes).hash());
                }
            }
        }
    }
}
