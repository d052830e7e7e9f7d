//! Whatever a pipeline waits for, it is answered before its library would send it again.

use edkv_session::{Node, Permissions, Session};
use edkv_wire::resp::{Reply, Writer};

use crate::Scene;
use crate::late_jobs::{TIMED, milliseconds};
use crate::lone_node::Anybody;

fn scene_of(library: &str) -> Scene {
    let mut scene = Scene::new(false);
    scene.take(&format!("GREET {library}"));
    scene
}

/// Each read waits for one commit. Only go-redis times the pipeline as a whole.
#[test]
fn the_brief_waits_of_a_pipeline_do_not_add_up_to_its_timeout() {
    let pipeline = format!("INCR fare{}", "; GET b".repeat(200));
    for (library, is_cut_short) in [("go-redis", true), ("jedis", false)] {
        let mut scene = scene_of(library);
        scene.beside = Some("INCR b");
        ["durable", &pipeline].into_iter().for_each(|step| scene.take(step));
        let (served, refused) = ["served", "ERR CLUSTERDOWN"].map(|it| scene.outcome.matches(it).count()).into();
        let seen = (served + refused, refused > 0, milliseconds(&scene) < 3000);
        assert_eq!(seen, (201, is_cut_short, is_cut_short), "{library}: {}", scene.outcome);
    }
}

/// A node reads a long pipeline a piece at a time. Each of these takes most of a budget.
#[test]
fn the_pieces_of_a_pipeline_share_its_budget() {
    let piece = vec!["GET b"; 45].join("; ");
    for continues in [true, false] {
        let mut scene = scene_of("go-redis");
        scene.beside = Some("INCR b");
        ["durable", &piece].into_iter().for_each(|step| scene.take(step));
        let first = milliseconds(&scene);
        scene.continues = continues;
        scene.take(&piece);
        let seen = (scene.outcome.contains("CLUSTERDOWN"), first + milliseconds(&scene) < 3000);
        assert_eq!(seen, (continues, continues), "after {first} ms: {}", scene.outcome);
    }
}

/// How long go-redis waits for a pipeline whose `INCR` arrives a second before its slow reads.
fn time_of_a_slow_upload(pauses_within_a_request: bool) -> u64 {
    let mut scene = scene_of("go-redis");
    scene.beside = Some("INCR b");
    ["durable", "INCR fare"].into_iter().for_each(|step| scene.take(step));
    (0..1000 / crate::TICK_MS).for_each(|_| scene.node.run_round(crate::TICK_MS));
    scene.trickles = pauses_within_a_request;
    scene.take(&vec!["GET b"; 200].join("; "));
    1000 + milliseconds(&scene)
}

#[test]
fn a_pipeline_that_has_written_keeps_its_clock_through_a_pause_in_its_upload() {
    assert!(time_of_a_slow_upload(true) < 3000);
}

/// The node sees just what it would see of two pipelines.
#[test]
#[should_panic(expected = "known issue: the pipeline outlasts its timeout")]
fn a_pipeline_keeps_its_clock_although_its_upload_pauses_between_two_requests() {
    assert!(time_of_a_slow_upload(false) < 3000, "known issue: the pipeline outlasts its timeout");
}

#[test]
fn the_time_that_a_client_takes_to_send_a_transaction_is_not_of_its_budget() {
    let mut scene = scene_of("go-redis");
    ["durable", "MULTI; SET b 1"].into_iter().for_each(|step| scene.take(step));
    scene.trickles = true;
    (0..2000 / crate::TICK_MS).for_each(|_| scene.node.run_round(crate::TICK_MS));
    scene.take("SET b 2; EXEC");
    assert!(matches!(scene.last_reply, Some(Reply::Array(_))), "{}", scene.outcome);
}

#[test]
fn a_message_that_cannot_leave_holds_replies_only_within_their_budget_and_is_sent_later() {
    for publish in ["PUBLISH news _", "EVAL redis.call('publish','news','_') 1 b", "MULTI; PUBLISH news _; EXEC"] {
        for (library, timeout) in TIMED {
            let mut scene = scene_of(library);
            let mut subscriber = Session::new(&scene.node, Anybody(3, Permissions::new(true)), Writer::default());
            scene.node.hub().broker.note_reachable();
            subscriber.run(&scene.node, b"SUBSCRIBE news\r\n", true);

            scene.node.hub().broker.pause_publishing();
            for message in ["first", "second"] {
                let pipeline = format!("INCR b; {}", publish.replace('_', message));
                scene.take(&pipeline);
                let is_served = scene.outcome.matches("served").count() == pipeline.split(';').count();
                let is_in_time = (timeout / 2..timeout).contains(&milliseconds(&scene));
                assert!(is_served && is_in_time, "{library}, {pipeline}: {}", scene.outcome);
            }

            scene.node.hub().broker.resume_publishing();
            scene.take("PING");
            subscriber.run(&scene.node, b"", true);
            let heard = String::from_utf8_lossy(subscriber.unsent());
            let messages = Vec::from_iter(heard.lines().filter(|line| ["first", "second"].contains(line)));
            assert_eq!(messages, ["first", "second"], "{library}, {publish}");
        }
    }
}

#[test]
fn a_command_on_every_shard_waits_for_a_silent_leader_only_within_its_budget() {
    for command in ["ED.DBSIZE", "ED.KEYS *"] {
        for (library, timeout) in TIMED {
            let mut scene = scene_of(library);
            ["led_elsewhere", command].into_iter().for_each(|step| scene.take(step));
            let is_refused = scene.outcome.ends_with("CLUSTERDOWN]");
            assert!(is_refused && milliseconds(&scene) < timeout, "{library}, {command}: {}", scene.outcome);
        }
    }
}
