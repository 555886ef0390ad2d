//! How many rows a step is likely to give, and what their columns hold.
//!
//! The assumptions are System R's: values are spread evenly, predicates are independent, and of two joined columns
//! the one with fewer values has only values that the other has.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use ballpark_sql::Barrier;
use ballpark_sql::dialect::Quantile;
use datafusion::common::DFSchema;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, FetchType, LogicalPlan};

use super::{Input, Materialized, scanned};

/// For a table of which nothing is known: the one that a recursive query feeds back to itself.
const UNKNOWN_ROWS: f64 = 1000.0;
const TEXT_BYTES: f64 = 32.0;

#[derive(Clone, Debug, Default)]
pub struct Estimate {
    pub rows: f64,
    pub columns: Vec<Column>,
    pub below: Below,
}

/// What it takes to make a step's rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Below {
    /// Stored rows that are read. With none, the coordinator can run the step by itself.
    pub scanned: f64,
    /// Those of them that pass their scans' filters.
    pub decoded: f64,
    /// The most rows that may cross the network in any one shuffle.
    pub shuffled: f64,
    /// It holds a candidate, or something whose size is not known, so it is no candidate itself.
    pub is_unsettled: bool,
}

#[derive(Clone, Debug)]
pub struct Column {
    /// How many values it draws from. Only a filter on this column lowers that, however few rows are left.
    pub domain: f64,
    /// Of its stored integers.
    pub range: Option<(i64, i64)>,
    pub null_share: f64,
    /// About the most of its rows that one value can have.
    pub repeated_share: f64,
    pub bytes: f64,
    /// Rows with the same value lie in the partition of that value.
    pub is_shard_key: bool,
    pub source: BaseTable,
}

/// The table that a column came from. All its columns together have no more combinations than it has rows.
#[derive(Clone, Copy, Debug)]
pub struct BaseTable {
    pub id: u64,
    pub rows: f64,
}

impl Below {
    pub fn and(self, other: Self) -> Self {
        Self {
            scanned: self.scanned + other.scanned,
            decoded: self.decoded + other.decoded,
            shuffled: self.shuffled.max(other.shuffled),
            is_unsettled: self.is_unsettled || other.is_unsettled,
        }
    }

    /// Too few receivers cost far more than too many, so this trusts only the scans' estimates, and what is `possible`.
    pub fn shuffle(&mut self, expected: f64, possible: f64) {
        self.shuffled = self.shuffled.max(expected.max(self.decoded).min(possible));
    }

    /// In rows. One that a filter drops costs about a tenth of one that is decoded.
    pub fn work(self) -> f64 {
        self.scanned / 10.0 + self.decoded
    }
}

impl Column {
    pub fn unknown(of: &DataType, rows: f64) -> Self {
        let bytes = of.primitive_width().map_or(TEXT_BYTES, |bytes| bytes as f64);
        let source = BaseTable { id: u64::MAX, rows };
        Self {
            domain: rows.max(1.0),
            range: None,
            null_share: 0.1,
            repeated_share: 0.0,
            bytes,
            is_shard_key: false,
            source,
        }
    }
}

impl Estimate {
    /// Of any step but a join.
    pub fn of(plan: &LogicalPlan, mut inputs: Vec<Self>) -> Self {
        let known = scanned::<Input>(plan).map(|input| &input.estimate);
        if let Some(known) = known.or(scanned::<Materialized>(plan).map(|rows| &rows.estimate)) {
            return known.clone();
        }
        let below = inputs.iter().map(|input| input.below).fold(Below::default(), Below::and);
        let unknown = |rows: f64, below: Below| {
            let columns = plan.schema().fields().iter().map(|it| Column::unknown(it.data_type(), rows));
            Self { rows, columns: columns.collect(), below }
        };
        match plan {
            LogicalPlan::SubqueryAlias(_) => inputs.remove(0),
            _ if Barrier::of(plan).is_some() => inputs.remove(0).moved(),
            LogicalPlan::Projection(it) => inputs.remove(0).computing(&it.expr, it.input.schema()),
            LogicalPlan::Filter(it) => inputs.remove(0).filtered(&it.predicate, it.input.schema()),
            LogicalPlan::Aggregate(it) => inputs.remove(0).grouped(it),
            LogicalPlan::Sort(it) => inputs.remove(0).limited(it.fetch),
            LogicalPlan::Limit(it) => match it.get_fetch_type() {
                Ok(FetchType::Literal(most)) => inputs.remove(0).limited(most),
                _ => inputs.remove(0),
            },
            LogicalPlan::Window(it) => {
                let mut rows = inputs.remove(0).moved();
                rows.below.shuffle(rows.rows, rows.below.shuffled.max(rows.rows));
                rows.padded_to(&it.schema)
            }
            LogicalPlan::Union(_) => {
                Self { below, ..inputs.into_iter().reduce(Self::union).unwrap_or_default() }
            }
            LogicalPlan::Values(it) => unknown(it.values.len() as f64, below),
            LogicalPlan::EmptyRelation(_) => unknown(1.0, below),
            _ => {
                let rows = inputs.iter().map(|input| input.rows).fold(UNKNOWN_ROWS, f64::max);
                unknown(rows, Below { is_unsettled: true, ..below })
            }
        }
    }

