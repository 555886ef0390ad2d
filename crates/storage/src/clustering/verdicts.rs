//! What is known of a segment's clustering: a verdict for each column, and then one for its keys.
//!
//! They follow the footer, as a byte each. A file that lacks them is judged when it is first asked, which takes a pass over
//! the column. So what is found out is noted in a small file that outlives the process. A note is neither synced nor locked,
//! since one that is lost or torn costs only another pass.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::DataType;
use ballpark_error::Result;

use super::{are_keys_clustered, is_clustered};
use crate::{Position, Rows, Segment};

/// By its byte.
const MEANINGS: [Option<bool>; 3] = [None, Some(false), Some(true)];

#[derive(Default)]
pub(crate) struct Verdicts {
    known: Vec<OnceLock<bool>>,
    note: OnceLock<PathBuf>,
}

impl Verdicts {
    pub fn of(verdicts: Vec<bool>) -> Self {
        Self { known: verdicts.into_iter().map(OnceLock::from).collect(), note: OnceLock::new() }
    }

    pub fn from_bytes(bytes: &[u8], columns: usize) -> Self {
        let verdicts = Self { known: vec![OnceLock::new(); columns + 1], note: OnceLock::new() };
        verdicts.learn(bytes);
        verdicts
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.known.iter().map(|it| it.get().map_or(0, |&verdict| 1 + u8::from(verdict))).collect()
    }

    /// Recalls what has been noted at this path, and notes there whatever else is found out.
    pub fn keep_at(&self, path: PathBuf) {
        if self.known.iter().any(|verdict| verdict.get().is_none())
            && let Ok(note) = fs::read(self.note.get_or_init(|| path))
            && let Some((bytes, checksum)) = note.split_last_chunk()
            && crc32fast::hash(bytes).to_le_bytes() == *checksum
        {
            self.learn(bytes);
        }
    }

    fn learn(&self, bytes: &[u8]) {
        for (known, &byte) in self.known.iter().zip(bytes).filter(|_| bytes.len() == self.known.len()) {
            if let Some(&Some(verdict)) = MEANINGS.get(usize::from(byte)) {
                _ = known.set(verdict);
            }
        }
    }

    fn get_or(&self, at: usize, judge: impl FnOnce() -> Result<bool>) -> Result<bool> {
        if let Some(&verdict) = self.known[at].get() {
            return Ok(verdict);
        }
        let verdict = judge()?;
        _ = self.known[at].set(verdict);
        if let Some(path) = self.note.get() {
            let mut note = self.to_bytes();
            note.extend(crc32fast::hash(&note).to_le_bytes());
            _ = path.parent().map(fs::create_dir);
            _ = fs::write(path, note);
        }
        Ok(verdict)
    }
}

impl Segment {
    /// Whether the values of a column, which the table has as `data_type`, follow the order in which they are stored.
    pub fn is_clustered(self: &Arc<Self>, column: usize, data_type: &DataType) -> Result<bool> {
        self.column(column)?;
        let judge = || is_clustered(&self.every_row().key_runs(&[])?.firsts.read(column, data_type)?);
        self.verdicts().get_or(column, judge)
    }

    /// Whether some range of its positions has far more rows than chance would give it, or far fewer.
    pub fn are_keys_clustered(self: &Arc<Self>) -> Result<bool> {
        self.verdicts().get_or(self.info().columns.len(), || {
            let (rows, span) = (self.every_row(), self.info().partition.map(|it| it.positions()));
            let keys = rows.key_runs(&[])?;
            let ends = keys.starts.iter().copied().skip(1).chain([rows.len() as u32]);
            let lengths = keys.starts.iter().zip(ends).map(|(start, end)| end - start);
            are_keys_clustered(&keys.firsts.positions()?, lengths, span.unwrap_or(0..=Position::MAX))
        })
    }

    fn every_row(self: &Arc<Self>) -> Rows {
        let mut rows = Rows::new();
        rows.push(self, 0..self.runs().rows());
        rows
    }
}
