//! The projections that would serve a query best.
//!
//! From each large table, every join is followed in which a row has one partner at most. Those that a widening does not serve are
//! made beforehand, and the rows are dealt at random, which takes no copy if there is no such join. If two large tables are still to be joined, on a key with few rows, both are sharded by it.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::datatypes::DataType;
use ballpark_catalog::{Prejoin, ProjectionDefinition, Snapshot, SourceColumn};
use ballpark_sql::columns::Inputs;
use ballpark_sql::{Edition, Input, Planned, obstacle, substitute};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;

use crate::online::by_key::grouping_of;
use crate::online::edges::{Edge, Needs, blocks, edges};
use crate::online::flatten::{Block, Flattener, equality};
use crate::online::scope::Scope;
use crate::online::summary::LEAST_KEYS;
use crate::online::{ranges, widen};
use crate::{Avoided, Way};

/// A smaller table is soon read, however it is laid out.
const LEAST_ROWS: u64 = 1_000_000;
/// A smaller partner costs little to look up, and a correction to it would have the whole projection built again.
const LEAST_PARTNER_ROWS: u64 = 30_000;
/// Distinct counts are rough, so a key is tried if they come to this share of the rows. A build finds out for certain.
const NEARLY_UNIQUE: f64 = 0.7;
/// Larger keys would be cut up, and their partners sought one by one.
const MOST_KEY_ROWS: f64 = 64.0;
/// Clustering by a column with fewer values would prune little.
const LEAST_CLUSTERED_VALUES: f64 = 8.0;
/// A copy is shuffled, laid out anew, and emptied by each UPDATE. It is not worth that for a filter that keeps more of
/// its column's range than this.
const MOST_KEPT_SHARE: f64 = 0.25;

/// Whether a table is known to have a value twice in these columns.
pub type Repeats<'a> = &'a dyn Fn(&str, &[&String]) -> bool;

/// For each aggregate over a join of tables.
pub fn wishes(
    plan: &LogicalPlan,
    inputs: &[Input],
    (snapshot, avoided): (&Snapshot, &Avoided),
    repeats: Repeats,
) -> Vec<ProjectionDefinition> {
    let (mut wishes, mut inner) = (Vec::new(), Vec::new());
    _ = plan.apply_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = node else { return Ok(TreeNodeRecursion::Continue) };
        inner.extend(grouping_of(&aggregate.input).cloned());
        if let Ok((block, above, scope)) =
            flattened(&aggregate.input, &node.expressions(), inputs, Scope::on(snapshot, avoided))
        {
            let together = kept_together(&above, inner.contains(aggregate), &scope);
            wishes.extend(of_block(&block, (&above, together), &scope, repeats));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    wishes
}

/// A column whose values are counted, or whose groups are aggregated again. A slice can do either for a shard key.
fn kept_together<'a>(above: &'a [Expr], is_inner: bool, scope: &Scope) -> Option<&'a Expr> {
    let wanted = |expr: &'a Expr| match expr {
        Expr::AggregateFunction(call) if call.params.distinct && call.func.name() == "count" => {
            call.params.args.first()
        }
        _ => is_inner.then_some(expr),
    };
    let values =
        |key: &Expr| scope.stored(key).map_or(0.0, |(of, at)| scope.facts(of).table.distinct[at].count());
    let keys = above.iter().filter_map(wanted).map(|key| scope.uncast(key));
    keys.filter(|key| values(key) >= LEAST_KEYS).max_by(|a, b| values(a).total_cmp(&values(b)))
}

