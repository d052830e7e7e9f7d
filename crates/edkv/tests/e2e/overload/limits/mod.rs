//! Work, memory and descriptors that one request or one start could multiply.

mod descriptors;
mod patterns;
mod pushes;
mod replay;

use anyhow::{Result, ensure};
use edkv_lab::Cluster;

use crate::overload::heavy_commands::command;

const MIB: usize = 1 << 20;

fn check_peaks(cluster: &Cluster) -> Result<()> {
    cluster.nodes().iter().try_for_each(|node| {
        let peak = node.peak_memory()?;
        ensure!(Some(peak) <= cluster.options().max_memory, "{} has held {} MiB", node.id(), peak >> 20);
        Ok(())
    })
}
