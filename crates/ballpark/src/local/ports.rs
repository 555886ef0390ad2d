//! Free loopback ports, while other clusters are choosing theirs.
//!
//! A port that is free now may be gone by the time the node binds it. So the same number is bound on
//! another loopback address until then, as a claim that every other `ballpark cluster` honours, and ports
//! are drawn from below the range that the kernel hands to outgoing connections.
//!
//! A stopped node will want its port back, and a catalog member can use no other. So each port is also
//! *booked*, by a link to its cluster's folder, and stays booked for as long as that folder is there.

use std::collections::HashSet;
use std::fs;
use std::net::{Ipv4Addr, Shutdown, TcpListener};
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use ballpark_error::{Code, Error, Result};
use rand::seq::SliceRandom;
use socket2::SockRef;

const RANGE: Range<u16> = 10_000..32_000;
/// No node listens here.
const CLAIMS_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 66, 80, 1);

/// A port that is free again as soon as this is dropped.
///
/// Closing a socket is not enough for that. A child that another thread is starting has a copy of every socket until
/// it calls `exec`. Shutting a listener down acts on all its copies.
struct Bound(TcpListener);

impl Bound {
    fn new(address: Ipv4Addr, port: u16) -> Option<Self> {
        TcpListener::bind((address, port)).ok().map(Self)
    }
}

impl Drop for Bound {
    fn drop(&mut self) {
        let _ = SockRef::from(&self.0).shutdown(Shutdown::Both);
    }
}

/// Dropping it gives up every claim, and no booking.
pub struct Claims {
    cluster: PathBuf,
    bookings: PathBuf,
    sockets: Vec<Bound>,
    /// The cluster's own ports, which are avoided even if their bookings are lost.
    own: HashSet<u16>,
}

impl Claims {
    pub fn new(cluster: &Path, own: HashSet<u16>) -> Self {
        let bookings = std::env::temp_dir().join("ballpark-ports");
        Self { cluster: cluster.into(), bookings, sockets: Vec::new(), own }
    }

    /// Claims `count` ports from `first` on, if all are free.
    pub fn claim(&mut self, first: u16, count: u16) -> bool {
        let claim = |port| {
            let socket = Bound::new(CLAIMS_ADDRESS, port)?;
            Bound::new(Ipv4Addr::LOCALHOST, port).map(|_| socket)
        };
        let Some(sockets) = (first..first + count).map(claim).collect::<Option<Vec<_>>>() else {
            return false;
        };
        self.sockets.extend(sockets);
        (first..first + count).for_each(|port| self.book(port));
        true
    }

    /// The first of `count` consecutive ports, now claimed.
    pub fn claim_any(&mut self, count: u16) -> Result<u16> {
        let mut candidates: Vec<_> = RANGE.collect();
        candidates.shuffle(&mut rand::rng());
        self.claim_among(candidates, count).ok_or_else(|| {
            let advice = "check `ulimit -n`, or remove the folders of old clusters";
            Error::user(Code::NoPorts, format!("found no free loopback port; {advice}"))
        })
    }

    /// Gives up the claims so far, so that the ports can be claimed again. They stay booked.
    pub fn release(&mut self) {
        self.sockets.clear();
    }

    fn claim_among(&mut self, candidates: impl IntoIterator<Item = u16>, count: u16) -> Option<u16> {
        candidates.into_iter().find(|&first| {
            (first..first + count).all(|port| !self.own.contains(&port) && !self.booking(port).exists())
                && self.claim(first, count)
        })
    }

    fn booking(&self, port: u16) -> PathBuf {
        self.bookings.join(port.to_string())
    }

    /// A courtesy between clusters. Where the bookings are another user's, we do without.
    fn book(&self, port: u16) {
        let _ = fs::create_dir_all(&self.bookings);
        let _ = fs::remove_file(self.booking(port));
        let _ = symlink(&self.cluster, self.booking(port));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_nodes_port_is_left_alone_until_its_cluster_is_removed() {
        let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let port = Claims::new(first.path(), HashSet::new()).claim_any(2).unwrap();
        let mut rival = Claims::new(second.path(), HashSet::new());
        assert_eq!(rival.claim_among([port, port + 1], 1), None);
        drop(first);
        assert_eq!(rival.claim_among([port, port + 1], 1), Some(port));
    }

    #[test]
    fn a_claim_ends_when_it_is_released_though_a_child_has_a_copy_of_its_socket() {
        let cluster = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [(); 2].map(|()| Claims::new(cluster.path(), HashSet::new()));
        let port = first.claim_any(1).unwrap();
        let _inherited = first.sockets[0].0.try_clone().unwrap();
        assert!(!second.claim(port, 1));
        first.release();
        assert!(second.claim(port, 1));
    }
}
