//! The files of a release, in `target/dist`, and a test that installs and uses each as a stranger would: outside the
//! repository, and from nothing but those files.

use std::env::consts::ARCH;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use socket2::{Domain, Socket, Type};

use crate::python;
use crate::shell::{Run, cargo, command, program, root, target_dir};

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The client, and the crates that it needs.
const CRATES: [&str; 3] = ["edkv-wire", "edkv-secure", "edkv-client"];
/// What the archive holds beside the binary.
const DOCUMENTS: &str = "CHANGELOG.md LICENSE README.md SECURITY.md deploy docs";

const PYTHON_USER: &str = r#"
import importlib.metadata, sys, edkv
assert importlib.metadata.version("edkv") == sys.argv[2], "the wheel has another version"
assert any(file.name == "LICENSE" for file in importlib.metadata.files("edkv")), "the wheel has no licence"
scope = edkv.Client(sys.argv[1]).scope()
scope.put("python", scope.get("archive").value)
scope.sync()
"#;

const RUST_USER: &str = r#"
#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), edkv_client::Error> {
    let scope = edkv_client::Client::connect(std::env::args().skip(1)).await?.scope();
    scope.put("rust", scope.get("python").await?.value.unwrap()).await?;
    scope.sync().await
}
"#;

pub(crate) fn run() -> Result<()> {
    let pinned_pip = python::prepare()?.join("pip");
    let (dist, scratch) = (target_dir().join("dist"), tempfile::tempdir()?);
    if dist.exists() {
        fs::remove_dir_all(&dist)?;
    }
    fs::create_dir_all(&dist)?;
    let venv = scratch.path().join("venv");
    command("python3 -m venv").arg(&venv).run()?;

    let name = format!("edkv-{VERSION}-{ARCH}-linux");
    make_archive(&dist, &name, &scratch.path().join("staging"))?;
    // With the pinned hatchling. An isolated build would fetch the newest.
    program(pinned_pip)
        .args("wheel --quiet --no-deps --no-build-isolation ./clients/python --wheel-dir".split(' '))
        .arg(&dist)
        .run()?;
    make_crates(&dist)?;
    command("sh -c").arg("sha256sum -- * >SHA256SUMS").current_dir(&dist).run()?;

    // One value goes from the command line through the Python client and the Rust client, and back.
    unpack(&dist.join(format!("{name}.tar.gz")), scratch.path())?;
    let unpacked = scratch.path().join(name);
    let node = Node::start(&unpacked.join("edkv"), scratch.path())?;
    node.ask("put archive installed")?;
    try_wheel(&dist, &venv, &node.address)?;
    try_crates(&dist, &scratch.path().join("user"), &node.address)?;
    ensure!(node.ask("get rust")?.trim() == "installed", "the clients did not pass the value on");
    try_image(&unpacked)?;
    eprint!("Made and installed these, in {}:\n{}", dist.display(), fs::read_to_string(dist.join("SHA256SUMS"))?);
    Ok(())
}

/// The binary is static, so that it runs on any Linux and in an empty image. It has no `dev`, `bench` or `torture`.
fn build_binary() -> Result<PathBuf> {
    let target = format!("{ARCH}-unknown-linux-gnu");
    let mut build = cargo(&format!("build --locked --release -p edkv --no-default-features --target {target}"));
    build.env("CARGO_ENCODED_RUSTFLAGS", "-Ctarget-feature=+crt-static").check()?;
    Ok(target_dir().join(target).join("release/edkv"))
}

fn make_archive(dist: &Path, name: &str, staging: &Path) -> Result<()> {
    let tree = staging.join(name);
    fs::create_dir_all(&tree)?;
    fs::copy(build_binary()?, tree.join("edkv"))?;
    // Only what git tracks, so that no secrets that were made in deploy/ are published.
    let tracked = command(&format!("git ls-files -z {DOCUMENTS}")).read()?;
    command("cp --parents --target-directory").arg(&tree).args(tracked.split_terminator('\0')).run()?;
    let mut tar = command("tar --owner=0 --group=0 --numeric-owner --mode=go+rX --sort=name -czf");
    tar.arg(dist.join(format!("{name}.tar.gz"))).arg("-C").arg(staging).arg(name).run()
}

fn make_crates(dist: &Path) -> Result<()> {
    // `try_crates` builds them.
    cargo("package --locked --allow-dirty --no-verify").args(CRATES.map(|name| format!("--package={name}"))).run()?;
    for file in CRATES.map(|name| format!("{name}-{VERSION}.crate")) {
        fs::copy(target_dir().join("package").join(&file), dist.join(file))?;
    }
    Ok(())
}

