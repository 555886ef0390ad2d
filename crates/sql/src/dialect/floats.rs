//! The order of floats, in which there is one zero, and one NaN that is greater than every number.
//!
//! Arrow compares floats by their bits, so the NaN that a processor makes of `0 / 0`, whose sign bit is set,
//! is less than every number. DataFusion's grouped MIN and MAX forget what they have seen at each NaN, and
//! start from the largest finite value, which an infinity never replaces.
//!
//! These rewrites come after all other planning, so that they hide nothing from it.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, FieldRef, Float32Type, Float64Type};
use ballpark_error::{Code, Error};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{ExprSchema, Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::min_max::{max, max_udaf, min_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Accumulator, Aggregate, AggregateUDF, AggregateUDFImpl, Case, Cast, Expr, ExprSchemable,
    GroupsAccumulator, LogicalPlan, Projection, Signature, TryCast, Volatility, WindowFunctionDefinition,
    ident, lit, when,
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;
use itertools::Itertools;

use super::{Covariance, Kernel, LongSum, Pick, Quantile, Variance, WindowSum, is_comparison, quicken};

/// `expr`, fit to be compared or sorted by.
pub fn comparable(expr: Expr, schema: &dyn ExprSchema) -> Expr {
    match expr {
        // A list is searched quickly only while it is of literals.
        Expr::Literal(ScalarValue::Float64(Some(value)), _) if !value.is_nan() => lit(value + 0.0),
        Expr::Literal(ScalarValue::Float32(Some(value)), _) if !value.is_nan() => lit(value + 0.0),
        Expr::Literal(ScalarValue::Float64(Some(_)), _) => lit(f64::NAN),
        Expr::Literal(ScalarValue::Float32(Some(_)), _) => lit(f32::NAN),
        Expr::Literal(..) => expr,
        Expr::Alias(alias) => comparable(*alias.expr, schema).alias_qualified(alias.relation, alias.name),
        _ if is_float(&expr, schema) => Kernel::Comparable.of(vec![expr]),
        _ => expr,
    }
}

/// `expr`, fit to be picked from by its order. The two zeros are neighbours in that, so either may keep its sign.
pub fn ordered(expr: Expr, schema: &dyn ExprSchema) -> Expr {
    if is_float(&expr, schema) { Kernel::Ordered.of(vec![expr]) } else { expr }
}

fn is_float(expr: &Expr, schema: &dyn ExprSchema) -> bool {
    expr.get_type(schema).is_ok_and(|of| of.is_floating())
}

/// Mends everything in an expression that compares floats, or that would lose their digits.
pub fn mend_floats(expr: Expr, schema: &dyn ExprSchema) -> Result<Expr> {
    expr.transform_up(|mut node| {
        ballpark_memory::carry_on()?;
        for operand in compared(&mut node) {
            *operand = comparable(std::mem::take(operand), schema);
        }
        if let Some(value) = picked_from(&mut node) {
            *value = ordered(std::mem::take(value), schema);
        }
        if let Expr::AggregateFunction(call) = &mut node {
            LongSum::mend(&mut call.func, &mut call.params.args, schema);
        } else if let Expr::WindowFunction(call) = &mut node
            && let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun
        {
            LongSum::mend(function, &mut call.params.args, schema);
        }
        match &mut node {
            // Arrow may give the neighbouring double.
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
                if *field.data_type() == DataType::Float64
                    && matches!(value.get_type(schema), Ok(DataType::Decimal128(16.., 1..))) =>
            {
                node = Kernel::Double.of(vec![std::mem::take(value)]);
            }
            Expr::ScalarFunction(call)
                if let Some(ours) = Pick::instead_of(call.name())
                    && call.args.iter().all(|it| is_float(it, schema)) =>
            {
                call.func = Arc::new(ours.into());
            }
            Expr::AggregateFunction(call) if call.params.args.iter().all(|it| is_float(it, schema)) => {
                let steady = steady(call.func.name()).filter(|_| !call.params.distinct);
                let ours = Extreme::named(call.func.name()).map(AggregateUDF::from).or(steady);
                call.func = ours.map_or(call.func.clone(), Arc::new);
            }
            Expr::WindowFunction(call) if call.params.args.iter().all(|it| is_float(it, schema)) => {
                let sum = (call.fun.name() == "sum").then(|| AggregateUDF::from(WindowSum));
                let ours = sum.or(steady(call.fun.name()));
                if let Some(ours) = ours.filter(|_| !call.params.distinct) {
                    call.fun = WindowFunctionDefinition::AggregateUDF(ours.into());
                }
            }
            _ => {}
        }
        Ok(Transformed::yes(node))
    })
    .data()
}

fn steady(name: &str) -> Option<AggregateUDF> {
    Variance::instead_of(name).map(Into::into).or(Covariance::instead_of(name).map(Into::into))
}

/// The operands that an expression compares, sorts or tells apart.
fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryExpr(binary) if is_comparison(binary.op) => vec![&mut binary.left, &mut binary.right],
        Expr::InList(among) => among.list.iter_mut().chain([&mut *among.expr]).collect(),

        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain([&mut **value]).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "struct" => call.args.iter_mut().collect(),
        Expr::AggregateFunction(AggregateFunction { params, .. }) => {
            let value = params.args.first_mut().filter(|_| params.distinct);
            params.order_by.iter_mut().map(|by| &mut by.expr).chain(value).collect()
        }
        Expr::WindowFunction(call) => {
            let WindowFunction { params, .. } = &mut **call;
            let value = params.args.first_mut().filter(|_| params.distinct);
            params
                .order_by
                .iter_mut()
                .map(|by| &mut by.expr)
                .chain(&mut params.partition_by)
                .chain(value)
                .collect()
        }
        _ => Vec::new(),
    }
}

