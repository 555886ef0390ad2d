//! A plan in words: what is read, how each join is made, and which shard key would make one cheaper.

use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::chain::{Chain, Link, Shape};
use super::fold::Fold;
use super::scope::Scope;
use crate::{JoinKind, Source};

pub fn explain(chain: &Chain, scope: &Scope) -> Vec<String> {
    describe(chain, "sample", scope)
}

fn describe(chain: &Chain, verb: &str, scope: &Scope) -> Vec<String> {
    let facts = scope.facts(chain.driver);
    let name = match &facts.table.name {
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
    lines.extend(chain.fold.iter().map(|fold| format!("  {}", folding(fold))));
    for link in &chain.links {
        lines.extend(link.left_fold.iter().map(folding));
        let verb = if matches!(link.shape, Shape::Aligned | Shape::Lookup(Source::Shuffled)) {
            verb
        } else {
            "read"
        };
        lines.push(heading(link));
        let inside = describe(&link.right, verb, scope).into_iter().chain(advice(chain, link, scope));
        lines.extend(inside.map(|line| format!("  {line}")));
        lines.extend(link.filters.iter().map(|filter| format!("keep {}", filter.human_display())));
    }
    lines
}

fn folding(Fold { keys, sums, .. }: &Fold) -> String {
    let sums = if sums.is_empty() { "one row".into() } else { sums.iter().map(|sum| &sum.0).join(", ") };
    format!("fold into {sums} by ({})", keys.iter().map(|key| &key.0).join(", "))
}

fn heading(link: &Link) -> String {
    let shape = match link.shape {
        Shape::Aligned => "aligned ripple: no row moves".into(),
        Shape::Lookup(Source::Cached) => "lookup ripple: cached on each worker".into(),
        Shape::Lookup(Source::Sought) => "lookup ripple: sought by key in each worker's copy".into(),
        Shape::Lookup(Source::Shuffled) => "shuffled ripple: both sides are sampled and meet by key".into(),
        Shape::Lookup(Source::Gathered) => {
            format!("lookup ripple: about {} rows gathered and sent to each worker", link.right_rows as u64)
        }
    };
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
    if matches!(link.shape, Shape::Aligned | Shape::Lookup(Source::Cached | Source::Sought)) {
        return None;
    }
    let stored = |key: &Expr, input: usize| scope.stored(scope.uncast(key)).filter(|(of, _)| *of == input);
    let pairs = link
        .keys
        .iter()
        .filter_map(|(left, right)| Some([stored(left, chain.driver)?, stored(right, link.right.driver)?]));
    let best = pairs.max_by_key(|[_, (input, at)]| scope.facts(*input).distinct(*at) as u64)?;
    let changes = best.into_iter().map(|(input, at)| (&scope.facts(input).table, at));
    let changes = changes.filter(|(table, at)| table.shard_key != Some(*at));
    let changes = changes.map(|(table, at)| format!("{} by {}", table.name, table.schema.field(at).name()));
    let changes = changes.unique().join(" and ");
    (!changes.is_empty()).then(|| format!("hint: sharding {changes} would align this join"))
}
