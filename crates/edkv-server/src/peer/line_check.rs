//! The checksums of a handshake's lines. Without TLS, nothing else would keep one wrong digit from accusing a sound disk,
//! stopping a node, or entering a placement.
//!
//! Each line after the details ends in ` #` and a CRC-32 in hex. That also covers the first line and the details, as the
//! sender knows them, so a dialler notices damage in either direction before it sends a frame.

use std::io;

use edkv_secure::Stream;
use tokio::io::AsyncWrite;

use super::lines::{read_long_line, refusal, send};

const LEAD_IN: &str = " #";
const DIGITS: usize = 8;
/// How much of an answer goes into the log. The answer may be a whole placement.
const SHOWN_CHARS: usize = 300;

/// The checksum of a connection's opening lines.
#[derive(Clone, Copy)]
pub(super) struct LineCheck(u32);

impl LineCheck {
    pub(super) fn after(greeting: &str, details: &str) -> Self {
        Self(crc32fast::hash(format!("{greeting}\n{details}").as_bytes()))
    }

    fn suffix(self, text: &str) -> String {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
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
        let text = line.rsplit_once(LEAD_IN).map_or(line, |(text, _)| text);
        let is_intact = line[text.len()..] == self.suffix(text);
        if is_intact { Ok(text) } else { Err(io::Error::other("a line of the handshake fails its checksum")) }
    }

    /// The dialler's side: reads the listener's answer. One with no checksum is only reported. That is a refusal of the first
    /// line, or comes from a build that is older than 0.1.0.
    pub(super) async fn read_answer(self, stream: &mut Stream) -> io::Result<String> {
        let line = read_long_line(stream).await?;
        if line.contains(LEAD_IN) {
            return self.verify(&line).map(str::to_owned);
        }
        let advice = if line.starts_with("refused: ") { "" } else { " with no checksum; upgrade it to 0.1.0 first" };
        Err(refusal(format!("it answered {:?}{advice}", String::from_iter(line.chars().take(SHOWN_CHARS)))))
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
            let text = LineCheck::after(greeting, details).verify(&line);
            text.is_ok_and(|text| serde_json::from_str::<serde_json::Value>(text).is_ok())
        };
        assert!(parses(answer_to(greeting, details)) && !parses(text.to_owned()));
        assert!(!flips(&answer_to(greeting, details)).any(parses));
        assert!(!flips(details).any(|heard| parses(answer_to(greeting, &heard))));
        assert!(!flips(greeting).any(|heard| parses(answer_to(&heard, details))));
    }
}
