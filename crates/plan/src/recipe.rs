//! What workers run: the part of a query that is a sum over joined rows.
//!
//! A recipe turns one slice of its *driver* table into totals for each group. Those totals add up, over
//! any division of the driver's rows into slices, to the totals of the whole query. That one property
//! gives the estimates and the exact answer alike, and everything here is chosen to keep it.

use std::ops::{Index, IndexMut};

use arrow::datatypes::DataType;
use ballpark_sql::{EXACT_SUM, Input, Scalar};
use ballpark_storage::Span;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// A directory's keys must fill at least one in this many of the places between the least and the greatest.
pub const DIRECTORY_SPARSEST: u64 = 4;

/// A partitioned lookup has a range for about so many rows. Every task calls every owner, so they should be few.
const ROWS_PER_RANGE: u64 = 1 << 20;
const LEAST_RANGES: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recipe {
    /// Every table reference of the query. [`Step::Scan`] names them by index.
    pub inputs: Vec<Input>,
    /// Sides that are read whole and indexed by key before the first round. Each may use those before it.
    pub lookups: Vec<Lookup>,
    /// Joined rows. Its leftmost scan is the driver.
    pub rows: Step,
    pub groups: Vec<Scalar>,
    /// About how many values each of those has, by the statistics.
    pub key_values: Vec<u64>,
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
}

/// How to tell the *size* of an input's rows: how many times more than an ordinary row each can add to a sum. It is
/// the product of what its own values give it, and of what each join does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizing {
    /// Columns of its table, each with nested spans and the size of a row that lies no further out than that.
    pub columns: Vec<(usize, Vec<(Span, f32)>)>,
    /// For its joins that are not aligned.
    pub probes: Vec<Probe>,
    /// If it is sampled.
    pub units: Units,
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
    /// A `Float64`.
    pub value: Scalar,
    /// How many times a row counts, since folded rows stand for many.
    pub rows: Polynomial,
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
    /// Aggregation below a join. Yields `keys`, then `sums`.
    Fold {
        input: Box<Step>,
        keys: Vec<Scalar>,
        sums: Vec<Polynomial>,
        reach: Reach,
    },
    Join(Box<Join>),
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
    /// The columns to yield, numbered as in `condition`. Semi and anti joins yield only left columns.
    pub columns: Vec<usize>,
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
    /// An index into [`Recipe::lookups`].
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Its tables are small. Each worker keeps their segments, and the index, across queries.
    Cached,
    /// Its table is too large to index but small as a directory, and its key is its shard key. Each worker keeps
    /// its segments. Should they make no directory after all, each slice's keys are sought in them.
    Sought,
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
            Self::Cached | Self::Sought => Self::Cached,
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

impl Recipe {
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
            Step::Scan { filters, .. } => filters.is_empty(),
            Step::Filter { .. } | Step::Fold { .. } => false,
            Step::Join(join) => {
                join.condition.is_none() && self.is_plain(&join.left) && self.is_plain(join.right.rows(self))
            }
        }
    }

    /// Whether a lookup's index serves as well when it was made from other segments with the same rows, in other
    /// partitions. Outliers and large keys are known by segment, a fold merges the rows that lie together, and a
    /// shuffle deals rows by their order.
    pub fn depends_on_rows_alone(&self, lookup: usize) -> bool {
        let of = &self.lookups[lookup];
        !(of.is_of_outliers || of.source == Source::Sought || of.rows.folds() || self.shuffled().is_some())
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

    /// The inputs that are read at the driver's positions, the driver first. Those of lookups are not.
    pub fn aligned_inputs(&self) -> Vec<usize> {
        match self {
            Self::Scan { input, .. } => vec![*input],
            Self::Filter { input, .. } | Self::Fold { input, .. } => input.aligned_inputs(),
            Self::Join(join) => match &join.right {
                Right::Aligned { rows, .. } => [join.left.aligned_inputs(), rows.aligned_inputs()].concat(),
                Right::Lookup(_) => join.left.aligned_inputs(),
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
    pub fn types(&self, recipe: &Recipe) -> Vec<DataType> {
        let pick =
            |types: &[DataType], columns: &[usize]| columns.iter().map(|&at| types[at].clone()).collect();
        match self {
            Self::Scan { input, columns, .. } => pick(&recipe.inputs[*input].types, columns),
            Self::Filter { input, .. } => input.types(recipe),
            Self::Fold { keys, sums, .. } => keys
                .iter()
                .map(|key| key.data_type().clone())
                .chain(sums.iter().map(Polynomial::data_type))
                .collect(),
            Self::Join(join) => pick(
                &[join.left.types(recipe), join.right.rows(recipe).types(recipe)].concat(),
                &join.columns,
            ),
        }
    }
}

impl Right {
    pub fn rows<'a>(&'a self, recipe: &'a Recipe) -> &'a Step {
        match self {
            Self::Aligned { rows, .. } => rows,
            Self::Lookup(lookup) => &recipe.lookups[*lookup].rows,
        }
    }
}

impl Measure {
    pub fn data_type(&self) -> DataType {
        match self {
            Self::Sum(polynomial) => polynomial.data_type(),
            Self::Min(scalar) | Self::Max(scalar) => scalar.data_type().clone(),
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
