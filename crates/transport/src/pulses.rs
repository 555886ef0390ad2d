//! The thread that sends and answers pulses, and does nothing else.
//!
//! The network's threads encrypt rows, decode tasks and shake hands, and may have seconds of that queued on a starved
//! machine. This one is nearly always asleep, so the kernel runs it soon whenever it wakes. It also accepts connections,
//! in order to keep those that carry only pulses.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::Instant;

/// A connection for pulses begins with this byte, which no record of TLS does.
pub(crate) const MARK: u8 = b'P';
/// A node whose network threads do nothing for so long is not busy, but stuck.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// What a connection carries, and so which threads drive it at both ends.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lane {
    Requests,
    Pulses,
}

pub(crate) fn thread() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let built = Builder::new_multi_thread().worker_threads(1).thread_name("pulses").enable_all().build();
        built.expect("a process that has just started can have a thread")
    });
    RUNTIME.handle()
}

/// It starts by itself when it is needed. A process that lowers its own priority starts it before.
pub fn start_pulse_thread() {
    thread();
}

/// Waits for a connection's first byte, and takes that if it is the mark.
pub(crate) async fn take_mark(socket: &mut TcpStream) -> io::Result<bool> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [MARK] { socket.read_u8().await.map(|_| true) } else { Ok(false) }
}

/// Keeps a node from answering pulses while it could answer nothing else, since its askers would then wait for ever.
pub(crate) struct Watchdog {
    network: Handle,
    /// When the network's threads were given a task that they have not run yet.
    unanswered_since: Arc<Mutex<Option<Instant>>>,
}

impl Watchdog {
    pub fn of(network: Handle) -> Self {
        Self { network, unanswered_since: Arc::default() }
    }

    pub async fn until_unstuck(&self) {
        let since = *self.unanswered_since.lock().get_or_insert_with(|| {
            let unanswered_since = self.unanswered_since.clone();
            self.network.spawn(async move { *unanswered_since.lock() = None });
            Instant::now()
        });
        if since.elapsed() > STUCK_AFTER {
            _ = self.network.spawn(async {}).await;
        }
    }
}
