//! What workers run: the part of a query that is a sum over joined rows.
//!
//! A worker plan turns one slice of its *driver* table into totals for each group. Those totals add up, over
//! any division of the driver's rows into slices, to the totals of the whole query. That one property
//! gives the estimates and the exact answer alike, and everything here is chosen to keep it.

use std::ops::{Index, IndexMut};

use arrow::datatypes::DataType;
use ballpark_sql::dialect::Quantile;
use ballpark_sql::{EXACT_SUM, Input, Scalar};
use ballpark_storage::Span;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Widening;

/// A partitioned lookup has a range for about so many rows. Every task calls every owner, so they should be few.
const ROWS_PER_RANGE: u64 = 1 << 20;
const LEAST_RANGES: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerPlan {
    /// Every table reference of the query. [`Step::Scan`] names them by index.
    pub inputs: Vec<Input>,
    /// The inputs that have columns of their partners besides their own.
    pub widenings: Vec<Widening>,
    /// Whether the driver's segments are read [dealt](ballpark_storage::Segment::dealt).
    pub is_dealt: bool,
    /// Sides that are read whole and indexed by key before the first round. Each may use those before it.
    pub lookups: Vec<Lookup>,
    /// Joined rows. Its leftmost scan is the driver.
    pub rows: Step,
    pub groups: Vec<Scalar>,
    /// About how many values each of those has, by the statistics.
    pub key_values: Vec<u64>,
    /// For those that are periods of one of the driver's times.
    pub periods: Vec<Periods>,
    /// The one that its rounds are to be focused by, if it can be, whatever the statistics say.
    pub preferred_key: Option<usize>,
    /// The first counts joined rows. A group exists once a row of `rows` has reached it.
    pub measures: Vec<Measure>,
    pub distributions: Vec<Distribution>,
    /// For each input.
    pub sizings: Vec<Sizing>,
    pub partitions: u32,
    /// Something is computed across its groups, which takes their covariances.
    pub keeps_replicates: bool,
    /// Its left join may be one half of a FULL JOIN.
    pub is_of_full_join: bool,
    /// How many its joins may yield on a worker, if the exact-only path could count them without listing them.
    pub most_pairs: Option<u64>,
}

/// A key such as a month, by which rounds can be focused without computing it.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Periods {
    /// Among the groups.
    pub key: usize,
    /// In the driver's table.
    pub column: usize,
    /// Each value that the key can have, with the first and last stored integer that give it. Both ascend.
    pub values: Vec<(i64, (i64, i64))>,
}

/// How to tell the *size* of an input's rows: how many times more than an ordinary row each can add to a sum. It is
/// the product of what its own values give it, and of what each join does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizing {
    /// Columns of its table, each with nested spans and the size of a row that lies no further out than that.
    pub columns: Vec<(usize, Vec<(Span, f32)>)>,
    /// A row has the greatest size that any of these or of the columns gives it.
    pub quotients: Vec<Quotient>,
    /// For its joins that are not aligned.
    pub probes: Vec<Probe>,
    /// If it is sampled.
    pub units: Units,
}

/// A summed value that its columns' ranges bound only loosely, so that workers find its own span and outliers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quotient {
    /// A `Float64`, which numbers `columns`.
    pub value: Scalar,
    /// Of the table that is sized.
    pub columns: Vec<usize>,
    /// The highest that is summed: 2 for a variance, and otherwise 1.
    pub power: i32,
}

impl Quotient {
    /// In one query.
    pub const MOST: usize = 3;
}

/// Which of a table's rows are drawn together.
#[derive(Clone, Copy, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Units {
    /// Keys are small in a partition where none but the hot ones has more rows than this. A unit may then be as long as one.
    pub most_key_rows: u64,
    /// Otherwise it is a block of so many.
    pub block_rows: u64,
    /// Each group lies within one key, and most keys are small. They are kept whole, and so are certain once read.
    pub are_groups: bool,
    /// The table has no shard key, so its rows were dealt one by one, however many loads brought them.
    pub are_rows: bool,
    /// A group may be taken to lie within one key, so that key's rows in small loads are drawn with its others.
    pub span_loads: bool,
    /// A row's class is taken to bound that row's own size, so a key's class is at least that of its largest row.
    pub bound_each_row: bool,
    /// No unit is drawn together with its neighbours, even where a load has shuffled them.
    pub are_scattered: bool,
}

