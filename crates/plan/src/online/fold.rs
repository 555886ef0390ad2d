//! Aggregation below a join.
//!
//! Over the rows of one side that agree on everything the rest of the query asks of them, `Σ a·b = (Σ a)·b`.
//! So those rows can travel as one, carrying a sum for each product of their own factors, and a count for
//! the terms in which they have none. Thirteen events of a quote then make one probe, and ten million quotes
//! of a lane and day meet an event once.
//!
//! A fold is right whatever its keys turn out to be. It is tried on a copy, and kept if few keys are expected.

use arrow::datatypes::DataType;
use ballpark_sql::columns::Inputs;
use ballpark_sql::{EXACT_SUM, Planned};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, Operator, lit, when};
use itertools::Itertools;

use super::algebra::{Factor, Terms};
use super::chain::{Chain, Link, Shape, is_unique_in};
use super::measures::{Measure, Sums};
use super::ranges::{distinct, selectivity};
use super::scope::Scope;
use crate::{JoinKind, Reach, Source};

/// Each key and sum comes after the column that holds it from then on.
#[derive(Clone)]
pub struct Fold {
    side: Inputs,
    pub keys: Vec<(Expr, Expr)>,
    pub sums: Vec<(Expr, Terms)>,
    pub reach: Reach,
}

/// Folds the driver's runs of one shard key, if it has joins to spare and its runs are long enough.
pub fn driver(chain: &mut Chain, sums: &mut Sums, scope: &mut Scope) -> Planned<()> {
    let facts = scope.facts(chain.driver);
    let run = facts.table.shard_key.map_or(1.0, |key| facts.local_fan_out(key));
    // Runs that are short on average may hide a hot key, whose rows would each meet all its partners.
    let meets_many =
        run > 1.05 && chain.links.iter().any(|link| link.shape == Shape::Aligned && link.fans_out);
    let reach = match run * selectivity(chain.driver, scope) > 2.0 {
        true if !chain.links.is_empty() => Reach::Neighbours,
        false if meets_many => Reach::Hashed,
        _ => return Ok(()),
    };
    let (mut trial, mut rewritten) = (chain.clone(), sums.clone());
    let fold = Fold::of(1 << chain.driver, reach, &mut trial.links, Some(&mut rewritten), scope)?;
    // A column with more values than the shard key must change within its runs.
    let columns = fold.keys.iter().flat_map(|(_, key)| key.column_refs());
    let mut stored = columns.filter_map(|column| scope.stored(&Expr::Column(column.clone())));
    if stored.all(|(input, at)| scope.facts(input).local_fan_out(at) >= 0.9 * run) {
        trial.fold = Some(fold);
        (*chain, *sums) = (trial, rewritten);
    } else {
        fold.discard(scope);
    }
    Ok(())
}

/// Folds each table that would bring several partners to a row.
pub fn partners(chain: &mut Chain, sums: &mut Sums, scope: &mut Scope) -> Planned<()> {
    for at in 0..chain.links.len() {
        let Link { kind, right, fans_out, shape, summary, .. } = &chain.links[at];
        if !fans_out
            || summary.is_some()
            || *kind == JoinKind::Left
            || *shape == Shape::Aligned && !right.links.is_empty()
        {
            continue;
        }
        let (mut trial, mut rewritten) = (chain.clone(), sums.clone());
        // To a semi or anti join, it is all one how many partners a row has.
        let weighed = (*kind == JoinKind::Inner).then_some(&mut rewritten);
        let fold = Fold::of(right.inputs(), Reach::Hashed, &mut trial.links[at..], weighed, scope)?;
        if fold.merges_rows_of(right.driver, scope) {
            let link = &mut trial.links[at];
            // One segment may have only some of a column's values.
            let in_all = |key: &Expr| {
                let origin = scope.stored(key).map(|(of, at)| scope.facts(of).origin(at));
                origin.map_or(0.0, |(table, at)| table.distinct[at].count())
            };
            let values = fold.keys.iter().map(|(_, key)| distinct(key, scope).max(in_all(key) / 2.0));
            link.right_rows = link.right_rows.min(values.product());
            *if right.links.is_empty() { &mut link.right.fold } else { &mut link.right.last_fold } =
                Some(fold);
            (*chain, *sums) = (trial, rewritten);
        } else {
            fold.discard(scope);
        }
    }
    Ok(())
}

