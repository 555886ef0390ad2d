//! Which joins become columns.
//!
//! A join qualifies if its partner is likely to have each key once, and fits every worker or can be sought. The choice goes by whole tables
//! and not by the query's filters, so the few joins that analysts use are laid out alike for all their questions.

use std::cmp::Reverse;

use ballpark_catalog::{Repeats, Summary, ValueBytes};
use ballpark_sql::Edition;
use ballpark_sql::columns::Inputs;
use ballpark_storage::{SegmentInfo, primary_key};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use crate::online::edges::{Edge, Key, Needs, blocks, edges};
use crate::online::flatten::{Block, equality};
use crate::online::scope::Scope;
use crate::online::sizes::are_unique_in;
use crate::online::source::CACHED_ROWS;
use crate::{JoinedColumn, Source, Way, Widening};

/// The most rows of a replicated partner, and the most bytes of the columns that one query needs of it.
const REPLICATED_ROWS: u64 = 64_000_000;
const REPLICATED_BYTES: f64 = (1u64 << 30) as f64;
/// Each worker fetches a partner's segments whole. It always does so up to the first of these sizes, and up to the second
/// if its own share of the largest table is as large.
const FETCHED_BYTES: (u64, u64) = (1 << 30, 8 << 30);
/// A partner may have so many times the rows of the widened table. Beyond that, one scan of it beats indexing it everywhere.
const MOST_TIMES_LARGER: u64 = 16;
/// What a worker holds must shrink with its share of the widened table. So on many workers, a partner with more than a
/// few rows is stored once it is as large as so many shares.
const MANY_WORKERS: u64 = 16;
const FEW_ROWS: u64 = 1_000_000;
const MOST_SHARES: u64 = 2;
/// A table's count of distinct values is rough, so a key is tried if that comes to this share of its rows.
const NEARLY_UNIQUE: f64 = 0.55;
/// The segments' counts are better. They may say of this share of the rows that they repeat.
const SEEMING_REPEATS: f64 = 0.01;
/// A column is clustered if a segment's range is, on average, no more than this share of its table's.
const CLUSTERED: f64 = 0.75;
/// A scan tests each distinct text of a joined column once, unless they are more than this. It then tests every row's.
const TEXTS_TESTED_ONCE: f64 = (256 << 10) as f64;
/// That is far dearer than searching the partner where it lies, if it has so many times fewer rows.
const SEARCHED_TIMES_FEWER: u64 = 16;

/// A table, and the partners whose columns it gains.
#[derive(Clone)]
pub struct Tree {
    pub root: usize,
    /// Each comes after its parent.
    pub partners: Vec<Partner>,
}

#[derive(Clone)]
pub struct Partner {
    /// The input that has the keys.
    pub parent: usize,
    pub edge: Edge,
    pub way: Way,
    /// Those of its table that the query reads, the joins of the tree aside.
    pub columns: Vec<usize>,
}

impl Tree {
    /// The root, and then its partners.
    pub fn inputs(&self) -> impl Iterator<Item = usize> {
        std::iter::once(self.root).chain(self.partners.iter().map(|partner| partner.edge.child))
    }

    /// It has no flags yet.
    pub fn widening(&self, scope: &Scope) -> Widening {
        let mut widening = Widening { input: self.root, edges: Vec::new(), columns: Vec::new() };
        for (at, Partner { parent, edge, way, columns }) in self.partners.iter().enumerate() {
            let shard_key = scope.facts(edge.child).table.shard_key.filter(|_| *way == Way::Stored);
            let keys = edge.keys.iter().map(|key| key.numbers).unique();
            let (parent_keys, partner_keys) = keys.sorted_by_key(|key| Some(key.1) != shard_key).unzip();
            let parent = self.partners.iter().position(|it| it.edge.child == *parent);
            widening.edges.push(crate::Edge {
                parent,
                parent_keys,
                partner: edge.child,
                partner_keys,
                way: *way,
            });
            let joined = |&column| JoinedColumn { edge: at, column: Some(column), bulk: None };
            widening.columns.extend(columns.iter().map(joined));
        }
        widening
    }

