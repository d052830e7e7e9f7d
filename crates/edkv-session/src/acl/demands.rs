//! What each command asks of a user. Most of that follows from the command's row, and the lists here have the rest.
//!
//! The lists are Valkey's, and `cargo xtask compat` compares every command with it. A write that is in no list needs the
//! right to read its keys too, so a new command is never allowed too much.

use edkv_acl::KeyAccess::{Any, Read, ReadWrite, Write};
use edkv_acl::{Catalog, CommandFacts, KeyAccess};
use edkv_wire::is_feed_name;

use crate::dispatch::{Handler, Keys};
use crate::{Args, Command, Flags, Node, Table};

/// What these commands do with their first key, and with their other keys.
const KEY_USES: [(&str, KeyAccess, KeyAccess); 7] = [
    (
        "append del delifeq expire expireat geoadd hdel hexpire hexpireat hmset hpersist hpexpire hpexpireat hset hsetex \
         hsetnx linsert lpush lpushx lrem lset ltrim mset msetex msetnx persist pexpire pexpireat pfadd psetex restore \
         rpush rpushx sadd setex setnx setrange srem unlink xack xadd xdel xgroup xsetid xtrim zadd zrem zremrangebylex \
         zremrangebyrank zremrangebyscore",
        Write,
        Write,
    ),
    ("exists hexists hlen hstrlen llen memory object scard sismember strlen touch type watch xlen zcard", Any, Any),
    (
        "bitop geosearchstore sdiffstore sinterstore sunionstore zdiffstore zinterstore zrangestore zunionstore",
        Write,
        Read,
    ),
    ("blmove brpoplpush lmove rename renamenx rpoplpush smove", ReadWrite, Write),
    ("copy georadius georadiusbymember", Read, Write),
    ("pfmerge", ReadWrite, Read),
    ("xreadgroup", Read, Read),
];
/// In Valkey's `@admin`, though the data password may run them here.
const ADMIN: &str = "config latency slowlog ed.slow commandlog monitor lastsave role client|list client|no-evict \
                     client|pause client|unblock client|unpause module";
/// In `@dangerous`, and not in `@admin`.
const ONLY_DANGEROUS: &str = "ed.keys flushall flushdb info keys restore sort sort_ro";
/// What edkv's own clients send in order to route, order and confirm the user's commands. These show no key or value.
const IMPLIED: &str = "ed.after ed.client ed.deadline ed.families ed.fate ed.forward ed.heir ed.hold ed.id ed.ids ed.link ed.mark \
                       ed.nodes ed.once ed.resume ed.revoke ed.role ed.shards ed.slots ed.sync ed.ticket";
/// The subcommands of the commands that have no rows for them.
const SUBCOMMANDS: [(&str, &str); 5] = [
    ("command", "count docs getkeys getkeysandflags help info list"),
    ("memory", "usage"),
    ("object", "encoding freq help idletime refcount"),
    ("xgroup", "create createconsumer delconsumer destroy help setid"),
    ("xinfo", "consumers groups help stream"),
];

fn is_among(list: &str, name: &str) -> bool {
    list.split(' ').any(|listed| listed == name)
}

/// The part of a row that is worked out when the table is built.
#[derive(Default)]
pub(crate) struct Demands {
    /// The row's place in the table.
    pub(super) row: usize,
    pub(crate) categories: Vec<&'static str>,
    variant_of: Option<&'static str>,
    is_implied: bool,
    uses: Uses,
}

/// What a command uses, besides itself.
#[derive(Clone, Copy, Default)]
enum Uses {
    /// Any key only chooses a shard.
    #[default]
    Nothing,
    /// The first key in one way, and the others in another.
    Keys(KeyAccess, KeyAccess),
    /// As `SET`, which reads only with its option `GET`.
    Set,
    /// As `BITFIELD`, which may only read.
    BitFields,
    /// As `SORT`, whose options can read any key.
    Sort,
    /// As `XREAD`, whose stream may be a feed.
    Streams,
    /// Only feeds, whose keys are checked as they are shown.
    Feeds,
    AllKeys(KeyAccess),
    /// Every key, if the subcommand counts keys.
    SlotCounts,
    /// The first argument.
    Channel,
    Channels {
        are_patterns: bool,
    },
}

