//! The order of a run of inner joins.
//!
//! The run is taken apart into a *graph*: its relations, classes of keys that must all be equal, and the other
//! predicates. Up to ten relations, dynamic programming finds the cheapest tree that has no cross product. Until there
//! are so few, and where a cross product is needed, the pair with the fewest rows is joined first.

use std::collections::HashSet;
use std::rc::Rc;

use ballpark_catalog::Repeats;
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};
use itertools::Itertools;

use super::estimate::{self, Estimate, pairs_per_match};
use super::exchange::{Exchange, Network, Side};
use super::join::Terms;
use super::{Estimated, Pass};

const MOST_SEARCHED: usize = 10;
/// Joining so many rows too early costs little beside the pairs of a hot key.
const MOST_IN_A_SIEVE: f64 = 8e6;

/// Some relations, a bit for each.
type Set = u128;

pub struct Graph {
    relations: Vec<LogicalPlan>,
    /// The columns of all the relations, side by side.
    schema: DFSchema,
    equalities: Vec<(Expr, Expr)>,
    predicates: Vec<Expr>,
    output: Vec<Column>,
}

impl Graph {
    /// `None` unless `plan` is an inner join, or some columns of one.
    pub fn of(plan: &LogicalPlan) -> Option<Self> {
        inner_join(plan)?;
        let (relations, equalities, predicates) = Default::default();
        let mut graph = Self {
            relations,
            schema: DFSchema::empty(),
            equalities,
            predicates,
            output: plan.schema().columns(),
        };
        // Columns that were dropped on the way up may have the names of others.
        (graph.add(plan).is_ok() && graph.relations.len() <= Set::BITS as usize).then_some(graph)
    }

    fn add(&mut self, plan: &LogicalPlan) -> Result<()> {
        let Some(join) = inner_join(plan) else {
            self.relations.push(plan.clone());
            self.schema = self.schema.join(plan.schema())?;
            return Ok(());
        };
        self.equalities.extend(join.on.iter().cloned());
        self.predicates.extend(join.filter.iter().flat_map(split_conjunction).cloned());
        self.add(&join.left)?;
        self.add(&join.right)
    }

    pub fn arrange(mut self, pass: &mut Pass) -> Result<Estimated> {
        let relations = self.relations.drain(..).map(|relation| pass.arrange(relation)).try_collect()?;
        let search = Search::new(&self, relations, pass.network);
        search.build(&search.cheapest(), pass)?.select(&self.output)
    }
}

fn inner_join(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Projection(it) if it.expr.iter().all(|expr| matches!(expr, Expr::Column(_))) => {
            inner_join(&it.input)
        }
        LogicalPlan::Join(join) => {
            let is_plain =
                join.join_type == JoinType::Inner && join.null_equality == NullEquality::NullEqualsNothing;
            let mut terms = join.on.iter().flat_map(|(a, b)| [a, b]).chain(&join.filter);
            (is_plain && !terms.any(Expr::is_volatile)).then_some(join)
        }
        _ => None,
    }
}

struct Search<'a> {
    graph: &'a Graph,
    network: Network,
    relations: Vec<Estimated>,
    classes: Vec<Vec<Key>>,
    predicates: Vec<Predicate>,
    /// For each of the graph's columns, its relation, its bytes, and the relations that must be joined before it can go.
    columns: Vec<(Set, f64, Set)>,
}

/// An expression over one relation.
struct Key {
    expr: Expr,
    of: Set,
    column: estimate::Column,
}

struct Predicate {
    expr: Expr,
    reads: Set,
    share: f64,
}

struct Tree {
    set: Set,
    side: Side,
    cost: f64,
    /// The class by whose keys its rows are sharded.
    sharded_by: Option<usize>,
    branches: Option<[Rc<Tree>; 2]>,
}

