//! The data commands: their requests, and the meaning of their replies.
//!
//! Every command here is answered with a receipt. A command that has no `ED.` form is sent in a `MULTI` with an
//! `ED.MARK`, in one round trip, so its receipt is of the same moment as its reply.

use edkv_wire::resp::Reply;

use crate::answer::Convert;
use crate::call::{Access, Request, Shape};
use crate::{Answer, Error, Pending, Put, Response};

/// The commands that [`ReadCommands::query`] accepts. None changes data, so each is safe to send again.
const READ_ONLY: &str = "BITCOUNT BITFIELD_RO BITPOS ED.LSCAN ED.XSCAN ED.ZEXPIRES EXISTS EXPIRETIME GEODIST GEOHASH \
    GEOPOS GEORADIUSBYMEMBER_RO GEORADIUS_RO GEOSEARCH GET GETBIT GETRANGE HEXISTS HEXPIRETIME HGET HGETALL HKEYS HLEN \
    HMGET HPEXPIRETIME HPTTL HRANDFIELD HSCAN HSTRLEN HTTL HVALS LINDEX LLEN LPOS LRANGE MEMORY MGET OBJECT \
    PEXPIRETIME PFCOUNT PTTL SCARD SDIFF SINTER SINTERCARD SISMEMBER SMEMBERS SMISMEMBER SORT_RO SRANDMEMBER SSCAN \
    STRLEN SUBSTR SUNION TOUCH TTL TYPE XINFO XLEN XPENDING XRANGE XREAD XREVRANGE ZCARD ZCOUNT ZDIFF ZINTER \
    ZINTERCARD ZLEXCOUNT ZMSCORE ZRANDMEMBER ZRANGE ZRANGEBYLEX ZRANGEBYSCORE ZRANK ZREVRANGE ZREVRANGEBYLEX \
    ZREVRANGEBYSCORE ZREVRANK ZSCAN ZSCORE ZUNION";
/// The commands whose first argument is a count or a subcommand, and whose second is the key.
const KEY_SECOND: &str =
    "BITOP LMPOP MEMORY MSETEX OBJECT SINTERCARD XGROUP XINFO ZDIFF ZINTER ZINTERCARD ZMPOP ZUNION";
/// The commands that run a script.
const SCRIPTS: &str = "EVAL EVALSHA EVAL_RO EVALSHA_RO";

/// A place on Earth, in degrees.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    /// From -180 to 180.
    pub longitude: f64,
    /// From about -85 to 85.
    pub latitude: f64,
}

/// A member that a search has found.
#[derive(Clone, Debug, PartialEq)]
pub struct Nearby {
    /// The member's name.
    pub member: Vec<u8>,
    /// The distance from the centre of the search.
    pub metres: f64,
    /// Where the member is.
    pub position: Position,
}

/// Members of a sorted set with their scores, in the set's order.
type Scored = Vec<(Vec<u8>, f64)>;

/// A command that is ready to send. Only the methods of [`ReadCommands`] and [`WriteCommands`] can make one.
pub struct Command<T> {
    pub(crate) request: Result<Request, Error>,
    pub(crate) convert: Convert<T>,
}

/// The reads of a [`Client`](crate::Client), a [`Scope`](crate::Scope), and the [`Reads`](crate::Reads) of `durably`.
/// A read that gets no answer is sent again.
pub trait ReadCommands {
    /// Begins a command. The other methods are built on this one.
    fn run<T>(&self, command: Command<T>) -> Pending<T>;

    /// Sends any command that only reads, such as `HGETALL`. A command that may write is rejected, and not sent.
    fn query(&self, name: &str, key: impl AsRef<[u8]>, rest: &[&[u8]]) -> Pending<Answer<Reply>> {
        let request = match is_among(READ_ONLY, name) {
            true => Ok(any(name, key.as_ref(), rest, Shape::Marked, Access::Read)),
            false => Err(Error::rejected(format!("{name} is not known to be read-only; send it with `command`"))),
        };
        self.run(Command { request, convert: |it| it.with_receipt(Some) })
    }

