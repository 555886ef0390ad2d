//! Formulas over machine words.
//!
//! Arrow's kernels take a decimal as 128 bits, check every operation, and copy the rows of each branch of a CASE apart. Here
//! all integers, decimals and times have 64 bits, every branch is computed for every row, and each operation is one
//! vectorised loop with no check in it. The least and the greatest of its operands prove beforehand that none is needed.
//!
//! Whatever is not proved, a [`Node`] *declines*, and the caller then asks Arrow. So nothing here raises an error, and none
//! of SQL's rules for overflow is written a second time.

mod by_day;
mod lanes;
mod vector;

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;

pub use self::by_day::ByDay;
use self::lanes::Lanes;
use self::vector::{Values, Vector};

/// Computes part of a formula in some other way, from the arguments of the whole and their number of rows.
pub type General = Box<dyn Fn(&[ArrayRef], usize) -> Option<ArrayRef> + Send + Sync>;

/// A decimal is its unscaled integer, and a time is its stored one.
pub enum Node {
    Argument(usize),
    Constant {
        value: Constant,
        is_null: bool,
    },
    General(General),
    ByDay(Box<Node>, ByDay),
    Unary(Unary, Box<Node>),
    Binary(Binary, Box<[Node; 2]>),
    /// The second where the first is true, and elsewhere the third.
    Choice(Box<[Node; 3]>),
}

#[derive(Clone, Copy)]
pub enum Constant {
    Integer(i64),
    Float(f64),
    Truth(bool),
}

pub enum Unary {
    /// The same integers, provided that they lie in this range.
    Within(RangeInclusive<i64>),
    /// Integers as doubles, divided by this. Doubles must hold them exactly.
    Double(f64),
    /// Doubles as integers of the same order, in which there is one zero, and one NaN that is greater than every number.
    Rank,
    Not,
    IsNull,
    IsTrue,
}

#[derive(Clone, Copy)]
pub enum Binary {
    Add,
    Subtract,
    Multiply,
    /// Only of doubles.
    Divide,
    /// These two compare integers.
    Equal,
    Less,
    And,
    Or,
    /// These three pass over a NULL.
    Coalesce,
    Greatest,
    Least,
}

impl Node {
    /// The result in this type, or `None` if it declines. With `may_be_narrow`, decimals may come as `Decimal64`.
    pub fn evaluate(
        &self,
        arguments: &[ArrayRef],
        rows: usize,
        of: &DataType,
        may_be_narrow: bool,
    ) -> Option<ArrayRef> {
        self.vector(arguments, rows)?.into_array(rows, of, may_be_narrow)
    }

    fn vector(&self, arguments: &[ArrayRef], rows: usize) -> Option<Vector> {
        let operand = |node: &Self| node.vector(arguments, rows);
        match self {
            Self::Argument(at) => Vector::of(&arguments[*at]),
            Self::Constant { value, is_null } => {
                let values = match *value {
                    Constant::Integer(value) => Values::Integers(Lanes::All(value), Some([value; 2])),
                    Constant::Float(value) => Values::Floats(Lanes::All(value)),
                    Constant::Truth(true) => Values::Truths(BooleanBuffer::new_set(rows)),
                    Constant::Truth(false) => Values::Truths(BooleanBuffer::new_unset(rows)),
                };
                Some(Vector { values, nulls: is_null.then(|| NullBuffer::new_null(rows)) })
            }
            Self::General(compute) => Vector::of(&compute(arguments, rows)?),
            Self::ByDay(times, by_day) => by_day.look_up(operand(times)?),
            Self::Unary(operation, value) => operation.apply(operand(value)?, rows),
            Self::Binary(operation, both) => operation.apply(operand(&both[0])?, operand(&both[1])?, rows),
            Self::Choice(parts) => {
                Vector::choose(&operand(&parts[0])?.is(true)?, operand(&parts[1])?, operand(&parts[2])?)
            }
        }
    }
}