impl<'a> Search<'a> {
    fn new(graph: &'a Graph, relations: Vec<Estimated>, network: Network) -> Self {
        let each = relations.iter().enumerate();
        let columns = each
            .flat_map(|(at, it)| it.estimate.columns.iter().map(move |column| (1 << at, column.bytes, 0)));
        let (columns, classes, predicates) = (columns.collect(), Vec::new(), Vec::new());
        let all = relations.iter().flat_map(|it| it.estimate.columns.iter().cloned()).collect();
        let all = Estimate { rows: f64::from(f32::MAX), columns: all, ..Estimate::default() };
        let mut search = Self { graph, network, relations, classes, predicates, columns };

        let mut predicates = graph.predicates.clone();
        for (a, b) in &graph.equalities {
            match [a, b].map(|expr| search.reads(expr)) {
                [x, y] if x.is_power_of_two() && y.is_power_of_two() && x != y => search.equate([a, b], &all),
                _ => predicates.push(a.clone().eq(b.clone())),
            }
        }
        for expr in predicates {
            let (reads, share) = (search.reads(&expr), all.share(&expr, &graph.schema));
            search.predicates.push(Predicate { expr, reads, share });
        }

        let keys =
            search.classes.iter().flat_map(|class| class.iter().map(|key| (&key.expr, relations_of(class))));
        for (expr, until) in keys.chain(search.predicates.iter().map(|it| (&it.expr, it.reads))) {
            graph.places(expr).for_each(|at| search.columns[at].2 |= until);
        }
        let output = graph.output.iter().filter_map(|column| graph.schema.maybe_index_of_column(column));
        output.for_each(|at| search.columns[at].2 = Set::MAX);
        search
    }

    fn reads(&self, expr: &Expr) -> Set {
        self.graph.places(expr).fold(0, |set, at| set | self.columns[at].0)
    }

    fn equate(&mut self, pair: [&Expr; 2], all: &Estimate) {
        let has_either = |class: &mut Vec<Key>| class.iter().any(|key| pair.contains(&&key.expr));
        let mut class: Vec<Key> = self.classes.extract_if(.., has_either).flatten().collect();
        for expr in pair {
            if class.iter().all(|key| key.expr != *expr) {
                class.push(Key {
                    expr: expr.clone(),
                    of: self.reads(expr),
                    column: all.column_of(expr, &self.graph.schema),
                });
            }
        }
        class.sort_by(|a, b| a.column.domain.total_cmp(&b.column.domain));
        self.classes.push(class);
    }

    fn cheapest(&self) -> Rc<Tree> {
        let leaf = |(at, relation): (usize, &Estimated)| {
            let set = 1 << at;
            let is_sharded =
                |class: &Vec<Key>| class.iter().any(|key| key.of == set && key.column.is_shard_key);
            let sharded_by = self.classes.iter().position(is_sharded);
            Rc::new(Tree { set, side: relation.side(), cost: 0.0, sharded_by, branches: None })
        };
        let mut trees: Vec<_> = self.relations.iter().enumerate().map(leaf).collect();
        loop {
            if let Some(tree) = (trees.len() <= MOST_SEARCHED).then(|| self.search(&trees)).flatten() {
                return tree;
            }
            let pairs = trees
                .iter()
                .tuple_combinations()
                .map(|(a, b)| (!self.have_key(a.set, b.set), self.pair(a, b)));
            let (_, best) = pairs
                .min_by(|a, b| a.0.cmp(&b.0).then(a.1.side.rows.total_cmp(&b.1.side.rows)))
                .expect("one tree needs no search");
            trees.retain(|tree| tree.set & best.set == 0);
            trees.push(Rc::new(best));
        }
    }

