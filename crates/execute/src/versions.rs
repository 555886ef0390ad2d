//! The right side of an ASOF JOIN: each key's rows in the order of their times, for a binary search.

use std::cmp::Ordering;
use std::hint::select_unpredictable;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{LexicographicalComparator, SortColumn, cast};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_plan::AsOf;
use ballpark_sql::Scalar;
use itertools::Itertools;

use crate::dictionary::{ABSENT, Dictionary};
use crate::frame::{Frame, key_of};
use crate::join::rows_by_id;

/// So many searches take their steps together, so that their cache misses overlap.
const SEARCHES_IN_STEP: usize = 64;

/// The versions among which a row's partner is, if it has one: the last whose time is at most `latest`.
#[derive(Default)]
struct Search {
    first: u32,
    count: u32,
    latest: i64,
}

/// The rows of key `k` are `rows[starts[k]..starts[k + 1]]`, and `times` lies beside `rows`.
pub struct Versions {
    keys: Dictionary,
    starts: Vec<u32>,
    times: Vec<i64>,
    rows: Vec<u32>,
}

impl Versions {
    pub fn new(asof: &AsOf, columns: &[ArrayRef], count: usize, keys: &[Scalar], stop: Stop) -> Result<Self> {
        let values: Vec<_> = keys.iter().map(|key| key_of(columns, count, key)).try_collect()?;
        let mut keys = Dictionary::new(keys.len(), count);
        let ids = keys.intern(&values, count)?;
        let times = ordinals(&key_of(columns, count, &asof.right)?, asof)?;
        let mut rows = rows_by_id(&ids, keys.len());
        rows.retain(|&row| times.is_valid(row as usize));

        // Of several rows with one time, every worker must take the same, in whichever order it has read them.
        let by = columns.iter().map(|column| SortColumn { values: column.clone(), options: None });
        let by_values = LexicographicalComparator::try_new(&by.collect_vec())?;
        let compare = |a: usize, b: usize| -> Ordering {
            times.value(a).cmp(&times.value(b)).then_with(|| by_values.compare(a, b))
        };
        let mut starts = vec![0; keys.len() + 1];
        for of_key in rows.chunk_by_mut(|&a, &b| ids[a as usize] == ids[b as usize]) {
            stop()?;
            of_key.sort_unstable_by(|&a, &b| compare(a as usize, b as usize));
            starts[ids[of_key[0] as usize] as usize + 1] = of_key.len() as u32;
        }
        (1..starts.len()).for_each(|key| starts[key] += starts[key - 1]);
        Ok(Self { keys, starts, times: rows.iter().map(|&row| times.value(row as usize)).collect(), rows })
    }

    /// The partner of each row of `left`, or [`ABSENT`].
    pub fn find(&self, asof: &AsOf, left: &Frame, keys: &[Scalar]) -> Result<Vec<u32>> {
        let ids = self.keys.find(&left.keys(keys)?, left.rows())?;
        let times = ordinals(&left.key(&asof.left)?, asof)?;
        let begin = |(id, time): (u32, Option<i64>)| {
            let &[first, end] = self.starts.get(id as usize..)?.first_chunk()?;
            let latest = time?.checked_sub(asof.is_strict.into())?;
            (first < end).then_some(Search { first, count: end - first, latest })
        };
        let mut searches =
            ids.into_iter().zip(&times).map(|row| begin(row).unwrap_or_default()).collect_vec();
        searches.chunks_mut(SEARCHES_IN_STEP).for_each(|searches| self.narrow(searches));
        let partner = |Search { first, count, latest }| {
            if count > 0 && self.times[first as usize] <= latest { self.rows[first as usize] } else { ABSENT }
        };
        Ok(searches.into_iter().map(partner).collect())
    }

    /// Halves each search in turn, until none has more than one version left.
    fn narrow(&self, searches: &mut [Search]) {
        let most = searches.iter().map(|search| search.count).max().unwrap_or(0);
        for _ in 0..most.next_power_of_two().ilog2() {
            for Search { first, count, latest } in &mut *searches {
                let half = *count / 2;
                *first += select_unpredictable(self.times[(*first + half) as usize] <= *latest, half, 0);
                *count -= half;
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.keys.bytes() + size_of_val(&*self.starts) + size_of_val(&*self.times) + size_of_val(&*self.rows)
    }
}

/// Integers in the order of the times, or in the reverse one if the join looks ahead. A partner is then always the last one before.
fn ordinals(times: &ArrayRef, asof: &AsOf) -> Result<Int64Array> {
    let ordinals: Int64Array = match times.data_type() {
        DataType::Decimal128(..) => times.as_primitive::<Decimal128Type>().unary(|unscaled| unscaled as i64),
        of if of.is_floating() => {
            cast(times, &DataType::Float64)?.as_primitive::<Float64Type>().unary(|value| {
                let bits = value.to_bits() as i64;
                if bits < 0 { bits ^ i64::MAX } else { bits }
            })
        }
        _ => cast(times, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    };
    Ok(if asof.looks_ahead { ordinals.unary(|it| !it) } else { ordinals })
}
