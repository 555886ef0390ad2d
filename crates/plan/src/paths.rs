//! A typed query takes one of two paths: online, with estimates, or exact only.

use ballpark_error::Result;
use ballpark_sql::{Planned, Typed, dialect};
use datafusion::logical_expr::LogicalPlan;

use crate::{ExactPlan, OnlinePlan, Source, online};

/// Plans a query as one aggregation over a graph of joins, if it is that.
pub fn online(query: &Typed, avoided: &[Source]) -> Result<Planned<OnlinePlan>> {
    let simplified = query.simplified()?;
    match online::plan(&simplified, &query.inputs, query.schema(), query.snapshot, avoided) {
        Ok((mut plan, why)) => {
            plan.second_pass = why.map(|why| exact(query, why)).transpose()?;
            if let Some(partners) = plan.finish.unmatched.as_ref().and_then(|it| it.listable_without) {
                let listing = query.with(online::key_listing::plan(&simplified, partners)?);
                plan.key_listing = Some(exact(&listing, "it lists the keys of a left join")?);
            }
            Ok(Ok(plan))
        }
        Err(obstacle) => Ok(Err(obstacle)),
    }
}

pub fn exact(query: &Typed, reason: &str) -> Result<ExactPlan> {
    exact_as(query, query.fully_optimized()?, reason)
}

pub fn cautious(query: &Typed, code: &str) -> Result<Option<ExactPlan>> {
    let reason = "it failed on a row that a join may drop";
    query.cautiously_optimized(code)?.map(|logical| exact_as(query, logical, reason)).transpose()
}

fn exact_as(query: &Typed, optimized: LogicalPlan, reason: &str) -> Result<ExactPlan> {
    let segments = online::prune(&optimized, query.inputs.len())?;
    let logical = query.runnable(optimized)?;
    Ok(ExactPlan {
        row_bytes: dialect::row_bytes(&logical)?,
        logical,
        reason: reason.into(),
        inputs: query.inputs.clone(),
        segments,
        schema: query.schema(),
        given: Vec::new(),
        wants_a_projection: false,
    })
}