    /// The cheapest way to join all these by their keys, if there is one.
    fn search(&self, trees: &[Rc<Tree>]) -> Option<Rc<Tree>> {
        let mut best: Vec<Option<Rc<Tree>>> = vec![None; 1 << trees.len()];
        trees.iter().enumerate().for_each(|(at, tree)| best[1 << at] = Some(tree.clone()));
        for whole in (1..best.len()).filter(|whole| !whole.is_power_of_two()) {
            let parts = std::iter::successors(Some(whole), |part| Some((part - 1) & whole)).skip(1);
            let splits = parts.take_while(|&part| part > whole ^ part);
            let found = splits
                .filter_map(|part| best[part].as_ref().zip(best[whole ^ part].as_ref()))
                .filter(|(a, b)| self.have_key(a.set, b.set))
                .map(|(a, b)| self.pair(a, b))
                .min_by(|a, b| a.cost.total_cmp(&b.cost));
            best[whole] = found.map(Rc::new);
        }
        best.pop()?
    }

    fn have_key(&self, a: Set, b: Set) -> bool {
        self.classes.iter().map(|class| relations_of(class)).any(|set| set & a != 0 && set & b != 0)
            || self.between(a, b).any(|predicate| self.as_keys(&predicate.expr, a, b).is_some())
    }

    /// The predicates that can be tested once `a` and `b` are joined, and not before.
    fn between(&self, a: Set, b: Set) -> impl Iterator<Item = &Predicate> {
        let is_tested = |it: &Predicate, set: Set| it.reads & !set == 0 && !set.is_power_of_two();
        self.predicates
            .iter()
            .filter(move |it| is_tested(it, a | b) && !is_tested(it, a) && !is_tested(it, b))
    }

    /// One of the graph's equalities, if it has an operand on each side.
    fn as_keys(&self, predicate: &Expr, a: Set, b: Set) -> Option<(Expr, Expr)> {
        let Expr::BinaryExpr(it) = predicate else { return None };
        let is_known = |(x, y): &(Expr, Expr)| *x == *it.left && *y == *it.right;
        let lies_in = |expr: &Expr, set: Set| matches!(self.reads(expr), reads @ 1.. if reads & !set == 0);
        let mut ways = [(&it.left, &it.right), (&it.right, &it.left)].into_iter();
        (it.op == Operator::Eq && self.graph.equalities.iter().any(is_known)).then_some(())?;
        ways.find(|(x, y)| lies_in(x, a) && lies_in(y, b)).map(|(x, y)| (*x.clone(), *y.clone()))
    }

    fn pair(&self, a: &Rc<Tree>, b: &Rc<Tree>) -> Tree {
        let (build, probe) = if a.side.bytes() <= b.side.bytes() { (a, b) } else { (b, a) };
        let keys = self.classes.iter().filter_map(|class| {
            let narrowest =
                |tree: &Tree| class.iter().find(|key| key.of & tree.set != 0).map(|key| &key.column);
            narrowest(a).zip(narrowest(b))
        });
        let passing: f64 = self.between(a.set, b.set).map(|predicate| predicate.share).product();
        let rows = (a.side.rows * b.side.rows * passing / pairs_per_match(keys)).max(1.0);
        let is_aligned = a.sharded_by.is_some() && a.sharded_by == b.sharded_by;
        let (exchange, cost) = self.network.choose(build.side, probe.side, rows, is_aligned);
        let set = a.set | b.set;
        let row_bytes = self.needed(set).map(|at| self.columns[at].1).sum::<f64>().max(1.0);
        Tree {
            set,
            side: Side { rows, row_bytes, decoded: 0.0, is_local: a.side.is_local && b.side.is_local },
            cost: a.cost + b.cost + cost + self.needless_pairs(a, b).max(self.needless_pairs(b, a)),
            sharded_by: probe.sharded_by.filter(|_| exchange != Exchange::Shuffle),
            branches: Some([a.clone(), b.clone()]),
        }
    }