/// One thing that a selector must allow.
#[derive(Clone, Copy)]
pub(super) enum Need<'a> {
    Key(&'a [u8], KeyAccess),
    AllKeys(KeyAccess),
    /// With whether the name is a pattern.
    Channel(&'a [u8], bool),
    /// Another command, whose work the request does.
    Command(&'static [u8]),
}

impl Demands {
    /// The demands of `command`, which is in `row` of the table, or is a subcommand of the `parent` in that row.
    pub(crate) fn of<N: Node>(command: &Command<N>, parent: Option<&Command<N>>, row: usize) -> Self {
        let variant_of = match command.name.strip_prefix("ed.") {
            Some("follow") => Some("xread"),
            Some("lscan") => Some("lrange"),
            Some("xscan") => Some("xrange"),
            Some("slow") => Some("slowlog"),
            plain => plain
                .filter(|&plain| is_among("dbsize keys scan", plain) || edkv_store::lookup(plain.as_bytes()).is_some()),
        };
        let (is_implied, uses) = (is_among(IMPLIED, command.name), uses(command, variant_of.unwrap_or(command.name)));
        Self { row, categories: categories(command, parent.unwrap_or(command)), variant_of, is_implied, uses }
    }
}

fn categories<N: Node>(command: &Command<N>, parent: &Command<N>) -> Vec<&'static str> {
    let is_in = |list| is_among(list, parent.name) || is_among(list, &command.name.replace(' ', "|"));
    let has = |flag| command.has(flag) || parent.has(flag);
    let family = command.family.or(parent.family).filter(|_| parent.name != "memory");
    let is_admin = is_in(ADMIN) || (has(Flags::ADMIN) && !is_in(ONLY_DANGEROUS));
    let is_about_keys = !is_admin
        && parent.subcommands().is_empty()
        && !matches!(family, Some("connection" | "pubsub" | "scripting" | "transaction"));
    let others = [
        ("write", has(Flags::WRITE)),
        ("read", is_about_keys && has(Flags::DATA) && !has(Flags::WRITE)),
        ("admin", is_admin),
        ("fast", !has(Flags::SLOW)),
        ("slow", has(Flags::SLOW)),
        ("blocking", command.blocks() || is_in("ed.follow")),
        ("set", is_in("sort sort_ro")),
        ("sortedset", is_in("sort sort_ro")),
        ("dangerous", is_admin || is_in(ONLY_DANGEROUS)),
    ];
    family.into_iter().chain(others.into_iter().filter_map(|(name, applies)| applies.then_some(name))).collect()
}

fn uses<N: Node>(command: &Command<N>, name: &str) -> Uses {
    match (name, &command.handler) {
        ("set", _) => Uses::Set,
        ("bitfield", _) => Uses::BitFields,
        ("sort" | "sort_ro", _) => Uses::Sort,
        ("xread", Handler::Function(_)) => Uses::Feeds,
        ("xread", _) => Uses::Streams,
        ("flushall" | "flushdb", _) => Uses::AllKeys(Write),
        ("dbsize" | "ed.backup" | "ed.tail" | "randomkey", _) => Uses::AllKeys(Read),
        ("cluster", _) => Uses::SlotCounts,
        ("ed.archive" | "ed.recover", _) => Uses::AllKeys(ReadWrite),
        ("publish" | "spublish", _) => Uses::Channel,
        ("subscribe" | "ssubscribe" | "psubscribe", _) => Uses::Channels { are_patterns: name == "psubscribe" },
        (
            "ed.cutover" | "ed.fate" | "ed.feed" | "ed.mark" | "ed.note" | "ed.once" | "ed.role" | "ed.slots"
            | "ed.sync" | "scan" | "sunsubscribe",
            _,
        ) => Uses::Nothing,
        _ if matches!(command.keys, Keys::None) => Uses::Nothing,
        (_, Handler::Script(form)) if !form.read_only => Uses::Keys(ReadWrite, ReadWrite),
        _ => match KEY_USES.iter().find(|(list, ..)| is_among(list, name)) {
            Some(&(_, first, others)) => Uses::Keys(first, others),
            None if command.has(Flags::WRITE) => Uses::Keys(ReadWrite, ReadWrite),
            None => Uses::Keys(Read, Read),
        },
    }
}

/// Whether the `operations` of a `BITFIELD` are all `GET` or `OVERFLOW`.
fn only_gets_fields(mut operations: Args) -> bool {
    loop {
        operations = match operations {
            [name, _, _, rest @ ..] if name.eq_ignore_ascii_case(b"get") => rest,
            [name, _, rest @ ..] if name.eq_ignore_ascii_case(b"overflow") => rest,
            rest => return rest.is_empty(),
        }
    }
}

impl<N: Node> Command<N> {
    /// Goes through what a request needs, until something is not met.
    #[inline]
    pub(super) fn first_unmet_need<'a>(
        &self,
        args: Args<'a>,
        mut is_met: impl FnMut(Need) -> bool,
    ) -> Option<Need<'a>> {
        let mut unmet = |need: Need<'a>| (!is_met(need)).then_some(need);
        let has_option = |from: usize, option: &[u8]| args[from..].iter().any(|arg| arg.eq_ignore_ascii_case(option));
        let (first, others) = match self.demands.uses {
            Uses::Nothing => return None,
            Uses::AllKeys(access) => return unmet(Need::AllKeys(access)),
            Uses::SlotCounts => {
                let is = |name: &str| args.get(1).is_some_and(|word| word.eq_ignore_ascii_case(name.as_bytes()));
                return (is("countkeysinslot") || is("slot-stats")).then_some(Need::AllKeys(Read)).and_then(unmet);
            }
            Uses::Channel => return unmet(Need::Channel(args[1], false)),
            Uses::Channels { are_patterns } => {
                return args[1..].iter().find_map(|it| unmet(Need::Channel(it, are_patterns)));
            }
            Uses::Set => return unmet(Need::Key(args[1], if has_option(3, b"get") { ReadWrite } else { Write })),
            Uses::BitFields if only_gets_fields(&args[2..]) => (Read, Read),
            Uses::BitFields => (ReadWrite, ReadWrite),
            Uses::Feeds => return unmet(Need::Command(b"ed.feed")),
            Uses::Streams => {
                let need = |key| if is_feed_name(key) { Need::Command(b"ed.feed") } else { Need::Key(key, Read) };
                return self.keys.among(args).into_iter().map(need).find_map(unmet);
            }
            Uses::Sort if (has_option(2, b"by") || has_option(2, b"get")) && unmet(Need::AllKeys(Read)).is_some() => {
                return Some(Need::AllKeys(Read));
            }
            Uses::Sort => (Read, Write),
            Uses::Keys(first, others) => (first, others),
        };
        let check = |(place, key)| unmet(Need::Key(key, if place == 0 { first } else { others }));
        match self.keys {
            Keys::Of(spec) => spec.keys(args).enumerate().find_map(check),
            keys => keys.among(args).into_iter().enumerate().find_map(check),
        }
    }

    pub(super) fn facts<'a>(&'a self, args: Args<'a>) -> CommandFacts<'a> {
        let Demands { variant_of, is_implied, .. } = *self.demands;
        let categories = &self.row_for(args).demands.categories;
        CommandFacts { name: self.name, variant_of, first_arg: args.get(1).copied(), categories, is_implied }
    }

    pub(super) fn needs_no_login(&self) -> bool {
        is_among("auth hello quit reset", self.name)
    }

    /// The row of the request's subcommand, or else this row.
    pub fn row_for(&self, args: Args) -> &Self {
        args.get(1).and_then(|word| self.subcommand_named(word)).unwrap_or(self)
    }

    /// Whether the command has rows for subcommands, and the request names none of them.
    pub fn lacks_subcommand(&self, args: Args) -> bool {
        !self.row_for(args).subcommands().is_empty()
    }

    /// Whether the request has the right number of arguments, for its subcommand too.
    pub fn fits(&self, args: Args) -> bool {
        [self, self.row_for(args)].iter().all(|row| edkv_store::fits_arity(row.arity, args.len()))
    }

    /// The name of the request's command, as rules spell it: `get`, or `client|list`.
    pub fn full_name(&self, args: Args) -> String {
        let is_asked = |word: &&str| args.get(1).is_some_and(|arg| arg.eq_ignore_ascii_case(word.as_bytes()));
        self.second_words().find(is_asked).map_or(self.name.into(), |word| format!("{}|{word}", self.name))
    }

    fn second_words(&self) -> impl Iterator<Item = &'static str> {
        let listed = SUBCOMMANDS.iter().filter(|(name, _)| *name == self.name && self.subcommands().is_empty());
        let of_rows = self.subcommands().iter().map(|row| &row.name[self.name.len() + 1..]);
        of_rows.chain(listed.flat_map(|(_, words)| words.split(' ')))
    }
}

impl<N: Node> Table<N> {
    /// The full names of the commands in `category`.
    pub fn in_category(&self, category: &str) -> Vec<String> {
        let mut names = Vec::new();
        for command in self.rows() {
            for word in [""].into_iter().chain(command.second_words()) {
                let args = [command.name.as_bytes(), word.as_bytes()];
                names.extend(command.facts(&args).categories.contains(&category).then(|| command.full_name(&args)));
            }
        }
        names
    }
}

impl<N: Node> Catalog for Table<N> {
    fn has_command(&self, name: &str) -> bool {
        self.named(name.as_bytes()).is_some()
    }

    fn has_subcommand(&self, command: &str, name: &str) -> Option<bool> {
        self.named(command.as_bytes())?.second_words().map(|word| word == name).max()
    }
}
