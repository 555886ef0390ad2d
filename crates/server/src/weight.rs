//! Telling the door how much a connection has made us hold, so that strangers cannot take a coordinator's memory.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::Request;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::door::Visitor;
use crate::liveness::ClientLiveness;
use crate::uptake::while_taken;

/// Fifteen bytes can open an HTTP/2 stream, which takes about this many until its reply has been read.
const STREAM_BYTES: usize = 2 << 10;

/// One byte can stand for a header, which then takes about this many.
const HEADER_BYTES: usize = 128;
/// Those of a browser are part of what any stream takes.
const USUAL_HEADERS: usize = 24;

pub fn weigh_headers<B>(request: Request<B>, visitor: &Visitor) -> Request<B> {
    visitor.weigh(request.headers().len().saturating_sub(USUAL_HEADERS) * HEADER_BYTES);
    request
}

/// Follows a stranger's HTTP/2 frames, for what is kept of them that no request shows.
#[derive(Default)]
pub struct Frames {
    /// As much as has come of the preface, or of a frame's head.
    head: Vec<u8>,
    has_preface: bool,
    /// Of the present frame, the bytes that are yet to come.
    body: usize,
    last_stream: u32,
    trailer_bytes: usize,
    is_in_trailers: bool,
}

impl Frames {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    const HEAD_BYTES: usize = 9;
    /// A frame of data takes about this many while it waits, however short it is.
    const DATA_BYTES: usize = 256;
    /// No route reads trailers, so they stay for as long as their stream. That is too much even for a heavy stranger.
    const MOST_TRAILER_BYTES: usize = 64;

    pub fn weigh(&mut self, mut bytes: &[u8], visitor: &Visitor) {
        while !bytes.is_empty() && !visitor.is_guest() {
            let passed = self.body.min(bytes.len());
            let wanted = if self.has_preface { Self::HEAD_BYTES } else { Self::PREFACE.len() };
            let taken = (wanted - self.head.len()).min(bytes.len() - passed);
            self.head.extend(&bytes[passed..][..taken]);
            (self.body, bytes) = (self.body - passed, &bytes[passed + taken..]);
            if self.head.len() < wanted {
                return;
            }
            match self.head[..] {
                [a, b, c, kind, flags, d, e, f, g] => {
                    self.body = u32::from_be_bytes([0, a, b, c]) as usize;
                    self.weigh_frame(kind, flags, u32::from_be_bytes([d & 0x7f, e, f, g]), visitor);
                }
                _ if self.head == Self::PREFACE => self.has_preface = true,
                // It is HTTP/1.
                _ => self.body = usize::MAX,
            }
            self.head.clear();
        }
    }

    fn weigh_frame(&mut self, kind: u8, flags: u8, stream: u32, visitor: &Visitor) {
        const DATA: u8 = 0;
        const HEADERS: u8 = 1;
        const PUSH_PROMISE: u8 = 5;
        const CONTINUATION: u8 = 9;
        const END_HEADERS: u8 = 4;
        match kind {
            DATA => return visitor.weigh(Self::DATA_BYTES),
            HEADERS => {
                self.is_in_trailers = stream <= self.last_stream;
                self.last_stream = self.last_stream.max(stream);
            }
            // No client may send one, but its headers are kept before it is refused.
            PUSH_PROMISE => return visitor.evicted.cancel(),
            CONTINUATION => {}
            _ => return,
        }
        self.trailer_bytes += if self.is_in_trailers { self.body } else { 0 };
        if self.trailer_bytes > Self::MOST_TRAILER_BYTES {
            visitor.evicted.cancel();
        } else if flags & END_HEADERS == 0 {
            visitor.weigh(self.body * HEADER_BYTES);
        }
    }
}

/// Runs each HTTP/2 stream of a connection as a task.
#[derive(Clone)]
pub struct Streams {
    visitor: Arc<Visitor>,
    /// How many are running. `None` until there has been one.
    running: watch::Sender<Option<usize>>,
}

impl Streams {
    pub fn of(visitor: &Arc<Visitor>) -> Self {
        Self { visitor: visitor.clone(), running: watch::Sender::new(None) }
    }

    /// Returns once all have ended so long ago. Their last bytes may still wait for a client that gives them no room.
    pub async fn ended_for(&self, time: Duration) {
        let mut running = self.running.subscribe();
        loop {
            _ = running.wait_for(|count| *count == Some(0)).await;
            if timeout(time, running.changed()).await.is_err() {
                return;
            }
        }
    }
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Streams {
    fn execute(&self, stream: F) {
        self.visitor.weigh(STREAM_BYTES);
        if self.visitor.evicted.is_cancelled() {
            return;
        }
        self.running.send_modify(|count| *count.get_or_insert(0) += 1);
        // Each future around it would otherwise have room for a copy.
        let (stream, running, visitor) = (Box::pin(stream), self.running.clone(), self.visitor.clone());
        tokio::spawn(async move {
            // A stream that panics has ended too.
            _ = AssertUnwindSafe(while_taken(stream, visitor.asked_to_leave())).catch_unwind().await;
            running.send_modify(|count| *count = count.map(|count| count - 1));
        });
    }
}

/// For a reader that must be given the bare socket, as pgwire's TLS must. The kernel says how much has come.
pub async fn weighing<T>(
    reading: impl Future<Output = T>,
    liveness: &ClientLiveness,
    visitor: &Visitor,
) -> T {
    let (mut reading, mut counted) = (pin!(reading), 0);
    poll_fn(|context| {
        let (outcome, received) = (reading.as_mut().poll(context), liveness.bytes_received());
        visitor.weigh(received.saturating_sub(std::mem::replace(&mut counted, received)) as usize);
        outcome
    })
    .await
}

/// A socket whose every byte read counts.
pub struct Weighed(pub TcpStream, pub Arc<Visitor>);

impl AsyncRead for Weighed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.1.evicted.is_cancelled() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let before = into.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, into))?;
        self.1.weigh(into.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Weighed {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
