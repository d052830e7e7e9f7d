//! The format of a leader's answer to one forwarded request:
//!
//! ```text
//! [ a token for each queued command ] [ a prelude, unless the leader gives an error of its own ] [ the client's reply ]
//! ```
//!
//! A prelude is one bulk string. It has the messages that the client's node must publish, as requests.

use edkv_push::Message;
use edkv_wire::resp::{Token, Tokens, encode_request};

/// What precedes the reply to a request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// How many commands of a transaction the leader queues first.
    pub queued: usize,
    /// The request may publish.
    pub has_prelude: bool,
}

/// What has come of one answer.
#[derive(Default)]
pub struct Reading {
    queued: usize,
    prelude: Option<Vec<u8>>,
    /// How many tokens the reply still lacks, once it has begun.
    missing: usize,
}

/// A token of the client's reply.
#[derive(Debug, PartialEq, Eq)]
pub struct Piece {
    /// The token begins the reply, and follows no prelude. Only such an error is the leader's own.
    pub is_bare: bool,
    /// If the token ends the reply: the prelude, which may be empty.
    pub end: Option<Vec<u8>>,
}

impl Reading {
    /// Takes the next token of an answer that has this `shape`. Returns `None` if the token is not for the client.
    pub fn take(&mut self, shape: Shape, token: &Token) -> Option<Piece> {
        let is_bare = self.missing == 0 && self.prelude.is_none();
        // After an error here, `EXEC` fails too.
        if self.queued < shape.queued {
            self.queued += 1;
            return None;
        }
        if let (true, Token::Bulk(messages)) = (is_bare && shape.has_prelude, token) {
            self.prelude = Some(messages.to_vec());
            return None;
        }
        self.missing = self.missing.saturating_sub(1) + if let Token::Array(len) = *token { len } else { 0 };
        let end = (self.missing == 0).then(|| std::mem::take(self).prelude.unwrap_or_default());
        Some(Piece { is_bare, end })
    }

    pub(super) fn memory(&self) -> usize {
        self.prelude.as_ref().map_or(0, Vec::len)
    }

    /// Adds a `message` to a `prelude`.
    pub fn add_message(prelude: &mut Vec<u8>, message: Message) {
        let name: &[u8] = if message.is_sharded { b"SPUBLISH" } else { b"PUBLISH" };
        encode_request(prelude, &[name, message.channel, message.payload]);
    }

    /// The messages of a `prelude`, up to the first that is malformed.
    pub fn messages_in(prelude: &[u8]) -> impl Iterator<Item = Message<'_>> {
        let mut tokens = Tokens::new(prelude);
        std::iter::from_fn(move || match [(); 4].map(|()| tokens.token().ok()) {
            [
                Some(Token::Array(3)),
                Some(Token::Bulk(name)),
                Some(Token::Bulk(channel)),
                Some(Token::Bulk(payload)),
            ] => Some(Message { is_sharded: name == b"SPUBLISH", channel, payload }),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn bulk(bytes: &[u8]) -> Vec<u8> {
        [format!("${}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat()
    }

    /// Any reply of RESP2 or RESP3. Some look like a refusal or a prelude.
    fn reply() -> impl Strategy<Value = Vec<u8>> {
        let lines = ["+OK", "-MOVED 1 host:1", "-DIRECT me", ":7", "$-1", "*-1", "_", "#t", ",1.5"];
        let leaf = prop_oneof![
            proptest::sample::select(lines.to_vec()).prop_map(|line| format!("{line}\r\n").into_bytes()),
            any::<Vec<u8>>().prop_map(|bytes| bulk(&bytes)),
        ];
        leaf.prop_recursive(3, 24, 4, |inner| {
            (vec(inner, 0..5), any::<bool>()).prop_map(|(items, is_map)| {
                let count = items.len();
                let head =
                    if is_map && count % 2 == 0 { format!("%{}\r\n", count / 2) } else { format!("*{count}\r\n") };
                [head.into_bytes(), items.concat()].concat()
            })
        })
    }

    /// A request's shape, with the prelude and the reply that it gets.
    fn answer() -> impl Strategy<Value = (Shape, Option<Vec<u8>>, Vec<u8>)> {
        let with_prelude = |queued| Shape { queued, has_prelude: true };
        prop_oneof![
            reply().prop_map(|reply| (Shape::default(), None, reply)),
            (0..4_usize, any::<Vec<u8>>(), reply()).prop_map(move |(queued, prelude, reply)| (
                with_prelude(queued),
                Some(prelude),
                reply
            )),
            (0..4_usize).prop_map(move |queued| (with_prelude(queued), None, b"-TRYAGAIN later\r\n".to_vec())),
        ]
    }

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]
        #[test]
        fn each_request_gets_exactly_its_own_prelude_and_reply(answers in vec(answer(), 1..6), is_denied: bool) {
            let (mut input, queued) = (Vec::new(), if is_denied { "-NOPERM no\r\n" } else { "+QUEUED\r\n" });
            for (shape, prelude, reply) in &answers {
                input.extend(queued.repeat(shape.queued).bytes());
                input.extend(prelude.as_deref().map(bulk).iter().flatten().chain(reply));
            }
            let (mut tokens, mut reading) = (Tokens::new(&input), Reading::default());
            for (shape, prelude, reply) in answers {
                let mut got = Vec::new();
                let end = loop {
                    let (start, token) = (tokens.position(), tokens.token().unwrap());
                    let Some(Piece { is_bare, end }) = reading.take(shape, &token) else { continue };
                    prop_assert_eq!(is_bare, got.is_empty() && prelude.is_none());
                    got.extend_from_slice(&input[start..tokens.position()]);
                    if let Some(end) = end {
                        break end;
                    }
                };
                prop_assert_eq!((end, got), (prelude.unwrap_or_default(), reply));
            }
        }

        #[test]
        fn a_prelude_gives_its_whole_messages_wherever_it_is_cut(
            messages in vec(any::<(bool, Vec<u8>, Vec<u8>)>(), 0..5),
            cut: proptest::sample::Index,
        ) {
            let (mut prelude, mut ends) = (Vec::new(), Vec::new());
            for (is_sharded, channel, payload) in &messages {
                Reading::add_message(&mut prelude, Message { is_sharded: *is_sharded, channel, payload });
                ends.push(prelude.len());
            }
            for len in [cut.index(prelude.len() + 1), prelude.len()] {
                let got = Reading::messages_in(&prelude[..len]).map(|it| (it.is_sharded, it.channel.to_vec(), it.payload.to_vec()));
                prop_assert_eq!(&Vec::from_iter(got), &messages[..ends.partition_point(|&end| end <= len)]);
            }
        }
    }
}
