//! A cluster and a DuckDB that are given the same rows, so that they can be asked the same questions.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use ballpark_larkspur::{DataSet, Part, Table, write_parquet};
use ballpark_referee::{Client, Cluster, Coverage, DuckDb, Oracle, Question, State};
use parquet::arrow::ArrowWriter;
use serde_json::json;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ballpark");

/// Dropping it stops the cluster and removes its files.
pub struct Harness {
    pub cluster: Cluster,
    pub duckdb: DuckDb,
    files: AtomicUsize,
    dir: TempDir,
}

/// A query whose workers disagree still ends exact, on the exact-only path. No test may pass that way.
impl Drop for Harness {
    fn drop(&mut self) {
        let logs = fs::read_dir(self.cluster.dir().join("logs")).into_iter().flatten().flatten();
        for path in logs.map(|log| log.path()) {
            let log = fs::read_to_string(&path).unwrap_or_default();
            let lines = Vec::from_iter(log.lines());
            // This is shown only if the test has failed.
            println!("{}\n  {}", path.display(), lines[lines.len().saturating_sub(8)..].join("\n  "));
            if !thread::panicking() {
                assert_eq!(lines.iter().find(|line| line.contains("workers disagree")), None);
            }
        }
    }
}

impl Harness {
    /// `flags` go to `ballpark cluster up`: `--workers 3 --coordinators 2`, say. `BALLPARK_BINARY` names
    /// another build to test, such as a copy that compiling will not replace during a long run.
    pub fn start(flags: &str) -> Result<Self> {
        let dir = TempDir::with_prefix("ballpark-")?;
        let duckdb = DuckDb::in_memory()?;
        // Left to itself DuckDB takes most of the machine's memory for one unlucky query, and then its disk.
        duckdb.execute("SET threads = 4; SET memory_limit = '4GB'; SET temp_directory = ''")?;
        let binary = std::env::var("BALLPARK_BINARY").unwrap_or(BINARY.into());
        // A test of one join shape must not find its query read from a projection at the sixth asking.
        let flags = if flags.contains("--layout") { flags.into() } else { format!("{flags} --layout fixed") };
        let cluster = Cluster::up(Path::new(&binary), &dir.path().join("cluster"), &flags)?;
        Ok(Self { cluster, duckdb, files: AtomicUsize::new(0), dir })
    }

    pub fn client(&self) -> Client {
        self.cluster.client().expect("the cluster is up")
    }

