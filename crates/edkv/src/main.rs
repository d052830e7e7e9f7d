//! The `edkv` command line. Each subcommand has a module, which parses its flags and calls into a library crate.

mod archive;
mod backup;
#[cfg(feature = "testing")]
mod bench;
mod cluster_status;
mod config;
mod descriptors;
#[cfg(feature = "testing")]
mod dev;
mod feed;
mod import;
mod init;
mod inspect;
mod keys;
mod log_writer;
mod memory_holder;
mod node;
mod pipes;
mod process_one;
mod receipts;
mod recovery;
mod regions;
mod remote;
mod secrets;
mod serve;
mod slow;
mod split;
mod standby;
mod status;
mod switchover;
mod text;
mod top;
#[cfg(feature = "testing")]
mod torture;
mod upgrade;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: edkv_allocator::Counting = edkv_allocator::Counting;

const COMMIT: &str = edkv_commit::commit!();
static VERSION: LazyLock<String> = LazyLock::new(|| format!("{} ({COMMIT})", env!("CARGO_PKG_VERSION")));

/// A sharded, replicated key-value store whose puts return before replication.
#[derive(Parser)]
#[command(name = "edkv", version = VERSION.as_str())]
#[cfg_attr(feature = "testing", command(after_help = "To try it, run `edkv dev`, and `edkv put` in another terminal."))]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node of a cluster
    Serve(Box<serve::Args>),
    /// Create a cluster from the nodes in a cluster file, empty or from a backup
    Init(init::Args),
    /// Run a whole cluster on this machine, or inject faults into the running one
    #[cfg(feature = "testing")]
    Dev(dev::Args),
    /// Measure a cluster under a steady load, checking every answer
    #[cfg(feature = "testing")]
    Bench(Box<bench::Args>),
    /// Inject faults under load, and check what the clients saw against each promise
    #[cfg(feature = "testing")]
    Torture(torture::Args),
    /// Store a value, and print the receipt
    #[command(alias = "set")]
    Put(keys::PutArgs),
    /// Print a value
    Get(keys::Args),
    /// Delete a key, and print the receipt
    Del(keys::Args),
    /// Wait until a shard's acknowledged writes are durable, or report a loss
    Sync(receipts::SyncArgs),
    /// Report whether one receipt is durable or lost
    Fate(receipts::FateArgs),
    /// Print durable changes as they come
    Feed(feed::Args),
    /// Show the nodes, the shards and any problems
    Status(status::Args),
    /// Watch the shards, the nodes, and the hottest keys, slots and clients
    Top(top::Args),
    /// Show the slowest recent requests of the whole cluster, and where their time went
    Slow(slow::Args),
    /// Add, drain, remove or replace nodes, while the cluster serves
    #[command(subcommand)]
    Node(node::Command),
    /// Change the zone that shards are led from, while the cluster serves
    Home(node::HomeArgs),
    /// Add shards by splitting them, or give one key's slot a shard of its own, while the cluster serves
    Split(split::Args),
    /// Show the cluster's settings, or change one while the cluster serves
    Config(config::Args),
    /// Show each node's version, or finalize an upgrade
    Upgrade(upgrade::Args),
    /// Copy one moment of the cluster's durable state to a directory or S3, while the cluster serves
    Backup(backup::Args),
    /// Check an archive, which `edkv config set archive.to` has a cluster write
    #[command(subcommand)]
    Archive(archive::Command),
    /// Copy the keys of a running Redis, Valkey or edkv, and verify the copy
    Import(Box<import::Args>),
    /// Make a cluster a standby, which takes only the writes of another cluster, an archive or `edkv import`
    Follow(standby::FollowArgs),
    /// Make a standby a primary, which takes its clients' writes and no longer those of its source
    Promote(standby::PromoteArgs),
    /// Have a primary give up its standby in another region
    Detach(regions::DetachArgs),
    /// Force shards that have permanently lost their quorum back into service. This may lose synced puts
    Recover(recovery::recover::Args),
    /// Show the contents of a stopped node's data directory
    Inspect(inspect::Args),
    /// Print a shell completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Relay part of the network of a large `edkv dev`. Started by `edkv dev`
    #[command(hide = true)]
    #[cfg(feature = "testing")]
    Relay,
    /// Hold one node's network namespace. Started by --wire
    #[command(hide = true)]
    #[cfg(feature = "testing")]
    Namespace { order: String },
    /// Notify the other nodes if the parent process dies. Started by `edkv serve`
    #[command(hide = true)]
    Watchdog(serve::WatchdogArgs),
}

