//! Whether a client is taking its reply.
//!
//! The kernel ends a connection whose client stops reading. But a client of HTTP/2 goes on reading its socket, and only gives
//! one stream no more room. So a reply is handed over in small pieces, and a stream that has taken none for a while is reset.
//! The others of its connection go on. Small pieces also leave little in buffers that are counted for nobody.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Instant, sleep_until};

use crate::listen::DEAF;

const PIECE_BYTES: usize = 32 << 10;
/// A gRPC library gives a stream more room only once megabytes of it have been read, so a slow reader looks like none.
const PATIENCE: Duration = Duration::from_secs(1800);

tokio::task_local! {
    /// When this stream was given a piece, unless it has asked for the next.
    static OFFERED: Cell<Option<Instant>>;
}

/// Runs a stream until it ends, or has left a piece of its reply untaken for too long. That is far sooner once it is `asked_to_leave`.
pub async fn while_taken(stream: impl Future, asked_to_leave: impl Future) {
    let deaf_for = async |patience: Duration| {
        while let since = OFFERED.with(Cell::get).unwrap_or_else(Instant::now)
            && since.elapsed() < patience
        {
            sleep_until(since + patience).await;
        }
    };
    let either = async {
        tokio::select! {
            biased;
            _ = stream => {}
            () = deaf_for(PATIENCE) => {}
            () = asked_to_leave.then(|_| deaf_for(DEAF)) => {}
        }
    };
    OFFERED.scope(Cell::new(None), either).await
}

pub struct InPieces {
    body: axum::body::Body,
    rest: Bytes,
    /// If not, it is the likes of the console's page, which all its readers share.
    is_streamed: bool,
}

impl InPieces {
    pub fn of(body: axum::body::Body) -> Self {
        Self { is_streamed: body.size_hint().exact().is_none(), body, rest: Bytes::new() }
    }
}

impl Body for InPieces {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        // Under HTTP/1 there is no such task.
        let note = |offered| _ = OFFERED.try_with(|it| it.set(offered));
        note(None);
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context))
                .map(|frame| frame.map(Frame::into_data))
            {
                Some(Ok(Ok(data))) => self.rest = data,
                Some(Ok(Err(trailers))) => return Poll::Ready(Some(Ok(trailers))),
                Some(Err(error)) => return Poll::Ready(Some(Err(error))),
                None => return Poll::Ready(None),
            }
        }
        let bytes = self.rest.len().min(PIECE_BYTES);
        let piece = self.rest.split_to(bytes);
        // A slice would keep the whole.
        let piece = if self.is_streamed { Bytes::copy_from_slice(&piece) } else { piece };
        note(Some(Instant::now()));
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body
            .size_hint()
            .exact()
            .map_or_else(SizeHint::new, |more| SizeHint::with_exact(more + self.rest.len() as u64))
    }
}
