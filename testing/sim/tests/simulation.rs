//! The simulator runs that CI makes. Long runs and the mutants have their own commands: see
//! `docs/internals/simulator.md`.

use std::ops::Range;
use std::thread;

use edkv_sim::{Count, Report, Rule, Stats, Target, Until, run, sweep};

/// Each target runs this many fixed seeds, and as many again that are drawn from the sources.
const TARGETS: &[(Target, u64)] = &[
    (Target::Raft, 5_000),
    (Target::Returns, 1_000),
    (Target::Swaps, 1_000),
    (Target::Node, 1_000),
    (Target::Recovery, 1_000),
    (Target::SortedSets, 1_000),
    (Target::Feed, 1_000),
    (Target::Cluster, 200),
    (Target::Rewind, 100),
    (Target::Ambush, 1_000),
    (Target::WriteOffs, 1_000),
    (Target::Reboots, 500),
    (Target::ClockSteps, 300),
    (Target::Sleep, 400),
    (Target::FeedKeys, 500),
    (Target::FieldExpiry, 1_000),
    (Target::Relapse, 100),
    (Target::Rivals, 100),
    (Target::Backups, 100),
    (Target::BackupCommand, 48),
    (Target::Archive, 40),
    (Target::Splits, 48),
    (Target::SplitTrials, 70),
    (Target::SplitSyncs, 48),
    (Target::Standbys, 48),
    (Target::Regions, 40),
    (Target::Libraries, 100),
    (Target::Forwarding, 100),
    (Target::DurableKeys, 100),
    (Target::Repeats, 60),
    (Target::ReplicaReads, 100),
    (Target::Push, 50),
    (Target::Users, 50),
    (Target::Memory, 300),
    (Target::Rollback, 100),
    (Target::LongFaults, 100),
    (Target::Trials, 100),
    (Target::LateThreads, 200),
    (Target::BadDisks, 200),
    (Target::ClockJumps, 400),
];

fn pass(target: Target, first: u64, seeds: u64) -> Stats {
    let sweep = sweep(target, first..first + seeds, None, Until::Failure);
    if let Some(failure) = sweep.failure {
        panic!("{failure}");
    }
    sweep.stats
}

/// Passes over the seeds that break only [`Rule::ChokedOutage`], which is a known issue.
fn first_unknown_failure(target: Target, seeds: Range<u64>) -> Option<Report> {
    let failure = sweep(target, seeds.clone(), None, Until::Failure).failure?;
    if failure.violations.iter().any(|it| it.rule != Rule::ChokedOutage) {
        return Some(failure);
    }
    eprintln!("known issue: {failure}");
    first_unknown_failure(target, failure.seed + 1..seeds.end)
}

fn is_of_cluster(count: Count) -> bool {
    use Count::*;
    matches!(count, AdminOps | Removals | FaultsAmidMoves | Inits | Joins | SettingsChanged | Unmounts)
        || matches!(
            count,
            OtherClusterDisks | OtherClusterCalls | KilledCommands | PendingRecoveries | Refoundings | Adoptions
        )
        || matches!(count, Repairs | RepairTrials | RestraintTrials | Accusations)
}

fn is_of_node(count: Count) -> bool {
    use Count::*;
    matches!(
        count,
        FullDisks
            | WritesWithoutRoom
            | Increments
            | Moves
            | Deletions
            | WallClockJumps
            | LateExpiries
            | CleanStops
            | ThrottledWrites
            | SleepingCalls
    )
}

