//! Every column that a flattened query can name, and what is known of it.
//!
//! After flattening there are no schemas. A column is one unqualified name, unique in the query, so an
//! expression means the same wherever it is moved.

pub mod bulks;
pub mod facts;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use ballpark_catalog::{Selection, Table};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, ExprSchema, plan_datafusion_err};
use datafusion::logical_expr::{Case, Expr, Operator};
use itertools::Itertools;

use self::facts::Facts;
use super::{Planned, obstacle};
use crate::Scalar;
use crate::dialect::{Kernel, arithmetic, digits, mend_floats, quicken, type_of};

/// A set of inputs, one bit for each.
pub type Inputs = u64;

#[derive(Clone, Debug, Default)]
pub struct Columns {
    pub inputs: BTreeMap<usize, Facts>,
    columns: HashMap<String, Known>,
}

#[derive(Clone, Debug)]
struct Known {
    field: FieldRef,
    made_from: Inputs,
    /// Its input and its number there, unless it is computed.
    stored: Option<(usize, usize)>,
    is_sum: bool,
}

impl ExprSchema for Columns {
    fn field_from_column(&self, column: &Column) -> datafusion::error::Result<&FieldRef> {
        let known = self.columns.get(&column.name);
        known.map(|known| &known.field).ok_or_else(|| plan_datafusion_err!("{column} is out of scope"))
    }
}

impl Columns {
    /// Returns the table's columns.
    pub fn add_input(&mut self, input: usize, alias: &str, table: &Arc<Table>) -> Vec<Expr> {
        let names = table.schema.fields().iter().map(|field| format!("{alias}.{}", field.name()));
        let columns = self.add_columns(input, table, names);
        self.inputs.insert(input, Facts::new(alias, table.clone(), columns.clone()));
        columns
    }

    /// Has an input read another table, whose columns take these names. Its old names are forgotten.
    pub fn replace_input(&mut self, input: usize, table: &Arc<Table>, names: Vec<String>) {
        let Facts { alias, optional, columns, .. } = self.facts(input).clone();
        columns.iter().for_each(|column| self.forget(column));
        let columns = self.add_columns(input, table, names);
        self.inputs.insert(input, Facts::new(&alias, table.clone(), columns));
        self.facts_mut(input).optional = optional;
    }

    /// Makes some of a partner's columns those of the input that it widens, whose `keys` lead to it. The partner is left
    /// with no columns and no filters.
    pub fn move_columns(&mut self, (partner, columns): (usize, &[usize]), widened: usize, keys: &[usize]) {
        let facts = self.facts_mut(partner);
        let mut emptied = Facts::new(&facts.alias, facts.table.clone(), Vec::new());
        emptied.name.clone_from(&facts.name);
        let (facts, first) = (std::mem::replace(facts, emptied), self.facts(widened).columns.len());
        self.columns.retain(|_, known| {
            if known.made_from >> partner & 1 == 1 {
                known.made_from = known.made_from & !(1 << partner) | 1 << widened;
            }
            let Some((_, stored)) = known.stored.filter(|&(input, _)| input == partner) else { return true };
            known.stored = columns.iter().position(|&at| at == stored).map(|at| (widened, first + at));
            known.stored.is_some()
        });
        self.facts_mut(widened).widen(facts, columns, keys);
    }

    fn add_columns(
        &mut self,
        input: usize,
        table: &Table,
        names: impl IntoIterator<Item = String>,
    ) -> Vec<Expr> {
        let fields = table.schema.fields().iter().zip(names).enumerate();
        fields
            .map(|(at, (field, name))| {
                self.add(name, field.data_type().clone(), 1 << input, Some((input, at)))
            })
            .collect()
    }

    /// A new column for something computed.
    pub fn define(&mut self, name: String, data_type: DataType, made_from: Inputs) -> Expr {
        self.add(name, data_type, made_from, None)
    }

    /// A new column for one of a fold's sums.
    pub fn define_sum(&mut self, name: String, data_type: DataType, made_from: Inputs) -> Expr {
        let column = self.define(name, data_type, made_from);
        let known = column.try_as_col().and_then(|column| self.columns.get_mut(&column.name));
        known.expect("it was just defined").is_sum = true;
        column
    }

    /// Frees the name of a computed column that turned out not to be needed.
    pub fn forget(&mut self, column: &Expr) {
        column.try_as_col().and_then(|column| self.columns.remove(&column.name));
    }

