//! Any bytes, as a leader's answers to forwarded requests, and as a prelude.

#![no_main]

use edkv_session::{Piece, Reading, Shape};
use edkv_wire::resp::Tokens;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, bool)>, &[u8])| {
    let (shapes, bytes) = input;
    check_prelude(bytes);
    let (mut tokens, mut reading) = (Tokens::new(bytes), Reading::default());
    for (queued, has_prelude) in shapes {
        let (shape, mut reply) = (Shape { queued: usize::from(queued % 4), has_prelude }, Vec::new());
        let prelude = loop {
            let start = tokens.position();
            let Ok(token) = tokens.token() else { return };
            let Some(Piece { is_bare, end }) = reading.take(shape, &token) else { continue };
            assert!(reply.is_empty() || !is_bare);
            reply.extend_from_slice(&bytes[start..tokens.position()]);
            if let Some(prelude) = end {
                break prelude;
            }
        };
        assert!(has_prelude || prelude.is_empty());
        check_prelude(&prelude);
        // The client gets one reply, and no more. This parser may refuse it for its depth.
        let mut of_client = Tokens::new(&reply);
        assert!(of_client.reply().is_err() || of_client.position() == reply.len());
    }
});

fn check_prelude(prelude: &[u8]) {
    let mut again = Vec::new();
    Reading::messages_in(prelude).for_each(|message| Reading::add_message(&mut again, message));
    let parts = |bytes| Reading::messages_in(bytes).map(|it| (it.is_sharded, it.channel, it.payload));
    assert!(parts(prelude).eq(parts(&again)));
}
