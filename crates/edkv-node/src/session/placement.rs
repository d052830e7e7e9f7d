//! The commands behind `edkv node`: reading the placement, and giving orders about it. Both speak JSON.

use edkv_cluster::Order;

use super::{Args, Session, Stop, bad_input};
use crate::placing::{self, Outcome};

impl Session<'_> {
    /// `ED.PLACEMENT`: the latest that this node has heard of.
    pub(super) fn show_placement(&mut self, _: Args) -> Result<(), Stop> {
        let placement = serde_json::to_string(&*self.node.placement()).expect("a placement is plain data");
        self.out().bulk(placement);
        Ok(())
    }

    /// `ED.PLACE order`: a version in which the order is in force, or `PENDING` if it should be given again.
    pub(super) fn place(&mut self, args: Args) -> Result<(), Stop> {
        let order: Order = serde_json::from_slice(args[1]).map_err(|error| bad_input(format!("bad order: {error}")))?;
        self.audit(serde_json::to_string(&order).expect("an order is plain data"));
        match placing::take_order(self.node, &order) {
            Ok(Outcome::InForce(version)) => self.out().int(version as i64),
            Ok(Outcome::Pending) => self.out().simple("PENDING"),
            Ok(Outcome::Refused(why)) => return Err(bad_input(why.to_string())),
            Err(refusal) => return Err(self.explain_for(self.node.registry_number(), 0, refusal).into()),
        }
        Ok(())
    }
}
