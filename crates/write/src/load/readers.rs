//! Who reads which chunk of an import.
//!
//! Workers take chunks from one queue, so a slow one reads fewer. Once the queue is empty, an idle worker also reads a chunk
//! that is late. The first to end counts, and the other is stopped.
//!
//! A chunk whose worker fails goes to another. If that one too is lost while it reads, the chunk may be what ends them, so the
//! load fails for good.

use std::collections::VecDeque;
use std::time::Instant;

use ballpark_catalog::Worker;
use ballpark_error::{Code, Error, Result};
use ballpark_lake::File;
use ballpark_replication::copies::Fleet;
use ballpark_replication::ingest::{LOOK_EVERY, Pace, hedge_of};
use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::import::{ReadFiles, Spooled, bytes};
use crate::Writes;

/// For each worker. One chunk can wait for the store while another computes.
pub(super) const CHUNKS_AT_ONCE: usize = 4;
/// A chunk that fails so often fails for its own sake, or the store's.
const ATTEMPTS: usize = 2;

/// One reading of a chunk by a worker. Both go by their numbers.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Attempt {
    chunk: usize,
    worker: usize,
    began: Instant,
}

#[derive(Clone, Default)]
struct Reader {
    reading: usize,
    has_read: bool,
    has_failed: bool,
}

/// It reads no clock and sends nothing, so that its tests are scripts.
struct Schedule {
    bytes: Vec<u64>,
    readers: Vec<Reader>,
    unread: VecDeque<usize>,
    /// Chunks that have failed. They wait for a worker that is known to be sound.
    to_retry: Vec<usize>,
    /// The oldest first.
    running: Vec<Attempt>,
    pace: Pace,
}

impl Schedule {
    /// Chunks are read in their order, so that the first can be built meanwhile. Only those far above the usual size, which
    /// would otherwise end last, go ahead.
    fn new(bytes: Vec<u64>, workers: usize) -> Self {
        let mean = bytes.iter().copied().fold(0, u64::saturating_add) / bytes.len().max(1) as u64;
        let mut unread = Vec::from_iter(0..bytes.len());
        unread.sort_by_key(|&at| std::cmp::Reverse(if bytes[at] / 2 > mean { bytes[at] } else { 0 }));
        let readers = vec![Reader::default(); workers];
        let (to_retry, running) = Default::default();
        Self { bytes, readers, unread: unread.into(), to_retry, running, pace: Pace::of_computing() }
    }

    /// The next attempt to make now. `affords` is asked only about a late chunk, with its bytes.
    fn next(&mut self, now: Instant, affords: impl FnOnce(u64) -> bool) -> Option<Attempt> {
        let least_busy = |is_fit: &dyn Fn(&Reader) -> bool| {
            let free = self
                .readers
                .iter()
                .enumerate()
                .filter(|(_, it)| !it.has_failed && it.reading < CHUNKS_AT_ONCE);
            free.filter(|(_, it)| is_fit(it))
                .min_by_key(|(_, it)| (it.reading, !it.has_read))
                .map(|(at, _)| at)
        };
        let (worker, chunk) = if !self.to_retry.is_empty()
            && let Some(worker) =
                least_busy(&|it| it.has_read || self.running.is_empty() && self.unread.is_empty())
        {
            (worker, self.to_retry.pop()?)
        } else if !self.unread.is_empty() {
            (least_busy(&|_| true)?, self.unread.pop_front()?)
        } else {
            let worker = least_busy(&|it| it.reading == 0)?;
            (worker, self.late_chunk(now).filter(|&chunk| affords(self.bytes[chunk]))?)
        };
        let attempt = Attempt { chunk, worker, began: now };
        self.readers[worker].reading += 1;
        self.running.push(attempt);
        Some(attempt)
    }

