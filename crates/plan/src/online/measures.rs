//! Each aggregate as a function of a few plain sums.
//!
//! The cost of a variance grows with the square of their number, so equal sums are taken once: AVG of a column
//! with no NULLs divides by the count of rows that every query has.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use ballpark_catalog::LongestText;
use ballpark_finalize::Aggregate;
use ballpark_sql::columns::{branches, scale_of};
use ballpark_sql::{Obstacle, Planned, obstacle};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, cast, lit, when};

use super::algebra::{Expander, Expansion, Factor, Terms};
use super::chain::Chain;
use super::ends::{Spans, Summed, UNBOUNDED, ends_of, showable};
use super::monotone::Monotone;
use super::ranges::{distinct, expected_rows};
use super::scope::Scope;

const FEW_GROUPS: f64 = 30e3;
const MANY_GROUPS: f64 = 100e3;
/// Even if the exact percentiles come from the same pass. Otherwise many groups are too many.
const MOST_HISTOGRAMS: f64 = 1e6;
pub const TOO_MANY_HISTOGRAMS: &str = "it wants percentiles of too many groups to keep a histogram of each";

/// A nested query estimates a distinct count from the pairs of a group and a value, at some 10 µs a pair. Beyond so many
/// pairs in a scan of so many rows, the exact count from a set for each group comes sooner than such an estimate.
const FEW_PAIRS: f64 = 30e3;
const FEW_ROWS: f64 = 1e6;
/// Analysts filter by a column's busiest values, which may have this share of its rows however rare its usual value is.
const BUSY_SHARE: f64 = 0.02;
/// The values that groups keep all meet at the coordinator. More are left to the exact-only path, which spreads them over the workers.
pub const MOST_KEPT_BYTES: f64 = 512e6;
const MOST_VALUES_OF_A_BITMAP: u64 = 1 << 24;
/// A text of many values that is no longer than this most likely ends in digits, and so is kept as a number.
const LONGEST_REFERENCE: u32 = 12;

/// What is summed over the joined rows, and by what.
#[derive(Clone)]
pub struct Sums {
    pub groups: Vec<Expr>,
    pub measures: Vec<Measure>,
    /// The shard key, if each key's rows are summed together first: to count its values, or for [`super::by_key`].
    pub counted_key: Option<Expr>,
    /// Values whose percentiles are wanted, each with the measure that counts its rows.
    pub distributions: Vec<(Expr, usize)>,
    /// For each measure that does more than count rows.
    pub summed: BTreeMap<usize, Summed>,
    pub expected_groups: f64,
}

#[derive(Clone, PartialEq)]
pub enum Measure {
    Sum(Terms),
    /// How many values of the counted key have a sum above zero.
    Keys(Terms),
    Min(Expr),
    Max(Expr),
    /// These three are as in [the worker plan](crate::Measure).
    Distinct(Expr, Option<(i64, i64)>),
    Percentile(crate::Percentile),
    Deviations(Expr, usize),
}

impl Sums {
    pub fn of(
        groups: &[Expr],
        calls: &[AggregateFunction],
        chain: &Chain,
        scope: &Scope,
    ) -> Planned<(Self, Vec<Aggregate>)> {
        Self::after(Terms::one(), groups, calls, chain, scope)
    }

    /// `first` counts the joined rows.
    pub fn after(
        first: Terms,
        groups: &[Expr],
        calls: &[AggregateFunction],
        chain: &Chain,
        scope: &Scope,
    ) -> Planned<(Self, Vec<Aggregate>)> {
        let expander = Expander { scope };
        if let Some(of) =
            groups.iter().map(|key| scope.type_of(key)).find(|of| of.is_nested() || of.is_null())
        {
            return obstacle(format!("it groups by a value of type {of}"));
        }
        let mut sums = Self {
            groups: groups.into(),
            measures: vec![Measure::Sum(first)],
            counted_key: None,
            distributions: Vec::new(),
            summed: BTreeMap::new(),
            expected_groups: groups.iter().map(|key| expected_values(key, scope)).product(),
        };
        let aggregates = calls.iter().map(|call| sums.add(call, chain, &expander)).collect::<Planned<_>>()?;
        let has_extreme = sums.measures.iter().any(|it| !matches!(it, Measure::Sum(_) | Measure::Keys(_)));
        if sums.counted_key.is_some() && (has_extreme || !sums.distributions.is_empty()) {
            return obstacle("it has COUNT(DISTINCT) beside MIN, MAX or a percentile");
        }
        if !sums.distributions.is_empty() && sums.expected_groups > MOST_HISTOGRAMS {
            return obstacle(TOO_MANY_HISTOGRAMS);
        }
        Ok((sums, aggregates))
    }

