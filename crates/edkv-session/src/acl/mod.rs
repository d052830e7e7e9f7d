//! Holds a connection to its user's rules. `edkv-acl` has the rules themselves, and the host has the logins.
//!
//! | Module | What it has |
//! |---|---|
//! | `demands` | What each command asks of a user: its categories, and its use of keys and channels |
//! | `grant` | One user's rules, and the check of a request against them |
//! | `permissions` | The handle by which other threads read and change a connection's grant |
//! | `subject` | Which other users may see a request |

mod demands;
mod grant;
mod permissions;
mod subject;

use std::sync::Arc;

use edkv_wire::ErrorReply;

pub(crate) use self::demands::Demands;
pub use self::grant::{Denial, Grant};
pub use self::permissions::Permissions;
pub use self::subject::Subject;
use crate::commands::Progress;
use crate::dispatch::Dialect;
use crate::{Args, Call, Caller, Command, Node};

/// Where a request was denied, in the words of `ACL LOG`.
pub(crate) const AT_TOP_LEVEL: &str = "toplevel";
pub(crate) const IN_MULTI: &str = "multi";
pub(crate) const IN_SCRIPT: &str = "lua";

/// The session's own copy of its [`Permissions`], which a command reads without a lock.
pub(crate) struct ActingUser {
    pub(crate) grant: Arc<Grant>,
    /// Whether requests must be [checked](check).
    pub(crate) is_restricted: bool,
}

impl ActingUser {
    pub(crate) fn of(permissions: &Permissions) -> Self {
        let grant = permissions.take_up();
        Self { is_restricted: !grant.allows_everything(), grant }
    }
}

/// Fails if the user's rules forbid a request. A suspended request is checked again at each try, until it has run.
#[inline(never)]
pub(crate) fn check<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Result<(), ErrorReply> {
    // Our clients wrap a command in a transaction to get its receipt. The command itself is still checked.
    if call.routing.dialect == Dialect::Edkv && matches!(command.name, "multi" | "exec") {
        return Ok(());
    }
    let Err(denial) = call.user.grant.check(command, args) else { return Ok(()) };
    match call.progress {
        Some(Progress::Withheld(_) | Progress::Host(_)) => return Ok(()),
        // The client may have been woken to take an element, and must pass its turn on.
        Some(Progress::Blocked(_)) => {
            let shard = call.routing.last_shard.and_then(|number| call.node.lock(number));
            shard.into_iter().for_each(|mut shard| shard.end_key_wait(call.caller.id()));
        }
        _ => {}
    }
    if !call.user.grant.is_logged_in() {
        return Err(ErrorReply::Other("NOAUTH Authentication required.".into()));
    }
    call.caller.note_denial(&denial, if call.transaction.is_open() { IN_MULTI } else { AT_TOP_LEVEL });
    Err(ErrorReply::Other(format!("NOPERM {}", denial.brief(call.user.grant.name())).into()))
}

/// Dooms an open transaction, if the user may no longer run all that is queued. To run only a part would tear it.
pub(crate) fn check_queued<N: Node>(call: &mut Call<N>) {
    let denial = call.transaction.steps().iter().find_map(|step| {
        let args = step.args();
        call.user.grant.check(N::table().named(args[0])?, &args).err()
    });
    if let Some(denial) = denial.filter(|_| !mutant::on("run-what-was-queued-before-a-revocation")) {
        call.caller.note_denial(&denial, IN_MULTI);
        call.transaction.mark_failed();
    }
}

/// Which keys a command may show that names none, such as `SCAN`.
pub(crate) struct KeyFilter(Option<(Arc<Grant>, Vec<usize>)>);

impl KeyFilter {
    /// The keys that the user may read by a selector that allows both the request `args` and the running command.
    pub(crate) fn new<N: Node>(call: &Call<N>, args: Args) -> Self {
        let ActingUser { grant, is_restricted } = &*call.user;
        let selectors = || {
            N::table()
                .named(args[0])
                .map(|command| grant.selectors_allowing(command, args, call.command.unwrap_or(command)))
        };
        Self(is_restricted.then(|| (grant.clone(), selectors().unwrap_or_default())))
    }

    #[inline]
    pub(crate) fn shows(&self, key: &[u8]) -> bool {
        self.0.as_ref().is_none_or(|(grant, selectors)| selectors.iter().any(|&at| grant.may_read_by(at, key)))
    }
}