impl Unary {
    fn apply(&self, vector: Vector, rows: usize) -> Option<Vector> {
        let within = |range: &RangeInclusive<i64>| {
            vector.bounds().filter(|ends| ends.iter().all(|end| range.contains(end)))
        };
        let values = match (self, &vector.values) {
            (Self::Within(range), Values::Integers(values, _)) => {
                Values::Integers(values.clone(), Some(within(range)?))
            }
            (&Self::Double(unit), Values::Integers(values, _)) => {
                within(&(-1 << 53..=1 << 53))?;
                Values::Floats(match unit {
                    1.0 => values.map(|value| value as f64),
                    _ => values.map(move |value| value as f64 / unit),
                })
            }
            (Self::Rank, Values::Floats(values)) => Values::Integers(values.map(rank), None),
            (Self::Not, Values::Truths(truths)) => Values::Truths(!truths),
            (Self::IsNull, _) => return Some(Vector::truths(!&vector.validity(rows))),
            (Self::IsTrue, _) => return Some(Vector::truths(vector.is(true)?)),
            _ => return None,
        };
        Some(Vector { values, ..vector })
    }
}

#[inline(always)]
fn rank(value: f64) -> i64 {
    let bits = (value + 0.0).to_bits() as i64;
    if value.is_nan() { i64::MAX } else { bits ^ (bits >> 63 & i64::MAX) }
}

impl Binary {
    fn apply(self, left: Vector, right: Vector, rows: usize) -> Option<Vector> {
        use Values::{Floats, Integers, Truths};
        let values = match (self, &left.values, &right.values) {
            (Self::Coalesce, ..) => return Vector::choose(&left.validity(rows), left, right),
            (Self::Greatest | Self::Least, Integers(a, _), Integers(b, _)) => {
                let (a, b) = if matches!(self, Self::Least) { (a, b) } else { (b, a) };
                let wins = &a.test(b, rows, |a, b| a < b) | &!&right.validity(rows);
                return Vector::choose(&(&wins & &left.validity(rows)), left, right);
            }
            (Self::And | Self::Or, ..) => {
                // One value decides the matter whatever the other is, even NULL.
                let decisive = matches!(self, Self::Or);
                let decided = &left.is(decisive)? | &right.is(decisive)?;
                let nulls = NullBuffer::union(left.nulls.as_ref(), right.nulls.as_ref());
                let nulls = nulls.map(|nulls| NullBuffer::new(nulls.inner() | &decided));
                return Some(Vector { values: Truths(if decisive { decided } else { !&decided }), nulls });
            }
            (Self::Equal, Integers(a, _), Integers(b, _)) => Truths(a.test(b, rows, |a, b| a == b)),
            (Self::Less, Integers(a, _), Integers(b, _)) => Truths(a.test(b, rows, |a, b| a < b)),
            (_, Integers(a, _), Integers(b, _)) => {
                let bounds = self.bounds(left.bounds()?, right.bounds()?)?;
                let values = match self {
                    Self::Add => a.zip(b, i64::wrapping_add),
                    Self::Subtract => a.zip(b, i64::wrapping_sub),
                    _ => a.zip(b, i64::wrapping_mul),
                };
                Integers(values, Some(bounds))
            }
            (Self::Add, Floats(a), Floats(b)) => Floats(a.zip(b, |a, b| a + b)),
            (Self::Subtract, Floats(a), Floats(b)) => Floats(a.zip(b, |a, b| a - b)),
            (Self::Multiply, Floats(a), Floats(b)) => Floats(a.zip(b, |a, b| a * b)),
            (Self::Divide, Floats(a), Floats(b)) => Floats(a.zip(b, |a, b| a / b)),
            _ => return None,
        };
        Some(Vector { values, nulls: NullBuffer::union(left.nulls.as_ref(), right.nulls.as_ref()) })
    }

    /// Of a sum, a difference or a product, unless it might not fit in 64 bits. Each is extreme where its operands are.
    fn bounds(self, left: [i64; 2], right: [i64; 2]) -> Option<[i64; 2]> {
        let operation = match self {
            Self::Add => i64::checked_add,
            Self::Subtract => i64::checked_sub,
            Self::Multiply => i64::checked_mul,
            _ => return None,
        };
        let mut corners = left.into_iter().flat_map(|a| right.map(|b| operation(a, b)));
        corners
            .try_fold([i64::MAX, i64::MIN], |[low, high], corner| Some([low.min(corner?), high.max(corner?)]))
    }
}
