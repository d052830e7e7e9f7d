//! What calls return.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Loss, NodeInfo, Receipt};
use tokio::sync::oneshot;

use crate::Error;
use crate::call::{Decoded, Outcome};

/// An answer that comes with a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer<T> {
    /// A get's value, or whether a delete found its key.
    pub value: T,
    /// What to sync from, or ask the fate of.
    pub receipt: Receipt,
    /// The node that answered.
    pub node: Arc<NodeInfo>,
}

/// An answer without a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response<T> {
    /// What the node said.
    pub value: T,
    /// The node that said it.
    pub node: Arc<NodeInfo>,
}

/// The verdict on a receipt. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is permanent.
    Durable,
    /// A failover erased it.
    Lost(Loss),
}

/// A call that is under way. Await it for its result.
///
/// The call began when it was made, not when this is first polled, and it goes on if this is dropped.
#[must_use = "the call goes on regardless, but only awaiting it tells whether it worked"]
pub struct Pending<T> {
    pub(crate) outcome: oneshot::Receiver<Outcome>,
    pub(crate) convert: fn(Response<Decoded>) -> T,
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = Pin::new(&mut self.outcome).poll(context);
        outcome.map(|outcome| outcome.expect("the router finishes every call").map(self.convert))
    }
}

/// The conversions for [`Pending`]. Each relies on the call's `Shape` having been checked.
impl Response<Decoded> {
    pub(crate) fn receipt_only(self) -> Answer<()> {
        self.with_receipt(drop)
    }

    pub(crate) fn stored_value(self) -> Answer<Option<Vec<u8>>> {
        self.with_receipt(|reply| if let Reply::Bulk(value) = reply { Some(value) } else { None })
    }

    pub(crate) fn existed(self) -> Answer<bool> {
        self.with_receipt(|reply| reply == Reply::Int(1))
    }

    pub(crate) fn fate(self) -> Response<Fate> {
        let value = match self.value.reply {
            Reply::Error(ErrorReply::Lost(loss)) => Fate::Lost(loss),
            _ => Fate::Durable,
        };
        Response { value, node: self.node }
    }

    pub(crate) fn reply(self) -> Response<Reply> {
        Response { value: self.value.reply, node: self.node }
    }

    fn with_receipt<T>(self, convert: impl FnOnce(Reply) -> T) -> Answer<T> {
        let receipt = self.value.receipt.expect("this shape of reply has a receipt");
        Answer { value: convert(self.value.reply), receipt, node: self.node }
    }
}
