//! Why a query has no estimates. An obstacle is never an error: the query then runs exactly, and says why.

use arrow::error::ArrowError;
use ballpark_error::Error;
use datafusion::error::DataFusionError;
use datafusion::logical_expr::LogicalPlan;

/// Why a query cannot be estimated, as a clause.
#[derive(Clone)]
pub struct Obstacle(pub String);

pub type Planned<T> = Result<T, Obstacle>;

pub fn obstacle<T>(reason: impl Into<String>) -> Planned<T> {
    Err(Obstacle(reason.into()))
}

impl From<Error> for Obstacle {
    fn from(error: Error) -> Self {
        Self(format!("one of its expressions cannot be sampled ({error})"))
    }
}

impl From<ArrowError> for Obstacle {
    fn from(error: ArrowError) -> Self {
        Error::from(error).into()
    }
}

impl From<DataFusionError> for Obstacle {
    fn from(error: DataFusionError) -> Self {
        Error::from(error).into()
    }
}

pub const NESTED: &str = "it joins rows to the groups of a subquery, and a sample of sums is not a sample of rows; \
                          group that subquery by the shard key, or store its groups as a table";

pub const SUBQUERY: &str = "one of its subqueries cannot be turned into a plain join; test it in a WHERE, outside any OR, \
                            or tie it to its row by the shard key alone";

pub fn reason_against(plan: &LogicalPlan) -> &'static str {
    match plan {
        LogicalPlan::Aggregate(_) => NESTED,
        LogicalPlan::Window(_) => {
            "it uses a window function over rows; keep each shard key's first row by ROW_NUMBER, take an aggregate of \
             whole partitions, or group the rows first"
        }
        LogicalPlan::Distinct(_) => "it uses DISTINCT or UNION, and no sample tells which values it missed",
        LogicalPlan::RecursiveQuery(_) => "it is recursive",
        LogicalPlan::Union(_) => "it uses UNION",
        LogicalPlan::Extension(_) => "it uses one part twice, which must have the same rows both times",
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => "it has a LIMIT inside a subquery",
        LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => "some of its rows come from no table",
        _ => SUBQUERY,
    }
}
