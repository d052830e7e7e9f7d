//! The `edkv` command line. Each subcommand has a module, which parses its flags and calls into a library crate.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sharded, replicated key-value store whose puts return before replication.
#[derive(Parser)]
#[command(name = "edkv", version)]
struct Cli {}

fn main() {
    Cli::parse();
}
