//! Some rows of some segments of one table: what a query narrows down before it decodes anything else.
//!
//! A sample is a few long ranges in each of a partition's segments, or a great many short ones, each with a
//! *label* that says how it was drawn. Filters cut them down. Only [`Rows::read`] makes Arrow arrays, one column at
//! a time and only of the rows that are left.

mod piece;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, RecordBatchOptions, UInt32Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use hashbrown::hash_map::{Entry, HashMap};

use crate::format::{Ahead, Decoded, Encoding, Numbers, Selection, Strings};
use crate::paging::Contents;
use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::vectorized;
use crate::{Position, Segment};
use piece::{Piece, set_bits};

/// Ranges that are shorter than this on average are quicker to read as a list of rows.
const SHORT_RANGE: usize = 12;

#[derive(Clone, Default)]
pub struct Rows {
    pieces: Vec<Piece>,
    len: usize,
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

    /// Ranges of one segment are cheapest when they come one after another, in order.
    pub fn push(&mut self, segment: &Arc<Segment>, rows: Range<u32>) {
        assert!(u64::from(rows.end) <= segment.info().rows, "rows {rows:?} are not in the segment");
        match self.pieces.last_mut() {
            _ if rows.is_empty() => {}
            Some(Piece { segment: last, rows: Selection::Ranges(ranges), runs: None, labels: None })
                if Arc::ptr_eq(last, segment) && ranges.last().is_some_and(|last| last.end <= rows.start) =>
            {
                self.len += rows.len();
                ranges.push(rows);
            }
            _ => self.push_piece(Piece {
                segment: segment.clone(),
                rows: Selection::range(rows),
                runs: None,
                labels: None,
            }),
        }
    }

