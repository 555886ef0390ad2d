//! What the names in a query stand for: tables from the snapshot, and the functions and rules that every query shares.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::{PUBLIC_SCHEMA, Snapshot, stored_name};
use ballpark_error::{Code, Error, Result};
use datafusion::common::TableReference;
use datafusion::common::config::ConfigOptions;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::error::Result as Planned;
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{
    AggregateUDF, HigherOrderUDF, LogicalPlan, ScalarUDF, TableSource, Volatility, WindowUDF,
};
use datafusion::optimizer::{Analyzer, Optimizer};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast;

use super::names::DATABASE;
use super::once::Ctes;
use super::pivot::Pivots;
use super::rules::{self, KeylessTables};
use super::scopes::{ColumnsFirst, Doubts};
use super::sieves::Moved;
use super::stars::Stars;
use super::views::Expansions;
use super::{Reference, asof, bare_calls, capitals, outer_tables, retries, versions};
use crate::dialect::{
    self, Coalesce, Dialect, Digest, Hyperbolic, Json, Kernel, Lossless, Mended, Series, Spelling,
    TimeBucket, TimeInZone,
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

    let mut planners: Vec<Arc<dyn ExprPlanner>> = vec![
        Arc::new(ColumnsFirst),
        Arc::new(super::using::FirstOfMerged),
        Arc::new(dialect::Operands),
        Arc::new(Dialect),
        Arc::new(Json::Extract),
    ];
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
            TimeBucket.into(),
            asof::Marker.into(),
            Spelling::ForTimeOfDay.into(),
            Spelling::ForUuid.into(),
            Spelling::ForJson.into(),
        ]
        .map(Arc::new),
    );
    scalars.push(Arc::new(Coalesce.into()));
    scalars.extend(Lossless::ALL.map(|guard| Arc::new(guard.into())));
    scalars.extend(Mended::all().map(Arc::new));
    scalars.extend(Hyperbolic::all().map(Arc::new));
    scalars.extend(Json::ALL.map(|function| Arc::new(function.into())));
    scalars.extend(Digest::ALL.map(|function| Arc::new(function.into())));
    scalars.extend(Series::ALL.map(|function| Arc::new(function.into())));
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

    pub fn is_volatile(&self, function: &str) -> bool {
        self.scalars.get(function).is_some_and(|it| it.signature().volatility == Volatility::Volatile)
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
    /// The first is `tables`, as DataFusion takes it.
    planners: [Arc<dyn RelationPlanner>; 2],
    views: Expansions,
}

impl<'a> Names<'a> {
    pub fn new(snapshot: Option<&'a Snapshot>) -> Self {
        Self::within(snapshot, Expansions::default())
    }

    pub fn within(snapshot: Option<&'a Snapshot>, views: Expansions) -> Self {
        let tables = Arc::new(KeylessTables::default());
        Self { snapshot, planners: [tables.clone(), Arc::new(Pivots)], tables, views }
    }

    pub fn plan(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        let may_help = |_: &&Snapshot| bare_calls::are_in(&statement) || retries::may_help(&mut statement);
        let Some(snapshot) = self.snapshot.filter(may_help) else {
            return self.plan_in_any_spelling(statement);
        };
        // Each try has spelled out a name that no later one can fail on.
        let uses = self.views.uses();
        loop {
            match self.afresh().plan_in_any_spelling(statement.clone()) {
                Err(error)
                    if bare_calls::write_out(&mut statement, &error, snapshot)
                        || retries::respell(&mut statement, &error) =>
                {
                    ballpark_memory::carry_on()?;
                    self.views.forget_uses_after(uses)
                }
                planned => return planned,
            }
        }
    }

    fn plan_in_any_spelling(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        let others = [capitals::lowered(&mut statement), outer_tables::with_own_schemas(&mut statement)];
        let mut others = others.into_iter().flatten().peekable();
        let first = self.plan_as_it_is(statement);
        let is_sound = |it: &Planned<_>| it.as_ref().is_ok_and(|plan| !outer_tables::may_be_mistaken(plan));
        if others.peek().is_none() || is_sound(&first) {
            return first;
        }
        others.map(|it| self.afresh().plan_as_it_is(it)).find(is_sound).unwrap_or(first)
    }

    fn plan_as_it_is(&self, statement: ast::Statement) -> Planned<LogicalPlan> {
        let mut is_first = true;
        super::lateral_aliases::planned(statement, |statement| match std::mem::take(&mut is_first) {
            true => self.plan_once(statement),
            false => self.afresh().plan_once(statement),
        })
    }

    /// For another try at the same statement.
    fn afresh(&self) -> Self {
        Self::within(self.snapshot, self.views.clone())
    }

    fn plan_once(&self, mut statement: ast::Statement) -> Planned<LogicalPlan> {
        self.snapshot.inspect(|snapshot| super::fields::name_as_columns(&mut statement, snapshot));
        *self.tables.stars.lock() = Stars::of(&statement);
        let (ctes, doubts) = (Ctes::of(&statement), Doubts::of(&statement));
        outer_tables::qualify_columns(&mut statement);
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
        let schema = name.schema().unwrap_or(PUBLIC_SCHEMA);
        let message = || format!("there is no table {name}; try SHOW TABLES");
        let Some(snapshot) = self.snapshot.filter(|it| it.has_schema(schema)) else {
            return Err(Error::user(Code::UnknownTable, message()).into());
        };
        if let Some(version) = name.catalog().and_then(versions::version_in) {
            let table = snapshot.table_at(&stored_name(schema, name.table()), version)?;
            return Ok(Arc::new(Reference { input: 0, table }));
        }
        if name.catalog().is_some_and(|catalog| catalog != DATABASE) {
            self.views.require_read(&stored_name(schema, name.table()), snapshot)?;
            return Err(Error::user(Code::UnknownTable, message()).into());
        }
        let name = stored_name(schema, name.table());
        self.views.require_read(&name, snapshot)?;
        let source = match snapshot.views.get(&name) {
            Some(view) => self.views.expand(&name, view, snapshot)?,
            None => Arc::new(Reference { input: 0, table: snapshot.table(&name)?.clone() }),
        };
        self.views.with_original_columns(&name, source, snapshot)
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
