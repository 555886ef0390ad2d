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
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once, OnceLock};
use std::thread;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_memory::Watch;
use datafusion::execution::runtime_env::RuntimeEnv;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use super::allowance::{Allowance, Spill};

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

    /// For what DataFusion does not count, such as the rows that a window holds, and for the disk. It holds on to the
    /// spill's folder until a moment after the end, so that no network thread is left to remove that.
    fn close_once_outgrown(&self, spill: Spill) {
        let mut growth = Watch::default();
        while !self.closed.load(Relaxed) {
            if let Err(error) = growth.check(0).and_then(|()| spill.check()) {
                self.outgrown.get_or_init(|| error);
                self.close();
            }
            thread::sleep(WEIGH_EVERY);
        }
        thread::sleep(WEIGH_EVERY);
    }
}

pub struct Sandbox {
    pub handle: Handle,
    pub environment: Arc<RuntimeEnv>,
    pub spill: Spill,
    condition: Arc<Condition>,
}

#[derive(Clone)]
pub struct Soundness(Arc<Condition>);

impl Soundness {
    /// Whether the attempt may go on, and the streams that have ended in its sandbox can be believed to be whole.
    pub fn check(&self) -> Result<()> {
        self.0.outgrown.get().cloned().map_or(Ok(()), Err)?;
        self.0.panic.get().map_or(Ok(()), |panic| Err(Error::bug(panic)))?;
        match self.0.closed.load(Relaxed) {
            true => Err(Error::transient("lease_lapsed", "the attempt is over")),
            false => Ok(()),
        }
    }
}

impl Sandbox {
    /// It makes a folder, which on a disk that is busy syncing can take seconds.
    pub async fn open(allowance: Allowance) -> Result<Self> {
        tokio::task::spawn_blocking(|| Self::open_here(allowance)).await.map_err(Error::bug)?
    }

    fn open_here(allowance: Allowance) -> Result<Self> {
        record_panics();
        let (environment, spill) = allowance.grant()?;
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
        let sandbox = Self { handle, environment, spill: spill.clone(), condition: condition.clone() };
        thread::Builder::new().name("weigh".into()).spawn(move || condition.close_once_outgrown(spill))?;
        Ok(sandbox)
    }

    pub fn soundness(&self) -> Soundness {
        Soundness(self.condition.clone())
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

/// Leaves this thread about a tenth of a contended core. Only Linux gives each thread its own niceness.
fn give_way() {
    #[cfg(target_os = "linux")]
    // SAFETY: it takes and returns plain integers.
    unsafe {
        nix::libc::nice(10);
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
    use crate::ExactLimits;

    #[tokio::test]
    async fn a_panic_that_nobody_awaits_spoils_its_own_sandbox_only() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Sandbox::open_here(Allowance::new(dir.path(), 1, ExactLimits::default())).unwrap();
        let (spoilt, sound) = (open(), open());
        let (stream, ended) = tokio::sync::oneshot::channel::<()>();
        spoilt.handle.spawn(async move {
            let _stream = stream;
            panic!("on purpose");
        });
        ended.await.unwrap_err();
        assert!(spoilt.soundness().check().unwrap_err().message.contains("on purpose"));
        assert_eq!(sound.soundness().check(), Ok(()));
    }
}
