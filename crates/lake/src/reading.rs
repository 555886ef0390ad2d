//! How the files of one load become rows of a table. It is settled once, and is the same wherever a file is read.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::Scalar;
use ballpark_storage::{ColumnDefault, LogicalType, canonicalize, stored_field};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::list::Declared;
use crate::options::is_inside;
use crate::read::notation::{Decimals, Notation};
use crate::read::values;
use crate::survey::Guess;
use crate::{File, Options};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The table's columns, and then those that only the filter needs.
    pub(crate) columns: Vec<Column>,
    pub(crate) stored: usize,
    pub(crate) options: Options,
    pub(crate) declared: Option<Vec<Declared>>,
    /// For the fields of CSV that has no header.
    pub(crate) field_names: Vec<String>,
    #[serde(default)]
    pub(crate) stage: Stage,
    /// Whether the files of CSV that were looked at have semicolons, if they agree in that.
    #[serde(default)]
    pub(crate) has_semicolons: Option<bool>,
    /// Whether a backslash escapes quotes in one of them. It then does in all that can be read so.
    #[serde(default)]
    pub(crate) has_escapes: bool,
    /// Present if the files are the segments of a backup, of a table with these columns. Nothing else then counts.
    #[serde(default)]
    pub(crate) backed_up: Option<SchemaRef>,
}

/// How much of the files has been judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Sampled,
    /// Every row is being looked at.
    Surveying,
    #[default]
    Surveyed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Column {
    pub name: String,
    pub data_type: DataType,
    pub logical_type: Option<LogicalType>,
    /// That of a table's column which a file may leave out.
    pub default: Option<ColumnDefault>,
    pub origin: Origin,
    /// Texts that mean NULL.
    pub nulls: Vec<String>,
    #[serde(default)]
    pub notation: Notation,
    #[serde(default)]
    pub guess: Guess,
}

impl Column {
    pub fn field(&self) -> Field {
        stored_field(&self.name, self.data_type.clone(), self.logical_type)
    }

    /// Its values in rows that leave it out.
    pub fn omitted(&self, rows: usize) -> Result<ArrayRef> {
        self.default.as_ref().unwrap_or(&ColumnDefault::NULL).values(&self.data_type, rows)
    }
}

/// Where a column's type comes from, which decides how much a value may lose on its way there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// From some of the text. A value may lose nothing, not even a leading zero.
    Guessed,
    /// From the table, or from a file that has types. It may have been guessed once, so a value may lose no more.
    Given,
    /// Text, for want of any value in the rows that were looked at.
    Unseen,
    /// From the user, who has thereby asked for any rounding that it takes.
    Named,
}

impl Reading {
    /// For files that are [`File::backed_up`].
    pub fn of_a_backup(schema: SchemaRef) -> Self {
        Self { backed_up: Some(schema), ..Self::default() }
    }

    pub fn is_of_a_backup(&self) -> bool {
        self.backed_up.is_some()
    }

    /// The columns of every batch.
    pub fn schema(&self) -> SchemaRef {
        self.backed_up
            .clone()
            .unwrap_or_else(|| schema_of(&self.columns[..self.stored.min(self.columns.len())]))
    }

    /// For one file of CSV. If its delimiter is not that of the sample, then nor need its decimal separator be.
    pub(crate) fn for_delimiter(self: &Arc<Self>, delimiter: u8) -> Arc<Self> {
        let mut reading = self.clone();
        if self.stage == Stage::Sampled
            && self.options.text.decimal.is_none()
            && self.has_semicolons != Some(delimiter == b';')
        {
            Arc::make_mut(&mut reading)
                .columns
                .iter_mut()
                .for_each(|it| it.notation.decimals = Decimals::Unknown);
        }
        reading
    }

    /// For one sheet, whose workbook says from which year its serial numbers of days count.
    pub(crate) fn counting_from_1904(mut self: Arc<Self>, does: bool) -> Arc<Self> {
        if does {
            Arc::make_mut(&mut self).columns.iter_mut().for_each(|it| it.notation.counts_from_1904 = true);
        }
        self
    }

