//! Keyspace events, with Valkey's names. They are worked out from a command's name and its effect, so no command has
//! code for them, and a command that changes nothing has none.

use edkv_wire::EventClasses as Class;
use edkv_wire::resp::Writer;
use smallvec::SmallVec;

use super::Transaction;
use crate::commands::{Result, Spec};
use crate::effect::{Change, Decode, Kind, decode, encode};
use crate::types::stream;

/// The capacity that the buffer keeps between entries.
const KEPT_BYTES: usize = 1 << 10;

/// One change of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    /// The setting at the time of the change, which says which channels get the event.
    pub channels: Class,
    /// Such as `set` or `expired`.
    pub name: &'a str,
    /// The key.
    pub key: &'a [u8],
}

impl<'a> Event<'a> {
    /// Splits the first event off what [`Store::take_events`](crate::Store::take_events) gave.
    pub fn take(events: &mut &'a [u8]) -> Self {
        let ((channels, name, key), len) = <(u16, &str, &[u8])>::first_of(events).expect("the store encoded an event");
        *events = &events[len..];
        Self { channels: Class(channels), name, key }
    }
}

/// The events of the running transaction, or else of the last.
#[derive(Default)]
pub(crate) struct EventLog {
    /// Empty unless it has a kind of channel.
    wanted: Class,
    encoded: Vec<u8>,
}

impl EventLog {
    pub(crate) fn want(&mut self, classes: Class) {
        let has_channel = classes.has(Class::KEYSPACE) || classes.has(Class::KEYEVENT);
        self.wanted = if has_channel { classes } else { Class::default() };
    }

    #[inline(always)]
    pub(super) fn is_off(&self) -> bool {
        self.wanted.is_off()
    }

    #[inline(always)]
    pub(crate) fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    pub(crate) fn take(&mut self, take: impl FnOnce(&[u8])) {
        take(&self.encoded);
        self.encoded.clear();
        self.encoded.shrink_to(KEPT_BYTES);
    }

    fn add(&mut self, (class, name): (Class, &str), key: &[u8]) {
        if self.wanted.has(class) {
            encode(&(self.wanted.0, name, serde_bytes::Bytes::new(key)), &mut self.encoded);
        }
    }

    /// `change` removes a key or some of its elements, because their time has come.
    pub(super) fn add_expiry(&mut self, change: &Change) {
        let name = match class_of(change.kind) {
            Class::GENERIC => "expired",
            Class::SORTED_SET => "zexpired",
            _ => "hexpired",
        };
        self.add((Class::EXPIRED, name), change.key);
    }
}

/// What a command has done to one of the keys that it names.
struct Fate<'a> {
    key: &'a [u8],
    before: State,
    /// The kind of the command's last change, and whether that left the key a lifetime.
    change: Option<(Kind, bool)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Absent,
    Expired,
    /// With the numbers of its elements, and of a stream's consumers.
    Live([usize; 2]),
}

