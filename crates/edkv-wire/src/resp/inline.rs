//! Inline requests: a line of words, quoted as in `redis-cli`.

use std::ops::Range;

use super::ProtocolError;

/// Appends each word of `line`, unquoted, to `words`, and appends the word's range there to `spans`.
pub(super) fn split(mut line: &[u8], words: &mut Vec<u8>, spans: &mut Vec<Range<u32>>) -> Result<(), ProtocolError> {
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Ok(());
        }
        let start = words.len() as u32;
        line = word(line, words).ok_or(ProtocolError::UnbalancedQuotes)?;
        spans.push(start..words.len() as u32);
    }
}

/// Copies one word, and returns the rest of the line. A closing quote must end the word.
fn word<'a>(line: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
    let plain = line.iter().take_while(|byte| !byte.is_ascii_whitespace() && !b"\"'".contains(byte)).count();
    out.extend_from_slice(&line[..plain]);
    let rest = match &line[plain..] {
        [quote @ (b'"' | b'\''), rest @ ..] => quoted(*quote, rest, out)?,
        rest => rest,
    };
    rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest)
}

/// Copies text up to the closing `quote`, and returns the text after the quote.
fn quoted<'a>(quote: u8, mut text: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, rest) = match text {
            [] => return None,
            [b'\\', escaped @ ..] if quote == b'"' => unescape(escaped)?,
            [b'\\', b'\'', rest @ ..] => (b'\'', rest),
            [byte, rest @ ..] if *byte == quote => return Some(rest),
            [byte, rest @ ..] => (*byte, rest),
        };
        out.push(byte);
        text = rest;
    }
}

/// Decodes the escape after a backslash. Returns the byte, and the rest of the text.
fn unescape(text: &[u8]) -> Option<(u8, &[u8])> {
    let hex = |digit: &u8| char::from(*digit).to_digit(16);
    if let [b'x', high, low, rest @ ..] = text
        && let (Some(high), Some(low)) = (hex(high), hex(low))
    {
        return Some(((high * 16 + low) as u8, rest));
    }
    let (letter, rest) = text.split_first()?;
    let byte = match letter {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'a' => 0x07,
        b'b' => 0x08,
        other => *other,
    };
    Some((byte, rest))
}
