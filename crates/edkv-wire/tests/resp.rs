//! RESP in both directions, whole and in pieces, well-formed and hostile.

use edkv_wire::resp::{Limits, Protocol, ProtocolError, Reply, RequestParser, Skipped, Writer, encode_request};
use edkv_wire::{ErrorReply, Receipt};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const SMALL: Limits = Limits { request_bytes: 64, args: 4, inline_bytes: 32 };

fn words(input: &str) -> Result<Option<Vec<String>>, ProtocolError> {
    let mut parser = RequestParser::new(SMALL);
    let request = parser.parse(input.as_bytes())?;
    Ok(request.map(|request| request.args.iter().map(|arg| String::from_utf8_lossy(arg).into_owned()).collect()))
}

#[test]
fn inline_requests_are_quoted_as_in_redis_cli() {
    assert_eq!(words("SET  k v\r\n").unwrap().unwrap(), ["SET", "k", "v"]);
    assert_eq!(words("a \"b c\\x41\\n\" 'd\\'\\n' \"\"\n").unwrap().unwrap(), ["a", "b cA\n", "d'\\n", ""]);
    assert_eq!(words("PING"), Ok(None));
}

#[test]
fn empty_requests_have_no_arguments() {
    for input in ["\r\n", "*0\r\n", "*-1\r\n"] {
        assert_eq!(words(input), Ok(Some(Vec::new())), "{input:?}");
    }
}

#[test]
fn bad_requests_are_refused_before_they_are_buffered() {
    for (input, error) in [
        ("*5\r\n", ProtocolError::ArrayLength),
        ("*x", ProtocolError::ArrayLength),
        ("*00000000000000000000", ProtocolError::ArrayLength),
        ("*1\r\n*1\r\n", ProtocolError::ExpectedBulk(b'*')),
        ("*1\r\n$-1\r\n", ProtocolError::BulkLength),
        ("*1\r\n$1\r\nabc", ProtocolError::BulkLength),
        ("*1\r\n$54\r\n", ProtocolError::RequestTooBig(64)),
        ("*1\r\n$9223372036854775807\r\n", ProtocolError::RequestTooBig(64)),
        ("GET \"k\r\n", ProtocolError::UnbalancedQuotes),
        ("GET 'k'x\r\n", ProtocolError::UnbalancedQuotes),
        (&"x".repeat(32), ProtocolError::InlineTooBig),
    ] {
        assert_eq!(words(input), Err(error), "{input:?}");
    }
    assert_eq!(words("*1\r\n$53\r\n"), Ok(None), "this one just fits");
}

/// The requests in `stream` if it arrives in packets, with `skipped` for each that is too large.
fn requests_or_skips(stream: &str, packet: usize) -> Result<Vec<String>, ProtocolError> {
    let (mut parser, mut buffer, mut seen) = (RequestParser::new(SMALL), Vec::new(), Vec::new());
    let mut skipped = None::<Skipped>;
    for packet in stream.as_bytes().chunks(packet) {
        buffer.extend_from_slice(packet);
        let mut at = 0;
        loop {
            if let Some(rest) = &mut skipped {
                if !rest.advance(&buffer, &mut at)? {
                    assert!(buffer.len() - at < 16, "a skipped request is not kept");
                    break;
                }
                seen.push("skipped".to_owned());
                skipped = None;
            }
            match parser.parse(&buffer[at..]) {
                Ok(Some(request)) => {
                    seen.push(String::from_utf8_lossy(&request.args[0]).into_owned());
                    at += request.wire.len();
                }
                Ok(None) => break,
                Err(error) => {
                    let (parsed, rest) = parser.abandon(error).ok_or(error)?;
                    (at, skipped) = (at + parsed, Some(rest));
                }
            }
        }
        buffer.drain(..at);
    }
    Ok(seen)
}

