//! What a library's repeat of a write with an id is told.

use crate::Scene;

/// A sync from a later receipt would miss the loss of the puts in between.
#[test]
fn a_repeat_gets_the_receipt_of_its_write() {
    for write in ["ED.ONCE b id WHOLE ED.SET b 1", "ED.ONCE b id WHOLE ED.SET b 1 DURABLE"] {
        let mut scene = Scene::new(false);
        scene.take(write);
        let first = scene.last_reply.take().unwrap();
        assert_eq!(scene.outcome.matches("served").count(), 1, "{first:?}");
        ["ED.SET b 2 DURABLE", write].into_iter().for_each(|step| scene.take(step));
        assert_eq!(scene.last_reply, Some(first), "{write}");
    }
}
