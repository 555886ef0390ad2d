//! From names to column numbers. Each step yields only the columns that a later one reads.

use arrow::datatypes::DataType;
use ballpark_sql::dialect::ordered;
use ballpark_sql::{Input, Planned, Scalar, in_turn, obstacle};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, cast, col, lit, when};
use itertools::Itertools;

use super::algebra::{Factor, Terms};
use super::asof;
use super::by_key::OverKeys;
use super::chain::{Chain, Link, Shape};
use super::fold::Fold;
use super::measures::{self, Sums};
use super::scope::Scope;
use super::summary::Summary;
use crate::{
    Distribution, Filter, Join, Lookup, Measure, Polynomial, Reach, Right, Source, Step, Term, WorkerPlan,
};

/// The most rows that a lookup may be expected to bring to every worker.
const MOST_GATHERED: f64 = 50e6;

/// A step, and the name of each column that it yields.
type Laid = (Step, Vec<Expr>);

pub fn worker_plan(chain: &Chain, sums: &Sums, inputs: &[Input], scope: &Scope) -> Planned<WorkerPlan> {
    let mut lowering = Lowering { scope, lookups: Vec::new() };
    let read = sums.measures.iter().flat_map(|measure| match measure {
        measures::Measure::Sum(terms) | measures::Measure::Keys(terms) => factors(terms).collect(),
        measures::Measure::Min(value)
        | measures::Measure::Max(value)
        | measures::Measure::Distinct(value, _)
        | measures::Measure::Deviations(value, _) => vec![value],
        measures::Measure::Percentile(_) => Vec::new(),
    });
    let read = read.chain(sums.distributions.iter().map(|(value, _)| value));
    let (rows, layout) =
        lowering.chain(chain, &columns_of(read.chain(&sums.groups).chain(&sums.counted_key)))?;
    let (groups, measures, distributions) = lowering.sums(sums, &layout)?;
    let worker_plan = WorkerPlan {
        inputs: inputs.into(),
        widenings: scope.widened.iter().map(|it| it.widening.clone()).collect(),
        is_dealt: scope.facts(chain.driver).is_dealt,
        lookups: lowering.lookups,
        rows,
        groups,
        measures,
        distributions,
        sizings: Vec::new(),
        partitions: scope.partitions,
        key_values: Vec::new(),
        periods: Vec::new(),
        preferred_key: None,
        keeps_replicates: false,
        is_of_full_join: false,
        most_pairs: None,
    };
    match &sums.counted_key {
        Some(key) if sums.measures.iter().any(|it| matches!(it, measures::Measure::Keys(_))) => {
            by_key(worker_plan, scope.bind(key, &layout)?, sums)
        }
        _ => Ok(worker_plan),
    }
}

/// Makes rows of a worker plan's groups, each of which lies within one shard key, and sums those.
pub fn over_keys(mut inner: WorkerPlan, mut outer: OverKeys, scope: &mut Scope) -> Planned<WorkerPlan> {
    let layout = outer.read_measures(&inner.measures.iter().map(Measure::data_type).collect_vec(), scope)?;
    let (groups, measures, distributions) =
        Lowering { scope, lookups: Vec::new() }.sums(&outer.sums, &layout)?;
    let sums =
        inner.measures.into_iter().filter_map(|it| if let Measure::Sum(of) = it { Some(of) } else { None });
    let mut rows = Step::Fold {
        input: inner.rows.into(),
        firsts: outer.firsts.lower(&mut inner.groups),
        keys: inner.groups,
        sums: sums.collect(),
        reach: Reach::Complete,
    };
    for predicate in &outer.having {
        rows =
            Step::Filter { input: rows.into(), predicate: scope.bind(&in_turn(predicate.clone()), &layout)? };
    }
    Ok(WorkerPlan { rows, groups, measures, distributions, ..inner })
}

