//! What joins a [`Session`] to this node, and the commands about the node itself.
//!
//! `node.rs` gives sessions their clock and shards, and `caller.rs` has what the server keeps for each connection. Every
//! other file is a family of commands: its `rows`, and a plain function for each. `TIME`, in `server.rs`, is a small
//! example. The commands on keys are in `edkv-store` and `edkv-session`.

mod access;
mod acl;
mod archive;
mod asker;
mod backup;
mod caller;
mod client;
mod cluster;
mod counting;
mod endpoint;
mod info;
mod masters;
mod monitor;
mod node;
mod old_imports;
mod placement;
mod prefixes;
mod recovery;
mod sampling;
mod server;
mod slowlog;
mod statistics;
mod survey;
mod tail;
mod tickets;
mod timing;

pub(crate) use self::access::Login;
pub(crate) use self::acl::follow_users;
pub(crate) use self::caller::Caller;
pub(crate) use self::counting::{count_run, kind_of};
pub(crate) use self::monitor::write_monitored;
pub(crate) use self::node::Context;
pub use self::node::catalog;
pub(crate) use self::placement::{init_reply, init_request};
pub(crate) use self::survey::Surveys;

pub(crate) type Session = edkv_session::Session<Context>;
type Call<'a> = edkv_session::Call<'a, Context>;
type Command = edkv_session::Command<Context>;

fn rows() -> impl Iterator<Item = Command> {
    let families = [
        access::rows,
        acl::rows,
        backup::rows,
        client::rows,
        cluster::rows,
        info::rows,
        monitor::rows,
        placement::rows,
        prefixes::rows,
        recovery::rows,
        server::rows,
        slowlog::rows,
        statistics::rows,
        archive::rows,
        tail::rows,
        tickets::rows,
    ];
    families.into_iter().flat_map(|rows| rows())
}

/// Refuses a command whose answer would be taken to mean that the node has no replicas.
fn check_loaded(call: &Call) -> Result<(), edkv_wire::ErrorReply> {
    match call.node.host.replicas.is_loading() {
        true => Err(edkv_wire::ErrorReply::Other("LOADING this node is loading its data".into())),
        false => Ok(()),
    }
}
