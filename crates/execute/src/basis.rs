//! What a reply was computed from.
//!
//! Totals add up only if all workers have the same lookups, and cut each partition into the same slices in every round.
//! Both are meant to be pure functions of the query, but both go through caches. So each reply says which it used, and
//! replies that differ are never merged.

use std::collections::BTreeMap;

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Basis(BTreeMap<Subject, u64>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Subject {
    Lookup(usize),
    /// The segments of a sampled input and its partners, and their design.
    Partition {
        input: usize,
        number: u32,
    },
}

impl Basis {
    pub(crate) fn note(&mut self, subject: Subject, digest: u128) {
        self.0.insert(subject, digest as u64);
    }

    /// Changes nothing if it fails.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        let differs =
            |(subject, theirs): &(&Subject, &u64)| self.0.get(subject).is_some_and(|ours| ours != *theirs);
        if let Some((subject, _)) = other.0.iter().find(differs) {
            return Err(disagreement(format!("workers differ over {subject:?}")));
        }
        self.0.extend(&other.0);
        Ok(())
    }
}

pub fn disagreement(message: String) -> Error {
    Error { code: Code::Disagreement, ..Error::bug(message) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_merge_only_if_they_agree_wherever_they_overlap() {
        let of = |lookup: u128, (number, design): (u32, u128)| {
            let mut basis = Basis::default();
            basis.note(Subject::Lookup(0), lookup);
            basis.note(Subject::Partition { input: 0, number }, design);
            basis
        };
        let mut all = of(1, (0, 10));
        assert_eq!((all.merge(&of(1, (1, 11))), all.merge(&of(1, (0, 10)))), (Ok(()), Ok(())));
        assert_eq!(all.merge(&of(1, (1, 12))).unwrap_err().code, Code::Disagreement);
        assert_eq!(all.merge(&of(2, (2, 13))).unwrap_err().code, Code::Disagreement);
        assert_eq!(all.merge(&of(1, (2, 14))), Ok(()));
    }
}
