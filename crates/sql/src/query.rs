//! A SELECT, through DataFusion's planner and on to one of the two paths.
//!
//! DataFusion's parts are used directly, without a session: a session takes longer to build than a query
//! takes to plan. The online path runs only the few of its rules that it needs.

use std::sync::Arc;
use std::time::SystemTime;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::LogicalType;
use chrono::{DateTime, Utc};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{not_impl_err, plan_err};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Optimizer, OptimizerContext};
use datafusion::sql::sqlparser::ast;

use super::library::{LIBRARY, Names};
use super::sieves::{Moved, is_risked_for_estimates};
use super::{
    ahead, asof, barrier, bulk, constant_keys, correlated, distinct_on, duplicates, errors, grouping, once,
    order, rules, unions, unknowns,
};
use crate::{Input, Reference, TimeKind, dialect, instants, parse, qualified};

/// A query whose names and types are settled, ready for either path.
pub struct Typed<'a> {
    pub sql: &'a str,
    pub snapshot: &'a Snapshot,
    pub logical: LogicalPlan,
    pub inputs: Vec<Input>,
    /// What `now()` is, on both paths.
    pub began: DateTime<Utc>,
    /// For each column of the answer. A part of a query has none.
    pub marks: Vec<Marks>,
}

/// The keys of a column's metadata that say its [`LogicalType`] and its [`TimeKind`], which DataFusion is not shown.
type Marks = Vec<&'static str>;

impl<'a> Typed<'a> {
    pub fn new(query: Box<ast::Query>, sql: &'a str, snapshot: &'a Snapshot) -> Result<Self> {
        let at_its_place = |error| errors::of_planner(error, sql);
        let (logical, marks) = analyze(query, snapshot).map_err(at_its_place)?;
        let (logical, inputs) = once::mark(logical).and_then(number_inputs).map_err(at_its_place)?;
        let began = snapshot.clock().now.map_or_else(Utc::now, DateTime::from);
        Ok(Self { sql, snapshot, logical, inputs, began, marks })
    }

    /// The same query, as if it were asked at this time.
    pub fn at(self, now: SystemTime) -> Self {
        Self { began: now.into(), ..self }
    }

    pub fn simplified(&self) -> Result<LogicalPlan> {
        self.optimized(&LIBRARY.online_rules, 1)
    }

    /// Optimised for the exact-only path.
    pub fn fully_optimized(&self) -> Result<LogicalPlan> {
        self.with(once::mark_totals(&self.logical)?).optimized(&LIBRARY.all_rules, 3)
    }

    /// With no subquery that could fail asked before the joins of its FROM. `None` unless one would be, and may have
    /// caused the error with this code. Arithmetic fails in many places, and this plan may list all of a hot key's pairs,
    /// so only the subject of a NOT IN is suspected of that.
    pub fn cautiously_optimized(&self, code: Code) -> Result<Option<LogicalPlan>> {
        let logical = self.with(once::mark_totals(&self.logical)?).optimized(&rules::all(Moved::Safe), 3)?;
        let differs = is_risked_for_estimates(&logical, code)
            || code == Code::BadValue && logical != self.fully_optimized()?;
        Ok(differs.then_some(logical))
    }

    /// Applies the rewrites that must come after the optimiser.
    pub fn runnable(&self, optimized: LogicalPlan) -> Result<LogicalPlan> {
        order::require_kept(&self.logical, &optimized)?;
        correlated::require_joined(&self.logical, &optimized)?;
        asof::spell_out(optimized)
            .and_then(dialect::keep_signs_of_keys)
            .and_then(duplicates::drop_in_subqueries)
            .and_then(constant_keys::lift)
            .and_then(dialect::mend_floats_in)
            .and_then(ahead::sort_keys)
            .map_err(|error| errors::of_planner(error, self.sql))
    }

