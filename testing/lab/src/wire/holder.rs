//! The process that makes one node's network namespace, and keeps it.
//!
//! A process with threads cannot enter a new user namespace, so this is a process of its own, `edkv namespace`. It first listens
//! at the node's addresses for clients and HTTP. Those sockets stay in the machine's network, and it forwards their connections
//! to the same addresses inside. Its standard input is a socket, on which it sends the lab its TUN device or its reason for failing.

use std::ffi::c_short;
use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde::{Deserialize, Serialize};

use super::NoWire;
use crate::{Relay, Route};

const DEVICE: &str = "peer";
/// The packets that may wait in a device while the carrier is short of processor.
const QUEUED_PACKETS: u32 = 10_000;
const MAX_ANSWER_BYTES: usize = 4096;

/// What a holder is to set up.
#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) peer: Ipv4Addr,
    /// All on one IP address.
    pub(super) forwarded: Vec<SocketAddr>,
    pub(super) congestion_control: Option<String>,
    pub(super) mtu: u16,
}

/// The lab's handle of a holder, which ends when this is dropped.
pub(super) struct Holder {
    child: Child,
    /// The holder exits when this closes.
    lifeline: UnixStream,
}

impl Holder {
    /// Also returns the namespace's TUN device.
    pub(super) fn start(program: &Path, order: &Order, group: i32) -> Result<(Self, File)> {
        let (lifeline, theirs) = UnixStream::pair()?;
        let child = Command::new(program)
            .args(["namespace", &serde_json::to_string(order)?])
            .process_group(group)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .spawn()?;
        let holder = Self { child, lifeline };
        let (mut text, mut space) = ([0; MAX_ANSWER_BYTES], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let answer = rustix::io::retry_on_intr(|| {
            recvmsg(&holder.lifeline, &mut [IoSliceMut::new(&mut text)], &mut rights, RecvFlags::CMSG_CLOEXEC)
        })?;
        ensure!(answer.bytes > 0, "the holder of a network namespace has exited");
        let Some(RecvAncillaryMessage::ScmRights(mut sent)) = rights.drain().next() else {
            return Err(NoWire(String::from_utf8_lossy(&text[..answer.bytes]).into_owned()).into());
        };
        Ok((holder, sent.next().context("the holder sent no device")?.into()))
    }

    /// The words that run a command in the namespace. The command keeps the process id.
    pub(super) fn nsenter(&self) -> Vec<String> {
        let target = format!("--target={}", self.child.id());
        ["nsenter", &target, "--user", "--net", "--preserve-credentials", "--"].map(String::from).into()
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        // These fail only for a child that is already gone.
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The body of an `edkv namespace` process. Call it before any thread starts.
pub fn hold_namespace(order: &str) -> Result<()> {
    let order: Order = serde_json::from_str(order)?;
    let listen = |address| TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"));
    let listeners = order.forwarded.iter().map(listen).collect::<Result<Vec<_>>>()?;
    let device = match move_in(&order) {
        Ok(device) => device,
        Err(why) => return answer(&format!("{why:#}"), None),
    };
    let relay = Relay::with_round_trip(Duration::ZERO)?;
    for (listener, &target) in listeners.into_iter().zip(&order.forwarded) {
        relay.adopt(listener, Route { from: Some(Relay::CALLER.to_owned()), to: Relay::TARGET.to_owned(), target })?;
    }
    answer("ready", Some(&device))?;
    Ok(io::copy(&mut io::stdin(), &mut io::sink()).map(drop)?)
}

fn answer(text: &str, device: Option<&File>) -> Result<()> {
    let (devices, mut space) =
        (Vec::from_iter(device.map(File::as_fd)), [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut rights = SendAncillaryBuffer::new(&mut space);
    if device.is_some() {
        rights.push(SendAncillaryMessage::ScmRights(&devices));
    }
    Ok(sendmsg(io::stdin(), &[IoSlice::new(text.as_bytes())], &mut rights, SendFlags::empty()).map(drop)?)
}

/// Moves this process into new namespaces, and sets up their network. Returns the TUN device.
fn move_in(order: &Order) -> Result<File> {
    Command::new("nsenter").arg("--version").output().context("cannot run `nsenter`; install util-linux")?;
    enter_new_namespaces().context("this user may not make user and network namespaces")?;
    let device = open_device().context("cannot make a device through /dev/net/tun")?;
    let Order { peer, forwarded, mtu, .. } = order;
    fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE}/route_localnet"), "1").context("cannot write to /proc/sys")?;
    // Loopback must give up the rest of 127.0.0.0/8, for the peers' addresses to be elsewhere.
    ip("link set lo up")?;
    ip("address del 127.0.0.1/8 dev lo")?;
    ip(&format!("address add {}/32 dev lo", forwarded[0].ip()))?;
    ip(&format!("address add {peer}/16 dev {DEVICE}"))?;
    ip(&format!("link set {DEVICE} mtu {mtu} txqueuelen {QUEUED_PACKETS} up"))?;
    if let Some(name) = &order.congestion_control {
        fs::write("/proc/sys/net/ipv4/tcp_congestion_control", name).with_context(|| {
            let allowed = fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control").unwrap_or_default();
            format!("the congestion control {name:?} is not among those that this machine allows ({})", allowed.trim())
        })?;
    }
    Ok(device)
}

/// This user is root inside, as `ip` needs.
#[expect(unsafe_code, reason = "some flags of `unshare` would make descriptors invalid")]
fn enter_new_namespaces() -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    // SAFETY: the table of descriptors is not unshared.
    unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNET) }?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group} 1"))
}

/// Makes a device whose reads and writes are whole IP packets, and never block.
#[expect(unsafe_code, reason = "the crates that wrap this one call bring a dozen others")]
fn open_device() -> io::Result<File> {
    /// Linux's `struct ifreq`: a name, the flags, and the rest of a union.
    #[repr(C, align(8))]
    struct Request([u8; 16], c_short, [u8; 22]);
    const TUNSETIFF: Opcode = opcode::write::<std::ffi::c_int>(b'T', 202);
    const IFF_TUN_NO_PI: c_short = 0x1001;

    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = Request([0; 16], IFF_TUN_NO_PI, [0; 22]);
    request.0[..DEVICE.len()].copy_from_slice(DEVICE.as_bytes());
    // SAFETY: the call reads and writes one `ifreq`.
    unsafe { ioctl(&device, Updater::<TUNSETIFF, _>::new(&mut request)) }?;
    rustix::io::ioctl_fionbio(&device, true)?;
    Ok(device)
}

fn ip(words: &str) -> Result<()> {
    // An ordinary user's path may lack the folders for administrators.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let run = Command::new("ip").env("PATH", path).args(words.split(' ')).output();
    let output = run.context("cannot run `ip`; install iproute2")?;
    ensure!(output.status.success(), "`ip {words}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
