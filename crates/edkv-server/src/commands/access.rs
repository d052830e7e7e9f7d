//! `AUTH` and `HELLO`, which give a client its rights.
//!
//! The user may end in `@` and a cluster's id. Every Redis library can send that, and it keeps the library from other
//! clusters, and from machines that a recovery gave up.

use std::sync::Arc;

use edkv_acl::PasswordHash;
use edkv_cluster::ClusterId;
use edkv_session::{Args, Flags, Grant, Result, quoted};
use edkv_wire::resp::Protocol;
use edkv_wire::{ErrorReply, REDIS_VERSION};
use tokio::time::{Instant, sleep_until};

use super::client::set_name;
use super::{Call, Caller, Command, Context, acl};
use crate::net::security::Security;
use crate::net::trust::Trust;
use crate::net::users::{Directory, Rights, Shown};
use crate::observe::audit::{self, Topic, Who};
use crate::observe::denials::{self, Denied};

const DEFAULT_USER: &[u8] = edkv_acl::DEFAULT.as_bytes();

const IN_DOUBT: &str = "LOADING this node has started, and takes only the admin until other nodes confirm its users";

/// The parsed arguments of `AUTH` or `HELLO`.
#[derive(Default)]
struct HelloArgs<'a> {
    protocol: Option<Protocol>,
    /// A user and a password.
    login: Option<(&'a [u8], &'a [u8])>,
    name: Option<&'a [u8]>,
}

impl<'a> HelloArgs<'a> {
    /// `AUTH [user] password`, or `HELLO [version [AUTH user password] [SETNAME name]]`. Any other command parses as
    /// empty.
    fn parse(args: Args<'a>) -> Result<Self, ErrorReply> {
        let is = |word: &[u8], keyword: &str| word.eq_ignore_ascii_case(keyword.as_bytes());
        let mut hello = Self::default();
        match *args {
            [command, password] if is(command, "auth") => hello.login = Some((DEFAULT_USER, password)),
            [command, user, password] if is(command, "auth") => hello.login = Some((user, password)),
            [command, ..] if is(command, "auth") => return Err(ErrorReply::Err("syntax error".into())),
            [command, version, ..] if is(command, "hello") => {
                hello.protocol = Some(match version {
                    b"2" => Protocol::Resp2,
                    b"3" => Protocol::Resp3,
                    _ if str::from_utf8(version).is_ok_and(|it| it.parse::<i64>().is_ok()) => {
                        return Err(refusal("NOPROTO unsupported protocol version"));
                    }
                    _ => return Err(refusal("ERR Protocol version is not an integer or out of range")),
                });
                let mut options = &args[2..];
                while !options.is_empty() {
                    let taken;
                    match *options {
                        [word, user, password, ..] if is(word, "auth") => {
                            (hello.login, taken) = (Some((user, password)), 3)
                        }
                        [word, name, ..] if is(word, "setname") => (hello.name, taken) = (Some(name), 2),
                        _ => return Err(ErrorReply::Err("syntax error in HELLO's options".into())),
                    }
                    options = &options[taken..];
                }
            }
            _ => {}
        }
        Ok(hello)
    }
}

fn refusal(text: &'static str) -> ErrorReply {
    ErrorReply::Other(text.into())
}

/// Splits `user@id` into the user and the id. A user's own name may have an `@` too.
fn split_user<'a>(directory: &Directory, name: &'a [u8]) -> (&'a [u8], Option<&'a [u8]>) {
    let at = name.iter().rposition(|&byte| byte == b'@').filter(|_| directory.grant(name).is_none());
    at.map_or((name, None), |at| (&name[..at], Some(&name[at + 1..])))
}

/// Whether a user may run one of the commands for which the command line needs the whole placement.
pub(super) fn is_operator(rights: Rights, grant: &Grant) -> bool {
    rights.admin
        && ["ed.backup", "ed.init", "ed.place", "ed.recover", "ed.tail"].iter().any(|name| acl::may_run(grant, name))
}

