//! Helpers for building expected replies, and for reading values from replies.

use anyhow::{Context, Result};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

pub(crate) fn ok() -> Reply {
    Reply::Simple("OK".to_owned())
}

pub(crate) fn bulk(text: &str) -> Reply {
    Reply::Bulk(text.into())
}

pub(crate) fn is_refusal(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.is_refusal() || error.code() == "ASK")
}

pub(crate) fn is_lost(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Lost(_)))
}

/// The receipt in the reply to `ED.SET`, `ED.GET`, `ED.MARK` or `ED.SYNC`.
pub(crate) fn receipt(reply: &Reply) -> Result<String> {
    let last = reply.as_array().and_then(<[_]>::last).unwrap_or(reply);
    Ok(last.as_str().with_context(|| format!("there is no receipt in {reply:?}"))?.to_owned())
}
