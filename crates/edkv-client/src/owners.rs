//! Doing something on every shard, although the client's map may be older than a split.
//!
//! Only a shard's leader is sure of the shard's slots, and a shard never gains one. So a call has covered at least the slots
//! that its key's leader names afterwards.

use std::ops::RangeInclusive;

use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, SLOTS, key_in};

use crate::call::{Access, Request, Shape};
use crate::{Client, Error, Pending};

pub(crate) type Slots = RangeInclusive<u16>;

/// What a leader says of its shard.
pub(crate) struct Owner {
    pub(crate) shard: u32,
    pub(crate) slots: Slots,
    /// The names that the feed of these slots had before each split.
    pub(crate) former_streams: Vec<String>,
}

impl Owner {
    fn parse(reply: &Reply) -> Option<Self> {
        let [shard, first, last, former, ..] = reply.as_array()? else { return None };
        let former_streams =
            former.as_array()?.iter().map(|it| Some(it.as_str()?.to_owned())).collect::<Option<_>>()?;
        let slots = first.as_int()?..=last.as_int()?;
        (*slots.end() < SLOTS).then_some(Self { shard: shard.as_int()?, slots, former_streams })
    }

    /// The parts of `slots` that other shards own.
    pub(crate) fn rest_of(&self, slots: &Slots) -> impl Iterator<Item = Slots> + use<> {
        let before = (slots.start() < self.slots.start()).then(|| *slots.start()..=self.slots.start() - 1);
        before.into_iter().chain((self.slots.end() < slots.end()).then(|| self.slots.end() + 1..=*slots.end()))
    }
}

impl Client {
    /// How many shards the cluster has, as their leaders say. [`shard_count`](Self::shard_count) may lag behind a split.
    pub async fn count_shards(&self) -> Result<u32, Error> {
        let mut shards =
            Vec::from_iter(self.on_every_shard(|key| self.mark(key)).await?.into_iter().map(|it| it.0.shard));
        shards.sort_unstable();
        shards.dedup();
        Ok(shards.len() as u32)
    }

    /// The highest number of any shard, as the leaders say.
    pub(crate) async fn last_shard(&self) -> Result<u32, Error> {
        Ok(self.owners().await?.last().map_or(0, |owner| owner.shard))
    }

    /// Every shard, in order, as the leaders say.
    pub(crate) async fn owners(&self) -> Result<Vec<Owner>, Error> {
        let (map, ask, mut owners) = (self.slots(), |slots: Slots| (self.owner_in(&slots), slots), Vec::new());
        let mut asked = Vec::from_iter(map.shards().map(|shard| ask(map.slots_of(shard))));
        while let Some((owner, slots)) = asked.pop() {
            let owner = owner.await?;
            asked.extend(owner.rest_of(&slots).map(ask));
            owners.push(owner);
        }
        owners.sort_by_key(|owner| owner.shard);
        Ok(owners)
    }

    /// Makes `call` with a key of each shard, and returns each result with the key's owner afterwards. The calls for the
    /// shards that the client knows start at once.
    pub(crate) fn on_every_shard<T, F: Fn(&str) -> Pending<T>>(
        &self,
        call: F,
    ) -> impl Future<Output = Result<Vec<(Owner, T)>, Error>> + use<T, F> {
        let (client, map) = (self.clone(), self.slots());
        let mut calls = Vec::from_iter(map.shards().map(|shard| (map.slots_of(shard), call(map.key_for(shard)))));
        async move {
            let mut done = Vec::new();
            while !calls.is_empty() {
                let (mut asked, mut failure) = (Vec::new(), Ok(()));
                // Every call is awaited, since a scope does not forgive a failure that nobody has seen.
                for (slots, pending) in calls.drain(..) {
                    failure =
                        failure.and(pending.await.map(|result| asked.push((client.owner_in(&slots), slots, result))));
                }
                failure?;
                let mut rest = Vec::new();
                for (owner, slots, result) in asked {
                    let owner = owner.await?;
                    rest.extend(owner.rest_of(&slots));
                    done.push((owner, result));
                }
                calls.extend(rest.into_iter().map(|slots| (slots.clone(), call(&key_in(&slots)))));
            }
            Ok(done)
        }
    }

    /// Asks at once who owns [the key](key_in) of `slots`.
    pub(crate) fn owner_in(&self, slots: &Slots) -> impl Future<Output = Result<Owner, Error>> + use<> {
        let (key, map) = (key_in(slots), self.slots());
        let request = Request::new(&[b"ED.SLOTS", key.as_bytes()], Shape::Any, Access::Shard);
        let (slot, shard) = (request.slot, map.shard_of(request.slot));
        let asked = self.start(request, None, |it| Owner::parse(&it.value.reply));
        async move {
            match asked.await {
                // Such a node cannot split a shard.
                Err(Error::Rejected(ErrorReply::Err(why))) if why.starts_with("unknown command") => {
                    Ok(Owner { shard, slots: map.slots_of(shard), former_streams: Vec::new() })
                }
                Ok(owner) if !owner.slots.contains(&slot) => Err(Error::malformed(shard, Access::Shard)),
                outcome => outcome,
            }
        }
    }
}
