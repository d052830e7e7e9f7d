//! The table of every command, and `COMMAND`, from which Redis clients learn where a command's keys are.

use std::sync::LazyLock;

use edkv_store::{Spec, fits_arity, lookup};
use edkv_wire::resp::Writer;

use super::feed::streams_in;
use super::{Args, Session, Stop, bad_input};

/// The most names that one `COMMAND INFO` may ask about.
const MAX_DESCRIBED: usize = 1024;

/// One row of the table.
pub(super) struct Command {
    /// In lower case.
    pub(super) name: &'static str,
    /// As in Redis: the number of arguments, the name included, or minus the least number.
    arity: i32,
    flags: Flags,
    pub(super) keys: Keys,
    pub(super) handler: Handler,
}

type Flags = u8;
const NONE: Flags = 0;
/// Changes keys.
const WRITE: Flags = 1;
/// Needs the data password.
pub(super) const DATA: Flags = 1 << 1;
/// Needs the admin password. Each use is written to the audit log. A handler calls [`Session::run_admin`] itself if only
/// a subcommand needs the password.
pub(super) const ADMIN: Flags = 1 << 2;
/// Refused inside `MULTI`.
pub(super) const NO_MULTI: Flags = 1 << 3;
/// Runs at once inside `MULTI`, and is not queued.
pub(super) const IMMEDIATE: Flags = 1 << 4;

/// As in Redis: the position of the first key, that of the last key or -1, and the step between keys.
type Keys = [i32; 3];
pub(super) const NO_KEYS: Keys = [0, 0, 0];
/// The keys follow `STREAMS`, so they have no fixed position.
const STREAM_KEYS: Keys = [-1, 0, 0];
const FIRST_KEY: Keys = [1, 1, 1];
const ALL_KEYS: Keys = [1, -1, 1];

/// Writes the reply to [`Session::out`], or returns why it has not. The number of arguments has been checked.
pub(super) type Method = fn(&mut Session, Args) -> Result<(), Stop>;

