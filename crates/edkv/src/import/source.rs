//! The Redis, Valkey or edkv to copy from: how to reach it, and which masters hold its keys.
//!
//! A `SCAN` of each master finds every key only if no master restarts, fails over or is flushed, and no slot moves,
//! meanwhile. So every new connection checks that its master is still as it was at the start, and a broken connection
//! ends the import. The seed's list of masters is only a lead: each master must be the node that the seed named, and
//! must agree about the owner of every slot.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, ensure};
use edkv_client::{Authorities, Connection, Connector, Credentials, Password, Reply};
use edkv_secure::Identity;
use edkv_wire::{SLOTS, slot};
use futures_util::future::try_join_all;
use tokio::time::timeout;

use super::activity::Activity;
use super::asking::{ask, field};
use super::from_edkv::{Led, WAIT_FOR_ROOM, check_hides_no_key, is_edkv};
use super::pipeline::{Features, Pipeline, RateLimit, SILENCE_LIMIT};
use super::value::time_ms;
use crate::remote::address;
use crate::secrets::password;

/// The commands that replace all the keys of a database at once.
const FLUSHES: [&str; 3] = ["flushall", "flushdb", "swapdb"];

#[derive(clap::Args)]
#[command(next_help_heading = "The source")]
pub(super) struct SourceFlags {
    /// The address of the Redis, Valkey or edkv, or of any node of its cluster
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    from: String,
    /// The ACL user to log in as
    #[arg(long, value_name = "NAME")]
    from_user: Option<String>,
    /// A file whose first line is the source's password [default: $EDKV_FROM_PASSWORD]
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Use TLS, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    from_tls_ca: Option<PathBuf>,
    /// A PEM certificate to present to the source
    #[arg(long, value_name = "FILE", requires_all = ["from_tls_key", "from_tls_ca"])]
    from_tls_cert: Option<PathBuf>,
    /// The private key for --from-tls-cert
    #[arg(long, value_name = "FILE", requires = "from_tls_cert")]
    from_tls_key: Option<PathBuf>,
    /// Copy this database, and ignore the others [default: copy database 0, and name the keys of the others]
    #[arg(long, value_name = "N")]
    db: Option<u32>,
}

impl SourceFlags {
    /// What to call the source, and the database.
    pub(super) fn name(&self) -> String {
        self.db.filter(|&db| db != 0).map_or(self.from.clone(), |db| format!("{}, database {db}", self.from))
    }
}

pub(super) struct Source {
    login: Rc<Login>,
    /// Where to ask for the masters: the address that was last used, and then the other nodes of a cluster.
    seeds: Vec<String>,
    pub(super) masters: Vec<Master>,
    /// For each slot, an index into `masters`.
    owners: Vec<usize>,
    /// The database that the user chose, if any.
    pub(super) chosen_db: Option<u32>,
    pub(super) limit: RateLimit,
}

pub(super) struct Master {
    pub(super) address: String,
    /// The run id, the replication id, the counts of [`FLUSHES`], and in a cluster the configuration epoch and the
    /// master's view of who owns each slot. For edkv, see [`Led::state`].
    state: String,
    pub(super) replication_id: String,
    run_id: String,
    /// Whether the master has keys from before its process began. `None` if its `INFO` does not tell.
    has_loaded: Option<bool>,
    /// How many keys all its databases had at the last look.
    last_key_count: AtomicU64,
    /// The master's counters when the import began.
    activity: Activity,
    /// The number of keys in each database that is not empty.
    pub(super) databases: BTreeMap<u32, u64>,
    /// How far the master's clock is ahead of this machine's.
    pub(super) clock_offset_ms: i64,
    pub(super) features: Features,
}

/// One server's view of which masters hold the keys.
struct Layout {
    /// Each master's [id](id_of) and address.
    masters: Vec<(String, String)>,
    /// For each slot, an index into `masters`.
    owners: Vec<usize>,
    /// The addresses of a cluster's masters and replicas.
    nodes: BTreeSet<String>,
}

