//! SQL that selects the bounds of a subquery, as a BI tool writes around its analyst's:
//!
//! ```sql
//! SELECT lane, MAX(margin_low) FROM (SELECT lane, AVG(x) AS margin FROM events GROUP BY 1) AS dataset GROUP BY 1
//! ```
//!
//! Bounds belong to an update and not to a table, so no plan can name them. Instead the subquery runs by itself, as
//! far as was asked, and the wrapper is then computed here from its rows, as from a table.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Clock, Definition, Snapshot, Table};
use ballpark_cluster::{Caller, Role, Room, checked_pieces, execute_here, trusted_rules};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::ExactPlan;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::tokenizer::Token;
use futures::TryStreamExt;

use crate::text;
use crate::whole::{cast_all, widely_known_columns};

const TABLE: &str = "ballpark_estimates";
/// Each is planned to see whether it is the one.
const MOST_CANDIDATES: usize = 8;
/// A sort that has spilled must hold several batches to merge them.
const BATCH_BYTES: usize = 1 << 20;

pub struct Wrapper {
    pub subquery: String,
    /// With [`TABLE`] in the subquery's place.
    around: String,
    /// The words in `around`.
    words: HashSet<String>,
}

impl Wrapper {
    /// Each way to see the SQL as a subquery and a wrapper that may name its bounds, outermost first.
    pub fn candidates(sql: &str) -> Vec<Self> {
        let tokens = text::tokens(sql).unwrap_or_default();
        let word = |at: usize| match tokens.get(at) {
            Some((Token::Word(word), _)) => Some(word.value.to_lowercase()),
            _ => None,
        };
        // For each token, whether it comes after the FROM of its SELECT.
        let mut levels = vec![false];
        let is_in_from = (0..tokens.len()).map(|at| {
            let was = levels.pop().unwrap_or(true);
            match (&tokens[at].0, word(at).as_deref()) {
                (Token::LParen, _) => levels.extend([was, was]),
                (Token::RParen, _) => {}
                (_, Some("from")) => levels.push(true),
                (_, Some("select")) if tokens[at].0.to_string().eq_ignore_ascii_case("select") => {
                    levels.push(false)
                }
                _ => levels.push(was),
            }
            was
        });
        let is_in_from: Vec<_> = is_in_from.collect();
        let cut = |open: usize| {
            let close = text::closing(&tokens, open)?;
            let (start, end) = (tokens[open].1.end, tokens[close].1.start);
            // By itself, a subquery would take the name of an earlier WITH table for that of a stored one.
            let names_table = |at: &usize| {
                let columns_end = text::closing(&tokens, at + 1).unwrap_or(*at);
                word(columns_end + 1).is_some_and(|it| it == "as")
                    && (tokens.get(columns_end + 2).is_some_and(|it| it.0 == Token::LParen)
                        || word(columns_end + 2).is_some_and(|it| it == "not" || it == "materialized"))
            };
            let has_with = (0..open).filter_map(word).any(|word| word == "with");
            let earlier: HashSet<_> =
                (0..open.saturating_sub(2)).filter(names_table).filter_map(word).collect();
            let may_be_table = |at: &usize| {
                is_in_from[*at] && matches!(tokens[at - 1].0, Token::Comma | Token::LParen)
                    || word(at - 1).is_some_and(|it| it == "from" || it == "join")
            };
            if has_with
                && (open + 1..close).filter(may_be_table).filter_map(word).any(|it| earlier.contains(&it))
            {
                return None;
            }
            Some(Self {
                subquery: sql[start..end].into(),
                around: format!("{}SELECT * FROM {TABLE}{}", &sql[..start], &sql[end..]),
                words: (0..open).chain(close..tokens.len()).filter_map(word).collect(),
            })
        };
        let opens_query = |at: &usize| {
            tokens[*at].0 == Token::LParen && word(at + 1).is_some_and(|it| it == "select" || it == "with")
        };
        (0..tokens.len()).filter(opens_query).take(MOST_CANDIDATES).filter_map(cut).collect()
    }

    pub fn names(&self, column: &str) -> bool {
        self.words.contains(&column.to_lowercase())
    }

