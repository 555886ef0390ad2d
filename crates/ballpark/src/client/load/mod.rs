//! `ballpark load`: files, folders, buckets and tables, as a single atomic load. `ballpark sync` repeats it for what is new.

mod filtered;
mod follow;
mod note;
mod parts;
mod sync;
mod unseen;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use arrow_schema::{DataType, Field, Schema, SchemaRef};
use ballpark_catalog::Provenance;
use ballpark_cluster::Replacing;
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{
    Depth, File, Findings, Format, Listing, OPERATION_COLUMN, SOURCE_PREFIX, Survey, canonical, is_remote,
};
use ballpark_sql::{column_type_name, quoted};
use ballpark_storage::{find_column, key_names};
use futures::TryStreamExt;
use tokio::task::spawn_blocking;

pub use self::sync::{SyncOptions, sync};
use super::connection::Client;
use super::digits::thousands;
use super::update::Query;
use super::upload::{Loaded, UpsertOptions};
use crate::client::printable_lines;

/// Longer names are not lined up.
const NAME_WIDTH: usize = 60;

/// Where the rows are, and where they go.
#[derive(Clone, Default, clap::Args)]
pub struct Target {
    table: String,
    /// Files, folders, patterns, or a Delta or Iceberg table: here, or under s3://, gs://, az:// or https://. - is standard input
    #[arg(required = true)]
    sources: Vec<String>,
    /// For a new table: rows with equal values here are kept together, so joins on it move nothing
    #[arg(long, value_name = "COLUMN")]
    shard_key: Option<String>,
    /// For a new table: conditions on this date or timestamp skip whole files
    #[arg(long, value_name = "COLUMN")]
    time_column: Option<String>,
    /// For a new table: no two rows may have the same values here, and none may be NULL. The first is the shard key, unless you name one
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',')]
    primary_key: Vec<String>,
    /// Replace the rows that have the same primary keys. Of several with one key, the last counts
    #[arg(long)]
    upsert: bool,
    /// Upsert, but never replace or delete a row that has a higher value here, nor bring back one that was deleted at a higher
    #[arg(long, value_name = "COLUMN")]
    version_column: Option<String>,
    /// Upsert, but delete the keys of the rows that have d or delete here. The others have c, i, r, u, insert or update
    #[arg(long, value_name = "COLUMN")]
    operation_column: Option<String>,
    /// Debezium's deletions have their whole rows, so none is refused for a key or a version that may be a placeholder
    #[arg(long)]
    whole_deletions: bool,
    /// After so many MiB of files, make sure that an interruption will not lose them [default: 8 GiB, or 1 GiB for each worker that reads]
    #[arg(long, value_name = "MIB", value_parser = 1..=1 << 30)]
    checkpoint_every: Option<i64>,
    #[command(flatten)]
    reading: ballpark_lake::Options,
}

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// Repeating a load with the same id loads nothing twice. Other rows under a used id are refused
    #[arg(long, value_name = "ID")]
    load_id: Option<String>,
    /// Delete all the table's rows, in the same step
    #[arg(long, conflicts_with = "replace_where")]
    replace: bool,
    /// Delete the rows for which this SQL condition holds, in the same step. It must hold for every row that is loaded
    #[arg(long, value_name = "CONDITION")]
    replace_where: Option<String>,
    /// Load the rows for which --replace-where does not hold too, beside any that the table has there
    #[arg(long, requires = "replace_where")]
    allow_outside_range: bool,
    /// Show the columns and their types, and load nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    target: Target,
}

impl Options {
    pub fn plain(table: &str, source: &str, load_id: &str) -> Self {
        let target = Target { table: table.into(), sources: vec![source.into()], ..Target::default() };
        Self { target, load_id: Some(load_id.into()), ..Self::default() }
    }

    pub fn reading(self, reading: ballpark_lake::Options) -> Self {
        Self { target: Target { reading, ..self.target }, ..self }
    }
}

