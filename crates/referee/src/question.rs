//! A query with its truth: the exact answer, and every group's values and size before HAVING and LIMIT.
//! That is enough to say, without asking the engine, whether an update is exact, usable or honest.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use sqlparser::ast::{Expr, GroupByExpr, Query, SelectItem, SetExpr};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;

use crate::table::{key_of, number};
use crate::{Interval, Oracle, Row, State, Table, Update};

/// An update is usable once this many of the largest groups are within 1%.
const LARGE_GROUPS: usize = 20;

#[derive(Clone)]
pub struct Question {
    pub name: String,
    pub sql: String,
    answer: Table,
    shape: Shape,
    groups: HashMap<String, Group>,
}

#[derive(Clone)]
struct Group {
    row: Row,
    joined_rows: f64,
    /// 0 for the group with the most joined rows.
    rank: usize,
}

/// A cell's interval, if it states one, beside the value that it is meant to hold. A group that does not
/// exist has none.
pub(crate) struct Claim {
    pub large: bool,
    pub interval: Option<Interval>,
    pub truth: Option<f64>,
}

impl Question {
    /// `sql` must be one aggregating SELECT that returns all its GROUP BY keys.
    pub fn new(oracle: &dyn Oracle, name: &str, sql: &str) -> Result<Self> {
        Self::restated(oracle, name, sql, sql)
    }

    /// For a query that the oracle can answer only when it is put another way, as `restatement`.
    pub fn restated(oracle: &dyn Oracle, name: &str, sql: &str, restatement: &str) -> Result<Self> {
        let (shape, census) = Shape::of(restatement)?;
        Self::counted(oracle, name, [sql, restatement], shape, &census)
    }

    /// For a query that goes on from the groups of others. Its first columns are so many `keys`. The rows with the least
    /// keys count as the largest, and those that its outermost clauses leave out still have a truth.
    pub fn nested(oracle: &dyn Oracle, name: &str, sql: &str, keys: usize) -> Result<Self> {
        let mut query = parse(sql)?;
        let (ordered, _) = (query.order_by.take().is_some(), query.limit_clause.take());
        if let SetExpr::Select(select) = &mut *query.body {
            (select.having, select.qualify) = (None, None);
            if select.projection.iter().all(|item| matches!(item, SelectItem::Wildcard(_))) {
                select.selection = None;
            }
        }
        let columns = oracle.answer(sql)?.columns.len();
        let (keys, measures) = ((0..keys).collect(), (keys..columns).collect());
        let census = format!("SELECT *, 1 FROM ({query}) ORDER BY ALL NULLS FIRST");
        Self::counted(oracle, name, [sql; 2], Shape { keys, measures, ordered, selective: true }, &census)
    }

    fn counted(
        oracle: &dyn Oracle,
        name: &str,
        [sql, restatement]: [&str; 2],
        shape: Shape,
        census: &str,
    ) -> Result<Self> {
        let size = |row: &Row| row.last().and_then(number).unwrap_or(0.0);
        let mut rows = oracle.answer(census)?.rows;
        rows.sort_by(|a, b| size(b).total_cmp(&size(a)));
        let groups = rows
            .into_iter()
            .enumerate()
            .map(|(rank, row)| (key_of(&row, &shape.keys), Group { joined_rows: size(&row), rank, row }))
            .collect();
        Ok(Self { name: name.into(), sql: sql.into(), answer: oracle.answer(restatement)?, shape, groups })
    }

    /// For each aggregate column, a question of that name which is judged by that column alone.
    pub fn by_column(&self) -> Vec<Self> {
        let narrowed = |&column: &usize| Self {
            name: self.answer.columns[column].name.clone(),
            shape: Shape { measures: vec![column], ..self.shape.clone() },
            ..self.clone()
        };
        self.shape.measures.iter().map(narrowed).collect()
    }

    pub fn must_be_exact(&self, update: &Update) -> Result<()> {
        ensure!(update.state == State::Exact, "{} ended {:?}, not exact", self.name, update.state);
        update.table.must_equal(&self.answer, self.shape.ordered).with_context(|| self.sql.clone())
    }

    pub fn is_usable(&self, update: &Update) -> bool {
        if update.state == State::Exact {
            return true;
        }
        let mut large = self.by_size(update);
        large.truncate(LARGE_GROUPS);
        let complete = if self.shape.selective {
            large.len() >= LARGE_GROUPS.min(self.answer.rows.len())
        } else {
            let ranks = large.iter().map(|(_, group)| group.map(|group| group.rank));
            ranks.eq((0..LARGE_GROUPS.min(self.groups.len())).map(Some))
        };
        complete && !large.is_empty() && large.iter().all(|(row, _)| self.is_tight(row))
    }

