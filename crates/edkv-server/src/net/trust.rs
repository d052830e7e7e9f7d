//! Who may log in while a node [does not know](crate::peer::hear_of_users) that its users are the cluster's.

use std::time::Duration;

use edkv_session::Grant;
use tokio::sync::watch;
use tokio::time::timeout;

use super::users::Directory;

/// How long a login waits for the node to trust its users more.
const LONGEST_HOLD: Duration = Duration::from_millis(1500);

/// How far a node trusts the users that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Trust {
    /// The node has just started, and awaits the first answers. Nobody logs in.
    Asking,
    /// Too few members answer. They may be lost for good, so the administrator logs in, who can recover the cluster.
    Doubting,
    #[default]
    Sure,
}

impl Trust {
    /// Whether a client may have `grant`. `None` stands for a wrong password, which may be right on newer users.
    pub(crate) fn admits(self, directory: &Directory, grant: Option<&Grant>) -> bool {
        match self {
            // Without any password or user, a node is as open as on an empty disk.
            _ if directory.is_blank() => true,
            Self::Asking => false,
            Self::Doubting => grant.is_some_and(|grant| directory.is_administrator(grant.name())),
            Self::Sure => true,
        }
    }
}

/// A node's present [`Trust`].
#[derive(Clone, Default)]
pub(crate) struct SharedTrust(watch::Sender<Trust>);

impl SharedTrust {
    /// Call this before reading the directory, which has the members' users by the time that the node is sure.
    pub(crate) fn get(&self) -> Trust {
        *self.0.borrow()
    }

    pub(crate) fn set(&self, trust: Trust) {
        self.0.send_if_modified(|present| std::mem::replace(present, trust) != trust);
    }

    /// Waits a while for a trust that `is_enough`.
    pub(crate) async fn hold_until(&self, is_enough: impl FnMut(&Trust) -> bool) {
        drop(timeout(LONGEST_HOLD, self.0.subscribe().wait_for(is_enough)).await);
    }
}
