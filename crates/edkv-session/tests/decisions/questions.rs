//! One of our clients asks about a durable write that has never arrived.

use edkv_session::Node;

use super::Scene;

#[test]
fn a_write_is_not_called_lost_because_the_clients_last_put_has_yet_to_commit() {
    let mut scene = Scene::new(false);
    ["ED.HOLD 0", "stall_100", "SET b 1"].into_iter().for_each(|step| scene.take(step));
    let since = scene.node.lock(0).unwrap().mark(scene.node.now()).unwrap();
    for mode in [&format!("AGAIN {since}"), "FIRST"] {
        scene.take(&format!("ED.ONCE b id WHOLE {mode} ED.SET b 2 DURABLE"));
        assert!(scene.outcome.ends_with("[ERR the]"), "{mode}: {}", scene.outcome);
    }
}
