//! Elements that expire by themselves: the members of a sorted set, and the fields of a hash.
//!
//! No reply shows an expired element, and no reply shows an expiry that is not in the log. So a command logs the removal
//! of each expired element that could affect its reply:
//!
//! | The reply depends on | Use | Removes |
//! |---|---|---|
//! | The elements that the command names | [`Expiring::without_expired_among`] | Those elements, if expired |
//! | The elements that a search or scan meets | [`remove_met`] | The expired elements that were met |
//! | Ranks, counts, or every element | [`Expiring::without_expired`] | Every expired element |
//!
//! A command that finds over [`most_expired`] waits for the leader's background expiry, which takes that collection first. A collection in which every element
//! has expired is an expired key, and one change deletes it.

mod index;

use std::collections::BTreeSet;

pub(crate) use self::index::{Deadlines, Expiries, Name};
use crate::commands::Result;
use crate::effect::Change;
use crate::transaction::Transaction;
use crate::varint;

/// The most expired elements that one command removes, besides those that it names.
const MAX_EXPIRED: usize = 256;

/// The most expired elements that the next command of `transaction` removes. A wait undoes the transaction, so the
/// background expiry would never find the members that the transaction itself has stored.
pub(super) fn most_expired(transaction: &Transaction) -> usize {
    MAX_EXPIRED + transaction.late_members
}

/// A collection that a command has looked up, and whose elements may have expired.
pub(super) trait Expiring<'k>: Sized {
    /// The collection at `key`, expired elements included.
    fn peek(transaction: &mut Transaction, key: &'k [u8]) -> Result<Self>;

    /// The expiry of the element called `name`, if the element exists and has one.
    fn expiry_of(&self, name: &[u8]) -> Option<u64>;

    /// Up to `limit` elements that have expired.
    fn expired(&self, now_ms: u64, limit: usize) -> Vec<&[u8]>;

    /// The collection, in which none of `names` has expired. The caller pays for looking them up.
    #[inline]
    fn without_expired_among<'n>(
        self,
        transaction: &mut Transaction,
        key: &'k [u8],
        names: impl Iterator<Item = &'n [u8]>,
    ) -> Result<Self> {
        let now_ms = transaction.shown_from_ms();
        if !transaction.may_have_expired_keys() || self.expired(now_ms, 1).is_empty() {
            return Ok(self);
        }
        let expired: BTreeSet<_> = names.filter(|name| self.expiry_of(name).is_some_and(|at| at < now_ms)).collect();
        if expired.is_empty() {
            return Ok(self);
        }
        drop(self);
        remove(transaction, key, &removal_of(expired))?;
        Self::peek(transaction, key)
    }

    /// The collection, in which no element has expired.
    fn without_expired(self, transaction: &mut Transaction, key: &'k [u8]) -> Result<Self> {
        if !transaction.may_have_expired_keys() {
            return Ok(self);
        }
        let expired = self.expired(transaction.shown_from_ms(), most_expired(transaction) + 1);
        if expired.is_empty() {
            return Ok(self);
        }
        check_count(transaction, key, expired.len())?;
        let body = removal_of(expired);
        drop(self);
        remove(transaction, key, &body)?;
        Self::peek(transaction, key)
    }
}

/// Removes the expired elements that a search or a scan has met.
pub(super) fn remove_met<'n>(
    transaction: &mut Transaction,
    key: &[u8],
    names: impl ExactSizeIterator<Item = &'n [u8]>,
) -> Result {
    check_count(transaction, key, names.len())?;
    remove(transaction, key, &removal_of(names))
}

/// Appends the removal of an element to the body of a change. Sorted sets and hashes encode that alike.
pub(super) fn encode_removal(name: &[u8], body: &mut Vec<u8>) {
    varint::put_bytes(name, body);
    varint::put_option(None, body, varint::put);
}

fn check_count(transaction: &mut Transaction, key: &[u8], expired: usize) -> Result {
    if expired > most_expired(transaction) { Err(transaction.wait_for_expiry_of(key).into()) } else { Ok(()) }
}

fn removal_of<'n>(names: impl IntoIterator<Item = &'n [u8]>) -> Vec<u8> {
    let mut body = Vec::new();
    names.into_iter().for_each(|name| encode_removal(name, &mut body));
    body
}

fn remove(transaction: &mut Transaction, key: &[u8], body: &[u8]) -> Result {
    if body.is_empty() {
        return Ok(());
    }
    transaction.check_no_doubt()?;
    if let Some(record) = transaction.get(key)? {
        let change = Change { kind: record.kind(), key, expires_at: record.expires_at(), body };
        transaction.write(change)?;
    }
    Ok(())
}
