//! Parquet files. Pages are streamed, so memory does not depend on the size of a row group. Decoding is
//! the slowest step of a load that comes through one client, so the columns are dealt to several threads.

use std::io::{BufReader, Read};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use arrow::error::ArrowError;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{PARQUET_FIELD_ID_META_KEY, ProjectionMask};
use parquet::basic::Type;
use parquet::errors::ParquetError;
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::reader::{ChunkReader, Length};

use super::nested::{Leaf, leaves};
use super::{BATCH_BYTES, BATCH_ROWS, BATCHES_AHEAD};
use crate::list::Declared;
use crate::object::{Object, ObjectReader};
use crate::reading::Assembly;
use crate::{File, Reading, bad_file};

const MOST_READERS: usize = 8;

pub struct ParquetFile {
    chunks: Chunks,
    footer: ArrowReaderMetadata,
}

/// A leaf, the index of its top-level field, and the column that it fills.
pub type Bound = (Leaf, usize, usize);

impl ParquetFile {
    pub fn open(object: &Arc<Object>) -> Result<Self> {
        let chunks = Chunks(object.clone());
        let footer = ArrowReaderMetadata::load(&chunks, Default::default()).map_err(unreadable)?;
        let groups = footer.metadata().row_groups();
        let rows = footer.metadata().file_metadata().num_rows();
        if groups.iter().map(|group| i128::from(group.num_rows())).sum::<i128>() != rows.into() {
            return Err(bad_file("its footer contradicts itself on the number of rows; write it again"));
        }
        Ok(Self { footer: with_old_timestamps_in_microseconds(footer)?, chunks })
    }

    /// Files that were adopted by a table, and not written by it, have no field ids. A column that has since been renamed, or
    /// that only their folders had, would be read as NULL.
    pub fn require_declared(&self, declared: &[Declared]) -> Result<()> {
        let fields = self.footer.schema().fields();
        let has_no_id = |field: &&FieldRef| !field.metadata().contains_key(PARQUET_FIELD_ID_META_KEY);
        let is_unknown =
            |field: &&FieldRef| declared.iter().all(|it| it.id.is_some() && !is_declared_as(field, it));
        let is_missing =
            |it: &&Declared| it.must_be_in_files && !fields.iter().any(|field| is_declared_as(field, it));
        let name = match fields.iter().any(|field| has_no_id(&field)) {
            true => fields
                .iter()
                .find(is_unknown)
                .map(|it| it.name())
                .or(declared.iter().find(is_missing).map(|it| &it.name)),
            false => None,
        };
        let refusal = |name| {
            bad_file(format!(
                "it has no field ids, so column {name:?} cannot be matched; have its table rewrite it"
            ))
        };
        name.map_or(Ok(()), |name| Err(refusal(name)))
    }

    /// Each with the index of its top-level field.
    pub fn leaves(&self, reading: &Reading) -> Vec<(Leaf, usize)> {
        let named = self.footer.schema().fields().iter().enumerate().filter_map(|(root, field)| {
            // A column that its table no longer declares has been dropped.
            let name = match &reading.declared {
                Some(declared) => &declared.iter().find(|column| is_declared_as(field, column))?.name,
                None => field.name(),
            };
            Some((field.as_ref().clone().with_name(name), root))
        });
        let keeps_whole = |name: &str| reading.keeps_whole(name);
        named
            .flat_map(|(field, root)| leaves(&field, &keeps_whole).into_iter().map(move |leaf| (leaf, root)))
            .collect()
    }

    pub fn batches(self, file: &File, assembly: Arc<Assembly>) -> Result<Batches> {
        let bound = bind(self.leaves(&assembly.reading), file, &assembly.reading)?;
        let mut roots = bound.iter().map(|(_, root, _)| *root).dedup().collect_vec();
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
        self.chunks.0.expect_readers(self.footer.parquet_schema().num_columns());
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
            thread::spawn(move || reader.try_for_each(|part| sender.send(part)));
            decoded.push(receiver);
        }
        let promised = rows.iter().map(|rows| rows.end - rows.start).sum();
        let indexes = Box::new(rows.into_iter().flatten());
        Ok(Batches {
            assembly,
            bound,
            roots,
            decoded,
            deleted: file.deleted.clone(),
            indexes,
            promised,
            rows_read: 0,
        })
    }
}

