//! A plan in words: what is read, how each join is made, and which shard key would make one cheaper.

use ballpark_sql::asof::inequality;
use ballpark_sql::columns::facts::Facts;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::asof;
use super::chain::{Chain, Link, Shape};
use super::edges;
use super::fold::Fold;
use super::scope::{Scope, Widened};
use super::summary::Summary;
use crate::{Edge, JoinKind, Source, Way, WorkerPlan};

pub fn explain(chain: &Chain, worker_plan: &WorkerPlan, scope: &Scope) -> Vec<String> {
    describe(chain, "sample", worker_plan, scope)
}

fn describe(chain: &Chain, verb: &str, worker_plan: &WorkerPlan, scope: &Scope) -> Vec<String> {
    let facts = scope.facts(chain.driver);
    let name = name_of(facts);
    let (kept, all, rows) = (facts.segments().len(), facts.table.segments.len(), facts.scanned_rows());
    let mut lines = vec![format!("{verb} {name}: {kept} of {all} segments, {} rows", rows as u64)];
    lines.extend(scope.widened(chain.driver).into_iter().flat_map(|widened| joined_columns(widened, scope)));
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
        let lookup = worker_plan.lookups.iter().position(|it| it.rows.driver() == link.right.driver);
        lines.push(heading(link, lookup, worker_plan));
        let is_local = |at: usize| worker_plan.lookups[at].source == Source::Cached;
        let advice = lookup.filter(|&at| !is_local(at)).and_then(|_| advice(chain, link, scope));
        let summary = link.summary.iter().flat_map(|Summary { of, .. }| {
            let (aggregates, keys) = (of.outline.aggregates.iter().join(", "), of.groups.iter().join(", "));
            let kept = of.outline.having.iter().map(|it| format!("keep {}", it.human_display()));
            let taken = if aggregates.is_empty() { "one row" } else { &aggregates };
            std::iter::once(format!("take {taken} for each ({keys})")).chain(kept)
        });
        let inside = describe(&link.right, verb, worker_plan, scope).into_iter().chain(summary).chain(advice);
        lines.extend(inside.map(|line| format!("  {line}")));
        lines.extend(link.filters.iter().map(|filter| format!("keep {}", filter.human_display())));
    }
    lines.extend(chain.last_fold.iter().map(folding));
    lines
}

fn name_of(facts: &Facts) -> String {
    match &facts.name {
        name if *name == facts.alias => name.clone(),
        name => format!("{name} {}", facts.alias),
    }
}

fn joined_columns(Widened { widening, edges, .. }: &Widened, scope: &Scope) -> Vec<String> {
    let line = |(stated, edge): (&edges::Edge, &Edge)| {
        let on = stated.keys.iter().map(|key| key.equality.human_display()).join(" AND ");
        let (kind, partner) = (if stated.is_inner { "join" } else { "left join" }, scope.facts(edge.partner));
        let how = match edge.way {
            Way::Replicated => "is kept on each worker, and read through a join index",
            Way::Stored => "is stored beside these rows, or sought where it is not yet",
        };
        format!("  {kind} on {on} (joined columns: {} {how})", name_of(partner))
    };
    edges.iter().zip(&widening.edges).map(line).collect()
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

fn shape(link: &Link, lookup: usize, worker_plan: &WorkerPlan) -> String {
    let (of, rows) = (&worker_plan.lookups[lookup], worker_plan.lookups[lookup].expected_rows);
    let how = match of.source {
        Source::Cached => "hash lookup: a replicated table, cached on each worker".into(),
        Source::Gathered => format!("broadcast: about {rows} rows gathered and sent to each worker"),
        Source::Partitioned => format!(
            "partitioned lookup: keys are sent to the owners of {} ranges, which index about {rows} rows for {}",
            of.ranges(worker_plan.partitions),
            if worker_plan.is_reusable(lookup) { "all queries" } else { "this query" },
        ),
        Source::Shuffled => {
            let sides = if is_sampled(link) { "two samples" } else { "a sample with a whole side" };
            return format!("shuffled ripple: a repartitioned hash join of {sides}");
        }
    };
    format!("lookup ripple, by {how}")
}

fn heading(link: &Link, lookup: Option<usize>, worker_plan: &WorkerPlan) -> String {
    let shape = lookup
        .map_or("aligned ripple: a co-located hash join, in which no row moves".into(), |lookup| {
            shape(link, lookup, worker_plan)
        });
    let kind = match link.kind {
        JoinKind::Inner => "join",
        JoinKind::Left if asof::is_among(&link.conditions) => "asof left join",
        JoinKind::Left => "left join",
        JoinKind::Semi => "semi join",
        JoinKind::Anti => "anti join",
    };
    let keys =
        link.keys.iter().map(|(left, right)| format!("{} = {}", left.human_display(), right.human_display()));
    let unmarked = |it: &Expr| inequality(it).cloned().map_or_else(|| it.clone(), Expr::BinaryExpr);
    let on =
        keys.chain(link.conditions.iter().map(|it| unmarked(it).human_display().to_string())).join(" AND ");
    format!("{kind} on {} ({shape})", if on.is_empty() { "every pair" } else { &on })
}

/// The key with the most values spreads rows best.
fn advice(chain: &Chain, link: &Link, scope: &Scope) -> Option<String> {
    let stored = |key: &Expr, input: usize| {
        scope.stored(scope.uncast(key)).filter(|&(of, at)| of == input && at < scope.facts(of).own_columns())
    };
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
