//! The server's side of `edkv import`.

use edkv_session::{Args, Flags, Result, bad_input, number};
use edkv_wire::import::{GUARDED, UNDOING};

use super::{Call, Command};
use crate::state::Imported;

const COMMAND: &str = "ed.imported";

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new(COMMAND, 3, Flags::DATA | Flags::WRITE | Flags::NO_MULTI, imported)]
}

/// `ED.IMPORTED serial digest` offers this node a record of the last import. The reply is the greatest record on its disk.
fn imported(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    let cluster = call.node.host.cluster;
    let saved = cluster.imported.offer([number(args[1])?, number(args[2])?], &cluster.placement());
    call.out().array(saved.len());
    saved.into_iter().for_each(|part| call.out().int(part as i64));
    Ok(())
}

/// See [`edkv_session::Caller::announce_write`]. `client` is the connection's name.
#[inline]
pub(super) fn announce_write(record: &Imported, client: &[u8], command: &str) -> Result<bool> {
    if client != GUARDED.as_bytes() {
        return Ok(!record.watches_writes() || client == UNDOING.as_bytes() || command == COMMAND || record.note_use());
    }
    if command == COMMAND {
        return Ok(true);
    }
    let has_checked_leads = record.has_checked_leads();
    if record.is_used() {
        return Err(bad_input("another client has written during the import; only --undo-later-writes may undo that"));
    }
    Ok(has_checked_leads)
}
