//! The checksums of a handshake's lines. Without TLS, nothing else would keep one wrong digit from accusing a sound disk,
//! stopping a node, or entering a placement.
//!
//! A dialler asks for checksums with a `+` before its versions, which a build that has none reads as part of the number.
//! Each line after the details then ends in ` #` and a CRC-32 in hex. That also covers the first line and the details, as
//! the sender knows them, so a dialler notices damage in either direction before it sends a frame.

use std::io;

use edkv_secure::Stream;
use tokio::io::AsyncWrite;

use super::preamble::{read_long_line, refusal, send};

/// How a first line begins if its dialler asks for checksums.
pub(super) const ASKING: &str = "edkv-peer +";
const LEAD_IN: &str = " #";
const DIGITS: usize = 8;

/// The checksum of a connection's opening lines, or `None` if one end uses no checksums.
#[derive(Clone, Copy)]
pub(super) struct LineCheck(Option<u32>);

impl LineCheck {
    /// For a line that is sent before the details are known.
    pub(super) const NONE: Self = Self(None);

    pub(super) fn after(greeting: &str, details: &str) -> Self {
        Self(greeting.starts_with(ASKING).then(|| crc32fast::hash(format!("{greeting}\n{details}").as_bytes())))
    }

    /// Whether both ends use checksums. A dialler knows that once it has read the answer.
    pub(super) fn is_on(self) -> bool {
        self.0.is_some()
    }

    fn suffix(self, text: &str) -> String {
        let Some(mut hasher) = self.0.map(crc32fast::Hasher::new_with_initial) else { return String::new() };
        hasher.update(text.as_bytes());
        format!("{LEAD_IN}{:0DIGITS$x}", hasher.finalize())
    }

    pub(super) async fn send(self, stream: &mut (impl AsyncWrite + Unpin), text: &str) -> io::Result<()> {
        send(stream, format!("{text}{}\n", self.suffix(text))).await
    }

    pub(super) async fn refuse<T>(self, stream: &mut (impl AsyncWrite + Unpin), why: String) -> io::Result<T> {
        self.send(stream, &format!("refused: {why}")).await?;
        Err(refusal(why))
    }

    /// The text of `line`, if that is intact.
    pub(super) fn verify(self, line: &str) -> io::Result<&str> {
        let text = line.rsplit_once(LEAD_IN).filter(|_| self.is_on()).map_or(line, |(text, _)| text);
        let is_intact = line[text.len()..] == self.suffix(text);
        if is_intact { Ok(text) } else { Err(io::Error::other("a line of the handshake fails its checksum")) }
    }

    /// The dialler's side: reads the listener's answer.
    pub(super) async fn read_answer(&mut self, stream: &mut Stream) -> io::Result<String> {
        self.verify_answer(&read_long_line(stream).await?).map(str::to_owned)
    }

    /// An answer with no checksum turns them off. If only the lead-in was damaged, the digits remain, and no answer
    /// parses with those at its end.
    fn verify_answer<'a>(&mut self, line: &'a str) -> io::Result<&'a str> {
        self.0.take_if(|_| line.rsplit_once(LEAD_IN).is_none_or(|(_, digits)| digits.len() != DIGITS));
        self.verify(line)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flips(text: &str) -> impl Iterator<Item = String> {
        (0..text.len() * 8).map(|bit| {
            let mut bytes = text.as_bytes().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            String::from_utf8_lossy(&bytes).into_owned()
        })
    }

    #[test]
    fn no_flipped_bit_in_either_direction_gives_an_answer_that_parses() {
        let (greeting, details, text) = ("edkv-peer +3-3 lab a0 b0", "1f 255 0 r3", r#"[{"run":7,"end":1234}]"#);
        let answer_to =
            |greeting: &str, details: &str| text.to_owned() + &LineCheck::after(greeting, details).suffix(text);
        let parses = |line: String| {
            let text = LineCheck::after(greeting, details).verify_answer(&line);
            text.is_ok_and(|text| serde_json::from_str::<serde_json::Value>(text).is_ok())
        };
        assert!(parses(answer_to(greeting, details)) && parses(text.to_owned()));
        assert!(!flips(&answer_to(greeting, details)).any(parses));
        assert!(!flips(details).any(|heard| parses(answer_to(greeting, &heard))));
        assert!(!flips(greeting).filter(|it| it.starts_with(ASKING)).any(|heard| parses(answer_to(&heard, details))));
    }
}
