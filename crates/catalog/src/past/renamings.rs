//! Which names a table may have come to have, once nothing else is kept of it. A backup can outlast its table by years, and the
//! table's last name says who may read its rows.
//!
//! Only names are recorded, and not tables, so a model that dbt builds every hour adds nothing after its first build.

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

const MOST_KEPT: usize = 20_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Renamings {
    /// Each old name and new name, with the last version that renamed a table so.
    last: OrdMap<(String, String), u64>,
    /// Those up to this version may be missing.
    forgotten: u64,
}

impl Renamings {
    pub(super) fn note(&mut self, old: &str, new: &str, version: u64) {
        self.last.insert((old.into(), new.into()), version);
        if self.last.len() > MOST_KEPT {
            let mut versions = Vec::from_iter(self.last.values().copied());
            self.forget_up_to(*versions.select_nth_unstable(MOST_KEPT / 10).1);
        }
    }

    pub(crate) fn forget_up_to(&mut self, version: u64) {
        self.last = std::mem::take(&mut self.last).into_iter().filter(|(_, it)| *it > version).collect();
        self.forgotten = self.forgotten.max(version);
    }

    /// All that the table which had this name at that version may have been called since, unless that is too long ago.
    pub fn later_names(&self, name: &str, version: u64) -> Option<BTreeSet<&String>> {
        let (mut names, mut waiting) = (BTreeSet::new(), vec![name.to_owned()]);
        while let Some(name) = waiting.pop() {
            let from = self.last.range((name.clone(), String::new())..).take_while(|(it, _)| it.0 == name);
            let later = from.filter(|(_, last)| **last > version).map(|((_, new), _)| new);
            waiting.extend(later.filter(|new| names.insert(*new)).cloned());
        }
        (version >= self.forgotten).then_some(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_followed_until_there_are_too_many() {
        let mut renamings = Renamings::default();
        for (version, (old, new)) in (1..).zip([("a", "x"), ("a", "b"), ("b", "c"), ("c", "b"), ("ab", "y")])
        {
            renamings.note(old, new, version);
        }
        assert_eq!(Vec::from_iter(renamings.later_names("a", 1).unwrap()), ["b", "c"]);

        let last = 10 + MOST_KEPT as u64;
        (10..=last).for_each(|version| renamings.note(&version.to_string(), "z", version));
        assert!(renamings.last.len() <= MOST_KEPT && renamings.later_names("a", 1).is_none());
        assert_eq!(Vec::from_iter(renamings.later_names(&last.to_string(), last - 1).unwrap()), ["z"]);
    }
}
