//! One port for every client. The first byte tells them apart: PostgreSQL opens with a small big-endian
//! length, so with a zero, and nothing else does. The rest is HTTP, and Flight SQL is a route of that.
//!
//! Anyone can connect, so there are bounds on the number of connections, on the time to say something, and on
//! the time for which a client may vanish, or stop reading, before its query is dropped. A stranger who sets
//! out to fill every connection is a matter for a firewall.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use ballpark_cluster::Coordinator;
use ballpark_error::{Error, Result};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::gateway::Gateway;
use crate::http;
use crate::postgres::Postgres;
use crate::tokens::Tokens;

const MAX_CONNECTIONS: usize = 10_000;
pub const GREETING: Duration = Duration::from_secs(30);
/// A client that acknowledges nothing, or reads nothing, for this long has disconnected.
const DEAF: Duration = Duration::from_secs(30);
/// Closing a socket on unread data resets it, which can destroy a reply on its way: the refusal of a load
/// that is still being sent, say. So what the client sends is read for this long after the last reply.
const LINGER: Duration = Duration::from_secs(2);
/// How long requests may run on after shutdown is asked for. Ballpark's own clients then resume elsewhere.
const DRAIN: Duration = Duration::from_secs(5);

/// The certificate that clients are shown. With one, no client is served in the clear.
#[derive(Clone)]
pub struct Tls(TlsAcceptor);

impl Tls {
    pub fn load(certificates: &Path, key: &Path) -> Result<Self> {
        let unusable = |path: &Path, why: &dyn std::error::Error| {
            Error::user("bad_certificate", format!("cannot use {} for TLS: {why}", path.display()))
        };
        let chain = CertificateDer::pem_file_iter(certificates).and_then(Iterator::collect);
        let chain = chain.map_err(|error| unusable(certificates, &error))?;
        let private = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, &error))?;
        #[expect(deprecated, reason = "ring builds without CMake; it lacks only post-quantum key exchange")]
        let mut config =
            rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()
                .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private))
                .map_err(|error| unusable(certificates, &error))?;
        config.alpn_protocols = ["h2", "http/1.1", "postgresql"].map(Vec::from).into();
        Ok(Self(Arc::new(config).into()))
    }
}

struct Server {
    routes: Router,
    postgres: Postgres,
    tls: Option<TlsAcceptor>,
    shutdown: CancellationToken,
}

/// Serves clients until `shutdown`, and then for a few seconds more those that are in mid-request.
pub async fn serve(
    listener: TcpListener,
    coordinator: Arc<Coordinator>,
    tokens: Tokens,
    tls: Option<Tls>,
    shutdown: CancellationToken,
) -> Result<()> {
    let gateway = Arc::new(Gateway::new(coordinator, tokens));
    let server = Arc::new(Server {
        routes: http::routes(&gateway),
        postgres: Postgres::new(gateway),
        tls: tls.map(|tls| tls.0),
        shutdown,
    });
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            () = server.shutdown.cancelled() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, peer)) => {
                    let server = server.clone();
                    connections.spawn(async move {
                        if let Err(error) = server.connection(socket).await {
                            tracing::debug!(%peer, %error, "a client's connection broke");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
    drop(listener);
    let _ = timeout(DRAIN, async { while connections.join_next().await.is_some() {} }).await;
    Ok(())
}

impl Server {
    async fn connection(&self, socket: TcpStream) -> std::io::Result<()> {
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAF / 3).with_interval(DEAF / 10))?;
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(DEAF))?;

        let mut first = [0xff];
        timeout(GREETING, socket.peek(&mut first)).await??;
        if first == [0] {
            return self.postgres.serve(socket, self.tls.clone(), &self.shutdown).await;
        }
        let lingering = options.try_clone()?;
        match &self.tls {
            Some(tls) => self.http(timeout(GREETING, tls.accept(socket)).await??).await?,
            None => self.http(socket).await?,
        }
        let (mut unread, mut nowhere) = (TcpStream::from_std(lingering.into())?, tokio::io::sink());
        timeout(LINGER, tokio::io::copy(&mut unread, &mut nowhere)).await?.map(drop)
    }

    async fn http(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> std::io::Result<()> {
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(GREETING).max_buf_size(1 << 20);
        builder.http2().timer(TokioTimer::new()).adaptive_window(true).keep_alive_interval(DEAF);
        let service = TowerToHyperService::new(self.routes.clone());
        let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), service));
        if let Some(ended) = self.shutdown.run_until_cancelled(connection.as_mut()).await {
            return ended.map_err(std::io::Error::other);
        }
        connection.as_mut().graceful_shutdown();
        connection.await.map_err(std::io::Error::other)
    }
}
