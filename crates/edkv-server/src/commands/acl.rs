//! `ACL`: showing and changing the cluster's users, and keeping this node's connections to the latest rules.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use edkv_acl::{
    ADMIN, AnyCommand, BadRule, CATEGORIES, DEFAULT, PasswordHash, Selector, User, UsersChange, check_name,
};
use edkv_cluster::Placement;
use edkv_session::{Args, Denial, Flags, Grant, Node, Result, Stop, bad_input, quoted};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Writer;
use parking_lot::Mutex;

use super::asker::{Asker, await_change};
use super::{Call, Command, Context};
use crate::net::passwords::Logins;
use crate::net::trust::Trust;
use crate::net::users::{Directory, Rights};
use crate::observe::clients::Client;
use crate::observe::denials::{self, Denied};
use crate::peer;
use crate::peer::Basis;
use crate::state::LocalHost;

const DEFAULT_LOG_ENTRIES: i64 = 10;
/// Listing more users than this needs a permit.
const MOST_LIGHT_USERS: usize = 16;

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        Command::new("acl cat", -2, Flags::NONE, categories),
        Command::new("acl deluser", -3, Flags::ADMIN | Flags::NO_MULTI, delete_users),
        Command::new("acl dryrun", -4, Flags::ADMIN, dry_run),
        Command::new("acl genpass", -2, Flags::NONE, make_password),
        Command::new("acl getuser", 3, Flags::ADMIN, get_user),
        Command::new("acl help", 2, Flags::NONE, help),
        Command::new("acl list", 2, Flags::ADMIN, list),
        Command::new("acl log", -2, Flags::ADMIN, log),
        // Every change has been saved already.
        Command::new("acl save", 2, Flags::ADMIN, |call, _| call.ok()),
        Command::new("acl setuser", -3, Flags::ADMIN | Flags::NO_MULTI, set_user),
        Command::new("acl users", 2, Flags::ADMIN, names),
        Command::new("acl whoami", 2, Flags::NONE, who_am_i),
    ];
    vec![Command::with_subcommands("acl", Flags::NONE, subcommands)]
}

/// Gives each new version of the users to the logins, and then holds every connection to those, and to the node's
/// password files.
pub(crate) async fn follow_users(context: &'static Context) {
    let (cluster, logins) = (context.host.cluster, &context.security.logins);
    let (mut placements, mut enforced) = (cluster.placements(), logins.directory());
    // A node that is loading its data takes no placement, and yet has clients.
    let (mut hearing, mut has_heard, mut told) = (pin!(peer::hear_of_users(cluster, logins)), false, None);
    loop {
        let own = placements.borrow_and_update().clone();
        told = told.filter(|it: &Placement| it.cluster_id == own.cluster_id && it.version > own.version);
        let users = told.as_ref().unwrap_or(&own).users.clone();
        if users != logins.directory().stored {
            logins.set_users(&users);
        }
        let directory = logins.directory();
        if !Arc::ptr_eq(&std::mem::replace(&mut enforced, directory.clone()), &directory) {
            context.metrics.clients.all().iter().for_each(|client| bring_up_to_date(context, client));
        }
        cluster.enforced_users.store(users.version, SeqCst);
        if has_heard {
            logins.trust.set(Trust::Sure);
        }
        tokio::select! {
            later = &mut hearing, if !has_heard => (has_heard, told) = (true, later),
            _ = placements.changed() => {}
            () = logins.reloaded.notified() => {}
        }
    }
}

/// Gives a connection its user's latest rules, or closes it if the user is gone or off, has lost the connection's
/// password, or may no longer monitor. Call this after each login too, since the users may have changed during that.
pub(super) fn bring_up_to_date(context: &Context, client: &Client) {
    let has_changed = client.permissions.update(|earlier| match context.security.logins.directory().latest(earlier) {
        Some(latest) if client.shown.lock().satisfies(latest.user()) => latest,
        _ if earlier.is_logged_in() => Grant::nobody().into(),
        _ => earlier.clone(),
    });
    if has_changed {
        let (grant, is_monitor) = (client.permissions.grant(), client.labels.lock().is_monitor);
        let may_stay = grant.is_logged_in() && (!is_monitor || may_run(&grant, "monitor"));
        if may_stay || client.is_changing_users.load(SeqCst) { client.wake() } else { client.kill() }
    }
}

