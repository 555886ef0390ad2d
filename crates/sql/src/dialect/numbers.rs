//! The type that DuckDB gives each exact number, and what follows from it.
//!
//! Ours do not show it. A product has more digits here, and one type stands for both DECIMAL(38, 0) and HUGEINT, which a sum
//! of integers is. Yet those two differ under `//`, in a median and in how a float is rounded to them. And where
//! decimals must share a type that would need over 38 digits, as beside any sum, DuckDB rounds places away.
//!
//! So its types are followed from the tables up, before `adapt` has added any cast. The types that are stored as texts are
//! followed along with them, for `logical_types`.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use ballpark_storage::LogicalType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Cast, Expr, LogicalPlan, Operator, Projection, Subquery, TryCast, Union, cast, lit,
};
use itertools::Itertools;

use super::adapt::constant;
use super::casts::{as_written, convert};
use super::logical_types;
use super::refusals::text_of;
use super::{ALL_PLACES, BARE_DECIMAL, BARE_PLACES, Kernel, SOUGHT, Spelling, digits, lost_places, type_of};
use crate::EXACT_SUM;
use crate::Reference;

/// The functions whose result has the type of their first argument.
const KEEP_THEIR_TYPE: [&str; 15] = [
    "abs",
    "any_value",
    "bit_and",
    "bit_or",
    "bit_xor",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "max",
    "min",
    "nth_value",
    "nullif",
    "quantile_disc",
    "sum",
];

/// The label of a value whose cast must cost it no places.
const KEPT_WHOLE: &str = "kept whole";

#[derive(Clone, Copy, PartialEq)]
enum Number {
    /// Of so many digits.
    Whole(i32),
    /// Of so many digits, and places among them.
    Decimal(i32, i32),
    Float,
    /// A NULL, or what is in quotes. It takes the type of its neighbours.
    Untyped,
    /// No number, but a time of day, a UUID or a list.
    StoredAsText(LogicalType),
    None,
}

use Number::{Decimal, Float, StoredAsText, Untyped, Whole};

const HUGEINT: Number = Whole(38);
const UUID: Number = StoredAsText(LogicalType::Uuid);

impl Number {
    fn of(stored: &DataType) -> Self {
        match digits(stored) {
            Some((all, places)) if stored.is_decimal() => Decimal(all, places),
            Some((all, _)) => Whole(all),
            _ if stored.is_integer() => Whole(20),
            _ if stored.is_floating() => Float,
            _ if stored.is_null() => Untyped,
            _ => Self::None,
        }
    }

    fn of_column(column: &FieldRef) -> Self {
        match LogicalType::of(column) {
            Some(LogicalType::HugeInt) => HUGEINT,
            Some(LogicalType::BareDecimal | LogicalType::Instant) | None => Self::of(column.data_type()),
            Some(other) => StoredAsText(other),
        }
    }

    fn stored_as_text(self) -> Option<LogicalType> {
        if let StoredAsText(of) = self { Some(of) } else { None }
    }

    fn written(value: &ScalarValue) -> Self {
        match *value {
            ScalarValue::Int64(Some(it)) if i32::try_from(it).is_ok() => Whole(10),
            ScalarValue::UInt64(_) | ScalarValue::Decimal128(_, 19.., 0) => HUGEINT,
            // The zero of `0.5` counts as a digit.
            ScalarValue::Decimal128(_, all @ ..38, places) if all as i8 == places => {
                Decimal(i32::from(all) + 1, places.into())
            }
            _ if value.data_type().is_string() => Untyped,
            _ => Self::of(&value.data_type()),
        }
    }

    /// The type of values one of which is chosen.
    fn beside(self, other: Self) -> Self {
        match (self, other) {
            (Untyped, it) | (it, Untyped) => it,
            (StoredAsText(_), _) if self == other => self,
            (Self::None | StoredAsText(_), _) | (_, Self::None | StoredAsText(_)) => Self::None,
            (Float, _) | (_, Float) => Float,
            (Whole(a), Whole(b)) => Whole(a.max(b)),
            (Whole(whole), Decimal(all, places)) | (Decimal(all, places), Whole(whole)) => {
                Decimal(all.max(whole + places).min(38), places)
            }
            (Decimal(a, of_a), Decimal(b, of_b)) => {
                let whole = (a - of_a).max(b - of_b);
                let places = of_a.max(of_b).min(38 - whole);
                Decimal(whole + places, places)
            }
        }
    }

