//! A column of an outer query, and expressions over such columns.

use std::cell::RefCell;
use std::rc::Rc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, UInt32Array, new_null_array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Float64Type};
use ballpark_estimate::{Deviation, Ends, Estimator, Width};
use ballpark_sql::columns::Columns;
use ballpark_sql::{Planned, Scalar};
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;

use super::Context;
use crate::Outline;
use crate::certain::ANYTHING;
use crate::delta::{Cell, Evidence, Operand, Presence, SURE, rounded};
use crate::formula::{Curve, Formula, Node, Test};

/// Why a column has no interval, as a clause.
pub type Doubt = &'static str;

const NOT_SMOOTH: Doubt = "no interval can be carried through its expression";
const ON_UNMATCHED: Doubt = "it depends on whether a row has a partner, which may not have been seen yet";

#[derive(Clone)]
pub struct Column {
    /// Of its SQL type.
    pub values: ArrayRef,
    pub kind: Kind,
}

#[derive(Clone)]
pub enum Kind {
    Certain,
    /// Zero or NULL in every row, seen or not.
    Nothing,
    /// A key that is taken from another row, which may prove to be the wrong one. True in the rows where it will not.
    Provisional(BooleanArray),
    Estimated(Estimated),
}

#[derive(Clone)]
pub struct Estimated {
    /// By row. `None` is NULL.
    pub quantity: Rc<dyn Fn(usize) -> Option<Quantity>>,
    /// By row.
    pub presence: Rc<dyn Fn(usize) -> Presence>,
    /// Present if it is linear in the groups' totals, and so next to nothing in a row that has not been seen.
    pub total: Option<Total>,
    pub doubt: Option<Doubt>,
    /// Its bounds lie half a place beyond the ranks that it may have.
    pub is_rank: bool,
    /// Whether it is made of the rows' MIN and MAX alone, which no sample makes precise.
    pub is_extreme: bool,
    /// By row, if a window has made it: the worst relative half-width of the estimates that order that.
    pub ordered_by: Option<Rc<dyn Fn(usize) -> Option<Width>>>,
}

#[derive(Clone)]
pub struct Total {
    /// How far the rows that have not been seen may be from zero, all together.
    pub unseen: Deviation,
    /// Whether a row is missing only if its total is unseen too. A join may drop a large row for want of its partner.
    pub can_be_summed: bool,
    /// Whether it is NULL only if nothing has been added to it. `a + b` is NULL though `a` is large.
    pub null_is_empty: bool,
}

#[derive(Clone)]
pub struct Quantity {
    pub value: f64,
    pub deviation: Deviation,
    /// How far it may be off besides. Infinite where the deviation is not to be trusted.
    pub slack: f64,
    /// As [`Point::stray`](crate::delta::Point::stray).
    pub stray: f64,
    /// As [`Point::bias`](crate::delta::Point::bias).
    pub bias: f64,
    pub ends: Ends,
    /// Whether its low end and its high one are statistical bounds, and so no more certain than its slack.
    pub is_soft: [bool; 2],
    /// Left to the last, so that an interval is rounded outward and no further.
    pub rounding: Option<Rounding>,
}

/// To a multiple of the step.
type Rounding = (f64, fn(f64) -> f64);

impl Kind {
    pub fn provisional(rows: usize, is_settled: impl Fn(usize) -> bool) -> Self {
        Self::Provisional((0..rows).map(|row| Some(is_settled(row))).collect())
    }
}

impl Quantity {
    pub fn new(value: f64, deviation: Deviation, slack: f64, ends: Ends) -> Self {
        Self { value, deviation, slack, stray: 0.0, bias: 0.0, ends, is_soft: [false; 2], rounding: None }
    }

    pub fn within(value: f64, ends: Ends) -> Self {
        Self::new(value, Deviation::default(), (value - ends.0).max(ends.1 - value), ends)
    }

    /// Its slack was worked out for the confidence that was `asked`. Nothing in it grows faster than `ln(1 / α)`.
    pub fn cell(&self, confidence: f64, asked: f64) -> Cell {
        let growth = ((1.0 - confidence).ln() / (1.0 - asked).ln()).max(1.0);
        let (slack, ends) = (self.slack * growth, self.stretched(growth));
        let rounding = if self.deviation.terms() > 0 { 1e-12 * self.value.abs() } else { 0.0 };
        let half =
            self.deviation.half_width(confidence).map(|width| width.map(|half| half + slack + rounding));
        let cell = Cell::around(self.value, half.filter(|half| half.stated.is_finite()), ends);
        self.rounding.map_or(cell, |(step, round)| {
            cell.rounded((step, round), confidence, self.stretched(SURE * growth))
        })
    }

