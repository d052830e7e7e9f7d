//! `AUTH` and `HELLO`, and the check that a client may run a command.

use edkv_wire::ErrorReply;
use edkv_wire::resp::Protocol;

use super::catalog::{Action, Command};
use super::server::REDIS_VERSION;
use super::{Args, Session, Stop};
use crate::security::{Rights, Security};

const DEFAULT_USER: &[u8] = b"default";

/// What `AUTH` or `HELLO` asks for.
#[derive(Default)]
struct Greeting<'a> {
    protocol: Option<Protocol>,
    /// A user and a password.
    login: Option<(&'a [u8], &'a [u8])>,
    name: Option<&'a [u8]>,
}

impl<'a> Greeting<'a> {
    /// `AUTH [user] password`, or `HELLO [version [AUTH user password] [SETNAME name]]`. Any other asks for nothing.
    fn parse(args: Args<'a>) -> Result<Self, ErrorReply> {
        let is = |word: &[u8], keyword: &str| word.eq_ignore_ascii_case(keyword.as_bytes());
        let mut greeting = Self::default();
        match *args {
            [command, password] if is(command, "auth") => greeting.login = Some((DEFAULT_USER, password)),
            [command, user, password] if is(command, "auth") => greeting.login = Some((user, password)),
            [command, ..] if is(command, "auth") => return Err(ErrorReply::Err("syntax error".into())),
            [command, version, ..] if is(command, "hello") => {
                greeting.protocol = Some(match version {
                    b"2" => Protocol::Resp2,
                    b"3" => Protocol::Resp3,
                    _ => return Err(refusal("NOPROTO unsupported protocol version")),
                });
                let mut options = &args[2..];
                while !options.is_empty() {
                    let taken;
                    match *options {
                        [word, user, password, ..] if is(word, "auth") => {
                            (greeting.login, taken) = (Some((user, password)), 3)
                        }
                        [word, name, ..] if is(word, "setname") => (greeting.name, taken) = (Some(name), 2),
                        _ => return Err(ErrorReply::Err("syntax error in HELLO's options".into())),
                    }
                    options = &options[taken..];
                }
            }
            _ => {}
        }
        Ok(greeting)
    }
}

fn refusal(text: &'static str) -> ErrorReply {
    ErrorReply::Other(text.into())
}

/// The rights that the password in a request earns. If it has none, or a wrong one, the error is the reply to give.
pub(crate) fn vet(security: &Security, args: Args) -> Result<Rights, ErrorReply> {
    let (user, password) = Greeting::parse(args)?.login.ok_or(refusal("NOAUTH Authentication required."))?;
    security.log_in(user, password).ok_or(refusal("WRONGPASS invalid username-password pair or user is disabled."))
}

impl Session<'_> {
    #[inline]
    pub(super) fn permit(&self, command: Command) -> Result<Command, Stop> {
        match command.action {
            Action::Local(_) | Action::Steer(_) => Ok(command),
            Action::Admin(_) if self.rights.admin => Ok(command),
            Action::Admin(_) => Err(refusal("NOPERM this command needs the password for administration").into()),
            _ if self.rights.data => Ok(command),
            _ => Err(no_access_to_keys()),
        }
    }

    /// `AUTH [user] password`
    pub(super) fn auth(&mut self, args: Args) -> Result<(), Stop> {
        self.log_in(args)?;
        self.accept(args)
    }

    /// `HELLO [version [AUTH user password] [SETNAME name]]`
    pub(super) fn hello(&mut self, args: Args) -> Result<(), Stop> {
        let Greeting { protocol, login, name } = Greeting::parse(args)?;
        if login.is_some() {
            self.log_in(args)?;
        }
        if let Some(name) = name {
            self.name = name.to_vec();
        }

        let out = self.out();
        let protocol = protocol.unwrap_or(out.protocol());
        out.set_protocol(protocol);
        out.map(7);
        for (field, value) in [("server", "edkv"), ("version", REDIS_VERSION), ("mode", "cluster"), ("role", "master")]
        {
            out.bulk(field);
            out.bulk(value);
        }
        for (field, value) in [("proto", if protocol == Protocol::Resp3 { 3 } else { 2 }), ("id", 0)] {
            out.bulk(field);
            out.int(value);
        }
        out.bulk("modules");
        out.array(0);
        Ok(())
    }

    /// A node that has no password takes any, so that clients can be given theirs before the nodes ask for it.
    fn log_in(&mut self, args: Args) -> Result<(), ErrorReply> {
        Greeting::parse(args)?;
        if !self.node.security.rights_of_strangers().admin {
            let vetted = vet(&self.node.security, args);
            // Otherwise whoever has one password could guess at the other as fast as it can send.
            self.is_closing |= vetted.is_err();
            self.rights = vetted?;
        }
        Ok(())
    }
}

pub(super) fn no_access_to_keys() -> Stop {
    refusal("NOPERM the password for administration gives no access to keys").into()
}
