//! What one query costs, beside DuckDB on the same files, on the same machine, in the same run.
//!
//! Each query of the mix is asked with fresh literals several times, after one warm-up that is not
//! counted, and the medians are reported. A wrong exact answer ends the run.

use std::iter::repeat;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use ballpark_referee::{Client, Cluster, Cost, DuckDb, Question, Update};
use itertools::Itertools;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::faults::bytes_under;
use crate::{DataSet, HEADLINE, MIX, Part, Query, Table, parse_count, write_parquet};

/// The work that a query leaves behind when it is dropped is charged to it for this long.
const AFTERMATH: Duration = Duration::from_millis(200);
/// A larger table is loaded in parts, so that its files need not all be on disk at once.
const PART_ROWS: u64 = 500_000_000;

#[derive(clap::Args)]
pub struct Bench {
    /// The sizes to measure, in shipment events. Each engine needs some 15 bytes of disk for each copy of an event.
    #[arg(long, value_delimiter = ',', value_parser = parse_count, default_value = "40e6,400e6")]
    events: Vec<u64>,
    #[arg(long, default_value_t = 6)]
    workers: u32,
    #[arg(long, default_value_t = 2)]
    copies: u32,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Measure only these queries of the mix.
    #[arg(long, value_delimiter = ',', value_parser = MIX.map(|query| query.name))]
    only: Vec<String>,
    /// Fixes the data and the literals.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to keep Ballpark's data while it is measured. DuckDB's is in the temporary folder.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Leave the stopped cluster, with its data, in DIR/ballpark-bench-*/cluster.
    #[arg(long)]
    keep: bool,
    /// Leave DuckDB out, for a size at which both do not fit. Answers are then judged by Ballpark's own.
    #[arg(long)]
    alone: bool,
    /// Measure another build of Ballpark, such as the baseline.
    #[arg(long)]
    binary: Option<PathBuf>,
}

impl Bench {
    pub fn run(&self) -> Result<()> {
        let summaries: Vec<_> = self.events.iter().map(|&events| self.at_size(events)).try_collect()?;
        println!("\n{}", summaries.concat().join("\n"));
        Ok(())
    }

    /// Prints a table, and returns its summary.
    fn at_size(&self, events: u64) -> Result<Vec<String>> {
        let Self { workers, copies, .. } = self;
        let mut dir = tempfile::Builder::new().prefix("ballpark-bench-").tempdir_in(&self.dir)?;
        dir.disable_cleanup(self.keep);
        let binary = self.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let flags = format!("--workers {workers} --copies {copies}");
        let cluster = Cluster::up(&binary, &dir.path().join("cluster"), &flags)?;
        let theirs = tempfile::tempdir()?;
        let duckdb =
            (!self.alone).then(|| DuckDb::open(theirs.path().join("reference.duckdb"))).transpose()?;
        let rig = Rig { client: cluster.client()?, cluster, duckdb };
        let size = format!("{}M", events as f64 / 1e6);
        println!(
            "\n{size} events, {workers} workers, {copies} copies, {} cores",
            thread::available_parallelism()?
        );

        let (ours, theirs) = rig.load(DataSet::new(events, self.seed), dir.path())?;
        let stored = bytes_under(rig.cluster.dir()) as f64 / 1e9;
        println!(
            "load: {:.1} s, {:.1} core-s, {:.0} MB of memory, {stored:.2} GB stored; DuckDB {:.1} s, {:.1} core-s",
            ours.seconds,
            ours.cpu_seconds,
            ours.memory / 1e6,
            theirs.seconds,
            theirs.cpu_seconds
        );
        // So that the memory which loading freed but kept is not charged to the queries.
        rig.cluster.down()?;
        rig.cluster.up_again()?;
        let per_copy = ours.cpu_seconds / f64::from(*copies) / theirs.cpu_seconds;
        let mut summary = vec![format!("{size} load: {per_copy:.2}x DuckDB's CPU for each copy")];

        println!("{:<26}{:<8} seconds   core-s  M rows read  MB sent  MB memory", "query", "to");
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut worst = (f64::INFINITY, "");
        for query in MIX.iter().filter(|query| self.only.is_empty() || self.only.contains(&query.name.into()))
        {
            rig.compare(query, &mut random)?;
            let runs: Vec<_> = (0..self.repeats).map(|_| rig.compare(query, &mut random)).try_collect()?;
            let [usable, exact, duckdb] = [0, 1, 2].map(|i| Spent::median(runs.iter().map(|run| &run[i])));
            println!("{:<26}usable  {usable}\n{:<26}exact   {exact}", query.name, "");
            println!("{:<26}DuckDB  {:8.3} {:8.3}", "", duckdb.seconds, duckdb.cpu_seconds);
            let [to_usable, to_exact] = [&usable, &exact].map(|ours| duckdb.cpu_seconds / ours.cpu_seconds);
            if query.name == HEADLINE.name {
                summary.push(format!(
                    "{size} headline: usable in {:.3} s, exact in {:.3} s",
                    usable.seconds, exact.seconds
                ));
                summary.push(format!(
                    "{size} headline: {to_usable:.1}x less CPU to usable, {to_exact:.2}x to exact"
                ));
            }
            if to_exact < worst.0 {
                worst = (to_exact, query.name);
            }
        }
        summary.push(format!("{size} worst: {:.2}x DuckDB's CPU to exact, {}", 1.0 / worst.0, worst.1));
        Ok(summary)
    }
}

struct Rig {
    cluster: Cluster,
    client: Client,
    duckdb: Option<DuckDb>,
}

