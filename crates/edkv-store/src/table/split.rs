//! Dividing a table at a slot. Whole segments change hands, and at most one is copied.

use super::node::{Contents, Node};
use super::{SLOT_BITS, Table, Tally, make_mut};

impl Table {
    /// Takes out the keys of `slot` and of all later slots.
    pub(crate) fn split_off(&mut self, slot: u16) -> Self {
        if !mutant::on("increment-across-a-split") {
            self.stop_tracking();
        }
        let root = self.root.split_off(u64::from(slot) << (u64::BITS - SLOT_BITS), &mut self.tally);
        let mut upper = Self { root, ..Self::of_keys(self.hasher) };
        if self.root.is_empty() {
            upper.tally = std::mem::take(&mut self.tally);
        } else if !upper.root.is_empty() {
            for Self { root, tally, .. } in [self, &mut upper] {
                *tally = Tally::default();
                root.count(tally);
            }
        }
        upper
    }
}

impl Node {
    fn split_off(&mut self, position: u64, tally: &mut Tally) -> Self {
        let Self { earliest, contents } = std::mem::replace(self, Self::EMPTY);
        let [lower, upper] = match contents {
            Contents::Empty => [Self::EMPTY; 2],
            Contents::Segment(segment) => segment.split(position, tally).map(Self::of),
            Contents::Branch(ref branch) if position <= branch.first_position() => {
                [Self::EMPTY, Self { earliest, contents }]
            }
            Contents::Branch(ref branch) if !branch.covers(position) => [Self { earliest, contents }, Self::EMPTY],
            Contents::Branch(mut lower) => {
                let (at, mut upper) = (lower.owner(position).expect("it covers the position"), lower.clone());
                let (upper_children, lower_children) = (make_mut(&mut upper.children), make_mut(&mut lower.children));
                upper_children[..=at].fill(Self::EMPTY);
                lower_children[at + 1..].fill(Self::EMPTY);
                upper_children[at] = lower_children[at].split_off(position, tally);
                [lower, upper].map(|half| match half.children.iter().all(Self::is_empty) {
                    true => Self::EMPTY,
                    false => Self { earliest, contents: Contents::Branch(half) },
                })
            }
        };
        *self = lower;
        upper
    }

    fn count(&self, tally: &mut Tally) {
        match &self.contents {
            Contents::Empty => {}
            Contents::Segment(segment) => segment.count(tally),
            Contents::Branch(branch) => {
                tally.unpaged += branch.memory();
                branch.children.iter().for_each(|child| child.count(tally));
            }
        }
    }
}
