//! Which rows are to be read sooner than the rest, and what the rest can add to a sum.
//!
//! A row's *size* is how many times more than an ordinary row it can add. It follows from the row's own values and
//! from those of its partners. So this works out two things:
//!
//! - **Steps.** Each summed column gets nested spans, from its ordinary values to its furthest outliers, and each
//!   step the size that the query's own expressions make of it. A step that doubles a price has size 2 in
//!   `SUM(price)`, and 4 in `SUM(price * price)`.
//! - **Probes.** A table's outliers matter to the rows that join them. Those can be found if the join's keys come
//!   from one table, whose own rows can be found in turn. A table that cannot be traced back to the driver like that
//!   has no steps: every row is feared to have its furthest values.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ballpark_estimate::{Addend, Class, Ends, Limits, Measured};
use ballpark_sql::Planned;
use ballpark_sql::columns::facts::Facts;
use ballpark_sql::columns::{Inputs, is_strict};
use ballpark_storage::Span;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::chain::{Chain, Link, Shape};
use super::ends::{Spans, Summed};
use super::measures::{Measure, Sums};
use super::scope::Scope;
use super::{asof, quotients, stored_sizes};
use crate::{Expected, JoinKind, Lookup, Probe, Quotient, Sizing, Source, Step, Units, Widening, WorkerPlan};

/// Outliers are left to sampling as long as all that are so left widen a sum's range by no more than this.
const NEGLIGIBLE: f64 = 1.3;
/// A step that is this little over a power of two has that size.
const ROUNDED_DOWN: f64 = 1.1;
/// A column that is constant but for its outliers is taken to span this share of their range.
const LEAST_SPAN: f64 = 1.0 / 1024.0;
const MOST_STEPS: i32 = 32;
/// Searching so many rows costs about as much as sampling those that make up for a bound that is one row larger.
const SEARCHED_ROWS_PER_SIZE: f64 = 16e3;

/// A unit may have one row for so many in a partition. One as long as a key is far cheaper to read than single rows, and
/// the more so in an aligned join, which seeks a key's partners once for each unit. So there it may be at any size of table.
const ROWS_PER_KEY_ROW: u64 = 64 << 10;
const ROWS_PER_BLOCK_ROW: u64 = 4 << 20;
const USUAL_PARTITIONS: u32 = 32;
const KEY_ROWS: RangeInclusive<u64> = 2..=64;
const BLOCK_ROWS: RangeInclusive<u64> = 1..=16;
/// A large right side of a shuffle has blocks this long. Longer ones would cost a sparse join more rows than they save time.
const RIGHT_BLOCK_ROWS: u64 = 8;
/// Too few for a sample of one key to mean much.
const SMALL_KEY_ROWS: f64 = 256.0;
/// Up to this size, a table's units are drawn one by one, unless its order is hidden. A round reads most of its pages anyway.
const MOST_SCATTERED_ROWS: f64 = (16 << 20) as f64;
/// Where groups have fewer rows than this, those that an estimate has met tell which rows it read. Those must then be
/// scattered, or it would show which rows are neighbours in a shuffled order.
const SHOWN_GROUP_ROWS: f64 = 64.0;

pub struct Design {
    pub limits: Limits,
    /// By input and column.
    steps: BTreeMap<(usize, usize), Vec<Span>>,
    quotients: Vec<Quotient>,
    /// Each after the join that brings its parent.
    joins: Vec<Traced>,
    singled_out: Inputs,
}

/// A join whose partners' sizes can be traced to the rows of one table on its left.
struct Traced {
    parent: usize,
    input: usize,
    /// Left, then right. Absent if it is aligned.
    keys: Option<(Vec<Expr>, Vec<Expr>)>,
    fans_out: bool,
}

