//! The values that calls return.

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
    /// The value that a get read, or whether a delete found its key.
    pub value: T,
    /// The receipt to pass to a sync or a fate.
    pub receipt: Receipt,
    /// The node that answered.
    pub node: Arc<NodeInfo>,
}

/// An answer without a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response<T> {
    /// The reply.
    pub value: T,
    /// The node that replied.
    pub node: Arc<NodeInfo>,
}

/// Whether a receipt is durable or lost. A fate never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No failover can erase the operation.
    Durable,
    /// A failover erased the operation.
    Lost(Loss),
}

/// A call in progress. Await this future for the result.
///
/// The call starts when it is made, not when the future is first polled, and continues if the future is dropped.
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

/// The conversions for [`Pending`]. Each assumes that the reply has been checked against the call's `Shape`.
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
