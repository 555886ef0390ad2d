//! A `*` may stand for only so many columns, and must have those that it replaces.
//!
//! DataFusion spells out the name of each column of a select list again for each later one, and cannot be interrupted in that.
//! How many a `*` stands for is known only as it plans the FROM, so the items that are starred are noted beforehand.
//! DataFusion also passes over a name in REPLACE that is no column, and so would show one that was to be masked.

use std::collections::HashMap;
use std::ops::ControlFlow;

use ballpark_error::{Code, Error};
use datafusion::common::{DFSchema, Result};
use datafusion::sql::sqlparser::ast::{
    Select, SelectItem, SelectItemQualifiedWildcardKind, Spanned, Statement, TableFactor, TableWithJoins,
    Visit, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::Span;
use itertools::Itertools;

use super::using::{joins_by_names, name_of};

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
    /// Each name in a REPLACE that no item has had so far, with the items that its `*` stands for.
    replaced: Vec<(String, Vec<Span>)>,
    /// Whether any join has a USING or is NATURAL, and so takes columns from a `*`.
    pub has_merges: bool,
}

impl Stars {
    pub fn of(statement: &Statement) -> Self {
        let mut stars = Self::default();
        let _ = statement.visit(&mut stars);
        stars
    }

    /// Of an item that is about to be planned.
    pub fn place_of(&self, item: &TableFactor) -> Option<Span> {
        (!self.selects.is_empty() || !self.replaced.is_empty()).then(|| item.span())
    }

    /// Once the whole statement has been planned.
    pub fn require_replaced(&self) -> Result<()> {
        let Some((name, _)) = self.replaced.first() else { return Ok(()) };
        let message = format!(
            "REPLACE names {name}, which is no column of its *; a name with capitals needs double quotes"
        );
        Err(Error::user(Code::UnknownColumn, message).into())
    }

    pub fn add(&mut self, place: Span, item: &DFSchema) -> Result<()> {
        self.replaced.retain(|(name, places)| {
            !(places.contains(&place) && item.has_column_with_unqualified_name(name))
        });
        let (Some(select), columns) = (self.selects.remove(&place), item.fields().len()) else {
            return Ok(());
        };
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
        Err(Error::user(Code::TooLarge, message).into())
    }
}

impl Visitor for Stars {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.has_merges |= joins_by_names(&select.from);
        let is_starred =
            |item: &&TableFactor| select.projection.iter().any(|column| stands_for(column, item));
        let starred = select.from.iter().flat_map(items).filter(is_starred).collect_vec();
        if !starred.is_empty() {
            self.selects.extend(starred.iter().map(|item| (item.span(), self.columns.len())));
            self.columns.push(0);
        }
        for column in &select.projection {
            if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = column
                && let Some(replaced) = &options.opt_replace
            {
                let all = select.from.iter().flat_map(items_and_joins);
                let places = all.filter(|item| stands_for(column, item)).map(Spanned::span).collect_vec();
                self.replaced
                    .extend(replaced.items.iter().map(|it| (it.column_name.value.clone(), places.clone())));
            }
        }
        ControlFlow::Continue(())
    }
}

fn items(joined: &TableWithJoins) -> impl Iterator<Item = &TableFactor> {
    items_and_joins(joined).into_iter().filter(|item| !matches!(item, TableFactor::NestedJoin { .. }))
}

/// A join in parentheses may have a name of its own.
fn items_and_joins(joined: &TableWithJoins) -> Vec<&TableFactor> {
    let all = joined.joins.iter().map(|join| &join.relation).chain([&joined.relation]);
    all.flat_map(|item| match item {
        TableFactor::NestedJoin { table_with_joins, .. } => {
            [vec![item], items_and_joins(table_with_joins)].concat()
        }
        other => vec![other],
    })
    .collect()
}

fn stands_for(column: &SelectItem, item: &TableFactor) -> bool {
    match column {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            let starred = table.0.last().and_then(|part| part.as_ident());
            let name = match item {
                TableFactor::NestedJoin { alias, .. } => alias.as_ref().map(|alias| &alias.name),
                other => name_of(other),
            };
            starred.zip(name).is_some_and(|(a, b)| a.value.eq_ignore_ascii_case(&b.value))
        }
        other => matches!(other, SelectItem::Wildcard(_)),
    }
}
