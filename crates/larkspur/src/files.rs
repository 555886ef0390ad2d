//! Shares the rows out, between machines and then between cores, and writes them as Parquet.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rayon::prelude::*;

use crate::data::{BATCH_ROWS, cut};
use crate::{DataSet, Table};

const FILE_ROWS: u64 = 4_000_000;
const ROW_GROUP_ROWS: usize = 262_144;

/// One of several equal shares of every table, written `2/8`. The first is 0.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    index: u64,
    count: u64,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn all(count: u64) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    pub fn of(self, rows: u64) -> Range<u64> {
        rows * self.index / self.count..rows * (self.index + 1) / self.count
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("write a part as INDEX/COUNT, such as 0/8")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count, "parts are numbered from 0 to COUNT - 1");
        Ok(part)
    }
}

/// Writes a part of a table to `dir/TABLE/FIRST_ROW.parquet`, on every core, and returns the files.
pub fn write_parquet(data: DataSet, table: Table, part: Part, dir: &Path) -> Result<Vec<PathBuf>> {
    let dir = dir.join(table.name());
    fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
    let files: Vec<_> = cut(part.of(data.rows(table)), FILE_ROWS).collect();
    let write = |rows: Range<u64>| {
        let path = dir.join(format!("{:012}.parquet", rows.start));
        write_file(data, table, rows, &path).with_context(|| format!("writing {}", path.display()))?;
        Ok(path)
    };
    files.into_par_iter().map(write).collect()
}

fn write_file(data: DataSet, table: Table, rows: Range<u64>, path: &Path) -> Result<()> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .build();
    let mut writer = ArrowWriter::try_new(File::create(path)?, data.schema(table), Some(properties))?;
    for rows in cut(rows, BATCH_ROWS) {
        writer.write(&data.batch(table, rows))?;
    }
    writer.close()?;
    Ok(())
}
