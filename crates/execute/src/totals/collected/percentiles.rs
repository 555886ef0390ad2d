//! Every value of each group, for its exact percentiles. Values of a short range are counted, and others are listed.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use ballpark_estimate::flip;
use ballpark_memory::afford;
use ballpark_plan::Percentile;
use ballpark_sql::dialect::quantile::{Multiset, interpolate};
use ballpark_storage::mapped;

use super::chunks::Chunks;
use super::section::{Form, Section, range_of, write_counts, write_list};
use crate::numbers::Numbers;

/// A list of fewer words than this is made without asking for memory.
const FEW_WORDS: usize = 8 << 10;

pub struct RankedValues {
    chunks: Chunks,
    are_floats: bool,
}

impl RankedValues {
    pub fn new(of: &DataType) -> Self {
        Self { chunks: Chunks::default(), are_floats: of.is_floating() }
    }

    pub fn bytes(&self) -> usize {
        self.chunks.bytes()
    }

    pub fn grow(&mut self, groups: usize) {
        self.chunks.groups = groups;
    }

    /// Adds value `i` to the group `groups[i]`, `times[i]` times.
    pub fn add(&mut self, values: &ArrayRef, times: &[i64], groups: &[u32]) -> Result<()> {
        let words = match Numbers::of(values)? {
            Numbers::Narrow(values) => values,
            Numbers::Float(values) => mapped(&values, word_of_float).into(),
            Numbers::Wide(_) => {
                return Err(Error::user(Code::TooLarge, "a percentile's values need over 64 bits"));
            }
        };
        self.chunks.add_words(&words, groups, |row| times[row] == 1)?;
        if times.iter().fold(0, |all, times| all | times) > 1 {
            let repeated = (0..groups.len()).filter(|&row| times[row] > 1);
            let (repeated, groups): (Vec<_>, Vec<_>) =
                repeated.map(|row| ((words[row], times[row] as u64), groups[row])).unzip();
            self.chunks.add_items(&repeated, &groups, |repeated, out| {
                repeated.iter().try_for_each(|&(word, times)| write_counts(word, &[times], out))
            })?;
        }
        self.keep_small()
    }

    /// Adds what [`Self::encoded`] gave on another node.
    pub fn merge(&mut self, encoded: &ArrayRef, groups: &[u32]) -> Result<()> {
        self.chunks.add_sections(encoded.as_binary().clone(), groups.into());
        self.keep_small()
    }

    fn keep_small(&mut self) -> Result<()> {
        if self.chunks.should_be_merged() { self.encoded().map(drop) } else { Ok(()) }
    }

    pub fn encoded(&mut self) -> Result<ArrayRef> {
        let (mut counts, mut listed) = (Vec::new(), Vec::new());
        Ok(Arc::new(self.chunks.merge(|sections, out| {
            if let Some(range) = range_of(sections).filter(|&(_, span)| span < numbers_in(sections)) {
                count(sections, range, &mut counts);
                return write_counts(range.0, &counts, out);
            } else if let [only] = sections {
                return only.write(out);
            }
            list(sections, &mut listed)?;
            write_list(&listed, out)?;
            sections.iter().filter(|it| it.form == Form::Counts).try_for_each(|it| it.write(out))
        })?))
    }

    /// A column for each of those that are wanted.
    pub fn percentiles(&mut self, wanted: &[&Percentile]) -> Result<Vec<ArrayRef>> {
        let (mut found, mut selection) = (vec![Vec::new(); wanted.len()], Selection::default());
        let (mut ranks, are_floats) = (Vec::new(), self.are_floats);
        self.chunks.each_group(|sections| {
            let rows = selection.take_in(sections)?;
            let places = wanted.iter().map(|it| (rows > 0).then(|| it.kind.ranks(it.fraction, rows)));
            ranks.clear();
            ranks.extend(places.clone().flatten().flat_map(|(ranks, _)| ranks));
            ranks.sort_unstable();
            ranks.dedup();
            let words = selection.at(&ranks)?;
            for (found, wanted, place) in itertools::izip!(&mut found, wanted, places) {
                let key = |rank: u64| {
                    let word = words[ranks.partition_point(|&it| it < rank)];
                    // Between two integers lies a float.
                    i128::from(if wanted.data_type.is_floating() && !are_floats {
                        word_of_float(word as f64)
                    } else {
                        word
                    })
                };
                found.push(place.map(|([low, high], weight)| (key(low), key(high), weight)));
            }
            Ok(())
        })?;
        found
            .into_iter()
            .zip(wanted)
            .map(|(found, it)| Ok(interpolate(&it.data_type, found.into_iter())?))
            .collect()
    }
}

