//! Counts of the states that runs reached. A clean run means little unless the run reached dangerous states.

use std::fmt;

macro_rules! counts {
    ($($name:ident $words:literal,)*) => {
        /// An event or a state that is counted.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Count {
            $(#[doc = $words] $name,)*
        }

        impl Count {
            /// Every count, with its description.
            pub const ALL: &[(Count, &str)] = &[$((Count::$name, $words),)*];
        }
    };
}

counts! {
    Seeds "seeds",
    WildSeeds "seeds with clocks arbitrarily wrong",
    Events "events",
    Puts "puts acknowledged",
    LargePuts "puts of a large value",
    PutsLost "puts lost",
    Gets "gets answered",
    SleepingCalls "requests that found a leader asleep",
    WindowRefusals "puts that met a full window",
    ThrottledWrites "puts that flow control held back",
    TightRounds "rounds in which a share of memory was used up",
    Syncs "syncs that succeeded",
    SyncsLost "syncs that reported a loss",
    FatesDurable "fates found durable",
    FatesLost "fates found lost",
    FeedChanges "changes read from the feed",
    FeedRereads "second reads of the feed, from a new leader",
    StaleConsumers "consumers that fell further behind than the feed keeps",
    HeldPipelines "pipelines that a session held for long",
    ForwardedWrites "writes that landed through another node",
    UnansweredWrites "forwarded writes that got no answer",
    Repeats "writes with an id that were given up, and sent again",
    DurableValues "values of durable keys that clients were told",
    Promotions "promotions that were confirmed",
    StandbysMade "runs of `edkv follow` that were confirmed",
    ImportedPuts "puts that a standby took from its import",
    RelayedSteps "times that a standby's shard came to a later position of its source",
    StagedBesideKeys "ticks in which a standby's shard served its keys beside a staged copy",
    RemoteConfirmations "replies that were confirmed under `durability remote`",
    Switchovers "planned switchovers that were confirmed",
    FencedBills "commands that an old primary got under `durability remote`",
    ReplicaReads "reads that a replica address answered",
    Pushes "messages that subscribers got",
    ToldKeys "keys that an event or a message told of",
    CheckedCaches "comparisons of a client's cache with the keys",
    OrphanedWatches "transactions aborted for an orphaned watch",
    Elections "elections won",
    Cuts "epochs that ended cut",
    Wholes "epochs that ended whole",
    Admissions "incarnations verified",
    Snapshots "snapshots installed",
    Checkpoints "checkpoints written",
    Increments "increments that a space review chose",
    Handovers "handovers begun",
    Changes "changes of members begun",
    Rejoins "removed members added again",
    Moves "moves finished",
    Deletions "replicas deleted after one",
    AdminOps "admin operations confirmed",
    Removals "nodes removed",
    Repairs "nodes taken for dead by repair",
    RepairTrials "trials in which repair had to rebuild a node",
    RestraintTrials "trials in which repair had to hold back",
    FaultsAmidMoves "faults while the planner had moves under way",
    Splits "splits of a shard",
    FaultsAmidSplits "faults on a machine that was in the middle of a split",
    Partitions "partitions and stalled links",
    NarrowLinks "narrow links",
    SmallPacketLinks "links that pass only small messages",
    SlowDisks "slow and crawling disks",
    HungDisks "hung disks",
    WallClockJumps "wall clocks set wrong, or right again",
    LateExpiries "keys that outlived their deadline, with a wall clock wrong",
    PlannedTrials "trials of planned work",
    SickLeaderTrials "trials with a sick leader",
    LeaseTrials "trials of the leases between nodes",
    AllSlowTrials "trials with every machine slow",
    CleanStops "stops that reported no loss",
    LossyStops "stops that reported a possible loss",
    Pauses "pauses",
    StaleTimes "inputs that came with an earlier time than the one before",
    KeeperProbes "lease probes sent while the leader was locked",
    Crashes "crashes",
    DeathNotices "death notices sent for dead leaders",
    Reboots "reboots",
    PowerCuts "power cuts of every machine",
    Relocations "disks moved to another host",
    FullDisks "disks filled by another program",
    WritesWithoutRoom "writes to a log or a checkpoint that found no room, even in the reserve",
    OldDisks "old disks",
    Accusations "old disks that a witness accused",
    EmptyDisks "empty disks",
    DamagedDisks "damaged disks",
    Returns "replaced machines that came back",
    Disasters "losses of a majority of disks",
    Stops "shards that stopped after one",
    Inits "clusters made with no keys",
    Joins "empty nodes that joined on their peers' word",
    SettingsChanged "settings changed",
    Unmounts "starts with the volume not mounted",
    OtherClusterDisks "disks of an earlier cluster put back",
    OtherClusterCalls "calls refused from another cluster",
    KilledCommands "commands killed",
    PendingRecoveries "recoveries left pending",
    Refoundings "clusters refounded",
    Adoptions "nodes that adopted a refounded cluster",
    RivalClusters "recoveries that met rival clusters",
    RecoveredMoves "recoveries of a shard that was moving",
    Backups "backups",
    Moments "moments of an archive that were restored",
    Prunings "prunings of an archive that deleted several objects",
    WholeBackups "runs of the backup command that saved every shard",
    FailoversAmidBackups "whole backups during which a leader changed",
    SplitsAmidBackups "backups that a split ended",
    Restores "restores",
    Recoveries "forced recoveries",
    Supersessions "replicas that gave way to a later history",
}

/// A number for each [`Count`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stats([u64; Count::ALL.len()]);

impl Stats {
    /// The value of one count.
    pub fn get(&self, count: Count) -> u64 {
        self.0[count as usize]
    }

    pub(crate) fn count(&mut self, count: Count) {
        self.0[count as usize] += 1;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours += theirs);
    }
}

impl Default for Stats {
    fn default() -> Self {
        Self([0; Count::ALL.len()])
    }
}

impl fmt::Display for Stats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Count::ALL.iter().try_for_each(|&(count, words)| writeln!(f, "{:>14}  {words}", self.get(count)))
    }
}
