//! `SCAN`, `HSCAN` and `ZSCAN`. Keys are visited by slot and hash, and a cursor is a position in that order. So a key that
//! exists throughout the scan is found, however the table changes between steps.
//!
//! The order depends on the store's seed, and a scan may continue on a new leader. So a part of a cursor
//! [names the order](crate::Store::name_order). A cursor with another name restarts the scan: `SCAN` may repeat keys, but
//! must not miss any.

use crate::commands::Error;
use crate::commands::arguments::{integer, keyword};
use crate::glob;
use crate::record::Record;
use crate::table::{SLOT_BITS, Table};
use crate::work::{ELEMENT, TooMuchWork, Work};

/// A cursor of [`Store::scan`](crate::Store::scan) is a slot, followed by this many bits. That makes 53, which fit a
/// double, as some libraries need.
pub const CURSOR_BITS: u32 = NAME_BITS + POSITION_BITS;
const NAME_BITS: u32 = 20;
/// A cursor's low bits, below the name of its order: the position within the slot.
pub const POSITION_BITS: u32 = 19;
/// The bits of a key's position that a cursor leaves out.
const DROPPED_BITS: u32 = u64::BITS - SLOT_BITS - POSITION_BITS;
/// `COUNT` is only a hint. A step also ends early if its keys take much [`Work`].
const MAX_COUNT: usize = 1000;
/// A step ends once its reply is this long, so that writing the reply cannot exceed the work that the step has left.
pub(crate) const MAX_STEP_BYTES: usize = 1 << 20;
const MAX_PATTERN_BYTES: usize = 1024;
const TYPE_NAMES: [&str; 6] = ["string", "hash", "zset", "list", "set", "stream"];

/// Whether `cursor` is of the [order](crate::Store::name_order) with this name.
pub fn is_of_order(cursor: u64, order_name: u64) -> bool {
    (cursor >> POSITION_BITS) % (1 << NAME_BITS) == order_name % (1 << NAME_BITS)
}

/// The options of a scan.
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    /// Only keys that match this glob.
    pub pattern: Option<&'a [u8]>,
    /// Only keys of this `TYPE`.
    pub type_name: Option<&'a [u8]>,
    /// About how many keys a step looks at, matching or not.
    pub count: usize,
}

impl<'a> Scan<'a> {
    /// Reads the arguments that follow the cursor. The error is the reply to give.
    pub fn parse(options: &[&'a [u8]]) -> Result<Self, String> {
        Self::from_options(options, None, true).map(|(scan, _)| scan).map_err(|error| error.to_string())
    }

    pub(crate) fn cursor(text: &[u8]) -> Result<u64, Error> {
        str::from_utf8(text).ok().and_then(|cursor| cursor.parse().ok()).ok_or(Error::reply("ERR invalid cursor"))
    }

    /// The options of `HSCAN` or `ZSCAN`, which have no `TYPE`, and whether the option `flag` is among them.
    pub(crate) fn of_elements(options: &[&'a [u8]], flag: Option<&str>) -> Result<(Self, bool), Error> {
        Self::from_options(options, flag, false)
    }

    fn from_options(options: &[&'a [u8]], flag: Option<&str>, has_types: bool) -> Result<(Self, bool), Error> {
        let (mut scan, mut has_flag) = (Self { pattern: None, type_name: None, count: 10 }, false);
        let mut options = options.iter().copied();
        while let Some(name) = options.next().map(keyword) {
            match name.as_str() {
                name if Some(name) == flag => {
                    has_flag = true;
                    continue;
                }
                "novalues" => return Err(Error::reply("ERR NOVALUES option can only be used in HSCAN")),
                "noscores" => return Err(Error::reply("ERR NOSCORES option can only be used in ZSCAN")),
                _ => {}
            }
            let value = options.next().ok_or(Error::SYNTAX)?;
            match name.as_str() {
                "match" if value.len() > MAX_PATTERN_BYTES => return Err(Error::LONG_PATTERN),
                "match" => scan.pattern = Some(value),
                "type" if has_types && TYPE_NAMES.contains(&keyword(value).as_str()) => scan.type_name = Some(value),
                "type" if has_types => {
                    let name = value[..value.len().min(64)].escape_ascii();
                    return Err(Error::Reply(format!("ERR unknown type name '{name}'").into()));
                }
                "count" => match integer(value)? {
                    count @ 1.. => scan.count = count as usize,
                    _ => return Err(Error::SYNTAX),
                },
                _ => return Err(Error::SYNTAX),
            }
        }
        Ok((scan, has_flag))
    }

    /// `count`, clamped to the maximum.
    pub fn step_size(&self) -> usize {
        self.count.clamp(1, MAX_COUNT)
    }

    pub(crate) fn matches(&self, key: &[u8], work: &mut Work) -> Result<bool, TooMuchWork> {
        self.pattern.map_or(Ok(true), |pattern| glob::matches(pattern, key, work))
    }

    /// One step of a scan of `table`. `reply_bytes` estimates a record's size in the reply.
    pub(crate) fn step<'t>(
        &self,
        table: &'t Table,
        order_name: u64,
        cursor: u64,
        work: &mut Work,
        reply_bytes: fn(Record<'t>) -> usize,
        mut found: impl FnMut(Record<'t>),
    ) -> Result<u64, TooMuchWork> {
        let (name, low_bits) = (order_name % (1 << NAME_BITS), |bits| bits % (1 << POSITION_BITS));
        let start = ((cursor >> CURSOR_BITS) % (1 << SLOT_BITS)) << POSITION_BITS | low_bits(cursor);
        let start = if is_of_order(cursor, order_name) { start } else { 0 };

        let (mut previous, mut bytes) = (start, 0);
        for (seen, (position, record)) in table.records_from(start << DROPPED_BITS).enumerate() {
            let position = position >> DROPPED_BITS;
            let is_full = seen >= self.step_size() || bytes >= MAX_STEP_BYTES || work.should_pause();
            // Keys that share a position must be in one step, since no cursor lies between them.
            if seen > 0 && is_full && position != previous {
                return Ok(position >> POSITION_BITS << CURSOR_BITS | name << POSITION_BITS | low_bits(position));
            }
            work.pay(ELEMENT)?;
            previous = position;
            let has_type =
                self.type_name.is_none_or(|name| name.eq_ignore_ascii_case(record.value().type_name().as_bytes()));
            if has_type && self.matches(record.key(), work)? {
                work.pay(2 * reply_bytes(record))?;
                bytes += reply_bytes(record);
                found(record);
            }
        }
        Ok(0)
    }
}
