//! The rows of an upserting load, as one change for each key.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, make_comparator};
use arrow::compute::{
    SortOptions, cast, concat_batches, filter, filter_record_batch, not, take, take_record_batch,
};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Schema, SchemaRef};
use ballpark_catalog::{Definition, Privilege, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{MAY_SHARE_KEY, OPERATION_COLUMN, PASSES_THROUGH, SOURCE_PREFIX, STORING_OPERATIONS};
use ballpark_memory::rows_within;
use ballpark_replication::ingest::digest;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{ColumnDefault, conform, find_column, primary_key};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;

use super::newcomers::Newcomers;
use super::old_rows::{OldRows, Operation};
use super::values::{keys_of, one_for_each, require_distinct};

/// All of such a load is in the coordinator's memory, a few times over.
const MOST_BYTES: usize = 1 << 30;
const MOST_SHARE_OF_MEMORY: usize = 16;
const PLACEHOLDER_ADVICE: &str = "PostgreSQL logs only the key of a deleted row unless its table has REPLICA IDENTITY \
    FULL, so load these records in their order with no --version-column, or go by source.lsn";
/// The columns by which a Delta table's feed of changes says what each is, and which commit has made it.
const CHANGE_TYPE: &str = "_change_type";
const COMMIT_COLUMNS: [&str; 2] = ["_commit_version", "_commit_timestamp"];
const PREIMAGE: &str = "update_preimage";

/// How a load changes the rows that have its primary keys.
#[derive(Clone, Debug, Default)]
pub struct Upsert {
    /// A column of the table. A row is left as it is by a change in which this is less than its own.
    pub version_column: Option<String>,
    /// A column of the load, which says whether each of its rows is to be stored or its key deleted.
    pub operation_column: Option<String>,
    /// Debezium's deletions have their whole rows, so one with a lower version than its row is late like any other change.
    pub whole_deletions: bool,
    /// A deletion's values are those of the row that it deletes, or NULL. The load is refused if another row has that key.
    pub compares_deletions: bool,
    /// The load is the difference between two versions of a source. It names all the files that the table has from now on. It
    /// deletes each row that it replaces, so any other row with one of its keys shows that the source breaks the primary key.
    pub mirrors: bool,
}

impl Upsert {
    pub fn privileges(&self) -> &'static [Privilege] {
        if self.operation_column.is_some() {
            &Privilege::ALL
        } else {
            &[Privilege::Insert, Privilege::Update]
        }
    }

    /// Whether the version of a deletion is from the old row in a record of Debezium's, which may have only its key. A column
    /// that cannot be NULL then has its default, which may be any constant, or else a zero or the year 1970.
    fn may_have_placeholders(&self) -> bool {
        self.operation_column.as_deref() == Some(OPERATION_COLUMN)
            && !self.whole_deletions
            && self.version_column.as_ref().is_some_and(|name| !name.starts_with(SOURCE_PREFIX))
    }

    /// Whether its versions are those of Delta's commits. The changes of one commit have no order, but a key that it both deletes
    /// and stores is there afterwards.
    fn goes_by_commits(&self) -> bool {
        self.version_column
            .as_ref()
            .is_some_and(|name| COMMIT_COLUMNS.iter().any(|it| it.eq_ignore_ascii_case(name)))
    }

    /// Those of a load's columns that are stored. The operations are only if the table has such a column.
    pub(crate) fn stored_columns(&self, load: &SchemaRef, table: Option<&SchemaRef>) -> Result<SchemaRef> {
        let Some(name) = &self.operation_column else { return Ok(load.clone()) };
        let operations = column_named(load, "operation", name)?;
        let is_stored =
            |at: &usize| *at != operations || table.is_some_and(|it| find_column(it, name).is_some());
        Ok(load.project(&(0..load.fields().len()).filter(is_stored).collect_vec())?.into())
    }
}

