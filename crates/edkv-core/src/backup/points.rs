//! Taking a *backup point* in every shard's log, so that the points are one moment.
//!
//! 1. **Check** that every leader answers, so that no sync is held up in vain.
//! 2. **Hold.** Each leader names the end of its log as its point, and commits nothing beyond it.
//! 3. **Release**, once the points have arrived. A point counts only if its leader had still committed nothing beyond it,
//!    and then passes a barrier in the same epoch.
//!
//! Why that is enough: a write B before its shard's point was sent before any release. A write A that was confirmed
//! before then had committed before its shard's release. The barrier shows that no other leader had committed anything
//! by then, and this leader nothing beyond its point. So A is before that point.
//!
//! The hold only makes success likely. If it ends early, or its timer is wrong, the points fail and none is wrong.

use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};

use crate::rebalance::Host;
use crate::replica::{DurabilityQuery, DurabilityResult, Shard, Wait};
use crate::standby::Proof;

/// When a hold ends by itself, if its release has not come. Far leaders get longer, up to a lease.
const HOLD_LIMIT: Duration = Duration::from_millis(100);

/// What `edkv backup` asks of the node that takes the points. The command's own machine may be far away or slow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PointsPlan {
    /// Nodes, by id, each with the shards that it is thought to lead.
    pub leaders: Vec<(String, Vec<u32>)>,
    /// Whether points for only some of the shards are of any use.
    pub may_lack_shards: bool,
    /// How long to wait for a leader.
    pub patience: Duration,
}

/// A request to a node, about shards that it leads. The reply has a receipt for each shard that could do as asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Asks which of the shards the node serves.
    Check(Vec<u32>),
    /// Asks for their points, and holds their commits for at most so long.
    Hold(Vec<u32>, Duration),
    /// Ends the holds, and asks which of the points count. The node replies within this time.
    Release(Vec<Receipt>, Duration),
}

/// The leaders, as the node that takes the points reaches them.
pub trait Leaders {
    /// Reads the clock.
    fn now(&self) -> Time;
    /// Sends the requests in parallel. Returns the replies that arrive within `patience`.
    fn ask(
        &mut self,
        asks: Vec<(NodeId, Ask)>,
        patience: Duration,
    ) -> impl Future<Output = Vec<(NodeId, Vec<Receipt>)>>;
}

/// Returns points that are one moment. Any shard may lack one. Unless that `may_lack_shards`, nothing is held if some
/// leader is known to fail.
pub async fn take_points(
    leaders: &mut impl Leaders,
    shards: Vec<(NodeId, Vec<u32>)>,
    may_lack_shards: bool,
    patience: Duration,
) -> Vec<Receipt> {
    let (wanted, began) = (shards.iter().map(|(_, shards)| shards.len()).sum::<usize>(), leaders.now());
    let checks = shards.into_iter().map(|(node, shards)| (node, Ask::Check(shards)));
    let serving = leaders.ask(checks.collect(), patience).await;
    let is_whole = serving.iter().map(|(_, receipts)| receipts.len()).sum::<usize>() == wanted;
    if !is_whole && !may_lack_shards {
        return Vec::new();
    }

    // A hold lasts about as long as the check took.
    let limit = HOLD_LIMIT.max(2 * (leaders.now() - began));
    let hold =
        |(node, receipts): (_, Vec<Receipt>)| (node, Ask::Hold(receipts.iter().map(|it| it.shard).collect(), limit));
    let points = leaders.ask(serving.into_iter().map(hold).collect(), limit).await;

    let releases = points.into_iter().map(|(node, points)| (node, Ask::Release(points, patience)));
    let confirmed = leaders.ask(releases.collect(), 2 * patience).await;
    confirmed.into_iter().flat_map(|(_, points)| points).collect()
}

/// A node's reply to an [`Ask`], in the making.
pub struct Answering {
    reply: Vec<Receipt>,
    /// The released points that still need their barriers.
    waiting: Vec<(Receipt, Wait)>,
    until: Time,
}

impl Answering {
    /// Does what `ask` asks. [`Self::poll`] has the reply.
    pub fn begin(host: &impl Host, ask: Ask) -> Self {
        let each = |shards: Vec<u32>, visit: &dyn Fn(&mut Shard) -> Option<Receipt>| {
            let reply = shards.into_iter().filter_map(|shard| host.with_shard(shard, visit)?).collect();
            Self { reply, waiting: Vec::new(), until: Time::ZERO }
        };
        match ask {
            Ask::Check(shards) => each(shards, &|shard| shard.serving(host.now()).ok()),
            Ask::Hold(shards, limit) => each(shards, &|shard| shard.hold_commits(host.now(), limit).ok()),
            Ask::Release(mut points, patience) => {
                points.retain(|&point| {
                    let has_held = host.with_shard(point.shard, |shard| shard.release_commits(host.now(), point));
                    has_held == Some(true) || mutant::on("backup-outlasts-its-hold")
                });
                let wait = |point| Wait::with_proof(DurabilityQuery::Sync(Some(point)), Proof::Region);
                let waiting = points.into_iter().map(|point| (point, wait(point)));
                Self { reply: Vec::new(), waiting: waiting.collect(), until: host.now().time + patience }
            }
        }
    }

    /// The reply, or `None` if the host should ask again shortly.
    pub fn poll(&mut self, host: &impl Host) -> Option<Vec<Receipt>> {
        self.waiting.retain_mut(|(point, wait)| {
            let result = host.with_shard(point.shard, |shard| shard.ask(host.now(), wait));
            // A sync also succeeds in a later epoch, whose leader was never held.
            let counts = matches!(result, Some(Ok(Some(DurabilityResult::Durable(it)))) if it.epoch == point.epoch);
            if counts || mutant::on("backup-without-a-barrier") {
                self.reply.push(*point);
                return false;
            }
            matches!(result, Some(Ok(None)))
        });
        (self.waiting.is_empty() || host.now().time >= self.until).then(|| std::mem::take(&mut self.reply))
    }
}
