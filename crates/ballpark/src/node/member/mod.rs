//! `ballpark catalog`: decides how an etcd member may start, and then becomes that etcd.
//!
//! Raft trusts a member to remember its votes and its log. One whose disk was wiped or rolled back can
//! help to elect a leader that lacks an acknowledged load, and from the inside a rolled-back disk looks
//! just like a crash. So no disk is trusted on its own word:
//!
//! - **While the others have a quorum**, the member has them remove its old identity, deletes its data
//!   and is added as a stranger. The catalog is small, so this takes about a second.
//! - **Without a quorum**, it waits until it can see every member. Those waiting compare their logs and
//!   start longest first, until a majority runs. That majority includes the longest log of all, which
//!   has every committed entry even if one disk lied. The rest then find a quorum.
//! - **A disk on which etcd cannot start** counts as one with no log. An etcd that refuses its settings ends the member
//!   before its disk is judged.
//! - **If every member is waiting and none has a log**, they found a new catalog.
//!
//! The price: with one member gone for good and another restarted, nothing starts until an operator
//! vouches for the disk with `--trust-disk`.

mod program;
mod raft_log;
mod room;
mod standing;
mod trial;

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::EtcdAccess;
use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Credentials, Peers, Request, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use self::program::{IMPOSSIBLE_FOLDER, Program, cannot_run, check_settings};
use self::raft_log::{LogEnd, log_end};
use self::standing::{Standing, next_standing};
use super::credentials::CATALOG_FOLDER;
use super::{NodeFlags, catalog_access, listen, occupy, start_logging};

const PATIENCE: Duration = Duration::from_millis(700);
/// A disk on which etcd could not start may only have been full.
const TRY_DISK_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct MemberCommand {
    #[command(flatten)]
    node: NodeFlags,
    /// Every member as NAME=HOST:PORT, with commas, and an IPv6 address in brackets. Coordinators use PORT, and
    /// members also PORT+1
    #[arg(long, env = "BALLPARK_MEMBERS", value_delimiter = ',', required = true)]
    members: Vec<Member>,
    /// The address to listen on, or ADDRESS:PORT if the port differs from the one that others use
    #[arg(long, env = "BALLPARK_LISTEN", default_value = "127.0.0.1")]
    listen: String,
    // Gains a start while another member is down (the wait saved was not measured). Off because a disk that
    // was rolled back could then outvote an acknowledged load. Turn it on for one start, when a member is
    // gone for good and no empty one can take its address. See journal/catalog-members.md.
    /// Start on this disk without asking the others. If it is older than it was, loads may be lost
    #[arg(long, env = "BALLPARK_TRUST_DISK")]
    trust_disk: bool,
    /// The etcd program, version 3.4 or later
    #[arg(long, env = "BALLPARK_ETCD_PROGRAM", default_value = "etcd")]
    etcd_program: PathBuf,
}

#[derive(Clone, PartialEq)]
struct Member {
    name: String,
    host: String,
    port: u16,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (name, address) = text.split_once('=')?;
            let (host, port) =
                address.rsplit_once(':').filter(|(host, _)| !host.contains(':') || host.starts_with('['))?;
            Some(Self {
                name: name.into(),
                host: host.into(),
                port: port.parse().ok().filter(|&port| port < u16::MAX)?,
            })
        };
        parse().ok_or("expected NAME=HOST:PORT, or NAME=[ADDRESS]:PORT for IPv6")
    }
}

impl Member {
    fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    fn peer_url(&self) -> String {
        format!("https://{}", self.peer_address())
    }
}

/// A member answers this on etcd's own port until it becomes etcd.
#[derive(Serialize, Deserialize)]
struct AskStanding;

impl Request for AskStanding {
    const METHOD: &'static str = "catalog-standing";
    type Reply = Standing;
}

/// Whether this member serves a linearizable read, which takes a quorum.
pub async fn answers_with_quorum(access: &EtcdAccess, member: &str) -> bool {
    let read = async { access.client(member).await.ok()?.get("ballpark", None).await.ok() };
    matches!(timeout(PATIENCE, read).await, Ok(Some(_)))
}

