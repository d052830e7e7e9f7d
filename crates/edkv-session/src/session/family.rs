//! A sync or a fate that waits for a census. [`edkv_core::family`] has the rules.

use std::sync::{Arc, OnceLock};
use std::task::Waker;

use ed_raft::Time;
use edkv_core::family::{Census, Judging, Step};
use edkv_core::replica::DurabilityResult;

use crate::{Call, Node};

pub(super) struct FamilyWait {
    judging: Judging,
    census: Arc<OnceLock<Census>>,
}

impl FamilyWait {
    pub(super) fn new(judging: Judging) -> Self {
        Self { judging, census: Arc::default() }
    }

    /// Returns the result, or else has a `waker` woken by `deadline`.
    pub(super) fn poll<N: Node>(
        &mut self,
        call: &Call<N>,
        deadline: Time,
        waker: impl FnOnce() -> Waker,
    ) -> Option<DurabilityResult> {
        match self.census.get().map(|census| self.judging.judge(census)) {
            Some(Step::Done(result)) => return Some(result),
            Some(Step::Count(judging)) => self.judging = judging,
            None => {}
        }
        if call.now.time < deadline {
            self.census = call.node.join_census(self.judging.family, deadline, waker());
        }
        None
    }
}
