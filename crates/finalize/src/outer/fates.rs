//! The [fates](crate::undecided) of an outer query's rows.
//!
//! The query is run once more, and each step that picks by estimates lets through every row that it cannot rule out. So a
//! row that is undecided under a filter is judged only if a later LIMIT has room for it.

use std::ops::Range;
use std::rc::Rc;

use arrow::array::{Array, UInt32Array};
use arrow::compute::SortColumn;
use ballpark_estimate::{Estimator, Width};
use ballpark_sql::Planned;
use ballpark_sql::dialect::as_keys;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan};
use itertools::Itertools;

use super::column::{Column, Estimated, floats};
use super::frames::unseen_reach;
use super::relation::{Relation, passed};
use super::{Admitted, Context, Picking};
use crate::delta::{Cell, Presence};
use crate::luck::comparisons;
use crate::undecided::{Fate, Logic, OrderKey, Score, Undecided, cut, restated, rivals};
use crate::{Asked, Found, worse};

impl Context {
    pub(super) fn undecided(self: &Rc<Self>, plan: &LogicalPlan, asked: &Asked) -> Planned<Undecided> {
        let groups = self.blocks.iter().map(|(found, _)| match found {
            Found::Sampled(it) => it.sample.groups(),
            Found::Exact(rows) => rows.num_rows(),
        });
        if self.picking.get() == Picking::None || !asked.counts_undecided_among(groups.sum()) {
            return Ok(Undecided::NONE);
        }
        self.admitted.set(Admitted::Possible);
        let possible = self.run(plan);
        (self.stop)()?;
        // It fails only if the rows are too many to be joined.
        let Ok(possible) = possible else { return Ok(Undecided { groups: 0, error: None }) };
        let (largest, doubt) =
            (possible.largest(asked.largest.count())?, self.size_doubt.get().unwrap_or(0.0));
        let rivals = rivals(&possible.fates, &largest, |row| possible.sizes[row], doubt);
        Ok(Undecided::among(&possible.fates, &largest, &rivals, asked))
    }
}

impl Relation {
    /// Notes each row's fate under `predicate`, and returns those that it does not rule out.
    pub(super) fn may_pass(&mut self, predicate: &Expr) -> Planned<UInt32Array> {
        let logic = Logic::of(predicate, &mut Planned::Ok)?;
        let fates = logic.fates(self.rows(), &|test| self.fates_under(test))?;
        self.fates.iter_mut().zip(fates).for_each(|(fate, under_it)| *fate = fate.and(under_it));
        Ok(self.in_play())
    }

    /// The rows that may come to lie in these places of its order.
    pub(super) fn may_be_placed(mut self, places: Range<usize>) -> Planned<Self> {
        let keys = self.order.iter().flatten().map(|(key, by)| match key.is_certain() {
            true => OrderKey::Certain(SortColumn { values: as_keys(&key.values), options: Some(*by) }),
            false => OrderKey::Estimated(self.scores(key), *by),
        });
        let keys = keys.collect_vec();
        cut(&mut self.fates, &keys, places)?;
        self.take(&self.in_play())
    }

    fn in_play(&self) -> UInt32Array {
        self.fates.iter().positions(|it| *it != Fate::Out).map(|row| row as u32).collect()
    }

    fn fates_under(&self, test: &Expr) -> Planned<Vec<Fate>> {
        let outcome = self.evaluate(test)?;
        let passed = passed(&outcome);
        let decided = |is_decided: &dyn Fn(usize) -> bool| {
            let fate = |row| if is_decided(row) { Fate::of(passed[row]) } else { Fate::Undecided(None) };
            (0..self.rows()).map(fate).collect_vec()
        };
        let mut fates = match (test, comparisons(test, self.schema.as_ref()).first()) {
            _ if outcome.estimated().is_none() => decided(&|row| outcome.is_settled(row)),
            (Expr::IsNull(value) | Expr::IsNotNull(value), _) => {
                let presence = self.evaluate(value)?.as_estimate().presence;
                decided(&|row| presence(row) != Presence::Unsure)
            }
            (Expr::BinaryExpr(comparison), Some((first, difference))) if first == test => {
                self.compared(comparison, &self.evaluate(difference)?)?
            }
            _ => decided(&|_| false),
        };
        let read: Vec<_> =
            test.column_refs().into_iter().map(|it| self.evaluate(&it.clone().into())).try_collect()?;
        let read = read.iter().filter_map(Column::estimated).collect_vec();
        // A rank is never within a tolerance. It is as well known as was asked once the estimates that order it are.
        if read.iter().any(|it| it.ordered_by.is_some()) {
            for (row, fate) in fates.iter_mut().enumerate().filter(|(_, it)| matches!(it, Fate::Undecided(_)))
            {
                let error = |of: &&Estimated| match &of.ordered_by {
                    Some(error) => error(row),
                    None => self.context.score(of, row).cell.relative_half_width(),
                };
                *fate = Fate::Undecided(read.iter().map(error).fold(Undecided::NONE.error, worse));
            }
        }
        Ok(fates)
    }

