//! Subtotals that may stand anywhere, and name their group by the keys that they have, as those of `ROLLUP` and `CUBE` do.

use indexmap::IndexMap;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Layout;
use super::row::{Fields, Row, Shape, fields_in};
use super::tally::{Group, Tally};

/// As many as a `CUBE` of five keys has.
const MOST_GROUPING_SETS: usize = 31;
/// This bounds the memory. Subtotals beyond them are not checked, and so cannot be left out.
const MOST_GROUPS: usize = 1 << 14;
/// Keys that are NULL in the data give a few rows the keys of a subtotal. A file with more than these was not grouped.
const MOST_ALIKE: usize = 8;

pub struct Keyed {
    keys: Fields,
    /// The different sets of them that rows lack.
    grouping_sets: Vec<Fields>,
    /// By [`Self::name`].
    groups: IndexMap<u64, Named, foldhash::fast::RandomState>,
    first_unchecked: Option<u64>,
    /// For each column of amounts that is no key, with its place among them all.
    tallies: Vec<(usize, Tally)>,
}

struct Named {
    /// Those that may be its total.
    rows: Vec<Row>,
    /// For each tally.
    sums: Vec<Group>,
}

impl Keyed {
    pub fn new(keys: Fields, shape: &Shape) -> Self {
        let measures = shape.measures.iter().positions(|(field, _)| !fields_in(keys).contains(field));
        Self {
            keys,
            grouping_sets: Vec::new(),
            groups: IndexMap::default(),
            first_unchecked: None,
            tallies: measures.map(|at| (at, Tally::default())).collect(),
        }
    }

    /// Every row comes here before any is added. Returns whether the file may still have this layout.
    pub fn collect(&mut self, row: &Row) -> bool {
        let lacking = row.lacking & self.keys;
        if lacking == 0 {
            return !self.tallies.is_empty();
        }
        let name = self.name(row, lacking);
        if !self.grouping_sets.contains(&lacking) {
            self.grouping_sets.push(lacking);
        } else if self.groups.len() >= MOST_GROUPS && !self.groups.contains_key(&name) {
            self.first_unchecked.get_or_insert(row.number);
            return true;
        }
        let empty =
            || Named { rows: Vec::with_capacity(1), sums: vec![Group::default(); self.tallies.len()] };
        let alike = &mut self.groups.entry(name).or_insert_with(empty).rows;
        alike.push(row.clone());
        alike.len() <= MOST_ALIKE && self.grouping_sets.len() <= MOST_GROUPING_SETS
    }

    /// Of the group that a row is in, once these keys are left out.
    fn name(&self, row: &Row, lacking: Fields) -> u64 {
        fields_in(self.keys & !lacking)
            .fold(lacking, |name, field| xxh3_64_with_seed(&row.hashes[field].to_le_bytes(), name))
    }

    /// The places of the groups that a row of data counts in, and that lack more keys than it does.
    fn around(&self, row: &Row) -> Vec<usize> {
        let own = row.lacking & self.keys;
        let wider = self.grouping_sets.iter().filter(|&&set| set != own && set & own == own);
        wider.filter_map(|&set| self.groups.get_index_of(&self.name(row, set))).collect()
    }

    /// Narrow groups come first, since a row that is no total is data for the wider ones.
    fn judge(&self, column: usize) -> Tally {
        let (measure, mut tally) = self.tallies[column].clone();
        let mut sums = self.groups.values().map(|it| it.sums[column]).collect_vec();
        let mut counted = vec![Vec::new(); sums.len()];
        let as_data = |row: &Row| Group::of(row.amounts[measure], false);
        for (at, Named { rows, .. }) in self.groups.values().enumerate() {
            let without = |total: &Row| {
                rows.iter().filter(|it| it.number != total.number).map(as_data).fold(sums[at], Group::plus)
            };
            let has_rows = sums[at].has_keyed_rows || rows.len() > 1 || !counted[at].is_empty();
            let total = rows.iter().rfind(|it| has_rows && without(it).comes_to(it.amounts[measure]));
            if let Some(row) = total {
                let is_bare = row.lacking & self.keys == self.keys;
                tally.add_total(row.number, row.amounts[measure], &without(row), is_bare);
                counted[at].iter().for_each(|&row| _ = tally.doubtful.remove(row));
            }
            for row in rows.iter().filter(|row| total.is_none_or(|it| it.number != row.number)) {
                if total.is_none() && row.amounts[measure] != 0.0 {
                    tally.add_miss(row.amounts[measure], &sums[at]);
                    tally.doubtful.extend((!row.has_label).then_some(row.number));
                }
                for wider in self.around(row) {
                    sums[wider] = sums[wider].plus(as_data(row));
                    counted[wider].push(row.number);
                }
            }
        }
        tally.doubtful.extend(self.first_unchecked);
        tally
    }
}

impl Layout for Keyed {
    fn add(&mut self, row: &Row) {
        if row.lacking & self.keys != 0 {
            return;
        }
        for at in self.around(row) {
            for (sum, (measure, _)) in self.groups[at].sums.iter_mut().zip(&self.tallies) {
                *sum = sum.plus(Group::of(row.amounts[*measure], true));
            }
        }
        self.tallies.iter_mut().for_each(|(measure, tally)| tally.add_data(row.amounts[*measure]));
    }

    fn finish(mut self: Box<Self>) -> Vec<Tally> {
        let keys = self.keys;
        self.groups.sort_by_cached_key(|_, group| (group.rows[0].lacking & keys).count_ones());
        (0..self.tallies.len()).map(|column| self.judge(column)).collect()
    }
}