#[test]
fn a_request_that_is_too_large_is_skipped_to_its_very_end() {
    let (long, half) = ("DEL k\r\n".repeat(20), "x".repeat(30));
    for args in [&[&*long][..], &["SET", &long, "", "k"], &[&half, &half], &["a", "b", "c", "d", ""]] {
        let mut stream = Vec::new();
        [&["A"], args, args, &["B"]].iter().for_each(|args| encode_request(&mut stream, args));
        for packet in 1..=stream.len() {
            let seen = requests_or_skips(str::from_utf8(&stream).unwrap(), packet);
            assert_eq!(seen.unwrap(), ["A", "skipped", "skipped", "B"], "{args:?} in packets of {packet}");
        }
    }
}

#[test]
fn nonsense_is_not_skipped() {
    for (input, error) in [
        ("*x", ProtocolError::ArrayLength),
        ("*2147483648\r\n", ProtocolError::ArrayLength),
        ("*1\r\n$536870913\r\n", ProtocolError::BulkLength),
        ("*5\r\n$-1\r\n", ProtocolError::BulkLength),
        ("*5\r\n$1\r\nabc", ProtocolError::BulkLength),
        ("*5\r\n:1\r\n", ProtocolError::ExpectedBulk(b':')),
    ] {
        assert_eq!(requests_or_skips(input, 1), Err(error), "{input:?}");
    }
}

#[test]
fn what_has_been_scanned_is_not_scanned_again() {
    let mut parser = RequestParser::default();
    assert!(parser.parse(b"*2\r\n$1\r\na\r\n$1").unwrap().is_none());
    let request = parser.parse(b"*???????a??$1\r\nb\r\n").unwrap().unwrap();
    assert_eq!(request.args.iter().collect::<Vec<_>>(), [b"a", b"b"]);
}

#[test]
fn each_protocol_has_its_own_nil_map_set_and_text() {
    let write = |protocol| {
        let mut out = Writer::new(protocol);
        out.nil();
        out.nil_array();
        out.map(1);
        out.set(2);
        out.verbatim("hi");
        String::from_utf8(out.into_bytes()).unwrap()
    };
    assert_eq!(write(Protocol::Resp2), "$-1\r\n*-1\r\n*2\r\n*2\r\n$2\r\nhi\r\n");
    assert_eq!(write(Protocol::Resp3), "_\r\n_\r\n%1\r\n~2\r\n=6\r\ntxt:hi\r\n");
}

#[test]
fn resp3_replies_read_like_resp2_ones() {
    let read = |input: &[u8]| Reply::parse(input).unwrap().unwrap().0;
    assert_eq!(
        read(b"%2\r\n=6\r\ntxt:hi\r\n#t\r\n,1.5\r\n~0\r\n"),
        read(b"*4\r\n$2\r\nhi\r\n:1\r\n$3\r\n1.5\r\n*0\r\n")
    );
}

#[test]
fn an_error_cannot_forge_a_reply() {
    let mut out = Writer::default();
    out.error("ERR unknown command 'x\r\n+OK'");
    assert_eq!(out.as_bytes(), b"-ERR unknown command 'x  +OK'\r\n");
}

#[test]
fn hostile_replies_cost_neither_stack_nor_memory() {
    assert_eq!(Reply::parse(&b"*1\r\n".repeat(100_000)), Err(ProtocolError::TooDeep));
    assert_eq!(Reply::parse(b"*1000000000\r\n"), Ok(None));
    assert_eq!(Reply::parse(b"$-2\r\n"), Err(ProtocolError::MalformedReply));
}

fn any_reply() -> impl Strategy<Value = Reply> {
    let leaf = prop_oneof![
        "[ -~]*".prop_map(Reply::Simple),
        "[ -~]*".prop_map(|words| Reply::Error(ErrorReply::Err(words.into()))),
        prop_oneof![any::<i64>(), Just(i64::MIN), Just(i64::MAX)].prop_map(Reply::Int),
        vec(any::<u8>(), 0..150).prop_map(Reply::Bulk),
        Just(Reply::Nil),
    ];
    leaf.prop_recursive(3, 24, 12, |inner| vec(inner, 0..12).prop_map(Reply::Array))
}

fn write(out: &mut Writer, reply: &Reply) {
    match reply {
        Reply::Simple(text) => out.simple(text),
        Reply::Error(error) => out.error(error),
        Reply::Int(number) => out.int(*number),
        Reply::Bulk(bytes) => out.bulk(bytes),
        Reply::Nil => out.nil(),
        Reply::Array(items) => {
            out.array(items.len());
            items.iter().for_each(|item| write(out, item));
        }
    }
}

