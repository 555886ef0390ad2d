//! Where accepted replies are merged, within a memory budget, and off the threads that serve the network.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ballpark_error::{Error, Result};
use ballpark_execute::{Partial, Stop, Totals};
use ballpark_plan::Recipe;
use ballpark_scheduler::pool::{Pool, Priority};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use super::shuffle::Findings;
use super::{Dispatcher, Done, Effort, Job, Output, Stage, size};

/// Every worker gets a copy of a gathered lookup, and indexes it.
const MAX_GATHERED_BYTES: usize = 512 << 20;

/// The bytes that all the harvests of a node may hold.
pub struct Memory {
    limit: usize,
    used: AtomicUsize,
    /// The bytes of each run's replies that have begun to come, and are not yet merged.
    arriving: Mutex<HashMap<Uuid, usize>>,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: AtomicUsize::new(0), arriving: Mutex::default() }
    }

    /// An eighth of it, since finishing and sending an answer take a few times what its totals do.
    pub fn of_this_machine() -> Self {
        Self::new(ballpark_memory::total() / 8)
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Makes room for a reply before it is read. Replies may take as much again as totals do, or twice that if they are
    /// one query's. None waits for room, since its first megabytes would wait here with it: a large query fails instead.
    pub(super) fn receive(self: &Arc<Self>, run: Uuid, bytes: usize) -> Result<Arrival> {
        if self.is_large(bytes) {
            let others: usize = self.arriving.lock().iter().filter(|it| *it.0 != run).map(|it| it.1).sum();
            // The budgets of replies, totals and unread answers are each kept, but together they can fill a node.
            // The replies of other queries have already made about half of their copies.
            if !ballpark_memory::has_room_for(bytes + others / 2) {
                return Err(crowded_out());
            }
        }
        let mut arriving = self.arriving.lock();
        let (all, own) = (arriving.values().sum::<usize>() + bytes, arriving.get(&run).unwrap_or(&0) + bytes);
        let has_company = all - own > self.limit / 2;
        if all > if has_company { self.limit } else { 2 * self.limit } && self.is_large(own) {
            return Err(crowded_out());
        }
        arriving.insert(run, own);
        Ok(Arrival { memory: self.clone(), run, bytes })
    }

    fn is_large(&self, bytes: usize) -> bool {
        bytes > self.limit / 128
    }
}

fn crowded_out() -> Error {
    Error::user("overloaded", "other queries hold the memory that this one needs; try it later")
}

/// Room for one reply.
pub(super) struct Arrival {
    memory: Arc<Memory>,
    run: Uuid,
    bytes: usize,
}

impl Drop for Arrival {
    fn drop(&mut self) {
        let mut arriving = self.memory.arriving.lock();
        let left = arriving.remove(&self.run).unwrap_or(0) - self.bytes;
        arriving.extend((left > 0).then_some((self.run, left)));
    }
}

struct Reservation {
    memory: Arc<Memory>,
    bytes: usize,
}

impl Reservation {
    /// No query may have more than half. When memory runs out, it is a large query that fails.
    fn resize(&mut self, bytes: usize) -> Result<()> {
        let Memory { limit, used, .. } = &*self.memory;
        let others = used.fetch_add(bytes, Relaxed) - self.bytes;
        used.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
        if bytes > limit / 2 {
            let most = (limit / 2) >> 20;
            let advice = "group by fewer or coarser columns, or filter more rows out";
            Err(Error::user("too_large", format!("the query's groups need over {most} MiB; {advice}")))
        } else if others + bytes > *limit && bytes > limit / 1024 {
            Err(crowded_out())
        } else {
            Ok(())
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.used.fetch_sub(self.bytes, Relaxed);
    }
}

/// The sum of the replies accepted so far. It means something only when a stage is whole.
#[derive(Clone)]
pub struct Harvest {
    pool: Arc<Pool>,
    crop: Arc<Mutex<Crop>>,
}

struct Crop {
    totals: Totals,
    /// The replies for each further round of the stage, which wait until the one before has been estimated.
    later: VecDeque<Vec<Partial>>,
    later_bytes: usize,
    pieces: Vec<Bytes>,
    gathered_bytes: usize,
    findings: Findings,
    effort: Effort,
    received_bytes: u64,
    reservation: Reservation,
}

impl Harvest {
    pub fn new(dispatcher: &Dispatcher, recipe: &Recipe) -> Result<Self> {
        let crop = Crop {
            totals: Totals::new(recipe)?,
            later: VecDeque::new(),
            later_bytes: 0,
            pieces: Vec::new(),
            gathered_bytes: 0,
            findings: Findings::default(),
            effort: Effort::default(),
            received_bytes: 0,
            reservation: Reservation { memory: dispatcher.memory.clone(), bytes: 0 },
        };
        Ok(Self { pool: dispatcher.pool.clone(), crop: Arc::new(Mutex::new(crop)) })
    }

    pub(super) async fn add(&self, done: Done, priority: Priority) -> Result<()> {
        self.work(priority, |crop, stop| crop.add(done, stop)).await
    }

    /// Adds the next round of the last stage to the totals.
    pub async fn advance(&self, priority: Priority) -> Result<()> {
        self.work(priority, |crop, stop| {
            for partial in crop.later.pop_front().ok_or_else(|| Error::bug("that round was not read"))? {
                crop.later_bytes -= size(&partial) as usize;
                crop.totals.merge(partial, stop)?;
            }
            crop.reserve()
        })
        .await
    }

