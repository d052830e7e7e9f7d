//! How a member introduces itself to a node that was away when the member was added, and that can reach no member which
//! it knows. The introduction follows the refusal in the [handshake](super::handshake), and the next dial is welcome.
//!
//! ```text
//! listener: refused: ... this cluster has no such node
//! dialler:  <the listener's watchword>
//! listener: go on
//! dialler:  <its placement>
//! ```
//!
//! With TLS, the listener has proved its id by then, so [the watchword](edkv_core::bootstrap::Watchwords) goes only to
//! its owner.

use std::io;

use edkv_secure::Stream;

use super::line_check::LineCheck;
use super::lines::{read_line, read_long_line};
use crate::state::Cluster;

const GO_ON: &str = "go on";

/// The dialler's side, towards the node with this number.
pub(super) async fn introduce_to(
    cluster: &Cluster,
    listener: u32,
    stream: &mut Stream,
    lines: LineCheck,
) -> io::Result<()> {
    let Some(watchword) = cluster.watchwords.of(listener) else { return Ok(()) };
    lines.send(stream, &serde_json::to_string(&watchword)?).await?;
    if lines.verify(&read_line(stream).await?)? == GO_ON {
        lines.send(stream, &serde_json::to_string(&*cluster.placement())?).await?;
    }
    Ok(())
}

/// The listener's side. Nothing long is read from a caller that lacks the watchword.
pub(super) async fn hear_introduction(cluster: &Cluster, stream: &mut Stream, lines: LineCheck) -> io::Result<()> {
    let watchword = serde_json::from_str(lines.verify(&read_line(stream).await?)?)?;
    // The holder of a revoked key may have learnt any watchword, even a new one, from a member that got the list late.
    let may_have_leaked = cluster.peer_tls.as_ref().is_some_and(|tls| tls.certificate().has_revocation_list());
    if !may_have_leaked && cluster.watchwords.is_own(&cluster.placement(), watchword) {
        lines.send(stream, GO_ON).await?;
        let offered = serde_json::from_str(lines.verify(&read_long_line(stream).await?)?)?;
        cluster.placement().replaced_by(offered).into_iter().for_each(|later| cluster.learn(later));
    }
    Ok(())
}
