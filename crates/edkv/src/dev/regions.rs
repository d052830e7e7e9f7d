//! `edkv dev --standby`: a second cluster, far away, which follows the first.

use std::time::Duration;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Options, Wan};

/// The standby's ports are this much higher than the first cluster's.
const PORT_OFFSET: u16 = 500;

/// The standby, and its link to the first cluster.
pub(super) struct FarRegion {
    pub(super) cluster: Cluster,
    pub(super) wan: Wan,
    round_trip: Duration,
}

impl FarRegion {
    /// Starts a cluster like `source`, which is [behind](Wan::behind) `wan`. One that exists already keeps its role.
    pub(super) fn start(source: &Cluster, wan: Wan, round_trip: Duration) -> Result<Self> {
        let dir = source.dir().join("standby");
        let port =
            source.options().port.map(|port| port.checked_add(PORT_OFFSET).context("--port is too high for a standby"));
        let options =
            Options { name: "standby".to_owned(), dir: Some(dir), port: port.transpose()?, ..source.options().clone() };
        let cluster = Cluster::start_uninitialized(options)?;
        super::delete_member_files(&cluster)?;
        [source, &cluster].into_iter().try_for_each(|it| wan.lead_to(it))?;
        let is_new = cluster.nodes().iter().all(|node| !node.data_dir().join("cluster_meta").exists());
        let seeds = super::seeds(source);
        cluster.init(&if is_new { vec!["--follow", &seeds] } else { Vec::new() })?;
        Ok(Self { cluster, wan, round_trip })
    }

    pub(super) fn welcome(&self) -> String {
        format!(
            "A standby is {:?} away. It has an id of its own, so unset EDKV_CLUSTER_ID for it:
    edkv status --addr {seeds}
    cut                 cut the link between the regions, until `heal`
    kill a b c          lose the first region
    edkv promote --force --addr {seeds}
",
            self.round_trip,
            seeds = super::seeds(&self.cluster),
        )
    }
}
