//! The commands that make the Larkspur data and measure a cluster on it.

use std::env;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use ballpark_larkspur::{
    Bench, DataSet, Part, Table, Truth, Verify, Workload, parse_count, under_faults, write_parquet,
};
use ballpark_referee::{Cluster, DuckDb};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::client::{Client, Load, Source};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the Larkspur sample data, and load it or write it as Parquet.
    Generate(Generate),
    /// Start a cluster, and measure loading and each Larkspur query beside DuckDB.
    Bench(Bench),
    /// Put the load of Larkspur's analysts on a cluster that holds their data, and report the p99.
    Analysts(Analysts),
    /// Check the exact answers of a cluster that holds the Larkspur data against the generator itself.
    Verify {
        #[command(flatten)]
        verify: Verify,
        #[command(flatten)]
        target: Target,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Generate(generate) => generate.run(),
            Self::Bench(bench) => bench.run(),
            Self::Analysts(analysts) => analysts.run(),
            Self::Verify { verify, target } => verify.run(target.client()?),
        }
    }
}

#[derive(clap::Args)]
pub struct Generate {
    /// The number of shipment events, which sets the size of the other tables.
    #[arg(long, value_parser = parse_count, default_value = "20e6")]
    events: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    // Gains only realism. Off because 4 million events then take 5,736 MiB, and not 51. Turn it on to measure
    // reads from disks. See journal/reading-from-disks.md.
    /// Give events and quotes some 60 columns and 1.4 KB a row, as in production. The answers stay the same.
    #[arg(long)]
    wide: bool,
    /// Make only this share of every table, so that many machines can make the whole: 0/8 to 7/8.
    #[arg(long, default_value = "0/1")]
    part: Part,
    /// Write OUT/TABLE/*.parquet instead of loading into the cluster at BALLPARK_URL.
    #[arg(long)]
    out: Option<PathBuf>,
}

impl Generate {
    fn run(self) -> Result<()> {
        let (data, part) = (DataSet::new(self.events, self.seed), self.part);
        let data = if self.wide { data.wide() } else { data };
        for table in Table::ALL {
            let began = Instant::now();
            let outcome = match &self.out {
                Some(dir) => write_parquet(data, table, part, dir).map(|_| "written"),
                None => self.load(data, table),
            }?;
            let rows = HumanCount(part.of(data.rows(table)).count() as u64);
            println!("{}: {rows} rows {outcome} in {:.1} s", table.name(), began.elapsed().as_secs_f64());
        }
        Ok(())
    }

    fn load(&self, data: DataSet, table: Table) -> Result<&'static str> {
        let rows = self.part.of(data.rows(table));
        let load = Load {
            table: table.name().into(),
            shard_key: table.shard_key().map(String::from),
            time_column: table.time_column().map(String::from),
            // The id names the rows, so a command that was interrupted can simply be run again.
            load_id: Some(format!("{}-{}-{}-{rows:?}", table.name(), self.events, self.seed)),
            ..Load::default()
        };
        let style = ProgressStyle::with_template("{prefix} {wide_bar} {human_pos}/{human_len} rows")?;
        let bar = ProgressBar::new(rows.end - rows.start).with_style(style).with_prefix(table.name());
        let open = || {
            bar.reset();
            let bar = bar.clone();
            let batches =
                data.batches(table, rows.clone()).inspect(move |batch| bar.inc(batch.num_rows() as u64));
            Ok(Source { schema: data.schema(table), batches: Box::new(batches.map(Ok)) })
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let loaded = runtime.block_on(Client::from_env()?.load(&load, open));
        bar.finish_and_clear();
        Ok(if loaded?.repeated { "found already loaded" } else { "loaded" })
    }
}

/// The cluster to be judged.
#[derive(clap::Args)]
pub struct Target {
    /// A coordinator, or several with commas.
    #[arg(long, env = "BALLPARK_URL", value_delimiter = ',', required = true)]
    url: Vec<String>,
    #[arg(long, env = "BALLPARK_TOKEN", hide_env_values = true)]
    token: String,
}

impl Target {
    fn client(&self) -> Result<ballpark_referee::Client> {
        ballpark_referee::Client::new(self.url.clone(), &self.token)
    }
}

#[derive(clap::Args)]
pub struct Analysts {
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    target: Target,
    /// Take the true answers from DuckDB, on the files that `generate --out` wrote to this folder.
    /// Without it they are the cluster's own exact answers, asked for once the clock has stopped.
    #[arg(long)]
    truth: Option<PathBuf>,
    /// Crash, pause and slow the machines of the local cluster in this folder.
    #[arg(long, value_name = "DIR")]
    faults: Option<PathBuf>,
    /// The seconds from one fault to the next. Each lasts a quarter of that.
    #[arg(long, default_value_t = 60, requires = "faults")]
    fault_every: u64,
    /// Print their questions, one a line, and ask none.
    #[arg(long)]
    list: bool,
}

impl Analysts {
    fn run(self) -> Result<()> {
        if self.list {
            self.workload.drafts().iter().for_each(|draft| println!("{}", draft.sql));
            return Ok(());
        }
        let client = self.target.client()?.resuming()?;
        let duckdb = self.truth.as_deref().map(duckdb_on).transpose()?;
        self.workload.warm_up(&client)?;
        let work = || self.workload.run(&client);
        let record = match &self.faults {
            Some(dir) => {
                let cluster = Cluster::attach(&env::current_exe()?, dir);
                under_faults(&cluster, Duration::from_secs(self.fault_every), work)?
            }
            None => work(),
        };
        let report = record.judge(duckdb.as_ref().map_or(Truth::Cluster(&client), Truth::DuckDb))?;
        println!("{report}");
        report.must_be_valid()
    }
}

fn duckdb_on(dir: &Path) -> Result<DuckDb> {
    let duckdb = DuckDb::in_memory()?;
    for name in Table::ALL.map(Table::name) {
        duckdb.execute(&format!("CREATE VIEW {name} AS FROM '{}/{name}/*.parquet'", dir.display()))?;
    }
    Ok(duckdb)
}
