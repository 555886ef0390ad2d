//! Widens the scans of an exact-only plan.
//!
//! Where all the tables below an aggregation make one tree, their joins give way to one scan that has the partners' columns.
//! This comes after every rewrite that rests on a table's statistics, since a wide scan has no table of its own.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::{LongestText, Snapshot, Table};
use ballpark_error::Result;
use ballpark_sql::{Input, Planned, obstacle};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection, TableScan, TableSource, lit};
use itertools::Itertools;

use super::choose::{Partner, Tree, trees};
use crate::online::flatten::{Block, Flattener};
use crate::online::scope::Scope;
use crate::{Avoided, ExactPlan, Way, Widening};

/// A scan's batches are sized by its own table's texts, so those of a partner must be short.
const LONGEST_TEXT: u32 = 256;

/// What such a scan reads.
#[derive(Debug)]
pub struct WideSource {
    pub widening: Widening,
    /// All the query's. The widened one has the types of its joined columns too.
    pub inputs: Vec<Input>,
    /// That of the widened input, and then that of each edge's partner.
    pub tables: Vec<Arc<Table>>,
    schema: SchemaRef,
}

impl WideSource {
    pub fn of(scan: &TableScan) -> Option<&Self> {
        (scan.source.as_ref() as &dyn Any).downcast_ref()
    }
}

impl TableSource for WideSource {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl ExactPlan {
    /// Whoever runs the result must be ready to plan again, as for any [`Widening`].
    pub(crate) fn widened(mut self, snapshot: &Snapshot, avoided: &Avoided) -> Result<Self> {
        if self.inputs.len() < 2 || self.inputs.len() > u64::BITS as usize || self.hides_rows() {
            return Ok(self);
        }
        let widen = |node: LogicalPlan| {
            let LogicalPlan::Aggregate(mut aggregate) = node else { return Ok(Transformed::no(node)) };
            let scope = Scope::on(snapshot, avoided);
            let Ok((rows, source)) = wide_rows(&aggregate.input, &self.inputs, scope) else {
                return Ok(Transformed::no(LogicalPlan::Aggregate(aggregate)));
            };
            for (edge, table) in source.widening.edges.iter().zip(&source.tables[1..]) {
                self.segments[edge.partner] = table.segments.iter().cloned().collect();
            }
            self.edges.extend(source.widening.edges.iter().cloned());
            aggregate.input = rows.into();
            Ok(Transformed::yes(LogicalPlan::Aggregate(aggregate)))
        };
        self.logical = self.logical.clone().transform_down(widen).data()?;
        Ok(self)
    }
}

/// The same rows as `joined` gives, from one scan.
fn wide_rows(
    joined: &LogicalPlan,
    inputs: &[Input],
    mut scope: Scope,
) -> Planned<(LogicalPlan, Arc<WideSource>)> {
    if joined.exists(|step| Ok(matches!(step, LogicalPlan::Sort(_))))? {
        return obstacle("an aggregate may depend on the order of its rows");
    }
    let (mut block, outputs) = Flattener { inputs, scope: &mut scope }.rows(joined)?;
    block.tighten(&scope);
    let Some(tree) = trees(&block, &outputs, &scope).pop().filter(|tree| suits(tree, &block, &scope)) else {
        return obstacle("its tables are not one tree of replicated partners");
    };
    let (mut widening, root) = (tree.widening(&scope), scope.facts(tree.root));
    let (table_name, mut columns) = (TableReference::bare(root.name.as_str()), root.columns.clone());
    for partner in &tree.partners {
        columns.extend(partner.columns.iter().map(|&at| scope.facts(partner.edge.child).columns[at].clone()));
        partner.leave(&mut block);
    }
    let flags = tree.add_flags(&mut widening, Vec::new()).into_iter().map(|partner| {
        let name = format!("the match with {}", inputs[partner].alias);
        scope.define(name, DataType::Int8, 0)
    });
    let flags = flags.collect_vec();
    columns.extend(flags.iter().cloned());

    // A test that may fail must meet only the rows that it would have met above the joins.
    let guarded = block.predicates.iter().position(|it| scope.may_fail(it)).unwrap_or(block.predicates.len());
    block.predicates.splice(guarded..guarded, flags.into_iter().map(|flag| flag.eq(lit(1_i8))));
    let read: BTreeSet<_> = outputs.iter().chain(&block.predicates).flat_map(Expr::column_refs).collect();
    let projection =
        columns.iter().positions(|it| it.try_as_col().is_some_and(|it| read.contains(it))).collect_vec();
    let projected = projection.iter().map(|&at| columns[at].clone()).collect_vec();

    let mut inputs = inputs.to_vec();
    inputs[tree.root].types = columns.iter().map(|column| scope.type_of(column)).collect();
    let tables = tree.inputs().map(|input| scope.facts(input).table.clone()).collect();
    let schema = scope.schema_of(&columns)?.inner().clone();
    let source = Arc::new(WideSource { widening, inputs, tables, schema });
    let mut rows = LogicalPlan::TableScan(TableScan {
        table_name,
        source: source.clone(),
        projection: Some(projection),
        projected_schema: scope.schema_of(&projected)?.into(),
        filters: Vec::new(),
        fetch: None,
        statistics_requests: BTreeSet::new(),
    });
    if let Some(predicate) = conjunction(block.predicates) {
        rows = LogicalPlan::Filter(Filter::try_new(predicate, rows.into())?);
    }
    let named = outputs.into_iter().zip(joined.schema().iter());
    let named = named.map(|(output, (table, field))| output.alias_qualified(table.cloned(), field.name()));
    Ok((LogicalPlan::Projection(Projection::try_new(named.collect(), rows.into())?), source))
}

fn suits(tree: &Tree, block: &Block, scope: &Scope) -> bool {
    let is_held = |partner: &Partner| {
        let segments = &scope.facts(partner.edge.child).table.segments;
        // The join would have the keys that pass a filter first, and skip the segments that lack them.
        let is_filtered = block.predicates.iter().any(|it| scope.inputs_of(it) == 1 << partner.edge.child);
        partner.way == Way::Replicated
            && !(is_filtered && partner.may_prune(tree.root, scope))
            && partner.columns.iter().all(|&at| segments.summary::<LongestText>(at).0 <= LONGEST_TEXT)
    };
    tree.inputs().count() == block.inputs().count_ones() as usize && tree.partners.iter().all(is_held)
}
