//! `ED.PLACEMENT` and `ED.PLACE`, by which `edkv node` and `edkv config` read and change the placement, in JSON. Also
//! `ED.INIT`, which acts only on a node that is not yet in a cluster (see `lifecycle/startup/`).

use std::time::Duration;

use edkv_cluster::AdminOp;
use edkv_core::bootstrap::{Request, Stage};
use edkv_core::framing;
use edkv_core::rebalance::{self, Outcome};
use edkv_wire::ErrorReply;

use super::{Args, Session, Stop, bad_input};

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

/// After this long, the same operation on the same connection is a new order.
const REPEAT_WITHIN: Duration = Duration::from_secs(1);

impl Session {
    /// `ED.INIT node request`. This node is already in a cluster, so it only replies with the cluster's id.
    pub(super) fn init(&mut self, args: Args) -> Result<(), Stop> {
        init_request(&self.cluster.me.id, args)?;
        let stage = Stage::Sealed(self.cluster.placement().cluster_id);
        self.out().bulk(init_reply(stage));
        Ok(())
    }

    /// `ED.ID`: the cluster's id, which is also the id of each shard's first history.
    pub(super) fn cluster_id(&mut self, _: Args) -> Result<(), Stop> {
        let id = self.cluster.placement().cluster_id.to_string();
        self.out().bulk(id);
        Ok(())
    }

    /// `ED.PLACEMENT`: the latest placement that this node knows.
    pub(super) fn show_placement(&mut self, _: Args) -> Result<(), Stop> {
        let placement = serde_json::to_string(&*self.cluster.placement()).expect("a placement is plain data");
        self.out().bulk(placement);
        Ok(())
    }

    /// `ED.PLACE operation`: replies with a placement version that includes the operation, or with `PENDING` if the
    /// caller should send the operation again, best on the same connection.
    pub(super) fn place(&mut self, args: Args) -> Result<(), Stop> {
        let op: AdminOp =
            serde_json::from_slice(args[1]).map_err(|error| bad_input(format!("bad operation: {error}")))?;
        self.audit(serde_json::to_string(&op).expect("an operation is plain data"));
        let (host, now) = (&self.context.host, crate::clock::now().time);
        let mut written = self.admin_op.take().filter(|it| now - it.1 < REPEAT_WITHIN).map(|it| it.0);
        let outcome = self.unless_superseded(|| rebalance::submit_admin_op(host, &op, &mut written));
        // Without a ticket, nothing shows that the next operation is a repeat, and not a new order.
        self.admin_op = written.filter(|_| self.known_leads.is_some()).map(|it| Box::new((it, now)));
        match outcome {
            Ok(Outcome::InForce(version)) => self.out().int(version as i64),
            Ok(Outcome::Pending) => self.out().simple("PENDING"),
            Ok(Outcome::Refused(why)) => return Err(bad_input(why.to_string())),
            Err(refusal) => return Err(self.refusal_reply_for(self.cluster.meta_group_number(), 0, refusal).into()),
        }
        Ok(())
    }
}