impl Design {
    /// Before any fold has renamed the chain's columns.
    pub fn of(chain: &Chain, sums: &Sums, expected: Expected, singled_out: Inputs, scope: &Scope) -> Self {
        let mut joins = Vec::new();
        trace(chain, chain.driver, &mut joins, scope);
        let traced = joins.iter().fold(1 << chain.driver, |inputs, join| inputs | 1 << join.input);
        let quotients = quotients::choose(sums, chain.driver, expected, scope);
        let (mut by_columns, mut measured) = (sums.summed.clone(), Vec::new());
        for (span, (value, quotient)) in quotients.iter().enumerate() {
            for (measure, Summed { scale, offset, is_squared, .. }) in
                by_columns.extract_if(.., |_, it| it.value == *value)
            {
                let unit = 10f64.powi(scale as i32);
                measured.push(Measured { measure, span, power: quotient.power, offset, unit, is_squared });
            }
        }
        let (spans, sizes) = steps(&by_columns, traced, scope);

        let is_count = |at: usize| at == 0 || sums.summed.values().any(|summed| summed.count == at);
        let addend = |(at, measure): (usize, &Measure)| match (measure, sums.summed.get(&at)) {
            (Measure::Keys(_), _) => Addend::Key,
            (_, Some(summed)) if !is_count(at) => Addend::Value {
                count: summed.count,
                steps: spans.iter().map(|spans| summed.ends(spans, scope)).collect(),
            },
            _ => Addend::Count,
        };
        let shows_rows = expected.groups * SHOWN_GROUP_ROWS > scope.facts(chain.driver).table_rows();
        let of_column = |column| (column, spans.iter().map(|spans| spans[&column]).collect());
        Self {
            limits: Limits {
                addends: sums.measures.iter().enumerate().map(addend).collect(),
                sizes,
                measured,
            },
            quotients: quotients.into_iter().map(|(_, quotient)| quotient).collect(),
            steps: spans[0].keys().copied().map(of_column).collect(),
            joins,
            singled_out: if shows_rows { Inputs::MAX } else { singled_out },
        }
    }

    /// Tells the worker plan how to size each input's rows, and gives it a lookup of outliers for each join that needs one.
    pub fn apply(&self, worker_plan: &mut WorkerPlan, groups_are_keys: bool, scope: &Scope) -> Planned<()> {
        let mut sizings = vec![Sizing::default(); worker_plan.inputs.len()];
        for (&(input, column), spans) in &self.steps {
            let steps = spans.iter().copied().zip(self.limits.sizes.iter().copied());
            sizings[input].columns.push((column, steps.collect()));
        }
        for Widening { input, columns, .. } in &mut worker_plan.widenings {
            let facts = scope.facts(*input);
            for (at, joined) in (facts.own_columns()..).zip(columns) {
                joined.bulk = self.steps.get(&(*input, at)).and_then(|_| facts.bulk(at));
            }
        }
        sizings[worker_plan.rows.driver()].quotients.clone_from(&self.quotients);
        stored_sizes::trace_to_keys(worker_plan, &mut sizings);
        // The inputs that are likely to have a row of more than ordinary size.
        let mut uneven: Inputs = self.steps.keys().fold(0, |inputs, (input, _)| inputs | 1 << input);
        for &Traced { parent, input, ref keys, fans_out } in self.joins.iter().rev() {
            let Some((left, right)) = keys else { continue };
            let bind =
                |keys: &[Expr], layout: &[Expr]| keys.iter().map(|key| scope.bind(key, layout)).try_collect();
            let keys: Vec<_> = bind(left, &scope.facts(parent).columns)?;
            let joined = worker_plan.lookups.iter().position(|lookup| lookup.rows.driver() == input);
            let joined = joined.expect("a join that is not aligned has a lookup");
            let source = worker_plan.lookups[joined].source;
            if source != Source::Shuffled {
                sizings[parent].probes.push(Probe { keys: keys.clone(), lookup: joined });
                uneven |= Inputs::from(fans_out) << parent;
            }
            if uneven >> input & 1 == 0 {
                sizings[input].probes.clear();
                continue;
            }
            let is_key = |column: &Expr| {
                right.iter().flat_map(Expr::column_refs).any(|it| column.try_as_col() == Some(it))
            };
            let (columns, layout): (_, Vec<_>) =
                scope.facts(input).columns.iter().cloned().enumerate().filter(|(_, it)| is_key(it)).unzip();
            let may_weigh = source == Source::Shuffled && sizings[input].probes.is_empty();
            let is_searched = !may_weigh || self.is_worth_a_search(parent, input, scope);
            if is_searched {
                sizings[parent].probes.push(Probe { keys, lookup: worker_plan.lookups.len() });
                uneven |= 1 << parent;
            }
            worker_plan.lookups.push(Lookup {
                rows: Step::Scan { input, filters: Vec::new(), columns },
                keys: bind(right, &layout)?,
                source: if is_searched { source.of_outliers() } else { Source::Shuffled },
                expected_rows: 0,
                is_of_outliers: true,
            });
        }
        let shuffled = worker_plan.shuffled().map(|(_, right)| &right.rows);
        for rows in shuffled.into_iter().chain([&worker_plan.rows]) {
            let (facts, are_groups) = (scope.facts(rows.driver()), groups_are_keys && shuffled.is_none());
            let mut units = units(facts, rows, are_groups, worker_plan.partitions);
            units.are_scattered |= self.singled_out >> rows.driver() & 1 == 1;
            sizings[rows.driver()].units = units;
        }
        if let Some(right) = shuffled.map(Step::driver) {
            let (units, facts) = (&mut sizings[right].units, scope.facts(right));
            // Two sides may have the same positions. Slices of those would each meet only one slice of the other side.
            units.most_key_rows = 0;
            units.are_scattered |= facts.table.id == scope.facts(worker_plan.rows.driver()).table.id;
            let for_size = facts.scanned_rows() as u64 / ROWS_PER_BLOCK_ROW;
            units.block_rows = units.block_rows.max(for_size.min(RIGHT_BLOCK_ROWS));
            units.bound_each_row = worker_plan.unsought_outliers().is_some();
        }
        // A join key's weight is known only from the classes of the rows that come to its owner.
        sizings[worker_plan.rows.driver()].units.bound_each_row = shuffled.is_some();
        worker_plan.sizings = sizings;
        Ok(())
    }

