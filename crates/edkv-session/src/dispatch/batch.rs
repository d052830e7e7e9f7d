//! The requests that arrived together. They share one clock, and one refusal for each shard.

use std::time::Duration;

use ed_raft::Time;

use super::BRIEF_HOLD;
use super::standing::Standing;

/// A batch ends this long after its first refusal at the latest, even if every read ends in the middle of a request.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);

/// Long enough for a library to follow a few redirections.
const RETRY_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Batch {
    /// When the first of the requests that have yet to run reached the socket, or earlier.
    arrived: Option<Time>,
    /// What that was when the input last ran out.
    earlier_piece: Option<Time>,
    /// The time from which the batch's commands count as held.
    began: Option<Time>,
    /// When the pipeline last stopped to let other connections run, unless a reply has left since.
    yielded_at: Option<Time>,
    /// A time after the latest input arrived.
    arrived_by: Option<Time>,
    /// The running request arrived over [`BRIEF_HOLD`] ago. No other write looks at its budget.
    pub(super) has_waited: bool,
    /// The pipeline has had a write, which its client would repeat after a timeout.
    pub(crate) has_written: bool,
    /// The latest input has more than one request. Its last may have a run to itself, after a hold or a yield.
    is_pipeline: bool,
    /// Whether the batch may be a retry: the one before ran soon after a refusal.
    pub(super) follows_refusal: bool,
    pub(crate) standing: Standing,
}

impl Batch {
    /// Call when input arrives. `continues` means that it was sent together with the previous input. `is_library` says that
    /// the client's refusals stand until it sends `ASKING`.
    pub(crate) fn begin(&mut self, continues: bool, is_library: bool, now: Time) {
        self.has_written &= continues;
        let refused_at = self.standing.refused_at;
        if !continues || now - refused_at > MAX_BATCH_AGE {
            self.follows_refusal = refused_at > Time::ZERO && now - refused_at < RETRY_WITHIN;
            if self.refusals() > 0 {
                self.standing.end_batch(is_library);
                self.arrived = None;
            }
        }
        if self.refusals() == 0 {
            self.began = None;
        }
    }

    /// Call whenever input arrives, even if no batch begins.
    pub(crate) fn note_input(&mut self) {
        (self.arrived_by, self.is_pipeline) = (None, false);
        self.standing.note_input();
    }

    /// The latest input may have reached the socket as early as `time`.
    #[inline]
    pub(crate) fn note_arrival(&mut self, time: Time) {
        self.arrived.get_or_insert(time);
    }

    /// Call before requests are run.
    #[inline]
    pub(crate) fn note_run(&mut self, now: Time) {
        self.began.get_or_insert(now);
        self.arrived_by.get_or_insert(now);
        self.has_waited = now - *self.arrived.get_or_insert(now) >= BRIEF_HOLD;
    }

    /// Call when a run has left no request suspended. The rest of a pipeline that has had a refusal keeps its clock.
    #[inline]
    pub(crate) fn note_end_of_run(&mut self) {
        self.earlier_piece = self.arrived.or(self.earlier_piece);
        self.arrived.take_if(|_| self.standing.of_batch() == 0);
    }

    /// Call when the latest input is another piece of a pipeline that is timed as a whole.
    pub(crate) fn resume_clock(&mut self) {
        self.arrived = self.arrived.or(self.earlier_piece);
    }

    /// Call when a run has answered requests, and leaves the rest for its next turn.
    pub(crate) fn note_yield(&mut self, now: Time) {
        self.yielded_at = Some(now);
    }

    /// Call when a reply has left. Its client waits anew, so the time that the earlier requests took no longer counts.
    #[inline]
    pub(crate) fn note_reply(&mut self) {
        if let Some(yielded_at) = self.yielded_at.take() {
            self.arrived = self.arrived.map(|arrived| arrived.max(yielded_at));
        }
    }

    /// Call before a request of `request_bytes` runs. It is a part of `input`.
    #[inline]
    pub(crate) fn note_request(&mut self, input: &[u8], request_bytes: usize) {
        self.is_pipeline |= request_bytes != input.len();
    }

    /// Call at the end of a wait that the client has asked for. The remaining commands get a whole budget from `now`.
    pub(crate) fn restart_clock(&mut self, now: Time) {
        (self.began, self.arrived) = (Some(now), Some(now));
    }

    /// Makes budgets count from `arrived`, although the clock has been restarted since.
    pub(crate) fn count_from(&mut self, arrived: Time) {
        (self.arrived, self.has_waited) = (Some(arrived), true);
    }

    /// Call at the end of any other wait that was no hold. The remaining commands keep their deadline.
    pub(crate) fn restart_hold(&mut self, now: Time) {
        self.began = Some(now);
    }

    #[inline]
    pub(crate) fn arrived(&self) -> Option<Time> {
        self.arrived
    }

    pub(crate) fn arrived_by(&self) -> Option<Time> {
        self.arrived_by
    }

    pub(crate) fn began(&self) -> Option<Time> {
        self.began
    }

    /// Whether the running request has arrived by itself.
    pub(crate) fn is_lone(&self) -> bool {
        !self.is_pipeline
    }

    /// How many shards have refused a request of this batch.
    #[inline]
    pub(crate) fn refusals(&self) -> usize {
        self.standing.of_batch()
    }

    /// Forgets the refusals since there were `count`. The client was not told of them, and so would never resume.
    pub(crate) fn forget_refusals_after(&mut self, count: usize) {
        self.standing.forget_after(count);
    }
}
