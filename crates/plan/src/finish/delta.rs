//! Intervals for expressions over aggregates, by the delta method.
//!
//! An expression is evaluated together with its gradient in the measures. The estimator knows their
//! covariances, and turns a gradient into a half-width. For `SUM(a) / SUM(b)` with totals 60 and 20, the value
//! is 3 and the gradient (1/20, -3/20).
//!
//! A straight line stands for the function only while the sample is sure of the function's shape. So there is
//! no interval while a denominator may be near zero, or a CASE could still go the other way.
//!
//! No interval goes beyond [what is certain](super::certain), and those bounds are stated where there is no other.

use arrow::array::{Array, Float64Array};
use ballpark_estimate::{Ends, Estimator, Width};
use datafusion::logical_expr::Operator;

use super::formula::{Curve, Formula, Node, Test, holds};
use super::luck::Confidence;
use super::{Aggregate, certain};

/// The relative half-width within which a curve such as `1 / x` is close enough to its tangent.
const NEARLY_STRAIGHT: f64 = 0.25;
const ROUNDING: f64 = 1e-6;

#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub value: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
    /// The part of its half-width that allows for what the sample has not seen.
    pub widening: f64,
}

impl Cell {
    /// So far to either side of `estimate`, but not beyond the ends that are certain.
    pub fn around(estimate: f64, half: Option<Width>, (least, most): Ends) -> Self {
        let half = half.filter(|half| half.stated > 0.0);
        let (value, reach) = (estimate.max(least).min(most), half.map_or(f64::INFINITY, |half| half.stated));
        // No estimate lies outside true bounds, so these are in error, and so may be all that they share.
        if (value - estimate).abs() > ROUNDING * (1.0 + value.abs()) || !estimate.is_finite() {
            return Self { value: Some(estimate), ..Self::default() };
        }
        let (low, high) = ((estimate - reach).max(least).min(value), (estimate + reach).min(most).max(value));
        Self {
            value: Some(value),
            low: low.is_finite().then_some(low),
            high: high.is_finite().then_some(high),
            widening: (high - low) / 2.0 * half.map_or(1.0, |half| 1.0 - half.measured / half.stated),
        }
    }

    /// Both ends may round to one number, which would claim a certainty that the sample does not have.
    pub fn rounded(self, step: f64, round: fn(f64) -> f64) -> Self {
        let to_step = |value: f64| rounded(value, step, round);
        Self {
            value: self.value.map(to_step),
            low: self.low.map(|low| low.min(to_step(low))),
            high: self.high.map(|high| high.max(to_step(high))),
            ..self
        }
    }

    pub fn relative_half_width(&self) -> Option<Width> {
        let half = (self.high? - self.low?) / 2.0;
        let size = if half == 0.0 { 1.0 } else { self.value?.abs() };
        let width = Width { stated: half, measured: (half - self.widening).max(0.0) };
        Some(width.map(|width| width / size)).filter(|share| share.stated.is_finite())
    }
}

pub struct Evidence<'a> {
    pub estimator: &'a dyn Estimator,
    /// For each measure, each group's total over the rows that have been read.
    pub counted: &'a [Float64Array],
    /// The values of [`Formula::given`], by row.
    pub given: &'a [Float64Array],
    /// In an outer query, these take the place of the measures.
    pub operands: &'a [Operand],
}

/// What a formula needs of an estimate that it takes in. The estimator knows the rest.
#[derive(Clone, Copy)]
pub struct Operand {
    pub value: Option<f64>,
    pub slack: f64,
    pub ends: Ends,
}

impl Evidence<'_> {
    pub fn cell(&self, formula: &Formula, row: usize, group: usize, confidence: Confidence) -> Cell {
        Site { evidence: self, row, group, confidence }.cell(&formula.root)
    }

    /// For a step that goes on from it. With it comes what is certain of it.
    pub fn point(&self, node: &Node, row: usize, confidence: f64) -> Option<(Point, Ends)> {
        let confidence = Confidence { of_means: confidence, of_totals: confidence };
        let site = Site { evidence: self, row, group: row, confidence };
        Some((site.point(node).filter(|point| point.value.is_finite())?, site.ends(node)))
    }
}

/// A value, and how it moves with the measures.
#[derive(Clone)]
pub struct Point {
    pub value: f64,
    pub gradient: Vec<f64>,
    /// How far it may be off besides, by rounding or as a percentile. Infinite where the gradient is not to be trusted.
    pub slack: f64,
}

impl Point {
    /// A function of this point, with the given slope.
    fn map(mut self, value: f64, slope: f64) -> Self {
        self.gradient.iter_mut().for_each(|part| *part *= slope);
        Self { value, slack: if self.slack == 0.0 { 0.0 } else { self.slack * slope.abs() }, ..self }
    }

