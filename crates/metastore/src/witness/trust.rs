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

const REPLY_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Trust {
    /// Workers that are gone for good, or the hosts or zones that they were in.
    pub lost: Vec<String>,
}

impl Trust {
    /// Those of these workers that it does not give up.
    pub(super) async fn awaited<'s>(&self, mut unheard: Vec<&'s Worker>) -> Vec<&'s Worker> {
        let names = |name: &String, it: &Worker| {
            [Some(&it.name), Some(&it.host), it.zone.as_ref()].contains(&Some(name))
        };
        unheard.retain(|worker| !self.lost.iter().any(|name| names(name, worker)));
        let replies = join_all(Vec::from_iter(unheard.iter().map(|worker| knock(&worker.address)))).await;
        if replies.contains(&Reply::HangsUp) {
            // It may have woken just now, and is then about to be heard.
            sleep(REPLY_WITHIN).await;
        }
        unheard.into_iter().zip(replies).filter(|(_, reply)| *reply == Reply::None).map(|it| it.0).collect()
    }
}

#[derive(PartialEq)]
enum Reply {
    /// Its host says that nothing listens there.
    Refused,
    /// Some process runs there. If that is not heard, it is no worker of this coordinator's.
    HangsUp,
    None,
}

async fn knock(address: &str) -> Reply {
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