struct Login {
    user: Option<String>,
    password: Option<Password>,
    tls: Option<Connector>,
    allows_plaintext: bool,
}

impl Source {
    /// Finds the masters. With `allows_plaintext`, the password may cross the network without TLS.
    pub(super) async fn discover(flags: &SourceFlags, allows_plaintext: bool, limit: RateLimit) -> Result<Self> {
        Self::behind(&flags.from, Login::load(flags, allows_plaintext)?.into(), flags.db, limit).await
    }

    /// Finds the masters anew. A lone master that has become a replica names its successor, and nothing else is trusted to.
    pub(super) async fn rediscover(&self) -> Result<Self> {
        let mut first_error = None;
        for seed in &self.seeds {
            let found = async {
                let info = self.visit(seed, async |connection| ask_text(connection, &["INFO"]).await).await?.1;
                let master =
                    field(&info, "master_host").zip(field(&info, "master_port")).filter(|_| !is_cluster(&info));
                let seed = master.map_or(seed.clone(), |(host, port)| join(host, port));
                Self::behind(&seed, self.login.clone(), self.chosen_db, self.limit.clone()).await
            };
            match found.await {
                Ok(source) => return Ok(source),
                Err(error) => first_error.get_or_insert(error),
            };
        }
        Err(first_error.expect("there is a seed"))
    }

    async fn behind(seed: &str, login: Rc<Login>, chosen_db: Option<u32>, limit: RateLimit) -> Result<Self> {
        let layout = login.visit(seed, async |connection| find_masters(connection, seed).await).await?.1;
        let mut masters = Vec::new();
        for (id, address) in &layout.masters {
            let describe = async |connection: &mut Connection| {
                // The state is read first, so that any change after the check shows as a change of state.
                let master = describe(connection, address).await?;
                layout.confirm(connection, id, address).await?;
                Ok(master)
            };
            masters.push(login.visit(address, describe).await?.1);
        }
        let others = layout.nodes.into_iter().filter(|address| address != seed);
        let seeds = [seed.to_owned()].into_iter().chain(others).collect();
        Ok(Self { login, seeds, masters, owners: layout.owners, chosen_db, limit })
    }

    /// Logs in at `address`, and runs `first` on the new connection.
    pub(super) async fn visit<T>(
        &self,
        address: &str,
        first: impl AsyncFnOnce(&mut Connection) -> Result<T>,
    ) -> Result<(Connection, T)> {
        self.login.visit(address, first).await
    }

    /// The addresses of the masters, and of the replicas that are attached to them now.
    pub(super) async fn servers(&self) -> Result<BTreeSet<String>> {
        let replica = |line: &str| {
            let (host, rest) = line.strip_prefix("slave")?.split_once(":ip=")?.1.split_once(",port=")?;
            // An import is a replica with no port.
            rest.split(',').next().filter(|&port| port != "0").map(|port| join(host, port))
        };
        let with_replicas = async |Master { address, .. }: &Master| {
            let info = self.visit(address, async |it| ask_text(it, &["INFO", "replication"]).await).await?.1;
            anyhow::Ok(Vec::from_iter(info.lines().filter_map(replica).chain([address.clone()])))
        };
        Ok(try_join_all(self.masters.iter().map(with_replicas)).await?.into_iter().flatten().collect())
    }

    /// The database to copy.
    pub(super) fn db(&self) -> u32 {
        self.chosen_db.unwrap_or(0)
    }

    /// About how many keys that database has.
    pub(super) fn key_count(&self) -> u64 {
        self.masters.iter().filter_map(|master| master.databases.get(&self.db())).sum()
    }

    /// Whether the source is edkv, and has a shard of this `history`.
    pub(super) fn has_history(&self, history: u64) -> bool {
        let led = self.masters.iter().filter_map(|master| master.activity.led());
        led.flat_map(|led| &led.marks).any(|mark| mark.history == history)
    }