    fn compared(
        &self,
        BinaryExpr { left, op, right }: &BinaryExpr,
        difference: &Column,
    ) -> Planned<Vec<Fate>> {
        let is_estimated = |expr: &Expr| {
            let mut columns = expr.column_refs().into_iter();
            columns.any(|it| self.evaluate(&it.clone().into()).is_ok_and(|it| it.estimated().is_some()))
        };
        let within = [left, right].into_iter().filter_map(|side| restated(side, &is_estimated));
        let within: Vec<_> = within.map(|it| self.evaluate(it).map(|it| it.as_estimate())).try_collect()?;
        let sides = [self.evaluate(left)?, self.evaluate(right)?];
        let values = sides.each_ref().map(|side| floats(&side.values));
        let are_whole = sides.iter().all(|side| side.values.data_type().is_integer());
        let (difference, sides) = (difference.as_estimate(), sides.each_ref().map(Column::as_estimate));
        let fate = |row: usize| {
            let values = values.each_ref().map(|side| side.is_valid(row).then(|| side.value(row)));
            if values.contains(&None) {
                if sides.iter().any(|side| (side.presence)(row) == Presence::Never) {
                    return Fate::Out;
                }
                let [left, right] = sides.each_ref().map(|side| self.context.score(side, row).cell);
                let less = |a: Option<f64>, b: Option<f64>| Some(a? - b?);
                let (low, high) = (less(left.low, right.high), less(left.high, right.low));
                let cell = Cell { value: less(left.value, right.value), low, high, widening: 0.0 };
                return Score::new(cell, true).compared(*op, values);
            }
            let score = self.context.score(&difference, row);
            match (score.cell.low, score.cell.high) {
                // The bounds of a rank already allow for luck, and lie half a place beyond the ranks that it may have.
                (Some(low), high) if difference.is_rank && are_whole => {
                    Fate::of_comparison(*op, (low.ceil(), high.map_or(f64::INFINITY, f64::floor)), None)
                }
                _ => within
                    .iter()
                    .fold(score, |it, of| it.restating(&self.context.score(of, row).cell))
                    .compared(*op, values),
            }
        };
        Ok((0..self.rows()).map(fate).collect())
    }

    fn scores(&self, column: &Column) -> Vec<Score> {
        let estimated = column.as_estimate();
        (0..self.rows()).map(|row| self.context.score(&estimated, row)).collect()
    }
}

impl Context {
    fn score(&self, of: &Estimated, row: usize) -> Score {
        match (of.quantity)(row) {
            _ if of.doubt.is_some() => Score::default(),
            Some(quantity) => Score::new(quantity.cell(self.confidence, self.confidence), false),
            // A total to which nothing has been added is no further from zero than one that has not been seen.
            None => {
                let reach = unseen_reach(of.total.as_ref().filter(|it| it.null_is_empty), self.confidence);
                let reach = Some(reach).filter(|reach| reach.is_finite());
                let cell = Cell { value: Some(0.0), low: reach.map(|it| -it), high: reach, widening: 0.0 };
                Score::new(cell, true)
            }
        }
    }

    /// For each row, the worst relative half-width of those of a window's `keys` that are estimated, if any is.
    pub(super) fn ordered_by(self: &Rc<Self>, keys: &[Column]) -> Option<Rc<dyn Fn(usize) -> Option<Width>>> {
        let keys = keys.iter().filter(|key| !key.is_certain()).map(Column::as_estimate).collect_vec();
        let (context, keys) = (self.clone(), Some(keys).filter(|keys| !keys.is_empty())?);
        let error = move |row| {
            keys.iter().map(|key| context.score(key, row).cell.relative_half_width()).reduce(worse)?
        };
        Some(Rc::new(error))
    }
}
