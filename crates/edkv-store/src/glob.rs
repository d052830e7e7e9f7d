//! [Redis's glob patterns](edkv_wire::glob), within a command's bound on work.

use crate::work::{COMPARISON, TooMuchWork, Work};

/// Whether `text` matches the glob `pattern`.
pub fn matches(pattern: &[u8], text: &[u8], work: &mut Work) -> Result<bool, TooMuchWork> {
    edkv_wire::glob::matches(pattern, text, |comparisons| work.pay(COMPARISON * comparisons))
}
