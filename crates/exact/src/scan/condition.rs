//! What a scan asks of rows while they are still encoded, so that it decodes only those that pass.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use ballpark_error::Result;
use ballpark_sql::Scalar;
use ballpark_storage::{Rows, SegmentInfo};
use serde::{Deserialize, Serialize};

use super::KeyFilter;

/// Columns are numbered as in the table. NULL passes none of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Condition {
    /// Of a stored integer, inclusive.
    Between {
        column: usize,
        low: i64,
        high: i64,
    },
    Among {
        column: usize,
        keys: Arc<KeyFilter>,
    },
    Predicate(Scalar),
}

impl Condition {
    /// One that stands for both, if there is one.
    pub fn and(&self, other: &Self) -> Option<Self> {
        let (&Self::Between { column, low, high }, &Self::Between { column: same, low: from, high: to }) =
            (self, other)
        else {
            return None;
        };
        (column == same).then_some(Self::Between { column, low: low.max(from), high: high.min(to) })
    }

    /// Whether a segment's statistics show that none of its rows pass.
    pub fn rules_out(&self, segment: &SegmentInfo) -> bool {
        let (Self::Between { column, .. } | Self::Among { column, .. }) = self else { return false };
        // A joined column comes after those that have statistics.
        let stats = (*column < segment.columns.len()).then(|| segment.columns.of(*column));
        stats.and_then(|stats| stats.range).is_some_and(|(least, greatest)| match self {
            Self::Between { low, high, .. } => least.max(*low) > greatest.min(*high),
            Self::Among { keys, .. } => !keys.may_hold_between(least, greatest),
            Self::Predicate(_) => false,
        })
    }

    pub fn columns_read(&self, segment: &SegmentInfo) -> Vec<usize> {
        match self {
            Self::Between { column, low, high } if segment.lies_between(*column, *low, *high) => Vec::new(),
            Self::Between { column, .. } | Self::Among { column, .. } => vec![*column],
            Self::Predicate(predicate) => predicate.columns().to_vec(),
        }
    }

    pub fn passing(&self, rows: &Rows, table: &Schema) -> Result<Rows> {
        let type_of = |column: usize| table.field(column).data_type();
        match self {
            Self::Between { column, low, high } => rows.between(*column, *low, *high),
            Self::Among { column, keys } => keys.passing(rows, *column, type_of(*column)),
            Self::Predicate(predicate) => match (predicate.candidates(rows)?, predicate.columns()) {
                (rows, _) if rows.is_empty() => Ok(Rows::new()),
                (rows, &[column]) if *type_of(column) == DataType::Utf8View => rows
                    .matching(column, |texts| truths(&predicate.evaluate(vec![texts.clone()], texts.len())?)),
                (rows, columns) => {
                    let arguments = columns.iter().map(|&column| rows.read(column, type_of(column)));
                    Ok(rows.filter(&truths(
                        &predicate.evaluate(arguments.collect::<Result<_>>()?, rows.len())?,
                    )?))
                }
            },
        }
    }
}

fn truths(results: &ArrayRef) -> Result<BooleanBuffer> {
    let results = cast(results, &DataType::Boolean)?;
    let values = results.as_boolean().values();
    Ok(results.nulls().map_or_else(|| values.clone(), |known| values & known.inner()))
}
