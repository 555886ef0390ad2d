//! One use of a stored table, with the conditions that its scan has taken over.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use async_trait::async_trait;
use ballpark_catalog::{Repeats, Stored, Summary, Table};
use ballpark_plan::{ExactPlan, JoinedColumn, MergePlan, WideSource};
use ballpark_sql::{Scalar, in_turn};
use ballpark_storage::{Position, SoughtValues};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection, TableScan, TableType, lit};
use datafusion::physical_plan::ExecutionPlan;

use super::estimate::{BaseTable, Below, Column, Estimate};
use super::selectivity::as_range;
use super::{Materialized, scanned};
use crate::scan::{Condition, JoinedColumns, KeyFilter, Pieces, Scan, ScanExec};

/// A key filter that lets more of the rows through costs more than it saves.
const MOST_PASSING: f64 = 0.8;

#[derive(Clone, Debug)]
pub struct Input {
    pub number: usize,
    table: Arc<Table>,
    /// Those of its table, and then any that are `joined`.
    all_columns: SchemaRef,
    joined: Option<Arc<JoinedColumns>>,
    /// Whether its shard key is ever NULL. Such rows may be in any partition.
    has_null_keys: bool,
    /// The table's columns that it gives. `schema` and `estimate` describe these.
    columns: Vec<usize>,
    schema: DFSchemaRef,
    pub estimate: Estimate,
    /// Each with the share of rows that it keeps.
    conditions: Vec<(Condition, f64)>,
    /// An expression for each condition, since DataFusion compares scans by their filters and not by their tables.
    identity: Vec<Expr>,
}

/// The plan's `logical` steps, with an [`Input`] in each scan of a stored table.
pub fn with_inputs(logical: LogicalPlan, plan: &ExactPlan, pieces: &Pieces) -> Result<LogicalPlan> {
    let replace = |node| match &node {
        LogicalPlan::TableScan(scan) if let Some((number, table)) = ExactPlan::input_of(scan) => {
            Ok(Transformed::yes(Input::new(plan, scan, (number, table)).into_plan()))
        }
        LogicalPlan::TableScan(scan) if let Some(source) = WideSource::of(scan) => {
            Ok(Transformed::yes(Input::wide(plan, scan, source, pieces).into_plan()))
        }
        LogicalPlan::TableScan(scan) if let Some(rows) = plan.given_to(scan) => {
            let rows = scan.projection.as_ref().map_or(Ok(rows.clone()), |columns| rows.project(columns))?;
            let rows = Materialized::given(&rows, plan.row_bytes)?;
            Ok(Transformed::yes(Arc::new(rows).into_plan(&scan.projected_schema)))
        }
        _ => Ok(Transformed::no(node)),
    };
    logical.transform_up_with_subqueries(replace).data()
}

/// From the segments that the query has not ruled out.
fn measure(number: usize, table: &Table, segments: &[Arc<Stored>], columns: &[usize]) -> Estimate {
    let rows = segments.iter().map(|stored| stored.info.stored_rows as f64).sum::<f64>().max(1.0);
    let live_rows = segments.iter().map(|stored| stored.live_rows() as f64).sum::<f64>().max(1.0);
    let column = |&at: &usize| {
        let stats = Vec::from_iter(segments.iter().map(|stored| stored.info.columns.of(at)));
        let stats = || stats.iter();
        let range = stats().filter_map(|it| it.range).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let room = range.map_or(f64::MAX, |(low, high)| high as f64 - low as f64 + 1.0);
        let in_one = stats().map(|it| it.distinct).max().unwrap_or(0) as f64;
        let in_each = stats().map(|it| it.distinct as f64).sum::<f64>();
        let longest = stats().map(|it| it.longest_text).max().unwrap_or(0);
        let of = table.schema.field(at).data_type();
        Column {
            domain: table.distinct[at].count().max(in_one).min(in_each).min(room).max(1.0),
            range,
            null_share: stats().map(|it| it.nulls as f64).sum::<f64>() / rows,
            repeated_share: segments.iter().map(|it| Repeats::of(&it.info, at).0).sum::<f64>() / rows,
            // A short text lies within its view.
            bytes: of
                .primitive_width()
                .map_or(16.0 + f64::from(if longest > 12 { longest / 2 } else { 0 }), |it| it as f64),
            is_shard_key: table.shard_key == Some(at),
            source: BaseTable { id: number as u64, rows: live_rows },
        }
    };
    let below = Below { scanned: rows, decoded: rows, ..Below::default() };
    Estimate { rows: live_rows, columns: columns.iter().map(column).collect(), below }
}

