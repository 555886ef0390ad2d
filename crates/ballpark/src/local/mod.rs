//! `ballpark cluster`: a whole cluster on one machine, with a real process for each node.
//!
//! Nothing stays behind to supervise. Each command reads `cluster.json`, starts or stops some processes
//! with the flags that an operator would give them, and writes down what it did.

mod embedded;
mod manifest;
mod ports;
mod process;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Credentials, Peers};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use tokio::process::Child;
use tokio::time::timeout;

use crate::client::Client;
use crate::node::{CredentialsCommand, Layout, answers_with_quorum, catalog_access};
pub use embedded::Embedded;
use manifest::{Manifest, Move, Node, Role};
use ports::Claims;

/// For a whole cluster to serve, on a busy machine.
const UP_WITHIN: Duration = Duration::from_secs(120);
/// For one node to serve. It may be waiting for others that are paused or cut off.
const START_WITHIN: Duration = Duration::from_secs(5);
/// For one that is waiting for stopped nodes, to fail if it is going to. Whoever called us has yet to start
/// those, so to wait until it serves would only hold them up.
const FAIL_WITHIN: Duration = Duration::from_millis(200);
/// For a client that one coordinator has just refused, to get to the next before that is stopped too.
const CLIENTS_MOVE_WITHIN: Duration = Duration::from_secs(1);
/// For a process that was just killed to let go of its files.
const DEATH_TAKES: Duration = Duration::from_secs(5);
/// For one that was just asked to stop, unless it has long queries to finish.
const STOP_WITHIN: Duration = Duration::from_secs(30);

/// For nodes that may be busy, or electing a leader.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// For a status, which itself waits a second for nodes that do not answer.
const STATUS_WITHIN: Duration = Duration::from_secs(3);

/// So many workers to a core are started with `--crowded`.
const CROWDED: usize = 4;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Make a cluster and start it, or start again the one that is in the folder, with its data
    Up(Up),
    /// Start one stopped node again, on whatever its folder now holds
    Start(OneNode),
    /// Stop one node, once the queries and loads that it has taken have ended
    Stop(OneNode),
    /// Stop and start every node in turn, while the cluster serves
    Restart(Folder),
    /// Add a worker, and print its name
    Add {
        #[command(flatten)]
        folder: Folder,
        /// The simulated host to put it on [default: a new one]
        #[arg(long)]
        host: Option<String>,
        /// The simulated zone to put it in [default: its host's, or else the one with the fewest workers]
        #[arg(long)]
        zone: Option<String>,
    },
    /// Stop every node at once. The data stays
    Down(Folder),
    /// Keep the embedded cluster up until standard input closes, and print its address. Clients do this themselves
    Hold,
}

