//! The sums of the fused loop: for each label, a *block* with a cell for each combination of the keys.
//!
//! A cell has a count of rows, the sum of each lane, and for rows that are drawn [alone](ALONE) the sums of the lanes' products, side
//! by side. A few more cells after a block's own take the rows that are not wanted, so that the loop has no branch.

use ballpark_error::Result;
use ballpark_storage::{PAGE_VALUES, vectorized};
use hashbrown::HashMap;

use super::Summed;
use super::shape::{Kept, MOST_LANES, Shape};
use crate::numbers::{NARROW_LIMIT, Numbers};
use crate::tally::{ALONE, triangle};

/// Successive rows that are not wanted go to so many cells in turn, so that none waits for the last one's addition.
pub const SPARE_CELLS: usize = 8;
/// For the same reason, each of no more than so many cells has several copies.
const FEW_CELLS: usize = 256;
const COPIES: usize = 4;

pub type Lane = [i64; PAGE_VALUES];

pub struct Cells {
    /// A product is a double's bits.
    words: Vec<i64>,
    /// Of each block, and the other way about.
    labels: Vec<u32>,
    blocks: HashMap<u32, u32>,
    cells: usize,
    lanes: usize,
    has_products: bool,
    /// No sum of a block's own cells is larger in magnitude.
    bound: f64,
}

impl Cells {
    pub fn new(shape: &Shape, has_products: bool) -> Self {
        let (words, labels, blocks) = Default::default();
        Self { words, labels, blocks, cells: shape.cells, lanes: shape.lanes.len(), has_products, bound: 0.0 }
    }

    pub fn copies(&self) -> usize {
        if self.cells <= FEW_CELLS { COPIES } else { 1 }
    }

    pub fn cell_words(&self) -> usize {
        1 + self.lanes + if self.has_products { triangle(self.lanes) } else { 0 }
    }

    pub fn block_words(&self) -> usize {
        (self.cells * self.copies() + SPARE_CELLS) * self.cell_words()
    }

    pub fn words(&self) -> usize {
        self.words.len()
    }

    /// The word at which a label's block begins.
    pub fn block_of(&mut self, label: u32) -> Result<u32> {
        if self.labels.last() == Some(&label) {
            return Ok((self.words.len() - self.block_words()) as u32);
        } else if let Some(&first) = self.blocks.get(&label) {
            return Ok(first);
        }
        let first = self.words.len();
        ballpark_memory::afford(size_of::<i64>() * self.block_words())?;
        self.words.resize(first + self.block_words(), 0);
        self.labels.push(label);
        self.blocks.insert(label, first as u32);
        Ok(first as u32)
    }

    /// Says whether any sum can grow by so much, and takes that to happen.
    pub fn make_room(&mut self, growth: f64) -> bool {
        if self.bound + growth >= NARROW_LIMIT {
            let sums = self.each_cell().flat_map(|(.., copies)| copies.chunks_exact(self.cell_words()));
            let largest = sums.flat_map(|cell| &cell[1..=self.lanes]).map(|sum| sum.unsigned_abs()).max();
            self.bound = (self.copies() as f64) * largest.unwrap_or(0) as f64;
            // Looking takes a pass over the cells, so it must be a while until the next time.
            if 2.0 * self.bound + growth >= NARROW_LIMIT {
                return false;
            }
        }
        self.bound += growth;
        true
    }

    /// Adds each row of the lanes to the cell that begins at its word.
    #[inline]
    pub fn add(&mut self, places: &[u32; PAGE_VALUES], lanes: &[Lane; MOST_LANES]) {
        let last = vectorized(
            #[inline(always)]
            || places.iter().fold(0, |last, &place| place.max(last)),
        );
        assert!(last as usize + self.cell_words() <= self.words.len(), "word {last} begins no cell");
        let add = match self.has_products {
            false => [add::<0, false>, add::<1, false>, add::<2, false>, add::<3, false>, add::<4, false>],
            true => [add::<0, true>, add::<1, true>, add::<2, true>, add::<3, true>, add::<4, true>],
        };
        // SAFETY: a whole cell follows each place.
        unsafe { add[self.lanes](self.words.as_mut_ptr(), places, lanes) };
    }

