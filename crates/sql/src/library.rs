//! What the names in a query stand for: tables from the snapshot, and the functions and rules that every query shares.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use datafusion::common::TableReference;
use datafusion::common::config::ConfigOptions;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::error::Result as Planned;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{
    AggregateUDF, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, WindowUDF,
};
use datafusion::optimizer::{Analyzer, Optimizer};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;

use super::once::Ctes;
use super::rules::{self, KeylessTables};
use super::scopes::{ColumnsFirst, Doubts};
use super::sieves::Moved;
use super::stars::Stars;
use super::views::Expansions;
use super::{Reference, bare_calls, capitals};
use crate::dialect::{
    self, Coalesce, Dialect, Hyperbolic, Json, Kernel, Lossless, Mended, Spelling, TimeInZone,
};

pub fn column_types(columns: &[ast::ColumnDef]) -> Result<Vec<DataType>> {
    let mut columns = columns.to_vec();
    // DataFusion knows neither of these.
    for column in
        columns.iter_mut().filter(|it| matches!(it.data_type, ast::DataType::Uuid | ast::DataType::JSON))
    {
        column.data_type = ast::DataType::Text;
    }
    let schema = Names::new(None).planner().build_schema(columns)?;
    Ok(schema.fields().iter().map(|field| field.data_type().clone()).collect())
}

/// All that planning needs which is the same for every query.
pub struct Library {
    pub options: Arc<ConfigOptions>,
    planners: Vec<Arc<dyn ExprPlanner>>,
    scalars: HashMap<String, Arc<ScalarUDF>>,
    pub aggregates: HashMap<String, Arc<AggregateUDF>>,
    windows: HashMap<String, Arc<WindowUDF>>,
    pub analyzer: Analyzer,
    pub all_rules: Optimizer,
    pub online_rules: Optimizer,
}

pub static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    let mut options = ConfigOptions::default();
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.collect_spans = true;
    options.sql_parser.default_null_ordering = "nulls_last".into();
    // It would spare subqueries their sorts (the gain was not measured), but it drops those that an OFFSET or
    // a LIMIT above depends on. `order` drops the needless ones, so never turn it on. See
    // journal/what-datafusion-answers-otherwise.md.
    options.sql_parser.enable_subquery_sort_elimination = false;

    let mut planners: Vec<Arc<dyn ExprPlanner>> =
        vec![Arc::new(ColumnsFirst), Arc::new(dialect::Operands), Arc::new(Dialect), Arc::new(Json::Extract)];
    planners.extend(SessionStateDefaults::default_expr_planners());
    let mut scalars = SessionStateDefaults::default_scalar_functions();
    scalars.retain(|function| is_offered(function.name()));
    scalars.extend(
        [
            Kernel::Labelled.into(),
            Kernel::Untyped.into(),
            Spelling::ForInstant.into(),
            Spelling::ForColumn.into(),
            TimeInZone.into(),
            Spelling::ForTimeOfDay.into(),
            Spelling::ForUuid.into(),
        ]
        .map(Arc::new),
    );
    scalars.push(Arc::new(Coalesce.into()));
    scalars.extend(Lossless::ALL.map(|guard| Arc::new(guard.into())));
    scalars.extend(Mended::all().map(Arc::new));
    scalars.extend(Hyperbolic::all().map(Arc::new));
    scalars.extend(Json::ALL.map(|function| Arc::new(function.into())));
    let mut aggregates = SessionStateDefaults::default_aggregate_functions();
    aggregates.retain(|function| is_offered(function.name()));
    aggregates.extend(dialect::aggregate_functions().into_iter().map(Arc::new));
    let mut windows = SessionStateDefaults::default_window_functions();
    windows.retain(|function| is_offered(function.name()));
    Library {
        options: Arc::new(options),
        planners,
        scalars: by_name(scalars, |f| (f.name(), f.aliases())),
        aggregates: by_name(aggregates, |f| (f.name(), f.aliases())),
        windows: by_name(windows, |f| (f.name(), f.aliases())),
        analyzer: Analyzer::new(),
        all_rules: rules::all(Moved::All),
        online_rules: rules::online(),
    }
});

