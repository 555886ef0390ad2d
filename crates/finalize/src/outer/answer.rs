//! The rows of an outer query that are shown, with their intervals.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Schema};
use ballpark_sql::{Planned, obstacle, widen};
use datafusion::logical_expr::LogicalPlan;
use itertools::{Itertools, izip};

use super::column::{Doubt, Estimated, Kind, floats};
use super::relation::{Pick, Relation, first};
use super::{Admitted, Context, Picking};
use crate::delta::{Cell, Presence};
use crate::luck::at_odds;
use crate::{Answer, Asked, Bounds, Undecided};
use crate::{Errors, NO_ERRORS, caveats, identity, worse_of_each};

/// A relative half-width that only rounding makes.
const CERTAIN: f64 = 1e-9;

/// What can be said of a column before anything is read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outlook {
    Certain,
    /// It is no estimate, but was found by way of some.
    Provisional,
    Interval,
    NoInterval(Doubt),
}

impl Context {
    /// Runs the plan on no rows, which also finds any step that cannot be estimated.
    pub fn rehearse(self, plan: &LogicalPlan) -> Planned<Vec<Outlook>> {
        let relation = Rc::new(Self { is_rehearsal: true, ..self }).run(plan)?;
        let outlook = |(column, field): (&super::column::Column, &Arc<Field>)| match column.estimated() {
            None if matches!(column.kind, Kind::Provisional(_)) => Ok(Outlook::Provisional),
            None => Ok(Outlook::Certain),
            Some(_) if !field.data_type().is_numeric() => {
                obstacle(format!("its column {} depends on aggregates but is not a number", field.name()))
            }
            Some(estimated) => Ok(estimated.doubt.map_or(Outlook::Interval, Outlook::NoInterval)),
        };
        relation.columns.iter().zip(plan.schema().fields()).map(outlook).collect()
    }

    /// `schema` is that of the exact answer, and `estimated` says which of its columns have bounds.
    pub fn estimate(
        self,
        plan: &LogicalPlan,
        (schema, estimated): (&Schema, &[bool]),
        asked: &Asked,
    ) -> Planned<Answer> {
        let mut relation = Rc::new(self).run(plan)?.ordered()?;
        let (groups, shown) = (relation.rows(), relation.rows().min(asked.max_rows));
        let lasts = asked.in_view.lasts_of(shown, groups, asked.confidence);
        relation.note_in_view(&asked.in_view.firsts_of(shown, groups, asked.confidence), &lasts, shown)?;
        let largest = relation.largest(asked.largest.count())?;
        let rows = (0..shown).chain(largest.iter().map(|&row| row as usize)).collect_vec();
        let confidences = rows.iter().map(|&row| confidence(&relation, row)).collect_vec();
        let ambiguous = ambiguous(&relation, (&rows, &confidences), plan, estimated)?;
        let confidences = confidences.iter().map(|&it| at_odds(it, asked.in_view.odds(groups))).collect_vec();

        let (mut fields, mut columns, mut bounds) = (Vec::new(), Vec::<ArrayRef>::new(), Vec::new());
        // For each of the largest rows, once it has a cell that counts.
        let mut errors: Vec<Option<Errors>> = vec![None; largest.len()];
        let mut are_keys_settled = true;
        for (column, field, is_estimated) in izip!(&relation.columns, schema.fields(), estimated) {
            if !is_estimated {
                fields.push(field.as_ref().clone());
                columns.push(widen(&column.take(&first(shown))?.values, field.data_type())?);
                bounds.push(None);
                are_keys_settled &= largest.iter().all(|&row| column.is_settled(row as usize));
                continue;
            }
            let (Estimated { quantity, presence, doubt, .. }, plain) =
                (column.as_estimate(), floats(&column.values));
            let cell = |(&row, &confidence, &is_ambiguous): (&usize, &f64, &bool)| match quantity(row) {
                Some(quantity) if doubt.is_none() && !is_ambiguous => {
                    quantity.cell(confidence, relation.context.confidence)
                }
                _ => Cell { value: plain.is_valid(row).then(|| plain.value(row)), ..Cell::default() },
            };
            let cells = izip!(&rows, &confidences, &ambiguous).map(cell).collect_vec();
            let (cells, deciding) = cells.split_at(shown);
            for (error, cell, &row) in izip!(&mut errors, deciding, &largest) {
                // Some NULLs are there to stay, as before the first month.
                let is_settled = cell.value.is_none() && presence(row as usize) == Presence::Never;
                if !is_settled && asked.judges(field) {
                    *error = Some(worse_of_each(error.unwrap_or(NO_ERRORS), asked.errors_of(cell)));
                }
            }
            let part = |part: fn(&Cell) -> Option<f64>| cells.iter().map(part).collect::<Float64Array>();
            fields.push(Field::new(field.name(), DataType::Float64, true));
            columns.push(Arc::new(part(|cell| cell.value)));
            bounds.push(Some(Bounds { low: part(|cell| cell.low), high: part(|cell| cell.high) }));
        }
        // Quantities are NULL once the work is no longer wanted.
        (relation.context.stop)()?;
        // However certain the rows are that have been met, the others may be as large.
        let has_all_rows = relation.is_complete() && !relation.is_picked;
        let lacks_an_empty_group =
            !(has_all_rows || relation.is_full) && relation.context.may_lack_empty_groups();
        let are_largest = !ambiguous[shown..].contains(&true)
            && !relation.context.lacks_a_sure_row()
            && !lacks_an_empty_group
            && !largest.iter().any(|&row| relation.may_be_outranked[row as usize]);
        let [error, toward] = [0, 1].map(|kind| asked.error_of(errors.iter().flatten().map(|it| it[kind])));
        let is_sound =
            are_keys_settled && are_largest && (has_all_rows || error.is_none_or(|it| it.stated > CERTAIN));
        let [error, toward] = [error, toward].map(|it| it.filter(|_| is_sound));
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?;
        let undecided = match asked.is_met_by(toward) {
            true => relation.context.undecided(plan, asked)?,
            false => Undecided::NONE,
        };
        let columns_that = |is: fn(&Estimated) -> bool| {
            let each = relation.columns.iter().zip(schema.fields());
            each.filter(move |it| it.0.estimated().is_some_and(is)).map(|it| &**it.1)
        };
        let slow = columns_that(|it| it.is_extreme || it.is_rank).filter(|_| !asked.is_met_by(toward));
        let caveats =
            [caveats::of_extremes(columns_that(|it| it.is_extreme), asked), caveats::of_waiting(slow, asked)];
        Ok(Answer {
            rows,
            bounds,
            error,
            toward,
            caveats: caveats.into_iter().flatten().collect(),
            groups,
            deciding: Vec::new(),
            contenders: Vec::new(),
            sampled: None,
            is_ambiguous: ambiguous[..shown].contains(&true),
            undecided,
        })
    }
}

