//! The arithmetic of one page: each row's cell, and what it adds to each lane.
//!
//! Each loop is in a function whose arrays are its own arguments. The compiler then knows that they do not overlap.

use std::hint::select_unpredictable;

use ballpark_storage::{PAGE_VALUES, Page, PageWords};

use super::cells::{Lane, SPARE_CELLS};
use super::shape::{Key, Shape, Term};

/// It stands for the cell of a row whose key has no place, and stays so large whatever the other keys add.
const NO_CELL: u32 = 1 << 31;

/// The sums of so many rows fit in the vector registers, so a polynomial is stored only once.
const ROWS_IN_REGISTERS: usize = 64;

pub type Places = [u32; PAGE_VALUES];

/// No row of the pages adds more than this to any measure, in magnitude, and nor does any part of a sum or product.
pub fn largest_sum(shape: &Shape, pages: &[Page]) -> f64 {
    let of_term = |term: &Term| {
        let factors = term.factors.iter().map(|&at| pages[at].largest.max(1) as f64);
        factors.product::<f64>() * term.coefficient.unsigned_abs() as f64
    };
    shape.lanes.iter().map(|&at| shape.measures[at].terms.iter().map(of_term).sum()).fold(0.0, f64::max)
}

/// For each row, the word of a block at which its cell begins. That is a spare one unless the row is among `wanted`. Returns
/// false if one that is has a key with no place.
#[inline(always)]
pub fn find_cells(
    shape: &Shape,
    pages: &[Page],
    wanted: &PageWords,
    (copies, cell_words): (u32, u32),
    places: &mut Places,
) -> bool {
    *places = [0; _];
    for key in &shape.keys {
        add_places(places, &pages[key.column].values, key);
    }
    let (spare, mut all) = (shape.cells as u32 * copies, 0);
    for (nth, places) in places.as_chunks_mut::<32>().0.iter_mut().enumerate() {
        let bits = (wanted[nth / 2] >> (nth % 2 * 32)) as u32;
        for (slot, place) in (0..).zip(places) {
            let is_wanted = bits & 1 << slot != 0;
            all |= select_unpredictable(is_wanted, *place, 0);
            let own = place.wrapping_mul(copies).wrapping_add(slot & (copies - 1));
            *place = select_unpredictable(is_wanted, own, spare + slot % SPARE_CELLS as u32)
                .wrapping_mul(cell_words);
        }
    }
    all < NO_CELL
}

#[inline(always)]
fn add_places(cells: &mut Places, values: &Lane, &Key { first, places, stride, .. }: &Key) {
    for (cell, &value) in cells.iter_mut().zip(values) {
        let number = (value.wrapping_sub(first) as u64).min(u64::from(places) - 1) as u32;
        *cell = select_unpredictable(number < places - 1, *cell + (number + 1) * stride, NO_CELL);
    }
}

/// Of the rows that have no NULL.
#[inline(always)]
pub fn evaluate(terms: &[Term], pages: &[Page], lane: &mut Lane) {
    for (nth, out) in lane.as_chunks_mut::<ROWS_IN_REGISTERS>().0.iter_mut().enumerate() {
        let mut sums = Sums([0; _]);
        let values = |at: usize| &pages[at].values.as_chunks::<ROWS_IN_REGISTERS>().0[nth];
        for &Term { coefficient, ref factors, .. } in terms {
            match factors[..] {
                [] => sums.add(coefficient, []),
                [a] => sums.add(coefficient, [values(a)]),
                [a, b] => sums.add(coefficient, [values(a), values(b)]),
                [a, b, c] => sums.add(coefficient, [values(a), values(b), values(c)]),
                _ => unreachable!("no shape has a term of more factors"),
            }
        }
        *out = sums.0;
    }
}

/// Where registers are too few it lies on the stack, and no vector of it may then span two lines of the cache.
#[repr(align(64))]
struct Sums([i64; ROWS_IN_REGISTERS]);

impl Sums {
    #[inline(always)]
    fn add<const FACTORS: usize>(&mut self, coefficient: i64, factors: [&[i64; ROWS_IN_REGISTERS]; FACTORS]) {
        for (row, sum) in self.0.iter_mut().enumerate() {
            let product =
                factors.iter().fold(coefficient, |product, values| product.wrapping_mul(values[row]));
            *sum = sum.wrapping_add(product);
        }
    }
}

/// One row, which may have NULLs.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub pages: &'a [Page],
    pub slot: usize,
}

impl Row<'_> {
    /// `None` if a key has no place.
    pub fn cell(self, keys: &[Key]) -> Option<u32> {
        let place = |key: &Key| match self.value(key.column) {
            None => Some(0),
            Some(value) => {
                let number = u32::try_from(value.checked_sub(key.first)?).ok()?;
                (number < key.places - 1).then(|| (number + 1) * key.stride)
            }
        };
        keys.iter().map(place).sum()
    }

    pub fn sum(self, terms: &[Term]) -> i64 {
        let present = terms.iter().filter(|term| term.present.iter().all(|&at| self.value(at).is_some()));
        let product = |term: &Term| term.factors.iter().filter_map(|&at| self.value(at)).product::<i64>();
        present.map(|term| term.coefficient * product(term)).sum()
    }

    fn value(self, column: usize) -> Option<i64> {
        let Page { values, valid, .. } = &self.pages[column];
        (valid[self.slot / 64] >> (self.slot % 64) & 1 == 1).then(|| values[self.slot])
    }
}