fn must_reach(target: Target, count: Count) -> bool {
    use Count::*;
    let (is_of_cluster, is_of_node) = (is_of_cluster(count), is_of_node(count));
    let is_of_recovery = matches!(count, Backups | Restores | Recoveries | Supersessions);
    let is_of_backup_command = matches!(count, WholeBackups | FailoversAmidBackups | SplitsAmidBackups);
    let is_of_feed = matches!(count, FeedChanges | FeedRereads | StaleConsumers);
    match target {
        // That takes ten seconds with no majority, which random faults bring only by luck.
        _ if matches!(count, LossyStops) => target == Target::Trials,
        Target::HeldLocks => matches!(count, KeeperProbes | Elections | Handovers | Changes | Syncs | Gets),
        Target::Archive => matches!(count, Moments | Prunings | Moves | Crashes | Partitions),
        _ if matches!(count, Moments | Prunings) => false,
        Target::BackupCommand => is_of_backup_command || matches!(count, Moves | Crashes | Partitions),
        _ if is_of_backup_command => false,
        Target::Splits => matches!(count, Splits | FaultsAmidSplits | Moves | OldDisks | Recoveries | Backups),
        Target::SplitSyncs => matches!(count, Splits | Syncs | PutsLost | Moves | Crashes | Partitions),
        Target::Standbys => matches!(count, Promotions | StandbysMade | ImportedPuts | Splits | Moves | Recoveries),
        _ if matches!(count, RemoteConfirmations | FencedBills | Switchovers) => target == Target::Regions,
        Target::Regions => matches!(count, Promotions | StandbysMade | RelayedSteps | StagedBesideKeys | Recoveries),
        _ if matches!(count, Promotions | StandbysMade | ImportedPuts | RelayedSteps | StagedBesideKeys) => false,
        Target::SplitTrials => matches!(count, Splits | Moves | Recoveries | Refoundings),
        _ if matches!(count, Splits | FaultsAmidSplits) => false,
        Target::Forwarding => matches!(count, ForwardedWrites | UnansweredWrites | Moves | Crashes | Partitions),
        _ if matches!(count, ForwardedWrites | UnansweredWrites) => false,
        Target::Rivals => matches!(count, RecoveredMoves | Recoveries | KilledCommands | Syncs),
        Target::ReplicaReads => matches!(count, ReplicaReads | Moves | Crashes | Partitions),
        _ if count == ReplicaReads => false,
        Target::Repeats => matches!(count, Repeats | PutsLost | Moves | Crashes | Partitions),
        _ if count == Repeats => false,
        Target::DurableKeys | Target::Users => matches!(count, DurableValues | Moves | Crashes | Partitions),
        Target::Push => matches!(count, Pushes | ToldKeys | CheckedCaches | Moves | Crashes | Partitions),
        _ if matches!(count, Pushes | ToldKeys | CheckedCaches) => false,
        Target::Libraries => matches!(count, HeldPipelines | OrphanedWatches | Moves | Crashes | Partitions),
        Target::Memory => matches!(count, TightRounds | LargePuts | Syncs | Snapshots | PutsLost),
        _ if matches!(count, KeeperProbes | TightRounds | HeldPipelines | OrphanedWatches | DurableValues) => false,
        _ if count == LeaseTrials => target == Target::Sleep,
        _ if matches!(count, RivalClusters | RecoveredMoves) => target == Target::Relapse,
        Target::FieldExpiry => matches!(count, LateExpiries | FeedChanges | PutsLost | Snapshots | Checkpoints),
        Target::FeedKeys => matches!(count, FeedChanges | StaleConsumers | PutsLost | Snapshots | Checkpoints),
        Target::Feed => is_of_feed || is_of_recovery || matches!(count, PutsLost | Snapshots | Checkpoints | Moves),
        _ if is_of_feed => false,
        Target::Raft => !is_of_cluster && !is_of_recovery && !is_of_node,
        Target::WildClocks => matches!(count, WildSeeds | Partitions | Syncs | SyncsLost),
        Target::Returns => matches!(count, Returns | Stops | Syncs),
        Target::Swaps => matches!(count, Elections | Admissions | Syncs),
        Target::Node => !is_of_cluster && !is_of_recovery,
        Target::Recovery => is_of_recovery || matches!(count, Puts | PutsLost | Syncs | Crashes | Disasters),
        Target::SortedSets => matches!(count, LateExpiries | Moves) || must_reach(Target::Recovery, count),
        Target::Rewind => matches!(count, Moves | Syncs | OldDisks | Recoveries),
        Target::Backups => matches!(count, Backups | Moves | Syncs | Crashes | Partitions),
        Target::Relapse => matches!(count, Moves | Syncs | Recoveries | KilledCommands | Adoptions),
        Target::Ambush => matches!(count, Moves | Deletions | Syncs | OldDisks | Disasters),
        Target::Rollback => matches!(count, Accusations | Syncs | Recoveries),
        Target::WriteOffs => matches!(count, Admissions | Syncs | OldDisks | PowerCuts | Moves),
        Target::Reboots => matches!(count, Admissions | Syncs | OldDisks | EmptyDisks | PowerCuts | Returns),
        Target::Sleep => matches!(count, SleepingCalls | WallClockJumps | Elections | Moves | Syncs | Crashes),
        Target::SickNodes => count == Handovers,
        Target::Trials => matches!(count, PlannedTrials | Handovers | CleanStops | SlowDisks | NarrowLinks),
        Target::LateThreads => matches!(count, StaleTimes | Partitions | Elections | Gets),
        Target::BadDisks => matches!(count, WritesWithoutRoom | PowerCuts | DamagedDisks | Syncs),
        Target::ForgottenSteps | Target::ClockJumps => matches!(count, WallClockJumps | Crashes | Gets),
        Target::ClockSteps => matches!(count, WallClockJumps | Elections | Gets),
        Target::LongFaults => matches!(count, Moves | Deletions | Syncs | PutsLost | EmptyDisks),
        Target::Cluster => {
            is_of_cluster
                || is_of_recovery
                || matches!(count, Moves | Puts | Syncs | Gets | OldDisks | Disasters | Relocations)
        }
    }
}

