//! The arguments of `XREAD` on a feed, and of `ED.FOLLOW`.

use std::time::Duration;

use ed_raft::Time;
use edkv_store::Prefixes;
use edkv_wire::FeedId;

use crate::commands::blocking;
use crate::{Args, Result, bad_input, number};

/// These bound the time to sort a request's prefixes to a few milliseconds.
const MAX_PREFIXES: usize = 10_000;
const MAX_PREFIX_BYTES: usize = 1 << 20;

/// `[COUNT n] [BLOCK ms] [PREFIX prefix ...] [STREAMS name ... id ... | SNAPSHOT name]`
pub(super) struct Request<'a> {
    pub(super) count: usize,
    pub(super) block: Option<Duration>,
    pub(super) prefixes: Vec<&'a [u8]>,
    pub(super) snapshot: Option<&'a [u8]>,
    pub(super) names: Args<'a>,
    pub(super) ids: Args<'a>,
}

impl<'a> Request<'a> {
    pub(super) fn parse(args: Args<'a>) -> Result<Self> {
        let mut request =
            Self { count: usize::MAX, block: None, prefixes: Vec::new(), snapshot: None, names: &[], ids: &[] };
        let mut rest = &args[1..];
        while let [option, values @ ..] = rest {
            let is = |name: &str| option.eq_ignore_ascii_case(name.as_bytes());
            match values {
                [count, ..] if is("count") => {
                    request.count = Some(number(count)? as usize).filter(|&it| it > 0).unwrap_or(usize::MAX);
                }
                [ms, ..] if is("block") => request.block = Some(Duration::from_millis(number(ms)?)),
                [prefix, ..] if is("prefix") => request.prefixes.push(prefix),
                [name] if is("snapshot") => request.snapshot = Some(name),
                [_, ..] if is("streams") && values.len() % 2 == 0 => {
                    (request.names, request.ids) = values.split_at(values.len() / 2);
                    break;
                }
                _ => return Err(bad_input("syntax error")),
            }
            rest = &values[1..];
        }
        Ok(request)
    }

    pub(super) fn deadline(&self, now: Time) -> Time {
        self.block.map_or(now, |block| blocking::deadline(now, Some(block).filter(|block| !block.is_zero())))
    }
}

pub(super) fn parse_id(word: &[u8]) -> Result<FeedId> {
    FeedId::parse(word).map_err(|error| bad_input(error.to_string()))
}

pub(in crate::commands) fn parse_prefixes(words: Args) -> Result<Prefixes> {
    if words.len() > MAX_PREFIXES || words.iter().map(|word| word.len()).sum::<usize>() > MAX_PREFIX_BYTES {
        return Err(bad_input(format!("give at most {MAX_PREFIXES} prefixes, of {MAX_PREFIX_BYTES} bytes in all")));
    }
    Ok(Prefixes::new(words))
}
