//! Which slots a receipt covers, and how a sync learns that none of them has lost a write.
//!
//! A receipt is always a place in the log of the shard that gave it, and covers the slots that the shard had then. Once
//! those are spread over several shards, a sync must cover a [`Family`]. So must a sync from a new receipt of a shard that
//! has relatives, since its client may take one key to stand for them all.
//!
//! Each member of a family has its own epochs, and a receipt has no room for them all. It holds the family's *number of
//! cuts* instead ([`Coverage`]). No member's number ever falls. So a sync that finds the same sum has found no new cut
//! in any member. The sum comes from a *census*, in which each member passes a barrier and gives its [`Tally`]. All the
//! syncs of one node share their censuses ([`Censuses`]), which one [`CensusTaker`] takes.
//!
//! A new receipt waits for no census. It holds the numbers that its node has last heard, and the node asks a member again
//! whenever that has a new leader. A sum that is out of date can only make a sync report a cut from before the receipt.

mod censuses;
mod coverage;
mod query;
mod relatives;
mod taker;
mod tally;

pub use edkv_cluster::Issuer;
use edkv_cluster::Placement;
use edkv_wire::Receipt;

pub use self::censuses::{Census, Censuses, Counts};
pub use self::coverage::Coverage;
pub use self::query::{Judging, Query, Step};
pub use self::taker::CensusTaker;
pub use self::tally::Tally;

/// Some shards, and all that are split from them later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    /// The shard of a receipt, from that place in its log.
    Issuer(Receipt),
    /// The halves of one split: its place in the parent's log, and the child.
    Halves(Receipt, u32),
    /// Every shard that has come from this one of the cluster's first shards.
    Kin(u32),
}

impl Family {
    /// The kin of `shard`, if the placement knows that `shard` has any relative.
    pub fn kin_of(placement: &Placement, shard: u32) -> Option<Self> {
        let founder = placement.lineage(shard).last()?;
        (founder != shard || placement.children_of(shard).next().is_some()).then_some(Self::Kin(founder))
    }

    /// The members that a census asks first, each with the place from which it counts. Their tallies name any others.
    fn first_members(self, placement: &Placement) -> Vec<Receipt> {
        let shards = placement.slots.shards();
        match self {
            Self::Issuer(place) => vec![place],
            Self::Halves(split, child) => vec![split, Receipt { shard: child, ..split }],
            Self::Kin(founder) => {
                shards.filter(|&it| placement.lineage(it).last() == Some(founder)).map(Tally::from_birth).collect()
            }
        }
    }
}
