//! The tickets of the links that were closed with writes unanswered. The network may still deliver those writes. So until
//! their node has confirmed that it will not run them, every link to that node revokes the tickets before it sends more.

use std::collections::BTreeMap;

use crate::connection::Ticket;

#[derive(Default)]
pub(super) struct Revocations {
    /// By issuer, and then by number. A link revokes before it writes, so a node that answers has about as many as it had
    /// links at once.
    unconfirmed: BTreeMap<String, BTreeMap<u64, String>>,
    last_number: u64,
}

impl Revocations {
    pub(super) fn add(&mut self, ticket: Ticket) {
        self.last_number += 1;
        self.unconfirmed.entry(ticket.issuer).or_default().insert(self.last_number, ticket.name);
    }

    /// The first of the issuer's tickets whose number is above `after`.
    pub(super) fn next(&self, issuer: &str, after: u64) -> Option<(u64, &str)> {
        self.unconfirmed.get(issuer)?.range(after + 1..).next().map(|(&number, name)| (number, name.as_str()))
    }

    pub(super) fn confirm(&mut self, issuer: &str, number: u64) {
        self.unconfirmed.get_mut(issuer).and_then(|tickets| tickets.remove(&number));
        self.unconfirmed.retain(|_, tickets| !tickets.is_empty());
    }
}
