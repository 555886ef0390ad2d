//! A local cluster of real processes, driven only by the binary's commands and by signals, and measured
//! only by what the kernel says of those processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::Client;

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub host: String,
    pub pid: i32,
    pub data_dir: PathBuf,
}

/// What `cluster.json` says.
#[derive(Deserialize)]
struct Manifest {
    urls: Vec<String>,
    token: String,
    nodes: Vec<Node>,
}

pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    /// The flags of `cluster up`, if this value started the cluster and so must stop it.
    flags: Option<String>,
    paused: Mutex<Vec<i32>>,
}

impl Cluster {
    /// Starts a cluster with flags such as `--workers 3 --catalog etcd`. Dropping it stops every node.
    pub fn up(binary: &Path, dir: &Path, flags: &str) -> Result<Self> {
        let mut cluster = Self::attach(binary, dir);
        cluster.flags = Some(flags.into());
        cluster.up_again()?;
        Ok(cluster)
    }

    /// A cluster that someone else started, and will stop.
    pub fn attach(binary: &Path, dir: &Path) -> Self {
        Self { binary: binary.into(), dir: dir.into(), flags: None, paused: Mutex::default() }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn down(&self) -> Result<()> {
        self.resume_all();
        self.manage("down", "")
    }

    /// Starts every node again after [`Self::down`], on the data that it left.
    pub fn up_again(&self) -> Result<()> {
        self.manage("up", self.flags.as_deref().context("this cluster was started elsewhere")?)
    }

    fn manage(&self, verb: &str, flags: &str) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["cluster", verb, "--dir"]).arg(&self.dir).args(flags.split_whitespace());
        succeed(&mut command).map(drop)
    }

    fn manifest(&self) -> Result<Manifest> {
        let path = self.dir.join("cluster.json");
        Ok(serde_json::from_slice(&fs::read(&path).with_context(|| format!("reading {}", path.display()))?)?)
    }

    pub fn urls(&self) -> Result<Vec<String>> {
        Ok(self.manifest()?.urls)
    }

    pub fn token(&self) -> Result<String> {
        Ok(self.manifest()?.token)
    }

    pub fn client(&self) -> Result<Client> {
        Client::new(self.urls()?, &self.token()?)
    }

    /// The binary, pointed at this cluster.
    pub fn command(&self) -> Result<Command> {
        let mut command = Command::new(&self.binary);
        command.env("BALLPARK_URL", self.urls()?.join(",")).env("BALLPARK_TOKEN", self.token()?);
        Ok(command)
    }

    /// Runs a client command and returns what it printed. If it fails, the error holds its complaint.
    pub fn run(&self, args: &[&str]) -> Result<String> {
        succeed(self.command()?.args(args))
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        Ok(self.manifest()?.nodes)
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        self.nodes()?.into_iter().find(|node| node.name == name).with_context(|| format!("no node {name}"))
    }

    /// Crashes a node, and returns once it is gone.
    pub fn kill(&self, name: &str) -> Result<()> {
        let pid = self.signal(name, Signal::SIGKILL)?;
        self.paused.lock().retain(|&paused| paused != pid);
        while is_running(pid) {
            sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Starts a stopped node again, on whatever its folder now holds.
    pub fn start(&self, name: &str) -> Result<()> {
        self.manage("start", name)
    }

    /// Empties the folder of a stopped node.
    pub fn wipe(&self, name: &str) -> Result<()> {
        let folder = self.node(name)?.data_dir;
        fs::remove_dir_all(&folder)?;
        Ok(fs::create_dir(&folder)?)
    }

    pub fn pause(&self, name: &str) -> Result<()> {
        let pid = self.signal(name, Signal::SIGSTOP)?;
        self.paused.lock().push(pid);
        Ok(())
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        let pid = self.signal(name, Signal::SIGCONT)?;
        self.paused.lock().retain(|&paused| paused != pid);
        Ok(())
    }

    fn resume_all(&self) {
        for pid in self.paused.lock().drain(..) {
            // A node that has died meanwhile needs no waking.
            let _ = kill(Pid::from_raw(pid), Signal::SIGCONT);
        }
    }

    fn signal(&self, name: &str, signal: Signal) -> Result<i32> {
        let pid = self.node(name)?.pid;
        ensure!(pid > 0, "{name} is not running");
        kill(Pid::from_raw(pid), signal).with_context(|| format!("sending {signal} to {name}"))?;
        Ok(pid)
    }

    /// The processor time that the nodes, which must all be alive, have used since they started.
    pub fn cpu(&self) -> Result<Duration> {
        let used = |node: &Node| {
            let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(node.pid));
            clock.and_then(ClockId::now).map(Duration::from).with_context(|| self.obituary(node))
        };
        self.nodes()?.iter().map(used).sum()
    }

    /// Its log goes with the cluster's folder.
    fn obituary(&self, node: &Node) -> String {
        let log = fs::read_to_string(self.dir.join(format!("logs/{}.log", node.name))).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!(
            "{} is gone, and its log ends: {}",
            node.name,
            lines[lines.len().saturating_sub(5)..].join("\n")
        )
    }

    /// The bytes of memory that the nodes hold of their own. Mapped files belong to the page cache.
    pub fn memory(&self) -> Result<u64> {
        let held = |node: &Node| {
            let kibibytes = status(node.pid, "RssAnon:").with_context(|| self.obituary(node))?;
            Ok(kibibytes.parse::<u64>()? * 1024)
        };
        self.nodes()?.iter().map(held).sum()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.resume_all();
        if self.flags.is_some()
            && let Err(error) = self.down()
        {
            eprintln!("the cluster in {} may still be running: {error:#}", self.dir.display());
        }
    }
}

fn succeed(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    let verb = command.get_args().next().unwrap_or_default().display();
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ballpark {verb}` ended with {}: {}", output.status, complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}

/// A dead process stays listed until it is reaped, and keeps its sockets until its last thread is gone.
fn is_running(pid: i32) -> bool {
    status(pid, "State:").is_some_and(|state| state != "Z")
        || status(pid, "Threads:").is_some_and(|threads| threads != "1")
}

fn status(pid: i32, field: &str) -> Option<String> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(text.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.into())
}
