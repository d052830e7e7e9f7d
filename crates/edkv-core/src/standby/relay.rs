//! What a standby's node asks of a source's node, and what each does with the other's message. `ED.TAIL` carries the messages.
//!
//! Each request can be lost, repeated or late. The host chooses whom to ask and when, which affects only the lag.
//! While clients wait for acks, it asks [ahead](Wish::Ahead), so that their entries need not wait for a reply to cross.

use std::collections::BTreeSet;

use ed_raft::Time;
use edkv_cluster::regions::{RegionChange, SourceRules, awaited_follower, overrules};
use edkv_cluster::{AdminOp, Placement};
use edkv_store::relayed::Progress;
use edkv_wire::standby::RoleId;
use edkv_wire::{META_GROUP, Version};
use serde::{Deserialize, Serialize};

use super::tail::{Answer, Ask, Reading};
use super::{Ack, Round, intake};
use crate::rebalance::{Host, Outcome, submit_admin_op};

/// One reply ends with the first answer that reaches this size.
const REPLY_BYTES: usize = 8 << 20;
/// How many unfinished snapshots one node reads for one node of the standby.
const SNAPSHOTS_AT_ONCE: usize = 2;

/// A request to a node of the source. Give the enums a new variant at their end, and change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The standby's link.
    pub link: RoleId,
    /// The standby's cluster version.
    pub version: Version,
    /// The standby's number of shards.
    pub shards: u32,
    /// What it wants.
    pub wish: Wish,
}

/// What a [`Request`] is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// Who leads each shard.
    Map,
    /// The users and settings, unless their placement has this stamp or an earlier one.
    Rules(Option<(u32, u64)>),
    /// What these shards lack.
    Entries(Vec<Ask>),
    /// That the source stop, since the standby has been promoted.
    Depose,
    /// Like `Entries`, but from where each shard's last answer ended, which may still be on its way. It touches no snapshot.
    Ahead(Vec<Ask>),
    /// That the source hear these.
    Acks(Vec<Ack>),
    /// That the source follow the standby, which has taken over as planned, and now has these rules.
    Yield(Box<SourceRules>),
}

/// The reply to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// To [`Wish::Map`]: the client address of each node, and the shards that it is thought to lead.
    Map(Vec<(String, Vec<u32>)>),
    /// To [`Wish::Rules`].
    Rules(Option<Box<SourceRules>>),
    /// To [`Wish::Entries`] or [`Wish::Ahead`]: an answer for each of the first asks, with the progress that it continues, and the
    /// rounds of the shards that want an ack.
    Entries(Vec<(Progress, Answer)>, Vec<(u32, Round)>),
    /// To [`Wish::Depose`] and [`Wish::Yield`]: the source has stopped, or has no such standby.
    Deposed,
    /// Ask again, and perhaps another node.
    Later,
    /// The source does not serve this standby.
    Refused(Refusal),
    /// To [`Wish::Acks`].
    Heard,
    /// To [`Wish::Yield`]: the source has been promoted by force meanwhile, so the standby must stop.
    Overruled,
}

/// What a standby has made of a [`Reply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    /// It has all that it asked for.
    Done,
    /// Some shard lacks more, so the next request must not be [ahead](Wish::Ahead).
    Behind,
    /// It should ask again, and perhaps another node.
    Elsewhere,
}

/// Why a source does not serve a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// It has another standby, or none.
    #[error("it does not know this standby: it has detached it, or is another cluster; see `edkv follow --discard`")]
    Unlinked,
    /// It may write what the standby could not store.
    #[error("it has a later cluster version; run `edkv upgrade finalize` on the standby")]
    Newer,
    /// Its slots are divided otherwise.
    #[error("it has another number of shards")]
    OtherShards,
}

impl Request {
    /// A request to the source in `placement`, if that has one.
    pub fn new(placement: &Placement, wish: Wish) -> Option<Self> {
        let (link, shards) = (placement.settings.regions.source.as_ref()?.link, placement.slots.shard_count());
        Some(Self { link, version: placement.cluster_version, shards, wish })
    }

