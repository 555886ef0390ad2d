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

/// What each of a node's sandboxes may use.
#[derive(Clone)]
pub struct Allowance {
    threads: usize,
    memory: usize,
    spill: PathBuf,
}

impl Allowance {
    /// Clears away whatever a crash left spilled in the node's `dir`.
    pub fn new(dir: &Path, threads: usize, memory: Option<usize>) -> Self {
        let spill = dir.join("exact-spill");
        std::fs::remove_dir_all(&spill).ok();
        let usual = (threads * MEMORY_PER_THREAD).min(ballpark_memory::total() / 8);
        Self { threads, memory: memory.unwrap_or(usual), spill }
    }
}

pub struct Sandbox {
    pub handle: Handle,
    pub environment: Arc<RuntimeEnv>,
    condition: Arc<Condition>,
    _guard: AbortOnDropHandle<()>,
}

impl Sandbox {
    pub fn open(Allowance { threads, memory, spill }: Allowance) -> Result<Self> {
        record_panics();
        // However many attempts spill at once, some of the disk is left for loads.
        let disk = spill.parent().and_then(|dir| statvfs(dir).ok());
        let room = disk.map_or(0, |disk| disk.blocks_available() * disk.fragment_size() / 8);
        let environment = |disk| {
            RuntimeEnvBuilder::new()
                .with_memory_pool(Arc::new(Budget::new(memory)))
                .with_disk_manager_builder(
                    DiskManagerBuilder::default().with_mode(disk).with_max_temp_directory_size(room),
                )
                .with_max_spill_merge_fan_in(MERGE_FAN_IN)
                .build_arc()
        };
        // A full disk should fail only the queries that need it.
        let environment = environment(DiskManagerMode::Directories(vec![spill]))
            .or_else(|_| environment(DiskManagerMode::Disabled))?;

        let condition = Arc::new(Condition::default());
        let shared = condition.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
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
        let open = || Sandbox::open(Allowance::new(dir.path(), 1, None)).unwrap();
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