#[derive(clap::Args)]
pub struct Folder {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct OneNode {
    #[command(flatten)]
    folder: Folder,
    /// As in cluster.json: worker-0, say
    name: String,
}

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    folder: Folder,
    /// How many workers
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// How many simulated hosts to deal the workers over [default: one each]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    hosts: Option<u32>,
    /// How many simulated zones to deal the hosts over [default: none]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    zones: Option<u32>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    coordinators: u32,
    /// How many hosts keep each segment, as far as there are hosts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    copies: u32,
    #[arg(long, default_value = "embedded")]
    catalog: CatalogKind,
    /// Whether the cluster builds projections for the queries that it sees
    #[arg(long, env = "BALLPARK_LAYOUT", default_value = "auto")]
    layout: Layout,
    /// A power of two [default: 32 at first, and more as the data grows]
    #[arg(long)]
    partitions: Option<u32>,
    /// One more flag for every coordinator, such as --history-seconds=60. May be repeated
    #[arg(long, allow_hyphen_values = true)]
    coordinator_flag: Vec<String>,
    /// The same for every worker
    #[arg(long, allow_hyphen_values = true)]
    worker_flag: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum CatalogKind {
    /// One folder
    Embedded,
    /// Three etcd members
    Etcd,
}

impl ClusterCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Up(up) => {
                if Manifest::read(&up.folder.dir).is_ok() {
                    eprintln!("Starting the cluster that is in {}, as it was made.", up.folder.dir.display());
                }
                up.start().await.map(|cluster| report(&cluster))
            }
            Self::Hold => embedded::hold().await,
            Self::Start(OneNode { folder, name }) => {
                let cluster = Manifest::read(&folder.dir)?;
                let within =
                    if lacks_others(&cluster, cluster.find(&name)?) { FAIL_WITHIN } else { START_WITHIN };
                match start(&folder.dir, &name, within, false).await {
                    Err(error) if error.code == Code::NotReady => {
                        eprintln!("{error}");
                        Ok(())
                    }
                    started => started.map(drop),
                }
            }
            Self::Stop(OneNode { folder, name }) => {
                let cluster = Manifest::read(&folder.dir)?;
                process::drain(&cluster, &cluster.nodes[cluster.find(&name)?]).await
            }
            Self::Restart(Folder { dir }) => restart(&dir).await,
            Self::Add { folder, host, zone } => {
                let (lock, mut cluster) = (manifest::lock(&folder.dir)?, Manifest::read(&folder.dir)?);
                let added = cluster.add(Role::Worker, host);
                cluster.nodes[added].zone = zone.or_else(|| cluster.zone_for(&cluster.nodes[added].host));
                launch(lock, &mut cluster, &[added], UP_WITHIN, false).await?;
                println!("{}", cluster.nodes[added].name);
                Ok(())
            }
            Self::Down(Folder { dir }) => down(&dir).await,
        }
    }
}

impl Up {
    async fn start(self) -> Result<Manifest> {
        let dir = &self.folder.dir;
        fs::create_dir_all(dir)?;
        let lock = manifest::lock(dir)?;
        let mut cluster = match Manifest::read(dir) {
            Err(error) if error.code == Code::NoCluster => self.describe()?,
            found => found?,
        };
        let is_stopping =
            |node: &&Node| process::is_running(&cluster, node) && process::is_stopping(&cluster, node);
        let stopping: Vec<_> = cluster.nodes.iter().filter(is_stopping).collect();
        if !process::ended(&cluster, &stopping, STOP_WITHIN).await {
            let message =
                "a node has been asked to stop, and has yet to; try again once its queries have ended";
            return Err(Error::transient(Code::NodeRunning, message));
        }
        let dying: Vec<_> = cluster.nodes.iter().filter(|node| process::is_dying(node)).collect();
        process::ended(&cluster, &dying, DEATH_TAKES).await;
        let is_stopped = |&node: &usize| !process::is_running(&cluster, &cluster.nodes[node]);
        let stopped: Vec<_> =
            (0..cluster.nodes.len()).filter(is_stopped).filter(|&at| !cluster.nodes[at].retired).collect();
        let unsettled = cluster.moved.is_some().then(|| manifest::text(dir)).transpose()?;
        if let Err(error) = launch(lock, &mut cluster, &stopped, UP_WITHIN, true).await {
            process::stop(&cluster, &stopped.iter().map(|&node| &cluster.nodes[node]).collect::<Vec<_>>())
                .await?;
            // The next start is a first one again.
            unsettled.map(|text| manifest::put_back(dir, &text)).transpose()?;
            return Err(error);
        }
        for Node { name, .. } in cluster.nodes.iter().filter(|node| node.retired) {
            eprintln!("{name} has left the cluster. `ballpark cluster start` would have it join again.");
        }
        Ok(cluster)
    }