    /// Its ends, with the soft ones so many times as far from its value.
    fn stretched(&self, times: f64) -> Ends {
        let end = |end: f64, is_soft: bool| match is_soft && times > 1.0 {
            true => self.value + times * (end - self.value),
            false => end,
        };
        (end(self.ends.0, self.is_soft[0]), end(self.ends.1, self.is_soft[1]))
    }

    /// For a step that goes on from it.
    pub fn rounded(self) -> Self {
        let Some((step, round)) = self.rounding else { return self };
        let to_step = |value| rounded(value, step, round);
        let ends = (to_step(self.ends.0), to_step(self.ends.1));
        Self { value: to_step(self.value), slack: self.slack + step, ends, rounding: None, ..self }
    }
}

impl Total {
    pub fn of(unseen: Deviation) -> Self {
        Self { unseen, can_be_summed: true, null_is_empty: true }
    }

    /// Of a column that is this in some rows and that in others.
    pub fn either(&self, other: &Self) -> Self {
        Self {
            unseen: self.unseen.either(&other.unseen),
            can_be_summed: self.can_be_summed && other.can_be_summed,
            null_is_empty: self.null_is_empty && other.null_is_empty,
        }
    }

    pub fn times(&self, times: f64) -> Self {
        Self { unseen: self.unseen.times(times), ..*self }
    }
}

impl Estimated {
    /// Once the work is no longer wanted, every row is NULL.
    pub fn new(
        context: &Rc<Context>,
        quantity: impl Fn(usize) -> Option<Quantity> + 'static,
        presence: impl Fn(usize) -> Presence + 'static,
    ) -> Self {
        let (quantity, presence) =
            (remembered(context, None, quantity), remembered(context, Presence::Unsure, presence));
        Self {
            quantity,
            presence,
            total: None,
            doubt: None,
            is_rank: false,
            is_extreme: false,
            ordered_by: None,
        }
    }

    /// Values that owe nothing to a sample, or with a `doubt`, values of which nothing more is known.
    pub fn given(values: &ArrayRef, doubt: Option<Doubt>) -> Self {
        let (nulls, values) = (values.logical_nulls(), floats(values));
        let quantity = move |row| {
            let value = values.is_valid(row).then(|| values.value(row))?;
            Some(Quantity::within(value, if doubt.is_some() { ANYTHING } else { (value, value) }))
        };
        let presence = move |row| match doubt {
            Some(_) => Presence::Unsure,
            None => Presence::of(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))),
        };
        Self {
            quantity: Rc::new(quantity),
            presence: Rc::new(presence),
            total: None,
            doubt,
            is_rank: false,
            is_extreme: false,
            ordered_by: None,
        }
    }
}

/// Several columns may ask for one row in turn, so the last is remembered.
fn remembered<T: Clone + 'static>(
    context: &Rc<Context>,
    unwanted: T,
    of_row: impl Fn(usize) -> T + 'static,
) -> Rc<dyn Fn(usize) -> T> {
    let (context, last) = (context.clone(), RefCell::new((usize::MAX, unwanted.clone())));
    Rc::new(move |row| {
        if last.borrow().0 != row {
            last.replace((row, (context.stop)().map_or_else(|_| unwanted.clone(), |()| of_row(row))));
        }
        last.borrow().1.clone()
    })
}

impl Column {
    pub fn rough(values: ArrayRef, doubt: Doubt) -> Self {
        Self { kind: Kind::Estimated(Estimated::given(&values, Some(doubt))), values }
    }

    pub fn is_certain(&self) -> bool {
        matches!(self.kind, Kind::Certain | Kind::Nothing)
    }

    /// Whether this row has the very value that it will have in the end.
    pub fn is_settled(&self, row: usize) -> bool {
        match &self.kind {
            Kind::Provisional(settled) => settled.is_valid(row) && settled.value(row),
            _ => self.is_certain(),
        }
    }

    pub fn estimated(&self) -> Option<&Estimated> {
        if let Kind::Estimated(estimated) = &self.kind { Some(estimated) } else { None }
    }

    /// Whatever its kind.
    pub fn as_estimate(&self) -> Estimated {
        match &self.kind {
            Kind::Estimated(estimated) => estimated.clone(),
            Kind::Certain => Estimated::given(&self.values, None),
            Kind::Nothing => Estimated {
                total: Some(Total::of(Deviation::default())),
                ..Estimated::given(&self.values, None)
            },
            Kind::Provisional(_) => Estimated::given(&self.values, Some(ON_UNMATCHED)),
        }
    }