    /// A path that nothing else uses, ending in `name`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(format!("{}-{name}", self.files.fetch_add(1, Ordering::Relaxed)))
    }

    /// Has DuckDB write the rows of `select` to a file, as Parquet or CSV according to `name`.
    pub fn export(&self, name: &str, select: &str) -> Result<PathBuf> {
        let path = self.path(name);
        self.duckdb.execute(&format!("COPY ({select}) TO '{}'", path.display()))?;
        Ok(path)
    }

    /// Appends the rows of a DuckDB query to `table` in both engines. `flags` go to `ballpark load`.
    pub fn load(&self, table: &str, select: &str, flags: &str) -> Result<()> {
        self.load_files(table, &[self.export("rows.parquet", select)?], flags)
    }

    pub fn load_batch(&self, table: &str, batch: &RecordBatch, flags: &str) -> Result<()> {
        let path = self.path("batch.parquet");
        let mut writer = ArrowWriter::try_new(File::create(&path)?, batch.schema(), None)?;
        writer.write(batch)?;
        writer.close()?;
        self.load_files(table, &[path], flags)
    }

    /// One load of Parquet or CSV files. DuckDB gets the rows only if the cluster acknowledges them.
    pub fn load_files(&self, table: &str, files: &[PathBuf], flags: &str) -> Result<()> {
        let files: Vec<&str> = files.iter().map(|path| path.to_str().expect("a UTF-8 path")).collect();
        let flags: Vec<&str> = flags.split_whitespace().collect();
        self.cluster.run(&[&["load", table], &files[..], &flags[..]].concat())?;
        for file in files {
            self.duckdb.execute(&format!(
                "CREATE TABLE IF NOT EXISTS {table} AS FROM '{file}' LIMIT 0; \
                 INSERT INTO {table} BY NAME FROM '{file}'"
            ))?;
        }
        Ok(())
    }

    /// Loads a part of each Larkspur table, in its usual layout.
    pub fn load_larkspur(&self, data: DataSet, part: Part) -> Result<()> {
        let dir = self.path("larkspur");
        for table in Table::ALL {
            let files = write_parquet(data, table, part, &dir)?;
            self.load_files(table.name(), &files, &table.load_flags().join(" "))?;
        }
        Ok(fs::remove_dir_all(dir)?)
    }

    /// Requires a stream that keeps the contract and ends in DuckDB's answer.
    pub fn check(&self, sql: &str) -> Result<()> {
        self.client().answer(sql).with_context(|| sql.to_owned())?.must_answer(sql, &self.duckdb)
    }

    /// The exact-only path goes first, and so is the one to meet any damage that a read mends.
    pub fn check_both_paths(&self, sql: &str) -> Result<()> {
        let last = self.client().query(json!({"sql": sql, "without": ["estimates"]}))?.finish()?;
        ensure!(last.state == State::Exact, "{sql} ended as {:?}", last.extra);
        last.table.must_answer(sql, &self.duckdb)?;
        self.check(sql)
    }

    /// Has both engines run a statement that changes rows.
    pub fn change(&self, sql: &str) -> Result<()> {
        self.client().answer(sql).with_context(|| sql.to_owned())?;
        self.duckdb.execute(sql)
    }

    pub fn question(&self, name: &str, sql: &str) -> Result<Question> {
        Question::new(&self.duckdb, name, sql)
    }

    /// Asks as an analyst would, once with each seed below `runs`, and counts the coverage of the first
    /// intervals and of those at which she stops: the first usable ones, or else the last before exact.
    ///
    /// An entry that covers just 95% looks short 1 time in 300, and the tests have over a hundred entries. So a question
    /// that looks short is judged on ten times as many new runs. An entry that covers 90% passes 600 of those 1 time in 30.
    pub fn coverage(&self, question: &Question, runs: u64) -> Result<Coverage> {
        match self.coverage_of_seeds(question, 0..runs)? {
            first if first.verdicts().iter().any(|it| it.short) => {
                self.coverage_of_seeds(question, runs..11 * runs)
            }
            first => Ok(first),
        }
    }

    fn coverage_of_seeds(&self, question: &Question, seeds: Range<u64>) -> Result<Coverage> {
        const AT_ONCE: usize = 4;
        let (client, coverage) = (self.client(), parking_lot::Mutex::new(Coverage::default()));
        let run = |seed: u64| -> Result<()> {
            let mut stopping = None;
            for update in client.query(json!({"sql": question.sql, "seed": seed, "max_step": 0.1}))? {
                let update = update?;
                let usable = question.is_usable(&update);
                if update.state == State::Exact {
                    question.must_be_exact(&update)?;
                } else if update.states_an_interval() {
                    if stopping.is_none() {
                        coverage.lock().record(question, "first", &update);
                    }
                    stopping = Some(update);
                }
                if usable {
                    break;
                }
            }
            if let Some(update) = stopping {
                coverage.lock().record(question, "stopping", &update);
            }
            Ok(())
        };
        thread::scope(|scope| {
            let share = |first| {
                let mut seeds = seeds.clone().skip(first).step_by(AT_ONCE);
                scope.spawn(move || seeds.try_for_each(run))
            };
            let threads: Vec<_> = (0..AT_ONCE).map(share).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a run panicked"))
        })?;
        Ok(coverage.into_inner())
    }
}
