//! Whether a client is still there, when it has not said that it is gone.
//!
//! A cut network closes no connection and lets no cancel through, yet a query's work must stop within two
//! seconds. So every way in writes something at each [`HEARTBEAT`], and the kernel is asked whether the client's
//! machine acknowledges it. A client that is merely slow to read still does.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use nix::libc;
use socket2::{Socket, TcpKeepalive};

pub const HEARTBEAT: Duration = Duration::from_millis(700);
/// On a local network they take about 0.8 s, and on a slower one longer. One lost packet is not enough.
const UNANSWERED_RETRIES: u8 = 2;

#[derive(Clone)]
pub struct ClientLiveness(pub Arc<Socket>);

impl ClientLiveness {
    pub fn address(&self) -> Option<String> {
        Some(self.0.peer_addr().ok()?.as_socket()?.ip().to_canonical().to_string())
    }

    pub fn has_client(&self) -> bool {
        let tcp = self.tcp();
        // What could not even leave this machine is retried as a probe.
        tcp.tcpi_retransmits.max(tcp.tcpi_probes) < UNANSWERED_RETRIES
    }

    /// For a way in that can write nothing until its answer is there. The kernel then sends the heartbeat.
    pub fn probe(&self) {
        let each_second = Duration::from_secs(1);
        _ = self.0.set_tcp_keepalive(&TcpKeepalive::new().with_time(each_second).with_interval(each_second));
    }

    pub fn bytes_received(&self) -> u64 {
        self.tcp().tcpi_bytes_received
    }

    fn tcp(&self) -> libc::tcp_info {
        // SAFETY: `tcp_info` is plain numbers, and the kernel writes no more of it than `length`.
        unsafe {
            let (mut tcp, mut length) =
                (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as _);
            libc::getsockopt(
                self.0.as_raw_fd(),
                libc::SOL_TCP,
                libc::TCP_INFO,
                (&raw mut tcp).cast(),
                &mut length,
            );
            tcp
        }
    }
}
