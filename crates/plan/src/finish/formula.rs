//! Intervals for expressions over aggregates, by the delta method.
//!
//! An expression is evaluated together with its gradient in the measures. The estimator knows their
//! covariances, and turns a gradient into a half-width. For `SUM(a) / SUM(b)` with totals 60 and 20, the value
//! is 3 and the gradient (1/20, -3/20).
//!
//! A straight line stands for the function only while the sample is sure of the function's shape. So there is
//! no interval while a denominator may be near zero, or a CASE could still go the other way.

use arrow::array::{Array, Float64Array};
use ballpark_estimate::Estimator;
use datafusion::logical_expr::{Case, Expr, Operator};

use super::Aggregate;
use crate::Scalar;
use crate::dialect::{Kernel, arithmetic};
use crate::online::{Outline, Scope};

#[derive(Clone, Debug)]
pub struct Formula {
    root: Node,
    /// The numbers that it reads from outside the estimator: keys, constants, and extremes seen so far.
    pub given: Vec<Scalar>,
}

#[derive(Clone, Debug)]
enum Node {
    Given(usize),
    /// A given value that more data can move only towards the limit.
    Extreme {
        given: usize,
        limit: Option<f64>,
        is_max: bool,
    },
    Aggregate(Aggregate),
    Binary(Operator, Box<[Node; 2]>),
    /// A quotient by the count of its own rows, which is never near zero where there is a sum at all.
    Mean(Box<[Node; 2]>),
    Power(Box<Node>, f64),
    Curve(Curve, Box<Node>),
    /// To a multiple of the step.
    Round {
        value: Box<Node>,
        step: f64,
        round: fn(f64) -> f64,
    },
    Choice {
        test: Box<Test>,
        then: Box<Node>,
        otherwise: Option<Box<Node>>,
    },
}

#[derive(Clone, Copy, Debug)]
enum Curve {
    Negative,
    Abs,
    Exp,
    Ln,
    Log10,
}

#[derive(Clone, Debug)]
enum Test {
    IsNotNull(Node),
    /// Compares a difference with zero.
    Sign(Operator, Node),
}

#[derive(Clone, Copy, Default)]
pub struct Cell {
    pub value: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
}

impl Cell {
    pub fn relative_half_width(&self) -> Option<f64> {
        let half = (self.high? - self.low?) / 2.0;
        Some(if half == 0.0 { 0.0 } else { half / self.value?.abs() }).filter(|share| share.is_finite())
    }
}

pub struct Evidence<'a> {
    pub estimator: &'a dyn Estimator,
    pub confidence: f64,
    pub measures: usize,
    /// The values of [`Formula::given`], by row.
    pub given: Vec<Float64Array>,
}

impl Formula {
    /// `None` if no interval can be carried through `expr`.
    pub fn of(expr: &Expr, outline: &Outline, aggregates: &[Aggregate], scope: &Scope) -> Option<Self> {
        let mut reader = Reader { outline, aggregates, scope, given: Vec::new() };
        Some(Self { root: reader.read(expr)?, given: reader.given })
    }

    pub fn cell(&self, evidence: &Evidence, row: usize, group: usize) -> Cell {
        Site { evidence, row, group }.cell(&self.root)
    }
}

struct Reader<'a> {
    outline: &'a Outline,
    aggregates: &'a [Aggregate],
    scope: &'a Scope,
    given: Vec<Scalar>,
}

