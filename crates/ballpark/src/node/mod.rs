//! The three kinds of node as programs: their flags, their logs, and how they start and stop.
//!
//! A node logs JSON lines to stderr. A worker or a coordinator prints the one word `ready` to stdout once
//! it serves, and on SIGTERM lets the requests under way finish.

mod coordinator;
mod credentials;
mod ending;
mod idle;
mod member;
mod oidc;
mod worker;

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ballpark_cluster::ExactLimits;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::create_synced_folder;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

pub use coordinator::{CoordinatorCommand, Layout};
pub use credentials::{CredentialsCommand, FirstTokens, catalog_access};
pub use ending::ENDED_BY;
pub use member::{MemberCommand, answers_with_quorum};
pub use worker::WorkerCommand;

/// The exit status of a node that ends because it has been retired.
pub const RETIRED_STATUS: u8 = 3;

/// A coordinator's queue of connections must hold a whole cluster's workers, starting at once.
const BACKLOG: u32 = 4096;

#[derive(clap::Args)]
struct NodeFlags {
    /// Unique in the cluster, and the same after a restart
    #[arg(long, env = "BALLPARK_NAME")]
    name: String,
    /// This node's own folder
    #[arg(long, env = "BALLPARK_DATA_DIR")]
    data_dir: PathBuf,
    /// The folder made by `ballpark credentials`
    #[arg(long, env = "BALLPARK_CREDENTIALS")]
    credentials: PathBuf,
}

#[derive(clap::Args)]
struct MemoryFlags {
    /// MiB that queries and loads must keep this node within. Every other budget is a share of it [default: the machine's]
    #[arg(long, env = "BALLPARK_MEMORY")]
    memory: Option<u32>,
    /// MiB that an exact-only query may hold here before it spills [default: 512 a thread, up to an eighth of
    /// --memory]
    #[arg(long, env = "BALLPARK_EXACT_MEMORY")]
    exact_memory: Option<u32>,
    /// MiB that it may spill [default: an eighth of the disk that is free]
    #[arg(long, env = "BALLPARK_EXACT_SPILL")]
    exact_spill: Option<u32>,
}

impl MemoryFlags {
    fn apply(&self) {
        if let Some(mebibytes) = self.memory {
            ballpark_memory::limit_to((mebibytes as usize) << 20);
        }
        ballpark_memory::choose_page_size();
    }

    fn exact_limits(&self) -> ExactLimits {
        ExactLimits {
            memory: self.exact_memory.map(|mebibytes| (mebibytes as usize) << 20),
            spill: self.exact_spill.map(|mebibytes| u64::from(mebibytes) << 20),
        }
    }
}

#[derive(clap::Args)]
struct AddressFlags {
    /// Where to listen for other nodes [default: loopback, port 7701 for a coordinator and 7702 for a worker]
    #[arg(long, env = "BALLPARK_LISTEN")]
    listen: Option<SocketAddr>,
    /// The HOST:PORT at which other nodes reach this one [default: where it listens]
    #[arg(long, env = "BALLPARK_ADVERTISE")]
    advertise: Option<String>,
}

impl AddressFlags {
    /// The listener, and the address to give to other nodes.
    fn bind(&self, default_port: u16) -> Result<(TcpListener, String)> {
        let listener = listen(self.listen.unwrap_or(([127, 0, 0, 1], default_port).into()))?;
        let bound = listener.local_addr()?;
        if bound.ip().is_unspecified() && self.advertise.is_none() {
            return Err(Error::user(
                Code::BadSettings,
                format!("nobody can connect to {bound}; add --advertise"),
            ));
        }
        Ok((listener, self.advertise.clone().unwrap_or(bound.to_string())))
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map_err(|error| Error::from(error).during(format!("listening on {address}")))?;
    Ok(socket.listen(BACKLOG)?)
}

/// Keeps other nodes out of the folder for as long as the file is open.
fn occupy(dir: &Path) -> Result<File> {
    // It looks like a new worker's, and the sweep would take all its files for orphans.
    if dir.join(ballpark_cluster::Backup::LIST_FILE).exists() {
        let advice = "give the node a folder of its own, and run `ballpark restore`";
        return Err(Error::user(Code::BadSettings, format!("{} holds a backup; {advice}", dir.display())));
    }
    let open = || create_synced_folder(dir).and_then(|()| File::open(dir));
    let folder = open().map_err(|error| Error::from(error).during(format!("opening {}", dir.display())))?;
    let taken = |_| Error::user(Code::BadSettings, format!("another node is using {}", dir.display()));
    folder.try_lock().map_err(taken)?;
    Ok(folder)
}

/// `BALLPARK_LOG` chooses what is logged: `debug`, say, or `ballpark_query=debug,info`.
fn start_logging(name: &str) {
    let filter = EnvFilter::try_from_env("BALLPARK_LOG").unwrap_or_else(|_| "warn,ballpark=info".into());
    let logs = tracing_subscriber::fmt().json().flatten_event(true).with_span_list(false);
    // A full disk must not also cost a panic over the line that reports it.
    logs.log_internal_errors(false).with_env_filter(filter).with_writer(std::io::stderr).init();
    tracing::info!(node = name, version = env!("CARGO_PKG_VERSION"), pid = std::process::id(), "starting");
    ending::log_fatal_signals();
}

fn announce_ready() {
    tracing::info!("ready");
    // Whoever started this node may have stopped listening.
    let _ = writeln!(std::io::stdout(), "ready");
}

/// Runs a node to its end. SIGTERM or Ctrl-C cancels `shutdown`, which the node must heed.
async fn until_stopped(
    shutdown: &CancellationToken,
    keep_freed: Duration,
    node: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut node = std::pin::pin!(node);
    tokio::select! {
        ended = &mut node => return ended.and(Err(Error::bug("this node's work has ended, though nobody stopped it"))),
        never = idle::return_memory(keep_freed) => match never {},
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!(pid = std::process::id(), "stopping");
    shutdown.cancel();
    node.await
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
