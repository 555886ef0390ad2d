//! Parquet files. Pages are streamed, so memory does not depend on the size of a row group. Decoding is
//! the slowest step of a load that comes through one client, so the columns are dealt to several threads.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use arrow::error::ArrowError;
use ballpark_error::{Code, Error, Result};
use ballpark_memory::{compact, rows_within};
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::Int96Type;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use super::calendar::Calendar;
use super::nested::{Leaf, leaves};
use super::pages::Chunks;
use super::range_index::RangeIndex;
use super::{BATCH_BYTES, BATCH_ROWS, BATCHES_AHEAD, footer};
use crate::deleted::DeletedRows;
use crate::list::Declared;
use crate::name_mapping::{id_of, unmatched, with_ids};
use crate::object::Object;
use crate::reading::{Assembly, Origin, find};
use crate::{File, Reading, bad_file, table_file};

pub(super) const MOST_READERS: usize = 8;

pub struct ParquetFile {
    chunks: Chunks,
    footer: ArrowReaderMetadata,
    /// The top-level fields, with any ids that their table's name mapping gives them.
    fields: Fields,
    /// If there is one, it is the last of those.
    index: Option<RangeIndex>,
}

/// A leaf, the index of its top-level field, and the column that it fills.
pub type Bound = (Leaf, usize, usize);

impl ParquetFile {
    pub fn open(object: &Arc<Object>, file: &File, reading: &Reading) -> Result<Self> {
        let footer = read_footer(&Chunks::new(object, None))?;
        let groups = footer.metadata().row_groups();
        let rows = footer.metadata().file_metadata().num_rows();
        if groups.iter().map(|group| i128::from(group.num_rows())).sum::<i128>() != rows.into() {
            return Err(bad_file("its footer contradicts itself on the number of rows; write it again"));
        }
        let (chunks, footer) =
            (Chunks::new(object, Some(footer.metadata().clone())), in_safer_types(footer)?);
        let mut fields = footer.schema().fields().clone();
        if let Some(declared) = &reading.declared {
            fields = matched_to_table(fields, declared, file)?;
        } else if reading.options.format.is_none() {
            table_file::require_plain(file.name(), footer.metadata().file_metadata(), &fields)?;
        }
        let is_lacking = |index: &RangeIndex| {
            let names = fields.iter().map(|it| it.name()).chain(file.constants.iter().map(|it| &it.0));
            reading.declared.is_none() && find(names, &index.name).is_none()
        };
        let index = RangeIndex::of(footer.metadata().file_metadata()).filter(is_lacking);
        let fields = fields.iter().cloned().chain(index.as_ref().map(|it| it.field().into())).collect();
        Ok(Self { chunks, footer, fields, index })
    }

    /// An empty frame has columns with no type.
    pub fn lacks_rows_and_types(&self) -> bool {
        self.footer.metadata().file_metadata().num_rows() == 0
            && self.fields.iter().any(|it| it.data_type().is_null())
    }

    /// How many columns it stores, and the bytes that its footer says they unpack to.
    pub fn size(&self) -> (usize, u64) {
        let chunks = self.footer.metadata().row_groups().iter().flat_map(RowGroupMetaData::columns);
        let bytes = chunks.map(|chunk| chunk.uncompressed_size() as u64).fold(0, u64::saturating_add);
        (self.footer.parquet_schema().num_columns(), bytes)
    }

    /// Each with the index of its top-level field.
    pub fn leaves(&self, reading: &Reading) -> Result<Vec<(Leaf, usize)>> {
        let (keeps_whole, mut all) = (|name: &str| reading.keeps_whole(name), Vec::new());
        for (root, field) in self.fields.iter().enumerate() {
            let declared =
                reading.declared.as_ref().map(|all| all.iter().find(|it| is_declared_as(field, it)));
            let (name, inner) = match declared {
                None => (field.name(), None),
                Some(Some(column)) => (&column.name, column.inner.as_ref()),
                // A column that its table no longer declares has been dropped.
                Some(None) => continue,
            };
            // So has a field inside one.
            let name_now = |field: &Field| match inner {
                Some(names) => names.get(&id_of(field)?).cloned(),
                None => Some(field.name().clone()),
            };
            let key_now =
                |field: &Field| name_now(field).filter(|now| [now, &as_in_avro(now)].contains(&field.name()));
            for mut leaf in leaves(&field.as_ref().clone().with_name(name), &keeps_whole, &name_now) {
                if let Some(keyed) = with_keys_now(&leaf.data_type, &key_now) {
                    leaf.data_type = keyed;
                } else if reading.options.target(&leaf.name).is_some() {
                    let (name, advice) =
                        (&leaf.name, "have its table rewrite it, or leave that out with --skip");
                    return Err(bad_file(format!(
                        "fields inside {name:?} have been renamed or dropped since it was written; {advice}"
                    )));
                }
                all.push((leaf, root));
            }
        }
        Ok(all)
    }

