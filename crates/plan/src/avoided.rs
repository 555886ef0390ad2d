//! What a plan is to do without, because the request says so or because an earlier plan has failed.

use ballpark_sql::Edition;

use crate::Source;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Avoided {
    /// A join's right side comes from one of these only where no other will do, whatever the sizes.
    pub sources: Vec<Source>,
    pub estimates: bool,
    /// No search is made for the rows that join a shuffled side's outliers, however small the table.
    pub outlier_search: bool,
    /// Every join is a step, and no input is [widened](crate::Widening).
    pub joined_columns: bool,
    /// No edge is [stored](crate::Way::Stored).
    pub side_files: bool,
    /// No partner with more rows than this is [replicated](crate::Way::Replicated).
    pub replicas_of_over: Option<u64>,
    pub repeated_keys: Vec<RepeatedKey>,
}

/// Some columns in which two rows of a table were found to have the same values.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RepeatedKey {
    pub edition: Edition,
    pub columns: Vec<usize>,
}

impl RepeatedKey {
    /// Whether those two rows are in this edition too, and so repeat these columns.
    pub fn applies_to(&self, edition: &Edition, columns: &[usize]) -> bool {
        (*edition == self.edition || edition.includes(&self.edition))
            && columns.iter().all(|column| self.columns.contains(column))
    }
}
