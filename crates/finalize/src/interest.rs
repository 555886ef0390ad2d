//! The groups that an analyst cares about: so many of the largest, or some that are named. It is their bounds
//! that make the answer usable, and so theirs that the next rounds are aimed at.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Scalar as Datum, StringArray};
use arrow::compute::kernels::cmp::eq;
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{Scalar, widen};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Finish, MOST_CONTENDERS, Output, View};

/// How many of the groups with the most joined rows must be precise. It is written as a number, or as `all`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Value", into = "String")]
pub struct Largest(usize);

impl Largest {
    /// Of those that the sample has met. No sample can tell which groups it lacks.
    pub const ALL: Self = Self(usize::MAX);

    pub fn count(self) -> usize {
        self.0
    }
}

impl Default for Largest {
    fn default() -> Self {
        Self(20)
    }
}

impl FromStr for Largest {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.parse() {
            Ok(count) if count > 0 => Ok(Self(count)),
            _ if text.eq_ignore_ascii_case("all") => Ok(Self::ALL),
            _ => {
                Err(Error::user(Code::BadRequest, "largest must be a number of groups, such as 500, or all"))
            }
        }
    }
}

impl TryFrom<Value> for Largest {
    type Error = Error;

    fn try_from(value: Value) -> Result<Self> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl fmt::Display for Largest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::ALL { f.write_str("all") } else { self.0.fmt(f) }
    }
}

impl From<Largest> for String {
    fn from(largest: Largest) -> Self {
        largest.to_string()
    }
}

/// The groups in which a column of the answer has one of these values, written as text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interest {
    pub column: String,
    pub values: Vec<String>,
}

/// The groups of interest that a sample has met.
pub(super) struct Met {
    pub groups: Vec<u32>,
    /// Whether there is one for every value.
    pub are_all: bool,
    /// Whether no value can have more than one.
    pub is_one_for_each: bool,
}

impl Interest {
    /// Fails unless it can name groups of this query.
    pub fn check(&self, finish: &Finish) -> Result<()> {
        self.bind(finish).map(drop)
    }

    /// Which of the groups' keys its column is made from, if it is from just one.
    pub fn key(&self, finish: &Finish) -> Option<usize> {
        self.bind(finish).ok()?.0.columns().iter().copied().exactly_one().ok()
    }

    /// Whether its column is just that key, so that each value names one of the key's own.
    pub fn names_key(&self, finish: &Finish, key: usize) -> bool {
        self.bind(finish).is_ok_and(|(column, _)| column.as_column().is_some() && column.columns() == [key])
    }

    pub(super) fn among(&self, view: &View, groups: &[u32]) -> Result<Met> {
        let (column, values) = self.bind(view.finish)?;
        let keys = widen(&view.evaluate(column, groups)?, values.data_type())?;
        let is_one_for_each = view.finish.keys == 1 && column.as_column().is_some();
        let mut met = Met { groups: Vec::new(), are_all: true, is_one_for_each };
        for at in 0..values.len() {
            (view.stop)()?;
            let equal = eq(&keys, &Datum::new(values.slice(at, 1)))?;
            met.are_all &= equal.true_count() > 0;
            met.groups.extend(equal.iter().positions(|equal| equal == Some(true)).map(|row| groups[row]));
        }
        met.groups.sort_unstable();
        met.groups.dedup();
        Ok(met)
    }

    fn bind<'a>(&self, finish: &'a Finish) -> Result<(&'a Scalar, ArrayRef)> {
        let Self { column, values } = self;
        let refuse = |why: String| Error::user(Code::BadRequest, format!("cannot focus on {column}: {why}"));
        if !(1..=MOST_CONTENDERS).contains(&values.len()) {
            return Err(refuse(format!("name from 1 to {MOST_CONTENDERS} values")));
        }
        let mut outputs = finish.outputs.iter().zip(finish.schema.fields());
        let Some((Output::Certain(key), field)) = outputs.find(|(_, field)| field.name() == column) else {
            return Err(refuse("it is not one of the answer's grouping columns".into()));
        };
        let values: ArrayRef = Arc::new(StringArray::from_iter_values(values));
        Ok((key, widen(&values, field.data_type()).map_err(|error| refuse(error.to_string()))?))
    }
}
