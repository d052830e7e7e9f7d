//! One command of the store, as a request runs it.

use edkv_store::{CommandError, Spec, Transaction};
use edkv_wire::resp::Writer;

/// A command of the store, and the form of its reply.
#[derive(Clone, Copy)]
pub struct DataCommand {
    /// The store's row for the command.
    pub spec: &'static Spec,
    /// Whether the reply, unless it is an error, begins an array of two. The caller adds the receipt.
    pub has_receipt: bool,
}

impl DataCommand {
    /// If the reply is the command's own error, also returns its text.
    #[inline(always)]
    pub(super) fn run(self, args: &[&[u8]], keys: &mut Transaction, out: &mut Writer) -> Result<(), String> {
        let start = out.len();
        if self.has_receipt {
            out.array(2);
        }
        keys.try_run(self.spec, args, out).map_err(|error| Self::fail(error, start, keys, out))
    }

    /// Replaces the reply from `start` on by `error`, and returns its text.
    #[cold]
    fn fail(error: CommandError, start: usize, keys: &mut Transaction, out: &mut Writer) -> String {
        // Truncating would also forget that an earlier part of the reply was dropped for lack of memory.
        if out.overflow().is_none() {
            out.truncate(start);
        }
        let text = error.to_string();
        keys.write_error(error, out);
        text
    }
}
