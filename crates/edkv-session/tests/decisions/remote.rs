//! What clients are told under `durability remote`, by a node whose standby never acks. Only `b` is a durable key.

use edkv_session::Node;
use edkv_store::DurableRule;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

use crate::Scene;
use crate::lone_node::LoneNode;

fn order(node: &LoneNode, version: u64, is_remote: bool, role: Option<Role>) {
    let ([id, first_history], mut shard) = ([5, 1].map(RoleId::from_entropy), node.lock(0).unwrap());
    shard.set_durable_rule(DurableRule { version, patterns: "b".into(), is_remote, ..Default::default() });
    shard.set_role(role.map(|role| RoleOrder { version, role, id, first_history }));
    drop(shard);
    (0..5).for_each(|_| node.run_round(1));
}

#[track_caller]
fn expect(scene: &mut Scene, pipeline: &str, end: &str) {
    scene.take(pipeline);
    assert!(scene.outcome.ends_with(end), "{pipeline}: {}", scene.outcome);
}

/// A promotion would lose what the reader has seen, and a repeat would then bring it back.
#[test]
fn a_write_with_an_id_is_hidden_until_the_standby_has_it() {
    let mut scene = Scene::new(false);
    order(&scene.node, 1, true, None);
    expect(&mut scene, "ED.ONCE b id WHOLE INCR b", "[UNKNOWN]");
    expect(&mut scene, "GET b", "[CLUSTERDOWN]");
}

#[test]
fn a_write_with_an_id_changes_no_key_that_readers_would_see_before_the_standby() {
    for write in [
        "ED.ONCE b id WHOLE INCR {b}plain",
        "ED.ONCE b id WHOLE MSET b 1 {b}plain 1",
        "MULTI; ED.ONCE b id; INCR b; INCR {b}plain; EXEC",
        "ED.ONCE b id WHOLE EVAL redis.call('set','{b}plain',1) 1 b",
    ] {
        let mut scene = Scene::new(false);
        order(&scene.node, 1, true, None);
        scene.take(write);
        let shard = scene.node.lock(0).unwrap();
        assert_eq!((shard.store().len(), shard.store().ids().0), (0, 0), "{write}");
        // Like any reply of such a write, the refusal waits for the standby.
        assert!(scene.outcome.ends_with("CLUSTERDOWN]"), "{write}: {}", scene.outcome);
    }
}

#[test]
fn a_write_with_an_id_may_read_a_plain_key_even_as_that_expires() {
    for life_ms in [1, 100_000] {
        let mut scene = Scene::new(false);
        order(&scene.node, 1, true, None);
        expect(&mut scene, &format!("SET {{b}}plain 1 PX {life_ms}"), "[served]");
        scene.node.advance(5);
        expect(&mut scene, "MULTI; ED.ONCE b id; GET {b}plain; INCR b; EXEC", "UNKNOWN]");
    }
}

#[test]
fn a_repeat_from_before_the_setting_is_not_refused() {
    let (mut scene, write) = (Scene::new(false), "ED.ONCE b id WHOLE INCR {b}plain");
    expect(&mut scene, write, "[served]");
    order(&scene.node, 1, true, None);
    // It waits for the standby in vain, and is worth sending again.
    expect(&mut scene, write, "[CLUSTERDOWN]");
}

/// These are the steps of `edkv follow --discard`. Receipts show one history in both roles.
#[test]
fn an_old_primary_shows_no_unconfirmed_write_as_it_discards_its_keys() {
    const NO_PAGE: &str = "*2\r\n$1\r\n0\r\n*0\r\n";
    let reads = [
        ("GET b", "$-1\r\n"),
        ("KEYS *", "*0\r\n"),
        ("SCAN 0", NO_PAGE),
        ("ED.SCAN b 0", NO_PAGE),
        ("RANDOMKEY", "$-1\r\n"),
        ("DBSIZE", ":0\r\n"),
    ];
    let answers = reads.map(|(read, _)| {
        let mut scene = Scene::new(false);
        order(&scene.node, 1, true, None);
        expect(&mut scene, "SET b 1", "[UNKNOWN]");
        order(&scene.node, 2, true, Some(Role::Stopped));
        let (Scene { node, mut session, .. }, mut input) = (scene, format!("{read}\r\n").into_bytes());
        session.begin_batch(false);
        input.drain(..session.run(&node, &input, true));
        order(&node, 3, false, Some(Role::COPYING));
        (0..5).for_each(|_| drop(input.drain(..session.run(&node, &input, true))));
        (read, String::from_utf8_lossy(session.unsent()).into_owned())
    });
    assert_eq!(answers, reads.map(|(read, answer)| (read, answer.to_owned())));
}
