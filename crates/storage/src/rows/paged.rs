//! Reading several columns side by side, a page of each at a time.
//!
//! [`Rows::read`] makes an array of just the rows that are left, which pays where those are few. Where they are most of their
//! pages, it is quicker to leave every value in its place, and to use it while it is in the nearest cache.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::Buffer;
use arrow::datatypes::ArrowNativeType;
use ballpark_error::{Error, Result};

use super::Rows;
use super::piece::{Piece, Stream};
use crate::format::{Page, PageBits, PageWords, Selection, Sweep, page_slots};
use crate::{PAGE_VALUES, Segment, ask_for, vectorized};

/// With fewer rows on an average page, or in an average run of pages or stretch of one label, picking them is quicker.
const LEAST_ROWS_A_PAGE: usize = 80;
const LEAST_ROWS_A_RUN: usize = 384;
const LEAST_ROWS_A_LABEL: usize = 32;
/// The processor stops fetching ahead at the end of each 4 KB, so codes are asked for so many rows ahead.
const CODES_AHEAD: usize = 3 * PAGE_VALUES;
const CACHE_LINE: usize = 64;

/// Neighbouring pages of one segment, and which of their rows are wanted.
pub struct PageRun {
    pub segment: Arc<Segment>,
    /// Each page's first row, and a bit for each of its rows.
    pub pages: Vec<(u32, PageWords)>,
    /// The row at which each stretch of one label ends, and that label. They cover all the wanted rows.
    pub labels: Arc<[(u32, u32)]>,
    /// Every row of the pages, even if it is deleted. What is derived from one key is worked out once for these.
    pub whole: Rows,
}

/// Where a derived column has the integers of some whole pages.
pub struct PageSource {
    pub values: PageValues,
    /// It is added to each.
    pub base: i64,
    /// The rows that have another value, in order.
    pub patches: Vec<(u32, Option<i64>)>,
}

pub enum PageValues {
    /// The one column of a side file.
    File(Arc<Segment>),
    /// Unsigned integers of so many bytes, from the row `first` on. A zero is NULL.
    Codes { codes: Buffer, width: usize, first: u32 },
}

/// Reads one column of a run's pages, in their order.
pub struct PageReader<'a> {
    from: Origin<'a>,
    base: i64,
    patches: &'a [(u32, Option<i64>)],
    /// If not, it reads only which rows are NULL.
    pub reads_values: bool,
}

enum Origin<'a> {
    File(&'a Segment, Box<Sweep<'a>>),
    Codes { codes: &'a Buffer, width: usize, first: u32 },
}

impl Segment {
    /// Whether a column can be read by [pages](PageRun): as its stored integers, or as the codes of its texts.
    pub fn has_pages(&self, column: usize) -> bool {
        match self.derived(column) {
            Some(derived) => derived.has_pages(self),
            None => Stream::of_column(self, column).is_ok_and(|it| !it.per_run || self.runs().are_rows()),
        }
    }
}

impl Rows {
    /// Takes out the rows that fill much of their pages, in the segments that `suit`.
    pub fn take_page_runs(&mut self, mut suit: impl FnMut(&Segment) -> bool) -> Vec<PageRun> {
        let (mut runs, mut rest) = (Vec::new(), Vec::new());
        for piece in std::mem::take(&mut self.pieces) {
            match piece.may_fill_pages().then(|| suit(&piece.segment).then(|| piece.page_runs())?).flatten() {
                Some(more) => {
                    self.len -= piece.rows.len();
                    runs.extend(more);
                }
                None => rest.push(piece),
            }
        }
        self.pieces = rest;
        if !runs.is_empty() {
            self.memos = Default::default();
        }
        runs
    }
}

impl Piece {
    fn may_fill_pages(&self) -> bool {
        let (rows, labels) = (self.rows.len(), self.labels.as_ref().map_or(1, |labels| labels.len()));
        let lie_close = match &self.rows {
            // Only a range or a filter's bits say so without a pass over the rows, unless the pages are neighbours.
            Selection::List(_) if self.bits.is_none() => {
                rows >= LEAST_ROWS_A_PAGE * self.rows.span().len() / PAGE_VALUES
            }
            Selection::List(_) => true,
            Selection::Ranges(ranges) => rows >= LEAST_ROWS_A_LABEL * ranges.len(),
        };
        lie_close && self.places.is_none() && rows >= LEAST_ROWS_A_RUN.max(LEAST_ROWS_A_LABEL * labels)
    }

    fn page_runs(&self) -> Option<Vec<PageRun>> {
        let made = match (&self.bits, &self.rows) {
            (Some(_), _) => None,
            (None, Selection::Ranges(ranges)) => Some(PageBits::of(ranges)),
            (None, Selection::List(list)) => Some(PageBits::of_list(list)?),
        };
        let (pages, rows) = (&made.as_ref().or(self.bits.as_deref())?.pages, self.rows.len());
        let runs = || pages.chunk_by(|a, b| a.0 + PAGE_VALUES as u32 == b.0);
        if rows < LEAST_ROWS_A_PAGE * pages.len() || rows < LEAST_ROWS_A_RUN * runs().count() {
            return None;
        }
        let (unmasked, end) = (self.segment.unmasked(), self.segment.info().stored_rows as u32);
        let labels = self.labels.clone().unwrap_or_else(|| [(end, 0)].into());
        let run = |pages: &[(u32, PageWords)]| {
            let mut whole = Rows::new();
            whole.push(&unmasked, pages[0].0..end.min(pages[pages.len() - 1].0 + PAGE_VALUES as u32));
            PageRun { segment: self.segment.clone(), pages: pages.to_vec(), labels: labels.clone(), whole }
        };
        Some(runs().map(run).collect())
    }
}

