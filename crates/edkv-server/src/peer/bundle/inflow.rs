//! The listener's end of a link, which reads as one stream however many connections carry it.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use ed_raft::NodeId;
use edkv_core::bundle::{MAX_STRANDS, Position, Reassembly};
use edkv_secure::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use crate::net::buffer::ReadBuffer;
use crate::net::descriptors::StrandPermit;
use crate::peer::lines::send;

const READ_BYTES: usize = 256 << 10;

/// The dialler, and its number for the bundle.
type Name = (NodeId, u64);

thread_local! {
    /// The bundles that this thread reads. All strands of one come from the same worker, and so to the same thread.
    static BUNDLES: RefCell<HashMap<Name, mpsc::Sender<(Stream, StrandPermit)>>> = RefCell::default();
}

/// Reads a link's bytes in order. What is written goes back on the link's first connection.
pub(in crate::peer) struct Inflow {
    first: Stream,
    bundle: Option<Bundle>,
}

struct Bundle {
    name: Name,
    joining: mpsc::Receiver<(Stream, StrandPermit)>,
    /// Those that have not ended. The last frames may be on any of them, so the stream ends only when all have.
    strands: Vec<Strand>,
    reassembly: Reassembly,
}

struct Strand {
    /// `None` stands for the first connection.
    further: Option<(Stream, StrandPermit)>,
    input: ReadBuffer,
    position: Position,
}

impl Inflow {
    /// Moves the connection to this thread.
    pub(in crate::peer) fn new(mut first: Stream) -> io::Result<Self> {
        first.move_here()?;
        Ok(Self { first, bundle: None })
    }

    /// Takes all further bytes of the connection for segments, beginning with the unread `input`.
    pub(in crate::peer) fn begin(&mut self, name: Name, input: ReadBuffer) -> io::Result<()> {
        if self.bundle.is_some() {
            return Err(io::Error::other("a bundle began twice"));
        }
        let (sender, joining) = mpsc::channel(MAX_STRANDS);
        BUNDLES.with_borrow_mut(|bundles| bundles.insert(name, sender));
        let strands = vec![Strand { further: None, input, position: Position::default() }];
        self.bundle = Some(Bundle { name, joining, strands, reassembly: Reassembly::default() });
        Ok(())
    }

    /// Hands this connection to the bundle of that `name`. The dialler sends nothing more until it is answered.
    pub(in crate::peer) async fn join(mut self, name: Name) -> io::Result<()> {
        let bundle = BUNDLES.with_borrow(|bundles| bundles.get(&name).cloned());
        let place = bundle.and_then(|it| it.try_reserve_owned().ok()).ok_or(io::ErrorKind::NotFound)?;
        let permit = StrandPermit::take().ok_or(io::ErrorKind::QuotaExceeded)?;
        send(&mut self.first, [0]).await?;
        place.send((self.first, permit));
        Ok(())
    }
}

impl Bundle {
    /// Fills the start of `output`, and returns with how many bytes. None mean the end of the stream.
    fn poll_read(&mut self, cx: &mut Context, first: &mut Stream, mut output: &mut [u8]) -> Poll<io::Result<usize>> {
        while let Poll::Ready(Some(further)) = self.joining.poll_recv(cx) {
            let (input, position) = (ReadBuffer::new(READ_BYTES), Position::default());
            self.strands.push(Strand { further: Some(further), input, position });
        }
        let (room, mut place) = (output.len(), 0);
        self.reassembly.give_early(&mut output);
        while let Some(strand) = self.strands.get_mut(place).filter(|_| !output.is_empty()) {
            let (mut unread, before) = (strand.input.unread(), strand.input.unread().len());
            self.reassembly.read(&mut strand.position, &mut unread, &mut output).map_err(io::Error::other)?;
            strand.input.consume(before - unread.len());
            if output.is_empty() || self.reassembly.is_too_early(&strand.position) {
                place += 1;
                continue;
            }
            match strand.input.poll_fill(cx, strand.further.as_mut().map_or(&mut *first, |(stream, _)| stream)) {
                Poll::Ready(Ok(1..)) => {}
                // Bytes that TLS refuses have been acknowledged, so nobody would send them again.
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                    return Poll::Ready(Err(error));
                }
                Poll::Ready(Ok(0) | Err(_)) => drop(self.strands.remove(place)),
                Poll::Pending => place += 1,
            }
        }
        let is_waiting = self.strands.iter().any(|strand| !self.reassembly.is_too_early(&strand.position));
        if output.len() == room && is_waiting { Poll::Pending } else { Poll::Ready(Ok(room - output.len())) }
    }
}

impl Drop for Bundle {
    fn drop(&mut self) {
        _ = BUNDLES.try_with(|bundles| bundles.borrow_mut().remove(&self.name));
    }
}

impl AsyncRead for Inflow {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self { first, bundle: None } => Pin::new(first).poll_read(cx, buffer),
            Self { first, bundle: Some(bundle) } => {
                bundle.poll_read(cx, first, buffer.initialize_unfilled()).map_ok(|read| buffer.advance(read))
            }
        }
    }
}

impl AsyncWrite for Inflow {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.first).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.first).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.first).poll_shutdown(cx)
    }
}