    /// Whether to search all of `parent` for the rows that join the outliers of a shuffled `input`. Otherwise any row is
    /// feared to join the largest. That takes a number of sampled rows which goes by its size, and not by the table's.
    fn is_worth_a_search(&self, parent: usize, input: usize, scope: &Scope) -> bool {
        let size = |(&(_, column), spans): (&(usize, usize), &Vec<Span>)| {
            let all = scope.facts(input).bulk(column).map(|bulk| bulk.all);
            let step = spans.iter().position(|span| all.is_some_and(|all| span.covers(all)));
            step.map_or(f32::INFINITY, |step| self.limits.sizes[step])
        };
        let largest = self.steps.iter().filter(|((of, _), _)| *of == input).map(size).fold(1.0, f32::max);
        let is_cheaper = scope.facts(parent).scanned_rows() <= SEARCHED_ROWS_PER_SIZE * f64::from(largest);
        largest.is_infinite() || (is_cheaper && !scope.avoided.outlier_search)
    }

    pub fn explain(&self, scope: &Scope) -> impl Iterator<Item = String> {
        let columns =
            self.steps.keys().map(|&(input, column)| &scope.facts(input).columns[column]).join(", ");
        let by_columns =
            (!columns.is_empty()).then(|| format!("read sooner the rows with outliers in {columns}"));
        let by_quotients = (!self.quotients.is_empty())
            .then(|| "find the outliers of each segment's quotients, and read them sooner".into());
        by_columns.into_iter().chain(by_quotients)
    }
}

/// Small units make narrow intervals, but cost a page for each. That is no loss in a small table, of which a round
/// reads most pages anyway.
fn units(facts: &Facts, step: &Step, groups_are_keys: bool, partitions: u32) -> Units {
    let is_small = |key| facts.table_rows() <= SMALL_KEY_ROWS * facts.distinct(key);
    // The same rows must cost no more to sample for lying in more partitions.
    let rows = facts.scanned_rows() as u64 / u64::from(partitions.clamp(1, USUAL_PARTITIONS));
    let key_rows = if step.aligned_inputs().len() > 1 { u64::MAX } else { rows / ROWS_PER_KEY_ROW };
    Units {
        most_key_rows: key_rows.clamp(*KEY_ROWS.start(), *KEY_ROWS.end()),
        block_rows: (rows / ROWS_PER_BLOCK_ROW).clamp(*BLOCK_ROWS.start(), *BLOCK_ROWS.end()),
        are_groups: groups_are_keys && facts.table.shard_key.is_some_and(is_small),
        are_rows: facts.table.shard_key.is_none(),
        bound_each_row: false,
        span_loads: false,
        are_scattered: !facts.is_order_hidden && facts.table_rows() <= MOST_SCATTERED_ROWS,
    }
}

/// Semi and anti joins only remove rows, so they make none larger. `root` is the table that `chain` is aligned with.
fn trace(chain: &Chain, root: usize, joins: &mut Vec<Traced>, scope: &Scope) {
    for link in chain.links.iter().filter(|link| matches!(link.kind, JoinKind::Inner | JoinKind::Left)) {
        let (input, fans_out) = (link.right.driver, link.fans_out);
        if link.shape == Shape::Aligned {
            joins.push(Traced { parent: root, input, keys: None, fans_out });
            trace(&link.right, root, joins, scope);
        } else if let Some(parent) = parent_of(link, scope)
            && !asof::hides_outliers(link, scope)
            && (parent == root || joins.iter().any(|join| join.input == parent))
        {
            joins.push(Traced { parent, input, keys: Some(link.keys.iter().cloned().unzip()), fans_out });
        }
    }
}

