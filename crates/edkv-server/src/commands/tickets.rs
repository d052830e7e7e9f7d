//! `ED.TICKET` and `ED.REVOKE`: a write that its client has given up must not land after that client's later writes,
//! however long the network holds it.
//!
//! - If the later write comes to this node, the client first revokes the old connection's ticket.
//! - If it goes to another node, the old write could only land after it in a term that began here since. So a
//!   connection with a ticket is refused once in each such term. Only a client that is still there sends the write again.

use std::collections::BTreeMap;

use ed_raft::{HistoryId, Term};
use edkv_core::replica::Shard;

use super::{Args, Session, Stop, bad_input};
use crate::clock;
use crate::observe::clients::Client;

/// For each shard, the last term of this node's lead that a connection's client is known to have lived into.
pub(super) struct KnownLeads(BTreeMap<u32, Lead>);

type Lead = (Option<HistoryId>, Term);

fn lead_of(shard: &Shard) -> Option<Lead> {
    Some((shard.replica().committed_meta().history(), shard.replica().leading()?))
}

impl KnownLeads {
    /// Whether a write must be refused, since its client may have given it up. Call this under the shard's lock, so that
    /// a write which follows the revocation cannot run between the check and this write.
    pub(super) fn may_be_given_up(&mut self, client: &Client, number: u32, shard: &Shard) -> bool {
        client.is_killed() || lead_of(shard).is_some_and(|lead| self.0.insert(number, lead) != Some(lead))
    }

    pub(super) fn memory(&self) -> usize {
        2 * self.0.len() * size_of::<(u32, Lead)>()
    }
}

impl Session {
    /// `ED.TICKET`: a name for this node, and a secret name for this connection.
    pub(super) fn issue_ticket(&mut self, _: Args) -> Result<(), Stop> {
        let lead = |number| Some((number, self.replicas.with_shard(number, |shard| lead_of(shard))??));
        self.known_leads = Some(KnownLeads((0..self.cluster.shards).filter_map(lead).collect()));
        let issuer = format!("{}-{}", self.cluster.placement().cluster_id, self.cluster.me.number);
        let ticket = format!("{}-{}", self.client.id, self.client.secret.get_or_init(clock::entropy));
        self.out().array(2);
        self.out().bulk(issuer);
        self.out().bulk(ticket);
        Ok(())
    }

    /// `ED.REVOKE ticket`: closes the ticket's connection, if it is still open. It runs no write after this reply.
    pub(super) fn revoke_ticket(&mut self, args: Args) -> Result<(), Stop> {
        let parse = |(id, secret): (&str, &str)| id.parse().ok().zip(secret.parse().ok());
        let ticket = str::from_utf8(args[1]).ok().and_then(|ticket| parse(ticket.split_once('-')?));
        let (id, secret): (u64, u64) = ticket.ok_or_else(|| bad_input("that is not a ticket"))?;
        if let Some(client) = self.context.metrics.clients.get(id).filter(|it| it.secret.get() == Some(&secret)) {
            client.kill();
        }
        self.reply_ok(args)
    }
}
