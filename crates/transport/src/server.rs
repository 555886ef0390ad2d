//! A node's port: accepts connections, turns strangers away, and sorts requests by their path.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tower::BoxError;
use uuid::Uuid;

use crate::credentials::Asker;
use crate::lease::Renew;
use crate::pulses::{self, Lane, Watchdog};
use crate::wire::{self, Frames};
use crate::{Credentials, Request, Router, relay, stages};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees the connections of nodes that vanished without closing them.
const KEEPALIVE: Duration = Duration::from_secs(120);
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);
/// Accepting fails when file descriptors run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// Workers call each coordinator more often than this.
const MISMATCH_IS_RECENT_FOR: Duration = Duration::from_secs(15);

/// When a node of another release last called this process, and what to say of that.
static LAST_MISMATCH: Mutex<Option<(Instant, String)>> = Mutex::new(None);

/// Such a node may not even accept this one's certificate, and so seems to be down. Only its own calls give it away.
pub fn recent_mismatch() -> Option<String> {
    LAST_MISMATCH.lock().clone().filter(|(at, _)| at.elapsed() < MISMATCH_IS_RECENT_FOR).map(|(_, why)| why)
}

fn note_mismatch(refusal: &Status) {
    let why = format!("this node has turned away one of another release: {}", refusal.message());
    if recent_mismatch().is_none() {
        tracing::warn!("{why}");
    }
    *LAST_MISMATCH.lock() = Some((Instant::now(), why));
}

struct Server {
    router: Arc<Router>,
    credentials: Credentials,
    closing: CancellationToken,
    watchdog: Watchdog,
}

pub(crate) async fn serve(
    router: Arc<Router>,
    listener: TcpListener,
    credentials: Credentials,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let watchdog = Watchdog::of(Handle::current());
    let server = Arc::new(Server { router, credentials, closing: CancellationToken::new(), watchdog });
    let (accepted, mut sockets) = mpsc::unbounded_channel();
    let accepting = server.clone().accept(listener.into_std()?, accepted);
    let mut accepting = AbortOnDropHandle::new(pulses::thread().spawn(accepting));
    let mut connections = JoinSet::new();
    let mut shutdown = pin!(shutdown);
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            ended = &mut accepting => return Ok(ended.map_err(Error::bug)??),
            Some(ended) = connections.join_next() => log_failure(ended),
            Some(socket) = sockets.recv() => {
                let server = server.clone();
                connections.spawn(async move { server.converse(TcpStream::from_std(socket)?, Lane::Requests).await });
            }
        }
    }
    server.closing.cancel();
    timeout(SHUTDOWN_GRACE, connections.join_all()).await.ok();
    Ok(())
}

fn log_failure(ended: Result<Result<(), BoxError>, JoinError>) {
    if let Ok(Err(error)) = ended {
        tracing::debug!(%error, "a connection failed");
    }
}

impl Server {
    /// Runs on the thread for pulses, and passes on the connections that are not for those. It fails only at its start.
    async fn accept(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        others: mpsc::UnboundedSender<std::net::TcpStream>,
    ) -> io::Result<()> {
        let (listener, mut connections) = (TcpListener::from_std(listener)?, JoinSet::new());
        let sort = |mut socket: TcpStream| {
            let (server, others) = (self.clone(), others.clone());
            async move {
                wire::tune(&socket)?;
                match timeout(HANDSHAKE_TIMEOUT, pulses::take_mark(&mut socket)).await?? {
                    true => server.converse(socket, Lane::Pulses).await,
                    false => Ok(others.send(socket.into_std()?)?),
                }
            }
        };
        loop {
            tokio::select! {
                () = self.closing.cancelled() => break,
                Some(ended) = connections.join_next() => log_failure(ended),
                accepted = listener.accept() => match accepted {
                    Ok((socket, _)) => drop(connections.spawn(sort(socket))),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
            }
        }
        drop(listener);
        connections.join_all().await;
        Ok(())
    }

    async fn converse(self: Arc<Self>, socket: TcpStream, lane: Lane) -> Result<(), BoxError> {
        let tls = TlsAcceptor::from(self.credentials.server.clone());
        let socket = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
        if lane == Lane::Requests && socket.get_ref().1.alpn_protocol() == Some(relay::ALPN) {
            let relay = self.router.relay.as_ref().ok_or("this node is no relay")?;
            return Ok(self.closing.run_until_cancelled(relay.carry(socket)).await.unwrap_or(Ok(()))?);
        }
        let asker = self.credentials.holder_of(socket.get_ref().1.peer_certificates().unwrap_or_default());
        if lane == Lane::Pulses {
            let reply_to = |pulse| self.router.answer_call(asker, Renew::METHOD, pulse);
            let answering = pulses::answer_line(socket, &self.watchdog, reply_to);
            return Ok(self.closing.run_until_cancelled(answering).await.unwrap_or(Ok(()))?);
        }
        let server = self.clone();
        let service = hyper::service::service_fn(move |request| server.clone().answer(asker, request));
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(KEEPALIVE)
            .initial_stream_window_size(wire::STREAM_WINDOW)
            .initial_connection_window_size(wire::CONNECTION_WINDOW)
            .max_frame_size(wire::FRAME_BYTES)
            .max_concurrent_streams(wire::MAX_STREAMS)
            .max_pending_accept_reset_streams(wire::MAX_STREAMS as usize)
            .max_local_error_reset_streams(None)
            .serve_connection(TokioIo::new(socket), service);
        let mut connection = pin!(connection);
        tokio::select! {
            ended = &mut connection => return Ok(ended?),
            () = self.closing.cancelled() => connection.as_mut().graceful_shutdown(),
        }
        Ok(connection.await?)
    }

    async fn answer(
        self: Arc<Self>,
        asker: Asker,
        request: http::Request<Incoming>,
    ) -> Result<http::Response<Body>, Infallible> {
        if let Some(mismatch) = wire::protocol_mismatch(request.headers()) {
            note_mismatch(&mismatch);
            return Ok(mismatch.into_http());
        }
        if let Some(attempt) = stages::attempt_of(request.headers()) {
            return Ok(stages::answer((self.router.stage_host)(attempt), request).await);
        }
        let Some(method) = request.uri().path().strip_prefix(wire::CALL_PATH).map(String::from) else {
            return Ok(
                Status::unimplemented("this port serves Ballpark's nodes, not its clients").into_http()
            );
        };
        let (router, method) = (&self.router, &method);
        let handler = tower::service_fn(|request: tonic::Request<Bytes>| async move {
            let lease = request.metadata().get(wire::LEASE_HEADER);
            let reply = match lease.and_then(|id| Uuid::try_parse_ascii(id.as_bytes()).ok()) {
                Some(id) => router.answer_task(asker, id, method, request.into_inner()).await,
                None => router.answer_call(asker, method, request.into_inner()).await,
            };
            let (bytes, mut response) = (reply.len(), tonic::Response::new(reply));
            response.metadata_mut().insert(wire::BYTES_HEADER, bytes.into());
            Ok(response)
        });
        let mut grpc = tonic::server::Grpc::new(Frames).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
        Ok(grpc.unary(handler, request).await)
    }
}
