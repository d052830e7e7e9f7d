//! Plain processes that go through what a pod does. No image and no container runtime is involved.
//!
//! The test runs in namespaces of its own, where it has a private loopback and can edit `/etc/hosts`. Each *pod* is a
//! command from `deploy/`, run as process 1 of a PID namespace, with its absolute paths moved under a fresh tmpfs
//! directory.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use edkv_client::{Authorities, Client, Connector, Credentials, Options, Password};
use edkv_lab::{PATIENCE, wait_for, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::support::{EDKV, Process, ROOT, report_skipped};

/// Set in the copy of the test that runs inside the namespaces. Names a directory that the outer test removes.
const INSIDE: &str = "EDKV_TEST_SANDBOX";
/// Everything in the sandbox ends with its first process.
const SANDBOX: &str = "--user --map-root-user --mount --net --pid --fork --kill-child --mount-proc sh -ec";
const SET_UP: &str = r#"
    ip link set lo up
    cd "$EDKV_TEST_SANDBOX"
    : >hosts; echo 'hosts: files' >nsswitch.conf
    mount --bind hosts /etc/hosts; mount --bind nsswitch.conf /etc/nsswitch.conf
    "$0" "$@"; exit $?
"#;

/// Runs the test named `test` again in a sandbox, where this function calls `body`.
pub(super) fn in_sandbox(test: &str, body: impl FnOnce() -> Result<()>) -> Result<()> {
    if env::var_os(INSIDE).is_some() {
        return body();
    }
    let dir = tempfile::tempdir_in("/dev/shm")?;
    let sandbox = || {
        let mut command = Command::new("unshare");
        command.args(SANDBOX.split(' ')).arg(SET_UP).env(INSIDE, dir.path()).stdin(Stdio::null());
        command
    };
    let probe = sandbox().args("unshare --pid --fork --mount-proc true".split(' ')).output()?;
    if !probe.status.success() {
        let why = String::from_utf8_lossy(&probe.stderr);
        return report_skipped(
            &format!("tools::containers::{test}"),
            &format!("this machine does not allow the namespaces: {why}"),
        );
    }
    let name = format!("tools::containers::{test}");
    let inner = sandbox().arg(env::current_exe()?).args(["--ignored", "--exact", &name]).output()?;
    let [stdout, stderr] = [&inner.stdout, &inner.stderr].map(|text| String::from_utf8_lossy(text));
    ensure!(inner.status.success() && stdout.contains(" 1 passed"), "{stdout}{stderr}");
    Ok(io::stderr().write_all(&inner.stderr)?)
}

/// What `testing/compat/containers.py` prints.
#[derive(Deserialize)]
struct Manifests {
    cluster_file: String,
    suffix: String,
    nodes: Vec<Container>,
    init: Container,
}

#[derive(Deserialize)]
struct Container {
    name: String,
    args: Vec<String>,
    env: BTreeMap<String, String>,
    files: BTreeMap<String, String>,
    /// Where the data's volume is mounted, and then the member file's.
    volumes: Vec<String>,
}

pub(super) struct Pod {
    /// `unshare`, whose child is process 1.
    process: Process,
    /// The pod's files, and so its runtime directory.
    root: TempDir,
}

impl Pod {
    /// The id of the pod's process 1, as seen from outside the pod.
    pub(super) fn first_process(&self) -> Result<u32> {
        wait_for("process 1", || children(self.process.0.id()).pop().context("it has not started"))
    }

    /// The ids of the node, its watchdog and its memory holder.
    pub(super) fn node_processes(&self) -> Result<[u32; 3]> {
        let first = self.first_process()?;
        wait_for("the node's children", || {
            let mut candidates = children(first).into_iter().chain([first]).map(|node| (node, children(node)));
            let found = candidates.find_map(|(node, children)| Some((node, <[u32; 2]>::try_from(children).ok()?)));
            let (node, [holder, watchdog]) = found.context("no process has two children")?;
            Ok([node, watchdog, holder])
        })
    }

    pub(super) fn wait(&mut self) -> Result<ExitStatus> {
        self.process.wait_for_exit()
    }
}

pub(super) fn children(parent: u32) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
}