/// A lookup that knows which of its keys outweigh the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// They number the columns of the table that is sized.
    pub keys: Vec<Scalar>,
    pub lookup: usize,
}

/// A value whose percentiles are wanted, for which each group keeps a histogram.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Distribution {
    pub value: Scalar,
    /// How many times a row counts, since folded rows stand for many, and the measure that sums that.
    pub rows: Polynomial,
    pub count: usize,
}

/// One exact percentile of a [`Distribution`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentile {
    pub distribution: usize,
    pub kind: Quantile,
    /// A negative one counts from the top.
    pub fraction: f64,
    pub data_type: DataType,
}

/// A tree of steps over numbered columns. The path of `input` and `left` children leads to the driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Yields `columns` of the rows that pass every filter. Filters number the table's own columns, and
    /// run in order, each on the rows that the ones before it kept.
    Scan {
        input: usize,
        filters: Vec<Filter>,
        columns: Vec<usize>,
    },
    Filter {
        input: Box<Step>,
        predicate: Scalar,
    },
    /// Aggregation below a join. Yields `keys`, then `sums`, then the values of `firsts`.
    Fold {
        input: Box<Step>,
        keys: Vec<Scalar>,
        sums: Vec<Polynomial>,
        /// Only a complete fold has any.
        firsts: Vec<First<Scalar>>,
        reach: Reach,
    },
    Join(Box<Join>),
}

/// Values of the row that comes first among those of a key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct First<Value> {
    pub values: Vec<Value>,
    pub order: Vec<(Value, Direction)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

impl<Value> First<Value> {
    /// Its values, and then its order.
    pub fn reads(&self) -> impl Iterator<Item = &Value> {
        self.values.iter().chain(self.order.iter().map(|(by, _)| by))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Filter {
    /// `low <= value <= high`, on the stored integer of an integer, date, timestamp or short decimal
    /// column. NULL fails. It costs nothing in a segment whose stored range lies inside.
    Between {
        column: usize,
        low: i64,
        high: i64,
    },
    Predicate(Scalar),
}

/// Which rows with equal keys a fold must merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Any or none: merging only saves work. Neighbours that share a shard key are merged.
    Neighbours,
    /// As many as possible, by hashing, but a key may still come out more than once.
    Hashed,
    /// All of them. The keys include the shard key, so no slice may then hold only part of one.
    Complete,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Step,
    /// Of the same types as the right keys. NULL matches nothing. With no keys, every pair matches.
    pub left_keys: Vec<Scalar>,
    pub right: Right,
    /// A further condition on a pair. It numbers the left columns, then the right.
    pub condition: Option<Scalar>,
    /// Whether the exact-only path could answer it as [an EXISTS](ballpark_sql::Sweep), without trying its pairs.
    pub may_be_swept: bool,
    /// Whether a part of the condition reads only the left row, which the exact-only path would test once.
    pub tests_left_alone: bool,
    /// The columns to yield, numbered as in `condition`. Semi and anti joins yield only left columns.
    pub columns: Vec<usize>,
    /// Only in a left join to a cached or gathered lookup.
    pub asof: Option<AsOf>,
    /// Where each of the right keys lies. Empty unless it is shuffled, and all its keys have few enough values to be numbered.
    pub key_ranges: Vec<KeyRange>,
}

/// So many consecutive integers or days.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyRange {
    pub least: i64,
    pub values: u32,
}

impl KeyRange {
    /// The most that the values of a join's ranges may multiply to.
    pub const MOST_CELLS: u32 = 1 << 31;
}

