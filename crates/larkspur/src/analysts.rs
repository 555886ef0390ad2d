//! The main job as a load. Each analyst thinks, asks, and waits for a usable answer. Nine times in ten she
//! then cancels; the tenth query runs on to exact in the background while she carries on.
//!
//! The wait runs from the send, so queueing counts, and an error or a time-out is an infinite wait. Every
//! question's truth is found beforehand, so "usable" is the referee's verdict and never the engine's own.

use std::fmt;
use std::iter::repeat_n;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ballpark_referee::{Client, Coverage, Oracle, Question, State, Updates};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::{HEADLINE, MIX};

const SHARE_RUN_TO_EXACT: f64 = 0.1;
/// So many of the longest waits are named, to be looked up in the coordinators' logs.
const LONGEST_NAMED: usize = 5;

#[derive(clap::Args)]
pub struct Workload {
    #[arg(long, default_value_t = 200)]
    pub analysts: usize,
    /// How long they keep asking. The default gives some 4,000 queries.
    #[arg(long, default_value_t = 620)]
    pub seconds: u64,
    /// Their mean think time, in seconds.
    #[arg(long, default_value_t = 30.0)]
    pub think: f64,
    /// Have them all ask once, at the same moment.
    #[arg(long, conflicts_with_all = ["seconds", "think"])]
    pub burst: bool,
    /// How many questions to prepare, each with its own literals. They repeat once all have been asked.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    pub questions: u32,
    /// The seconds after which a query that has not ended counts as an error.
    #[arg(long, default_value_t = 300)]
    pub time_out: u64,
    /// Fixes the literals, the think times and the choice of queries that run to exact.
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
}

impl Workload {
    /// Draws the questions, each twenty in the mix's proportions, and has `oracle` answer them.
    pub fn prepare(&self, oracle: &dyn Oracle) -> Result<Vec<Question>> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut twenty: Vec<_> = MIX.iter().flat_map(|query| repeat_n(query, query.weight / 5)).collect();
        twenty.shuffle(&mut random);
        let queries = twenty.into_iter().cycle().take(self.questions as usize);
        queries.map(|query| query.draw(&mut random).ask(oracle)).collect()
    }

    /// Returns once the last query, background ones included, has ended.
    pub fn run(&self, client: Client, questions: &[Question]) -> Result<Report> {
        let office = Office {
            workload: self,
            client: client.resuming()?.within(Duration::from_secs(self.time_out)),
            questions,
            asked: AtomicUsize::new(0),
            began: Instant::now(),
            report: Mutex::default(),
        };
        thread::scope(|scope| {
            let office = &office;
            let seeds = (1..=self.analysts as u64).map(|analyst| self.seed.wrapping_add(analyst));
            let analysts: Vec<_> = seeds.map(|seed| scope.spawn(move || office.work(scope, seed))).collect();
            analysts.into_iter().for_each(|analyst| analyst.join().expect("an analyst panicked"));
            let mut report = office.report.lock();
            let asking = if self.burst { Duration::ZERO } else { Duration::from_secs(self.seconds) };
            report.elapsed = office.began.elapsed().max(asking);
            report.backlog_at_end = report.backlog;
        });
        Ok(office.report.into_inner())
    }
}

struct Office<'a> {
    workload: &'a Workload,
    client: Client,
    questions: &'a [Question],
    asked: AtomicUsize,
    began: Instant,
    report: Mutex<Report>,
}

impl Office<'_> {
    /// One analyst's day.
    fn work<'s>(&'s self, scope: &'s Scope<'s, '_>, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        if self.workload.burst {
            return self.ask(scope, random.random_bool(SHARE_RUN_TO_EXACT));
        }
        loop {
            let think = Duration::from_secs_f64(-self.workload.think * (1.0 - random.random::<f64>()).ln());
            if (self.began.elapsed() + think).as_secs() >= self.workload.seconds {
                return;
            }
            thread::sleep(think);
            self.ask(scope, random.random_bool(SHARE_RUN_TO_EXACT));
        }
    }

    fn ask<'s>(&'s self, scope: &'s Scope<'s, '_>, to_exact: bool) {
        let question = &self.questions[self.asked.fetch_add(1, Relaxed) % self.questions.len()];
        match self.until_usable(question) {
            Ok(Some(rest)) if to_exact => drop(scope.spawn(move || self.until_exact(question, rest))),
            Ok(_) => {}
            Err(error) => {
                let mut report = self.report.lock();
                let query = question.name.clone();
                report.waits.push(Wait { query, seconds: f64::INFINITY, ..Wait::default() });
                report.errors.push(format!("{}: {error:#}", question.name));
            }
        }
    }

    /// Returns the rest of the stream, if there is any. Dropping that cancels the query.
    fn until_usable(&self, question: &Question) -> Result<Option<Updates>> {
        let sent = Instant::now();
        let mut updates = self.client.query(json!({"sql": question.sql}))?;
        let update = loop {
            let update = updates.next().expect("a stream ends with its last line")?;
            if question.is_usable(&update) {
                break update;
            }
            ensure!(!update.state.is_last(), "ended {:?} before it was usable", update.state);
        };
        let (seconds, share) = (sent.elapsed().as_secs_f64(), question.share_within_error(&update));
        let verdict = (update.state == State::Exact).then(|| question.must_be_exact(&update));
        let mut report = self.report.lock();
        let (query, query_id) = (question.name.clone(), update.query_id.clone());
        report.waits.push(Wait { query, query_id, sent: sent - self.began, seconds, share });
        report.coverage.record(question, "usable", &update);
        match verdict {
            Some(verdict) => report.count_exact(verdict),
            None => return Ok(Some(updates)),
        }
        Ok(None)
    }

    fn until_exact(&self, question: &Question, rest: Updates) {
        let mut report = self.report.lock();
        report.backlog += 1;
        report.greatest_backlog = report.greatest_backlog.max(report.backlog);
        drop(report);
        let verdict = rest.finish().map(|last| question.must_be_exact(&last));
        let mut report = self.report.lock();
        report.backlog -= 1;
        match verdict {
            Ok(verdict) => report.count_exact(verdict),
            Err(error) => report.errors.push(format!("{}, in the background: {error:#}", question.name)),
        }
    }
}

