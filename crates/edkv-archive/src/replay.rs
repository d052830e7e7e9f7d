//! Picking one moment's snapshots and writes out of the objects, and checking that nothing of them is missing.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use edkv_wire::SlotMap;

use crate::format::{Chain, Moment, Name, Piece, take_write};

/// The next part of one shard. Apply all of a shard's writes to all of its keys, each in order, as [`edkv_store::Patch`] does.
#[derive(Debug, PartialEq, Eq)]
pub enum Part {
    /// A chunk of the snapshot.
    Keys(Vec<u8>),
    /// Some effects, one after another.
    Writes(Vec<u8>),
}

/// Is given a moment's objects [in order](crate::Archive::names_for). What it returns counts only once it has finished.
pub struct Replay<'a> {
    /// By shard: its chain, how many chunks have been seen, and the entry up to which all writes have.
    shards: Vec<(&'a Chain, u64, u64)>,
    /// The shard of each chain's id.
    by_id: BTreeMap<u64, u32>,
}

impl<'a> Replay<'a> {
    /// Fails unless each slot is in exactly one of the chains of `moment`.
    pub fn new(moment: &'a Moment) -> Result<Self> {
        let chains = &moment.chains;
        SlotMap::new(chains.iter().map(|chain| chain.slots.clone()).collect()).context("the moment is not whole")?;
        let by_id = BTreeMap::from_iter(chains.iter().map(|chain| (chain.id, chain.as_of.shard)));
        let is_in_order = (0..).zip(chains).all(|(shard, chain)| chain.as_of.shard == shard);
        ensure!(is_in_order && by_id.len() == chains.len(), "the moment is not whole");
        Ok(Self { shards: chains.iter().map(|chain| (chain, 0, chain.as_of.index)).collect(), by_id })
    }

    /// What `piece`, which is in the object `name`, adds to which shard.
    pub fn take(&mut self, name: Name, piece: Piece) -> Result<Option<(u32, Part)>> {
        match piece {
            Piece::Keys { chain, chunk } => {
                let Some(&shard) = self.by_id.get(&chain) else { return Ok(None) };
                self.shards[shard as usize].1 += 1;
                Ok(Some((shard, Part::Keys(chunk.into_vec()))))
            }
            Piece::Writes { shard, after, writes } => {
                // The shard's other keepers, and its earlier streams, may be of other histories.
                let is_ours = |it: &&mut (&Chain, u64, u64)| it.0.spans_over(name) && it.2 < it.0.through;
                let Some((chain, _, seen)) = self.shards.get_mut(shard as usize).filter(is_ours) else {
                    return Ok(None);
                };
                ensure!(after <= *seen, "shard {shard} lacks its writes between entries {seen} and {after}");
                let (mut rest, mut index, mut effects) = (&writes[..], after, Vec::with_capacity(writes.len()));
                while !rest.is_empty() {
                    let (distance, effect) = take_write(&mut rest).context("a write cannot be read")?;
                    index = index.saturating_add(distance);
                    if index > *seen && index <= chain.through {
                        effects.extend_from_slice(effect);
                    }
                }
                *seen = index.max(*seen);
                Ok((!effects.is_empty()).then_some((shard, Part::Writes(effects))))
            }
        }
    }

    /// Fails unless every chain has been seen to its end.
    pub fn finish(self) -> Result<()> {
        for (chain, chunks, seen) in self.shards {
            let shard = chain.as_of.shard;
            ensure!(
                chunks == chain.chunks,
                "shard {shard} has {chunks} of the {} chunks of its snapshot",
                chain.chunks
            );
            ensure!(seen >= chain.through, "shard {shard} lacks its writes after entry {seen}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::{Receipt, SLOTS, Version};
    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;
    use crate::format::{Volume, append_write};

    const VOLUME: Volume = Volume { good_until: 9, id: 1 };

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]

        #[test]
        fn a_replay_has_exactly_the_chains_writes_or_fails(
            indexes in btree_set(1..100u8, 1..40),
            (from, to, each, lost) in (0..100u8, 0..100u8, 1..6usize, proptest::option::of(0..12usize)),
        ) {
            let indexes = Vec::from_iter(indexes);
            let through = to.min(indexes[indexes.len() - 1]).max(from);
            let as_of = Receipt { history: 1, shard: 0, epoch: 1, index: from.into() };
            let (slots, spans) = (0..=SLOTS - 1, vec![(VOLUME, 0..=100)]);
            let chains = vec![Chain { id: 7, as_of, slots, chunks: 1, through: through.into(), spans }];
            let rules = Default::default();
            let moment = Moment { version: Version::FOURTH, cluster: String::new(), unix_ms: 5, chains, rules };

            let (mut pieces, mut last) = (vec![Piece::Keys { chain: 7, chunk: vec![0].into() }], 0);
            for indexes in indexes.chunks(each) {
                let (after, mut writes) = (u64::from(last), Vec::new());
                for &index in indexes {
                    append_write(&mut writes, (index - std::mem::replace(&mut last, index)).into(), &[index]);
                }
                pieces.push(Piece::Writes { shard: 0, after, writes: writes.into() });
            }
            let (mut replay, mut got) = (Replay::new(&moment).unwrap(), Vec::new());
            let of_another = Name { number: 0, volume: Volume { id: 2, ..VOLUME } };
            let outcome = (0..).zip(pieces).try_for_each(|(number, piece)| {
                if matches!(piece, Piece::Writes { .. }) {
                    assert_eq!(replay.take(of_another, piece.clone())?, None);
                }
                let part = (Some(number) != lost).then(|| replay.take(Name { number: number as u64, volume: VOLUME }, piece));
                part.transpose().map(|it| it.flatten().into_iter().for_each(|(_, Part::Keys(it) | Part::Writes(it))| got.extend(it)))
            });
            let due = Vec::from_iter([0].into_iter().chain(indexes.into_iter().filter(|&it| from < it && it <= through)));
            match outcome.and_then(|()| replay.finish()) {
                Ok(()) => prop_assert_eq!(got, due),
                Err(error) => prop_assert!(lost.is_some(), "{error}"),
            }
        }
    }
}
