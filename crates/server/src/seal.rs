//! Telling a whole export from one that has broken off.
//!
//! Behind a proxy that speaks HTTP/1.0, a reply that breaks off looks as if it had ended, and a stored value may look like the end of
//! a Parquet file, or be a whole one. So the last key of an export's footer has a *seal*: the checksum of all the rest of the file.

use ballpark_error::{Error, Result};
use parquet::file::metadata::KeyValue;
use xxhash_rust::xxh3::Xxh3;

const KEY: &str = "ballpark.checksum";
const DIGITS: usize = 16;
/// The value's field and its length.
const BETWEEN: usize = 2;
/// After the seal come the writer's name, and three bytes for each column.
const NEAR_THE_END: usize = 1 << 20;

/// Takes in a file as it passes.
#[derive(Default)]
pub struct Seal {
    before_tail: Xxh3,
    tail: Vec<u8>,
}

impl Seal {
    /// The place for it, which must be given to the writer last.
    pub(crate) fn blank() -> KeyValue {
        KeyValue::new(KEY.into(), "0".repeat(DIGITS))
    }

    pub fn take_in(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        if self.tail.len() > 2 * NEAR_THE_END {
            self.before_tail.update(self.tail.drain(..self.tail.len() - NEAR_THE_END).as_slice());
        }
    }

    /// Fills it in. `end` is the rest of the file, with its footer.
    pub(crate) fn close(mut self, mut end: Vec<u8>) -> Result<Vec<u8>> {
        self.take_in(&end);
        let (at, seal) =
            self.expected().ok_or_else(|| Error::bug("an export has no place for its checksum"))?;
        let at = end.len() - (self.tail.len() - at);
        end[at..][..DIGITS].copy_from_slice(seal.as_bytes());
        Ok(end)
    }

    pub fn is_whole(&self) -> bool {
        self.expected().is_some_and(|(at, seal)| self.tail[at..].starts_with(seal.as_bytes()))
    }

    /// Where in the tail it is, and what it should be.
    fn expected(&self) -> Option<(usize, String)> {
        let at = self.tail.windows(KEY.len()).rposition(|it| it == KEY.as_bytes())? + KEY.len() + BETWEEN;
        let mut all = self.before_tail.clone();
        all.update(self.tail.get(..at)?);
        all.update(self.tail.get(at + DIGITS..)?);
        Some((at, format!("{:0DIGITS$x}", all.digest())))
    }
}