    pub fn take(&self, rows: &UInt32Array) -> Planned<Self> {
        ballpark_memory::afford(rows.len() * size_of::<i128>())?;
        let mut kind = self.kind.clone();
        match &mut kind {
            Kind::Estimated(Estimated { quantity, presence, ordered_by, .. }) => {
                let rows = rows.clone();
                let was = move |row| rows.is_valid(row).then(|| rows.value(row) as usize);
                if let Some(error) = ordered_by {
                    let (of_source, was) = (error.clone(), was.clone());
                    *error = Rc::new(move |row| of_source(was(row)?));
                }
                let (source, of_source, also_was) = (quantity.clone(), presence.clone(), was.clone());
                *quantity = Rc::new(move |row| source(was(row)?));
                *presence = Rc::new(move |row| also_was(row).map_or(Presence::Unsure, &*of_source));
            }
            Kind::Provisional(settled) => *settled = take(settled, rows, None)?.as_boolean().clone(),
            Kind::Certain | Kind::Nothing => {}
        }
        Ok(Self { values: take(&self.values, rows, None)?, kind })
    }

    /// `expr` over so many rows of the columns that it reads, which `scope` knows by these names.
    pub fn computed(
        context: &Rc<Context>,
        (expr, scope): (&Expr, &Columns),
        read: Vec<(Expr, Self)>,
        rows: usize,
    ) -> Planned<Self> {
        let (estimated, given): (Vec<_>, Vec<_>) =
            read.into_iter().partition(|it| it.1.estimated().is_some());
        let names = |columns: &[(Expr, Self)]| columns.iter().map(|it| it.0.clone()).collect();
        let outline = Outline { keys: names(&given), aggregates: names(&estimated), ..Outline::default() };
        let columns = given.iter().chain(&estimated).map(|it| &it.1).collect_vec();
        let evaluate = |scalar: &Scalar, rows: usize| {
            let arguments = scalar.columns().iter().map(|&at| columns[at].values.clone()).collect();
            // A count that is zero so far may be a divisor. Only the exact answer may fail by it.
            scalar.evaluate(arguments, rows).unwrap_or_else(|_| new_null_array(scalar.data_type(), rows))
        };
        let values = evaluate(&scope.bind(expr, &outline.layout())?, rows);
        let is_provisional = given.iter().any(|it| !it.1.is_certain());
        if estimated.is_empty() {
            let is_nothing = |value: &datafusion::common::ScalarValue| {
                value.is_null() || scope.span(expr) == Some((0.0, 0.0))
            };
            let is_cast_of_nothing = matches!((expr, &columns[..]), (Expr::Cast(cast), [Self { kind: Kind::Nothing, .. }]) if cast.expr.try_as_col().is_some());
            let kind = match expr.as_literal().is_some_and(is_nothing) || is_cast_of_nothing {
                true => Kind::Nothing,
                false if is_provisional => {
                    Kind::provisional(rows, |row| columns.iter().all(|it| it.is_settled(row)))
                }
                false => Kind::Certain,
            };
            return Ok(Self { values, kind });
        }
        let Some(formula) = Formula::of(expr, &outline, &[], scope).filter(|_| !is_provisional) else {
            return Ok(Self::rough(values, if is_provisional { ON_UNMATCHED } else { NOT_SMOOTH }));
        };
        let operands = estimated.iter().map(|it| it.1.as_estimate()).collect_vec();
        let constant = |at: usize| {
            let scalar = Some(&formula.given[at]).filter(|scalar| scalar.columns().is_empty())?;
            Some(floats(&evaluate(scalar, 1)).iter().next()?.unwrap_or(0.0))
        };
        let total = total(&formula.root, &operands, &constant);
        let doubt = operands.iter().find_map(|operand| operand.doubt);
        let is_rank = operands.iter().all(|operand| operand.is_rank);
        let is_extreme = operands.iter().all(|operand| operand.is_extreme);
        let given = formula.given.iter().map(|scalar| floats(&evaluate(scalar, rows))).collect_vec();
        let (name, confidence) = (context.name(), context.confidence);
        let (root, operands, given) = (Rc::new(formula.root), Rc::new(operands), Rc::new(given));
        let presence = {
            let (root, operands, given) = (root.clone(), operands.clone(), given.clone());
            move |row| {
                let presence =
                    |evidence: &Evidence, _: &Deviations| evidence.presence(&root, row, confidence);
                with_evidence(&operands, &given, (name, row), presence)
            }
        };
        let quantity = move |row| apply(&root, &operands, &given, (name, row), confidence);
        let estimated =
            Estimated { total, doubt, is_rank, is_extreme, ..Estimated::new(context, quantity, presence) };
        Ok(Self { values, kind: Kind::Estimated(estimated) })
    }
}

/// Anything that is not a number is NULL.
pub fn floats(values: &ArrayRef) -> Float64Array {
    let is_number = values.data_type().is_numeric() || *values.data_type() == DataType::Boolean;
    let floats = is_number.then(|| cast(values, &DataType::Float64).ok()).flatten();
    floats.map_or_else(|| Float64Array::new_null(values.len()), |it| it.as_primitive::<Float64Type>().clone())
}

