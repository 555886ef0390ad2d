//! A typed query takes one of two paths: online, with estimates, or exact only.

use ballpark_error::{Code, Result};
use ballpark_sql::{Planned, Typed, dialect, obstacle, once};
use datafusion::logical_expr::LogicalPlan;

use crate::{Avoided, ExactPlan, OnlinePlan, online, values};

/// Plans a query as one aggregation over a graph of joins, if it is that.
pub fn online(query: &Typed, avoided: &Avoided) -> Result<Planned<OnlinePlan>> {
    let simplified = values::as_lookups(query.simplified()?)?;
    let plan =
        |logical: &LogicalPlan| online::plan(logical, &query.inputs, query.schema(), query.snapshot, avoided);
    // If the partitions are no shard keys, it is the window that stands in the way.
    let by_first_rows = online::firsts::as_groups(&simplified).ok().flatten().and_then(|it| plan(&it).ok());
    match by_first_rows.map_or_else(|| plan(&simplified), Ok) {
        Ok((_, Some(_))) if once::has(&simplified, aggregates_picked_rows) => Ok(obstacle(
            "its exact answer takes a second reading, which could break ties otherwise than the estimates did; \
             ask for percentiles, variances and first values in a query of their own",
        )),
        Ok((mut plan, why)) => {
            plan.second_pass =
                why.map(|why| exact(query, why)?.widened(query.snapshot, avoided)).transpose()?;
            if let Some(partners) = plan.finish.unmatched.as_ref().and_then(|it| it.listable_without) {
                let listing = query.with(online::key_listing::plan(&simplified, partners)?);
                plan.key_listing = Some(exact(&listing, "it lists the keys of a left join")?);
            }
            Ok(Ok(plan))
        }
        Err(obstacle) => Ok(Err(obstacle)),
    }
}

fn aggregates_picked_rows(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Aggregate(it) if once::has(&it.input, once::breaks_ties))
}

pub fn exact(query: &Typed, reason: &str) -> Result<ExactPlan> {
    exact_as(query, query.fully_optimized()?, reason)
}

pub fn cautious(query: &Typed, code: Code) -> Result<Option<ExactPlan>> {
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
        edges: Vec::new(),
        wants_a_projection: false,
    })
}
