//! The process of one node, which outlives the command that started it.
//!
//! A process id may be reused, or linger after death. So a node is given a locked file as its standard
//! input, and it is running for exactly as long as that lock is held.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use ballpark_cluster::{has_joined, has_marks};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::free_bytes;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::time::sleep;

use super::manifest::{Manifest, Node, Role};
use crate::node::{ENDED_BY, RETIRED_STATUS, answers_with_quorum, catalog_access, cores};

const POLL_EVERY: Duration = Duration::from_millis(20);
/// How long a node has to end before it is killed.
const GRACE: Duration = Duration::from_secs(15);
/// The same, for one that first lets its clients' queries and loads run to their end.
const DRAIN: Duration = Duration::from_secs(600);
const LOG_TAIL: u64 = 64 << 10;

fn lock_file(cluster: &Manifest, node: &Node) -> Result<File> {
    fs::create_dir_all(cluster.dir.join("run"))?;
    let path = cluster.dir.join("run").join(format!("{}.lock", node.name));
    Ok(OpenOptions::new().read(true).append(true).create(true).open(path)?)
}

fn log_path(cluster: &Manifest, node: &Node) -> PathBuf {
    cluster.dir.join("logs").join(format!("{}.log", node.name))
}

pub fn is_running(cluster: &Manifest, node: &Node) -> bool {
    lock_file(cluster, node).is_ok_and(|file| file.try_lock_shared().is_err())
}

/// The process that has the node's lock. The id in `cluster.json` is an earlier one's if a start was broken off, and may
/// be anybody's by now. It is believed only where the system does not show what a process has open.
fn process_of(cluster: &Manifest, node: &Node) -> Option<u32> {
    let lock = lock_file(cluster, node).ok()?.metadata().ok()?;
    let has_lock = |pid: u32| {
        fs::metadata(format!("/proc/{pid}/fd/0")).map(|it| (it.dev(), it.ino()) == (lock.dev(), lock.ino()))
    };
    let shows_ours =
        fs::read_link("/proc/self").is_ok_and(|it| it.as_os_str() == &*std::process::id().to_string());
    let recorded = Some(node.pid).filter(|pid| *pid > 0);
    if !shows_ours || has_lock(node.pid).is_ok_and(|has| has) {
        return recorded;
    }
    let mut pids =
        fs::read_dir("/proc").ok()?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
    let is_hidden =
        |pid: &u32| has_lock(*pid).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied);
    pids.find(|pid| has_lock(*pid).is_ok_and(|has| has)).or(recorded.filter(is_hidden))
}

/// Whether the node has been killed or has ended. It keeps its lock until the last of its threads is gone.
pub fn is_dying(node: &Node) -> bool {
    is_pending(node, Signal::SIGKILL)
        || status_of(node, "State:").starts_with('Z')
        || kill(Pid::from_raw(node.pid as i32), None).is_err()
}

fn is_pending(node: &Node, signal: Signal) -> bool {
    let pending = u64::from_str_radix(&status_of(node, "ShdPnd:"), 16).unwrap_or_default();
    pending & (1 << (signal as u32 - 1)) != 0
}

fn status_of(node: &Node, field: &str) -> String {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix(field)).unwrap_or_default().trim().into()
}

/// Unlike a coordinator, this command sees the folders of nodes that are down.
fn is_new(cluster: &Manifest) -> bool {
    !cluster.with_role(Role::Worker).any(|worker| has_joined(&worker.data_dir))
        && !cluster.with_role(Role::Coordinator).any(|coordinator| has_marks(&coordinator.data_dir))
}

fn log_tail(cluster: &Manifest, node: &Node) -> Result<String> {
    let (mut log, mut tail) = (File::open(log_path(cluster, node))?, Vec::new());
    log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL)))?;
    log.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).into_owned())
}