impl Rig {
    /// Has each engine import the same Parquet files, and returns what each spent.
    fn load(&self, data: DataSet, dir: &Path) -> Result<(Spent, Cost)> {
        let (mut ours, mut theirs) = (Spent::default(), Cost::default());
        let parts = |table| Part::all(data.rows(table).div_ceil(PART_ROWS)).enumerate();
        for (table, (nth, part)) in Table::ALL.into_iter().flat_map(|it| repeat(it).zip(parts(it))) {
            let (name, paths) = (table.name(), write_parquet(data, table, part, dir)?);
            let files: Vec<_> = paths.iter().map(|path| path.to_str().context("not UTF-8")).try_collect()?;
            let before = children_cpu_seconds()?;
            let args = [&["load", name], &files[..], &table.load_flags()].concat();
            let (_, spent) = self.measure(|| self.cluster.run(&args))?;
            ours.seconds += spent.seconds;
            ours.cpu_seconds += spent.cpu_seconds + children_cpu_seconds()? - before;
            ours.memory = ours.memory.max(spent.memory);

            let files = files.iter().map(|file| format!("'{file}'")).join(", ");
            let import =
                if nth == 0 { format!("CREATE TABLE {name} AS") } else { format!("INSERT INTO {name}") };
            let cost = self.in_duckdb(&format!("{import} FROM read_parquet([{files}]); CHECKPOINT"))?;
            theirs.seconds += cost.seconds;
            theirs.cpu_seconds += cost.cpu_seconds;
            paths.iter().try_for_each(fs::remove_file)?;
        }
        Ok((ours, theirs))
    }

    /// What one question costs to usable, to exact, and in DuckDB.
    fn compare(&self, query: &Query, random: &mut StdRng) -> Result<[Spent; 3]> {
        let draft = query.draw(random);
        let question = match &self.duckdb {
            Some(duckdb) => draft.ask(duckdb)?,
            None => draft.ask(&self.client)?,
        };
        let Cost { seconds, cpu_seconds } = self.in_duckdb(&draft.reference_sql)?;
        let (_, usable) = self.measure(|| self.ask_until(&question, |update| question.is_usable(update)))?;
        let (last, exact) = self.measure(|| self.ask_until(&question, |update| update.state.is_last()))?;
        question.must_be_exact(&last)?;
        Ok([usable, exact, Spent { seconds, cpu_seconds, ..Spent::default() }])
    }

    /// Not a number if DuckDB is left out.
    fn in_duckdb(&self, sql: &str) -> Result<Cost> {
        let unknown = Cost { seconds: f64::NAN, cpu_seconds: f64::NAN };
        self.duckdb.as_ref().map_or(Ok(unknown), |duckdb| Ok(duckdb.timed(sql)?.1))
    }

    fn ask_until(&self, question: &Question, enough: impl Fn(&Update) -> bool) -> Result<Update> {
        let mut updates = self.client.query(json!({"sql": question.sql}))?;
        updates.find(|update| update.as_ref().map_or(true, &enough)).context("the query was cancelled")?
    }

    fn measure<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, Spent)> {
        let (counted, cpu) = (self.counters()?, self.cluster.cpu()?);
        let (working, finished) = channel::<()>();
        let (result, seconds, memory) = thread::scope(|scope| {
            let peak = scope.spawn(move || {
                let mut peak = 0;
                while finished.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
                    peak = peak.max(self.cluster.memory()?);
                }
                anyhow::Ok(peak)
            });
            let began = Instant::now();
            let (result, seconds) = (work(), began.elapsed().as_secs_f64());
            thread::sleep(AFTERMATH);
            drop(working);
            (result, seconds, peak.join().expect("watching memory panicked"))
        });
        let (result, cpu_seconds) = (result?, (self.cluster.cpu()? - cpu).as_secs_f64());
        let [rows, bytes] = self.counters()?;
        let (rows, bytes) = (rows - counted[0], bytes - counted[1]);
        Ok((result, Spent { seconds, cpu_seconds, rows, bytes, memory: memory? as f64 }))
    }

    /// The rows that queries have read, and the bytes sent between nodes, by the coordinator's account.
    /// Not a number where an older build keeps none.
    fn counters(&self) -> Result<[f64; 2]> {
        let metrics = self.client.get("/metrics")?;
        let read = |name: &str| {
            let line = metrics.lines().find_map(|line| line.strip_prefix(name));
            line.map_or(Ok(f64::NAN), |line| line.trim().parse::<f64>())
        };
        Ok([read("ballpark_rows_read_total")?, read("ballpark_query_bytes_moved_total")?])
    }
}

fn children_cpu_seconds() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
}

#[derive(Default)]
struct Spent {
    seconds: f64,
    cpu_seconds: f64,
    rows: f64,
    bytes: f64,
    /// The most that all the nodes together held of their own.
    memory: f64,
}

impl Spent {
    fn median<'a>(runs: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let of = |field: fn(&Self) -> f64| {
            let sorted = runs.clone().map(field).sorted_by(f64::total_cmp).collect_vec();
            sorted[sorted.len() / 2]
        };
        Self {
            seconds: of(|run| run.seconds),
            cpu_seconds: of(|run| run.cpu_seconds),
            rows: of(|run| run.rows),
            bytes: of(|run| run.bytes),
            memory: of(|run| run.memory),
        }
    }
}

impl std::fmt::Display for Spent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [rows, bytes, memory] = [self.rows, self.bytes, self.memory].map(|count| count / 1e6);
        write!(f, "{:8.3} {:8.3} {rows:12.1} {bytes:8.2} {memory:10.0}", self.seconds, self.cpu_seconds)
    }
}
