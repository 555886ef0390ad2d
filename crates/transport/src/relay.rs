//! Carrying a connection between two workers that cannot reach each other, for a [detour](crate::way).
//!
//! The asker opens a connection of its own to the relay, under mutual TLS, and names the worker that it wants. The relay
//! then only copies bytes. The two workers make their usual handshake inside, so neither gains a right by it, and one that
//! reads slowly holds up no other's connection.
//!
//! A relay dials only an address that belongs to a worker of its cluster, and at which a node has just answered it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::{Credentials, Peers, Request, wire};

/// Asked for in the handshake, in place of HTTP/2.
pub(crate) const ALPN: &[u8] = b"ballpark-relay";
/// Each takes two file descriptors, and up to 100 KiB.
const MOST_CONNECTIONS: usize = 2048;
/// One record of TLS.
const BUFFER_BYTES: usize = 16 << 10;
/// A worker that has answered so lately is not asked again.
const LATELY: Duration = Duration::from_millis(200);
const OPEN_WITHIN: Duration = Duration::from_secs(5);
const CONNECTED: u8 = 1;

/// Would you carry a connection to the worker at this address?
#[derive(Serialize, Deserialize)]
pub(crate) struct Hears(pub String);

impl Request for Hears {
    const METHOD: &'static str = "hears";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = bool;
}

pub(crate) struct Relay {
    peers: Peers,
    is_a_worker: Box<dyn Fn(&str) -> bool + Send + Sync>,
    places: Semaphore,
}

impl Relay {
    pub fn new(peers: Peers, is_a_worker: impl Fn(&str) -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { peers, is_a_worker: Box::new(is_a_worker), places: Semaphore::new(MOST_CONNECTIONS) })
    }

    pub async fn would_carry(&self, address: &str) -> bool {
        self.places.available_permits() > 0
            && (self.is_a_worker)(address)
            && !self.peers.is_silent(address)
            && self.peers.is_there(address, LATELY).await
    }

    /// Returns when both ends have closed, or either has failed.
    pub async fn carry(&self, mut asker: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let opening = async {
            let mut address = vec![0; asker.read_u16().await?.into()];
            asker.read_exact(&mut address).await?;
            let address = String::from_utf8(address).map_err(io::Error::other)?;
            if !self.would_carry(&address).await {
                return Err(io::Error::other("it is not relayed to"));
            }
            let place = self.places.try_acquire().map_err(io::Error::other)?;
            let worker = wire::connect(&address).await?;
            asker.write_u8(CONNECTED).await?;
            asker.flush().await.map(|()| (worker, place))
        };
        let (mut worker, _place) = timeout(OPEN_WITHIN, opening).await??;
        copy_bidirectional_with_sizes(&mut asker, &mut worker, BUFFER_BYTES, BUFFER_BYTES).await.map(drop)
    }
}

/// A connection to `address`, through a relay.
pub(crate) async fn connect(
    relay: &str,
    address: &str,
    credentials: &Credentials,
) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
    let (tls, name) = credentials.to_any_node.clone();
    let (tls, name) = (TlsConnector::from(tls), ServerName::try_from(name).map_err(io::Error::other)?);
    let socket = wire::connect(relay).await?;
    let mut stream = tls.with_alpn(vec![ALPN.into()]).connect(name, socket).await?;
    let length = u16::try_from(address.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes(), address.as_bytes()].concat()).await?;
    stream.flush().await?;
    match stream.read_u8().await {
        Ok(CONNECTED) => Ok(stream),
        _ => Err(io::Error::other(format!("the coordinator at {relay} does not reach it either"))),
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::Router;

    async fn listen() -> (TcpListener, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        (listener, address)
    }

    async fn serve(router: Router, credentials: &Credentials) -> String {
        let (listener, address) = listen().await;
        tokio::spawn(router.serve(listener, credentials, pending()));
        address
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn it_carries_only_to_a_worker_that_answers_and_only_for_the_cluster() {
        let generate = || Credentials::generate(tempfile::tempdir().unwrap().path()).unwrap();
        let (ours, theirs) = (generate(), generate());
        let (worker, impostor) = (serve(Router::new(), &ours).await, serve(Router::new(), &theirs).await);
        let (unlisted, elsewhere) = listen().await;
        let listed = [worker.clone(), impostor.clone()];
        let router = Router::new().relay(Peers::new(&ours), move |it| listed.iter().any(|own| own == it));
        let relay = serve(router, &ours).await;

        assert!(connect(&relay, &worker, &ours).await.is_ok());
        assert!(connect(&relay, &worker, &theirs).await.is_err());
        assert!(connect(&relay, &impostor, &ours).await.is_err());
        assert!(connect(&relay, &elsewhere, &ours).await.is_err());
        assert!(unlisted.accept().now_or_never().is_none(), "it was dialled");
        assert!(connect(&worker, &worker, &ours).await.is_err(), "a worker is no relay");
    }
}