    /// A request for what those of `shards` lack that this node leads, if there are any. Read the time before this call.
    pub fn for_shards(host: &impl Host, shards: &[u32]) -> Option<Self> {
        let now = host.now();
        let ask = |&shard: &u32| host.with_shard(shard, |shard| shard.ask_source(now))?;
        // This spares the locks of the shards that the node only follows.
        let is_led = |shard: &&u32| host.leaders().of(**shard).is_some_and(|it| it.leader == host.id());
        let mut asks = Vec::from_iter(shards.iter().filter(is_led).filter_map(ask));
        // A full reply leaves out the last asks, and a snapshot that has begun goes before one that has not.
        let first = host.entropy() as usize % asks.len().max(1);
        asks.rotate_left(first);
        asks.sort_by_key(|ask| ask.progress.staged.is_none());
        Self::new(&host.placement(), Wish::Entries(asks)).filter(|it| it.wish != Wish::Entries(Vec::new()))
    }

    /// This request for entries, to be sent while earlier ones have no reply yet.
    pub fn ahead(self) -> Self {
        match self.wish {
            Wish::Entries(asks) => Self { wish: Wish::Ahead(asks), ..self },
            _ => self,
        }
    }

    /// The acks that are due from `shards`, if there are any. Leaves those of the shards that owe another.
    pub fn for_acks(host: &impl Host, shards: &mut BTreeSet<u32>) -> Option<Self> {
        let (placement, mut acks) = (host.placement(), Vec::new());
        // Without the users and settings the standby could not be promoted.
        let rule_version = placement.settings.regions.followed().and_then(|it| it.stamp.and(Some(it.rule_version)));
        shards.retain(|&shard| {
            let taken = host.with_shard(shard, |shard| shard.take_ack(host.now(), rule_version.unwrap_or(0)));
            let (ack, owes_more) = taken.unwrap_or_default();
            acks.extend(ack.filter(|_| rule_version.is_some()));
            owes_more
        });
        if acks.is_empty() { None } else { Self::new(&placement, Wish::Acks(acks)) }
    }

    /// What this node asks for the whole cluster, if it leads the meta group. It has the rules of the stamp `known`.
    pub fn for_cluster(host: &impl Host, known: Option<(u32, u64)>) -> Option<Self> {
        let placement = host.placement();
        let source = placement.settings.regions.source.as_ref()?;
        host.with_shard(META_GROUP, |group| group.serving(host.now()).ok())??;
        let wish = match source.is_left {
            true if awaited_follower(&placement).is_some() => Wish::Yield(placement.rules_for_standby().into()),
            true => Wish::Depose,
            false => Wish::Rules(known.max(source.stamp)),
        };
        Self::new(&placement, wish)
    }

    /// On the source: answers the request.
    pub fn answer(&self, host: &impl Host) -> Reply {
        let placement = host.placement();
        let is_linked = placement.settings.regions.standby.is_some_and(|standby| standby.link == self.link);
        // Only the meta group's leader knows that the link is gone.
        let leave = |change| if submit(host, change) == Ok(true) { Reply::Deposed } else { Reply::Later };
        let stop_id = || RoleId::from_entropy(host.entropy());
        // The name by which the standby knows its source may have been turned to the standby.
        let is_own = placement.settings.regions.source.as_ref().is_some_and(|source| source.link == self.link);
        match &self.wish {
            Wish::Depose | Wish::Yield(_) if is_own => Reply::Later,
            Wish::Yield(rules) if overrules(&placement, rules) => Reply::Overruled,
            Wish::Depose => leave(RegionChange::Depose(self.link, stop_id())),
            Wish::Yield(rules) => leave(RegionChange::Yield(self.link, stop_id(), rules.clone())),
            _ if !is_linked => Reply::Refused(Refusal::Unlinked),
            _ if placement.cluster_version > self.version => Reply::Refused(Refusal::Newer),
            _ if placement.slots.shard_count() != self.shards => Reply::Refused(Refusal::OtherShards),
            Wish::Map => Reply::Map(map(host, &placement)),
            Wish::Rules(known) => {
                Reply::Rules((*known < Some(placement.stamp())).then(|| placement.rules_for_standby().into()))
            }
            Wish::Entries(asks) => answer_asks(host, asks, false, placement.settings.move_rate),
            Wish::Ahead(asks) => answer_asks(host, asks, true, placement.settings.move_rate),
            Wish::Acks(acks) => {
                for &ack in acks {
                    host.with_shard(ack.position.shard, |shard| shard.hear_ack(host.now(), ack));
                }
                Reply::Heard
            }
        }
    }

