//! A fixed number of connections to each node, and routing to each shard's leader.
//!
//! Each connection has a *caller*: a long-lived task with one timer, which makes one [`Call`] after another. A waiting
//! call is only data in a queue. So a backlog does not make calls more expensive, and a generator that has fallen
//! behind can catch up.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::connection::{Abandoned, Command};
use super::node_pool::NodePool;
use super::{Done, Miss};
use crate::layout::Layout;
use crate::load::Load;

/// If nodes still disagree after this many redirects, the shard has no known leader.
const MAX_REDIRECTS: usize = 4;

/// The replies to a command, and to its follow-up.
pub(super) type Replies = (Reply, Option<Reply>);

/// Given a command's reply, optionally returns a second command to send on the same connection.
pub(super) trait FollowUp: Fn(&Reply) -> Option<Command> + 'static {}
impl<F: Fn(&Reply) -> Option<Command> + 'static> FollowUp for F {}

pub(super) struct Call {
    pub(super) shard: u16,
    pub(super) command: Command,
    pub(super) follow_up: Box<dyn FollowUp>,
    pub(super) done: Box<dyn Done<Replies>>,
    /// When the generator started the call.
    pub(super) started: Instant,
    pub(super) redirects: usize,
}

pub(super) struct Pool {
    layout: Layout,
    abandoned: Arc<Abandoned>,
    connections_per_node: usize,
    /// How long a call may wait for a connection, and then separately for its answer. A single limit would time out
    /// calls that had only just been sent, and an overloaded server would then be measured on accepting new
    /// connections.
    time_limit: Duration,
    /// One for each known node.
    node_pools: RefCell<Vec<Rc<NodePool>>>,
    /// For each shard, the index in `node_pools` of the node to send to.
    routes: Vec<Cell<usize>>,
}

impl Pool {
    /// Opens one generator's share of the connections, spread evenly over the leaders of the shards in use.
    pub(super) async fn open(load: &Load) -> Rc<Self> {
        let Load { layout, shards_in_use: shards, clients, workload, .. } = load;
        let mut leaders: Vec<_> = shards.iter().map(|&shard| &layout.shards[usize::from(shard)].address).collect();
        leaders.sort_unstable();
        leaders.dedup();
        let pool = Rc::new(Self {
            layout: layout.clone(),
            abandoned: load.abandoned.clone(),
            connections_per_node: clients.connections.div_ceil(load.generators() * leaders.len()).max(1),
            time_limit: workload.timeout,
            node_pools: RefCell::default(),
            routes: vec![Cell::default(); layout.shards.len()],
        });
        for (route, shard) in pool.routes.iter().zip(&layout.shards) {
            route.set(pool.find_or_add(&shard.address));
        }
        for address in leaders {
            let node_pool = pool.node_pool(pool.find_or_add(address));
            for _ in 0..pool.connections_per_node {
                node_pool.open_spare().await;
            }
        }
        pool
    }

    /// Sends `command` to the shard's leader. Error replies reach `done` as misses.
    pub(super) fn call(&self, shard: u16, command: Command, follow_up: impl FollowUp, done: impl Done<Replies>) {
        let (follow_up, done) = (Box::new(follow_up), Box::new(done));
        self.route(Call { shard, command, follow_up, done, started: Instant::now(), redirects: 0 });
    }

    fn route(&self, call: Call) {
        self.node_pool(self.routes[usize::from(call.shard)].get()).accept(call);
    }

    fn node_pool(&self, position: usize) -> Rc<NodePool> {
        self.node_pools.borrow()[position].clone()
    }

    fn find_or_add(self: &Rc<Self>, address: &str) -> usize {
        let (mut all, address) = (self.node_pools.borrow_mut(), self.layout.way_to(address));
        all.iter().position(|known| known.address == address).unwrap_or_else(|| {
            for _ in 0..self.connections_per_node {
                spawn_local(self.clone().caller(all.len()));
            }
            all.push(Rc::new(NodePool::new(address, self.layout.credentials.clone(), self.abandoned.clone())));
            all.len() - 1
        })
    }

    /// A caller task: makes calls to the node at `position`, and never returns.
    async fn caller(self: Rc<Self>, position: usize) {
        let node_pool = self.node_pool(position);
        let mut deadline = pin!(sleep(self.time_limit));
        loop {
            let call = node_pool.next_call().await;
            let now = Instant::now();
            if now - call.started > self.time_limit {
                (call.done)(call.started, Err(Miss::refused("no free connection")));
            } else if self.routes[usize::from(call.shard)].get() != position {
                self.redirect(call);
            } else {
                // Resetting a timer to a later time is far cheaper than creating one.
                deadline.as_mut().reset((now + self.time_limit).into());
                let replies = tokio::select! {
                    biased;
                    replies = node_pool.exchange(&call) => replies,
                    () = &mut deadline => Err(Miss::unknown("timed out")),
                };
                self.conclude(position, call, replies);
            }
        }
    }

    fn conclude(self: &Rc<Self>, position: usize, call: Call, replies: Result<Replies, Miss>) {
        // Try another node: a node that is partitioned from its peers will never learn of the new leader.
        if matches!(replies, Err(_) | Ok((Reply::Error(ErrorReply::ClusterDown(_)), _))) {
            self.abandon(position);
        }
        let outcome = match replies {
            Ok((Reply::Error(ErrorReply::Moved { address, .. }), _)) => {
                self.routes[usize::from(call.shard)].set(self.find_or_add(&address));
                return self.redirect(call);
            }
            Ok((Reply::Error(error), _)) => Err(Miss::from(&error)),
            Ok((_, Some(Reply::Error(error)))) => Err(Miss { may_apply: true, ..Miss::from(&error) }),
            other => other,
        };
        (call.done)(call.started, outcome);
    }

    fn redirect(&self, call: Call) {
        if call.redirects < MAX_REDIRECTS {
            self.route(Call { redirects: call.redirects + 1, ..call });
        } else {
            (call.done)(call.started, Err(Miss::refused("MOVED")));
        }
    }

    /// Routes a failed node's shards to the next node, which will redirect to their leaders.
    fn abandon(&self, failed: usize) {
        let next = (failed + 1) % self.node_pools.borrow().len();
        for route in self.routes.iter().filter(|route| route.get() == failed) {
            route.set(next);
        }
    }
}