    /// One that only one worker is reading.
    fn late_chunk(&self, now: Instant) -> Option<usize> {
        let late =
            self.running.iter().filter(|it| now - it.began >= self.pace.patience(self.bytes[it.chunk]));
        late.map(|it| it.chunk).find(|&chunk| self.running.iter().filter(|it| it.chunk == chunk).count() == 1)
    }

    /// Returns the attempts that are thereby over, this one among them.
    fn succeed(&mut self, attempt: Attempt, now: Instant) -> Vec<Attempt> {
        self.pace.note(self.bytes[attempt.chunk], now - attempt.began);
        self.readers[attempt.worker].has_read = true;
        self.end(|it| it.chunk == attempt.chunk)
    }

    fn fail(&mut self, attempt: Attempt) {
        self.readers[attempt.worker].has_failed = true;
        self.end(|it| *it == attempt);
        if self.running.iter().all(|it| it.chunk != attempt.chunk) {
            self.to_retry.push(attempt.chunk);
        }
    }

    fn end(&mut self, is_over: impl Fn(&Attempt) -> bool) -> Vec<Attempt> {
        let over: Vec<_> = self.running.extract_if(.., |it| is_over(it)).collect();
        over.iter().for_each(|it| self.readers[it.worker].reading -= 1);
        over
    }

    fn is_all_read(&self) -> bool {
        self.running.is_empty() && self.unread.is_empty() && self.to_retry.is_empty()
    }
}