pub async fn run(client: &Client, options: Options) -> Result<()> {
    let listing = options.target.list().await?;
    load(client, options, listing, |line| println!("{}", printable_lines(line))).await
}

/// `say` is given what the user should be told, a line at a time.
pub async fn load(client: &Client, options: Options, listing: Arc<Listing>, say: fn(&str)) -> Result<()> {
    let Options { target, load_id, replace, replace_where, allow_outside_range, dry_run } = options;
    listing.notes.iter().for_each(|note| say(note));
    if listing.files.is_empty() && !listing.is_table() {
        return Err(Error::user(
            Code::BadFile,
            format!("{} has no files to load", target.sources.join(" and ")),
        ));
    }
    let replacing = replace_where.map(Replacing::Where).or(replace.then_some(Replacing::All));
    if replacing.is_some() && target.upsert().is_some() {
        return Err(Error::user(
            Code::BadRequest,
            "a load either replaces rows by their keys, or by --replace or --replace-where",
        ));
    }
    let job = Job {
        client,
        files: listing.files.clone(),
        listing,
        target: &target,
        load_id,
        replacing,
        allow_outside_range,
        files_seen: None,
        may_be_copy: false,
        has_note: AtomicBool::default(),
        has_former_key: false,
        say,
    };
    if dry_run { job.survey(Depth::Sample).await.map(drop) } else { job.run().await }
}

impl Target {
    /// `None` for a load that only adds rows.
    fn upsert(&self) -> Option<UpsertOptions> {
        let is_of_debezium = self.reading.format == Some(Format::Debezium);
        let of_debezium = is_of_debezium.then(|| OPERATION_COLUMN.into());
        let (version_column, operation_column) =
            (self.version_column.clone(), of_debezium.or(self.operation_column.clone()));
        let upsert = self.upsert || version_column.is_some() || operation_column.is_some();
        upsert.then_some(UpsertOptions {
            upsert,
            version_column,
            operation_column,
            whole_deletions: self.whole_deletions,
            compares_deletions: is_of_debezium,
            mirrors: false,
        })
    }

    async fn list(&self) -> Result<Arc<Listing>> {
        let (sources, options) = (self.sources.clone(), self.reading.clone());
        let list = move || ballpark_lake::list(&sources, &options);
        let mut listing = spawn_blocking(list).await.map_err(Error::bug)??;
        // Of an upsert's rows with one key the last counts. A pipe's name says nothing of its place.
        if self.upsert().is_some() && listing.files.iter().all(|file| file.copy_of.is_none()) {
            listing.files.sort_by(|a, b| a.name().cmp(b.name()));
        }
        Ok(Arc::new(listing))
    }
}

/// The version of each file that a table has had, by the name that a listing would give it.
fn recorded_files(provenance: &Provenance) -> BTreeMap<String, String> {
    let files = provenance.files.iter().filter(|(name, _)| *name != Findings::NO_FILE);
    files.map(|(name, version)| (canonical(name), version.clone())).collect()
}

/// One atomic load.
struct Job<'a> {
    client: &'a Client,
    target: &'a Target,
    listing: Arc<Listing>,
    /// Those of the listing that it is to load.
    files: Vec<File>,
    load_id: Option<String>,
    replacing: Option<Replacing>,
    allow_outside_range: bool,
    /// For `sync`: the digest of the table's list of files, by which `files` were chosen.
    files_seen: Option<u64>,
    /// Whether that list is empty. A feed of upserts may overlap its table's first rows, so there the name must have had another table too.
    may_be_copy: bool,
    /// Whether there may be a `note` of its id.
    has_note: AtomicBool,
    /// Whether it carries on from a note that an earlier release left, which had the working folder in its name.
    has_former_key: bool,
    say: fn(&str),
}

const ANOTHER_ID: &str = "give them another --load-id";

