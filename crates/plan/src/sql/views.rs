//! A view is its SELECT, planned in the place of its name. Everything after that sees a subquery, so a view is estimated
//! just like the SQL that it stands for.

use std::borrow::Cow;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use ballpark_catalog::Snapshot;
use ballpark_error::Error;
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{LogicalPlan, TableSource};

use super::library::Names;
use super::parse;

const MOST_DEPTH: usize = 8;
const MOST_USES: usize = 32;

/// Views can name each other twice over, or in a circle.
#[derive(Clone, Default)]
pub struct Expansions {
    depth: usize,
    uses: Rc<Cell<usize>>,
}

impl Expansions {
    pub fn expand(&self, name: &str, sql: &str, snapshot: &Snapshot) -> Planned<Arc<dyn TableSource>> {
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
        let statement = parse::parse(&format!("SELECT * FROM ({sql}) AS v"))?;
        let names = Names::within(Some(snapshot), Self { depth: self.depth + 1, uses: self.uses.clone() });
        let plan = names.plan(statement).map_err(|error| match self.depth {
            0 => Error::from(error).during(format_args!("in the view {name}")).into(),
            _ => error,
        });
        // What the nesting added is taken off again, so that the query's inputs keep the names that the view gave them.
        match plan? {
            LogicalPlan::Projection(all) => match all.input.as_ref() {
                LogicalPlan::SubqueryAlias(nested) => Ok(Arc::new(View(nested.input.as_ref().clone()))),
                _ => Ok(Arc::new(View(LogicalPlan::Projection(all)))),
            },
            other => Ok(Arc::new(View(other))),
        }
    }
}

struct View(LogicalPlan);

impl TableSource for View {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}