/// How a command runs. Inside `MULTI`, all but a `Method` run together under the shard lock.
#[derive(Clone, Copy)]
pub(super) enum Handler {
    Method(Method),
    /// A data command of `edkv-store`.
    Store(&'static Spec),
    /// A data command whose reply is paired with a receipt.
    WithReceipt(&'static Spec),
    /// `ED.MARK`, whose reply is only a receipt.
    Mark,
}

/// Every command. The most used come first, because [`find`] searches in order.
static TABLE: LazyLock<Vec<Command>> = LazyLock::new(|| {
    let hottest = [
        with_receipt("ed.set", -3, "set"),
        with_receipt("ed.get", -2, "get"),
        row("ed.sync", -2, DATA | NO_MULTI, FIRST_KEY, Session::sync),
    ];
    let data_commands = edkv_store::COMMANDS.iter().map(from_store);
    let rest = [
        with_receipt("ed.del", -2, "del"),
        row("ed.fate", -3, DATA | NO_MULTI, FIRST_KEY, Session::fate),
        Command { name: "ed.mark", arity: 2, flags: DATA, keys: FIRST_KEY, handler: Handler::Mark },
        row("ed.scan", -3, DATA | NO_MULTI, FIRST_KEY, Session::scan_shard),
        #[cfg(not(previous_version))]
        row("ed.feed", 2, DATA | NO_MULTI, FIRST_KEY, Session::locate_feed),
        #[cfg(not(previous_version))]
        row("xread", -4, DATA | NO_MULTI, STREAM_KEYS, Session::read_feed),
        row("ed.hold", 2, NONE, NO_KEYS, Session::set_block_limit),
        row("ed.resume", -1, NONE, NO_KEYS, Session::resume),
        row("ed.ticket", 1, NO_MULTI, NO_KEYS, Session::issue_ticket),
        row("ed.revoke", 2, NO_MULTI, NO_KEYS, Session::revoke_ticket),
        row("ed.id", 1, NONE, NO_KEYS, Session::cluster_id),
        row("ed.init", 3, ADMIN | NO_MULTI, NO_KEYS, Session::init),
        row("ed.nodes", 1, NONE, NO_KEYS, Session::list_nodes),
        row("ed.place", 2, ADMIN | NO_MULTI, NO_KEYS, Session::place),
        row("ed.placement", 1, NONE, NO_KEYS, Session::show_placement),
        row("ed.shards", -1, NONE, NO_KEYS, Session::list_shards),
        row("ed.status", 1, NONE, NO_KEYS, Session::status),
        row("ed.backup", -2, ADMIN | NO_MULTI, NO_KEYS, Session::backup),
        row("ed.recover", 3, ADMIN | NO_MULTI, NO_KEYS, Session::recover),
        row("multi", 1, IMMEDIATE, NO_KEYS, Session::multi),
        row("exec", 1, IMMEDIATE, NO_KEYS, Session::exec),
        row("discard", 1, IMMEDIATE, NO_KEYS, Session::discard),
        row("watch", -2, IMMEDIATE, ALL_KEYS, Session::watch),
        row("quit", -1, IMMEDIATE, NO_KEYS, Session::quit),
        row("unwatch", 1, NONE, NO_KEYS, Session::unwatch),
        row("scan", -2, DATA | NO_MULTI, NO_KEYS, Session::scan),
        row("keys", 2, DATA | NO_MULTI, NO_KEYS, Session::keys),
        row("dbsize", 1, DATA | NO_MULTI, NO_KEYS, Session::count_keys),
        row("flushall", -1, ADMIN | NO_MULTI, NO_KEYS, Session::flush_all),
        row("flushdb", -1, ADMIN | NO_MULTI, NO_KEYS, Session::flush_all),
        row("asking", 1, NONE, NO_KEYS, Session::reply_ok),
        row("auth", -2, NONE, NO_KEYS, Session::auth),
        row("client", -2, NONE, NO_KEYS, Session::client),
        row("cluster", -2, NONE, NO_KEYS, Session::cluster),
        row("command", -1, NONE, NO_KEYS, Session::command),
        row("config", -2, NONE, NO_KEYS, Session::config),
        row("echo", 2, NONE, NO_KEYS, Session::ping),
        row("function", -2, NONE, NO_KEYS, Session::function),
        row("hello", -1, NONE, NO_KEYS, Session::hello),
        row("info", -1, NONE, NO_KEYS, Session::info),
        row("latency", -2, NONE, NO_KEYS, Session::latency),
        row("ping", -1, NONE, NO_KEYS, Session::ping),
        row("readonly", 1, NONE, NO_KEYS, Session::reply_ok),
        row("readwrite", 1, NONE, NO_KEYS, Session::reply_ok),
        row("select", 2, NONE, NO_KEYS, Session::select),
        row("slowlog", -2, NONE, NO_KEYS, Session::slowlog),
        row("time", 1, NONE, NO_KEYS, Session::time),
        row("wait", -1, NONE, NO_KEYS, Session::refuse_wait),
        row("waitaof", -1, NONE, NO_KEYS, Session::refuse_wait),
    ];
    hottest.into_iter().chain(data_commands).chain(rest).collect()
});

fn row(name: &'static str, arity: i32, flags: Flags, keys: Keys, method: Method) -> Command {
    Command { name, arity, flags, keys, handler: Handler::Method(method) }
}

fn from_store(spec: &'static Spec) -> Command {
    let (flags, keys) = (if spec.writes { DATA | WRITE } else { DATA }, [spec.first_key, spec.last_key, spec.key_step]);
    let handler = if spec.has_receipt() { Handler::WithReceipt(spec) } else { Handler::Store(spec) };
    Command { name: spec.name, arity: spec.arity, flags, keys, handler }
}

/// The store's command `plain`, on one key and with a receipt.
fn with_receipt(name: &'static str, arity: i32, plain: &str) -> Command {
    let spec = lookup(plain.as_bytes()).expect("the store has that command");
    Command { name, arity, keys: FIRST_KEY, handler: Handler::WithReceipt(spec), ..from_store(spec) }
}

pub(super) fn named(name: &[u8]) -> Option<&'static Command> {
    TABLE.iter().find(|command| command.name.as_bytes().eq_ignore_ascii_case(name))
}

/// Looks up a request's command, and checks its arity.
pub(super) fn find(args: Args) -> Result<&'static Command, Stop> {
    let Some(command) = named(args[0]) else {
        return Err(bad_input(format!(
            "unknown command '{}'; docs/guide/commands.md lists edkv's commands",
            quoted(args[0])
        )));
    };
    if !fits_arity(command.arity, args.len()) {
        return Err(bad_input(format!("wrong number of arguments for '{}' command", command.name)));
    }
    Ok(command)
}

