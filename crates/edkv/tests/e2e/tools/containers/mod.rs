//! The files in `deploy/` for containers: their schemas, and their commands run as [plain processes](pods).

mod load;
mod pods;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use edkv_lab::{wait_for, wait_until};
use rustix::process::Signal;

use self::load::Load;
use self::pods::{Deployment, children, in_sandbox, signal};
use crate::support::ROOT;
use crate::support::report_skipped;

#[test]
#[ignore = "cargo xtask compat"]
fn the_manifests_fit_their_schemas() -> Result<()> {
    let checks = [
        "kubernetes-validate --strict kubernetes/*.yaml kubernetes-init.yaml",
        "check-jsonschema --builtin-schema vendor.compose-spec compose.yaml",
    ];
    for check in checks {
        let output = Command::new("sh").args(["-c", check]).current_dir(format!("{ROOT}/deploy")).output()?;
        // A kind that has no schema only causes a warning.
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.success() && !text.contains("WARN"), "{check}: {text}");
    }
    Ok(())
}

#[test]
fn the_zones_differ_only_in_their_names() -> Result<()> {
    let read = |zone: &str| {
        let text = fs::read_to_string(format!("{ROOT}/deploy/kubernetes/zone-{zone}.yaml"))?;
        anyhow::Ok(text.replace(&format!("edkv-{zone}"), "edkv-?").replace(&format!("zone-{zone}"), "zone-?"))
    };
    assert!(read("a")? == read("b")? && read("a")? == read("c")?);
    Ok(())
}

/// A new container has an empty runtime directory, so nothing would tell an init that the volumes are only missing.
#[test]
fn deploying_again_runs_no_init() -> Result<()> {
    for entry in fs::read_dir(format!("{ROOT}/deploy/kubernetes"))? {
        let path = entry?.path();
        assert!(!fs::read_to_string(&path)?.contains("[init,"), "`kubectl apply` runs the init in {}", path.display());
    }
    let compose = fs::read_to_string(format!("{ROOT}/deploy/compose.yaml"))?;
    let (_, init) = compose.split_once("\n  init:\n").context("there is no init")?;
    let mut lines = init.lines().take_while(|line| line.starts_with("    "));
    assert!(lines.any(|line| line == "    profiles: [init]"), "`docker compose up` runs the init");
    Ok(())
}

/// Replaces the pods one at a time, as the disruption budget allows. Each gets a new address.
fn roll(deployment: &mut Deployment, load: &Load) -> Result<()> {
    for node in 0..3 {
        assert_eq!(deployment.delete(&[node], Signal::TERM)?, [Some(0)]);
        load.wait_for_progress()?;
        deployment.addresses[node] += 10;
        deployment.publish_addresses()?;
        deployment.start(node)?;
        deployment.wait_ready()?;
        assert_eq!(deployment.log(node).matches("this is a new incarnation").count(), 1);
    }
    load.wait_for_progress()?;
    assert_eq!(load.losses(), 0);
    Ok(())
}

fn starts_and_rolls(kind: &str) -> Result<()> {
    let mut deployment = Deployment::new(kind)?;
    deployment.start_all()?;
    Load::during(&mut deployment, roll)?;
    assert!(deployment.start_init()?.wait()?.success());
    wait_for("a healthy status", || deployment.exec(0, &["status"])).map(drop)
}

#[test]
#[ignore = "cargo xtask compat"]
fn pods_that_are_replaced_in_turn_lose_nothing() -> Result<()> {
    in_sandbox("pods_that_are_replaced_in_turn_lose_nothing", || starts_and_rolls("kubernetes"))
}

#[test]
#[ignore = "cargo xtask compat"]
fn compose_services_that_are_replaced_in_turn_lose_nothing() -> Result<()> {
    in_sandbox("compose_services_that_are_replaced_in_turn_lose_nothing", || starts_and_rolls("compose"))
}

