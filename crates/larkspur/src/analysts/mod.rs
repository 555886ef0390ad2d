//! The main job as a load. Each analyst thinks, asks, and waits for a usable answer. Nine times in ten she
//! then cancels; the tenth query runs on to exact in the background while she carries on.
//!
//! The wait runs from the send, so queueing counts, and an error or a time-out is an infinite wait. An analyst
//! does not know the truth, so she stops on the engine's word, its `relative_error`. What she saw is kept in a
//! [`Record`], and judged once the clock has stopped.

mod judge;
mod waits;

use std::iter::repeat_n;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, State, Update, Updates};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

pub use self::judge::{Report, Truth};
use self::waits::{Wait, Waits, percentile};
use crate::{Draft, MIX, exploring};

const SHARE_RUN_TO_EXACT: f64 = 0.1;
/// Of exploring questions, so many are drawn, and so many judged. Each of those costs an exact answer afterwards.
const EXPLORING_QUESTIONS: usize = 50_000;
const JUDGED_QUESTIONS: usize = 200;
const PROGRESS_EVERY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Workload {
    #[arg(long, default_value_t = 200)]
    analysts: usize,
    /// How long they keep asking. The default gives some 4,000 queries.
    #[arg(long, default_value_t = 620)]
    seconds: u64,
    /// Their mean think time, in seconds.
    #[arg(long, default_value_t = 30.0)]
    think: f64,
    /// Have them all ask once, at the same moment.
    #[arg(long, conflicts_with_all = ["seconds", "think"])]
    burst: bool,
    /// How many sets of literals each of the seven queries has. Each costs an exact answer afterwards.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    literals: u32,
    /// Have them explore: each question changes one thing in the one before, and nothing is asked beforehand. The first
    /// 200 questions are judged.
    #[arg(long, conflicts_with = "literals")]
    exploring: bool,
    /// The seconds after which an analyst gives up, and her wait counts as infinite.
    #[arg(long, default_value_t = 60)]
    time_out: u64,
    /// The seconds after which a query that runs on to exact is given up, and counts as an error.
    #[arg(long, default_value_t = 600)]
    exact_time_out: u64,
    /// Fixes the literals, the think times and the choice of queries that run to exact.
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u64,
}

/// What the analysts sent and saw.
#[derive(Default)]
pub struct Record {
    /// In the order in which they ended.
    asks: Vec<Ask>,
    /// The last line of each query that reached exact, with its question.
    exact_answers: Vec<(Draft, String)>,
    errors: Vec<String>,
    /// The queries that are running on to exact.
    backlog: usize,
    greatest_backlog: usize,
}

struct Ask {
    draft: Draft,
    /// Until she stopped.
    wait: Wait,
    /// The updates that may prove to be the first usable one, each with its seconds since the send. They
    /// are kept as they came, since a parsed one takes ten times the memory.
    seen: Vec<(f64, String)>,
}

impl Workload {
    /// Asks each query once, as a cluster's first queries fill its caches.
    pub fn warm_up(&self, client: &Client) -> Result<()> {
        let mut random = StdRng::seed_from_u64(!self.seed);
        for query in MIX.iter().filter(|_| !self.exploring) {
            let began = Instant::now();
            let updates = client.query(json!({"sql": query.draw(&mut random).sql, "until": 0.01}));
            updates.and_then(Updates::finish).with_context(|| format!("warming up with {}", query.name))?;
            println!("warm-up: {} was usable in {:.1?}", query.name, began.elapsed());
        }
        Ok(())
    }

    /// Prints the waits as soon as the last analyst has left, and returns once the backlog has ended too.
    pub fn run(&self, client: &Client) -> Record {
        println!("{} analysts start work (--seed {})", self.analysts, self.seed);
        let office = Office {
            workload: self,
            client: client.clone().within(Duration::from_secs(self.time_out)),
            drafts: self.drafts(),
            asked: AtomicUsize::new(0),
            began: Instant::now(),
            record: Mutex::default(),
        };
        let (open, closed) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| office.show_progress(closed));
            thread::scope(|scope| office.day(scope));
            drop(open);
        });
        let mut record = office.record.into_inner();
        if self.exploring {
            let judged = &office.drafts[..JUDGED_QUESTIONS];
            record.asks.retain(|ask| judged.contains(&ask.draft));
        }
        record
    }

    /// The questions, to be asked in turn. Unless they explore, each twenty are in the mix's proportions.
    pub fn drafts(&self) -> Vec<Draft> {
        let mut random = StdRng::seed_from_u64(self.seed);
        if self.exploring {
            return exploring::questions(random).take(EXPLORING_QUESTIONS).collect();
        }
        let mut drafts = Vec::new();
        for _ in 0..self.literals {
            let mut twenty = MIX
                .iter()
                .flat_map(|query| repeat_n(query.draw(&mut random), query.weight / 5))
                .collect_vec();
            twenty.shuffle(&mut random);
            drafts.extend(twenty);
        }
        drafts
    }
}