impl Writes {
    /// Tells `note` of each order once, by its number, as soon as it has been read.
    pub(super) async fn have_read(
        &self,
        orders: &[ReadFiles],
        workers: &[&Worker],
        mut note: impl FnMut(usize, Spooled),
    ) -> Result<()> {
        let mut schedule = Schedule::new(orders.iter().map(|it| bytes(&it.files)).collect(), workers.len());
        let (mut replies, mut stops) = (FuturesUnordered::new(), Vec::<(Attempt, AbortHandle)>::new());
        // For each chunk, how its readings have failed.
        let mut failures: Vec<Vec<Code>> = vec![Vec::new(); orders.len()];
        let mut last_failure =
            Error::transient(Code::TooFewCopies, "no worker answers; see `ballpark status`");
        loop {
            while let Some(attempt) = schedule.next(Instant::now(), |bytes| self.affords(hedge_of(bytes))) {
                let (order, worker) = (&orders[attempt.chunk], workers[attempt.worker]);
                if let Some((late, _)) = stops.iter().find(|(it, _)| it.chunk == attempt.chunk) {
                    let late = &workers[late.worker].name;
                    tracing::info!(late, spare = worker.name, "a chunk is late, and is read again");
                }
                // A worker that is not running tells nothing about the chunk.
                let reading = async move {
                    match self.renew(order.import, worker).await {
                        Ok(()) => (attempt, true, self.call(worker, order).await),
                        Err(error) => (attempt, false, Err(error)),
                    }
                };
                let (stop, stopped) = AbortHandle::new_pair();
                replies.push(Abortable::new(reading, stopped));
                stops.push((attempt, stop));
            }
            if schedule.running.is_empty() {
                return if schedule.is_all_read() { Ok(()) } else { Err(last_failure) };
            }
            let (attempt, was_begun, reply) = tokio::select! {
                Some(reply) = replies.next() => match reply {
                    Ok(reply) => reply,
                    Err(Aborted) => continue,
                },
                () = sleep(LOOK_EVERY) => continue,
            };
            match reply {
                Ok(spooled) => {
                    let over = schedule.succeed(attempt, Instant::now());
                    stops.extract_if(.., |(it, _)| over.contains(it)).for_each(|(_, stop)| stop.abort());
                    note(attempt.chunk, spooled);
                }
                Err(error) if error.is_transient() => {
                    schedule.fail(attempt);
                    stops.retain(|(it, _)| *it != attempt);
                    let own = &mut failures[attempt.chunk];
                    own.extend(was_begun.then_some(error.code));
                    last_failure = error.during(&workers[attempt.worker].name);
                    if own.len() >= ATTEMPTS {
                        let is_deadly = own.iter().all(|&code| code == Code::Unreachable);
                        return Err(if is_deadly {
                            ends_its_readers(&orders[attempt.chunk].files)
                        } else {
                            last_failure
                        });
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn ends_its_readers(files: &[File]) -> Error {
    let first = files.first().map_or("", File::name);
    let others = if files.len() > 1 { format!(" and {} more files", files.len() - 1) } else { String::new() };
    let advice = "see their logs, and run the load again only if they were lost for another reason";
    Error::user(
        Code::ReadersLost,
        format!(
            "two workers in turn were lost while they read {first}{others}, so nothing was loaded; {advice}"
        ),
    )
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use itertools::Itertools;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn begin_all(schedule: &mut Schedule, now: Instant, affords: bool) -> Vec<Attempt> {
        std::iter::from_fn(|| schedule.next(now, |_| affords)).collect()
    }

    fn pairs(attempts: &[Attempt]) -> Vec<(usize, usize)> {
        attempts.iter().map(|it| (it.chunk, it.worker)).collect()
    }

    #[test]
    fn chunks_go_in_order_but_for_a_giant_and_evenly_to_the_workers() {
        let mut schedule = Schedule::new([vec![10, 11], vec![500], vec![10; 20]].concat(), 2);
        let begun = begin_all(&mut schedule, Instant::now(), true);
        assert_eq!(pairs(&begun), [(2, 0), (0, 1), (1, 0), (3, 1), (4, 0), (5, 1), (6, 0), (7, 1)]);
    }

    #[test]
    fn a_late_chunk_is_read_once_more_by_an_idle_worker_if_the_budget_allows() {
        let (mut schedule, start) = (Schedule::new(vec![10; 3], 3), Instant::now());
        let [slow, second, third] = begin_all(&mut schedule, start, true)[..] else { panic!() };
        assert_eq!(begin_all(&mut schedule, start + 100 * SECOND, true), [], "nobody is idle");
        schedule.succeed(second, start + 10 * SECOND);
        schedule.succeed(third, start + 10 * SECOND);
        assert_eq!(begin_all(&mut schedule, start + 14 * SECOND, true), []);
        assert_eq!(begin_all(&mut schedule, start + 15 * SECOND, false), []);
        let [again] = begin_all(&mut schedule, start + 15 * SECOND, true)[..] else { panic!() };
        assert_eq!(begin_all(&mut schedule, start + 100 * SECOND, true), []);
        assert_eq!(schedule.succeed(again, start + 100 * SECOND), [slow, again]);
        assert!(schedule.is_all_read());
    }

    #[test]
    fn a_chunk_is_not_retried_while_its_other_reader_goes_on() {
        let (mut schedule, start) = (Schedule::new(vec![10], 3), Instant::now());
        let first = begin_all(&mut schedule, start, true)[0];
        let again = begin_all(&mut schedule, start + 5 * SECOND, true)[0];
        schedule.fail(first);
        assert_eq!(begin_all(&mut schedule, start + 5 * SECOND, true), []);
        schedule.fail(again);
        assert_eq!(pairs(&begin_all(&mut schedule, start + 5 * SECOND, true)), [(0, 2)]);
    }

    #[test]
    fn a_failed_chunk_waits_for_a_worker_that_has_read_another() {
        let (mut schedule, now) = (Schedule::new(vec![10; 3], 3), Instant::now());
        let begun = begin_all(&mut schedule, now, true);
        schedule.fail(begun[0]);
        assert_eq!(begin_all(&mut schedule, now, true), []);
        schedule.fail(begun[1]);
        schedule.succeed(begun[2], now);
        assert_eq!(
            pairs(&begin_all(&mut schedule, now, true)).into_iter().sorted().collect_vec(),
            [(0, 2), (1, 2)]
        );
    }
}