/// The projection that a SELECT of plain columns and left joins describes, with its columns in the order given.
pub fn defined_by(plan: &LogicalPlan, inputs: &[Input]) -> Planned<ProjectionDefinition> {
    let columns = plan.schema().columns().into_iter().map(Expr::Column).collect_vec();
    let (block, columns, scope) = flattened(plan, &columns, inputs, Scope::default())?;
    let ([root], []) = (&block.tables[..], &block.predicates[..]) else {
        return obstacle("it must keep every row of its table: use LEFT JOIN, and no WHERE");
    };
    let tree = Tree::grow(&block, *root, &mut 0, &scope, &|_| true);
    if tree.inputs.len() < inputs.len() {
        return obstacle("each join must equate columns of two tables, none of them floats, and do no more");
    }
    let columns: Option<Vec<_>> = columns.iter().map(|column| tree.column(column, &scope)).collect();
    match columns.filter(|columns| columns.iter().all_unique()) {
        Some(columns) => Ok(tree.definition(columns, &scope)),
        None => obstacle("it may only list stored columns, each once"),
    }
}

fn flattened(
    rows: &LogicalPlan,
    above: &[Expr],
    inputs: &[Input],
    mut scope: Scope,
) -> Planned<(Block, Vec<Expr>, Scope)> {
    if inputs.len() > Inputs::BITS as usize {
        return obstacle("it reads too many tables");
    }
    let (mut block, columns) = Flattener { inputs, scope: &mut scope }.rows(rows)?;
    block.tighten(&scope);
    let above = above.iter().map(|expr| substitute(expr, rows.schema(), &columns)).try_collect()?;
    Ok((block, above, scope))
}

fn of_block(
    whole: &Block,
    (above, together): (&[Expr], Option<&Expr>),
    scope: &Scope,
    repeats: Repeats,
) -> Vec<ProjectionDefinition> {
    let rows = |input: usize| scope.facts(input).table.rows();
    let is_prejoined = |edge: &Edge| {
        let (table, keys) = (&scope.facts(edge.child).table, edge.keys.iter().map(|key| &key.columns.1));
        let columns = keys.clone().filter_map(|name| table.schema.index_of(name).ok()).unique();
        let columns = columns.collect_vec();
        let values: f64 = columns.iter().map(|&at| table.distinct[at].count()).product();
        table.rows() >= LEAST_PARTNER_ROWS
            && values >= NEARLY_UNIQUE * table.rows() as f64
            && !scope.is_known_to_repeat(&Edition::of(table), &columns)
            && !repeats(&table.name, &keys.collect_vec())
    };
    let (widened, indexes) = at_best(whole, above, scope, &is_prejoined);
    let served = widened.iter().flat_map(|tree| &tree.partners).map(|partner| 1 << partner.edge.child);
    let (mut taken, mut trees) = (served.sum::<Inputs>(), Vec::new());
    for block in blocks(whole) {
        for &root in block.tables.iter().sorted_by_key(|&&root| Reverse(rows(root))) {
            if taken >> root & 1 == 0 && rows(root) >= LEAST_ROWS {
                trees.push(Tree::grow(block, root, &mut taken, scope, &is_prejoined));
            }
        }
    }
    let (needs, mut filtered) = (Needs::of(whole, above, scope), scope.clone());
    ranges::narrow(&mut whole.clone(), &mut filtered);
    let mut shard_keys = shard_keys(&trees, &needs);
    if let (Some(first), Some(key)) = (trees.first(), together) {
        shard_keys[0] = first.column(key, scope).or(shard_keys[0].take());
    }
    let wish = |(tree, shard_key): (&Tree, Option<SourceColumn>)| {
        let columns = tree.inputs.iter().enumerate().flat_map(|(source, &input)| {
            let names = needs.names(input, tree.joins.iter().map(|(_, edge)| edge));
            names.into_iter().map(move |name| (source, name))
        });
        let cluster_by = tree.cluster_by(&filtered);
        let wish =
            ProjectionDefinition { shard_key, cluster_by, ..tree.definition(columns.collect(), scope) };
        let facts = scope.facts(tree.inputs[0]);
        let is_sampled = tree.inputs[0] == trees[0].inputs[0];
        // A join may single out rows, which are then scattered even if a load has shuffled them.
        let is_scattered = facts.is_unshuffled() || whole.inputs().count_ones() > 1;
        match tree.gains_from(&wish, &filtered) {
            _ if wish.columns.is_empty() => None,
            true => Some(wish),
            false => (is_sampled && wish.shard_key.is_none() && is_scattered)
                .then(|| ProjectionDefinition::dealt(wish.table)),
        }
    };
    trees.iter().zip(shard_keys).filter_map(wish).chain(indexes).collect()
}

