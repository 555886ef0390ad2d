//! SQL's aggregates, as functions of a worker plan's measures.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array, UInt32Array, new_null_array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, i256};
use ballpark_error::{Error, Result};
use ballpark_estimate::{Ends, Estimator};
use ballpark_sql::{EXACT_SUM, widen};
use itertools::izip;

use super::Groups;

/// Its numbers are those of measures, but for `scale`: the digits after the point that a sum leaves out.
#[derive(Clone, Debug)]
pub enum Aggregate {
    Count(usize),
    /// NULL where the count is zero.
    Sum {
        sum: usize,
        count: usize,
        scale: u32,
        /// No value that is summed lies outside these.
        ends: Ends,
    },
    /// No stored value is below the floor.
    Min {
        measure: usize,
        floor: Option<f64>,
    },
    Max {
        measure: usize,
        ceiling: Option<f64>,
    },
    /// An extreme of times or texts, or any one value. It has no bounds, and is shown as it is so far.
    Provisional {
        measure: usize,
        is_any: bool,
    },
    /// The value of a group's first or last row, which no measure keeps. It is NULL until the second pass.
    Withheld,
    /// A count of the distinct values that have been met. Like a maximum, it can only grow, and not beyond the ceiling.
    Distinct {
        measure: usize,
        ceiling: Option<f64>,
    },
    /// With no scale, the sums are floats.
    Variance {
        count: usize,
        sum: usize,
        squares: usize,
        scale: Option<u32>,
        of_sample: bool,
        root: bool,
        /// The measure with the squared deviations of floats, which keeps the digits that their sums lose.
        deviations: Option<usize>,
    },
    Percentile {
        distribution: usize,
        p: f64,
        /// The measure that has its exact value once all rows are in.
        exact: Option<usize>,
    },
}

impl Aggregate {
    pub(crate) fn is_extreme(&self) -> bool {
        matches!(self, Self::Min { .. } | Self::Max { .. })
    }

    /// Whether one unread row could change it by any amount.
    pub(crate) fn waits_for_all_rows(&self) -> bool {
        self.is_extreme() || matches!(self, Self::Provisional { is_any: false, .. } | Self::Withheld)
    }

    pub fn needs_second_pass(&self) -> Option<&'static str> {
        match self {
            Self::Variance { scale: None, deviations: None, .. } => {
                Some("sums of squared floats lose digits")
            }
            Self::Percentile { exact: None, .. } => {
                Some("a histogram gives only the first digits of a percentile")
            }
            Self::Withheld => Some("a sample need not have a group's first or last row"),
            _ => None,
        }
    }

    pub fn exact(&self, of: &DataType, groups: &Groups, rows: &UInt32Array) -> Result<ArrayRef> {
        let totals = |measure: usize| take(&groups.measures[measure], rows, None);
        let integers = |measure: usize| -> Result<Vec<i128>> {
            let totals = widen(&totals(measure)?, &EXACT_SUM)?;
            Ok(totals.as_primitive::<Decimal128Type>().iter().map(Option::unwrap_or_default).collect())
        };
        let values: ArrayRef = match *self {
            Self::Count(count) | Self::Distinct { measure: count, .. } => {
                Arc::new(Decimal128Array::from(integers(count)?).with_data_type(EXACT_SUM))
            }
            Self::Sum { sum, count, scale, .. } => {
                let sums: ArrayRef = match of {
                    DataType::Decimal128(precision, _) => {
                        let sums = Decimal128Array::from(integers(sum)?).with_data_type(of.clone());
                        sums.validate_decimal_precision(*precision)?;
                        Arc::new(sums)
                    }
                    _ if scale > 0 => Arc::new(
                        Decimal128Array::from(integers(sum)?).with_precision_and_scale(38, scale as i8)?,
                    ),
                    _ => totals(sum)?,
                };
                let is_empty = integers(count)?.into_iter().map(|count| Some(count == 0)).collect();
                arrow::compute::nullif(&sums, &is_empty)?
            }
            Self::Min { measure, .. }
            | Self::Max { measure, .. }
            | Self::Provisional { measure, .. }
            | Self::Percentile { exact: Some(measure), .. } => totals(measure)?,
            Self::Variance { count, deviations: Some(deviations), of_sample, root, .. } => {
                let squares = totals(deviations)?;
                let each = izip!(integers(count)?, squares.as_primitive::<Float64Type>().values());
                Arc::new(
                    each.map(|(n, &squares)| variance(squares, n as f64, 0, of_sample, root))
                        .collect::<Float64Array>(),
                )
            }
            Self::Variance { scale: None, .. } | Self::Percentile { .. } | Self::Withheld => {
                return Err(Error::bug("this answer needs its second pass"));
            }
            Self::Variance { count, sum, squares, scale: Some(scale), of_sample, root, .. } => {
                let each =
                    izip!(integers(count)?, integers(sum)?, integers(squares)?).map(|(n, sum, squares)| {
                        let wide = i256::from_i128;
                        let spread = wide(n) * wide(squares) - wide(sum) * wide(sum);
                        let (low, high) = spread.to_parts();
                        let spread = high as f64 * 2f64.powi(128) + low as f64;
                        variance(spread / n as f64, n as f64, scale, of_sample, root)
                    });
                Arc::new(each.collect::<Float64Array>())
            }
        };
        widen(&values, of)
    }

    /// Rounded to its SQL type, so that any expression can be asked of it.
    pub fn estimated(
        &self,
        of: &DataType,
        groups: &Groups,
        estimator: &dyn Estimator,
        rows: &UInt32Array,
    ) -> Result<ArrayRef> {
        type Totals<'a> = &'a dyn Fn(usize) -> f64;
        let each = |value: &dyn Fn(Totals) -> Option<f64>| -> Float64Array {
            rows.values()
                .iter()
                .map(|&group| value(&|measure| estimator.total(group as usize, measure)))
                .collect()
        };
        let values = match *self {
            Self::Count(count) => each(&|total| Some(total(count).round())),
            Self::Sum { sum, count, scale, .. } => {
                let sums = each(&|total| (total(count) > 0.0).then(|| total(sum)));
                if of.is_decimal() {
                    let unscaled: Decimal128Array = sums.unary(|sum| sum.round() as i128);
                    return Ok(Arc::new(unscaled.with_data_type(of.clone())));
                }
                sums.unary(|sum| sum / 10f64.powi(scale as i32))
            }
            Self::Min { .. } | Self::Max { .. } | Self::Distinct { .. } | Self::Provisional { .. } => {
                return self.exact(of, groups, rows);
            }
            Self::Withheld => return Ok(new_null_array(of, rows.len())),
            Self::Percentile { distribution, p, .. } => {
                let of_group = |&group: &u32| estimator.percentile(group as usize, distribution, p, 0.5);
                rows.values().iter().map(|group| of_group(group).map(|it| it.value)).collect()
            }
            Self::Variance { count, sum, squares, scale, of_sample, root, .. } => each(&|total| {
                let spread = total(count) * total(squares) - total(sum).powi(2);
                variance(spread.max(0.0) / total(count), total(count), scale.unwrap_or(0), of_sample, root)
            }),
        };
        // An estimate may not fit the type, where the answer will.
        Ok(cast(&values, of)?)
    }
}

/// `squares` is `Σ(x - x̄)²`.
fn variance(squares: f64, n: f64, scale: u32, of_sample: bool, root: bool) -> Option<f64> {
    let freedom = if of_sample { n - 1.0 } else { n };
    let variance = squares / freedom / 100f64.powi(scale as i32);
    (freedom > 0.0).then(|| if root { variance.sqrt() } else { variance })
}
