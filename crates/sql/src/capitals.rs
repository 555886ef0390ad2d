//! Names that have no quotes, and capitals outside ASCII.
//!
//! A definition puts those in lower case, so `CREATE TABLE Été` makes `été`. DataFusion leaves them, and so finds a column that a
//! file calls `Été`. A query is read DataFusion's way first, and the other way only if that makes no sense.
//! So a change must not take such a name its own way where a query would find something by it.

use std::ops::ControlFlow;

use arrow::datatypes::Schema;
use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    ExcludeSelectItem, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, ObjectNamePart, Query, Select,
    SelectItem, SelectItemQualifiedWildcardKind, Statement, TableAlias, TableFactor, TableWithJoins,
    VisitMut, VisitorMut,
};

use crate::normalize;

/// The statement with all such names in lower case. `None` if it has none. It is itself left as it was.
pub fn lowered(statement: &mut Statement) -> Option<Statement> {
    let mut names = Names { changes: false, has_some: false };
    _ = statement.visit(&mut names);
    let mut lowered = names.has_some.then(|| statement.clone())?;
    _ = lowered.visit(&mut Names { changes: true, ..names });
    Some(lowered)
}

/// Refuses a name by which a change would miss the table or view that a query finds.
pub fn require_same_relation(name: &Ident, snapshot: &Snapshot) -> Result<()> {
    require_one_reading(name, |it| snapshot.tables.contains_key(it) || snapshot.views.contains_key(it))
}

/// The same for one of these columns.
pub fn require_same_column(name: &Ident, columns: &Schema) -> Result<()> {
    require_one_reading(name, |it| columns.index_of(it).is_ok())
}

fn require_one_reading(name: &Ident, exists: impl Fn(&str) -> bool) -> Result<()> {
    let (in_a_query, here) = (name.value.to_ascii_lowercase(), normalize(name));
    if name.quote_style.is_some() || in_a_query == here || !exists(&in_a_query) {
        return Ok(());
    }
    let message = format!("without quotes, {name} would be \"{here}\" here; write that, or \"{in_a_query}\"");
    Err(Error::user(Code::BadSql, message))
}

struct Names {
    changes: bool,
    has_some: bool,
}

impl Names {
    fn name(&mut self, name: &mut Ident) {
        if name.quote_style.is_none()
            && name.value.chars().any(|it| !it.is_ascii() && it.to_lowercase().ne([it]))
        {
            self.has_some = true;
            if self.changes {
                name.value = normalize(name);
            }
        }
    }

    fn parts(&mut self, name: &mut ObjectName) {
        for part in &mut name.0 {
            if let ObjectNamePart::Identifier(part) = part {
                self.name(part);
            }
        }
    }

    fn alias(&mut self, alias: &mut TableAlias) {
        self.name(&mut alias.name);
        alias.columns.iter_mut().for_each(|column| self.name(&mut column.name));
    }

    fn joins(&mut self, from: &mut TableWithJoins) {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftAnti, LeftOuter, LeftSemi, Right, RightOuter};
        for join in &mut from.joins {
            if let Join(by) | Inner(by) | Left(by) | LeftOuter(by) | Right(by) | RightOuter(by)
            | FullOuter(by) | LeftSemi(by) | LeftAnti(by) = &mut join.join_operator
                && let JoinConstraint::Using(columns) = by
            {
                columns.iter_mut().for_each(|column| self.parts(column));
            }
        }
    }
}

impl VisitorMut for Names {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        query
            .with
            .iter_mut()
            .flat_map(|with| &mut with.cte_tables)
            .for_each(|cte| self.alias(&mut cte.alias));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.from.iter_mut().for_each(|from| self.joins(from));
        for item in &mut select.projection {
            match item {
                SelectItem::ExprWithAlias { alias, .. } => self.name(alias),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    self.parts(table)
                }
                _ => {}
            }
            if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item {
                match &mut options.opt_exclude {
                    Some(ExcludeSelectItem::Single(column)) => self.parts(column),
                    Some(ExcludeSelectItem::Multiple(all)) => all.iter_mut().for_each(|it| self.parts(it)),
                    None => {}
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        use TableFactor::{Derived, NestedJoin, Table};
        if let NestedJoin { table_with_joins, .. } = table {
            self.joins(table_with_joins);
        }
        if let Table { alias, .. } | Derived { alias, .. } | NestedJoin { alias, .. } = table {
            alias.iter_mut().for_each(|alias| self.alias(alias));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, table: &mut ObjectName) -> ControlFlow<()> {
        self.parts(table);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        match expr {
            Expr::Identifier(name) => self.name(name),
            Expr::CompoundIdentifier(parts) => parts.iter_mut().for_each(|part| self.name(part)),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
