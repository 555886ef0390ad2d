//! Many-to-one joins, as further columns of one input.
//!
//! A row has at most one partner in such a join, so the join adds no rows and need not be a step. The partners' columns
//! are appended to the input's own, and filters, groups, sizes and folds read them as they read stored ones. An inner
//! join leaves a filter on a flag which says that the row has its partner.

use ballpark_error::{Code, Error};
use ballpark_sql::Input;
use ballpark_storage::Bulk;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Widening {
    /// Its [`Input::types`] are those of its table's columns, and then those of `columns`.
    pub input: usize,
    /// Each comes after its parent.
    pub edges: Vec<Edge>,
    pub columns: Vec<JoinedColumn>,
}

/// A left join to a table that is expected to have each key once at most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// The edge whose partner has the keys. With none, the widened input has them.
    pub parent: Option<usize>,
    /// Stored columns of the parent's table. A row has no partner if one of them is NULL, or if it has no parent.
    pub parent_keys: Vec<usize>,
    /// An input that no step scans. All the segments of its table are read, whatever the query's filters.
    pub partner: usize,
    /// Stored columns of the partner's table. Each has the type of its parent key, or both are signed integers. None
    /// is a float.
    pub partner_keys: Vec<usize>,
    pub way: Way,
}

/// How a worker comes by the columns of an edge's partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Way {
    /// Each worker keeps the partner's segments, and gathers from its columns through a join index.
    Replicated,
    /// The partner is too large for that, so its values are stored beside the widened input's rows. Such an edge has no
    /// parent, and its first key is its partner's shard key.
    Stored,
}

/// It is NULL in a row that has no partner by its edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinedColumn {
    pub edge: usize,
    /// Of the partner's table. With none it is the edge's flag: an `Int8` that is 1 for every partner.
    pub column: Option<usize>,
    /// Of that column over the partner's whole table, if the rows are sized by it. The outliers of a widened segment
    /// include every row whose value lies outside the ordinary span.
    pub bulk: Option<Bulk>,
}

impl Widening {
    /// The edges that lead to this one, and then itself.
    pub fn path_to(&self, edge: usize) -> Vec<usize> {
        let mut path = std::iter::successors(Some(edge), |&at| self.edges[at].parent).collect_vec();
        path.reverse();
        path
    }

    /// The columns of the widened input by which it is joined.
    pub fn own_keys(&self) -> impl Iterator<Item = usize> {
        self.edges.iter().filter(|edge| edge.parent.is_none()).flat_map(|edge| &edge.parent_keys).copied()
    }

    pub fn has_stored_edge(&self) -> bool {
        self.edges.iter().any(|edge| edge.way == Way::Stored)
    }

    /// Its replicated edges, and the place of each of their columns among its own. One that lies behind a stored edge
    /// has no parent there, and its keys are that edge's columns of the widened input.
    pub fn replicated_part(&self, inputs: &[Input]) -> (Self, Vec<usize>) {
        let kept = self.edges.iter().positions(|edge| edge.way == Way::Replicated).collect_vec();
        let (renumbered, first) =
            (|edge| kept.binary_search(&edge).ok(), inputs[self.input].types.len() - self.columns.len());
        let edge = |&at: &usize| {
            let mut edge = self.edges[at].clone();
            if let Some(stored) = edge.parent.filter(|&parent| renumbered(parent).is_none()) {
                for key in &mut edge.parent_keys {
                    let joined =
                        self.columns.iter().position(|it| (it.edge, it.column) == (stored, Some(*key)));
                    *key = first + joined.expect("a stored edge has the keys of those behind it");
                }
            }
            Edge { parent: edge.parent.and_then(renumbered), ..edge }
        };
        let column = |(at, joined): (usize, &JoinedColumn)| {
            Some((JoinedColumn { edge: renumbered(joined.edge)?, ..joined.clone() }, at))
        };
        let (columns, places) = self.columns.iter().enumerate().filter_map(column).unzip();
        (Self { input: self.input, edges: kept.iter().map(edge).collect(), columns }, places)
    }

    /// Whether this edge is stored, or lies behind one that is.
    pub fn leads_through_stored(&self, edge: usize) -> bool {
        self.path_to(edge).into_iter().any(|at| self.edges[at].way == Way::Stored)
    }
}

impl Edge {
    /// What a worker answers if two of the partner's rows have one key. The query is then planned without this edge.
    pub fn repeated_key(&self, inputs: &[Input]) -> Error {
        let (alias, keys) = (&inputs[self.partner].alias, self.partner_keys.iter().join(", "));
        Error::user(
            Code::RepeatedKey,
            format!("two rows of {alias} have the same values in its columns {keys}"),
        )
    }
}