impl Transaction<'_> {
    /// Runs a command, and adds its events to the log.
    #[inline(never)]
    pub(super) fn run_with_events(&mut self, spec: &Spec, args: &[&[u8]], out: &mut Writer) -> Result {
        let start = self.scratch.effect.len();
        let mut fates = SmallVec::<[Fate; 2]>::new();
        if spec.writes && crate::fits_arity(spec.arity, args.len()) {
            fates.extend(spec.keys(args).map(|key| Fate { key, before: self.state_of(key), change: None }));
            fates.sort_unstable_by_key(|fate| fate.key);
            fates.dedup_by_key(|fate| fate.key);
        }
        let result = spec.run(self, args, out);

        let find = |fates: &[Fate], key: &[u8]| fates.binary_search_by(|fate| fate.key.cmp(key)).ok();
        let super::Scratch { effect, events, .. } = &mut *self.scratch;
        for (change, _) in decode::<Change>(&effect[start..]).filter(|(it, _)| it.kind != Kind::Padding) {
            let Some(fate) = find(&fates, change.key).map(|at| &mut fates[at]).filter(|_| result.is_ok()) else {
                events.add_expiry(&change);
                continue;
            };
            if fate.before == State::Expired {
                fate.before = State::Absent;
                events.add_expiry(&Change::delete(change.key));
                if change.kind == Kind::Delete {
                    continue;
                }
            }
            fate.change = Some((change.kind, change.expires_at.is_some()));
        }

        if spec.name == "hsetex" && result.is_ok() && out.as_bytes().ends_with(b":1\r\n") && self.is_over_at_once(args)
        {
            self.add_events_of_fleeting_fields(&fates[0]);
            return result;
        }
        if fates.iter().all(|fate| fate.change.is_none()) {
            return result;
        }
        // In Valkey a renamed key is always new, and that is told first.
        if spec.name.starts_with("rename") && args[1] != args[2] {
            self.scratch.events.add((Class::NEW, "new"), args[2]);
        }
        let mut keys = SmallVec::<[_; 2]>::from_iter(spec.keys(args).enumerate());
        if is_list_move(spec.name) {
            keys.reverse();
        }
        for (position, key) in keys {
            let Some(fate) = find(&fates, key).map(|at| &mut fates[at]) else { continue };
            self.add_events(spec.name, args, position == 0, fate);
            // These commands act once for each time that they name a key.
            if is_list_move(spec.name) || spec.name.starts_with("mset") {
                fate.before = self.state_of(key);
            } else {
                fate.change = None;
            }
        }
        result
    }

    /// Whether the lifetime that an `HSETEX` gives its fields has already ended.
    fn is_over_at_once(&self, args: &[&[u8]]) -> bool {
        fields_lifetime(args).is_some_and(|(unit, amount)| match unit {
            "exat" => amount.saturating_mul(1000) <= self.context.now_ms,
            "pxat" => amount <= self.context.now_ms,
            _ => amount == 0,
        })
    }

    /// Valkey sets such fields, and then expires them. The effect has at most their removal.
    fn add_events_of_fleeting_fields(&mut self, &Fate { key, before, .. }: &Fate) {
        let new = (before == State::Absent).then_some((Class::NEW, "new"));
        let del = (self.state_of(key) == State::Absent).then_some((Class::GENERIC, "del"));
        let own = ["hset", "hexpire", "hexpired"].map(|name| (Class::HASH, name));
        new.into_iter().chain(own).chain(del).for_each(|event| self.scratch.events.add(event, key));
    }

    fn state_of(&self, key: &[u8]) -> State {
        match self.keyspace.table.get(self.keyspace.table.key(key)) {
            None => State::Absent,
            Some(record) if record.is_expired(self.context.now_ms) => State::Expired,
            Some(record) if record.kind() == Kind::Stream => State::Live(stream::count_entries_and_consumers(record)),
            Some(record) if record.kind().edits_elements() => State::Live([record.value().len(), 0]),
            Some(_) => State::Live([0; 2]),
        }
    }

    fn add_events(&mut self, command: &str, args: &[&[u8]], is_first_key: bool, fate: &Fate) {
        let &Fate { key, before, change: Some((kind, has_lifetime)) } = fate else { return };
        let after = if kind == Kind::String { State::Live([0; 2]) } else { self.state_of(key) };
        let counts = |state| if let State::Live(counts) = state { counts } else { [0; 2] };
        let ([entries, consumers], [entries_after, consumers_after]) = (counts(before), counts(after));
        let (events, is_gone) = (&mut self.scratch.events, after == State::Absent);
        if (before == State::Absent || command == "copy") && !is_gone && !command.starts_with("rename") {
            events.add((Class::NEW, "new"), key);
        }
        if consumers_after > consumers && command.starts_with('x') {
            events.add((Class::STREAM, "xgroup-createconsumer"), key);
        }
        let own = removal(command, args, is_first_key).or_else(|| edit(command, args, kind).filter(|_| !is_gone));
        // A lifetime that is already over removes its fields.
        let has_expired_fields =
            (command.contains("expire") || command == "hgetex") && kind.edits_elements() && entries_after < entries;
        let own = if has_expired_fields { Some((Class::HASH, "hexpired")) } else { own };
        own.into_iter().for_each(|event| events.add(event, key));

        let keeps_lifetime = || args.iter().skip(3).any(|arg| arg.eq_ignore_ascii_case(b"keepttl"));
        let next = match command {
            "expire" | "expireat" | "pexpire" | "pexpireat" | "getex" if is_gone => Some((Class::EXPIRED, "expired")),
            _ if is_gone => (!command.starts_with("rename")).then_some((Class::GENERIC, "del")),
            _ if kind == Kind::Expiry => Some((Class::GENERIC, if has_lifetime { "expire" } else { "persist" })),
            "set" | "setex" | "psetex" | "msetex" if has_lifetime && !keeps_lifetime() => {
                Some((Class::GENERIC, "expire"))
            }
            "hsetex" if fields_lifetime(args).is_some() => Some((Class::HASH, "hexpire")),
            "xadd" if entries_after <= entries => Some((Class::STREAM, "xtrim")),
            _ => None,
        };
        next.into_iter().for_each(|event| events.add(event, key));
    }
}

/// The option of an `HSETEX` that gives its fields a lifetime, and that option's number.
fn fields_lifetime(args: &[&[u8]]) -> Option<(&'static str, u64)> {
    args[2..].windows(2).take_while(|pair| !pair[0].eq_ignore_ascii_case(b"fields")).find_map(|pair| {
        let unit =
            ["ex", "px", "exat", "pxat"].into_iter().find(|unit| pair[0].eq_ignore_ascii_case(unit.as_bytes()))?;
        Some((unit, str::from_utf8(pair[1]).ok()?.parse().ok()?))
    })
}