/// The joins that become columns once the largest table is dealt, and once each partner that is too large for every worker
/// has an *index*: a copy of itself that is sharded by its key, in which that can be sought. Those indexes come second.
fn at_best(
    whole: &Block,
    above: &[Expr],
    scope: &Scope,
    is_unique: &dyn Fn(&Edge) -> bool,
) -> (Vec<widen::Tree>, Vec<ProjectionDefinition>) {
    let Some(&largest) = whole.tables.iter().max_by_key(|&&input| scope.facts(input).table.rows()) else {
        return Default::default();
    };
    let mut hoped = scope.clone();
    let mut reshard = |input, key| Arc::make_mut(&mut hoped.facts_mut(input).table).shard_key = key;
    reshard(largest, None);
    let index_key = |Edge { child, keys, .. }: &Edge| {
        let (table, keys) = (&scope.facts(*child).table, keys.iter().map(|key| key.numbers.1));
        let best = keys.clone().max_by_key(|&key| table.distinct[key].count() as u64);
        best.filter(|_| keys.clone().all(|key| Some(key) != table.shard_key))
    };
    for edge in edges(whole, largest, scope).iter().filter(|edge| is_unique(edge)) {
        index_key(edge).into_iter().for_each(|key| reshard(edge.child, Some(key)));
    }
    let trees = widen::trees(whole, above, &hoped);
    let stored = trees.iter().flat_map(|tree| &tree.partners).filter(|partner| partner.way == Way::Stored);
    let index = |edge: &Edge| {
        let table = &scope.facts(edge.child).table;
        // With every column, no new question has it built again.
        let columns = table.schema.fields().iter().map(|field| (0, field.name().clone())).collect_vec();
        let [shard_key, cluster_by] =
            [Some(index_key(edge)?), table.time_column].map(|at| Some(columns[at?].clone()));
        Some(ProjectionDefinition {
            table: table.name.clone(),
            joins: Vec::new(),
            columns,
            shard_key,
            cluster_by,
        })
    };
    let is_large = scope.facts(largest).table.rows() >= LEAST_ROWS;
    let indexes = stored.filter(|_| is_large).filter_map(|partner| index(&partner.edge)).collect();
    (trees, indexes)
}

/// For each tree. The first is the largest, and the others follow the first key that suits it.
fn shard_keys(trees: &[Tree], Needs { expressions, scope }: &Needs) -> Vec<Option<SourceColumn>> {
    let has_short_keys = |tree: &Tree, key: &Expr| {
        let values = |(input, at): (usize, usize)| scope.facts(input).table.distinct[at].count();
        scope
            .stored(key)
            .is_some_and(|it| scope.facts(tree.inputs[0]).table_rows() <= MOST_KEY_ROWS * values(it))
    };
    let place = |key| {
        let key = scope.uncast(key);
        let mut places = trees.iter().enumerate().filter(|(_, tree)| has_short_keys(tree, key));
        places.find_map(|(at, tree)| Some((at, tree.column(key, scope)?)))
    };
    let pairs = expressions.iter().copied().filter_map(equality).filter_map(|(a, b)| place(a).zip(place(b)));
    let pairs = pairs.flat_map(|(a, b)| [(a.clone(), b.clone()), (b, a)]).filter(|(a, b)| a.0 < b.0);
    let mut keys = vec![None; trees.len()];
    for ((ours, key), (theirs, partner)) in pairs.sorted_by_key(|(a, b)| (a.0, b.0)) {
        if *keys[ours].get_or_insert(key.clone()) == key {
            keys[theirs].get_or_insert(partner);
        }
    }
    keys
}

