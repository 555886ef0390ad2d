//! Splits a query into sums that can be sampled, and what is made of them afterwards.
//!
//! ```text
//! flatten     the logical plan as tables, predicates and aggregates, with no tree left (with `rows`, `regression`)
//! projection  some of those tables replaced by a projection, where the rest of the plan is then cheaper
//! widen       partners that each row has one of, made further columns of the table with their keys (by `edges`)
//! ranges      predicates as ranges of stored integers; segments pruned
//! pilot       filters that are to be tried on the data, after which the query is planned again
//! chain       the driver, the order of the joins, and the shape of each (by `sizes` and `source`)
//! measures    each aggregate as a function of plain sums (by `algebra`)
//! one_pass    further measures, for the aggregates whose sums do not give every digit
//! by_key      the same where each shard key is aggregated first
//! summary     the same where a join's right side is
//! firsts      the extremes and first rows of shard keys, for those two
//! design      which rows are read sooner, and how much the others can add (by `ends` and `stored_sizes`)
//! fold        those sums taken below the joins, where that saves work
//! pairs       how many the joins may list, before the exact-only path would be quicker
//! lower       names to column numbers: the worker plan
//! ```
//!
//! Any step may meet an [`Obstacle`]. That is never an error: the query then runs exactly, and says why.

mod algebra;
mod asof;
mod by_key;
mod chain;
mod design;
mod domain;
mod edges;
mod ends;
mod explain;
pub(crate) mod firsts;
mod flatten;
mod fold;
pub(crate) mod key_listing;
mod lower;
mod measures;
mod monotone;
mod naming;
mod one_pass;
mod pairs;
mod pilot;
mod projection;
mod quotients;
mod ranges;
mod regression;
mod rows;
mod scope;
mod sizes;
mod source;
mod stored_sizes;
mod summary;
mod widen;
mod zeros;

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Snapshot, Stored};
use ballpark_error::Error;
use ballpark_finalize::{Aggregate, Finish, MOST_GROUPS, Unmatched};
use ballpark_sql::{Input, Planned, Reference, obstacle};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

use crate::{Avoided, Expected, KeyOfAGroup, OnlinePlan};
use chain::Chain;
use design::Design;
use flatten::Query;
use pilot::{Measured, Origin};
pub use pilot::{Observation, Pilot, PilotScan};
use projection::Substitution;
pub use projection::{defined_by, wishes};
pub use ranges::segments_of;
use scope::Scope;
pub use summary::{Decorrelated, is_float};
use widen::Tree;
pub use widen::WideSource;

/// With the plan comes the reason why its exact answer takes a second pass, if it does.
pub fn plan(
    logical: &LogicalPlan,
    inputs: &[Input],
    schema: SchemaRef,
    snapshot: &Snapshot,
    avoided: &Avoided,
) -> Planned<(OnlinePlan, Option<&'static str>)> {
    plan_knowing(logical, inputs, schema, snapshot, avoided, Vec::new())
}