    /// `columns` are the subquery's, with their bounds.
    pub fn plan(&self, columns: SchemaRef, now: SystemTime, clock: Clock) -> Result<ExactPlan> {
        if ballpark_sql::parse::query_as_written(&self.around).is_err() {
            let message =
                "only a SELECT can name a subquery's bounds; explain or store the subquery by itself";
            return Err(Error::user(Code::Unsupported, message));
        }
        let table = Definition { name: TABLE.into(), schema: columns, shard_key: None, time_column: None };
        let tables = [(TABLE, Arc::new(Table::new(0, table)))].into_iter().collect();
        let snapshot = Arc::new(Snapshot { tables, partitions: 1, ..Snapshot::default() });
        // Its one table holds what the subquery has been allowed to read.
        let snapshot = Caller { clock, ..Caller::new("", Role::Admin) }.sight_of(&snapshot, &snapshot);
        let alone = || {
            let message =
                "a query that selects a subquery's bounds can read nothing else; join inside the subquery";
            Error::user(Code::Unsupported, message)
        };
        let plan = ballpark_plan::plan_exactly_at(&self.around, &snapshot, "it selects bounds", now);
        let plan = plan.map_err(|error| if error.code == Code::UnknownTable { alone() } else { error })?;
        // These could multiply rows.
        let (mut multiplies, mut is_shared) = (false, false);
        plan.logical.apply_with_subqueries(|node| {
            multiplies |= matches!(node, LogicalPlan::Join(_) | LogicalPlan::RecursiveQuery(_));
            is_shared |= matches!(node, LogicalPlan::Extension(_));
            Ok(TreeNodeRecursion::Continue)
        })?;
        if is_shared {
            let message = "a query that selects a subquery's bounds can use this part of it only once";
            return Err(Error::user(Code::Unsupported, message));
        }
        if multiplies { Err(alone()) } else { Ok(plan) }
    }
}

/// Its rows may lie on the disk, and so are checked as they are read.
#[derive(Debug)]
struct Subquery {
    rows: RecordBatch,
    /// What the wrapper was planned over, in which texts are not views.
    schema: SchemaRef,
    batch_rows: usize,
}

impl PartitionStream for Subquery {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (pieces, schema) = (checked_pieces(self.rows.clone(), self.batch_rows), self.schema.clone());
        let pieces = pieces.map(move |piece| by_itself(&piece?, schema.clone()));
        let pieces = futures::stream::iter(pieces);
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), pieces.err_into()))
    }
}

/// DataFusion takes a slice to be as large as all that it was cut from.
fn by_itself(piece: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let copies =
        take_arrays(piece.columns(), &UInt32Array::from_iter_values(0..piece.num_rows() as u32), None)?;
    cast_all(schema, &copies, piece.num_rows())
}

/// It may compute for long, so it must be given to the coordinator to run.
pub async fn run(plan: ExactPlan, rows: RecordBatch, room: Room) -> Result<RecordBatch> {
    let batch_rows = (BATCH_BYTES / plan.row_bytes.max(1)).clamp(1, 8192);
    let schema = widely_known_columns(rows.schema_ref());
    let table =
        StreamingTable::try_new(schema.clone(), vec![Arc::new(Subquery { rows, schema, batch_rows })])?;
    let source = provider_as_source(Arc::new(table));
    let logical = plan.logical.clone().transform_up_with_subqueries(|node| match node {
        LogicalPlan::TableScan(mut scan) => {
            // The filter above it does the work.
            (scan.source, scan.filters) = (source.clone(), Vec::new());
            Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
        }
        other => Ok(Transformed::no(other)),
    })?;

    let mut config = SessionConfig::new().with_target_partitions(1).with_batch_size(batch_rows);
    // As on the exact-only path, and for the same fault in DataFusion.
    config.options_mut().execution.skip_physical_aggregate_schema_check = true;
    // Every sort is one that can spill, even under a LIMIT.
    let session = SessionStateBuilder::new()
        .with_default_features()
        .with_config(config)
        .with_runtime_env(room.environment.clone())
        .with_physical_optimizer_rules(trusted_rules(0))
        .build();

    room.gather(execute_here(&session, logical.data).await?, plan.schema, batch_rows).await
}
