//! An expression over aggregates, in the few operations that an interval can be carried through.

use arrow::datatypes::DataType;
use ballpark_sql::Scalar;
use ballpark_sql::columns::Columns;
use ballpark_sql::dialect::{Kernel, arithmetic};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Operator, lit, when};

use super::Aggregate;
use crate::Outline;

#[derive(Clone, Debug)]
pub struct Formula {
    pub root: Node,
    /// The numbers that it reads from outside the estimator: keys, constants, and extremes seen so far.
    pub given: Vec<Scalar>,
}

#[derive(Clone, Debug)]
pub enum Node {
    Given(usize),
    /// A given value that more data can move only towards the limit.
    Extreme {
        given: usize,
        limit: Option<f64>,
        is_max: bool,
    },
    Aggregate(Aggregate),
    /// An estimate that an earlier step of an outer query has made.
    Operand(usize),
    /// The same, or zero while there is none.
    OperandOrZero(usize),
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
pub enum Curve {
    Negative,
    Abs,
    Exp,
    Ln,
    Log10,
}

#[derive(Clone, Debug)]
pub enum Test {
    IsNotNull(Node),
    /// Compares a difference with zero.
    Sign(Operator, Node),
}

impl Formula {
    /// `None` if no interval can be carried through `expr`. With no `aggregates`, those of the outline are operands.
    pub fn of(expr: &Expr, outline: &Outline, aggregates: &[Aggregate], scope: &Columns) -> Option<Self> {
        let mut reader = Reader { outline, aggregates, scope, given: Vec::new(), budget: 1_000 };
        Some(Self { root: reader.read(expr)?, given: reader.given })
    }

    /// Takes a sum to which nothing has been added for zero, and not for NULL, so that it has bounds.
    pub fn with_empty_sums(mut self) -> Self {
        fn fill(node: &mut Node) {
            match node {
                // Every query counts all its rows first.
                Node::Aggregate(Aggregate::Sum { count, .. }) => *count = 0,
                Node::Binary(op, sides) if *op != Operator::Divide => sides.iter_mut().for_each(fill),
                Node::Binary(_, sides) if matches!(sides[1], Node::Given(_)) => fill(&mut sides[0]),
                Node::Curve(_, value) | Node::Round { value, .. } => fill(value),
                _ => {}
            }
        }
        fill(&mut self.root);
        self
    }
}

struct Reader<'a> {
    outline: &'a Outline,
    aggregates: &'a [Aggregate],
    scope: &'a Columns,
    given: Vec<Scalar>,
    /// How many more nodes to read. NULLIF reads its argument twice, and may be nested.
    budget: usize,
}