/// Whether the user's rules allow the command `name`, whose arguments must not matter to them.
pub(super) fn may_run(grant: &Grant, name: &str) -> bool {
    Context::table().named(name.as_bytes()).is_some_and(|command| grant.check(command, &[name.as_bytes()]).is_ok())
}

/// `ACL SETUSER name [rule ...]`
fn set_user(call: &mut Call, args: Args) -> Result {
    let name = check_name(args[2]).map_err(|why| bad_input(why.0))?;
    let (own_name, rules) = (name.to_owned(), Vec::from_iter(args[3..].iter().map(|rule| rule.to_vec())));
    call.caller.describe_for_audit(name);
    let (client, given) = (&call.caller.client, rules.iter().rev().find_map(|rule| rule.strip_prefix(b">")));
    if let Some(given) = given.filter(|_| client.permissions.grant().name() == name) {
        client.shown.lock().given = Some(PasswordHash::of(given));
    }
    let is_reset = |rule: &Vec<u8>| rule.eq_ignore_ascii_case(b"resetpass") || rule.eq_ignore_ascii_case(b"reset");
    let removed = |rule: &Vec<u8>| match rule.split_first()? {
        (b'<', password) => Some(PasswordHash::of(password)),
        (b'!', hex) => PasswordHash::parse(hex).ok(),
        _ => None,
    };
    let built_in = [DEFAULT, ADMIN].into_iter().find(|&built_in| built_in == name);
    let files = built_in.map(|name| InFiles {
        name,
        are_reset: rules.iter().any(is_reset),
        removed: rules.iter().filter_map(removed).collect(),
    });
    let version = call.node.host.cluster.placement().cluster_version;
    change_users(call, args, files, move |directory, elsewhere| {
        let entry = directory.entry_after(&own_name, &rules, elsewhere, Context::table())?;
        Ok(Plan {
            entries: vec![(own_name.clone(), Some(entry))],
            is_removal: directory.is_removal(&own_name, &rules, version),
        })
    })?;
    let mut rules = call.node.security.logins.directory().grant(name).map_or(Vec::new(), |it| it.user().rules());
    rules.retain(|rule| !rule.starts_with('#'));
    call.caller.describe_for_audit(format_args!("{name} is now {}", rules.join(" ")));
    call.ok()
}

/// `ACL DELUSER name ...`
fn delete_users(call: &mut Call, args: Args) -> Result {
    let names = Vec::from_iter(args[2..].iter().filter_map(|name| Some(check_name(name).ok()?.to_owned())));
    if let Some(name) = names.iter().find(|name| [DEFAULT, ADMIN].contains(&name.as_str())) {
        return Err(bad_input(format!("The '{name}' user cannot be removed")));
    }
    call.caller.describe_for_audit(names.join(" "));
    let deleted = change_users(call, args, None, move |directory, _| {
        let known = names.iter().filter(|name| directory.grant(name).is_some());
        Ok(Plan { entries: known.map(|name| (name.clone(), None)).collect(), is_removal: true })
    })?;
    call.out().int(deleted);
    Ok(())
}

/// What a command does to one version of the users.
struct Plan {
    entries: Vec<(String, Option<edkv_acl::Entry>)>,
    /// Every node must confirm the change.
    is_removal: bool,
}

/// What a command does to the passwords of a built-in user, which each node may have in its own file.
struct InFiles {
    name: &'static str,
    are_reset: bool,
    removed: Vec<PasswordHash>,
}