fn taken_out(table: &str, id: &str, advice: &str) -> Error {
    let message = format!(
        "load {id} went into {table} before, and has since been taken out by a RESTORE, a TRUNCATE or a replacement, so nothing \
         was loaded; to load its rows again, {advice}"
    );
    Error::user(Code::LoadIdReused, message)
}

impl Job<'_> {
    async fn run(mut self) -> Result<()> {
        let (began, table) = (Instant::now(), &self.target.table);
        let note = self.noted_id().await?;
        let mut id = self.load_id.clone().or(note.as_ref().map(|(id, _)| id.clone()));
        let mut is_compared = false;
        if let Some((noted, its)) = &note
            && let sources = self.client.sources(table, Some(noted)).await?
            && sources.has_load
        {
            if sources.is_taken_out {
                self.drop_note().await?;
                let advice = if self.load_id.is_some() { ANOTHER_ID } else { "run this once more" };
                return Err(taken_out(table, noted, advice));
            }
            (self.say)(&format!(
                "This command was interrupted before, but its rows are in {table}, as load {noted}."
            ));
            let (loaded, listed) = (recorded_files(&sources.provenance), File::versions(&self.files));
            let is_new = |file: &File| {
                !loaded.get(file.name()).is_some_and(|then| self.listing.is_unchanged(&file.version, then))
            };
            if !self.files.iter().any(is_new) {
                self.client.require_safe(table).await?;
                (self.say)("Nothing was added twice.");
                return self.drop_note().await;
            }
            // The rows of a file that has been written again, or merged into another, may be in already. Only they can tell.
            // A replacement cannot take only some files, and would bring its rows outside the range a second time.
            is_compared = self.replacing.is_some()
                || self.files.iter().any(|file| is_new(file) && loaded.contains_key(file.name()))
                || recorded_files(its)
                    .keys()
                    .any(|name| loaded.contains_key(name) && !listed.contains_key(name));
            if !is_compared {
                self.files.retain(is_new);
                // The note stays, so that this run too can be interrupted.
                id = None;
            }
        }
        let id = id.unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        // A value that does not fit comes with its own advice, so for that all is read twice only when it is at hand.
        let may_look_again = self.files.iter().all(|file| !is_remote(&file.place));
        // A column's type cannot be changed once it is added, so it had better be right.
        let depth =
            if self.target.reading.merge_schema && may_look_again { Depth::Whole } else { Depth::Sample };
        let survey = self.survey(depth).await?;
        let outcome = match self.load(&survey, &id).await {
            Err(error)
                if error.code == Code::SampleInDoubt
                    || error.code == Code::UnforeseenValue && may_look_again && depth == Depth::Sample =>
            {
                (self.say)("The first rows were not like the rest, so all are being looked at.");
                self.load(&self.survey(Depth::Whole).await?, &id).await
            }
            outcome => outcome,
        };
        let Loaded { rows, repeated, taken_out: is_taken_out, .. } = outcome.map_err(|error| match error.code {
            Code::LoadIdReused if is_compared => {
                let message = format!(
                    "the files have changed since, and have other rows, so nothing was loaded; take the first ones back with \
                     `ballpark undo` and run this again, or to add all these to them, first DROP TABLE {}",
                    quoted(&self.note_name())
                );
                Error::user(Code::SourceChanged, message)
            }
            _ => error,
        })?;
        if is_taken_out && self.load_id.is_some() {
            self.drop_note().await?;
            return Err(taken_out(table, &id, ANOTHER_ID));
        }
        let (rows, seconds) = (thousands(rows), began.elapsed().as_secs_f64());
        (self.say)(&match repeated && (self.load_id.is_some() || is_compared) {
            true => format!("This load's {rows} rows are already in {table}; nothing was added twice."),
            false => format!("Loaded {rows} rows into {table} in {seconds:.1} s, as load {id}."),
        });
        if let Err(error) = self.drop_note().await {
            eprintln!(
                "warning: the next run of this command will be taken for a repeat of this one: {error}"
            );
        }
        Ok(())
    }

    /// Settles the columns, and says what was chosen.
    async fn survey(&self, depth: Depth) -> Result<Survey> {
        let source_field =
            self.target.version_column.as_ref().and_then(|name| name.strip_prefix(SOURCE_PREFIX));
        let mut options = self.target.reading.clone();
        options.source_field = source_field.map(String::from);
        // A job that is run again is compared by the columns that it had, even those that it is now told to skip.
        if let Some(id) = &self.load_id
            && let Some(then) = self.client.sources(&self.target.table, Some(id)).await?.columns_then
        {
            let mut options = options.clone();
            options.skip.retain(|name| then.column_with_name(name).is_none());
            if let Ok(survey) = self.survey_for(Some(then), options, depth).await
                && survey.new_columns.is_empty()
            {
                return Ok(survey);
            }
        }
        self.survey_for(self.client.schema(&self.target.table).await?, options, depth).await
    }

    async fn survey_for(
        &self,
        table: Option<SchemaRef>,
        mut options: ballpark_lake::Options,
        depth: Depth,
    ) -> Result<Survey> {
        options.primary_key =
            table.as_ref().map_or(self.target.primary_key.clone(), |table| key_names(table));
        let operations = self.target.upsert().and_then(|it| it.operation_column);
        (options.operation_column, options.whole_deletions) =
            (operations.clone(), self.target.whole_deletions);
        options.upserts = self.target.upsert().is_some();
        options.version_column.clone_from(&self.target.version_column);
        let expected =
            table.clone().map(|table| operations.iter().fold(table, |it, name| with_text_column(&it, name)));
        let had = self.client.sources(&self.target.table, None).await?.provenance;
        if self.replacing.is_none() {
            options.earlier_files = had.files.keys().cloned().collect();
        }
        let columns = table.clone().unwrap_or_else(|| Schema::empty().into());
        let mut earlier = Findings::recorded(had.files.values(), &columns);
        if had.digest == 0 && had.files.keys().any(|name| !name.ends_with(".parquet")) {
            earlier = earlier.without_rows(&columns);
        }
        let replaces_all = matches!(self.replacing, Some(Replacing::All));
        let mut earlier = if replaces_all { earlier.of_types() } else { earlier };
        let survey_after = async |earlier: Findings| {
            let (listing, files, schema) = (self.listing.clone(), self.files.clone(), expected.clone());
            let mut options = options.clone();
            options.earlier = earlier;
            let survey = move || ballpark_lake::survey(&listing, &files, &options, schema.as_ref(), depth);
            spawn_blocking(survey).await.map_err(Error::bug)?
        };
        let (mut survey, mut filled) = (survey_after(earlier.clone()).await, Vec::new());
        if survey.as_ref().is_err_and(|error| error.code == Code::BadValue) {
            for name in columns.fields().iter().map(|it| it.name()).filter(|it| earlier.is_untyped(it)) {
                if self
                    .has_row_where(&format!(r"regexp_matches({}, '[\pL\pN]')", quoted(name)))
                    .await
                    .unwrap_or(false)
                {
                    filled.push(name);
                }
            }
        }
        if !filled.is_empty() {
            filled.iter().for_each(|name| earlier.settle(name));
            survey = survey_after(earlier.clone()).await;
        }
        let mut survey = survey?;
        filled.iter().for_each(|name| survey.findings.settle(name));
        if survey.lacks_types && self.files_seen.is_some() {
            return Err(Error::user(
                Code::NoRows,
                "the files have no rows to show the types of their columns",
            ));
        }
        if !replaces_all && recorded_files(&had).is_empty() {
            self.require_known_currencies(&survey.findings, &columns).await?;
        }
        let displaces = replaces_all || self.files.iter().any(|file| had.files.contains_key(file.name()));
        survey.findings =
            survey.findings.beside(&earlier, displaces).with_places_in(&survey.reading.schema());
        if let Some(table) = table
            && survey.trims_unasked
            && !replaces_all
        {
            self.require_trimmed(&table).await?;
        }
        let width = survey
            .remarks
            .iter()
            .map(|(field, _)| field.name().chars().count())
            .max()
            .unwrap_or(0)
            .min(NAME_WIDTH);
        for (field, why) in &survey.remarks {
            let (name, sql_type) = (field.name().escape_debug().to_string(), column_type_name(field));
            (self.say)(format!("  {name:width$}  {sql_type:13}  {why}").trim_end());
        }
        survey.notes.iter().for_each(|note| (self.say)(note));
        Ok(survey)
    }

    /// For a table that has no record of files, such as a copy. Its amounts may be in another currency than those `found`.
    async fn require_known_currencies(&self, found: &Findings, table: &Schema) -> Result<()> {
        for (name, unit) in found.units().filter(|(_, unit)| *unit != "%") {
            let Some(column) = find_column(table, name).map(|at| table.field(at)) else { continue };
            let has_amounts = format!("{} IS NOT NULL", quoted(column.name()));
            if self.target.reading.type_of(name).is_none() && self.has_row_where(&has_amounts).await? {
                let why = format!(
                    "its amounts are in {unit}, and the table has no record of the currency of its own"
                );
                let advice =
                    format!("if that is the same, give --type '{name}={}' once", column_type_name(column));
                return Err(Error::user(Code::BadValue, format!("column {name:?}: {why}; {advice}")));
            }
        }
        Ok(())
    }

    /// A trimmed `'Oslo'` would make a second group beside a `' Oslo'` that an earlier load has stored.
    async fn require_trimmed(&self, schema: &SchemaRef) -> Result<()> {
        const ADVICE: &str =
            "give --trim-spaces no to keep the file's spaces, or --trim-spaces yes to drop them";
        let texts = schema.fields().iter().filter(|field| field.data_type().is_string());
        let padded: Vec<_> =
            texts.map(|it| format!("{0} LIKE ' %' OR {0} LIKE '% '", quoted(it.name()))).collect();
        if padded.is_empty() {
            return Ok(());
        }
        let table = &self.target.table;
        match self.has_row_where(&padded.join(" OR ")).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(Error::user(
                Code::BadValue,
                format!(
                    "the file has spaces around its fields, and so have texts in {table}, which trimmed ones would not equal; {ADVICE}"
                ),
            )),
            Err(error) => {
                Err(error.during(format!("looking for texts with spaces in {table} (instead, {ADVICE})")))
            }
        }
    }

    async fn has_row_where(&self, condition: &str) -> Result<bool> {
        let table = quoted(&self.client.stored_name(&self.target.table).await?);
        let query = Query::new(format!("SELECT 1 FROM {table} WHERE {condition} LIMIT 1"));
        self.client.query(query).try_fold(false, async |_, last| Ok(!last.rows.is_empty())).await
    }

    async fn load(&self, Survey { reading, new_columns, findings, .. }: &Survey, id: &str) -> Result<Loaded> {
        let adds_columns = (1..reading.schema().fields().len()).contains(&new_columns.len());
        let mut files = self.files.clone();
        let first = files.iter_mut().filter(|file| file.name() == self.files[0].name());
        first.for_each(|file| file.findings = findings.clone());
        self.mark_filtered(&mut files, reading).await?;
        self.require_unseen_rows(reading).await?;
        self.send(reading, &files, id, adds_columns).await
    }
}

/// The columns, and a text of this name unless they have one.
fn with_text_column(columns: &SchemaRef, name: &str) -> SchemaRef {
    let added =
        find_column(columns, name).is_none().then(|| Arc::new(Field::new(name, DataType::Utf8View, true)));
    Schema::new(Vec::from_iter(columns.fields().iter().cloned().chain(added))).into()
}

pub async fn undo(client: &Client, table: &str, load_id: &str) -> Result<()> {
    println!("Took {} rows back out of {table}.", thousands(client.undo(table, load_id).await?));
    Ok(())
}