/// The value of an aggregate that picks by order.
fn picked_from(expr: &mut Expr) -> Option<&mut Expr> {
    let (name, args) = match expr {
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return None,
    };
    args.first_mut().filter(|_| Extreme::named(name).is_some() || Quantile::named(name).is_some())
}

/// A grouping has one zero. This gives it the negative sign if all its rows had that.
pub fn keep_signs_of_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let whole = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Aggregate(it) = &step else { return Ok(Transformed::no(step)) };
        let (mut calls, mut columns) = (it.aggr_expr.clone(), it.schema.iter().map(Expr::from).collect_vec());
        for (at, key) in grouping_set_to_exprlist(&it.group_expr)?.into_iter().enumerate() {
            let (table, field) = it.schema.qualified_field(at);
            // DataFusion's name for the operand of an aggregate with DISTINCT, whose sign cannot show.
            if field.data_type().is_floating() && !key.is_volatile() && field.name() != "alias1" {
                let (name, zero) = (format!("#zero {at}"), ScalarValue::new_zero(field.data_type())?);
                calls.push(max(key.clone().unalias()).alias(&name));
                let signed =
                    when(columns[at].clone().eq(lit(zero)), ident(name)).otherwise(columns[at].clone())?;
                columns[at] = signed.alias_qualified(table.cloned(), field.name());
            }
        }
        if calls.len() == it.aggr_expr.len() {
            return Ok(Transformed::no(step));
        }
        let groups =
            LogicalPlan::Aggregate(Aggregate::try_new(it.input.clone(), it.group_expr.clone(), calls)?);
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, groups.into())?)))
    });
    whole.data()
}

/// [`mend_floats`] and [`quicken`] all through a plan, and every key of a sort, a join or a grouping made comparable.
pub fn mend_floats_in(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let compares = matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Join(_));
        let mended = |expr: Expr, is_key: bool| {
            let name = names.save(&expr);
            let expr = mend_floats(quicken(expr, &schema)?, &schema)?;
            Ok(Transformed::yes(name.restore(if is_key { comparable(expr, &schema) } else { expr })))
        };
        // The keys of a grouping come before its aggregates.
        let mut keys = if let LogicalPlan::Aggregate(it) = &node { 0..it.group_expr.len() } else { 0..0 };
        node.map_expressions(|expr| match (keys.next(), expr) {
            (_, sets @ Expr::GroupingSet(_)) => sets.map_children(|key| mended(key, true)),
            (key, expr) => mended(expr, compares || key.is_some()),
        })
    })
    .data()
}

