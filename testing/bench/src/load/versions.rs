//! Which versions a get of one key may return.
//!
//! The puts of a key carry increasing versions. But two puts in flight together may be applied in either order, and an
//! unanswered put may be applied at any time. So an acknowledged put supersedes a version only if that version and all
//! earlier ones were answered before the put was sent. A get must return a version that has been sent, and that was not
//! yet superseded when the get was sent.

use smallvec::SmallVec;

/// The versions of one key, counted from 1.
#[derive(Default)]
pub(crate) struct Versions {
    newest_sent: u32,
    oldest_visible: u32,
    /// The puts that may still be applied, oldest first.
    open: SmallVec<[u32; 4]>,
}

/// A put that has been sent. If the outcome stays unknown, just drop this value: the put then stays open permanently.
#[derive(Clone, Copy)]
pub(crate) struct OpenPut {
    pub(crate) version: u32,
    supersedes_below: u32,
}

/// A get that has been sent.
#[derive(Clone, Copy)]
pub(crate) struct OpenGet {
    oldest_allowed: u32,
}

/// What is wrong with the answer to a get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Wrong {
    #[error("returned version {got}, although version {oldest_allowed} or later had been acknowledged")]
    Stale { got: u32, oldest_allowed: u32 },
    #[error("returned version {0}, which was never sent")]
    Invented(u32),
    #[error("returned nothing, or a value from an earlier run")]
    Unwritten,
    #[error("returned a value that no run wrote to that key")]
    Foreign,
}

impl Versions {
    pub(crate) fn begin_put(&mut self) -> OpenPut {
        self.newest_sent += 1;
        self.open.push(self.newest_sent);
        OpenPut { version: self.newest_sent, supersedes_below: self.open[0] }
    }

    pub(crate) fn acknowledged(&mut self, put: OpenPut) {
        self.oldest_visible = self.oldest_visible.max(put.supersedes_below);
        self.close(put);
    }

    /// Records that a put will not be applied in future, because the put has been applied or refused.
    pub(crate) fn close(&mut self, put: OpenPut) {
        if let Ok(at) = self.open.binary_search(&put.version) {
            self.open.remove(at);
        }
    }

    pub(crate) fn begin_get(&self) -> OpenGet {
        OpenGet { oldest_allowed: self.oldest_visible }
    }

    pub(crate) fn judge(&self, OpenGet { oldest_allowed }: OpenGet, got: u32) -> Result<(), Wrong> {
        match got {
            _ if got > self.newest_sent => Err(Wrong::Invented(got)),
            _ if got < oldest_allowed => Err(Wrong::Stale { got, oldest_allowed }),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowed(versions: &Versions) -> Vec<u32> {
        (1..10).filter(|&version| versions.judge(versions.begin_get(), version).is_ok()).collect()
    }

    #[test]
    fn an_acknowledged_put_supersedes_those_answered_before_it_was_sent() {
        let mut versions = Versions::default();
        let first = versions.begin_put();
        versions.acknowledged(first);
        let (second, third) = (versions.begin_put(), versions.begin_put());
        assert_eq!(allowed(&versions), [1, 2, 3]);
        let early_get = versions.begin_get();

        versions.acknowledged(second);
        let fourth = versions.begin_put();
        versions.acknowledged(third);
        assert_eq!(allowed(&versions), [2, 3, 4], "2 and 3 were in flight together");
        versions.acknowledged(fourth);
        assert_eq!(allowed(&versions), [3, 4], "a key that is never at rest still moves on");
        assert_eq!(versions.judge(early_get, 1), Ok(()));
    }

    #[test]
    fn a_put_of_unknown_outcome_may_land_after_later_ones() {
        let mut versions = Versions::default();
        let (_unknown, second) = (versions.begin_put(), versions.begin_put());
        versions.acknowledged(second);
        let third = versions.begin_put();
        versions.acknowledged(third);
        assert!(allowed(&versions).contains(&1));
    }
}