/// The one table that a link's left keys come from, if its right keys come from the first table on that side.
fn parent_of(link: &Link, scope: &Scope) -> Option<usize> {
    let reads = link.keys.iter().fold(0, |inputs, (left, _)| inputs | scope.inputs_of(left));
    let parent = (reads.count_ones() == 1).then_some(reads.trailing_zeros() as usize)?;
    let is_plain = |(left, right): &(Expr, Expr)| {
        // A key that is made up for a row with no partner belongs to no row of the parent.
        (is_strict(left) || !scope.facts(parent).optional)
            && scope.inputs_of(right) == 1 << link.right.driver
            && !scope.may_fail(right)
    };
    link.keys.iter().all(is_plain).then_some(parent)
}

/// For each step, the spans of the columns that have any, and its size. What lies beyond the last is read whole.
fn steps(summed: &BTreeMap<usize, Summed>, traced: Inputs, scope: &Scope) -> (Vec<Spans>, Vec<f32>) {
    let columns = summed.values().flat_map(|summed| summed.value.column_refs());
    let columns = columns.filter_map(|column| scope.stored(&column.clone().into()));
    let bulks: BTreeMap<_, _> = columns
        .filter(|(input, _)| traced >> input & 1 == 1)
        .filter_map(|(input, at)| Some(((input, at), scope.facts(input).bulk(at)?)))
        .filter(|(_, bulk)| bulk.ordinary != bulk.all && width(bulk.ordinary).is_finite())
        .collect();
    let mut first: Spans =
        bulks.iter().map(|(&column, bulk)| (column, spread(bulk.ordinary, bulk.all))).collect();

    let widths = |spans: &Spans| -> Vec<f64> {
        summed.values().map(|summed| summed.ends(spans, scope)).map(|(low, high): Ends| high - low).collect()
    };
    // A sum that nothing bounds has no interval whatever is read.
    let growth = |from: &[f64], to: Vec<f64>| {
        from.iter()
            .zip(to)
            .filter(|(from, _)| from.is_finite())
            .map(|(from, to)| to / from)
            .fold(1.0, f64::max)
    };
    let narrowest = widths(&first);
    for (column, bulk) in &bulks {
        let ends: [fn(&mut Span) -> &mut f64; 3] =
            [|it| &mut it.nearest_zero, |it| &mut it.low, |it| &mut it.high];
        for end in ends {
            let mut wider = first.clone();
            wider.entry(*column).and_modify(|span| *end(span) = *end(&mut { bulk.all }));
            if growth(&narrowest, widths(&wider)) <= NEGLIGIBLE {
                first = wider;
            }
        }
    }
    first.retain(|column, span| !span.covers(bulks[column].all));

    let ordinary = widths(&first);
    let (mut steps, mut sizes) = (vec![first.clone()], vec![1.0_f32]);
    for step in 1..MOST_STEPS {
        let doubled = first.iter().map(|(column, &span)| (*column, doubled(span, bulks[column].all, step)));
        let spans: Spans = doubled.collect();
        let class = Class::of((growth(&ordinary, widths(&spans)) / ROUNDED_DOWN) as f32);
        if class == Class::TAKE_ALL || steps.last() == Some(&spans) {
            break;
        }
        sizes.push(sizes[sizes.len() - 1].max(class.size() as f32));
        steps.push(spans);
    }
    (steps, sizes)
}

fn width(span: Span) -> f64 {
    span.high - span.low
}

fn spread(ordinary: Span, all: Span) -> Span {
    let least = Some(LEAST_SPAN * width(all)).filter(|least| width(ordinary) == 0.0 && least.is_finite());
    let by = least.unwrap_or(0.0);
    Span { low: (ordinary.low - by).max(all.low), high: (ordinary.high + by).min(all.high), ..ordinary }
}

/// A span that is `2^times` as wide, and comes as many times nearer zero, but no further than `all`.
fn doubled(span: Span, all: Span, times: i32) -> Span {
    let open_ends = f64::from(u8::from(all.low < span.low) + u8::from(span.high < all.high)).max(1.0);
    let by = width(span) * (2f64.powi(times) - 1.0) / open_ends;
    Span {
        low: (span.low - by).max(all.low),
        high: (span.high + by).min(all.high),
        nearest_zero: (span.nearest_zero / 2f64.powi(times)).max(all.nearest_zero),
    }
}