    /// The cells that rows have reached, if any have. It leaves no blocks.
    pub fn drain(&mut self, shape: &Shape) -> Result<Option<Summed>> {
        if self.labels.is_empty() {
            return Ok(None);
        }
        let (width, mut cells, mut labels) = (self.cell_words(), Vec::new(), Vec::new());
        let (mut integers, mut floats) =
            (vec![Vec::new(); 1 + self.lanes], vec![Vec::new(); width - 1 - self.lanes]);
        for (label, cell, copies) in self.each_cell() {
            let each = |word: usize| copies[word..].iter().step_by(width);
            if each(0).any(|&rows| rows > 0) {
                cells.push(cell);
                labels.push(label);
                (0..).zip(&mut integers).for_each(|(word, sums)| sums.push(each(word).sum::<i64>()));
                for (word, sums) in (1 + self.lanes..).zip(&mut floats) {
                    sums.push(each(word).map(|&bits| f64::from_bits(bits as u64)).sum::<f64>());
                }
            }
        }
        *self = Self::new(shape, self.has_products);
        if cells.is_empty() {
            return Ok(None);
        }
        let sums = shape.measures.iter().map(|measure| match measure.kept {
            Kept::Constant(each) => integers[0].iter().map(|rows| rows * each).collect(),
            Kept::Lane(lane) => integers[1 + lane].iter().copied().collect(),
        });
        let sums = Vec::from_iter(sums.map(Numbers::Narrow));
        let product = |a: usize, b: usize| match (shape.measures[a].kept, shape.measures[b].kept, a, b) {
            (Kept::Lane(a), Kept::Lane(b), ..) => {
                floats[triangle(self.lanes) - triangle(self.lanes - a) + b - a].clone()
            }
            (Kept::Constant(each), _, _, other) | (_, Kept::Constant(each), other, _) => {
                sums[other].floats().iter().map(|sum| sum * each as f64).collect()
            }
        };
        let pairs = (0..sums.len()).flat_map(|a| (a..sums.len()).map(move |b| (a, b)));
        // The first measure counts rows, so its products are the sums.
        let products =
            pairs.filter(|&(a, _)| self.has_products && a > 0).map(|(a, b)| ((a, b), product(a, b)));
        let products = (labels[0] == ALONE.0).then(|| products.collect());
        Ok(Some(Summed { keys: shape.keys_of(&cells)?, sums, labels, products }))
    }

    /// With its label and the words of all its copies.
    fn each_cell(&self) -> impl Iterator<Item = (u32, u32, &[i64])> {
        let width = self.copies() * self.cell_words();
        self.labels.iter().zip(self.words.chunks_exact(self.block_words())).flat_map(
            move |(&label, block)| {
                (0..self.cells as u32)
                    .zip(block.chunks_exact(width))
                    .map(move |(cell, copies)| (label, cell, copies))
            },
        )
    }
}

/// The spare cells' sums may wrap around, and are never read.
///
/// # Safety
///
/// A cell of so many lanes must begin at each of the places among the words.
unsafe fn add<const LANES: usize, const HAS_PRODUCTS: bool>(
    words: *mut i64,
    places: &[u32; PAGE_VALUES],
    lanes: &[Lane; MOST_LANES],
) {
    for (row, &place) in places.iter().enumerate() {
        let values: [i64; LANES] = std::array::from_fn(|lane| lanes[lane][row]);
        // SAFETY: the caller vouches for the cell.
        unsafe {
            let cell = words.add(place as usize);
            *cell += 1;
            for (lane, &value) in values.iter().enumerate() {
                *cell.add(1 + lane) = (*cell.add(1 + lane)).wrapping_add(value);
            }
            if HAS_PRODUCTS {
                let (values, mut product) =
                    (values.map(|value| value as f64), cell.add(1 + LANES).cast::<f64>());
                for a in 0..LANES {
                    for b in a..LANES {
                        *product += values[a] * values[b];
                        product = product.add(1);
                    }
                }
            }
        }
    }
}
