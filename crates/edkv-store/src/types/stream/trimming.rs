//! `MAXLEN` and `MINID`, in `XTRIM` and `XADD`. Trimming any number of entries logs one small edit.

use super::id::StreamId;
use super::layout::{Header, Name, Stream, Tag, put};
use crate::commands::arguments::{integer, keyword};
use crate::commands::{Call, Error, Result};
use crate::transaction::Transaction;
use crate::types::ordered::effect::Edits;

/// With `~`, entries go this many at a time, as they do from Valkey's nodes. Most `XADD`s then trim nothing.
const BATCH: usize = 100;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLen(usize),
    MinId(StreamId),
}

/// The options that come before `XADD`'s id, as they were given.
#[derive(Clone, Copy, Default)]
pub(super) struct TrimOptions {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<usize>,
    /// `NOMKSTREAM`
    pub must_exist: bool,
}

pub(super) struct Trim {
    threshold: Threshold,
    batch: usize,
    limit: usize,
}

impl TrimOptions {
    /// Reads options up to the first argument that is not one. Also returns the remaining arguments.
    pub(super) fn parse<'a>(mut args: &'a [&'a [u8]], is_xadd: bool) -> Result<(Self, &'a [&'a [u8]])> {
        let natural = |text, error| usize::try_from(integer(text)?).map_err(|_| Error::reply(error));
        let mut options = Self::default();
        while let [option, rest @ ..] = args {
            args = match (keyword(option).as_bytes(), rest) {
                (b"maxlen" | b"minid", [_, ..]) if options.threshold.is_some() => {
                    return Err(Error::reply(
                        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                    ));
                }
                (name @ (b"maxlen" | b"minid"), [_, ..]) => {
                    let has_sign = matches!(rest, [b"~" | b"=", _, ..]);
                    let value = rest[usize::from(has_sign)];
                    options.is_approximate = has_sign && rest[0] == b"~";
                    options.threshold = Some(match name {
                        b"maxlen" => Threshold::MaxLen(natural(value, "ERR The MAXLEN argument must be >= 0.")?),
                        _ => Threshold::MinId(StreamId::parse(value)?),
                    });
                    &rest[1 + usize::from(has_sign)..]
                }
                (b"limit", [limit, rest @ ..]) => {
                    options.limit = Some(natural(limit, "ERR The LIMIT argument must be >= 0.")?);
                    rest
                }
                (b"nomkstream", _) if is_xadd => {
                    options.must_exist = true;
                    rest
                }
                _ => break,
            };
        }
        Ok((options, args))
    }

    pub(super) fn finish(self) -> Result<Option<Trim>> {
        const NO_THRESHOLD: &str = "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy";
        const EXACT: &str = "ERR syntax error, LIMIT cannot be used without the special ~ option";
        match (self.threshold, self.limit, self.is_approximate) {
            (None, Some(1..), _) => Err(Error::reply(NO_THRESHOLD)),
            (_, Some(_), false) => Err(Error::reply(EXACT)),
            (None, ..) => Ok(None),
            (Some(threshold), None, false) => Ok(Some(Trim { threshold, batch: 1, limit: usize::MAX })),
            (Some(threshold), Some(0), true) => Ok(Some(Trim { threshold, batch: BATCH, limit: usize::MAX })),
            (Some(threshold), limit, true) => {
                Ok(Some(Trim { threshold, batch: BATCH, limit: limit.unwrap_or(100 * BATCH) }))
            }
        }
    }
}

impl Trim {
    /// Returns how many entries it removed.
    pub(super) fn apply(self, transaction: &mut Transaction, key: &[u8]) -> Result<usize> {
        let (stream, mut edits) = (Stream::open(transaction, key)?, Edits::default());
        let entries = stream.entries();
        let excess = match self.threshold {
            Threshold::MaxLen(len) => entries.len().saturating_sub(len),
            Threshold::MinId(id) => stream.all().rank(&Name::new(Tag::Entry).id(id)) - entries.start,
        };
        let count = excess.min(self.limit);
        let count = if count == entries.len() { count } else { count - count % self.batch };
        if count > 0 {
            edits.remove_ranks(stream.all(), entries.start..entries.start + count);
            let header = stream.header();
            let removed = header.removed.saturating_add(count as u64);
            put(&mut edits, &Name::new(Tag::Header), &Header { removed, ..header })?;
        }
        stream.write(transaction, edits).map(|()| count)
    }
}

pub(super) fn xtrim(call: Call) -> Result {
    let (options, []) = TrimOptions::parse(&call.args[1..], false)? else { return Err(Error::SYNTAX) };
    if options.threshold.is_none() && matches!(options.limit, None | Some(0)) {
        return Err(Error::reply("ERR syntax error, XTRIM must be called with a trimming strategy"));
    }
    let removed = options.finish()?.map_or(Ok(0), |trim| trim.apply(call.transaction, call.args[0]))?;
    call.out.int(removed as i64);
    Ok(())
}