/// Sums each key's rows first, so that a key can count once in each group.
fn by_key(worker_plan: WorkerPlan, key: Scalar, sums: &Sums) -> Planned<WorkerPlan> {
    let column = |at: usize, of: &DataType| Scalar::column(at, of.clone());
    let groups =
        worker_plan.groups.iter().enumerate().map(|(at, group)| column(at, group.data_type())).collect();
    let keys = [worker_plan.groups, vec![key]].concat();
    let (mut folded, mut measures) = (Vec::new(), Vec::new());
    for (measure, meaning) in worker_plan.measures.into_iter().zip(&sums.measures) {
        let (at, of) = (keys.len() + folded.len(), measure.data_type());
        let Measure::Sum(polynomial) = measure else { unreachable!("MIN and MAX were turned away") };
        folded.push(polynomial);
        let factor = match meaning {
            measures::Measure::Keys(_) => {
                let any = col("rows").gt(cast(lit(0), of.clone()));
                Scalar::computed(&cast(any, DataType::Int64), vec![(at, "rows".into(), of)])?
            }
            _ => column(at, &of),
        };
        measures
            .push(Measure::Sum(Polynomial { terms: vec![Term { coefficient: 1, factors: vec![factor] }] }));
    }
    let rows = Step::Fold {
        input: Box::new(worker_plan.rows),
        keys,
        sums: folded,
        firsts: Vec::new(),
        reach: Reach::Complete,
    };
    Ok(WorkerPlan { rows, groups, measures, ..worker_plan })
}

struct Lowering<'a> {
    scope: &'a Scope,
    lookups: Vec<Lookup>,
}