    /// Like [`eval`](WriteCommands::eval), for a script that only reads. The node refuses any write that it tries.
    fn eval_ro(&self, script: &str, keys: &[&[u8]], args: &[&[u8]]) -> Pending<Answer<Reply>> {
        self.run(eval("EVAL_RO", script, keys, args, Access::Read))
    }

    /// A member's score.
    fn zscore(&self, key: impl AsRef<[u8]>, member: impl AsRef<[u8]>) -> Pending<Answer<Option<f64>>> {
        self.run(read(&[b"ZSCORE", key.as_ref(), member.as_ref()], |it| it.with_receipt(|it| or_nil(&it, number))))
    }

    /// The number of members.
    fn zcard(&self, key: impl AsRef<[u8]>) -> Pending<Answer<u64>> {
        self.run(read(&[b"ZCARD", key.as_ref()], Response::count))
    }

    /// The members from rank `first` to rank `last`, with their scores. Rank 0 is the lowest, and -1 the highest.
    fn zrange(&self, key: impl AsRef<[u8]>, first: i64, last: i64) -> Pending<Answer<Scored>> {
        let [first, last] = [first, last].map(text);
        self.run(read(&[b"ZRANGE", key.as_ref(), &first, &last, b"WITHSCORES"], |it| it.with_receipt(scored)))
    }

    /// The first `limit` members whose scores are from `min` to `max`, with those scores.
    fn zrange_by_score(&self, key: impl AsRef<[u8]>, min: f64, max: f64, limit: u32) -> Pending<Answer<Scored>> {
        let (min, max, limit) = (text(min), text(max), text(limit));
        let args = [b"ZRANGE", key.as_ref(), &min, &max, b"BYSCORE", b"LIMIT", b"0", &limit, b"WITHSCORES"];
        self.run(read(&args, |it| it.with_receipt(scored)))
    }

    /// A member's position, which is stored to within a metre.
    fn geopos(&self, key: impl AsRef<[u8]>, member: impl AsRef<[u8]>) -> Pending<Answer<Option<Position>>> {
        let args = [b"GEOPOS", key.as_ref(), member.as_ref()];
        self.run(read(&args, |it| it.with_receipt(|reply| or_nil(reply.as_array()?.first()?, position))))
    }

    /// The `count` members that are nearest to `centre` and within `metres` of it, nearest first.
    fn nearest(
        &self,
        key: impl AsRef<[u8]>,
        centre: Position,
        metres: f64,
        count: u32,
    ) -> Pending<Answer<Vec<Nearby>>> {
        let ([longitude, latitude, metres], count) =
            ([centre.longitude, centre.latitude, metres].map(text), text(count));
        let area = [b"GEOSEARCH", key.as_ref(), b"FROMLONLAT", &longitude, &latitude, b"BYRADIUS", &metres, b"m"];
        let args = [&area[..], &[b"ASC", b"COUNT", &count, b"WITHDIST", b"WITHCOORD"]].concat();
        self.run(read(&args, |it| it.with_receipt(|reply| reply.as_array()?.iter().map(nearby).collect())))
    }
}

/// The writes of a [`Client`](crate::Client) and a [`Scope`](crate::Scope), beyond put and delete. A write that gets no
/// answer is never sent again: its condition could fail against its own effect. It fails as [`Error::Unknown`], unless it is
/// durable, and its shard can say in time what has become of it.
///
/// A condition that fails has read the key, and the answer's receipt covers that read.
pub trait WriteCommands: ReadCommands {
    /// Stores a value if the key does not exist (`NX`). Returns whether the value was stored.
    fn put_if_absent(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, options: Put) -> Pending<Answer<bool>> {
        self.run(put_if(&[b"ED.SET", key.as_ref(), value.as_ref(), b"NX"], options))
    }

    /// Stores `new` if the key holds `old` (`IFEQ`). Returns whether `new` was stored.
    fn put_if_equal(
        &self,
        key: impl AsRef<[u8]>,
        old: impl AsRef<[u8]>,
        new: impl AsRef<[u8]>,
        options: Put,
    ) -> Pending<Answer<bool>> {
        self.run(put_if(&[b"ED.SET", key.as_ref(), new.as_ref(), b"IFEQ", old.as_ref()], options))
    }

