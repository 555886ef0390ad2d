//! The versions of one column that a worker keeps.
//!
//! Queries at several snapshots run at once, and a new one may be older than the last. Versions share most of their
//! memory, so several are kept, and any of them can be the starting point of the next.

use std::sync::Arc;

use ballpark_error::Result;
use parking_lot::Mutex;

use crate::column::Column;
use crate::hardware::total_bytes;

const MOST_VERSIONS: usize = 4;

#[derive(Default)]
pub struct Series {
    /// The one that was used last comes last.
    versions: Mutex<Vec<(u128, Arc<Column>)>>,
    /// Those who want a version that is being made wait here, and then find it.
    making: Mutex<()>,
}

impl Series {
    pub fn get(&self, version: u128) -> Option<Arc<Column>> {
        let mut versions = self.versions.lock();
        let at = versions.iter().position(|(held, _)| *held == version)?;
        versions[at..].rotate_left(1);
        versions.last().map(|(_, column)| column.clone())
    }

    /// `make` is given the other versions.
    pub fn get_or(
        &self,
        version: u128,
        make: impl FnOnce(&[Arc<Column>]) -> Result<Column>,
    ) -> Result<Arc<Column>> {
        let _turn = self.making.lock();
        if let Some(column) = self.get(version) {
            return Ok(column);
        }
        let column = Arc::new(make(&self.all())?);
        let mut versions = self.versions.lock();
        versions.push((version, column.clone()));
        if versions.len() > MOST_VERSIONS {
            versions.remove(0);
        }
        Ok(column)
    }

    /// What its versions take, but for their contents.
    pub fn bytes(&self) -> usize {
        let all = self.all();
        total_bytes(all.iter().flat_map(|column| column.codes.allocations()))
            + total_bytes(all.iter().flat_map(|column| column.dictionary_allocations()))
    }

    /// What those take. All the columns of a partner share it.
    pub fn contents_bytes(&self) -> usize {
        total_bytes(self.all().iter().flat_map(|column| column.contents.allocations()))
    }

    fn all(&self) -> Vec<Arc<Column>> {
        self.versions.lock().iter().map(|(_, column)| column.clone()).collect()
    }
}
