//! How commands open a hash, by the rules for [expired elements](crate::types::expiring).

use crate::commands::{Call, Result};
use crate::effect::{Kind, decode, encode};
use crate::transaction::Transaction;
use crate::transaction::postponing::Later;
use crate::types::expiring::Expiring;
use crate::types::fields::effect::Field;
use crate::types::{Opened, fields};

impl<'k> Expiring<'k> for Opened<'k> {
    fn peek(transaction: &mut Transaction, key: &'k [u8]) -> Result<Self> {
        Self::new(transaction, key, Kind::Fields)
    }

    fn expiry_of(&self, name: &[u8]) -> Option<u64> {
        self.fields().field(name).expires_at
    }

    fn expired(&self, now_ms: u64, limit: usize) -> Vec<&[u8]> {
        self.fields().expired(now_ms, limit)
    }
}

/// The hash at the first key, in which none of `names` has expired.
#[inline]
pub(super) fn open_fields<'k, 'n>(
    call: &mut Call<'k, '_>,
    names: impl IntoIterator<Item = &'n &'n [u8]>,
) -> Result<Opened<'k>> {
    let hash = fields::open(call, Kind::Fields)?;
    if !hash.has_expiring_fields() {
        return Ok(hash);
    }
    hash.without_expired_among(call.transaction, call.args[0], names.into_iter().copied())
}

/// The hash at the first key, in which no field has expired.
pub(super) fn open<'k>(call: &mut Call<'k, '_>) -> Result<Opened<'k>> {
    let hash = fields::open(call, Kind::Fields)?;
    if hash.has_expiring_fields() { hash.without_expired(call.transaction, call.args[0]) } else { Ok(hash) }
}

/// The value of one field of the hash at `key`.
pub(crate) fn copy_of_field(transaction: &mut Transaction, key: &[u8], name: &[u8]) -> Result<Option<Vec<u8>>> {
    let hash = Opened::peek(transaction, key)?;
    transaction.pay(hash.fields().search_cost() + 8 * name.len())?;
    let hash = hash.without_expired_among(transaction, key, std::iter::once(name))?;
    Ok(hash.fields().get(name).map(<[u8]>::to_vec))
}

/// Gives the fields that `body` edits their `later` expiries.
pub(crate) fn postpone_fields(transaction: &mut Transaction, key: &[u8], body: &[u8], later: Later) -> Result {
    let (hash, mut edits) = (Opened::peek(transaction, key)?, Vec::new());
    for (Field { name, expires_at, .. }, _) in decode::<Field>(body) {
        let field = hash.fields().field(name);
        if let Some(at) = later(expires_at, field.expires_at) {
            encode(&Field { expires_at: Some(at), ..field }, &mut edits);
        }
    }
    hash.write(transaction, &edits)
}
