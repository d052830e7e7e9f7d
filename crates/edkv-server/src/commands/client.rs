//! `CLIENT`: naming this connection, and listing or closing any connection to this node.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::Time;

use super::table::unknown_subcommand;
use super::{Args, Session, Stop, bad_input, number};
use crate::observe::clients::{Activity, Client, Labels, label};

/// Going through more connections than this needs a permit (`client/pacing.rs`).
const MOST_LIGHT_CLIENTS: usize = 100;

impl Session {
    /// `CLIENT ID | INFO | LIST | KILL | SETINFO | SETNAME | GETNAME`
    pub(super) fn client(&mut self, args: Args) -> Result<(), Stop> {
        match (args[1].to_ascii_lowercase().as_slice(), &args[2..]) {
            (b"id", []) => self.replies.tail().int(self.client.id as i64),
            (b"info", []) => return self.describe_clients(vec![self.client.clone()]),
            (b"list", filter) => return self.list_clients(filter),
            (b"kill", [_, ..]) => return self.run_admin("client kill", Self::kill_clients, args),
            (b"setinfo", [field, value]) => {
                match field.to_ascii_lowercase().as_slice() {
                    b"lib-name" => self.client.labels.lock().library = label(value),
                    b"lib-ver" => self.client.labels.lock().library_version = label(value),
                    _ => {}
                }
                self.out().ok();
            }
            (b"setname", [name]) => {
                self.set_name(name);
                self.out().ok();
            }
            (b"getname", []) if self.name.is_empty() => self.out().nil(),
            (b"getname", []) => self.replies.tail().bulk(&self.name),
            _ => return Err(unknown_subcommand(args)),
        }
        Ok(())
    }

    pub(super) fn set_name(&mut self, name: &[u8]) {
        self.name = name.to_vec();
        self.client.labels.lock().name = label(name);
    }

    /// `CLIENT LIST [TYPE type | ID id ...]`
    fn list_clients(&mut self, filter: Args) -> Result<(), Stop> {
        let mut clients = self.all_clients()?;
        match filter {
            [word, ids @ ..] if word.eq_ignore_ascii_case(b"id") && !ids.is_empty() => {
                let mut ids = ids.iter().map(|id| number(id)).collect::<Result<Vec<_>, _>>()?;
                ids.sort_unstable();
                clients.retain(|client| ids.binary_search(&client.id).is_ok());
            }
            [word, kind] if word.eq_ignore_ascii_case(b"type") => clients.retain(|_| is_normal(kind)),
            [] => {}
            _ => return Err(bad_input("syntax error")),
        }
        self.describe_clients(clients)
    }

    /// `CLIENT KILL address`, or `CLIENT KILL [ID id] [ADDR address] [LADDR address] [USER user] [TYPE type] [SKIPME
    /// yes|no]`
    fn kill_clients(&mut self, args: Args) -> Result<(), Stop> {
        let (filters, is_old_form) = match args[2..] {
            [address] => (vec![[&b"addr"[..], address], [b"skipme", b"no"]], true),
            _ if args.len().is_multiple_of(2) && args.len() <= 14 => (args[2..].as_chunks().0.to_vec(), false),
            _ => return Err(bad_input("syntax error")),
        };
        let (mut clients, mut skips_me) = (self.all_clients()?, true);
        for [field, value] in filters {
            match field.to_ascii_lowercase().as_slice() {
                b"id" => number(value).map(|id| clients.retain(|client| client.id == id))?,
                b"addr" => clients.retain(|client| client.address.to_string().as_bytes() == value),
                b"laddr" => clients.retain(|client| client.local_address.to_string().as_bytes() == value),
                b"user" => clients.retain(|client| user(&client.labels.lock()).as_bytes() == value),
                b"type" => clients.retain(|_| is_normal(value)),
                b"skipme" => skips_me = !value.eq_ignore_ascii_case(b"no"),
                _ => return Err(bad_input("syntax error")),
            }
        }
        clients.retain(|client| !skips_me || client.id != self.client.id);
        for client in &clients {
            // This connection still has to send its reply.
            if client.id == self.client.id { self.is_closing = true } else { client.kill() }
        }
        self.audit(format_args!("{} connections", clients.len()));
        match (is_old_form, clients.len()) {
            (true, 0) => return Err(bad_input("No such client")),
            (true, _) => self.out().ok(),
            (false, killed) => self.out().int(killed as i64),
        }
        Ok(())
    }

    fn all_clients(&mut self) -> Result<Vec<Arc<Client>>, Stop> {
        let clients = &self.context.metrics.clients;
        self.require_permit_for_listing(clients.count() > MOST_LIGHT_CLIENTS)?;
        Ok(clients.all())
    }

    fn describe_clients(&mut self, clients: Vec<Arc<Client>>) -> Result<(), Stop> {
        self.publish_counts(0, Duration::ZERO);
        // The text grows in a `Writer`, so that its memory is charged to this connection.
        let (now, mut text, mut line) = (self.now.time, self.out().sibling(), String::new());
        for client in clients {
            line.clear();
            describe(&client, now, &mut line);
            text.raw(line.as_bytes());
        }
        self.write_long_reply(|out| match text.overflow() {
            Some(overflow) => out.error(overflow),
            None => out.verbatim(&String::from_utf8_lossy(text.as_bytes())),
        })
    }
}

/// Whether `kind` is Redis's type for an ordinary client. edkv has no other type.
fn is_normal(kind: &[u8]) -> bool {
    kind.eq_ignore_ascii_case(b"normal")
}

fn user(labels: &Labels) -> &'static str {
    if labels.is_admin { "admin" } else { "default" }
}

/// Writes one line of `CLIENT LIST`.
fn describe(client: &Client, now: Time, line: &mut String) {
    let (Client { id, address, local_address, .. }, labels) = (client, client.labels.lock());
    let Activity { at, command, is_blocked, is_in_multi } = *client.activity.lock();
    let Labels { name, library, library_version, .. } = &*labels;
    let (age, idle) = ((now - client.connected_at).as_secs(), (now - at).as_secs());
    let flags = match (is_in_multi, is_blocked) {
        (true, true) => "xb",
        (true, false) => "x",
        (false, true) => "b",
        (false, false) => "N",
    };
    let (user, resp) = (user(&labels), if labels.is_resp3 { 3 } else { 2 });
    writeln!(
        line,
        "id={id} addr={address} laddr={local_address} name={name} age={age} idle={idle} flags={flags} db=0 sub=0 psub=0 \
         cmd={command} user={user} resp={resp} lib-name={library} lib-ver={library_version}"
    )
    .expect("a string takes any text");
}