/// Folds all that is joined before a shuffle, so that a hot key crosses the network as one row. With none, it does so
/// before a partitioned lookup that gives each row many partners.
pub fn before_shuffle(chain: &mut Chain, sums: &mut Sums, scope: &mut Scope) -> Planned<()> {
    let shuffled = chain.links.iter().position(|link| link.shape == Shape::Lookup(Source::Shuffled));
    let fans_out = |link: &Link| link.shape == Shape::Lookup(Source::Partitioned) && link.fans_out;
    let Some(at) = shuffled.or_else(|| chain.links.iter().position(fans_out)) else { return Ok(()) };
    let side = chain.links[..at].iter().fold(1 << chain.driver, |side, link| side | link.right.inputs());
    let (mut trial, mut rewritten) = (chain.clone(), sums.clone());
    let fold = Fold::of(side, Reach::Hashed, &mut trial.links[at..], Some(&mut rewritten), scope)?;
    if fold.merges_rows_of(chain.driver, scope) {
        trial.links[at].left_fold = Some(fold);
        (*chain, *sums) = (trial, rewritten);
    } else {
        fold.discard(scope);
    }
    Ok(())
}

impl Fold {
    /// One that the query itself asks for.
    pub fn given(keys: Vec<(Expr, Expr)>, sums: Vec<(Expr, Terms)>, reach: Reach) -> Self {
        Self { side: 0, keys, sums, reach }
    }

    /// Rewrites the links and sums above the fold to read its columns in place of those of `side`.
    fn of(
        side: Inputs,
        reach: Reach,
        above: &mut [Link],
        sums: Option<&mut Sums>,
        scope: &mut Scope,
    ) -> Planned<Self> {
        let mut fold = Self { side, keys: Vec::new(), sums: Vec::new(), reach };
        for link in above {
            let keys = link.keys.iter_mut().flat_map(|(left, right)| [left, right]);
            for expr in keys.chain(&mut link.conditions).chain(&mut link.filters) {
                fold.key_by(expr, scope)?;
            }
        }
        let Some(sums) = sums else { return Ok(fold) };
        let ranked = sums.distributions.iter_mut().map(|(value, _)| value);
        for expr in sums.groups.iter_mut().chain(&mut sums.counted_key).chain(ranked) {
            fold.key_by(expr, scope)?;
        }
        for measure in &mut sums.measures {
            match measure {
                Measure::Min(value)
                | Measure::Max(value)
                | Measure::Distinct(value, _)
                | Measure::Deviations(value, _) => fold.key_by(value, scope)?,
                Measure::Percentile(_) => {}
                Measure::Sum(terms) | Measure::Keys(terms) => {
                    for (_, factors) in &mut terms.0 {
                        fold.weigh(factors, scope)?;
                    }
                }
            }
        }
        Ok(fold)
    }

    /// Below the join it would be computed for rows with no partner too, so it must not be able to fail.
    fn can_compute(&self, expr: &Expr, scope: &Scope) -> bool {
        let reads = scope.inputs_of(expr);
        reads != 0 && reads & !self.side == 0 && !scope.may_fail(expr)
    }

    /// Makes a key of each largest part of `expr` that the fold can compute.
    fn key_by(&mut self, expr: &mut Expr, scope: &mut Scope) -> Planned<()> {
        let rewritten = std::mem::take(expr).transform_down(|part| {
            if !self.can_compute(&part, scope) {
                return Ok(Transformed::no(part));
            }
            Ok(Transformed::new(self.key(part, scope), true, TreeNodeRecursion::Jump))
        })?;
        let signed = rewritten.data.transform_up(|mut part| {
            for operand in telling_zeros_apart(&mut part) {
                *operand = std::mem::take(operand).transform_up(|it| self.with_sign_of_zero(it, scope))?.data;
            }
            Ok(Transformed::yes(part))
        })?;
        *expr = signed.data;
        Ok(())
    }