    /// On the standby: acts on the `reply` to this request, which was made at `asked_at`.
    pub fn take_reply(&self, host: &impl Host, asked_at: Time, reply: Reply) -> Result<Taken, String> {
        let taken = |is_done| if is_done { Taken::Done } else { Taken::Elsewhere };
        match (&self.wish, reply) {
            (Wish::Entries(asks) | Wish::Ahead(asks), Reply::Entries(answers, rounds)) => {
                let is_leader = answers.iter().all(|(_, answer)| *answer != Answer::Elsewhere);
                let mut is_current = answers.len() == asks.len();
                for (ask, (progress, answer)) in asks.iter().zip(answers) {
                    is_current &= matches!(answer, Answer::Entries { is_current: true, .. });
                    let (ask, answer) = (Ask { progress, ..*ask }, intake::check(answer));
                    host.with_shard(ask.shard, |shard| {
                        is_current &= shard.expects(&progress);
                        shard.take_from_source(host.now(), &ask, asked_at, answer);
                    });
                }
                for (shard, round) in rounds {
                    host.with_shard(shard, |shard| shard.hear_round(self.link, round));
                }
                Ok(if is_leader && !is_current { Taken::Behind } else { taken(is_leader) })
            }
            (Wish::Rules(_), Reply::Rules(None)) | (Wish::Acks(_), Reply::Heard) => Ok(Taken::Done),
            (Wish::Rules(_), Reply::Rules(Some(rules))) => submit(host, RegionChange::Copy(self.link, rules))
                .map(taken)
                .map_err(|why| format!("its users and settings cannot be copied: {why}")),
            (Wish::Depose | Wish::Yield(_), Reply::Deposed) => submit(host, RegionChange::Forget(self.link)).map(taken),
            (Wish::Yield(_), Reply::Overruled) => {
                submit(host, RegionChange::Concede(self.link, RoleId::from_entropy(host.entropy()))).map(taken)
            }
            (_, Reply::Later) => Ok(Taken::Elsewhere),
            (_, Reply::Refused(why)) => Err(why.to_string()),
            _ => Err("its reply is to another request".to_owned()),
        }
    }
}

/// Returns whether the change is durable.
fn submit(host: &impl Host, change: RegionChange) -> Result<bool, String> {
    match submit_admin_op(host, &AdminOp::Region(change), None) {
        Ok(Outcome::InForce(_)) => Ok(true),
        Ok(Outcome::Refused(why)) => Err(why.to_string()),
        Ok(Outcome::Pending) | Err(_) => Ok(false),
    }
}

fn map(host: &impl Host, placement: &Placement) -> Vec<(String, Vec<u32>)> {
    let mut map = Vec::from_iter(placement.nodes.iter().map(|node| (node.client.clone(), Vec::new())));
    for shard in placement.slots.shards() {
        let leader = host.leaders().of(shard).map(|it| it.leader.0);
        if let Some(place) =
            leader.and_then(|number| placement.nodes.binary_search_by_key(&number, |it| it.number).ok())
        {
            map[place].1.push(shard);
        }
    }
    map
}

fn answer_asks(host: &impl Host, asks: &[Ask], is_ahead: bool, rate: u64) -> Reply {
    let (mut answers, mut rounds, mut bytes, mut snapshots) = (Vec::with_capacity(asks.len()), Vec::new(), 0, 0);
    for ask in asks {
        let (may_begin, mut ask) = (snapshots < SNAPSHOTS_AT_ONCE && !is_ahead, *ask);
        let reading = host.with_shard(ask.shard, |shard| {
            // Such an ask may not know of the last chunks, and would end their snapshot.
            if is_ahead && shard.is_sending_snapshot() {
                return Reading::Answer(Answer::LATER);
            }
            ask.progress = shard.progress_ahead_of(&ask.progress).filter(|_| is_ahead).unwrap_or(ask.progress);
            shard.read_for_standby(host.now(), &ask, may_begin)
        });
        let answer = match reading.unwrap_or(Reading::Answer(Answer::Elsewhere)) {
            Reading::Answer(answer) => answer,
            Reading::Entries(entries, end, round) => {
                rounds.extend(round.map(|round| (ask.shard, round)));
                Answer::of_entries(ask.progress, &entries, end)
            }
            Reading::Snapshot(outgoing) => {
                let (answer, rest) = outgoing.read(host.now().time, &ask.progress, rate);
                if let Some(rest) = rest {
                    snapshots += 1;
                    host.with_shard(ask.shard, |shard| shard.keep_for_standby(rest));
                }
                answer
            }
        };
        bytes += answer.bytes();
        answers.push((ask.progress, answer));
        if bytes >= REPLY_BYTES {
            break;
        }
    }
    Reply::Entries(answers, rounds)
}