    /// A shuffle keeps no key's rows together, weighs no single row, and takes kilobytes for each group.
    pub fn can_be_shuffled(&self) -> bool {
        self.counted_key.is_none() && self.distributions.is_empty() && !self.has_many_groups()
    }

    pub fn has_many_groups(&self) -> bool {
        self.expected_groups > MANY_GROUPS
    }

    /// A measure of `value`, which is `column` or NULL, if that column's distinct values are best counted with a set for each group.
    fn sets(&self, (column, value): (&Expr, Expr), chain: &Chain, scope: &Scope) -> Option<Measure> {
        let ((input, at), of) = (scope.stored(column)?, scope.type_of(column));
        let (facts, rows) = (scope.facts(input), expected_rows(chain.driver, scope));
        let combinations = self.expected_groups * expected_values(column, scope);
        let (pairs, scanned) = (rows.min(combinations), scope.facts(chain.driver).scanned_rows());
        let is_short =
            |&(low, high): &(i64, i64)| low <= high && high.abs_diff(low) < MOST_VALUES_OF_A_BITMAP;
        let range = facts.range(at).filter(|_| of.is_signed_integer()).filter(is_short);
        let bytes = match range {
            Some((low, high)) => f64::min(4.0 * rows, self.expected_groups * high.abs_diff(low) as f64 / 8.0),
            None if multiplies_rows(chain) => return None,
            None if of.is_signed_integer() => 8.0 * pairs,
            None if of == DataType::Utf8View => {
                let (table, stored) = facts.origin(at);
                let longest = table.segments.summary::<LongestText>(stored).0;
                pairs * if longest <= LONGEST_REFERENCE { 4.0 } else { f64::from(longest) }
            }
            None => return None,
        };
        let are_many = scanned > FEW_ROWS && rows.max(BUSY_SHARE * scanned).min(combinations) > FEW_PAIRS;
        (are_many && bytes <= MOST_KEPT_BYTES).then_some(Measure::Distinct(value, range))
    }

    fn sum(&mut self, terms: Option<Terms>) -> Planned<usize> {
        Ok(number(&mut self.measures, Measure::Sum(terms.ok_or_else(too_long)?)))
    }

