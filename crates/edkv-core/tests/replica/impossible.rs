//! Peer messages that no replica can have sent are dropped. The fuzzer `peer_message` looks for more of them.

use ed_raft::{AppendEntries, Body, Header, Message, NodeId, RoundId, Run, Term};
use edkv_core::replica::{Output, PeerMessage};
use edkv_store::DecodeError;

use crate::group::Group;

/// The append that `from` would send to `to` if `from` led and had committed `entry`.
fn append(group: &Group, from: usize, to: u32, entry: Run) -> PeerMessage {
    let sender = group.shards[from].replica();
    let (term, disk_state, history) = (sender.term(), sender.status().disk_state(), sender.committed_meta().history());
    let (previous, commit) = (sender.last(), sender.last().index + 1);
    let append = AppendEntries {
        round_id: RoundId::default(),
        previous,
        entries: entry.into(),
        commit,
        keep_after: commit,
        may_overtake: false,
    };
    let header = Header { from: sender.id(), term, disk_state, history };
    PeerMessage::Raft(Message { to: NodeId(to), header, body: Body::AppendEntries(append) }, None)
}

/// Whether the receiver accepts the entry that `make` builds from the current term.
fn is_taken(from: usize, to: u32, make: impl FnOnce(Term) -> Run) -> bool {
    let mut group = Group::new();
    let before = group.shards[0].replica().last();
    let peer_message = append(&group, from, to, make(before.term));
    let addressee = &mut group.shards[to as usize];
    addressee.receive(group.now, NodeId(from as u32), peer_message);
    addressee.replica().last() != before
}

fn data(term: Term, effect: &[u8]) -> Run {
    Run::of_write(term, effect)
}

#[test]
fn an_entry_that_a_leader_could_have_made_is_taken() {
    assert!(is_taken(0, 1, |term| data(term, b"")));
}

#[test]
fn an_effect_that_no_store_can_read_is_kept_out_of_the_log() {
    assert!(!is_taken(0, 1, |term| data(term, b"\xff")));
}

#[test]
fn an_effect_that_cannot_be_decoded_halts_the_replica() {
    let unknown_kind = (&b"\x63\x01k\0\0"[..], DecodeError::UnknownKind(99));
    // An edit of a sorted set, and a part of a feed, of forms that this build lacks. Then a string that is cut short.
    let known_kinds = [&b"\x06\x01z\0\x03\x01a\x02"[..], b"\x07\0\0\x01\x02", b"\0\x09k"];
    for (effect, expected) in known_kinds.map(|it| (it, DecodeError::Malformed)).into_iter().chain([unknown_kind]) {
        let (mut group, mut output) = (Group::new(), Output::default());
        let message = append(&group, 0, 1, data(group.shards[0].replica().term(), effect));
        group.shards[1].receive(group.now, NodeId(0), message);
        group.shards[1].poll_ready(group.now, true, &mut group.flows[1], &mut output);
        assert_eq!(output.unreadable, Some(expected));
        group.set(0, b"k", b"v").unwrap();
        group.wait();
        assert!(group.shards[1].store().is_empty());
    }
}

#[test]
fn an_entry_of_a_term_that_has_not_begun_is_dropped() {
    assert!(!is_taken(0, 1, |term| data(term.next(), b"")));
}

#[test]
fn a_leader_ignores_another_of_its_own_term() {
    assert!(!is_taken(1, 0, |term| data(term, b"")));
}
