//! A *bundle*: one ordered stream of bytes that travels on several TCP connections, its *strands*.
//!
//! While a zone is down, one link carries every sync, and one connection is too frail for that. BBR shrinks its window to four
//! packets for 200 ms in every ten seconds, and a lost packet halves the window of most other algorithms.
//!
//! A link begins as one plain connection, and stays so unless it is [exposed](Exposure) to either. It then says
//! [`Bundling::Begin`], and from there on sends numbered [`Segment`]s. The [`Spreader`] fills the widest strand first,
//! and asks for more strands when none has room. What is stuck on one strand is sent again on another.
//!
//! The listener's [`Reassembly`] gives each byte once, in order, and nothing after a gap. That is all that one connection
//! promises, so nothing above this layer can tell the difference.

mod segments;
mod spreader;
mod window;

use edkv_wire::Version;
use serde::{Deserialize, Serialize};

pub use self::segments::{MAX_AHEAD, Position, Reassembly, Segment};
pub use self::spreader::{MAX_STRANDS, Spreader};
pub use self::window::{Exposure, Window};

/// How a connection becomes a strand. Each names the bundle, by a number that its dialler has drawn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Bundling {
    /// Segments follow. The listener's answers stay on this connection, and the bundle lasts no longer than it does.
    Begin(u64),
    /// The first frame of a further strand. The listener answers with one byte, and then segments follow.
    Join(u64),
}

impl Bundling {
    /// The first cluster version in which a node may send these.
    pub const SINCE: Version = Version::FOURTH;
}
