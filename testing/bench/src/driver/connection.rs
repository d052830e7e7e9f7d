//! A connection with one request in flight at a time, as most programs use Redis.

use std::io;

use edkv_secure::{Credentials, Stream};
use edkv_wire::resp::{Reply, encode_request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const READ_BYTES: usize = 4096;
/// Room for a command's framing, besides its arguments.
const FRAMING_BYTES: usize = 48;

/// A command, encoded as RESP.
pub(super) struct Command(Vec<u8>);

impl Command {
    pub(super) fn new(args: &[&[u8]]) -> Self {
        let mut wire = Vec::with_capacity(FRAMING_BYTES + args.iter().map(|arg| arg.len()).sum::<usize>());
        encode_request(&mut wire, args);
        Self(wire)
    }
}

pub(super) struct Connection {
    stream: Stream,
    /// The part of the reply that has arrived.
    buffer: Vec<u8>,
}

impl Connection {
    pub(super) async fn open(address: &str, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self { stream: credentials.dial(address, address).await?, buffer: Vec::new() };
        if let Some(password) = &credentials.password {
            // If `AUTH` fails, every later request is refused, which shows in the report.
            connection.call(&Command::new(&[b"AUTH", password.reveal()])).await?;
        }
        Ok(connection)
    }

    /// Sends a command and reads the reply. After an error or a cancellation, the connection is out of step and must be
    /// dropped.
    pub(super) async fn call(&mut self, command: &Command) -> io::Result<Reply> {
        self.stream.write_all(&command.0).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            self.buffer.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if let Some((reply, _)) = Reply::parse(&self.buffer).map_err(io::Error::other)? {
                return Ok(reply);
            }
        }
    }
}
