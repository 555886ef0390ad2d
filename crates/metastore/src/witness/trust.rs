//! The operator's word that the catalog is to be believed, though too few workers can vouch for it.
//!
//! That gives up whatever only the missing workers know. So it holds only for those that are not running, as their hosts say,
//! and for those that the operator names. Any other may be paused or cut off, and is still waited for.

use std::io::ErrorKind;
use std::time::Duration;

use ballpark_catalog::Worker;
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

const REFUSED_WITHIN: Duration = Duration::from_secs(1);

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
        let are_stopped =
            join_all(Vec::from_iter(unheard.iter().map(|worker| is_stopped(&worker.address)))).await;
        unheard.into_iter().zip(are_stopped).filter(|(_, is_stopped)| !is_stopped).map(|it| it.0).collect()
    }
}

async fn is_stopped(address: &str) -> bool {
    let connected = timeout(REFUSED_WITHIN, TcpStream::connect(address)).await;
    connected.is_ok_and(|it| it.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused))
}