/// A client's identity and rights.
pub(crate) struct Login {
    pub(crate) who: Who,
    /// The user's rules at the time of the login.
    pub(crate) grant: Arc<Grant>,
    pub(super) rights: Rights,
    /// The client gave a wrong password or cluster id, and its connection must be closed.
    pub(crate) has_failed: bool,
    /// The password that gave `grant`.
    password: Option<PasswordHash>,
    turn: Turn,
}

/// The place of a connection's next login among [the guesses](crate::net::guesses) of its host.
#[derive(Clone, Copy)]
enum Turn {
    Untaken,
    /// With the end of the wait, if there is one.
    Taken(Option<Instant>),
}

impl Login {
    /// For a client that has given no password yet.
    pub(crate) fn new(security: &Security, who: Who) -> Self {
        let (trust, directory) = (security.logins.trust.get(), security.logins.directory());
        let guest = directory.guest().filter(|guest| trust.admits(&directory, Some(guest)));
        let grant = guest.cloned().unwrap_or_else(|| Grant::nobody().into());
        Self {
            who,
            rights: directory.rights(grant.name()),
            grant,
            has_failed: false,
            password: None,
            turn: Turn::Untaken,
        }
    }

    /// For a client that [has been let in](crate::client::authenticate). If that took a login, the client's first request
    /// is the same login, which has had its turn.
    pub(crate) fn after_entrance(security: &Security, who: Who) -> Self {
        let login = Self::new(security, who);
        Self { turn: if login.grant.is_logged_in() { Turn::Untaken } else { Turn::Taken(None) }, ..login }
    }

    /// When the password in a request may be [checked](Self::attempt), if not at once. Gives the same answer until then.
    fn take_turn(&mut self, security: &Security, args: Args) -> Result<Option<Instant>, ErrorReply> {
        if let Turn::Taken(turn) = self.turn {
            return Ok(turn);
        }
        let (login, directory) = (HelloArgs::parse(args)?.login, security.logins.directory());
        let Some((user, password)) = login else { return Ok(None) };
        let Some(grant) = directory.grant(split_user(&directory, user).0) else { return Ok(None) };
        let (guesses, password) = (&security.logins.guesses, PasswordHash::of(password));
        let Ok(turn) = guesses.take_turn(self.who.address, grant.name(), password, Instant::now()) else {
            self.has_failed = true;
            audit::record(Topic::FailedLogin, self.who.named(grant.name()), "too many guesses");
            return Err(refusal("ERR this host has sent too many wrong passwords for this user; try again later"));
        };
        self.turn = Turn::Taken(turn);
        Ok(turn)
    }

    /// Call this before each check of a password.
    pub(crate) async fn await_turn(&mut self, security: &Security, args: Args<'_>) -> Result<(), ErrorReply> {
        if let Some(turn) = self.take_turn(security, args)? {
            sleep_until(turn).await;
        }
        Ok(())
    }

    /// Holds a request for a while, if the node [doubts its users](crate::net::trust) too much to answer it. The request
    /// must have had [its turn](Self::await_turn). Returns whether the client has become a guest, who needs no password.
    pub(crate) async fn await_trust(&self, security: &Security, args: Args<'_>) -> bool {
        let (logins, login) = (&security.logins, HelloArgs::parse(args).ok().and_then(|hello| hello.login));
        let is_enough = |trust: &Trust| {
            let directory = logins.directory();
            match login {
                _ if *trust == Trust::Sure => true,
                Some((user, password)) => {
                    trust.admits(&directory, directory.log_in(split_user(&directory, user).0, password).as_deref())
                }
                None => directory.guest().is_none_or(|guest| trust.admits(&directory, Some(guest))),
            }
        };
        logins.trust.hold_until(is_enough).await;
        login.is_none() && Self::new(security, self.who).grant.is_logged_in()
    }

    pub(crate) fn is_operator(&self) -> bool {
        is_operator(self.rights, &self.grant)
    }

