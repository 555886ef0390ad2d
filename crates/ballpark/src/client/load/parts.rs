//! Getting a load's files to the cluster: through this client or straight to the workers, whole or in parts.
//!
//! Parts go into a staging table, which the same command finds again by its name. The catalog knows which files it has, so
//! that is all the state there is to resume from.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow_schema::Schema;
use ballpark_catalog::staging_name;
use ballpark_cluster::{Publish, Replacing};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{File, Reading, is_remote};
use ballpark_server::ImportRequest;
use ballpark_sql::quoted;
use ballpark_storage::{with_local_times, with_primary_key};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::{Job, Target};
use crate::client::digits::thousands;
use crate::client::upload::{Load, Loaded, Source, naming_files};

/// Smaller parts would make smaller segments.
const PART_BYTES: u64 = 8 << 30;
const PART_BYTES_FOR_EACH_WORKER: u64 = 1 << 30;

/// How the rows travel.
struct Courier<'a> {
    job: &'a Job<'a>,
    reading: &'a Arc<Reading>,
    workers_read: bool,
    bar: ProgressBar,
}

impl Job<'_> {
    /// It is the same whenever the same command is run, from whichever folder.
    pub(super) fn staging_key(&self) -> String {
        self.key_for(self.target.reading.in_stored_types(), self.has_former_key)
    }

    /// Earlier releases made the key in other ways, and may have left parts under it.
    async fn key_of_parts(&self) -> Result<String> {
        let reading = self.target.reading.in_stored_types();
        let mut oldest = reading.clone();
        oldest.as_object_mut().into_iter().for_each(|fields| _ = fields.shift_remove("spared"));
        for key in [self.staging_key(), self.key_for(reading, true), self.key_for(oldest, true)] {
            if self.client.sources(&staging_name(&self.target.table, &key), None).await?.table_id.is_some() {
                return Ok(key);
            }
        }
        Ok(self.staging_key())
    }

    fn key_for(&self, reading: serde_json::Value, has_working_folder: bool) -> String {
        let Target { sources, shard_key, time_column, .. } = self.target;
        let absolute: Vec<_> = sources.iter().map(|source| from_anywhere(source)).collect();
        let mut command = match has_working_folder {
            true => {
                json!([sources, std::env::current_dir().ok(), reading, self.load_id, shard_key, time_column])
            }
            false => json!([absolute, reading, self.load_id, shard_key, time_column]),
        };
        if !self.target.primary_key.is_empty() {
            command = json!([command, self.target.primary_key]);
        }
        // A pipe has the same name whatever comes through it, so only the condition tells such commands apart.
        if let Some(Replacing::Where(condition)) = &self.replacing
            && self.listing.files.iter().any(|file| file.copy_of.is_some())
        {
            command = json!([command, condition]);
        }
        format!("{:012x}", xxh3_64(command.to_string().as_bytes()) >> 16)
    }

    /// `files` are the job's, with its findings.
    pub(super) async fn send(
        &self,
        reading: &Arc<Reading>,
        files: &[File],
        id: &str,
        adds_columns: bool,
    ) -> Result<Loaded> {
        let sources = self.client.sources(&self.target.table, Some(id)).await?;
        // The order of an upsert's rows counts, so they all pass through here, in one part.
        let upsert = self.target.upsert();
        let workers_read = upsert.is_none()
            && !self.files.is_empty()
            && self.files.iter().all(|file| sources.allowed.allow(&file.place));
        if workers_read {
            (self.say)("The workers read the files themselves.");
        } else if upsert.is_none() && self.files.iter().any(|file| is_remote(&file.place)) {
            (self.say)(
                "The rows pass through this machine. The workers would read them faster, if an admin gave --allow-source.",
            );
        }
        let usual = if workers_read {
            PART_BYTES_FOR_EACH_WORKER * sources.workers.max(1) as u64
        } else {
            PART_BYTES
        };
        let part_bytes =
            self.target.checkpoint_every.map_or(usual, |mebibytes| mebibytes.unsigned_abs() << 20);
        let is_one_part = bytes(&self.files) <= part_bytes
            && (!workers_read || File::in_groups(&self.files, u64::MAX).len() <= 1);
        // A repeat stores nothing, so it has nothing to resume.
        let is_whole = self.replacing.is_none()
            && (upsert.is_some() || !adds_columns && (sources.has_load || is_one_part));
        // A file that is named twice would be taken for one that had been loaded already.
        let part_bytes =
            if File::versions(&self.files).len() < self.files.len() { u64::MAX } else { part_bytes };

        let template = "{prefix} {bar:32.cyan/dim} {percent:>3}%  {bytes_per_sec}  {eta} left  {msg}";
        let look = ProgressStyle::with_template(template).map_err(Error::bug)?.progress_chars("━━─");
        let bar =
            ProgressBar::new(bytes(&self.files)).with_style(look).with_prefix(self.target.table.clone());
        let courier =
            Courier { job: self, reading, workers_read, bar: bar.with_finish(ProgressFinish::AndClear) };
        courier.bar.enable_steady_tick(Duration::from_millis(200));

        let load = Load {
            table: self.target.table.clone(),
            table_id: sources.table_id,
            id_is_random: self.load_id.is_none(),
            since: Some(sources.snapshot),
            shard_key: self.target.shard_key.clone(),
            time_column: self.target.time_column.clone(),
            primary_key: self.target.primary_key.clone(),
            upsert,
            load_id: Some(id.into()),
            new_files_only: self.files_seen.is_some(),
            files_seen: self.files_seen,
            staging: None,
            part_of: None,
            adds_columns,
        };
        let outcome = if is_whole {
            courier.send(&load, files).await
        } else {
            courier.in_parts(load, files, part_bytes).await
        };
        courier.bar.finish_and_clear();
        // The rows are in, whatever becomes of this.
        if is_whole && outcome.is_ok() && (self.files_seen.is_some() || self.target.reading.merge_schema) {
            _ = self.drop_spare_parts().await;
        }
        outcome
    }

    /// For a load of no rows. An export that has failed leaves such a file, while a Delta or Iceberg table is empty by a commit.
    async fn require_no_emptying(&self, Load { table, load_id, .. }: &Load) -> Result<()> {
        if !matches!(self.replacing, Some(Replacing::All)) || self.listing.is_table() {
            return Ok(());
        }
        let had = self.client.sources(table, load_id.as_deref()).await?;
        if had.table_id.is_none() || had.has_load || !self.has_row_where("TRUE").await? {
            return Ok(());
        }
        let message =
            format!("there are no rows to load, so {table} was not replaced; to empty it, use TRUNCATE");
        Err(Error::user(Code::NoRows, message))
    }

    /// A sync that was killed or overtaken may have left some, of files that the table has had since. So may a load
    /// whose new columns another has brought since.
    async fn drop_spare_parts(&self) -> Result<()> {
        let name = staging_name(&self.target.table, &self.staging_key());
        let (staged, own) = (self.client.sources(&name, None).await?, File::versions(&self.files));
        // The same command may be at work on what another pipe has given it.
        let is_own = |(name, version): (&String, &String)| {
            own.get(name).is_some_and(|it| File::is_same(name, it, version))
        };
        if staged.table_id.is_none()
            || self.files_seen.is_none() && !staged.provenance.files.iter().all(is_own)
        {
            return Ok(());
        }
        self.client.execute(format!("DROP TABLE IF EXISTS {}", quoted(&name))).await
    }
}

