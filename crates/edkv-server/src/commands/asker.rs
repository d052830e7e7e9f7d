//! The client for whom a node changes the placement, as in `ACL SETUSER`.
//!
//! Such a change can take seconds, in which the client may lose its right, or give up and order the opposite elsewhere. So
//! the change is planned on one [`Basis`], where the client has the right, and the meta group stores it only if nothing
//! has *overtaken* it since. An overtaken change gets a new basis only if the client has the right there too, and is
//! seen to be waiting *after* the node has that basis. What overtook the change was then not sent after it was given up.

use std::sync::Arc;
use std::time::Duration;

use edkv_session::{Args, BRIEF_HOLD, Node, Result};
use edkv_wire::ErrorReply;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::{Call, Context};
use crate::net::users::Directory;
use crate::observe::clients::Client;

/// A basis that is older than this is not renewed. The fault that held the change may hide that the client has left.
const RENEWED_WITHIN: Duration = Duration::from_secs(1);
/// How often a change looks for a newer basis, and (below) whether its client has left.
const RENEW_EVERY: Duration = Duration::from_millis(5);
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// A question to a connection, which answers if its client has not hung up, and otherwise drops the question.
pub(crate) type Probe = oneshot::Sender<()>;

/// What a change is planned on.
pub(crate) struct Basis {
    pub(crate) directory: Arc<Directory>,
    /// A version of the placement that has the users of `directory`.
    pub(crate) version: u64,
    taken_at: Instant,
}

#[derive(Clone)]
pub(crate) struct Asker {
    context: &'static Context,
    client: Arc<Client>,
    request: Arc<[Vec<u8>]>,
    probes: mpsc::Sender<Probe>,
}

impl Basis {
    fn latest(context: &Context) -> Self {
        let (placement, directory) = (context.host.cluster.placement(), context.security.logins.directory());
        let version = match directory.stored.version {
            users_version if users_version == placement.users.version => placement.version,
            users_version => users_version.saturating_sub(1),
        };
        Self { directory, version, taken_at: Instant::now() }
    }
}

/// Suspends the command `args` until the task that `change` gives has ended.
pub(super) fn await_change<F>(call: &mut Call, args: Args, change: impl FnOnce(Asker, Basis) -> F) -> Result<i64>
where
    F: Future<Output = Result<i64, ErrorReply>> + Send + 'static,
{
    super::check_loaded(call)?;
    let (context, client, mut opened) = (call.caller.context, call.caller.client.clone(), None);
    // In a pipeline of changes, the client may have given up long before this one began.
    let may_have_left = call.caller.first_change_at.get_or_insert_with(Instant::now).elapsed() >= BRIEF_HOLD;
    let outcome = call.await_host_within_budget(|verdict, waker| {
        let (probes, receiver) = mpsc::channel(2);
        opened = Some(receiver);
        let asker = Asker { context, client, request: args.iter().map(|arg| arg.to_vec()).collect(), probes };
        let basis = Basis::latest(context);
        let (right, change) = (asker.check_right(&basis), change(asker.clone(), basis));
        context.main_thread.spawn(async move {
            _ = verdict.set(match right {
                Ok(()) if may_have_left && !asker.is_waiting().await => {
                    Err(ErrorReply::Err("the client has hung up, so this command has changed nothing".into()))
                }
                Ok(()) => change.await,
                Err(lost) => Err(lost),
            });
            drop(waker);
        });
    });
    let is_waiting = matches!(outcome, Err(edkv_session::Stop::Suspend(_)));
    call.caller.probes = opened.or(call.caller.probes.take()).filter(|_| is_waiting);
    outcome
}

/// Whether `client` could log in again, and send the request `args`, if the users were those of `directory`.
pub(super) fn has_right(client: &Client, directory: &Directory, args: Args) -> bool {
    let grant = directory.latest(&client.permissions.grant()).filter(|it| client.shown.lock().satisfies(it.user()));
    grant.zip(Context::table().named(args[0])).is_some_and(|(grant, command)| grant.check(command, args).is_ok())
}

pub(super) fn lost_right() -> ErrorReply {
    ErrorReply::Other("NOPERM this user has lost the right to this command, which has changed nothing".into())
}

impl Asker {
    /// The basis for another try of a change that was planned on the `overtaken` one.
    pub(crate) async fn renew(&self, overtaken: &Basis) -> Result<Basis, ErrorReply> {
        while overtaken.taken_at.elapsed() < RENEWED_WITHIN {
            let basis = Basis::latest(self.context);
            if basis.version > overtaken.version {
                self.check_right(&basis)?;
                if self.is_waiting().await {
                    return Ok(basis);
                }
                break;
            }
            sleep(RENEW_EVERY).await;
        }
        let why = "another change came while this one was held up, so this one has changed nothing; send the command \
                   again if it is still wanted";
        Err(ErrorReply::Unknown(why.into()))
    }

    /// Ends when the client has given the command up. One that only shuts down its side may still await a quick reply.
    pub(crate) async fn departure(&self) {
        sleep(BRIEF_HOLD).await;
        while self.is_waiting().await {
            sleep(PROBE_EVERY).await;
        }
    }

    async fn is_waiting(&self) -> bool {
        let (probe, answer) = oneshot::channel();
        _ = self.probes.send(probe).await;
        self.client.wake();
        answer.await.is_ok()
    }

    fn check_right(&self, basis: &Basis) -> Result<(), ErrorReply> {
        let args = Vec::from_iter(self.request.iter().map(Vec::as_slice));
        if has_right(&self.client, &basis.directory, &args) { Ok(()) } else { Err(lost_right()) }
    }
}
