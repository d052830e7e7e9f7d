//! The server's side of `edkv import`.

use edkv_session::{Args, Flags, Result, number};

use super::{Call, Command};

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("ed.imported", 3, Flags::DATA | Flags::WRITE | Flags::NO_MULTI, imported)]
}

/// `ED.IMPORTED serial digest` offers this node a record of the last import. The reply is the greatest record on its disk.
fn imported(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    let saved = call.node.host.cluster.imported.offer([number(args[1])?, number(args[2])?]);
    call.out().array(saved.len());
    saved.into_iter().for_each(|part| call.out().int(part as i64));
    Ok(())
}
