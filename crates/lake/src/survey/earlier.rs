//! Holding a column to the [`Findings`] of earlier loads, so that two loads are refused where one load of all their files would be.

use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_sql::{quoted, type_name};
use xxhash_rust::xxh3::xxh3_64;

use super::Seen;
use super::conventions::Conventions;
use super::kind::{Kind, refusal};
use crate::findings::{Finding, Findings};
use crate::options::DecimalMark;
use crate::read::notation::may_be_same_unit;
use crate::reading::{Column, Origin};

impl Seen {
    /// Returns what this load has found of the column.
    pub(super) fn hold_to(
        &self,
        earlier: &Findings,
        column: &mut Column,
        conventions: &Conventions,
    ) -> Result<Vec<Finding>> {
        let (name, evidence, mut found) = (column.name.clone(), &self.evidence, Vec::new());
        let is_text = column.data_type == DataType::Utf8View && column.logical_type.is_none();
        let is_plain = column.data_type.is_numeric() && evidence.numbers.rewritten.count == 0;
        let shows_type = evidence.has_values() && !evidence.tally(DecimalMark::Point).has_only_a_sign()
            || self.leaves.iter().any(|leaf| !leaf.data_type.is_null());
        let was_untyped = is_text && earlier.has_open(Finding::Untyped, &name);
        let may_be_versions = is_plain && earlier.has_open(Finding::MaybeVersions, &name);
        match column.origin {
            Origin::Guessed | Origin::Unseen if !shows_type => found.push(Finding::Untyped(name.clone())),
            Origin::Guessed if is_plain && evidence.versions.may_be_among_numbers() => {
                found.push(Finding::MaybeVersions(name.clone()));
            }
            Origin::Given if was_untyped && !shows_type => {
                column.origin = Origin::Unseen;
                found.push(Finding::Untyped(name.clone()));
            }
            Origin::Given if was_untyped && !self.is_text(&name, conventions) => {
                let why =
                    "it was made VARCHAR by a load that had no value for it, and these values are not texts";
                let advice = format!(
                    "give --type {name}=VARCHAR to store them as texts, or if the column is still empty, run ALTER TABLE … \
                     DROP COLUMN {} and load with --merge-schema",
                    quoted(&name)
                );
                return Err(refusal(&name, why, advice));
            }
            Origin::Given if may_be_versions => {
                if let Some(seen) = evidence.versions.changed_as_number() {
                    let advice = format!(
                        "give --type {name}={} if they are amounts, or make the table again with --type {name}=VARCHAR",
                        type_name(&column.data_type)
                    );
                    return Err(refusal(
                        &name,
                        format!("{seen}, which may be a version or an amount"),
                        advice,
                    ));
                }
            }
            _ if was_untyped || may_be_versions => found.push(Finding::Settled(name.clone())),
            _ => {}
        }
        let ticks = Vec::from_iter(self.leaves.iter().filter_map(|leaf| leaf.tick_in(column)));
        if let Some(&tick) = ticks.first() {
            if let Some(other) = ticks.into_iter().chain(earlier.unit_of(&name)).find(|it| *it != tick) {
                let why = format!("its numbers would be {tick} from one file and {other} from another");
                return Err(refusal(&name, why, "write all of a table's files in one unit"));
            }
            column.notation.unit = tick.into();
            found.push(Finding::Unit(name, tick.into()));
        } else if column.data_type.is_numeric() {
            match (earlier.unit_of(&name), evidence.numbers.units.iter().next()) {
                (Some(had), Some((unit, seen)))
                    if column.origin != Origin::Named && !may_be_same_unit(had, unit) =>
                {
                    let why =
                        format!("{seen}, but the table's amounts were in {had}, another currency or unit");
                    return Err(refusal(
                        &name,
                        why,
                        format!(
                            "load into another table, or give --type '{name}={}' to store them side by side",
                            type_name(&column.data_type)
                        ),
                    ));
                }
                (_, Some((unit, _))) => found.push(Finding::Unit(name, unit.to_string())),
                (_, None) => {}
            }
        }
        Ok(found)
    }

    /// Whether it would be VARCHAR in a new table.
    fn is_text(&self, name: &str, conventions: &Conventions) -> bool {
        let mut typed = self.leaves.iter().filter(|leaf| !leaf.data_type.is_null());
        typed.all(|leaf| leaf.logical_type.is_none() && matches!(leaf.stored_type(), Ok(DataType::Utf8View)))
            && !self.evidence.has_only_nested()
            && !self.evidence.has(Kind::TimeOfDay)
            && matches!(conventions.choose(name, &self.evidence), Ok((DataType::Utf8View, _)))
    }
}

/// It differs for two readings that could make other values of one text. It is `None` if all is read in the plain way.
pub fn notations(columns: &[Column]) -> Option<Finding> {
    let unusual = |Column { name, data_type, notation, .. }: &Column| {
        let (has_points, unit) = (notation.has_plain_points(), &notation.unit);
        match notation.dates.filter(|_| data_type.is_temporal()) {
            Some(order) => Some(format!("{name:?} {order:?}")),
            None => (data_type.is_numeric() && !(has_points && unit.is_empty()))
                .then(|| format!("{name:?} {has_points} {unit}")),
        }
    };
    let described: String = columns.iter().filter_map(unusual).collect();
    (!described.is_empty()).then(|| Finding::Notations(xxh3_64(described.as_bytes())))
}