    /// Whether a master of `earlier` has since restarted, and come back without its keys.
    pub(super) fn has_restarted_empty_since(&self, earlier: &Self) -> bool {
        let has_lost_keys = |new: &Master, old: &Master| {
            let [now, before] = [new, old].map(|it| it.last_key_count.load(Relaxed));
            let has_restarted = old.address == new.address && old.run_id != new.run_id;
            // The application writes at once, so a few keys prove nothing.
            has_restarted && !new.has_loaded.unwrap_or(now >= before.div_ceil(2))
        };
        self.masters.iter().any(|new| earlier.masters.iter().any(|old| has_lost_keys(new, old)))
    }

    /// The index of the master that would hold `key`.
    pub(super) fn owner_of(&self, key: &[u8]) -> usize {
        self.owners[usize::from(slot(key))]
    }

    /// Connects to one database of `master`. Fails if the master's state has changed.
    pub(super) async fn open(&self, master: &Master, db: u32) -> Result<Pipeline> {
        let prepare = async |connection: &mut Connection| {
            master.check_state(connection).await?;
            if master.features.is_edkv {
                ask(connection, &WAIT_FOR_ROOM).await?;
            }
            if db != 0 {
                ask(connection, &["SELECT", &db.to_string()]).await?;
            }
            Ok(())
        };
        let (connection, ()) = self.login.visit(&master.address, prepare).await?;
        Ok(Pipeline::start(
            connection,
            master.address.clone(),
            master.features,
            master.clock_offset_ms,
            self.limit.clone(),
        ))
    }

    /// Connects to every master, in the order of `masters`.
    pub(super) async fn open_all(&self) -> Result<Vec<Pipeline>> {
        try_join_all(self.masters.iter().map(|master| self.open(master, self.db()))).await
    }

    /// Fails if a scan for `pattern` might leave keys out.
    pub(super) async fn check_hides_no_key(&self, pattern: &[u8]) -> Result<()> {
        let check = async |master: &Master| {
            self.login.visit(&master.address, async |it| check_hides_no_key(it, pattern).await).await
        };
        try_join_all(self.masters.iter().filter(|master| master.features.is_edkv).map(check)).await.map(drop)
    }

    /// Fails if any master's state has changed.
    pub(super) async fn check_masters(&self) -> Result<()> {
        let check =
            async |master: &Master| self.login.visit(&master.address, async |it| master.check_state(it).await).await;
        try_join_all(self.masters.iter().map(check)).await.map(drop)
    }

    /// Fails if any master's state has changed. Otherwise returns the addresses of the masters that may have taken
    /// writes since the import began.
    pub(super) async fn find_written_masters(&self) -> Result<Vec<String>> {
        let check = async |master: &Master| {
            let was_written = async |connection: &mut Connection| {
                master.check_state(connection).await?.has_writes_since(&master.activity, connection).await
            };
            anyhow::Ok(self.login.visit(&master.address, was_written).await?.1.then(|| master.address.clone()))
        };
        Ok(try_join_all(self.masters.iter().map(check)).await?.into_iter().flatten().collect())
    }
}

impl Master {
    /// The scans that together find the master's keys: one for a key of each shard of an edkv, and otherwise one.
    pub(super) fn scans(&self) -> Vec<Option<&super::from_edkv::ShardKey>> {
        self.activity.led().map_or(vec![None], |led| led.shard_keys.iter().map(Some).collect())
    }

    /// Fails unless the master's state is as it was at the start. Returns the master's counters.
    async fn check_state(&self, connection: &mut Connection) -> Result<Activity> {
        let info = ask_text(connection, &["INFO", "all"]).await?;
        self.check_info(connection, &info).await
    }