    fn add(&mut self, call: &AggregateFunction, chain: &Chain, expander: &Expander) -> Planned<Aggregate> {
        let (name, scope) = (call.func.name(), expander.scope);
        let unknown = || obstacle(format!("{} cannot be estimated from a sample", name.to_uppercase()));
        let [argument, rest @ ..] = call.params.args.as_slice() else { return unknown() };
        let filter = call.params.filter.as_deref();
        let passed = filter.map_or_else(Terms::one, |filter| expander.test(filter));
        let argument = if matches!(name, "sum" | "count") { unfloated(argument, scope) } else { argument };
        let data_type = scope.type_of(argument);
        let scale = scale_of(&data_type);
        let filtered = || filter.map_or(Ok(argument.clone()), |it| when(it.clone(), argument.clone()).end());

        match (name, call.params.distinct) {
            ("quantile_cont" | "quantile_disc", false) if data_type.is_numeric() => {
                let [Expr::Literal(ScalarValue::Float64(Some(p)), _)] = rest else { return unknown() };
                let count = self.sum(expander.expand(argument).present.times(&passed))?;
                let wanted = (argument.clone(), count);
                let distribution = number(&mut self.distributions, wanted);
                Ok(Aggregate::Percentile {
                    distribution,
                    p: if p.is_sign_negative() { 1.0 + p } else { *p },
                    exact: None,
                })
            }
            ("quantile_cont" | "quantile_disc", _) => {
                obstacle("it takes a percentile of times, or of distinct values")
            }
            _ if !rest.is_empty() => unknown(),
            // The exact answer then takes a second pass, so this is only for groups that a small sample can tell of.
            ("first_value" | "last_value", false) if self.expected_groups <= FEW_GROUPS => {
                Ok(Aggregate::Withheld)
            }
            ("count", true) if is_key_or_null(argument, chain, scope) => {
                self.counted_key = chain.shard_keys.first().cloned();
                let present = expander.presence(argument).times(&passed).ok_or_else(too_long)?;
                Ok(Aggregate::Count(number(&mut self.measures, Measure::Keys(present))))
            }
            ("count", true) if let Some(sets) = self.sets((argument, filtered()?), chain, scope) => {
                let measure = number(&mut self.measures, sets);
                let range = showable(scope, |scope| scope.span(argument)).filter(|_| data_type.is_integer());
                // Doubles hold every integer only up to 2^53.
                let range = range.filter(|(low, high)| high.max(-low) < 9e15);
                let rows = scope.stored(argument).map(|(input, _)| scope.facts(input).table_rows());
                Ok(Aggregate::Distinct {
                    measure,
                    ceiling: range.map(|(low, high)| high - low + 1.0).or(rows),
                })
            }
            ("min" | "max", _) if scale.is_some() || data_type.is_floating() => {
                let (value, span) = (filtered()?, showable(scope, |scope| scope.span(argument)));
                Ok(match name {
                    "min" => Aggregate::Min {
                        measure: number(&mut self.measures, Measure::Min(value)),
                        floor: span.map(|it| it.0),
                    },
                    _ => Aggregate::Max {
                        measure: number(&mut self.measures, Measure::Max(value)),
                        ceiling: span.map(|it| it.1),
                    },
                })
            }
            // The least value serves as any, and is the same whichever way the rows were read.
            ("min" | "max" | "any_value", _) if is_plainly_ordered(&data_type) => {
                let extreme = if name == "max" { Measure::Max } else { Measure::Min };
                let measure = number(&mut self.measures, extreme(filtered()?));
                Ok(Aggregate::Provisional { measure, is_any: name == "any_value" })
            }
            ("min" | "max", _) => {
                obstacle("it takes MIN or MAX of something other than a number, a time or a text")
            }
            (_, true) => {
                obstacle("a sample tells only how many distinct values the largest table's shard key has")
            }
            ("count", false) => {
                let Expansion { value, mut present } = expander.expand(argument);
                // A value that is never NULL may still fail, so it is computed, unless a sum does that, as in AVG.
                let is_summed =
                    value.times(&passed).is_some_and(|it| self.measures.contains(&Measure::Sum(it)));
                if expander.may_fail(&value) && !is_summed {
                    present = Terms::product(vec![Factor::Test(argument.clone().is_not_null())]);
                }
                Ok(Aggregate::Count(self.sum(present.times(&passed))?))
            }
            ("sum", false) if scale.is_some() || data_type == DataType::Float64 => {
                let Expansion { value, present } = expander.expand(argument);
                let (count, sum) = (self.sum(present.times(&passed))?, self.sum(value.times(&passed))?);
                let scale = scale.unwrap_or(0);
                self.summed.insert(
                    sum,
                    Summed {
                        value: argument.clone(),
                        filter: filter.cloned(),
                        count,
                        scale,
                        offset: 0.0,
                        is_squared: false,
                        mixes_rows: false,
                    },
                );
                let ends = showable(scope, |scope| Some(ends_of(argument, &Spans::new(), scope)));
                Ok(Aggregate::Sum { sum, count, scale, ends: ends.unwrap_or(UNBOUNDED) })
            }
            ("var" | "var_pop" | "stddev" | "stddev_pop", false) => {
                let (centred, scale) = centre(argument, expander).ok_or_else(too_long)?;
                let value = centred.value.times(&passed).ok_or_else(too_long)?;
                let (count, squares) =
                    (self.sum(centred.present.times(&passed))?, self.sum(value.times(&value))?);
                let (sum, offset) = (self.sum(Some(value))?, offset(argument, scope));
                let plain = Summed {
                    value: argument.clone(),
                    filter: filter.cloned(),
                    count,
                    scale: scale.unwrap_or(0),
                    offset,
                    is_squared: false,
                    mixes_rows: false,
                };
                self.summed.extend([(squares, Summed { is_squared: true, ..plain.clone() }), (sum, plain)]);
                Ok(Aggregate::Variance {
                    count,
                    squares,
                    sum,
                    scale,
                    of_sample: !name.ends_with("_pop"),
                    root: name.starts_with("stddev"),
                    deviations: None,
                })
            }
            _ => unknown(),
        }
    }
}

