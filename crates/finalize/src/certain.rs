//! What is certain of an answer, whatever is still unread.
//!
//! A count is at least what has been counted, a sum of positive values at least what has been summed, and a mean lies
//! among its values. An interval that is cut down to these bounds covers exactly as often as before.

use ballpark_estimate::Ends;
use datafusion::logical_expr::Operator;

use super::Aggregate;
use super::formula::{Curve, Node, Test, holds};

pub const ANYTHING: Ends = (f64::NEG_INFINITY, f64::INFINITY);
/// These bounds are worked out in floats, and the exact answer may not be.
const ROUNDING: f64 = 1e-12;

type Counted<'a> = &'a dyn Fn(usize) -> f64;
type Given<'a> = &'a dyn Fn(usize) -> Option<f64>;
/// The ends of each operand, and those that are sure enough for a divisor.
type Operands<'a> = [&'a dyn Fn(usize) -> Ends; 2];

/// `counted` gives the group's total of a measure over the rows that have been read.
pub fn ends(node: &Node, counted: Counted, given: Given, operands: Operands) -> Ends {
    let of = |node| ends(node, counted, given, operands);
    // A divisor's statistical bound is clear of zero just when it is too high.
    let least = |divisor| ends(divisor, counted, given, [operands[1]; 2]).0;
    match node {
        Node::Operand(at) | Node::OperandOrZero(at) => operands[0](*at),
        &Node::Extreme { given: at, limit, is_max } => match (given(at), is_max) {
            (None, _) => ANYTHING,
            (Some(seen), true) => (seen, limit.map_or(ANYTHING.1, |limit| limit.max(seen))),
            (Some(seen), false) => (limit.map_or(ANYTHING.0, |limit| limit.min(seen)), seen),
        },
        Node::Choice { test, then, otherwise } if let Test::Sign(op, Node::Given(at)) = **test => {
            match given(at).and_then(|difference| holds(op, difference)) {
                Some(true) => of(then),
                _ => otherwise.as_deref().map_or(ANYTHING, of),
            }
        }
        Node::Given(at) => given(*at).map_or(ANYTHING, |value| hull([value])),
        Node::Aggregate(Aggregate::Count(count)) => (counted(*count), f64::INFINITY),
        &Node::Aggregate(Aggregate::Sum { sum, scale, ends: (low, high), .. }) => {
            let (least, most) = loosened(hull([counted(sum) / 10f64.powi(scale as i32)]));
            (if low >= 0.0 { least } else { ANYTHING.0 }, if high <= 0.0 { most } else { ANYTHING.1 })
        }
        Node::Aggregate(Aggregate::Variance { .. }) | Node::Curve(Curve::Abs | Curve::Exp, _) => {
            (0.0, f64::INFINITY)
        }
        Node::Mean(parts) | Node::Binary(Operator::Divide, parts) => quotient(parts, of, least),
        Node::Binary(op, operands) => {
            let [(a, b), (c, d)] = operands.each_ref().map(of);
            loosened(match op {
                Operator::Plus => hull([a + c, b + d]),
                Operator::Minus => hull([a - d, b - c]),
                _ => hull([times(a, c), times(a, d), times(b, c), times(b, d)]),
            })
        }
        Node::Curve(Curve::Negative, value) => hull([-of(value).0, -of(value).1]),
        _ => ANYTHING,
    }
}

fn quotient<'a>(
    parts: &'a [Node; 2],
    of: impl Fn(&'a Node) -> Ends,
    least: impl Fn(&'a Node) -> f64,
) -> Ends {
    match parts {
        [Node::Aggregate(Aggregate::Sum { count, ends, .. }), Node::Aggregate(Aggregate::Count(rows))]
            if count == rows =>
        {
            loosened(hull([ends.0, ends.1]))
        }
        // Every query counts all its rows first.
        [Node::Aggregate(Aggregate::Count(_)), Node::Aggregate(Aggregate::Count(0))] => (0.0, 1.0),
        [dividend, divisor] => match (of(dividend), least(divisor)) {
            ((a, b), c) if c > 0.0 => {
                let d = of(divisor).1;
                loosened(hull([times(a, 1.0 / c), times(a, 1.0 / d), times(b, 1.0 / c), times(b, 1.0 / d)]))
            }
            _ => ANYTHING,
        },
    }
}

/// An infinite end stands for some finite number.
fn times(a: f64, b: f64) -> f64 {
    if a == 0.0 || b == 0.0 { 0.0 } else { a * b }
}

fn hull<const N: usize>(values: [f64; N]) -> Ends {
    let each = values.map(|value| if value.is_nan() { ANYTHING } else { (value, value) });
    each.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or(ANYTHING)
}

fn loosened((low, high): Ends) -> Ends {
    hull([low - ROUNDING * low.abs(), high + ROUNDING * high.abs()])
}