/// Words sort as their floats do, and a NaN is the greatest whatever its sign.
fn word_of_float(value: f64) -> i64 {
    flip(if value.is_nan() { f64::NAN } else { value }.to_bits() as i64)
}

/// One group's words, from which those of given ranks are taken. It serves one group after another.
#[derive(Default)]
struct Selection {
    /// How many words are at most each one from `least` on. Empty if they are spread too widely for that.
    cumulative: Vec<u64>,
    least: i64,
    spread: Multiset<i64>,
}

impl Selection {
    /// Returns how many words there are.
    fn take_in(&mut self, sections: &[Section]) -> Result<u64> {
        if let Some(range) = range_of(sections).filter(|&(_, span)| span < 4 * numbers_in(sections)) {
            count(sections, range, &mut self.cumulative);
            self.least = range.0;
            return Ok(self.cumulative.iter_mut().fold(0, |before, count| {
                *count += before;
                *count
            }));
        }
        self.cumulative.clear();
        self.spread.counted = Default::default();
        list(sections, &mut self.spread.listed)?;
        for section in sections.iter().filter(|it| it.form == Form::Counts) {
            section.each_number(|nth, count| {
                *self.spread.counted.entry(section.least + nth as i64).or_default() += count
            });
        }
        Ok(self.spread.rows())
    }

    fn at(&mut self, ranks: &[u64]) -> Result<Vec<i64>> {
        if self.cumulative.is_empty() {
            return self.spread.select(ranks);
        }
        Ok(ranks
            .iter()
            .map(|rank| self.least + self.cumulative.partition_point(|it| it <= rank) as i64)
            .collect())
    }
}

fn numbers_in(sections: &[Section]) -> usize {
    sections.iter().map(Section::numbers).sum()
}

/// How often each word of the sections' range occurs.
fn count(sections: &[Section], (least, span): (i64, usize), counts: &mut Vec<u64>) {
    counts.clear();
    counts.resize(span + 1, 0);
    for section in sections {
        let counts = &mut counts[section.least.abs_diff(least) as usize..];
        match section.form {
            Form::Counts => section.each_number(|nth, count| counts[nth] += count),
            _ => section.each_number(|_, distance| counts[distance as usize] += 1),
        }
    }
}

/// The words of those sections that are lists.
fn list(sections: &[Section], listed: &mut Vec<i64>) -> Result<()> {
    let (lists, mut done) = (sections.iter().filter(|it| it.form == Form::List), 0);
    let words = lists.clone().map(Section::numbers).sum();
    if words > FEW_WORDS {
        afford(size_of::<i64>() * words)?;
    }
    listed.resize(words, 0);
    for section in lists {
        let words = &mut listed[done..][..section.numbers()];
        section.each_number(|nth, distance| words[nth] = section.least.wrapping_add_unsigned(distance));
        done += words.len();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use ballpark_sql::dialect::Quantile;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn lists_and_counts_give_the_values_that_a_sort_would(
            tasks in vec((prop_oneof![Just(0), 0..59], 1..4_i64, vec((0..2_u32, -15..15_i64, 0..9_i64), 0..200)), 0..4),
        ) {
            let fresh = || {
                let mut values = RankedValues::new(&DataType::Int64);
                values.grow(2);
                values
            };
            let (mut all, mut sorted) = (fresh(), [Vec::new(), Vec::new()]);
            for (shift, most_times, rows) in tasks {
                let rows = rows.into_iter().map(|(group, value, times)| (group, value << shift, times.min(most_times)));
                rows.clone().for_each(|(group, value, times)| sorted[1 - group as usize].extend(vec![value; times as usize]));
                let ((groups, values, times), mut own): ((Vec<_>, Vec<i64>, Vec<_>), _) = (rows.collect(), fresh());
                own.add(&(Arc::new(Int64Array::from(values)) as ArrayRef), &times, &groups)?;
                all.merge(&own.encoded()?, &[1, 0])?;
                all.encoded()?;
            }
            sorted.iter_mut().for_each(|values| values.sort_unstable());
            for quarters in 0..=4 {
                let fraction = quarters as f64 / 4.0;
                let wanted = Percentile { distribution: 0, kind: Quantile::Discrete, fraction, data_type: DataType::Int64 };
                let expected = sorted.iter().map(|it| it.get((quarters * it.len()).div_ceil(4).max(1) - 1).copied());
                let found = all.percentiles(&[&wanted])?;
                prop_assert_eq!(found[0].as_primitive(), &Int64Array::from_iter(expected));
            }
        }
    }
}