/// A division rounds correctly only if doubles hold both of its operands.
pub(super) fn doubles(decimals: &ArrayRef) -> ArrayRef {
    let decimals = decimals.as_primitive::<Decimal128Type>();
    let scale = decimals.scale();
    let unit = 10f64.powi(scale.into());
    Arc::new(decimals.unary::<_, Float64Type>(|digits| {
        match digits.unsigned_abs() <= 1 << 53 && scale <= 22 {
            true => digits as f64 / unit,
            false => format!("{digits}e-{scale}").parse().unwrap_or(f64::NAN),
        }
    }))
}

/// Arrow would make an infinity of a double that is too large.
pub(super) fn singles(doubles: &ArrayRef, or_null: bool) -> Result<ArrayRef> {
    let single = |double: f64| Some(double as f32).filter(|it| it.is_finite() || !double.is_finite());
    let singles = doubles.as_primitive::<Float64Type>().unary_opt::<_, Float32Type>(single);
    if !or_null && singles.null_count() > doubles.null_count() {
        return Err(Error::user(Code::Overflow, "a value is too large for a FLOAT; use DOUBLE").into());
    }
    Ok(Arc::new(singles))
}

/// Any values, fit to be sorted or told apart by their bits.
pub fn as_keys(values: &ArrayRef) -> ArrayRef {
    canonical(values, 0.0)
}

/// The same floats, with no negative NaN. A negative zero becomes `zero`.
pub(super) fn canonical(floats: &ArrayRef, zero: f32) -> ArrayRef {
    match floats.data_type() {
        DataType::Float32 => {
            let one = |value: f32| if value.is_nan() { f32::NAN } else { value + zero };
            Arc::new(floats.as_primitive::<Float32Type>().unary::<_, Float32Type>(one))
        }
        DataType::Float64 => {
            let one = |value: f64| if value.is_nan() { f64::NAN } else { value + f64::from(zero) };
            Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(one))
        }
        _ => floats.clone(),
    }
}

/// MIN or MAX of [`ordered`] floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Extreme {
    Min,
    Max,
}

impl Extreme {
    fn named(name: &str) -> Option<Self> {
        [Self::Min, Self::Max].into_iter().find(|extreme| extreme.ungrouped().name() == name)
    }

    fn ungrouped(self) -> Arc<AggregateUDF> {
        if self == Self::Min { min_udaf() } else { max_udaf() }
    }

    fn grouped<T: ArrowPrimitiveType + Send>(
        self,
        [least, nan]: [T::Native; 2],
    ) -> Box<dyn GroupsAccumulator> {
        let keep = move |kept: &mut T::Native, value: T::Native| {
            if value.is_lt(*kept) == (self == Self::Min) {
                *kept = value;
            }
        };
        let start = if self == Self::Min { nan } else { least };
        Box::new(PrimitiveGroupsAccumulator::<T, _>::new(&T::DATA_TYPE, keep).with_starting_value(start))
    }
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        if *self == Self::Min { "min_float" } else { "max_float" }
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| {
            Signature::uniform(1, vec![DataType::Float32, DataType::Float64], Volatility::Immutable)
        });
        &ONE
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![args.return_field.as_ref().clone().with_name(format!("{}[value]", args.name)).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.ungrouped().accumulator(args)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        match args.return_type() {
            DataType::Float32 => Ok(self.grouped::<Float32Type>([f32::NEG_INFINITY, f32::NAN])),
            DataType::Float64 => Ok(self.grouped::<Float64Type>([f64::NEG_INFINITY, f64::NAN])),
            other => internal_err!("{other} is not a float"),
        }
    }
}
