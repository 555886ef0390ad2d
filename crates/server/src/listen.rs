//! One port for every client. The first byte tells them apart: PostgreSQL opens with a small big-endian
//! length, so with a zero, and nothing else does. The rest is HTTP, and Flight SQL is a route of that.
//!
//! Anyone can connect, so there are bounds on the number of connections (see `door`), on the time to say
//! something, and on the time for which a client may vanish, or stop reading, before its query is dropped.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use ballpark_cluster::Coordinator;
use ballpark_error::Result;
use futures::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;
use tower::Layer;

use crate::door::{Door, Visitor};
use crate::gateway::Gateway;
use crate::http;
use crate::liveness::{ClientLiveness, HEARTBEAT};
use crate::oidc::{Oidc, OidcOptions};
use crate::postgres::Postgres;
use crate::tls::Tls;
use crate::tokens::Tokens;
use crate::uptake::InPieces;
use crate::weight::{Frames, Streams, Weighed, weigh_headers};

pub const GREETING: Duration = Duration::from_secs(30);
/// A client that acknowledges nothing, or reads nothing, for this long has disconnected.
pub const DEAF: Duration = Duration::from_secs(30);
/// Closing a socket on unread data resets it, which can destroy a reply on its way: the refusal of a load
/// that is still being sent, say. So what the client sends is read for this long after the last reply.
const LINGER: Duration = Duration::from_secs(2);
/// The most that a stranger can make us hold, as the head of a request.
const BUFFER_BYTES: usize = 128 << 10;

struct Server {
    gateway: Arc<Gateway>,
    routes: Router,
    postgres: Postgres,
    tls: Option<Tls>,
}

/// Serves clients until `shutdown`, and then until every query and load under way has ended, however long that is.
pub async fn serve(
    listener: TcpListener,
    coordinator: Arc<Coordinator>,
    tokens: Tokens,
    oidc: Option<OidcOptions>,
    tls: Option<Tls>,
    shutdown: CancellationToken,
) -> Result<()> {
    let door = Door::new(shutdown);
    let oidc = oidc.map(Oidc::new).transpose()?;
    let gateway = Arc::new(Gateway::new(coordinator, tokens, oidc, door.clone()));
    let server = Arc::new(Server {
        routes: http::routes(&gateway),
        postgres: Postgres::new(gateway.clone()),
        gateway,
        tls,
    });
    let (mut connections, mut closed) = (JoinSet::new(), pin!(door.closed()));
    let mut sharing = pin!(server.gateway.share_revocations());
    loop {
        tokio::select! {
            () = &mut closed => return Ok(()),
            never = &mut sharing => match never {},
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((socket, peer)) => {
                    let (server, visitor) = (server.clone(), Arc::new(door.arrive(peer.ip())));
                    connections.spawn(async move {
                        tokio::select! {
                            biased;
                            served = server.connection(socket, &visitor) => if let Err(error) = served {
                                tracing::debug!(%peer, %error, "a client's connection broke");
                            },
                            () = visitor.evicted.cancelled() => {}
                            _ = server.gateway.watch(&visitor) => {}
                        }
                    });
                }
                Err(error) => {
                    // Most likely there are no file descriptors left.
                    tracing::warn!(%error, "cannot accept a client");
                    door.evict_a_stranger();
                    sleep(Duration::from_millis(10)).await;
                }
            },
        }
    }
}

impl Server {
    async fn connection(&self, socket: TcpStream, visitor: &Arc<Visitor>) -> std::io::Result<()> {
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAF / 3).with_interval(DEAF / 10))?;
        #[cfg(target_os = "linux")]
        {
            options.set_tcp_user_timeout(Some(DEAF))?;
            retry_each_second(&socket);
        }

        let liveness = ClientLiveness(options.try_clone()?.into());
        let mut first = [0xff];
        timeout(GREETING, socket.peek(&mut first)).await??;
        let tls = self.tls.as_ref().map(Tls::acceptor);
        if first == [0] {
            return self.postgres.serve(socket, tls, visitor, liveness).await;
        }
        let known = (Extension(visitor.clone()), Extension(liveness.clone()));
        let routes = Router::new().fallback_service(known.layer(self.routes.clone()));
        let socket = Weighed(socket, visitor.clone());
        match tls {
            Some(tls) => serve_http(timeout(GREETING, tls.accept(socket)).await??, routes, visitor).await?,
            None => serve_http(socket, routes, visitor).await?,
        }
        let (mut unread, mut nowhere) =
            (TcpStream::from_std(liveness.0.try_clone()?.into())?, tokio::io::sink());
        timeout(LINGER, tokio::io::copy(&mut unread, &mut nowhere)).await?.map(drop)
    }
}

/// TCP doubles its wait after each try, so a stream that was held up for three seconds can stay silent for three more,
/// and its client would move. Linux can limit that from 6.15 on. An older one refuses, and no harm is done.
#[cfg(target_os = "linux")]
fn retry_each_second(socket: &TcpStream) {
    use std::os::fd::AsRawFd;

    use nix::libc::{IPPROTO_TCP, c_int, setsockopt};
    const TCP_RTO_MAX_MS: c_int = 44;
    let milliseconds: c_int = 1000;
    let (value, len) = ((&raw const milliseconds).cast(), size_of::<c_int>() as _);
    // SAFETY: the socket is open, and the value outlives the call.
    unsafe { setsockopt(socket.as_raw_fd(), IPPROTO_TCP, TCP_RTO_MAX_MS, value, len) };
}

async fn serve_http(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    routes: Router,
    visitor: &Arc<Visitor>,
) -> std::io::Result<()> {
    let (mut frames, reader) = (Frames::default(), visitor.clone());
    let socket = InspectReader::new(socket, move |bytes| frames.weigh(bytes, &reader));
    let streams = Streams::of(visitor);
    let mut builder = auto::Builder::new(streams.clone());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(GREETING).max_buf_size(BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .adaptive_window(true)
        .keep_alive_interval(HEARTBEAT)
        .keep_alive_timeout(DEAF);
    let (routes, sender) = (TowerToHyperService::new(routes), visitor.clone());
    let service = service_fn(move |request| {
        routes.call(weigh_headers(request, &sender)).map_ok(|reply| reply.map(InPieces::of))
    });
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        ended = connection.as_mut() => return ended.map_err(std::io::Error::other),
        () = visitor.asked_to_leave() => connection.as_mut().graceful_shutdown(),
    }
    tokio::select! {
        ended = connection => ended.map_err(std::io::Error::other),
        () = streams.ended_for(DEAF) => Ok(()),
    }
}