    fn add(
        &mut self,
        mut name: String,
        of: DataType,
        made_from: Inputs,
        stored: Option<(usize, usize)>,
    ) -> Expr {
        while self.columns.contains_key(&name) {
            name.push('\'');
        }
        let field = Arc::new(Field::new(&name, of, true));
        self.columns.insert(name.clone(), Known { field, made_from, stored, is_sum: false });
        Expr::Column(Column::new_unqualified(name))
    }

    pub fn facts(&self, input: usize) -> &Facts {
        &self.inputs[&input]
    }

    pub fn facts_of(&self, inputs: Inputs) -> impl Iterator<Item = &Facts> {
        self.inputs.iter().filter(move |(input, _)| inputs >> *input & 1 == 1).map(|(_, facts)| facts)
    }

    pub fn facts_mut(&mut self, input: usize) -> &mut Facts {
        self.inputs.get_mut(&input).expect("an input of this query")
    }

    /// The same, as if the segments that have a deleted row had no values. `None` if there are no such segments.
    pub fn of_intact_segments(&self) -> Option<Self> {
        self.inputs.values().any(Facts::has_masks).then(|| {
            let mut intact = self.clone();
            intact.inputs.values_mut().for_each(Facts::keep_to_intact);
            intact
        })
    }

    pub fn into_segments(self) -> Vec<Selection> {
        self.inputs.into_values().map(Facts::into_segments).collect()
    }

    /// DataFusion has typed the expression already, so this cannot fail but by a bug, which `bind` then meets.
    pub fn type_of(&self, expr: &Expr) -> DataType {
        type_of(expr, self)
    }

    pub fn inputs_of(&self, expr: &Expr) -> Inputs {
        let known = expr.column_refs().into_iter().filter_map(|column| self.columns.get(&column.name));
        known.fold(0, |inputs, known| inputs | known.made_from)
    }

    /// The input and column number of a bare stored column.
    pub fn stored(&self, expr: &Expr) -> Option<(usize, usize)> {
        self.columns.get(&expr.try_as_col()?.name)?.stored
    }