    /// Like [`Self::check_state`], but returns how far the master's replication stream has come.
    pub(super) async fn offset(&self, connection: &mut Connection) -> Result<u64> {
        let read = async {
            let info = ask_text(connection, &["INFO", "all"]).await?;
            self.check_info(connection, &info).await?;
            self.last_key_count.store(info.lines().filter_map(database).map(|(_, keys)| keys).sum(), Relaxed);
            offset_in(&info)
        };
        let offset = timeout(SILENCE_LIMIT, read).await.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
        offset.with_context(|| format!("cannot use the source at {}", self.address))
    }

    async fn check_info(&self, connection: &mut Connection, info: &str) -> Result<Activity> {
        let (state, activity) = observe(connection, info).await?;
        ensure!(
            state == self.state,
            "it has restarted, failed over or been flushed, or its slots, another master's slots or its replication id \
             have changed, since the import began"
        );
        ensure!(
            activity.continues(&self.activity),
            "its statistics have been reset since the import began, which could hide a flush or a write"
        );
        Ok(activity)
    }
}

impl Layout {
    /// Fails unless the server that was reached at `address` is the master `id`, and has the same view of every slot.
    async fn confirm(&self, connection: &mut Connection, id: &str, address: &str) -> Result<()> {
        let info = ask_text(connection, &["INFO"]).await?;
        ensure!(
            id_of(connection, &info).await? == id,
            "it is not the master {id}, which the source gave that address for; from this machine, the address leads to \
             another server"
        );
        ensure!(
            find_masters(connection, address).await?.owner_ids().eq(self.owner_ids()),
            "it and the node of --from disagree about which masters own the slots; wait until they agree"
        );
        Ok(())
    }

    fn owner_ids(&self) -> impl Iterator<Item = &String> {
        self.owners.iter().map(|&owner| &self.masters[owner].0)
    }
}

impl Login {
    fn load(flags: &SourceFlags, allows_plaintext: bool) -> Result<Self> {
        let password = password(flags.from_password_file.as_deref(), "EDKV_FROM_PASSWORD")?;
        ensure!(password.is_some() || flags.from_user.is_none(), "--from-user needs --from-password-file");
        let own = flags.from_tls_cert.as_deref().zip(flags.from_tls_key.as_deref());
        let own = own.map(|(certificate, key)| Identity::load(certificate, key)).transpose()?;
        let authorities = flags.from_tls_ca.as_deref().map(Authorities::load).transpose()?;
        let tls = authorities.map(|authorities| Connector::new(&authorities, own.as_ref()));
        Ok(Self { user: flags.from_user.clone(), password, tls, allows_plaintext })
    }

    /// Logs in at `address`, and runs `first` on the new connection.
    async fn visit<T>(
        &self,
        address: &str,
        first: impl AsyncFnOnce(&mut Connection) -> Result<T>,
    ) -> Result<(Connection, T)> {
        let visit = async {
            let mut connection =
                Connection::open(address, &Credentials { password: None, tls: self.tls.clone() }).await?;
            if let Some(password) = &self.password {
                ensure!(
                    self.allows_plaintext || connection.is_private()?,
                    "its password would cross the network in clear text; give --from-tls-ca, or to go on without TLS, \
                     pass --plaintext"
                );
                let user = self.user.as_deref().map(str::as_bytes);
                let auth: Vec<_> = [Some(&b"AUTH"[..]), user, Some(password.reveal())].into_iter().flatten().collect();
                // The error for an unknown command quotes the arguments, so keep only the error's first word.
                if let Reply::Error(error) = connection.call(&auth).await? {
                    let code = error.to_string().split(' ').next().unwrap_or_default().to_owned();
                    return Err(anyhow!("it refused the user or the password ({code})"));
                }
            }
            let outcome = first(&mut connection).await?;
            Ok((connection, outcome))
        };
        let outcome = timeout(SILENCE_LIMIT, visit).await.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
        outcome.with_context(|| format!("cannot use the source at {address}"))
    }
}

