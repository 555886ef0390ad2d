//! `ballpark load`: any number of Parquet and CSV files, one after another, as a single atomic load.

use std::path::PathBuf;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_schema::SchemaRef;
use ballpark_error::{Error, Result};
use ballpark_storage::{FileReader, read_file};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::connection::Client;
use super::digits::thousands;
use super::upload::{Load, Loaded, Source};

#[derive(clap::Args)]
pub struct Options {
    table: String,
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// For a new table: rows with equal values here are kept together, so joins on it move nothing
    #[arg(long, value_name = "COLUMN")]
    shard_key: Option<String>,
    /// For a new table: conditions on this date or timestamp skip whole files
    #[arg(long, value_name = "COLUMN")]
    time_column: Option<String>,
    /// Repeating a load with the same id loads nothing twice
    #[arg(long, value_name = "ID")]
    load_id: Option<String>,
}

impl Options {
    pub fn plain(table: &str, files: Vec<PathBuf>, load_id: &str) -> Self {
        Self { table: table.into(), files, shard_key: None, time_column: None, load_id: Some(load_id.into()) }
    }
}

pub async fn run(client: &Client, options: Options) -> Result<()> {
    println!("{}", load(client, options).await?);
    Ok(())
}

/// Returns a sentence that says what was done.
pub async fn load(client: &Client, options: Options) -> Result<String> {
    let Options { table, files, shard_key, time_column, load_id } = options;
    let schema = match client.schema(&table).await? {
        Some(schema) => schema,
        None => read_file(&files[0], None)?.schema(),
    };
    // Every file is opened first, so that a wrong name or schema shows before anything is sent.
    let size = |path| Ok(read_file(path, Some(schema.clone()))?.progress().file_bytes());
    let bytes = files.iter().map(size).sum::<Result<u64>>()?;

    let template = "{prefix} {bar:32.cyan/dim} {percent:>3}%  {bytes_per_sec}  {msg}";
    let look = ProgressStyle::with_template(template).map_err(Error::bug)?.progress_chars("━━─");
    let bar = ProgressBar::new(bytes).with_style(look).with_prefix(table.clone());
    let bar = bar.with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));

    let open = || {
        let files = Files {
            unopened: files.clone().into_iter(),
            reader: None,
            schema: schema.clone(),
            bar: bar.clone(),
            rows: 0,
            bytes_before: 0,
        };
        Ok(Source { schema: schema.clone(), batches: Box::new(files) })
    };
    let load = Load { table: table.clone(), shard_key, time_column, load_id };
    let outcome = client.load(&load, open).await;
    bar.finish_and_clear();
    let Loaded { rows, repeated, .. } = outcome?;
    let rows = thousands(rows);
    if repeated && load.load_id.is_some() {
        Ok(format!("This load's {rows} rows are already in {table}; nothing was added twice."))
    } else {
        Ok(format!("Loaded {rows} rows into {table} in {:.1} s.", bar.elapsed().as_secs_f64()))
    }
}

struct Files {
    unopened: std::vec::IntoIter<PathBuf>,
    reader: Option<FileReader>,
    schema: SchemaRef,
    bar: ProgressBar,
    rows: usize,
    bytes_before: u64,
}

impl Files {
    fn batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(reader) = &mut self.reader {
                if let Some(batch) = reader.next().transpose()? {
                    self.rows += batch.num_rows();
                    self.bar.set_position(self.bytes_before + reader.progress().bytes_read());
                    self.bar.set_message(format!("{} rows", thousands(self.rows)));
                    return Ok(Some(batch));
                }
                self.bytes_before += reader.progress().file_bytes();
            }
            let Some(path) = self.unopened.next() else {
                self.bar.set_position(self.bytes_before);
                self.bar.set_message(format!("{} rows, being synced", thousands(self.rows)));
                return Ok(None);
            };
            self.reader = Some(read_file(path, Some(self.schema.clone()))?);
        }
    }
}

impl Iterator for Files {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.batch().transpose()
    }
}
