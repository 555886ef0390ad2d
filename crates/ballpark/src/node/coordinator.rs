//! `ballpark coordinator`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use ballpark_catalog::{Backend, Settings, Signer};
use ballpark_cluster::{Coordinator, CoordinatorOptions, LayoutOptions, UpkeepOptions};
use ballpark_error::Result;
use ballpark_lake::Places;
use ballpark_server::{Tls, Tokens};
use ballpark_transport::Credentials;
use tokio_util::sync::CancellationToken;

use super::credentials::{CATALOG_FOLDER, coordinators_key};
use super::idle::KEEP_FREED;
use super::oidc::OidcFlags;
use super::{
    AddressFlags, MemoryFlags, NodeFlags, announce_ready, catalog_access, cores, listen, occupy,
    start_logging, until_stopped,
};

const FIRST_PARTITIONS: u32 = 32;
const HISTORY_SECONDS: i64 = 900;
/// One thread reads so many to exact in a third of a second, and a sample of them costs more than its visits do.
const PARTITION_ROWS: u64 = 16_000_000;
/// How long a coordinator that is catching up keeps its port for clients closed.
const SILENT_FOR: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct CoordinatorCommand {
    #[command(flatten)]
    node: NodeFlags,
    #[command(flatten)]
    addresses: AddressFlags,
    #[command(flatten)]
    memory: MemoryFlags,
    /// Where to listen for clients
    #[arg(long, env = "BALLPARK_CLIENTS", default_value = "127.0.0.1:7700")]
    clients: SocketAddr,
    // Keeps tokens and rows from whoever can see the network; its cost in speed was not measured. Off because
    // it needs a certificate, and clients are on loopback by default. Turn it on with any other `--clients`.
    // See journal/checks/tls-on-the-client-port.md.
    /// A PEM certificate chain. With it, clients must use TLS
    #[arg(long, env = "BALLPARK_TLS_CERTIFICATE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM key
    #[arg(long, env = "BALLPARK_TLS_KEY", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The file of clients' tokens [default: `tokens` among the credentials]
    #[arg(long, env = "BALLPARK_TOKENS")]
    tokens: Option<PathBuf>,
    /// The HOST:PORT of every member of an etcd catalog, with commas
    #[arg(long, env = "BALLPARK_ETCD", value_delimiter = ',', conflicts_with = "catalog_dir")]
    etcd: Vec<String>,
    /// The embedded catalog, for one machine [default without --etcd: in the data folder]
    #[arg(long, env = "BALLPARK_CATALOG_DIR")]
    catalog_dir: Option<PathBuf>,
    /// A power of two, for a new cluster [default: 32 at first, and more as the data grows]
    #[arg(long, env = "BALLPARK_PARTITIONS")]
    partitions: Option<u32>,
    /// Split the partitions once a table has more rows than this in each, until they are twice the workers
    /// [default: 16 million, or never if --partitions is given]
    #[arg(long, env = "BALLPARK_PARTITION_ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    partition_rows: Option<u64>,
    /// How many hosts keep each segment. Only a new cluster reads it
    #[arg(long, env = "BALLPARK_COPIES", default_value_t = 3)]
    copies: u32,
    // Gains loads before a second host has joined (nothing was measured). Off because the loss of that host
    // then loses what was acknowledged. Turn it on only for a cluster that is meant to have one host. See
    // journal/bugs/d11-one-host-unasked.md.
    /// Acknowledge loads while only one host has joined, and so with one copy
    #[arg(long, env = "BALLPARK_ALLOW_ONE_HOST")]
    allow_one_host: bool,
    // Gains service while too many workers are down to confirm the catalog (the wait saved was not measured).
    // Off because a catalog that was rolled back would answer without some loads. Turn it on for one start,
    // when those workers are gone for good. See journal/bugs/d14-answering-in-doubt.md.
    /// Serve without the workers that are not running. If the catalog is older than it was, loads may be lost
    #[arg(long, env = "BALLPARK_TRUST_CATALOG")]
    trust_catalog: bool,
    /// With --trust-catalog, give up these too, though their hosts do not answer: names of workers, hosts or zones
    #[arg(long, env = "BALLPARK_LOST_WORKERS", value_delimiter = ',', requires = "trust_catalog")]
    lost_workers: Vec<String>,
    // Lets an empty catalog serve, which has no gain to measure. Off because a lost catalog looks just the
    // same, and would answer without the old rows. Turn it on once, to found a cluster. See
    // journal/bugs/d10-founding-with-every-old-disk-down.md.
    /// If the catalog is empty, found a cluster. Give it only at the first start, or a lost catalog is taken for a new one
    #[arg(long, env = "BALLPARK_NEW_CLUSTER")]
    new_cluster: bool,
    // Spares the client and the coordinator a load's rows: for 32 million, 0.4 and 0.3 core-seconds where
    // they took 5.6 and 10.7, though on one machine only 9.0 s for 11.2. Off because it lends the workers'
    // credentials to every loader. Turn it on for large loads, from places that all loaders may read. See
    // journal/loading-from-object-stores.md.
    /// A place such as s3://bucket/folder, from which workers may load with their own credentials. May be repeated
    #[arg(long, env = "BALLPARK_ALLOW_SOURCE", value_name = "PLACE", value_delimiter = ',')]
    allow_source: Vec<String>,
    // Has each worker move its own share of a backup's bytes, which otherwise all pass through a coordinator and the command.
    // Off because it lends the workers' credentials to every admin. Turn it on for any backup in a bucket. See
    // journal/backups-keep-their-versions.md.
    /// A place such as s3://bucket/backups, where workers may write and read backups with their own credentials. May be repeated
    #[arg(long, env = "BALLPARK_ALLOW_BACKUP", value_name = "PLACE", value_delimiter = ',')]
    allow_backup: Vec<String>,
    /// For how long a replaced snapshot can still be read and resumed, and so keeps its files [default: 900]
    #[arg(long, env = "BALLPARK_HISTORY_SECONDS", value_parser = 1..=30 * 86_400)]
    history_seconds: Option<i64>,
    /// For how long an earlier version of a table can be read and restored [default: a day, or a --history-seconds that is longer, or below 900, but no longer than --purge-seconds]
    #[arg(long, env = "BALLPARK_VERSIONS_SECONDS", value_parser = 0..=366 * 86_400)]
    versions_seconds: Option<i64>,
    /// How long after its deletion a row's segment is built again without it, at the latest
    #[arg(long, env = "BALLPARK_PURGE_SECONDS", default_value_t = 6 * 86_400)]
    purge_seconds: u32,
    /// A segment is built again sooner once this percentage of its rows is deleted
    #[arg(long, env = "BALLPARK_PURGE_PERCENT", default_value_t = 20, value_parser = 1..=100)]
    purge_percent: i64,
    /// For how long a worker may be silent before its copies are made again elsewhere
    #[arg(long, env = "BALLPARK_AWAY_SECONDS", default_value_t = 60)]
    away_seconds: u32,
    /// The most MiB a second that repair and rebalancing send to one worker
    #[arg(long, env = "BALLPARK_REPAIR_RATE", default_value_t = 200, value_parser = 1..=1 << 20)]
    repair_rate: i64,
    /// Whether the cluster builds projections for the queries that it sees
    #[arg(long, env = "BALLPARK_LAYOUT", default_value = "auto")]
    layout: Layout,
    /// The disk that projections may take, in percent of what the tables do
    #[arg(long, env = "BALLPARK_PROJECTION_BUDGET", default_value_t = 100)]
    projection_budget: u32,
    /// For how long a projection that the cluster has built may go unread before it is dropped
    #[arg(long, env = "BALLPARK_UNUSED_SECONDS", default_value_t = 7 * 86_400)]
    unused_seconds: u64,
    /// The most rows of a table that every worker keeps for joins; a larger one is stored beside the rows that join it [default: 64000000]
    #[arg(long, env = "BALLPARK_REPLICATED_ROWS")]
    replicated_rows: Option<u64>,
    /// The most MiB that the groups of all running queries may take [default: an eighth of the machine]
    #[arg(long, env = "BALLPARK_QUERY_MEMORY")]
    query_memory: Option<u32>,
    // Gains cache hits where the data outgrows memory. The one run (305 answers in 90 s, against 154 in 120
    // s, in journal/checks/beyond-memory.md) also had queries share their samples, so the gain by itself is not
    // known. Off until workers are short of memory, since it leaves the other copies idle and cold. Force it
    // on if the data is known not to fit. See journal/bugs/i14-shared-samples.md.
    /// Whether each partition is read at one holder, where queries find what others have read [default: while workers are short of memory]
    #[arg(long, env = "BALLPARK_SHARE_READS")]
    share_reads: Option<bool>,
    #[command(flatten)]
    oidc: OidcFlags,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Layout {
    /// It keeps further copies of some columns, within a budget
    Auto,
    /// Each table has only the layout that its loads declared
    Fixed,
}

impl CoordinatorCommand {
    pub fn network_threads(&self) -> usize {
        cores().clamp(2, 16)
    }

    pub async fn run(self) -> Result<()> {
        start_logging(&self.node.name);
        self.memory.apply();
        let _folder = occupy(&self.node.data_dir)?;
        let own = self.node.credentials.join(CATALOG_FOLDER);
        let credentials = Credentials::of_coordinator(&self.node.credentials, &own)?;
        let tokens = Tokens::open(&self.tokens.clone().unwrap_or(self.node.credentials.join("tokens")))?;
        let oidc = self.oidc.options(&self.node.credentials)?;
        let tls = self.tls_certificate.as_ref().zip(self.tls_key.as_ref());
        let tls = tls.map(|(certificate, key)| Tls::load(certificate, key)).transpose()?;
        if tls.is_none() && !self.clients.ip().is_loopback() {
            tracing::warn!("tokens and rows will cross the network in the clear; add --tls-certificate");
        }
        let (nodes, address) = self.addresses.bind(7701)?;
        let coordinator = Coordinator::open(&self.options(address)?, &credentials).await?;

        // Clients are drained first: their queries need the rest of the node to the end.
        let (shutdown, drained) = (CancellationToken::new(), CancellationToken::new());
        let serving_clients = async {
            let _then = drained.drop_guard_ref();
            // One that has to wait long for the workers tells its clients why.
            let catching_up = tokio::time::timeout(SILENT_FOR, coordinator.until_caught_up());
            if shutdown.run_until_cancelled(catching_up).await.is_none() {
                return Ok(());
            }
            let clients = listen(self.clients)?;
            let ready = async {
                coordinator.until_caught_up().await;
                announce_ready();
                std::future::pending().await
            };
            // SIGTERM waits for queries and loads to end. Ctrl-C does not.
            let served = tokio::select! {
                served = ballpark_server::serve(clients, coordinator.clone(), tokens, oidc, tls, shutdown.clone()) => served,
                interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
                never = ready => never,
            };
            coordinator.hand_over_history().await;
            served
        };
        let serving_nodes = coordinator.run(nodes, &credentials, drained.clone());
        until_stopped(&shutdown, KEEP_FREED, async {
            tokio::try_join!(serving_clients, serving_nodes).map(drop)
        })
        .await
    }

    fn options(&self, address: String) -> Result<CoordinatorOptions> {
        let backend = if self.etcd.is_empty() {
            let dir = self.catalog_dir.clone().unwrap_or(self.node.data_dir.join("catalog"));
            tracing::warn!(dir = %dir.display(), "the embedded catalog serves only while this machine does");
            Backend::Embedded(dir)
        } else {
            Backend::Etcd(catalog_access(&self.node.credentials, self.etcd.clone())?)
        };
        let usual_versions_seconds = usual_versions_seconds(self.history_seconds, self.purge_seconds);
        Ok(CoordinatorOptions {
            name: self.node.name.clone(),
            exact_limits: self.memory.exact_limits(),
            address,
            dir: self.node.data_dir.clone(),
            backend,
            signer: Signer::new(coordinators_key(&self.node.credentials)?.as_bytes()),
            settings: Settings {
                partitions: self.partitions.unwrap_or(FIRST_PARTITIONS),
                copies: self.copies,
            },
            history: Duration::from_secs(self.history_seconds.unwrap_or(HISTORY_SECONDS).unsigned_abs()),
            allow_one_host: self.allow_one_host,
            trust_catalog: self.trust_catalog,
            lost_workers: self.lost_workers.clone(),
            new_cluster: self.new_cluster,
            allowed_sources: Places::new(&self.allow_source)?,
            backup_places: Places::new(&self.allow_backup)?,
            share_reads: self.share_reads,
            query_memory: self.query_memory.map(|mebibytes| (mebibytes as usize) << 20),
            layout: LayoutOptions {
                budget: if self.layout == Layout::Auto {
                    f64::from(self.projection_budget) / 100.0
                } else {
                    0.0
                },
                unused_after: Duration::from_secs(self.unused_seconds),
                replicated_rows: self.replicated_rows,
            },
            upkeep: UpkeepOptions {
                partition_rows: self.partition_rows.or(self.partitions.is_none().then_some(PARTITION_ROWS)),
                purge_percent: self.purge_percent.unsigned_abs(),
                keep_versions: Duration::from_secs(
                    self.versions_seconds.unwrap_or(usual_versions_seconds).unsigned_abs(),
                ),
                purge_after: Duration::from_secs(self.purge_seconds.into()),
                away_after: Duration::from_secs(self.away_seconds.into()),
                bytes_per_second: self.repair_rate.unsigned_abs() << 20,
            },
        })
    }
}

/// Whoever has asked for deleted rows to leave the disks sooner does not want them kept for a day.
fn usual_versions_seconds(history: Option<i64>, purge: u32) -> i64 {
    history.filter(|it| !(HISTORY_SECONDS..86_400).contains(it)).unwrap_or(86_400).min(purge.into())
}

#[test]
fn a_longer_history_never_shortens_the_versions() {
    let kept = [None, Some(60), Some(3600), Some(200_000)].map(|it| usual_versions_seconds(it, 500_000));
    assert_eq!(kept, [86_400, 60, 86_400, 200_000]);
}
