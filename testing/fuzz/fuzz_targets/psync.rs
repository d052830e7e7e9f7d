//! Any bytes, as what a Redis master sends after `PSYNC`.

#![no_main]

use edkv_wire::psync::ReplicationStream;

/// The number of arguments read, and the position, unless the stream is refused.
fn read_in_pieces(bytes: &[u8], piece: usize) -> Option<(usize, Option<u64>)> {
    let (mut stream, mut inbox, mut count) = (ReplicationStream::default(), Vec::new(), 0);
    for piece in bytes.chunks(piece) {
        inbox.extend(piece);
        let used = stream.read(&inbox, |args| count += args.len()).ok()?;
        inbox.drain(..used);
    }
    Some((count, stream.position().map(|(_, offset)| offset)))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for start in [&b""[..], b"+FULLRESYNC id 0\r\n", b"+FULLRESYNC id 0\r\n$0\r\n"] {
        let bytes = [start, bytes].concat();
        assert_eq!(read_in_pieces(&bytes, 7), read_in_pieces(&bytes, usize::MAX));
    }
});