    /// Deletes the key if it holds `value` (`DELIFEQ`). Returns whether the key was deleted.
    fn del_if_equal(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<Answer<bool>> {
        self.run(write(&[b"DELIFEQ", key.as_ref(), value.as_ref()], Response::existed))
    }

    /// Sets the scores of members, and returns how many members are new. With a `ttl`, each member expires by itself.
    /// Without one, the members lose any expiry.
    fn zadd(
        &self,
        key: impl AsRef<[u8]>,
        members: impl IntoIterator<Item = (impl AsRef<[u8]>, f64)>,
        options: Put,
    ) -> Pending<Answer<u64>> {
        let words = members.into_iter().flat_map(|(member, score)| [text(score), member.as_ref().to_vec()]);
        self.run(add(b"ED.ZADD", key.as_ref(), words.collect(), options))
    }

    /// Like [`zadd`](Self::zadd), with positions.
    fn geoadd(
        &self,
        key: impl AsRef<[u8]>,
        members: impl IntoIterator<Item = (impl AsRef<[u8]>, Position)>,
        options: Put,
    ) -> Pending<Answer<u64>> {
        let words =
            members.into_iter().flat_map(|(it, at)| [text(at.longitude), text(at.latitude), it.as_ref().into()]);
        self.run(add(b"ED.GEOADD", key.as_ref(), words.collect(), options))
    }

    /// Adds to a member's score, and returns the new score. The member loses any expiry.
    fn zincrby(&self, key: impl AsRef<[u8]>, member: impl AsRef<[u8]>, amount: f64) -> Pending<Answer<f64>> {
        let args = [b"ZINCRBY", key.as_ref(), &text(amount), member.as_ref()];
        self.run(write(&args, |it| it.with_receipt(|reply| number(&reply))))
    }

    /// Removes a member, with its score or position. Returns whether the member existed.
    fn zrem(&self, key: impl AsRef<[u8]>, member: impl AsRef<[u8]>) -> Pending<Answer<bool>> {
        self.run(write(&[b"ZREM", key.as_ref(), member.as_ref()], Response::existed))
    }

    /// Runs a Lua script, with `keys` as its `KEYS` and `args` as its `ARGV`. There must be a key, and all must be in
    /// one slot. The receipt covers all that the script read or wrote.
    ///
    /// A script's own error undoes nothing. So it is [`Error::Unknown`] if the script had already written or published,
    /// and otherwise [`Error::Rejected`].
    fn eval(&self, script: &str, keys: &[&[u8]], args: &[&[u8]]) -> Pending<Answer<Reply>> {
        self.run(eval("EVAL", script, keys, args, Access::Write))
    }
}

// ---- Requests

pub(crate) fn put(key: &[u8], value: &[u8], options: Put) -> Request {
    with_options(&[b"ED.SET", key, value], options, &[], Shape::Stored, Access::Write)
}

pub(crate) fn get(key: &[u8], durable: bool) -> Request {
    with_options(&[b"ED.GET", key], Put { ttl: None, durable }, &[], Shape::Pair, Access::Read)
}

pub(crate) fn del(key: &[u8], durable: bool) -> Request {
    with_options(&[b"ED.DEL", key], Put { ttl: None, durable }, &[], Shape::Pair, Access::Write)
}

pub(crate) fn mark(key: &[u8]) -> Request {
    Request::new(&[b"ED.MARK", key], Shape::Receipt, Access::Shard)
}

/// A command that the caller has spelled out.
pub(crate) fn any(name: &str, first: &[u8], rest: &[&[u8]], shape: Shape, access: Access) -> Request {
    let args = [&[name.as_bytes(), first], rest].concat();
    let mut request = Request::with_key_at(key_position(name, &args).min(args.len() - 1), &args, shape, access);
    request.covers_slot = is_among(SCRIPTS, name);
    request.is_message = is_among("PUBLISH SPUBLISH", name);
    request
}

/// The source goes with every call. A call by digest would have to be sent again after `NOSCRIPT`, behind later calls.
fn eval(name: &str, script: &str, keys: &[&[u8]], args: &[&[u8]], access: Access) -> Command<Answer<Reply>> {
    let request = match keys {
        [] => Err(Error::rejected("a script needs a key, which chooses its shard".to_owned())),
        _ => Ok(any(name, script.as_bytes(), &[&[&text(keys.len())[..]], keys, args].concat(), Shape::Marked, access)),
    };
    Command { request, convert: |it| it.with_receipt(Some) }
}

fn key_position(name: &str, args: &[&[u8]]) -> usize {
    // A group or a consumer may be called `streams`.
    let after_streams =
        |from| (from..args.len()).find(|&at| args[at].eq_ignore_ascii_case(b"STREAMS")).map_or(1, |at| at + 1);
    match name {
        _ if is_among(KEY_SECOND, name) => 2,
        _ if is_among("BLMPOP BZMPOP", name) || is_among(SCRIPTS, name) => 3,
        _ if is_among("XREAD", name) => after_streams(1),
        _ if is_among("XREADGROUP", name) => after_streams(4),
        _ => 1,
    }
}

fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|listed| listed.eq_ignore_ascii_case(name))
}