    /// The type that a Delta or Iceberg table gives a column.
    pub(crate) fn declared_type(&self, name: &str) -> Option<&DataType> {
        self.declared.iter().flatten().find(|it| it.name == name).map(|it| &it.data_type)
    }

    pub(crate) fn filter(&self) -> Result<Option<Scalar>> {
        let compile = |sql| ballpark_plan::condition(sql, schema_of(&self.columns));
        self.options.filter.as_deref().map(compile).transpose().map_err(|error| error.during("--where"))
    }

    /// A change that a filter passes over would leave its row in the table as it was. A row's key never changes.
    pub(crate) fn require_sound_filter(&self) -> Result<()> {
        let (Some(filter), Some(operations)) = (self.filter()?, &self.options.operation_column) else {
            return Ok(());
        };
        let lasting = || self.options.primary_key.iter().chain([operations]);
        let mut used = filter.columns().iter().map(|&at| &self.columns[at].name);
        let Some(name) = used.find(|name| find(lasting(), name).is_none()) else { return Ok(()) };
        let message = format!(
            "--where names {name}, which is not in the primary key, so a row that is deleted or ceases to meet it would \
             stay as it was; load all the changes, and put the condition in a view"
        );
        Err(Error::user(Code::BadRequest, message))
    }

    /// The column that a file's column of this name fills, or `None` if it is left out.
    pub(crate) fn column_for(&self, name: &str) -> Result<Option<usize>> {
        let Some(target) = self.options.target(name) else { return Ok(None) };
        let unknown = || {
            let known = self.columns.iter().take(self.stored).map(|column| &column.name).join(", ");
            let advice = format!("add it with --merge-schema, or leave it out with --skip {name}");
            Error::user(
                Code::UnforeseenValue,
                format!("column {target:?} is not in the table, which has {known}; {advice}"),
            )
        };
        find(self.columns.iter().map(|column| &column.name), &target).ok_or_else(unknown).map(Some)
    }

    /// Whether the table or a flag names this column of a file.
    pub(crate) fn names(&self, name: &str) -> bool {
        let Options { columns, skip, rename, types, .. } = &self.options;
        let in_flags = columns
            .iter()
            .chain(skip)
            .chain(rename.iter().map(|it| &it.0))
            .chain(types.iter().map(|it| &it.0));
        find(self.columns.iter().map(|column| &column.name).chain(in_flags), name).is_some()
    }

    /// As [`Self::column_for`], for all the columns of a file. No two may fill the same one.
    pub(crate) fn bind(&self, names: &[String]) -> Result<Vec<Option<usize>>> {
        let columns: Vec<_> = names.iter().map(|name| self.column_for(name)).try_collect()?;
        if let Some(&twice) = columns.iter().flatten().duplicates().next() {
            let message = format!("two columns are named {:?}; rename one", self.columns[twice].name);
            return Err(Error::user(Code::BadSchema, message));
        }
        Ok(columns)
    }

    /// For a file that names its columns once, at its start or its end.
    pub(crate) fn bind_all(&self, names: &[String], file: &File) -> Result<Vec<Option<usize>>> {
        let bound = self.bind(names)?;
        let constants = self.bind(&file.constants.iter().map(|(name, _)| name.clone()).collect_vec())?;
        let is_missing = |&column: &usize| {
            self.columns[column].default.is_none() && !bound.iter().chain(&constants).contains(&Some(column))
        };
        match (0..self.columns.len()).find(is_missing) {
            Some(missing) if !self.options.merge_schema && self.declared.is_none() => {
                let (name, has) = (&self.columns[missing].name, names.join(", "));
                let advice = self.options.advice_on_a_missing_column();
                let message = format!("the table's column {name:?} is missing; the file has {has}; {advice}");
                Err(Error::user(Code::SchemaMismatch, message))
            }
            _ => Ok(bound),
        }
    }

    /// Whether a struct of this name goes whole into one column, as JSON.
    pub(crate) fn keeps_whole(&self, name: &str) -> bool {
        self.options.target(name).is_some_and(|target| {
            let is_it = |column: &Column| column.name.eq_ignore_ascii_case(&target);
            self.options.type_of(&target).is_some()
                || self.columns.iter().any(is_it) && !self.has_fields(name)
        })
    }

