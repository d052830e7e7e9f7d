//! The flags, output and exit codes shared by the subcommands that talk to a running cluster.

pub(crate) mod clusters;
mod failure;
mod report;

use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use edkv_client::{Client, Options};
use edkv_cluster::ClusterId;

use self::clusters::Clusters;
pub(crate) use self::failure::{Failure, describe_cut, is_forbidden};
pub(crate) use self::report::{EXIT_CODES, Exit, Report};
use crate::cluster_status::ClusterStatus;
use crate::secrets::CredentialFlags;
use crate::text::print;

/// How long a silent address in `--addr` delays a command that asks them all for their cluster.
const SEED_TIMEOUT: Duration = Duration::from_secs(1);

const MIXED_ADDRESSES: &str = "Stop the nodes of the cluster that is not in use, or name the other with --cluster-id.";

/// The flags for connecting to the cluster and for the output format.
#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub(crate) struct Remote {
    /// The client address of any node. Give several, separated by commas, in case one is down
    #[arg(long, env = "EDKV_ADDR", value_name = "HOST:PORT", value_delimiter = ',', default_value = "127.0.0.1:7000")]
    #[arg(value_parser = address)]
    pub(crate) addr: Vec<String>,
    // None by default, since only the operator knows it. Gains that the command uses no other cluster, and no machines
    // that a recovery gave up. It costs nothing. Set it in every script. See journal/472-clients-name-the-cluster.md.
    /// Use only nodes that know this id, which `edkv init` or the last `edkv recover` printed
    #[arg(long, env = "EDKV_CLUSTER_ID", value_name = "ID", value_parser = cluster_id)]
    pub(crate) cluster_id: Option<ClusterId>,
    /// How long to wait for a leader, or for the result of a sync or fate
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = edkv_cluster::parse_duration)]
    pub(crate) timeout: Duration,
    /// Print one JSON object on stdout, even on failure
    #[arg(long)]
    pub(crate) json: bool,
    /// Whether the nodes of `addr` get all of `timeout` to answer the first question.
    #[arg(skip)]
    pub(crate) waits_for_slow_nodes: bool,
    #[command(flatten)]
    pub(crate) credentials: CredentialFlags,
    /// The options of the first connection.
    #[arg(skip)]
    options: OnceLock<Box<Options>>,
}

impl Remote {
    /// A client of the same cluster as `client`, with connections of its own.
    pub(crate) async fn connect_again(&self, client: &Client) -> Result<Client, edkv_client::Error> {
        let options = self.options.get().expect("`client` was made with them");
        Client::connect_with(&self.addr, Options { cluster_id: client.cluster_id(), ..Options::clone(options) }).await
    }

    /// The credentials of the first connection.
    pub(crate) fn loaded_credentials(&self) -> edkv_secure::Credentials {
        self.options.get().expect("a client was made with them").credentials.clone()
    }

    /// Connects, runs `work`, and prints the report. If `--addr` names several clusters and there is no `--cluster-id`, it
    /// uses the one that a majority of the addresses are of, or refuses.
    pub(crate) fn run(&self, work: impl AsyncFnOnce(Client) -> Result<Report, Failure>) -> anyhow::Result<ExitCode> {
        self.run_with(async |client, options| {
            if self.cluster_id.is_some() {
                return work(client).await;
            }
            let majority = self.addr.len() / 2 + 1;
            let clusters = Clusters::until(&client, &self.addr, SEED_TIMEOUT, majority).await;
            match clusters.commonest().filter(|seeds| seeds.len() >= majority) {
                // The seeds that answered first may have been of another cluster.
                Some(seeds) if seeds.len() < self.addr.len() => {
                    return work(Client::connect_with(seeds, options).await?).await;
                }
                Some(_) => {}
                None => clusters.check_single(MIXED_ADDRESSES)?,
            }
            work(client).await
        })
    }

