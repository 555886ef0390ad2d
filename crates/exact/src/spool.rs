//! An answer that is too large for memory, as one batch whose columns are views of files.
//!
//! The kernel reads the files back as fast as the client takes the rows, and whoever needs their values checks
//! them as they are read (`mapped`). Only its bitmaps stay in memory, at a bit for each NULL-able cell.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, ByteView, NullBufferBuilder, RecordBatch, RecordBatchOptions,
    make_array,
};
use arrow::buffer::Buffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use ballpark_error::Result;
use xxhash_rust::xxh3::Xxh3Default;

use crate::mapped::{self, BLOCK_BYTES};
use crate::node::Spill;

/// A longer text lies in a buffer, and not in its view.
const INLINE_BYTES: u32 = 12;

pub struct Spool<'a> {
    schema: SchemaRef,
    rows: usize,
    columns: Vec<Column>,
    /// Of all the columns.
    texts: Appended,
    disk: &'a Spill,
}

enum Column {
    /// Numbers, or the views of texts.
    Fixed { of: DataType, values: Appended, nulls: NullBufferBuilder, texts: Vec<Range<usize>> },
    /// Booleans, which are bitmaps already, and the few types that no table has.
    InMemory(Vec<ArrayRef>),
}

impl<'a> Spool<'a> {
    pub fn new(schema: SchemaRef, disk: &'a Spill) -> Result<Self> {
        let column = |of: &DataType| {
            let of = if of.is_string() { DataType::Utf8View } else { of.clone() };
            Ok(match of.is_string() || of.is_primitive() {
                true => Column::Fixed {
                    of,
                    values: Appended::new(disk)?,
                    nulls: NullBufferBuilder::new(0),
                    texts: Vec::new(),
                },
                false => Column::InMemory(Vec::new()),
            })
        };
        let columns = schema.fields().iter().map(|field| column(field.data_type())).collect::<Result<_>>()?;
        Ok(Self { schema, rows: 0, columns, texts: Appended::new(disk)?, disk })
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let mut bytes = 0;
        for (column, array) in self.columns.iter_mut().zip(batch.columns()) {
            bytes += column.push(array, &mut self.texts)?;
        }
        self.rows += batch.num_rows();
        self.disk.check_with((bytes + self.texts.bytes) as u64)
    }

    pub fn finish(self) -> Result<RecordBatch> {
        let all_texts = self.texts.mapped()?;
        let finish = |column| match column {
            Column::InMemory(parts) => Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?),
            Column::Fixed { of, values, mut nulls, texts } => {
                let texts = texts.into_iter().map(|at| all_texts.slice_with_length(at.start, at.len()));
                let buffers = [values.mapped()?].into_iter().chain(texts).collect();
                Ok(make_array(
                    ArrayData::builder(of).len(self.rows).buffers(buffers).nulls(nulls.finish()).build()?,
                ))
            }
        };
        let arrays: Vec<ArrayRef> = self.columns.into_iter().map(finish).collect::<Result<_>>()?;
        let fields = self.schema.fields().iter().zip(&arrays);
        let fields =
            fields.map(|(field, array)| field.as_ref().clone().with_data_type(array.data_type().clone()));
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows));
        Ok(RecordBatch::try_new_with_options(
            Arc::new(Schema::new(fields.collect::<Vec<_>>())),
            arrays,
            &options,
        )?)
    }
}

impl Column {
    /// Gives the size of its own file.
    fn push(&mut self, array: &ArrayRef, all_texts: &mut Appended) -> Result<usize> {
        let (array, values, texts) = match self {
            Self::InMemory(parts) => {
                ballpark_memory::afford(array.get_buffer_memory_size())?;
                parts.push(array.clone());
                return Ok(0);
            }
            Self::Fixed { of, values, nulls, texts } => {
                match array.nulls() {
                    Some(known) => nulls.append_buffer(known),
                    None => nulls.append_n_non_nulls(array.len()),
                }
                (cast(array, of)?, values, texts)
            }
        };
        if let Some(array) = array.as_string_view_opt() {
            let before = texts.len() as u32;
            let moved = |&view: &u128| match ByteView::from(view) {
                long if long.length > INLINE_BYTES => {
                    long.with_buffer_index(long.buffer_index + before).as_u128()
                }
                _ => view,
            };
            values.push(&Buffer::from_vec(array.views().iter().map(moved).collect()))?;
            for buffer in array.data_buffers().iter() {
                texts.push(all_texts.push(buffer)?);
            }
        } else {
            let (data, width) = (array.to_data(), array.data_type().primitive_width().unwrap_or(0));
            values.push(&data.buffers()[0][data.offset() * width..][..data.len() * width])?;
        }
        Ok(values.bytes)
    }
}

struct Appended {
    file: BufWriter<File>,
    bytes: usize,
    /// Of each whole block, and of what has been written since.
    checksums: (Vec<u64>, Box<Xxh3Default>),
}

impl Appended {
    fn new(disk: &Spill) -> Result<Self> {
        Ok(Self { file: BufWriter::new(disk.unnamed_file()?), bytes: 0, checksums: Default::default() })
    }

    fn push(&mut self, mut bytes: &[u8]) -> Result<Range<usize>> {
        self.file.write_all(bytes)?;
        let (start, (whole, open)) = (self.bytes, &mut self.checksums);
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.bytes % BLOCK_BYTES));
            open.update(part);
            (bytes, self.bytes) = (rest, self.bytes + part.len());
            if self.bytes.is_multiple_of(BLOCK_BYTES) {
                whole.push(open.digest());
                open.reset();
            }
        }
        Ok(start..self.bytes)
    }

    fn mapped(self) -> Result<Buffer> {
        let (mut checksums, open) = self.checksums;
        checksums.extend((!self.bytes.is_multiple_of(BLOCK_BYTES)).then(|| open.digest()));
        mapped::map(&self.file.into_inner().map_err(|error| error.into_error())?, checksums)
    }
}