impl Command {
    /// Whether the command looks after the cluster, and so must reach a node that clients have filled.
    fn is_for_operating(&self) -> bool {
        use Command::{
            Backup, Config, Detach, Follow, Home, Node, Promote, Recover, Slow, Split, Status, Top, Upgrade,
        };
        matches!(
            self,
            Status(_)
                | Top(_)
                | Slow(_)
                | Node(_)
                | Home(_)
                | Split(_)
                | Config(_)
                | Upgrade(_)
                | Backup(_)
                | Recover(_)
                | Follow(_)
                | Promote(_)
                | Detach(_)
        )
    }
}

fn main() -> ExitCode {
    let outcome = if std::process::id() == 1 { process_one::supervise() } else { run() };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        print_if_json(error.into());
        ExitCode::FAILURE
    })
}

/// With `--json`, prints a failure that the subcommand did not get to report.
fn print_if_json(failure: remote::Failure) {
    if std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json") {
        let _ = remote::conclude(Err(failure), true);
    }
}

fn run() -> anyhow::Result<ExitCode> {
    // Make data, backups and all other files that any subcommand writes private to their owner.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
    if let Err(error) = descriptors::make_room() {
        eprintln!("warning: cannot make room for many open files: {error}");
    }
    #[cfg(feature = "testing")]
    if let Ok(newest) = std::env::var(edkv_lab::PRETEND_VARIABLE) {
        edkv_wire::Versions::pretend(newest.parse()?);
    }
    #[cfg(feature = "testing")]
    if std::env::var_os(edkv_lab::LANES_VARIABLE).is_some() {
        edkv_server::force_lanes();
    }
    edkv_server::set_commit(COMMIT);
    let cli = Cli::try_parse().unwrap_or_else(|error| {
        if error.use_stderr() {
            print_if_json(remote::Failure::bad_input(error.to_string().trim_end()));
        }
        error.exit()
    });
    if cli.command.is_for_operating() {
        edkv_client::connect_as_operator();
    }
    match cli.command {
        Command::Serve(args) => serve::run(*args),
        Command::Init(args) => init::run(args),
        #[cfg(feature = "testing")]
        Command::Dev(args) => dev::run(args).map(|()| ExitCode::SUCCESS),
        #[cfg(feature = "testing")]
        Command::Bench(args) => bench::run(*args),
        #[cfg(feature = "testing")]
        Command::Torture(args) => torture::run(args),
        Command::Put(args) => keys::put(args),
        Command::Get(args) => keys::get(args),
        Command::Del(args) => keys::del(args),
        Command::Sync(args) => receipts::sync(args),
        Command::Fate(args) => receipts::fate(args),
        Command::Feed(args) => feed::run(args),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Slow(args) => slow::run(args),
        Command::Node(command) => node::run(command),
        Command::Home(args) => node::home(args),
        Command::Split(args) => split::run(args),
        Command::Config(args) => config::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Archive(command) => archive::run(command),
        Command::Import(args) => import::run(*args),
        Command::Follow(args) => standby::follow(args),
        Command::Promote(args) => standby::promote(args),
        Command::Detach(args) => regions::detach(args),
        Command::Recover(args) => recovery::recover::run(args),
        Command::Inspect(args) => inspect::run(args),
        Command::Completions { shell } => completions(shell),
        Command::Watchdog(args) => serve::run_watchdog(&args).map(|()| ExitCode::SUCCESS),
        #[cfg(feature = "testing")]
        Command::Relay => edkv_lab::serve_relay().map(|()| ExitCode::SUCCESS),
        #[cfg(feature = "testing")]
        Command::Namespace { order } => edkv_lab::hold_namespace(&order).map(|()| ExitCode::SUCCESS),
    }
}

fn completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "edkv", &mut script);
    text::print(&script)?;
    Ok(ExitCode::SUCCESS)
}