    /// Works on the pool. Dropping the future stops the work, which may leave a reply merged in part.
    async fn work<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce(&mut Crop, Stop) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (crop, dropped) = (self.crop.clone(), CancellationToken::new());
        let _waiting = dropped.clone().drop_guard();
        let stop = move || match dropped.is_cancelled() {
            true => Err(Error::transient("cancelled", "nobody waits for these totals")),
            false => Ok(()),
        };
        let work = move || {
            let crop = &mut *crop.lock();
            // Large totals are copied several times on their way, and the allocator would keep every copy for seconds.
            if crop.reservation.memory.is_large(crop.reservation.bytes) {
                ballpark_memory::tidy();
            }
            work(crop, &stop)
        };
        self.pool.run(priority, work).await
    }

    pub fn effort(&self) -> Effort {
        self.crop.lock().effort
    }

    /// Of the replies that came to this node itself, which under a merge tree are a small part of all that moved.
    pub fn take_received_bytes(&self) -> u64 {
        std::mem::take(&mut self.crop.lock().received_bytes)
    }

    /// The pieces gathered since the last call. They stay on this harvest's account.
    pub fn take_pieces(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.crop.lock().pieces)
    }

    /// What the errands of a shuffled join have found since the last call.
    pub fn take_findings(&self) -> Findings {
        std::mem::take(&mut self.crop.lock().findings)
    }

    /// Computes something from the totals, on the pool.
    pub async fn read<T: Send + 'static>(
        &self,
        priority: Priority,
        read: impl FnOnce(&Totals, Stop) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.work(priority, |crop, stop| read(&crop.totals, stop)).await
    }

    /// A copy of the totals, if they are so small. That is soon made, and does not queue for the pool.
    pub fn copy_within(&self, bytes: usize) -> Result<Option<Partial>> {
        let totals = &self.crop.lock().totals;
        (totals.bytes() <= bytes).then(|| totals.to_partial()).transpose()
    }

    /// What a merging node answers.
    pub(super) async fn into_output(self, stage: &Stage) -> Result<Output> {
        let Self { pool, crop } = self;
        let crop = Arc::into_inner(crop).ok_or_else(|| Error::bug("a merge is still running"))?.into_inner();
        match stage.job {
            Job::Pilot(_) | Job::Gather { .. } | Job::Index(_) | Job::Split(_) => {
                Ok(Output::Pieces(crop.pieces))
            }
            Job::Shuffle(_) => {
                let (counts, bases) =
                    (vec![crop.totals.counts().to_vec()], vec![crop.totals.basis().clone()]);
                Ok(Output::Shuffled(None, Box::new(Findings { counts, bases, ..crop.findings })))
            }
            Job::Rounds { ref path, .. } => {
                let (recipe, rounds) = (stage.recipe.clone(), path.len() - 1);
                pool.run(stage.priority, move || crop.into_partials(&recipe, rounds).map(Output::Totals))
                    .await
            }
        }
    }
}

impl Crop {
    fn add(&mut self, done: Done, stop: Stop) -> Result<()> {
        stop()?;
        self.effort += done.effort;
        self.received_bytes += size(&done.output);
        match done.output {
            Output::Totals(mut partials) => {
                let later = partials.split_off(1);
                self.later.resize_with(later.len(), Vec::new);
                for (round, partial) in self.later.iter_mut().zip(later) {
                    self.later_bytes += size(&partial) as usize;
                    round.push(partial);
                }
                self.totals.merge(partials.remove(0), stop)?;
            }
            Output::Shuffled(partial, mut findings) => {
                findings.bases.drain(..).try_for_each(|basis| self.totals.rest_on(&basis))?;
                partial.map_or(Ok(()), |partial| self.totals.merge(partial, stop))?;
                findings.counts.drain(..).for_each(|counts| self.totals.count(&counts));
                self.findings.merge(*findings);
            }
            Output::Pieces(pieces) => {
                self.gathered_bytes += pieces.iter().map(Bytes::len).sum::<usize>();
                self.pieces.extend(pieces);
            }
        }
        if self.gathered_bytes > MAX_GATHERED_BYTES {
            let advice = "filter it more, or shard both tables by the join key";
            return Err(Error::user("too_large", format!("a side of a join is too large to copy; {advice}")));
        }
        self.reserve()
    }

    fn reserve(&mut self) -> Result<()> {
        self.reservation.resize(self.totals.bytes() + self.later_bytes + self.gathered_bytes)
    }

    /// One for each round, even if no reply came.
    fn into_partials(mut self, recipe: &Recipe, rounds: usize) -> Result<Vec<Partial>> {
        self.later.resize_with(rounds - 1, Vec::new);
        let merged = |partials: Vec<Partial>| {
            let mut totals = Totals::new(recipe)?;
            partials.into_iter().try_for_each(|partial| totals.merge(partial, &|| Ok(())))?;
            totals.into_partial()
        };
        [self.totals.into_partial()].into_iter().chain(self.later.into_iter().map(merged)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_queries_fail_when_memory_runs_out_and_give_it_back() {
        let memory = Arc::new(Memory::new(10_240));
        let [mut a, mut b, mut c, mut small] =
            [(); 4].map(|()| Reservation { memory: memory.clone(), bytes: 0 });
        assert_eq!(a.resize(6000).unwrap_err().code, "too_large");
        assert_eq!((a.resize(5000), b.resize(5000)), (Ok(()), Ok(())));
        assert_eq!(c.resize(1000).unwrap_err().code, "overloaded");
        assert_eq!(small.resize(10), Ok(()));
        drop(a);
        assert_eq!(c.resize(1000), Ok(()));
        drop((b, c, small));
        assert_eq!(memory.used.load(Relaxed), 0);
    }
}