    /// The share of all joined rows that lie in groups which the update shows to within 1%.
    pub fn share_within_error(&self, update: &Update) -> f64 {
        if update.state == State::Exact {
            return 1.0;
        }
        let tight = self.by_size(update).into_iter().filter(|(row, _)| self.is_tight(row));
        let rows: f64 = tight.filter_map(|(_, group)| Some(group?.joined_rows)).sum();
        rows / self.groups.values().map(|group| group.joined_rows).sum::<f64>()
    }

    pub fn states_an_interval(&self, update: &Update) -> bool {
        update
            .table
            .rows
            .iter()
            .any(|row| self.shape.measures.iter().any(|&at| Interval::of(&row[at]).is_some()))
    }

    pub(crate) fn claims(&self, update: &Update) -> Vec<Claim> {
        let mut claims = Vec::new();
        for (place, (row, group)) in self.by_size(update).into_iter().enumerate() {
            for &column in &self.shape.measures {
                let interval = Interval::of(&row[column]);
                let truth = group.and_then(|group| number(&group.row[column]));
                claims.push(Claim { large: place < LARGE_GROUPS, interval, truth });
            }
        }
        claims
    }

    fn is_tight(&self, row: &Row) -> bool {
        let tight = |&column: &usize| Interval::of(&row[column]).is_some_and(Interval::is_tight);
        self.shape.measures.iter().all(tight)
    }

    /// The update's rows with their truths, the truly largest first.
    fn by_size<'a>(&'a self, update: &'a Update) -> Vec<(&'a Row, Option<&'a Group>)> {
        let with_truth = |row| (row, self.groups.get(&key_of(row, &self.shape.keys)));
        let mut rows: Vec<_> = update.table.rows.iter().map(with_truth).collect();
        rows.sort_by_key(|(_, group)| group.map_or(usize::MAX, |group| group.rank));
        rows
    }
}

impl Table {
    /// Requires this to be `oracle`'s answer to any query, in order if the query has an ORDER BY.
    pub fn must_answer(&self, sql: &str, oracle: &dyn Oracle) -> Result<()> {
        // The parser does not know DuckDB's ASOF JOIN, and only the ORDER BY matters here.
        let ordered = parse(&sql.replace(" ASOF ", " "))?.order_by.is_some();
        oracle.answer(sql).and_then(|truth| self.must_equal(&truth, ordered)).with_context(|| sql.to_owned())
    }
}

#[derive(Clone)]
struct Shape {
    keys: Vec<usize>,
    measures: Vec<usize>,
    ordered: bool,
    /// Whether HAVING or LIMIT picks among the groups.
    selective: bool,
}

impl Shape {
    /// Also returns the census: the query with nothing picked or ordered, and each group's size added.
    fn of(sql: &str) -> Result<(Self, String)> {
        let mut query = parse(sql)?;
        let ordered = query.order_by.take().is_some();
        let limited = query.limit_clause.take().is_some();
        let SetExpr::Select(select) = &mut *query.body else { bail!("a question is one SELECT") };
        let selective = select.having.take().is_some() || limited;
        let GroupByExpr::Expressions(group_by, _) = &select.group_by else { bail!("name the GROUP BY keys") };

        let is_key = |column: &usize| {
            let mut names = vec![(column + 1).to_string()];
            match &select.projection[*column] {
                SelectItem::ExprWithAlias { expr, alias } => {
                    names.extend([expr.to_string(), alias.to_string()])
                }
                item => names.push(item.to_string()),
            }
            group_by.iter().any(|key| names.contains(&key.to_string()))
        };
        let (keys, measures): (Vec<_>, _) = (0..select.projection.len()).partition(is_key);
        ensure!(keys.len() == group_by.len(), "a question returns all its GROUP BY keys");
        let count: Expr = Parser::new(&DuckDbDialect).try_with_sql("COUNT(*)")?.parse_expr()?;
        select.projection.push(SelectItem::UnnamedExpr(count));
        Ok((Self { keys, measures, ordered, selective }, query.to_string()))
    }
}

fn parse(sql: &str) -> Result<Box<Query>> {
    Ok(Parser::new(&DuckDbDialect).try_with_sql(sql)?.parse_query()?)
}
