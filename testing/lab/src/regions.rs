//! Two clusters, and the long link between them. Only their relays use that link, so clients reach both at once.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tempfile::TempDir;

use crate::{Cluster, Options, Relay};

const ROUTES_VARIABLE: &str = "EDKV_SOURCE_ROUTES";

/// The link between two regions.
pub struct Wan {
    relay: Relay,
    dir: TempDir,
}

impl Wan {
    /// A link with this round trip, which has no cluster yet.
    pub fn new(round_trip: Duration) -> Result<Self> {
        let wan = Self { relay: Relay::with_round_trip(round_trip)?, dir: TempDir::new()? };
        fs::write(wan.routes(), "")?;
        Ok(wan)
    }

    /// `options`, for a cluster that reaches its source only over this link.
    pub fn behind(&self, mut options: Options) -> Options {
        options.env.push((ROUTES_VARIABLE.to_owned(), self.routes().display().to_string()));
        options
    }

    /// Leads the link to every node of `cluster`, and to its spares.
    pub fn lead_to(&self, cluster: &Cluster) -> Result<()> {
        let mut routes = fs::read_to_string(self.routes())?;
        for node in cluster.nodes().iter().chain(cluster.spares()) {
            writeln!(routes, "{} {}", node.entry().client, self.relay.front(node.addresses().client)?)?;
        }
        let draft = self.dir.path().join("draft");
        fs::write(&draft, routes)?;
        Ok(fs::rename(draft, self.routes())?)
    }

    /// Lets nothing cross, until [`Self::heal`].
    pub fn cut(&self) {
        self.relay.change(|network| network.partition(Relay::CALLER, Relay::TARGET));
    }

    /// Ends a cut.
    pub fn heal(&self) {
        self.relay.change(crate::Network::heal);
    }

    fn routes(&self) -> PathBuf {
        self.dir.path().join("routes")
    }
}