    pub fn schema(&self) -> SchemaRef {
        let fields = self.logical.schema().fields().iter().enumerate().map(|(at, field)| {
            let marks = self.marks.get(at).into_iter().flatten().map(|&key| (key.into(), "true".into()));
            field.as_ref().clone().with_nullable(true).with_metadata(marks.collect())
        });
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    /// Another plan over the same inputs.
    pub fn with(&self, logical: LogicalPlan) -> Self {
        Self { logical, inputs: self.inputs.clone(), marks: Vec::new(), ..*self }
    }

    /// A part of the query as a query of its own. With it comes the place of each of its inputs among ours.
    pub fn part(&self, logical: LogicalPlan) -> Result<(Self, Vec<usize>)> {
        let mut places = Vec::new();
        let renumbered = logical.transform_down_with_subqueries(|mut node| {
            let LogicalPlan::TableScan(scan) = &mut node else { return Ok(Transformed::no(node)) };
            if let Some(Reference { input, table }) = Reference::of(scan) {
                places.push(*input);
                scan.source = Arc::new(Reference { input: places.len() - 1, table: table.clone() });
            }
            Ok(Transformed::yes(node))
        });
        let (logical, inputs) =
            (renumbered.data()?, places.iter().map(|&at| self.inputs[at].clone()).collect());
        Ok((Self { logical, inputs, marks: Vec::new(), ..*self }, places))
    }

    /// With its joins and subqueries in the form that an outer query's estimates are made from.
    pub fn outer(&self) -> Result<LogicalPlan> {
        self.with(once::unmark(self.logical.clone())?).optimized(&LIBRARY.all_rules, 3)
    }

    fn optimized(&self, rules: &Optimizer, passes: u8) -> Result<LogicalPlan> {
        let context = OptimizerContext::new_with_config_options(LIBRARY.options.clone())
            .with_max_passes(passes)
            .with_query_execution_start_time(self.began);
        let for_asof = asof::is_in(&self.logical).then(|| rules::keeping_outer_joins(rules));
        let rules = for_asof.as_ref().unwrap_or(rules);
        barrier::apart(self.logical.clone(), &|part| rules.optimize(part, &context, |_, _| ()))
            .map_err(|error| errors::of_planner(error, self.sql))
    }
}

/// With its parameters in their places, and nothing rewritten.
pub(crate) fn plan_as_written(sql: &str, snapshot: &Snapshot) -> Result<LogicalPlan> {
    let ast::Statement::Query(query) = parse::prepared(qualified(parse::as_written(sql)?, snapshot)?)? else {
        return Err(Error::bug("only a query has a plan"));
    };
    Ok(as_written(query, snapshot)?)
}

fn as_written(query: Box<ast::Query>, snapshot: &Snapshot) -> Planned<LogicalPlan> {
    let plan = Names::new(Some(snapshot)).plan(ast::Statement::Query(query))?;
    if matches!(plan, LogicalPlan::Ddl(_) | LogicalPlan::Dml(_)) {
        return plan_err!("a query cannot write; to add rows, use `ballpark load`");
    }
    if plan.schema().fields().iter().any(|field| is_tuple_with_time(field.data_type())) {
        return not_impl_err!("an answer cannot hold a date or a time in a tuple; leave out its parentheses");
    }
    bulk::check(&plan)?;
    unions::gather(plan).data()
}

fn analyze(query: Box<ast::Query>, snapshot: &Snapshot) -> Planned<(LogicalPlan, Vec<Marks>)> {
    let plan = distinct_on::spell_out(as_written(query, snapshot)?)?;
    let plan = dialect::write_out_zone(plan, snapshot.clock().zone.as_deref())?;
    let fields = plan.schema().fields();
    let kinds = match fields.iter().any(|it| it.data_type().is_temporal()) {
        true => instants::of_plan(&plan, &[]),
        false => vec![TimeKind::Local; fields.len()],
    };
    let mut marks = vec![Marks::new(); fields.len()];
    let plan = once::tell_draws_apart(asof::settle(plan)?)?;
    let plan = order::settle(grouping::compute_keys_first(plan)?)?;
    let mut plan = ahead::operands(plan)?;
    for (marks, logical) in marks.iter_mut().zip(dialect::follow_numbers(&mut plan)?) {
        marks.extend(logical.map(LogicalType::metadata_key));
    }
    let plan = unknowns::spell_out(correlated::admit(plan)?)?;
    // That has copied subqueries.
    bulk::check(&plan)?;
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Window(window) = node
            && window.window_expr.iter().any(dialect::lists_text)
        {
            return plan_err!("STRING_AGG over a window is not supported");
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let plan = dialect::mend_frames(dialect::adapt(plan)?)?;
    let plan = LIBRARY.analyzer.execute_and_check(plan, &LIBRARY.options, |_, _| ())?;
    let plan = dialect::order_tuples(plan)?;
    for ((marks, kind), field) in marks.iter_mut().zip(kinds).zip(plan.schema().fields()) {
        marks.extend(kind.marks().into_iter().filter(|_| instants::has_times(field.data_type())));
    }
    Ok((correlated::name_keys(plan)?, marks))
}

/// Arrow would write the words of its error in the place of one that is infinite, or too far.
fn is_tuple_with_time(of: &DataType) -> bool {
    let has_time = |of: &DataType| of.is_temporal() || is_tuple_with_time(of);
    matches!(of, DataType::Struct(fields) if fields.iter().any(|field| has_time(field.data_type())))
}

/// Gives each scan an input of its own, under an alias that is unique in the query.
fn number_inputs(plan: LogicalPlan) -> Planned<(LogicalPlan, Vec<Input>)> {
    let mut inputs: Vec<Input> = Vec::new();
    let mut alias = None;
    let plan = plan.transform_down_with_subqueries(|node| {
        let above = alias.take();
        match node {
            LogicalPlan::SubqueryAlias(ref named) => alias = Some(named.alias.table().to_owned()),
            LogicalPlan::TableScan(mut scan) => {
                let Some(table) = Reference::of(&scan).map(|it| it.table.clone()) else {
                    return Ok(Transformed::no(LogicalPlan::TableScan(scan)));
                };
                let wanted = above.unwrap_or_else(|| scan.table_name.table().into());
                let mut candidates =
                    (1..).map(|n| if n == 1 { wanted.clone() } else { format!("{wanted}_{n}") });
                let alias = candidates.find(|name| inputs.iter().all(|input| input.alias != *name));
                inputs.push(Input::new(alias.unwrap_or(wanted), &table));
                scan.source = Arc::new(Reference { input: inputs.len() - 1, table });
                return Ok(Transformed::yes(LogicalPlan::TableScan(scan)));
            }
            _ => {}
        }
        Ok(Transformed::no(node))
    });
    let plan = plan.data()?;
    barrier::rename_inputs(&plan, &mut inputs)?;
    Ok((plan, inputs))
}