    /// Old timestamps are read in microseconds, so they are first looked at as they are stored.
    fn require_no_nanoseconds(&self, leaf: usize, group: usize, first_row: u64, name: &str) -> Result<()> {
        let (column, group) =
            (self.footer.parquet_schema().column(leaf), self.footer.metadata().row_group(group));
        let pages = SerializedPageReader::new(
            Arc::new(self.chunks.clone()),
            group.column(leaf),
            group.num_rows() as usize,
            None,
        );
        let mut reader = ColumnReaderImpl::<Int96Type>::new(column, Box::new(pages.map_err(unreadable)?));
        for row in first_row + 1.. {
            let mut times = Vec::new();
            let read = reader.read_records(1, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut times);
            if read.map_err(unreadable)?.0 == 0 {
                break;
            }
            if times.iter().any(|time| time.to_nanos() != time.to_micros().wrapping_mul(1000)) {
                let advice = format!("give --type {name}=TIMESTAMP to drop what is finer than a microsecond");
                return Err(Error::user(
                    Code::BadValue,
                    format!("row {row}: column {name:?}: a time has nanoseconds; {advice}"),
                ));
            }
        }
        Ok(())
    }

    pub fn batches(self, file: &File, assembly: Arc<Assembly>) -> Result<Batches> {
        let bound = bind(self.leaves(&assembly.reading)?, file, &assembly.reading)?;
        let mut roots = bound.iter().map(|(_, root, _)| *root).dedup().collect_vec();
        let stored_roots = self.fields.len() - usize::from(self.index.is_some());
        roots.retain(|&root| root < stored_roots);
        if roots.is_empty() {
            // Something must be read, to count the rows.
            roots.push(0);
        }
        let groups = self.footer.metadata().row_groups();
        let widest =
            groups.iter().filter_map(|group| group.total_byte_size().checked_div(group.num_rows())).max();
        let row_bytes = (widest.unwrap_or(0).max(1) as usize).max(8 * assembly.reading.columns.len());
        // A damaged footer may put a group anywhere, and it must still fall in just one range.
        let start = |group: &RowGroupMetaData| {
            let first = group.columns().first().map_or(0, |column| column.data_page_offset());
            u64::try_from(first).unwrap_or(0).min(file.bytes.saturating_sub(1))
        };
        let (mut wanted, mut rows, mut first_row) = (Vec::new(), Vec::new(), 0);
        for (index, group) in groups.iter().enumerate() {
            let end_row = first_row + u64::try_from(group.num_rows()).map_err(bad_file)?;
            if file.range.as_ref().is_none_or(|range| range.contains(&start(group))) {
                wanted.push(index);
                rows.push(first_row..end_row);
            }
            first_row = end_row;
        }
        let schema = self.footer.parquet_schema();
        for leaf in
            (0..schema.num_columns()).filter(|&leaf| schema.column(leaf).physical_type() == Type::INT96)
        {
            let fills = |(it, root, _): &&Bound| {
                *root == schema.get_column_root_idx(leaf)
                    && (it.data_type.is_nested() || it.data_type.is_temporal())
            };
            let mut columns = bound.iter().filter(fills).map(|(.., at)| &assembly.reading.columns[*at]);
            if let Some(column) = columns.find(|column| column.origin != Origin::Named) {
                for (&group, rows) in wanted.iter().zip(&rows) {
                    self.require_no_nanoseconds(leaf, group, rows.start, &column.name)?;
                }
            }
        }
        self.chunks.object.expect_readers(self.footer.parquet_schema().num_columns());
        let mut decoded = Vec::new();
        for share in roots.chunks(roots.len().div_ceil(MOST_READERS)) {
            let mut reader =
                ParquetRecordBatchReaderBuilder::new_with_metadata(self.chunks.clone(), self.footer.clone())
                    .with_projection(ProjectionMask::roots(
                        self.footer.parquet_schema(),
                        share.iter().copied(),
                    ))
                    .with_row_groups(wanted.clone())
                    .with_batch_size((BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS))
                    .build()
                    .map_err(unreadable)?;
            // It ends when its batches are no longer wanted. If it panics its columns are missed, which is an error.
            let (sender, receiver) = sync_channel(BATCHES_AHEAD);
            // To detach a thread that is just ending can crash glibc, so it begins only after that.
            let (start, started) = sync_channel::<()>(0);
            thread::spawn(move || {
                _ = started.recv();
                reader.try_for_each(|part| sender.send(part))
            });
            drop(start);
            decoded.push(receiver);
        }
        let promised = rows.iter().map(|rows| rows.end - rows.start).sum();
        let indexes = Box::new(rows.into_iter().flatten());
        Ok(Batches {
            assembly,
            bound,
            calendars: roots
                .iter()
                .chain([&stored_roots])
                .map(|&root| Calendar::of(self.footer.metadata().file_metadata(), root))
                .collect(),
            roots,
            index: self.index,
            decoded,
            unsent: Vec::new(),
            deleted: file.deleted.clone(),
            indexes,
            promised,
            rows_read: 0,
        })
    }
}

