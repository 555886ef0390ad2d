//! Intervals for expressions over aggregates, by the delta method.
//!
//! An expression is evaluated together with its gradient in the measures. The estimator knows their
//! covariances, and turns a gradient into a half-width. For `SUM(a) / SUM(b)` with totals 60 and 20, the value
//! is 3 and the gradient (1/20, -3/20).
//!
//! A straight line stands for the function only while the sample is sure of the function's shape. So there is
//! no interval while a denominator may be near zero, and that of a CASE spans both branches while it could go either way.
//!
//! No interval goes beyond [what is certain](super::certain), and those bounds are stated where there is no other.

use arrow::array::{Array, Float64Array};
pub use ballpark_estimate::SURE;
use ballpark_estimate::{Ends, Estimator, Width, sure_half_widths};
use datafusion::logical_expr::Operator;

use super::formula::{Curve, Formula, Node, Test, holds};
use super::luck::Confidence;
use super::{Aggregate, certain};

/// The relative half-width within which a curve such as `1 / x` is close enough to its tangent.
const NEARLY_STRAIGHT: f64 = 0.25;
/// An interval that only just meets that condition gains so many times its width.
const FOR_NO_LEAD: f64 = 2.0;
const ROUNDING: f64 = 1e-6;
/// The confidence of so wide an interval.
const ONE_STANDARD_ERROR: f64 = 0.6827;
/// The half-widths by which a sign is [`SURE`], those of every other gate, and every slack are of at least this confidence.
pub const SURE_CONFIDENCE: f64 = 0.95;

/// Whether there is a value in the exact answer, or a NULL.
#[derive(Clone, Copy, PartialEq)]
pub enum Presence {
    Surely,
    Never,
    Unsure,
}

impl Presence {
    /// Of what will stay as it is.
    pub fn of(is_there: bool) -> Self {
        if is_there { Self::Surely } else { Self::Never }
    }
}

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
    /// Near a step they do so only by luck. So the next number is kept until it is [sure](SURE) not to be the one.
    pub fn rounded(self, (step, round): (f64, fn(f64) -> f64), confidence: f64, (least, most): Ends) -> Self {
        let to_step = |value: f64| rounded(value, step, round);
        let only = self.value.filter(|_| self.low.map(to_step) == self.high.map(to_step));
        let outward = |end: f64| {
            let Some(value) = only else { return to_step(end) };
            let reach = (sure_half_widths(confidence) * (end - value)).max(-step).min(step);
            to_step((value + reach).max(least.min(end)).min(most.max(end)))
        };
        Self {
            value: self.value.map(to_step),
            low: self.low.map(|low| low.min(outward(low))),
            high: self.high.map(|high| high.max(outward(high))),
            ..self
        }
    }

    /// How far its further bound is from its value.
    pub fn reach(&self) -> Option<Width> {
        let reach = f64::max(self.high? - self.value?, self.value? - self.low?);
        Some(Width { stated: reach, measured: (reach - self.widening).max(0.0) })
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
    /// Of each operand.
    pub presence: &'a dyn Fn(usize) -> Presence,
}

/// What a formula needs of an estimate that it takes in. The estimator knows the rest.
#[derive(Clone, Copy)]
pub struct Operand {
    pub value: Option<f64>,
    pub slack: f64,
    pub stray: f64,
    pub bias: f64,
    pub ends: Ends,
    /// Further out than those, where they are no more certain than an interval is.
    pub sure_ends: Ends,
}

impl<'a> Evidence<'a> {
    pub fn of_groups(
        estimator: &'a dyn Estimator,
        counted: &'a [Float64Array],
        given: &'a [Float64Array],
    ) -> Self {
        Self { estimator, counted, given, operands: &[], presence: &|_| Presence::Unsure }
    }

    pub fn cell(&self, formula: &Formula, row: usize, group: usize, confidence: Confidence) -> Cell {
        Site { evidence: self, row, group, confidence, goes_on: false }.cell(&formula.root)
    }