/// At most one for each key.
#[derive(Clone)]
pub struct Changes {
    pub(super) rows: RecordBatch,
    pub(super) deletes: BooleanArray,
    /// For a load that [mirrors](Upsert::mirrors), which of the keys the table must not have.
    pub(super) are_new: Option<BooleanArray>,
    /// Which of the keys the load deletes at a version that may be a placeholder. Their changes must not be passed over as late.
    pub(super) in_doubt: Option<BooleanArray>,
    /// For a load that [compares its deletions](Upsert::compares_deletions), if they have anything to compare.
    pub(super) old_rows: Option<OldRows>,
    /// For such a load, if it has any.
    pub(super) newcomers: Option<Newcomers>,
    /// The table's column of versions.
    pub(super) version: Option<usize>,
    /// Whether a deletion leaves a row that has its own version.
    pub(super) stores_win_ties: bool,
    /// How many rows the load had.
    pub(super) count: u64,
    pub digest: u128,
}

impl Changes {
    /// Of several rows with one key, the one with the highest version counts, and among equals the last.
    pub async fn read(
        mut load: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        upsert: &Upsert,
    ) -> Result<Self> {
        if primary_key(&table.schema).is_empty() {
            let advice = "name one for a new table, or first ALTER TABLE .. ADD PRIMARY KEY";
            return Err(Error::user(
                Code::BadRequest,
                format!("an upsert goes by the primary key, and {} has none; {advice}", table.name),
            ));
        }
        let version =
            upsert.version_column.as_ref().map(|name| version_column(&table.schema, name)).transpose()?;
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = load.try_next().await? {
            bytes +=
                rows_within(batch.columns(), usize::MAX).1 + size_of::<[u128; 16]>() * batch.num_columns();
            require_room(bytes)?;
            batches.push(batch);
        }
        let (table, upsert) = (table.clone(), upsert.clone());
        blocking(move || {
            let (rows, mut operations) = with_operations(batches, &table, &upsert)?;
            let is_change =
                BooleanArray::from(operations.iter().map(|it| *it != Operation::MayShareKey).collect_vec());
            let are_newcomers = filter(&Newcomers::among(&rows, &operations, &table)?, &is_change)?;
            let (rows, are_newcomers) = (filter_record_batch(&rows, &is_change)?, are_newcomers.as_boolean());
            operations.retain(|it| *it != Operation::MayShareKey);
            let compared = Some(compared_columns(&rows, are_newcomers, &upsert)).filter(|it| !it.is_empty());
            let newcomers =
                compared.map(|columns| Newcomers::of((&rows, &operations), are_newcomers, columns, &table));
            let deletes = BooleanArray::from(operations.iter().map(|it| it.deletes()).collect_vec());
            let are_new = upsert.mirrors.then(|| new_keys(&rows, &deletes, &table)).transpose()?;
            let compared = compared_columns(&rows, &deletes, &upsert);
            Ok(Self {
                are_new,
                newcomers: newcomers.transpose()?,
                ..Self::latest(rows, (deletes, &operations), version, compared, &table, &upsert)?
            })
        })
        .await
    }

    /// For a table that may have been given more columns since they were read.
    pub fn in_columns_of(&self, table: &Table) -> Result<Self> {
        let rows = if self.rows.schema() == table.schema {
            self.rows.clone()
        } else {
            conform(&self.rows, &table.schema)?
        };
        Ok(Self { rows, ..self.clone() })
    }