/// Asks the server that was reached at `seed` for its view.
async fn find_masters(connection: &mut Connection, seed: &str) -> Result<Layout> {
    let info = ask_text(connection, &["INFO"]).await?;
    if !is_cluster(&info) {
        let masters = vec![(id_of(connection, &info).await?, seed.to_owned())];
        return Ok(Layout { masters, owners: vec![0; SLOTS.into()], nodes: BTreeSet::new() });
    }
    let (mut masters, mut owners, mut nodes) = (Vec::new(), vec![None; SLOTS.into()], BTreeSet::new());
    for row in ask(connection, &["CLUSTER", "SLOTS"]).await?.as_array().unwrap_or_default() {
        let (slots, master) = slot_range(row, seed).context("CLUSTER SLOTS got a malformed reply")?;
        nodes.extend(row.as_array().unwrap_or_default().iter().filter_map(|node| Some(node_in(node, seed)?.1)));
        if !masters.contains(&master) {
            masters.push(master.clone());
        }
        let owner = masters.iter().position(|known| *known == master);
        owners.get_mut(slots).context("CLUSTER SLOTS gave slots that do not exist")?.fill(owner);
    }
    let owners = owners.into_iter().collect::<Option<_>>().context("some slots of its cluster have no master")?;
    Ok(Layout { masters, owners, nodes })
}

/// The slots of one row of `CLUSTER SLOTS`, and their master's id and address.
fn slot_range(row: &Reply, seed: &str) -> Option<(std::ops::RangeInclusive<usize>, (String, String))> {
    let [first, last, master, ..] = row.as_array()? else { return None };
    Some((first.as_int()?..=last.as_int()?, node_in(master, seed)?))
}

/// The id and the address of one node of such a row.
fn node_in(node: &Reply, seed: &str) -> Option<(String, String)> {
    let [host, port, id, ..] = node.as_array()? else { return None };
    let port = port.as_int::<u16>()?;
    let address = match host.as_str().unwrap_or_default() {
        // No host means the host that was asked.
        "" => format!("{}:{port}", seed.rsplit_once(':')?.0),
        host => join(host, port),
    };
    Some((id.as_str()?.to_owned(), address))
}

fn join(host: &str, port: impl std::fmt::Display) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

async fn describe(connection: &mut Connection, address: &str) -> Result<Master> {
    // This comes first, so that the counters include a command that little else sends, and a reset of them shows.
    let clock_offset_ms = time_ms(&ask(connection, &["TIME"]).await?)? - super::unix_ms();
    let info = ask_text(connection, &["INFO", "all"]).await?;
    let mut has = async |command: &str| {
        // Without arguments, a command that exists complains about their number.
        let reply = connection.call(&[command]).await?;
        anyhow::Ok(!matches!(reply, Reply::Error(error) if error.to_string().contains("unknown command")))
    };
    let (expire_time, field_expiries) = (has("PEXPIRETIME").await?, has("HPEXPIRETIME").await?);
    let features = Features { expire_time, field_expiries, is_edkv: is_edkv(&info) };
    let (state, activity) = observe(connection, &info).await?;
    let databases: BTreeMap<_, _> = match activity.led() {
        Some(led) => [(0, led.keys)].into(),
        None => info.lines().filter_map(database).collect(),
    };
    let replication_id = field(&info, "master_replid").unwrap_or_default().to_owned();
    let has_loaded = match field(&info, "rdb_last_load_keys_loaded") {
        _ if databases.is_empty() => Some(false),
        // The count leaves out the commands of an append-only file.
        Some("0") if field(&info, "aof_enabled") == Some("1") => None,
        count => count.map(|count| count != "0"),
    };
    Ok(Master {
        address: address.to_owned(),
        features,
        state,
        replication_id,
        run_id: field(&info, "run_id").unwrap_or_default().to_owned(),
        has_loaded,
        last_key_count: AtomicU64::new(databases.values().sum()),
        activity,
        databases,
        clock_offset_ms,
    })
}

