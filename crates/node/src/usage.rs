//! How much of its machine a node uses, for `ballpark status` and the metrics.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_transport::{Peers, Request, Router};
use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::with;

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const DISK_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// Since the process started.
    pub cpu_seconds: f64,
    /// On average, over the last five to ten seconds.
    pub busy_cores: f64,
    /// Those that it may run on. Other nodes may share them.
    pub cores: usize,
    /// Mapped files are left out.
    pub memory_bytes: u64,
    /// What it holds, and what is free within its machine and its limits.
    pub memory_capacity_bytes: u64,
    /// The one that its folder is on. Absent if that does not answer.
    pub disk: Option<DiskSpace>,
    /// A worker is making layouts that queries have wished for. Those that wait for room, or for the next query, do not count.
    #[serde(default)]
    pub has_background_work: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

impl Usage {
    pub async fn of(peers: &Peers, address: &str) -> Result<Self> {
        peers.call(address, &AskUsage).await
    }
}

#[derive(Serialize, Deserialize)]
struct AskUsage;

impl Request for AskUsage {
    const METHOD: &'static str = "ask_usage";
    type Reply = Usage;
}

pub struct Meter {
    /// Locked while its disk is asked, so that one which never answers holds only one thread.
    dir: Arc<tokio::sync::Mutex<PathBuf>>,
    /// The last two, the older first: when each was taken, and the CPU time by then.
    samples: Mutex<[(Instant, Duration); 2]>,
    has_background_work: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Meter {
    pub fn new(dir: &Path) -> Arc<Self> {
        Self::of_worker(dir, || false)
    }

    pub fn of_worker(
        dir: &Path,
        has_background_work: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (dir, samples) = (Arc::new(dir.to_owned().into()), Mutex::new([sample(); 2]));
        Arc::new(Self { dir, samples, has_background_work: Box::new(has_background_work) })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        router.call(with(self, |meter, AskUsage| async move { Ok(meter.read().await) }))
    }

    pub async fn keep_sampling(&self) {
        loop {
            sleep(SAMPLE_EVERY).await;
            let mut samples = self.samples.lock();
            *samples = [samples[1], sample()];
        }
    }

    async fn read(&self) -> Usage {
        let disk = timeout(DISK_ANSWERS_WITHIN, async {
            let dir = self.dir.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || disk_space(&dir)).await.ok()?.ok()
        });
        let disk = disk.await.ok().flatten();
        let ((then, used_then), (now, used)) = (self.samples.lock()[0], sample());
        Usage {
            cpu_seconds: used.as_secs_f64(),
            busy_cores: used.saturating_sub(used_then).div_duration_f64(now - then),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            memory_bytes: ballpark_memory::held().unwrap_or(0) as u64,
            memory_capacity_bytes: ballpark_memory::capacity() as u64,
            disk,
            has_background_work: (self.has_background_work)(),
        }
    }
}

fn sample() -> (Instant, Duration) {
    (Instant::now(), clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map_or(Duration::ZERO, Duration::from))
}

fn disk_space(dir: &Path) -> Result<DiskSpace> {
    let (free_bytes, total_bytes) = ballpark_storage::free_and_total(&std::fs::File::open(dir)?)?;
    Ok(DiskSpace { free_bytes, total_bytes })
}
