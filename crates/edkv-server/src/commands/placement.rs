//! `ED.PLACEMENT` and `ED.PLACE`, by which `edkv node` and `edkv config` read and change the placement, in JSON. Also
//! `ED.INIT`, which acts only on a node that is not yet in a cluster (see `lifecycle/startup/`).

use edkv_cluster::regions::RegionChange;
use edkv_cluster::{AdminOp, OrderName, Placement};
use edkv_core::bootstrap::{Request, Stage};
use edkv_core::framing;
use edkv_core::rebalance::{self, Outcome};
use edkv_session::{Args, Flags, Result, bad_input, number};
use edkv_wire::{ErrorReply, META_GROUP};

use super::access::is_operator;
use super::asker::{has_right, lost_right};
use super::tickets::unless_superseded;
use super::{Call, Command};

const SET_USER: Args = &[b"acl", b"setuser", b"any"];

/// Decodes the request in `ED.INIT node request`. Fails if the request is addressed to another node.
pub(crate) fn init_request(node: &str, args: Args) -> Result<Request, ErrorReply> {
    let refuse = |why: String| ErrorReply::Err(why.into());
    match args {
        [_, to, request] if *to == node.as_bytes() => {
            framing::decode(request).map_err(|why| refuse(format!("the request {why}")))
        }
        _ => Err(refuse(format!("the request is for another node, and this is {node}"))),
    }
}

pub(crate) fn init_reply(stage: Stage) -> Vec<u8> {
    postcard::to_stdvec(&stage).expect("plain data can be written to memory")
}

pub(super) fn rows() -> Vec<Command> {
    vec![
        Command::new("ed.id", 1, Flags::NONE, cluster_id),
        Command::new("ed.ids", 1, Flags::NONE, cluster_ids),
        Command::new("ed.init", 3, Flags::ADMIN | Flags::NO_MULTI, init),
        Command::new("ed.place", -2, Flags::ADMIN | Flags::NO_MULTI, place),
        Command::new("ed.placement", 1, Flags::NONE, show_placement),
    ]
}

/// `ED.INIT node request`. This node is already in a cluster, so it only replies with the cluster's id.
fn init(call: &mut Call, args: Args) -> Result {
    init_request(&call.node.host.cluster.me.id, args)?;
    let stage = Stage::Sealed(call.node.host.cluster.placement().cluster_id);
    call.out().bulk(init_reply(stage));
    Ok(())
}

/// `ED.ID`: the cluster's first id, which no recovery changes. It is also the id of each shard's first history.
fn cluster_id(call: &mut Call, _: Args) -> Result {
    call.note_question_of_id();
    let id = call.node.host.cluster.placement().first_id().to_string();
    call.out().bulk(id);
    Ok(())
}

/// `ED.IDS`: every id by which a client may name the cluster, oldest first.
fn cluster_ids(call: &mut Call, _: Args) -> Result {
    call.note_question_of_id();
    let ids = call.node.host.cluster.desk.ids();
    call.out().array(ids.len());
    ids.iter().for_each(|id| call.out().bulk(id.to_string()));
    Ok(())
}

/// `ED.PLACEMENT`: the latest placement that this node knows. Only an operator sees the users, and the hash seed, with
/// which a client could choose keys that collide.
fn show_placement(call: &mut Call, _: Args) -> Result {
    let mut placement = call.node.host.cluster.placement();
    if !is_operator(call.caller.login.rights, &call.caller.client.permissions.grant()) {
        let placement = std::sync::Arc::make_mut(&mut placement);
        (placement.hash_seed, placement.users) = (None, Default::default());
    }
    let placement = serde_json::to_string(&*placement).expect("a placement is plain data");
    call.out().bulk(placement);
    Ok(())
}

/// `ED.PLACE operation [id version]`: replies with a placement version that includes the operation, or with `PENDING` if the
/// caller should send the operation again. `id` and `version` are an [`OrderName`].
fn place(call: &mut Call, args: Args) -> Result {
    let op: AdminOp = serde_json::from_slice(args[1]).map_err(|error| bad_input(format!("bad operation: {error}")))?;
    if let AdminOp::Users(_) = op {
        return Err(bad_input("bad operation: ACL SETUSER changes users"));
    }
    if let AdminOp::Region(RegionChange::Copy(..)) = op {
        return Err(bad_input("bad operation: only the relay copies users and settings"));
    }
    let name = match args[2..] {
        [] => None,
        [id, after] => Some(OrderName { id: number(id)?, after: number(after)? }),
        _ => return Err(bad_input("syntax error: use ED.PLACE operation [id version]")),
    };
    let (host, logins, client) = (&call.node.host, &call.node.security.logins, call.caller.client.clone());
    let sets_users = matches!(op, AdminOp::Region(RegionChange::Show(_)));
    let detail = match &op {
        _ if sets_users && !has_right(&client, &logins.directory(), SET_USER) => {
            return Err(edkv_wire::ErrorReply::Other(
                "NOPERM a restore replaces the users, so it needs ACL SETUSER".into(),
            )
            .into());
        }
        // The rest has the hashes of passwords.
        AdminOp::Region(RegionChange::Show(shown)) => serde_json::to_string(&shown.0),
        op => serde_json::to_string(op),
    };
    call.caller.describe_for_audit(detail.expect("an operation is plain data"));
    // The meta group may have stored a revocation that this node does not enforce yet.
    let is_allowed = |placement: &Placement| {
        let directory = logins.directory_of(&placement.users);
        has_right(&client, &directory, args) && (!sets_users || has_right(&client, &directory, SET_USER))
    };
    match unless_superseded(call, || rebalance::submit_admin_op_if(host, &op, name, is_allowed)) {
        Ok(Some(Outcome::InForce(version))) => call.out().int(version as i64),
        Ok(Some(Outcome::Pending)) => call.out().simple("PENDING"),
        Ok(Some(Outcome::Refused(why))) => return Err(bad_input(why.to_string())),
        Ok(None) => return Err(lost_right().into()),
        Err(refusal) => return Err(call.refusal_of_meta_group(META_GROUP, refusal).into()),
    }
    Ok(())
}