    /// For a step that goes on from it. With it comes what is certain of it.
    pub fn point(&self, node: &Node, row: usize, confidence: f64) -> Option<(Point, Ends)> {
        let site = Site { goes_on: true, ..self.site(row, confidence) };
        Some((site.point(node).filter(|point| point.value.is_finite())?, site.ends(node)))
    }

    /// Further out than the ends of [`Self::point`], where they rest on an operand's statistical bounds.
    pub fn sure_ends(&self, node: &Node, row: usize, confidence: f64) -> Ends {
        self.site(row, confidence).ends_from(node, |operand| operand.sure_ends)
    }

    pub fn presence(&self, node: &Node, row: usize, confidence: f64) -> Presence {
        self.site(row, confidence).presence(node)
    }

    fn site(&self, row: usize, confidence: f64) -> Site<'_> {
        let confidence = Confidence { of_means: confidence, of_totals: confidence };
        Site { evidence: self, row, group: row, confidence, goes_on: false }.for_gates()
    }
}

/// A value, and how it moves with the measures.
#[derive(Clone)]
pub struct Point {
    pub value: f64,
    pub gradient: Vec<f64>,
    /// How far it may be off besides, by rounding or as a percentile. Infinite where the gradient is not to be trusted.
    pub slack: f64,
    /// The part of its slack that is the product of two sampling errors, and so mostly cancels in a sum over many groups.
    pub stray: f64,
    /// By how much it is too high on average, for being a curve of estimates.
    pub bias: f64,
}

impl Point {
    /// A function of this point, with the given slope.
    fn map(mut self, value: f64, slope: f64) -> Self {
        self.gradient.iter_mut().for_each(|part| *part *= slope);
        let scaled = |part: f64| if part == 0.0 { 0.0 } else { part * slope };
        let (slack, stray) = (scaled(self.slack).abs(), scaled(self.stray).abs());
        Self { value, slack, stray, bias: scaled(self.bias), ..self }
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
        sum.stray += other.stray;
        sum.bias += other.bias;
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

    fn is_exact(&self) -> bool {
        self.is_constant() && self.slack == 0.0
    }
}

/// One group, which is one row of the given values.
#[derive(Clone, Copy)]
struct Site<'a> {
    evidence: &'a Evidence<'a>,
    row: usize,
    group: usize,
    confidence: Confidence,
    /// Whether an outer query goes on from its points.
    goes_on: bool,
}