    fn latest(
        rows: RecordBatch,
        (deletes, operations): (BooleanArray, &[Operation]),
        version: Option<usize>,
        compared: Vec<usize>,
        table: &Definition,
        upsert: &Upsert,
    ) -> Result<Self> {
        let versions = version.map(|column| rows.column(column));
        if let Some(column) = version.filter(|&column| lacks_a_value(rows.column(column))) {
            let name = table.schema.field(column).name();
            let mut message = format!("a row's version, {name}, is NULL or NaN, so nothing was loaded");
            message.extend(upsert.may_have_placeholders().then(|| format!("; {PLACEHOLDER_ADVICE}")));
            return Err(Error::user(Code::BadValue, message));
        }
        let order = versions.map(|it| make_comparator(it, it, SortOptions::default())).transpose()?;
        let (may_have_placeholders, stores_win_ties) =
            (upsert.may_have_placeholders(), upsert.goes_by_commits());
        let mut in_doubt =
            deletes.values().iter().map(|deletes| deletes && may_have_placeholders).collect_vec();
        let mut replaced = vec![None; rows.num_rows()];
        let is_newer = |later: usize, chosen: usize| {
            let loses_a_tie = stores_win_ties && deletes.value(later) && !deletes.value(chosen);
            let order = order.as_ref().map_or(Ordering::Equal, |order| order(later, chosen));
            let is_newer = order.is_gt() || order.is_eq() && !loses_a_tie;
            if in_doubt[later] && !is_newer {
                return Err(placeholder_version());
            }
            in_doubt[later] |= in_doubt[chosen];
            replaced[later] = is_newer.then_some(chosen);
            Ok(is_newer)
        };
        let chosen = one_for_each(&keys_of(&rows, table)?, is_newer)?;
        let old_rows = (!compared.is_empty())
            .then(|| OldRows::of(&rows, operations, (replaced.as_slice(), &chosen), compared))
            .transpose()?;
        let in_doubt = Some(chosen.values().iter().map(|&row| in_doubt[row as usize]).collect_vec().into());
        let (count, deletes) = (rows.num_rows() as u64, take(&deletes, &chosen, None)?.as_boolean().clone());
        let rows = take_record_batch(&rows, &chosen)?;
        // It differs from the digest of a plain load of the same rows, and of one that deletes others of them.
        let digest = digest(&rows)? + digest(&filter_record_batch(&rows, &deletes)?)? + 1;
        Ok(Self {
            rows,
            deletes,
            are_new: None,
            in_doubt,
            old_rows,
            newcomers: None,
            version,
            stores_win_ties,
            count,
            digest,
        })
    }
}

/// The table's columns in which one of the `chosen` rows has a value. One with a default may merely have been left out.
fn compared_columns(rows: &RecordBatch, chosen: &BooleanArray, upsert: &Upsert) -> Vec<usize> {
    let (table, Upsert { version_column, operation_column, .. }) = (rows.schema_ref(), upsert);
    let mut others = primary_key(table);
    others.extend(version_column.iter().chain(operation_column).filter_map(|name| find_column(table, name)));
    let tells = |at: &usize| {
        !others.contains(at)
            && ColumnDefault::of(table.field(*at)).is_none_or(|it| it == ColumnDefault::NULL)
            && chosen.values().set_indices().any(|row| rows.column(*at).is_valid(row))
    };
    (0..rows.num_columns()).filter(|at| upsert.compares_deletions && tells(at)).collect()
}

pub(super) fn placeholder_version() -> Error {
    let cause = "a deletion has a lower version than its row, and that may be a placeholder";
    let otherwise = "if the source logs whole rows, give --whole-deletions to pass it over as late";
    Error::user(Code::BadValue, format!("{cause}, so nothing was loaded; {PLACEHOLDER_ADVICE}; {otherwise}"))
}

/// A NaN is higher than every number, so no later change could replace its row.
fn lacks_a_value(versions: &ArrayRef) -> bool {
    versions.null_count() > 0
        || versions
            .as_primitive_opt::<Float64Type>()
            .is_some_and(|it| it.values().iter().any(|it| it.is_nan()))
        || versions
            .as_primitive_opt::<Float32Type>()
            .is_some_and(|it| it.values().iter().any(|it| it.is_nan()))
}

pub fn require_room(bytes: usize) -> Result<()> {
    let most = MOST_BYTES.min(ballpark_memory::total() / MOST_SHARE_OF_MEMORY);
    let advice = "send it as several, or load it into a table of its own and MERGE that";
    let message = || format!("an upsert is limited to {} MiB of rows; {advice}", most >> 20);
    if bytes <= most { Ok(()) } else { Err(Error::user(Code::TooLarge, message())) }
}

