//! Free loopback ports, while other clusters are choosing theirs.
//!
//! A port that is free now may be gone by the time the node binds it. So the same number is bound for
//! UDP until then, as a claim that every other `ballpark cluster` honours, and ports are drawn from
//! below the range that the kernel hands to outgoing connections.

use std::collections::HashSet;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use ballpark_error::{Error, Result};

const RANGE: Range<u16> = 10_000..32_000;

/// Dropping it gives up every claim.
#[derive(Default)]
pub struct Claims {
    sockets: Vec<UdpSocket>,
    /// The ports of nodes that are stopped, and will want them back.
    pub avoid: HashSet<u16>,
}

impl Claims {
    /// Claims `count` ports from `first` on, if all are free.
    pub fn claim(&mut self, first: u16, count: u16) -> bool {
        let claim = |port| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok().map(|_| socket)
        };
        let sockets: Option<Vec<_>> = (first..first + count).map(claim).collect();
        sockets.map(|sockets| self.sockets.extend(sockets)).is_some()
    }

    /// The first of `count` consecutive ports, now claimed.
    pub fn claim_any(&mut self, count: u16) -> Result<u16> {
        let found = (0..10_000).map(|_| rand::random_range(RANGE)).find(|&first| {
            (first..first + count).all(|port| !self.avoid.contains(&port)) && self.claim(first, count)
        });
        found.ok_or_else(|| Error::user("no_ports", "found no free loopback port; check `ulimit -n`"))
    }
}