    fn describe(&self) -> Result<Manifest> {
        let workers = self.workers;
        if self.partitions.is_some_and(|partitions| !partitions.is_power_of_two()) {
            return Err(Error::user(Code::BadSettings, "--partitions must be a power of two"));
        }
        let dir = std::path::absolute(&self.folder.dir)?;
        let tokens =
            CredentialsCommand { dir: dir.join("credentials"), catalog_hosts: Vec::new() }.generate()?;
        let token = tokens.admin.clone();
        let (copies, mut worker_flags) = (self.copies, self.worker_flag.clone());
        if workers as usize >= CROWDED * crate::node::cores() {
            worker_flags.push("--crowded".into());
        }
        let mut cluster = Manifest {
            urls: vec![],
            token,
            tokens,
            copies,
            worker_flags: Some(worker_flags),
            nodes: vec![],
            dir,
            moved: None,
        };
        let zone_of = |host: u32| self.zones.map(|zones| format!("zone-{}", host % zones));
        for member in 0..if self.catalog == CatalogKind::Etcd { 3 } else { 0 } {
            let added = cluster.add(Role::Catalog, None);
            cluster.nodes[added].zone = zone_of(member);
        }
        for coordinator in 0..self.coordinators {
            let added = cluster.add(Role::Coordinator, None);
            cluster.nodes[added].zone = zone_of(coordinator);
            cluster.nodes[added].flags.clone_from(&self.coordinator_flag);
            cluster.nodes[added].flags.extend(self.partitions.map(|count| format!("--partitions={count}")));
            let layout = if self.layout == Layout::Auto { "auto" } else { "fixed" };
            cluster.nodes[added].flags.push(format!("--layout={layout}"));
            if workers == 1 || self.hosts == Some(1) {
                cluster.nodes[added].flags.push("--allow-one-host".into());
            }
        }
        for worker in 0..workers {
            let host = worker % self.hosts.unwrap_or(workers);
            let added = cluster.add(Role::Worker, Some(format!("host-{host}")));
            cluster.nodes[added].zone = zone_of(host);
        }
        Ok(cluster)
    }
}

fn report(cluster: &Manifest) {
    let workers: Vec<_> = cluster.with_role(Role::Worker).filter(|worker| !worker.retired).collect();
    eprintln!("{} workers are up. To use them:", workers.len());
    eprintln!("  export BALLPARK_URL={} BALLPARK_TOKEN={}", cluster.urls.join(","), cluster.token);
    if cluster.copies == 1 || workers.iter().all(|worker| worker.host == workers[0].host) {
        eprintln!("Each row is kept on one host only: a lost disk loses data.");
    }
    if cluster.with_role(Role::Catalog).count() == 0 {
        eprintln!(
            "The embedded catalog is for one machine. `--catalog etcd` serves without any one of three."
        );
    }
}

/// How many hosts a coordinator can start without.
fn hosts_to_spare(cluster: &Manifest) -> usize {
    let hosts: HashSet<_> = cluster.with_role(Role::Worker).map(|worker| &worker.host).collect();
    usize::from(cluster.copies > 1 && hosts.len() > 1)
}

/// Whether the node, once started, may have to wait for others that are stopped.
fn lacks_others(cluster: &Manifest, node: usize) -> bool {
    let node = &cluster.nodes[node];
    let is_stopped =
        |other: &&Node| other.name != node.name && !other.retired && !process::is_running(cluster, other);
    let stopped = |role| cluster.with_role(role).filter(is_stopped);
    if node.role == Role::Catalog {
        return stopped(Role::Catalog).count() > 0;
    }
    let hosts: HashSet<_> = stopped(Role::Worker).map(|worker| &worker.host).collect();
    let (members, coordinators) = (stopped(Role::Catalog).count(), stopped(Role::Coordinator).count());
    let lacks_workers = hosts.len() > hosts_to_spare(cluster)
        || stopped(Role::Worker).count() == cluster.with_role(Role::Worker).count();
    members > 1
        || coordinators == cluster.with_role(Role::Coordinator).count()
        || lacks_workers
            && (node.role == Role::Coordinator || !cluster.with_role(Role::Coordinator).any(serves))
}