impl Courier<'_> {
    async fn in_parts(&self, load: Load, files: &[File], part_bytes: u64) -> Result<Loaded> {
        let Job { client, replacing, say, .. } = self.job;
        let key =
            if bytes(files) > part_bytes { self.job.key_of_parts().await? } else { self.job.staging_key() };
        let (name, wanted) = (staging_name(&load.table, &key), File::versions(files));
        let discard = || client.execute(format!("DROP TABLE IF EXISTS {}", quoted(&name)));

        // The findings are part of a version, so parts that were read in another notation are given up too.
        let mut staged = client.sources(&name, None).await?.provenance;
        let stored = |schema: &Schema| with_local_times(&with_primary_key(schema, &[]));
        if client.schema(&name).await?.is_some_and(|schema| stored(&schema) != stored(&self.reading.schema()))
            || staged.files.iter().any(|(file, version)| wanted.get(file) != Some(version))
        {
            discard().await?;
            staged = Arc::default();
        }
        let (done, waiting): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|it| staged.files.contains_key(it.name()));
        if !done.is_empty() {
            self.bar.suspend(|| {
                say(&format!("Resuming, with {} of {} files read already.", done.len(), files.len()))
            });
            self.bar.set_position(bytes(&done));
            self.bar.reset_eta();
        }

        let mut parts = File::in_groups(&waiting, part_bytes);
        if files.is_empty() {
            parts.push(Vec::new());
        }
        let part = Load {
            staging: Some(key.clone()),
            part_of: load.load_id.clone(),
            load_id: None,
            id_is_random: false,
            new_files_only: true,
            files_seen: None,
            ..load.clone()
        };
        let outcome = async {
            for files in &parts {
                self.send(&part, files).await?;
            }
            let staged = client.sources(&name, None).await?.provenance;
            if staged.files.iter().ne(&wanted) {
                return Err(run_twice());
            }
            if staged.digest == 0 {
                self.job.require_no_emptying(&load).await?;
            }
            let (load_id, new_files_only) = (load.load_id.clone().unwrap_or_default(), load.new_files_only);
            let publish = Publish {
                staging: key,
                digest: staged.digest,
                table_id: load.table_id,
                id_is_random: load.id_is_random,
                since: load.since,
                load_id,
                new_files_only,
                files_seen: load.files_seen,
                replacing: replacing.clone(),
                allow_outside_range: self.job.allow_outside_range,
                adds_columns: load.adds_columns,
            };
            let is_noted = self.job.note_id(&load, &self.reading.schema()).await?;
            let published = client.publish(&load.table, &publish).await;
            if is_noted && published.as_ref().is_err_and(|error| !error.is_transient()) {
                // It will never land, so there is nothing to remember.
                _ = self.job.drop_note().await;
            }
            published
        };
        match outcome.await {
            // Another command has put the same rows in, so these are spare.
            Ok(loaded) if loaded.repeated => discard().await.map(|()| loaded),
            Err(error)
                if [
                    Code::LoadIdReused,
                    Code::DuplicateKey,
                    Code::NullKey,
                    Code::OutsideRange,
                    Code::NoRows,
                ]
                .contains(&error.code) =>
            {
                discard().await.and(Err(error))
            }
            // The other command has published the staging table, or given it up.
            Err(error) if error.code == Code::UnknownTable => Err(run_twice().during(error)),
            Err(error) if client.schema(&name).await.is_ok_and(|schema| schema.is_some()) => {
                let advice =
                    format!("Run the same command to resume, or give up with DROP TABLE {}", quoted(&name));
                Err(Error {
                    message: format!("{error}. What was read so far is kept aside. {advice}"),
                    ..error
                })
            }
            outcome => outcome,
        }
    }

    async fn send(&self, load: &Load, files: &[File]) -> Result<Loaded> {
        let (client, start) = (self.job.client, self.bar.position());
        if self.workers_read {
            let request = ImportRequest { files: files.into(), reading: self.reading.clone(), sources: None };
            let loaded = client.import(load, &request, |bytes| self.bar.set_position(start + bytes)).await?;
            self.bar.set_position(start + bytes(files));
            return Ok(loaded);
        }
        let schema = naming_files(&self.reading.schema(), &File::versions(files));
        let open = || {
            let (bar, rows) = (self.bar.clone(), AtomicUsize::new(0));
            bar.set_position(start);
            let advance = move |bytes, more| {
                bar.inc(bytes);
                bar.set_message(format!(
                    "{} rows",
                    thousands(rows.fetch_add(more, Ordering::Relaxed) + more)
                ));
            };
            Ok(Source {
                schema: schema.clone(),
                batches: Box::new(self.reading.batches(files.into(), advance)),
            })
        };
        client.load(load, open).await
    }
}

fn run_twice() -> Error {
    Error::user(Code::TableChanged, "the same command was run twice at once; see if the other finished")
}

/// Of a pattern, only the folders before it can be followed. The file itself may be a pipe, and so is not.
/// Nor is `/dev/fd`, which leads to another folder of `/proc` in each run.
fn from_anywhere(source: &str) -> String {
    let real = |path: PathBuf| {
        let folder = path.ancestors().find(|it| it.is_dir())?;
        let real = folder.canonicalize().ok().filter(|real| !real.starts_with("/proc"))?;
        let real = real.join(path.strip_prefix(folder).ok()?);
        Some(real.components().collect::<PathBuf>().to_string_lossy().into())
    };
    let local = std::path::absolute(source).ok().filter(|_| !source.contains("://"));
    local.and_then(real).unwrap_or_else(|| source.trim_end_matches('/').into())
}

fn bytes(files: &[File]) -> u64 {
    files.iter().map(|file| file.bytes).sum()
}
