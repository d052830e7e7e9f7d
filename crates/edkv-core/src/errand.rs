//! Errands: the steps of `SCAN`, `KEYS` and `DBSIZE`, and of a sync across a split, that a node asks of another node's shard.
//!
//! A Redis library sends `SCAN` to the masters that it last heard of. So a node goes on covering a shard that it
//! no longer leads, and asks the present leader to do the work.

use std::time::Duration;

use ed_raft::Refusal;
use edkv_store::{Actor, Scan, TooMuchWork, Work};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::family::Tally;
use crate::replica::{DurabilityQuery, DurabilityResult, Now, Shard, Wait};
use crate::standby::{Proof, Writer};

/// How long a node waits for an answer.
pub const TIMEOUT: Duration = Duration::from_secs(2);

/// What a node asks of a shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// One step of a scan.
    Scan(ScanStep),
    /// The shard's [`Tally`] since this position.
    Tally(Receipt),
}

/// One step of a scan. The other fields are those of [`Scan`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanStep {
    cursor: u64,
    pattern: Option<ByteBuf>,
    type_name: Option<ByteBuf>,
    count: usize,
    /// The name of the client's user.
    user: String,
}

/// The answer to an [`Errand`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The result of a step of a scan, and its keys.
    Page(Page, Vec<ByteBuf>),
    /// The answer to [`Errand::Tally`].
    Tally(Tally),
    /// The node did not do the errand, or did not answer within [`TIMEOUT`].
    Failed,
}

/// The result of one step of a scan, apart from its keys.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The next cursor, or `None` if the step was too much work.
    pub next: Option<u64>,
    /// How many keys the shard has.
    pub size: usize,
    /// Whether the step went on from its cursor, and did not begin again.
    pub has_resumed: bool,
    /// What must be durable before the page is shown.
    pub unsettled: Option<Receipt>,
    /// The shard's last slot, or any later one if the shard has never been split.
    pub last_slot: u16,
}

/// One message about an errand. The number pairs an answer with its errand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Letter {
    /// An errand for the receiver's replica of a shard.
    Errand(u64, u32, Errand),
    /// The answer.
    Answer(u64, Answer),
}

impl Errand {
    /// A step of `scan` from `cursor`.
    pub fn scan(cursor: u64, &Scan { pattern, type_name, count }: &Scan, user: &str) -> Self {
        let [pattern, type_name] = [pattern, type_name].map(|word| word.map(ByteBuf::from));
        Self::Scan(ScanStep { cursor, pattern, type_name, count, user: user.into() })
    }
}

impl ScanStep {
    /// Takes the step. Read `now` after it has arrived.
    pub fn run(&self, shard: &mut Shard, now: Now) -> Answer {
        self.try_run(shard, now).unwrap_or(Answer::Failed)
    }

    fn try_run(&self, shard: &mut Shard, now: Now) -> Result<Answer, Refusal> {
        shard.serving(now)?;
        let [pattern, type_name] =
            [&self.pattern, &self.type_name].map(|word| word.as_ref().map(|word| word.as_slice()));
        let (scan, mut keys) = (Scan { pattern, type_name, count: self.count }, Vec::new());
        let found = |key: &[u8]| keys.push(ByteBuf::from(key));
        // The errand does not say whether its client has asked for durable state, by `READONLY`.
        let user = Actor { name: &self.user, is_durable: true };
        Ok(Answer::Page(Page::read(shard, now, self.cursor, &scan, user, &mut { Work::LIMIT }, found)?, keys))
    }
}

/// [`unsettled_for`] a read, which must call this before it lists any key.
///
/// Fails where only an ack could settle the keys, and the shard is no primary. A stopped shard gets no ack, and a discard of
/// its keys would end the wait for one.
pub fn unsettled_for_read(user: Actor, shard: &Shard, now: Now) -> Result<Option<Receipt>, Refusal> {
    let unsettled = unsettled_for(user, shard, now);
    let needs_ack = unsettled.is_some() && shard.is_remote() && shard.proof_for_scans() != Proof::Region;
    if needs_ack && shard.check_writer(Writer::CLIENT).is_err() { Err(Refusal::WindowFull) } else { Ok(unsettled) }
}

/// What must be durable before `user` is told of all the keys that `shard` has now, if anything.
pub fn unsettled_for(user: Actor, shard: &Shard, now: Now) -> Option<Receipt> {
    let (committed, mark, store) = (shard.serving(now).ok()?, shard.mark(now).ok()?, shard.store());
    let speculative = match user.is_durable || store.has_durable_user(user.name) {
        _ if shard.replica().log().is_all_committed() => None,
        true => Some(mark),
        false => store.speculative_durable_write().map(|index| Receipt { index, ..mark }),
    };
    // The flag may only mean `READONLY`, and the rule has the durable users too.
    let user = Actor { is_durable: false, ..user };
    speculative
        .or((store.has_durable_keys() && shard.remote().may_show_the_unacked(user, committed.index))
            .then_some(committed))
}

impl Answer {
    /// Whether the answer may be sent. An [unsettled](Page::unsettled) page may once it is durable, and fails if it may be
    /// lost.
    pub fn settle(&mut self, shard: &mut Shard, now: Now) -> bool {
        let Self::Page(Page { unsettled: Some(receipt), .. }, _) = *self else { return true };
        match shard.ask(now, &mut Wait::with_proof(DurabilityQuery::Durable(receipt), shard.proof_for_scans())) {
            Ok(None) => return false,
            Ok(Some(DurabilityResult::Durable(_))) => {}
            _ => *self = Self::Failed,
        }
        true
    }
}

impl Page {
    /// Takes one step of a scan, and gives each key to `found`.
    pub fn read(
        shard: &mut Shard,
        now: Now,
        cursor: u64,
        scan: &Scan,
        user: Actor,
        work: &mut Work,
        found: impl FnMut(&[u8]),
    ) -> Result<Self, Refusal> {
        let unsettled = unsettled_for_read(user, shard, now)?;
        let next: Result<u64, TooMuchWork> = shard.scan(now, cursor, scan, work, found)?.0;
        let (has_resumed, last_slot) = (shard.store().resumes(cursor), *shard.slots().end());
        Ok(Self { next: next.ok(), size: shard.count(now)?, has_resumed, unsettled, last_slot })
    }
}