impl Lowering<'_> {
    fn sums(&self, sums: &Sums, layout: &[Expr]) -> Planned<(Vec<Scalar>, Vec<Measure>, Vec<Distribution>)> {
        let groups = self.bind_all(&sums.groups, layout)?;
        let mut measures = Vec::new();
        for measure in &sums.measures {
            measures.push(match measure {
                measures::Measure::Sum(terms) | measures::Measure::Keys(terms) => {
                    Measure::Sum(self.polynomial(terms, layout)?)
                }
                measures::Measure::Min(value) => {
                    Measure::Min(self.scope.bind(&ordered(value.clone(), &self.scope.columns), layout)?)
                }
                measures::Measure::Distinct(value, range) => {
                    Measure::Distinct(self.scope.bind(value, layout)?, *range)
                }
                measures::Measure::Percentile(percentile) => Measure::Percentile(percentile.clone()),
                measures::Measure::Deviations(value, count) => {
                    Measure::Deviations { value: self.scope.bind(value, layout)?, count: *count }
                }
                measures::Measure::Max(value) => {
                    Measure::Max(self.scope.bind(&ordered(value.clone(), &self.scope.columns), layout)?)
                }
            });
        }
        let mut distributions = Vec::new();
        for (value, count) in &sums.distributions {
            let Measure::Sum(rows) = measures[*count].clone() else { unreachable!("a count is a sum") };
            distributions.push(Distribution { value: self.scope.bind(value, layout)?, rows, count: *count });
        }
        Ok((groups, measures, distributions))
    }

    fn chain(&mut self, chain: &Chain, wanted: &[Expr]) -> Planned<Laid> {
        let Some(fold) = &chain.last_fold else { return self.links(chain, &chain.links, wanted) };
        let rows = self.links(chain, &chain.links, &read_by(fold))?;
        self.fold(fold, rows)
    }

    /// Yields those of `wanted` that it has, and perhaps more.
    fn links(&mut self, chain: &Chain, links: &[Link], wanted: &[Expr]) -> Planned<Laid> {
        let Some((link, earlier)) = links.split_last() else {
            return match &chain.fold {
                Some(fold) => self.fold(fold, scan(chain.driver, &read_by(fold), self.scope)?),
                None => scan(chain.driver, wanted, self.scope),
            };
        };
        let yielded = columns_of(wanted.iter().chain(&link.filters));
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = link.keys.iter().cloned().unzip();
        let read = |keys| columns_of(yielded.iter().chain(&link.conditions).chain(keys));
        let (left, left_layout) = match &link.left_fold {
            Some(fold) => {
                let rows = self.links(chain, earlier, &read_by(fold))?;
                self.fold(fold, rows)?
            }
            None => self.links(chain, earlier, &read(&left_keys))?,
        };
        let (rows, right_layout) = match &link.summary {
            Some(summary) => self.summary(&link.right, summary)?,
            None => self.chain(&link.right, &read(&right_keys))?,
        };

        let keys = self.bind_all(&right_keys, &right_layout)?;
        let right = match link.shape {
            Shape::Aligned => Right::Aligned { rows, keys },
            Shape::Lookup(Source::Gathered) if link.right_rows > MOST_GATHERED => {
                return obstacle("it joins two very large tables on a key that they are not sharded by");
            }
            Shape::Lookup(source) => {
                // A shuffled side is folded slice by slice, which may merge nothing.
                let expected = match source {
                    Source::Shuffled => link.right.rows,
                    _ => link.right_rows,
                };
                self.lookups.push(Lookup {
                    rows,
                    keys,
                    source,
                    expected_rows: expected as u64,
                    is_of_outliers: false,
                });
                Right::Lookup(self.lookups.len() - 1)
            }
        };
        let left_keys = self.bind_all(&left_keys, &left_layout)?;
        let asof = asof::lower(&link.conditions, [&left_layout, &right_layout], self.scope)?;
        let is_right = |column: &_| right_layout.iter().any(|it| it.try_as_col() == Some(column));
        // A sweep asks whether there is any partner, and an ASOF join which one is nearest.
        let may_be_swept = asof.is_none() && ballpark_sql::Sweep::of(&link.conditions, is_right).is_some();
        let tests_left_alone =
            asof.is_none() && link.conditions.iter().any(|it| !it.column_refs().into_iter().any(is_right));
        let both = [left_layout, right_layout].concat();
        let condition = conjunction(link.conditions.clone())
            .filter(|_| asof.is_none())
            .map(|it| self.scope.bind(&in_turn(it), &both))
            .transpose()?;
        let (columns, layout): (_, Vec<_>) =
            both.into_iter().enumerate().filter(|(_, it)| yielded.contains(it)).unzip();
        let mut step = Step::Join(Box::new(Join {
            kind: link.kind,
            left,
            left_keys,
            right,
            condition,
            may_be_swept,
            tests_left_alone,
            columns,
            asof,
            key_ranges: match link.shape {
                Shape::Lookup(Source::Shuffled) => link.key_ranges.clone(),
                _ => Vec::new(),
            },
        }));
        if let Some(predicate) = conjunction(link.filters.clone()).map(in_turn) {
            step = Step::Filter {
                input: Box::new(step),
                predicate: self.scope.bind(&in_turn(predicate), &layout)?,
            };
        }
        Ok((step, layout))
    }

    fn summary(&mut self, rows: &Chain, Summary { of, sums, firsts, values }: &Summary) -> Planned<Laid> {
        let keys = of.groups.iter().unique().map(|key| (key.clone(), key.clone())).collect_vec();
        let read = firsts.reads().map(|it| (it.clone(), it.clone()));
        let summing = Fold::given(keys.iter().cloned().chain(read).collect(), sums.clone(), Reach::Complete);
        let rows = self.chain(rows, &read_by(&summing))?;
        let (mut step, mut layout) = self.fold(&summing, rows)?;
        if let Step::Fold { keys: bound, firsts: lowered, .. } = &mut step {
            *lowered = firsts.lower(bound);
            layout.drain(keys.len()..summing.keys.len());
            layout.extend(firsts.columns.iter().cloned());
        }
        // A fold that merges nothing only computes its keys.
        let computing = Fold::given([keys, values.clone()].concat(), Vec::new(), Reach::Neighbours);
        let (mut step, layout) = self.fold(&computing, (step, layout))?;
        for predicate in &of.outline.having {
            step = Step::Filter {
                input: step.into(),
                predicate: self.scope.bind(&in_turn(predicate.clone()), &layout)?,
            };
        }
        Ok((step, layout))
    }

    fn fold(&self, fold: &Fold, (rows, layout): Laid) -> Planned<Laid> {
        let step = Step::Fold {
            input: Box::new(rows),
            keys: fold.keys.iter().map(|(_, key)| self.scope.bind(key, &layout)).try_collect()?,
            sums: fold.sums.iter().map(|(_, sum)| self.polynomial(sum, &layout)).try_collect()?,
            firsts: Vec::new(),
            reach: fold.reach,
        };
        let keys = fold.keys.iter().map(|(column, _)| column);
        Ok((step, keys.chain(fold.sums.iter().map(|(column, _)| column)).cloned().collect()))
    }

    fn polynomial(&self, terms: &Terms, layout: &[Expr]) -> Planned<Polynomial> {
        let is_float = factors(terms).any(|factor| self.scope.type_of(factor).is_floating());
        let bind = |factor: &Factor| match factor {
            Factor::Value(value) => self.scope.bind(value, layout),
            // A zero would not do here: zero times infinity is not zero.
            Factor::Test(test) if is_float => self.scope.bind(&when(test.clone(), lit(1i64)).end()?, layout),
            Factor::Test(test) => self.scope.bind(&in_turn(test.clone()), layout),
        };
        let terms = terms.0.iter().map(|(coefficient, factors)| {
            Ok(Term { coefficient: *coefficient, factors: factors.iter().map(bind).collect::<Planned<_>>()? })
        });
        Ok(Polynomial { terms: terms.collect::<Planned<_>>()? })
    }

    fn bind_all(&self, exprs: &[Expr], layout: &[Expr]) -> Planned<Vec<Scalar>> {
        exprs.iter().map(|expr| self.scope.bind(expr, layout)).collect()
    }
}