impl PageRun {
    /// The numbers of the rows of [`Self::whole`].
    pub fn span(&self) -> Range<u32> {
        self.pages[0].0..self.pages[0].0 + self.whole.len() as u32
    }

    /// For a column that is derived. It must [have pages](Segment::has_pages).
    pub fn source(&self, column: usize) -> Result<Option<PageSource>> {
        self.segment.derived(column).map(|derived| derived.pages(self)).transpose()
    }

    /// `source` is what [`Self::source`] has given for that column.
    pub fn reader<'a>(&'a self, column: usize, source: Option<&'a PageSource>) -> Result<PageReader<'a>> {
        let of_file = |segment: &'a Segment, column: usize| -> Result<Origin<'a>> {
            let sweep =
                Stream::of_column(segment, column).and_then(|it| it.numbers.sweep(it.file, self.span()));
            Ok(Origin::File(segment, sweep.map_err(|error| segment.blame(error))?.into()))
        };
        let Some(PageSource { values, base, patches }) = source else {
            return Ok(PageReader {
                from: of_file(&self.segment, column)?,
                base: 0,
                patches: &[],
                reads_values: true,
            });
        };
        let from = match *values {
            PageValues::File(ref file) => of_file(file, 0)?,
            PageValues::Codes { ref codes, width, first } => {
                ask_for_codes(codes, width * (self.span().start - first) as usize, width * CODES_AHEAD);
                Origin::Codes { codes, width, first }
            }
        };
        Ok(PageReader { from, base: *base, patches, reads_values: true })
    }

    /// Gives some of its wanted rows back. The pages ascend.
    pub fn give_back(&self, pages: &[(u32, PageWords)], to: &mut Rows) {
        let each = pages.iter().flat_map(|(first, words)| page_slots(words).map(move |it| first + it as u32));
        let (rows, labels) = (Selection::List(each.collect()), Some(self.labels.clone()));
        to.push_piece(Piece {
            segment: self.segment.clone(),
            rows,
            runs: None,
            labels,
            places: None,
            bits: None,
        });
    }
}

impl PageReader<'_> {
    /// The page that begins at this row.
    pub fn read(&mut self, row: u32, page: &mut Page) -> Result<()> {
        let base = self.reads_values.then_some(self.base);
        match self.from {
            Origin::File(segment, ref mut sweep) => {
                sweep.read(row, base, page).map_err(|error| segment.blame(error))?
            }
            Origin::Codes { codes, width, first } => {
                let at = (row - first) as usize;
                ask_for_codes(codes, width * (at + CODES_AHEAD), width * PAGE_VALUES);
                match width {
                    1 => widen(&codes.typed_data::<u8>()[at..], base, page),
                    2 => widen(&codes.typed_data::<u16>()[at..], base, page),
                    4 => widen(&codes.typed_data::<u32>()[at..], base, page),
                    8 => widen(&codes.typed_data::<u64>()[at..], base, page),
                    _ => return Err(Error::bug(format!("no code has {width} bytes"))),
                }
            }
        }
        while let Some(&(at, value)) = self.patches.first().filter(|it| it.0 < row + PAGE_VALUES as u32) {
            self.patches = &self.patches[1..];
            if let Some(slot) = at.checked_sub(row) {
                page.set(slot as usize, value);
            }
        }
        Ok(())
    }
}

#[inline]
fn ask_for_codes(codes: &Buffer, first: usize, bytes: usize) {
    (first..first + bytes).step_by(CACHE_LINE).for_each(|at| ask_for(codes.as_ptr().wrapping_add(at)));
}

/// Of the first codes, which may be fewer than a page has. With no `base`, it finds only the NULLs.
fn widen<C: ArrowNativeType + Ord + Into<u64>>(codes: &[C], base: Option<i64>, page: &mut Page) {
    #[inline(always)]
    fn whole<C: ArrowNativeType + Ord + Into<u64>>(
        codes: &[C; PAGE_VALUES],
        base: Option<i64>,
        page: &mut Page,
    ) {
        for (valid, codes) in page.valid.iter_mut().zip(codes.as_chunks::<64>().0) {
            let mut tests = [0; 64];
            for at in 0..64 {
                tests[at] = (codes[at] != C::default()).into();
            }
            *valid = crate::offsets::word_of(&tests);
        }
        let Some(base) = base else { return };
        for (value, &code) in page.values.iter_mut().zip(codes) {
            *value = base.wrapping_add_unsigned(code.into());
        }
        let most = codes.iter().fold(C::default(), |most, &code| most.max(code));
        let least =
            codes.iter().fold(most, |least, &code| least.min(if code == C::default() { most } else { code }));
        page.bound_by([least, most].map(|code| i128::from(base) + i128::from(code.into())));
    }
    vectorized(
        #[inline(always)]
        || match codes.first_chunk() {
            Some(codes) => whole(codes, base, page),
            None => whole(&std::array::from_fn(|at| codes.get(at).copied().unwrap_or_default()), base, page),
        },
    );
}