proptest! {
    #![proptest_config(edkv_seeds::properties!())]
    #[test]
    fn requests_survive_any_packet_size(sent in vec(vec(vec(any::<u8>(), 0..150), 1..12), 1..5), packet in 1..300usize) {
        let mut stream = Vec::new();
        sent.iter().for_each(|args| encode_request(&mut stream, args));

        let (mut parser, mut buffer, mut received) = (RequestParser::default(), Vec::new(), Vec::new());
        for packet in stream.chunks(packet) {
            buffer.extend_from_slice(packet);
            while let Some(request) = parser.parse(&buffer).unwrap() {
                received.push(request.args.iter().map(<[u8]>::to_vec).collect::<Vec<_>>());
                buffer = buffer[request.wire.len()..].to_vec();
            }
        }
        prop_assert_eq!(received, sent);
    }

    #[test]
    fn a_reply_is_read_back_once_all_of_it_is_there(reply in any_reply(), resp3: bool) {
        let mut out = Writer::new(if resp3 { Protocol::Resp3 } else { Protocol::Resp2 });
        write(&mut out, &reply);
        for len in 0..out.len() {
            prop_assert_eq!(Reply::parse(&out.as_bytes()[..len]), Ok(None));
        }
        prop_assert_eq!(Reply::parse(out.as_bytes()), Ok(Some((reply, out.len()))));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(3000) })]

    #[test]
    fn parsing_ahead_takes_exactly_the_whole_and_valid_arrays(
        lens in vec(prop_oneof![0..12usize, 95..105usize, 995..1005usize], 0..6),
        damage in proptest::option::of((0..40usize, proptest::sample::select(&b"*$-019x\r\n"[..]))),
        cut in prop_oneof![Just(0), 0..8usize],
    ) {
        let mut input = Vec::new();
        encode_request(&mut input, &lens.iter().map(|&len| "7".repeat(len)).collect::<Vec<_>>());
        input.extend_from_slice(b"*1\r\n");
        input.truncate(input.len() - cut);
        damage.into_iter().for_each(|(at, byte)| input.get_mut(at).into_iter().for_each(|it| *it = byte));

        let (mut parser, mut args) = (RequestParser::new(Limits { request_bytes: 1130, ..SMALL }), Vec::new());
        let rest = parser.parse_whole(&input, usize::MAX, |arg| args.push(arg));
        let is_array = input[0] == b'*' && !input.starts_with(b"*-");
        let request = parser.parse(&input).ok().flatten().filter(|_| is_array);
        let expected = request.map(|it| (it.args.iter().collect(), &input[it.wire.len()..]));
        prop_assert_eq!(rest.map(|rest| (args, rest)), expected);
    }

    #[test]
    fn a_receipts_text_is_what_formatting_gives(history: u64, shard: u32, epoch: u64, index: u64, shift in 0..64u32) {
        let (shard, epoch, index) = (shard >> (shift / 2), epoch >> shift, index >> (63 - shift));
        let text = Receipt { history, shard, epoch, index }.to_string();
        prop_assert_eq!(text, format!("{history:016x}-{shard}-{epoch}-{index}"));
    }
}

#[test]
fn only_an_admins_chunk_of_keys_may_exceed_the_limit_on_requests() {
    for (name, is_admin, bytes, is_taken) in [
        ("ED.INIT", true, 17 << 20, true),
        ("SET", true, 17 << 20, false),
        ("ED.RECOVER", true, 17 << 20, true),
        ("ED.RECOVER", false, 17 << 20, false),
        ("ED.RECOVER", true, 32 << 20, false),
    ] {
        let start = format!("*3\r\n${}\r\n{name}\r\n$2\r\na0\r\n${bytes}\r\n", name.len());
        let mut parser = RequestParser::default();
        parser.fit_limit_to(start.as_bytes(), |words| is_admin && words == [name.as_bytes()]);
        assert_eq!(parser.parse(start.as_bytes()).is_ok(), is_taken, "{name} of {bytes} bytes");
    }
}
