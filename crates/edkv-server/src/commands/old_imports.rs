//! The `edkv import` of release 0.1.0, which relies on the nodes to refuse its writes once another client has written.
//! This build keeps no such record, so it takes none of that command's writes. The next release can delete this file.

use edkv_core::standby::Writer;

use super::Call;

/// The names that the command gives its connections, by `HELLO`.
const NAMES: [&[u8]; 2] = [b"edkv-import", b"edkv-import-undoing"];

pub(super) fn bar_if_named(call: &mut Call, name: &[u8]) {
    if NAMES.contains(&name) {
        call.write_as(Writer::BARRED);
    }
}
