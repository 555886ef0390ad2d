//! A scan and its sums as one loop, which takes a page of each column at a time.
//!
//! The steps hand each other arrays of thousands of rows, and each pass over those goes through a core's second cache. Here a
//! page of 256 rows goes from its file to the sums of its groups within the first. No row is picked, listed or looked up: the flags of
//! joins only clear bits, and a group's cell follows from its keys by arithmetic.
//!
//! ```text
//! shape   which plans it can run
//! page    the arithmetic of one page
//! cells   the sums
//! ```
//!
//! It only saves time. Whatever it is not sure of it gives back to the scan: rows that are few on their pages, sums that might
//! overflow, and damaged pages. So it raises none of SQL's errors, and has none of its rules but that NULL adds nothing.

mod cells;
mod page;
mod shape;

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::ArrayRef;
use ballpark_error::{Code, Result};
use ballpark_plan::WorkerPlan;
use ballpark_storage::{
    PAGE_VALUES, Page, PageReader, PageRun, PageWords, Rows, Segment, page_slots, vectorized,
};
use itertools::Itertools;

use self::cells::{Cells, Lane};
use self::page::{Places, Row};
use self::shape::{MOST_LANES, Shape};
use crate::numbers::{NARROW_LIMIT, Numbers};
use crate::tally::Products;
use crate::texts::Texts;

/// A block may have the first number of words at once, and up to the second as rows come that can pay for clearing and searching them.
const FREE_WORDS: usize = 16 << 10;
const MOST_WORDS: usize = 2 << 20;
const WORDS_A_ROW: usize = 4;
/// Rows that are tallied in pairs have a block for each slice. That pays only with so few cells, and only so many words of them
/// stay in the cache.
const MOST_CELLS_OF_A_SLICE: usize = 128;
const MOST_WORDS_OF_SLICES: usize = 64 << 10;
/// A page is taken only if the sums have room for so many like it.
const PAGES_BETWEEN_DRAINS: f64 = 1024.0;
/// The loop is given up once it has had so many rows, if more than one in so many had a NULL or was given back.
const TRIAL_ROWS: usize = 8 << 10;
const ROWS_FOR_AN_ODD_ONE: usize = 8;

/// Sums that each stand for some rows of one group and one label.
pub struct Summed {
    pub keys: Vec<ArrayRef>,
    /// For each measure.
    pub sums: Vec<Numbers>,
    pub labels: Vec<u32>,
    /// Present if each stands for several rows that were drawn [alone](crate::tally::ALONE).
    pub products: Option<Products>,
}

/// For one round of one task.
pub struct Fused<'a> {
    shape: Shape<'a>,
    texts: &'a Texts,
    is_labelled: bool,
    state: RefCell<State>,
}

struct State {
    /// Of the rows that have no label or are alone, which last for the round, and of the others, which end with their batch.
    lasting: Cells,
    of_slices: Cells,
    /// The rows of the batch that have a NULL.
    odd: OddRows,
    ready: Vec<Summed>,
    /// How many rows have been offered, how many of those were read here, and how many of those were not added to a cell.
    offered: usize,
    read: usize,
    unusual: usize,
    buffers: Box<Buffers>,
    pages: Vec<Page>,
}

#[repr(C, align(64))]
struct Buffers {
    lanes: [Lane; MOST_LANES],
    places: Places,
}

#[derive(Default)]
struct OddRows {
    cells: Vec<u32>,
    labels: Vec<u32>,
    /// Row by row, for each measure.
    sums: Vec<i64>,
}

impl<'a> Fused<'a> {
    /// `segments` are the driver's. `None` if the plan does not suit.
    pub fn new(
        worker_plan: &'a WorkerPlan,
        segments: &[Arc<Segment>],
        texts: &'a Texts,
        is_labelled: bool,
    ) -> Option<Self> {
        let shape = Shape::of(worker_plan, segments, texts)?;
        let state = State {
            lasting: Cells::new(&shape, is_labelled),
            of_slices: Cells::new(&shape, false),
            odd: OddRows::default(),
            ready: Vec::new(),
            offered: 0,
            read: 0,
            unusual: 0,
            buffers: Box::new(Buffers { lanes: [[0; _]; _], places: [0; _] }),
            pages: vec![Page::EMPTY; shape.columns.len()],
        };
        Some(Self { shape, texts, is_labelled, state: state.into() })
    }