impl MemberCommand {
    /// Returns only with an error.
    pub async fn run(self) -> Result<()> {
        start_logging(&self.node.name);
        let _folder = occupy(&self.node.data_dir)?;
        let me = self.members.iter().position(|member| member.name == self.node.name);
        let me =
            me.ok_or_else(|| Error::user(Code::BadSettings, "--members must include this member's --name"))?;
        let listening = self.listen.parse().or(self
            .listen
            .trim_matches(['[', ']'])
            .parse()
            .map(|ip: IpAddr| (ip, self.members[me].port).into()));
        let listening =
            listening.map_err(|error| Error::user(Code::BadSettings, format!("--listen: {error}")))?;
        let credentials = Credentials::load(self.node.credentials.join(CATALOG_FOLDER))?;
        // Found out now, and not after this member's data has been deleted.
        let program = Program::find(&self.etcd_program)?;
        check_settings(self.etcd(&program, IMPOSSIBLE_FOLDER.as_ref(), me, listening, None)).await?;

        room::make_room_to_start(&self.node.data_dir, &self.etcd_dir());
        let log =
            if self.trust_disk { log_end(&self.etcd_dir())? } else { self.usable_log(&program).await? };
        let standing = Arc::new(Mutex::new(Standing::Waiting(log)));
        let told = standing.clone();
        let router = Router::new().call(move |AskStanding| std::future::ready(Ok(*told.lock())));
        let peers = Peers::new(&credentials);
        let joining = if self.trust_disk && log.is_some() {
            None
        } else {
            tokio::select! {
                failed = router.serve(listen(listening)?, &credentials, std::future::pending()) => return failed,
                joining = self.wait_for_turn(&program, me, &standing, &peers) => joining?,
            }
        };
        if let Err(error) = room::allocate_database(&self.etcd_dir()) {
            tracing::warn!(%error, "no room is set aside for etcd's database");
        }
        Err(cannot_run(&program.path, self.etcd(&program, &self.etcd_dir(), me, listening, joining).exec()))
    }

    fn etcd_dir(&self) -> PathBuf {
        self.node.data_dir.join("etcd")
    }

    async fn usable_log(&self, program: &Program) -> Result<Option<LogEnd>> {
        let (dir, access) = (self.etcd_dir(), catalog_access(&self.node.credentials, Vec::new())?);
        let is_usable = log_end(&dir)?.is_some()
            && trial::can_start(program, &self.node.data_dir, &dir, || {
                self.until_others_have_a_quorum(&access)
            })
            .await?;
        if is_usable { log_end(&dir) } else { Ok(None) }
    }

    async fn until_others_have_a_quorum(&self, access: &EtcdAccess) {
        let answers = async |member: &Member| answers_with_quorum(access, &member.address()).await;
        while !join_all(self.members.iter().map(answers)).await.contains(&true) {
            sleep(PATIENCE).await;
        }
    }