/// Refuses columns that do not match, before any row is read.
pub fn bind(mut leaves: Vec<(Leaf, usize)>, file: &File, reading: &Reading) -> Result<Vec<Bound>> {
    // A struct that is null throughout may have been written with no type.
    leaves.retain(|(leaf, _)| {
        !(leaf.data_type.is_null()
            && reading.has_fields(&leaf.name)
            && reading.column_for(&leaf.name).is_err())
    });
    reading.options.require_spared(&leaves.iter().map(|(leaf, _)| leaf.source()).collect_vec())?;
    let columns = reading.bind_all(&leaves.iter().map(|(leaf, _)| leaf.name.clone()).collect_vec(), file)?;
    let wanted = leaves.into_iter().zip(columns).filter_map(|((leaf, root), at)| Some((leaf, root, at?)));
    wanted.map(|bound| bound.0.require_fit(&reading.columns[bound.2]).map(|()| bound)).collect()
}

/// Files that a table has adopted, and not written, have no field ids. Such a file is refused if a column that has since
/// been renamed, or that only its folder had, would be read as NULL.
fn matched_to_table(mut fields: Fields, declared: &[Declared], file: &File) -> Result<Fields> {
    let is_unknown =
        |field: &&FieldRef| declared.iter().all(|it| it.id.is_some() && !is_declared_as(field, it));
    if declared.iter().any(Declared::goes_only_by_id) {
        fields = with_ids(&fields, &declared.iter().filter_map(|it| it.mapping.clone()).collect_vec())?;
    } else if fields.iter().all(|field| id_of(field).is_none())
        && let Some(field) = fields.iter().find(is_unknown)
    {
        return Err(unmatched(field));
    }
    let is_missing = |it: &&Declared| {
        it.id.is_some_and(|id| file.partitioned_by.contains(&id))
            && !fields.iter().any(|field| is_declared_as(field, it))
    };
    match declared.iter().find(is_missing) {
        Some(Declared { name, .. }) => Err(bad_file(format!(
            "it lacks column {name:?}, which it is partitioned by; have its table rewrite it"
        ))),
        None => Ok(fields),
    }
}

fn is_declared_as(field: &Field, column: &Declared) -> bool {
    match id_of(field).zip(column.id) {
        Some((written, id)) => written == id,
        None => !column.goes_only_by_id() && field.name().eq_ignore_ascii_case(&column.name_in_files),
    }
}

/// The type of a value that is stored as JSON, with the keys that its table gives it, unless any has been renamed or dropped.
fn with_keys_now(of: &DataType, key_now: &dyn Fn(&Field) -> Option<String>) -> Option<DataType> {
    let inside = |field: &FieldRef| {
        Some(field.as_ref().clone().with_data_type(with_keys_now(field.data_type(), key_now)?))
    };
    let keyed = |field: &FieldRef| Some(inside(field)?.with_name(key_now(field)?));
    Some(match of {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(keyed).collect::<Option<_>>()?),
        DataType::List(item) => DataType::List(inside(item)?.into()),
        DataType::LargeList(item) => DataType::LargeList(inside(item)?.into()),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(inside(item)?.into(), *size),
        DataType::Map(entries, is_sorted) => {
            let DataType::Struct(pair) = entries.data_type() else { return None };
            let pair = DataType::Struct(pair.iter().map(inside).collect::<Option<_>>()?);
            DataType::Map(entries.as_ref().clone().with_data_type(pair).into(), *is_sorted)
        }
        other => other.clone(),
    })
}

/// Iceberg's writers give a field a name that Avro would allow: `unit price` is `unit_x20price` in their files.
fn as_in_avro(name: &str) -> String {
    let spelled = |(at, letter): (usize, char)| match letter {
        _ if at == 0 && letter.is_numeric() => format!("_{letter}"),
        _ if letter.is_alphanumeric() || letter == '_' => letter.into(),
        _ => format!("_x{:X}", u32::from(letter)),
    };
    name.char_indices().map(spelled).collect()
}