/// Where the log last has a message that begins so.
fn said(log: &str, words: &str) -> Option<usize> {
    log.rfind(&format!(r#""level":"INFO","message":{words}"#))
}

/// Whether the last process of a node that is down had no time to say why it ended. A catalog member's log is etcd's.
fn has_vanished(cluster: &Manifest, node: &Node) -> bool {
    let has_no_last_line = |log: String| {
        let last_run = &log[said(&log, r#""starting""#).unwrap_or(0)..];
        let last_lines = [r#""message":"stopping""#, &format!(r#""message":"{ENDED_BY} "#), "\nerror: "];
        said(last_run, "").is_some() && !last_lines.iter().any(|it| last_run.contains(it))
    };
    node.role != Role::Catalog && log_tail(cluster, node).is_ok_and(has_no_last_line)
}

/// Whether the node has been asked to stop. Its log says so, once the signal has arrived.
pub fn is_stopping(cluster: &Manifest, node: &Node) -> bool {
    // The last lines may be an earlier process's, if this one logs only warnings.
    let stopping = format!(r#""stopping","pid":{},"#, node.pid);
    is_pending(node, Signal::SIGTERM)
        || is_pending(node, Signal::SIGINT)
        || log_tail(cluster, node).is_ok_and(|log| said(&log, &stopping) > said(&log, r#""starting""#))
}

pub fn spawn(cluster: &Manifest, node: &Node, unless_retired: bool) -> Result<Child> {
    let lock = lock_file(cluster, node)?;
    lock.lock()?;
    fs::create_dir_all(cluster.dir.join("logs"))?;
    let mut log = OpenOptions::new().append(true).create(true).mode(0o600).open(log_path(cluster, node))?;
    // A log has everybody's SQL.
    log.set_permissions(fs::Permissions::from_mode(0o600))?;
    if has_vanished(cluster, node) {
        let message = format!("{ENDED_BY} SIGKILL, as for want of memory, or with its machine");
        // The disk may be full.
        _ = writeln!(log, "{}", serde_json::json!({"level": "ERROR", "message": message, "pid": node.pid}));
    }
    let mut command = Command::new(std::env::current_exe()?);
    // In a group of its own, Ctrl-C in the terminal does not reach it.
    command.args(cluster.arguments(node)).process_group(0);
    if node.role == Role::Coordinator && is_new(cluster) {
        command.env("BALLPARK_NEW_CLUSTER", "true");
    }
    if unless_retired {
        command.env("BALLPARK_UNLESS_RETIRED", "true");
    }
    if cluster.nodes.len() > cores() {
        // Huge pages would nearly treble what each of a great many idle workers holds.
        command.env("MIMALLOC_ALLOW_THP", "0");
    }
    Ok(command.stdin(lock).stdout(Stdio::piped()).stderr(log).spawn()?)
}

/// Waits until the node serves. If it ends instead, the error quotes its log.
pub async fn ready(cluster: &Manifest, node: &Node, mut child: Child) -> Result<()> {
    if node.role == Role::Catalog {
        let access = catalog_access(&cluster.credentials(), Vec::new())?;
        while child.try_wait()?.is_none() {
            if answers_with_quorum(&access, &node.address()).await {
                return Ok(());
            }
            sleep(POLL_EVERY).await;
        }
    } else if let Some(mut stdout) = child.stdout.take()
        && stdout.read_u8().await.is_ok()
    {
        return Ok(());
    }
    let (name, status) = (&node.name, child.wait().await?);
    let code = if status.code() == Some(RETIRED_STATUS.into()) { Code::Retired } else { Code::NodeFailed };
    Err(Error::user(code, format!("{name} did not start ({status}). {}", last_words(cluster, node))))
}

pub fn last_words(cluster: &Manifest, node: &Node) -> String {
    let path = log_path(cluster, node);
    let log = fs::read(&path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    // A thread may log once more after the error that ends the process.
    let complaint = log.lines().rev().take(5).find(|line| line.starts_with("error"));
    if complaint.is_none() && free_bytes(&path).is_ok_and(|free| free == 0) {
        return format!("The disk of {} is full; free some space", path.display());
    }
    format!("{} ends: {}", path.display(), complaint.or(log.lines().last()).unwrap_or_default())
}

/// Whether all of the nodes have ended within that time.
pub async fn ended(cluster: &Manifest, nodes: &[&Node], within: Duration) -> bool {
    let began = Instant::now();
    for node in nodes {
        while is_running(cluster, node) {
            if began.elapsed() > within {
                return false;
            }
            sleep(POLL_EVERY).await;
        }
    }
    true
}

/// Kills the nodes whose folder has been deleted. Each is known by the deleted lock that it still has open.
pub fn kill_orphans(cluster: &Manifest) {
    for node in &cluster.nodes {
        let lock = fs::read_link(format!("/proc/{}/fd/0", node.pid));
        if lock.is_ok_and(|lock| lock.ends_with(format!("run/{}.lock (deleted)", node.name))) {
            _ = kill(Pid::from_raw(node.pid as i32), Signal::SIGKILL);
        }
    }
}

/// Stops a node without failing any query.
pub async fn drain(cluster: &Manifest, node: &Node) -> Result<()> {
    end(cluster, &[node], true).await
}

/// Stops the nodes without waiting for their clients.
pub async fn stop(cluster: &Manifest, nodes: &[&Node]) -> Result<()> {
    end(cluster, nodes, false).await
}

/// Asks the nodes to end, waking any that are paused, and kills those that do not.
async fn end(cluster: &Manifest, nodes: &[&Node], drains: bool) -> Result<()> {
    for (signal, patience) in
        [(Signal::SIGTERM, if drains { DRAIN } else { GRACE }), (Signal::SIGKILL, GRACE)]
    {
        for node in nodes.iter().filter(|node| is_running(cluster, node)) {
            let Some(pid) = process_of(cluster, node) else { continue };
            let hurry = (node.role == Role::Coordinator && !drains).then_some(Signal::SIGINT);
            for signal in [Some(signal), hurry, Some(Signal::SIGCONT)].into_iter().flatten() {
                // It may have ended this instant.
                let _ = kill(Pid::from_raw(pid as i32), signal);
            }
        }
        if ended(cluster, nodes, patience).await {
            return Ok(());
        }
    }
    Err(Error::transient(Code::NodeStuck, "some nodes are still running, even after SIGKILL"))
}
