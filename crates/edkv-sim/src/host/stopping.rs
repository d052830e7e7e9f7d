//! The steps of `edkv_node`'s stop, on the simulated clock.

use ed_raft::Time;
use edkv_node::shard::Shard;

use super::Exit;

pub(super) struct Stopping {
    step: u32,
    limit: Time,
    exit: Exit,
}

impl Stopping {
    pub(super) fn new() -> Self {
        Self { step: 0, limit: Time::ZERO, exit: Exit::Clean }
    }

    /// Takes the steps that are due. Returns how the process exits, once it does.
    pub(super) fn poll(&mut self, now: Time, shards: &mut [&mut Shard], is_flushed: bool) -> Option<Exit> {
        let lease = shards[0].replica().config().lease;
        loop {
            let is_over = match self.step {
                1 | 2 | 4 => shards.iter().all(|shard| shard.has_retired()),
                5 => is_flushed,
                _ => false,
            };
            if !is_over && now < self.limit {
                return None;
            }
            let wait = match self.step {
                0 => {
                    shards.iter_mut().for_each(|shard| shard.retire());
                    lease * 8
                }
                1 => {
                    shards.iter_mut().for_each(|shard| shard.close());
                    lease * 4
                }
                2 => {
                    if shards.iter().any(|shard| shard.unreplicated() > 0) {
                        self.exit = Exit::MayHaveLost;
                    }
                    lease / 2
                }
                3 | 4 => lease * 4,
                _ => return Some(self.exit),
            };
            (self.step, self.limit) = (self.step + 1, now + wait);
        }
    }
}
