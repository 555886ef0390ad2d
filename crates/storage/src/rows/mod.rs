//! Some rows of some segments of one table: what a query narrows down before it decodes anything else.
//!
//! A sample is a few long ranges in each of a partition's segments, or a great many short ones, each with a
//! *label* that says how it was drawn. Filters cut them down. Only [`Rows::read`] makes Arrow arrays, one column at
//! a time and only of the rows that are left.

mod beside;
mod derived;
mod few;
mod live;
mod memo;
mod paged;
mod piece;
mod within;

use std::iter::{once, repeat};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, RecordBatchOptions, UInt32Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use hashbrown::hash_map::{Entry, HashMap};
use itertools::{Either, Itertools};

use crate::excerpt::Excerpt;
use crate::format::{Ahead, Decoded, Encoding, Selection, Strings};
use crate::gather;
use crate::paging::Contents;
use crate::position::{hash_integer, position_in};
use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::segment::StoredColumn;
use crate::{Position, Segment, SoughtValues};
pub(crate) use derived::test_each;
pub use few::FewIntegers;
use live::live_among;
pub use paged::{PageReader, PageRun, PageSource, PageValues};
use piece::{Piece, Stream};

#[derive(Clone, Default)]
pub struct Rows {
    pieces: Vec<Piece>,
    len: usize,
    memos: memo::Memos,
}

/// Rows cut into runs, so that what is the same throughout a run is read and joined once.
pub struct KeyRuns {
    /// The index of each run's first row.
    pub starts: Vec<u32>,
    /// Those first rows. Reading from them gives one value for each run.
    pub firsts: Rows,
}

impl Rows {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds those of these rows that are not deleted. Ranges of one segment are cheapest when they come one after another, in order.
    pub fn push(&mut self, segment: &Arc<Segment>, rows: Range<u32>) {
        assert!(u64::from(rows.end) <= segment.info().stored_rows, "rows {rows:?} are not in the segment");
        match self.pieces.last_mut() {
            _ if rows.is_empty() => {}
            _ if segment.live_rows_in(&rows) < rows.len() as u64 => self.push_labelled(segment, &[(rows, 0)]),
            Some(Piece {
                segment: last, rows: Selection::Ranges(ranges), runs: None, labels: None, ..
            }) if Arc::ptr_eq(last, segment) && ranges.last().is_some_and(|last| last.end <= rows.start) => {
                self.len += rows.len();
                ranges.push(rows);
            }
            _ => self.push_piece(Piece {
                segment: segment.clone(),
                rows: Selection::range(rows),
                runs: None,
                labels: None,
                places: None,
                bits: None,
            }),
        }
    }

    /// Adds some ascending ranges of one segment, none of them empty, each with a label that stays with its rows.
    /// Deleted rows are left out.
    pub fn push_labelled(&mut self, segment: &Arc<Segment>, ranges: &[(Range<u32>, u32)]) {
        let end = ranges.last().map_or(0, |(rows, _)| rows.end);
        assert!(u64::from(end) <= segment.info().stored_rows, "row {end} is not in the segment");
        let rows = live_among(segment, ranges.iter().map(|(rows, _)| rows));
        let has_labels = ranges.iter().any(|&(_, label)| label != 0);
        let stretches = ranges.chunk_by(|a, b| a.1 == b.1).filter_map(<[_]>::last);
        let labels = has_labels.then(|| stretches.map(|(rows, label)| (rows.end, *label)).collect());
        self.push_piece(Piece {
            segment: segment.clone(),
            rows,
            runs: None,
            labels,
            places: None,
            bits: None,
        });
    }

    /// As [`Self::push_labelled`], for rows that may all be in an excerpt of their segment.
    pub fn push_excerpted(
        &mut self,
        segment: &Arc<Segment>,
        ranges: &[(Range<u32>, u32)],
        excerpt: Option<&Arc<Excerpt>>,
    ) {
        let before = self.pieces.len();
        self.push_labelled(segment, ranges);
        if let Some(Piece { rows: Selection::List(rows), places, .. }) = self.pieces.get_mut(before) {
            *places = excerpt.and_then(|excerpt| excerpt.locate(rows));
        }
    }

    /// Each row's number in the file of its segment.
    pub fn row_numbers(&self) -> Vec<u32> {
        let mut numbers = Vec::with_capacity(self.len);
        self.pieces.iter().for_each(|piece| piece.rows.iter().for_each(|row| numbers.push(row)));
        numbers
    }

