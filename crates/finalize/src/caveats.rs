//! What an estimate says of its columns that lack bounds: why they do, and how to write them so that they have some.

use arrow::datatypes::Schema;
use itertools::{Itertools, izip};

use crate::{Aggregate, Finish, Output};

const UNBOUNDED: &str = "has no interval, since one unread row could outweigh all the rest; keep zero out of a divisor \
                         with NULLIF, or bound the value with LEAST and GREATEST";
const ROUGH: &str =
    "has no interval, since none can be carried through its expression; select its aggregates by themselves";
const WITHHELD: &str =
    "has no value until the answer is exact; to stop sooner, name the columns that must be close";

impl Finish {
    pub(crate) fn caveats(&self) -> impl Iterator<Item = String> {
        let is_unbounded = |it: &Aggregate| matches!(it, Aggregate::Sum { sum, .. } | Aggregate::Variance { sum, .. } if self.unbounded.contains(sum));
        self.outputs.iter().zip(self.schema.fields()).filter_map(move |(output, field)| {
            let caveat = match output {
                _ if self.read_by(output).any(|it| matches!(it, Aggregate::Withheld)) => WITHHELD,
                Output::Rough(_) => ROUGH,
                Output::Smooth(..) if self.read_by(output).any(is_unbounded) => UNBOUNDED,
                _ => return None,
            };
            Some(format!("The column {} {caveat}.", field.name()))
        })
    }
}

/// Of the columns that are `extremes`, and are not `counted` among those that must be precise.
pub fn of_extremes(schema: &Schema, extremes: &[Option<bool>], counted: &[bool]) -> Option<String> {
    let columns = izip!(schema.fields(), extremes, counted);
    let names = columns.filter(|it| *it.1 == Some(true) && !it.2).map(|it| it.0.name()).join(", ");
    (!names.is_empty()).then(|| format!("These are only the extremes of the rows read so far: {names}."))
}
