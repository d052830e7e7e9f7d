//! What an init leaves behind, however it is interrupted.

use std::collections::BTreeMap;

use ed_raft::{HistoryId, Status};
use edkv_cluster::{ClusterFile, ClusterId};
use edkv_core::bootstrap::{Init, Outcome, Stage};
use edkv_wire::{Version, Versions};

use crate::fixture::{Machines, Run, backup, backup_of, file, machines};

/// More than a whole run takes.
const STEPS: usize = 60;
const KEYS: usize = 30;

fn three() -> ClusterFile {
    file(2, 3, &["a0", "b0", "c0"])
}

/// Asserts that every node is sealed in one cluster, and that every replica holds its shard's part of `keys`.
fn assert_whole(machines: &Machines, keys: usize) -> ClusterId {
    let placement = machines["a0"].placement();
    let mut sizes = BTreeMap::<u32, Vec<usize>>::new();
    for machine in machines.values() {
        assert_eq!(machine.stage(), Stage::Sealed(placement.cluster_id));
        for shard in machine.replicas() {
            assert_eq!(shard.replica().committed_meta().history(), Some(HistoryId(placement.cluster_id.0)));
            assert_eq!(shard.replica().status().disk_state().status, Status::Unverified);
            sizes.entry(shard.number()).or_default().push(shard.store().len());
        }
    }
    assert_eq!(sizes.len(), placement.groups().count());
    assert!(sizes.values().all(|sizes| *sizes == vec![sizes[0]; placement.copies()]), "{sizes:?}");
    assert_eq!(sizes.values().map(|sizes| sizes[0]).sum::<usize>(), keys);
    placement.cluster_id
}

fn is_any_sealed(machines: &Machines) -> bool {
    machines.values().any(|machine| matches!(machine.stage(), Stage::Sealed(_)))
}

#[test]
fn a_backup_fits_any_number_of_shards_and_replicas() {
    for (shards, replicas) in [(1, 1), (7, 1), (64, 3)] {
        let file = file(shards, replicas, &["a0", "a1", "b0", "c0"]);
        let mut machines = machines(&file);
        let outcome = Run::new(&file, &backup(200), 1).finish(&mut machines);
        assert_eq!(outcome, Some(Outcome::Created(assert_whole(&machines, 200))));
    }
}

#[test]
fn two_clusters_of_one_file_have_different_ids() {
    let make = |entropy| Run::new(&three(), &[], entropy).finish(&mut machines(&three()));
    assert_ne!(make(1), make(2));
}

#[test]
fn nothing_is_written_while_a_node_is_missing() {
    let mut machines = machines(&three());
    machines.remove("c0");
    assert_eq!(Run::new(&three(), &[], 1).finish(&mut machines), None);
    assert!(machines.values().all(|it| it.volume.data.files().is_empty() && it.volume.runtime.files().is_empty()));
}

#[test]
fn a_rerun_finishes_an_init_that_was_killed_at_any_step_along_with_every_node() {
    for steps in 0..STEPS {
        let mut machines = machines(&three());
        let first = Run::new(&three(), &backup(KEYS), 1).advance_by(steps, &mut machines);
        assert!(steps < STEPS - 1 || first.outcome.is_some(), "the test stops too soon");
        machines.values_mut().for_each(|machine| machine.lose_power(steps as u64));
        Run::new(&three(), &backup(KEYS), 2).finish(&mut machines).unwrap();
        assert_whole(&machines, KEYS);
    }
}

/// Followers with two seeds would take each other's cursors for their own.
#[test]
fn a_rerun_gives_no_node_another_hash_seed_than_the_first_nodes() {
    let run = |secret| Run::of(Init::new(&three(), None, secret).with_hash_seed(secret));
    for steps in 0..STEPS {
        let mut machines = machines(&three());
        run(1).advance_by(steps, &mut machines);
        run(2).finish(&mut machines).unwrap();
        let first = machines["a0"].placement().hash_seed.unwrap();
        assert!(machines.values().all(|it| it.placement().hash_seed == Some(first)));
    }
}

