//! The quick way for small strings, which most keys are. A whole step of a scan shares each round trip, with no task for any key.
//!
//! Whatever is unusual about a key is left to [the general way](super::pass), so this decides no error and no conflict.

use edkv_client::{Client, Error, Reply};
use edkv_wire::MAX_KEY_BYTES;
use edkv_wire::resp::encode_request;

use super::Fault;
use super::pipeline::Pipeline;
use super::target::looks_temporary;

/// The longest string that goes this way.
const SMALL: usize = 2048;

pub(super) struct SmallString<'a> {
    pub(super) key: &'a [u8],
    value: Vec<u8>,
    /// As `PEXPIRETIME` gives it.
    expire_time: i64,
}

/// Divides `keys` into the small strings, with their values, and the others.
pub(super) async fn read<'a>(
    from: &Pipeline,
    keys: Vec<&'a [u8]>,
) -> Result<(Vec<SmallString<'a>>, Vec<&'a [u8]>), Fault> {
    let is_usual = |key: &&[u8]| from.has_expire_time() && key.len() <= MAX_KEY_BYTES && !looks_temporary(key);
    let (usual, mut others): (Vec<_>, Vec<_>) = keys.into_iter().partition(is_usual);
    let ask = async |names: &[&str], keys: &[&[u8]]| {
        let mut encoded = Vec::new();
        keys.iter().for_each(|key| names.iter().for_each(|name| encode_request(&mut encoded, &[name.as_bytes(), key])));
        from.exchange(encoded, names.len() * keys.len()).await
    };
    let (mut small, mut strings) = (Vec::new(), Vec::new());
    for (&key, length) in usual.iter().zip(ask(&["STRLEN"], &usual).await?) {
        if length.as_int().is_some_and(|it: usize| it <= SMALL) { small.push(key) } else { others.push(key) }
    }
    let mut replies = ask(&["GET", "PEXPIRETIME"], &small).await?.into_iter();
    for key in small {
        match (replies.next(), replies.next()) {
            (Some(Reply::Bulk(value)), Some(Reply::Int(expire_time @ -1..))) => {
                strings.push(SmallString { key, value, expire_time });
            }
            _ => others.push(key),
        }
    }
    Ok((strings, others))
}

impl SmallString<'_> {
    pub(super) fn expires_at(&self) -> Option<i64> {
        (self.expire_time != -1).then_some(self.expire_time)
    }

    /// Sends the string at once. The future tells whether it was stored.
    pub(super) fn write(
        &self,
        client: &Client,
        may_replace: bool,
    ) -> impl Future<Output = Result<bool, Fault>> + use<> {
        let (time, mut args) = (self.expires_at().map(|time| time.to_string()), Vec::with_capacity(4));
        args.push(&self.value[..]);
        args.extend(time.iter().flat_map(|time| [b"PXAT", time.as_bytes()]));
        args.extend((!may_replace).then_some(&b"NX"[..]));
        let reply = client.command("SET", self.key, &args);
        async { Ok(unless_rejected(reply.await)?.is_some_and(|it| it.value != Reply::Nil)) }
    }

    /// Asks edkv at once. The future tells whether edkv holds exactly this string.
    pub(super) fn verify(&self, client: &Client) -> impl Future<Output = Result<bool, Fault>> {
        let [value, time] = ["GET", "PEXPIRETIME"].map(|name| client.command(name, self.key, &[]));
        async {
            let (value, time) = (unless_rejected(value.await)?, unless_rejected(time.await)?);
            Ok(value.is_some_and(|it| it.value.as_bytes() == Some(&self.value))
                && time.is_some_and(|it| it.value == Reply::Int(self.expire_time)))
        }
    }
}

fn unless_rejected<T>(outcome: Result<T, Error>) -> Result<Option<T>, Fault> {
    match outcome {
        Err(Error::Rejected(_)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
