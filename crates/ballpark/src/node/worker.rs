//! `ballpark worker`.

use std::path::PathBuf;

use ballpark_cluster::{WorkerNode, WorkerOptions};
use ballpark_error::Result;
use ballpark_transport::Credentials;
use tokio_util::sync::CancellationToken;

use super::credentials::CATALOG_FOLDER;
use super::idle::{KEEP_FREED, KEEP_FREED_IF_CROWDED};
use super::{
    AddressFlags, MemoryFlags, NodeFlags, announce_ready, cores, occupy, start_logging, until_stopped,
};

const FEW_CORES: usize = 2;
/// Any other thread then gets three times the share of a contended core.
const NICENESS: i32 = 5;

#[derive(clap::Args)]
pub struct WorkerCommand {
    #[command(flatten)]
    node: NodeFlags,
    #[command(flatten)]
    addresses: AddressFlags,
    #[command(flatten)]
    memory: MemoryFlags,
    /// The machine that this runs on. Copies go to different hosts, so the workers of one machine must agree
    #[arg(long, env = "BALLPARK_HOST")]
    host: String,
    /// The rack or availability zone of that machine. Copies go to different zones [default: each host is its own]
    #[arg(long, env = "BALLPARK_ZONE")]
    zone: Option<String>,
    /// The HOST:PORT at which some coordinators listen for nodes, with commas
    #[arg(long, env = "BALLPARK_JOIN", value_delimiter = ',', default_value = "127.0.0.1:7701")]
    join: Vec<String>,
    /// Where to hold up to 4 GiB of segments that were fetched to be read. The workers of one machine should share
    /// it [default: in the data folder]
    #[arg(long, env = "BALLPARK_CACHE_DIR")]
    cache_dir: Option<PathBuf>,
    /// How many threads may compute at once
    #[arg(long, env = "BALLPARK_THREADS", default_value_t = cores())]
    threads: usize,
    // With four background threads to a core, it cut the p99 to a usable answer from 2.68 s to 1.71 s. Off
    // because idle time is none at all on a machine that something else keeps busy. Turn it on where several
    // workers share each core, and nothing else does. See journal/rounds-on-a-thousand-workers.md.
    /// This machine runs several workers to each core, so queries that run on to exact take only its idle time
    #[arg(long, env = "BALLPARK_CROWDED")]
    crowded: bool,
    /// MiB for all shuffled joins together. What does not fit spills or waits [default: 1/4 of the machine's]
    #[arg(long, env = "BALLPARK_SHUFFLE_MEMORY")]
    shuffle_memory: Option<usize>,
    /// If this worker has left the cluster, end instead of joining as a new one. It is for `ballpark cluster up`
    #[arg(long, env = "BALLPARK_UNLESS_RETIRED", hide = true)]
    unless_retired: bool,
}

impl WorkerCommand {
    /// Few: computing is done elsewhere, and a thousand workers may share a host.
    pub fn network_threads(&self) -> usize {
        (self.threads / 4).clamp(2, 8)
    }

    /// A coordinator or a catalog member may share the machine. Where its cores are few or its workers many, the threads that compute would
    /// leave those too little to answer a burst of queries in time. Call this before any thread starts, so that all inherit it
    /// but the one for pulses.
    pub fn give_way_to_other_nodes(&self) {
        if cores() <= FEW_CORES || self.crowded {
            ballpark_transport::start_pulse_thread();
            // SAFETY: it takes and returns plain integers.
            unsafe { nix::libc::nice(NICENESS) };
        }
    }

    pub async fn run(self) -> Result<()> {
        let Self {
            node,
            addresses,
            memory,
            host,
            zone,
            join,
            cache_dir,
            threads,
            crowded,
            shuffle_memory,
            unless_retired,
        } = self;
        start_logging(&node.name);
        memory.apply();
        let _folder = occupy(&node.data_dir)?;
        let credentials = Credentials::of_worker(&node.credentials, &node.credentials.join(CATALOG_FOLDER))?;
        let (listener, address) = addresses.bind(7702)?;
        let options = WorkerOptions {
            name: node.name,
            host,
            zone: zone.filter(|zone| !zone.is_empty()),
            address,
            cache_dir: cache_dir.unwrap_or(node.data_dir.join("cache")),
            dir: node.data_dir,
            threads: threads.max(1),
            is_crowded: crowded,
            exact_limits: memory.exact_limits(),
            shuffle_memory: shuffle_memory.map(|mib| mib << 20),
            unless_retired,
        };
        let worker = WorkerNode::open(options, &credentials)?;

        let shutdown = CancellationToken::new();
        let joining = worker.belong(&join, announce_ready);
        let joining = async {
            shutdown.run_until_cancelled(joining).await.transpose()?;
            worker.take_leave(&join).await;
            Ok(())
        };
        let serving = worker.run(listener, &credentials, shutdown.clone());
        let keep_freed = if crowded { KEEP_FREED_IF_CROWDED } else { KEEP_FREED };
        until_stopped(&shutdown, keep_freed, async { tokio::try_join!(serving, joining).map(drop) }).await
    }
}
