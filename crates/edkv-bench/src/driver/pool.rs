//! A fixed number of connections to each node, and the way to each shard's leader.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use edkv_secure::Credentials;
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Miss;
use super::connection::Connection;
use crate::layout::Layout;
use crate::load::Load;

/// Nodes that still disagree after this many hops know of no leader.
const MAX_REDIRECTS: usize = 4;

pub(super) struct Pool {
    layout: Layout,
    connections_per_node: usize,
    /// How long a request may wait for a connection, and then again for its answer. One limit for both would cut off
    /// requests that had only just been sent, and an overloaded server would be measured on accepting connections.
    patience: Duration,
    nodes: RefCell<Vec<Rc<Node>>>,
    /// For each shard, the position in `nodes` of the node to ask.
    routes: Vec<Cell<usize>>,
}

struct Node {
    address: String,
    credentials: Credentials,
    /// Requests queue here when every connection is busy, and the wait is part of their latency.
    turns: Semaphore,
    /// The longest idle goes next, as if each belonged to a client of its own.
    idle: RefCell<VecDeque<Connection>>,
}

impl Pool {
    /// Opens one generator's share of the connections, spread evenly over the leaders of the shards in use.
    pub(super) async fn open(load: &Load) -> Self {
        let Load { layout, shards_in_use: shards, clients, workload, .. } = load;
        let mut leaders: Vec<_> = shards.iter().map(|&shard| &layout.shards[usize::from(shard)].address).collect();
        leaders.sort_unstable();
        leaders.dedup();
        let connections_per_node = clients.connections.div_ceil(load.generators() * leaders.len()).max(1);
        let mut pool = Self {
            layout: layout.clone(),
            connections_per_node,
            patience: workload.timeout,
            nodes: RefCell::default(),
            routes: vec![],
        };
        pool.routes = layout.shards.iter().map(|shard| Cell::new(pool.find_or_add(&shard.address))).collect();
        for address in leaders {
            let node = pool.node(pool.find_or_add(address));
            for _ in 0..connections_per_node {
                // One that fails now is opened when it is needed, and a failure then counts as a miss.
                let opened = Connection::open(&node.address, &node.credentials).await;
                node.idle.borrow_mut().extend(opened);
            }
        }
        pool
    }

    fn node(&self, position: usize) -> Rc<Node> {
        self.nodes.borrow()[position].clone()
    }

    fn find_or_add(&self, address: &str) -> usize {
        let (mut nodes, address) = (self.nodes.borrow_mut(), self.layout.way_to(address));
        nodes.iter().position(|node| node.address == address).unwrap_or_else(|| {
            let turns = Semaphore::new(self.connections_per_node);
            nodes.push(Rc::new(Node {
                address,
                credentials: self.layout.credentials.clone(),
                turns,
                idle: RefCell::default(),
            }));
            nodes.len() - 1
        })
    }

    /// Sends `command` to the shard's leader, and then `follow_up`, if that makes a command of the reply, on the same
    /// connection. Returns both replies, neither of which is an error.
    pub(super) async fn call(
        &self,
        shard: u16,
        command: &[&[u8]],
        follow_up: impl Fn(&Reply) -> Option<Vec<Vec<u8>>>,
    ) -> Result<(Reply, Option<Reply>), Miss> {
        let route = &self.routes[usize::from(shard)];
        for _ in 0..=MAX_REDIRECTS {
            let position = route.get();
            let node = self.node(position);
            let turn = timeout(self.patience, node.turns.acquire()).await;
            let _turn = turn.map_err(|_| Miss::refused("no free connection"))?;
            if route.get() != position {
                continue;
            }
            let replies = timeout(self.patience, node.call(command, &follow_up)).await;
            match replies.unwrap_or(Err(Miss::unknown("timed out"))) {
                Ok((Reply::Error(ErrorReply::Moved { address, .. }), _)) => route.set(self.find_or_add(&address)),
                Ok((Reply::Error(error), _)) => {
                    // A node that is cut off from its peers will never hear of the new leader.
                    if matches!(error, ErrorReply::ClusterDown(_)) {
                        self.abandon(position);
                    }
                    return Err(Miss::from(&error));
                }
                Ok((_, Some(Reply::Error(error)))) => return Err(Miss { may_apply: true, ..Miss::from(&error) }),
                Ok(replies) => return Ok(replies),
                Err(miss) => {
                    self.abandon(position);
                    return Err(miss);
                }
            }
        }
        Err(Miss::refused("MOVED"))
    }

    /// Sends a failed node's shards to the next node, which will say who leads them.
    fn abandon(&self, failed: usize) {
        let next = (failed + 1) % self.nodes.borrow().len();
        for route in self.routes.iter().filter(|route| route.get() == failed) {
            route.set(next);
        }
    }
}

impl Node {
    async fn call(
        &self,
        command: &[&[u8]],
        follow_up: impl Fn(&Reply) -> Option<Vec<Vec<u8>>>,
    ) -> Result<(Reply, Option<Reply>), Miss> {
        let idle = self.idle.borrow_mut().pop_front();
        let mut connection = match idle {
            Some(connection) => connection,
            None => {
                Connection::open(&self.address, &self.credentials).await.map_err(|_| Miss::refused("cannot connect"))?
            }
        };
        let broken = |_| {
            self.idle.borrow_mut().clear();
            Miss::unknown("connection lost")
        };
        let first = connection.call(command).await.map_err(broken)?;
        let second = match follow_up(&first) {
            Some(command) => Some(connection.call(&command).await.map_err(broken)?),
            None => None,
        };
        self.idle.borrow_mut().push_back(connection);
        Ok((first, second))
    }
}
