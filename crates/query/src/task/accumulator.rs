//! Where accepted replies are merged, within a memory budget, and off the threads that serve the network.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ballpark_error::{Code, Error, Result};
use ballpark_execute::{Counts, Partial, Stop, Totals};
use ballpark_plan::WorkerPlan;
use ballpark_scheduler::cost::Costs;
use ballpark_scheduler::pool::{Pool, Priority};
use ballpark_scheduler::scatter::Address;
use ballpark_shuffle::protocol::Findings;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use super::{Dispatcher, Done, Effort, Job, Output, Stage, size};

/// Every worker gets a copy of a gathered lookup, and indexes it.
const MAX_GATHERED_BYTES: usize = 512 << 20;

/// The bytes that all the accumulators of a node may hold.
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

    fn is_large(&self, bytes: usize) -> bool {
        bytes > self.limit / 128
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
}

fn crowded_out() -> Error {
    Error::user(Code::Overloaded, "other queries hold the memory that this one needs; try it later")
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
            Err(Error::user(Code::TooLarge, format!("the query's groups need over {most} MiB; {advice}")))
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
pub struct StageAccumulator {
    pool: Arc<Pool>,
    crop: Arc<Mutex<Crop>>,
}

struct Crop {
    totals: Totals,
    /// The replies for each further round of the stage, which wait until the one before has been estimated.
    later: VecDeque<LaterRound>,
    later_bytes: usize,
    pieces: Vec<Bytes>,
    gathered_bytes: usize,
    findings: Findings,
    wishing: Vec<Address>,
    effort: Effort,
    costs: Costs,
    received_bytes: u64,
    reservation: Reservation,
}

struct LaterRound {
    partials: Vec<Partial>,
    /// What a shuffled join's senders have read for it.
    counts: Vec<Counts>,
}

impl StageAccumulator {
    pub fn new(dispatcher: &Dispatcher, worker_plan: &WorkerPlan) -> Result<Self> {
        let crop = Crop {
            totals: Totals::new(worker_plan)?,
            later: VecDeque::new(),
            later_bytes: 0,
            pieces: Vec::new(),
            gathered_bytes: 0,
            findings: Findings::default(),
            wishing: Vec::new(),
            effort: Effort::default(),
            costs: Costs::default(),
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
            let round = crop.later.pop_front().ok_or_else(|| Error::bug("that round was not read"))?;
            crop.totals.count(&round.counts);
            for partial in round.partials {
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
            true => Err(Error::transient(Code::Cancelled, "nobody waits for these totals")),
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

    /// For rows that were read before it was made, and still count.
    pub fn count(&self, counts: &[Counts]) {
        self.crop.lock().totals.count(counts);
    }

    pub fn effort(&self) -> Effort {
        self.crop.lock().effort
    }

    /// Of the replies since the last call.
    pub fn take_costs(&self) -> Costs {
        std::mem::take(&mut self.crop.lock().costs)
    }

    /// Of the replies that came to this node itself, which under a merge tree are a small part of all that moved.
    pub fn take_received_bytes(&self) -> u64 {
        std::mem::take(&mut self.crop.lock().received_bytes)
    }

    /// The pieces gathered since the last call. They stay on this accumulator's account.
    pub fn take_pieces(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.crop.lock().pieces)
    }

    /// What the errands of a shuffled join have found since the last call.
    pub fn take_findings(&self) -> Findings {
        std::mem::take(&mut self.crop.lock().findings)
    }

    /// The workers that have said, since the last call, that they have side files to make.
    pub fn take_wishing(&self) -> Vec<Address> {
        std::mem::take(&mut self.crop.lock().wishing)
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
                let later = crop.later.into_iter().map(|round| round.counts);
                let counts = [crop.totals.counts().to_vec()].into_iter().chain(later).collect();
                let bases = vec![crop.totals.basis().clone()];
                Ok(Output::Shuffled(Vec::new(), Box::new(Findings { counts, bases, ..crop.findings })))
            }
            Job::Rounds { ref path, .. } => {
                let (worker_plan, rounds) = (stage.worker_plan.clone(), path.len() - 1);
                pool.run(stage.priority, move || crop.into_partials(&worker_plan, rounds).map(Output::Totals))
                    .await
            }
        }
    }
}

impl Crop {
    fn add(&mut self, done: Done, stop: Stop) -> Result<()> {
        stop()?;
        self.effort += done.effort;
        self.costs.merge(done.costs);
        self.wishing.extend(done.wishing);
        self.received_bytes += size(&done.output);
        match done.output {
            Output::Totals(partials) => self.add_rounds(partials, stop)?,
            Output::Shuffled(partials, mut findings) => {
                findings.bases.drain(..).try_for_each(|basis| self.totals.rest_on(&basis))?;
                self.add_rounds(partials, stop)?;
                for (round, counts) in findings.counts.drain(..).enumerate() {
                    match round {
                        0 => self.totals.count(&counts),
                        _ => Counts::add_all(&mut self.later_round(round).counts, &counts),
                    }
                }
                self.findings.merge(*findings);
            }
            Output::Pieces(pieces) => {
                self.gathered_bytes += pieces.iter().map(Bytes::len).sum::<usize>();
                self.pieces.extend(pieces);
            }
        }
        if self.gathered_bytes > MAX_GATHERED_BYTES {
            let advice = "filter it more, or shard both tables by the join key";
            return Err(Error::user(
                Code::TooLarge,
                format!("a side of a join is too large to copy; {advice}"),
            ));
        }
        self.reserve()
    }

    fn add_rounds(&mut self, partials: Vec<Partial>, stop: Stop) -> Result<()> {
        for (round, partial) in partials.into_iter().enumerate() {
            if round == 0 {
                self.totals.merge(partial, stop)?;
            } else {
                self.later_bytes += size(&partial) as usize;
                self.later_round(round).partials.push(partial);
            }
        }
        Ok(())
    }

    /// Any round of the stage but its first, which is round 0.
    fn later_round(&mut self, round: usize) -> &mut LaterRound {
        let inputs = self.totals.counts().len();
        let empty = || LaterRound { partials: Vec::new(), counts: vec![Counts::default(); inputs] };
        self.later.resize_with(self.later.len().max(round), empty);
        &mut self.later[round - 1]
    }

    fn reserve(&mut self) -> Result<()> {
        self.reservation.resize(self.totals.bytes() + self.later_bytes + self.gathered_bytes)
    }

    /// One for each round, even if no reply came.
    fn into_partials(self, worker_plan: &WorkerPlan, rounds: usize) -> Result<Vec<Partial>> {
        let mut later = Vec::from_iter(self.later.into_iter().map(|round| round.partials));
        later.resize_with(rounds - 1, Vec::new);
        let merged = |partials: Vec<Partial>| {
            let mut totals = Totals::new(worker_plan)?;
            partials.into_iter().try_for_each(|partial| totals.merge(partial, &|| Ok(())))?;
            totals.into_partial()
        };
        [self.totals.into_partial()].into_iter().chain(later.into_iter().map(merged)).collect()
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
        assert_eq!(a.resize(6000).unwrap_err().code.as_str(), "too_large");
        assert_eq!((a.resize(5000), b.resize(5000)), (Ok(()), Ok(())));
        assert_eq!(c.resize(1000).unwrap_err().code.as_str(), "overloaded");
        assert_eq!(small.resize(10), Ok(()));
        drop(a);
        assert_eq!(c.resize(1000), Ok(()));
        drop((b, c, small));
        assert_eq!(memory.used.load(Relaxed), 0);
    }
}
