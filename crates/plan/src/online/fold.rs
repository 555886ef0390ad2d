//! Aggregation below a join.
//!
//! Over the rows of one table that agree on everything the rest of the query asks of them, `Σ a·b = (Σ a)·b`.
//! So those rows can travel as one, carrying a sum for each product of their own factors, and a count for
//! the terms in which they have none. Thirteen events of a quote then make one probe, and ten million quotes
//! of a lane and day meet an event once.
//!
//! A fold is right whatever its keys turn out to be. It is tried on a copy, and kept if few keys are expected.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::Planned;
use super::algebra::{Factor, Terms};
use super::chain::{Chain, Link, is_unique_in};
use super::measures::{Measure, Sums};
use super::ranges::{distinct, selectivity};
use super::scope::Scope;
use crate::{EXACT_SUM, JoinKind, Reach};

/// Each key and sum comes after the column that holds it from then on.
#[derive(Clone)]
pub struct Fold {
    pub keys: Vec<(Expr, Expr)>,
    pub sums: Vec<(Expr, Terms)>,
    pub reach: Reach,
}

pub fn fold(chain: &mut Chain, sums: &mut Sums, scope: &mut Scope) -> Planned<()> {
    if has_runs(chain, scope) {
        let (mut trial, mut rewritten) = (chain.clone(), sums.clone());
        let fold = Fold::of(chain.driver, Reach::Neighbours, &mut trial, Some(&mut rewritten), scope)?;
        if fold.follows_shard_key(chain.driver, scope) {
            trial.fold = Some(fold);
            (*chain, *sums) = (trial, rewritten);
        }
    }
    for at in 0..chain.links.len() {
        let Link { kind, right, fans_out, .. } = &chain.links[at];
        if !fans_out || *kind == JoinKind::Left || !right.links.is_empty() {
            continue;
        }
        let input = right.driver;
        let (mut trial, mut rewritten) = (chain.clone(), sums.clone());
        // To a semi or anti join, it is all one how many partners a row has.
        let weighed = (*kind == JoinKind::Inner).then_some(&mut rewritten);
        let fold = Fold::of(input, Reach::Hashed, &mut trial, weighed, scope)?;
        if !fold.keys.iter().any(|(_, key)| is_unique_in(input, key, scope)) {
            let link = &mut trial.links[at];
            link.right_rows =
                link.right_rows.min(fold.keys.iter().map(|(_, key)| distinct(key, scope)).product());
            link.right.fold = Some(fold);
            (*chain, *sums) = (trial, rewritten);
        }
    }
    Ok(())
}

/// Whether the driver has joins to spare, and more than a couple of rows for each shard key.
fn has_runs(chain: &Chain, scope: &Scope) -> bool {
    let facts = scope.facts(chain.driver);
    let rows_a_key = facts.table.shard_key.map_or(1.0, |key| facts.local_fan_out(key));
    !chain.links.is_empty() && rows_a_key * selectivity(chain.driver, scope) > 2.0
}

impl Fold {
    /// Rewrites `chain` and `sums` to read the fold's columns in place of those of `input`.
    fn of(
        input: usize,
        reach: Reach,
        chain: &mut Chain,
        sums: Option<&mut Sums>,
        scope: &mut Scope,
    ) -> Planned<Self> {
        let mut fold = Self { keys: Vec::new(), sums: Vec::new(), reach };
        for link in &mut chain.links {
            let keys = link.keys.iter_mut().flat_map(|(left, right)| [left, right]);
            for expr in keys.chain(&mut link.conditions).chain(&mut link.filters) {
                fold.key_by(input, expr, scope)?;
            }
        }
        let Some(sums) = sums else { return Ok(fold) };
        for expr in sums.groups.iter_mut().chain(&mut sums.counted_key) {
            fold.key_by(input, expr, scope)?;
        }
        for measure in &mut sums.measures {
            match measure {
                Measure::Min(value) | Measure::Max(value) => fold.key_by(input, value, scope)?,
                Measure::Sum(terms) | Measure::Keys(terms) => {
                    for (_, factors) in &mut terms.0 {
                        fold.weigh(input, factors, scope)?;
                    }
                }
            }
        }
        Ok(fold)
    }

    /// Makes a key of each largest part of `expr` that reads only `input`.
    fn key_by(&mut self, input: usize, expr: &mut Expr, scope: &mut Scope) -> Planned<()> {
        let rewritten = std::mem::take(expr).transform_down(|part| {
            if !is_own(input, &part, scope) {
                return Ok(Transformed::no(part));
            }
            let known = self.keys.iter().find(|(_, key)| *key == part).map(|(column, _)| column.clone());
            let column = known.unwrap_or_else(|| {
                let column = match part {
                    Expr::Column(_) => part.clone(),
                    _ => scope.define(part.to_string(), scope.type_of(&part), 1 << input),
                };
                self.keys.push((column.clone(), part));
                column
            });
            Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
        })?;
        *expr = rewritten.data;
        Ok(())
    }

    /// Replaces a term's factors of `input` by their sum.
    fn weigh(&mut self, input: usize, factors: &mut Vec<Factor>, scope: &mut Scope) -> Planned<()> {
        let own: Vec<_> = factors.extract_if(.., |factor| is_own(input, factor.expr(), scope)).collect();
        for factor in factors.iter_mut() {
            self.key_by(input, factor.expr_mut(), scope)?;
        }
        let terms = Terms::product(own);
        let known = self.sums.iter().find(|(_, sum)| *sum == terms).map(|(column, _)| column.clone());
        factors.push(Factor::Value(known.unwrap_or_else(|| {
            let own = &terms.0[0].1;
            let name = match own.as_slice() {
                [] => format!("count({})", scope.facts(input).alias),
                _ => format!("sum({})", own.iter().map(Factor::expr).join(" * ")),
            };
            let is_float = own.iter().any(|factor| scope.type_of(factor.expr()).is_floating());
            let column = scope.define(name, if is_float { DataType::Float64 } else { EXACT_SUM }, 1 << input);
            self.sums.push((column.clone(), terms));
            column
        })));
        Ok(())
    }

    /// A column with more values than the shard key must change among the rows of one key.
    fn follows_shard_key(&self, input: usize, scope: &Scope) -> bool {
        let facts = scope.facts(input);
        let least = facts.table.shard_key.map_or(f64::MAX, |key| 0.9 * facts.local_fan_out(key));
        let columns = self.keys.iter().flat_map(|(_, key)| key.column_refs());
        let mut stored = columns.filter_map(|column| scope.stored(&Expr::Column(column.clone())));
        stored.all(|(_, at)| facts.local_fan_out(at) >= least)
    }
}

/// Below the join it would be computed for rows with no partner too, so it must not be able to fail.
fn is_own(input: usize, expr: &Expr, scope: &Scope) -> bool {
    scope.inputs_of(expr) == 1 << input && !scope.may_fail(expr)
}