#[derive(Default)]
struct Wait {
    query: String,
    query_id: String,
    /// Since the analysts began.
    sent: Duration,
    seconds: f64,
    /// Of the joined rows, the share in groups that were shown to within 1%.
    share: f64,
}

#[derive(Default)]
pub struct Report {
    waits: Vec<Wait>,
    coverage: Coverage,
    errors: Vec<String>,
    right_answers: usize,
    wrong_answers: Vec<String>,
    /// The queries that are running on to exact.
    backlog: usize,
    greatest_backlog: usize,
    backlog_at_end: usize,
    elapsed: Duration,
}

impl Report {
    fn count_exact(&mut self, verdict: Result<()>) {
        match verdict {
            Ok(()) => self.right_answers += 1,
            Err(error) => self.wrong_answers.push(format!("{error:#}")),
        }
    }

    /// A time measured with wrong answers or dishonest intervals is void.
    pub fn must_be_valid(&self) -> Result<()> {
        ensure!(self.wrong_answers.is_empty(), "void: an exact answer was wrong: {}", self.wrong_answers[0]);
        ensure!(self.coverage.verdicts().iter().all(|it| !it.short), "void: the intervals were dishonest");
        Ok(())
    }

    pub fn errors(&self) -> &[String] {
        &self.errors
    }

    /// A percentile of some measure, over one query's waits or over all.
    fn percentile(&self, query: Option<&str>, share: f64, measure: fn(&Wait) -> f64) -> f64 {
        let chosen = self.waits.iter().filter(|wait| query.is_none_or(|query| wait.query == query));
        let mut values: Vec<f64> = chosen.map(measure).collect();
        values.sort_by(f64::total_cmp);
        let place = (values.len() as f64 * share).ceil() as usize;
        values.get(place.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |query, share| self.percentile(query, share, |wait| wait.seconds);
        for error in self.errors.iter().take(10) {
            writeln!(f, "error {error}")?;
        }
        for verdict in self.coverage.verdicts() {
            writeln!(f, "{verdict}")?;
        }
        let longest = self.waits.iter().k_largest_by(LONGEST_NAMED, |a, b| a.seconds.total_cmp(&b.seconds));
        for Wait { query, query_id, sent, seconds, .. } in longest {
            writeln!(f, "{seconds:.3} s for {query_id}, {query}, sent after {sent:.1?}")?;
        }
        writeln!(f, "{:<26} queries    p50 s    p99 s    max s  rows within 1% (median)", "to usable")?;
        for name in MIX.iter().map(|query| query.name) {
            let count = self.waits.iter().filter(|wait| wait.query == name).count();
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| seconds(Some(name), share));
            let share = 100.0 * self.percentile(Some(name), 0.5, |wait| wait.share);
            writeln!(f, "{name:<26} {count:7} {p50:8.3} {p99:8.3} {max:8.3}  {share:.0}%")?;
        }
        let (right, wrong) = (self.right_answers, self.wrong_answers.len());
        let (greatest, last) = (self.greatest_backlog, self.backlog_at_end);
        writeln!(
            f,
            "exact: {right} right, {wrong} wrong; backlog at most {greatest}, and {last} at the end"
        )?;
        let (queries, errors) = (self.waits.len(), self.errors.len());
        let rate = queries as f64 / self.elapsed.as_secs_f64();
        let (mix, headline) = (seconds(None, 0.99), seconds(Some(HEADLINE.name), 0.99));
        let [p50, p90, p95] = [0.5, 0.9, 0.95].map(|share| seconds(None, share));
        writeln!(f, "the mix: p50 {p50:.3} s, p90 {p90:.3} s, p95 {p95:.3} s")?;
        writeln!(f, "load: {queries} queries, {rate:.1} a second, {errors} errors")?;
        write!(f, "p99 to usable: mix {mix:.3} s, headline {headline:.3} s")
    }
}
