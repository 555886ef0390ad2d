//! The [fates](crate::undecided) of one aggregation's groups under its HAVING and its LIMIT.

use arrow::array::{Array, AsArray};
use arrow::compute::{SortColumn, SortOptions};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_estimate::Estimator;
use ballpark_sql::columns::Columns;
use ballpark_sql::{Scalar, widen};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::{Itertools, izip};

use crate::delta::Cell;
use crate::formula::Formula;
use crate::luck::{Confidence, comparisons, is_for_good};
use crate::undecided::{Fate, Logic, OrderKey, Score, Undecided, cut, restated, rivals, size_doubt};
use crate::{Aggregate, Asked, Outline, View};

#[derive(Clone, Debug)]
pub struct Selection {
    having: Logic<Test>,
    /// For each key of ORDER BY, its formulas if it is estimated. Empty unless a LIMIT or an OFFSET picks by it.
    ranking: Vec<Option<Formulas>>,
}

/// Of a number by which groups are picked. `None` is one that no interval can be carried through.
#[derive(Clone, Debug)]
struct Formulas {
    own: Option<Formula>,
    restated: Vec<Option<Formula>>,
}

#[derive(Clone, Debug)]
enum Test {
    OfKeys(Scalar),
    /// A group that passes it now is sure to in the end.
    ForGood(Scalar),
    Comparison {
        op: Operator,
        difference: Formulas,
        sides: Box<[Scalar; 2]>,
    },
    /// No interval tells how it will end.
    Untraced,
}

impl Selection {
    /// `None` if no estimate decides which groups are returned.
    pub fn new(outline: &Outline, aggregates: &[Aggregate], scope: &Columns) -> Option<Self> {
        let is_estimated = |expr: &Expr| {
            let is_aggregate = |column| outline.aggregates.iter().any(|it| it.try_as_col() == Some(column));
            expr.column_refs().into_iter().any(is_aggregate)
        };
        let is_cut = outline.fetch.is_some() || outline.skip > 0;
        let order = || outline.order.iter().filter(|_| is_cut).map(|by| &by.expr);
        if !order().any(is_estimated) && !outline.having.iter().any(is_estimated) {
            return None;
        }
        let bind = |expr: &Expr| scope.bind(expr, &outline.layout()).ok();
        let formula =
            |expr: &Expr| Formula::of(expr, outline, aggregates, scope).map(Formula::with_empty_sums);
        let formulas = |own: &Expr, sides: &[&Expr]| Formulas {
            own: formula(own),
            restated: sides.iter().filter_map(|side| restated(side, &is_estimated)).map(formula).collect(),
        };
        let traced = |test: &Expr| match (test, comparisons(test, scope).first()) {
            _ if !is_estimated(test) => bind(test).map(Test::OfKeys),
            _ if is_for_good(test) => bind(test).map(Test::ForGood),
            (Expr::BinaryExpr(BinaryExpr { left, op, right }), Some((first, difference)))
                if first == test =>
            {
                let sides = Box::new([bind(left)?, bind(right)?]);
                Some(Test::Comparison { op: *op, difference: formulas(difference, &[left, right]), sides })
            }
            _ => None,
        };
        let mut test = |test: Expr| Ok::<_, ()>(traced(&test).unwrap_or(Test::Untraced));
        let having = outline.having.iter().map(|it| Logic::of(it, &mut test)).try_collect().ok()?;
        Some(Self {
            having: Logic::All(having),
            ranking: order().map(|key| is_estimated(key).then(|| formulas(key, &[key]))).collect(),
        })
    }