    /// Checks the password in a request. If the password is missing or wrong, returns the error to reply with.
    ///
    /// Every password check goes through here. After one wrong password no other is checked, even within the same
    /// pipeline or transaction.
    pub(crate) fn attempt(&mut self, security: &Security, args: Args) -> Result<(), ErrorReply> {
        let (trust, directory) = (security.logins.trust.get(), security.logins.directory());
        let Some((user, password)) = HelloArgs::parse(args)?.login.filter(|_| !self.has_failed) else {
            let is_in_doubt = directory.guest().is_some_and(|guest| !trust.admits(&directory, Some(guest)));
            self.has_failed |= is_in_doubt;
            return Err(refusal(if is_in_doubt { IN_DOUBT } else { "NOAUTH Authentication required." }));
        };
        let (user, _) = split_user(&directory, user);
        let hash = PasswordHash::of(password);
        self.turn = Turn::Untaken;
        let grant = directory.log_in(user, password);
        let (is_wrong, is_in_doubt) = (grant.is_none(), !trust.admits(&directory, grant.as_deref()));
        let Some(grant) = grant.filter(|_| !is_in_doubt) else {
            self.has_failed = true;
            if let Some(grant) = directory.grant(user).filter(|_| is_wrong) {
                security.logins.guesses.note_wrong(self.who.address, grant.name(), hash, Instant::now());
            }
            if is_in_doubt {
                return Err(refusal(IN_DOUBT));
            }
            let user = directory.grant(user).map_or("unknown", |grant| grant.name());
            audit::record(Topic::FailedLogin, self.who.named(user), "wrong password");
            let object = quoted(args[0]).to_lowercase();
            let denied = Denied { reason: "auth", context: "toplevel", object, user: user.to_owned() };
            denials::record(denied, format!("addr={}", self.who.address));
            return Err(refusal("WRONGPASS invalid username-password pair or user is disabled."));
        };
        (self.rights, self.who, self.grant) = (directory.rights(grant.name()), self.who.named(grant.name()), grant);
        self.password = Some(hash);
        Ok(())
    }

    /// Whether the login would still succeed.
    pub(crate) fn still_holds(&self, security: &Security) -> bool {
        security.logins.directory().latest(&self.grant).is_some_and(|latest| self.shown().satisfies(latest.user()))
    }

    fn shown(&self) -> Shown {
        Shown { at_login: self.password, ..Shown::default() }
    }

    /// Checks the password in a request that has one, and then any cluster id against `ids`. So only a client with the
    /// password learns the ids.
    pub(crate) fn admit(&mut self, security: &Security, ids: &[ClusterId], args: Args) -> Result<(), ErrorReply> {
        self.attempt(security, args)?;
        let (login, directory) = (HelloArgs::parse(args)?.login, security.logins.directory());
        let Some(named) = login.and_then(|(user, _)| split_user(&directory, user).1) else { return Ok(()) };
        let named: Option<ClusterId> = str::from_utf8(named).ok().and_then(|text| text.trim().parse().ok());
        let problem = match (named, ids.last()) {
            (Some(named), _) if ids.contains(&named) => return Ok(()),
            (Some(named), Some(own)) => format!("this node has the cluster id {own}, and does not know {named}"),
            (Some(_), None) => "this node is in no cluster yet".to_owned(),
            (None, _) => "what follows the @ in the user is no cluster id, which is 16 hexadecimal digits".to_owned(),
        };
        (self.has_failed, self.rights) = (true, Rights { data: false, admin: false });
        self.grant = Grant::nobody().into();
        audit::record(Topic::FailedLogin, self.who, &problem);
        Err(ErrorReply::Other(format!("WRONGCLUSTER {problem}").into()))
    }
}

impl Caller {
    /// Logs in a client whose password another node has checked. Returns false if this node has no such user.
    pub(crate) fn log_in_by_peer(&mut self, context: &Context, user: &str) -> bool {
        let directory = context.security.logins.directory();
        let Some(grant) = directory.grant(user).filter(|grant| grant.user().is_on) else { return false };
        let login = &mut self.login;
        (login.rights, login.who, login.grant) = (directory.rights(user), login.who.named(user), grant.clone());
        self.client.shown.lock().is_forwarded = true;
        self.client.permissions.update(|_| grant.clone());
        acl::bring_up_to_date(context, &self.client);
        true
    }
}