    /// Looks through casts that change no value.
    pub fn uncast<'a>(&self, expr: &'a Expr) -> &'a Expr {
        match expr {
            Expr::Cast(cast) if is_lossless(&self.type_of(&cast.expr), cast.field.data_type()) => {
                self.uncast(&cast.expr)
            }
            _ => expr,
        }
    }

    /// False only where the stored counts prove that it is never NULL.
    pub fn may_be_null(&self, expr: &Expr) -> bool {
        if let Some((left, _, right)) = arithmetic(expr) {
            return self.may_be_null(left) || self.may_be_null(right);
        }
        match expr {
            Expr::Literal(value, _) => value.is_null(),
            Expr::Column(_) => self.stored(expr).is_none_or(|(input, at)| self.facts(input).may_be_null(at)),
            Expr::Cast(cast) => self.may_be_null(&cast.expr),
            Expr::Negative(value) => self.may_be_null(value),
            Expr::IsNull(_) | Expr::IsNotNull(_) => false,
            Expr::Case(case) => {
                case.else_expr.as_ref().is_none_or(|value| self.may_be_null(value))
                    || case.when_then_expr.iter().any(|(_, value)| self.may_be_null(value))
            }
            _ => true,
        }
    }

    /// Whether it could raise an error. If not, it may be computed for rows that SQL would never show it.
    pub fn may_fail(&self, expr: &Expr) -> bool {
        const SAFE: [&str; 15] = [
            "date_trunc",
            "date_part",
            "coalesce",
            "nullif",
            "greatest",
            "least",
            "lower",
            "upper",
            "substr",
            "character_length",
            "starts_with",
            "concat",
            "exp",
            "nearest",
            "round_float",
        ];
        let fails = |node: &Expr| match node {
            Expr::BinaryExpr(binary) => {
                binary.op.is_numerical_operators() && !self.type_of(node).is_floating()
            }
            Expr::Cast(cast) => {
                let (from, to) = (self.type_of(&cast.expr), cast.field.data_type());
                let between_times = from.is_temporal() && to.is_temporal();
                !(is_lossless(&from, to)
                    || between_times
                    || to.is_string()
                    || from.is_numeric() && to.is_floating())
            }
            Expr::ScalarFunction(call) => !SAFE.contains(&call.name()),
            _ => false,
        };
        expr.exists(|node| Ok(fails(node))).unwrap_or(true)
    }

    /// Whether a factor could be infinite or NaN. A fold's sum has answered for its own factors.
    pub fn may_not_be_finite(&self, expr: &Expr) -> bool {
        let known = expr.try_as_col().and_then(|column| self.columns.get(&column.name));
        self.type_of(expr).is_floating()
            && !known.is_some_and(|known| known.is_sum)
            && !self.span(expr).is_some_and(|(low, high)| low.is_finite() && high.is_finite())
    }

    /// Bounds on a number, from the stored ranges.
    pub fn span(&self, expr: &Expr) -> Option<(f64, f64)> {
        if let Some((left, op, right)) = arithmetic(expr) {
            let ((a, b), (c, d)) = (self.span(left)?, self.span(right)?);
            return match op {
                Operator::Plus => Some((a + c, b + d)),
                Operator::Minus => Some((a - d, b - c)),
                Operator::Multiply => [a * c, a * d, b * c, b * d].into_iter().minmax().into_option(),
                _ => None,
            };
        }
        match expr {
            Expr::Literal(value, _) if value.data_type().is_numeric() => {
                f64::try_from(value.cast_to(&DataType::Float64).ok()?).ok().map(|value| (value, value))
            }
            Expr::Column(_) => self.stored(expr).and_then(|(input, at)| self.facts(input).span(at)),
            Expr::Cast(cast) if self.uncast(expr) != expr || *cast.field.data_type() == DataType::Float64 => {
                self.span(&cast.expr)
            }
            Expr::Case(case) => {
                let spans: Option<Vec<_>> = branches(case).map(|value| self.span(value)).collect();
                spans?.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
            }
            _ => None,
        }
    }

    /// Of these bare columns.
    pub fn schema_of(&self, columns: &[Expr]) -> Planned<DFSchema> {
        let fields =
            columns.iter().filter_map(|column| self.field_from_column(column.try_as_col()?).ok().cloned());
        Ok(DFSchema::from_unqualified_fields(fields.collect(), HashMap::new())?)
    }

    /// `expr` over rows whose columns are `layout`.
    pub fn bind(&self, expr: &Expr, layout: &[Expr]) -> Planned<Scalar> {
        let mut fields = Vec::new();
        for column in expr.column_refs() {
            let Some(at) = layout.iter().position(|held| held.try_as_col() == Some(column)) else {
                return obstacle(format!("it reads {column} where that column is not at hand"));
            };
            fields.push((at, column.name.clone(), self.data_type(column)?.clone()));
        }
        fields.sort();
        Ok(match expr {
            Expr::Column(_) => Scalar::column(fields[0].0, fields[0].2.clone()),
            _ => Scalar::computed(&mend_floats(quicken(expr.clone(), self)?, self)?, fields)?,
        })
    }
}

/// The values that a CASE can take, NULL aside.
pub fn branches(case: &Case) -> impl Iterator<Item = &Expr> {
    let values = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
    values.map(Box::as_ref).filter(|value| !value.as_literal().is_some_and(|it| it.is_null()))
}

/// The digits after the point of an integer or a decimal.
pub fn scale_of(data_type: &DataType) -> Option<u32> {
    match data_type {
        DataType::Decimal128(_, scale) => u32::try_from(*scale).ok(),
        other => other.is_signed_integer().then_some(0),
    }
}

pub fn is_lossless(from: &DataType, to: &DataType) -> bool {
    match (digits(from), digits(to)) {
        _ if from == to => true,
        // Not every number of 10 digits is an INTEGER.
        _ if from.is_decimal() && to.is_integer() => false,
        (Some(from), Some(to)) => from.0 - from.1 <= to.0 - to.1 && from.1 <= to.1,
        _ => false,
    }
}

/// Whether a NULL in any of its columns makes it NULL.
pub fn is_strict(expr: &Expr) -> bool {
    let lenient = |node: &Expr| match node {
        Expr::Column(_) | Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_) => false,
        Expr::ScalarFunction(call) => {
            Kernel::called_by(node).is_none() && !["date_trunc", "date_part"].contains(&call.name())
        }
        _ => arithmetic(node).is_none(),
    };
    expr.any_column_refs() && !expr.exists(|node| Ok(lenient(node))).unwrap_or(true)
}
