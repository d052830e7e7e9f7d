//! The page `/zones`: which zone now leads each range of slots, as far as this node knows. Load balancers poll it.

use crate::state::LocalHost;

/// A line `first last zone epoch` for each shard that has a known leader, in the order of the slots. A reader of several
/// nodes believes the highest epoch.
pub(super) fn render(host: LocalHost) -> String {
    let placement = host.cluster.placement();
    let row = |shard| {
        let (epoch, leader) = host.leader_info(shard);
        let (first, last) = placement.slots.slots_of(shard).into_inner();
        Some((first, format!("{first} {last} {} {}\n", placement.node(leader?.0)?.zone, epoch.0)))
    };
    let mut rows = Vec::from_iter(placement.slots.shards().filter_map(row));
    rows.sort_unstable();
    rows.into_iter().map(|(_, line)| line).collect()
}