fn unpack(archive: &Path, into: &Path) -> Result<()> {
    command("tar -xzf").arg(archive).current_dir(into).run()
}

fn try_wheel(dist: &Path, venv: &Path, address: &str) -> Result<()> {
    let wheel = dist.join(format!("edkv-{VERSION}-py3-none-any.whl"));
    program(venv.join("bin/pip"))
        .args(["install", "--quiet", "--constraint", python::REQUIREMENTS])
        .arg(wheel)
        .run()?;
    program(venv.join("bin/python3")).args(["-I", "-c", PYTHON_USER, address, VERSION]).read().map(drop)
}

fn try_crates(dist: &Path, project: &Path, address: &str) -> Result<()> {
    fs::create_dir_all(project.join("src"))?;
    let mut manifest = format!(
        "[package]\nname = 'user'\nedition = '2024'\n[dependencies]\nedkv-client = '{VERSION}'\n\
         tokio = {{ version = '1', features = ['macros', 'rt'] }}\n[patch.crates-io]\n"
    );
    for name in CRATES {
        unpack(&dist.join(format!("{name}-{VERSION}.crate")), project)?;
        manifest += &format!("{name} = {{ path = '{name}-{VERSION}' }}\n");
    }
    fs::write(project.join("Cargo.toml"), manifest)?;
    fs::write(project.join("src/main.rs"), RUST_USER)?;
    // With the versions that are tested here, so that a stranger's release cannot fail this test.
    fs::copy(root().join("Cargo.lock"), project.join("Cargo.lock"))?;
    cargo("run --quiet").arg(address).current_dir(project).env("CARGO_TARGET_DIR", project.join("target")).run()
}

/// Builds the image, and does not run it.
fn try_image(unpacked: &Path) -> Result<()> {
    let libraries = program("ldd").arg(unpacked.join("edkv")).output()?.stdout;
    ensure!(!String::from_utf8(libraries)?.contains(".so"), "the binary needs libraries that the image lacks");
    if !command("podman info").succeeds() {
        return crate::skipped::record("deploy/Containerfile: this machine has no working podman");
    }
    let tag = format!("localhost/edkv-dist-test:{}", std::process::id());
    command(&format!("podman build --quiet -f deploy/Containerfile -t {tag} .")).current_dir(unpacked).run()?;
    let user = command("podman image inspect --format {{.Config.User}}").arg(&tag).read();
    let layers = format!("podman save {tag} | tar -xO --wildcards '*.tar' --exclude '*/*' | tar -itv --numeric-owner");
    let files = command("sh -c").arg(layers).read();
    command("podman image rm").arg(&tag).read()?;
    ensure!(user?.trim() == "65532:65532", "the image has not the user that the manifests expect");
    let is_volume = |line: &str| line.ends_with(" var/lib/edkv/") && line.contains(" 65532/65532 ");
    ensure!(files?.lines().any(is_volume), "the image's user could not write to a new volume");
    Ok(())
}

/// Binds a free port, and does not listen. Linux then lets a server listen there, and picks the port for nobody else.
fn reserve_port() -> Result<(Socket, u16)> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    let port = socket.local_addr()?.as_socket().context("the socket has no port")?.port();
    Ok((socket, port))
}

/// A cluster of one node, which is killed however the test ends.
struct Node {
    binary: PathBuf,
    address: String,
    process: Child,
}

impl Node {
    fn start(binary: &Path, dir: &Path) -> Result<Self> {
        let ports = [reserve_port()?, reserve_port()?];
        // By name, because resolving names is what a static binary is most likely to get wrong.
        let [address, peer] = ports.each_ref().map(|(_, port)| format!("localhost:{port}"));
        let file = dir.join("cluster.toml");
        let node = format!("{{ id = 'a0', zone = 'a', client = '{address}', peer = '{peer}' }}");
        fs::write(&file, format!("name = 'dist'\nshards = 4\nreplicas = 1\nnode = [{node}]\n"))?;
        let mut serve = program(binary);
        serve.args("serve --node a0 --cluster cluster.toml --data data --runtime-dir run".split(' ')).current_dir(dir);
        let process = serve.env("EDKV_LOG", "error").stdin(Stdio::null()).spawn()?;
        let node = Self { binary: binary.to_owned(), address, process };
        program(binary).args(["init", "--wait=90s", "--cluster"]).arg(file).run()?;
        Ok(node)
    }

    fn ask(&self, words: &str) -> Result<String> {
        program(&self.binary).args(words.split(' ')).args(["--timeout=60s", "--addr", &self.address]).read()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
    }
}
