//! Shards on their own, with no sockets, threads or files.

mod applying;
mod backups;
mod boot_clocks;
mod budget;
mod checkpoints;
mod clock_jumps;
mod clocks;
mod cursors;
mod disk_space;
mod flow;
mod freshness;
mod group;
mod impossible;
mod late;
mod leader_transfer;
mod moving;
mod old_disks;
mod packets;
mod recoveries;
mod reports;
mod rota;
mod sleep;
mod snapshots;
mod splits;
mod waiting;
mod zones;
