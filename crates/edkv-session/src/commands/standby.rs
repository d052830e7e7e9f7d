//! `ED.ROLE` and `ED.LINK`, by which `edkv import` becomes the writer of a [standby](edkv_core::standby), and
//! `ED.NOTE` and `ED.CUTOVER`, by which it talks to `edkv promote`.

use edkv_core::replica::{Interpreter, Program};
use edkv_core::standby::Writer;
use edkv_store::Note;
use edkv_wire::slot;
use edkv_wire::standby::Role;

use crate::dispatch::{Dialect, Keys, route};
use crate::{Args, Call, Command, Flags, Node, Result, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::new("ed.role", 2, Flags::DATA | Flags::NO_MULTI, role).keys(Keys::First),
        Command::new("ed.link", 2, Flags::DATA | Flags::NO_MULTI, link).family("connection"),
        Command::new("ed.note", -2, Flags::DATA | Flags::WRITE | Flags::NO_MULTI, note).keys(Keys::First),
        Command::new("ed.cutover", -2, Flags::ADMIN | Flags::NO_MULTI, cutover).keys(Keys::First),
    ]
}

/// `ED.ROLE key`: the role that the key's shard has committed, the id of its reign or link, and the cluster version. The id is
/// nil if the shard has always been a primary.
fn role<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (order, version) = route::read(call, slot(args[1]), |shard, now| {
        shard.serving(now).map(|_| (shard.store().role(), shard.cluster_version()))
    })?;
    let out = call.out();
    out.array(3);
    out.bulk(Role::under(order).name());
    match order {
        Some(order) => out.bulk(order.id.to_string()),
        None => out.nil(),
    }
    out.int(version.0.into());
    Ok(())
}

/// `ED.LINK id`: only a standby with this link takes the connection's later writes, syncs and fates.
fn link<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let writer = writer_of(args[1])?;
    // Any other connection's command may be forwarded, and would then arrive without the link.
    if call.routing.dialect != Dialect::Edkv {
        return Err(bad_input("send ED.HOLD 0 before ED.LINK"));
    }
    call.write_as(writer);
    call.ok()
}

fn writer_of(link: &[u8]) -> Result<Writer> {
    let id = str::from_utf8(link).ok().and_then(|text| text.parse().ok());
    id.map(Writer::of_link).ok_or_else(|| bad_input("a link's id is 16 hexadecimal digits, which ED.ROLE gives"))
}

/// `ED.NOTE ""`: both [notes](Note), or nil while either is not durable.
/// `ED.NOTE "" link old new`: replaces the imports' note, if that is `old`.
fn note<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match *args {
        [_, b"", link, old, new] => set_note(call, link, Note::Imports, Some(old), new),
        [_, b""] => show_notes(call),
        _ => Err(bad_input("use ED.NOTE \"\" [link old new]")),
    }
}

fn show_notes<N: Node>(call: &mut Call<N>) -> Result {
    let notes = route::read(call, 0, |shard, now| {
        let text = |note| shard.store().durable_note(note).map(Vec::from);
        shard.serving(now).map(|_| text(Note::Imports).zip(text(Note::Cutover)))
    })?;
    let out = call.out();
    match notes {
        Some((imports, cutover)) => {
            out.array(2);
            out.bulk(imports);
            out.bulk(cutover);
        }
        None => out.nil(),
    }
    Ok(())
}

/// `ED.CUTOVER "" [link request]`: the same for an admin, who alone sets the request, since the import may then stop its source.
fn cutover<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match *args {
        [_, b"", link, request] => set_note(call, link, Note::Cutover, None, request),
        [_, b""] => show_notes(call),
        _ => Err(bad_input("use ED.CUTOVER \"\" [link request]")),
    }
}

/// Only a standby with this `link` takes the change.
fn set_note<N: Node>(call: &mut Call<N>, link: &[u8], note: Note, expected: Option<&[u8]>, text: &[u8]) -> Result {
    if text.len() > Note::MOST_BYTES {
        return Err(bad_input(format!("a note has at most {} bytes", Note::MOST_BYTES)));
    }
    let run: &mut Interpreter = &mut |_, keys, out| {
        keys.set_note(note, expected, text);
        out.ok();
        Ok(())
    };
    let (start, own) = (call.out().len(), std::mem::replace(&mut call.routing.link, writer_of(link)?));
    let outcome = route::serve(call, 0, true, Program::Script(run, &[b"ed.note"]));
    call.routing.link = own;
    super::data::finish(call, 0, start, outcome?)
}