    fn apply(self, op: Operator, other: Self) -> Self {
        let (a, b) = (self.value, other.value);
        let (value, ours, theirs) = match op {
            Operator::Plus => (a + b, 1.0, 1.0),
            Operator::Minus => (a - b, 1.0, -1.0),
            Operator::Multiply => (a * b, b, a),
            _ => (a / b, 1.0 / b, -a / b / b),
        };
        let (mut sum, other) = (self.map(value, ours), other.map(value, theirs));
        sum.gradient.iter_mut().zip(other.gradient).for_each(|(part, more)| *part += more);
        sum.slack += other.slack;
        sum
    }

    fn trusted_if(mut self, trusted: bool) -> Self {
        if !trusted {
            self.slack = f64::INFINITY;
        }
        self
    }

    fn is_constant(&self) -> bool {
        self.gradient.iter().all(|part| *part == 0.0)
    }
}

/// One group, which is one row of the given values.
struct Site<'a> {
    evidence: &'a Evidence<'a>,
    row: usize,
    group: usize,
    confidence: Confidence,
}

impl Site<'_> {
    fn cell(&self, node: &Node) -> Cell {
        match node {
            Node::Extreme { given, .. } => self
                .given(*given)
                .map_or_else(Cell::default, |seen| Cell::around(seen, None, self.ends(node))),
            &Node::Aggregate(Aggregate::Percentile { distribution, p }) => {
                let found =
                    self.evidence.estimator.percentile(self.group, distribution, p, self.confidence.of_means);
                found.map_or_else(Cell::default, |it| Cell {
                    value: Some(it.value),
                    low: it.low,
                    high: it.high,
                    widening: 0.0,
                })
            }
            Node::Round { value, step, round } => self.cell(value).rounded(*step, *round),
            _ => match self.point(node).filter(|point| point.value.is_finite()) {
                Some(point) => Cell::around(point.value, self.half_width(&point), self.ends(node)),
                None => Cell::default(),
            },
        }
    }

    fn ends(&self, node: &Node) -> Ends {
        let Evidence { counted, operands, .. } = self.evidence;
        let counted = |measure: usize| counted[measure].value(self.group);
        certain::ends(node, &counted, &|at| self.given(at), &|at| operands[at].ends)
    }

    fn half_width(&self, point: &Point) -> Option<Width> {
        let sampling = if point.is_constant() {
            Width::default()
        } else {
            let Confidence { of_means, of_totals } = self.confidence;
            let confidence = if of_means == of_totals || self.is_mean(point) { of_means } else { of_totals };
            self.evidence.estimator.half_width(self.group, &point.gradient, confidence)?
        };
        Some(sampling.map(|half| half + point.slack)).filter(|half| half.stated.is_finite())
    }

    /// Whether it stays the same when all the group's totals grow together.
    fn is_mean(&self, point: &Point) -> bool {
        let slopes = point.gradient.iter().enumerate();
        let growth =
            slopes.map(|(measure, slope)| slope * self.evidence.estimator.total(self.group, measure));
        growth.clone().sum::<f64>().abs() <= 0.01 * growth.map(f64::abs).sum::<f64>()
    }

    /// Whether its half-width is within this share of its size.
    fn is_within(&self, point: &Point, share: f64) -> bool {
        self.half_width(point).is_some_and(|half| half.stated <= share * point.value.abs())
    }

    fn given(&self, at: usize) -> Option<f64> {
        let values = &self.evidence.given[at];
        values.is_valid(self.row).then(|| values.value(self.row))
    }

    fn constant(&self, value: f64) -> Point {
        Point {
            value,
            gradient: vec![0.0; self.evidence.counted.len() + self.evidence.operands.len()],
            slack: 0.0,
        }
    }

    fn total(&self, measure: usize) -> Point {
        let mut point = self.constant(self.evidence.estimator.total(self.group, measure));
        point.gradient[measure] = 1.0;
        point
    }

    fn operand(&self, at: usize, value: f64) -> Point {
        let mut point = Point { slack: self.evidence.operands[at].slack, ..self.constant(value) };
        point.gradient[at] = 1.0;
        point
    }

    /// `None` is NULL.
    fn point(&self, node: &Node) -> Option<Point> {
        Some(match node {
            Node::Given(at) => self.constant(self.given(*at)?),
            Node::Extreme { given, .. } => self.constant(self.given(*given)?).trusted_if(false),
            Node::Aggregate(Aggregate::Percentile { .. }) => {
                let Cell { value, low, high, .. } = self.cell(node);
                let value = value?;
                let slack =
                    low.zip(high).map_or(f64::INFINITY, |(low, high)| (value - low).max(high - value));
                Point { slack, ..self.constant(value) }
            }
            Node::Aggregate(aggregate) => self.aggregate(aggregate)?,
            &Node::Operand(at) => self.evidence.operands[at].value.map(|value| self.operand(at, value))?,
            &Node::OperandOrZero(at) => self.operand(at, self.evidence.operands[at].value.unwrap_or(0.0)),
            Node::Mean(parts) => {
                // A count of rows has no slack, but a count of groups may.
                let count = self.point(&parts[1])?;
                let trusted = count.slack <= NEARLY_STRAIGHT * count.value;
                self.point(&parts[0])?.apply(Operator::Divide, count).trusted_if(trusted)
            }
            Node::Binary(op, operands) => {
                let (left, right) = (self.point(&operands[0])?, self.point(&operands[1])?);
                let trusted = *op != Operator::Divide || self.is_within(&right, NEARLY_STRAIGHT);
                // A product strays from its tangent by the product of the two errors.
                let strays = *op == Operator::Multiply && !left.is_constant() && !right.is_constant();
                let error = |point| self.half_width(point).map_or(f64::INFINITY, |half| half.stated);
                let curvature = if strays { error(&left) * error(&right) } else { 0.0 };
                let point = left.apply(*op, right).trusted_if(trusted);
                Point { slack: point.slack + curvature, ..point }
            }
            Node::Power(base, exponent) => self.power(self.point(base)?, *exponent),
            Node::Curve(curve, value) => {
                let point = self.point(value)?;
                let x = point.value;
                let (trusted, value, slope) = match curve {
                    Curve::Negative => (true, -x, -1.0),
                    Curve::Abs => (self.is_within(&point, 1.0), x.abs(), x.signum()),
                    Curve::Exp => (self.is_within(&point, NEARLY_STRAIGHT / x.abs()), x.exp(), x.exp()),
                    Curve::Ln => (self.is_within(&point, NEARLY_STRAIGHT), x.ln(), 1.0 / x),
                    Curve::Log10 => {
                        (self.is_within(&point, NEARLY_STRAIGHT), x.log10(), std::f64::consts::LOG10_E / x)
                    }
                };
                point.map(value, slope).trusted_if(trusted)
            }
            Node::Round { value, step, round } => {
                let point = self.point(value)?;
                let value = rounded(point.value, *step, *round);
                Point { value, slack: point.slack + step, ..point }
            }
            Node::Choice { test, then, otherwise } => {
                let (passes, is_sure) = self.decide(test);
                self.point(if passes { then } else { otherwise.as_ref()? })?.trusted_if(is_sure)
            }
        })
    }

    fn power(&self, base: Point, exponent: f64) -> Point {
        let (x, trusted) = (base.value, self.is_within(&base, NEARLY_STRAIGHT / exponent.abs().max(1.0)));
        base.map(x.powf(exponent), exponent * x.powf(exponent - 1.0)).trusted_if(trusted)
    }

    /// What the test says now, and whether more data is unlikely to change that.
    fn decide(&self, test: &Test) -> (bool, bool) {
        let (Test::IsNotNull(node) | Test::Sign(_, node)) = test;
        match (test, self.point(node)) {
            (_, None) => (false, false),
            (Test::IsNotNull(_), Some(_)) => (true, true),
            (Test::Sign(op, _), Some(point)) => {
                (holds(*op, point.value) == Some(true), self.is_within(&point, 0.99))
            }
        }
    }

    fn aggregate(&self, aggregate: &Aggregate) -> Option<Point> {
        let unscaled = |measure, scale: u32| {
            self.total(measure).apply(Operator::Divide, self.constant(10f64.powi(scale as i32)))
        };
        match *aggregate {
            Aggregate::Count(count) => Some(self.total(count)),
            Aggregate::Sum { sum, count, scale, .. } => {
                (self.total(count).value > 0.0).then(|| unscaled(sum, scale))
            }
            Aggregate::Variance { count, sum, squares, scale, of_sample, root } => {
                let (n, scale) = (self.total(count), scale.unwrap_or(0));
                let freedom = n.clone().apply(Operator::Minus, self.constant(f64::from(u8::from(of_sample))));
                if freedom.value <= 0.0 {
                    return None;
                }
                let (sum, squares) = (unscaled(sum, scale), unscaled(squares, 2 * scale));
                let noise = squares.value / freedom.value * 1e-12;
                let of_mean = sum.clone().apply(Operator::Multiply, sum).apply(Operator::Divide, n);
                let mut variance = squares.apply(Operator::Minus, of_mean).apply(Operator::Divide, freedom);
                (variance.value, variance.slack) = (variance.value.max(0.0), noise);
                // A sample that has missed the tail gives a small variance and is sure of it.
                let trusted = self.is_within(&variance, NEARLY_STRAIGHT);
                Some(if root { self.power(variance, 0.5) } else { variance }.trusted_if(trusted))
            }
            Aggregate::Min { .. } | Aggregate::Max { .. } | Aggregate::Percentile { .. } => None,
        }
    }
}

pub fn rounded(value: f64, step: f64, round: fn(f64) -> f64) -> f64 {
    if step < 1.0 {
        round(value * step.recip().round()) / step.recip().round()
    } else {
        round(value / step) * step
    }
}