pub(super) fn rows() -> Vec<Command> {
    vec![
        Command::new("auth", -2, Flags::LAST_IN_MULTI, auth).family("connection"),
        Command::new("hello", -1, Flags::LAST_IN_MULTI, hello).family("connection"),
        Command::new("reset", 1, Flags::IMMEDIATE, reset).family("connection"),
    ]
}

/// `AUTH [user] password`
fn auth(call: &mut Call, args: Args) -> Result {
    log_in(call, args)?;
    call.ok()
}

// RESP3 is off until a connection sends `HELLO 3`, as in Redis. It gains typed replies, such as maps. Turn it on if the
// client's library wants it.
/// `HELLO [version [AUTH user password] [SETNAME name]]`
fn hello(call: &mut Call, args: Args) -> Result {
    let HelloArgs { protocol, login, name } = HelloArgs::parse(args)?;
    if login.is_some() {
        log_in(call, args)?;
    }
    if let Some(name) = name {
        set_name(call.caller, name);
        super::old_imports::bar_if_named(call, name);
    }

    let protocol = protocol.unwrap_or(call.out().protocol());
    call.caller.client.labels.lock().is_resp3 = protocol == Protocol::Resp3;
    let (me, role) = (&call.node.host.cluster.me, if call.is_on_replica() { "replica" } else { "master" });
    let zone = me.replica.is_some().then_some(("availability_zone", me.zone.as_str()));
    let words = [("server", "edkv"), ("version", REDIS_VERSION), ("mode", "cluster"), ("role", role)];
    let (id, out) = (call.caller.client.id as i64, call.out());
    out.set_protocol(protocol);
    out.map(7 + zone.iter().len());
    for (field, value) in words.into_iter().chain(zone) {
        out.bulk(field);
        out.bulk(value);
    }
    for (field, value) in [("proto", if protocol == Protocol::Resp3 { 3 } else { 2 }), ("id", id)] {
        out.bulk(field);
        out.int(value);
    }
    out.bulk("modules");
    out.array(0);
    Ok(())
}

fn log_in(call: &mut Call, args: Args) -> Result {
    let (security, ids) = (&call.node.security, call.node.host.cluster.desk.ids());
    let turn = call.caller.login.take_turn(security, args);
    if let Ok(Some(turn)) = turn {
        let main_thread = &call.node.main_thread;
        call.await_host(|verdict, waker| {
            main_thread.spawn(async move {
                sleep_until(turn).await;
                _ = verdict.set(Ok(0));
                drop(waker);
            });
        })?;
    }
    let outcome = turn.and_then(|_| call.caller.login.admit(security, &ids, args));
    take_up_login(call);
    if call.caller.login.has_failed {
        call.close_after_reply();
    }
    Ok(outcome?)
}

fn take_up_login(call: &mut Call) {
    let (client, login) = (&call.caller.client, &call.caller.login);
    client.permissions.update(|_| {
        *client.shown.lock() = login.shown();
        login.grant.clone()
    });
    acl::bring_up_to_date(call.node, &call.caller.client);
    call.take_up_permissions();
    if call.caller.monitor.is_some() && !acl::may_run(&call.caller.client.permissions.grant(), "monitor") {
        call.close_after_reply();
    }
}

/// `RESET`. What the `ED.` commands have set stays.
fn reset(call: &mut Call, _: Args) -> Result {
    call.reset()?;
    (call.caller.login, call.caller.monitor) =
        (Login::new(&call.node.security, Who::at(call.caller.login.who.address)), None);
    take_up_login(call);
    set_name(call.caller, b"");
    let mut labels = call.caller.client.labels.lock();
    (labels.is_resp3, labels.is_monitor) = (false, false);
    drop(labels);
    call.out().set_protocol(Protocol::Resp2);
    call.out().simple("RESET");
    Ok(())
}