pub(super) fn signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid.cast_signed()).context("it is no process id")?, signal)?)
}

pub(super) struct Deployment {
    pub(super) pods: BTreeMap<usize, Pod>,
    manifests: Manifests,
    /// The secrets, the cluster file, the volumes and the logs.
    dir: TempDir,
    /// For each node, the last number of its address on loopback.
    pub(super) addresses: [u8; 3],
    /// The cgroups that the nodes start in, if any.
    pub(super) cgroups: Vec<PathBuf>,
}

impl Deployment {
    /// Prepares `deploy/compose.yaml` or `deploy/kubernetes`, and starts nothing.
    pub(super) fn new(kind: &str) -> Result<Self> {
        let read = Command::new("python3").arg(format!("{ROOT}/testing/compat/containers.py")).arg(kind).output()?;
        ensure!(read.status.success(), "{}", String::from_utf8_lossy(&read.stderr));
        let (manifests, dir): (Manifests, _) = (serde_json::from_slice(&read.stdout)?, tempfile::tempdir()?);
        let mut secrets = Command::new(format!("{ROOT}/deploy/make-secrets"));
        secrets.arg(dir.path()).args(["edkv", &manifests.suffix]).args(manifests.nodes.iter().map(|node| &node.name));
        ensure!(secrets.output()?.status.success(), "make-secrets failed");
        // As in the other tests, the lease is long, so that a busy machine causes no unplanned failover.
        fs::write(dir.path().join("cluster.toml"), manifests.cluster_file.clone() + "[timing]\nlease = \"1500ms\"\n")?;
        let deployment = Self { pods: BTreeMap::new(), manifests, dir, addresses: [2, 3, 4], cgroups: Vec::new() };
        deployment.publish_addresses()?;
        Ok(deployment)
    }

    /// Starts every node, and makes the cluster.
    pub(super) fn start_all(&mut self) -> Result<()> {
        let mut init = self.start_init()?;
        (0..3).try_for_each(|node| self.start(node))?;
        ensure!(init.wait()?.success(), "the init job failed");
        self.wait_ready()
    }

    pub(super) fn start_init(&self) -> Result<Pod> {
        self.spawn(&self.manifests.init, "", None, new_root()?)
    }

    /// Starts a new pod for `node`, with an empty runtime directory.
    pub(super) fn start(&mut self, node: usize) -> Result<()> {
        self.start_in(node, new_root()?)
    }

    /// Starts the container of a pod again, with the pod's runtime directory.
    pub(super) fn restart_container(&mut self, node: usize) -> Result<()> {
        let Pod { root, .. } = self.pods.remove(&node).context("there is no pod")?;
        self.start_in(node, root)
    }

    fn start_in(&mut self, node: usize, root: TempDir) -> Result<()> {
        let pod = self.spawn(&self.manifests.nodes[node], &self.ip(node), self.cgroups.get(node), root)?;
        self.pods.insert(node, pod);
        Ok(())
    }

    /// Signals the first process of each of `nodes`, and returns their exit codes.
    pub(super) fn delete(&mut self, nodes: &[usize], with: Signal) -> Result<Vec<Option<i32>>> {
        nodes.iter().try_for_each(|node| signal(self.pods[node].first_process()?, with))?;
        nodes.iter().map(|node| Ok(self.pods.remove(node).context("there is no pod")?.wait()?.code())).collect()
    }

    /// Makes each node's name resolve to the node's current address.
    pub(super) fn publish_addresses(&self) -> Result<()> {
        Ok(fs::write(
            "/etc/hosts",
            (0..3).map(|node| format!("{} {}\n", self.ip(node), self.host(node))).collect::<String>(),
        )?)
    }

