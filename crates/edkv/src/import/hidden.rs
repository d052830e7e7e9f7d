//! Keys that the source's user may not read. Redis's scans list those. An edkv's leave them out, so they cannot even be named.

use anyhow::{Result, bail};
use edkv_client::{Connection, Reply};

/// Fails unless the user may read every key that could match `pattern`.
///
/// A user cannot list its own rules. So this tries the shortest key with the pattern's beginning, and one that goes on in a way
/// that only a `*` matches.
pub(super) async fn check_hides_no_key(connection: &mut Connection, pattern: &[u8]) -> Result<()> {
    let beginning = Vec::from_iter(pattern.iter().copied().take_while(|byte| !b"*?[\\".contains(byte)));
    let mut ending = Vec::from_iter((0..=u8::MAX).filter(|_| beginning != pattern));
    fastrand::shuffle(&mut ending);
    for key in [[&beginning[..], &ending].concat(), beginning] {
        // Rights are checked before slots, so a redirect shows that the key is allowed.
        if let Reply::Error(error) = connection.call(&[&b"GET"[..], &key]).await?
            && error.code() == "NOPERM"
        {
            bail!(
                "its user may not read every key, and its scans hide the others. Give the user `~*`, or name the keys to \
                 copy with --match"
            );
        }
    }
    Ok(())
}
