//! One call: encoding the request, decoding the reply, and delivering the outcome.

use std::ops::Range;
use std::time::Instant;

use edkv_wire::resp::{ProtocolError, Reply, Stop, Token, Tokens, encode_request};
use edkv_wire::{ErrorReply, Receipt};
use tokio::sync::oneshot;

use crate::scope::Ticket;
use crate::{Error, Response};

/// The most bytes that RESP framing adds to an argument, or to a whole request.
const FRAMING_BYTES: usize = 16;

pub(crate) type Outcome = Result<Response<Decoded>, Error>;

/// Selects the connections that a call may use. Replies arrive in order, so a call that waits must not be pipelined
/// ahead of a call that does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallKind {
    /// Answered at once, from the leader's memory.
    Immediate,
    /// Answered only after the leader has heard from a majority.
    Waiting,
}

/// The expected form of a call's reply, unless the reply is an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// `[OK, receipt]`
    Stored,
    /// `[value or nil, receipt]`
    Value,
    /// `[count, receipt]`
    Deleted,
    /// A receipt alone.
    Receipt,
    /// `DURABLE`, or the error `LOST`, which is a normal result for `ED.FATE`.
    Verdict,
    /// Any reply: the client does not know the command.
    Any,
}

/// A reply, with the receipt separated out.
#[derive(Debug)]
pub(crate) struct Decoded {
    pub(crate) reply: Reply,
    pub(crate) receipt: Option<Receipt>,
}

impl Shape {
    /// Whether such a call may change data, which makes resending unsafe.
    pub(crate) fn writes(self) -> bool {
        matches!(self, Self::Stored | Self::Deleted | Self::Any)
    }

    /// Decodes one reply. Allocates only for a value or an error.
    pub(crate) fn decode(self, tokens: &mut Tokens) -> Result<Result<Decoded, ErrorReply>, Stop> {
        let start = tokens.clone();
        let (reply, receipt) = match (self, tokens.token()?) {
            (_, Token::Error(text)) => match ErrorReply::parse(text) {
                lost @ ErrorReply::Lost(_) if self == Self::Verdict => (Reply::Error(lost), None),
                error => return Ok(Err(error)),
            },
            (Self::Any, _) => {
                *tokens = start;
                // Check first that the whole reply has arrived, or a long array would be rebuilt on every packet.
                tokens.clone().skip_reply()?;
                (tokens.reply()?, None)
            }
            (Self::Verdict, Token::Simple(b"DURABLE")) => (Reply::Nil, None),
            (Self::Receipt, token) => (Reply::Nil, Some(receipt(token)?)),
            (_, Token::Array(2)) => {
                let (first, receipt) = (tokens.token()?, receipt(tokens.token()?)?);
                let reply = match (self, first) {
                    (Self::Stored, Token::Simple(b"OK")) | (Self::Value, Token::Nil) => Reply::Nil,
                    (Self::Value, Token::Bulk(value)) => Reply::Bulk(value.to_vec()),
                    (Self::Deleted, Token::Int(count)) => Reply::Int(count),
                    (_, Token::Error(text)) => return Ok(Err(ErrorReply::parse(text))),
                    _ => return Err(ProtocolError::MalformedReply.into()),
                };
                (reply, Some(receipt))
            }
            _ => return Err(ProtocolError::MalformedReply.into()),
        };
        Ok(Ok(Decoded { reply, receipt }))
    }
}

fn receipt(token: Token) -> Result<Receipt, ProtocolError> {
    let (Token::Bulk(text) | Token::Simple(text)) = token else { return Err(ProtocolError::MalformedReply) };
    Receipt::parse(text).map_err(|_| ProtocolError::MalformedReply)
}

/// An encoded request, kept in case it must be resent.
pub(crate) struct Request {
    pub(crate) bytes: Vec<u8>,
    /// The position of the key in `bytes`.
    key: Range<usize>,
    pub(crate) slot: u16,
    pub(crate) shape: Shape,
    pub(crate) kind: CallKind,
}

impl Request {
    /// `args` holds the command's name, then the key, then any other arguments.
    pub(crate) fn new(args: &[&[u8]], shape: Shape, kind: CallKind) -> Self {
        let mut bytes = Vec::with_capacity(args.iter().fold(FRAMING_BYTES, |sum, arg| sum + arg.len() + FRAMING_BYTES));
        encode_request(&mut bytes, args);
        let header = |len: usize| "$\r\n".len() + 1 + len.checked_ilog10().unwrap_or(0) as usize;
        let (name, key) = (args[0], args[1]);
        let start = header(args.len()) + header(name.len()) + name.len() + "\r\n".len() + header(key.len());
        Self { bytes, key: start..start + key.len(), slot: edkv_wire::slot(key), shape, kind }
    }

    pub(crate) fn key(&self) -> &[u8] {
        &self.bytes[self.key.clone()]
    }
}

/// A request, with the caller and the scope that wait for its outcome.
pub(crate) struct Call {
    pub(crate) request: Request,
    pub(crate) shard: u32,
    /// The call is not sent or resent after this time.
    pub(crate) deadline: Instant,
    pub(crate) caller: oneshot::Sender<Outcome>,
    pub(crate) ticket: Option<Ticket>,
}

impl Call {
    pub(crate) fn writes(&self) -> bool {
        self.request.shape.writes()
    }

    /// Whether this call reads or writes the key of `other`. A mark, sync or fate does neither: its key only selects a
    /// shard.
    pub(crate) fn uses_key_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.request, &other.request);
        ours.slot == theirs.slot && (self.writes() || ours.shape == Shape::Value) && ours.key() == theirs.key()
    }

    /// The approximate memory that the call holds.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.request.bytes.capacity() + size_of::<Self>() + size_of::<Outcome>()
    }

    /// Delivers the outcome. The scope is told first, even if the caller has dropped the future, so a sync sees every
    /// outcome.
    pub(crate) fn finish(self, outcome: Outcome) {
        if let Some(ticket) = self.ticket {
            ticket.record_outcome(&self.request, self.shard, &outcome);
        }
        let _ = self.caller.send(outcome);
    }
}