/// Refuses columns that do not match, before any row is read.
pub fn bind(leaves: Vec<(Leaf, usize)>, file: &File, reading: &Reading) -> Result<Vec<Bound>> {
    let columns = reading.bind_all(&leaves.iter().map(|(leaf, _)| leaf.name.clone()).collect_vec(), file)?;
    let wanted = leaves.into_iter().zip(columns).filter_map(|((leaf, root), at)| Some((leaf, root, at?)));
    wanted.map(|bound| bound.0.require_fit(&reading.columns[bound.2]).map(|()| bound)).collect()
}

fn is_declared_as(field: &Field, column: &Declared) -> bool {
    match (field.metadata().get(PARQUET_FIELD_ID_META_KEY), column.id) {
        (Some(written), Some(id)) => *written == id.to_string(),
        _ => field.name().eq_ignore_ascii_case(&column.name_in_files),
    }
}

/// Spark's INT96 timestamps are read in nanoseconds by default, where the usual "end of time", 9999, wraps round.
fn with_old_timestamps_in_microseconds(footer: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    fn coarsened(field: &FieldRef, is_old: &mut impl Iterator<Item = bool>) -> FieldRef {
        let data_type = match field.data_type() {
            DataType::Struct(fields) => {
                DataType::Struct(fields.iter().map(|it| coarsened(it, is_old)).collect())
            }
            DataType::List(item) => DataType::List(coarsened(item, is_old)),
            DataType::LargeList(item) => DataType::LargeList(coarsened(item, is_old)),
            DataType::FixedSizeList(item, size) => DataType::FixedSizeList(coarsened(item, is_old), *size),
            DataType::Map(entries, is_sorted) => DataType::Map(coarsened(entries, is_old), *is_sorted),
            leaf => match (leaf, is_old.next()) {
                (DataType::Timestamp(_, zone), Some(true)) => {
                    DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                _ => leaf.clone(),
            },
        };
        Arc::new(field.as_ref().clone().with_data_type(data_type))
    }

    let mut is_old = footer.parquet_schema().columns().iter().map(|leaf| leaf.physical_type() == Type::INT96);
    if !is_old.clone().any(|is_old| is_old) {
        return Ok(footer.clone());
    }
    let fields = footer.schema().fields().iter().map(|field| coarsened(field, &mut is_old)).collect_vec();
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    ArrowReaderMetadata::try_new(footer.metadata().clone(), options).map_err(unreadable)
}

fn unreadable(error: ParquetError) -> Error {
    bad_file(format!("not a whole Parquet file; was it cut short? ({error})"))
}

pub struct Batches {
    assembly: Arc<Assembly>,
    bound: Vec<Bound>,
    /// The top-level fields that are read.
    roots: Vec<usize>,
    /// Each gives the next few of them, in batches of the same rows.
    decoded: Vec<Receiver<Result<RecordBatch, ArrowError>>>,
    deleted: Vec<u64>,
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
        let parts: Vec<_> =
            self.decoded.iter().flat_map(Receiver::recv).try_collect().map_err(|it| damaged(&it))?;
        let Some(rows) = parts.first().map(RecordBatch::num_rows) else {
            let short = || bad_file(format!("it ends at row {read}, but its footer promises {promised}"));
            return if read == promised { Ok(None) } else { Err(short()) };
        };
        let roots = parts.iter().flat_map(RecordBatch::columns).cloned().collect_vec();
        if roots.len() != self.roots.len() || roots.iter().any(|values| values.len() != rows) {
            return Err(damaged(&"its columns differ in length"));
        }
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
        if !self.deleted.is_empty() {
            let is_live = indexes.iter().map(|row| self.deleted.binary_search(row).is_err());
            let is_live = BooleanArray::from(is_live.collect_vec());
            roots = roots.iter().map(|values| filter(values, &is_live)).try_collect()?;
        }
        let columns = self.bound.iter().map(|(leaf, root, at)| {
            let values = &roots[self.roots.partition_point(|other| other < root)];
            Ok((*at, leaf.read(values, &self.assembly.reading.columns[*at])?))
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

#[derive(Clone)]
struct Chunks(Arc<Object>);

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.bytes
    }
}

impl ChunkReader for Chunks {
    type T = BufReader<ObjectReader>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(self.0.reader(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if start.saturating_add(length as u64) > self.0.bytes {
            return Err(ParquetError::EOF("a page lies beyond the end".into()));
        }
        let mut bytes = vec![0; length];
        self.0.reader(start).read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}
