//! GROUP BY and grouping sets in an outer query.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array, UInt64Array, new_null_array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::row::{RowConverter, SortField};
use ballpark_sql::dialect::{add_to_some_groups, arithmetic, as_keys};
use ballpark_sql::{Planned, obstacle};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, EmitTo, Expr, ExprSchemable, GroupsAccumulator, Operator, when};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::{GroupsAccumulatorAdapter, expressions};
use itertools::Itertools;

use super::column::{Column, Estimated, Kind};
use super::frames::{Frame, Frames, Missing, unseen_reach};
use super::relation::{Key, Relation, Unseen};
use super::room_for;
use crate::delta::SURE_CONFIDENCE;
use crate::outer::grouping_sets::{grouping_id, sets};
use crate::undecided::Fate;

pub fn aggregate(input: &Relation, node: &Aggregate) -> Planned<Relation> {
    let exprs = grouping_set_to_exprlist(&node.group_expr)?.into_iter().unique().collect_vec();
    let keys: Vec<_> = exprs.iter().map(|expr| input.evaluate(expr)).try_collect()?;
    let has_sets = matches!(node.group_expr[..], [Expr::GroupingSet(_)]);
    if keys.iter().any(|key| key.estimated().is_some()) && (has_sets || !node.aggr_expr.is_empty()) {
        return obstacle(
            "it groups by an aggregate, and no sample tells which groups will be alike; store the inner groups as a table first",
        );
    }
    let input =
        &Relation { is_picked: input.is_picked || !keys.iter().all(Column::is_certain), ..input.clone() };
    let places = exprs.iter().map(|expr| input.place_of(expr)).collect_vec();
    let sets = sets(&node.group_expr, &exprs)?;
    room_for(sets.len() * input.rows())?;

    let (mut order, mut frames, mut set_of) = (Vec::new(), Vec::new(), Vec::new());
    for set in &sets {
        (input.context.stop)()?;
        let (numbers, count) =
            number_rows(&set.iter().map(|&at| keys[at].values.clone()).collect_vec(), input.rows())?;
        let mut groups = vec![Vec::new(); if set.is_empty() { 1 } else { count }];
        numbers.into_iter().enumerate().for_each(|(row, number)| groups[number].push(row as u32));
        let fixed = set.iter().filter_map(|&at| places[at]).collect_vec();
        for rows in groups {
            let (missing, first) = (Missing::among(input, &rows, &fixed), order.len());
            order.extend(rows);
            frames.push(Frame { rows: first..order.len(), missing, is_settled: true });
            set_of.push(set);
        }
    }
    let members = |frame: &Frame| order[frame.rows.clone()].iter().map(|&row| row as usize);

    let mut columns = Vec::new();
    for (at, key) in keys.iter().enumerate() {
        let first = |(frame, set): (&Frame, &&Vec<usize>)| set.contains(&at).then(|| order[frame.rows.start]);
        columns.push(key.take(&frames.iter().zip(&set_of).map(first).collect())?);
    }
    if has_sets {
        let id = |set: &&Vec<usize>| grouping_id(set, keys.len());
        let ids = cast(
            &UInt64Array::from_iter_values(set_of.iter().map(id)),
            node.schema.field(keys.len()).data_type(),
        )?;
        columns.push(Column { values: ids, kind: Kind::Certain });
    }
    let sizes = frames.iter().map(|frame| members(frame).map(|row| input.sizes[row]).sum()).collect();
    let fate = |frame: &Frame| members(frame).map(|row| input.fates[row]).reduce(Fate::or);
    let fates =
        frames.iter().map(|frame| fate(frame).filter(|_| !keys.is_empty()).unwrap_or_default()).collect();
    let unseen = match &input.unseen {
        _ if keys.is_empty() => Unseen::None,
        // A group was nearly missed only if all its rows were.
        Unseen::Counted { weights, bound } => {
            let weight = |frame| members(frame).map(|row| weights[row]).reduce(f64::min).unwrap_or(0.0);
            Unseen::Counted { weights: frames.iter().map(weight).collect(), bound: bound * sets.len() as f64 }
        }
        other => other.clone(),
    };
    let domain = |at: usize| {
        input.keys.iter().flatten().find(|key| key.column.is_some() && key.column == places[at])?.domain
    };
    let unique = (0..keys.len()).map(|at| Key::new(at, domain(at))).collect();

    let fixed = places.iter().flatten().copied().collect();
    let frames =
        Frames { input, order: order.into(), frames: frames.into(), fixed, name: input.context.name() };
    for (call, field) in node.aggr_expr.iter().zip(&node.schema.fields()[columns.len()..]) {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else {
            return obstacle("one of its aggregates cannot be estimated");
        };
        let mut column = called(&frames, &call, field.data_type())?;
        if let Kind::Estimated(Estimated { total: Some(total), .. }) = &mut column.kind {
            // Each row is in one group of every set.
            *total = total.times(sets.len() as f64);
        }
        columns.push(column);
    }
    // A group is there because its rows were picked, and one of them stands for the rest.
    let first = |frame: &Frame| (!frame.rows.is_empty()).then(|| frames.order.value(frame.rows.start));
    let firsts = frames.frames.iter().map(|frame| first(frame).filter(|_| !keys.is_empty())).collect();
    let Relation { picks, may_be_outranked, .. } = input.take(&firsts)?;
    Ok(Relation {
        is_sampled: input.is_sampled,
        is_picked: input.is_picked && !keys.is_empty(),
        unseen,
        keys: (!has_sets).then_some(unique),
        picks,
        may_be_outranked,
        fates,
        ..Relation::new(&input.context, columns, sizes)
    }
    .settled())
}

