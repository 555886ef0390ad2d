//! A view is its SELECT, planned in the place of its name. Everything after that sees a subquery, so a view is estimated
//! just like the SQL that it stands for, unless its reader must be kept from the rest of its tables by a [`barrier`].

use std::any::Any;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Snapshot, View};
use ballpark_error::{Error, Result};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, TableSource};
use datafusion::sql::sqlparser::ast;

use super::definitions::normalize;
use super::library::Names;
use super::{barrier, bulk, parse, rules};

const MOST_DEPTH: usize = 8;
const MOST_USES: usize = 32;

/// The views that are being expanded. They can name each other twice over, or in a circle.
#[derive(Clone, Default)]
pub struct Expansions {
    depth: usize,
    uses: Rc<Cell<usize>>,
    innermost: Option<View>,
    /// Whether that one has named something that its reader may not read.
    has_lent: Rc<Cell<bool>>,
}

impl Expansions {
    /// Every name in a query passes through here.
    pub fn require_read(&self, name: &str, snapshot: &Snapshot) -> Result<()> {
        let Err(refusal) = snapshot.require_read(name) else { return Ok(()) };
        self.innermost.as_ref().filter(|view| view.lends(name, snapshot)).ok_or(refusal)?;
        self.has_lent.set(true);
        Ok(())
    }

    pub fn expand(&self, name: &str, view: &View, snapshot: &Snapshot) -> Planned<Arc<dyn TableSource>> {
        self.uses.set(self.uses.get() + 1);
        if self.depth >= MOST_DEPTH || self.uses.get() > MOST_USES {
            let limits = format!("{MOST_DEPTH} views one inside another, or {MOST_USES} in all");
            return Err(Error::user(
                "too_large",
                format!("the query has over {limits}; does {name} name itself?"),
            )
            .into());
        }
        // Nested, since ORDER BY and OFFSET are prepared otherwise in a subquery.
        let statement = parse::around("SELECT * FROM (SELECT 1) AS v", parse::query_as_written(&view.sql)?)?;
        let (depth, uses, has_lent) = (self.depth + 1, self.uses.clone(), Rc::<Cell<bool>>::default());
        let within = Self { depth, uses, innermost: Some(view.clone()), has_lent: has_lent.clone() };
        let plan = Names::within(Some(snapshot), within).plan(statement).map_err(|error| {
            // The message could name the columns, tables and views that are kept from the reader.
            let error = match has_lent.get() {
                true => {
                    let message = "it cannot be read as things now stand; an admin who reads it is told why";
                    Error { message: message.into(), ..error.into() }.into()
                }
                false => error,
            };
            match self.depth {
                0 => Error::from(error).during(format_args!("in the view {name}")).into(),
                _ => error,
            }
        });
        // What the nesting added is taken off again, so that the query's inputs keep the names that the view gave them.
        let plan = match plan? {
            LogicalPlan::Projection(all) => match all.input.as_ref() {
                LogicalPlan::SubqueryAlias(nested) => nested.input.as_ref().clone(),
                _ => LogicalPlan::Projection(all),
            },
            other => other,
        };
        if !has_lent.get() {
            return Ok(Arc::new(Expanded(plan)));
        }
        snapshot.require_unchanged_view(name)?;
        Ok(Arc::new(Expanded(barrier::around(name, plan)?)))
    }

    /// Puts each view's plan in the place of its name, once the query around it is planned. DataFusion would do so at
    /// once, and then reach into it for any column that an ORDER BY names, even one that the view leaves out.
    pub fn write_out(&self, plan: LogicalPlan) -> Planned<LogicalPlan> {
        if self.uses.get() == 0 {
            return Ok(plan);
        }
        bulk::check(&plan)?;
        plan.transform_up_with_subqueries(|node| {
            let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
            let Some(Expanded(view)) = (scan.source.as_ref() as &dyn Any).downcast_ref() else {
                return Ok(Transformed::no(node));
            };
            let named = LogicalPlanBuilder::from(view.clone()).alias(scan.table_name.clone())?.build()?;
            Ok(Transformed::yes(rules::without_keys(named)?.data))
        })
        .data()
    }
}

/// All the tables and views that a query may name, and its WITH tables too.
pub fn names_in(sql: &str) -> BTreeSet<String> {
    let (Ok(statement), mut names) = (parse::parse(sql), BTreeSet::new()) else { return BTreeSet::new() };
    _ = ast::visit_relations(&statement, |name| {
        let last = name.0.last().and_then(|part| part.as_ident());
        names.extend(last.map(normalize));
        // DataFusion folds only ASCII.
        names.extend(last.filter(|it| it.quote_style.is_none()).map(|it| it.value.to_ascii_lowercase()));
        ControlFlow::<()>::Continue(())
    });
    names
}

/// Before a view of this name is made, replaced or dropped. Whoever decides what a view's filter reads decides which rows
/// it shares, so that must not be somebody from whom it keeps some.
pub fn require_changeable(name: &str, snapshot: &Snapshot) -> Result<()> {
    let Some(who) = snapshot.limited_viewer() else { return Ok(()) };
    snapshot.views.get(name).map_or(Ok(()), |view| view.require_changeable(name, Some(who)))?;
    let mut others: BTreeMap<_, _> =
        snapshot.views.iter().filter(|it| it.0 != name).map(|(it, view)| (it, names_in(&view.sql))).collect();
    let mut affected = vec![name];
    while let Some(below) = affected.pop() {
        for (above, names) in others.extract_if(.., |_, names| names.contains(below)) {
            if !names.iter().all(|name| snapshot.may_read(name)) {
                let why = "a view of something that is closed to them reads it, so that takes the admin role";
                return Err(Error::user("forbidden", format!("{who} may not decide what {name} is: {why}")));
            }
            affected.push(above);
        }
    }
    Ok(())
}

struct Expanded(LogicalPlan);

impl TableSource for Expanded {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }
}
