//! The embedded cluster: the one that clients use when they are given no other.
//!
//! It is an ordinary local cluster of one worker, in a folder of the user's, and it runs only while some client
//! holds it. A client holds it through a process of its own, `ballpark cluster hold`, whose standard input it keeps
//! open. However the client ends, even by SIGKILL, that input closes, and the last holder to leave stops the nodes.
//! Until then, a holder starts again any node that has crashed.

use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use super::{CatalogKind, Folder, Up, down, process};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RESTART_WITHIN: Duration = Duration::from_secs(10);

/// The line that a holder prints once the cluster serves.
#[derive(Serialize, Deserialize)]
pub struct Address {
    pub url: String,
    pub token: String,
    pub dir: PathBuf,
}

/// A client's hold on the embedded cluster, which ends when it is dropped.
pub struct Embedded {
    holder: Child,
    pub address: Address,
}

impl Embedded {
    pub fn start() -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        // In a group of its own, it outlives the Ctrl-C that ends its client.
        command.args(["cluster", "hold"]).process_group(0);
        let mut holder =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut line = String::new();
        BufReader::new(holder.stdout.take().expect("it was piped")).read_line(&mut line)?;
        if let Ok(address) = serde_json::from_str(&line) {
            return Ok(Self { holder, address });
        }
        let complaint = holder.wait_with_output()?.stderr;
        let complaint = String::from_utf8_lossy(&complaint);
        let error = Error::user(Code::NodeFailed, complaint.trim().trim_start_matches("error: "));
        Err(error.during("BALLPARK_URL is not set, and the embedded cluster did not start"))
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.holder.wait();
    }
}

pub(super) async fn hold() -> Result<()> {
    let dir = folder()?;
    // The folder holds a token, and rows.
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    // Holders arrive and leave one at a time, so none is handed a cluster that is half started or half stopped.
    let turn = File::create(dir.join("turn.lock"))?;
    let holders = File::create(dir.join("holders.lock"))?;

    turn.lock()?;
    holders.lock_shared()?;
    let mut cluster = one_worker(&dir).start().await?;
    turn.unlock()?;

    let address = Address { url: cluster.urls.join(","), token: cluster.token.clone(), dir: dir.clone() };
    // Whatever goes wrong with either pipe, it means that the client has gone.
    let _ = writeln!(io::stdout(), "{}", serde_json::to_string(&address).map_err(Error::bug)?);
    let mut client = tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink()));
    // The folder may be deleted, and another cluster made in its place.
    let described = || Manifest::read(&dir).ok().filter(|now| now.token == address.token);
    while tokio::time::timeout(LOOK_EVERY, &mut client).await.is_err() {
        let Some(now) = described() else { continue };
        cluster = now;
        if cluster.nodes.iter().any(|node| process::is_dying(node) && !process::is_stopping(&cluster, node)) {
            turn.lock()?;
            // It may be waiting for another that has crashed meanwhile. The next look starts whichever is down.
            _ = tokio::time::timeout(RESTART_WITHIN, one_worker(&dir).start()).await;
            cluster = described().unwrap_or(cluster);
            turn.unlock()?;
        }
    }

    turn.lock()?;
    let is_last = holders.try_lock().is_ok();
    // The next in turn must not find this lock still held.
    holders.unlock()?;
    match described() {
        Some(_) if is_last => down(&dir).await?,
        None if is_last => process::kill_orphans(&cluster),
        _ => {}
    }
    Ok(())
}

fn folder() -> Result<PathBuf> {
    let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let data = || variable("XDG_DATA_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/share")));
    let dir = variable("BALLPARK_HOME").or_else(|| Some(data()?.join("ballpark")));
    let dir =
        dir.ok_or_else(|| Error::user(Code::BadSettings, "set BALLPARK_HOME to a folder for its data"))?;
    Ok(std::path::absolute(dir)?)
}

fn one_worker(dir: &Path) -> Up {
    Up {
        folder: Folder { dir: dir.into() },
        workers: 1,
        hosts: None,
        zones: None,
        coordinators: 1,
        copies: 1,
        catalog: CatalogKind::Embedded,
        layout: crate::node::Layout::Auto,
        partitions: None,
        coordinator_flag: Vec::new(),
        worker_flag: Vec::new(),
    }
}
