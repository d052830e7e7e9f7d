//! A real Redis or Valkey, on a Unix socket, to compare replies with.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use edkv_wire::resp::{Reply, encode_request};

pub(crate) struct Reference {
    process: Child,
    socket: UnixStream,
    _directory: tempfile::TempDir,
}

impl Reference {
    pub(crate) fn start(program: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let process = Command::new(program)
            .args(["--port", "0", "--save", "", "--unixsocket", "socket"])
            .current_dir(&directory)
            .stdout(Stdio::null())
            .spawn()
            .unwrap_or_else(|error| panic!("this test needs {program}, which `cargo xtask compat` installs: {error}"));
        let deadline = Instant::now() + Duration::from_secs(60);
        let connect = || UnixStream::connect(directory.path().join("socket"));
        while connect().is_err() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let socket = connect().unwrap();
        Self { process, socket, _directory: directory }
    }

    pub(crate) fn run(&mut self, args: &[&[u8]]) -> Vec<u8> {
        let (mut request, mut reply, mut buffer) = (Vec::new(), Vec::new(), [0; 4096]);
        encode_request(&mut request, args);
        self.socket.write_all(&request).unwrap();
        while Reply::parse(&reply).unwrap().is_none() {
            let len = self.socket.read(&mut buffer).unwrap();
            assert!(len > 0, "the server hung up");
            reply.extend_from_slice(&buffer[..len]);
        }
        reply
    }
}

impl Drop for Reference {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