    /// Whether there are columns for fields of a struct of this name. If some rows had a plain value there, it has one of its own too.
    pub(crate) fn has_fields(&self, name: &str) -> bool {
        let target = self.options.target(name);
        target.is_some_and(|target| self.columns.iter().any(|column| is_inside(&target, &column.name)))
    }
}

/// What makes whole rows of the columns that one file has.
pub(crate) struct Assembly {
    pub reading: Arc<Reading>,
    /// Each is an array of one value.
    constants: Vec<(usize, ArrayRef)>,
    filter: Option<Scalar>,
    schema: SchemaRef,
}

impl Assembly {
    pub fn new(reading: &Arc<Reading>, file: &File) -> Result<Self> {
        let mut constants = Vec::new();
        for (name, value) in &file.constants {
            let Some(at) = reading.column_for(name)? else { continue };
            let column = &mut reading.columns[at].clone();
            // A table's log has one spelling, and the digits that it writes for a float are that float's.
            if let Some(declared) = reading.declared_type(name).filter(|it| !it.is_string()) {
                column.notation = Notation::default();
                column.origin = if *declared == column.data_type { Origin::Named } else { column.origin };
            }
            let value =
                value.as_deref().map(|it| if column.data_type.is_numeric() { unpadded(it) } else { it });
            let parsed = values::parse(std::iter::once(value), column);
            constants.push((at, parsed.map_err(|misfit| misfit.error(column).during("its folder"))?));
        }
        Ok(Self { reading: reading.clone(), constants, filter: reading.filter()?, schema: reading.schema() })
    }

    pub fn rows(&self, mut found: Vec<(usize, ArrayRef)>, rows: usize) -> Result<RecordBatch> {
        for (at, value) in &self.constants {
            let repeated = take(value, &UInt32Array::from_value(0, rows), None)?;
            match found.iter().find(|(other, _)| other == at) {
                None => found.push((*at, repeated)),
                Some((_, own)) if distinct(own, &repeated)?.true_count() == 0 => {}
                Some(_) => {
                    let name = &self.reading.columns[*at].name;
                    let advice = "give --ignore-folders to believe the file";
                    let message =
                        format!("column {name:?} has another value in the name of a folder; {advice}");
                    return Err(Error::user(Code::BadValue, message));
                }
            }
        }
        let mut columns: Vec<Option<ArrayRef>> = vec![None; self.reading.columns.len()];
        found.into_iter().for_each(|(at, values)| columns[at] = Some(values));
        let complete = |(values, column): (Option<ArrayRef>, &Column)| match values {
            Some(values) => canonicalize(values, column.logical_type)
                .map_err(|error| error.during(format_args!("column {:?}", column.name))),
            None => column.omitted(rows),
        };
        let columns: Vec<_> = columns.into_iter().zip(&self.reading.columns).map(complete).try_collect()?;
        let stored = columns[..self.schema.fields().len()].to_vec();
        let batch = RecordBatch::try_new(self.schema.clone(), stored)?;
        let Some(filter) = &self.filter else { return Ok(batch) };
        let passes =
            filter.evaluate(filter.columns().iter().map(|&at| columns[at].clone()).collect(), rows)?;
        Ok(filter_record_batch(&batch, passes.as_boolean())?)
    }
}

/// In a path, `month=01` is a number.
pub(crate) fn unpadded(value: &str) -> &str {
    value.strip_prefix('0').filter(|rest| matches!(rest.as_bytes(), [b'0'..=b'9'])).unwrap_or(value)
}

/// By its exact name, or else whatever the case.
pub(crate) fn find<'a>(names: impl Iterator<Item = &'a String> + Clone, name: &str) -> Option<usize> {
    let exact = names.clone().position(|known| known == name);
    exact.or_else(|| names.into_iter().position(|known| known.eq_ignore_ascii_case(name)))
}

fn schema_of(columns: &[Column]) -> SchemaRef {
    let fields = columns.iter().map(Column::field);
    Arc::new(Schema::new(fields.collect_vec()))
}
