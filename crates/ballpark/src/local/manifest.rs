//! A local cluster's folder, and its description in `cluster.json`.
//!
//! ```text
//! cluster.json       the nodes, their processes, and how to reach them
//! credentials/       see `ballpark credentials`
//! catalog/           the embedded catalog
//! data/NAME/         a node's data_dir, which may be lost without losing anything else here
//! cache/HOST/        what the workers of a host with several have fetched to read
//! logs/NAME.log      run/NAME.lock      run/spare
//! ```

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::{Spare, replace_file};
use serde::{Deserialize, Serialize};

use crate::node::{FirstTokens, cores};

const FILE: &str = "cluster.json";
const SPARE_FILE: &str = "run/spare";
const SPARE_BYTES: u64 = 64 << 10;
const SPARE_INODES: usize = 2;
const DATA: &str = "data";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub urls: Vec<String>,
    /// The admin's.
    pub token: String,
    pub tokens: FirstTokens,
    pub copies: u32,
    /// What a worker that is added begins with. If it is absent, the flags that all the others have.
    #[serde(default)]
    pub worker_flags: Option<Vec<String>>,
    pub nodes: Vec<Node>,
    /// Written so that a folder can tell that it has been moved or copied.
    #[serde(default)]
    pub dir: PathBuf,
    /// Set until it is first started here.
    #[serde(skip)]
    pub moved: Option<Move>,
}

/// Of a folder that has been moved or copied.
pub struct Move {
    pub from: PathBuf,
    /// The cluster that is still there.
    pub original: Option<Box<Manifest>>,
    /// An earlier release may have started this copy, and would have kept its rows in the original's folder.
    pub may_have_run: bool,
}

/// In the order in which they are needed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Catalog,
    Coordinator,
    Worker,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub host: String,
    /// Only a worker is told its own. For the other nodes it says which would fail together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Of its latest process.
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Where it listens for other nodes, or 0 before its first start. The next port is a coordinator's
    /// for clients, and a catalog member's for the other members.
    pub port: u16,
    /// More flags for its command, such as `--advertise` with the address of a proxy. Edit freely.
    pub flags: Vec<String>,
    /// It has left the cluster, so it is started only by name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

impl Role {
    pub fn word(self) -> &'static str {
        match self {
            Self::Catalog => "catalog",
            Self::Coordinator => "coordinator",
            Self::Worker => "worker",
        }
    }

    pub fn ports(self) -> u16 {
        if self == Self::Worker { 1 } else { 2 }
    }
}

impl Node {
    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    pub fn client_address(&self) -> String {
        format!("127.0.0.1:{}", self.port + 1)
    }

    fn url(&self) -> String {
        let has_tls = self.flags.iter().any(|flag| flag.starts_with("--tls-certificate"))
            || std::env::var_os("BALLPARK_TLS_CERTIFICATE").is_some();
        format!("{}://{}", if has_tls { "https" } else { "http" }, self.client_address())
    }
}

/// Keeps other commands from changing `cluster.json` for as long as the file is open.
pub fn lock(dir: &Path) -> Result<File> {
    let folder = File::open(dir).map_err(|_| no_cluster(dir))?;
    folder.lock()?;
    Ok(folder)
}

/// `cluster.json` as it is, for [`put_back`].
pub fn text(dir: &Path) -> Result<Vec<u8>> {
    Ok(fs::read(dir.join(FILE))?)
}

pub fn put_back(dir: &Path, text: &[u8]) -> Result<()> {
    let _lock = lock(dir)?;
    Ok(replace_file(dir, FILE, text)?)
}

fn no_cluster(dir: &Path) -> Error {
    Error::user(
        Code::NoCluster,
        format!("there is no cluster in {}; `ballpark cluster up` makes one", dir.display()),
    )
}

impl Manifest {
    /// The nodes' folders go along with the cluster's, if that has been moved or copied.
    pub fn read(dir: &Path) -> Result<Self> {
        let mut cluster = Self::as_written(dir)?;
        let dir = std::path::absolute(dir)?;
        let former = cluster.former_dir(&dir);
        for node in &mut cluster.nodes {
            if let Ok(inside) = node.data_dir.strip_prefix(&former) {
                node.data_dir = dir.join(inside);
            }
        }
        let identity = |dir: &Path| fs::metadata(dir).ok().map(|it| (it.dev(), it.ino()));
        let moved = (identity(&former) != identity(&dir)).then(|| {
            let original = Self::as_written(&former).ok().filter(|it| it.token == cluster.token);
            let pids = |of: &Self| of.nodes.iter().map(|node| node.pid).collect::<Vec<_>>();
            let may_have_run = cluster.dir.as_os_str().is_empty()
                && fs::read_dir(former.join(DATA)).is_ok_and(|mut folders| folders.next().is_some())
                && original.as_ref().map(pids) != Some(pids(&cluster));
            let original = original.map(|it| Box::new(Self { dir: former.clone(), ..it }));
            Move { from: former, original, may_have_run }
        });
        Ok(Self { dir, moved, ..cluster })
    }