#[test]
fn an_init_outlasts_a_power_cut_in_any_write() {
    for (node, writes) in ["a0", "c0"].into_iter().flat_map(|node| (0..150).map(move |writes| (node, writes))) {
        let mut machines = machines(&three());
        let mut run = Run::new(&three(), &backup(KEYS), 1).advance_by(5, &mut machines);
        machines[node].volume.data.fail_after(writes);
        run = run.advance_by(1_000, &mut machines);
        machines.values_mut().for_each(|machine| machine.lose_power(writes));
        // A node that missed its seal gets it from a member.
        let answers = [machines["a0"].answer()];
        machines.values_mut().for_each(|it| assert_eq!(it.newcomer.hear(&it.volume, &answers).unwrap(), None));
        assert_eq!(run.outcome, Some(Outcome::Created(assert_whole(&machines, KEYS))));
    }
}

/// Some of these shards are large enough to be written as checkpoints.
#[test]
fn a_large_restore_outlasts_a_power_cut_in_any_write() {
    let backup = backup_of(KEYS, &vec![7; (1 << 20) / KEYS]);
    for writes in (0..90).chain([u64::MAX]) {
        let mut machines = machines(&three());
        let mut run = Run::new(&three(), &backup, 1).advance_by(5, &mut machines);
        machines["b0"].volume.data.fail_after(writes);
        run = run.advance_by(1_000, &mut machines);
        machines.values_mut().for_each(|machine| machine.lose_power(writes));
        let answers = [machines["a0"].answer()];
        machines.values_mut().for_each(|it| assert_eq!(it.newcomer.hear(&it.volume, &answers).unwrap(), None));
        assert_eq!(run.outcome, Some(Outcome::Created(assert_whole(&machines, KEYS))));
        assert!(machines["b0"].volume.data.files().keys().any(|name| name.starts_with("checkpoint")));
    }
}

#[test]
fn inits_that_run_at_once_make_one_cluster() {
    for seed in 0..300 {
        let (mut machines, mut rng) = (machines(&three()), fastrand::Rng::with_seed(seed));
        let mut runs = [1, 2, 3].map(|entropy| Run::new(&three(), &backup(KEYS), entropy));
        (0..20 * STEPS).for_each(|_| runs[rng.usize(..3)].advance(&mut machines));
        let id = assert_whole(&machines, KEYS);
        for run in runs {
            assert!(matches!(run.outcome, Some(Outcome::Exists(_))) || run.outcome == Some(Outcome::Created(id)));
        }
    }
}

/// The stalled run holds requests and replies from before the cluster served.
#[test]
fn an_init_that_stalled_at_any_step_creates_nothing_on_a_node_that_was_wiped_since() {
    for (victims, steps) in
        [&["a0"][..], &["b0"], &["a0", "b0", "c0"]].iter().flat_map(|it| (0..STEPS).map(move |n| (it, n)))
    {
        let mut machines = machines(&three());
        let stalled = Run::new(&three(), &[], 1).advance_by(steps, &mut machines);
        Run::new(&three(), &[], 2).finish(&mut machines).unwrap();
        let served = assert_whole(&machines, 0);
        victims.iter().for_each(|victim| machines.get_mut(*victim).unwrap().wipe());
        stalled.finish(&mut machines).unwrap();
        for victim in *victims {
            assert_ne!(machines[*victim].stage().cluster_id(), Some(served), "{victim}, after {steps} steps");
        }
    }
}

/// The second run adopts the first run's id, and may have read some stages before the seal and some after.
#[test]
fn a_run_that_cannot_reach_the_first_node_again_claims_no_other() {
    for steps in 0..STEPS {
        let (mut machines, mut first) = (machines(&three()), Run::new(&three(), &[], 1));
        while machines["a0"].stage().claim().is_none() {
            first.advance(&mut machines);
        }
        let second = Run::new(&three(), &[], 2).advance_by(steps, &mut machines);
        first.finish(&mut machines).unwrap();
        machines.remove("a0");
        machines.values_mut().for_each(|machine| machine.wipe());
        second.finish(&mut machines);
        assert!(machines.values().all(|machine| machine.stage().cluster_id().is_none()), "after {steps} steps");
    }
}

