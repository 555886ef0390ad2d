//! The etcd program: the flags that its release takes, and whether it will run with them.
//!
//! A member deletes its log when it rejoins, so whatever would keep etcd from starting must be found out before that.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use semver::Version;
use tokio::time::timeout;

const FLAGS: &[&str] = &[
    // New queries wait while there is no leader.
    "--election-timeout=500",
    // Heartbeats are most of what an idle member does, and etcd allows no fewer than five to a timeout.
    "--heartbeat-interval=100",
    "--pre-vote",
    // The check refuses a change of members for 5 s after any of them connects. `rejoin` has a quorum.
    "--strict-reconfig-check=false",
    // Ballpark keeps its own history, and never reads etcd's.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=100",
    "--snapshot-count=10000",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=warn",
];

/// etcd has no dry run, but it checks all its flags and variables before it opens its folder. So if it fails on this one,
/// which cannot exist, it has accepted them.
pub const IMPOSSIBLE_FOLDER: &str = "/dev/null/etcd";
const FAILED_ON_THE_FOLDER: &str = "not a directory";
const ENDS_WITHIN: Duration = Duration::from_secs(30);

pub struct Program {
    pub path: PathBuf,
    pub version: Version,
}

impl Program {
    pub fn find(path: &Path) -> Result<Self> {
        // A trial runs it in another folder, where a relative path would mean something else.
        let path = if path.components().count() > 1 { std::path::absolute(path)? } else { path.into() };
        let output =
            Command::new(&path).arg("--version").output().map_err(|error| cannot_run(&path, error))?;
        let version =
            String::from_utf8_lossy(&output.stdout).split_whitespace().find_map(|word| word.parse().ok());
        let version = version.ok_or_else(|| cannot_run(&path, "it does not tell its version"))?;
        Ok(Self { path, version })
    }

    /// With the flags that every run has.
    pub fn command(&self) -> Command {
        let prefix = if (self.version.major, self.version.minor) < (3, 6) { "experimental-" } else { "" };
        let mut etcd = Command::new(&self.path);
        // The certificate proves membership. Behind a proxy or NAT, the sender's address would not match it.
        etcd.args(FLAGS).arg(format!("--{prefix}peer-skip-client-san-verification"));
        // Each coordinator sends one request at a time, so more threads only wake one another.
        etcd.env("GOMAXPROCS", std::env::var_os("GOMAXPROCS").unwrap_or_else(|| "1".into()));
        etcd
    }
}

pub fn cannot_run(program: &Path, why: impl std::fmt::Display) -> Error {
    let program = program.display();
    Error::user(Code::NoEtcd, format!("cannot run {program}: {why}; install etcd (on Debian, etcd-server)"))
}

/// A run whose log is read from its standard error, wherever the operator has the member's log go.
pub fn watched(etcd: Command) -> tokio::process::Command {
    let mut etcd = tokio::process::Command::from(etcd);
    etcd.env_remove("ETCD_LOG_OUTPUTS").env_remove("ETCD_ENABLE_LOG_ROTATION").kill_on_drop(true);
    etcd
}

/// Fails unless etcd accepts the flags of this command, whose folder is [`IMPOSSIBLE_FOLDER`], and its own variables.
pub async fn check_settings(etcd: Command) -> Result<()> {
    if std::env::var_os("ETCD_CONFIG_FILE").is_some_and(|file| !file.is_empty()) {
        return Err(refusal("ETCD_CONFIG_FILE makes it ignore every flag"));
    }
    let output = watched(etcd).output();
    let Ok(output) = timeout(ENDS_WITHIN, output).await else {
        return Err(refusal("a check of its flags did not end"));
    };
    match String::from_utf8_lossy(&output?.stderr) {
        log if log.contains(FAILED_ON_THE_FOLDER) => Ok(()),
        log => Err(refusal(log.split("\nUsage:").next().unwrap_or_default().trim())),
    }
}

pub fn refusal(why: &str) -> Error {
    let advice = "check etcd's release and its ETCD_ variables; this member's data has been kept";
    Error::user(Code::BadSettings, format!("etcd will not run as a catalog member: {why}; {advice}"))
}
