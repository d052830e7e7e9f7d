//! A collection that a command has looked up, and may then edit.

use super::fields::Fields;
use super::ordered::Ordered;
use crate::commands::{Error, Result};
use crate::effect::{Change, Kind};
use crate::record::{Kept, Record};
use crate::transaction::Transaction;

/// Fails if there is a record, and it has another type than `kind`.
#[inline(always)]
pub(super) fn of_type(record: Option<Record>, kind: Kind) -> Result<Option<Record>> {
    if record.is_some_and(|record| record.kind().of_type() != kind) { Err(Error::WRONG_TYPE) } else { Ok(record) }
}

/// A key that holds a collection of one type, or nothing. A missing key has no elements.
pub(super) struct Opened<'k> {
    pub key: &'k [u8],
    pub kind: Kind,
    record: Option<Kept>,
}

impl<'k> Opened<'k> {
    #[inline(always)]
    pub(super) fn new(transaction: &mut Transaction, key: &'k [u8], kind: Kind) -> Result<Self> {
        let record = of_type(transaction.get(key)?, kind)?;
        Ok(Self::of(key, record.map_or(kind, Record::kind), record))
    }

    #[inline(always)]
    pub(super) fn of(key: &'k [u8], kind: Kind, record: Option<Record>) -> Self {
        Self { key, kind, record: record.map(Record::keep) }
    }

    #[inline(always)]
    pub(super) fn exists(&self) -> bool {
        self.record.is_some()
    }

    #[inline(always)]
    pub(super) fn has_expiring_fields(&self) -> bool {
        self.kind == Kind::ExpiringFields
    }

    /// Lets the edits of a hash hold expiries.
    #[inline(always)]
    pub(super) fn allow_expiring_fields(&mut self) {
        self.kind = Kind::ExpiringFields;
    }

    #[inline(always)]
    pub(super) fn fields(&self) -> Fields<'_> {
        Fields::of(self.record.as_ref().map(Kept::record))
    }

    #[inline(always)]
    pub(super) fn ordered(&self) -> Ordered<'_> {
        Ordered::of(self.record.as_ref().map(Kept::record))
    }

    /// Applies the edits in `body`, if there are any. The key keeps its expiry.
    #[inline(always)]
    pub(super) fn write(self, transaction: &mut Transaction, body: &[u8]) -> Result {
        let Self { key, kind, record } = self;
        // This drops the record. While it was shared, no edit could be made in place.
        let expires_at = record.and_then(|kept| kept.record().expires_at());
        if !body.is_empty() {
            transaction.write(Change { kind, key, expires_at, body })?;
        }
        Ok(())
    }
}
