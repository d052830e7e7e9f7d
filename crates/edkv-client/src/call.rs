//! One call: encoding the request, decoding the reply, and delivering the outcome.

use std::ops::Range;
use std::time::{Duration, Instant};

use edkv_wire::resp::{ProtocolError, Reply, Stop, Token, Tokens, encode_request};
use edkv_wire::{ErrorReply, Receipt};
use tokio::sync::oneshot;

use crate::ids::SentId;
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
    /// A plain call whose reply the leader may withhold, because it uses a durable key. The router makes calls so.
    Withheld,
}

/// What a call does to its key. This decides whether a call without an answer may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// May change the key, which makes resending unsafe.
    Write,
    Read,
    /// The key only selects a shard, as in a mark, a sync or a fate.
    Shard,
}

/// The expected form of a call's reply, unless the reply is an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// `[reply, receipt]`, from an `ED.` command.
    Pair,
    /// `[OK, receipt]`. A put is the commonest call, so its `OK` is not copied.
    Stored,
    /// The four replies to `MULTI`, a command, `ED.MARK` and `EXEC`. This gives any command a receipt.
    Marked,
    /// A receipt alone.
    Receipt,
    /// `DURABLE`, or the error `LOST`, which is a normal result for `ED.FATE`.
    Fate,
    /// Any reply, without a receipt.
    Any,
}

/// A reply, with the receipt separated out. An error that has a receipt is such a reply: it may tell of a write that
/// will be lost, as a value may.
#[derive(Debug)]
pub(crate) struct Decoded {
    pub(crate) reply: Reply,
    pub(crate) receipt: Option<Receipt>,
}

/// The error that the caller gets for `outcome`, if any.
pub(crate) fn error_of(outcome: &Outcome) -> Option<Error> {
    match outcome.as_ref().map(|response| &response.value) {
        Ok(Decoded { reply: Reply::Error(error), receipt: Some(_) }) => Some(Error::Rejected(error.clone())),
        decoded => decoded.err().cloned(),
    }
}

impl Shape {
    /// Decodes one call's reply.
    pub(crate) fn decode(self, tokens: &mut Tokens) -> Result<Result<Decoded, ErrorReply>, Stop> {
        if self == Self::Marked {
            return decode_marked(tokens);
        }
        let start = tokens.clone();
        let (reply, receipt) = match (self, tokens.token()?) {
            (_, Token::Error(text)) => match ErrorReply::parse_with_receipt(text) {
                (lost @ ErrorReply::Lost(_), _) if self == Self::Fate => (Reply::Error(lost), None),
                (error, Some(receipt)) if matches!(self, Self::Pair | Self::Stored) => {
                    (Reply::Error(error), Some(receipt))
                }
                (error, _) => return Ok(Err(error)),
            },
            (Self::Any, _) => {
                *tokens = start;
                (whole_reply(tokens)?, None)
            }
            (Self::Fate, Token::Simple(b"DURABLE")) => (Reply::Nil, None),
            (Self::Receipt, token) => (Reply::Nil, Some(receipt(token)?)),
            (Self::Stored, Token::Array(2)) if tokens.token()? == Token::Simple(b"OK") => {
                (Reply::Nil, Some(receipt(tokens.token()?)?))
            }
            (Self::Pair, Token::Array(2)) => (whole_reply(tokens)?, Some(receipt(tokens.token()?)?)),
            _ => return Err(ProtocolError::MalformedReply.into()),
        };
        Ok(Ok(Decoded { reply, receipt }))
    }
}

fn decode_marked(tokens: &mut Tokens) -> Result<Result<Decoded, ErrorReply>, Stop> {
    match (tokens.token()?, tokens.token()?, tokens.token()?) {
        // The command did not run. `EXEC` says only `EXECABORT`, and this error says why.
        (_, Token::Error(text), _) | (Token::Simple(b"OK"), Token::Simple(b"QUEUED"), Token::Error(text)) => {
            tokens.skip_reply().map(|()| Err(ErrorReply::parse(text)))
        }
        (Token::Simple(b"OK"), Token::Simple(b"QUEUED"), Token::Simple(b"QUEUED")) => Shape::Pair.decode(tokens),
        _ => Err(ProtocolError::MalformedReply.into()),
    }
}

/// Checks first that the whole reply has arrived, or a long array would be rebuilt on every packet.
fn whole_reply(tokens: &mut Tokens) -> Result<Reply, Stop> {
    tokens.clone().skip_reply()?;
    tokens.reply()
}

fn receipt(token: Token) -> Result<Receipt, ProtocolError> {
    let (Token::Bulk(text) | Token::Simple(text)) = token else { return Err(ProtocolError::MalformedReply) };
    Receipt::parse(text).map_err(|_| ProtocolError::MalformedReply)
}