/// The file ends with its footer, the footer's length, and four letters.
fn read_footer(chunks: &Chunks) -> Result<ArrowReaderMetadata> {
    let before = |end: u64, length: usize| {
        let start =
            end.checked_sub(length as u64).ok_or_else(|| ParquetError::EOF("it is too short".into()))?;
        chunks.get_bytes(start, length)
    };
    let tail = before(chunks.len(), FOOTER_SIZE)
        .and_then(|tail| FooterTail::try_from(&tail[..]))
        .map_err(unreadable)?;
    if tail.is_encrypted_footer() {
        return Err(bad_file("it is encrypted; decrypt it first"));
    }
    let footer = before(chunks.len() - FOOTER_SIZE as u64, tail.metadata_length()).map_err(unreadable)?;
    footer::check(&footer)?;
    let metadata = ParquetMetaDataReader::decode_metadata(&footer).map_err(unreadable)?;
    require_one_file(chunks, metadata.row_groups(), chunks.len() - (FOOTER_SIZE + footer.len()) as u64)?;
    ArrowReaderMetadata::try_new(metadata.into(), Default::default()).map_err(unreadable)
}

/// Of files that lie end to end only the last one's footer is read, and its offsets count from its own start. So that start is
/// as far in as the footer is from what it describes, or a little less.
fn require_one_file(chunks: &Chunks, groups: &[RowGroupMetaData], footer_start: u64) -> Result<()> {
    const SEAM: &[u8] = b"PAR1PAR1";
    const MOST_UNDESCRIBED_BYTES: u64 = 1 << 20;
    let end = |start: Option<i64>, length: Option<i64>| start?.checked_add(length?)?.try_into().ok();
    let ends = groups.iter().flat_map(RowGroupMetaData::columns).flat_map(|it| {
        let first_page = it.dictionary_page_offset().filter(|&at| at > 0).unwrap_or(it.data_page_offset());
        [
            end(Some(first_page), Some(it.compressed_size())),
            end(it.column_index_offset(), it.column_index_length().map(i64::from)),
            end(it.offset_index_offset(), it.offset_index_length().map(i64::from)),
            end(it.bloom_filter_offset(), it.bloom_filter_length().map(i64::from)),
        ]
    });
    let gap = footer_start.saturating_sub(ends.flatten().max().unwrap_or(4));
    let start = gap.saturating_sub(MOST_UNDESCRIBED_BYTES);
    if gap == 0
        || !chunks
            .get_bytes(start, (gap + 4 - start) as usize)
            .map_err(unreadable)?
            .windows(SEAM.len())
            .contains(&SEAM)
    {
        return Ok(());
    }
    Err(bad_file("it is several Parquet files end to end; load them as they are, not joined"))
}