/// Of the right rows with its keys, a left row joins only the one that is nearest in time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AsOf {
    /// The two times are of one type, and each numbers the columns of its own side.
    pub left: Scalar,
    pub right: Scalar,
    /// Whether that is the first one after the row's time, and not the last one before.
    pub looks_ahead: bool,
    /// Whether one at the very same time is passed over.
    pub is_strict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Semi,
    Anti,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Right {
    /// Sharded by the same key as the driver, so its partners lie at the same positions.
    Aligned { rows: Step, keys: Vec<Scalar> },
    /// An index into [`WorkerPlan::lookups`].
    Lookup(usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// A tree with a driver of its own, all of whose slices are read.
    pub rows: Step,
    pub keys: Vec<Scalar>,
    pub source: Source,
    /// How many rows `rows` is likely to yield, by the statistics.
    pub expected_rows: u64,
    /// It is joined to nothing, and has only the keys of its table's rows that are of more than ordinary size.
    pub is_of_outliers: bool,
}

/// How a lookup's rows reach the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    /// Its tables are small. Each worker keeps their segments, and the index, across queries.
    Cached,
    /// Its tables are large, but few rows are left. They are read where they lie and sent to all.
    Gathered,
    /// It stays large. Each range of its keys is indexed by one worker, to which tasks send the keys that they seek.
    Partitioned,
    /// It stays large, and has many rows for a key. It is sampled like the driver, and both meet at the owners of their keys.
    Shuffled,
}

impl Source {
    /// How the keys of its table's outliers reach the workers.
    pub fn of_outliers(self) -> Self {
        match self {
            Self::Cached => Self::Cached,
            Self::Partitioned => Self::Partitioned,
            Self::Gathered | Self::Shuffled => Self::Gathered,
        }
    }
}

impl Lookup {
    /// Into how many ranges its keys are cut, if it is partitioned. It is a power of two.
    pub fn ranges(&self, partitions: u32) -> u32 {
        let wanted = (self.expected_rows / ROWS_PER_RANGE).min(partitions.into()).max(LEAST_RANGES);
        if self.is_of_outliers { 1 } else { wanted.next_power_of_two() as u32 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Measure {
    Sum(Polynomial),
    Min(Scalar),
    Max(Scalar),
    /// How many distinct values an integer or a text has. None lies outside the range, if there is one short enough for a bitmap.
    Distinct(Scalar, Option<(i64, i64)>),
    /// It is known only once all rows are in. Those of one distribution keep its values once.
    Percentile(Percentile),
    /// The sum of a `Float64`'s squared deviations from its mean. A row counts as many times as it does in the measure `count`.
    Deviations {
        value: Scalar,
        count: usize,
    },
}

/// A number computed from each row, to be summed. A row in which a factor is NULL adds nothing to that term.
///
/// It is exact unless a factor is a float. Decimals count as their unscaled integers, so the coefficients
/// carry the powers of ten that align the scales. An exact sum has the type `Decimal128(38, 0)`, and any
/// other `Float64`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Polynomial {
    pub terms: Vec<Term>,
}

/// `coefficient · Π factors`. With no factors, it counts rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Term {
    pub coefficient: i128,
    pub factors: Vec<Scalar>,
}

/// A side of the shuffled join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    Left,
    Right,
}

/// Whatever is kept for each side is an array of two.
impl<T> Index<Side> for [T; 2] {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self[side as usize]
    }
}

impl<T> IndexMut<Side> for [T; 2] {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self[side as usize]
    }
}

impl WorkerPlan {
    /// The exact percentiles of one distribution, each with its number among the measures.
    pub fn percentiles_of(&self, distribution: usize) -> impl Iterator<Item = (usize, &Percentile)> {
        self.measures.iter().enumerate().filter_map(move |(at, measure)| match measure {
            Measure::Percentile(percentile) if percentile.distribution == distribution => {
                Some((at, percentile))
            }
            _ => None,
        })
    }

    /// Whether it counts distinct values in sets. Such a count is usable only once all is read.
    pub fn counts_sets(&self) -> bool {
        self.measures.iter().any(|it| matches!(it, Measure::Distinct(..)))
    }

    pub fn dealt_input(&self) -> Option<usize> {
        self.is_dealt.then(|| self.rows.driver())
    }

