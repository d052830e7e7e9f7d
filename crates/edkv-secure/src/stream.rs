//! A connection that may be encrypted.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::Cutoff;

/// What rustls holds, at most, of a write that the socket has no room for: 64 KiB, in records.
const UNSENT_BYTES: usize = 72 << 10;
/// What rustls holds, at most, of input that has not been read: a record, and the plain text of another.
const UNREAD_BYTES: usize = 36 << 10;

/// A TCP connection, with or without TLS. Without TLS, the overhead is one branch on each read and write.
///
/// TLS may buffer the end of a write, so every write must be followed by a flush.
pub enum Stream {
    /// Not encrypted.
    Plain(TcpStream),
    /// Encrypted, with the handshake done. There is a cutoff if the other end has shown a certificate.
    Tls(Box<TlsStream<TcpStream>>, Option<Arc<Cutoff>>),
}

impl Stream {
    #[inline]
    fn check_cutoff(&self) -> io::Result<()> {
        if let Self::Tls(_, Some(cutoff)) = self { cutoff.check() } else { Ok(()) }
    }

    /// The socket, for setting options.
    pub fn socket(&self) -> &TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls, _) => tls.get_ref().0,
        }
    }

    /// Whether no network can read the stream: it has TLS, or its other end is at a loopback address.
    pub fn is_private(&self) -> io::Result<bool> {
        Ok(matches!(self, Self::Tls(..)) || self.socket().peer_addr()?.ip().to_canonical().is_loopback())
    }

    /// An upper bound on the bytes that wait in TLS's buffers, for the socket or for the reader.
    pub fn memory(&self) -> usize {
        let Self::Tls(tls, _) = self else { return 0 };
        let state = tls.get_ref().1;
        usize::from(state.wants_write()) * UNSENT_BYTES + usize::from(!state.wants_read()) * UNREAD_BYTES
    }

    /// Moves the socket from the tokio runtime that opened it to the current thread's runtime.
    pub fn move_here(&mut self) -> io::Result<()> {
        // tokio binds a descriptor to one runtime permanently, so duplicate the descriptor.
        let here = TcpStream::from_std(self.socket().as_fd().try_clone_to_owned()?.into())?;
        match self {
            Self::Plain(tcp) => *tcp = here,
            Self::Tls(tls, _) => *tls.get_mut().0 = here,
        }
        Ok(())
    }
}

impl From<TcpStream> for Stream {
    fn from(tcp: TcpStream) -> Self {
        Self::Plain(tcp)
    }
}

macro_rules! either {
    ($stream:ident.$method:ident($($arg:expr),*)) => {
        match $stream.get_mut() {
            Stream::Plain(tcp) => Pin::new(tcp).$method($($arg),*),
            Stream::Tls(tls, _) => Pin::new(tls).$method($($arg),*),
        }
    };
}

impl AsyncRead for Stream {
    #[inline]
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let Self::Tls(_, Some(cutoff)) = &*self {
            cutoff.check_and_watch(cx)?;
        }
        either!(self.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Stream {
    #[inline]
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.check_cutoff()?;
        either!(self.poll_write(cx, bytes))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, cx: &mut Context, parts: &[io::IoSlice]) -> Poll<io::Result<usize>> {
        self.check_cutoff()?;
        either!(self.poll_write_vectored(cx, parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    #[inline]
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        either!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        either!(self.poll_shutdown(cx))
    }
}