    /// The type of the result of arithmetic.
    fn under(self, op: Operator, other: Self) -> Self {
        let parts = |number| match number {
            Whole(all) => Some((all, 0)),
            Decimal(all, places) => Some((all, places)),
            _ => None,
        };
        let (Decimal(..), Some((a, of_a)), Some((b, of_b))) = (self.beside(other), parts(self), parts(other))
        else {
            return self.beside(other);
        };
        let (whole, places) = ((a - of_a).max(b - of_b), of_a.max(of_b));
        match op {
            Operator::Multiply if a.max(b) <= 18 && of_a + of_b < 18 => Decimal((a + b).min(18), of_a + of_b),
            Operator::Multiply => Decimal((a + b).min(38), of_a + of_b),
            Operator::Modulo if whole + places > 38 => Float,
            Operator::Modulo => Decimal(whole + places, places),
            _ => Decimal((whole + places + 1).min(38), places),
        }
    }

    /// What a value of this type is first cast to, if it has more places than the type that it must share.
    fn rounded_for(self, common: Self) -> Option<DataType> {
        match (self, common) {
            (Decimal(_, places), Decimal(_, kept)) if kept < places => {
                Some(DataType::Decimal128(38, kept as i8))
            }
            _ => None,
        }
    }

    fn round(self, value: &mut Expr, common: Self) {
        self.rounded_for(common).inspect(|to| convert(value, to));
    }
}

/// Writes out what DuckDB's types imply. Returns the logical type of each column.
pub fn follow_numbers(plan: &mut LogicalPlan) -> Result<Vec<Option<LogicalType>>> {
    let logical = |of: Number| if of == HUGEINT { Some(LogicalType::HugeInt) } else { of.stored_as_text() };
    Ok(Follower::default().step(plan)?.into_iter().map(logical).collect())
}

#[derive(Default)]
struct Follower {
    /// The columns that the step in hand is given, after those of the steps whose subquery it is in.
    scopes: Vec<(DFSchema, Vec<Number>)>,
    /// The columns of each recursive CTE that it is in.
    turns: Vec<(String, Vec<Number>)>,
}

impl Follower {
    /// Returns the type of each column.
    fn step(&mut self, step: &mut LogicalPlan) -> Result<Vec<Number>> {
        ballpark_memory::carry_on()?;
        match step {
            LogicalPlan::Union(union) => self.union(union),
            LogicalPlan::RecursiveQuery(it) => {
                let first = self.step(Arc::make_mut(&mut it.static_term))?;
                self.turns.push((it.name.clone(), first.clone()));
                self.step(Arc::make_mut(&mut it.recursive_term))?;
                self.turns.pop();
                Ok(first)
            }
            LogicalPlan::TableScan(scan) if let Some(Reference { table, .. }) = Reference::of(scan) => {
                Ok(table.schema.fields().iter().map(Number::of_column).collect())
            }
            LogicalPlan::TableScan(scan)
                if let Some((_, turn)) = self.turns.iter().rfind(|it| it.0 == scan.table_name.table()) =>
            {
                Ok(turn.clone())
            }
            LogicalPlan::Values(it) => {
                self.scopes.push((DFSchema::empty(), Vec::new()));
                let columns = self.cells(&mut it.values, &it.schema);
                self.scopes.pop();
                columns
            }
            _ => self.computing(step),
        }
    }

