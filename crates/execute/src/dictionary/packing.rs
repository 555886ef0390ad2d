//! Packs two narrow key columns into one word, which is small if both are, so that it can index an array.

use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use ballpark_storage::vectorized;
use itertools::Itertools;

/// How a dictionary packs its keys. It is chosen by the first rows, and keeps apart whatever keys come later.
#[derive(Debug, Default)]
pub struct Packing(Vec<Word>);

#[derive(Debug)]
enum Word {
    Column(usize),
    /// The column `minor` is expected to need no more than `bits`.
    Pair {
        minor: usize,
        bits: u32,
        major: usize,
    },
}

impl Packing {
    pub fn choose(keys: &[ArrayRef], words: &[ScalarBuffer<u64>]) -> Self {
        let (narrow, wide): (Vec<_>, Vec<_>) =
            (0..keys.len()).partition(|&at| is_narrow(keys[at].data_type()));
        let bits =
            |at: usize| u32::BITS - (words[at].iter().fold(0, |all, word| all | word) as u32).leading_zeros();
        let shared = narrow.chunks(2).map(|columns| match *columns {
            [a, b] => {
                let (minor, major) = if bits(a) <= bits(b) { (a, b) } else { (b, a) };
                Word::Pair { minor, bits: bits(minor), major }
            }
            _ => Word::Column(columns[0]),
        });
        Self(shared.chain(wide.into_iter().map(Word::Column)).collect_vec())
    }

    /// The same keys in fewer words.
    pub fn apply(&self, words: &[ScalarBuffer<u64>]) -> Vec<ScalarBuffer<u64>> {
        let pack = |word: &Word| match *word {
            Word::Column(at) => words[at].clone(),
            Word::Pair { minor, bits, major } => {
                let mut both = words[minor].to_vec();
                let pairs = both.iter_mut().zip(&words[major][..]);
                vectorized(
                    #[inline(always)]
                    move || {
                        for (word, &major) in pairs {
                            *word = paired(*word, bits, major);
                        }
                    },
                );
                both.into()
            }
        };
        self.0.iter().map(pack).collect()
    }
}

/// Whether its words have at most 32 bits.
fn is_narrow(of: &DataType) -> bool {
    // A type with no width is a boolean, or is spelled.
    of.primitive_width().is_none_or(|width| width <= 4 && !of.is_floating())
}

/// The low `bits` of `minor`, then all 32 of `major`, and then the rest of `minor`.
#[inline(always)]
fn paired(minor: u64, bits: u32, major: u64) -> u64 {
    let low = (1 << bits) - 1;
    minor & low | major << bits | (minor & !low) << 32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_narrow_keys_differ_in_every_bit() {
        for expected in 0..=32 {
            let bits = (0..32).flat_map(|bit| [paired(1 << bit, expected, 0), paired(0, expected, 1 << bit)]);
            assert_eq!(bits.fold(0, |all, bit| all ^ bit), u64::MAX);
        }
    }
}
