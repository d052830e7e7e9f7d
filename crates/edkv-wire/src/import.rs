//! What `edkv import` and a node agree on, so that no import undoes the write of another client.

/// The name of an import's connections. A node refuses its writes once the node's record is [`USED`].
pub const GUARDED: &str = "edkv-import";
/// The same, for an import that the operator has told to undo the writes of others. No node refuses it.
pub const UNDOING: &str = "edkv-import-undoing";
/// A node sets this bit in the second number of its `ED.IMPORTED` record, before it lets any other client write.
pub const USED: u64 = 1 << 40;
/// A node shows this bit there if it has restarted since it took the record. It may then have missed a write: a crash can
/// erase the note, an earlier build makes none, and the disk may be an old copy. It also shows the bit if a node has been
/// added since then.
pub const RESTARTED: u64 = 1 << 41;
/// A node carries [`USED`] over to a later record, unless the serial number has grown by at least this much.
pub const FRESH_START: u64 = 1 << 32;
