//! A plan in words: what is read, how each join is made, and which shard key would make one cheaper.

use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::chain::{Chain, Link, Shape};
use super::fold::Fold;
use super::scope::Scope;
use super::summary::Summary;
use crate::{JoinKind, Recipe, Source};

pub fn explain(chain: &Chain, recipe: &Recipe, scope: &Scope) -> Vec<String> {
    describe(chain, "sample", recipe, scope)
}

fn describe(chain: &Chain, verb: &str, recipe: &Recipe, scope: &Scope) -> Vec<String> {
    let facts = scope.facts(chain.driver);
    let name = match &facts.name {
        name if *name == facts.alias => name.clone(),
        name => format!("{name} {}", facts.alias),
    };
    let (kept, all, rows) = (facts.segments().len(), facts.table.segments.len(), facts.scanned_rows());
    let mut lines = vec![format!("{verb} {name}: {kept} of {all} segments, {} rows", rows as u64)];
    for (column, range) in &facts.ranges {
        let source = if facts.stated.get(column) == Some(range) { "" } else { ", narrowed by a join" };
        lines.push(format!("  keep a range of {}{source}", facts.columns[*column]));
    }
    lines.extend(facts.predicates.iter().map(|predicate| format!("  keep {}", predicate.human_display())));
    lines.extend(facts.passing.map(|rows| format!("  measured: {} rows pass", rows.round() as u64)));
    lines.extend(chain.fold.iter().map(|fold| format!("  {}", folding(fold))));
    for link in &chain.links {
        lines.extend(link.left_fold.iter().map(folding));
        let verb = if is_sampled(link) { verb } else { "read" };
        let lookup = recipe.lookups.iter().position(|it| it.rows.driver() == link.right.driver);
        lines.push(heading(link, lookup, recipe));
        let is_local = |at: usize| matches!(recipe.lookups[at].source, Source::Cached | Source::Sought);
        let advice = lookup.filter(|&at| !is_local(at)).and_then(|_| advice(chain, link, scope));
        let summary = link.summary.iter().flat_map(|Summary { of, .. }| {
            let (aggregates, keys) = (of.outline.aggregates.iter().join(", "), of.groups.iter().join(", "));
            let kept = of.outline.having.iter().map(|it| format!("keep {}", it.human_display()));
            std::iter::once(format!("take {aggregates} for each ({keys})")).chain(kept)
        });
        let inside = describe(&link.right, verb, recipe, scope).into_iter().chain(summary).chain(advice);
        lines.extend(inside.map(|line| format!("  {line}")));
        lines.extend(link.filters.iter().map(|filter| format!("keep {}", filter.human_display())));
    }
    lines.extend(chain.last_fold.iter().map(folding));
    lines
}

/// Whether a row has no partner cannot be told from a sample of a shuffled side.
fn is_sampled(link: &Link) -> bool {
    link.shape == Shape::Aligned
        || link.shape == Shape::Lookup(Source::Shuffled) && link.kind == JoinKind::Inner
}

fn folding(Fold { keys, sums, .. }: &Fold) -> String {
    let sums = if sums.is_empty() { "one row".into() } else { sums.iter().map(|sum| &sum.0).join(", ") };
    format!("partial aggregation: {sums} by ({})", keys.iter().map(|key| &key.0).join(", "))
}

fn shape(link: &Link, lookup: usize, recipe: &Recipe) -> String {
    let (of, rows) = (&recipe.lookups[lookup], recipe.lookups[lookup].expected_rows);
    let how = match of.source {
        Source::Cached => "hash lookup: a replicated table, cached on each worker".into(),
        Source::Sought => "index lookup: a replicated table, sought by its shard key".into(),
        Source::Gathered => format!("broadcast: about {rows} rows gathered and sent to each worker"),
        Source::Partitioned => format!(
            "partitioned lookup: keys are sent to the owners of {} ranges, which index about {rows} rows for {}",
            of.ranges(recipe.partitions),
            if recipe.is_reusable(lookup) { "all queries" } else { "this query" },
        ),
        Source::Shuffled => {
            let sides = if is_sampled(link) { "two samples" } else { "a sample with a whole side" };
            return format!("shuffled ripple: a repartitioned hash join of {sides}");
        }
    };
    format!("lookup ripple, by {how}")
}

fn heading(link: &Link, lookup: Option<usize>, recipe: &Recipe) -> String {
    let shape = lookup
        .map_or("aligned ripple: a co-located hash join, in which no row moves".into(), |lookup| {
            shape(link, lookup, recipe)
        });
    let kind = match link.kind {
        JoinKind::Inner => "join",
        JoinKind::Left => "left join",
        JoinKind::Semi => "semi join",
        JoinKind::Anti => "anti join",
    };
    let keys =
        link.keys.iter().map(|(left, right)| format!("{} = {}", left.human_display(), right.human_display()));
    let on = keys.chain(link.conditions.iter().map(|it| it.human_display().to_string())).join(" AND ");
    format!("{kind} on {} ({shape})", if on.is_empty() { "every pair" } else { &on })
}

/// The key with the most values spreads rows best.
fn advice(chain: &Chain, link: &Link, scope: &Scope) -> Option<String> {
    let stored = |key: &Expr, input: usize| scope.stored(scope.uncast(key)).filter(|(of, _)| *of == input);
    let pairs = link
        .keys
        .iter()
        .filter_map(|(left, right)| Some([stored(left, chain.driver)?, stored(right, link.right.driver)?]));
    let best = pairs.max_by_key(|[_, (input, at)]| scope.facts(*input).distinct(*at) as u64)?;
    let changes = best.into_iter().map(|(input, at)| (scope.facts(input), at));
    let changes = changes.filter(|(facts, at)| facts.table.shard_key != Some(*at));
    let changes =
        changes.map(|(facts, at)| format!("{} by {}", facts.name, facts.table.schema.field(at).name()));
    let changes = changes.unique().join(" and ");
    (!changes.is_empty()).then(|| format!("hint: sharding {changes} would align this join"))
}