    /// Adds some ascending ranges of one segment, none of them empty, each with a label that stays with its rows.
    pub fn push_labelled(&mut self, segment: &Arc<Segment>, ranges: &[(Range<u32>, u32)]) {
        let end = ranges.last().map_or(0, |(rows, _)| rows.end);
        assert!(u64::from(end) <= segment.info().rows, "row {end} is not in the segment");
        let bare = || ranges.iter().map(|(rows, _)| rows.clone());
        let rows = match bare().map(|rows| rows.len()).sum::<usize>() {
            len if len == ranges.len() => Selection::List(bare().map(|rows| rows.start).collect()),
            len if len < SHORT_RANGE * ranges.len() => Selection::List(bare().flatten().collect()),
            _ => Selection::Ranges(bare().collect()),
        };
        let has_labels = ranges.iter().any(|&(_, label)| label != 0);
        let labels = has_labels.then(|| ranges.iter().map(|(rows, label)| (rows.end, *label)).collect());
        self.push_piece(Piece { segment: segment.clone(), rows, runs: None, labels });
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
                    self.read_numbers(|piece| piece.numbers_of(column), |v| v != 0)?.finish();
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
            kept.push_piece(piece.pick(&set_bits(&words)));
            start += piece.rows.len();
        }
        kept
    }

    /// The rows whose stored integer is from `low` to `high`. NULL fails. Nothing is read from a segment
    /// whose range decides the matter.
    pub fn between(&self, column: usize, low: i64, high: i64) -> Result<Rows> {
        let width = high.abs_diff(low);
        let test = move |value: i64| value.wrapping_sub(low) as u64 <= width;
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let (stored, info) = (piece.segment.column(column)?, piece.segment.info());
            let stats = &info.columns[column];
            match stats.range {
                None if stats.nulls == info.rows => {}
                None => return Err(Error::bug(format!("column {column} holds no stored integers"))),
                Some((least, greatest)) if low.max(least) > high.min(greatest) => {}
                Some(_) if info.lies_between(column, low, high) => kept.push_piece(piece.clone()),
                Some(_) => kept.push_piece(piece.passing(
                    (stored.encoding.narrow()?, stored.per_run),
                    test,
                    false,
                )?),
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
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let stored = piece.segment.column(column)?;
            kept.push_piece(piece.passing((stored.encoding.narrow()?, stored.per_run), test, null_passes)?);
            Ok(())
        })?;
        Ok(kept)
    }

    /// The rows whose position passes a test.
    pub fn at(&self, test: impl Fn(Position) -> bool + Copy) -> Result<Rows> {
        let mut kept = Rows::new();
        self.each_piece(|piece| {
            let positions = (piece.segment.runs().positions(), true);
            kept.push_piece(piece.passing(positions, move |at| test(at as Position), false)?);
            Ok(())
        })?;
        Ok(kept)
    }

    /// The rows whose string passes a test that depends on nothing else. Where strings are coded, it is
    /// put to each dictionary entry, and not to each row.
    pub fn matching(&self, column: usize, test: impl Fn(ArrayRef) -> Result<BooleanBuffer>) -> Result<Rows> {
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
            let (stored, passes) = (piece.segment.column(column)?, passes(&piece.segment));
            let codes = (stored.encoding.narrow()?, stored.per_run);
            kept.push_piece(if passes.len() <= u32::BITS as usize {
                // A shift vectorises, where a look into a table does not.
                let bits = passes.iter().rfold(0_u32, |bits, &passes| bits << 1 | u32::from(passes));
                piece.passing(codes, move |code| bits.wrapping_shr(code as u32) & 1 == 1, null_passes)?
            } else {
                piece.passing(codes, move |code| passes.get(code as usize) == Some(&true), null_passes)?
            });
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
            self.read_numbers(|piece| piece.numbers_of(column), |code| code as u32)?.finish();
        let mut start = 0;
        for (piece, translation) in self.pieces.iter().zip(translations) {
            let codes = &mut codes[start..][..piece.rows.len()];
            // Only a NULL has a code with no entry.
            let translation = if translation.is_empty() { &[0] } else { translation };
            vectorized(
                #[inline(always)]
                || translate(codes, translation),
            );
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
        Ok(self.read_numbers(Piece::positions, |at| at as Position)?.values)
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
                let encoding = &segment.column(column)?.encoding;
                let few = encoding.coded().filter(|(_, entries)| listed + entries.len() <= self.len / 2);
                if few.is_none() {
                    return Ok(None);
                }
                let dictionary = encoding.dictionary(segment.contents())?;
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
        let values = self.read_numbers(|piece| piece.numbers_of(column), convert)?;
        Ok(primitive::<T>(values, data_type))
    }

    /// `find` gives a piece's stream, and the place of its values in that.
    fn read_numbers<T>(
        &self,
        find: impl Fn(&Piece) -> Result<(&Numbers, Cow<Selection>)>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<Decoded<T>> {
        let (mut reads, mut pages) =
            (Vec::with_capacity(self.pieces.len()), Vec::with_capacity(self.len.min(256)));
        for piece @ Piece { segment, .. } in &self.pieces {
            let (stream, at) = find(piece).map_err(|error| segment.blame(error))?;
            stream.list_pages(segment.contents(), &at, &mut pages).map_err(|error| segment.blame(error))?;
            reads.push((segment, stream, at));
        }
        let (ahead, mut out) = (Ahead::of(pages), Decoded::with_capacity(self.len));
        for (segment, stream, at) in reads {
            let read = stream.read_ahead(segment.contents(), &at, &ahead, &mut out, convert);
            read.map_err(|error| segment.blame(error))?;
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
            let column = piece.segment.column(column)?;
            read(&column.encoding, piece.segment.contents(), piece.values_of(column)?.as_ref())
        })
    }
}

#[inline(always)]
fn translate(codes: &mut [u32], translation: &[u32]) {
    let Some(last) = translation.len().checked_sub(1) else { return };
    // Up to sixteen small codes fit in a word, and a shift vectorises better than a look into a table.
    if last < 16 && translation.iter().all(|&code| code < 16) {
        let packed = translation.iter().rfold(0, |packed, &code| packed << 4 | u64::from(code));
        for code in codes {
            *code = (packed >> (4 * (*code & 15))) as u32 & 15;
        }
    } else {
        for code in codes {
            *code = translation[last.min(*code as usize)];
        }
    }
}

fn primitive<T: ArrowPrimitiveType>(decoded: Decoded<T::Native>, data_type: DataType) -> ArrayRef {
    let (values, nulls) = decoded.finish();
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type))
}