    fn computing(&mut self, step: &mut LogicalPlan) -> Result<Vec<Number>> {
        let (mut given, mut made) = (Vec::new(), Vec::new());
        let followed = std::mem::take(step).map_children(|mut input| {
            given.extend(self.step(&mut input)?);
            Ok(Transformed::yes(input))
        });
        let followed = followed.data()?;
        let (names, inputs) = (NamePreserver::new(&followed), merge_schema(&followed.inputs()));
        let mut shared = None;
        // EXCEPT and INTERSECT, which have dropped their repeated rows before any could be rounded.
        if let LogicalPlan::Join(join) = &followed
            && join.null_equality == NullEquality::NullEqualsNull
        {
            let (left, right) = given.split_at(join.left.schema().fields().len().min(given.len()));
            if left
                .iter()
                .zip(right)
                .any(|(a, b)| a.rounded_for(a.beside(*b)).or(b.rounded_for(a.beside(*b))).is_some())
            {
                return not_impl_err!(
                    "the two sides of this EXCEPT or INTERSECT have too many digits for one type; cast one of them"
                );
            }
            shared = Some(
                left.iter()
                    .zip(right)
                    .map(|(a, b)| if *a == UUID { UUID } else { a.beside(*b) })
                    .collect_vec(),
            );
        }
        self.scopes.push((inputs, given));
        *step = followed
            .map_expressions(|mut expr| {
                let name = names.save(&expr);
                made.push(self.value(&mut expr)?);
                Ok(Transformed::yes(name.restore(expr)))
            })
            .data()?;
        let (inputs, given) = self.scopes.pop().unwrap_or_else(|| (DFSchema::empty(), Vec::new()));
        match step {
            LogicalPlan::Sort(_) if made.contains(&StoredAsText(LogicalType::Json)) => {
                logical_types::refuse_list()?
            }
            LogicalPlan::Join(join) => {
                // As in DuckDB, a set operation converts a text only to a UUID.
                let types = made
                    .iter()
                    .map(|of| of.stored_as_text().filter(|_| shared.is_none() || *of == UUID))
                    .tuples();
                for ((left, right), (of_left, of_right)) in join.on.iter_mut().zip(types) {
                    logical_types::compare(left, of_left, of_right, &inputs)?;
                    logical_types::compare(right, of_right, of_left, &inputs)?;
                }
            }
            _ => {}
        }
        let width = step.schema().fields().len();
        Ok(match &*step {
            _ if let Some(shared) = shared => shared,
            LogicalPlan::Projection(_) => made,
            LogicalPlan::Aggregate(_) if made.len() == width => made,
            LogicalPlan::Window(_) => [given, made].concat(),
            LogicalPlan::Aggregate(it) => {
                let keys = step.schema().columns().into_iter().take(width - it.aggr_expr.len());
                let keys = keys.map(|key| find(&key, &inputs, &given).unwrap_or(Whole(19)));
                keys.chain(made.drain(made.len() - it.aggr_expr.len()..)).collect()
            }
            _ if given.len() == width => given,
            _ => (step.schema().iter())
                .map(|it| find(&it.into(), &inputs, &given).unwrap_or(Number::of(it.1.data_type())))
                .collect(),
        })
    }

    fn union(&mut self, Union { inputs: branches, .. }: &mut Union) -> Result<Vec<Number>> {
        let branch = |rows: &mut Arc<LogicalPlan>| -> Result<Vec<Number>> {
            let types = self.step(Arc::make_mut(rows))?.into_iter().zip(rows.schema().fields());
            // Here what is in quotes is a text, and makes texts of its neighbours.
            Ok(types
                .map(|(of, it)| if of == Untyped && it.data_type().is_string() { Number::None } else { of })
                .collect())
        };
        let mut types: Vec<_> = branches.iter_mut().map(branch).try_collect()?;
        let uuids =
            types.iter().flat_map(|types| types.iter().positions(|of| *of == UUID)).unique().collect_vec();
        for (rows, types) in branches.iter_mut().zip(&mut types) {
            for &at in &uuids {
                if std::mem::replace(&mut types[at], UUID) != UUID {
                    logical_types::convert_to_uuid(rows, at)?;
                }
            }
        }
        let beside =
            |all: Vec<Number>, one: Vec<Number>| all.iter().zip(one).map(|(a, b)| a.beside(b)).collect();
        let common = types.iter().cloned().reduce(beside).unwrap_or_default();
        branches.iter_mut().zip(&types).try_for_each(|(rows, types)| round_rows(rows, types, &common))?;
        Ok(common)
    }

