//! The standby's side of one shard: what its leader asks the source for, what it has yet to propose, and how far it lags.

use std::collections::VecDeque;

use ed_raft::{Term, Time};
use edkv_store::relayed::{Header, Progress};
use edkv_store::{Store, validate};
use edkv_wire::standby::CopyStatus;

use super::acks::Barriers;
use super::tail::{ANSWER_BYTES, Answer, Ask};

/// A source that is full still takes deletions, which a standby with the same limit must reach. So once memory is full, a
/// shard may still grow by one part in so many.
const OVERDRAFT_DIVISOR: usize = 32;
const LEAST_OVERDRAFT_BYTES: usize = 64 << 10;

const DIVERGED: &str = "the source has diverged from this copy, as after a recovery there, so the copy is kept and stands \
                        still; `edkv promote --force` uses it, and `edkv follow --discard` copies the source again";
const UNREADABLE: &str = "the source sends entries that this build cannot read; upgrade the standby";
const FULL: &str = "the standby's memory is full, so this copy stands still; raise max_memory, or add nodes";

/// It lasts for one term, and one order of the role. All that such a leader proposes commits in order, or the term ends.
pub(crate) struct Intake {
    pub(crate) tenure: (Term, u64),
    /// The progress once every entry that has arrived has committed.
    expected: Progress,
    /// The entries that the window had no room for. They are from one answer, since nothing is asked meanwhile.
    pub(crate) pending: VecDeque<Vec<u8>>,
    /// Positions that have yet to commit, each with a time at which the source had nothing later. The window bounds them.
    awaited: VecDeque<(u64, Time)>,
    pub(crate) barriers: Barriers,
    current_at: Option<Time>,
    began: Time,
    /// The size of the keys when memory was first found full.
    full_at: Option<usize>,
    problem: Option<&'static str>,
}

/// What a leader's node and followers have room for.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The size of the entries that have not committed.
    pub(crate) uncommitted: u64,
    /// Whether a primary would refuse new keys.
    pub(crate) is_full: bool,
    /// Whether even the node's room for a second copy of a shard is used up.
    pub(crate) is_exhausted: bool,
}

impl Intake {
    pub(crate) fn new(tenure: (Term, u64), committed: Progress, now: Time) -> Box<Self> {
        let (pending, awaited, barriers, current_at, full_at, problem) = Default::default();
        Box::new(Self {
            tenure,
            expected: committed,
            pending,
            awaited,
            barriers,
            current_at,
            began: now,
            full_at,
            problem,
        })
    }

    pub(crate) fn expected(&self) -> &Progress {
        &self.expected
    }

    /// What to ask the source for, unless the shard could not take it now.
    pub(crate) fn ask(&mut self, shard: u32, store: &Store, room: Room) -> Option<Ask> {
        let committed = store.progress()?.position().map(|it| it.index);
        while let Some((_, at)) = self.awaited.pop_front_if(|&mut (index, _)| Some(index) <= committed) {
            self.current_at = self.current_at.max(Some(at));
        }
        // Staged keys will replace the others.
        let size = store.staged_memory().max(store.memory() - store.staged_memory());
        self.full_at = room.is_full.then(|| self.full_at.unwrap_or(size));
        let is_overdrawn = |full_at: usize| size > full_at + LEAST_OVERDRAFT_BYTES.max(full_at / OVERDRAFT_DIVISOR);
        if room.is_exhausted || self.full_at.is_some_and(is_overdrawn) {
            self.problem = Some(FULL);
            return None;
        }
        self.problem.take_if(|&mut problem| problem == FULL);
        let has_room = self.pending.is_empty() && room.uncommitted <= ANSWER_BYTES;
        has_room.then_some(Ask { shard, progress: self.expected, committed })
    }

    /// Takes the `answer` to an `ask` that was made at `asked_at`. It has been [checked](check).
    pub(crate) fn take(&mut self, ask: &Ask, asked_at: Time, answer: Option<Answer>) {
        if ask.progress != self.expected && !mutant::on("take-a-batch-from-any-position") {
            return;
        }
        let (entries, is_current) = match answer {
            Some(Answer::Entries { entries, is_current }) => (entries, is_current),
            Some(Answer::Elsewhere) => return,
            Some(Answer::Diverged) => return self.problem = Some(DIVERGED),
            None => return self.problem = Some(UNREADABLE),
        };
        self.problem = None;
        for entry in entries {
            let Some(next) = Header::of(&entry).and_then(|header| self.expected.after(&header)) else { return };
            self.expected = next;
            self.pending.push_back(entry.into_vec());
        }
        if let Some(position) = self.expected.position().filter(|_| is_current) {
            self.awaited.pop_back_if(|&mut (index, _)| index == position.index);
            self.awaited.push_back((position.index, asked_at));
        }
    }

    /// The lag needs no clock of the source's, except until this leader has first caught up.
    pub(crate) fn status(&self, store: &Store, now: Time, unix_ms: u64) -> CopyStatus {
        let at = store.progress().and_then(|it| it.at);
        let reached = self.awaited.iter().take_while(|&&(index, _)| at.is_some_and(|it| index <= it.position.index));
        let ms_since = |then| (now - then).as_millis() as u64;
        let lag_ms = match (reached.last().map(|&(_, at)| at).max(self.current_at), at) {
            // A moment of an archive is as old as the operator wants.
            (_, Some(at)) if at.position.is_of_archive() => 0,
            (Some(current_at), _) => ms_since(current_at),
            (None, Some(at)) => unix_ms.saturating_sub(at.time_ms).max(ms_since(self.began)),
            (None, None) => ms_since(self.began),
        };
        let (staged_bytes, problem) = (store.staged_memory() as u64, self.problem.map(str::to_owned));
        CopyStatus { position: at.map(|it| it.position), lag_ms, staged_bytes, problem }
    }
}

/// `answer`, unless it has an entry that no replica could apply. This needs no lock.
pub(crate) fn check(answer: Answer) -> Option<Answer> {
    let is_valid = |entry: &[u8]| entry.len() <= super::MAX_ENTRY_BYTES && validate(entry).is_ok();
    let is_valid = !matches!(&answer, Answer::Entries { entries, .. } if !entries.iter().all(|it| is_valid(it)));
    is_valid.then_some(answer)
}
