//! The loops: one number for each row, and what can be done to all of them at once.
//!
//! Each loop is in a function whose slices are its own arguments. The compiler then knows that they do not overlap, and
//! keeps a closure's captures in registers.

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;
use ballpark_storage::{mapped, vectorized};

const WORD: usize = 64;

#[derive(Clone)]
pub enum Lanes<T: ArrowNativeType> {
    Each(ScalarBuffer<T>),
    All(T),
}

impl<T: ArrowNativeType> Lanes<T> {
    pub fn into_buffer(self, rows: usize) -> ScalarBuffer<T> {
        match self {
            Self::Each(values) => values,
            Self::All(value) => vec![value; rows].into(),
        }
    }

    pub fn map<To: ArrowNativeType>(&self, convert: impl Fn(T) -> To) -> Lanes<To> {
        match self {
            Self::Each(values) => Lanes::Each(mapped(values, convert).into()),
            Self::All(value) => Lanes::All(convert(*value)),
        }
    }

    pub fn zip(&self, other: &Self, combine: impl Fn(T, T) -> T + Copy) -> Self {
        match (self, other) {
            (_, &Self::All(b)) => self.map(move |a| combine(a, b)),
            (&Self::All(a), _) => other.map(move |b| combine(a, b)),
            (Self::Each(values), _) => self.by_words(other, values.len(), move |_, a, b, _| combine(a, b)),
        }
    }

    /// Ours where `condition` is set, and elsewhere the other's.
    pub fn choose(&self, other: &Self, condition: &BooleanBuffer) -> Self {
        let words = Vec::from_iter(condition.bit_chunks().iter_padded());
        let words = &words[..];
        self.by_words(other, condition.len(), move |word, a, b, bit| {
            select_unpredictable(words[word] >> bit & 1 == 1, a, b)
        })
    }

    pub fn test(&self, other: &Self, rows: usize, test: impl Fn(T, T) -> bool + Copy) -> BooleanBuffer {
        let (ours, theirs, mut words) =
            (self.words(rows), other.words(rows), vec![0_u64; rows.div_ceil(WORD)]);
        vectorized(
            #[inline(always)]
            || {
                for (at, word) in words.iter_mut().enumerate() {
                    let (ours, theirs, mut bits) = (ours.get(at), theirs.get(at), 0);
                    for bit in 0..WORD {
                        bits |= u64::from(test(ours[bit], theirs[bit])) << bit;
                    }
                    *word = bits;
                }
            },
        );
        BooleanBuffer::new(words.into(), 0, rows)
    }

    /// `combine` is given the number of a word, the two values of a row, and that row's bit in the word.
    fn by_words(&self, other: &Self, rows: usize, combine: impl Fn(usize, T, T, usize) -> T + Copy) -> Self {
        #[inline(always)]
        fn fill<T: Copy>(
            out: &mut [MaybeUninit<T>; WORD],
            a: &[T; WORD],
            b: &[T; WORD],
            combine: impl Fn(T, T, usize) -> T,
        ) {
            for bit in 0..WORD {
                out[bit].write(combine(a[bit], b[bit], bit));
            }
        }
        let (ours, theirs, padded) = (self.words(rows), other.words(rows), rows.next_multiple_of(WORD));
        let mut values = Vec::with_capacity(padded);
        let places = values.spare_capacity_mut()[..padded].as_chunks_mut().0;
        vectorized(
            #[inline(always)]
            move || {
                for (at, out) in places.iter_mut().enumerate() {
                    fill(out, ours.get(at), theirs.get(at), move |a, b, bit| combine(at, a, b, bit));
                }
            },
        );
        // SAFETY: every word of places has been filled, and they cover the rows.
        unsafe { values.set_len(rows) };
        Self::Each(values.into())
    }

    fn words(&self, rows: usize) -> Words<'_, T> {
        match self {
            Self::All(value) => Words { whole: &[], rest: [*value; WORD] },
            Self::Each(values) => {
                let ((whole, last), mut rest) = (values[..rows].as_chunks(), [T::default(); WORD]);
                rest[..last.len()].copy_from_slice(last);
                Words { whole, rest }
            }
        }
    }
}

impl Lanes<i64> {
    /// The least and the greatest.
    pub fn bounds(&self) -> [i64; 2] {
        match self {
            Self::All(value) => [*value; 2],
            Self::Each(values) => vectorized(
                #[inline(always)]
                || {
                    let (mut low, mut high) = (i64::MAX, i64::MIN);
                    for &value in values.iter() {
                        (low, high) = (low.min(value), high.max(value));
                    }
                    [low, high]
                },
            ),
        }
    }
}

/// Values in blocks of 64, so that one loop of a fixed length serves constants and columns alike.
struct Words<'a, T> {
    whole: &'a [[T; WORD]],
    /// It stands for every block after those.
    rest: [T; WORD],
}

impl<T> Words<'_, T> {
    #[inline(always)]
    fn get(&self, at: usize) -> &[T; WORD] {
        self.whole.get(at).unwrap_or(&self.rest)
    }
}