fn plan_knowing(
    logical: &LogicalPlan,
    inputs: &[Input],
    schema: SchemaRef,
    snapshot: &Snapshot,
    avoided: &Avoided,
    known: Vec<Measured>,
) -> Planned<(OnlinePlan, Option<&'static str>)> {
    let mut scope = Scope::on(snapshot, avoided);
    scope.measured.clone_from(&known);
    let mut query = flatten::flatten(logical, inputs, &mut scope)?;
    let as_written = query.clone();
    let required = query.leave_out_unmatched(&scope);
    let leaves_out = required.map(|_| "rows with no partner were left out of the sample");
    let loses_digits = query.has_regression.then_some("sums of products of floats lose digits");
    let alternatives = projection::alternatives(&query.block, &query.read_from_rows(), &scope, snapshot);
    let plan_with = |substitutions: &[Substitution]| {
        let (mut query, mut inputs, mut scope) = (query.clone(), inputs.to_vec(), scope.clone());
        substitutions.iter().for_each(|it| it.apply(&mut query.block, &mut inputs, &mut scope));
        if let Some((query, trees, scope)) = widen::restated(&query, &scope)
            && let Ok(plan) = laid_out(query, (substitutions, &trees), inputs.clone(), schema.clone(), scope)
        {
            return Ok(plan);
        }
        let trees = widen::trees(&query.block, &query.read_from_rows(), &scope);
        // A widening may change the driver, and so lose a shard key that the query is aggregated by.
        let widened = (!trees.is_empty()).then(|| {
            laid_out(query.clone(), (substitutions, &trees), inputs.clone(), schema.clone(), scope.clone())
        });
        widened
            .filter(Result::is_ok)
            .unwrap_or_else(|| laid_out(query, (substitutions, &[]), inputs, schema.clone(), scope))
    };
    // On a tie, the tables are read as they are.
    let mut best = plan_with(&[]);
    for (plan, cost) in alternatives.iter().flat_map(|substitutions| plan_with(substitutions)) {
        if !best.as_ref().is_ok_and(|(_, least)| *least <= cost) {
            best = Ok((plan, cost));
        }
    }
    let (mut plan, _) = best?;
    if let Some(partners) = required {
        // In the inner join, the partners' ranges and the ON narrow those of the rows that need none. So they did in a pilot.
        let Query { mut block, groups, .. } = as_written;
        scope.measured.clear();
        ranges::narrow(&mut block, &mut scope);
        plan.domains = groups.iter().map(|key| domain::of(key, &scope)).collect();
        let by_values = plan.domains.iter().map(|it| it.map_or(f64::INFINITY, |it| it.size().max(1.0)));
        let keyed = scope.facts_of(groups.iter().fold(0, |inputs, key| inputs | scope.inputs_of(key)));
        let by_rows = keyed.map(|facts| facts.table_rows().max(1.0) + f64::from(facts.optional));
        let most_groups = by_values.product::<f64>().min(by_rows.product());
        let expected_groups = groups.iter().map(|key| ranges::distinct(key, &scope)).product::<f64>();
        let can_be_listed = expected_groups.min(most_groups) <= MOST_GROUPS as f64
            && key_listing::is_possible(&block, &groups, partners, &scope);
        plan.finish.unmatched = Some(Unmatched {
            most_groups,
            most_rows: block.most_rows_without(partners, &scope),
            listable_without: can_be_listed.then_some(partners),
            keys: None,
        });
    }
    plan.pilot.remember(|| Origin {
        logical: logical.clone(),
        inputs: inputs.into(),
        snapshot: snapshot.clone(),
        avoided: avoided.clone(),
        known,
    });
    let second_pass = plan.finish.needs_second_pass().or(leaves_out).or(loses_digits);
    Ok((plan, second_pass))
}

