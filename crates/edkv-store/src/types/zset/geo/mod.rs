//! The `GEO` commands. A position is a member's score: see [`point`].

mod point;
mod query;
mod search;

use edkv_wire::resp::Writer;
use smallvec::SmallVec;

use self::point::Point;
pub(super) use self::query::{
    georadius, georadius_ro, georadiusbymember, georadiusbymember_ro, geosearch, geosearchstore, store_key,
};
use super::members::{AddOptions, add, named};
use super::score;
use crate::commands::arguments::keyword;
use crate::commands::arithmetic::NOT_A_FLOAT;
use crate::commands::{Call, Error, Result};
use crate::types::Wanted;
use crate::work::{ELEMENT, Work};

/// The [work](crate::work) of printing a point's two coordinates.
const POINT_COST: usize = 8 * ELEMENT;

pub(super) fn geoadd(call: Call) -> Result {
    let (options, rest) = AddOptions::parse(&call.args[1..], call.name);
    let (triples @ [_, ..], []) = rest.as_chunks() else { return Err(Error::SYNTAX) };
    if options.nx && options.xx {
        return Err(Error::SYNTAX);
    }
    let mut members = SmallVec::<[_; 4]>::new();
    for &[longitude, latitude, name] in triples {
        members.push((name, parse_point(longitude, latitude, call.transaction.work())?.score()));
    }
    add(call, &options, &members)
}

/// The last member of a `GEOADD`.
pub(super) fn last_member<'a>(args: &[&'a [u8]]) -> Option<Wanted<'a>> {
    let &[longitude, latitude, name] = args.last_chunk()?;
    let point = Point { longitude: score::guess(longitude)?, latitude: score::guess(latitude)? };
    Some(Wanted::Named(name, Some(point.score())))
}

pub(super) fn geopos(call: Call) -> Result {
    list_points(call, Writer::nil_array, write_point)
}

pub(super) fn geohash(call: Call) -> Result {
    list_points(call, Writer::nil, |out, point| out.bulk(point.geohash()))
}

fn list_points(mut call: Call, missing: fn(&mut Writer), found: fn(&mut Writer, Point)) -> Result {
    let names = &call.args[1..];
    call.transaction.pay(names.len() * POINT_COST)?;
    let members = named(&mut call, names)?;
    call.out.array(members.len());
    for member in members {
        match member {
            Some(member) => found(call.out, Point::from_score(member.score)),
            None => missing(call.out),
        }
    }
    Ok(())
}

pub(super) fn geodist(mut call: Call) -> Result {
    let unit = match call.args[3..] {
        [] => 1.0,
        [unit] => parse_unit(unit)?,
        _ => return Err(Error::SYNTAX),
    };
    let names = &call.args[1..3];
    match &named(&mut call, names)?[..] {
        [Some(from), Some(to)] => {
            write_distance(call.out, Point::from_score(from.score).distance(Point::from_score(to.score)) / unit);
        }
        _ => call.out.nil(),
    }
    Ok(())
}

fn parse_point(longitude: &[u8], latitude: &[u8], work: &mut Work) -> Result<Point> {
    let (longitude, latitude) = score::parse(longitude, work).zip(score::parse(latitude, work)).ok_or(NOT_A_FLOAT)?;
    let point = Point { longitude, latitude };
    if !point.is_on_map() {
        work.pay(score::long_arithmetic_cost(longitude) + score::long_arithmetic_cost(latitude))?;
        return Err(Error::Reply(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}").into()));
    }
    Ok(point)
}

/// The unit's length in metres.
fn parse_unit(unit: &[u8]) -> Result<f64> {
    match keyword(unit).as_str() {
        "m" => Ok(1.0),
        "km" => Ok(1000.0),
        "ft" => Ok(0.3048),
        "mi" => Ok(1609.34),
        _ => Err(Error::reply("ERR unsupported unit provided. please use M, KM, FT, MI")),
    }
}

fn write_point(out: &mut Writer, point: Point) {
    out.array(2);
    for degrees in [point.longitude, point.latitude] {
        out.double(format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.'));
    }
}

fn write_distance(out: &mut Writer, distance: f64) {
    let ten_thousandths = (distance * 1e4).round_ties_even() as u64;
    let mut text = arrayvec::ArrayString::<24>::new();
    text.push_str(itoa::Buffer::new().format(ten_thousandths / 10_000));
    text.push('.');
    // The leading 1 keeps the fraction's zeros.
    text.push_str(&itoa::Buffer::new().format(10_000 + ten_thousandths % 10_000)[1..]);
    out.bulk(text.as_bytes());
}