    /// Earlier releases did not write it. Their nodes' folders show it, unless an operator has put those elsewhere.
    fn former_dir(&self, now: &Path) -> PathBuf {
        if !self.dir.as_os_str().is_empty() {
            return self.dir.clone();
        }
        let usual =
            self.nodes.iter().filter(|node| node.data_dir.ends_with(Path::new(DATA).join(&node.name)));
        let mut places = usual.filter_map(|node| {
            let dir = node.data_dir.parent()?.parent()?;
            let has_come_along = !node.data_dir.exists() && now.join(DATA).join(&node.name).exists();
            (dir.join(FILE).exists() || has_come_along).then_some(dir)
        });
        places.next().unwrap_or(now).into()
    }

    fn as_written(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(no_cluster(dir)),
            text => text?,
        };
        let malformed = |error| Error::user(Code::BadSettings, format!("{}: {error}", path.display()));
        serde_json::from_slice(&text).map_err(malformed)
    }

    /// Readers see the old text or the new, never a part.
    pub fn write(&mut self) -> Result<()> {
        self.urls = self.with_role(Role::Coordinator).map(Node::url).collect();
        let text = serde_json::to_vec_pretty(self).map_err(Error::bug)?;
        // Only a cluster that runs can free a full disk.
        let spare = Spare(self.dir.join(SPARE_FILE));
        spare.lend(text.len(), || replace_file(&self.dir, FILE, &text))?;
        spare.hold(SPARE_BYTES + text.len() as u64);
        spare.hold_inodes(SPARE_INODES);
        Ok(())
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn find(&self, name: &str) -> Result<usize> {
        let unknown = || Error::user(Code::UnknownNode, format!("cluster.json lists no node {name}"));
        self.nodes.iter().position(|node| node.name == name).ok_or_else(unknown)
    }

    /// Lists one more node, by default on a host of its own, and returns its index.
    pub fn add(&mut self, role: Role, host: Option<String>) -> usize {
        let number = self.with_role(role).count();
        let name = format!("{}-{number}", role.word());
        let own_host = if role == Role::Worker { format!("host-{number}") } else { format!("{name}-host") };
        let data_dir = self.dir.join(DATA).join(&name);
        self.nodes.push(Node {
            name,
            role,
            host: host.unwrap_or(own_host),
            zone: None,
            pid: 0,
            data_dir,
            port: 0,
            flags: if role == Role::Worker { self.flags_for_a_new_worker() } else { Vec::new() },
            retired: false,
        });
        self.nodes.len() - 1
    }

    /// Earlier releases recorded a `--worker-flag` only with each worker.
    fn flags_for_a_new_worker(&self) -> Vec<String> {
        self.worker_flags.clone().unwrap_or_else(|| {
            let with_values = |worker: &Node| {
                Vec::from_iter(worker.flags.chunk_by(|_, next| !next.starts_with("--")).map(<[_]>::to_vec))
            };
            let each = Vec::from_iter(self.with_role(Role::Worker).map(with_values));
            let is_common = |flag: &&Vec<String>| {
                !flag[0].starts_with("--advertise") && each.iter().all(|its| its.contains(flag))
            };
            each.iter().take(1).flatten().filter(is_common).flatten().cloned().collect()
        })
    }

    /// The zone for a worker on this host: that of its other workers, or else the one that has the fewest.
    pub fn zone_for(&self, host: &str) -> Option<String> {
        let zoned = || self.with_role(Role::Worker).filter(|worker| worker.zone.is_some());
        let size = |of: &Node| zoned().filter(|worker| worker.zone == of.zone).count();
        zoned().min_by_key(|worker| (worker.host != host, size(worker)))?.zone.clone()
    }

    pub fn credentials(&self) -> PathBuf {
        self.dir.join("credentials")
    }

    /// The arguments of the `ballpark` command that runs the node.
    pub fn arguments(&self, node: &Node) -> Vec<String> {
        let list =
            |role, item: fn(&Node) -> String| self.with_role(role).map(item).collect::<Vec<_>>().join(",");
        let mut flags = vec![
            ("name", node.name.clone()),
            ("data-dir", node.data_dir.display().to_string()),
            ("credentials", self.credentials().display().to_string()),
            ("listen", node.address()),
        ];
        match node.role {
            Role::Catalog => {
                flags.push((
                    "members",
                    list(Role::Catalog, |member| format!("{}={}", member.name, member.address())),
                ));
            }
            Role::Coordinator => flags.extend([
                ("clients", node.client_address()),
                ("copies", self.copies.to_string()),
                match list(Role::Catalog, Node::address) {
                    members if members.is_empty() => {
                        ("catalog-dir", self.dir.join("catalog").display().to_string())
                    }
                    members => ("etcd", members),
                },
            ]),
            Role::Worker => {
                // Half as much again as a fair share, so that no core idles while some workers have no task.
                let threads = (3 * cores()).div_ceil(2 * self.with_role(Role::Worker).count()).min(cores());
                let join = list(Role::Coordinator, Node::address);
                flags.extend([("host", node.host.clone()), ("join", join), ("threads", threads.to_string())]);
                flags.extend(node.zone.clone().map(|zone| ("zone", zone)));
                if self.with_role(Role::Worker).filter(|other| other.host == node.host).count() > 1 {
                    flags.push(("cache-dir", self.dir.join("cache").join(&node.host).display().to_string()));
                }
            }
        }
        let flags = flags.into_iter().map(|(flag, value)| format!("--{flag}={value}"));
        [node.role.word().into()].into_iter().chain(flags).chain(node.flags.iter().cloned()).collect()
    }
}
