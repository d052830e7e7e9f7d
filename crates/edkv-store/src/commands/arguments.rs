//! Reading arguments as strictly as Redis does.

use super::{Error, Result};

/// An option's name in lower case, on the stack. An argument that is too long to be an option becomes "".
pub(crate) struct Keyword {
    letters: [u8; Self::LONGEST],
    len: usize,
}

impl Keyword {
    const LONGEST: usize = "withvalues".len();

    pub(crate) fn as_str(&self) -> &str {
        str::from_utf8(&self.letters[..self.len]).unwrap_or_default()
    }
}

pub(crate) fn keyword(argument: &[u8]) -> Keyword {
    let len = if argument.len() <= Keyword::LONGEST { argument.len() } else { 0 };
    let mut letters = [0; Keyword::LONGEST];
    letters[..len].copy_from_slice(&argument[..len]);
    letters.make_ascii_lowercase();
    Keyword { letters, len }
}

/// Accepts only what printing an `i64` gives: no plus sign, no leading zeros, no spaces.
pub(crate) fn integer(text: &[u8]) -> Result<i64> {
    const LONGEST: usize = "-9223372036854775808".len();
    let is_canonical = text.len() <= LONGEST && matches!(text, b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
    let parsed = is_canonical.then(|| str::from_utf8(text).ok()?.parse().ok()).flatten();
    parsed.ok_or(Error::reply("ERR value is not an integer or out of range"))
}

/// An integer of at least `min`. Anything else gets `error`.
pub(crate) fn integer_from(min: usize, text: &[u8], error: &'static str) -> Result<usize> {
    let number = integer(text).ok().and_then(|number| usize::try_from(number).ok());
    number.filter(|&number| number >= min).ok_or(Error::reply(error))
}

/// The `[count [flag]]` of `HRANDFIELD` or `ZRANDMEMBER`: the count, and whether the flag is there.
pub(crate) fn random_count(args: &[&[u8]], flag: &str) -> Result<(Option<i64>, bool)> {
    /// Redis refuses a very large count with this error. In edkv the work limit is reached first.
    const MAX_REPEATS: i64 = 1 << 20;
    let count = args.first().map(|count| integer(count)).transpose()?;
    let has_flag = match args {
        [_, option] if keyword(option).as_str() == flag => true,
        [] | [_] => false,
        _ => return Err(Error::SYNTAX),
    };
    if count.is_some_and(|count| count < -MAX_REPEATS) {
        return Err(Error::reply("ERR value is out of range"));
    }
    Ok((count, has_flag))
}

/// The names and values of `MSET` or `HSET`.
pub(crate) fn pairs<'a>(args: &'a [&'a [u8]], command: &str) -> Result<&'a [[&'a [u8]; 2]]> {
    match args.as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(Error::arity(command)),
    }
}