    fn cells(&mut self, rows: &mut [Vec<Expr>], schema: &DFSchemaRef) -> Result<Vec<Number>> {
        let column = |(at, field): (usize, &FieldRef)| {
            let mut cells = rows.iter_mut().map(|row| as_written(std::mem::take(&mut row[at]))).collect_vec();
            let types: Vec<_> = cells.iter_mut().map(|cell| self.value(cell)).try_collect()?;
            let common = share(cells.iter_mut().zip(types));
            // As DataFusion left them, which is how `adapt` expects them.
            rows.iter_mut()
                .zip(cells)
                .for_each(|(row, cell)| row[at] = cast(cell, field.data_type().clone()));
            Ok(common)
        };
        schema.fields().iter().enumerate().map(column).collect()
    }

    fn value(&mut self, expr: &mut Expr) -> Result<Number> {
        ballpark_memory::carry_on()?;
        if label_of(expr) == Some(ALL_PLACES) {
            label_operands(expr)?;
        }
        let mut of = Vec::new();
        let operand = |mut operand| {
            of.push(self.value(&mut operand)?);
            Ok(Transformed::yes(operand))
        };
        *expr = std::mem::take(expr).map_children(operand).data()?;
        if let Some((schema, _)) = self.scopes.last() {
            logical_types::settle(expr, &of.iter().map(|it| it.stored_as_text()).collect_vec(), schema)?;
        }
        write_fractions(expr, &of)?;
        let first = of.first().copied().unwrap_or(Number::None);
        if label_of(expr) == Some(KEPT_WHOLE) && self.may_lose_places(expr, first) {
            return Err(lost_places().into());
        }
        Ok(match expr {
            Expr::Literal(value, _) => Number::written(value),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let column = column.clone();
                let own = usize::from(!matches!(expr, Expr::Column(_)));
                let mut scopes = self.scopes.iter().rev().skip(own);
                scopes.find_map(|(schema, types)| find(&column, schema, types)).unwrap_or(Number::None)
            }
            Expr::Alias(_) | Expr::Negative(_) => first,
            Expr::ScalarSubquery(rows) => self.subquery(rows)?,
            Expr::Exists(it) => self.subquery(&mut it.subquery).map(|_| Number::None)?,
            Expr::InSubquery(it) => self.among(&mut it.expr, first, &mut it.subquery)?,
            Expr::SetComparison(it) => self.among(&mut it.expr, first, &mut it.subquery)?,
            Expr::InList(it) if label_of(&it.expr) == Some(SOUGHT) => {
                share([&mut *it.expr].into_iter().chain(&mut it.list).zip(of));
                Number::None
            }
            Expr::BinaryExpr(it) if label_of(&it.right) == Some(SOUGHT) => {
                share([&mut *it.left, &mut it.right].into_iter().zip(of));
                Number::None
            }
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
                if !label_of(value).is_some_and(|it| it.eq_ignore_ascii_case("hugeint")) {
                    return Ok(Number::of(field.data_type()));
                }
                // A float is rounded to it as to any integer.
                if first == Float {
                    Kernel::Nearest.apply(value);
                }
                HUGEINT
            }
            Expr::BinaryExpr(it) if it.op.is_numerical_operators() || is_bitwise(it.op) => {
                match first.under(it.op, of[1]) {
                    Number::None => self.by_our_type(expr),
                    // A remainder of decimals that would need over 38 digits.
                    Float if !of.contains(&Float) => {
                        convert(&mut it.left, &DataType::Float64);
                        convert(&mut it.right, &DataType::Float64);
                        Float
                    }
                    number => number,
                }
            }
            Expr::Case(case) => {
                let (subject, has_else) = (usize::from(case.expr.is_some()), case.else_expr.is_some());
                let otherwise = case.else_expr.as_deref_mut().zip(of.pop_if(|_| has_else));
                let types = of.into_iter().skip(subject + 1).step_by(2);
                let branches = case.when_then_expr.iter_mut().map(|(_, then)| &mut **then).zip(types);
                share(otherwise.into_iter().chain(branches))
            }
            Expr::ScalarFunction(call) => {
                let name = call.name().to_owned();
                match self.call(&name, &mut call.args, &of) {
                    // Only between integers does `//` differ from `/`.
                    Some(Float) if name == "quotient" => {
                        call.func = Arc::new(Kernel::Divide.into());
                        Float
                    }
                    Some(number) => number,
                    None => self.by_our_type(expr),
                }
            }
            Expr::AggregateFunction(call) => self
                .call(call.func.name(), &mut call.params.args, &of)
                .unwrap_or_else(|| self.by_our_type(expr)),
            Expr::WindowFunction(call) => self
                .call(call.fun.name(), &mut call.params.args, &of)
                .unwrap_or_else(|| self.by_our_type(expr)),
            _ => Number::None,
        })
    }

    /// `of` begins with the types of the arguments. `None` if the result has the type that it has here.
    fn call(&self, name: &str, args: &mut [Expr], of: &[Number]) -> Option<Number> {
        let first = *of.first()?;
        Some(match (name, first) {
            _ if KEEP_THEIR_TYPE.contains(&name) && first != Untyped => first,
            ("labelled" | "untyped" | "local_text_in_zone", _) => first,
            ("cast_to_type" | "try_cast_to_type", _) if of.get(1) == Some(&HUGEINT) => HUGEINT,
            ("text_for_uuid", _) => StoredAsText(LogicalType::Uuid),
            ("nvl2", _) => *of[1..].iter().find(|it| it.stored_as_text().is_some())?,
            ("coalesce" | "greatest" | "least", _) => share(args.iter_mut().zip(of.iter().copied())),
            ("summand", Decimal(_, places)) => Decimal(38, places),
            ("summand", Float) | ("divide" | "mean_of", _) => Float,
            ("summand", _) => HUGEINT,
            ("quotient", _) => match first.beside(*of.get(1)?) {
                Decimal(..) | Float => Float,
                whole => {
                    // A long integer that is written out has only its own digits here.
                    let long = args
                        .iter_mut()
                        .zip(of)
                        .filter(|(arg, of)| **of == HUGEINT && self.our_type(arg) != EXACT_SUM);
                    long.for_each(|(arg, _)| convert(arg, &EXACT_SUM));
                    whole
                }
            },
            // Between two sums of integers there are fractions, as between any two integers.
            ("quantile_cont", HUGEINT) => {
                convert(&mut args[0], &DataType::Float64);
                Float
            }
            ("quantile_cont", Decimal(..)) | ("round" | "trunc", Whole(_)) => first,
            ("quantile_cont", _)
            | ("ceil" | "floor", Whole(_))
            | ("ceil" | "floor" | "round" | "trunc", Float) => Float,
            ("ceil" | "floor" | "round" | "trunc", Decimal(all, places)) => {
                Decimal(all, args.get(1).map_or(Some(0), constant)?.clamp(0, places.into()) as i32)
            }
            _ => return None,
        })
    }

    /// If it is cast to a DECIMAL with no precision. What is in quotes has been judged by its digits.
    fn may_lose_places(&self, value: &Expr, of: Number) -> bool {
        match of {
            Decimal(_, places) => places > BARE_PLACES as i32,
            Untyped if unlabelled(value).as_literal().is_some() => false,
            Untyped | Number::None => self.our_type(value).is_string(),
            other => other == Float,
        }
    }

    fn subquery(&mut self, rows: &mut Subquery) -> Result<Number> {
        Ok(self.step(Arc::make_mut(&mut rows.subquery))?.first().copied().unwrap_or(Number::None))
    }

    /// Unlike two that are compared, a value and the rows that it is sought in share one type.
    fn among(&mut self, value: &mut Expr, of_value: Number, rows: &mut Subquery) -> Result<Number> {
        let of_rows = self.subquery(rows)?;
        if let Some((schema, _)) = self.scopes.last() {
            let (of_value, of_rows) = (of_value.stored_as_text(), of_rows.stored_as_text());
            logical_types::compare(value, of_value, of_rows, schema)?;
            logical_types::compare_rows(&mut rows.subquery, of_rows, of_value)?;
        }
        let common = of_value.beside(of_rows);
        of_value.round(value, common);
        round_rows(&mut rows.subquery, &[of_rows], &[common])?;
        Ok(Number::None)
    }

    fn our_type(&self, expr: &Expr) -> DataType {
        self.scopes.last().map_or(DataType::Null, |(schema, _)| type_of(expr, schema))
    }

    /// Functions that count give a BIGINT.
    fn by_our_type(&self, expr: &Expr) -> Number {
        match Number::of(&self.our_type(expr)) {
            Whole(_) => Whole(19),
            other => other,
        }
    }
}