/// For each key, in the order in which they first come, whether it is stored without having been deleted. None may be stored twice.
fn new_keys(rows: &RecordBatch, deletes: &BooleanArray, table: &Definition) -> Result<BooleanArray> {
    let keys = keys_of(rows, table)?;
    require_distinct(&filter_record_batch(&keys, &not(deletes)?)?, &table.name)?;
    Ok(not(take(deletes, &one_for_each(&keys, |_, _| Ok(false))?, None)?.as_boolean())?)
}

/// The rows in the table's columns, and what each does.
fn with_operations(
    batches: Vec<RecordBatch>,
    table: &Definition,
    upsert: &Upsert,
) -> Result<(RecordBatch, Vec<Operation>)> {
    let (mut stored, mut operations) = (Vec::new(), Vec::new());
    for batch in batches {
        let (given, kept) = (batch.schema(), upsert.stored_columns(batch.schema_ref(), Some(&table.schema))?);
        let kept: Vec<_> = kept.fields().iter().map(|field| given.index_of(field.name())).try_collect()?;
        stored.push(conform(&batch.project(&kept)?, &table.schema)?);
        operations.extend(match &upsert.operation_column {
            Some(name) => {
                operations_in(batch.column(column_named(&given, "operation", name)?), name, upsert)?
            }
            None => vec![Operation::Store; batch.num_rows()],
        });
    }
    Ok((concat_batches(&table.schema, &stored)?, operations))
}

/// The words are those of Debezium, AWS DMS and Delta's feed of changes. Only the row before an update has the key that it may leave.
fn operations_in(column: &ArrayRef, name: &str, upsert: &Upsert) -> Result<Vec<Operation>> {
    const DELETES: [&str; 4] = ["d", "delete", PREIMAGE, "true"];
    let words = cast(column, &DataType::Utf8View)?;
    let operations = words.as_string_view().iter().map(|word| {
        let is_among =
            |known: &[&str]| word.is_some_and(|word| known.iter().any(|it| it.eq_ignore_ascii_case(word)));
        if (name.eq_ignore_ascii_case(CHANGE_TYPE) || is_among(&[PREIMAGE])) && !upsert.goes_by_commits() {
            let message = "a Delta table's changes have no order but that of their commits, so nothing was loaded; \
                           make _commit_version the version column";
            return Err(Error::user(Code::BadRequest, message));
        }
        match word {
            Some("c") => return Ok(Operation::Create),
            Some(PASSES_THROUGH) if upsert.compares_deletions => return Ok(Operation::PassThrough),
            Some(MAY_SHARE_KEY) if upsert.compares_deletions => return Ok(Operation::MayShareKey),
            _ if is_among(&STORING_OPERATIONS) => return Ok(Operation::Store),
            _ if is_among(&DELETES) => return Ok(Operation::Delete),
            _ => {}
        }
        let (word, deletes, stores) = (word.unwrap_or("NULL"), DELETES.join(", "), STORING_OPERATIONS.join(", "));
        Err(Error::user(
            Code::BadValue,
            format!("{word:.40} is no operation; {deletes} delete a row, and {stores} store it"),
        ))
    });
    operations.collect()
}

fn version_column(table: &Schema, name: &str) -> Result<usize> {
    let column = column_named(table, "version", name)?;
    let data_type = table.field(column).data_type();
    // Among texts, 10 comes before 9.
    if !(data_type.is_numeric() || data_type.is_temporal()) || primary_key(table).contains(&column) {
        let message = format!(
            "the version column {name} must be a number, a date or a timestamp, and no part of the primary key"
        );
        return Err(Error::user(Code::BadRequest, message));
    }
    Ok(column)
}

fn column_named(columns: &Schema, role: &str, name: &str) -> Result<usize> {
    let unknown =
        || Error::user(Code::UnknownColumn, format!("the {role} column {name} is not one of the columns"));
    find_column(columns, name).ok_or_else(unknown)
}
