//! Notices that a join lists very many pairs only for a later one to drop them, as it may those of a hot key.
//!
//! No statistic foretells that. The query is then better off on the exact-only path, which can drop such rows before it pairs them.
//! That costs it its estimates, so only steps that the exact-only path could take first are watched, and only gross waste counts.
//! Each has a *balance*, which rises with the rows that it is given, and falls with those that it keeps and those that were read.
//! That path can also count pairs without listing them, so a query of that kind may list only so many.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use ballpark_error::{Code, Error, Result};
use ballpark_plan::{Join, JoinKind, Right, Source, Step, WorkerPlan};
use itertools::Itertools;

use crate::lineage::input_of;

/// About a fifth of a second's work.
const MOST_WASTED: i64 = 1 << 24;
/// How many may be dropped for each row that is kept, that goes into the first join, and that is read.
const FOR_A_KEPT_ROW: i64 = 64;
const FOR_A_JOINED_ROW: i64 = 256;
const FOR_A_READ_ROW: i64 = 8;

/// Of one query on one worker.
pub struct Waste {
    watched: Vec<Watched>,
    /// What is left of [`WorkerPlan::most_pairs`].
    spare_pairs: Option<AtomicI64>,
}

/// Steps are known by their addresses in the worker plan.
struct Watched {
    /// `None` for whatever takes the rows of a lookup.
    step: Option<usize>,
    input: usize,
    /// What goes into the first join below it. `None` if that is shuffled.
    first: Option<usize>,
    driver: usize,
    balance: AtomicI64,
}

impl Watched {
    fn new(worker_plan: &WorkerPlan, step: Option<&Step>, input: &Step, first: &Join) -> Self {
        Self {
            step: step.map(address),
            input: address(input),
            first: (!is_shuffled(worker_plan, first)).then(|| address(&first.left)),
            driver: input.driver(),
            balance: AtomicI64::new(0),
        }
    }
}

impl Waste {
    pub fn of(worker_plan: &WorkerPlan) -> Self {
        let spare_pairs = worker_plan.most_pairs.map(|most| AtomicI64::new(most as i64));
        let mut waste = Self { watched: Vec::new(), spare_pairs };
        waste.watch(worker_plan, &worker_plan.rows);
        for rows in worker_plan.lookups.iter().map(|it| &it.rows) {
            // All of a right side is kept before any left row can say which of it is wanted.
            let first = waste.watch(worker_plan, rows);
            waste.watched.extend(first.map(|first| Watched::new(worker_plan, None, rows, first)));
        }
        waste
    }

    /// Returns the first join on the way up to this step, if there is any.
    fn watch<'a>(&mut self, worker_plan: &WorkerPlan, step: &'a Step) -> Option<&'a Join> {
        let (input, join) = match step {
            Step::Scan { .. } => return None,
            Step::Filter { input, .. } | Step::Fold { input, .. } => (&**input, None),
            Step::Join(join) => (&join.left, Some(&**join)),
        };
        if let Some(Join { right: Right::Aligned { rows, .. }, .. }) = join {
            self.watch(worker_plan, rows);
        }
        let first = self.watch(worker_plan, input);
        let below = first.filter(|_| drops_by_keys(worker_plan, step));
        self.watched.extend(below.map(|first| Watched::new(worker_plan, Some(step), input, first)));
        join.filter(|it| is_shuffled(worker_plan, it)).or(first).or(join)
    }

    /// For the rows that a step yields.
    pub fn note(&self, step: &Step, rows: usize) -> Result<()> {
        if let (Step::Join(_), Some(spare)) = (step, &self.spare_pairs)
            && spare.fetch_sub(rows as i64, Relaxed) < 0
        {
            return Err(Error::user(Code::WastedPairs, "a join lists very many pairs that could be counted"));
        }
        let (step, rows) = (address(step), rows as i64);
        for it in &self.watched {
            if Some(step) == it.step {
                it.balance.fetch_sub(FOR_A_KEPT_ROW * rows, Relaxed);
            } else if Some(step) == it.first {
                it.balance.fetch_sub(FOR_A_JOINED_ROW * rows, Relaxed);
            } else if step == it.input && it.balance.fetch_add(rows, Relaxed) > MOST_WASTED {
                return Err(Error::user(
                    Code::WastedPairs,
                    "a join drops nearly all the pairs that another lists",
                ));
            }
        }
        Ok(())
    }

    /// For the left rows that go into the shuffled join.
    pub fn note_shuffled(&self, rows: usize) {
        for it in self.watched.iter().filter(|it| it.first.is_none()) {
            it.balance.fetch_sub(FOR_A_JOINED_ROW * rows as i64, Relaxed);
        }
    }

    pub fn note_read(&self, input: usize, rows: u64) {
        for it in self.watched.iter().filter(|it| it.driver == input) {
            it.balance.fetch_sub(FOR_A_READ_ROW * rows as i64, Relaxed);
        }
    }
}

/// For the pairs that an EXISTS has tried for one frame.
pub fn note_tries(join: &Join, tried: usize) -> Result<()> {
    if join.may_be_swept && tried as i64 > MOST_WASTED {
        return Err(Error::user(Code::WastedPairs, "an EXISTS tries very many pairs for each row"));
    }
    Ok(())
}

/// For the pairs that a join has tried for one frame, and those that passed its condition.
pub fn note_failures(join: &Join, tried: usize, kept: usize) -> Result<()> {
    let is_wasteful = tried as i64 > MOST_WASTED + FOR_A_KEPT_ROW * kept as i64;
    if join.kind == JoinKind::Left && join.tests_left_alone && is_wasteful {
        return Err(Error::user(
            Code::WastedPairs,
            "a left join tries very many pairs of rows that fail by themselves",
        ));
    }
    Ok(())
}

/// Whether it drops rows by nothing but the partners of one input's keys and comparisons: a join, or a test of a left join's right side.
/// The exact-only path can also take first whatever drops the pairs of a full join.
fn drops_by_keys(worker_plan: &WorkerPlan, step: &Step) -> bool {
    let is_plain = |join: &Join| {
        let columns = join.left_keys.iter().chain(&join.condition).flat_map(|key| key.columns());
        let columns =
            columns.filter(|&&at| join.condition.is_none() || at < join.left.types(worker_plan).len());
        let inputs = columns.map(|&at| input_of(worker_plan, &join.left, at));
        let is_sorted = join.may_be_swept && matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
        (join.condition.is_none() || is_sorted) && matches!({ inputs }.all_equal_value(), Ok(Some(_)))
    };
    let is_above_full_join =
        |rows: &Step| worker_plan.is_of_full_join && rows.joins().iter().any(|it| it.kind == JoinKind::Left);
    match step {
        Step::Filter { input, .. } if is_above_full_join(input) => true,
        Step::Join(join) if join.kind != JoinKind::Left && is_above_full_join(&join.left) => true,
        Step::Join(join) => join.kind != JoinKind::Left && is_plain(join),
        Step::Filter { input, predicate } => input.joins().into_iter().any(|join| {
            let is_its =
                |&at: &usize| input_of(worker_plan, input, at) == Some(join.right.rows(worker_plan).driver());
            join.kind == JoinKind::Left && predicate.columns().iter().all(is_its) && is_plain(join)
        }),
        Step::Scan { .. } | Step::Fold { .. } => false,
    }
}

fn is_shuffled(worker_plan: &WorkerPlan, join: &Join) -> bool {
    matches!(join.right, Right::Lookup(at) if worker_plan.lookups[at].source == Source::Shuffled)
}

fn address(step: &Step) -> usize {
    std::ptr::from_ref(step).addr()
}
