//! Makes one input of a table and its partners.
//!
//! No expression is rewritten. The names of the partners' columns come to mean columns of the widened input, the joins
//! between them are taken out, and an inner one leaves a test that the row has its partner. The partners stay among the
//! query's inputs, with no columns and no filters.

use arrow::datatypes::DataType;
use ballpark_sql::Input;

use super::choose::{Partner, Tree};
use crate::online::flatten::Block;
use crate::online::ranges::{distribute, expected_rows};
use crate::online::scope::{Scope, Widened};

/// Once each table has its own predicates, and their ranges have crossed the joins.
pub fn absorb(tree: &Tree, block: &mut Block, inputs: &mut [Input], scope: &mut Scope) {
    let Tree { root, partners } = tree;
    if !block.tables.contains(root) {
        return block.attached.iter_mut().for_each(|it| absorb(tree, &mut it.block, inputs, scope));
    }
    let passing = tree.inputs().any(|input| scope.facts(input).passing.is_some()).then(|| {
        let inner = partners.iter().filter(|it| it.edge.is_inner).map(|it| it.edge.child);
        let share = |input: usize| expected_rows(input, scope) / scope.facts(input).table_rows().max(1.0);
        expected_rows(*root, scope) * inner.map(share).product::<f64>()
    });
    let mut widening = tree.widening(scope);
    for (at, partner @ Partner { edge, columns, .. }) in partners.iter().enumerate() {
        let root_keys = &widening.edges[widening.path_to(at)[0]].parent_keys;
        scope.move_columns((edge.child, columns), *root, root_keys);
        partner.leave(block);
        if edge.is_inner {
            scope.absorbed_equalities.extend(edge.keys.iter().map(|key| key.equality.clone()));
        }
    }
    distribute(block, scope);
    scope.facts_mut(*root).passing = passing;

    // A row that passes a range of a partner's column has that partner.
    let (facts, types) = (scope.facts(*root), &mut inputs[*root].types);
    let ranged = facts.ranges.keys().filter_map(|column| column.checked_sub(facts.own_columns()));
    let implied = ranged.flat_map(|at| widening.path_to(widening.columns[at].edge)).collect();
    let required = tree.add_flags(&mut widening, implied);
    types.extend(facts.columns[types.len()..].iter().map(|column| scope.type_of(column)));
    let flags = types.len()..types.len() + required.len();
    types.resize(flags.end, DataType::Int8);
    let edges = partners.iter().map(|partner| partner.edge.clone()).collect();
    scope.widened.push(Widened { widening, flags, edges });
}
