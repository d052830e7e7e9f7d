//! What an import may change, given the [role](edkv_core::standby) of the cluster that it copies to.
//!
//! The import overwrites and deletes only on connections that name the standby's link. Each shard checks that link in the order of
//! its log, so a promotion ends those writes whatever this module has read.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, Error};
use edkv_wire::Version;
use edkv_wire::standby::{Role, RoleId};
use futures_util::future::try_join_all;

use super::Policy;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// Whatever the flags ask for, as the writer of this link.
    Linked(RoleId),
    /// It only adds missing keys, beside the cluster's own clients.
    AddsOnly,
    /// It changes nothing, for this reason, and only names the keys that it would have changed.
    Compares(&'static str),
}

/// What has become of an import's link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Linked,
    Promoted,
    /// The cluster is stopped, or has another link.
    Unlinked,
}

/// One shard's reply to `ED.ROLE`.
struct ShardRole {
    name: String,
    id: Option<RoleId>,
    version: Version,
}

impl Access {
    /// Asks every shard's leader.
    pub(super) async fn to(client: &Client, policy: &Policy) -> Result<Self> {
        let keys = (0..client.shard_count()).filter_map(|shard| client.key_for_shard(shard));
        let roles = try_join_all(keys.map(|key| ShardRole::of(client, key))).await?;
        let all_are = |role: Role| roles.iter().all(|it| it.name == role.name());
        let ids = BTreeSet::from_iter(roles.iter().map(|it| it.id.map(|id| id.0)));
        if let (true, 1, Some(link)) = (all_are(Role::IMPORTING), ids.len(), roles[0].id) {
            return Ok(Self::Linked(link));
        }
        if !all_are(Role::Primary) {
            bail!(
                "edkv is stopped in a change of role, or after a recovery; `edkv follow` makes it a standby, and `edkv \
                 promote` a primary"
            );
        }
        let is_old = roles.iter().any(|it| it.version < Version::FOURTH);
        Ok(match (policy.replace || policy.delete, roles.iter().any(|it| it.id.is_some())) {
            (true, _) if is_old => Self::Compares(
                "--replace and --delete need a standby, and that needs cluster version 4: run `edkv upgrade finalize`, and \
                 then `edkv follow` on the empty cluster",
            ),
            (true, _) => Self::Compares(
                "--replace and --delete need a standby, and edkv is a primary: `edkv follow` makes an empty cluster a standby",
            ),
            (false, true) if !policy.only_missing => Self::Compares(
                "edkv has been promoted: --only-missing would add the keys that it lacks, even those that have been deleted",
            ),
            (false, _) => Self::AddsOnly,
        })
    }

    /// What the operator should know before the passes begin.
    pub(super) fn warning(self) -> Option<String> {
        match self {
            Self::Linked(_) => None,
            Self::AddsOnly => Some(String::from(
                "edkv is a primary, so this import only adds missing keys, and can bring back keys that edkv's clients have \
                 deleted. --replace and --delete need a standby, and `edkv follow` makes an empty cluster one.",
            )),
            Self::Compares(why) => Some(format!("this import only compares, since {why}.")),
        }
    }

    /// Asks the shard that keeps the import's note.
    pub(super) async fn standing(self, client: &Client) -> Result<Standing> {
        let ShardRole { name, id, .. } = ShardRole::of(client, "").await?;
        Ok(match id.map(Self::Linked) == Some(self) {
            true if name == Role::IMPORTING.name() => Standing::Linked,
            _ if name == Role::Primary.name() => Standing::Promoted,
            _ => Standing::Unlinked,
        })
    }

    pub(super) fn only_compares(self) -> bool {
        matches!(self, Self::Compares(_))
    }
}

impl ShardRole {
    async fn of(client: &Client, key: &str) -> Result<Self> {
        let reply = match client.command("ED.ROLE", key, &[]).await {
            // A node of release 0.1.0 has no roles.
            Err(Error::Rejected(error)) if error.to_string().starts_with("ERR unknown command") => {
                return Ok(Self { name: Role::Primary.name().to_owned(), id: None, version: Version::THIRD });
            }
            reply => reply?.value,
        };
        let parse = || {
            let [name, id, version] = reply.as_array()? else { return None };
            let id = id.as_str().map(str::parse).transpose().ok()?;
            Some(Self { name: name.as_str()?.to_owned(), id, version: Version(version.as_int()?) })
        };
        parse().context("ED.ROLE got a malformed reply")
    }
}
