//! What the fused loop needs to know of a worker plan, if it can run that at all.

use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray, Int64Array, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{Filter, Measure, Polynomial, Step, WorkerPlan};
use ballpark_storage::Segment;
use itertools::Itertools;

use crate::texts::Texts;

/// A cell has room for the sums of so many measures that differ from row to row.
pub const MOST_LANES: usize = 4;
/// A larger constant, times a count of rows, might not fit in 64 bits.
const LARGEST_CONSTANT: u64 = 1 << 24;
/// Of one term.
const MOST_FACTORS: usize = 3;
const MOST_CELLS: u64 = 1 << 20;

/// Columns are numbered by their place in [`Self::columns`].
pub struct Shape<'a> {
    /// Of the driver's table. The flags come first.
    pub columns: Vec<usize>,
    pub flags: usize,
    /// So many of the scan's filters come before those of the flags, and are left to it.
    pub earlier_filters: usize,
    pub keys: Vec<Key<'a>>,
    /// How many cells the keys' places make.
    pub cells: usize,
    pub measures: Vec<Sum>,
    /// The measures that have a lane.
    pub lanes: Vec<usize>,
}

/// An axis of the cells. Place zero is NULL's.
pub struct Key<'a> {
    pub column: usize,
    /// The integer, or the code of the text, that has place one.
    pub first: i64,
    pub places: u32,
    /// The cells of neighbouring places are so far apart.
    pub stride: u32,
    pub texts: Option<&'a ArrayRef>,
    data_type: &'a DataType,
}

pub struct Sum {
    pub terms: Vec<Term>,
    pub kept: Kept,
}

/// How a measure is summed over the rows that have no NULL.
#[derive(Clone, Copy)]
pub enum Kept {
    /// Each of them adds this, so their count will do.
    Constant(i64),
    Lane(usize),
}

pub struct Term {
    pub coefficient: i64,
    pub factors: Vec<usize>,
    /// It is zero in a row where one of these is NULL. Its factors are among them.
    pub present: Vec<usize>,
}

impl<'a> Shape<'a> {
    /// `None` unless the plan is a scan whose keys are columns of few values, and whose measures are exact polynomials of columns.
    pub fn of(worker_plan: &'a WorkerPlan, segments: &[Arc<Segment>], texts: &'a Texts) -> Option<Self> {
        let Step::Scan { input, filters, columns: yielded } = &worker_plan.rows else { return None };
        let types = &worker_plan.inputs[*input].types;
        let (earlier_filters, mut columns) = flags_of(worker_plan, *input, filters);
        let flags = columns.len();
        let mut number = |at: usize| {
            columns[flags..].iter().position(|&it| it == yielded[at]).map(|it| flags + it).unwrap_or_else(
                || {
                    columns.push(yielded[at]);
                    columns.len() - 1
                },
            )
        };

        let (mut keys, mut cells) = (Vec::new(), 1);
        for key in &worker_plan.groups {
            let (at, data_type) = (key.as_column()?, key.data_type());
            let texts = texts.of(yielded[at]).filter(|it| !it.is_empty());
            let (first, last) = match (texts, data_type) {
                (Some(texts), _) => (0, texts.len() as i64 - 1),
                (None, of) if of.is_signed_integer() || *of == DataType::Date32 => {
                    let ranges = segments.iter().filter_map(|it| it.stats(yielded[at]).range);
                    ranges.flat_map(<[i64; 2]>::from).minmax().into_option()?
                }
                _ => return None,
            };
            let (places, stride) = (last.abs_diff(first).min(MOST_CELLS) + 2, cells as u32);
            cells = Some(cells * places).filter(|&cells| cells <= MOST_CELLS)?;
            keys.push(Key { column: number(at), first, places: places as u32, stride, texts, data_type });
        }

        let (mut measures, mut lanes) = (Vec::new(), Vec::new());
        for measure in &worker_plan.measures {
            let Measure::Sum(polynomial) = measure else { return None };
            let terms = terms_of(polynomial, |at| is_narrow(&types[yielded[at]]).then(|| number(at)))?;
            let is_small =
                |term: &Term| term.factors.is_empty() && term.coefficient.unsigned_abs() <= LARGEST_CONSTANT;
            let kept = if terms.iter().all(is_small) {
                Kept::Constant(terms.iter().map(|term| term.coefficient).sum())
            } else {
                lanes.push(measures.len());
                Kept::Lane(lanes.len() - 1)
            };
            measures.push(Sum { terms, kept });
        }
        let suits = lanes.len() <= MOST_LANES && worker_plan.distributions.is_empty();
        suits.then_some(Self {
            columns,
            flags,
            earlier_filters,
            keys,
            cells: cells as usize,
            measures,
            lanes,
        })
    }

    /// The keys of some cells, as a scan would yield them.
    pub fn keys_of(&self, cells: &[u32]) -> Result<Vec<ArrayRef>> {
        let column = |key: &Key| -> Result<ArrayRef> {
            let numbers = cells.iter().map(|cell| (cell / key.stride % key.places).checked_sub(1));
            Ok(match key.texts {
                Some(texts) => {
                    Arc::new(DictionaryArray::try_new(UInt32Array::from_iter(numbers), texts.clone())?)
                }
                None => cast(
                    &Int64Array::from_iter(numbers.map(|it| Some(key.first + i64::from(it?)))),
                    key.data_type,
                )?,
            })
        };
        self.keys.iter().map(column).collect()
    }
}

/// How many filters come before the last that test flags, and the columns of those that no other flag implies.
fn flags_of(worker_plan: &WorkerPlan, input: usize, filters: &[Filter]) -> (usize, Vec<usize>) {
    let flag = |filter: &Filter| match *filter {
        Filter::Between { column, low: 1, high: 1 } => {
            Some((worker_plan.flagged_edge(input, filter)?, column))
        }
        _ => None,
    };
    let flags = filters.iter().rev().map_while(flag).collect_vec();
    let leads_to = |edge: usize, other: usize| {
        other != edge && worker_plan.widening_of(input).is_some_and(|it| it.path_to(other).contains(&edge))
    };
    let needed = flags.iter().filter(|&&(edge, _)| !flags.iter().any(|&(other, _)| leads_to(edge, other)));
    (filters.len() - flags.len(), needed.map(|&(_, column)| column).collect())
}

fn terms_of(polynomial: &Polynomial, mut number: impl FnMut(usize) -> Option<usize>) -> Option<Vec<Term>> {
    let mut terms = Vec::new();
    for term in &polynomial.terms {
        let (mut factors, mut present) = (Vec::new(), Vec::new());
        for factor in &term.factors {
            let column = number(factor.as_column().or_else(|| factor.as_presence())?)?;
            factors.extend(factor.as_column().map(|_| column));
            present.push(column);
        }
        if factors.len() > MOST_FACTORS {
            return None;
        }
        terms.push(Term { coefficient: term.coefficient.try_into().ok()?, factors, present });
    }
    Some(terms)
}

/// Whether a number of this type is its stored integer.
fn is_narrow(of: &DataType) -> bool {
    of.is_signed_integer() || matches!(of, DataType::Decimal64(..) | DataType::Decimal128(..=18, _))
}
