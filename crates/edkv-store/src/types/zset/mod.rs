//! Sorted sets, with an expiry for each member, and the `GEO` commands on top of them.
//!
//! A write logs only the members that it changes, and rewrites a [`packed`] set or edits a larger one in place.
//! [`access`] hides expired members.

mod access;
mod combine;
mod edit;
pub(crate) mod effect;
mod geo;
mod members;
pub(super) mod packed;
mod ranges;
pub(crate) mod score;
mod value;

pub(crate) use self::access::postpone_members;
pub(super) use self::access::remove_expired_members;
pub(crate) use self::score::{format as format_score, parse as parse_score, sortable};
#[cfg(test)]
pub(super) use self::value::Member;
pub(crate) use self::value::{Members, SortedSet, entry_of};
use crate::commands::arguments::counted_keys;
use crate::commands::{Spec, read, write};
use crate::types::Wanted;

pub(crate) const COMMANDS: &[Spec] = &[
    write("ed.geoadd", -5, geo::geoadd).category("geo").with_receipt(members::asks_durable).wants(geo::last_member),
    write("geoadd", -5, geo::geoadd).category("geo").wants(geo::last_member),
    read("geosearch", -7, geo::geosearch).category("geo"),
    write("ed.zadd", -4, members::zadd).fast().with_receipt(members::asks_durable).wants(members::last_member),
    write("zadd", -4, members::zadd).fast().wants(members::last_member),
    write("bzmpop", -5, ranges::bzmpop).keys_at(0, 0, 0).more_keys(counted_keys::<2>).blocking(),
    write("bzpopmax", -3, ranges::bzpopmax).fast().keys_at(1, -2, 1).blocking(),
    write("bzpopmin", -3, ranges::bzpopmin).fast().keys_at(1, -2, 1).blocking(),
    read("ed.zexpires", -2, members::zexpires).fast(),
    read("geodist", -4, geo::geodist).category("geo"),
    read("geohash", -2, geo::geohash).category("geo"),
    read("geopos", -2, geo::geopos).category("geo").wants(Wanted::only_value),
    write("georadius", -6, geo::georadius).category("geo").more_keys(geo::store_key::<6>),
    read("georadius_ro", -6, geo::georadius_ro).category("geo"),
    write("georadiusbymember", -5, geo::georadiusbymember).category("geo").more_keys(geo::store_key::<5>),
    read("georadiusbymember_ro", -5, geo::georadiusbymember_ro).category("geo"),
    write("geosearchstore", -8, geo::geosearchstore).category("geo").keys_at(1, 2, 1),
    read("zcard", 2, ranges::zcard).fast(),
    read("zcount", 4, ranges::zcount).fast(),
    read("zdiff", -3, combine::zdiff).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    write("zdiffstore", -4, combine::zdiffstore).more_keys(counted_keys::<2>),
    write("zincrby", 4, members::zincrby).fast().wants(Wanted::at::<3>),
    read("zinter", -3, combine::zinter).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    read("zintercard", -3, combine::zintercard).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    write("zinterstore", -4, combine::zinterstore).more_keys(counted_keys::<2>),
    read("zlexcount", 4, ranges::zlexcount).fast(),
    write("zmpop", -4, ranges::zmpop).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    read("zmscore", -3, members::zmscore).fast(),
    write("zpopmax", -2, ranges::zpopmax).fast(),
    write("zpopmin", -2, ranges::zpopmin).fast(),
    read("zrandmember", -2, members::zrandmember),
    read("zrange", -4, ranges::zrange),
    read("zrangebylex", -4, ranges::zrangebylex),
    read("zrangebyscore", -4, ranges::zrangebyscore),
    write("zrangestore", -5, ranges::zrangestore).keys_at(1, 2, 1),
    read("zrank", -3, members::zrank).fast().wants(Wanted::at::<2>),
    write("zrem", -3, members::zrem).fast().wants(Wanted::at::<2>),
    write("zremrangebylex", 4, ranges::zremrangebylex),
    write("zremrangebyrank", 4, ranges::zremrangebyrank),
    write("zremrangebyscore", 4, ranges::zremrangebyscore),
    read("zrevrange", -4, ranges::zrevrange),
    read("zrevrangebylex", -4, ranges::zrevrangebylex),
    read("zrevrangebyscore", -4, ranges::zrevrangebyscore),
    read("zrevrank", -3, members::zrevrank).fast().wants(Wanted::at::<2>),
    read("zscan", -3, members::zscan),
    read("zscore", 3, members::zscore).fast().wants(Wanted::only_value),
    read("zunion", -3, combine::zunion).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    write("zunionstore", -4, combine::zunionstore).more_keys(counted_keys::<2>),
];
