//! A node of release 0.1.0 asks its peers whether a client has written during an import. This build does not keep track, so it
//! always says yes, and that node then refuses the import's writes. The next release can delete this file.

use std::io;

use edkv_secure::Stream;
use tokio::time::timeout;

use super::backup_points::{read, write};
use super::preamble::HANDSHAKE_TIMEOUT;

/// The bit of a record's second number which says that a client has written.
const USED: u64 = 1 << 40;

pub(super) async fn answer_call(mut stream: Stream) -> io::Result<()> {
    let [serial, stage]: [u64; 2] = timeout(HANDSHAKE_TIMEOUT, read(&mut stream)).await??;
    write(&mut stream, &[serial, stage | USED]).await
}