    /// Appends the flags that a row must have, and returns their partners. A row that has a partner has that one's parent
    /// too. Other filters see to it that it has those of the `implied` edges.
    pub fn add_flags(&self, widening: &mut Widening, mut implied: Vec<usize>) -> Vec<usize> {
        let mut flagged = Vec::new();
        for (edge, partner) in self.partners.iter().enumerate().rev() {
            if partner.edge.is_inner && !implied.contains(&edge) {
                implied.extend(widening.path_to(edge));
                widening.columns.push(JoinedColumn { edge, column: None, bulk: None });
                flagged.push(partner.edge.child);
            }
        }
        flagged
    }
}

impl Partner {
    /// Takes it and its join out of its block.
    pub fn leave(&self, block: &mut Block) {
        let Edge { child, is_inner, keys } = &self.edge;
        if *is_inner {
            block.tables.retain(|input| input != child);
            block.predicates.retain(|predicate| keys.iter().all(|key| key.equality != *predicate));
        } else {
            block.attached.retain(|attached| attached.block.tables != [*child]);
        }
    }

    /// Whether a range of its keys could rule out segments of the table that it widens.
    pub fn may_prune(&self, root: usize, scope: &Scope) -> bool {
        let facts = scope.facts(root);
        let is_clustered = |column: usize| {
            let all = facts.stored_range(column).map_or(0.0, |(low, high)| high as f64 - low as f64);
            facts.table.segments.summary::<Widths>(column).0 < CLUSTERED * all * facts.table_rows()
        };
        self.parent == root
            && self.edge.is_inner
            && self.edge.keys.iter().any(|key| is_clustered(key.numbers.0))
    }
}

/// The width of each segment's range, times its rows.
#[derive(Clone, Default)]
struct Widths(f64);

impl Summary for Widths {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        let range = segment.columns.of(column).range;
        Self(range.map_or(0.0, |(low, high)| high as f64 - low as f64) * segment.stored_rows as f64)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// `above` is what is computed from the block's rows. Its predicates have not yet been given to its tables.
pub fn trees(whole: &Block, above: &[Expr], scope: &Scope) -> Vec<Tree> {
    if scope.avoided.joined_columns || whole.inputs().count_ones() < 2 {
        return Vec::new();
    }
    let chooser = Chooser { whole, needs: Needs::of(whole, above, scope), scope };
    let (mut trees, mut taken) = (Vec::new(), 0);
    for block in blocks(whole) {
        let alone = |&root: &usize| chooser.grow(block, root, 1 << root);
        let mut unrivalled = block.tables.iter().map(alone).collect_vec();
        // A table that is another's partner takes its own partners along. Of two that are each other's, the larger is the root.
        let reach = |tree: &Tree| tree.inputs().map(|input| chooser.rows(input)).max();
        unrivalled.sort_by_key(|tree| Reverse((reach(tree), tree.partners.len(), chooser.rows(tree.root))));
        for mut tree in unrivalled {
            if taken >> tree.root & 1 == 1 {
                continue;
            }
            if tree.inputs().any(|input| taken >> input & 1 == 1) {
                tree = chooser.grow(block, tree.root, taken | 1 << tree.root);
            }
            if !tree.partners.is_empty() {
                taken = tree.inputs().fold(taken, |taken, input| taken | 1 << input);
                trees.push(chooser.with_columns(tree));
            }
        }
    }
    trees
}

struct Chooser<'a> {
    whole: &'a Block,
    needs: Needs<'a>,
    scope: &'a Scope,
}