/// The exact number that `value` only casts to DOUBLE, if a double holds all its digits. Its sum can be split
/// among the tables, as a float's cannot.
fn unfloated<'a>(value: &'a Expr, scope: &Scope) -> &'a Expr {
    let Expr::Cast(cast) = scope.uncast(value) else { return value };
    let digits = scale_of(&scope.type_of(&cast.expr)).zip(finite_span(&cast.expr, scope));
    let fits = |(scale, (low, high)): (u32, (f64, f64))| high.max(-low) * 10f64.powi(scale as i32) < 1e15;
    if *cast.field.data_type() == DataType::Float64 && digits.is_some_and(fits) { &cast.expr } else { value }
}

pub fn is_plainly_ordered(of: &DataType) -> bool {
    use DataType::{Date32, Timestamp};
    of.is_numeric() || of.is_string() || matches!(of, Date32 | Timestamp(..))
}

fn is_key_or_null(value: &Expr, chain: &Chain, scope: &Scope) -> bool {
    match value {
        Expr::Case(case) => {
            branches(case).next().is_some() && branches(case).all(|it| is_key_or_null(it, chain, scope))
        }
        _ => chain.is_shard_key(value, scope),
    }
}

/// A key is computed, as a year or a price band is, in order to have few values.
pub fn expected_values(key: &Expr, scope: &Scope) -> f64 {
    match scope.stored(scope.uncast(key)) {
        _ if Monotone::of(key, scope).is_some() => distinct(key, scope),
        // One segment may have only a few of a text's values.
        Some((input, at)) => {
            let (facts, (table, stored)) = (scope.facts(input), scope.facts(input).origin(at));
            let read = facts.scanned_rows() / facts.table_rows().max(1.0);
            distinct(key, scope).max(table.distinct[stored].count() * read)
        }
        None => distinct(key, scope).min(30.0),
    }
}

/// Where `item` is in `list`, which gains it if it is new.
pub fn number<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

fn too_long() -> Obstacle {
    Obstacle("one of its aggregates has too many terms".into())
}

pub fn multiplies_rows(chain: &Chain) -> bool {
    chain.links.iter().any(|link| link.fans_out || multiplies_rows(&link.right))
}

pub fn as_float(value: &Expr, scope: &Scope) -> Expr {
    if scope.type_of(value) == DataType::Float64 {
        value.clone()
    } else {
        cast(value.clone(), DataType::Float64)
    }
}

pub fn finite_span(value: &Expr, scope: &Scope) -> Option<(f64, f64)> {
    scope.span(value).filter(|(low, high)| low <= high && (high - low).is_finite())
}

fn offset(value: &Expr, scope: &Scope) -> f64 {
    finite_span(value, scope).map_or(0.0, |(low, high)| 0f64.clamp(low, high))
}

/// The argument of a variance, less the value nearest zero that it can take: squares of a large constant would
/// drown its small changes. Returns its scale too, if its squares are sure to sum exactly in 38 digits.
fn centre(argument: &Expr, expander: &Expander) -> Option<(Expansion, Option<u32>)> {
    const LARGEST_EXACT: f64 = 1e13;
    let scope = expander.scope;
    let (span, offset) = (finite_span(argument, scope), offset(argument, scope));
    let exact = match argument {
        Expr::Cast(cast) => &cast.expr,
        other => other,
    };
    if let (Some(scale), Some((low, high))) = (scale_of(&scope.type_of(exact)), span) {
        let unit = 10f64.powi(scale as i32);
        if low.abs().max(high.abs()) * unit < LARGEST_EXACT {
            let Expansion { value, present } = expander.expand(exact);
            let value = value.plus(&present.scaled(-(offset * unit).round() as i128)?)?;
            return Some((Expansion { value, present }, Some(scale)));
        }
    }
    let float = as_float(argument, scope);
    let float = if offset == 0.0 { float } else { float - lit(offset) };
    Some((expander.expand(&float), None))
}
