//! Arbitrary bytes, parsed as a node and as a client would parse them. Neither parser may panic, and the split of the
//! bytes into packets must make no difference.

#![no_main]

use edkv_wire::resp::{Limits, ProtocolError, Reply, RequestParser, Tokens, encode_request};
use edkv_wire::{ErrorReply, NodeInfo, Receipt, ShardInfo};

/// Small, so that the fuzzer reaches the limits.
const LIMITS: Limits = Limits { request_bytes: 512, args: 16, inline_bytes: 128 };

type Args = Vec<Vec<u8>>;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&packet_bytes, stream)) = input.split_first() else { return };
    check_requests(stream, usize::from(packet_bytes % 16) + 1);
    check_reply(stream);
    if let Some(end) = str::from_utf8(stream).ok().and_then(edkv_wire::FeedSplit::parse) {
        assert_eq!(edkv_wire::FeedSplit::parse(&end.to_string()), Some(end));
    }
    if let Ok(receipt) = Receipt::parse(stream) {
        assert_eq!(Receipt::parse(receipt.text().as_bytes()), Ok(receipt));
    }
    let error = ErrorReply::parse(stream);
    assert_eq!(ErrorReply::parse(error.to_string().as_bytes()), error);
});

fn check_requests(stream: &[u8], packet_bytes: usize) {
    let at_once = requests(stream, stream.len(), LIMITS);
    assert_eq!(requests(stream, packet_bytes, LIMITS), at_once);

    let mut encoded = Vec::new();
    at_once.0.iter().for_each(|args| encode_request(&mut encoded, args));
    assert_eq!(requests(&encoded, packet_bytes, Limits::default()), (at_once.0, None));
}

/// The requests parsed from `stream` if it arrives `packet_bytes` at a time, and the error that ends the parsing.
fn requests(stream: &[u8], packet_bytes: usize, limits: Limits) -> (Vec<Args>, Option<ProtocolError>) {
    let (mut parser, mut requests) = (RequestParser::new(limits), Vec::new());
    let (mut used, mut arrived) = (0, 0);
    loop {
        let (input, mut args) = (&stream[used..arrived], Vec::new());
        let whole = parser.parse_whole(input, usize::MAX, |arg| args.push(arg)).map(|rest| input.len() - rest.len());
        let parsed = parser.parse(input);
        if let Some(len) = whole {
            assert!(parsed.unwrap().is_some_and(|request| request.wire.len() == len && request.args.iter().eq(args)));
        }
        match parsed {
            Ok(Some(request)) => {
                assert!(request.wire.len() <= limits.request_bytes as usize);
                used += request.wire.len();
                requests.push(request.args.iter().map(<[u8]>::to_vec).collect());
            }
            Ok(None) if arrived < stream.len() => {
                // A length's line may straddle the limit, but the parser never waits for more than that.
                assert!(arrived - used <= limits.request_bytes as usize + 32);
                arrived = stream.len().min(arrived + packet_bytes);
            }
            ended => return (requests, ended.err()),
        }
    }
}

fn check_reply(stream: &[u8]) {
    let mut tokens = Tokens::new(stream);
    let skipped = tokens.skip_reply().map(|()| tokens.position());
    if let Ok(Some((reply, len))) = Reply::parse(stream) {
        assert_eq!(skipped, Ok(len));
        assert_eq!(Reply::parse(&stream[..len - 1]), Ok(None));
        assert_eq!(Reply::parse(&stream[..len / 2]), Ok(None));
        let _ = (ShardInfo::parse(&reply), NodeInfo::parse(&reply));
    }
}