/// An encoded request, kept in case it must be resent.
#[derive(Clone)]
pub(crate) struct Request {
    pub(crate) bytes: Vec<u8>,
    /// The position of the key in `bytes`.
    key: Range<usize>,
    pub(crate) slot: u16,
    /// Whether the request may use any other key of the slot too, as a script may.
    pub(crate) covers_slot: bool,
    /// Whether the request is one for the [publisher](crate::publisher).
    pub(crate) is_message: bool,
    pub(crate) shape: Shape,
    pub(crate) access: Access,
    pub(crate) kind: CallKind,
    /// How long a healthy node may take to answer, as with `XREAD BLOCK`. The node's silence counts from then.
    pub(crate) blocks_for: Duration,
    /// Which argument is the option `DURABLE`, if any.
    pub(crate) durable_at: Option<u8>,
}

impl Request {
    /// An immediate request. `args` holds the command's name, then the key, then any other arguments.
    pub(crate) fn new(args: &[&[u8]], shape: Shape, access: Access) -> Self {
        Self::with_key_at(1, args, shape, access)
    }

    pub(crate) fn with_key_at(position: usize, args: &[&[u8]], shape: Shape, access: Access) -> Self {
        let mut bytes = Vec::with_capacity(args.iter().fold(FRAMING_BYTES, |sum, arg| sum + arg.len() + FRAMING_BYTES));
        let key = args[position];
        if shape == Shape::Marked {
            encode_request(&mut bytes, &["MULTI"]);
        }
        let header = |len: usize| "$\r\n".len() + 1 + len.checked_ilog10().unwrap_or(0) as usize;
        let before: usize = args[..position].iter().map(|arg| header(arg.len()) + arg.len() + "\r\n".len()).sum();
        let start = bytes.len() + header(args.len()) + before + header(key.len());
        encode_request(&mut bytes, args);
        if shape == Shape::Marked {
            encode_request(&mut bytes, &[b"ED.MARK", key]);
            encode_request(&mut bytes, &["EXEC"]);
        }
        let (kind, blocks_for) = (CallKind::Immediate, Duration::ZERO);
        Self {
            bytes,
            key: start..start + key.len(),
            slot: edkv_wire::slot(key),
            covers_slot: false,
            is_message: false,
            shape,
            access,
            kind,
            blocks_for,
            durable_at: None,
        }
    }

    /// Makes this a waiting request, if `waits`.
    pub(crate) fn waiting(self, waits: bool) -> Self {
        Self { kind: if waits { CallKind::Waiting } else { CallKind::Immediate }, ..self }
    }

    /// Turns a durable write into the same write without `DURABLE`.
    pub(crate) fn make_plain(&mut self) {
        let Ok(Reply::Array(words)) = Tokens::new(&self.bytes).reply() else { unreachable!("a request is an array") };
        let mut args: Vec<_> = words.iter().filter_map(Reply::as_bytes).collect();
        args.remove(self.durable_at.expect("only DURABLE makes a write wait").into());
        *self = Self::new(&args, self.shape, self.access);
    }

    /// Whether a node treats the request as a write, and so refuses it until `ED.RESUME`. Every `EXEC` is so treated.
    pub(crate) fn needs_resume(&self) -> bool {
        self.access == Access::Write || self.shape == Shape::Marked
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
    /// The call's place in its queue, which the router gives it.
    pub(crate) number: u64,
    /// The call is not sent until the calls up to this number have ended that it follows in the shard's other queues.
    pub(crate) held_for: Option<u64>,
    /// Set in a withheld call that may use plain keys, so that later plain calls on its slot must join its queue.
    pub(crate) binds_slot: bool,
    /// `Some` once a durable write has been sent with an id.
    pub(crate) id: Option<Box<SentId>>,
}

impl Call {
    pub(crate) fn new(
        request: Request,
        shard: u32,
        deadline: Instant,
        caller: oneshot::Sender<Outcome>,
        ticket: Option<Ticket>,
    ) -> Self {
        Self { request, shard, deadline, caller, ticket, number: 0, held_for: None, binds_slot: false, id: None }
    }

    /// Whether the call only [asks](crate::ids) what has become of its write.
    pub(crate) fn is_question(&self) -> bool {
        self.id.as_ref().is_some_and(|id| id.doubt.is_some())
    }

    pub(crate) fn writes(&self) -> bool {
        self.request.access == Access::Write && !self.is_question()
    }

    /// Whether this call reads or writes the key of `other`.
    pub(crate) fn uses_key_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.request, &other.request);
        let may_share_key = ours.covers_slot || theirs.covers_slot || ours.key() == theirs.key();
        ours.slot == theirs.slot && ours.access != Access::Shard && may_share_key && !self.is_question()
    }

    /// The approximate memory that the call holds.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.request.bytes.capacity() + size_of::<Self>() + size_of::<Outcome>()
    }

    /// Delivers the outcome. The scope is told first, even if the caller has dropped the future, so a sync sees every
    /// outcome.
    pub(crate) fn finish(self, outcome: Outcome) {
        if let Some(ticket) = self.ticket {
            ticket.record_outcome(&self.request, &outcome);
        }
        let _ = self.caller.send(outcome);
    }
}