#[test]
fn a_node_that_restarts_at_any_step_is_sent_the_whole_backup_again() {
    for steps in 0..STEPS {
        let mut machines = machines(&three());
        let run = Run::new(&three(), &backup(KEYS), 1).advance_by(steps, &mut machines);
        machines.get_mut("b0").unwrap().lose_power(0);
        assert_eq!(run.finish(&mut machines), Some(Outcome::Created(assert_whole(&machines, KEYS))));
    }
}

/// With one replica, the first node serves from the moment of its seal.
#[test]
fn a_rerun_draws_a_new_id_if_the_first_node_was_sealed_and_wiped() {
    let file = file(3, 1, &["a0", "b0", "c0"]);
    let (mut machines, mut run) = (machines(&file), Run::new(&file, &[], 1));
    while !is_any_sealed(&machines) {
        run.advance(&mut machines);
    }
    let served = machines["a0"].placement().cluster_id;
    machines.get_mut("a0").unwrap().wipe();
    Run::new(&file, &[], 2).finish(&mut machines).unwrap();
    assert_ne!(assert_whole(&machines, 0), served);
}

#[test]
fn an_init_for_an_older_version_does_not_finish_one_for_a_newer() {
    let first = Versions { oldest: Version::FIRST, newest: Version::FIRST };
    for steps in 0..STEPS {
        let mut machines = machines(&three());
        Run::new(&three(), &[], 1).advance_by(steps, &mut machines);
        if machines["a0"].stage().claim().is_some_and(|claim| claim.version > Version::FIRST) {
            let outcome = Run::of(Init::new(&three(), None, 2).within(first)).finish(&mut machines);
            assert!(matches!(outcome, Some(Outcome::ClaimedOtherwise(_) | Outcome::Exists(_))), "{outcome:?}");
        }
    }
}

#[test]
fn an_unfinished_init_yields_to_another_file_or_backup_only_once_it_is_cancelled() {
    let others = [(file(5, 3, &["a0", "b0", "c0"]), backup(KEYS)), (three(), Vec::new())];
    for ((other, keys), steps) in others.iter().flat_map(|other| (0..STEPS).map(move |steps| (other, steps))) {
        let mut machines = machines(&three());
        let stalled = Run::new(&three(), &backup(KEYS), 1).advance_by(steps, &mut machines);
        if is_any_sealed(&machines) {
            assert!(matches!(Run::of(Init::cancel(other)).finish(&mut machines), Some(Outcome::Exists(_))));
            stalled.finish(&mut machines);
            assert_whole(&machines, KEYS);
        } else if machines["a0"].stage().claim().is_some() {
            assert!(matches!(Run::new(other, keys, 2).finish(&mut machines), Some(Outcome::ClaimedOtherwise(_))));
            assert_eq!(Run::of(Init::cancel(other)).finish(&mut machines), Some(Outcome::Cancelled));
            assert!(machines.values().all(|machine| machine.volume.data.files().is_empty()));
            Run::new(other, keys, 3).finish(&mut machines);
            stalled.finish(&mut machines);
            assert_whole(&machines, keys.len() * 10);
        }
    }
}

#[test]
fn no_init_touches_a_log_whose_identity_is_lost() {
    let file = file(2, 1, &["a0"]);
    let mut machines = machines(&file);
    Run::new(&file, &backup(KEYS), 1).finish(&mut machines);
    machines["a0"].volume.data.put_file("identity", b"noise".to_vec());
    let before = machines["a0"].volume.data.files();
    assert_eq!(Run::new(&file, &[], 2).finish(&mut machines), Some(Outcome::Unidentified("a0".into())));
    Run::of(Init::cancel(&file)).finish(&mut machines);
    assert!(machines["a0"].volume.data.files() == before);
}

#[test]
fn a_volume_that_is_mounted_during_an_init_is_not_written_over() {
    let mut intact = machines(&three());
    Run::new(&three(), &backup(KEYS), 1).finish(&mut intact);
    for steps in 0..STEPS {
        let mut machines = machines(&three());
        let run = Run::new(&three(), &[], 2).advance_by(steps, &mut machines);
        machines.get_mut("b0").unwrap().volume.data = intact["b0"].volume.data.copy();
        run.finish(&mut machines);
        assert!(machines["b0"].volume.data.files() == intact["b0"].volume.data.files());
    }
}