    /// So many of the scan's filters must have been applied to the rows that it is offered. It applies the rest.
    pub fn earlier_filters(&self) -> usize {
        self.shape.earlier_filters
    }

    /// Takes whichever of some rows it can, and returns how many of those pass the filters. Either all are alone or none is.
    pub fn take(&self, rows: &mut Rows, are_alone: bool) -> Result<u64> {
        let (state, is_lasting) = (&mut *self.state.borrow_mut(), are_alone || !self.is_labelled);
        state.offered += rows.len();
        let pays = match is_lasting {
            true => {
                state.lasting.block_words() <= (WORDS_A_ROW * state.offered).clamp(FREE_WORDS, MOST_WORDS)
            }
            false => self.shape.cells <= MOST_CELLS_OF_A_SLICE,
        };
        if !pays || state.read >= TRIAL_ROWS && ROWS_FOR_AN_ODD_ONE * state.unusual > state.read {
            return Ok(0);
        }
        let mut passed = 0;
        for run in rows.take_page_runs(|segment| self.can_read(segment)) {
            let mut left = Vec::new();
            passed += self.take_run(state, (&run, is_lasting), &mut left)?;
            state.read += run.pages.iter().map(|(_, rows)| count(rows)).sum::<usize>();
            state.unusual += left.iter().map(|(_, rows)| count(rows)).sum::<usize>();
            run.give_back(&left, rows);
        }
        Ok(passed as u64)
    }

    /// The sums that must be added before the batch that has just been read is over. After the last batch, all the others.
    pub fn end_batch(&self, is_after_last: bool) -> Result<Vec<Summed>> {
        let state = &mut *self.state.borrow_mut();
        let cells = if is_after_last { &mut state.lasting } else { &mut state.of_slices };
        state.ready.extend(cells.drain(&self.shape)?);
        state.ready.extend(std::mem::take(&mut state.odd).into_summed(&self.shape)?);
        Ok(std::mem::take(&mut state.ready))
    }

    fn can_read(&self, segment: &Segment) -> bool {
        let Shape { columns, keys, .. } = &self.shape;
        let has_codes = |column: usize| self.texts.are_coded_in(column, segment);
        columns.iter().all(|&column| segment.has_pages(column))
            && keys.iter().all(|key| key.texts.is_none() || has_codes(columns[key.column]))
    }

    /// The rows that it does not take go into `left`.
    fn take_run(
        &self,
        state: &mut State,
        (run, is_lasting): (&PageRun, bool),
        left: &mut Vec<(u32, PageWords)>,
    ) -> Result<usize> {
        let Shape { columns, keys, .. } = &self.shape;
        let sources: Vec<_> = columns.iter().map(|&column| run.source(column)).try_collect()?;
        let readers =
            columns.iter().zip(&sources).map(|(&column, source)| run.reader(column, source.as_ref()));
        let mut readers: Vec<PageReader> = readers.try_collect()?;
        readers[..self.shape.flags].iter_mut().for_each(|flag| flag.reads_values = false);
        let texts = keys.iter().filter(|key| key.texts.is_some()).map(|key| key.column).unique();
        let translations = Vec::from_iter(
            texts.filter_map(|at| Some((at, self.texts.translation(columns[at], &run.segment)?))),
        );
        let (mut labels, mut passed) = (&run.labels[..], 0);
        for (nth, &(first, wanted)) in run.pages.iter().enumerate() {
            match readers
                .iter_mut()
                .zip(&mut state.pages)
                .try_for_each(|(reader, page)| reader.read(first, page))
            {
                // The scan knows which files are only a cache, and can do without those.
                Err(error) if error.code == Code::Corrupt => {
                    left.extend(&run.pages[nth..]);
                    break;
                }
                read => read?,
            }
            for &(at, translation) in &translations {
                let shared = |code: i64| translation.get(code as usize).map_or(-1, |&it| it.into());
                state.pages[at].values.iter_mut().for_each(|code| *code = shared(*code));
            }
            labels = &labels[labels.partition_point(|&(end, _)| end <= first)..];
            match state.add_page(&self.shape, (first, wanted), (labels, is_lasting))? {
                Some(rows) => passed += rows,
                None => left.push((first, wanted)),
            }
        }
        Ok(passed)
    }
}