    /// Whether a probe of `path` would succeed.
    pub(super) fn probe(&self, node: usize, path: &str) -> Result<bool> {
        let mut stream = TcpStream::connect((self.ip(node), 7200))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        let mut response = String::new();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut response)?;
        Ok(response.split(' ').nth(1) == Some("200"))
    }

    /// Waits until the disruption budget would allow an eviction.
    pub(super) fn wait_ready(&self) -> Result<()> {
        (0..3).try_for_each(|node| wait_until("the pods to be ready", || self.probe(node, "/ready")))
    }

    /// `edkv` as `exec` would run it in a node's container.
    pub(super) fn exec(&self, node: usize, args: &[&str]) -> Result<String> {
        let root = self.pods[&node].root.path();
        let env = self.manifests.nodes[node].env.iter().map(|(name, value)| (name, under(root, value)));
        let args = args.iter().map(|arg| under(root, arg));
        let output = Command::new(EDKV).args(args).envs(env).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// A client that knows the nodes only by name.
    pub(super) fn connect(&self) -> Result<impl Future<Output = Result<Client, edkv_client::Error>> + use<>> {
        let password = Password::load_all(&self.dir.path().join("password"))?.pop();
        let tls = Some(Connector::new(&Authorities::load(&self.dir.path().join("ca.pem"))?, None));
        let options = Options { credentials: Credentials { password, tls }, timeout: PATIENCE, ..Options::default() };
        Ok(Client::connect_with([0, 1, 2].map(|node| self.host(node) + ":7000"), options))
    }

    pub(super) fn log(&self, node: usize) -> String {
        fs::read_to_string(self.dir.path().join(self.manifests.nodes[node].name.clone() + ".log")).unwrap_or_default()
    }

    fn host(&self, node: usize) -> String {
        self.manifests.nodes[node].name.clone() + &self.manifests.suffix
    }

    fn ip(&self, node: usize) -> String {
        format!("127.0.0.{}", self.addresses[node])
    }

    fn spawn(&self, container: &Container, ip: &str, cgroup: Option<&PathBuf>, root: TempDir) -> Result<Pod> {
        let names = [container.name.clone(), format!("{}-machine", container.name)];
        let volume = container.volumes.iter().zip(&names);
        for (path, source) in container.files.iter().chain(volume.clone()) {
            let path = PathBuf::from(under(root.path(), path));
            fs::create_dir_all(path.parent().context("it is absolute")?)?;
            if !path.is_symlink() {
                std::os::unix::fs::symlink(self.dir.path().join(source), path)?;
            }
        }
        volume
            .into_iter()
            .try_for_each(|(_, name)| fs::create_dir_all(self.dir.path().join(name).join("lost+found")))?;
        let mut command = Command::new("sh");
        let procs = cgroup.map_or("/dev/null".into(), |cgroup| cgroup.join("cgroup.procs"));
        command.args(["-ec", r#"echo $$ >"$0"; exec unshare --pid --fork --kill-child --mount-proc "$@""#]).arg(procs);
        // The pods share one loopback, so each may listen only on its own address.
        command.arg(EDKV).args(container.args.iter().map(|arg| under(root.path(), arg).replace("0.0.0.0", ip)));
        command.envs(container.env.iter().map(|(name, value)| (name, under(root.path(), value))));
        let log =
            File::options().create(true).append(true).open(self.dir.path().join(container.name.clone() + ".log"))?;
        Ok(Pod { process: Process(command.stdout(log.try_clone()?).stderr(log).spawn()?), root })
    }
}

/// The harness shows this output if the test fails.
impl Drop for Deployment {
    fn drop(&mut self) {
        for node in 0..3 {
            let log = self.log(node);
            let tail = log.lines().rev().filter(|line| !line.contains("shard=")).take(15).collect::<Vec<_>>();
            println!("--- the log of node {node} ends:");
            tail.iter().rev().for_each(|line| println!("{line}"));
        }
    }
}

fn new_root() -> Result<TempDir> {
    Ok(tempfile::tempdir_in(env::var_os(INSIDE).context("pods need the sandbox")?)?)
}

/// Moves the absolute path in `text`, which is a path or `--flag=path`, under `root`.
fn under(root: &Path, text: &str) -> String {
    match text.split_once('/') {
        Some((flag, path)) if flag.is_empty() || flag.ends_with('=') => format!("{flag}{}/{path}", root.display()),
        _ => text.to_owned(),
    }
}
