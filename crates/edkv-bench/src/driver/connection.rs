//! A connection with one request in flight at a time, as most programs use Redis.

use std::io;

use edkv_secure::{Credentials, Stream};
use edkv_wire::resp::{Reply, encode_request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const READ_BYTES: usize = 4096;

pub(super) struct Connection {
    stream: Stream,
    /// Holds the request, and then the reply.
    buffer: Vec<u8>,
}

impl Connection {
    pub(super) async fn open(address: &str, credentials: &Credentials) -> io::Result<Self> {
        let mut connection = Self { stream: credentials.dial(address, address).await?, buffer: Vec::new() };
        if let Some(password) = &credentials.password {
            // A refusal shows in the reply to every request.
            connection.call(&[b"AUTH", password.reveal()]).await?;
        }
        Ok(connection)
    }

    /// After an error, or if this is cancelled, the connection is out of step and must be dropped.
    pub(super) async fn call(&mut self, args: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        self.buffer.clear();
        encode_request(&mut self.buffer, args);
        self.stream.write_all(&self.buffer).await?;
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
