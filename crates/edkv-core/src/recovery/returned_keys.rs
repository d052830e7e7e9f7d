//! The patterns of `durable_keys` that a refounding undid, and that a node of another cluster still knows.
//!
//! That node forgets its placement when it joins, so the meta group first adds the patterns, or is refounded with them. A
//! further pattern only makes more writes durable, so the order in which nodes return does not matter.

use edkv_cluster::{AdminOp, KeyPatterns, Placement, Settings};

use super::rules::{is_news_to, united_patterns};
use crate::rebalance::{Host, submit_admin_op};

/// The patterns of both placements, if `other` is of another cluster and has gained one that `own` lacks.
pub(super) fn returned_keys(other: &Placement, own: &Placement) -> Option<KeyPatterns> {
    let ours = &own.settings.durable_keys;
    let united = united_patterns(other.settings.durable_keys.as_str(), ours);
    let adds_one = united.as_str().split_whitespace().any(|new| ours.as_str().split_whitespace().all(|it| it != new));
    (adds_one && is_news_to(own, other, other.durable_keys_version)).then_some(united)
}

/// All that the cluster of `own` takes from the placement of a node that returns.
pub(super) fn change_for(other: &Placement, own: &Placement) -> Option<AdminOp> {
    let value = returned_keys(other, own)?.as_str().to_owned();
    Some(AdminOp::Set { name: Settings::DURABLE_KEYS.to_owned(), value })
}

/// Makes that change, if `host` leads the meta group. The caller tries again until the placement has it.
pub(super) fn take_keys_of(host: &impl Host, other: &Placement) {
    change_for(other, &host.placement()).into_iter().for_each(|op| drop(submit_admin_op(host, &op, None)));
}
