//! Cancels that name a client's connection, as PostgreSQL's do. Each comes on a connection of its own, which a load
//! balancer may give to any coordinator.

use std::sync::{Arc, OnceLock};

use ballpark_transport::{Request, Router};
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::cancel::PATIENCE;
use crate::Coordinator;

/// It needs no token, since only the connection's client knows the secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Interrupt {
    pub connection: i32,
    pub secret: Vec<u8>,
}

impl Request for Interrupt {
    const METHOD: &'static str = "interrupt";
    /// Whether there is such a connection.
    type Reply = bool;
}

type Obey = dyn Fn(Interrupt) -> BoxFuture<'static, bool> + Send + Sync;

/// Whatever holds this coordinator's connections, once it serves any.
#[derive(Default)]
pub(super) struct Connections(OnceLock<Box<Obey>>);

impl Connections {
    async fn interrupt(&self, interrupt: Interrupt) -> bool {
        let Some(obey) = self.0.get() else { return false };
        obey(interrupt).await
    }
}

pub(super) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    let connections = coordinator.queries.connections.clone();
    router.call(move |interrupt: Interrupt| {
        let connections = connections.clone();
        async move { Ok(connections.interrupt(interrupt).await) }
    })
}

impl Coordinator {
    pub fn on_interrupt(&self, obey: Box<Obey>) {
        _ = self.queries.connections.0.set(obey);
    }

    pub async fn interrupt(&self, interrupt: Interrupt) {
        if !self.queries.connections.interrupt(interrupt.clone()).await {
            let others = self.others();
            join_all(others.iter().map(|other| timeout(PATIENCE, self.peers.call(other, &interrupt)))).await;
        }
    }
}
