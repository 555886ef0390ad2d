//! The threads, memory and spill space of one attempt on one node.
//!
//! DataFusion spawns tasks freely, and datafusion-distributed keeps plans for minutes after their
//! coordinator has gone. Rather than chase them, each attempt gets a runtime of its own, and ending the
//! attempt ends everything in it. Its threads give way to those of online queries.
//!
//! To datafusion-distributed, a producer that panicked or was shut down looks like one that finished: the
//! stream just ends. So a sandbox records any panic on its threads, *before* the stream can end, and no
//! answer is believed until every sandbox has been found still open and free of panics.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_memory::Watch;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::budget::Budget;
use crate::pool::give_way;

const MEMORY_PER_THREAD: usize = 512 << 20;
/// Spilled runs merged at once. Unbounded, the first sort to merge takes all the memory and the rest fail.
const MERGE_FAN_IN: usize = 4;
/// Plans and expressions are walked recursively.
const STACK_BYTES: usize = 16 << 20;
/// A query can grow by a gigabyte a second.
const WEIGH_EVERY: Duration = Duration::from_millis(10);

thread_local! {
    static CONDITION: OnceCell<Arc<Condition>> = const { OnceCell::new() };
}

#[derive(Default)]
struct Condition {
    closed: AtomicBool,
    panic: OnceLock<String>,
    outgrown: OnceLock<Error>,
    runtime: Mutex<Option<Runtime>>,
}

impl Condition {
    fn close(&self) {
        self.closed.store(true, Relaxed);
        if let Some(runtime) = self.runtime.lock().take() {
            runtime.shutdown_background();
        }
    }

    /// For what DataFusion does not count, such as the rows that a window holds.
    async fn close_once_outgrown(self: Arc<Self>) {
        let mut growth = Watch::default();
        while growth.check(0).map_err(|error| self.outgrown.set(error)).is_ok() {
            tokio::time::sleep(WEIGH_EVERY).await;
        }
        self.close();
    }
}

/// The bytes that one exact-only query may use on a node.
#[derive(Clone, Copy, Default)]
pub struct ExactLimits {
    /// Before it spills. By default, so many for each thread.
    pub memory: Option<usize>,
    /// By default an eighth of the disk that is free, so that some is left for loads however many queries spill.
    pub spill: Option<u64>,
}

/// What each of a node's sandboxes may use.
#[derive(Clone)]
pub struct Allowance {
    threads: usize,
    limits: ExactLimits,
    spill_dir: PathBuf,
}

impl Allowance {
    /// Clears away whatever a crash left spilled in the node's `dir`.
    pub fn new(dir: &Path, threads: usize, limits: ExactLimits) -> Self {
        let spill_dir = dir.join("exact-spill");
        std::fs::remove_dir_all(&spill_dir).ok();
        Self { threads, limits, spill_dir }
    }

    fn environment(&self) -> Result<Arc<RuntimeEnv>> {
        let usual_memory = (self.threads * MEMORY_PER_THREAD).min(ballpark_memory::total() / 8);
        let disk = self.spill_dir.parent().and_then(|dir| statvfs(dir).ok());
        let usual_spill = disk.map_or(0, |disk| disk.blocks_available() * disk.fragment_size() / 8);
        let with_disk = |mode| {
            let disk = DiskManagerBuilder::default().with_mode(mode);
            RuntimeEnvBuilder::new()
                .with_memory_pool(Arc::new(Budget::new(self.limits.memory.unwrap_or(usual_memory))))
                .with_disk_manager_builder(
                    disk.with_max_temp_directory_size(self.limits.spill.unwrap_or(usual_spill)),
                )
                .with_max_spill_merge_fan_in(MERGE_FAN_IN)
                .build_arc()
        };
        // A full disk should fail only the queries that need it.
        let spilling = with_disk(DiskManagerMode::Directories(vec![self.spill_dir.clone()]));
        Ok(spilling.or_else(|_| with_disk(DiskManagerMode::Disabled))?)
    }
}

pub struct Sandbox {
    pub handle: Handle,
    pub environment: Arc<RuntimeEnv>,
    condition: Arc<Condition>,
    _guard: AbortOnDropHandle<()>,
}

impl Sandbox {
    pub fn open(allowance: Allowance) -> Result<Self> {
        record_panics();
        let environment = allowance.environment()?;
        let condition = Arc::new(Condition::default());
        let shared = condition.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(allowance.threads)
            .thread_name("exact")
            .thread_stack_size(STACK_BYTES)
            .enable_time()
            .on_thread_start(move || {
                CONDITION.with(|condition| condition.set(shared.clone()).ok());
                give_way();
            })
            .build()?;
        let handle = runtime.handle().clone();
        *condition.runtime.lock() = Some(runtime);
        let guard = AbortOnDropHandle::new(tokio::spawn(condition.clone().close_once_outgrown()));
        Ok(Self { handle, environment, condition, _guard: guard })
    }

    /// Whether the attempt may go on, and the streams that have ended here can be believed to be whole.
    pub fn check(&self) -> Result<()> {
        self.condition.outgrown.get().cloned().map_or(Ok(()), Err)?;
        self.condition.panic.get().map_or(Ok(()), |panic| Err(Error::bug(panic)))
    }

    /// Whether this thread belongs to a sandbox that has been closed.
    pub fn is_closed_here() -> bool {
        let is_closed =
            |here: &OnceCell<Arc<Condition>>| here.get().is_some_and(|it| it.closed.load(Relaxed));
        CONDITION.try_with(is_closed).unwrap_or(false)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.condition.close();
    }
}

fn record_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let record = |here: &OnceCell<Arc<Condition>>| here.get()?.panic.set(panic.to_string()).ok();
            CONDITION.try_with(record).ok();
            // Closing cancels tasks, and those that were waiting for them may panic. That is no news.
            if !Sandbox::is_closed_here() {
                previous(panic);
            }
        }));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_that_nobody_awaits_spoils_its_own_sandbox_only() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Sandbox::open(Allowance::new(dir.path(), 1, ExactLimits::default())).unwrap();
        let (spoilt, sound) = (open(), open());
        let (stream, ended) = tokio::sync::oneshot::channel::<()>();
        spoilt.handle.spawn(async move {
            let _stream = stream;
            panic!("on purpose");
        });
        ended.await.unwrap_err();
        assert!(spoilt.check().unwrap_err().message.contains("on purpose"));
        assert_eq!(sound.check(), Ok(()));
    }
}