impl State {
    /// Adds the wanted rows of the pages that have been read, and returns how many pass. With `None` it has added none.
    fn add_page(
        &mut self,
        shape: &Shape,
        (first, wanted): (u32, PageWords),
        (labels, is_lasting): (&[(u32, u32)], bool),
    ) -> Result<Option<usize>> {
        let (pages, Buffers { lanes, places }) = (&self.pages[..], &mut *self.buffers);
        let growth = page::largest_sum(shape, pages) * PAGE_VALUES as f64;
        if growth * PAGES_BETWEEN_DRAINS >= NARROW_LIMIT {
            return Ok(None);
        }
        let valid_in = |pages: &[Page], rows: PageWords| -> PageWords {
            pages.iter().fold(rows, |rows, page| std::array::from_fn(|at| rows[at] & page.valid[at]))
        };
        let passing = valid_in(&pages[..shape.flags], wanted);
        let whole = valid_in(&pages[shape.flags..], passing);

        let cells = if is_lasting { &mut self.lasting } else { &mut self.of_slices };
        let layout = (cells.copies() as u32, cells.cell_words() as u32);
        let have_cells = vectorized(
            #[inline(always)]
            || {
                for (lane, &measure) in lanes.iter_mut().zip(&shape.lanes) {
                    page::evaluate(&shape.measures[measure].terms, pages, lane);
                }
                page::find_cells(shape, pages, &whole, layout, places)
            },
        );
        if !have_cells {
            return Ok(None);
        }
        if whole != passing {
            let odd = std::array::from_fn(|at| passing[at] & !whole[at]);
            if !self.odd.add(shape, pages, (first, &odd), labels) {
                return Ok(None);
            }
            self.unusual += count(&odd);
        }

        if !is_lasting && cells.words() > MOST_WORDS_OF_SLICES || !cells.make_room(growth) {
            self.ready.extend(cells.drain(shape)?);
            cells.make_room(growth);
        }
        let mut start = 0;
        for (nth, &(end, label)) in labels.iter().enumerate() {
            // The rows after the last stretch are not wanted, and any block has spare cells for them.
            let end =
                if nth + 1 == labels.len() { PAGE_VALUES } else { PAGE_VALUES.min((end - first) as usize) };
            if let block @ 1.. = cells.block_of(label)? {
                places[start..end].iter_mut().for_each(|place| *place += block);
            }
            start = end;
            if end == PAGE_VALUES {
                break;
            }
        }
        cells.add(places, lanes);
        Ok(Some(count(&passing)))
    }
}

impl OddRows {
    /// Adds none of them, and returns false, if one has a key with no place.
    fn add(
        &mut self,
        shape: &Shape,
        pages: &[Page],
        (first, rows): (u32, &PageWords),
        labels: &[(u32, u32)],
    ) -> bool {
        let each = || page_slots(rows).map(|slot| Row { pages, slot });
        if each().any(|row| row.cell(&shape.keys).is_none()) {
            return false;
        }
        for row in each() {
            self.cells.extend(row.cell(&shape.keys));
            self.labels.push(labels[labels.partition_point(|&(end, _)| end <= first + row.slot as u32)].1);
            self.sums.extend(shape.measures.iter().map(|measure| row.sum(&measure.terms)));
        }
        true
    }

    fn into_summed(self, shape: &Shape) -> Result<Option<Summed>> {
        if self.cells.is_empty() {
            return Ok(None);
        }
        let count = shape.measures.len();
        let sums =
            (0..count).map(|at| Numbers::Narrow(self.sums[at..].iter().step_by(count).copied().collect()));
        Ok(Some(Summed {
            keys: shape.keys_of(&self.cells)?,
            sums: sums.collect(),
            labels: self.labels,
            products: None,
        }))
    }
}

fn count(rows: &PageWords) -> usize {
    rows.iter().map(|word| word.count_ones() as usize).sum()
}