    /// Among the first groups, which the sample has `met`. Those that a left join has only listed are as unknown as any other.
    pub fn undecided(
        &self,
        view: &View,
        estimator: &dyn Estimator,
        met: usize,
        asked: &Asked,
    ) -> Result<Undecided> {
        let (finish, all) = (view.finish, Vec::from_iter(0..met as u32));
        let judge = Judge { view, estimator, confidence: asked.confidence };
        let fates = self.having.fates(all.len(), &|test| judge.fates(test, &all))?;
        let (groups, mut fates): (Vec<u32>, Vec<Fate>) =
            all.into_iter().zip(fates).filter(|(_, fate)| *fate != Fate::Out).unzip();
        let size = |place: usize| estimator.total(groups[place] as usize, 0);
        if finish.is_cut() && !finish.order.is_empty() {
            let key = |((key, options), formulas): (&(Scalar, SortOptions), &Option<Formulas>)| match formulas
            {
                Some(formulas) => {
                    judge.scores(formulas, &[key], &groups).map(|it| OrderKey::Estimated(it, *options))
                }
                None => view
                    .evaluate(key, &groups)
                    .map(|values| OrderKey::Certain(SortColumn { values, options: Some(*options) })),
            };
            let keys: Vec<_> = finish.order.iter().zip(&self.ranking).map(key).try_collect()?;
            let end = finish.fetch.map_or(usize::MAX, |fetch| finish.skip.saturating_add(fetch));
            cut(&mut fates, &keys, finish.skip..end)?;
        }
        let in_play = fates.iter().positions(|it| *it != Fate::Out).map(|at| at as u32).collect_vec();
        let (deciding, rivals) = match &asked.interest {
            None => {
                let largest = view.largest(&in_play, size, asked.largest.count())?;
                let doubt = size_doubt(estimator, view.groups.measures.len(), asked.confidence);
                let rivals = rivals(&fates, &largest, size, doubt);
                (largest, rivals)
            }
            Some(interest) => {
                let named = interest.among(view, &groups)?.groups;
                let is_named = |at: &u32| named.binary_search(&groups[*at as usize]).is_ok();
                (in_play.into_iter().filter(is_named).collect(), Vec::new())
            }
        };
        Ok(Undecided::among(&fates, &deciding, &rivals, asked))
    }
}

struct Judge<'a> {
    view: &'a View<'a>,
    estimator: &'a dyn Estimator,
    confidence: f64,
}

impl Judge<'_> {
    fn fates(&self, test: &Test, groups: &[u32]) -> Result<Vec<Fate>> {
        let unknown = vec![Fate::Undecided(None); groups.len()];
        let by_outcome = |test: &Scalar, otherwise: Fate| {
            let outcomes = widen(&self.view.evaluate(test, groups)?, &DataType::Boolean)?;
            Ok(outcomes
                .as_boolean()
                .iter()
                .map(|it| if it == Some(true) { Fate::In } else { otherwise })
                .collect())
        };
        let fates = match test {
            Test::OfKeys(test) => by_outcome(test, Fate::Out),
            Test::ForGood(test) => by_outcome(test, Fate::Undecided(None)),
            Test::Comparison { op, difference, sides } => self.compared((*op, difference, sides), groups),
            Test::Untraced => return Ok(unknown),
        };
        match fates {
            // Another test may keep the query itself from putting this one to the key on which it fails.
            Err(error) if error.is_of_a_value() => Ok(unknown),
            fates => fates,
        }
    }

    fn compared(
        &self,
        (op, difference, [left, right]): (Operator, &Formulas, &[Scalar; 2]),
        groups: &[u32],
    ) -> Result<Vec<Fate>> {
        let scores = self.scores(difference, &[left, right], groups)?;
        let (left, right) = (self.view.floats(left, groups)?, self.view.floats(right, groups)?);
        Ok(izip!(scores, &left, &right)
            .map(|(score, left, right)| score.compared(op, [left, right]))
            .collect())
    }

    /// Of a formula that is NULL where one of its `parts` is.
    fn scores(&self, formulas: &Formulas, parts: &[&Scalar], groups: &[u32]) -> Result<Vec<Score>> {
        let parts: Vec<_> = parts.iter().map(|part| self.view.evaluate(part, groups)).try_collect()?;
        let score = |(row, cell)| Score::new(cell, parts.iter().any(|part| part.is_null(row)));
        let scores =
            self.cells(formulas.own.as_ref(), groups)?.into_iter().enumerate().map(score).collect_vec();
        formulas.restated.iter().try_fold(scores, |scores, formula| {
            Ok(izip!(scores, self.cells(formula.as_ref(), groups)?)
                .map(|(it, cell)| it.restating(&cell))
                .collect())
        })
    }

    fn cells(&self, formula: Option<&Formula>, groups: &[u32]) -> Result<Vec<Cell>> {
        let Some(formula) = formula else { return Ok(vec![Cell::default(); groups.len()]) };
        let plain = vec![Confidence { of_means: self.confidence, of_totals: self.confidence }; groups.len()];
        self.view.cells(formula, self.estimator, groups, &plain)
    }
}