    /// Returns when etcd may start: with the members to join as a stranger, or else on what the disk holds.
    async fn wait_for_turn(
        &self,
        program: &Program,
        me: usize,
        standing: &Mutex<Standing>,
        peers: &Peers,
    ) -> Result<Option<Vec<Member>>> {
        let access = catalog_access(&self.node.credentials, Vec::new())?;
        let (mut logged, mut tried) = (Vec::new(), Instant::now());
        loop {
            if tried.elapsed() > TRY_DISK_EVERY && *standing.lock() == Standing::Waiting(None) {
                let log = self.usable_log(program).await?;
                (*standing.lock(), tried) = (Standing::Waiting(log), Instant::now());
            }
            let mut all = join_all(self.members.iter().map(|member| standing_of(member, peers))).await;
            all[me] = *standing.lock();
            let next = next_standing(me, &all);
            *standing.lock() = next;
            if all != logged {
                tracing::info!(members = ?all, "deciding how to start; without a quorum, every member must be in sight");
                logged.clone_from(&all);
            }
            if next == Standing::Running {
                tracing::info!("starting on this disk");
                return Ok(None);
            }
            let running =
                self.members.iter().zip(&all).filter(|(_, standing)| **standing == Standing::Running);
            let running: Vec<_> = running.map(|(member, _)| member.address()).collect();
            if running.len() > all.len() / 2 {
                match timeout(PATIENCE * 8, self.rejoin(me, &access, &running, standing)).await {
                    Ok(Ok(members)) => return Ok(Some(members)),
                    Ok(Err(error)) => tracing::warn!(%error, "could not rejoin yet"),
                    Err(_) => tracing::warn!("could not rejoin yet: the others did not answer"),
                }
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Safe to break off anywhere: the data goes only after a quorum has committed the removal.
    async fn rejoin(
        &self,
        me: usize,
        access: &EtcdAccess,
        running: &[String],
        standing: &Mutex<Standing>,
    ) -> Result<Vec<Member>> {
        let failure = |error| Error::transient(Code::CatalogUnavailable, error);
        let read_through_all = || join_all(running.iter().map(|member| answers_with_quorum(access, member)));
        let guide = read_through_all().await.iter().position(|&answered| answered);
        let guide =
            guide.ok_or_else(|| Error::transient(Code::CatalogUnavailable, "the others have no quorum"))?;
        let mut guide = access.client(&running[guide]).await?;
        let url = self.members[me].peer_url();
        for old in guide.member_list().await.map_err(failure)?.members() {
            if old.name() == self.node.name || old.peer_urls().contains(&url) {
                guide.member_remove(old.id()).await.map_err(failure)?;
            }
        }
        *standing.lock() = Standing::Waiting(None);
        if self.etcd_dir().exists() {
            fs::remove_dir_all(self.etcd_dir())?;
        }
        // A leader that has yet to apply the removal would drop the addition, and never answer.
        read_through_all().await;
        let added = guide.member_add([url], None).await.map_err(failure)?;
        // A new etcd asks any member who the others are, so all must have caught up with the addition.
        read_through_all().await;
        tracing::info!("joining the catalog under a new identity");
        let is_in = |member: &&Member| {
            added.member_list().iter().any(|known| known.peer_urls().contains(&member.peer_url()))
        };
        Ok(self.members.iter().filter(is_in).cloned().collect())
    }

    fn etcd(
        &self,
        program: &Program,
        dir: &Path,
        me: usize,
        listening: SocketAddr,
        joining: Option<Vec<Member>>,
    ) -> Command {
        let members = joining.as_ref().unwrap_or(&self.members);
        let members: Vec<_> =
            members.iter().map(|member| format!("{}={}", member.name, member.peer_url())).collect();
        let mut etcd = program.command();
        etcd.args(["--name", &self.node.name]).arg("--data-dir").arg(dir).args([
            format!("--listen-client-urls=https://{listening}"),
            format!("--listen-peer-urls=https://{}", SocketAddr::new(listening.ip(), listening.port() + 1)),
            format!("--advertise-client-urls=https://{}", self.members[me].address()),
            format!("--initial-advertise-peer-urls={}", self.members[me].peer_url()),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={}", if joining.is_some() { "existing" } else { "new" }),
        ]);
        let folder = self.node.credentials.join(CATALOG_FOLDER);
        for link in ["", "peer-"] {
            etcd.arg(format!("--{link}client-cert-auth"));
            etcd.arg(format!("--{link}trusted-ca-file")).arg(folder.join(Credentials::AUTHORITY_FILE));
            etcd.arg(format!("--{link}cert-file")).arg(folder.join(Credentials::CERTIFICATE_FILE));
            etcd.arg(format!("--{link}key-file")).arg(folder.join(Credentials::KEY_FILE));
        }
        etcd
    }
}

async fn standing_of(member: &Member, peers: &Peers) -> Standing {
    // Only etcd itself opens the second port.
    if let Ok(Ok(_)) = timeout(PATIENCE, TcpStream::connect(member.peer_address())).await {
        return Standing::Running;
    }
    match timeout(PATIENCE, peers.call(&member.address(), &AskStanding)).await {
        Ok(Ok(standing)) => standing,
        _ => Standing::Away,
    }
}
