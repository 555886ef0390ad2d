//! What a query's rounds cost, as far as those before them show, and so how large the next may be. Pure.

use std::time::Duration;

use ballpark_estimate::Sampling;
use ballpark_execute::Extent;
use ballpark_scheduler::scatter::TASK_COST;

/// The longest that a round should take on an idle cluster, and that one partition of it should.
const LONGEST_ROUND: Duration = Duration::from_millis(500);
const LONGEST_TASK: Duration = Duration::from_millis(150);

/// Seconds for each row read, until a round has shown better.
pub(super) const GUESSED_COST: f64 = 10e-9;
/// A plain scan is taken to cost no more than this, whatever a sample did.
const SCAN_COST: f64 = 30e-9;
/// A row of a plain scan seldom costs less than the first of these, and scattering seldom adds more than the second.
const LEAST_SCAN_COST: f64 = 6e-9;
const MOST_SCATTERING_COST: f64 = 300e-9;
/// Seconds for each byte of a reply: to make its groups, send them and merge them.
const REPLY_COST: f64 = 10e-9;
/// A task should be worth so many times its reply, as far as its length allows.
const WORK_FOR_A_REPLY: f64 = 8.0;
/// What is left of a row's cost in a plain scan, which has no outliers to seek and no moments to keep.
const CENSUS_SHARE: f64 = 0.3;
/// What a focus leaves of a row's cost, until a round has shown better.
const GUESSED_FOCUS: f64 = 0.3;

/// Finding a pair of slices in every segment, and tallying its groups, costs as much as reading this many rows.
const PAIR_ROWS: f64 = 64e3;

/// What the cluster has for one round.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub threads: usize,
    /// The coordinator's memory for its replies, should they all come at once.
    pub reply_bytes: usize,
}

/// What one stage took.
#[derive(Clone, Copy)]
pub(super) struct Spent {
    /// The part of the workers' time that grows with the rows read.
    pub cpu: Duration,
    pub tasks: u64,
    pub reply_bytes: u64,
    /// How much longer it took than its average task.
    pub waited: Duration,
}

pub(super) struct Costs {
    driver_rows: u64,
    sampled_rows: u64,
    /// In the last round that read for all groups, and in the last that read for only some.
    even: Rate,
    focused: Option<Rate>,
    /// The most that any stage's replies have had, on average.
    reply_bytes: u64,
    /// In the last stage.
    pub waited: Duration,
}

#[derive(Clone, Copy)]
struct Rate {
    seconds_per_row: f64,
    reply_bytes_per_pair: f64,
}

impl Capacity {
    /// The most processor time that a stage should take.
    pub fn full_round(self, sampling: Sampling) -> Duration {
        (LONGEST_ROUND * self.threads as u32).min(LONGEST_TASK * sampling.partitions)
    }

    /// The most pairs that one stage can read and still be short, if reading all takes so many seconds.
    pub fn affordable(self, seconds: f64, sampling: Sampling) -> u32 {
        (self.full_round(sampling).as_secs_f64() * f64::from(sampling.pairs()) / seconds) as u32
    }
}

impl Costs {
    pub fn new(driver_rows: u64, sampled_rows: u64) -> Self {
        let even = Rate { seconds_per_row: GUESSED_COST, reply_bytes_per_pair: 0.0 };
        Self { driver_rows, sampled_rows, even, focused: None, reply_bytes: 0, waited: Duration::ZERO }
    }

    /// In seconds, when it is read for all groups.
    pub fn of_a_row(&self) -> f64 {
        self.even.seconds_per_row
    }

    /// The seconds that a stage should take for each row that the table holds, read or not.
    pub fn of_a_stage(&self, sampling: Sampling, (from, to): (&Extent, &Extent)) -> f64 {
        let [even, focused] = pairs_between(from, to);
        let seconds = even * self.rate(false).seconds_per_row + focused * self.rate(true).seconds_per_row;
        seconds / f64::from(sampling.pairs())
    }

    /// What a task should take. Each builds and ships a table of its own, so where groups are many, tasks should be few.
    /// They may be longer if nobody is waiting for the next estimate.
    pub fn of_a_task(&self, is_awaited: bool) -> Duration {
        Duration::from_secs_f64(WORK_FOR_A_REPLY * REPLY_COST * self.reply_bytes as f64)
            .clamp(TASK_COST, if is_awaited { LONGEST_TASK } else { LONGEST_ROUND })
    }