/// For each of these rows of what `plan` has given, whether it may be taken for one that has lost its place to it.
fn ambiguous(
    relation: &Relation,
    (rows, confidences): (&[usize], &[f64]),
    plan: &LogicalPlan,
    estimated: &[bool],
) -> Planned<Vec<bool>> {
    let (context, none) = (&relation.context, vec![false; rows.len()]);
    let may_go = |&confidence: &f64| match context.picking.get() {
        Picking::Test => identity::is_doubted(confidence, context.confidence),
        picking => picking == Picking::Contest,
    };
    let may_go = confidences.iter().map(may_go).collect_vec();
    // Its own keys say nothing here: a side of a join that has been left one row adds none, though another may take its place.
    if !may_go.contains(&true) {
        return Ok(none);
    }
    context.admitted.set(Admitted::All);
    let candidates = match context.run(plan) {
        Ok(candidates) if candidates.rows() > relation.rows() => candidates,
        Ok(_) => return Ok(none),
        // They are too many to be joined, so the rows that are shown must speak for them.
        Err(_) => relation.clone(),
    };
    let keys = |of: &Relation, rows: UInt32Array| -> Planned<Vec<ArrayRef>> {
        let keys = of.columns.iter().zip(estimated).filter(|(_, is_estimated)| !**is_estimated);
        keys.map(|(key, _)| Ok(take(&key.values, &rows, None)?)).collect()
    };
    let ours = keys(relation, rows.iter().map(|&row| row as u32).collect())?;
    let theirs = keys(&candidates, identity::some_of(first(candidates.rows()).values()).into())?;
    Ok(identity::ambiguous((&ours, may_go), &theirs, relation.rows())?)
}

/// That a row needs for its intervals to hold as often as was asked, however it was picked.
fn confidence(relation: &Relation, row: usize) -> f64 {
    let asked = relation.context.confidence;
    let odds = |(pick, was): &(Pick, UInt32Array)| {
        if was.is_valid(row) { pick(was.value(row) as usize) } else { 1.0 }
    };
    at_odds(asked, relation.picks.iter().map(odds).product())
}
