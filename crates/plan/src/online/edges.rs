//! The joins of a block that could be made beforehand, by a widening or a projection, and the columns that are needed besides.

use datafusion::logical_expr::Expr;
use itertools::Itertools;

use crate::JoinKind;
use crate::online::by_key::ByKey;
use crate::online::flatten::{Block, equality};
use crate::online::scope::Scope;

/// An inner or a left join of two tables, on stored columns.
#[derive(Clone, Debug)]
pub struct Edge {
    pub child: usize,
    pub is_inner: bool,
    /// Sorted.
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug)]
pub struct Key {
    /// The parent's column, and the child's.
    pub columns: (String, String),
    /// The same by their numbers.
    pub numbers: (usize, usize),
    pub equality: Expr,
}

impl Edge {
    pub fn columns(&self) -> Vec<(String, String)> {
        self.keys.iter().map(|key| key.columns.clone()).dedup().collect()
    }

    /// The same join on just these keys. An inner join may have more, which are then tested afterwards.
    pub fn on(mut self, columns: &[(String, String)]) -> Option<Self> {
        if self.is_inner {
            self.keys.retain(|key| columns.contains(&key.columns));
        }
        (self.columns() == columns).then_some(self)
    }
}

/// From `parent` to other tables of the block.
pub fn edges(block: &Block, parent: usize, scope: &Scope) -> Vec<Edge> {
    let edge = |child, is_inner, conditions: &[Expr]| {
        let keys = conditions.iter().filter_map(|condition| key(condition, (parent, child), scope));
        let keys = keys.sorted_by(|a, b| a.columns.cmp(&b.columns)).collect_vec();
        (!keys.is_empty() && (is_inner || keys.len() == conditions.len())).then_some(Edge {
            child,
            is_inner,
            keys,
        })
    };
    let inner = block.tables.iter().filter(|&&child| child != parent);
    let left = block.attached.iter().filter_map(|attached| match &attached.block {
        Block { tables, attached: further, predicates }
            if attached.kind == JoinKind::Left
                && attached.summary.is_none()
                && further.is_empty()
                && predicates.is_empty() =>
        {
            edge(tables.iter().copied().exactly_one().ok()?, false, &attached.on)
        }
        _ => None,
    });
    inner.filter_map(|&child| edge(child, true, &block.predicates)).chain(left).collect()
}

fn key(condition: &Expr, (parent, child): (usize, usize), scope: &Scope) -> Option<Key> {
    let name = |side: &Expr, input: usize| {
        let (_, at) = scope.stored(scope.uncast(side)).filter(|&(of, _)| of == input)?;
        let field = scope.facts(input).table.schema.field(at);
        (!field.data_type().is_floating()).then(|| (field.name().clone(), at))
    };
    let (a, b) = equality(condition)?;
    let (ours, theirs) =
        [(a, b), (b, a)].into_iter().find_map(|(a, b)| name(a, parent).zip(name(b, child)))?;
    Some(Key { columns: (ours.0, theirs.0), numbers: (ours.1, theirs.1), equality: condition.clone() })
}

/// What a query reads of its tables.
pub struct Needs<'a> {
    /// Every condition, and every expression above the joins.
    pub expressions: Vec<&'a Expr>,
    pub scope: &'a Scope,
}

impl<'a> Needs<'a> {
    pub fn of(block: &'a Block, above: &'a [Expr], scope: &'a Scope) -> Self {
        let conditions = blocks(block)
            .into_iter()
            .flat_map(|it| it.attached.iter().flat_map(|it| &it.on).chain(&it.predicates));
        let summaries = blocks(block).into_iter().flat_map(|it| &it.attached).flat_map(|it| &it.summary);
        Self { expressions: conditions.chain(summaries.flat_map(ByKey::reads)).chain(above).collect(), scope }
    }

    /// An input's columns that are still read once these joins have been made.
    pub fn columns<'e>(&self, input: usize, made: impl Iterator<Item = &'e Edge>) -> Vec<usize> {
        // The same equality may be stated again elsewhere, where it stays.
        let mut left = self.expressions.clone();
        for key in made.flat_map(|edge| &edge.keys) {
            left.iter().position(|it| **it == key.equality).map(|at| left.swap_remove(at));
        }
        let read = left.iter().flat_map(|expr| expr.column_refs());
        let stored = read.filter_map(|column| self.scope.stored(&column.clone().into()));
        stored.filter(|&(of, _)| of == input).map(|(_, at)| at).sorted().dedup().collect()
    }

    /// The same by name.
    pub fn names<'e>(&self, input: usize, made: impl Iterator<Item = &'e Edge>) -> Vec<String> {
        let schema = &self.scope.facts(input).table.schema;
        self.columns(input, made).into_iter().map(|at| schema.field(at).name().clone()).collect()
    }
}

/// The block, and all that lie within it.
pub fn blocks(block: &Block) -> Vec<&Block> {
    std::iter::once(block).chain(block.attached.iter().flat_map(|it| blocks(&it.block))).collect()
}