    /// The column that holds it from now on.
    fn key(&mut self, value: Expr, scope: &mut Scope) -> Expr {
        if let Some((column, _)) = self.keys.iter().find(|(_, key)| *key == value) {
            return column.clone();
        }
        let column = match value {
            Expr::Column(_) => value.clone(),
            _ => {
                let data_type = scope.type_of(&value);
                scope.define(value.to_string(), data_type, self.side)
            }
        };
        self.keys.push((column.clone(), value));
        column
    }

    /// A key has only one zero, so the sign of a float's travels as a key of its own.
    fn with_sign_of_zero(
        &mut self,
        part: Expr,
        scope: &mut Scope,
    ) -> datafusion::error::Result<Transformed<Expr>> {
        let known =
            self.keys.iter().find(|(column, key)| *column == part && scope.type_of(key).is_floating());
        let Some((_, key)) = known.cloned() else { return Ok(Transformed::no(part)) };
        let of = scope.type_of(&key);
        let float = |number: f64| ScalarValue::from(number).cast_to(&of).map(lit);
        let is_negative_zero = key.clone().eq(float(0.0)?).and((float(1.0)? / key).lt(float(0.0)?));
        when(self.key(is_negative_zero, scope), float(-0.0)?).otherwise(part).map(Transformed::yes)
    }

    /// Replaces the factors of a term that the fold can compute by their sum.
    fn weigh(&mut self, factors: &mut Vec<Factor>, scope: &mut Scope) -> Planned<()> {
        let is_own = |factor: &Factor| self.can_compute(factor.expr(), scope);
        // A sum of no rows is zero, and zero times infinity is not nothing.
        let distributes = factors.iter().all(is_own)
            || !factors.iter().any(|factor| scope.may_not_be_finite(factor.expr()));
        let own: Vec<_> = factors.extract_if(.., |factor| distributes && is_own(factor)).collect();
        for factor in factors.iter_mut() {
            self.key_by(factor.expr_mut(), scope)?;
        }
        let name = match own.as_slice() {
            [] => format!("count({})", scope.facts_of(self.side).map(|facts| &facts.alias).join(", ")),
            _ => format!("sum({})", own.iter().map(Factor::expr).join(" * ")),
        };
        let is_float = own.iter().any(|factor| scope.type_of(factor.expr()).is_floating());
        let terms = Terms::product(own);
        let known = self.sums.iter().find(|(_, sum)| *sum == terms).map(|(column, _)| column.clone());
        factors.push(Factor::Value(known.unwrap_or_else(|| {
            let column =
                scope.define_sum(name, if is_float { DataType::Float64 } else { EXACT_SUM }, self.side);
            self.sums.push((column.clone(), terms));
            column
        })));
        Ok(())
    }

    fn discard(self, scope: &mut Scope) {
        let computed = self.keys.iter().filter(|(column, key)| column != key).map(|(column, _)| column);
        computed.chain(self.sums.iter().map(|(column, _)| column)).for_each(|column| scope.forget(column));
    }

    fn merges_rows_of(&self, input: usize, scope: &Scope) -> bool {
        !self.keys.iter().any(|(_, key)| is_unique_in(input, key, scope))
    }
}

/// The operands for whose two zeros an expression has different values.
fn telling_zeros_apart(expr: &mut Expr) -> &mut [Expr] {
    match expr {
        Expr::BinaryExpr(it) if it.op == Operator::Divide => std::slice::from_mut(&mut it.right),
        Expr::ScalarFunction(call)
            if ["text_of_float", "atan2", "cot", "power"].contains(&call.func.name()) =>
        {
            &mut call.args
        }
        _ => &mut [],
    }
}