/// A table, and the partners that can be reached from it.
struct Tree {
    /// By source.
    inputs: Vec<usize>,
    /// Each with its parent's source.
    joins: Vec<(usize, Edge)>,
}

impl Tree {
    fn grow(
        block: &Block,
        root: usize,
        taken: &mut Inputs,
        scope: &Scope,
        follows: &dyn Fn(&Edge) -> bool,
    ) -> Self {
        let mut tree = Self { inputs: vec![root], joins: Vec::new() };
        *taken |= 1 << root;
        let mut parent = 0;
        while let Some(&input) = tree.inputs.get(parent) {
            for edge in edges(block, input, scope) {
                if *taken >> edge.child & 1 == 0 && follows(&edge) {
                    *taken |= 1 << edge.child;
                    tree.inputs.push(edge.child);
                    tree.joins.push((parent, edge));
                }
            }
            parent += 1;
        }
        tree
    }

    fn column(&self, expr: &Expr, scope: &Scope) -> Option<SourceColumn> {
        let (input, at) = scope.stored(expr)?;
        let source = self.inputs.iter().position(|&it| it == input)?;
        Some((source, scope.facts(input).table.schema.field(at).name().clone()))
    }

    fn definition(&self, columns: Vec<SourceColumn>, scope: &Scope) -> ProjectionDefinition {
        let name = |input: usize| scope.facts(input).table.name.clone();
        let join = |(parent, edge): &(usize, Edge)| Prejoin {
            parent: *parent,
            table: name(edge.child),
            keys: edge.columns(),
        };
        let (table, joins) = (name(self.inputs[0]), self.joins.iter().map(join).collect());
        ProjectionDefinition { table, joins, columns, shard_key: None, cluster_by: None }
    }

    /// Of the columns that the query keeps a range of: a table's time column, or another time, or the one with most values.
    fn cluster_by(&self, scope: &Scope) -> Option<SourceColumn> {
        let ranges = self.inputs.iter().map(|&input| scope.facts(input)).flat_map(|facts| {
            facts.stated.keys().map(move |&at| {
                let of = facts.table.schema.field(at).data_type();
                let is_time = matches!(of, DataType::Date32 | DataType::Timestamp(..));
                let values = if is_time { f64::MAX } else { facts.table.distinct[at].count() };
                (&facts.columns[at], facts.table.time_column == Some(at), values)
            })
        });
        let worthwhile = ranges.filter(|&(.., values)| values >= LEAST_CLUSTERED_VALUES);
        let (column, ..) = worthwhile.min_by_key(|&(_, is_own, values)| Reverse((is_own, values as u64)))?;
        self.column(column, scope)
    }

    /// Whether it is any better than the table as it lies, or dealt.
    fn gains_from(&self, wish: &ProjectionDefinition, scope: &Scope) -> bool {
        let facts = scope.facts(self.inputs[0]);
        let own = |column: Option<usize>| column.and_then(|at| self.column(&facts.columns[at], scope));
        let is_resharded = wish.shard_key.is_some() && wish.shard_key != own(facts.table.shard_key);
        let is_narrow = |&at: &usize| {
            let width = |(low, high): (i64, i64)| high as f64 - low as f64 + 1.0;
            let ranges = facts.range(at).zip(facts.stored_range(at));
            ranges.is_some_and(|(kept, all)| width(kept) <= MOST_KEPT_SHARE * width(all))
        };
        let prunes = facts.stated.keys().find(|&&at| own(Some(at)) == wish.cluster_by).is_some_and(is_narrow);
        !wish.joins.is_empty() || is_resharded || prunes && facts.table.time_column.is_none()
    }
}