/// If an expression takes its operands as texts, spells out those whose types, `of`, have no digit before the point.
fn write_fractions(expr: &mut Expr, of: &[Number]) -> Result<()> {
    let takes_texts = match &*expr {
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
            field.data_type().is_string()
        }
        Expr::BinaryExpr(it) => it.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => ["concat", "concat_ws"].contains(&call.name()),
        Expr::AggregateFunction(call) => call.func.name() == "string_agg",
        _ => false,
    };
    if takes_texts {
        // The further operands of an aggregate are its separator, its filter and the keys of its order.
        let mut types = of.iter().take(if matches!(expr, Expr::AggregateFunction(_)) { 1 } else { of.len() });
        let write = |operand| match types.next() {
            Some(Decimal(all, places)) if all == places => {
                Ok(Transformed::yes(Spelling::OfFraction.of(operand)))
            }
            _ => Ok(Transformed::no(operand)),
        };
        *expr = std::mem::take(expr).map_children(write).data()?;
    }
    Ok(())
}

pub fn label_of(value: &Expr) -> Option<&str> {
    let Some((Kernel::Labelled, [_, label])) = Kernel::called_by(value) else { return None };
    text_of(label)
}

/// Of a computation that is labelled [`ALL_PLACES`]. An operand that is a key of a grouping is no longer a cast, and has just
/// the places that it was grouped by.
fn label_operands(labelled: &mut Expr) -> Result<()> {
    let label = |mut operand| {
        if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) = &mut operand
            && *field.data_type() == BARE_DECIMAL
            // That is the type as it was written.
            && label_of(value).is_none_or(|it| !it.contains('('))
        {
            **value = Kernel::Labelled.of(vec![std::mem::take(value), lit(KEPT_WHOLE)]);
        }
        Ok(Transformed::yes(operand))
    };
    *labelled = std::mem::take(labelled).map_children(|it| it.map_children(label))?.data;
    Ok(())
}

