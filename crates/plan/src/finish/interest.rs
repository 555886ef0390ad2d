//! The groups that an analyst has asked to have first. They take the place of the largest: it is their bounds
//! that make the answer usable, and so theirs that the next rounds are aimed at.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Scalar as Datum, StringArray};
use arrow::compute::kernels::cmp::eq;
use ballpark_error::{Error, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Finish, MOST_CONTENDERS, Output, View};
use crate::{Scalar, widen};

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
}

impl Interest {
    /// Fails unless it can name groups of this query.
    pub fn check(&self, finish: &Finish) -> Result<()> {
        self.bind(finish).map(drop)
    }

    pub(super) fn among(&self, view: &View, groups: &[u32]) -> Result<Met> {
        let (column, values) = self.bind(view.finish)?;
        let keys = widen(&view.evaluate(column, groups)?, values.data_type())?;
        let mut met = Met { groups: Vec::new(), are_all: true };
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
        let refuse = |why: String| Error::user("bad_request", format!("cannot focus on {column}: {why}"));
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
