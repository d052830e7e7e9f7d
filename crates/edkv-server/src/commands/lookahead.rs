//! Prefetches the keys of the next few pipelined requests, so that their cache misses overlap.

use edkv_store::PREFETCH_KEYS;
use edkv_wire::resp::RequestParser;
use edkv_wire::slot;
use smallvec::SmallVec;

use super::Session;

/// Bounds the bytes that are parsed twice.
const MAX_BYTES: usize = 16 << 10;

impl Session {
    /// Prefetches for the first few requests in `input`, and returns how many bytes those take.
    pub(super) fn look_ahead(&self, input: &[u8]) -> usize {
        let (mut parser, mut seen) = (RequestParser::default(), 0);
        let (input, mut underway) = (&input[..input.len().min(MAX_BYTES)], SmallVec::<[_; PREFETCH_KEYS]>::new());
        while underway.len() < PREFETCH_KEYS
            && let Ok(Some(request)) = parser.parse(&input[seen..])
        {
            seen += request.wire.len();
            // Nearly every command has a key as its first argument, and a wrong guess is harmless.
            let Some(key) = request.args.get(1) else { continue };
            let number = self.shard_of(slot(key));
            underway.extend(self.replicas.try_with_shard(number, |shard| (number, shard.store().start_prefetch(key))));
        }
        while !underway.is_empty() {
            underway.retain(|(number, key)| {
                self.replicas.try_with_shard(*number, |shard| shard.store().prefetch(key)) == Some(true)
            });
        }
        seen
    }
}