/// Moves filters into the scans right below them, which then need not give the columns that only filters read.
pub fn absorb_filters(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|node| match node {
        LogicalPlan::Filter(filter) if let Some(mut input) = scanned::<Input>(&filter.input).cloned() => {
            let mut rest = split_conjunction_owned(filter.predicate);
            // Any that follows one that stays behind may rely on it as a guard.
            let taken = rest.iter().take_while(|predicate| input.take_over(predicate).is_some()).count();
            let scan = input.into_plan();
            Ok(Transformed::yes(match conjunction(rest.split_off(taken)) {
                Some(rest) => LogicalPlan::Filter(Filter::try_new(rest, Arc::new(scan))?),
                None => scan,
            }))
        }
        LogicalPlan::Projection(it) if let Some(input) = scanned::<Input>(&it.input).cloned() => {
            let used =
                it.expr.iter().flat_map(Expr::column_refs).map(|column| input.schema.index_of_column(column));
            let scan = Arc::new(input.giving(&used.collect::<Result<_>>()?)?.into_plan());
            Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new_with_schema(
                it.expr, scan, it.schema,
            )?)))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

impl Input {
    /// Its estimate has just the table's own columns.
    fn new(plan: &ExactPlan, scan: &TableScan, (number, table): (usize, &Arc<Table>)) -> Self {
        let (segments, own) = (&plan.segments[number], table.schema.fields().len());
        let columns = scan.projection.clone().unwrap_or_else(|| (0..own).collect());
        let has_nulls = |key: usize| segments.iter().any(|stored| stored.info.columns.of(key).nulls > 0);
        Self {
            number,
            table: table.clone(),
            all_columns: scan.source.schema(),
            joined: None,
            has_null_keys: table.shard_key.is_some_and(has_nulls),
            estimate: measure(
                number,
                table,
                segments,
                &Vec::from_iter(columns.iter().copied().filter(|&at| at < own)),
            ),
            columns,
            schema: scan.projected_schema.clone(),
            conditions: Vec::new(),
            identity: Vec::new(),
        }
    }

    fn wide(plan: &ExactPlan, scan: &TableScan, source: &WideSource, pieces: &Pieces) -> Self {
        let WideSource { widening, inputs, tables, .. } = source;
        let mut input = Self::new(plan, scan, (widening.input, &tables[0]));
        for at in input.columns.iter().filter_map(|at| at.checked_sub(tables[0].schema.fields().len())) {
            let JoinedColumn { edge, column, .. } = widening.columns[at];
            let partner = widening.edges[edge].partner;
            let of_partner = |column| measure(partner, &tables[1 + edge], &plan.segments[partner], &[column]);
            input.estimate.columns.push(match column {
                Some(column) => {
                    Column { is_shard_key: false, repeated_share: 1.0, ..of_partner(column).columns[0] }
                }
                None => {
                    Column { range: Some((1, 1)), null_share: 0.0, ..Column::unknown(&DataType::Int8, 1.0) }
                }
            });
        }
        let partners = widening.edges.iter().map(|edge| pieces.segments_of(edge.partner)).collect();
        input.joined =
            Some(JoinedColumns { widening: widening.clone(), inputs: inputs.clone(), partners }.into());
        input
    }

    pub fn into_plan(self) -> LogicalPlan {
        LogicalPlan::TableScan(TableScan {
            table_name: TableReference::bare(self.table.name.as_str()),
            projection: Some(self.columns.clone()),
            projected_schema: self.schema.clone(),
            filters: self.identity.clone(),
            fetch: None,
            statistics_requests: BTreeSet::new(),
            source: provider_as_source(Arc::new(self)),
        })
    }

    /// The input that a filter reads, its shard key and the positions that it wants, if it wants a few values of that key.
    pub fn sought_by(filter: &Filter, plan: &ExactPlan) -> Option<(usize, usize, Vec<Position>)> {
        let LogicalPlan::TableScan(scan) = &*filter.input else { return None };
        let (number, table) = ExactPlan::input_of(scan)?;
        let key = table.schema.field(table.shard_key?).name();
        let tests_key = |predicate: &&Expr| predicate.column_refs().iter().any(|it| it.name == *key);
        let mut predicates = split_conjunction(&filter.predicate).into_iter().filter(tests_key).peekable();
        let mut input = predicates.peek().map(|_| Self::new(plan, scan, (number, table)))?;
        predicates.for_each(|predicate| _ = input.take_over(predicate));
        Some((number, table.shard_key?, input.sought()?))
    }

    /// The positions outside which no row passes its conditions, ascending.
    fn sought(&self) -> Option<Vec<Position>> {
        let key = self.table.shard_key?;
        self.conditions.iter().find_map(|(condition, _)| match *condition {
            Condition::Between { column, low, high } if column == key && low == high => {
                Some(SoughtValues::integer(low).positions())
            }
            Condition::Among { column, ref keys } if column == key => keys.positions().map(Vec::from),
            Condition::Predicate(ref predicate) => Some(predicate.sought_in(key)?.positions()),
            _ => None,
        })
    }