struct Office<'a> {
    workload: &'a Workload,
    client: Client,
    drafts: Vec<Draft>,
    asked: AtomicUsize,
    began: Instant,
    record: Mutex<Record>,
}

impl Office<'_> {
    fn day<'s>(&'s self, scope: &'s Scope<'s, '_>) {
        let Workload { analysts, seconds, burst, seed, .. } = *self.workload;
        let seeds = (1..=analysts as u64).map(|analyst| seed.wrapping_add(analyst));
        let analysts = seeds.map(|seed| scope.spawn(move || self.work(scope, seed))).collect_vec();
        analysts.into_iter().for_each(|analyst| analyst.join().expect("an analyst panicked"));

        let elapsed = self.began.elapsed().as_secs_f64().max(if burst { 0.0 } else { seconds as f64 });
        let Record { asks, errors, backlog, greatest_backlog, .. } = &*self.record.lock();
        let (queries, rate) = (asks.len(), asks.len() as f64 / elapsed);
        println!("\nBy the engine's word:\n{}", Waits(asks.iter().map(|ask| ask.wait.clone()).collect()));
        println!("load: {queries} queries, {rate:.1} a second, {} errors", errors.len());
        println!("exact backlog: at most {greatest_backlog}, and {backlog} at the end\n");
    }

    fn show_progress(&self, closed: Receiver<()>) {
        let mut shown = 0;
        while closed.recv_timeout(PROGRESS_EVERY) == Err(RecvTimeoutError::Timeout) {
            let Record { asks, backlog, .. } = &*self.record.lock();
            let waits = asks[shown..].iter().map(|ask| ask.wait.seconds).collect_vec();
            let failed = waits.iter().filter(|seconds| seconds.is_infinite()).count();
            let (answers, waiting) = (waits.len() - failed, self.asked.load(Relaxed) - asks.len());
            let [p50, p99] = [0.5, 0.99].map(|share| percentile(&waits, share));
            println!(
                "{:4} s: {answers} answers, {failed} failed, p50 {p50:.2} s, p99 {p99:.2} s; \
                 {waiting} waiting, exact backlog {backlog}",
                self.began.elapsed().as_secs()
            );
            shown = asks.len();
        }
    }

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
        let draft = &self.drafts[self.asked.fetch_add(1, Relaxed) % self.drafts.len()];
        let wait = Wait::endless(draft.name, self.began.elapsed());
        let mut ask = Ask { draft: draft.clone(), wait, seen: Vec::new() };
        match self.until_usable(&mut ask) {
            Ok((last, _)) if last.state == State::Exact => self.keep_exact(draft, last),
            Ok((_, rest)) if to_exact => drop(scope.spawn(move || self.until_exact(draft, rest))),
            Ok(_) => {}
            Err(error) => self.record.lock().errors.push(format!("{}: {error:#}", draft.name)),
        }
        self.record.lock().asks.push(ask);
    }

    /// Returns the update at which she stops, and the rest of the stream. Dropping that cancels the query.
    fn until_usable(&self, ask: &mut Ask) -> Result<(Update, Updates)> {
        let sent = Instant::now();
        let mut updates = self.client.query(json!({"sql": ask.draft.sql}))?;
        let mut inputs = None;
        loop {
            let update = updates.next().expect("a stream ends with its last line")?;
            let seconds = sent.elapsed().as_secs_f64();
            ask.wait.query_id.clone_from(&update.query_id);
            if update.claims_to_be_usable() {
                ask.wait.seconds = seconds;
                ask.seen.push((seconds, update.line.clone()));
                return Ok((update, updates));
            }
            ensure!(!update.state.is_last(), "ended {:?} before it was usable", update.state);
            // While a round is out, the last update is repeated every second.
            if update.has_a_tight_cell() && inputs.as_ref() != Some(&update.inputs) {
                ask.seen.push((seconds, update.line));
                inputs = Some(update.inputs);
            }
        }
    }

    fn until_exact(&self, draft: &Draft, rest: Updates) {
        let mut record = self.record.lock();
        record.backlog += 1;
        record.greatest_backlog = record.greatest_backlog.max(record.backlog);
        drop(record);
        match rest.within(Duration::from_secs(self.workload.exact_time_out)).finish() {
            Ok(last) => self.keep_exact(draft, last),
            Err(error) => {
                self.record.lock().errors.push(format!("{}, in the background: {error:#}", draft.name))
            }
        }
        self.record.lock().backlog -= 1;
    }

    fn keep_exact(&self, draft: &Draft, last: Update) {
        self.record.lock().exact_answers.push((draft.clone(), last.line));
    }
}