/// A coordinator that is waiting for the workers either does not listen yet, or says that it is not ready.
fn serves(coordinator: &Node) -> bool {
    let Ok(mut stream) = TcpStream::connect(coordinator.client_address()) else { return false };
    let mut status = [0; 12];
    let asked = stream
        .set_read_timeout(Some(FAIL_WITHIN))
        .and_then(|()| stream.write_all(b"GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .and_then(|()| stream.read_exact(&mut status));
    asked.is_err() || !status.ends_with(b"503")
}

/// Returns whether it serves, as it does unless it has retired.
async fn start(dir: &Path, name: &str, within: Duration, unless_retired: bool) -> Result<bool> {
    let (lock, mut cluster) = (manifest::lock(dir)?, Manifest::read(dir)?);
    let node = cluster.find(name)?;
    if !process::ended(&cluster, &[&cluster.nodes[node]], DEATH_TAKES).await {
        return Err(Error::user(Code::NodeRunning, format!("{name} is running already")));
    }
    launch(lock, &mut cluster, &[node], within, unless_retired).await?;
    Ok(!cluster.nodes[node].retired)
}

/// Starts the nodes, records their processes, and waits until they serve. With `unless_retired`, a worker may turn out
/// to have left the cluster instead.
async fn launch(
    lock: File,
    cluster: &mut Manifest,
    nodes: &[usize],
    within: Duration,
    unless_retired: bool,
) -> Result<()> {
    let ports = cluster.nodes.iter().flat_map(|node| node.port..node.port + node.role.ports());
    let mut claims = Claims::new(&cluster.dir, ports.collect());
    if let Some(moved) = cluster.moved.take() {
        settle_in(moved, cluster, &mut claims).await?;
        // Its catalog has the original's address for each node until that node has joined.
        if (0..cluster.nodes.len()).any(|at| !cluster.nodes[at].retired && !nodes.contains(&at)) {
            let message =
                "this folder has been copied or moved, so first start all of it, with `ballpark cluster up`";
            return Err(Error::user(Code::CopiedCluster, message));
        }
    }
    for &node in nodes {
        cluster.nodes[node].retired = false;
        cluster.nodes[node].port = claim_port(&mut claims, &cluster.nodes[node]).await?;
    }
    let spawn = |&node: &usize| {
        let child = process::spawn(cluster, &cluster.nodes[node], unless_retired)?;
        cluster.nodes[node].pid = child.id().unwrap_or_default();
        Ok((node, child))
    };
    let mut children = Vec::new();
    let spawned: Result<()> = nodes.iter().map(spawn).try_for_each(|it| it.map(|child| children.push(child)));
    if let Err(error) = cluster.write() {
        // No client could find them.
        for (_, child) in &mut children {
            _ = child.kill().await;
        }
        return Err(error);
    }
    spawned?;
    drop(lock);

    let left =
        try_join_all(children.into_iter().map(|(at, child)| serves_or_has_left(cluster, at, child, within)));
    for at in left.await?.into_iter().flatten() {
        let _lock = manifest::lock(&cluster.dir)?;
        *cluster = Manifest::read(&cluster.dir)?;
        cluster.nodes[at].retired = true;
        cluster.write()?;
    }
    Ok(())
}

/// Returns the node if it has left.
async fn serves_or_has_left(
    cluster: &Manifest,
    at: usize,
    child: Child,
    within: Duration,
) -> Result<Option<usize>> {
    let node = &cluster.nodes[at];
    match timeout(within, process::ready(cluster, node, child)).await {
        Ok(Err(error)) if error.code == Code::Retired => Ok(Some(at)),
        Ok(ready) => ready.map(|()| None),
        Err(_) => {
            let message =
                format!("{} runs but does not serve yet. {}", node.name, process::last_words(cluster, node));
            Err(Error::transient(Code::NotReady, message))
        }
    }
}

/// A copy has its original's keys, and its catalog has that one's addresses. Their nodes must never meet. One that seems only to
/// have been moved may be a copy too, or have one.
async fn settle_in(
    Move { from, original, may_have_run }: Move,
    copy: &mut Manifest,
    claims: &mut Claims,
) -> Result<()> {
    let refuse = |why: String| {
        let message =
            format!("{} is a copy of {}, or was moved from there, {why}", copy.dir.display(), from.display());
        Err(Error::user(Code::CopiedCluster, message))
    };
    if may_have_run {
        let (here, there) = (json!(copy.dir), json!(from));
        return refuse(format!(
            "and if an earlier release has started it here, its newest data is there; add to cluster.json \"dir\": {here} \
             to go on with the data there, or \"dir\": {there} to use the data here"
        ));
    }
    let peers = Peers::new(&Credentials::load(copy.credentials())?);
    let answers =
        copy.nodes.iter().filter(|node| node.role != Role::Catalog).map(async |node| {
            matches!(timeout(DEATH_TAKES / 5, peers.ping(&node.address())).await, Ok(Ok(())))
        });
    let originals = || original.iter().flat_map(|its| its.nodes.iter().map(move |node| (its, node)));
    if join_all(answers).await.contains(&true)
        || originals().any(|(its, node)| process::is_running(its, node))
    {
        return refuse("and the nodes that were started there must be down at its first start".into());
    }
    let place = |node: &Node| fs::canonicalize(&node.data_dir).ok();
    let taken: HashSet<_> = originals().filter_map(|(_, node)| place(node)).collect();
    if let Some(node) = copy.nodes.iter().find(|node| place(node).is_some_and(|place| taken.contains(&place)))
    {
        return refuse(format!(
            "and would share the data of {}; copy that too, and edit cluster.json",
            node.name
        ));
    }
    // Members cannot move, so neither of two such clusters starts while the other runs.
    for node in copy.nodes.iter_mut().filter(|node| node.role != Role::Catalog) {
        node.port = claims.claim_any(node.role.ports())?;
    }
    claims.release();
    Ok(())
}

/// The port that the node had, so that clients find it again, or else a new one.
async fn claim_port(claims: &mut Claims, node: &Node) -> Result<u16> {
    if node.port != 0 {
        // A dying process closes its files in no fixed order. A member, which cannot move, waits longer.
        let patience = if node.role == Role::Catalog { DEATH_TAKES } else { DEATH_TAKES / 5 };
        let began = Instant::now();
        while began.elapsed() < patience {
            if claims.claim(node.port, node.role.ports()) {
                return Ok(node.port);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        if node.role == Role::Catalog {
            let message =
                format!("{} needs ports {} and {}, and one is in use", node.name, node.port, node.port + 1);
            return Err(Error::transient(Code::NoPorts, message));
        }
    }
    claims.claim_any(node.role.ports())
}

async fn restart(dir: &Path) -> Result<()> {
    let mut cluster = Manifest::read(dir)?;
    // Nobody waits for a worker that has retired, and to start it would have it join again.
    let retired = retired_workers(&cluster).await.unwrap_or_default();
    let left: HashSet<_> = retired.into_iter().map(|at| cluster.nodes[at].name.clone()).collect();
    cluster.nodes.retain(|node| !left.contains(&node.name));
    for at in (0..cluster.nodes.len()).filter(|&at| process::is_running(&cluster, &cluster.nodes[at])) {
        require_others(&cluster, at)?;
    }
    for node in &cluster.nodes.clone() {
        let at = cluster.find(&node.name)?;
        if !process::is_running(&cluster, node) {
            continue;
        }
        // Another may have died since.
        require_others(&cluster, at)?;
        match node.role {
            Role::Catalog => require_members(&cluster).await?,
            Role::Coordinator => require_workers(&cluster).await?,
            Role::Worker => {}
        }
        process::drain(&cluster, node).await?;
        if !start(dir, &node.name, UP_WITHIN, true).await? {
            eprintln!("{} has retired.", node.name);
            cluster.nodes.remove(at);
            continue;
        }
        eprintln!("{} is back.", node.name);
        if node.role == Role::Coordinator {
            tokio::time::sleep(CLIENTS_MOVE_WITHIN).await;
        }
    }
    Ok(())
}

/// The indexes of the workers that the catalog does not list, though they have been members.
async fn retired_workers(cluster: &Manifest) -> Option<Vec<usize>> {
    let status = Client::new(&cluster.urls, &cluster.token)
        .ok()?
        .status()
        .await
        .ok()
        .filter(|it| it.catalog_answers)?;
    let has_left = |node: &Node| {
        node.role == Role::Worker
            && status.workers.iter().all(|worker| worker.name != node.name)
            && (ballpark_cluster::has_joined(&node.data_dir) || !process::is_running(cluster, node))
    };
    Some((0..cluster.nodes.len()).filter(|&at| has_left(&cluster.nodes[at])).collect())
}

/// One that runs may yet be hung, and the catalog would then have no quorum without another.
async fn require_members(cluster: &Manifest) -> Result<()> {
    let (access, began) = (catalog_access(&cluster.credentials(), Vec::new())?, Instant::now());
    for member in cluster.with_role(Role::Catalog) {
        while !answers_with_quorum(&access, &member.address()).await {
            if began.elapsed() > ANSWER_WITHIN {
                let message = format!("{} does not answer, so no other member can be restarted", member.name);
                return Err(Error::transient(Code::NodesStopped, message));
            }
            tokio::time::sleep(FAIL_WITHIN).await;
        }
    }
    Ok(())
}

/// The same for the workers that a coordinator would wait for.
async fn require_workers(cluster: &Manifest) -> Result<()> {
    let (peers, began) = (Peers::new(&Credentials::load(cluster.credentials())?), Instant::now());
    let mut silent: Vec<_> = cluster.with_role(Role::Worker).collect();
    loop {
        let answers =
            silent.iter().map(async |worker| timeout(ANSWER_WITHIN / 5, peers.ping(&worker.address())).await);
        let answers = join_all(answers).await;
        let mut failures = answers.iter().flatten().filter_map(|answer| answer.as_ref().err());
        let mismatch = failures.find(|error| error.code == Code::ProtocolMismatch).cloned();
        silent = silent
            .into_iter()
            .zip(answers)
            .filter(|(_, it)| !matches!(it, Ok(Ok(()))))
            .map(|(it, _)| it)
            .collect();
        if silent.iter().map(|worker| &worker.host).collect::<HashSet<_>>().len() <= hosts_to_spare(cluster) {
            return Ok(());
        }
        if began.elapsed() > ANSWER_WITHIN {
            let message = format!("{} does not answer, so a coordinator might not come back", silent[0].name);
            return Err(mismatch.unwrap_or(Error::transient(Code::NodesStopped, message)));
        }
        tokio::time::sleep(FAIL_WITHIN).await;
    }
}

/// A node that might not serve again is better left running.
fn require_others(cluster: &Manifest, node: usize) -> Result<()> {
    if !lacks_others(cluster, node) {
        return Ok(());
    }
    let stopped = cluster.nodes.iter().filter(|node| !process::is_running(cluster, node));
    let (name, stopped) =
        (&cluster.nodes[node].name, Vec::from_iter(stopped.map(|node| &*node.name)).join(", "));
    let message = format!("{name} might not come back without {stopped}; first run `ballpark cluster up`");
    Err(Error::user(Code::NodesStopped, message))
}

async fn down(dir: &Path) -> Result<()> {
    let (_lock, mut cluster) = (manifest::lock(dir)?, Manifest::read(dir)?);
    // Once it is down, there is nobody to ask.
    if cluster.moved.is_none()
        && cluster.with_role(Role::Worker).count() > 1
        && cluster.with_role(Role::Coordinator).any(|node| process::is_running(&cluster, node))
        && let Ok(Some(retired)) = timeout(STATUS_WITHIN, retired_workers(&cluster)).await
        && !retired.is_empty()
    {
        retired.into_iter().for_each(|at| cluster.nodes[at].retired = true);
        if let Err(error) = cluster.write() {
            eprintln!("warning: could not note which workers have been retired: {error}");
        }
    }
    for role in [Role::Coordinator, Role::Worker] {
        process::stop(&cluster, &cluster.with_role(role).collect::<Vec<_>>()).await?;
    }
    // One at a time: a leader that stops hands over first, and would wait for an heir that is gone.
    for member in cluster.with_role(Role::Catalog) {
        process::stop(&cluster, &[member]).await?;
    }
    Ok(())
}
