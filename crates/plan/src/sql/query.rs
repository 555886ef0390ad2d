//! A SELECT, through DataFusion's planner and on to one of the two paths.
//!
//! DataFusion's parts are used directly, without a session: a session takes longer to build than a query
//! takes to plan. The online path runs only the few of its rules that it needs.

use std::any::Any;
use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Schema, SchemaRef};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Error, Result};
use chrono::{DateTime, Utc};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{TableReference, plan_err};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::error::Result as Planned;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, TypePlanner};
use datafusion::logical_expr::{
    AggregateUDF, Distinct, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, TableProviderFilterPushDown,
    TableScan, TableSource, WindowUDF,
};
use datafusion::optimizer::{Analyzer, Optimizer, OptimizerContext};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;

use super::{bulk, duplicates, errors};
use crate::dialect::{self, Dialect, Kernel};
use crate::{ExactPlan, Input, Source, Statement, online};

/// One use of a table in a query.
#[derive(Debug)]
pub struct Reference {
    pub input: usize,
    pub table: Arc<Table>,
}

impl Reference {
    /// `None` for the rows that a recursive CTE feeds back to itself.
    pub fn of(scan: &TableScan) -> Option<&Self> {
        (scan.source.as_ref() as &dyn Any).downcast_ref()
    }
}

impl TableSource for Reference {
    fn schema(&self) -> SchemaRef {
        self.table.schema.clone()
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Planned<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }
}

/// A query whose names and types are settled, ready for either path.
pub struct Typed<'a> {
    sql: &'a str,
    snapshot: &'a Snapshot,
    logical: LogicalPlan,
    inputs: Vec<Input>,
    /// What `now()` is, on both paths.
    began: DateTime<Utc>,
}

impl<'a> Typed<'a> {
    pub fn new(query: Box<ast::Query>, sql: &'a str, snapshot: &'a Snapshot) -> Result<Self> {
        let numbered = analyze(query, snapshot).and_then(number_inputs);
        let (logical, inputs) = numbered.map_err(|error| errors::of_planner(error, sql))?;
        Ok(Self { sql, snapshot, logical, inputs, began: Utc::now() })
    }

    pub fn plan(&self, avoided: &[Source]) -> Result<Statement> {
        let simplified = self.optimized(&LIBRARY.online_rules, 1)?;
        match online::plan(&simplified, &self.inputs, result_schema(&self.logical), self.snapshot, avoided) {
            Ok((mut plan, why)) => {
                plan.second_pass = why.map(|why| self.exact(why)).transpose()?;
                Ok(Statement::Online(plan))
            }
            Err(online::Obstacle(reason)) => Ok(Statement::Exact(self.exact(&reason)?)),
        }
    }

    pub fn exact(&self, reason: &str) -> Result<ExactPlan> {
        let logical = self.optimized(&LIBRARY.all_rules, 3)?;
        let segments = online::prune(&logical, self.inputs.len())?;
        let logical = duplicates::drop_in_subqueries(logical)
            .and_then(dialect::order_floats_in)
            .map_err(|error| errors::of_planner(error, self.sql))?;
        Ok(ExactPlan {
            row_bytes: dialect::row_bytes(&logical)?,
            logical,
            reason: reason.into(),
            inputs: self.inputs.clone(),
            segments,
            schema: result_schema(&self.logical),
        })
    }

    fn optimized(&self, rules: &Optimizer, passes: u8) -> Result<LogicalPlan> {
        let context = OptimizerContext::new_with_config_options(LIBRARY.options.clone())
            .with_max_passes(passes)
            .with_query_execution_start_time(self.began);
        rules
            .optimize(self.logical.clone(), &context, |_, _| ())
            .map_err(|error| errors::of_planner(error, self.sql))
    }
}

fn analyze(query: Box<ast::Query>, snapshot: &Snapshot) -> Planned<LogicalPlan> {
    let names = Names { snapshot: Some(snapshot) };
    let plan = names.planner().sql_statement_to_plan(ast::Statement::Query(query))?;
    if matches!(plan, LogicalPlan::Ddl(_) | LogicalPlan::Dml(_)) {
        return plan_err!("a query cannot write; to add rows, use `ballpark load`");
    }
    bulk::check(&plan)?;
    plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::Distinct(Distinct::On(_))) {
            return plan_err!("DISTINCT ON is not supported; filter on ROW_NUMBER() instead");
        }
        if let LogicalPlan::Window(window) = node
            && window.window_expr.iter().any(dialect::lists_text)
        {
            return plan_err!("STRING_AGG over a window is not supported");
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    LIBRARY.analyzer.execute_and_check(dialect::adapt(plan)?, &LIBRARY.options, |_, _| ())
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
                let wanted = above.unwrap_or_else(|| table.name.clone());
                let mut candidates =
                    (1..).map(|n| if n == 1 { wanted.clone() } else { format!("{wanted}_{n}") });
                let alias = candidates.find(|name| inputs.iter().all(|input| input.alias != *name));
                let types = table.schema.fields().iter().map(|field| field.data_type().clone()).collect();
                inputs.push(Input { alias: alias.unwrap_or(wanted), table: table.name.clone(), types });
                scan.source = Arc::new(Reference { input: inputs.len() - 1, table });
                return Ok(Transformed::yes(LogicalPlan::TableScan(scan)));
            }
            _ => {}
        }
        Ok(Transformed::no(node))
    });
    Ok((plan.data()?, inputs))
}