impl Site<'_> {
    fn cell(&self, node: &Node) -> Cell {
        match node {
            Node::Extreme { given, .. } => self
                .given(*given)
                .map_or_else(Cell::default, |seen| Cell::around(seen, None, self.ends(node))),
            &Node::Aggregate(Aggregate::Percentile { distribution, p, .. }) => {
                let found = self.evidence.estimator.percentile(
                    self.group,
                    distribution,
                    p,
                    self.confidence.of_totals,
                );
                found.map_or_else(Cell::default, |it| Cell {
                    value: Some(it.value),
                    low: it.low,
                    high: it.high,
                    widening: 0.0,
                })
            }
            Node::Round { value, step, round } => {
                self.cell(value).rounded((*step, *round), self.confidence.of_means, self.ends(value))
            }
            _ => match self.for_gates().point(node).filter(|point| point.value.is_finite()) {
                Some(point) => Cell::around(point.value, self.half_width(&point), self.ends(node)),
                None => Cell::default(),
            },
        }
    }

    fn ends(&self, node: &Node) -> Ends {
        self.ends_from(node, |operand| operand.ends)
    }

    fn ends_from(&self, node: &Node, ends: fn(&Operand) -> Ends) -> Ends {
        let Evidence { counted, operands, .. } = self.evidence;
        let counted = |measure: usize| counted[measure].value(self.group);
        let (ends, sure_ends) = (|at: usize| ends(&operands[at]), |at: usize| operands[at].sure_ends);
        certain::ends(node, &counted, &|at| self.given(at), [&ends, &sure_ends])
    }

    fn half_width(&self, point: &Point) -> Option<Width> {
        let sampling = if point.is_constant() {
            Width::default()
        } else {
            let Confidence { of_means, of_totals } = self.confidence;
            let at = |confidence| self.evidence.estimator.half_width(self.group, &point.gradient, confidence);
            if of_means == of_totals || !self.is_mean(point) {
                at(of_totals)?
            } else {
                let share = self.correlation_with_size(point).map_or(1.0, f64::abs);
                at(of_means)?.zip(at(of_totals)?, |plain, picked| plain + share * (picked - plain))
            }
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

    /// Of its error with that of the group's joined rows.
    fn correlation_with_size(&self, point: &Point) -> Option<f64> {
        let size = self.total(0);
        let errors = self.standard_error(&point.gradient)? * self.standard_error(&size.gradient)?;
        Some(if errors == 0.0 { 0.0 } else { (self.covariance(point, &size)? / errors).clamp(-1.0, 1.0) })
    }

    /// Of two errors, as far as the sample shows.
    fn covariance(&self, a: &Point, b: &Point) -> Option<f64> {
        let (of_a, of_b) = (self.standard_error(&a.gradient)?, self.standard_error(&b.gradient)?);
        if of_a == 0.0 || of_b == 0.0 {
            return Some(0.0);
        }
        let variance = |sign: f64| {
            let both = a.gradient.iter().zip(&b.gradient).map(|(a, b)| a / of_a + sign * b / of_b);
            Some(self.standard_error(&Vec::from_iter(both))?.powi(2))
        };
        Some((variance(1.0)? - variance(-1.0)?) / 4.0 * of_a * of_b)
    }

    fn standard_error(&self, gradient: &[f64]) -> Option<f64> {
        Some(self.evidence.estimator.half_width(self.group, gradient, ONE_STANDARD_ERROR)?.measured)
    }

    /// Adds what a curve does to its bias, if a later step may ask for that.
    fn biased(&self, mut point: Point, by: impl FnOnce(&Point) -> Option<f64>) -> Point {
        if self.goes_on && !point.is_constant() {
            point.bias += by(&point).filter(|bias| bias.is_finite()).unwrap_or(0.0);
        }
        point
    }

    /// It strays from its tangent by the product of the two errors, whose mean is their covariance.
    fn product(&self, left: Point, right: Point) -> Point {
        let errors = [&left, &right].map(|factor| self.error(factor));
        let mut product = left.clone().apply(Operator::Multiply, right.clone());
        product.slack += errors[0] * errors[1];
        if !product.slack.is_finite() {
            return product;
        }
        product.stray += (errors[0] - left.slack) * (errors[1] - right.slack);
        self.biased(product, |_| self.covariance(&left, &right))
    }

    fn quotient(&self, dividend: Point, divisor: Point) -> Point {
        if !self.goes_on || divisor.is_constant() {
            return dividend.apply(Operator::Divide, divisor);
        }
        let quotient = dividend.apply(Operator::Divide, divisor.clone());
        self.biased(quotient, |it| Some(-self.covariance(it, &divisor)? / divisor.value))
    }

    /// Whether its half-width is within this share of its size.
    fn is_within(&self, point: &Point, share: f64) -> bool {
        self.half_width(point).is_some_and(|half| half.stated <= share * point.value.abs())
    }

    fn error(&self, point: &Point) -> f64 {
        self.half_width(point).map_or(f64::INFINITY, |half| half.stated)
    }

    fn has_sure_sign(&self, point: &Point) -> bool {
        self.for_sign(point).is_finite()
    }

    /// Every [point](Self::point) is worked out here. Its slack and its gates decide whether there is an interval at all,
    /// and the luck that this lets through is no less because a low confidence was asked for.
    fn for_gates(self) -> Self {
        let Confidence { of_means, of_totals } = self.confidence;
        let confidence =
            Confidence { of_means: of_means.max(SURE_CONFIDENCE), of_totals: of_totals.max(SURE_CONFIDENCE) };
        Site { confidence, ..self }
    }

    /// How many times as wide an interval must be, that is stated only while this has a sure sign.
    fn for_sign(&self, point: &Point) -> f64 {
        self.for_nearness_to_zero(point, SURE.recip())
    }

    /// Makes its interval so many times as wide.
    fn widened(&self, point: Point, times: f64) -> Point {
        match times {
            ..=1.0 => point,
            1.0..f64::INFINITY => Point { slack: point.slack + (times - 1.0) * self.error(&point), ..point },
            _ => point.trusted_if(false),
        }
    }

    /// How many times as wide an interval must be, for going along the tangent of a curve that is steep near zero.
    /// Infinite unless the argument is known to this `share`. One that only just is may owe that to an estimate that
    /// strayed from zero, or to a variance that came out low. That doubt ends at half the share.
    fn for_nearness_to_zero(&self, argument: &Point, share: f64) -> f64 {
        let (error, most) = (self.error(argument), share * argument.value.abs());
        let narrowness = (2.0 * error / most - 1.0).max(0.0);
        if error <= most { 1.0 + FOR_NO_LEAD * narrowness } else { f64::INFINITY }
    }

    /// How far from an argument its curve must be followed: through its slack, and through the luck that it is allowed.
    fn stretch(&self, argument: &Point, times: f64) -> f64 {
        let is_doubted = 1.0 < times && times.is_finite();
        argument.slack + if is_doubted { (times - 1.0) * self.error(argument) } else { 0.0 }
    }

    /// Unlike a sampling error, a slack is often used up to its very end, as by a count of "9 or 10" months. The
    /// tangent falls short there, so it is the steepest `slope` within the slack that counts.
    fn curved(&self, point: Point, value: f64, slope: impl Fn(f64) -> f64, times: f64) -> Point {
        let (x, slack) = (point.value, self.stretch(&point, times));
        let steepening = [x - slack, x + slack].map(|end| (slope(end) / slope(x)).abs());
        // Half the second derivative, times the variance.
        let curved = self.biased(point.map(value, slope(x)), |curved| {
            let error = self.standard_error(&curved.gradient)? / slope(x).abs();
            Some((slope(x + error) - slope(x - error)) * error / 4.0)
        });
        self.widened(curved, times * steepening.into_iter().fold(1.0, f64::max))
    }

    /// The same for a quotient.
    fn divided(&self, dividend: Point, divisor: Point, times: f64) -> Point {
        let slack = self.stretch(&divisor, times);
        let least = (divisor.value.abs() - slack).max(0.0);
        let steepening = if slack == 0.0 { 1.0 } else { divisor.value.abs() / least };
        self.widened(self.quotient(dividend, divisor), times * steepening)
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
            stray: 0.0,
            bias: 0.0,
        }
    }

    fn total(&self, measure: usize) -> Point {
        let mut point = self.constant(self.evidence.estimator.total(self.group, measure));
        point.gradient[measure] = 1.0;
        point
    }

    fn operand(&self, at: usize, value: f64) -> Point {
        let Operand { slack, stray, bias, .. } = self.evidence.operands[at];
        let mut point = Point { slack, stray, bias, ..self.constant(value) };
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
                let is_barely_met = self.half_width(&count).is_some_and(|half| half.unseen() > count.value);
                let most_overstated = count.value / self.ends(&parts[1]).0.max(0.0);
                let mut mean = self.divided(self.point(&parts[0])?, count, 1.0).trusted_if(trusted);
                // Such a group may have few more rows than were counted. The error of its sum is then shared among those.
                if is_barely_met {
                    let ((least, most), error) = (self.ends(node), self.error(&mean));
                    let reach = (mean.value - least).max(most - mean.value).min(most_overstated * error);
                    mean.slack += (reach - error).max(0.0);
                }
                mean
            }
            Node::Binary(Operator::Divide, operands) => {
                let (left, right) = (self.point(&operands[0])?, self.point(&operands[1])?);
                let times = self.for_nearness_to_zero(&right, NEARLY_STRAIGHT);
                self.divided(left, right, times)
            }
            Node::Binary(op, operands) => {
                let (left, right) = (self.point(&operands[0])?, self.point(&operands[1])?);
                match *op == Operator::Multiply && !left.is_exact() && !right.is_exact() {
                    true => self.product(left, right),
                    false => left.apply(*op, right),
                }
            }
            Node::Power(base, exponent) => self.power(self.point(base)?, *exponent),
            Node::Curve(curve, value) => {
                let point = self.point(value)?;
                let x = point.value;
                match curve {
                    Curve::Negative => point.map(-x, -1.0),
                    Curve::Abs if self.has_sure_sign(&point) => point.map(x.abs(), x.signum()),
                    // It errs by no more than its argument does, but nobody knows which way.
                    Curve::Abs => Point { slack: self.error(&point), ..self.constant(x.abs()) },
                    Curve::Exp => {
                        let trusted = self.error(&point) <= NEARLY_STRAIGHT;
                        self.curved(point, x.exp(), f64::exp, 1.0).trusted_if(trusted)
                    }
                    Curve::Ln | Curve::Log10 => {
                        let unit = if let Curve::Ln = curve { 1.0 } else { std::f64::consts::LOG10_E };
                        let times = self.for_nearness_to_zero(&point, NEARLY_STRAIGHT);
                        self.curved(point, unit * x.ln(), |x| unit / x, times)
                    }
                }
            }
            Node::Round { value, step, round } => {
                let point = self.point(value)?;
                let value = rounded(point.value, *step, *round);
                Point { value, slack: point.slack + step, ..point }
            }
            Node::Choice { test, then, otherwise } => {
                let (passes, times) = self.decide(test);
                let [taken, other] = branches(passes, then, otherwise);
                let taken = self.point(taken?)?;
                if times <= 1.0 {
                    return Some(taken);
                }
                let other = other.and_then(|other| self.point(other)).filter(|it| it.value.is_finite());
                if times.is_finite() {
                    // With nothing to span there was no interval until the test was sure, which may be by luck.
                    return Some(if other.is_some() { taken } else { self.widened(taken, times) });
                }
                let reach = |branch: &Point| (branch.value - taken.value).abs() + self.error(branch);
                let slack = other.map_or(f64::INFINITY, |other| reach(&other).max(reach(&taken)));
                Point { slack, ..self.constant(taken.value) }
            }
        })
    }

    fn power(&self, base: Point, exponent: f64) -> Point {
        let times = self.for_nearness_to_zero(&base, NEARLY_STRAIGHT / exponent.abs().max(1.0));
        let value = base.value.powf(exponent);
        self.curved(base, value, |x| exponent * x.powf(exponent - 1.0), times)
    }

    /// What the test says now, and the [allowance](Self::for_sign) for that. It is infinite unless more data is all but
    /// sure not to change the outcome.
    fn decide(&self, test: &Test) -> (bool, f64) {
        let sure_if = |is_sure| if is_sure { 1.0 } else { f64::INFINITY };
        let (Test::IsNotNull(node) | Test::Sign(_, node)) = test;
        match (test, self.point(node)) {
            (_, None) => (false, sure_if(self.presence(node) == Presence::Never)),
            (Test::IsNotNull(_), Some(_)) => (true, sure_if(self.presence(node) == Presence::Surely)),
            (&Test::Sign(op, _), Some(point)) => {
                let (outcome, (low, high)) =
                    (holds(op, point.value), self.ends_from(node, |it| it.sure_ends));
                let is_certain =
                    [low, high, low.max(0.0).min(high)].iter().all(|&it| holds(op, it) == outcome);
                // A statistical bound may be clear of zero by luck, just as an interval may.
                let (least, most) = self.ends(node);
                let is_soft = if low > 0.0 { least > low } else { most < high && high < 0.0 };
                let times = match is_certain {
                    true if is_soft => self.for_sign(&point).min(1.0 + FOR_NO_LEAD),
                    true => 1.0,
                    false => self.for_sign(&point),
                };
                (outcome == Some(true), times)
            }
        }
    }

    fn presence(&self, node: &Node) -> Presence {
        match node {
            Node::Given(at) => Presence::of(self.given(*at).is_some()),
            // Further rows may give an aggregate a value, but cannot take it away.
            Node::Extreme { .. } | Node::Aggregate(_) => {
                self.point(node).map_or(Presence::Unsure, |_| Presence::Surely)
            }
            Node::Operand(at) => (self.evidence.presence)(*at),
            Node::OperandOrZero(_) => Presence::Surely,
            Node::Binary(_, parts) | Node::Mean(parts) => {
                match parts.each_ref().map(|it| self.presence(it)) {
                    [Presence::Never, _] | [_, Presence::Never] => Presence::Never,
                    [Presence::Surely, Presence::Surely] => Presence::Surely,
                    _ => Presence::Unsure,
                }
            }
            Node::Power(value, _) | Node::Curve(_, value) | Node::Round { value, .. } => self.presence(value),
            Node::Choice { test, then, otherwise } => {
                let (passes, times) = self.decide(test);
                let [taken, other] = branches(passes, then, otherwise);
                let of = |branch: Option<&Node>| branch.map_or(Presence::Never, |it| self.presence(it));
                Some(of(taken))
                    .filter(|&taken| times.is_finite() || taken == of(other))
                    .unwrap_or(Presence::Unsure)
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
            Aggregate::Variance { count, sum, squares, scale, of_sample, root, .. } => {
                let (n, scale) = (self.total(count), scale.unwrap_or(0));
                let freedom = n.clone().apply(Operator::Minus, self.constant(f64::from(u8::from(of_sample))));
                // One row stands for many, but may be the only one.
                if freedom.value <= 0.0 || of_sample && self.evidence.counted[count].value(self.group) < 2.0 {
                    return None;
                }
                let (sum, squares) = (unscaled(sum, scale), unscaled(squares, 2 * scale));
                let noise = squares.value / freedom.value * 1e-12;
                let mean = sum.clone().apply(Operator::Divide, n.clone());
                let of_mean = sum.clone().apply(Operator::Multiply, sum).apply(Operator::Divide, n);
                let variance = self.quotient(squares.apply(Operator::Minus, of_mean), freedom);
                let mut variance =
                    self.biased(variance, |_| Some(-self.standard_error(&mean.gradient)?.powi(2)));
                (variance.value, variance.slack) = (variance.value.max(0.0), noise);
                // A sample that has missed the tail gives a small variance and is sure of it.
                let trusted = self.is_within(&variance, NEARLY_STRAIGHT);
                Some(if root { self.power(variance, 0.5) } else { variance }.trusted_if(trusted))
            }
            Aggregate::Min { .. }
            | Aggregate::Max { .. }
            | Aggregate::Provisional { .. }
            | Aggregate::Withheld
            | Aggregate::Distinct { .. }
            | Aggregate::Percentile { .. } => None,
        }
    }
}

/// The one that is taken, and the other.
fn branches<'a>(passes: bool, then: &'a Node, otherwise: &'a Option<Box<Node>>) -> [Option<&'a Node>; 2] {
    if passes { [Some(then), otherwise.as_deref()] } else { [otherwise.as_deref(), Some(then)] }
}

pub fn rounded(value: f64, step: f64, round: fn(f64) -> f64) -> f64 {
    if step < 1.0 {
        round(value * step.recip().round()) / step.recip().round()
    } else {
        round(value / step) * step
    }
}
