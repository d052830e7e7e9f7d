//! Every command that a node knows, and `COMMAND`, by which stock clients learn where a command's keys are.

use std::sync::LazyLock;

use edkv_store::{Spec, fits_arity, lookup};
use edkv_wire::resp::Writer;

use super::{Args, Session, Stop, bad_input};

/// The most names that `COMMAND INFO` takes: several times as many as there are commands.
const MAX_DESCRIBED: usize = 1024;

pub(super) type Run = for<'a> fn(&mut Session<'a>, Args) -> Result<(), Stop>;

#[derive(Clone, Copy)]
pub(super) struct Command {
    /// In lower case.
    pub(super) name: &'static str,
    /// The number of arguments, the name included, or minus the least number.
    arity: i32,
    pub(super) action: Action,
}

#[derive(Clone, Copy)]
pub(super) enum Action {
    /// One of the store's commands.
    Data(&'static Spec),
    /// The same, with a receipt.
    Receipted(&'static Spec),
    Mark,
    /// Is about the whole shard of its key, and so cannot be part of a `MULTI`.
    Routed(Run),
    /// Has no key, and reads every shard that this node leads.
    AllShards(Run),
    /// Runs at once, even inside `MULTI`.
    Steer(Run),
    /// Has no key, and is about this node or this session.
    Local(Run),
    /// Has no key, and needs the password for administration. Each use is entered in the audit log.
    Admin(Run),
}

/// The most used come first, because [`find`] searches in order.
static TABLE: LazyLock<Vec<Command>> = LazyLock::new(|| {
    use Action::{Admin, AllShards, Local, Mark, Routed, Steer};
    let receipted = |plain: &[u8]| Action::Receipted(lookup(plain).expect("the store has it"));
    let own: [(&str, i32, Action); _] = [
        ("ed.set", -3, receipted(b"set")),
        ("ed.get", -2, receipted(b"get")),
        ("ed.sync", -2, Routed(|session, args| session.sync(args))),
        ("ed.del", -2, receipted(b"del")),
        ("ed.fate", -3, Routed(|session, args| session.fate(args))),
        ("ed.mark", 2, Mark),
        ("ed.scan", -3, Routed(|session, args| session.scan_shard(args))),
        ("ed.hold", 2, Local(|session, args| session.set_block_limit(args))),
        ("ed.resume", 2, Local(|session, args| session.resume(args))),
        ("ed.init", 3, Admin(|session, args| session.init(args))),
        ("ed.nodes", 1, Local(|session, args| session.list_nodes(args))),
        ("ed.place", 2, Admin(|session, args| session.place(args))),
        ("ed.placement", 1, Local(|session, args| session.show_placement(args))),
        ("ed.shards", -1, Local(|session, args| session.list_shards(args))),
        ("ed.status", 1, Local(|session, args| session.status(args))),
        ("ed.backup", -2, Admin(|session, args| session.backup(args))),
        ("ed.recover", 3, Admin(|session, args| session.recover(args))),
        ("multi", 1, Steer(|session, args| session.multi(args))),
        ("exec", 1, Steer(|session, args| session.exec(args))),
        ("discard", 1, Steer(|session, args| session.discard(args))),
        ("watch", -2, Steer(|session, args| session.watch(args))),
        ("quit", -1, Steer(|session, args| session.quit(args))),
        ("unwatch", 1, Local(|session, args| session.unwatch(args))),
        ("scan", -2, AllShards(|session, args| session.scan(args))),
        ("keys", 2, AllShards(|session, args| session.keys(args))),
        ("dbsize", 1, AllShards(|session, args| session.count_keys(args))),
        ("flushall", -1, Admin(|session, args| session.flush_all(args))),
        ("flushdb", -1, Admin(|session, args| session.flush_all(args))),
        ("asking", 1, Local(|session, args| session.accept(args))),
        ("auth", -2, Local(|session, args| session.auth(args))),
        ("client", -2, Local(|session, args| session.client(args))),
        ("cluster", -2, Local(|session, args| session.cluster(args))),
        ("command", -1, Local(|session, args| session.command(args))),
        ("config", -2, Local(|session, args| session.config(args))),
        ("echo", 2, Local(|session, args| session.ping(args))),
        ("function", -2, Local(|session, args| session.function(args))),
        ("hello", -1, Local(|session, args| session.hello(args))),
        ("info", -1, Local(|session, args| session.info(args))),
        ("ping", -1, Local(|session, args| session.ping(args))),
        ("readonly", 1, Local(|session, args| session.accept(args))),
        ("readwrite", 1, Local(|session, args| session.accept(args))),
        ("select", 2, Local(|session, args| session.select(args))),
        ("time", 1, Local(|session, args| session.time(args))),
        ("wait", -1, Local(|session, args| session.refuse_wait(args))),
        ("waitaof", -1, Local(|session, args| session.refuse_wait(args))),
    ];
    let mut table = own.map(|(name, arity, action)| Command { name, arity, action }).to_vec();
    let data = |spec: &'static Spec| Command { name: spec.name, arity: spec.arity, action: Action::Data(spec) };
    table.splice(3..3, edkv_store::COMMANDS.iter().map(data));
    table
});

fn named(name: &[u8]) -> Option<Command> {
    TABLE.iter().find(|command| command.name.as_bytes().eq_ignore_ascii_case(name)).copied()
}

/// The command that a request asks for, if it has a possible number of arguments.
pub(super) fn find(args: Args) -> Result<Command, Stop> {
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

/// A client's word, made fit to repeat in an error.
pub(super) fn quoted(word: &[u8]) -> String {
    word[..word.len().min(64)].escape_ascii().to_string()
}

impl Command {
    pub(super) fn steers_transaction(&self) -> bool {
        matches!(self.action, Action::Steer(_))
    }

    /// The positions of its first and last keys, and the step between keys.
    fn key_positions(&self) -> [i32; 3] {
        match self.action {
            Action::Data(spec) => [spec.first_key, spec.last_key, spec.key_step],
            Action::Receipted(_) | Action::Mark | Action::Routed(_) => [1, 1, 1],
            Action::Steer(_) if self.name == "watch" => [1, -1, 1],
            Action::Steer(_) | Action::AllShards(_) | Action::Local(_) | Action::Admin(_) => [0, 0, 0],
        }
    }

    /// Only the leader can answer a read, so nothing is flagged `readonly`: clients would send that to a follower.
    fn describe(&self, out: &mut Writer) {
        let writes = matches!(self.action, Action::Data(spec) | Action::Receipted(spec) if spec.writes);
        out.array(10);
        out.bulk(self.name);
        out.int(self.arity.into());
        out.set(1);
        out.simple(if writes { "write" } else { "fast" });
        self.key_positions().into_iter().for_each(|position| out.int(position.into()));
        // Its categories, tips, key specifications and subcommands.
        (0..4).for_each(|_| out.array(0));
    }
}

impl Session<'_> {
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
                let [first, last, step] = find(request)?.key_positions();
                if first == 0 {
                    return Err(bad_input("The command has no key arguments"));
                }
                let end = if last < 0 { request.len() } else { last as usize + 1 };
                let keys = request[first as usize..end].iter().step_by(step as usize);
                out.array(keys.len());
                keys.for_each(|key| out.bulk(key));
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
