//! How the files of one load become rows of a table. It is settled once, and is the same wherever a file is read.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{filter_record_batch, take};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_error::{Error, Result};
use ballpark_sql::Scalar;
use ballpark_storage::{LogicalType, canonicalize, stored_field};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::list::Declared;
use crate::options::is_inside;
use crate::read::notation::{Decimals, Notation};
use crate::read::values;
use crate::survey::Guess;
use crate::{File, Options, UNFORESEEN};

#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// The columns of every batch.
    pub fn schema(&self) -> SchemaRef {
        schema_of(&self.columns[..self.stored.min(self.columns.len())])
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

    /// The type that a Delta or Iceberg table gives a column.
    pub(crate) fn declared_type(&self, name: &str) -> Option<&DataType> {
        self.declared.iter().flatten().find(|it| it.name == name).map(|it| &it.data_type)
    }

    pub(crate) fn filter(&self) -> Result<Option<Scalar>> {
        let compile = |sql| ballpark_plan::condition(sql, schema_of(&self.columns));
        self.options.filter.as_deref().map(compile).transpose().map_err(|error| error.during("--where"))
    }

    /// The column that a file's column of this name fills, or `None` if it is left out.
    pub(crate) fn column_for(&self, name: &str) -> Result<Option<usize>> {
        let Some(target) = self.options.target(name) else { return Ok(None) };
        let unknown = || {
            let known = self.columns.iter().take(self.stored).map(|column| &column.name).join(", ");
            let advice = format!("add it with --merge-schema, or leave it out with --skip {name}");
            Error::user(
                UNFORESEEN,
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
            return Err(Error::user("bad_schema", message));
        }
        Ok(columns)
    }

    /// For a file that names its columns once, at its start or its end.
    pub(crate) fn bind_all(&self, names: &[String], file: &File) -> Result<Vec<Option<usize>>> {
        let bound = self.bind(names)?;
        let constants = self.bind(&file.constants.iter().map(|(name, _)| name.clone()).collect_vec())?;
        let is_missing = |column: &usize| !bound.iter().chain(&constants).contains(&Some(*column));
        match (0..self.columns.len()).find(is_missing) {
            Some(missing) if !self.options.merge_schema && self.declared.is_none() => {
                let (name, has) = (&self.columns[missing].name, names.join(", "));
                let advice = "give --merge-schema to leave it NULL";
                let message = format!("the table's column {name:?} is missing; the file has {has}; {advice}");
                Err(Error::user("schema_mismatch", message))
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
                    return Err(Error::user("bad_value", message));
                }
            }
        }
        let mut columns: Vec<Option<ArrayRef>> = vec![None; self.reading.columns.len()];
        found.into_iter().for_each(|(at, values)| columns[at] = Some(values));
        let complete = |(values, column): (Option<ArrayRef>, &Column)| match values {
            Some(values) => canonicalize(values, column.logical_type)
                .map_err(|error| error.during(format_args!("column {:?}", column.name))),
            None => Ok(new_null_array(&column.data_type, rows)),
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