/// The pods return at each other's addresses, and until all are running, each name leads to the wrong node.
#[test]
#[ignore = "cargo xtask compat"]
fn all_pods_at_once_keep_what_was_synced() -> Result<()> {
    in_sandbox("all_pods_at_once_keep_what_was_synced", || {
        let mut deployment = Deployment::new("kubernetes")?;
        deployment.start_all()?;
        Load::during(&mut deployment, |deployment, load| {
            for with in [Signal::TERM, Signal::KILL] {
                let codes = deployment.delete(&[0, 1, 2], with)?;
                deployment.addresses.rotate_left(1);
                for node in 0..3 {
                    deployment.start(node)?;
                    wait_until("the startup probe", || deployment.probe(node, "/health"))?;
                    assert!(!deployment.probe(node, "/ready")?);
                }
                deployment.publish_addresses()?;
                deployment.wait_ready()?;
                load.wait_for_progress()?;
                assert!(with == Signal::KILL || (codes == [Some(0); 3] && load.losses() == 0), "{codes:?}");
            }
            Ok(())
        })
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn a_container_that_crashes_keeps_its_incarnation() -> Result<()> {
    in_sandbox("a_container_that_crashes_keeps_its_incarnation", || {
        let mut deployment = Deployment::new("kubernetes")?;
        deployment.start_all()?;
        Load::during(&mut deployment, |deployment, load| {
            // With one pod gone, the shards can serve again only if the crashed node still counts.
            deployment.delete(&[2], Signal::KILL)?;
            let pod = deployment.pods.get_mut(&0).context("it is running")?;
            signal(pod.node_processes()?[0], Signal::KILL)?;
            assert!(!pod.wait()?.success());
            deployment.restart_container(0)?;
            load.wait_for_progress()
        })
    })
}

/// The kernel kills a whole PID namespace when its process 1 ends, so the watchdog works only if the node is not that.
#[test]
#[ignore = "cargo xtask compat"]
fn the_watchdog_outlives_a_node_that_crashes() -> Result<()> {
    in_sandbox("the_watchdog_outlives_a_node_that_crashes", || {
        let mut deployment = Deployment::new("kubernetes")?;
        deployment.start_all()?;
        deployment.exec(0, &["config", "set", "timing.lease", "60s", "--password-file=/etc/secrets/admin-password"])?;
        let each_shard = |deployment: &Deployment| {
            let keys = (0..64).map(|shard| edkv_wire::key_for_shard(shard, 64));
            keys.into_iter()
                .try_for_each(|key| deployment.exec(1, &["get", &key, "--durable", "--timeout=40s"]).map(drop))
        };
        (0..64)
            .try_for_each(|shard| deployment.exec(1, &["put", &edkv_wire::key_for_shard(shard, 64), "x"]).map(drop))?;
        each_shard(&deployment)?;
        let pod = deployment.pods.get_mut(&0).context("it is running")?;
        signal(pod.node_processes()?[0], Signal::KILL)?;
        let status = pod.wait()?;
        each_shard(&deployment)?;
        assert_eq!(status.code(), Some(128 + 9));
        Ok(())
    })
}

/// The kernel drops any signal that process 1 has no handler for, and gives process 1 every orphan to reap.
#[test]
#[ignore = "cargo xtask compat"]
fn process_1_obeys_signals_and_reaps_orphans() -> Result<()> {
    in_sandbox("process_1_obeys_signals_and_reaps_orphans", || {
        let mut deployment = Deployment::new("kubernetes")?;
        let mut init = deployment.start_init()?;
        deployment.start(0)?;
        wait_until("the startup probe", || deployment.probe(0, "/health"))?;

        // As after an `exec` in the container.
        let first = deployment.pods[&0].first_process()?;
        let orphan = ["--target", &first.to_string(), "--pid", "sh", "-c", "sleep 1000 &"];
        let before = children(first);
        ensure!(Command::new("nsenter").args(orphan).status()?.success());
        let orphan = children(first).into_iter().find(|child| !before.contains(child)).context("there is no orphan")?;
        signal(orphan, Signal::KILL)?;
        wait_until("the orphan to be reaped", || Ok(!children(first).contains(&orphan)))?;

        // Both are still waiting for the other nodes. A signal is also dropped before a process has set itself up.
        assert_eq!(deployment.delete(&[0], Signal::TERM)?, [Some(0)]);
        signal(init.first_process()?, Signal::TERM)?;
        assert_eq!(init.wait()?.code(), Some(128 + 15));
        Ok(())
    })
}

/// A child of this process's own cgroup, limited to a fifth of a core, so that even a light load is throttled.
struct Quota(PathBuf);

impl Quota {
    fn new() -> Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let path_for = |controller: &str| {
            let mut rows = own.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            rows.find(|(controllers, _)| controllers.split(',').any(|it| it == controller)).map(|(_, path)| path)
        };
        let (parent, file, value) = match path_for("cpu") {
            Some(path) => (format!("/sys/fs/cgroup/cpu{path}"), "cpu.cfs_quota_us", "20000"),
            None => (format!("/sys/fs/cgroup{}", path_for("").unwrap_or_default()), "cpu.max", "20000 100000"),
        };
        let quota = Self(PathBuf::from(parent).join(format!("edkv-test-{:016x}", fastrand::u64(..))));
        fs::create_dir(&quota.0)?;
        // This file exists only if the controller is enabled.
        fs::read(quota.0.join(file))?;
        fs::write(quota.0.join(file), value)?;
        Ok(quota)
    }

    fn has_throttled(&self) -> Result<bool> {
        let statistics = fs::read_to_string(self.0.join("cpu.stat"))?;
        Ok(statistics.lines().any(|line| line.strip_prefix("nr_throttled ").is_some_and(|count| count != "0")))
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        // This fails only if a failed test has left a process there.
        drop(fs::remove_dir(&self.0));
    }
}

#[test]
#[ignore = "cargo xtask compat"]
fn nodes_that_a_cpu_quota_throttles_lose_nothing() -> Result<()> {
    const TEST: &str = "nodes_that_a_cpu_quota_throttles_lose_nothing";
    in_sandbox(TEST, || {
        let quotas = match (0..3).map(|_| Quota::new()).collect::<Result<Vec<_>>>() {
            Ok(quotas) => quotas,
            Err(error) => {
                return report_skipped(
                    &format!("tools::containers::{TEST}"),
                    &format!("this user cannot set a CPU quota here: {error}"),
                );
            }
        };
        let mut deployment = Deployment::new("compose")?;
        deployment.cgroups = quotas.iter().map(|quota| quota.0.clone()).collect();
        deployment.start_all()?;
        for thread in fs::read_dir(format!("/proc/{}/task", deployment.pods[&0].node_processes()?[0]))? {
            let name = fs::read_to_string(thread?.path().join("comm")).unwrap_or_default();
            assert!(!name.starts_with("loop-1"), "the node has not noticed the quota: it has a thread {name}");
        }
        Load::during(&mut deployment, |deployment, load| {
            wait_until("throttling", || quotas[0].has_throttled())?;
            roll(deployment, load)
        })?;
        assert_eq!(deployment.delete(&[0, 1, 2], Signal::TERM)?, [Some(0); 3]);
        Ok(())
    })
}

/// The sandbox has a network of its own, so its address beyond loopback reaches only this test.
#[test]
#[ignore = "cargo xtask compat"]
fn the_command_line_sends_no_password_in_clear_text_beyond_loopback_unless_it_is_told_to() -> Result<()> {
    use std::io::Read;
    use std::process::{Command, Stdio};

    in_sandbox("the_command_line_sends_no_password_in_clear_text_beyond_loopback_unless_it_is_told_to", || {
        ensure!(Command::new("ip").args(["address", "add", "192.0.2.1/32", "dev", "lo"]).status()?.success());
        for (host, flags, is_sent) in
            [("192.0.2.1", &[][..], false), ("192.0.2.1", &["--plaintext"], true), ("127.0.0.1", &[], true)]
        {
            let listener = std::net::TcpListener::bind((host, 0))?;
            let mut get = Command::new(crate::support::EDKV);
            get.args(["get", "trip", "--timeout=2s", &format!("--addr={}", listener.local_addr()?)]).args(flags);
            let get = get.env("EDKV_PASSWORD", "sesame").stderr(Stdio::piped()).spawn()?;
            let mut heard = String::new();
            listener.accept()?.0.read_to_string(&mut heard)?;
            let said = String::from_utf8(get.wait_with_output()?.stderr)?;
            assert_eq!((heard.contains("sesame"), said.contains("--plaintext")), (is_sent, !is_sent), "{said}");
        }
        Ok(())
    })
}

#[test]
#[ignore = "cargo xtask compat"]
fn an_import_guards_the_password_of_its_source_in_the_same_way() -> Result<()> {
    use std::io::Read;
    use std::process::{Command, Stdio};

    in_sandbox("an_import_guards_the_password_of_its_source_in_the_same_way", || {
        ensure!(Command::new("ip").args(["address", "add", "192.0.2.1/32", "dev", "lo"]).status()?.success());
        let cluster = crate::support::start(crate::support::single())?;
        for (flags, is_sent) in [(&[][..], false), (&["--plaintext"], true)] {
            let source = std::net::TcpListener::bind("192.0.2.1:0")?;
            let mut import = cluster.tool(&["import", &format!("--from={}", source.local_addr()?)])?;
            let import = import.args(flags).env("EDKV_FROM_PASSWORD", "sesame").stderr(Stdio::piped()).spawn()?;
            let (mut stream, mut heard) = (source.accept()?.0, String::new());
            // This answers the greeting, and then refuses the password.
            std::io::Write::write_all(&mut stream, b"-NOAUTH\r\n-WRONGPASS\r\n")?;
            _ = stream.read_to_string(&mut heard);
            let said = String::from_utf8(import.wait_with_output()?.stderr)?;
            assert_eq!((heard.contains("sesame"), said.contains("--from-tls-ca")), (is_sent, !is_sent), "{said}");
        }
        Ok(())
    })
}