impl InFiles {
    /// Fails unless every other node shows that it lacks the removed passwords which this one lacks.
    async fn check_absent(&self, host: LocalHost, logins: &Logins, asker: &str) -> Result<(), ErrorReply> {
        let (elsewhere, is_complete) = peer::passwords_elsewhere(host.cluster, asker, self.name).await;
        let own = logins.directory().grant(self.name).map_or(Vec::new(), |it| it.user().passwords.clone());
        if self.removed.iter().any(|hash| elsewhere.contains(hash) && !own.contains(hash)) {
            let why =
                "that password is only in another node's file, and still logs in there; send the command to that node";
            return Err(ErrorReply::Err(why.into()));
        }
        is_complete
    }
}

/// Suspends the command until the entries that `plan` gives are in force. Returns their number. `plan` gets the
/// passwords that the other nodes accept for a built-in user whose `files` are reset.
fn change_users(
    call: &mut Call,
    args: Args,
    files: Option<InFiles>,
    plan: impl Fn(&Directory, &[PasswordHash]) -> Result<Plan, BadRule> + Send + Sync + 'static,
) -> Result<i64> {
    let (host, logins) = (call.node.host, call.node.security.logins.clone());
    let user = call.caller.client.permissions.grant();
    call.caller.client.is_changing_users.store(true, SeqCst);
    let outcome = await_change(call, args, async move |asker, basis| {
        let (elsewhere, is_complete) = match files.as_ref().filter(|it| it.are_reset) {
            Some(files) => peer::passwords_elsewhere(host.cluster, user.name(), files.name).await,
            None => (Vec::new(), Ok(())),
        };
        let changed = carry_out(host, &asker, basis, |directory| plan(directory, &elsewhere)).await;
        match (changed, is_complete) {
            (Ok(_) | Err(ErrorReply::Unknown(_)), Err(incomplete)) => Err(incomplete),
            (Err(absent), _) if BadRule(absent.to_string()).is_of_absent_password() => match files {
                Some(files) => files.check_absent(host, &logins, user.name()).await.and(Err(absent)),
                None => Err(absent),
            },
            (changed, _) => changed.map(|change| change.entries.len() as i64),
        }
    });
    if !matches!(outcome, Err(Stop::Suspend(_))) {
        call.caller.client.is_changing_users.store(false, SeqCst);
        if !call.caller.client.permissions.grant().is_logged_in() {
            call.close_after_reply();
        }
    }
    outcome
}

/// Makes the change that `plan` gives for the latest users.
///
/// The error that a password does not exist tells an operator that the password logs in nowhere. This node may be behind,
/// or an earlier try may have removed the password only here. So the error waits until every node has the same users.
async fn carry_out(
    host: LocalHost,
    asker: &Asker,
    basis: Basis,
    plan: impl Fn(&Directory) -> Result<Plan, BadRule>,
) -> Result<UsersChange, ErrorReply> {
    let withheld = Mutex::new(None);
    let next_change = |directory: &Directory| {
        let mut withheld = withheld.lock();
        *withheld = None;
        let Plan { entries, is_removal } = match plan(directory) {
            Err(why) if why.is_of_absent_password() => {
                *withheld = Some((why.clone(), directory.stored.version));
                // Even an empty change would end the time in which any password logs in.
                if directory.stored.version == 0 {
                    return Err(why);
                }
                Plan { entries: Vec::new(), is_removal: true }
            }
            planned => planned?,
        };
        Ok((UsersChange { base: directory.stored.version, entries: entries.into_iter().collect() }, is_removal))
    };
    let changed = peer::change_users(host, asker, basis, next_change).await;
    let withheld = withheld.into_inner();
    match (changed, withheld) {
        (changed, None) => changed,
        (Ok(_), Some((BadRule(why), _))) => Err(ErrorReply::Err(why.into())),
        (Err(absent), Some((_, 0))) if peer::has_no_node_users(host).await => Err(absent),
        (Err(_), Some(_)) => Err(ErrorReply::Unknown(
            "this command changed nothing, since the user lacks a password that it removes, but that password may still \
             log in on a node that has not answered; send the command again when every node answers"
                .into(),
        )),
    }
}