fn unlabelled(value: &Expr) -> &Expr {
    if let Some((Kernel::Labelled, [inner, _])) = Kernel::called_by(value) {
        unlabelled(inner)
    } else {
        value
    }
}

fn is_bitwise(op: Operator) -> bool {
    use Operator::{BitwiseAnd, BitwiseOr, BitwiseShiftLeft, BitwiseShiftRight, BitwiseXor};
    matches!(op, BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight)
}

fn find(column: &Column, schema: &DFSchema, types: &[Number]) -> Option<Number> {
    types.get(schema.maybe_index_of_column(column)?).copied()
}

/// Of values one of which is chosen, in the order in which DuckDB looks at them.
fn share<'a>(values: impl Iterator<Item = (&'a mut Expr, Number)>) -> Number {
    let values = values.collect_vec();
    // `logical_types` has respelled the texts beside it.
    if let Some((_, of)) = values.iter().find(|(_, of)| of.stored_as_text().is_some()) {
        return *of;
    }
    let common = values.iter().fold(Untyped, |all, (_, one)| all.beside(*one));
    values.into_iter().for_each(|(value, of)| of.round(value, common));
    common
}

fn round_rows(rows: &mut Arc<LogicalPlan>, types: &[Number], common: &[Number]) -> Result<()> {
    let rounded = types.iter().zip(common).map(|(of, common)| of.rounded_for(*common)).collect_vec();
    if rounded.iter().any(Option::is_some) {
        let columns = rows.schema().iter().enumerate().map(|(at, (table, field))| match rounded.get(at) {
            Some(Some(to)) => {
                cast((table, field).into(), to.clone()).alias_qualified(table.cloned(), field.name())
            }
            _ => (table, field).into(),
        });
        *rows = LogicalPlan::Projection(Projection::try_new(columns.collect(), rows.clone())?).into();
    }
    Ok(())
}
