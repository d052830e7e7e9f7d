//! Shares the work of the replies that list every shard among all the clients that ask for them.
//!
//! A *survey* looks at each shard's leader. A request is answered only from a survey that began after the request had
//! arrived, so no reply is stale, and nothing has to tell this module of a change. A whole crowd shares one survey, and
//! an encoded reply is kept until a survey finds something new.
//!
//! A large cluster is surveyed in steps. Each step and each reply takes a [permit](edkv_session::Call::require_permit),
//! so that other clients' commands run in between.

use std::collections::BTreeSet;
use std::sync::Arc;

use edkv_cluster::Placement;
use edkv_session::Result;
use edkv_wire::resp::{Protocol, Writer};
use parking_lot::Mutex;

use super::Call;
use super::masters::Sighting;

/// The shards in one step, which takes about one [turn](edkv_core::flow::tuning::TURN). A list that is no longer needs no
/// permit.
pub(super) const LIGHT_ROWS: usize = 256;

/// A reply that is made from a [`Survey`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Listing {
    EdShards,
    Info,
    Nodes { is_on_replica: bool },
    Shards,
    Slots { has_masters_first: bool },
}

/// The cluster, as this node has seen it.
#[derive(PartialEq, Eq)]
pub(super) struct Survey {
    pub(super) placement: Arc<Placement>,
    /// Indexed by shard.
    pub(super) sightings: Vec<Sighting>,
    /// The other nodes whose heartbeats have stopped reaching this one. Redis calls them failed.
    pub(super) failed: BTreeSet<u32>,
    /// This node's number.
    pub(super) me: u32,
}

/// A node's surveys. They are numbered from 1.
#[derive(Default)]
pub(crate) struct Surveys(Mutex<State>);

#[derive(Default)]
struct State {
    finished: u64,
    latest: Option<Survey>,
    under_way: Option<Survey>,
    /// The replies that have been made from `latest`, or from an equal survey.
    replies: Vec<((Listing, Protocol), Arc<Writer>)>,
}

impl Survey {
    fn begin(call: &Call) -> Self {
        let cluster = call.node.host.cluster;
        let (placement, me) = (cluster.placement(), cluster.me.number);
        let mut failed = cluster.detector.silent_nodes(&placement, call.node.started_at, call.now.time);
        failed.remove(&me);
        Self { sightings: Vec::with_capacity(placement.shards.len()), placement, failed, me }
    }
}

impl State {
    /// The number of the next survey to begin.
    fn next(&self) -> u64 {
        self.finished + u64::from(self.under_way.is_some()) + 1
    }

    fn step(&mut self, call: &Call) {
        let survey = self.under_way.get_or_insert_with(|| Survey::begin(call));
        let shards = (survey.sightings.len()..survey.placement.shards.len()).take(LIGHT_ROWS);
        survey.sightings.extend(shards.map(|shard| Sighting::take(call.node.host, call.now, shard as u32)));

        let Some(survey) = self.under_way.take_if(|it| it.sightings.len() == it.placement.shards.len()) else { return };
        let is_sure = survey.sightings.iter().all(|sighting| sighting.is_sure(&survey.placement));
        let is_same = is_sure && self.latest.as_ref() == Some(&survey);
        // `CLUSTER INFO` also says which shards serve, and that is no part of a survey.
        self.replies.retain(|((listing, _), _)| is_same && *listing != Listing::Info);
        (self.latest, self.finished) = (Some(survey), self.finished + 1);
    }

    fn encoded(&mut self, form: (Listing, Protocol), encode: impl FnOnce(&Survey, &mut Writer)) -> Arc<Writer> {
        if let Some((_, reply)) = self.replies.iter().find(|(kept, _)| *kept == form) {
            return reply.clone();
        }
        let mut reply = Writer::new(form.1);
        encode(self.latest.as_ref().expect("a survey has finished"), &mut reply);
        let reply = Arc::new(reply);
        self.replies.push((form, reply.clone()));
        reply
    }
}

/// Replies with `listing`, or suspends the command. `encode` is called only if no reply has been kept.
pub(super) fn reply(call: &mut Call, listing: Listing, encode: impl FnOnce(&Survey, &mut Writer)) -> Result {
    let node = call.node;
    let mut state = node.surveys.0.lock();
    // A request has no permit at its first try.
    if !call.has_permit() {
        call.caller.awaited_survey = state.next();
    }
    call.require_permit(node.host.cluster.placement().shards.len() > LIGHT_ROWS)?;
    if state.finished < call.caller.awaited_survey {
        state.step(call);
    }
    if state.finished < call.caller.awaited_survey {
        return Err(call.await_permit());
    }
    let reply = state.encoded((listing, call.out().protocol()), encode);
    drop(state);
    call.write_shared_reply(&reply)
}