    /// The label of each row.
    pub fn labels(&self) -> Vec<u32> {
        let mut labels = Vec::with_capacity(self.len);
        self.pieces.iter().for_each(|piece| piece.list_labels(&mut labels));
        labels
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// One column, which the table has as `data_type`. Decimals of up to 18 digits come back as Decimal64.
    pub fn read(&self, column: usize, data_type: &DataType) -> Result<ArrayRef> {
        use DataType::*;
        if self.has_derived(column) {
            return self.read_derived(column, data_type);
        }
        match *data_type {
            Int8 => self.read_narrow::<Int8Type>(column, Int8, |value| value as i8),
            Int16 => self.read_narrow::<Int16Type>(column, Int16, |value| value as i16),
            Int32 => self.read_narrow::<Int32Type>(column, Int32, |value| value as i32),
            Int64 => self.read_narrow::<Int64Type>(column, Int64, |value| value),
            Date32 => self.read_narrow::<Date32Type>(column, Date32, |value| value as i32),
            Timestamp(TimeUnit::Microsecond, _) => {
                self.read_narrow::<TimestampMicrosecondType>(column, data_type.clone(), |value| value)
            }
            Float32 => self.read_narrow::<Float32Type>(column, Float32, |bits| f32::from_bits(bits as u32)),
            Float64 => self.read_narrow::<Float64Type>(column, Float64, |bits| f64::from_bits(bits as u64)),
            Decimal64(digits, scale) | Decimal128(digits @ ..=SHORT_DECIMAL_DIGITS, scale) => {
                self.read_narrow::<Decimal64Type>(column, Decimal64(digits, scale), |value| value)
            }
            Decimal128(..) => {
                let mut out = Decoded::with_capacity(self.len);
                self.decode(column, |encoding, file, at| encoding.read_wide(file, at, &mut out))?;
                Ok(primitive::<Decimal128Type>(out, data_type.clone()))
            }
            Boolean => {
                let (values, nulls) =
                    self.read_numbers(|segment| Stream::of_column(segment, column), |v| v != 0)?.finish();
                Ok(Arc::new(BooleanArray::new(
                    BooleanBuffer::collect_bool(self.len, |row| values[row]),
                    nulls,
                )))
            }
            Utf8View => {
                let mut out = Strings::with_capacity(self.len);
                self.decode(column, |encoding, file, at| encoding.read_strings(file, at, &mut out))?;
                Ok(Arc::new(out.finish()))
            }
            _ => Err(Error::bug(format!("{data_type} is not a stored type"))),
        }
    }

    /// These columns of `table`, in the table's own types.
    pub fn batch(&self, table: &SchemaRef, columns: &[usize]) -> Result<RecordBatch> {
        let read = |&column: &usize| -> Result<ArrayRef> {
            let data_type = table.field(column).data_type();
            let values = self.read(column, data_type)?;
            let Some(short) = values.as_primitive_opt::<Decimal64Type>() else { return Ok(values) };
            Ok(Arc::new(short.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type.clone())))
        };
        let schema = Arc::new(table.project(columns)?);
        let arrays = columns.iter().map(read).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(self.len));
        Ok(RecordBatch::try_new_with_options(schema, arrays, &options)?)
    }

    pub fn filter(&self, keep: &BooleanBuffer) -> Rows {
        assert_eq!(keep.len(), self.len, "a filter needs one bit for each row");
        let (mut kept, mut start) = (Rows::new(), 0);
        for piece in &self.pieces {
            let words: Vec<u64> = keep.slice(start, piece.rows.len()).bit_chunks().iter_padded().collect();
            kept.push_piece(piece.keep(&words));
            start += piece.rows.len();
        }
        kept.memos = self.memos.filtered(keep, kept.len);
        kept
    }

    /// The rows whose stored integer is from `low` to `high`. NULL fails. Nothing is read from a segment
    /// whose range decides the matter.
    pub fn between(&self, column: usize, low: i64, high: i64) -> Result<Rows> {
        let width = high.abs_diff(low);
        let test = move |value: i64| value.wrapping_sub(low) as u64 <= width;
        if self.has_derived(column) {
            let of_stored = |rows: &Rows| rows.between(column, low, high);
            return self.filter_derived(column, |rows, derived| derived.between(rows, low, high), &of_stored);
        }
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let (stream, stats) = (Stream::of_column(&piece.segment, column)?, piece.segment.stats(column));
            match stats.range {
                None if stats.nulls == piece.segment.info().stored_rows => {}
                None => return Err(Error::bug(format!("column {column} holds no stored integers"))),
                Some((least, greatest)) if low.max(least) > high.min(greatest) => {}
                Some(_) if stats.lies_between(low, high) => kept.push_piece(piece.clone()),
                Some(_)
                    if low == high
                        && !SoughtValues::integer(low).may_be_in(
                            &piece.segment,
                            column,
                            piece.rows.len(),
                        )? => {}
                Some(_) if low == high => {
                    kept.push_piece(piece.having(stream, once(low), || piece.passing(stream, test, false))?)
                }
                Some(_) => kept.push_piece(piece.passing(stream, test, false)?),
            }
            Ok(())
        })?;
        Ok(kept)
    }

    /// The rows whose stored integer passes a test, with those where it is NULL or without.
    pub fn passing(
        &self,
        column: usize,
        test: impl Fn(i64) -> bool + Copy,
        null_passes: bool,
    ) -> Result<Rows> {
        if self.has_derived(column) {
            return self.filter_derived(
                column,
                |rows, derived| Ok(test_each(&derived.integers(rows)?, test, null_passes)),
                &|rows| rows.passing(column, test, null_passes),
            );
        }
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            kept.push_piece(piece.passing(Stream::of_column(&piece.segment, column)?, test, null_passes)?);
            Ok(())
        })?;
        Ok(kept)
    }

    /// The rows of the segments that may hold one of these values. Rows are tested only against a short list of integers.
    pub fn skip_to(&self, column: usize, sought: &SoughtValues) -> Result<Rows> {
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            if sought.may_be_in(&piece.segment, column, piece.rows.len())? {
                kept.push_piece(piece.clone());
            }
            Ok(())
        })?;
        match sought.few_integers() {
            Some(few) if !self.has_derived(column) => kept.among(column, few, false),
            _ => Ok(kept),
        }
    }

    /// The rows whose stored integer is one of a few, or else all the others, NULLs among them.
    pub fn among(&self, column: usize, few: &FewIntegers, is_negated: bool) -> Result<Rows> {
        if self.has_derived(column) {
            return self.passing(column, |value| few.contains(value) != is_negated, is_negated);
        }
        self.among_stored(column, repeat(few), is_negated)
    }

    /// The same for the codes of a text, which mean something else in each segment. The result is `None` if `few` has no
    /// set for one.
    pub fn among_codes(
        &self,
        column: usize,
        few: impl Fn(&Segment) -> Option<FewIntegers>,
        is_negated: bool,
    ) -> Result<Option<Rows>> {
        let sets: Option<Vec<_>> = self.pieces.iter().map(|piece| few(&piece.segment)).collect();
        let sets = sets.filter(|_| !self.has_derived(column));
        sets.map(|sets| self.among_stored(column, sets.iter(), is_negated)).transpose()
    }

    /// With a set for each piece.
    fn among_stored<'a>(
        &self,
        column: usize,
        sets: impl Iterator<Item = &'a FewIntegers>,
        is_negated: bool,
    ) -> Result<Rows> {
        let mut kept = Rows::new();
        for (piece, few) in self.pieces.iter().zip(sets) {
            let search_pages = |stream: Stream| {
                piece.keeping(stream.per_run, &|at| {
                    let (distances, nulls) = piece.read(stream, at, few.distance())?;
                    let found = few.found(&distances, nulls.as_ref(), is_negated);
                    Ok(found.bit_chunks().iter_padded().collect())
                })
            };
            let narrow = |stream| match is_negated {
                true => search_pages(stream),
                false => piece.having(stream, few.values(), || search_pages(stream)),
            };
            let narrowed = Stream::of_column(&piece.segment, column).and_then(narrow);
            kept.push_piece(narrowed.map_err(|error| piece.segment.blame(error))?);
        }
        Ok(kept)
    }

    /// The rows whose position passes a test.
    pub fn at(&self, test: impl Fn(Position) -> bool + Copy) -> Result<Rows> {
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let positions = Stream::of_positions(&piece.segment);
            kept.push_piece(piece.passing(positions, move |at| test(at as Position), false)?);
            Ok(())
        })?;
        Ok(kept)
    }

    /// The rows whose string passes a test that depends on nothing else. Where strings are coded, it is
    /// put to each dictionary entry, and not to each row.
    pub fn matching(&self, column: usize, test: impl Fn(ArrayRef) -> Result<BooleanBuffer>) -> Result<Rows> {
        let of_stored = |rows: &Rows| rows.matching_stored(column, &test);
        match self.has_derived(column) {
            true => self.filter_derived(column, |rows, derived| derived.matching(rows, &test), &of_stored),
            false => of_stored(self),
        }
    }

    fn matching_stored(
        &self,
        column: usize,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<Rows> {
        // The test may fail on an entry that none of these rows has, and that must not fail the query.
        match self.match_entries(column, &test) {
            Ok(Some(kept)) => Ok(kept),
            Ok(None) | Err(_) => Ok(self.filter(&test(self.read(column, &DataType::Utf8View)?)?)),
        }
    }

    /// The rows of a coded column whose code passes. `passes` has a verdict for each entry of a segment's dictionary.
    fn with_codes<'a>(
        &self,
        column: usize,
        null_passes: bool,
        passes: impl Fn(&Segment) -> &'a [bool],
    ) -> Result<Rows> {
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let (codes, passes) = (Stream::of_column(&piece.segment, column)?, passes(&piece.segment));
            let search_pages = || {
                if passes.len() <= u32::BITS as usize {
                    // A shift vectorises, where a look into a table does not.
                    let bits = passes.iter().rfold(0_u32, |bits, &passes| bits << 1 | u32::from(passes));
                    piece.passing(codes, move |code| bits.wrapping_shr(code as u32) & 1 == 1, null_passes)
                } else {
                    piece.passing(codes, move |code| passes.get(code as usize) == Some(&true), null_passes)
                }
            };
            let passing = passes.iter().positions(|&passes| passes).map(|code| code as i64);
            kept.push_piece(if null_passes {
                search_pages()
            } else {
                piece.having(codes, passing, search_pages)
            }?);
            Ok(())
        })?;
        Ok(kept)
    }

    /// A coded column in the caller's own codes. `translation` gives one for each entry of a segment's
    /// [dictionary](Segment::dictionary). The result is `None` if it has none for some segment.
    pub fn codes<'a>(
        &self,
        column: usize,
        translation: impl Fn(&Segment) -> Option<&'a [u32]>,
    ) -> Result<Option<UInt32Array>> {
        let translations: Option<Vec<_>> =
            self.pieces.iter().map(|piece| translation(&piece.segment)).collect();
        let Some(translations) = translations else { return Ok(None) };
        let (mut codes, nulls) =
            self.read_numbers(|segment| Stream::of_column(segment, column), |code| code as u32)?.finish();
        let mut start = 0;
        for (piece, translation) in self.pieces.iter().zip(translations) {
            let codes = &mut codes[start..][..piece.rows.len()];
            // Only a NULL has a code with no entry.
            let translation = if translation.is_empty() { &[0] } else { translation };
            gather(translation, codes);
            start += codes.len();
        }
        Ok(Some(UInt32Array::new(codes.into(), nulls)))
    }

    /// Cuts the rows into runs within which the shard key, the label and `columns` do not change. Each NULL key
    /// begins a run.
    ///
    /// With no `columns`, nothing else does. Otherwise runs may be shorter than they could be: no values
    /// are compared, so where a segment does not store a column once for each run, every row is a run.
    pub fn key_runs(&self, columns: &[usize]) -> Result<KeyRuns> {
        let (mut starts, mut firsts, mut start) = (Vec::new(), Rows::new(), 0);
        self.each_piece(|piece| {
            let (offsets, first_rows) = piece.key_runs(columns)?;
            starts.extend(offsets.iter().map(|offset| start + offset));
            firsts.push_piece(first_rows);
            start += piece.rows.len() as u32;
            Ok(())
        })?;
        Ok(KeyRuns { starts, firsts })
    }

    /// The same rows, for several reads of what is stored once for each run. Each would look the runs up again.
    pub fn with_runs(mut self) -> Result<Rows> {
        for piece in &mut self.pieces {
            piece.look_up_runs().map_err(|error| piece.segment.blame(error))?;
        }
        Ok(self)
    }

    /// The position of each row.
    pub fn positions(&self) -> Result<Vec<Position>> {
        Ok(self.read_numbers(|segment| Ok(Stream::of_positions(segment)), |at| at as Position)?.values)
    }

    /// The position that each row would have if this column were its shard key, and the column's NULLs, which have none.
    pub fn positions_by(&self, column: usize, of: &DataType) -> Result<(Vec<Position>, Option<NullBuffer>)> {
        if of.is_signed_integer() {
            return self.integers(column, |key| position_in(hash_integer(key)));
        }
        let keys = self.read(column, of)?;
        Ok((crate::positions(Some(&keys), self.len, 0), keys.nulls().cloned()))
    }

    /// `None` if there are no dictionaries, or they have nearly as many entries as there are rows.
    fn match_entries(
        &self,
        column: usize,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<Option<Rows>> {
        let (mut entries, mut listed) = (Strings::with_capacity(0), 1);
        entries.push_null();
        let mut entries_of = HashMap::new();
        for Piece { segment, .. } in &self.pieces {
            if let Entry::Vacant(unseen) = entries_of.entry(segment.info().id) {
                let stored = segment.column(column)?;
                let encoding = &stored.column.encoding;
                let few = encoding.coded().filter(|(_, entries)| listed + entries.len() <= self.len / 2);
                if few.is_none() {
                    return Ok(None);
                }
                let dictionary = encoding.dictionary(stored.file)?;
                dictionary.list(&mut entries);
                unseen.insert(listed..listed + dictionary.len());
                listed += dictionary.len();
            }
        }
        let passes: Vec<bool> = test(Arc::new(entries.finish()))?.iter().collect();
        self.with_codes(column, passes[0], |segment| &passes[entries_of[&segment.info().id].clone()])
            .map(Some)
    }

    /// Does `work` on each piece, and names the segment in any error.
    fn each_piece(&self, mut work: impl FnMut(&Piece) -> Result<()>) -> Result<()> {
        self.pieces.iter().try_for_each(|piece| work(piece).map_err(|error| piece.segment.blame(error)))
    }

    fn push_piece(&mut self, piece: Piece) {
        if let len @ 1.. = piece.rows.len() {
            self.len += len;
            self.pieces.push(piece);
        }
    }

    fn read_narrow<T: ArrowPrimitiveType>(
        &self,
        column: usize,
        data_type: DataType,
        convert: impl Fn(i64) -> T::Native + Copy,
    ) -> Result<ArrayRef> {
        let values = self.read_numbers(|segment| Stream::of_column(segment, column), convert)?;
        Ok(primitive::<T>(values, data_type))
    }

    /// `find` gives a segment's stream.
    fn read_numbers<T>(
        &self,
        find: impl Fn(&Segment) -> Result<Stream>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<Decoded<T>> {
        // Each pass asks memory for what the next will need of every piece, so that those waits overlap.
        let (mut reads, mut pages) = (Vec::with_capacity(self.pieces.len()), Vec::new());
        for piece @ Piece { segment, .. } in &self.pieces {
            let stream = find(segment).map_err(|error| segment.blame(error))?;
            if let Some((copy, places)) = piece.copied(stream).map_err(|error| segment.blame(error))? {
                copy.ask_for(places);
                reads.push(Either::Left((copy, places)));
            } else {
                let at = piece.values_of(stream.per_run).map_err(|error| segment.blame(error))?;
                stream.numbers.ask_for_directory(stream.file, &at);
                reads.push(Either::Right((piece, stream, at)));
            }
        }
        for (piece, stream, at) in reads.iter().filter_map(|read| read.as_ref().right()) {
            let listed = stream.numbers.list_pages(stream.file, (at, piece.bits_of(at)), &mut pages);
            listed.map_err(|error| piece.segment.blame(error))?;
        }
        let (ahead, mut out) = (Ahead::of(pages), Decoded::with_capacity(self.len));
        for read in reads {
            match read {
                Either::Left((copy, places)) => copy.read(places, &mut out, convert),
                Either::Right((piece, stream, at)) => {
                    let at = (&*at, piece.bits_of(&at));
                    let read = stream.numbers.read_ahead(stream.file, at, &ahead, &mut out, convert);
                    read.map_err(|error| piece.segment.blame(error))?;
                }
            }
        }
        Ok(out)
    }

    /// Calls `read` with each piece's column, its file, and the place of the piece's values.
    fn decode(
        &self,
        column: usize,
        mut read: impl FnMut(&Encoding, &Contents, &Selection) -> Result<()>,
    ) -> Result<()> {
        self.each_piece(|piece| {
            let StoredColumn { file, column } = piece.segment.column(column)?;
            read(&column.encoding, file, piece.values_of(column.per_run)?.as_ref())
        })
    }
}

fn primitive<T: ArrowPrimitiveType>(decoded: Decoded<T::Native>, data_type: DataType) -> ArrayRef {
    let (values, nulls) = decoded.finish();
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type))
}
