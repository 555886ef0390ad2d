//! The operator's word that the catalog is to be believed, though too few workers can vouch for it.
//!
//! That gives up whatever only the missing workers know. So it holds only for those whose addresses show that they
//! are not running there, and for those that the operator names. Any other may be paused or cut off, and is still waited for.

use std::io::ErrorKind;
use std::time::Duration;

use ballpark_catalog::Worker;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::marks::RecallMarks;
use crate::Metastore;

const REPLY_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Trust {
    /// Workers that are gone for good, or the hosts or zones that they were in.
    pub lost: Vec<String>,
}

impl Trust {
    pub(super) fn names(&self, worker: &Worker) -> bool {
        let names = [Some(&worker.name), Some(&worker.host), worker.zone.as_ref()];
        self.lost.iter().any(|name| names.contains(&Some(name)))
    }
}

impl Metastore {
    /// Those of these workers whose addresses do not show that they are not running.
    pub(super) async fn perhaps_running<'s>(&self, workers: Vec<&'s Worker>) -> Vec<&'s Worker> {
        let asking = Vec::from_iter(workers.iter().map(|worker| self.may_be_running(worker)));
        workers.into_iter().zip(join_all(asking).await).filter(|it| it.1).map(|it| it.0).collect()
    }

    async fn may_be_running(&self, worker: &Worker) -> bool {
        match knock(&worker.address).await {
            Reply::Refused => false,
            Reply::None => true,
            Reply::HangsUp => {
                // It may have woken just now. This question needs no disk, which may be what keeps it from being heard.
                sleep(REPLY_WITHIN).await;
                !matches!(timeout(REPLY_WITHIN, self.order(worker, RecallMarks)).await, Ok(Err(_)))
            }
        }
    }
}

#[derive(PartialEq)]
pub(super) enum Reply {
    /// Its host says that nothing listens there.
    Refused,
    /// Some process runs there.
    HangsUp,
    None,
}

pub(super) async fn knock(address: &str) -> Reply {
    let knocking = async {
        let mut stream = TcpStream::connect(address).await?;
        stream.shutdown().await?;
        stream.read(&mut [0; 1]).await
    };
    match timeout(REPLY_WITHIN, knocking).await.map(|reply| reply.map_err(|error| error.kind())) {
        Ok(Err(ErrorKind::ConnectionRefused)) => Reply::Refused,
        Ok(Ok(_) | Err(ErrorKind::ConnectionReset)) => Reply::HangsUp,
        _ => Reply::None,
    }
}