impl Chooser<'_> {
    fn rows(&self, input: usize) -> u64 {
        self.scope.facts(input).table.rows()
    }

    /// Follows every join that qualifies, but to none of the inputs that are `taken`.
    fn grow(&self, block: &Block, root: usize, mut taken: Inputs) -> Tree {
        loop {
            let tree = self.grow_freely(block, root, taken);
            match tree.partners.iter().find(|it| it.way == Way::Stored && self.leads_out(&tree, it)) {
                Some(partner) => taken |= 1 << partner.edge.child,
                None => return tree,
            }
        }
    }

    /// Whether a join that stays a step has a key in this partner, or in one behind it. Its heavy keys would be searched
    /// for in every row, which a segment without side files cannot afford.
    fn leads_out(&self, tree: &Tree, partner: &Partner) -> bool {
        let follow = |inputs: Inputs, it: &Partner| inputs | (inputs >> it.parent & 1) << it.edge.child;
        let behind = tree.partners.iter().fold(1 << partner.edge.child, follow);
        let inside = tree.inputs().fold(0, |inputs: Inputs, input| inputs | 1 << input);
        let equalities = self.needs.expressions.iter().filter(|it| equality(it).is_some());
        equalities.map(|it| self.scope.inputs_of(it)).any(|read| read & behind != 0 && read & !inside != 0)
    }

    fn grow_freely(&self, block: &Block, root: usize, mut taken: Inputs) -> Tree {
        let (mut tree, mut visited) = (Tree { root, partners: Vec::new() }, 0);
        while let Some(parent) = { tree.inputs().nth(visited) } {
            for edge in edges(block, parent, self.scope) {
                if taken >> edge.child & 1 == 0
                    && let Some(edge) = self.on_a_unique_key(edge)
                    && !self.is_aligned(edge.child, root)
                    && let Some(way) = self.way(&edge, (parent, root))
                {
                    taken |= 1 << edge.child;
                    tree.partners.push(Partner { parent, edge, way, columns: Vec::new() });
                }
            }
            visited += 1;
        }
        tree
    }

    fn with_columns(&self, mut tree: Tree) -> Tree {
        let made = tree.partners.iter().map(|partner| partner.edge.clone()).collect_vec();
        for partner in &mut tree.partners {
            partner.columns = self.needs.columns(partner.edge.child, made.iter());
        }
        // A partner behind a stored one is gathered through that one's keys, which are stored as its other columns are.
        for Partner { parent, edge, .. } in tree.partners.clone() {
            if let Some(stored) =
                tree.partners.iter_mut().find(|it| it.edge.child == parent && it.way == Way::Stored)
            {
                let keys = edge.keys.iter().map(|key| key.numbers.0);
                stored.columns = keys.chain(stored.columns.iter().copied()).sorted().dedup().collect();
            }
        }
        tree
    }

    /// The join on as few keys as are likely to tell the partner's rows apart. An inner join tests any others afterwards.
    fn on_a_unique_key(&self, mut edge: Edge) -> Option<Edge> {
        let is_comparable = |key: &Key| {
            let (a, b) = equality(&key.equality).expect("a key is an equality");
            let [a, b] = [a, b].map(|side| self.scope.type_of(self.scope.uncast(side)));
            a == b || a.is_signed_integer() && b.is_signed_integer()
        };
        if !edge.is_inner && !edge.keys.iter().all(is_comparable) {
            return None;
        }
        edge.keys.retain(is_comparable);
        let singles = edge.keys.iter().filter(|_| edge.is_inner).map(|key| vec![key.clone()]);
        let keys = singles.chain([edge.keys.clone()]).find(|keys| self.may_be_unique(edge.child, keys))?;
        Some(Edge { keys, ..edge })
    }

    /// Unless they include the primary key, only a worker's index finds out for certain.
    fn may_be_unique(&self, partner: usize, keys: &[Key]) -> bool {
        let (facts, columns) = (self.scope.facts(partner), keys.iter().map(|key| key.numbers.1).unique());
        let (table, columns) = (&facts.table, columns.collect_vec());
        let primary_key = primary_key(&table.schema);
        if !primary_key.is_empty() && primary_key.iter().all(|column| columns.contains(column)) {
            return true;
        }
        if columns.is_empty() || self.scope.is_known_to_repeat(&Edition::of(table), &columns) {
            return false;
        }
        let keyed_rows = facts.table_rows() - columns.iter().map(|&at| facts.nulls(at)).sum::<f64>();
        // No two partitions share a value of the shard key, so their counts add up, and are the better ones.
        let count = |&at: &usize| {
            if table.shard_key == Some(at) { facts.distinct(at) } else { table.distinct[at].count() }
        };
        let values: f64 = columns.iter().map(count).product();
        let has_enough_values = values >= NEARLY_UNIQUE * keyed_rows;
        match columns[..] {
            [key] => {
                has_enough_values && table.segments.summary::<Repeats>(key).0 <= SEEMING_REPEATS * keyed_rows
            }
            // A wrong guess costs each worker an index, which is little for a small table.
            _ => {
                let keys = columns.iter().map(|&at| &facts.columns[at]).collect_vec();
                has_enough_values
                    && (facts.table_rows() <= CACHED_ROWS || are_unique_in(partner, &keys, self.scope))
            }
        }
    }

    /// Whether a partner lies at the same positions as a table that is scanned: the root, the query's largest, or one that
    /// is aggregated by key. An aligned join needs no copy of it and no index, so it is kept.
    fn is_aligned(&self, partner: usize, root: usize) -> bool {
        let scope = self.scope;
        let Some(key) = scope.facts(partner).shard_key() else { return false };
        let equalities = self.needs.expressions.iter().copied().filter_map(equality);
        let equalities = equalities.map(|(a, b)| [scope.uncast(a), scope.uncast(b)]).collect_vec();
        let mut equal = vec![key];
        while let Some([a, b]) = equalities.iter().find(|[a, b]| equal.contains(a) != equal.contains(b)) {
            equal.extend([*a, *b]);
        }
        let largest = scope.inputs.keys().copied().max_by_key(|&input| self.rows(input));
        let is_equal = |input: usize| scope.facts(input).shard_key().is_some_and(|it| equal.contains(&it));
        let mut summaries =
            blocks(self.whole).into_iter().flat_map(|it| &it.attached).flat_map(|it| &it.summary);
        largest.into_iter().chain([root]).any(|input| input != partner && is_equal(input))
            || summaries.any(|summary| summary.groups.iter().any(|group| equal.contains(&group)))
    }

    /// `None` if the join is better made as a step.
    fn way(&self, edge: &Edge, (parent, root): (usize, usize)) -> Option<Way> {
        let (scope, table) = (self.scope, &self.scope.facts(edge.child).table);
        let needed_bytes = || {
            let columns = self.needs.columns(edge.child, std::iter::empty()).into_iter();
            columns.map(|at| table.segments.summary::<ValueBytes>(at).0).sum::<f64>()
        };
        let fits = table.rows() <= scope.avoided.replicas_of_over.unwrap_or(REPLICATED_ROWS)
            && table.bytes() <= scope.copied_bytes.clamp(FETCHED_BYTES.0, FETCHED_BYTES.1)
            && (table.bytes() as f64 <= REPLICATED_BYTES || needed_bytes() <= REPLICATED_BYTES);
        let can_be_stored = parent == root && self.can_be_stored(edge, root);
        let share = self.rows(root) / scope.readers.max(1);
        let outweighs_share =
            scope.readers >= MANY_WORKERS && table.rows() > FEW_ROWS.max(MOST_SHARES * share);
        match fits {
            _ if scope.avoids(Source::Cached) => None,
            true if can_be_stored && outweighs_share => Some(Way::Stored),
            true if self.is_better_searched(edge, root) => None,
            true => {
                (table.rows() <= MOST_TIMES_LARGER.saturating_mul(self.rows(root))).then_some(Way::Replicated)
            }
            false => can_be_stored.then_some(Way::Stored),
        }
    }

    /// Whether a pattern picks the partner's rows by a text that has very many values.
    fn is_better_searched(&self, edge: &Edge, root: usize) -> bool {
        let facts = self.scope.facts(edge.child);
        let has_many_values = |text: &Expr| {
            let column = facts.columns.iter().position(|it| it == text);
            column.is_some_and(|at| facts.table.distinct[at].count() > TEXTS_TESTED_ONCE)
        };
        let is_search =
            |it: &Expr| matches!(it, Expr::Like(like) if !like.negated && has_many_values(&like.expr));
        edge.is_inner
            && self.rows(root) / SEARCHED_TIMES_FEWER >= self.rows(edge.child)
            && self.whole.predicates.iter().any(is_search)
    }

    /// Keys are sought by their positions, so the partner must be sharded by one of them. Seeking pays only for the
    /// rows of a sample, so the root must be the table that is sampled.
    fn can_be_stored(&self, edge: &Edge, root: usize) -> bool {
        let shard_key = self.scope.facts(edge.child).table.shard_key;
        let is_outweighed = |&other: &usize| other != edge.child && self.rows(other) > self.rows(root);
        let is_past = |input| ballpark_catalog::is_earlier_version(&self.scope.facts(input).table.name);
        !self.scope.avoided.side_files
            && !is_past(edge.child)
            && !is_past(root)
            && edge.keys.iter().any(|key| Some(key.numbers.1) == shard_key)
            && self.whole.tables.contains(&root)
            && !self.scope.inputs.keys().any(is_outweighed)
    }
}