#[test]
fn leaders_whose_locks_are_held_keep_every_rule() {
    let stats = pass(Target::HeldLocks, 0, 200);
    assert!(Count::ALL.iter().all(|&(count, _)| stats.get(count) > 0 || !must_reach(Target::HeldLocks, count)));
}

/// Only fixed seeds, since a rare one misses a bound by a little: see the known issues.
#[test]
#[ignore = "cargo xtask slow"]
fn sick_nodes_step_aside_and_no_others_do() {
    assert!(pass(Target::SickNodes, 0, 80).get(Count::Handovers) > 0);
}

#[test]
#[ignore = "cargo xtask slow"]
fn two_nodes_that_step_aside_together_do_not_fill_their_narrow_links_with_checks() {
    pass(Target::SickNodes, 389, 1);
}

/// Shard 4 is split from shard 0, is forgotten with the meta group, and is then split from shard 1 in the same history.
#[test]
fn a_child_with_a_forgotten_shards_number_answers_for_none_of_its_epochs() {
    pass(Target::Splits, 237_818_964_410_371, 1);
}

#[test]
fn small_puts_survive_behind_another_shards_large_write_that_no_link_passes() {
    pass(Target::Memory, 237_818_964_410_493, 1);
    pass(Target::Memory, 35_913_000_192, 1);
    pass(Target::Node, 35_911_600_380, 1);
}

#[test]
fn a_shard_learns_of_a_stall_whose_writes_count_as_delivered() {
    for seed in [35_911_100_262, 35_911_200_148, 35_911_600_478, 35_910_800_362] {
        pass(Target::Memory, seed, 1);
    }
}

#[test]
fn a_sleeping_leader_learns_of_another_shards_stall() {
    pass(Target::Memory, 35_900_000_000, 1);
    pass(Target::Memory, 35_910_800_658, 1);
}

#[test]
fn a_blocked_connection_shows_no_progress() {
    pass(Target::Memory, 35_914_400_073, 1);
}

#[test]
fn an_idle_leader_whose_probes_wait_for_leases_resigns() {
    pass(Target::Memory, 35_915_300_198, 1);
}

#[test]
fn a_settle_entry_is_not_a_sick_successors_one_tail() {
    pass(Target::Raft, 35_920_502_445, 1);
}

#[test]
fn an_old_response_that_comes_with_a_first_report_shows_no_progress() {
    pass(Target::Node, 35_960_001_176, 1);
}

#[test]
fn a_leader_on_a_narrow_link_takes_no_second_long_tail() {
    pass(Target::Memory, 35_910_900_060, 1);
}

