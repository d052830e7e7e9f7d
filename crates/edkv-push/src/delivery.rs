//! A published message on its way to the subscribers. However many names match it, they share one copy of its bytes.

use std::sync::Arc;

use edkv_wire::resp::Writer;
use serde::{Deserialize, Serialize};

/// What a subscription names. The three kinds have separate names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A channel of the whole cluster.
    Channel,
    /// Every such channel that matches a glob.
    Pattern,
    /// A channel that belongs to a slot, as a key does.
    Sharded,
}

impl Kind {
    /// In the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Channel, Self::Pattern, Self::Sharded];
}

/// A message, for all the subscribers of one name.
pub struct Delivery {
    /// The subscription's kind.
    pub kind: Kind,
    /// The subscription's name.
    pub name: Arc<[u8]>,
    pub(crate) body: Arc<Body>,
}

/// The one copy of a message, however many names it matches.
pub(crate) struct Body {
    pub(crate) channel: Box<[u8]>,
    pub(crate) payload: Box<[u8]>,
    pub(crate) key: Option<Box<[u8]>>,
}

impl Delivery {
    /// For a keyspace event, the key that it tells of.
    pub fn key(&self) -> Option<&[u8]> {
        self.body.key.as_deref()
    }

    /// Writes the message as a push.
    pub fn write(&self, out: &mut Writer) {
        let words: &[&[u8]] = match self.kind {
            Kind::Channel => &[b"message"],
            Kind::Pattern => &[b"pmessage", &self.name],
            Kind::Sharded => &[b"smessage"],
        };
        out.push(words.len() + 2);
        words.iter().for_each(|word| out.bulk(word));
        out.bulk(&self.body.channel);
        out.bulk(&self.body.payload);
    }

    pub(crate) fn bytes(&self) -> usize {
        self.name.len() + self.body.channel.len() + self.body.payload.len()
    }
}
