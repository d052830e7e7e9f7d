//! A node that has no room for another connection still serves those that it has. So if the link for
//! [durable keys](super::durable_keys) cannot be opened, the node's immediate link *stands in* for it. Plain calls then wait
//! behind those on durable keys, but none fails.

use std::time::{Duration, Instant};

use super::Router;
use super::link::LinkId;
use super::map::NodeId;
use crate::call::CallKind;

const REDIAL_AFTER: Duration = Duration::from_secs(1);

impl Router {
    fn greeted_link(&self, node: NodeId, kind: CallKind) -> Option<LinkId> {
        self.links.best(node, kind).filter(|&id| self.links.get(id).is_some_and(|link| link.greeted))
    }

    pub(super) fn stand_in(&self, node: NodeId) -> Option<LinkId> {
        let stands_in = |&id: &LinkId| self.links.get(id).is_some_and(|link| link.stands_in_until.is_some());
        self.links.best(node, CallKind::Immediate).filter(stands_in)
    }

    /// The link for the calls on `node`'s durable keys, if one is ready for them.
    pub(super) fn withheld_link(&self, node: NodeId) -> Option<LinkId> {
        self.greeted_link(node, CallKind::Withheld).or_else(|| self.stand_in(node))
    }

    /// Call this before any link is closed.
    pub(super) fn stand_in_for(&mut self, closing: LinkId, now: Instant) {
        if self.links.get(closing).is_some_and(|link| link.kind == CallKind::Withheld && !link.greeted)
            && let Some(link) =
                self.greeted_link(closing.node, CallKind::Immediate).and_then(|id| self.links.get_mut(id))
        {
            link.stands_in_until = Some(now + REDIAL_AFTER);
        }
    }

    /// If this link stands in for another, dials that now and then, until it is open.
    pub(super) fn review_stand_in(&mut self, id: LinkId, now: Instant) {
        if self.links.get(id).and_then(|link| link.stands_in_until).is_some_and(|until| until <= now) {
            let until = self.greeted_link(id.node, CallKind::Withheld).is_none().then_some(now + REDIAL_AFTER);
            self.links.get_mut(id).into_iter().for_each(|link| link.stands_in_until = until);
            self.links.choose(id.node, self.map.address(id.node), CallKind::Withheld, now);
        }
    }
}