/// The failures of sweeps at `6c43f4c1` and soon after. A change to the code may shift what a seed does, so each bug has a script too.
#[test]
fn seeds_that_once_failed_pass() {
    pass(Target::Rewind, 61_699_827_995_550, 1);
    pass(Target::Rewind, 42_001_902, 1);
    pass(Target::ClockSteps, 7_300_003_778, 1);
    pass(Target::LongFaults, 7_300_009_851, 1);
    pass(Target::Splits, 77_200_063, 1);
    pass(Target::FieldExpiry, 4_410_000_382, 1);
    pass(Target::Memory, 26_900_010_009, 1);
    pass(Target::Node, 5_291, 1);
    pass(Target::Node, 5_582, 1);
    pass(Target::Node, 8_000_000_141, 1);
    pass(Target::Recovery, 3_021, 1);
    pass(Target::Recovery, 12_231, 1);
    pass(Target::Recovery, 7_700_032, 1);
    pass(Target::ClockJumps, 3_076, 1);
    pass(Target::Feed, 1_700_000_397, 1);
    for seed in [1_500_018_259, 1_700_001_059, 1_700_004_003] {
        pass(Target::LongFaults, seed, 1);
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn fixed_seeds_pass_and_reach_everything_that_is_counted() {
    for &(target, seeds) in TARGETS {
        let mut missing = Vec::from_iter(Count::ALL.iter().filter(|(count, _)| must_reach(target, *count)));
        // Only a few seeds of a thousand reach the rarest events, and a change to the code shifts which seeds do.
        for batch in 0..3 {
            let stats = pass(target, batch * seeds, seeds);
            missing.retain(|(count, _)| stats.get(*count) == 0);
            if missing.is_empty() {
                break;
            }
        }
        assert!(missing.is_empty(), "{target:?} reached no {}", missing[0].1);
    }
}

/// Each change to the simulated code runs other seeds, and one tree always runs the same. A seed that fails here is a bug
/// to trace and pin: never edit a file in order to draw others.
#[test]
#[ignore = "cargo xtask slow"]
fn seeds_drawn_from_the_sources_pass() {
    let first = edkv_seeds::seed!();
    let failure = |&(target, seeds)| first_unknown_failure(target, first..first + seeds);
    let failures: Vec<_> = TARGETS.iter().filter_map(failure).map(|failure| failure.to_string()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_seed_always_does_the_same() {
    thread::scope(|scope| {
        for &(target, _) in TARGETS {
            scope.spawn(move || {
                for seed in 0..50 {
                    assert_eq!(run(target, seed, false), run(target, seed, false));
                }
            });
        }
    });
}

#[test]
fn a_process_that_starts_with_its_clock_ahead_confirms_no_step() {
    pass(Target::Sleep, 479, 1);
    pass(Target::Sleep, 527, 1);
    pass(Target::ForgottenSteps, 1068, 1);
}

#[test]
fn a_deadline_that_is_postponed_aborts_no_transaction() {
    pass(Target::ClockJumps, 2142, 1);
}

#[test]
fn a_new_leader_whose_threads_are_late_knows_the_exact_time() {
    let report = run(Target::Recovery, 4_410_004_715, false);
    assert!(report.violations.is_empty(), "a new leader doubts right clocks: {report}");
}

#[test]
fn a_follower_that_wakes_from_a_pause_does_not_doubt_its_right_clock() {
    pass(Target::Node, 9_400_100_241, 1);
}

#[test]
fn no_shard_is_moved_while_it_has_no_leader() {
    let report = run(Target::Cluster, 267_135_840_498_815, false).to_string();
    assert!(!report.contains("though it has no leader"), "{report}");
}

#[test]
fn a_lone_old_copy_beside_a_blank_marker_loses_nothing_unreported() {
    let report = run(Target::Cluster, 171_000_154, false);
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn a_run_without_witnesses_gets_no_old_copy_that_only_a_witness_could_reveal() {
    pass(Target::Cluster, 35_900_200_128, 1);
}

#[test]
fn a_shard_beside_one_slow_disk_commits_within_fifteen_leases() {
    let report = run(Target::Sleep, 70_057_671_676_010, false).to_string();
    assert!(!report.contains("[Outage]"), "{report}");
}

#[test]
fn a_node_that_is_elected_after_the_others_have_stopped_stops_in_time() {
    for seed in [167_294_949_222_400, 34_094_118_220_086] {
        let report = run(Target::Node, seed, false);
        assert!(!report.to_string().contains("let its machines stop"), "{report}");
    }
}

#[test]
fn a_leader_on_a_very_narrow_link_is_replaced_within_fifteen_leases() {
    let report = run(Target::Raft, 23_889_922_914_051, false);
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn a_leader_of_several_shards_on_a_very_narrow_link_is_replaced_within_fifteen_leases() {
    let report = run(Target::Feed, 207_931_740_683_198, false);
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn a_link_test_that_an_earlier_fault_held_up_keeps_no_sick_leader() {
    let report = run(Target::Raft, 7_000_079_191, false);
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn a_wait_for_a_followers_credit_counts_against_a_sick_leader() {
    pass(Target::Feed, 7_000_001_902, 1);
}

#[test]
fn a_wait_for_the_budget_counts_against_a_sick_leader_at_its_next_write() {
    pass(Target::Node, 9_100_193_286, 1);
}

#[test]
fn a_sick_leaders_late_probes_hold_up_no_election() {
    pass(Target::Raft, 257_769_594_429_414, 1);
    pass(Target::Raft, 9_200_250_535, 1);
    pass(Target::Raft, 9_200_352_771, 1);
}

#[test]
fn a_sick_leader_that_restarts_leaves_the_next_term_to_others() {
    pass(Target::Raft, 9_000_028_653, 1);
}

#[test]
fn a_sick_successor_is_on_trial_after_a_late_election() {
    pass(Target::Raft, 9_200_399_382, 1);
}

#[test]
fn an_old_copy_of_a_lone_replica_does_not_lead_after_a_refounding() {
    pass(Target::Cluster, 9_401_100_002, 1);
}

#[test]
fn shards_that_wait_for_the_memory_which_a_slow_disk_holds_resign_together() {
    pass(Target::Memory, 9_000_472, 1);
}

#[test]
fn floods_of_large_values_leave_memory_for_a_third_shards() {
    pass(Target::Memory, 35_269_502_304_422, 1);
}

#[test]
fn a_shard_of_which_only_one_half_is_left_is_recovered_once_the_operator_chooses() {
    pass(Target::Splits, 9_000_120, 1);
}

#[test]
fn a_follower_that_reports_from_behind_a_queue_could_take_over() {
    pass(Target::FeedKeys, 29, 1);
}
