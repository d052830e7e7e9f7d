//! `COMMAND`, from which Redis clients learn which commands there are, and where their keys are.

use edkv_store::{TooMuchWork, Work, matches_glob};
use edkv_wire::resp::Writer;

use crate::{Args, Call, Command, Flags, Node, Result, bad_input, unknown_subcommand, wrong_arity_of_subcommand};

/// The most names that one `COMMAND INFO` may ask about.
const MAX_DESCRIBED: usize = 1024;

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![Command::new("command", -1, Flags::SLOW, command).family("connection")]
}

pub(crate) fn check_subcommand(args: Args) -> Result {
    match (args.get(1).map(|word| word.to_ascii_lowercase()).as_deref(), args.len()) {
        (Some(b"count"), 3..) | (Some(b"getkeys"), 2) => Err(wrong_arity_of_subcommand(args)),
        (None | Some(b"count" | b"docs" | b"getkeys" | b"info" | b"list"), _) => Ok(()),
        _ => Err(unknown_subcommand(args)),
    }
}

/// `COMMAND [COUNT | DOCS | GETKEYS request | INFO [name ...] | LIST [filter]]`
fn command<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    check_subcommand(args)?;
    let (out, table) = (call.out(), N::table());
    match (args.get(1).map(|word| word.to_ascii_lowercase()).as_deref(), args.get(2..).unwrap_or_default()) {
        (None | Some(b"info"), []) => {
            out.array(table.rows().len());
            table.rows().iter().for_each(|command| describe(command, out));
        }
        (Some(b"info"), names) if names.len() > MAX_DESCRIBED => return Err(TooMuchWork.into()),
        (Some(b"info"), names) => {
            out.array(names.len());
            for name in names {
                match table.named(name) {
                    Some(command) => describe(command, out),
                    None => out.nil(),
                }
            }
        }
        (Some(b"count"), []) => out.int(table.rows().len() as i64),
        (Some(b"list"), filter) => {
            let names = names_passing(table.rows(), filter)?;
            out.array(names.len());
            names.into_iter().for_each(|name| out.bulk(name));
        }
        (Some(b"docs"), _) => out.map(0),
        (Some(b"getkeys"), request @ [_, ..]) => {
            let command = table.named(request[0]).ok_or_else(|| bad_input("Invalid command specified"))?;
            if !edkv_store::fits_arity(command.arity, request.len()) {
                return Err(bad_input("Invalid number of arguments specified for command"));
            }
            let keys = command.keys.among(request);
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

/// `[FILTERBY MODULE name | ACLCAT category | PATTERN pattern]`
fn names_passing<N: Node>(rows: &[Command<N>], filter: Args) -> Result<Vec<&'static str>> {
    let (kind, wanted) = match filter {
        [] => (b"pattern".to_vec(), b"*".to_vec()),
        [by, kind, wanted] if by.eq_ignore_ascii_case(b"filterby") => {
            (kind.to_ascii_lowercase(), wanted.to_ascii_lowercase())
        }
        _ => return Err(bad_input("syntax error")),
    };
    let (mut names, mut work) = (Vec::new(), Work::default());
    for row in rows {
        let passes = match &*kind {
            b"pattern" => matches_glob(&wanted, row.name.as_bytes(), &mut work)?,
            b"aclcat" => row.categories().any(|category| category.as_bytes() == wanted),
            b"module" => false,
            _ => return Err(bad_input("syntax error")),
        };
        names.extend(passes.then_some(row.name));
    }
    Ok(names)
}

/// Writes a command's entry. No command is flagged `readonly`: clients would send it to followers, and only leaders
/// answer reads.
fn describe<N: Node>(command: &Command<N>, out: &mut Writer) {
    out.array(10);
    out.bulk(command.name);
    out.int(command.arity.into());
    let flags = [
        ("write", command.has(Flags::WRITE)),
        ("fast", !command.has(Flags::SLOW)),
        ("movablekeys", command.keys.are_movable()),
        ("blocking", command.blocks()),
        // redis-py cannot route `PUBLISH` without this.
        ("pubsub", command.name.ends_with("publish") || command.name.ends_with("subscribe")),
    ];
    let flags = flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag));
    out.set(flags.clone().count());
    flags.for_each(|flag| out.simple(flag));
    command.keys.positions().into_iter().for_each(|position| out.int(position.into()));
    out.set(command.categories().count());
    command.categories().for_each(|category| out.simple(&format!("@{category}")));
    // Tips, key specifications and subcommands are all empty.
    (0..3).for_each(|_| out.array(0));
}