    pub fn widening_of(&self, input: usize) -> Option<&Widening> {
        self.widenings.iter().find(|widening| widening.input == input)
    }

    /// The lookups that must be ready before this one can be made, in order.
    pub fn lookups_under(&self, lookup: usize) -> Vec<usize> {
        if self.lookups[lookup].is_of_outliers {
            return (0..lookup).collect();
        }
        let probed = self.lookups[lookup].rows.lookups().into_iter();
        probed.flat_map(|inner| self.lookups_under(inner).into_iter().chain([inner])).sorted().collect()
    }

    /// Whether a lookup's index may be kept for other queries: it has none of this one's literals, no sums, and
    /// no rows that were gathered for this one.
    pub fn is_reusable(&self, lookup: usize) -> bool {
        let (of, is_gathered) =
            (&self.lookups[lookup], |&at: &usize| self.lookups[at].source == Source::Gathered);
        self.is_plain(&of.rows) && (of.is_of_outliers || !self.lookups_under(lookup).iter().any(is_gathered))
    }

    fn is_plain(&self, step: &Step) -> bool {
        match step {
            Step::Scan { input, filters, .. } => {
                filters.iter().all(|filter| self.flagged_edge(*input, filter).is_some())
            }
            Step::Filter { .. } | Step::Fold { .. } => false,
            Step::Join(join) => {
                join.condition.is_none() && self.is_plain(&join.left) && self.is_plain(join.right.rows(self))
            }
        }
    }

    /// The edge whose flag a filter tests, if it does.
    pub fn flagged_edge(&self, input: usize, filter: &Filter) -> Option<usize> {
        let (Some(widening), &Filter::Between { column, .. }) = (self.widening_of(input), filter) else {
            return None;
        };
        let joined = (column + widening.columns.len()).checked_sub(self.inputs[input].types.len())?;
        Some(&widening.columns[joined]).filter(|it| it.column.is_none()).map(|it| it.edge)
    }

    /// Whether a lookup's index serves as well when it was made from other segments with the same rows, in other
    /// partitions. Outliers are known by segment, a fold merges the rows that lie together, and a
    /// shuffle deals rows by their order.
    pub fn depends_on_rows_alone(&self, lookup: usize) -> bool {
        let of = &self.lookups[lookup];
        !(of.is_of_outliers || of.rows.folds() || self.shuffled().is_some())
    }

    /// The lookup of the shuffled right side's outliers, if no search is made for the left rows that join them. While that
    /// side is sampled, they are weighed by their classes. The lookup is read only once it is whole.
    pub fn unsought_outliers(&self) -> Option<usize> {
        self.lookups.iter().position(|it| it.is_of_outliers && it.source == Source::Shuffled)
    }

    /// The shuffled join and its right side, if there is one.
    pub fn shuffled(&self) -> Option<(&Join, &Lookup)> {
        let mut step = &self.rows;
        loop {
            step = match step {
                Step::Scan { .. } => return None,
                Step::Filter { input, .. } | Step::Fold { input, .. } => input,
                Step::Join(join) => match join.right {
                    Right::Lookup(at) if self.lookups[at].source == Source::Shuffled => {
                        return Some((join, &self.lookups[at]));
                    }
                    _ => &join.left,
                },
            };
        }
    }
}

impl Step {
    /// The input whose slices this tree is run on.
    pub fn driver(&self) -> usize {
        match self {
            Self::Scan { input, .. } => *input,
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.driver(),
            Self::Join(join) => join.left.driver(),
        }
    }

    /// Those of the driver's scan.
    pub fn driver_filters(&self) -> &[Filter] {
        match self {
            Self::Scan { filters, .. } => filters,
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.driver_filters(),
            Self::Join(join) => join.left.driver_filters(),
        }
    }

    /// The leftmost scan: its input, its filters, and the columns that it yields.
    pub fn driver_scan(&self) -> (usize, &[Filter], &[usize]) {
        match self {
            Self::Scan { input, filters, columns } => (*input, filters, columns),
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.driver_scan(),
            Self::Join(join) => join.left.driver_scan(),
        }
    }