/// The plan of a query in which those projections have been put, and which widens these trees. With it comes its cost.
fn laid_out(
    mut query: Query,
    (substitutions, trees): (&[Substitution], &[Tree]),
    mut inputs: Vec<Input>,
    schema: SchemaRef,
    mut scope: Scope,
) -> Planned<(OnlinePlan, f64)> {
    // Narrowing takes out the tests of one table, and a widening takes out its joins.
    let with_all_tests = query.clone();
    ranges::narrow(&mut query.block, &mut scope);
    let singled_out = naming::singled_out(&with_all_tests, &scope);
    let picked = naming::picked(&with_all_tests, &query.groups, &scope);
    let singled_out_by_groups = naming::singled_out_by_groups(&query, &scope);
    let pilot = Pilot::of(&query.block, trees, &scope)?;
    trees.iter().for_each(|tree| widen::absorb(tree, &mut query.block, &mut inputs, &mut scope));
    scope.joint_predicates.clone_from(&query.block.predicates);
    let joined_rows = sizes::joined_rows(&query.block, &scope);
    let mut chain = Chain::of(query.block, &mut scope)?;
    if scope.inputs.iter().any(|(&input, facts)| facts.is_dealt && input != chain.driver) {
        return obstacle("only the table that is sampled can be read dealt");
    }
    let key_of_a_group = chain.key_of_a_group(&query.groups, &scope).filter(|_| query.by_key.is_none());
    // The keys that have no partner are one group, if it is the partner's key that groups them.
    let groups_are_keys = key_of_a_group.is_some_and(|key| match key {
        KeyOfAGroup::Grouped(at) => scope
            .stored(scope.uncast(&query.groups[at]))
            .is_some_and(|(input, _)| !scope.facts(input).optional),
        KeyOfAGroup::Filtered => true,
    });
    let domains = query.groups.iter().map(|key| domain::of(key, &scope)).collect();
    let values = || query.groups.iter().rev().map(|key| measures::expected_values(key, &scope));
    let (most_values, last) = (values().fold(1.0, f64::max), values().next().unwrap_or(1.0));
    // Columns are seldom independent, so the one with fewer values counts for their square root.
    let pairs_with_last_key =
        values().skip(1).map(|other| last.max(other) * last.min(other).sqrt()).fold(last, f64::max);
    let (mut sums, over_keys, mut aggregates) = match query.by_key {
        None => summary::sums((&query.groups, &query.aggregates), &chain, &scope)
            .map(|(sums, all)| (sums, None, all))?,
        Some(by_key) => {
            let (sums, over_keys, all) =
                by_key.sums((&query.groups, &query.aggregates), &chain, &mut scope)?;
            (sums, Some(over_keys), all)
        }
    };
    if over_keys.is_none() && !query.has_regression {
        one_pass::add_exact_measures((&mut sums, &mut aggregates), &query.aggregates, &chain, &scope);
    }
    let ranked = over_keys.as_ref().map_or(&sums, |outer| &outer.sums);
    if ranked.has_many_groups()
        && aggregates.iter().any(|it| matches!(it, Aggregate::Percentile { exact: None, .. }))
    {
        return obstacle(measures::TOO_MANY_HISTOGRAMS);
    }
    let expected = Expected {
        groups: query.groups.iter().map(|key| ranges::distinct(key, &scope)).product(),
        passing: ranges::expected_rows(chain.driver, &scope)
            / scope.facts(chain.driver).scanned_rows().max(1.0),
    };
    let summed = over_keys.as_ref().map_or(&sums, |outer| &outer.sums);
    let design = Design::of(&chain, summed, expected, singled_out, &scope);
    fold::driver(&mut chain, &mut sums, &mut scope)?;
    fold::partners(&mut chain, &mut sums, &mut scope)?;
    chain.settle_sources(sums.can_be_shuffled() && !chain.has_summary(), &scope);
    if over_keys.as_ref().map_or(&sums, |outer| &outer.sums).has_many_groups()
        && chain.is_dear_to_begin(&scope)
    {
        return obstacle(
            "its groups are many, and indexing one of its tables would take longer than the exact answer",
        );
    }
    fold::before_shuffle(&mut chain, &mut sums, &mut scope)?;
    let mut finish = Finish::new(&query.outline, aggregates, &scope, schema.clone())?;
    let mut worker_plan = lower::worker_plan(&chain, &sums, &inputs, &scope)?;
    finish.hides_order = !substitutions.is_empty();
    finish.unbounded = design.limits.unbounded();
    let by_key =
        over_keys.is_some().then(|| "sum the rows of each shard key, and aggregate those sums".into());
    if let Some(outer) = over_keys {
        worker_plan = lower::over_keys(worker_plan, outer, &mut scope)?;
    }
    worker_plan.key_values = query.groups.iter().map(|key| ranges::distinct(key, &scope) as u64).collect();
    if by_key.is_none() {
        worker_plan.periods = monotone::periods(&query.groups, chain.driver, &scope);
        worker_plan.most_pairs = pairs::most_worth_listing(&query.groups, &query.aggregates, &chain, &scope);
    }
    design.apply(&mut worker_plan, groups_are_keys, &scope)?;
    worker_plan.sizings[worker_plan.rows.driver()].units.span_loads = key_of_a_group.is_some();
    let taken = substitutions.iter().map(|it| it.explain(&inputs));
    let explanation = taken
        .chain(explain::explain(&chain, &worker_plan, &scope))
        .chain(by_key)
        .chain(design.explain(&scope))
        .collect();
    let is_unshuffled = scope.facts(chain.driver).is_unshuffled();
    let partners = trees.iter().flat_map(|tree| tree.inputs().skip(1).map(|partner| (partner, tree.root)));
    let mut plan = OnlinePlan {
        projections: substitutions.iter().map(|it| it.projection.clone()).collect(),
        absorbed: partners.chain(substitutions.iter().flat_map(Substitution::absorbed)).collect(),
        pilot,
        finish,
        worker_plan,
        explanation,
        segments: scope.columns.into_segments(),
        limits: design.limits,
        schema,
        second_pass: None,
        key_listing: None,
        key_of_a_group,
        expected,
        domains,
        most_values,
        pairs_with_last_key,
        joined_rows,
        is_unshuffled,
        singled_out_by_groups,
    };
    // A count from sets is usable only once all is read, where one of a projection's shard key has true estimates.
    let cost = projection::cost(&plan) * if plan.worker_plan.counts_sets() { 4.0 } else { 1.0 };
    // A list may have been picked from a projection's estimates. That is no reason to read the table in its place.
    for (input, sizing) in plan.worker_plan.sizings.iter_mut().enumerate() {
        sizing.units.are_scattered |= picked >> input & 1 == 1;
    }
    Ok((plan, cost))
}

/// For each input of an exact plan, the segments that the predicates on its scans do not rule out.
pub fn prune(logical: &LogicalPlan, inputs: usize) -> Result<Vec<Vec<Arc<Stored>>>, Error> {
    let mut segments: Vec<Vec<Arc<Stored>>> = vec![Vec::new(); inputs];
    logical.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(Reference { input, table }) = Reference::of(scan)
        {
            // The optimiser may have copied a scan, and given each copy its own predicates.
            let kept = &mut segments[*input];
            let seen: HashSet<_> = kept.iter().map(|stored| stored.info.id).collect();
            kept.extend(
                ranges::segments_of(table, &scan.filters)?
                    .into_iter()
                    .filter(|stored| !seen.contains(&stored.info.id)),
            );
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(segments)
}
