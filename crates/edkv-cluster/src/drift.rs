//! Differences between the cluster file and the running cluster. After `edkv init`, a node uses the file only to find
//! the cluster, so an operator who edits anything else needs a warning that the edit has no effect.

use crate::{ClusterFile, Placement};

impl ClusterFile {
    /// One line for each value in the file that differs from the cluster's, with any command that would make the change.
    pub fn unused_by(&self, placement: &Placement) -> Vec<String> {
        let mut lines = Vec::new();
        let mut compare = |what: &str, in_file: &str, in_force: &str, advice: &str| {
            if in_file != in_force {
                lines.push(format!("{what} is {in_file} by the cluster file, but {in_force} in the cluster; {advice}"));
            }
        };
        let fixed = "only a new cluster can have another: `edkv backup`, then `edkv init --from`";
        compare("`name`", &self.name, &placement.name, fixed);
        // A file may keep the number that the cluster began with.
        if self.shards as usize != placement.shards.iter().filter(|placed| placed.origin.is_none()).count() {
            compare(
                "`shards`",
                &self.shards.to_string(),
                &placement.shards.len().to_string(),
                "`edkv split` adds shards",
            );
        }
        compare("`replicas`", &self.replicas.to_string(), &placement.copies().to_string(), fixed);
        // A file cannot have this one, which needs a standby.
        let settings = crate::Settings { durability: placement.settings.durability, ..self.settings() };
        for ((name, in_file), in_force) in settings.list().iter().zip(placement.settings.list().values()) {
            compare(&format!("`{name}`"), in_file, in_force, &format!("`edkv config set {name}` changes it"));
        }

        let homes = placement.shards.iter().map(|placed| &placed.home_zone);
        if let Some((shard, (in_file, in_force))) =
            self.leader_zones.iter().cycle().zip(homes).enumerate().find(|(_, (in_file, in_force))| in_file != in_force)
        {
            compare(
                &format!("the home of shard {shard} (`leader_zones`)"),
                in_file,
                in_force,
                "`edkv home` changes it",
            );
        }
        for entry in &self.nodes {
            let what = format!("node {}", entry.id);
            match placement.node_named(&entry.id) {
                Some(node) => compare(&format!("the zone of {what}"), &entry.zone, &node.zone, "it cannot change"),
                None if placement.has_removed(&entry.id) => {
                    compare(&what, "a member", "removed", "take it out of the file")
                }
                None => compare(&what, "a member", "unknown", "`edkv node add` adds it"),
            }
        }
        lines
    }
}