/// The rules of a user, with the limits of a built-in one spelt out.
fn shown(directory: &Directory, grant: &Grant) -> Arc<User> {
    let limits = match directory.rights(grant.name()) {
        Rights { data: false, .. } => vec!["resetkeys".into(), "resetchannels".into()],
        Rights { admin: false, .. } => Context::table().flagged(Flags::ADMIN).map(|name| format!("-{name}")).collect(),
        _ => return grant.user().clone(),
    };
    grant.user().with(&limits, &AnyCommand).map_or_else(|_| grant.user().clone(), Arc::new)
}

fn write_strings(out: &mut Writer, strings: impl ExactSizeIterator<Item = impl AsRef<[u8]>>) {
    out.array(strings.len());
    strings.for_each(|string| out.bulk(string));
}

/// `ACL GETUSER name`
fn get_user(call: &mut Call, args: Args) -> Result {
    let directory = call.node.security.logins.directory();
    let write_fields = |out: &mut Writer, selector: &Selector| {
        selector.fields().iter().flat_map(|(name, value)| [*name, value]).for_each(|text| out.bulk(text))
    };
    call.write_long_reply(|out| {
        let Some(user) = directory.grant(args[2]).map(|grant| shown(&directory, grant)) else { return out.nil() };
        out.map(7);
        out.bulk("flags");
        out.set(user.flags().len());
        user.flags().into_iter().for_each(|flag| out.bulk(flag));
        out.bulk("passwords");
        write_strings(out, user.passwords.iter().map(ToString::to_string));
        write_fields(out, &user.selectors()[0]);
        out.bulk("selectors");
        out.array(user.selectors().len() - 1);
        for selector in &user.selectors()[1..] {
            out.map(4);
            write_fields(out, selector);
        }
    })
}

/// `ACL LIST`
fn list(call: &mut Call, _: Args) -> Result {
    let directory = call.node.security.logins.directory();
    call.require_permit(directory.grants().len() > MOST_LIGHT_USERS)?;
    let line = |grant: &Arc<Grant>| format!("user {} {}", grant.name(), shown(&directory, grant).rules().join(" "));
    call.write_long_reply(|out| write_strings(out, directory.grants().map(line)))
}

/// `ACL USERS`
fn names(call: &mut Call, _: Args) -> Result {
    let directory = call.node.security.logins.directory();
    call.write_long_reply(|out| write_strings(out, directory.grants().map(|grant| grant.name())))
}

/// `ACL WHOAMI`
fn who_am_i(call: &mut Call, _: Args) -> Result {
    let grant = call.caller.client.permissions.grant();
    call.out().bulk(grant.name());
    Ok(())
}

/// `ACL CAT [category]`
fn categories(call: &mut Call, args: Args) -> Result {
    let Some(asked) = only_option(args)? else {
        return call.write_long_reply(|out| write_strings(out, CATEGORIES.iter()));
    };
    let category = CATEGORIES.iter().find(|name| asked.eq_ignore_ascii_case(name.as_bytes()));
    let category = category.ok_or_else(|| bad_input(format!("Unknown category '{}'", quoted(asked))))?;
    call.write_long_reply(|out| write_strings(out, Context::table().in_category(category).iter()))
}

