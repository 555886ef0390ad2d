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
use crate::earshot::Earshot;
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
pub async fn weighing<T>(reading: impl Future<Output = T>, earshot: &Earshot, visitor: &Visitor) -> T {
    let (mut reading, mut counted) = (pin!(reading), 0);
    poll_fn(|context| {
        let (outcome, received) = (reading.as_mut().poll(context), earshot.bytes_received());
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
