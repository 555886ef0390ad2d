//! The same rows in the same order as Parquet, laid out for slices, and read with its metadata cached.
//!
//! Parquet is given every benefit: its files are in memory, the row ranges are handed to it, nothing is
//! checksummed, and it is not asked to find the key runs.

use std::collections::HashMap;
use std::hint::black_box;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_storage::Segment;
use bytes::Bytes;
use parquet::arrow::arrow_reader::*;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::{EVENT_TYPE, LANE, QUOTE, REVENUE, Slice, cpu_nanos, nanos_a_row};

pub fn compare(segments: &[Arc<Segment>], slices: &[Slice], schema: &SchemaRef) -> Result<()> {
    let (plain, delta) = (Encoding::PLAIN, Encoding::DELTA_BINARY_PACKED);
    let none = Compression::UNCOMPRESSED;
    let rivals = [
        (plain, none, 256, 1 << 20),
        (plain, none, 1024, 1 << 20),
        (plain, none, 8192, 1 << 20),
        (plain, none, 1024, 8192),
        (plain, Compression::LZ4_RAW, 1024, 1 << 20),
        (plain, Compression::ZSTD(Default::default()), 1024, 1 << 20),
        (delta, none, 256, 1 << 20),
        (delta, none, 1024, 1 << 20),
    ];
    for (encoding, compression, page_rows, group_rows) in rivals {
        let mut properties = WriterProperties::builder()
            .set_compression(compression)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_write_batch_size(page_rows)
            .set_data_page_row_count_limit(page_rows)
            .set_max_row_group_row_count(Some(group_rows));
        for (column, field) in schema.fields().iter().enumerate() {
            let name = field.name().as_str().into();
            properties = match column {
                EVENT_TYPE => properties.set_column_dictionary_enabled(name, true),
                _ => properties.set_column_encoding(name, encoding),
            };
        }
        let properties = properties.build();

        let (mut files, mut rows, mut bytes, mut held, mut nanos) = (HashMap::new(), 0.0, 0, 0, 0.0);
        for segment in segments {
            let batches = segment.batches(schema).collect::<Result<Vec<_>, _>>()?;
            let started = cpu_nanos();
            let file = File::write(&batches, properties.clone())?;
            nanos += cpu_nanos() - started;
            rows += segment.info().rows as f64;
            bytes += file.bytes.len();
            held += file.metadata.metadata().memory_size();
            files.insert(segment.info().id, file);
        }
        let read = |columns: &[usize]| {
            nanos_a_row(slices, |slice| {
                let mut by_segment = slice.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0));
                by_segment.try_for_each(|ranges| {
                    let rows = ranges.iter().map(|(_, range)| range.start as usize..range.end as usize);
                    files[&ranges[0].0.info().id].read(rows.collect(), columns)
                })
            })
        };
        println!(
            "Parquet {encoding} {compression}, pages of {page_rows}, groups of {group_rows}: revenue {:.2}, \
             with quote and lane {:.2}, encoding {:.0} ns a row; {:.2} bytes a row, and {:.2} of metadata",
            read(&[REVENUE])?,
            read(&[QUOTE, LANE, REVENUE])?,
            nanos / rows,
            bytes as f64 / rows,
            held as f64 / rows,
        );
    }
    Ok(())
}

struct File {
    bytes: Bytes,
    metadata: ArrowReaderMetadata,
}

impl File {
    fn write(batches: &[RecordBatch], properties: WriterProperties) -> Result<Self> {
        let mut writer = ArrowWriter::try_new(Vec::new(), batches[0].schema(), Some(properties))?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        let bytes = Bytes::from(writer.into_inner()?);
        // Read the price as the 64-bit integer that it is stored as, as segments do.
        let mut fields = batches[0].schema().fields().to_vec();
        let short = arrow::datatypes::DataType::Decimal64(12, 2);
        fields[REVENUE] = fields[REVENUE].as_ref().clone().with_data_type(short).into();
        let options = ArrowReaderOptions::new()
            .with_offset_index_policy(PageIndexPolicy::Required)
            .with_schema(Arc::new(arrow::datatypes::Schema::new(fields)));
        Ok(Self { metadata: ArrowReaderMetadata::load(&bytes, options)?, bytes })
    }

    fn read(&self, ranges: Vec<std::ops::Range<usize>>, columns: &[usize]) -> Result<()> {
        // Row groups that no range meets are left out, and the ranges renumbered to match.
        let (mut groups, mut selected, mut start, mut kept) = (Vec::new(), Vec::new(), 0, 0);
        for (index, group) in self.metadata.metadata().row_groups().iter().enumerate() {
            let end = start + group.num_rows() as usize;
            let inside = ranges.iter().filter(|range| range.start < end && start < range.end);
            let before = selected.len();
            selected.extend(inside.map(|r| kept + r.start.max(start) - start..kept + r.end.min(end) - start));
            if selected.len() > before {
                groups.push(index);
                kept += end - start;
            }
            start = end;
        }
        let wanted: usize = ranges.iter().map(|range| range.len()).sum();
        let reader =
            ParquetRecordBatchReaderBuilder::new_with_metadata(self.bytes.clone(), self.metadata.clone())
                .with_projection(ProjectionMask::leaves(
                    self.metadata.parquet_schema(),
                    columns.iter().copied(),
                ))
                .with_row_groups(groups)
                .with_row_selection(RowSelection::from_consecutive_ranges(selected.into_iter(), kept))
                .with_row_selection_policy(RowSelectionPolicy::Selectors)
                .with_batch_size(wanted)
                .build()?;
        let rows = reader.map(|batch| Ok(black_box(batch?).num_rows())).sum::<Result<usize>>()?;
        assert_eq!(rows, wanted);
        Ok(())
    }
}
