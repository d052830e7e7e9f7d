//! What `edkv status` says of the archive that a cluster writes, and of the one that it shows.

use std::collections::BTreeMap;
use std::time::Duration;

use edkv_wire::standby::Role;
use edkv_wire::status::ArchiveStatus;

use super::show_time;
use crate::cluster_status::ClusterStatus;
use crate::text::list;

pub(crate) struct Archives {
    /// What the meta group's leader says, if the cluster writes one.
    pub(crate) written: Option<ArchiveStatus>,
    /// If the cluster is a standby of one: the shards that show each moment, or none.
    shown: BTreeMap<Option<u64>, Vec<u32>>,
}

impl Archives {
    pub(crate) fn of(status: &ClusterStatus, shards: u32) -> Self {
        // A node that is cut off may still think that it leads.
        let written = status.nodes.iter().filter_map(|node| node.status.as_ref()?.archive.clone());
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        for state in (0..shards).filter_map(|shard| Some(status.leader(shard)?.state)) {
            if let Some(copy) = state.copy.as_ref().filter(|_| Role::under(state.role_order) == Role::RESTORING) {
                shown.entry(copy.position.map(|it| it.index)).or_default().push(state.shard);
            }
        }
        Self { written: written.min_by_key(|it| it.age_ms), shown }
    }

    pub(crate) fn summary(&self) -> Option<String> {
        let shown = self.shown.keys().next().map(|time| match time.filter(|_| self.shown.len() == 1) {
            Some(time) => format!("It is a standby of an archive, and shows the moment {}.", show_time(time)),
            None => "It is a standby of an archive.".to_owned(),
        });
        shown.or(self.written.as_ref().map(|ArchiveStatus { to, newest_ms, age_ms, .. }| match newest_ms {
            Some(_) => format!("The newest moment of its archive, at {to}, is {} old.", rounded(*age_ms)),
            None => format!("Its archive, at {to}, has no moment that it knows of."),
        }))
    }

    pub(crate) fn problem(&self) -> Option<String> {
        if self.shown.len() > 1 || self.shown.contains_key(&None) {
            let describe = |(time, shards): (&Option<u64>, &Vec<u32>)| {
                format!("{} in {}", time.map_or("none".to_owned(), show_time), list(shards))
            };
            let moments = Vec::from_iter(self.shown.iter().map(describe)).join(", and ");
            return Some(format!("The archive's moment is {moments}. If no restore is running, run it again."));
        }
        let ArchiveStatus { age_ms, problem, .. } = self.written.as_ref()?;
        problem.as_ref().map(|why| format!("The archive has had no new moment for {}: {why}.", rounded(*age_ms)))
    }
}

fn rounded(ms: u64) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(ms.div_ceil(1000)))
}
