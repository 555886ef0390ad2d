//! The way that a link's connections take: direct, or a *detour* through a [relay](crate::relay).
//!
//! Workers need each other for masks, partners, side files, shuffles, merge trees and copies. A cut between them would
//! need a cure in each of those, so it is cured here, below all of them.
//!
//! When a node falls silent, its link asks the relays whether they hear it. If one does, a pulse on a new connection by the
//! present way races against one through that relay, and the link takes the winner's way. A node that is dead, paused or slow is
//! no quicker by another way, so only a broken path is left. While a detour is in use the direct way is tried
//! every few seconds, and taken again as soon as it answers.
//!
//! Only workers have relays. A coordinator that is cut off sends its clients to another.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::link::Link;
use crate::relay::{self, Hears};
use crate::{Backoff, Credentials, Peers, wire};

/// The present way wins a race unless it is slower by this much.
const HEAD_START: Duration = Duration::from_millis(100);
/// Enough for two handshakes between continents.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const TRY_DIRECT_AFTER: Duration = Duration::from_secs(1);
/// Between searches for a way to a node that stays silent. Every worker may be asking about one that is dead.
const SEARCH_PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

#[derive(Clone, Default)]
pub(crate) struct Way {
    /// `None` is the direct way.
    relay: Option<String>,
    /// Cancelled when the way is left because it is broken. Its connections would otherwise hang for many seconds.
    pub abandoned: CancellationToken,
}

impl Way {
    pub async fn connect(&self, address: &str, credentials: &Credentials) -> io::Result<Connection> {
        let stream: Box<dyn Stream> = match &self.relay {
            None => Box::new(wire::connect(address).await?),
            Some(relay) => Box::new(relay::connect(relay, address, credentials).await?),
        };
        Ok(Connection { stream, abandoned: Box::pin(self.abandoned.clone().cancelled_owned()) })
    }
}

/// Runs for as long as a link that has relays exists. `peers` gives the node's other links.
pub(crate) async fn keep(link: &Link, peers: impl Fn() -> Option<Peers>) {
    tokio::join!(leave_broken_ways(link, peers), end_detours(link));
}

async fn leave_broken_ways(link: &Link, peers: impl Fn() -> Option<Peers>) {
    let backoff = || Backoff::new(SEARCH_PAUSES.0, SEARCH_PAUSES.1);
    let (mut ticks, mut pauses) = (link.silent_ticks(), backoff());
    while ticks.changed().await.is_ok() {
        if !link.is_known_silent() {
            pauses = backoff();
            continue;
        }
        let Some(peers) = peers() else { return };
        if link.may_dial()
            && let Some(way) = better_way(link, &peers).await
            && link.is_known_silent()
        {
            turn(link, way).abandoned.cancel();
        }
        sleep(pauses.next_pause()).await;
    }
}

/// One by which the node answers sooner than on a new connection by the link's own way.
async fn better_way(link: &Link, peers: &Peers) -> Option<Way> {
    let own = link.way.borrow().relay.clone();
    let mut rivals = Vec::from_iter(own.is_some().then_some(None));
    rivals.extend(another_relay(link, peers, own.as_ref()).await.map(Some));
    if rivals.is_empty() {
        return None;
    }
    let race = async |relay: Option<String>| {
        sleep(HEAD_START).await;
        answers(link, relay.clone()).await.then(|| Way { relay, ..Way::default() })
    };
    tokio::select! {
        biased;
        true = answers(link, own) => None,
        Some(way) = first_of(rivals.into_iter().map(race).collect()) => Some(way),
        else => None,
    }
}

/// The first to say that it hears the node.
async fn another_relay(link: &Link, peers: &Peers, own: Option<&String>) -> Option<String> {
    let hears = Hears(link.address().into());
    let ask = async |relay: &String| (peers.call(relay, &hears).await == Ok(true)).then(|| relay.clone());
    let others = peers.relays().iter().filter(|&relay| Some(relay) != own && !peers.is_silent(relay));
    first_of(others.map(ask).collect()).await
}

async fn first_of<T>(mut tries: FuturesUnordered<impl Future<Output = Option<T>>>) -> Option<T> {
    loop {
        if let Some(found) = tries.next().await? {
            return Some(found);
        }
    }
}

async fn end_detours(link: &Link) {
    let (mut ways, mut traffic) = (link.way.subscribe(), link.traffic());
    while ways.wait_for(|way| way.relay.is_some()).await.is_ok() {
        sleep(TRY_DIRECT_AFTER).await;
        let is_in_use = std::mem::replace(&mut traffic, link.traffic()) != traffic;
        if is_in_use && answers(link, None).await && ways.borrow().relay.is_some() {
            // Requests that are under way end on the detour.
            let abandoned = ways.borrow().abandoned.clone();
            turn(link, Way { relay: None, abandoned });
        }
    }
}

async fn answers(link: &Link, relay: Option<String>) -> bool {
    let (_, way) = watch::channel(Way { relay, ..Way::default() });
    timeout(ANSWER_WITHIN, link.answers_by(way)).await.unwrap_or(false)
}

/// Has later requests take another way. Returns the old one.
fn turn(link: &Link, way: Way) -> Way {
    let address = link.address();
    match &way.relay {
        Some(relay) => tracing::warn!(address, relay, "a worker can be reached only through a coordinator"),
        None => tracing::info!(address, "a detour has ended"),
    }
    let old = link.way.send_replace(way);
    link.hang_up();
    old
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// It fails once its way is abandoned.
pub(crate) struct Connection {
    stream: Box<dyn Stream>,
    abandoned: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl Connection {
    fn poll<T>(
        &mut self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut dyn Stream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        match poll(Pin::new(&mut *self.stream), cx) {
            Poll::Pending => {
                self.abandoned.as_mut().poll(cx).map(|()| {
                    Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the way to it is broken"))
                })
            }
            ready => ready,
        }
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll(cx, |stream, cx| stream.poll_read(cx, into))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(cx, |stream, cx| stream.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(cx, |stream, cx| stream.poll_shutdown(cx))
    }
}
