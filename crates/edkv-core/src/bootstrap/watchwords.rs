//! Watchwords, by which a node that was away can tell the members that were added meanwhile from strangers.
//!
//! Each node draws a random watchword, and gossip spreads it to every member, including those that are added later. The
//! node draws a new one whenever it learns of a removal, so no node that its placement has removed knows the present
//! one. A caller that gives a node that node's own watchword is therefore believed, as a listed member would be.
//!
//! No disk holds a watchword in clear, or any copy of that disk would be believed too. A node seals the watchwords with its
//! peer key. If it starts with another key, or has none, gossip brings them back. Meanwhile it knows its own by a digest.

use std::collections::BTreeMap;
use std::{fmt, io};

use edkv_cluster::Placement;
use edkv_log::Disk;
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::{load_hint_despite_bad_sector, save_hint};

const FILE: &str = "watchwords";

/// One node's watchword. Of two, the greater counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watchword {
    /// How many removals the node knew of when it drew this.
    removals: usize,
    secret: [u64; 2],
}

/// Recognises a watchword, and does not reveal it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Digest {
    removals: usize,
    sha256: [u8; 32],
}

/// What the file has for one node.
#[derive(Serialize, Deserialize)]
struct Saved {
    sealed: Option<Vec<u8>>,
    /// [`State::shared`], in the node's own entry.
    digest: Option<Digest>,
}

/// The watchword of every member, as far as this node has heard.
pub struct Watchwords {
    me: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By node number, each with the value of `changes` that it gave.
    known: BTreeMap<u32, (Watchword, u64)>,
    /// Of this node's last watchword that a member has sent back, which the members therefore have.
    shared: Option<Digest>,
    changes: u64,
    saved_changes: u64,
}

impl Watchword {
    fn digest(self) -> Digest {
        let sha256 = digest(&SHA256, self.secret.map(u64::to_le_bytes).as_flattened());
        Digest { removals: self.removals, sha256: sha256.as_ref().try_into().expect("it has 256 bits") }
    }
}

impl fmt::Debug for Watchword {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Watchword").field("removals", &self.removals).finish_non_exhaustive()
    }
}

impl State {
    fn learn(&mut self, node: u32, watchword: Watchword) {
        if self.known.get(&node).is_none_or(|(known, _)| watchword > *known) {
            self.changes += 1;
            self.known.insert(node, (watchword, self.changes));
        }
    }
}

impl Watchwords {
    /// Takes up what node `me` had saved on `disk`, as far as `open` can undo its sealing.
    pub fn load(disk: &dyn Disk, me: u32, open: impl Fn(&[u8]) -> Option<Vec<u8>>) -> io::Result<Self> {
        let mut state = State::default();
        for (node, Saved { sealed, digest }) in
            load_hint_despite_bad_sector::<Vec<(u32, _)>>(disk, FILE)?.unwrap_or_default()
        {
            if let Some(watchword) = sealed.and_then(|sealed| postcard::from_bytes(&open(&sealed)?).ok()) {
                state.learn(node, watchword);
            }
            if node == me {
                state.shared = digest;
            }
        }
        Ok(Self { me, state: Mutex::new(State { saved_changes: state.changes, ..state }) })
    }

    /// Draws this node's watchword, unless it has one that no node removed by `placement` knows. `entropy` must be fit
    /// for secrets.
    pub fn renew(&self, placement: &Placement, entropy: impl Fn() -> u64) {
        if self.own(placement).is_none() {
            let watchword = Watchword { removals: placement.removed.len(), secret: [entropy(), entropy()] };
            self.state.lock().learn(self.me, watchword);
        }
    }

    /// The watchword of `node`. Give it only to a member.
    pub fn of(&self, node: u32) -> Option<Watchword> {
        self.state.lock().known.get(&node).map(|&(watchword, _)| watchword)
    }

    /// Whether a caller that gives this watchword may bring a later placement than `placement`.
    pub fn is_own(&self, placement: &Placement, given: Watchword) -> bool {
        // Digests are compared, so the time taken says nothing of the watchword.
        let (given, present) = (given.digest(), self.of(self.me).map(Watchword::digest));
        given.removals >= placement.removed.len() && [present, self.state.lock().shared].contains(&Some(given))
    }

    /// The watchwords that have changed since `cursor`, which advances. Send them after the present placement, and only
    /// to a node that this lists.
    pub fn since(&self, cursor: &mut u64) -> Vec<(u32, Watchword)> {
        let state = self.state.lock();
        let sent = std::mem::replace(cursor, state.changes);
        let new = state.known.iter().filter(|(_, (_, change))| *change > sent);
        if sent == state.changes { Vec::new() } else { new.map(|(&node, &(watchword, _))| (node, watchword)).collect() }
    }

    /// Takes what a member has sent. A node that did not know of a removal could pass a new watchword to the removed node.
    pub fn merge(&self, placement: &Placement, heard: Vec<(u32, Watchword)>) {
        let mut state = self.state.lock();
        for (node, watchword) in heard {
            if placement.node(node).is_some() && watchword.removals <= placement.removed.len() {
                state.learn(node, watchword);
                if node == self.me && state.known[&node].0 == watchword {
                    let earlier = state.shared.replace(watchword.digest());
                    state.changes += u64::from(earlier != state.shared);
                }
            }
        }
    }

    /// Makes the next [`save`](Self::save) write the file, since the node has a new key.
    pub fn reseal(&self) {
        self.state.lock().changes += 1;
    }

    /// Saves any changes to the watchwords of the members of `placement`. `seal` encrypts, or gives `None` if there is no key.
    pub fn save(
        &self,
        disk: &dyn Disk,
        placement: &Placement,
        seal: impl Fn(&[u8]) -> Option<Vec<u8>>,
    ) -> io::Result<()> {
        let mut changes = 0;
        let mut all = self.since(&mut changes);
        if changes > self.state.lock().saved_changes {
            all.retain(|&(node, _)| placement.node(node).is_some());
            let shared = self.state.lock().shared;
            let saved = all.iter().map(|(node, watchword)| {
                let sealed = postcard::to_allocvec(watchword).ok().and_then(|clear| seal(&clear));
                (node, Saved { sealed, digest: shared.filter(|_| *node == self.me) })
            });
            save_hint(disk, FILE, placement, &saved.collect::<Vec<_>>())?;
            self.state.lock().saved_changes = changes;
        }
        Ok(())
    }

    fn own(&self, placement: &Placement) -> Option<Watchword> {
        self.of(self.me).filter(|own| own.removals >= placement.removed.len())
    }
}
