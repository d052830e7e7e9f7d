//! Keys that a user may not read. Redis's scans list those. An edkv's leave them out, so they cannot even be named.

use anyhow::{Result, bail};
use edkv_client::{Client, Connection, Error, ReadCommands, Reply};

/// A user cannot list its own rules. So it tries `pattern` with each `*` left out, and with each filled in a way that only a `*`
/// matches. Any other wildcard counts as a `*` that ends the pattern, and so does the third of four `*`, to keep the key short.
fn probes(pattern: &[u8]) -> [Vec<u8>; 2] {
    let plain = pattern.iter().position(|byte| b"?[\\".contains(byte));
    let pattern = plain.map_or(pattern.to_vec(), |end| [&pattern[..end], b"*"].concat());
    let mut parts = Vec::from_iter(pattern.split(|&byte| byte == b'*'));
    if parts.len() > 4 {
        parts.truncate(3);
        parts.push(b"");
    }
    let mut filling = Vec::from_iter(0..=u8::MAX);
    fastrand::shuffle(&mut filling);
    [parts.join(&filling[..]), parts.concat()]
}

/// Whether the target's user may not read every key that could match `pattern`.
pub(super) async fn target_hides_keys(client: &Client, pattern: &[u8]) -> Result<bool> {
    // `EXISTS` passes with the right to write, and a selector may allow either command without the scan.
    for (key, command) in probes(pattern).iter().flat_map(|key| [(key, "GET"), (key, "EXISTS")]) {
        match client.query(command, key, &[]).await {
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
