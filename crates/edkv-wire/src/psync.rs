//! What a Redis or Valkey master sends after `PSYNC`: a reply, a snapshot, and then each write as a command.
//!
//! The snapshot is skipped unread. The commands go through the parser that nodes use for their clients.

use crate::resp::{Args, Limits, ProtocolError, RequestParser};

/// The length of the random mark that ends a snapshot of unknown size.
const MARK_BYTES: usize = 40;
/// The longest line before the snapshot.
const LINE_BYTES: usize = 4096;
/// Redis takes no longer request, unless its own limits are raised.
const LIMITS: Limits = Limits { request_bytes: 1 << 30, args: 1 << 27, inline_bytes: 1024 };

/// Why a stream cannot be read on.
#[derive(Debug, thiserror::Error)]
pub enum BadStream {
    /// The master's error reply.
    #[error("PSYNC was answered with \"{0}\"")]
    Refused(String),
    /// The reply, or the line before the snapshot, has an unknown form.
    #[error("its replication stream begins in an unknown way")]
    Beginning,
    /// A command is malformed or too long.
    #[error("its replication stream has a bad command: {0}")]
    Command(#[from] ProtocolError),
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Reply,
    SnapshotHeader,
    SnapshotOf(u64),
    SnapshotUntil([u8; MARK_BYTES]),
    Commands,
}

/// Reads one master's stream.
#[derive(Debug)]
pub struct ReplicationStream {
    stage: Stage,
    parser: RequestParser,
    id: String,
    offset: u64,
}

impl Default for ReplicationStream {
    fn default() -> Self {
        Self { stage: Stage::default(), parser: RequestParser::new(LIMITS), id: String::new(), offset: 0 }
    }
}

impl ReplicationStream {
    /// The master's `master_replid`, and its `master_repl_offset` after the last command read. `None` until the snapshot ends.
    pub fn position(&self) -> Option<(&str, u64)> {
        matches!(self.stage, Stage::Commands).then_some((&self.id, self.offset))
    }

    /// Gives each whole command in `input` to `take`, and returns how many bytes are used up. Pass the rest again, with more.
    pub fn read(&mut self, input: &[u8], mut take: impl FnMut(Args)) -> Result<usize, BadStream> {
        let mut used = 0;
        while let Some(length) = self.step(&input[used..], &mut take)? {
            used += length;
        }
        Ok(used)
    }

    /// `None` if more input is needed.
    fn step(&mut self, input: &[u8], take: &mut impl FnMut(Args)) -> Result<Option<usize>, BadStream> {
        Ok(match self.stage {
            Stage::Reply | Stage::SnapshotHeader => {
                match memchr::memchr(b'\n', &input[..input.len().min(LINE_BYTES)]) {
                    Some(end) => self.take_line(input[..end].trim_ascii_end()).map(|()| Some(end + 1))?,
                    None if input.len() >= LINE_BYTES => return Err(BadStream::Beginning),
                    None => None,
                }
            }
            Stage::SnapshotOf(left) => {
                let length = left.min(input.len() as u64);
                self.stage = if length == left { Stage::Commands } else { Stage::SnapshotOf(left - length) };
                (length == left || length > 0).then_some(length as usize)
            }
            Stage::SnapshotUntil(mark) => match memchr::memmem::find(input, &mark) {
                Some(at) => {
                    self.stage = Stage::Commands;
                    Some(at + MARK_BYTES)
                }
                None => input.len().checked_sub(MARK_BYTES - 1).filter(|&length| length > 0),
            },
            Stage::Commands => self.parser.parse(input)?.map(|request| {
                self.offset = self.offset.saturating_add(request.wire.len() as u64);
                if !request.args.is_empty() {
                    take(request.args);
                }
                request.wire.len()
            }),
        })
    }

    fn take_line(&mut self, line: &[u8]) -> Result<(), BadStream> {
        let text = String::from_utf8_lossy(line);
        match (self.stage, &Vec::from_iter(text.split(' '))[..]) {
            // The master sends these while it prepares the snapshot.
            (_, [""]) => {}
            _ if line[0] == b'-' => return Err(BadStream::Refused(line[1..].escape_ascii().to_string())),
            (Stage::Reply, ["+FULLRESYNC", id, offset]) => {
                self.offset = offset.parse().map_err(|_| BadStream::Beginning)?;
                (self.id, self.stage) = ((*id).to_owned(), Stage::SnapshotHeader);
            }
            (Stage::SnapshotHeader, _) => {
                let marked =
                    line.strip_prefix(b"$EOF:").and_then(|mark| mark.try_into().ok()).map(Stage::SnapshotUntil);
                let sized = || text.strip_prefix('$')?.parse().ok().map(Stage::SnapshotOf);
                self.stage = marked.or_else(sized).ok_or(BadStream::Beginning)?;
            }
            _ => return Err(BadStream::Beginning),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::{Config, RngSeed};

    use super::*;
    use crate::resp::encode_request;

    type Commands = Vec<Vec<Vec<u8>>>;

    fn read_in_pieces(bytes: &[u8], piece: usize) -> Result<(Commands, Option<u64>), BadStream> {
        let (mut stream, mut inbox, mut commands) = (ReplicationStream::default(), Vec::new(), Vec::new());
        for piece in bytes.chunks(piece) {
            inbox.extend(piece);
            let used = stream.read(&inbox, |args| commands.push(args.iter().map(Vec::from).collect()))?;
            inbox.drain(..used);
        }
        Ok((commands, stream.position().map(|(_, offset)| offset)))
    }

    fn stream(snapshot: &[u8], is_marked: bool, commands: &Commands) -> (Vec<u8>, u64) {
        let (mark, mut encoded) = (if is_marked { "0123456789".repeat(4) } else { String::new() }, Vec::new());
        let header = if is_marked { format!("EOF:{mark}") } else { snapshot.len().to_string() };
        commands.iter().for_each(|command| encode_request(&mut encoded, command));
        let start = format!("\n\n+FULLRESYNC abc 700\r\n\n${header}\r\n");
        ([start.as_bytes(), snapshot, mark.as_bytes(), &encoded].concat(), 700 + encoded.len() as u64)
    }

    fn commands() -> impl Strategy<Value = Commands> {
        vec(vec(vec(any::<u8>(), 0..20), 1..5), 0..6)
    }

    proptest! {
        #![proptest_config(Config { rng_seed: RngSeed::Fixed(2910), failure_persistence: None, ..Config::default() })]

        #[test]
        fn every_command_and_the_offset_are_read_however_the_stream_is_cut(
            snapshot in vec(any::<u8>(), 0..200), is_marked: bool, commands in commands(), piece in 1..120usize,
        ) {
            let (bytes, offset) = stream(&snapshot, is_marked, &commands);
            prop_assert_eq!(read_in_pieces(&bytes, piece)?, (commands, Some(offset)));
        }

        #[test]
        fn a_damaged_stream_reads_the_same_however_it_is_cut(
            is_marked: bool, commands in commands(), damage in vec(any::<(usize, u8)>(), 1..4), piece in 1..120usize,
        ) {
            let (mut bytes, _) = stream(b"REDIS", is_marked, &commands);
            let length = bytes.len();
            damage.into_iter().for_each(|(at, byte)| bytes[at % length] = byte);
            prop_assert_eq!(read_in_pieces(&bytes, piece).ok(), read_in_pieces(&bytes, length).ok());
        }
    }
}
