//! A `*` may stand for only so many columns.
//!
//! DataFusion spells out the name of each column of a select list again for each later one, and cannot be interrupted in that.
//! How many a `*` stands for is known only as it plans the FROM, so the items that are starred are noted beforehand.

use std::collections::HashMap;
use std::ops::ControlFlow;

use ballpark_error::Error;
use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{
    Select, SelectItem, SelectItemQualifiedWildcardKind, Spanned, Statement, TableFactor, TableWithJoins,
    Visit, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::Span;
use itertools::Itertools;

use super::using::name_of;

/// As in PostgreSQL. They take about half a second.
const MOST_COLUMNS: usize = 1_664;
/// One table's may be as many as a select list could name.
const MOST_OF_ONE_TABLE: usize = super::limits::MOST_ITEMS;

#[derive(Debug, Default)]
pub struct Stars {
    /// The number of the SELECT of each item that is starred.
    selects: HashMap<Span, usize>,
    /// How many columns each of those SELECTs has been given so far.
    columns: Vec<usize>,
}

impl Stars {
    pub fn of(statement: &Statement) -> Self {
        let mut stars = Self::default();
        let _ = statement.visit(&mut stars);
        stars
    }

    /// Of an item that is about to be planned.
    pub fn select_of(&mut self, item: &TableFactor) -> Option<usize> {
        if self.selects.is_empty() { None } else { self.selects.remove(&item.span()) }
    }

    pub fn add(&mut self, select: usize, columns: usize) -> Result<()> {
        self.columns[select] += columns;
        let message = match self.columns[select] {
            _ if columns > MOST_OF_ONE_TABLE => {
                format!(
                    "a * may stand for {MOST_OF_ONE_TABLE} columns; name those that you need, or export the table"
                )
            }
            all if all > columns && all > MOST_COLUMNS => {
                format!(
                    "a * over several tables may stand for {MOST_COLUMNS} columns; name those that you need"
                )
            }
            _ => return Ok(()),
        };
        Err(Error::user("too_large", message).into())
    }
}

impl Visitor for Stars {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_starred =
            |item: &&TableFactor| select.projection.iter().any(|column| stands_for(column, item));
        let starred = select.from.iter().flat_map(items).filter(is_starred).collect_vec();
        if !starred.is_empty() {
            self.selects.extend(starred.iter().map(|item| (item.span(), self.columns.len())));
            self.columns.push(0);
        }
        ControlFlow::Continue(())
    }
}

fn items(joined: &TableWithJoins) -> Vec<&TableFactor> {
    let all = joined.joins.iter().map(|join| &join.relation).chain([&joined.relation]);
    all.flat_map(|item| match item {
        TableFactor::NestedJoin { table_with_joins, .. } => items(table_with_joins),
        other => vec![other],
    })
    .collect()
}

fn stands_for(column: &SelectItem, item: &TableFactor) -> bool {
    match column {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            let starred = table.0.last().and_then(|part| part.as_ident());
            starred.zip(name_of(item)).is_some_and(|(a, b)| a.value.eq_ignore_ascii_case(&b.value))
        }
        other => matches!(other, SelectItem::Wildcard(_)),
    }
}