/// The chain rule, for one row.
fn apply(
    node: &Node,
    operands: &[Estimated],
    given: &[Float64Array],
    (name, row): (u64, usize),
    confidence: f64,
) -> Option<Quantity> {
    if let Node::Round { value, step, round } = node {
        let quantity = apply(value, operands, given, (name, row), confidence)?.rounded();
        return Some(Quantity { rounding: Some((*step, *round)), ..quantity });
    }
    with_evidence(operands, given, (name, row), |evidence, deviations| {
        let (point, ends) = evidence.point(node, row, confidence)?;
        let sure = evidence.sure_ends(node, row, confidence);
        let is_soft = [sure.0 < ends.0, sure.1 > ends.1];
        let deviation = deviations.combined(&point.gradient);
        Some(Quantity {
            is_soft,
            stray: point.stray,
            bias: point.bias,
            ..Quantity::new(point.value, deviation, point.slack, ends)
        })
    })
}

/// Asks something of what the operands say in one row.
fn with_evidence<T>(
    operands: &[Estimated],
    given: &[Float64Array],
    (name, row): (u64, usize),
    ask: impl FnOnce(&Evidence, &Deviations) -> T,
) -> T {
    let presence = &|at: usize| (operands[at].presence)(row);
    let null =
        |slack| Operand { value: None, slack, stray: 0.0, bias: 0.0, ends: ANYTHING, sure_ends: ANYTHING };
    let operand = |(at, of): (usize, &Estimated)| match ((of.quantity)(row).map(Quantity::rounded), &of.total)
    {
        (Some(quantity), _) => {
            let sure_ends = quantity.stretched(SURE);
            let Quantity { value, deviation, slack, stray, bias, ends, .. } = quantity;
            (Operand { value: Some(value), slack, stray, bias, ends, sure_ends }, deviation)
        }
        // The NULL may stand for a whole row that is missing.
        (None, Some(total)) if total.null_is_empty && total.can_be_summed => {
            (null(0.0), total.unseen.named((name, row, at)))
        }
        (None, _) => (null(f64::INFINITY), Deviation::default()),
    };
    let (operands, deviations): (Vec<_>, _) = operands.iter().enumerate().map(operand).unzip();
    let deviations = Deviations(deviations);
    ask(&Evidence { estimator: &deviations, counted: &[], given, operands: &operands, presence }, &deviations)
}

/// Those of a formula's operands, which stand where a block's formulas have their measures.
struct Deviations(Vec<Deviation>);

impl Deviations {
    fn combined(&self, gradient: &[f64]) -> Deviation {
        let mut sum = Deviation::default();
        self.0.iter().zip(gradient).for_each(|(deviation, &slope)| sum.add(deviation, slope));
        sum
    }
}

impl Estimator for Deviations {
    fn groups(&self) -> usize {
        1
    }

    fn total(&self, _: usize, _: usize) -> f64 {
        unreachable!("an operand comes with its value")
    }

    fn half_width(&self, _: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        self.combined(gradient).half_width(confidence)
    }
}

/// Sums, constant multiples and choices by key of totals are totals. A weight that differs by row is not bounded in the
/// rows that are unseen. `constant` gives zero for a NULL.
fn total(node: &Node, operands: &[Estimated], constant: &dyn Fn(usize) -> Option<f64>) -> Option<Total> {
    let of = |node| total(node, operands, constant);
    match node {
        Node::Operand(at) => operands[*at].total.clone(),
        Node::OperandOrZero(at) => operands[*at].total.clone().filter(|total| total.null_is_empty),
        Node::Given(at) => (constant(*at)? == 0.0).then(|| Total::of(Deviation::default())),
        Node::Curve(Curve::Negative, value) => Some(of(value)?.times(-1.0)),
        Node::Binary(op, sides) => match (op, &**sides) {
            (Operator::Multiply, [value, Node::Given(by)] | [Node::Given(by), value]) => {
                Some(of(value)?.times(constant(*by)?))
            }
            (Operator::Divide, [value, Node::Given(by)]) => Some(of(value)?.times(1.0 / constant(*by)?)),
            (Operator::Plus | Operator::Minus, [left, right]) => {
                let (mut sum, right) = (of(left)?, of(right)?);
                sum.unseen.add(&right.unseen, if *op == Operator::Plus { 1.0 } else { -1.0 });
                Some(Total {
                    can_be_summed: sum.can_be_summed && right.can_be_summed,
                    null_is_empty: false,
                    ..sum
                })
            }
            _ => None,
        },
        Node::Choice { test, then, otherwise: Some(otherwise) }
            if matches!(**test, Test::Sign(_, Node::Given(_))) =>
        {
            Some(of(then)?.either(&of(otherwise)?))
        }
        _ => None,
    }
}
