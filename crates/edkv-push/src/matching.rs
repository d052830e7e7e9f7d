//! Matches a channel against a subscriber's pattern. A message meets every pattern of a node under the broker's lock, so
//! each step is paid for, and most patterns are ruled out by their plain letters alone.

use edkv_store::{TooMuchWork, Work, matches_glob};

/// The work of visiting one pattern, and (below) of reading one of its bytes.
const VISIT: usize = 32;
const BYTE: usize = 4;

pub(crate) fn is_special(byte: &u8) -> bool {
    matches!(byte, b'*' | b'?' | b'[' | b'\\')
}

/// Fails if `work` runs out, or if this pattern alone needs more than [`Work::LIGHT`]. A pattern that begins with other
/// letters than `channel` never fails.
pub(crate) fn matches(pattern: &[u8], channel: &[u8], work: &mut Work) -> Result<bool, TooMuchWork> {
    let shared = pattern.iter().zip(channel).take_while(|(own, other)| own == other && !is_special(own)).count();
    let (pattern, channel, paid) = (&pattern[shared..], &channel[shared..], work.pay(VISIT + BYTE * shared));
    match pattern {
        [] => return Ok(channel.is_empty()),
        b"*" => return Ok(true),
        [first, ..] if !is_special(first) => return Ok(false),
        _ => paid.and_then(|()| work.pay(VISIT + BYTE * pattern.len() + 2 * channel.len()))?,
    }
    let without_classes = pattern.split(|byte| matches!(byte, b'[' | b'\\')).next().unwrap_or_default();
    let letters = without_classes.split(is_special).max_by_key(|it| it.len()).unwrap_or_default();
    if memchr::memmem::find(channel, letters).is_none() {
        return Ok(false);
    }
    let allowed = work.left().min(Work::LIGHT.left());
    let mut own = Work::new(allowed);
    let answer = matches_glob(pattern, channel, &mut own);
    work.pay(allowed - own.left()).and(answer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcuts_change_no_answer() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut draw =
            |letters: &[u8]| Vec::from_iter((0..rng.usize(..7)).map(|_| letters[rng.usize(..letters.len())]));
        for _ in 0..200_000 {
            let (pattern, channel) = (draw(br"aabb**?[]^\-"), draw(br"aaabb*\["));
            let expected = matches_glob(&pattern, &channel, &mut Work::default());
            assert_eq!(matches(&pattern, &channel, &mut Work::default()), expected, "{pattern:?} {channel:?}");
        }
    }
}
