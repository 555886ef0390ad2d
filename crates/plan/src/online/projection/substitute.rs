//! Puts a projection in the place of a table and of its partners.
//!
//! No expression is rewritten. The names of their columns come to mean the projection's, the joins between them are
//! taken out, and an inner one leaves a test that the row has its partner. The partners stay among the query's inputs,
//! with no rows of their own to read.

use std::sync::Arc;

use ballpark_catalog::{Definition, Projection, Snapshot, Table};
use ballpark_sql::Input;
use ballpark_sql::columns::Inputs;
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;

use crate::online::edges::{Edge, Needs, blocks, edges};
use crate::online::flatten::Block;
use crate::online::scope::Scope;

/// Each is planned in full.
const MOST_ALTERNATIVES: usize = 12;

#[derive(Clone)]
pub struct Substitution {
    pub projection: Arc<Projection>,
    root: usize,
    /// The joins that it has made, each with its source in the projection.
    joins: Vec<(usize, Edge)>,
}

/// Each way to read some of a block's tables from projections, beginning with its largest. `above` is what is
/// computed from the block's rows.
pub fn alternatives(
    block: &Block,
    above: &[Expr],
    scope: &Scope,
    snapshot: &Snapshot,
) -> Vec<Vec<Substitution>> {
    let (needs, mut ways) = (Needs::of(block, above, scope), vec![Vec::<Substitution>::new()]);
    // Which rows have a partner in a closed table would show in a projection's sizes.
    let is_usable = |it: &&Arc<Projection>| {
        it.is_current() && it.definition.sources().all(|table| snapshot.may_read(table))
    };
    let roots =
        blocks(block).into_iter().flat_map(|block| block.tables.iter().map(move |&root| (block, root)));
    for (block, root) in roots.sorted_by_key(|&(_, root)| std::cmp::Reverse(scope.facts(root).table.rows())) {
        for projection in snapshot.projections.values().filter(is_usable) {
            let fitting = Fitting { projection, block, needs: &needs };
            let Some(joins) = fitting.joins_from(0, root, None, 1 << root) else { continue };
            let new = Substitution { projection: projection.clone(), root, joins };
            let free = ways.iter().filter(|way| way.iter().all(|it| it.inputs() & new.inputs() == 0));
            ways.extend(free.map(|way| [way, std::slice::from_ref(&new)].concat()).collect_vec());
            ways.truncate(MOST_ALTERNATIVES + 1);
        }
    }
    ways.split_off(1)
}

struct Fitting<'a> {
    projection: &'a Projection,
    block: &'a Block,
    needs: &'a Needs<'a>,
}

impl Fitting<'_> {
    /// The joins below a source that the query has too, if the source can stand for `input`, which is joined `by` an edge.
    fn joins_from(
        &self,
        source: usize,
        input: usize,
        by: Option<&Edge>,
        mut taken: Inputs,
    ) -> Option<Vec<(usize, Edge)>> {
        let (definition, scope) = (&self.projection.definition, self.needs.scope);
        if definition.sources().nth(source) != Some(&scope.facts(input).table.name) {
            return None;
        }
        if definition.is_dealt() {
            return Some(Vec::new());
        }
        let mut joins = Vec::new();
        for (child, join) in (1..).zip(&definition.joins).filter(|(_, join)| join.parent == source) {
            let free = edges(self.block, input, scope).into_iter().filter(|it| taken >> it.child & 1 == 0);
            let fitting = free.filter_map(|edge| edge.on(&join.keys)).find_map(|edge| {
                let below = self.joins_from(child, edge.child, Some(&edge), taken | 1 << edge.child)?;
                Some([vec![(child, edge)], below].concat())
            });
            joins.extend(fitting.into_iter().flatten());
            taken = joins.iter().fold(taken, |taken, (_, edge)| taken | 1 << edge.child);
        }
        let needed = self.needs.names(input, joins.iter().map(|(_, edge)| edge).chain(by));
        needed.into_iter().all(|column| definition.position(&(source, column)).is_some()).then_some(joins)
    }
}

impl Substitution {
    /// Each source that it uses, and the input for which that stands.
    fn sources(&self) -> impl Iterator<Item = (usize, usize)> {
        [(0, self.root)].into_iter().chain(self.joins.iter().map(|(source, edge)| (*source, edge.child)))
    }

    /// Each partner's input, and the one that now has its columns.
    pub fn absorbed(&self) -> impl Iterator<Item = (usize, usize)> {
        self.joins.iter().map(|(_, edge)| (edge.child, self.root))
    }

    fn inputs(&self) -> Inputs {
        self.sources().fold(0, |inputs, (_, input)| inputs | 1 << input)
    }

    pub fn explain(&self, inputs: &[Input]) -> String {
        let aliases = self.sources().map(|(_, input)| &inputs[input].alias).join(", ");
        let joined = match self.joins.is_empty() {
            _ if self.projection.definition.is_dealt() => ", dealt at random,",
            true => "",
            false => ", already joined,",
        };
        format!("take {aliases}{joined} from projection {}", self.projection.name)
    }

    pub fn apply(&self, block: &mut Block, inputs: &mut [Input], scope: &mut Scope) {
        if !block.tables.contains(&self.root) {
            return block.attached.iter_mut().for_each(|it| self.apply(&mut it.block, inputs, scope));
        }
        let Projection { definition, stored, .. } = &*self.projection;
        if definition.is_dealt() {
            let facts = scope.facts_mut(self.root);
            (facts.is_dealt, facts.is_order_hidden) = (true, true);
            facts.former_shard_key = Arc::make_mut(&mut facts.table).shard_key.take();
            return;
        }
        let mut names =
            (0..stored.schema.fields().len()).map(|at| format!("{}.{at}", stored.name)).collect_vec();
        let mut never_null = Vec::new();
        for (source, input) in self.sources() {
            let facts = scope.facts(input);
            let is_always_there = self.joins.iter().any(|(it, edge)| *it == source && edge.is_inner);
            for (own, (field, name)) in facts.table.schema.fields().iter().zip(&facts.columns).enumerate() {
                if let Some(at) = definition.position(&(source, field.name().clone())) {
                    names[at] = name.try_as_col().expect("it is a stored column").name.clone();
                    never_null.extend((is_always_there && !facts.has_nulls(own)).then_some(at));
                }
            }
            if let Some(join) = source.checked_sub(1) {
                names[definition.matched_column(join)] = format!("the match with {}", facts.alias);
                let unordered = Definition { shard_key: None, time_column: None, ..facts.table.definition() };
                let nothing = Table::new(facts.table.id, unordered);
                scope.replace_input(input, &Arc::new(nothing), Vec::new());
            }
        }
        scope.replace_input(self.root, stored, names);
        let facts = scope.facts_mut(self.root);
        (facts.never_null, facts.is_order_hidden) = (never_null, true);
        inputs[self.root] = Input::new(inputs[self.root].alias.clone(), stored);

        for (source, Edge { child, is_inner, keys }) in &self.joins {
            block.tables.retain(|input| input != child);
            block.attached.retain(|attached| attached.block.tables != [*child]);
            if *is_inner {
                block.predicates.retain(|predicate| keys.iter().all(|key| key.equality != *predicate));
                let matched = &scope.facts(self.root).columns[definition.matched_column(source - 1)];
                block.predicates.push(matched.clone().eq(lit(1_i8)));
            }
        }
    }
}