    /// The inputs that are read at the driver's positions, the driver first. Those of lookups are not.
    pub fn aligned_inputs(&self) -> Vec<usize> {
        self.aligned_scans().into_iter().map(|(input, ..)| input).collect()
    }

    /// The scans of those inputs: each one's filters, and the columns that it yields.
    pub fn aligned_scans(&self) -> Vec<(usize, &[Filter], &[usize])> {
        match self {
            Self::Scan { input, filters, columns } => vec![(*input, filters, columns)],
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.aligned_scans(),
            Self::Join(join) => match &join.right {
                Right::Aligned { rows, .. } => [join.left.aligned_scans(), rows.aligned_scans()].concat(),
                Right::Lookup(_) => join.left.aligned_scans(),
            },
        }
    }

    fn folds(&self) -> bool {
        match self {
            Self::Scan { .. } => false,
            Self::Fold { .. } => true,
            Self::Filter { input, .. } => input.folds(),
            Self::Join(join) => {
                join.left.folds() || matches!(&join.right, Right::Aligned { rows, .. } if rows.folds())
            }
        }
    }

    /// Its joins, and those of its aligned sides. Those inside lookups are not among them.
    pub fn joins(&self) -> Vec<&Join> {
        match self {
            Self::Scan { .. } => Vec::new(),
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.joins(),
            Self::Join(join) => match &join.right {
                Right::Aligned { rows, .. } => [join.left.joins(), rows.joins(), vec![join]].concat(),
                Right::Lookup(_) => [join.left.joins(), vec![join]].concat(),
            },
        }
    }

    /// The lookups that those probe.
    pub fn lookups(&self) -> Vec<usize> {
        let lookup = |join: &Join| if let Right::Lookup(at) = join.right { Some(at) } else { None };
        self.joins().into_iter().filter_map(lookup).collect()
    }

    /// The declared types of the columns that it yields.
    pub fn types(&self, worker_plan: &WorkerPlan) -> Vec<DataType> {
        let pick =
            |types: &[DataType], columns: &[usize]| columns.iter().map(|&at| types[at].clone()).collect();
        match self {
            Self::Scan { input, columns, .. } => pick(&worker_plan.inputs[*input].types, columns),
            Self::Filter { input, .. } => input.types(worker_plan),
            Self::Fold { keys, sums, firsts, .. } => keys
                .iter()
                .map(|key| key.data_type().clone())
                .chain(sums.iter().map(Polynomial::data_type))
                .chain(firsts.iter().flat_map(|first| &first.values).map(|value| value.data_type().clone()))
                .collect(),
            Self::Join(join) => pick(
                &[join.left.types(worker_plan), join.right.rows(worker_plan).types(worker_plan)].concat(),
                &join.columns,
            ),
        }
    }
}

impl Right {
    pub fn rows<'a>(&'a self, worker_plan: &'a WorkerPlan) -> &'a Step {
        match self {
            Self::Aligned { rows, .. } => rows,
            Self::Lookup(lookup) => &worker_plan.lookups[*lookup].rows,
        }
    }
}

impl Measure {
    pub fn data_type(&self) -> DataType {
        match self {
            Self::Sum(polynomial) => polynomial.data_type(),
            Self::Min(scalar) | Self::Max(scalar) => scalar.data_type().clone(),
            Self::Distinct(..) => DataType::Int64,
            Self::Percentile(percentile) => percentile.data_type.clone(),
            Self::Deviations { .. } => DataType::Float64,
        }
    }
}

impl Polynomial {
    /// Then its sum is a count of rows.
    pub fn is_one(&self) -> bool {
        matches!(&self.terms[..], [term] if term.coefficient == 1 && term.factors.is_empty())
    }

    pub fn is_exact(&self) -> bool {
        !self.terms.iter().flat_map(|term| &term.factors).any(|factor| factor.data_type().is_floating())
    }

    pub fn data_type(&self) -> DataType {
        if self.is_exact() { EXACT_SUM } else { DataType::Float64 }
    }
}
