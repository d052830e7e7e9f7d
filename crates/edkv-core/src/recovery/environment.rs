//! All that `edkv recover` needs of the world: the nodes, the time, the operator and a backup. The command line gives it the
//! real ones, and the simulator its own.

use std::time::Duration;

use edkv_acl::Users;
use edkv_cluster::{Node, Placement};

use super::{Plan, Reply, Request};
use crate::bootstrap::{self, Stage};

/// A shard's chunks of keys in a backup, or the error from reading them.
pub type Chunks = Box<dyn Iterator<Item = Result<Vec<u8>, String>>>;

/// The command's I/O.
#[expect(async_fn_in_trait, reason = "the command stays on one thread")]
pub trait Environment {
    /// Sends the requests in parallel, and returns the replies that arrive in time. A request without a reply may still
    /// take effect, at any later time.
    async fn call(&mut self, requests: Vec<(Node, Request)>) -> Vec<Option<Reply>>;
    /// Like [`Self::call`], but with bootstrap requests, for nodes that may belong to no cluster.
    async fn call_newcomers(&mut self, requests: Vec<(Node, bootstrap::Request)>) -> Vec<Option<Stage>>;
    /// Sleeps for `span`.
    async fn pause(&mut self, span: Duration);
    /// The time since any fixed moment. Used only for timeouts.
    fn elapsed(&self) -> Duration;
    /// The time of day, which helps to [date](edkv_cluster::Founding::at) a refounding.
    fn unix_ms(&self) -> u64;
    /// A random number.
    fn entropy(&mut self) -> u64;
    /// Shows the operator what may be lost, and returns whether to continue.
    async fn confirm(&mut self, placement: &Placement, plan: &Plan) -> bool;
    /// Shows the operator the users with which a refounded cluster would go on, and returns whether they are approved.
    async fn approve_users(&mut self, users: &Users) -> bool;
    /// Opens the operator's backup of `shard`.
    fn backup(&mut self, shard: u32) -> Result<Chunks, String>;
}