fn read<T>(args: &[&[u8]], convert: Convert<T>) -> Command<T> {
    Command { request: Ok(Request::new(args, Shape::Marked, Access::Read)), convert }
}

fn write<T>(args: &[&[u8]], convert: Convert<T>) -> Command<T> {
    Command { request: Ok(Request::new(args, Shape::Marked, Access::Write)), convert }
}

fn put_if(args: &[&[u8]], options: Put) -> Command<Answer<bool>> {
    let request = Ok(with_options(args, options, &[], Shape::Pair, Access::Write));
    Command { request, convert: |it| it.with_receipt(|reply| Some(or_nil(&reply, Reply::as_str)?.is_some())) }
}

fn add(name: &[u8], key: &[u8], members: Vec<Vec<u8>>, options: Put) -> Command<Answer<u64>> {
    let request = Ok(with_options(&[name, key], options, &members, Shape::Pair, Access::Write));
    Command { request, convert: Response::count }
}

/// An `ED.` command, with `PX` and `DURABLE` between the arguments `before` and `after`.
fn with_options(before: &[&[u8]], options: Put, after: &[Vec<u8>], shape: Shape, access: Access) -> Request {
    let (mut digits, mut args) = (itoa::Buffer::new(), smallvec::SmallVec::<[_; 8]>::from_slice(before));
    if let Some(ttl) = options.ttl {
        args.extend([b"PX", digits.format(ttl.as_nanos().div_ceil(1_000_000)).as_bytes()]);
    }
    let durable_at = options.durable.then_some(args.len() as u8);
    args.extend(options.durable.then_some(&b"DURABLE"[..]));
    args.extend(after.iter().map(Vec::as_slice));
    let mut request = Request::new(&args, shape, access).waiting(options.durable);
    request.durable_at = durable_at;
    request
}

/// A number as an argument. A float keeps all its precision, and a very large or small one gets an exponent.
fn text(number: impl std::fmt::Debug) -> Vec<u8> {
    format!("{number:?}").into_bytes()
}

// ---- Replies. Each function gives `None` for a malformed reply.

fn or_nil<'a, T>(reply: &'a Reply, parse: fn(&'a Reply) -> Option<T>) -> Option<Option<T>> {
    if *reply == Reply::Nil { Some(None) } else { parse(reply).map(Some) }
}

pub(crate) fn number<T: std::str::FromStr>(reply: &Reply) -> Option<T> {
    reply.as_str()?.parse().ok()
}

fn scored(reply: Reply) -> Option<Scored> {
    reply.as_array()?.chunks(2).map(|pair| Some((pair[0].as_bytes()?.to_vec(), number(pair.get(1)?)?))).collect()
}

fn position(reply: &Reply) -> Option<Position> {
    let [longitude, latitude] = reply.as_array()? else { return None };
    Some(Position { longitude: number(longitude)?, latitude: number(latitude)? })
}

fn nearby(reply: &Reply) -> Option<Nearby> {
    let [member, metres, place] = reply.as_array()? else { return None };
    Some(Nearby { member: member.as_bytes()?.to_vec(), metres: number(metres)?, position: position(place)? })
}
