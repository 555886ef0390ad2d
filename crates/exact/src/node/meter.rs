//! What a sandbox's threads and its operators have used.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ballpark_scheduler::cost::Cost;
use nix::time::ClockId;

thread_local! {
    /// When this thread last woke, and its CPU time then.
    static WOKE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(super) struct Meter {
    awake_micros: AtomicU64,
    cpu_micros: AtomicU64,
    most_reserved: AtomicU64,
}

impl Meter {
    pub fn thread_wakes() {
        WOKE.set(Some((Instant::now(), cpu_time())));
    }

    pub fn thread_sleeps(&self) {
        if let Some((woke, cpu_then)) = WOKE.take() {
            self.awake_micros.fetch_add(woke.elapsed().as_micros() as u64, Relaxed);
            self.cpu_micros.fetch_add(cpu_time().saturating_sub(cpu_then).as_micros() as u64, Relaxed);
        }
    }

    pub fn note_reserved(&self, bytes: usize) {
        self.most_reserved.fetch_max(bytes as u64, Relaxed);
    }

    /// All the members of an attempt end together, so the slowest is told by how long its threads had work.
    pub fn cost(&self, queued: Duration) -> Cost {
        let [awake, cpu] =
            [&self.awake_micros, &self.cpu_micros].map(|it| Duration::from_micros(it.load(Relaxed)));
        Cost::of_task(queued + awake, cpu, self.most_reserved.load(Relaxed), 0)
    }
}

fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}