    /// Of every row, in large slices.
    pub fn of_a_scan(&self, sampling: Sampling) -> Duration {
        let dearer =
            self.overhead(sampling, sampling.run) / self.overhead(sampling.census(self.driver_rows), 1);
        Duration::from_secs_f64((self.of_a_row() / dearer).min(SCAN_COST) * self.sampled_rows as f64)
    }

    /// Whether scattered rounds would take longer to go so far than a plain scan of all. What a row has cost beyond its
    /// scattering is the query's own work, which a scan must do for every row.
    pub fn outweigh_a_scan(&self, sampling: Sampling, way: (&Extent, &Extent)) -> bool {
        self.of_a_stage(sampling, way) > (self.of_a_row() - MOST_SCATTERING_COST).max(LEAST_SCAN_COST)
    }

    /// The most pairs that one round can read and still be short, with replies that fit in memory.
    pub fn affordable(&self, sampling: Sampling, is_focused: bool, capacity: Capacity) -> u32 {
        let Rate { seconds_per_row, reply_bytes_per_pair } = self.rate(is_focused);
        let fitting = (capacity.reply_bytes as f64 / reply_bytes_per_pair) as u32;
        capacity.affordable(seconds_per_row * self.sampled_rows as f64, sampling).min(fitting)
    }

    /// A round of both kinds counts as focused, which makes a focus seem a little dearer than it is.
    pub fn learn(&mut self, sampling: Sampling, (from, to): (&Extent, &Extent), spent: Spent) {
        let [even, focused] = pairs_between(from, to);
        let rows = self.sampled_rows as f64 * (even + focused) / f64::from(sampling.pairs());
        // Within the first runs a row costs more than it will later, and a reply has yet to meet most groups.
        let stride = sampling.stride(to.furthest().saturating_sub(1)).len() as u32;
        let cheaper = self.cheaper((sampling, stride.min(sampling.run)), sampling);
        let growth = (sampling.run / to.furthest().max(1)).max(1);
        let rate = Rate {
            seconds_per_row: cheaper * spent.cpu.as_secs_f64() / rows,
            reply_bytes_per_pair: spent.reply_bytes as f64 / (even + focused),
        };
        *if focused > 0.0 { self.focused.insert(rate) } else { &mut self.even } = rate;
        self.waited = spent.waited;
        self.reply_bytes = self.reply_bytes.max(u64::from(growth) * spent.reply_bytes / spent.tasks.max(1));
    }

    /// Carries what is known over to a plain scan.
    pub fn begin_census(&mut self, from: Sampling, census: Sampling) {
        let cheaper = self.cheaper((from, from.run), census) * CENSUS_SHARE;
        for rate in self.focused.iter_mut().chain([&mut self.even]) {
            rate.seconds_per_row *= cheaper;
            rate.reply_bytes_per_pair *= f64::from(from.grain) / f64::from(census.grain);
        }
    }

    /// What is left of a row's cost in strides of so many pairs, once it is read in the whole runs of `to`. It counts on
    /// little gain, lest the next round be far too long.
    fn cheaper(&self, (from, pairs): (Sampling, u32), to: Sampling) -> f64 {
        (self.overhead(to, to.run) / self.overhead(from, pairs)).max(0.5)
    }

    /// How many times more a row costs in strides of so many pairs than in endless ones.
    fn overhead(&self, sampling: Sampling, pairs: u32) -> f64 {
        1.0 + PAIR_ROWS / (f64::from(pairs) * sampling.pair_rows(self.driver_rows))
    }

    fn rate(&self, is_focused: bool) -> Rate {
        let Rate { seconds_per_row, reply_bytes_per_pair } = self.even;
        let guessed = Rate {
            seconds_per_row: GUESSED_FOCUS * seconds_per_row,
            reply_bytes_per_pair: GUESSED_FOCUS * reply_bytes_per_pair,
        };
        if is_focused { self.focused.unwrap_or(guessed) } else { self.even }
    }
}

/// Those that are read for all groups, and those that are read for only some.
fn pairs_between(from: &Extent, to: &Extent) -> [f64; 2] {
    let even = to.pairs.saturating_sub(from.pairs);
    [even, from.span(to).len() as u32 - even].map(f64::from)
}
