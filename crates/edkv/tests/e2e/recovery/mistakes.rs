//! Recoveries that were not needed: the nodes that seemed lost were only out of reach, or slow.

use std::process::Stdio;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::status::LifeStatus;

use crate::recovery::lost_majorities::{lose_majority, start_listening};
use crate::recovery::returning_machines::{lasting_member_file, recover, recover_with};
use crate::support::{Process, Records, Router, receipt, small, start};
use crate::tools::init::edkv;

/// Stops `node`, and puts its machine away under the name `keep_as`. The next start is on the machine `take`, or a new one.
pub(super) fn swap_machine(cluster: &Cluster, node: &Node, keep_as: &str, take: Option<&str>) -> Result<()> {
    node.kill();
    for path in [lasting_member_file(cluster, node)?, node.data_dir(), node.runtime_dir()] {
        fs::rename(&path, path.with_extension(keep_as))?;
        take.map_or(Ok(()), |name| fs::rename(path.with_extension(name), &path))?;
    }
    Ok(())
}

/// Waits until `node` has stopped for the recovery, and checks that it has kept its replicas.
fn check_stopped_and_whole(node: &Node) -> Result<()> {
    wait_until("the node to stop or to join", || {
        let is_stopped = node.status()?.replicas.iter().all(|it| it.life == LifeStatus::Waiting);
        Ok((is_stopped && node.data_dir().join("successor").exists()) || !node.placement()?.foundings.is_empty())
    })?;
    ensure!(node.placement()?.foundings.is_empty(), "the node has joined the mistaken recovery");
    ensure!(node.status()?.replicas.iter().all(|it| it.history.is_some()), "the node has emptied a replica");
    Ok(())
}

fn check_that_a_recovery_asks_for_an_id(cluster: &Cluster) -> Result<()> {
    let refusal = edkv(cluster, &["recover", "--yes", "--timeout=60s"], 1)?;
    ensure!(refusal.contains("nothing shows which is in use"), "{refusal}");
    Ok(())
}

/// `b0` and `c0` sync some puts without `a0`, and change no placement. The cluster is then recovered from `a0` and two new
/// machines. `bring_back` has the old ones meet that cluster, and the operator takes the way back.
fn check_the_way_back(bring_back: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let (cluster, records) = (start(small())?, Records::small(0..20));
    let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
    a0.kill();
    let mut router = Router::new(&cluster);
    router.save(&records)?;
    let paid = receipt(&router.call(&["ED.SET", "fare", "paid", "DURABLE"])?)?;
    cluster.kill_all();
    [b0, c0].into_iter().try_for_each(|node| swap_machine(&cluster, node, "sound", None))?;
    start_listening(&[a0, b0, c0]).and_then(|()| recover(&cluster)).and_then(|_| cluster.wait_ready())?;

    bring_back(&cluster)?;
    check_that_a_recovery_asks_for_an_id(&cluster)?;

    a0.kill();
    recover_with(&cluster, &["--rule-out=a0", "--give-up=a0"])?;
    let mut router = Router::new(&cluster);
    assert_eq!(router.call(&["ED.FATE", "fare", &paid])?, Reply::Simple("DURABLE".to_owned()));
    router.check(&records)
}

#[test]
fn a_sound_majority_that_meets_a_mistaken_recovery_keeps_its_keys_and_receipts() -> Result<()> {
    check_the_way_back(|cluster| {
        let sound = ["b0", "c0"].map(|id| cluster.node(id));
        sound.iter().for_each(|node| node.kill());
        sound.iter().try_for_each(|node| swap_machine(cluster, node, "mistaken", Some("sound")))?;
        start_listening(&sound)?;
        sound.into_iter().try_for_each(check_stopped_and_whole)
    })
}

/// When `b0` returns, both other members answer it from the recovered cluster, at their own addresses.
#[test]
fn sound_nodes_that_return_one_at_a_time_keep_their_keys_even_through_a_restart() -> Result<()> {
    check_the_way_back(|cluster| {
        for node in ["b0", "c0"].map(|id| cluster.node(id)) {
            swap_machine(cluster, node, "mistaken", Some("sound"))?;
            start_listening(&[node]).and_then(|()| check_stopped_and_whole(node))?;
            check_that_a_recovery_asks_for_an_id(cluster)?;
            node.kill();
            start_listening(&[node]).and_then(|()| check_stopped_and_whole(node))?;
        }
        Ok(())
    })
}

/// The sound `b0` is still out of reach, and a new machine answers at its address. `c0` sees the same after `b0` has burnt.
#[test]
#[should_panic(expected = "known issue: the node has joined the mistaken recovery")]
fn a_sound_node_keeps_its_replicas_although_a_new_machine_has_taken_its_partners_address() {
    let run = || -> Result<()> {
        let cluster = start(small())?;
        let [a0, b0, c0] = ["a0", "b0", "c0"].map(|id| cluster.node(id));
        cluster.kill_all();
        swap_machine(&cluster, b0, "sound", None).and_then(|()| start_listening(&[a0, b0]))?;
        recover_with(&cluster, &["--give-up=c0"]).and_then(|_| start_listening(&[c0]))?;
        // A node may stop before it joins.
        drop(wait_until("c0 to join", || Ok(!c0.placement()?.foundings.is_empty())));
        check_stopped_and_whole(c0)
    };
    run().unwrap_or_else(|error| panic!("known issue: {error}"));
}

/// Recovers from `a0` beside an empty `b0`. The `slow` one of the two answers nothing during the first `stall`.
fn recover_beside_a_slow_node(slow: &str, stall: Duration) -> Result<()> {
    let cluster = start(small())?;
    lose_majority(&cluster)?;
    cluster.node("c0").kill();
    let slow = cluster.node(slow);
    slow.pause();
    let mut command = cluster.tool(&["recover", "--yes", "--timeout=60s", "--give-up=c0"])?;
    let mut recovery = Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?);
    std::thread::sleep(stall);
    slow.resume();
    let printed = io::read_to_string(recovery.0.stderr.take().expect("it is piped"))?;
    ensure!(recovery.0.wait()?.success(), "the recovery took the slow node for an absent one: {printed}");
    Ok(())
}

#[test]
fn a_recovery_waits_for_a_slow_survivor_for_as_long_as_its_timeout() -> Result<()> {
    recover_beside_a_slow_node("a0", Duration::from_secs(5))
}

/// The stall outlasts all the questions that lead to the plan, if each gets only a short time.
#[test]
fn a_recovery_waits_for_a_slow_empty_node_for_as_long_as_its_timeout() -> Result<()> {
    recover_beside_a_slow_node("b0", Duration::from_secs(24))
}
