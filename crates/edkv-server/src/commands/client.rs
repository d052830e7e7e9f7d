//! `CLIENT`: naming this connection, and listing or closing any connection to this node.

use std::fmt::Write;
use std::sync::Arc;

use ed_raft::Time;
use edkv_session::{Args, Flags, Greeting, Result, bad_input, number, quoted};
use edkv_wire::ErrorReply;

use super::{Call, Caller, Command, counting};
use crate::clock;
use crate::observe::clients::{Activity, Client, Labels, Usage, label};

/// Going through more connections than this needs a permit (`client/pacing.rs`).
const MOST_LIGHT_CLIENTS: usize = 100;

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        // edkv never needs a client's capabilities, and no read notes itself.
        Command::new("client capa", -3, Flags::NONE, |call, _| call.ok()),
        Command::new("client no-touch", 3, Flags::NONE, accept_switch),
        Command::new("client getname", 2, Flags::NONE, name),
        Command::new("client id", 2, Flags::NONE, id),
        Command::new("client info", 2, Flags::NONE, info),
        Command::new("client kill", -3, Flags::ADMIN, kill_clients),
        Command::new("client list", -2, Flags::NONE, list_clients),
        Command::new("client setinfo", 4, Flags::NONE, set_info),
        Command::new("client setname", 3, Flags::NONE, rename),
    ];
    let subcommands = subcommands.into_iter().chain(edkv_session::tracking_rows()).chain([edkv_session::reply_row()]);
    vec![Command::with_subcommands("client", Flags::NONE, subcommands).family("connection")]
}

/// `CLIENT NO-TOUCH ON | OFF`
fn accept_switch(call: &mut Call, args: Args) -> Result {
    let is_switch = args[2].eq_ignore_ascii_case(b"on") || args[2].eq_ignore_ascii_case(b"off");
    if is_switch { call.ok() } else { Err(bad_input("syntax error")) }
}

/// `CLIENT ID`
fn id(call: &mut Call, _: Args) -> Result {
    call.note_greeting(Greeting::ClientId);
    let id = call.caller.client.id as i64;
    call.out().int(id);
    Ok(())
}

/// `CLIENT INFO`
fn info(call: &mut Call, _: Args) -> Result {
    describe_clients(call, vec![call.caller.client.clone()])
}

/// `CLIENT SETINFO field value`
fn set_info(call: &mut Call, args: Args) -> Result {
    match args[2].to_ascii_lowercase().as_slice() {
        b"lib-name" => {
            call.note_greeting(Greeting::Name(args[3]));
            call.caller.client.labels.lock().library = label(args[3]);
        }
        b"lib-ver" => call.caller.client.labels.lock().library_version = label(args[3]),
        _ => return Err(bad_input(format!("Unrecognized option '{}'", quoted(args[2])))),
    }
    call.ok()
}

/// `CLIENT SETNAME name`
fn rename(call: &mut Call, args: Args) -> Result {
    call.note_greeting(Greeting::ConnectionName(args[2]));
    set_name(call.caller, args[2]);
    call.ok()
}

/// `CLIENT GETNAME`
fn name(call: &mut Call, _: Args) -> Result {
    let name = call.caller.name.clone();
    if name.is_empty() {
        call.out().nil()
    } else {
        call.out().bulk(name)
    }
    Ok(())
}

pub(super) fn set_name(caller: &mut Caller, name: &[u8]) {
    caller.name = name.to_vec();
    caller.client.labels.lock().name = label(name);
}

/// `CLIENT LIST [TYPE type | ID id ...]`
fn list_clients(call: &mut Call, args: Args) -> Result {
    let mut clients = all_clients(call)?;
    match &args[2..] {
        [word, ids @ ..] if word.eq_ignore_ascii_case(b"id") && !ids.is_empty() => {
            let mut ids = ids.iter().map(|id| number(id)).collect::<Result<Vec<_>, _>>()?;
            ids.sort_unstable();
            clients.retain(|client| ids.binary_search(&client.id).is_ok());
        }
        [word, kind] if word.eq_ignore_ascii_case(b"type") => clients.retain(|client| is_of_type(client, kind)),
        [] => {}
        _ => return Err(bad_input("syntax error")),
    }
    describe_clients(call, clients)
}