    /// The pairs that one hot key could make here, if they are very many and a relation that is still to come could have
    /// dropped them beforehand. It is one that hangs on a unique column of `ours`. No statistic says whether it does drop them.
    fn needless_pairs(&self, ours: &Tree, theirs: &Tree) -> f64 {
        let hottest = self.classes.iter().filter_map(|class| {
            let [our, their] = [ours, theirs].map(|tree| class.iter().find(|key| key.of & tree.set != 0));
            let rows = |key: &Key, tree: &Tree| key.column.repeated_share * tree.side.rows;
            Some((rows(our?, ours) * rows(their?, theirs), our?.of))
        });
        let Some((pairs, hot)) = hottest.min_by(|a, b| a.0.total_cmp(&b.0)) else { return 0.0 };
        let has_sieve = |class: &Vec<Key>| {
            let is_unique = |key: &Key| key.of == hot && 1.5 * key.column.domain > key.column.source.rows;
            let is_sieve = |key: &Key| {
                let rows = self.relations[key.of.trailing_zeros() as usize].estimate.rows;
                key.of & ours.set == 0 && rows <= MOST_IN_A_SIEVE
            };
            relations_of(class) & theirs.set == 0 && class.iter().any(is_unique) && class.iter().any(is_sieve)
        };
        if pairs >= Repeats::TOO_MANY_PAIRS && self.classes.iter().any(has_sieve) { pairs } else { 0.0 }
    }

    /// The columns of these relations that are still needed once they are joined.
    fn needed(&self, set: Set) -> impl Iterator<Item = usize> {
        self.columns.iter().positions(move |&(of, _, until)| of & set != 0 && until & !set != 0)
    }

    fn build(&self, tree: &Tree, pass: &mut Pass) -> Result<Estimated> {
        let Some([a, b]) = &tree.branches else {
            return Ok(self.relations[tree.set.trailing_zeros() as usize].clone());
        };
        let mut on = Vec::new();
        for class in &self.classes {
            let (ours, theirs) = (unequated(class, a.set), unequated(class, b.set));
            if let (Some(&our), Some(&their)) = (ours.first(), theirs.first()) {
                on.extend(ours.iter().map(|&key| (key.clone(), their.clone())));
                on.extend(theirs[1..].iter().map(|&key| (our.clone(), key.clone())));
            }
        }
        let mut filters = Vec::new();
        for Predicate { expr, .. } in self.between(a.set, b.set) {
            match self.as_keys(expr, a.set, b.set) {
                Some(keys) => on.push(keys),
                None => filters.push(expr.clone()),
            }
        }
        let (kind, nulls) = (JoinType::Inner, NullEquality::NullEqualsNothing);
        let terms = Terms { on, filter: conjunction(filters), kind, nulls, null_aware: false };
        let (left, right) = (self.build(a, pass)?, self.build(b, pass)?);
        let joined = pass.join(left, right, terms)?;
        if tree.set.count_ones() as usize == self.relations.len() {
            return Ok(joined);
        }
        let needed: HashSet<Column> =
            self.needed(tree.set).map(|at| self.graph.schema.qualified_field(at).into()).collect();
        let mut columns = joined.plan.schema().columns();
        columns.retain(|column| needed.contains(column));
        joined.select(&columns)
    }
}

impl Graph {
    fn places(&self, expr: &Expr) -> impl Iterator<Item = usize> {
        expr.column_refs().into_iter().filter_map(|column| self.schema.maybe_index_of_column(column))
    }
}

fn relations_of(class: &[Key]) -> Set {
    class.iter().fold(0, |set, key| set | key.of)
}

/// The keys of a class, among these relations, that a join must compare. Once two relations of the class have been
/// joined, all their keys are equal and any one will do, so a shard key is taken if there is one.
fn unequated(class: &[Key], set: Set) -> Vec<&Expr> {
    let keys = class.iter().filter(|key| key.of & set != 0).sorted_by_key(|key| !key.column.is_shard_key);
    let are_equal = (relations_of(class) & set).count_ones() > 1;
    keys.take(if are_equal { 1 } else { usize::MAX }).map(|key| &key.expr).collect()
}
