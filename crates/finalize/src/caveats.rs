//! What an estimate says of its columns that lack bounds: why they do, and how to write them so that they have some.

use arrow::datatypes::Field;
use itertools::Itertools;

use crate::{Aggregate, Asked, Finish, Output};

const UNBOUNDED: &str = "has no interval, since one unread row could outweigh all the rest; keep zero out of a divisor \
                         with NULLIF, or bound the value with LEAST and GREATEST";
const ROUGH: &str =
    "has no interval, since none can be carried through its expression; select its aggregates by themselves";
const WITHHELD: &str = "has no value until the answer is exact";

impl Finish {
    pub(crate) fn caveats(&self, asked: &Asked, is_met: bool) -> Vec<String> {
        let columns = || self.outputs.iter().zip(self.schema.fields());
        let extremes = self.extremes().into_iter().zip(self.schema.fields()).filter(|it| it.0 == Some(true));
        let slow = columns().filter(|it| !is_met && self.read_by(it.0).any(Aggregate::waits_for_all_rows));
        let of_stop =
            [of_extremes(extremes.map(|it| &**it.1), asked), of_waiting(slow.map(|it| &**it.1), asked)];
        self.lacks_of_bounds().chain(of_stop.into_iter().flatten()).collect()
    }

    fn lacks_of_bounds(&self) -> impl Iterator<Item = String> {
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

/// For the columns that are made of MIN and MAX alone. A stop says nothing of those that it does not judge.
pub fn of_extremes<'a>(columns: impl Iterator<Item = &'a Field>, asked: &Asked) -> Option<String> {
    let names = columns.filter(|it| !asked.judges(it)).map(Field::name).join(", ");
    (!names.is_empty()).then(|| format!("These are only the extremes of the rows read so far: {names}."))
}

/// For the columns that a sample seldom makes precise.
pub fn of_waiting<'a>(columns: impl Iterator<Item = &'a Field>, asked: &Asked) -> Option<String> {
    let names = columns.filter(|it| asked.until.is_some() && asked.judges(it)).map(Field::name).join(", ");
    let advice = "to stop sooner, name the columns that must be close in `columns`";
    (!names.is_empty()).then(|| format!("The stop waits for {names}, which may take every row; {advice}."))
}
