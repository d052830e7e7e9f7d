//! How commands read and write a sorted set, by the rules for [expired elements](expiring).

use std::cell::OnceCell;
use std::ops::Range;

use either::Either;

use super::edit::Edit;
use super::effect::EDIT_COST;
use super::packed;
use super::value::{Member, Members, SortedSet};
use crate::buffer::Buffer;
use crate::commands::{Error, Result};
use crate::effect::{Change, Kind, decode};
use crate::record::{Indexed, Kept, Record};
use crate::transaction::postponing::Later;
use crate::transaction::{Transaction, check_sizes};
use crate::types::expiring::{self, Expiring};
use crate::types::tree::{Item, Tree};
use crate::types::{Collection, Value, is_same_name, reversed_if};
use crate::work::{self, Work};

/// The set at a key. A missing key has an empty set. Drop this before a write, or the write cannot be made in place.
pub(super) struct OpenSet {
    record: Option<Kept>,
    /// The members of a packed set, once a command has asked for them as a tree.
    unpacked: OnceCell<Tree<Member>>,
}

impl OpenSet {
    fn new(record: Option<Kept>) -> Self {
        Self { record, unpacked: OnceCell::new() }
    }

    pub(super) fn members(&self) -> Members<'_> {
        Members::of(self.record.as_ref().map(Kept::record))
    }

    pub(super) fn by_score(&self) -> &Tree<Member> {
        self.unpacked.get().unwrap_or_else(|| match self.members() {
            Members::Indexed(set) => &set.by_score,
            Members::Packed(set) => {
                self.unpacked.get_or_init(|| Tree::to_read(packed::entries(set).map(Member::of).collect()))
            }
        })
    }

    pub(super) fn len(&self) -> usize {
        self.unpacked.get().map_or_else(|| self.members().len(), Tree::len)
    }

    pub(super) fn get(&self, name: &[u8]) -> Option<Member> {
        self.members().state(name).map(|(score, expires_at)| Member::new(name, score, expires_at))
    }

    /// The number of members, or `most` if that is less. A packed set is counted no further.
    pub(super) fn len_up_to(&self, most: usize) -> usize {
        match self.members() {
            Members::Packed(set) => packed::entries(set).take(most).count(),
            Members::Indexed(set) => set.len().min(most),
        }
    }

    /// The rank of the first name and score for which `is_before` is false.
    pub(super) fn partition_point(&self, is_before: impl Fn(&[u8], f64) -> bool) -> usize {
        match self.members() {
            Members::Packed(set) => packed::entries(set).take_while(|&(name, score, _)| is_before(name, score)).count(),
            Members::Indexed(set) => set.by_score.partition_point(|member| is_before(member.name(), member.score)),
        }
    }

    /// The names and scores at `ranks`, which must all exist.
    pub(super) fn entries(&self, ranks: Range<usize>, is_reversed: bool) -> impl Iterator<Item = (&[u8], f64)> {
        match self.members() {
            Members::Packed(set) => {
                let all = packed::entries(set).take(ranks.end).skip(ranks.start).map(|(name, score, _)| (name, score));
                Either::Left(reversed_if(is_reversed, all))
            }
            Members::Indexed(set) => {
                let mirror = ranks.start + ranks.end;
                let ranks = ranks.map(move |rank| if is_reversed { mirror - 1 - rank } else { rank });
                Either::Right(set.by_score.at(ranks).map(|member| (member.name(), member.score)))
            }
        }
    }

    /// How many members sort before `member`, which must be in the set.
    pub(super) fn rank(&self, member: &Member) -> usize {
        match self.members() {
            Members::Packed(_) => self.partition_point(|name, _| !is_same_name(name, member.name())),
            Members::Indexed(set) => set.by_score.rank(member.key()),
        }
    }
}

impl Expiring<'_> for OpenSet {
    fn peek(transaction: &mut Transaction, key: &[u8]) -> Result<Self> {
        peek(transaction, key)
    }

    fn expiry_of(&self, name: &[u8]) -> Option<u64> {
        self.members().state(name)?.1
    }

    fn expired(&self, now_ms: u64, limit: usize) -> Vec<&[u8]> {
        self.members().expired(now_ms, limit)
    }
}

/// The set at `key`, expired members included.
pub(super) fn peek(transaction: &mut Transaction, key: &[u8]) -> Result<OpenSet> {
    let record = transaction.get(key)?;
    if record.is_some_and(|record| !matches!(record.value(), Value::SortedSet(_))) {
        return Err(Error::WRONG_TYPE);
    }
    Ok(OpenSet::new(record.map(Record::keep)))
}

