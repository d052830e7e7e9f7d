//! A minimal client: one blocking connection, with no routing or retries that could hide a node's reply.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_secure::Credentials;
use edkv_wire::resp::{Reply, encode_request};

const READ_BYTES: usize = 256 << 10;

trait Duplex: Read + Write + Send {
    fn socket(&self) -> &TcpStream;
    fn close_tls(&mut self) {}
}

impl Duplex for TcpStream {
    fn socket(&self) -> &TcpStream {
        self
    }
}

impl Duplex for rustls::StreamOwned<rustls::ClientConnection, TcpStream> {
    fn socket(&self) -> &TcpStream {
        &self.sock
    }

    fn close_tls(&mut self) {
        self.conn.send_close_notify();
    }
}

/// A RESP connection to one node.
pub struct Connection {
    stream: Box<dyn Duplex>,
    unparsed: Vec<u8>,
}

impl Connection {
    /// Connects to `address`. `timeout` applies to the connect, and to each read and write.
    pub fn open(address: SocketAddr, timeout: Duration) -> Result<Self> {
        Self::open_as(address, timeout, &Credentials::default())
    }

    /// Connects as [`Connection::open`] does, and authenticates.
    pub fn open_as(address: SocketAddr, timeout: Duration, credentials: &Credentials) -> Result<Self> {
        let tcp = dial(address, timeout)?;
        let stream: Box<dyn Duplex> = match &credentials.tls {
            Some(tls) => Box::new(rustls::StreamOwned::new(tls.begin(&address.ip().to_string())?, tcp)),
            None => Box::new(tcp),
        };
        let mut connection = Self { stream, unparsed: Vec::new() };
        if let Some(password) = &credentials.password
            && let Reply::Error(error) = connection.call(&password.login())?
        {
            return Err(error.into());
        }
        Ok(connection)
    }

    /// Has the connection end with a reset, which frees its port at once. Otherwise a test that opens thousands would
    /// use up the machine's ports for a minute.
    pub fn reset_on_drop(self) -> Result<Self> {
        rustix::net::sockopt::set_socket_linger(self.stream.socket(), Some(Duration::ZERO))?;
        Ok(self)
    }

    /// Closes the connection at once. Dropping it may not: a process that another thread is starting shares its socket.
    pub fn hang_up(self) -> Result<()> {
        Ok(self.stream.socket().shutdown(std::net::Shutdown::Both)?)
    }

    /// Sends TLS's closing record, and leaves the socket open.
    pub fn close_tls(&mut self) -> Result<()> {
        self.stream.close_tls();
        Ok(self.stream.flush()?)
    }

    /// Sends a command and waits for its reply.
    pub fn call(&mut self, command: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.send(command)?;
        self.receive()
    }

    /// Sends a command without waiting.
    pub fn send(&mut self, command: &[impl AsRef<[u8]>]) -> Result<()> {
        let mut request = Vec::new();
        encode_request(&mut request, command);
        self.send_raw(&request)
    }

    /// Sends arbitrary bytes.
    pub fn send_raw(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes)?;
        Ok(self.stream.flush()?)
    }

    /// Waits for the next reply.
    pub fn receive(&mut self) -> Result<Reply> {
        loop {
            if let Some((reply, length)) = Reply::parse(&self.unparsed)? {
                self.unparsed.drain(..length);
                return Ok(reply);
            }
            let mut buffer = [0; READ_BYTES];
            let length = self.stream.read(&mut buffer).context("no reply")?;
            ensure!(length > 0, "the node closed the connection");
            self.unparsed.extend_from_slice(&buffer[..length]);
        }
    }
}

/// Fetches `path`, and returns the status code and the body.
pub(crate) fn http_get(address: SocketAddr, path: &str, timeout: Duration) -> Result<(u16, String)> {
    let mut stream = dial(address, timeout)?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").context("the HTTP response was cut short")?;
    let status = head.split(' ').nth(1).context("the HTTP response has no status")?.parse()?;
    Ok((status, body.to_owned()))
}

fn dial(address: SocketAddr, timeout: Duration) -> Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, timeout).with_context(|| format!("cannot reach {address}"))?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    Ok(stream)
}
