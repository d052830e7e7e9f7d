//! Keys that a user may not read. Redis's scans list those. An edkv's leave them out, so they cannot even be named.

use anyhow::{Result, bail};
use edkv_client::{Client, Connection, Error, ReadCommands, Reply};

/// A user cannot list its own rules. So it tries the shortest key with the beginning of `pattern`, and one that goes on in a way
/// that only a `*` matches.
fn probes(pattern: &[u8]) -> [Vec<u8>; 2] {
    let beginning = Vec::from_iter(pattern.iter().copied().take_while(|byte| !b"*?[\\".contains(byte)));
    let mut ending = Vec::from_iter((0..=u8::MAX).filter(|_| beginning != pattern));
    fastrand::shuffle(&mut ending);
    [[&beginning[..], &ending].concat(), beginning]
}

/// Whether the target's user may not read every key that could match `pattern`.
pub(super) async fn target_hides_keys(client: &Client, pattern: &[u8]) -> Result<bool> {
    for key in probes(pattern) {
        match client.query("GET", key, &[]).await {
            Err(Error::Rejected(error)) if error.code() == "NOPERM" => return Ok(true),
            Err(Error::Rejected(error)) if error.code() == "WRONGTYPE" => {}
            outcome => drop(outcome?),
        }
    }
    Ok(false)
}

/// Fails unless the source's user may read every key that could match `pattern`.
pub(super) async fn check_hides_no_key(connection: &mut Connection, pattern: &[u8]) -> Result<()> {
    for key in probes(pattern) {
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