/// Spark's INT96 timestamps are read in nanoseconds by default, where the usual "end of time", 9999, wraps round. And by
/// default each row gets its own copy of a text that the file has once, which only a view shares.
fn in_safer_types(footer: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    fn safer(field: &FieldRef, is_old: &mut impl Iterator<Item = bool>) -> FieldRef {
        let data_type = match field.data_type() {
            DataType::Struct(fields) => DataType::Struct(fields.iter().map(|it| safer(it, is_old)).collect()),
            DataType::List(item) => DataType::List(safer(item, is_old)),
            DataType::LargeList(item) => DataType::LargeList(safer(item, is_old)),
            DataType::FixedSizeList(item, size) => DataType::FixedSizeList(safer(item, is_old), *size),
            DataType::Map(entries, is_sorted) => DataType::Map(safer(entries, is_old), *is_sorted),
            leaf => match (leaf, is_old.next()) {
                (DataType::Timestamp(_, zone), Some(true)) => {
                    DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                // The library cannot decode them into a dictionary.
                (DataType::Dictionary(_, values), Some(true))
                    if let DataType::Timestamp(_, zone) = &**values =>
                {
                    DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                // It would look for a length before each of these, which Parquet does not store.
                (DataType::Dictionary(_, values), _) if matches!(**values, DataType::FixedSizeBinary(_)) => {
                    values.as_ref().clone()
                }
                (DataType::Utf8 | DataType::LargeUtf8, _) => DataType::Utf8View,
                _ => leaf.clone(),
            },
        };
        Arc::new(field.as_ref().clone().with_data_type(data_type))
    }

    let mut is_old = footer.parquet_schema().columns().iter().map(|leaf| leaf.physical_type() == Type::INT96);
    let has_old = is_old.clone().any(|is_old| is_old);
    let fields = footer.schema().fields().iter().map(|field| safer(field, &mut is_old)).collect_vec();
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    match ArrowReaderMetadata::try_new(footer.metadata().clone(), options) {
        // The library takes no schema at all for some odd files.
        Err(_) if !has_old => Ok(footer.clone()),
        safer => safer.map_err(unreadable),
    }
}

fn unreadable(error: ParquetError) -> Error {
    bad_file(format!("not a whole Parquet file; was it cut short? ({error})"))
}

pub struct Batches {
    assembly: Arc<Assembly>,
    bound: Vec<Bound>,
    /// The top-level fields that are read.
    roots: Vec<usize>,
    index: Option<RangeIndex>,
    /// One for each of those fields, and one for the index.
    calendars: Vec<Calendar>,
    /// Each gives the next few of them, in batches of the same rows.
    decoded: Vec<Receiver<Result<RecordBatch, ArrowError>>>,
    /// The rest of the last such batch, of each field. Its texts may be far longer than they were in the file.
    unsent: Vec<ArrayRef>,
    deleted: DeletedRows,
    /// Of the rows that are still to come, in the file.
    indexes: Box<dyn Iterator<Item = u64> + Send>,
    promised: u64,
    rows_read: u64,
}

impl Batches {
    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (read, promised) = (self.rows_read, self.promised);
        let damaged = |why: &dyn ToString| {
            bad_file(format!("the file is damaged at or after row {} ({})", read + 1, why.to_string()))
        };
        if self.unsent.first().is_none_or(|values| values.is_empty()) {
            let parts: Vec<_> =
                self.decoded.iter().flat_map(Receiver::recv).try_collect().map_err(|it| damaged(&it))?;
            let Some(rows) = parts.first().map(RecordBatch::num_rows) else {
                let short = || bad_file(format!("it ends at row {read}, but its footer promises {promised}"));
                return if read == promised { Ok(None) } else { Err(short()) };
            };
            self.unsent = parts.iter().flat_map(RecordBatch::columns).cloned().collect();
            if self.unsent.len() != self.roots.len() || self.unsent.iter().any(|values| values.len() != rows)
            {
                return Err(damaged(&"its columns differ in length"));
            }
        }
        let (rows, _) = rows_within(&self.unsent, 2 * BATCH_BYTES);
        let roots = self.unsent.iter().map(|values| values.slice(0, rows)).collect_vec();
        self.unsent.iter_mut().for_each(|values| *values = values.slice(rows, values.len() - rows));
        let indexes = self.indexes.by_ref().take(rows).collect_vec();
        if indexes.len() < rows {
            return Err(damaged(&"it has more rows than its footer says"));
        }
        let batch =
            self.assemble(&roots, &indexes).map_err(|error| self.find_row(&roots, &indexes, error))?;
        self.rows_read += rows as u64;
        Ok(Some(batch))
    }

    /// Reckoned from the rows, since columns lie apart in the file.
    pub fn share_of(&self, file_bytes: u64) -> u64 {
        let bytes = u128::from(file_bytes) * u128::from(self.rows_read);
        bytes.checked_div(self.promised.into()).map_or(file_bytes, |bytes| bytes as u64)
    }

    fn assemble(&self, roots: &[ArrayRef], indexes: &[u64]) -> Result<RecordBatch> {
        let mut roots = roots.to_vec();
        roots.extend(self.index.as_ref().map(|it| it.values(indexes)));
        if !self.deleted.is_empty() {
            let is_live = indexes.iter().map(|&row| !self.deleted.contains(row));
            let is_live = BooleanArray::from(is_live.collect_vec());
            roots = roots.iter().map(|values| filter(values, &is_live)).try_collect()?;
        }
        let columns = self.bound.iter().map(|(leaf, root, at)| {
            let nth = self.roots.partition_point(|other| other < root);
            let column = &self.assembly.reading.columns[*at];
            Ok((
                *at,
                compact(&leaf.read(
                    &roots[nth],
                    column,
                    self.calendars[nth],
                    &self.assembly.reading.options.text,
                )?),
            ))
        });
        self.assembly.rows(columns.collect::<Result<_>>()?, roots[0].len())
    }

    /// Arrow says which value it refused, but not where.
    fn find_row(&self, roots: &[ArrayRef], indexes: &[u64], of_batch: Error) -> Error {
        let refused = indexes.iter().enumerate().find_map(|(row, &in_file)| {
            let error =
                self.assemble(&roots.iter().map(|it| it.slice(row, 1)).collect_vec(), &[in_file]).err()?;
            Some(error.during(format_args!("row {}", in_file + 1)))
        });
        refused.unwrap_or(of_batch)
    }
}