/// `CLIENT KILL address`, or `CLIENT KILL [ID id] [ADDR address] [LADDR address] [USER user] [TYPE type] [SKIPME
/// yes|no]`. The reply waits until no forwarded write can land any more: of those connections, or of any that has
/// closed, since the filters may mean that one.
fn kill_clients(call: &mut Call, args: Args) -> Result {
    let (filters, is_old_form) = match args[2..] {
        [address] => (vec![[&b"addr"[..], address], [b"skipme", b"no"]], true),
        _ if args.len().is_multiple_of(2) && args.len() <= 14 => (args[2..].as_chunks().0.to_vec(), false),
        _ => return Err(bad_input("syntax error")),
    };
    let (mut clients, mut skips_me) = (all_clients(call)?, true);
    for [field, value] in filters {
        match field.to_ascii_lowercase().as_slice() {
            b"id" => number(value).map(|id| clients.retain(|client| client.id == id))?,
            b"addr" => clients.retain(|client| client.address.to_string().as_bytes() == value),
            b"laddr" => clients.retain(|client| client.local_address.to_string().as_bytes() == value),
            b"user" => clients.retain(|client| client.permissions.grant().name().as_bytes() == value),
            b"type" => clients.retain(|client| is_of_type(client, value)),
            b"skipme" => skips_me = !value.eq_ignore_ascii_case(b"no"),
            _ => return Err(bad_input("syntax error")),
        }
    }
    clients.retain(|client| !skips_me || client.id != call.caller.client.id);
    let (me, may_wait, main_thread) = (call.caller.client.id, !call.is_in_exec(), &call.node.main_thread);
    let closed_until = *call.node.metrics.clients.closed_forwarded_until.lock();
    let killed = call.await_host(|verdict, waker| {
        let kill = |client: &Arc<Client>| {
            client.kill();
            *client.forwarded_until.lock()
        };
        let until = clients.iter().filter(|client| client.id != me).map(kill).fold(closed_until, Ord::max);
        let (wait, count) = (until - clock::boot_time(), clients.len() as i64);
        if wait.is_zero() {
            _ = verdict.set(Ok(count));
        } else if may_wait {
            main_thread.spawn(async move {
                tokio::time::sleep(wait).await;
                _ = verdict.set(Ok(count));
                drop(waker);
            });
        } else {
            let words = "the other connections were closed, but a forwarded write may still land; \
                         send CLIENT KILL outside MULTI to wait for that";
            _ = verdict.set(Err(ErrorReply::Unknown(words.into())));
        }
    })?;
    // This connection still has to send its reply.
    if clients.iter().any(|client| client.id == me) {
        call.close_after_reply();
    }
    call.caller.describe_for_audit(format_args!("{killed} connections"));
    match (is_old_form, killed) {
        (true, 0) => return Err(bad_input("No such client")),
        (true, _) => call.out().ok(),
        (false, killed) => call.out().int(killed),
    }
    Ok(())
}

fn all_clients(call: &mut Call) -> Result<Vec<Arc<Client>>> {
    let clients = &call.node.metrics.clients;
    call.require_permit(clients.count() > MOST_LIGHT_CLIENTS)?;
    Ok(clients.all())
}

fn describe_clients(call: &mut Call, clients: Vec<Arc<Client>>) -> Result {
    counting::publish(call);
    // The text grows in a `Writer`, so that its memory is charged to this connection.
    let (now, mut text, mut line) = (call.now.time, call.out().sibling(), String::new());
    for client in clients {
        line.clear();
        describe(&client, now, &mut line);
        text.raw(line.as_bytes());
    }
    call.write_long_reply(|out| match text.overflow() {
        Some(overflow) => out.error(overflow),
        None => out.verbatim(&String::from_utf8_lossy(text.as_bytes())),
    })
}

/// Of Redis's types of client, edkv has only these two.
fn is_of_type(client: &Client, kind: &[u8]) -> bool {
    kind.eq_ignore_ascii_case(if client.labels.lock().subscriptions == [0; 3] { b"normal" } else { b"pubsub" })
}

/// Writes one line of `CLIENT LIST`.
pub(super) fn describe(client: &Client, now: Time, line: &mut String) {
    let (Client { id, address, local_address, .. }, labels) = (client, client.labels.lock());
    let Activity { at, command, is_blocked, is_in_multi } = *client.activity.lock();
    let Labels { name, library, library_version, .. } = &*labels;
    let (age, idle) = ((now - client.connected_at).as_secs(), (now - at).as_secs());
    let subscriptions @ [sub, psub, ssub] = labels.subscriptions;
    let flags = [
        ('O', labels.is_monitor),
        ('P', subscriptions != [0; 3]),
        ('x', is_in_multi),
        ('b', is_blocked),
        ('t', labels.is_tracking),
    ];
    let flags: String = flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag)).collect();
    let flags = if flags.is_empty() { "N" } else { &flags };
    let (user, resp) = (client.permissions.grant().name().to_owned(), if labels.is_resp3 { 3 } else { 2 });
    write!(
        line,
        "id={id} addr={address} laddr={local_address} name={name} age={age} idle={idle} flags={flags} db=0 \
         sub={sub} psub={psub} ssub={ssub} \
         cmd={command} user={user} resp={resp} lib-name={library} lib-ver={library_version}"
    )
    .expect("a string takes any text");
    describe_usage(&client.usage, line);
}

fn describe_usage(usage: &Usage, line: &mut String) {
    let fields = [
        ("qbuf", usage.unread.get()),
        ("qbuf-free", usage.input_memory.get().saturating_sub(usage.unread.get())),
        ("multi-mem", usage.multi_memory.get()),
        ("rbs", usage.reply_memory.get()),
        // Valkey has a fixed buffer and then a list. edkv has one buffer, which grows.
        ("obl", usage.unsent.get()),
        ("oll", 0),
        ("omem", usage.unsent.get()),
        ("tot-mem", usage.memory.get()),
        ("tot-net-in", usage.input_bytes.get()),
        ("tot-net-out", usage.output_bytes.get()),
        ("tot-cmds", usage.commands.get()),
    ];
    fields.iter().try_for_each(|(name, value)| write!(line, " {name}={value}")).expect("a string takes any text");
    line.push('\n');
}