/// DataFusion's functions are let in by name, and tests/defects/test_every_function.py holds each against DuckDB. Left out are
/// its approximations, which would be marked exact, and what is about lists, structs, files and Arrow.
fn is_offered(function: &str) -> bool {
    include_str!("functions.txt").split_whitespace().any(|name| name == function)
}

impl Library {
    pub fn is_scalar(&self, function: &str) -> bool {
        self.scalars.contains_key(function)
    }

    pub fn is_aggregate(&self, function: &str) -> bool {
        self.aggregates.contains_key(function)
    }
}

/// Later functions take the names of earlier ones.
fn by_name<F>(functions: Vec<Arc<F>>, names: fn(&F) -> (&str, &[String])) -> HashMap<String, Arc<F>> {
    let mut named = HashMap::new();
    for function in &functions {
        let (name, aliases) = names(function);
        named.extend(aliases.iter().cloned().chain([name.into()]).map(|name| (name, function.clone())));
    }
    named
}

pub struct Names<'a> {
    snapshot: Option<&'a Snapshot>,
    tables: Arc<KeylessTables>,
    /// The same, as DataFusion takes it.
    planners: [Arc<dyn RelationPlanner>; 1],
    views: Expansions,
}

impl<'a> Names<'a> {
    pub fn new(snapshot: Option<&'a Snapshot>) -> Self {
        Self::within(snapshot, Expansions::default())
    }

    pub fn within(snapshot: Option<&'a Snapshot>, views: Expansions) -> Self {
        let tables = Arc::new(KeylessTables::default());
        Self { snapshot, planners: [tables.clone()], tables, views }
    }

    pub fn plan(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        let Some(snapshot) = self.snapshot.filter(|_| bare_calls::are_in(&statement)) else {
            return self.plan_in_either_case(statement);
        };
        match self.plan_in_either_case(statement.clone()) {
            Err(error) if bare_calls::write_out(&mut statement, &error, snapshot) => {
                Self::within(self.snapshot, self.views.clone()).plan(statement)
            }
            planned => planned,
        }
    }

    fn plan_in_either_case(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        let Some(lowered) = capitals::lowered(&mut statement) else { return self.plan_as_it_is(statement) };
        let again = || Self::within(self.snapshot, self.views.clone()).plan_as_it_is(lowered);
        self.plan_as_it_is(statement).or_else(|error| again().map_err(|_| error))
    }

    fn plan_as_it_is(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        self.snapshot.inspect(|snapshot| super::fields::name_as_columns(&mut statement, snapshot));
        *self.tables.stars.lock() = Stars::of(&statement);
        let (ctes, doubts) = (Ctes::of(&statement), Doubts::of(&statement));
        let plan = self.planner().sql_statement_to_plan(statement)?;
        doubts.settle(&plan)?;
        self.tables.stars.lock().require_replaced()?;
        ctes.label(self.views.write_out(plan)?)
    }

    pub fn planner(&self) -> SqlToRel<'_, Self> {
        SqlToRel::new(self)
    }
}

impl ContextProvider for Names<'_> {
    fn get_table_source(&self, name: TableReference) -> Planned<Arc<dyn TableSource>> {
        ballpark_memory::carry_on()?;
        let unknown =
            || Err(Error::user("unknown_table", format!("there is no table {name}; try SHOW TABLES")).into());
        let (Some(snapshot), None | Some("public")) = (self.snapshot, name.schema()) else {
            return unknown();
        };
        self.views.require_read(name.table(), snapshot)?;
        if name.catalog().is_some_and(|catalog| catalog != "ballpark") {
            return unknown();
        }
        let source = match snapshot.views.get(name.table()) {
            Some(view) => self.views.expand(name.table(), view, snapshot)?,
            None => Arc::new(Reference { input: 0, table: snapshot.table(name.table())?.clone() }),
        };
        self.views.with_original_columns(name.table(), source, snapshot)
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Planned<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &LIBRARY.planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.planners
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