    pub fn row_bytes(&self) -> f64 {
        self.columns.iter().map(|column| column.bytes).sum::<f64>().max(1.0)
    }

    pub fn bytes(&self) -> f64 {
        self.rows * self.row_bytes()
    }

    /// What `expr` gives over these rows.
    pub fn column_of(&self, expr: &Expr, schema: &DFSchema) -> Column {
        if let Some(at) = column_in(expr, schema) {
            return self.columns[at].clone();
        }
        let places = expr.column_refs().into_iter().filter_map(|column| schema.maybe_index_of_column(column));
        let used: Vec<&Column> = places.map(|at| &self.columns[at]).collect();
        let mut column = Column::unknown(&expr.get_type(schema).unwrap_or(DataType::Null), self.rows);
        if let [only] = used[..] {
            (column.domain, column.source) = (only.domain, only.source);
        } else {
            column.domain = combinations(used).min(column.domain);
        }
        column
    }

    /// With so many rows, and no more in any of their sources.
    pub fn with_rows(mut self, rows: f64) -> Self {
        self.rows = rows.max(1.0);
        self.columns.iter_mut().for_each(|column| column.source.rows = column.source.rows.min(self.rows));
        self
    }

    /// The same rows, once they have left their partitions.
    pub fn moved(mut self) -> Self {
        self.columns.iter_mut().for_each(|column| column.is_shard_key = false);
        self
    }

    /// With a column of which nothing is known for each further field.
    pub fn padded_to(mut self, schema: &DFSchema) -> Self {
        let further = schema.fields().iter().skip(self.columns.len());
        self.columns.extend(further.map(|field| Column::unknown(field.data_type(), self.rows)));
        self
    }

    fn computing(self, exprs: &[Expr], schema: &DFSchema) -> Self {
        Self { columns: exprs.iter().map(|expr| self.column_of(expr, schema)).collect(), ..self }
    }

    fn limited(self, most: Option<usize>) -> Self {
        let rows = most.map_or(self.rows, |most| self.rows.min(most as f64));
        self.with_rows(rows).moved()
    }

    fn grouped(self, aggregate: &Aggregate) -> Self {
        let keys = grouping_set_to_exprlist(&aggregate.group_expr).unwrap_or_default();
        let (read, has_sets) = (self.rows, matches!(aggregate.group_expr[..], [Expr::GroupingSet(_), ..]));
        let keyed = self.computing(&keys.into_iter().cloned().collect::<Vec<_>>(), aggregate.input.schema());
        let groups = combinations(&keyed.columns).min(read) * if has_sets { 2.0 } else { 1.0 };
        let possible = keyed.columns.iter().map(|key| key.domain).product();
        let stays = !has_sets && keyed.columns.iter().any(|key| key.is_shard_key && key.null_share == 0.0);
        let mut grouped = keyed.with_rows(groups).padded_to(&aggregate.schema);
        if !stays {
            // A DISTINCT aggregate or a percentile sends its values, and not just its groups.
            let sends_values = |expr: &Expr| match expr.clone().unalias() {
                Expr::AggregateFunction(it) => {
                    it.params.distinct || Quantile::named(it.func.name()).is_some()
                }
                _ => false,
            };
            let sent = if aggregate.aggr_expr.iter().any(sends_values) { f64::MAX } else { possible };
            grouped.below.shuffle(read, sent);
            grouped = grouped.moved();
        }
        grouped
    }

    fn union(mut self, other: Self) -> Self {
        self.rows += other.rows;
        for (ours, theirs) in self.columns.iter_mut().zip(other.columns) {
            ours.domain = ours.domain.max(theirs.domain);
            ours.range = ours.range.zip(theirs.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1)));
            ours.source.rows += theirs.source.rows;
        }
        self.moved()
    }
}

/// The column that `expr` is, under another name or as a wider integer.
pub fn column_in(expr: &Expr, schema: &DFSchema) -> Option<usize> {
    match expr {
        Expr::Column(column) => schema.maybe_index_of_column(column),
        Expr::Alias(alias) => column_in(&alias.expr, schema),
        Expr::Cast(cast) if cast.field.data_type().is_signed_integer() => {
            column_in(&cast.expr, schema).filter(|&at| schema.field(at).data_type().is_signed_integer())
        }
        _ => None,
    }
}

/// How many different rows these columns can make.
pub fn combinations<'a>(columns: impl IntoIterator<Item = &'a Column>) -> f64 {
    let mut by_source = BTreeMap::new();
    for Column { domain, source, .. } in columns {
        let so_far = by_source.entry(source.id).or_insert(1.0);
        *so_far = (*so_far * domain).min(source.rows).max(1.0);
    }
    by_source.values().product()
}

/// One pair of rows in so many is equal on all these pairs of keys. Keys between the same two tables are far from
/// independent, so together they are taken to find at least a partner for each row of the larger.
pub fn pairs_per_match<'a>(keys: impl IntoIterator<Item = (&'a Column, &'a Column)>) -> f64 {
    let mut by_sources = BTreeMap::new();
    for (a, b) in keys {
        let (so_far, own) =
            (by_sources.entry((a.source.id, b.source.id)).or_insert(1.0), a.domain.max(b.domain));
        *so_far = f64::min(*so_far * own, a.source.rows.min(b.source.rows)).max(own).max(*so_far);
    }
    by_sources.values().product()
}