/// A client's argument, shortened and escaped for an error message.
pub(super) fn quoted(word: &[u8]) -> String {
    word[..word.len().min(64)].escape_ascii().to_string()
}

impl Command {
    pub(super) fn has(&self, flag: Flags) -> bool {
        self.flags & flag != 0
    }

    /// The keys among a request's arguments.
    fn keys_in<'a>(&self, args: Args<'a>) -> Vec<&'a [u8]> {
        match (self.handler, self.keys) {
            (Handler::Store(spec), _) => spec.keys(args).collect(),
            (_, NO_KEYS) => Vec::new(),
            (_, STREAM_KEYS) => streams_in(args).to_vec(),
            (_, [first, last, step]) => {
                let end = if last < 0 { args.len() } else { last as usize + 1 };
                args[first as usize..end].iter().copied().step_by(step as usize).collect()
            }
        }
    }

    /// Writes the command's entry in the reply to `COMMAND`. No command is flagged `readonly`: clients would send it to
    /// followers, and only leaders answer reads.
    fn describe(&self, out: &mut Writer) {
        out.array(10);
        out.bulk(self.name);
        out.int(self.arity.into());
        let is_movable =
            self.keys == STREAM_KEYS || matches!(self.handler, Handler::Store(spec) if spec.has_movable_keys());
        out.set(1 + usize::from(is_movable));
        out.simple(if self.has(WRITE) { "write" } else { "fast" });
        if is_movable {
            out.simple("movablekeys");
        }
        (if self.keys == STREAM_KEYS { NO_KEYS } else { self.keys })
            .into_iter()
            .for_each(|position| out.int(position.into()));
        // ACL categories, tips, key specifications and subcommands are all empty.
        (0..4).for_each(|_| out.array(0));
    }
}

impl Session {
    /// `COMMAND [COUNT | DOCS | GETKEYS request | INFO [name ...] | LIST]`
    fn command(&mut self, args: Args) -> Result<(), Stop> {
        let out = self.out();
        match (args.get(1).map(|word| word.to_ascii_lowercase()).as_deref(), args.get(2..).unwrap_or_default()) {
            (None | Some(b"info"), []) => {
                out.array(TABLE.len());
                TABLE.iter().for_each(|command| command.describe(out));
            }
            (Some(b"info"), names) if names.len() > MAX_DESCRIBED => return Err(edkv_store::TooMuchWork.into()),
            (Some(b"info"), names) => {
                out.array(names.len());
                for name in names {
                    match named(name) {
                        Some(command) => command.describe(out),
                        None => out.nil(),
                    }
                }
            }
            (Some(b"count"), []) => out.int(TABLE.len() as i64),
            (Some(b"list"), []) => {
                out.array(TABLE.len());
                TABLE.iter().for_each(|command| out.bulk(command.name));
            }
            (Some(b"docs"), _) => out.map(0),
            (Some(b"getkeys"), request @ [_, ..]) => {
                let keys = find(request)?.keys_in(request);
                if keys.is_empty() {
                    return Err(bad_input("The command has no key arguments"));
                }
                out.array(keys.len());
                keys.into_iter().for_each(|key| out.bulk(key));
            }
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
    }
}

pub(super) fn unknown_subcommand(args: Args) -> Stop {
    let (command, subcommand) = (quoted(args[0]).to_uppercase(), quoted(args[1]));
    bad_input(format!("unknown subcommand '{subcommand}' of {command}, or wrong number of arguments for it"))
}