fn result_schema(plan: &LogicalPlan) -> SchemaRef {
    let fields = plan.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn column_types(columns: &[ast::ColumnDef]) -> Result<Vec<DataType>> {
    let schema = Names { snapshot: None }.planner().build_schema(columns.to_vec())?;
    Ok(schema.fields().iter().map(|field| field.data_type().clone()).collect())
}

/// All that planning needs which is the same for every query.
struct Library {
    options: Arc<ConfigOptions>,
    planners: Vec<Arc<dyn ExprPlanner>>,
    scalars: HashMap<String, Arc<ScalarUDF>>,
    aggregates: HashMap<String, Arc<AggregateUDF>>,
    windows: HashMap<String, Arc<WindowUDF>>,
    analyzer: Analyzer,
    all_rules: Optimizer,
    online_rules: Optimizer,
}

const ONLINE_RULES: [&str; 4] = [
    "rewrite_set_comparison",
    "simplify_expressions",
    "decorrelate_predicate_subquery",
    "eliminate_outer_join",
];

static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    let mut options = ConfigOptions::default();
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.collect_spans = true;
    options.sql_parser.default_null_ordering = "nulls_last".into();

    let mut planners: Vec<Arc<dyn ExprPlanner>> = vec![Arc::new(Dialect)];
    planners.extend(SessionStateDefaults::default_expr_planners());
    let mut scalars = SessionStateDefaults::default_scalar_functions();
    scalars.retain(|function| !["struct", "named_struct"].contains(&function.name()));
    scalars.push(Arc::new(Kernel::Labelled.into()));
    let mut aggregates = SessionStateDefaults::default_aggregate_functions();
    // These would be estimates marked exact.
    aggregates.retain(|function| !function.name().starts_with("approx_"));
    // Lists are not supported, and this one would have no bound.
    aggregates.retain(|function| function.name() != "array_agg");
    aggregates.extend(dialect::aggregate_functions().into_iter().map(Arc::new));
    let mut online_rules = Optimizer::new();
    online_rules.rules.retain(|rule| ONLINE_RULES.contains(&rule.name()));
    Library {
        options: Arc::new(options),
        planners,
        scalars: by_name(scalars, |f| (f.name(), f.aliases())),
        aggregates: by_name(aggregates, |f| (f.name(), f.aliases())),
        windows: by_name(SessionStateDefaults::default_window_functions(), |f| (f.name(), f.aliases())),
        analyzer: Analyzer::new(),
        all_rules: Optimizer::new(),
        online_rules,
    }
});

/// Later functions take the names of earlier ones.
fn by_name<F>(functions: Vec<Arc<F>>, names: fn(&F) -> (&str, &[String])) -> HashMap<String, Arc<F>> {
    let mut named = HashMap::new();
    for function in &functions {
        let (name, aliases) = names(function);
        named.extend(aliases.iter().cloned().chain([name.into()]).map(|name| (name, function.clone())));
    }
    named
}

/// What the names in a query stand for.
struct Names<'a> {
    snapshot: Option<&'a Snapshot>,
}

impl Names<'_> {
    fn planner(&self) -> SqlToRel<'_, Self> {
        SqlToRel::new(self)
    }
}

impl ContextProvider for Names<'_> {
    fn get_table_source(&self, name: TableReference) -> Planned<Arc<dyn TableSource>> {
        let (Some(snapshot), None | Some("public")) = (self.snapshot, name.schema()) else {
            return Err(
                Error::user("unknown_table", format!("there is no table {name}; try SHOW TABLES")).into()
            );
        };
        Ok(Arc::new(Reference { input: 0, table: snapshot.table(name.table())?.clone() }))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Planned<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &LIBRARY.planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(Dialect))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        LIBRARY.scalars.get(name).cloned()
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        LIBRARY.aggregates.get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        LIBRARY.windows.get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &LIBRARY.options
    }

    fn udf_names(&self) -> Vec<String> {
        LIBRARY.scalars.keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        LIBRARY.aggregates.keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        LIBRARY.windows.keys().cloned().collect()
    }
}