impl Reader<'_> {
    fn give(&mut self, expr: &Expr) -> Option<usize> {
        let layout = [self.outline.keys.as_slice(), &self.outline.aggregates].concat();
        self.given.push(self.scope.bind(expr, &layout).ok()?);
        Some(self.given.len() - 1)
    }

    fn boxed(&mut self, expr: &Expr) -> Option<Box<Node>> {
        self.read(expr).map(Box::new)
    }

    fn binary(&mut self, left: &Expr, op: Operator, right: &Expr) -> Option<Node> {
        Some(Node::Binary(op, Box::new([self.read(left)?, self.read(right)?])))
    }

    fn read(&mut self, expr: &Expr) -> Option<Node> {
        let data_type = self.scope.type_of(expr);
        let is_aggregate = |column| self.outline.aggregates.iter().any(|it| it.try_as_col() == Some(column));
        if !data_type.is_numeric() {
            return None;
        } else if !expr.column_refs().into_iter().any(is_aggregate) {
            return self.give(expr).map(Node::Given);
        } else if let Some((left, op, right)) = arithmetic(expr) {
            let is_smooth = op != Operator::Modulo && (op != Operator::Divide || data_type.is_floating());
            return self.binary(left, op, right).filter(|_| is_smooth);
        }
        Some(match (expr, Kernel::called_by(expr)) {
            (Expr::Column(_), _) => {
                match self.aggregates[self.outline.aggregates.iter().position(|it| it == expr)?] {
                    Aggregate::Min { floor, .. } => {
                        Node::Extreme { given: self.give(expr)?, limit: floor, is_max: false }
                    }
                    Aggregate::Max { ceiling, .. } => {
                        Node::Extreme { given: self.give(expr)?, limit: ceiling, is_max: true }
                    }
                    ref other => Node::Aggregate(other.clone()),
                }
            }
            (Expr::Cast(cast), _) => {
                let places = |of: &arrow::datatypes::DataType| match of {
                    arrow::datatypes::DataType::Decimal128(_, scale) => i32::from(*scale),
                    of if of.is_integer() => 0,
                    _ => i32::MAX,
                };
                let is_whole =
                    Kernel::called_by(&cast.expr).is_some_and(|(kernel, _)| kernel == Kernel::Nearest);
                if is_whole || places(&data_type) >= places(&self.scope.type_of(&cast.expr)) {
                    return self.read(&cast.expr);
                }
                Node::Round {
                    value: self.boxed(&cast.expr)?,
                    step: 10f64.powi(-places(&data_type)),
                    round: f64::round,
                }
            }
            (Expr::Negative(value), _) => Node::Curve(Curve::Negative, self.boxed(value)?),
            (Expr::Case(case), _) if case.expr.is_none() => self.choice(case, 0)?,
            (_, Some((Kernel::Mean, [sum, count]))) => {
                Node::Mean(Box::new([self.read(sum)?, self.read(count)?]))
            }
            (_, Some((Kernel::Nearest, [value]))) => {
                Node::Round { value: self.boxed(value)?, step: 1.0, round: f64::round_ties_even }
            }
            (Expr::ScalarFunction(call), _) => self.call(call.name(), &call.args)?,
            _ => return None,
        })
    }

    fn call(&mut self, name: &str, args: &[Expr]) -> Option<Node> {
        let constant =
            |expr: &Expr| self.scope.span(expr).filter(|_| !expr.any_column_refs()).map(|span| span.0);
        let second = args.get(1).map(constant);
        let value = self.boxed(args.first()?)?;
        let rounded = |value, places: f64, round| Node::Round { value, step: 10f64.powf(-places), round };
        Some(match (name, second) {
            ("abs", None) => Node::Curve(Curve::Abs, value),
            ("exp", None) => Node::Curve(Curve::Exp, value),
            ("ln", None) => Node::Curve(Curve::Ln, value),
            ("log" | "log10", None) => Node::Curve(Curve::Log10, value),
            ("sqrt", None) => Node::Power(value, 0.5),
            ("power", Some(exponent)) => Node::Power(value, exponent?),
            ("round", places) => rounded(value, places.unwrap_or(Some(0.0))?, f64::round),
            ("trunc", places) => rounded(value, places.unwrap_or(Some(0.0))?, f64::trunc),
            ("floor", None) => rounded(value, 0.0, f64::floor),
            ("ceil", None) => rounded(value, 0.0, f64::ceil),
            ("nullif", Some(_)) => {
                let test = Test::Sign(Operator::NotEq, self.binary(&args[0], Operator::Minus, &args[1])?);
                Node::Choice { test: Box::new(test), then: value, otherwise: None }
            }
            _ => return None,
        })
    }

    fn choice(&mut self, case: &Case, from: usize) -> Option<Node> {
        let (when, then) = &case.when_then_expr[from];
        let test = match &**when {
            Expr::IsNotNull(value) => Test::IsNotNull(self.read(value)?),
            Expr::BinaryExpr(compare) if holds(compare.op, 0.0).is_some() => {
                Test::Sign(compare.op, self.binary(&compare.left, Operator::Minus, &compare.right)?)
            }
            _ => return None,
        };
        let otherwise = match &case.else_expr {
            _ if from + 1 < case.when_then_expr.len() => Some(Box::new(self.choice(case, from + 1)?)),
            Some(value) => Some(self.boxed(value)?),
            None => None,
        };
        Some(Node::Choice { test: Box::new(test), then: self.boxed(then)?, otherwise })
    }
}

