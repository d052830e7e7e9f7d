//! A lane that asks ahead repeats its asks before it has their answers. That must not end a snapshot, or a large one never ends.

use edkv_core::rebalance::Host;
use edkv_core::standby::relay::{Reply, Request, Wish};
use edkv_core::standby::{Answer, Ask};
use edkv_store::relayed::{Header, Progress};

/// The progress of a standby that has taken the first answer in `reply`.
fn progress_after(reply: &Reply) -> Option<Progress> {
    let Reply::Entries(answers, _) = reply else { return None };
    let (progress, Answer::Entries { entries, .. }) = answers.first()? else { return None };
    entries.iter().try_fold(*progress, |it, entry| it.after(&Header::of(entry)?)).filter(|it| it != progress)
}

/// If `node`'s `reply` to `request` has left a snapshot unfinished, repeats the request ahead, and then reads on. Returns whether
/// that snapshot is gone. To the standby, this is a reply that was lost.
pub(super) fn ends_a_snapshot(node: &impl Host, request: &Request, reply: &Reply) -> bool {
    let (Wish::Entries(asks), Some(progress)) = (&request.wish, progress_after(reply)) else { return false };
    let Some((snapshot, _)) = progress.staged else { return false };
    request.clone().ahead().answer(node);
    let next = Request { wish: Wish::Entries(vec![Ask { progress, ..asks[0] }]), ..request.clone() };
    progress_after(&next.answer(node)).is_none_or(|it| it.staged.is_some_and(|(other, _)| other != snapshot))
}
