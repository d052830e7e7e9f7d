//! Reading and writing the lines of text with which nodes begin a connection. Every read has a bound.

use std::io;

use edkv_secure::Stream;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

const MAX_LINE_BYTES: usize = 1024;

/// Many times the size of the largest placement.
const MAX_LONG_LINE_BYTES: u64 = 64 << 20;

/// An error that retrying will not fix. Errors of this kind are logged for the operator.
pub(super) fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

/// Writes `bytes`, and flushes the TLS buffer.
pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: impl AsRef<[u8]>) -> io::Result<()> {
    stream.write_all(bytes.as_ref()).await?;
    stream.flush().await
}

/// Reads one byte at a time, so that nothing after the line is consumed.
pub(super) async fn read_line(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<String> {
    let mut line = Vec::new();
    while line.len() < MAX_LINE_BYTES {
        match stream.read_u8().await? {
            b'\n' => break,
            byte => line.push(byte),
        }
    }
    Ok(String::from_utf8_lossy(&line).into_owned())
}

/// Reads a line that may be as long as a placement. The read is buffered, so the other end must send nothing more until answered.
pub(super) async fn read_long_line(stream: &mut Stream) -> io::Result<String> {
    let mut line = Vec::new();
    BufReader::new(stream.take(MAX_LONG_LINE_BYTES)).read_until(b'\n', &mut line).await?;
    // Invalid data would pass for a failure of TLS.
    let line = String::from_utf8(line).map_err(io::Error::other)?;
    line.strip_suffix('\n').map(str::to_owned).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