fn holds(op: Operator, difference: f64) -> Option<bool> {
    match op {
        Operator::Eq => Some(difference == 0.0),
        Operator::NotEq => Some(difference != 0.0),
        Operator::Lt => Some(difference < 0.0),
        Operator::LtEq => Some(difference <= 0.0),
        Operator::Gt => Some(difference > 0.0),
        Operator::GtEq => Some(difference >= 0.0),
        _ => None,
    }
}

/// A value, and how it moves with the measures.
#[derive(Clone)]
struct Point {
    value: f64,
    gradient: Vec<f64>,
    /// How far rounding may have moved it besides. Infinite where the gradient is not to be trusted.
    slack: f64,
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
}

impl Site<'_> {
    fn cell(&self, node: &Node) -> Cell {
        match node {
            Node::Extreme { given, limit, is_max } => {
                let seen = self.given(*given);
                let limit = seen
                    .zip(*limit)
                    .map(|(seen, limit)| if *is_max { limit.max(seen) } else { limit.min(seen) });
                if *is_max {
                    Cell { value: seen, low: seen, high: limit }
                } else {
                    Cell { value: seen, low: limit, high: seen }
                }
            }
            // Both ends may round to one number, which would claim a certainty that the sample does not have.
            Node::Round { value, step, round } => {
                let (cell, to_step) = (self.cell(value), |value: f64| rounded(value, *step, *round));
                Cell {
                    value: cell.value.map(to_step),
                    low: cell.low.map(|low| low.min(to_step(low))),
                    high: cell.high.map(|high| high.max(to_step(high))),
                }
            }
            _ => {
                let Some(point) = self.point(node).filter(|point| point.value.is_finite()) else {
                    return Cell::default();
                };
                let half = self.half_width(&point).filter(|_| !point.is_constant());
                let bound = |sign: f64| half.map(|half| point.value + sign * half);
                Cell { value: Some(point.value), low: bound(-1.0), high: bound(1.0) }
            }
        }
    }

    fn half_width(&self, point: &Point) -> Option<f64> {
        let Evidence { estimator, confidence, .. } = self.evidence;
        let sampling = if point.is_constant() {
            0.0
        } else {
            estimator.half_width(self.group, &point.gradient, *confidence)?
        };
        Some(sampling + point.slack).filter(|half| half.is_finite())
    }

    /// Whether its half-width is within this share of its size.
    fn is_within(&self, point: &Point, share: f64) -> bool {
        self.half_width(point).is_some_and(|half| half <= share * point.value.abs())
    }

    fn given(&self, at: usize) -> Option<f64> {
        let values = &self.evidence.given[at];
        values.is_valid(self.row).then(|| values.value(self.row))
    }

    fn constant(&self, value: f64) -> Point {
        Point { value, gradient: vec![0.0; self.evidence.measures], slack: 0.0 }
    }

    fn total(&self, measure: usize) -> Point {
        let mut point = self.constant(self.evidence.estimator.total(self.group, measure));
        point.gradient[measure] = 1.0;
        point
    }

    /// `None` is NULL.
    fn point(&self, node: &Node) -> Option<Point> {
        Some(match node {
            Node::Given(at) => self.constant(self.given(*at)?),
            Node::Extreme { given, .. } => self.constant(self.given(*given)?).trusted_if(false),
            Node::Aggregate(aggregate) => self.aggregate(aggregate)?,
            Node::Mean(parts) => self.point(&parts[0])?.apply(Operator::Divide, self.point(&parts[1])?),
            Node::Binary(op, operands) => {
                let (left, right) = (self.point(&operands[0])?, self.point(&operands[1])?);
                let trusted = *op != Operator::Divide || self.is_within(&right, NEARLY_STRAIGHT);
                left.apply(*op, right).trusted_if(trusted)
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
            Aggregate::Sum { sum, count, scale } => {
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
            Aggregate::Min { .. } | Aggregate::Max { .. } => None,
        }
    }
}

/// The relative half-width within which a curve such as `1 / x` is close enough to its tangent.
const NEARLY_STRAIGHT: f64 = 0.25;

fn rounded(value: f64, step: f64, round: fn(f64) -> f64) -> f64 {
    if step < 1.0 {
        round(value * step.recip().round()) / step.recip().round()
    } else {
        round(value / step) * step
    }
}