/// The set at `key`, in which none of `names` has expired. Pays for looking up each name.
pub(super) fn open_members<'a>(
    transaction: &mut Transaction,
    key: &[u8],
    names: impl Iterator<Item = &'a [u8]> + Clone,
) -> Result<OpenSet> {
    let set = peek(transaction, key)?;
    for name in names.clone() {
        transaction.pay(cost_of_lookup(set.record.is_some(), name))?;
    }
    set.without_expired_among(transaction, key, names)
}

/// The [work] of looking for `name` in a set, if that `exists`.
#[inline]
pub(super) fn cost_of_lookup(exists: bool, name: &[u8]) -> usize {
    if exists { 2 * work::lookup(name) } else { work::ELEMENT }
}

/// The set at `key`, in which no member has expired.
pub(super) fn open(transaction: &mut Transaction, key: &[u8]) -> Result<OpenSet> {
    peek(transaction, key)?.without_expired(transaction, key)
}

/// Removes every expired member, if `key` holds a sorted set.
pub(crate) fn remove_expired_members(transaction: &mut Transaction, key: &[u8]) -> Result {
    OpenSet::new(transaction.get(key)?.map(Record::keep)).without_expired(transaction, key).map(drop)
}

/// Gives the members that `body` edits their `later` expiries.
pub(crate) fn postpone_members(transaction: &mut Transaction, key: &[u8], body: &[u8], later: Later) -> Result {
    let set = peek(transaction, key)?;
    let postponed = |(Edit { name, state }, _)| {
        let (score, in_force) = set.members().state(name)?;
        later(state?.1, in_force).map(|at| Edit { name, state: Some((score, Some(at))) })
    };
    let edits: Vec<_> = decode::<Edit>(body).filter_map(postponed).collect();
    drop(set);
    write(transaction, key, edits)
}

/// Like [`open`], for an input of a union or an intersection. That may be a plain set, whose scores count as 1.
pub(super) fn open_input(transaction: &mut Transaction, key: &[u8]) -> Result<OpenSet> {
    let record = transaction.get(key)?.filter(|record| record.kind() == Kind::Set).map(Record::keep);
    let Some(Value::Set(members)) = record.as_ref().map(|kept| kept.record().value()) else {
        return open(transaction, key);
    };
    let mut set = SortedSet::new(transaction.hasher());
    for (name, _) in members.pairs(transaction.work())? {
        transaction.pay(EDIT_COST + 8 * name.len())?;
        set.set(name, Some((1.0, None)));
    }
    let record = Indexed { key: key.into(), expires_at: None, collection: Collection::SortedSet(set) };
    Ok(OpenSet::new(Some(Kept::Indexed(record.into()))))
}

pub(super) fn remove_expired(transaction: &mut Transaction, key: &[u8], expired: &[Member]) -> Result {
    expiring::remove_met(transaction, key, expired.iter().map(Member::name))
}

pub(super) fn remove(transaction: &mut Transaction, key: &[u8], members: &[Member]) -> Result {
    write(transaction, key, members.iter().map(|member| Edit::remove(member.name())))
}

/// Edits the set at `key`. The key must hold a sorted set or nothing. The key keeps its expiry.
pub(super) fn write<'a>(
    transaction: &mut Transaction,
    key: &[u8],
    edits: impl IntoIterator<Item = Edit<'a>>,
) -> Result {
    let (kind, mut body, mut work) = (kind_of_edits(transaction), Buffer::new(), *transaction.work());
    edits.into_iter().try_for_each(|edit| add_edit(edit, kind, &mut body, &mut work))?;
    if !body.is_empty() {
        let expires_at = transaction.get(key)?.and_then(Record::expires_at);
        transaction.write(Change { kind, key, expires_at, body: &body })?;
    }
    Ok(())
}

/// The kind with the shortest scores that the cluster may store.
#[inline]
pub(super) fn kind_of_edits(transaction: &Transaction) -> Kind {
    if transaction.check_version(Kind::ShortMembers).is_ok() { Kind::ShortMembers } else { Kind::Members }
}

/// Appends `edit` to the `body` of a change. The change is paid for when it is written, so `work` is only a copy of what is
/// left, to stop early if that payment must fail.
#[inline(always)]
pub(super) fn add_edit(edit: Edit, kind: Kind, body: &mut Vec<u8>, work: &mut Work) -> Result {
    work.pay(EDIT_COST + 8 * edit.name.len())?;
    check_sizes(edit.name, 0)?;
    edit.append_for(kind, body);
    Ok(())
}

/// Replaces `key`, whatever it holds, with a set of these names and scores. Nothing in the new set expires.
pub(super) fn store<'a>(
    transaction: &mut Transaction,
    key: &[u8],
    members: impl IntoIterator<Item = (&'a [u8], f64)>,
) -> Result {
    if transaction.get(key)?.is_some() {
        transaction.write(Change::delete(key))?;
    }
    write(transaction, key, members.into_iter().map(|(name, score)| Edit { name, state: Some((score + 0.0, None)) }))
}
