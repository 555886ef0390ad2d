//! The answering side: which handler takes which request.
//!
//! Handlers run on the threads that also answer pulses. One that computes or waits for a disk must move
//! that work elsewhere, or its node will be taken for dead.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::net::TcpListener;
use uuid::Uuid;

use crate::credentials::Asker;
use crate::examination::{Examine, Examiner};
use crate::lease::{Leases, Renew};
use crate::relay::{Hears, Relay};
use crate::{Credentials, Lease, Peers, Request, StageHost, server, wire};

type Reply = BoxFuture<'static, Result<Bytes>>;
type CallHandler = Box<dyn Fn(Asker, Bytes) -> Result<Reply> + Send + Sync>;
type TaskHandler = Box<dyn Fn(Asker, Bytes, Lease) -> Result<Reply> + Send + Sync>;

pub struct Router {
    calls: HashMap<&'static str, CallHandler>,
    tasks: HashMap<&'static str, TaskHandler>,
    leases: Arc<Leases>,
    pub(crate) stage_host: Box<dyn Fn(Uuid) -> Option<StageHost> + Send + Sync>,
    pub(crate) relay: Option<Arc<Relay>>,
}

impl Default for Router {
    fn default() -> Self {
        Self::new()
    }
}

impl Router {
    pub fn new() -> Self {
        let leases = Arc::new(Leases::default());
        let router = Self {
            calls: HashMap::new(),
            tasks: HashMap::new(),
            leases: leases.clone(),
            stage_host: Box::new(|_| None),
            relay: None,
        };
        let examiner = Examiner::default();
        router.call(move |Examine| examiner.clone().finding()).call(move |renew: Renew| {
            leases.renew(&renew.tasks);
            std::future::ready(Ok(renew.padding))
        })
    }

    /// Answers [`Peers::call`](crate::Peers::call). The future is dropped if the asker goes away.
    pub fn call<R, F>(mut self, handler: impl Fn(R) -> F + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let erased = move |asker, request: Bytes| Ok(encoded::<R>(handler(admitted(asker, &request)?)));
        assert!(self.calls.insert(R::METHOD, Box::new(erased)).is_none(), "two calls named {}", R::METHOD);
        self
    }

    /// Answers [`Peers::run`](crate::Peers::run). The future is dropped when the lease ends.
    pub fn task<R, F>(mut self, handler: impl Fn(R, Lease) -> F + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let erased =
            move |asker, task: Bytes, lease| Ok(encoded::<R>(handler(admitted(asker, &task)?, lease)));
        assert!(self.tasks.insert(R::METHOD, Box::new(erased)).is_none(), "two tasks named {}", R::METHOD);
        self
    }

    /// Answers [`Peers::stage_channels`](crate::Peers::stage_channels), for the attempts that `host` knows.
    pub fn stages(mut self, host: impl Fn(Uuid) -> Option<StageHost> + Send + Sync + 'static) -> Self {
        self.stage_host = Box::new(host);
        self
    }

    /// Carries connections to the workers that `peers` reach, for those who name this node in [`Peers::set_relays`].
    pub fn relay(mut self, peers: Peers, is_a_worker: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        let relay = self.relay.insert(Relay::new(peers, is_a_worker)).clone();
        self.call(move |Hears(address)| {
            let relay = relay.clone();
            async move { Ok(relay.would_carry(&address).await) }
        })
    }

    /// Serves until `shutdown`, and then gives the requests under way a moment to finish.
    pub fn serve<S: Future<Output = ()>>(
        self,
        listener: TcpListener,
        credentials: &Credentials,
        shutdown: S,
    ) -> impl Future<Output = Result<()>> + use<S> {
        server::serve(Arc::new(self), listener, credentials.clone(), shutdown)
    }

    pub(crate) async fn answer_call(&self, asker: Asker, method: &str, request: Bytes) -> Bytes {
        contained(method, async {
            self.calls.get(method).ok_or_else(|| unknown(method))?(asker, request)?.await
        })
        .await
    }

    pub(crate) async fn answer_task(&self, asker: Asker, id: Uuid, method: &str, task: Bytes) -> Bytes {
        let work =
            async |lease| self.tasks.get(method).ok_or_else(|| unknown(method))?(asker, task, lease)?.await;
        contained(method, self.leases.hold(id, work)).await
    }
}

fn admitted<R: Request>(asker: Asker, request: &[u8]) -> Result<R> {
    if asker == Asker::Worker && !R::WORKERS_MAY_ASK {
        return Err(Error::user(
            Code::Forbidden,
            format!("a worker's certificate does not allow {:?}", R::METHOD),
        ));
    }
    wire::decode(request)
}

fn encoded<R: Request>(reply: impl Future<Output = Result<R::Reply>> + Send + 'static) -> Reply {
    reply.map(|reply| wire::encode(&reply)).boxed()
}

fn unknown(method: &str) -> Error {
    Error::bug(format!("this node has no handler for {method:?}; check that the address is a worker's"))
}

/// Turns every way of failing into a reply. A panic fails its own request and no other.
async fn contained(method: &str, reply: impl Future<Output = Result<Bytes>>) -> Bytes {
    let reply = AssertUnwindSafe(reply).catch_unwind().await;
    let reply =
        reply.unwrap_or_else(|panic| Err(Error::panicked(format!("the handler of {method:?}"), panic)));
    reply.unwrap_or_else(wire::encode_error)
}