/// `ACL DRYRUN name command [arg ...]`
fn dry_run(call: &mut Call, args: Args) -> Result {
    let (directory, request) = (call.node.security.logins.directory(), &args[3..]);
    let grant = directory.grant(args[2]).ok_or_else(|| bad_input(format!("User '{}' not found", quoted(args[2]))))?;
    let command = Context::table().named(request[0]).filter(|it| request.len() == 1 || !it.lacks_subcommand(request));
    let command = command.ok_or_else(|| bad_input(format!("Command '{}' not found", quoted(request[0]))))?;
    let (object, rights) = (command.full_name(request), directory.rights(grant.name()));
    if !command.fits(request) {
        return Err(bad_input(format!("wrong number of arguments for '{object}' command")));
    }
    let needs = |flag| command.has(flag) || command.row_for(request).has(flag);
    let verdict = match (needs(Flags::ADMIN) && !rights.admin) || (needs(Flags::DATA) && !rights.data) {
        true => Err(Denial { command: command.name, reason: "command", object }),
        false => grant.check(command, request),
    };
    let Err(denial) = verdict else { return call.ok() };
    call.out().bulk(denial.in_full(grant.name()));
    Ok(())
}

/// `ACL GENPASS [bits]`
fn make_password(call: &mut Call, args: Args) -> Result {
    let bits @ 1..=4096 = only_option(args)?.map_or(Ok(256), integer)? else {
        return Err(bad_input(
            "ACL GENPASS argument must be the number of bits for the output password, a positive number up to 4096",
        ));
    };
    let mut digits = vec![0; (bits as usize).div_ceil(4)];
    getrandom::fill(&mut digits).map_err(|error| bad_input(format!("cannot draw random bytes: {error}")))?;
    digits.iter_mut().for_each(|digit| *digit = b"0123456789abcdef"[usize::from(*digit % 16)]);
    call.out().bulk(digits);
    Ok(())
}

/// `ACL LOG [count | RESET]`
fn log(call: &mut Call, args: Args) -> Result {
    if only_option(args)?.is_some_and(|word| word.eq_ignore_ascii_case(b"reset")) {
        denials::reset();
        call.caller.describe_for_audit("reset");
        return call.ok();
    }
    let count = only_option(args)?.map_or(Ok(DEFAULT_LOG_ENTRIES), integer)?;
    let (entries, now_ms) = (denials::latest(count.max(0) as usize), call.now.unix_ms);
    call.write_long_reply(|out| {
        out.array(entries.len());
        entries.iter().for_each(|entry| write_entry(out, entry, now_ms));
    })
}

fn write_entry(out: &mut Writer, entry: &denials::Entry, now_ms: u64) {
    let Denied { reason, context, object, user } = &entry.denied;
    out.map(10);
    out.bulk("count");
    out.int(entry.count as i64);
    let texts = ["reason", reason, "context", context, "object", object, "username", user, "age-seconds"];
    texts.into_iter().for_each(|text| out.bulk(text));
    out.double(&edkv_store::format_double(now_ms.saturating_sub(entry.updated_ms) as f64 / 1000.0));
    out.bulk("client-info");
    out.bulk(&entry.client_info);
    for (name, number) in
        [("entry-id", entry.id), ("timestamp-created", entry.created_ms), ("timestamp-last-updated", entry.updated_ms)]
    {
        out.bulk(name);
        out.int(number as i64);
    }
}

/// `ACL HELP`
fn help(call: &mut Call, _: Args) -> Result {
    let lines = "CAT [category], DELUSER name [name ...], DRYRUN name command [arg ...], GENPASS [bits], GETUSER name, \
                 LIST, LOG [count | RESET], SAVE, SETUSER name [rule ...], USERS, WHOAMI";
    call.out().array(lines.split(", ").count());
    lines.split(", ").for_each(|line| call.out().simple(&format!("ACL {line}")));
    Ok(())
}

fn only_option<'a>(args: Args<'a>) -> Result<Option<&'a [u8]>> {
    if args.len() > 3 {
        let word = quoted(args[1]);
        return Err(bad_input(format!("unknown subcommand or wrong number of arguments for '{word}'. Try ACL HELP.")));
    }
    Ok(args.get(2).copied())
}

fn integer(word: &[u8]) -> Result<i64> {
    let parsed = str::from_utf8(word).ok().and_then(|word| word.parse().ok());
    parsed.ok_or_else(|| bad_input("value is not an integer or out of range"))
}
