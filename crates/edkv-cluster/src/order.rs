//! Recognising an admin operation that is sent again.
//!
//! A caller repeats its operation until the operation is durable. Somebody else may undo it meanwhile, and the repeat must
//! not apply it a second time. So the caller names its *order*, and the placement keeps the names of the latest orders.

use serde::{Deserialize, Serialize};

use crate::BadAdminOp;

/// The placement remembers this many orders.
const KEPT_ORDERS: usize = 1000;

/// Names one order, in every attempt to submit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderName {
    /// A random number.
    pub id: u64,
    /// A version of the placement from before the first attempt.
    pub after: u64,
}

/// An order that has changed the placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedOrder {
    /// See [`OrderName::id`].
    pub id: u64,
    /// The placement version that the order made.
    pub revision: u64,
}

impl OrderName {
    /// Whether this order is among the `applied` ones. Fails if it is so old that it may have been applied and forgotten.
    pub(crate) fn is_among(self, applied: &[AppliedOrder]) -> Result<bool, BadAdminOp> {
        if applied.iter().any(|it| it.id == self.id) && !mutant::on("apply-an-order-again") {
            return Ok(true);
        }
        // Every order that has been forgotten made an earlier version than the oldest that is kept.
        if applied.len() >= KEPT_ORDERS && self.after.saturating_add(1) < applied[0].revision {
            let why =
                format!("{KEPT_ORDERS} operations have come since this one was given, so it may have been applied");
            return Err(BadAdminOp(format!("{why}; look at the cluster, and give it again if it is still wanted")));
        }
        Ok(false)
    }
}

/// Adds `later` orders, oldest first, to the `applied` ones.
pub(crate) fn remember(applied: &mut Vec<AppliedOrder>, later: impl IntoIterator<Item = AppliedOrder>) {
    applied.extend(later);
    applied.drain(..applied.len().saturating_sub(KEPT_ORDERS));
}
