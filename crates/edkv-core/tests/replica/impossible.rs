//! Peer messages that no replica can have sent are dropped. The fuzzer `peer_message` looks for more of them.

use ed_raft::{AppendEntries, Body, Entry, Header, Message, NodeId, Payload, RoundId, Term};
use edkv_core::replica::{Output, PeerMessage};
use edkv_store::DecodeError;

use crate::group::Group;

/// The append that `from` would send to `to` if `from` led and had committed `entry`.
fn append(group: &Group, from: usize, to: u32, entry: Entry) -> PeerMessage {
    let sender = group.shards[from].replica();
    let (term, disk_state, history) = (sender.term(), sender.disk_state(), sender.committed_meta().history());
    let (previous, commit) = (sender.last(), sender.last().index + 1);
    let append = AppendEntries { round_id: RoundId::default(), previous, entries: vec![entry], commit, floor: commit };
    let header = Header { from: sender.id(), term, disk_state, history };
    PeerMessage::Raft(Message { to: NodeId(to), header, body: Body::AppendEntries(append) }, None)
}

/// Whether the receiver accepts the entry that `make` builds from the current term.
fn is_taken(from: usize, to: u32, make: impl FnOnce(Term) -> Entry) -> bool {
    let mut group = Group::new();
    let before = group.shards[0].replica().last();
    let peer_message = append(&group, from, to, make(before.term));
    let addressee = &mut group.shards[to as usize];
    addressee.receive(group.now, NodeId(from as u32), peer_message);
    addressee.replica().last() != before
}

fn data(term: Term, effect: &[u8]) -> Entry {
    Entry { term, payload: Payload::Data(effect.into()) }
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
fn an_effect_from_a_newer_build_halts_the_replica_and_malformed_bytes_do_not() {
    for (effect, expected) in [(&b"\x63\x01k\0\0"[..], Some(DecodeError::UnknownKind(99))), (b"\0\x09k", None)] {
        let (mut group, mut output) = (Group::new(), Output::default());
        let message = append(&group, 0, 1, data(group.shards[0].replica().term(), effect));
        group.shards[1].receive(group.now, NodeId(0), message);
        group.shards[1].poll_ready(group.now, true, &mut group.limits[1], &mut output);
        assert_eq!(output.unreadable, expected);
        group.set(0, b"k", b"v").unwrap();
        group.wait();
        assert_eq!(group.shards[1].store().is_empty(), expected.is_some());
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