    /// Asks every node for its status. A client has the nodes and shards of whichever seed answered first, and that seed may
    /// be cut off. So if the nodes' placements differ, this goes on with a client of the node that has the latest.
    pub(crate) async fn survey(&self, client: Client) -> Result<(Client, ClusterStatus), Failure> {
        let status = ClusterStatus::take_with_seeds(&client, &self.addr, self.timeout).await;
        status.check_allowed(Failure::forbidden)?;
        if let Some((address, options)) = status.address_of_node_ahead().zip(self.options.get())
            && let Ok(current) = Client::connect_with([address], Options::clone(options)).await
        {
            let status = ClusterStatus::take_with_seeds(&current, &self.addr, self.timeout).await;
            return Ok((current, status));
        }
        Ok((client, status))
    }

    /// `work` also gets the options with which to connect again. The credentials are read once, since they may be in a pipe.
    fn run_with(&self, work: impl AsyncFnOnce(Client, Options) -> Result<Report, Failure>) -> anyhow::Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run = async {
            let (credentials, cluster_id) = (self.credentials.load()?, self.cluster_id.map(|id| id.to_string()));
            let mut options = Options { timeout: self.timeout, credentials, cluster_id, ..Options::default() };
            if self.waits_for_slow_nodes {
                options.reply_timeout = options.reply_timeout.max(self.timeout);
            }
            self.options.get_or_init(|| options.clone().into());
            work(Client::connect_with(&self.addr, options.clone()).await?, options).await
        };
        conclude(runtime.block_on(run), self.json)
    }

    /// Like [`Self::run`], for a command that changes or copies a whole cluster. Without `--cluster-id`, it refuses
    /// if `--addr` names several.
    pub(crate) fn operate(
        &self,
        work: impl AsyncFnOnce(Client) -> Result<Report, Failure>,
    ) -> anyhow::Result<ExitCode> {
        self.run_with(async |client, _| {
            if self.cluster_id.is_none() {
                Clusters::at(&client, &self.addr, SEED_TIMEOUT).await.check_single(MIXED_ADDRESSES)?;
            }
            work(client).await
        })
    }

    /// Like [`Self::run`], for a command that shows a cluster's nodes. If `--addr` names several clusters and there is
    /// no `--cluster-id`, it shows the largest if the others' nodes are at its members' addresses, and otherwise refuses.
    pub(crate) fn observe(
        &self,
        work: impl AsyncFnOnce(Client) -> Result<Report, Failure>,
    ) -> anyhow::Result<ExitCode> {
        self.run_with(async |client, options| {
            if self.cluster_id.is_some() {
                return work(client).await;
            }
            let clusters = Clusters::at(&client, &self.addr, SEED_TIMEOUT).await;
            let client = match clusters.largest() {
                Some((id, seeds)) if client.seed_cluster_id() != Some(id) => {
                    Client::connect_with(seeds, options).await?
                }
                _ => client,
            };
            if clusters.largest().is_none() || !clusters.are_others_strays_of(&client) {
                clusters.check_single(MIXED_ADDRESSES)?;
            }
            work(client).await
        })
    }
}

/// Prints a subcommand's report, and returns its exit code.
pub(crate) fn conclude(result: Result<Report, Failure>, as_json: bool) -> anyhow::Result<ExitCode> {
    let report = result.unwrap_or_else(|Failure(report)| report);
    if as_json {
        print(&line(&report.json))?;
    } else {
        print(&report.text)?;
        if !report.advice.is_empty() {
            eprintln!("{}", report.advice);
        }
    }
    Ok(ExitCode::from(report.exit as u8))
}

pub(crate) fn address(text: &str) -> Result<String, &'static str> {
    let has_port = text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    has_port.then(|| text.to_owned()).ok_or("it needs a port, as in 127.0.0.1:7000")
}

/// What to print with a new id.
pub(crate) fn how_to_name(id: ClusterId) -> String {
    format!(
        "Give every client that id, so that no other machines at these addresses can answer it:
    the command line    export EDKV_CLUSTER_ID={id}
    our clients         the option cluster_id
    Redis libraries     the user name default@{id}, with any password if the cluster has none"
    )
}

fn cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    text.trim().parse().map_err(|_| "it is 16 hexadecimal digits, which `edkv status` shows")
}

/// Returns `text` and a newline as bytes, for [`Report::text`].
pub(crate) fn line(text: impl ToString) -> Vec<u8> {
    (text.to_string() + "\n").into_bytes()
}
