//! Whether etcd can start on a member's disk.
//!
//! A member that reports the longest log is waited for by the others. If etcd then finds its files damaged, nobody is left to
//! say so, since the member has become that etcd. So etcd is first run on them with no keys, and so out of the others' reach.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use ballpark_error::Result;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{sleep, timeout};

use super::program::{Program, refusal, watched};

/// What etcd logs once it has read its files.
const HAS_STARTED: &str = "now serving";
/// It ends with this before it reads them, on a file system that has no sockets. That says nothing against them.
const HAS_NO_SOCKET: &str = "listen unix";
/// By then it has refused any variable that it is going to.
const LEAST_WAIT: Duration = Duration::from_secs(5);
/// Enough to read the largest database from a slow disk. One that is still running is then given the benefit of the doubt.
const LONGEST_WAIT: Duration = Duration::from_secs(600);
/// Sockets in the member's folder. etcd wants their names to have a port.
const SOCKETS: [&str; 2] = ["trial:1", "trial:2"];

/// Fails if the fault is not the disk's, but lies in a variable that etcd acts on only after it has opened its folder.
/// A slow trial is broken off once `until_needless` returns.
pub async fn can_start(
    program: &Program,
    data_dir: &Path,
    etcd_dir: &Path,
    until_needless: impl AsyncFn(),
) -> Result<bool> {
    let Some(complaint) = failure(program, data_dir, etcd_dir, &[], &until_needless).await? else {
        return Ok(true);
    };
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let variables = Vec::from_iter(names.filter(|name| name.starts_with("ETCD_")));
    if !variables.is_empty()
        && failure(program, data_dir, etcd_dir, &variables, &until_needless).await?.is_none()
    {
        return Err(refusal(&format!("{complaint}; it starts without {}", variables.join(", "))));
    }
    tracing::warn!(complaint, "etcd cannot start on this disk, so it counts as an empty one");
    Ok(false)
}

/// Runs etcd without the `unset` variables, and returns its complaint if it does not start.
async fn failure(
    program: &Program,
    data_dir: &Path,
    etcd_dir: &Path,
    unset: &[String],
    until_needless: impl AsyncFn(),
) -> Result<Option<String>> {
    let [clients, peers] = SOCKETS;
    let mut etcd = watched(program.command());
    for name in unset {
        etcd.env_remove(name);
    }
    etcd.current_dir(data_dir).arg("--data-dir").arg(std::path::absolute(etcd_dir)?).args([
        format!("--listen-client-urls=unix://{clients}"),
        format!("--advertise-client-urls=unix://{clients}"),
        format!("--listen-peer-urls=unix://{peers}"),
        "--log-level=info".into(),
    ]);
    // If this process is killed, etcd ends at its next line, which nobody reads.
    let mut etcd = etcd.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(etcd.stderr.take().expect("it is piped")).lines();
    let mut complaint = None;
    let starts = async {
        while let Ok(Some(line)) = lines.next_line().await {
            if line.contains(HAS_STARTED) || line.contains(HAS_NO_SOCKET) {
                return true;
            }
            if ["panic", "fatal"].iter().any(|word| line.contains(word)) {
                complaint.get_or_insert(line);
            }
        }
        false
    };
    let patience = async {
        sleep(LEAST_WAIT).await;
        tracing::info!("etcd is still reading this disk");
        _ = timeout(LONGEST_WAIT, until_needless()).await;
    };
    let starts = tokio::select! {
        starts = starts => starts,
        () = patience => true,
    };
    etcd.kill().await?;
    SOCKETS.iter().for_each(|socket| _ = fs::remove_file(data_dir.join(socket)));
    Ok((!starts).then(|| complaint.unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use tokio::process::Command;

    use super::*;

    #[tokio::test]
    async fn a_file_system_with_no_sockets_is_not_taken_for_a_damaged_disk() {
        let dir = tempfile::tempdir().unwrap();
        let etcd = Program { path: dir.path().join("etcd"), version: semver::Version::new(3, 4, 0) };
        let cases =
            [("listen unix trial:2: bind: operation not supported", true), ("wal: crc mismatch", false)];
        for (complaint, starts) in cases {
            // A file that this process had open for writing could not be run while another test forks.
            let write =
                format!("printf '#!/bin/sh\\necho fatal: {complaint} >&2\\n' > etcd && chmod +x etcd");
            let written = Command::new("sh").args(["-c", &write]).current_dir(dir.path()).status().await;
            assert!(written.unwrap().success());
            assert_eq!(
                can_start(&etcd, dir.path(), &dir.path().join("member"), std::future::pending::<()>)
                    .await
                    .unwrap(),
                starts
            );
        }
    }
}