fn is_list_move(command: &str) -> bool {
    matches!(command, "lmove" | "blmove" | "rpoplpush" | "brpoplpush")
}

/// The event of a command that takes something from a key. It has that event even if nothing is left.
fn removal<'a>(command: &'a str, args: &[&[u8]], is_first_key: bool) -> Option<(Class, &'a str)> {
    let is =
        |position: usize, word: &str| args.get(position).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    // The end to pop from is the last argument, or is followed by `COUNT n`.
    let ends_in = |word| is(args.len() - 1, word) || (is(args.len() - 2, "count") && is(args.len() - 3, word));
    Some(match command {
        "rename" | "renamenx" if is_first_key => (Class::GENERIC, "rename_from"),
        "hdel" | "hgetdel" => (Class::HASH, "hdel"),
        "lpop" | "rpop" | "lrem" | "ltrim" => (Class::LIST, command),
        "blpop" | "brpop" => (Class::LIST, &command[1..]),
        "lmpop" | "blmpop" => (Class::LIST, if ends_in("left") { "lpop" } else { "rpop" }),
        _ if is_list_move(command) && is_first_key => (Class::LIST, if is(3, "left") { "lpop" } else { "rpop" }),
        "srem" | "spop" => (Class::SET, command),
        "smove" if is_first_key => (Class::SET, "srem"),
        "zrem" | "zpopmin" | "zpopmax" | "zremrangebylex" | "zremrangebyrank" | "zremrangebyscore" => {
            (Class::SORTED_SET, command)
        }
        "bzpopmin" | "bzpopmax" => (Class::SORTED_SET, &command[1..]),
        "zmpop" | "bzmpop" => (Class::SORTED_SET, if ends_in("min") { "zpopmin" } else { "zpopmax" }),
        _ => return None,
    })
}

/// The event of any other command, whose last change to the key was of this `kind`. By default it has the command's name.
fn edit<'a>(command: &'a str, args: &[&[u8]], kind: Kind) -> Option<(Class, &'a str)> {
    let is =
        |position: usize, word: &str| args.get(position).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    let name = match command {
        _ if kind == Kind::Expiry => return None,
        "restore" => return Some((Class::GENERIC, command)),
        "rename" | "renamenx" => "rename_to",
        "copy" => "copy_to",
        "setnx" | "setex" | "psetex" | "getset" | "mset" | "msetnx" | "msetex" | "bitop" => "set",
        "incr" | "decr" | "decrby" => "incrby",
        "bitfield" => "setbit",
        "pfmerge" => "pfadd",
        "hmset" | "hsetnx" | "hsetex" => "hset",
        "hgetex" if is(2, "persist") => "hpersist",
        "hpexpire" | "hexpireat" | "hpexpireat" | "hgetex" => "hexpire",
        "lpushx" | "rpushx" => &command[..5],
        _ if is_list_move(command) && is(4, "right") => "rpush",
        _ if is_list_move(command) => "lpush",
        "sort" => "sortstore",
        "smove" => "sadd",
        "zadd" | "ed.zadd" if has_incr(args) => "zincr",
        "zincrby" => "zincr",
        "ed.zadd" | "geoadd" | "ed.geoadd" => "zadd",
        "georadius" | "georadiusbymember" => "georadiusstore",
        "xgroup" => {
            let names = ["xgroup-create", "xgroup-setid", "xgroup-destroy", "xgroup-delconsumer"];
            names.into_iter().find(|name| is(1, &name["xgroup-".len()..]))?
        }
        "xack" | "xclaim" | "xautoclaim" | "xreadgroup" => return None,
        _ => command,
    };
    Some((class_of(kind), name))
}

/// Whether a `ZADD` has the option `INCR`. The options end at the first score.
fn has_incr(args: &[&[u8]]) -> bool {
    let is_number = |word: &[u8]| str::from_utf8(word).is_ok_and(|word| word.parse::<f64>().is_ok());
    let is_unit =
        |word: &[u8]| ["ex", "px", "exat", "pxat"].iter().any(|unit| word.eq_ignore_ascii_case(unit.as_bytes()));
    let mut options = (2..args.len()).take_while(|&at| !is_number(args[at]) || (at > 2 && is_unit(args[at - 1])));
    options.any(|at| args[at].eq_ignore_ascii_case(b"incr"))
}

fn class_of(kind: Kind) -> Class {
    let classes = [
        (Kind::String, Class::STRING),
        (Kind::Patch, Class::STRING),
        (Kind::Set, Class::SET),
        (Kind::Members, Class::SORTED_SET),
        (Kind::List, Class::LIST),
        (Kind::Stream, Class::STREAM),
    ];
    let other = if kind.edits_elements() { Class::HASH } else { Class::GENERIC };
    classes.into_iter().find(|&(own, _)| own == kind.of_type()).map_or(other, |(_, class)| class)
}