pub fn scan(input: usize, wanted: &[Expr], scope: &Scope) -> Planned<Laid> {
    let facts = scope.facts(input);
    // Most segments lie wholly inside a range of time. After that, the narrowest range leaves the least.
    let share = |column: usize, (low, high): (i64, i64)| match facts.stored_range(column) {
        Some((first, last)) if facts.table.time_column != Some(column) => {
            (high as f64 - low as f64) / (last as f64 - first as f64 + 1.0)
        }
        _ => f64::MIN,
    };
    let ranges = facts.ranges.iter().sorted_by(|a, b| share(*a.0, *a.1).total_cmp(&share(*b.0, *b.1)));
    let range = |(&column, &(low, high))| {
        let turn = if column < facts.own_columns() { Turn::Range } else { Turn::JoinedRange };
        (turn, Filter::Between { column, low, high })
    };
    let flags = scope.widened(input).into_iter().flat_map(|widened| widened.flags.clone());
    let flags = flags.map(|column| (Turn::Flag, Filter::Between { column, low: 1, high: 1 }));
    let mut filters = ranges.map(range).chain(flags).collect_vec();
    for predicate in &facts.predicates {
        let bound = scope.bind(&in_turn(predicate.clone()), &facts.columns)?;
        let is_joined = bound.columns().iter().any(|&column| column >= facts.own_columns());
        filters.push((Turn::of(predicate, is_joined, scope), Filter::Predicate(bound)));
    }
    let filters = filters.into_iter().sorted_by_key(|it| it.0).map(|(_, filter)| filter).collect();
    let (columns, layout) =
        facts.columns.iter().cloned().enumerate().filter(|(_, it)| wanted.contains(it)).unzip();
    Ok((Step::Scan { input, filters, columns }, layout))
}

/// The order of a scan's filters: the cheapest first, and so a table's own columns before those that must be gathered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Range,
    Numbers,
    Texts,
    JoinedRange,
    Joined,
    Pattern,
    /// Nearly all rows have their partners.
    Flag,
    /// These go last, as written, behind whatever was put there to guard them.
    Fallible,
}

impl Turn {
    fn of(predicate: &Expr, is_joined: bool, scope: &Scope) -> Self {
        match predicate {
            _ if scope.may_fail(predicate) => Self::Fallible,
            Expr::Like(_) | Expr::SimilarTo(_) => Self::Pattern,
            _ if is_joined => Self::Joined,
            _ if columns_of([predicate]).iter().any(|column| scope.type_of(column).is_string()) => {
                Self::Texts
            }
            _ => Self::Numbers,
        }
    }
}

fn read_by(fold: &Fold) -> Vec<Expr> {
    columns_of(fold.keys.iter().map(|(_, key)| key).chain(fold.sums.iter().flat_map(|(_, sum)| factors(sum))))
}

fn factors(terms: &Terms) -> impl Iterator<Item = &Expr> {
    terms.0.iter().flat_map(|(_, factors)| factors).map(Factor::expr)
}

fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
    exprs.into_iter().flat_map(Expr::column_refs).unique().cloned().map(Expr::Column).collect()
}