/// Gives rows with equal keys equal numbers, from 0. With them comes how many there are.
pub fn number_rows(keys: &[ArrayRef], rows: usize) -> Planned<(Vec<usize>, usize)> {
    if keys.is_empty() {
        return Ok((vec![0; rows], rows.min(1)));
    }
    let converter =
        RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
    let (encoded, mut known) =
        (converter.convert_columns(&keys.iter().map(as_keys).collect_vec())?, HashMap::new());
    let mut number = |row| {
        let next = known.len();
        *known.entry(row).or_insert(next)
    };
    Ok((encoded.iter().map(&mut number).collect(), known.len()))
}

fn called(frames: &Frames, call: &AggregateFunction, of: &DataType) -> Planned<Column> {
    let (name, params) = (call.func.name(), &call.params);
    if !params.order_by.is_empty() || params.args.is_empty() {
        return obstacle(format!("{} cannot be estimated from a sample", name.to_uppercase()));
    }
    let mut exprs = params.args.clone();
    if let Some(filter) = &params.filter {
        exprs[0] = when((**filter).clone(), exprs[0].clone()).end()?;
    }
    let arguments: Vec<_> = exprs.iter().map(|expr| frames.input.evaluate(expr)).try_collect()?;
    let fields = arguments.iter().map(|it| Field::new("", it.values.data_type().clone(), true));
    // A constant such as a percentile's fraction must stay one.
    let physical = exprs.iter().enumerate().map(|(at, expr)| match expr.as_literal() {
        Some(value) => expressions::lit(value.clone()),
        None => Arc::new(expressions::Column::new("", at)),
    });
    let function = AggregateExprBuilder::new(call.func.clone(), physical.collect())
        .schema(Arc::new(Schema::new(fields.collect_vec())))
        .with_distinct(params.distinct)
        .alias(name)
        .build()?;
    let mut accumulator: Box<dyn GroupsAccumulator> = match function.groups_accumulator_supported() {
        true => function.create_groups_accumulator()?,
        false => Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())),
    };
    let order: &UInt32Array = &frames.order;
    let mut values: Vec<_> = arguments.iter().map(|it| take(&it.values, order, None)).try_collect()?;
    if params.distinct {
        values[0] = as_keys(&values[0]);
    }
    let groups = frames.frames.iter().enumerate().flat_map(|(at, frame)| frame.rows.clone().map(move |_| at));
    let count = frames.frames.len();
    let values = (count > 0).then(|| {
        add_to_some_groups(&mut *accumulator, &values, &groups.collect_vec(), count).ok()?;
        cast(&accumulator.evaluate(EmitTo::All).ok()?, of).ok()
    });
    let values = values.flatten().unwrap_or_else(|| new_null_array(of, count));
    let is_sum = name == "sum" && !params.distinct;
    match is_sum.then(|| of_two_totals(frames.input, &exprs[0]).ok().flatten()).flatten() {
        Some((product, unseen)) => frames.aggregate(name, (&product, Some(unseen)), values),
        None => frames.aggregate(if params.distinct { "" } else { name }, (&arguments[0], None), values),
    }
}

/// If `expr` is a square or a product of totals, as in an index of concentration, its column, and the most that it can be
/// in a row that has not been seen. Its bias allows for all the other groups that were missed.
fn of_two_totals(input: &Relation, expr: &Expr) -> Planned<Option<(Column, f64)>> {
    let is_two = |it: &Expr| it.as_literal() == Some(&ScalarValue::Float64(Some(2.0)));
    let places = |of: &DataType| match of {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale,
        DataType::Float64 => i8::MAX,
        _ => 0,
    };
    let factors = match (expr, arithmetic(expr)) {
        (Expr::Cast(cast), _)
            if places(cast.field.data_type()) >= places(&cast.expr.get_type(&*input.schema)?) =>
        {
            return of_two_totals(input, &cast.expr);
        }
        (Expr::ScalarFunction(call), _) if call.name() == "power" && is_two(&call.args[1]) => {
            [&call.args[0]; 2]
        }
        (_, Some((left, Operator::Multiply, right))) => [left, right],
        _ => return Ok(None),
    };
    let mut unseen = 1.0;
    for factor in factors {
        let total = input.evaluate(factor)?.estimated().and_then(|it| it.total.clone());
        let Some(total) = total.filter(|it| it.can_be_summed && it.null_is_empty) else { return Ok(None) };
        unseen *= unseen_reach(Some(&total), input.context.confidence.max(SURE_CONFIDENCE));
    }
    // A power has no interval near zero, and a product has.
    let [left, right] = factors.map(|it| datafusion::logical_expr::cast(it.clone(), DataType::Float64));
    Ok(Some((input.evaluate(&(left * right))?, unseen)))
}
