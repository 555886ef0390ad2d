//! What a query does with its groups.

use datafusion::logical_expr::{Expr, SortExpr};

/// What is done with the groups. Its expressions read `keys` and `aggregates`.
#[derive(Clone, Default)]
pub struct Outline {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Expr>,
    pub having: Vec<Expr>,
    pub order: Vec<SortExpr>,
    pub skip: usize,
    pub fetch: Option<usize>,
    pub outputs: Vec<Expr>,
}

impl Outline {
    /// The columns that its expressions read.
    pub fn layout(&self) -> Vec<Expr> {
        [self.keys.as_slice(), &self.aggregates].concat()
    }
}
