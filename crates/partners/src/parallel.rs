//! Spreads a build over the worker's cores.

use std::num::NonZero;
use std::sync::{LazyLock, OnceLock};
use std::thread;

use ballpark_error::{Error, Result};

/// A thread is worth starting for so many rows.
const ROWS_PER_THREAD: usize = 256 << 10;

static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get));

/// The outcome of `work` for each item, in order. The items have so many rows in all. Each thread takes neighbouring
/// items, so that items which write to the same memory seldom run at once.
pub fn map<T: Sync, U: Send>(
    items: &[T],
    rows: usize,
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    // Only the caller's thread knows whether the work is still wanted, so it takes a share too.
    let failure = OnceLock::new();
    let each = |item: &T| {
        let outcome =
            failure.get().cloned().map_or_else(ballpark_memory::carry_on, Err).and_then(|()| work(item));
        outcome.inspect_err(|error| _ = failure.set(error.clone()))
    };
    let share = |some: &[T]| some.iter().map(each).collect::<Result<Vec<_>>>();
    let threads = CORES.min(rows / ROWS_PER_THREAD).min(items.len());
    if threads <= 1 {
        return share(items);
    }
    thread::scope(|scope| {
        let start =
            |some| thread::Builder::new().name("partner".into()).spawn_scoped(scope, move || share(some));
        let (own, others) = items.split_at(items.len().div_ceil(threads));
        let started = others.chunks(own.len()).map(start).collect::<Result<Vec<_>, _>>()?;
        let mut all = share(own)?;
        for thread in started {
            all.extend(thread.join().map_err(|panic| Error::panicked("a partner's build", panic))??);
        }
        Ok(all)
    })
}