/// The number of a database and how many keys it has, from a line of `INFO`.
fn database(line: &str) -> Option<(u32, u64)> {
    let (db, rest) = line.strip_prefix("db")?.split_once(":keys=")?;
    Some((db.parse().ok()?, rest.split(',').next()?.parse().ok()?))
}

/// The master's state and its counters.
async fn observe(connection: &mut Connection, info: &str) -> Result<(String, Activity)> {
    if !is_edkv(info) {
        return Ok((state_of(connection, info).await?, Activity::of(info, None)));
    }
    // Only the masters' ids matter here, and not their addresses.
    let (id, layout) = (id_of(connection, info).await?, find_masters(connection, ":").await?);
    let led = Led::read(connection, |slot| layout.masters[layout.owners[usize::from(slot)]].0 == id).await?;
    Ok((format!("{} {:?}", led.state(), flushes(info)), Activity::of(info, Some(led))))
}

/// The counts of [`FLUSHES`].
fn flushes(info: &str) -> [Option<&str>; 3] {
    FLUSHES.map(|command| field(info, &format!("cmdstat_{command}")).and_then(|counts| counts.split(',').next()))
}

async fn state_of(connection: &mut Connection, info: &str) -> Result<String> {
    ensure!(field(info, "role") != Some("slave"), "it is a replica, and may be behind; import from its master");
    // `INFO` is answered meanwhile, but lists only the databases that have been loaded.
    ensure!(field(info, "loading") != Some("1"), "it is still loading its data; wait until that has ended");
    // A master that was a replica for a while has another's keys, the same run id, and a new replication id.
    let run = format!("{} {:?} {:?}", run_id(info)?, field(info, "master_replid"), flushes(info));
    if !is_cluster(info) {
        return Ok(run);
    }
    let rows = node_rows(connection).await?;
    let [_, _, _, _, _, _, epoch, _, slots @ ..] = own_row(&rows)? else {
        return Err(anyhow!("CLUSTER NODES got a malformed reply"));
    };
    ensure!(!slots.iter().any(|slot| slot.starts_with('[')), "its slots are being moved; wait until that has ended");
    // A master that is cut off does not hear that it has been replaced, but the other masters do.
    let owners = rows.iter().filter(|row| row.len() > 8).map(|row| (&row[0], &row[8..]));
    Ok(format!("{run} {epoch} {:?}", BTreeMap::from_iter(owners)))
}

/// What tells a server from every other: its node id in a cluster, and otherwise its run id.
async fn id_of(connection: &mut Connection, info: &str) -> Result<String> {
    Ok(if is_cluster(info) { own_row(&node_rows(connection).await?)?[0].clone() } else { run_id(info)?.to_owned() })
}

/// How far a master's replication stream has come.
pub(super) fn offset_in(info: &str) -> Result<u64> {
    field(info, "master_repl_offset").and_then(|it| it.parse().ok()).context("its INFO has no offset")
}

fn run_id(info: &str) -> Result<&str> {
    field(info, "run_id").context("its INFO has no run_id, so it cannot be told from another server")
}

/// The columns of each row of `CLUSTER NODES`.
async fn node_rows(connection: &mut Connection) -> Result<Vec<Vec<String>>> {
    let nodes = ask_text(connection, &["CLUSTER", "NODES"]).await?;
    Ok(nodes.lines().map(|line| line.split(' ').map(str::to_owned).collect()).collect())
}

fn own_row(rows: &[Vec<String>]) -> Result<&[String]> {
    let own = rows.iter().find(|row| row.get(2).is_some_and(|flags| flags.contains("myself")));
    own.map(Vec::as_slice).context("CLUSTER NODES got a malformed reply")
}

fn is_cluster(info: &str) -> bool {
    field(info, "cluster_enabled") == Some("1")
}

async fn ask_text(connection: &mut Connection, command: &[&str]) -> Result<String> {
    Ok(String::from_utf8_lossy(ask(connection, command).await?.as_bytes().unwrap_or_default()).into_owned())
}