    pub fn key_filters(&self, column: usize) -> impl Iterator<Item = &Arc<KeyFilter>> {
        self.conditions.iter().filter_map(move |(condition, _)| match condition {
            Condition::Among { column: tested, keys } if *tested == self.columns[column] => Some(keys),
            _ => None,
        })
    }

    /// With a key filter on one of the columns that it gives, if that is worth having.
    pub fn among(&self, column: usize, keys: &Arc<KeyFilter>) -> Option<Self> {
        let Column { domain, range, .. } = self.estimate.columns[column];
        let kept = keys.count_within(range);
        let share = kept / domain;
        if share > MOST_PASSING || self.key_filters(column).any(|known| known.id() == keys.id()) {
            return None;
        }
        let mut input = self.clone();
        let narrowed = &mut input.estimate.columns[column];
        (narrowed.domain, narrowed.null_share) = (kept.max(1.0), 0.0);
        input.estimate = input.estimate.with_rows(self.estimate.rows * share);
        let named = Expr::from(self.schema.qualified_field(column)).is_not_null().and(lit(keys.id()));
        input.add(Condition::Among { column: self.columns[column], keys: keys.clone() }, share, named);
        Some(input)
    }

    fn take_over(&mut self, predicate: &Expr) -> Option<()> {
        let is_subquery = |part: &Expr| {
            Ok(matches!(
                part,
                Expr::ScalarSubquery(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::OuterReferenceColumn(..)
            ))
        };
        let tests_place =
            predicate.column_refs().iter().any(|it| MergePlan::PLACE_COLUMNS.contains(&it.name()));
        if tests_place || predicate.is_volatile() || predicate.exists(is_subquery).ok()? {
            return None;
        }
        let condition = match as_range(predicate, &self.schema) {
            Some((at, (low, high))) => Condition::Between { column: self.columns[at], low, high },
            None => {
                let read = predicate
                    .column_refs()
                    .into_iter()
                    .map(|column| self.schema.maybe_index_of_column(column));
                let fields = read.collect::<Option<BTreeSet<_>>>()?.into_iter().map(|at| {
                    (
                        self.columns[at],
                        self.schema.field(at).name().clone(),
                        self.schema.field(at).data_type().clone(),
                    )
                });
                Condition::Predicate(
                    Scalar::computed(&in_turn(unnormalize_col(predicate.clone())), fields.collect()).ok()?,
                )
            }
        };
        let before = self.estimate.rows;
        self.estimate = std::mem::take(&mut self.estimate).filtered(predicate, &self.schema);
        self.add(condition, self.estimate.rows / before, predicate.clone());
        Some(())
    }

    fn add(&mut self, condition: Condition, share: f64, identity: Expr) {
        self.estimate.below.decoded = self.estimate.rows;
        self.identity.push(identity);
        match self
            .conditions
            .iter_mut()
            .find_map(|(known, its_share)| Some((known.and(&condition)?, known, its_share)))
        {
            Some((both, known, its_share)) => (*known, *its_share) = (both, *its_share * share),
            None => self.conditions.push((condition, share)),
        }
    }

    fn giving(&self, places: &BTreeSet<usize>) -> Result<Self> {
        let fields = places.iter().map(|&at| self.schema.qualified_field(at));
        let fields = fields.map(|(table, field)| (table.cloned(), field.clone())).collect();
        let columns = places.iter().map(|&at| self.estimate.columns[at].clone()).collect();
        Ok(Self {
            columns: places.iter().map(|&at| self.columns[at]).collect(),
            schema: Arc::new(DFSchema::new_with_metadata(fields, self.schema.metadata().clone())?),
            estimate: Estimate { columns, ..self.estimate },
            ..self.clone()
        })
    }
}

#[async_trait]
impl TableProvider for Input {
    fn schema(&self) -> SchemaRef {
        self.all_columns.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        // Tests of stored integers are cheap and cannot fail. Predicates can, so they stay in their order.
        let rank = |(condition, share): &(Condition, f64)| {
            if matches!(condition, Condition::Predicate(_)) { 2.0 } else { *share }
        };
        let mut conditions = self.conditions.clone();
        conditions.sort_by(|a, b| rank(a).total_cmp(&rank(b)));
        let shard_key = self.columns.iter().position(|&column| self.table.shard_key == Some(column));
        ScanExec::of(Arc::new(Scan {
            sought: self.sought(),
            input: self.number,
            table: TableProvider::schema(self),
            conditions: conditions.into_iter().map(|(condition, _)| condition).collect(),
            columns: self.columns.clone(),
            shard_key: shard_key.map(|at| (at, self.has_null_keys)),
            joined: self.joined.clone(),
        }))
    }
}
