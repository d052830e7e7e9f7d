//! Which of edkv's own clients a connection is of. A node serves those of 0.1.0 and later, and refuses older ones.

use edkv_wire::ErrorReply;

use crate::dispatch::{Dialect, Keys};
use crate::{Args, Call, Command, Flags, Node, Result, bad_input};

const TOO_OLD: &str = "this edkv client is older than 0.1.0, and could report a lost put as durable; upgrade it. A client of your \
                       own that sends ED.HOLD 0 and then ED.ID or ED.IDS must also send ED.CLIENT 0.2.0";

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let rows = [
        Command::new("ed.client", -2, Flags::NO_MULTI, note_version),
        Command::new("ed.families", 1, Flags::NO_MULTI, note_first_release),
    ];
    rows.map(|row| row.family("connection")).into()
}

/// What a client has shown of its release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Generation {
    /// The client is not one of ours.
    #[default]
    None,
    /// It has greeted as all our clients do, and has not shown a release that is served.
    Outdated,
    /// 0.1.0, which says `ED.FAMILIES` in place of its version. It names no slots in a scan or a feed, but checks them afterwards.
    Families,
    /// 0.2.0 or later.
    Ranges,
}

impl Generation {
    /// The generation of a version such as `0.2.0`.
    fn of(version: &[u8]) -> Option<Self> {
        let mut numbers = str::from_utf8(version).ok()?.split('.').map(|it| it.parse::<u32>().ok());
        Some(match (numbers.next()??, numbers.next()??) {
            (0, 0) => Self::Outdated,
            (0, 1) => Self::Families,
            _ => Self::Ranges,
        })
    }

    /// Whether `key` only stands for the shard of the receipt that it comes with. Our clients make up a number for that,
    /// by a map that may be older than a split.
    pub(crate) fn is_made_up(self, key: &[u8]) -> bool {
        self != Self::None && key.iter().all(u8::is_ascii_digit)
    }
}

impl<N: Node> Call<'_, N> {
    /// Call when the client asks for the cluster's id. Each of our own clients does that after `ED.HOLD 0`.
    pub fn note_question_of_id(&mut self) {
        if self.routing.dialect == Dialect::Edkv {
            self.routing.generation = self.routing.generation.max(Generation::Outdated);
        }
    }
}

/// Refuses every command on keys of an outdated client.
#[inline(always)]
pub(crate) fn check<N: Node>(call: &mut Call<N>, command: &Command<N>) -> Result {
    if call.routing.generation == Generation::Outdated && !matches!(command.keys, Keys::None) {
        call.transaction.mark_failed();
        return Err(ErrorReply::Err(TOO_OLD.into()).into());
    }
    Ok(())
}

/// `ED.CLIENT version [PATTERNS]`. The reply is the cluster version, which says whether writes may have ids, or else the
/// patterns of the durable keys.
fn note_version<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let wants_patterns = match args[2..] {
        [] => false,
        [word] if word.eq_ignore_ascii_case(b"PATTERNS") => true,
        _ => return Err(bad_input("syntax error")),
    };
    call.routing.generation = Generation::of(args[1]).ok_or_else(|| bad_input("give a version such as 0.2.0"))?;
    if call.routing.generation == Generation::Outdated {
        return Err(bad_input(TOO_OLD));
    }
    let node = call.node;
    match wants_patterns {
        true => call.out().bulk(node.durable_keys()),
        false => call.out().int(node.cluster_version().0.into()),
    }
    Ok(())
}

/// `ED.FAMILIES`
fn note_first_release<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.routing.generation = call.routing.generation.max(Generation::Families);
    call.ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]
        #[test]
        fn a_later_version_is_of_no_earlier_generation(mut versions in [(0..3_u32, 0..12_u32), (0..3_u32, 0..12_u32)], patch in "[0-9a-z.+-]*") {
            versions.sort_unstable();
            let [earlier, later] = versions.map(|(major, minor)| Generation::of(format!("{major}.{minor}.{patch}").as_bytes()));
            prop_assert!(Some(Generation::Outdated) <= earlier && earlier <= later);
        }

        #[test]
        fn a_word_without_two_numbers_is_no_version(word in "[0-9]*(\\.[^0-9+].*)?") {
            prop_assert_eq!(Generation::of(word.as_bytes()), None);
        }
    }
}