impl Reader<'_> {
    fn give(&mut self, expr: &Expr) -> Option<usize> {
        self.given.push(self.scope.bind(expr, &self.outline.layout()).ok()?);
        Some(self.given.len() - 1)
    }

    fn boxed(&mut self, expr: &Expr) -> Option<Box<Node>> {
        self.read(expr).map(Box::new)
    }

    fn binary(&mut self, left: &Expr, op: Operator, right: &Expr) -> Option<Node> {
        Some(Node::Binary(op, Box::new([self.read(left)?, self.read(right)?])))
    }

    fn read(&mut self, expr: &Expr) -> Option<Node> {
        self.budget = self.budget.checked_sub(1)?;
        let data_type = self.scope.type_of(expr);
        if !data_type.is_numeric() {
            return None;
        } else if self.is_given(expr) {
            return self.give(expr).map(Node::Given);
        } else if let Some((left, op, right)) = arithmetic(expr) {
            let is_smooth = op != Operator::Modulo && (op != Operator::Divide || data_type.is_floating());
            return self.binary(left, op, right).filter(|_| is_smooth);
        }
        Some(match (expr, Kernel::called_by(expr)) {
            (Expr::Column(_), _) => {
                let at = self.outline.aggregates.iter().position(|it| it == expr)?;
                match self.aggregates.get(at) {
                    None => Node::Operand(at),
                    Some(&Aggregate::Min { floor, .. }) => {
                        Node::Extreme { given: self.give(expr)?, limit: floor, is_max: false }
                    }
                    Some(&Aggregate::Max { ceiling, .. }) => {
                        Node::Extreme { given: self.give(expr)?, limit: ceiling, is_max: true }
                    }
                    Some(&Aggregate::Distinct { ceiling, .. }) => {
                        Node::Extreme { given: self.give(expr)?, limit: ceiling, is_max: true }
                    }
                    Some(Aggregate::Provisional { .. } | Aggregate::Withheld) => return None,
                    Some(other) => Node::Aggregate(other.clone()),
                }
            }
            (Expr::Cast(cast), _) => {
                let places = |of: &DataType| match of {
                    DataType::Decimal128(_, scale) => i32::from(*scale),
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
            (Expr::Case(case), _) => self.choice(case)?,
            (_, Some((Kernel::Mean, [sum, count]))) => {
                Node::Mean(Box::new([self.read(sum)?, self.read(count)?]))
            }
            (_, Some((Kernel::Single | Kernel::TrySingle, [value]))) => self.read(value)?,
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
            ("round" | "round_float", places) => rounded(value, places.unwrap_or(Some(0.0))?, f64::round),
            ("trunc", places) => rounded(value, places.unwrap_or(Some(0.0))?, f64::trunc),
            ("floor", None) => rounded(value, 0.0, f64::floor),
            ("ceil", None) => rounded(value, 0.0, f64::ceil),
            ("greatest" | "least", Some(_)) if let [a, b] = args => {
                let wins = if name == "least" { a.clone().lt(b.clone()) } else { a.clone().gt(b.clone()) };
                let other = self.read(b)?;
                self.either(&b.clone().is_null().or(wins), *value, other)?
            }
            ("nullif", Some(_)) if args[1].as_literal().is_some_and(ScalarValue::is_null) => *value,
            ("nullif", Some(_)) => {
                let test = Test::Sign(Operator::NotEq, self.binary(&args[0], Operator::Minus, &args[1])?);
                Node::Choice { test: Box::new(test), then: value, otherwise: None }
            }
            _ => return None,
        })
    }

    fn choice(&mut self, case: &Case) -> Option<Node> {
        if let ([(test, then)], Some(otherwise)) = (&case.when_then_expr[..], &case.else_expr)
            && let (Expr::IsNotNull(tested), None, []) = (&**test, &case.expr, self.aggregates)
            && self.scope.span(otherwise) == Some((0.0, 0.0))
            && otherwise.as_literal().is_some()
            && let (Some(Node::Operand(a)), Some(Node::Operand(b))) = (self.read(tested), self.read(then))
            && a == b
        {
            return Some(Node::OperandOrZero(a));
        }
        let nothing = lit(ScalarValue::Float64(None));
        let mut node = self.read(case.else_expr.as_deref().unwrap_or(&nothing))?;
        for (test, then) in case.when_then_expr.iter().rev() {
            let test = case.expr.clone().map_or(*test.clone(), |value| (*value).eq(*test.clone()));
            let then = self.read(then)?;
            node = self.either(&test, then, node)?;
        }
        Some(node)
    }

    fn either(&mut self, test: &Expr, then: Node, otherwise: Node) -> Option<Node> {
        let test = match test {
            _ if self.is_given(test) => {
                let flag = when(test.clone(), lit(1)).otherwise(lit(0)).ok()?;
                Test::Sign(Operator::NotEq, self.read(&flag)?)
            }
            Expr::IsNotNull(value) => Test::IsNotNull(self.read(value)?),
            Expr::IsNull(value) => return self.either(&value.clone().is_not_null(), otherwise, then),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                // One branch is copied, so nested CASEs could multiply.
                self.budget /= 2;
                let second = self.either(right, then.clone(), otherwise.clone())?;
                return match op {
                    Operator::And => self.either(left, second, otherwise),
                    _ => self.either(left, then, second),
                };
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if holds(*op, 0.0).is_some() => {
                Test::Sign(*op, self.binary(left, Operator::Minus, right)?)
            }
            _ => return None,
        };
        Some(Node::Choice {
            test: Box::new(test),
            then: Box::new(then),
            otherwise: Some(Box::new(otherwise)),
        })
    }

    fn is_given(&self, expr: &Expr) -> bool {
        let is_aggregate = |column| self.outline.aggregates.iter().any(|it| it.try_as_col() == Some(column));
        !expr.column_refs().into_iter().any(is_aggregate)
    }
}

pub fn holds(op: Operator, difference: f64) -> Option<bool> {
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
