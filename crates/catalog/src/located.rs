//! How one node tells another what to read, and where that can be fetched.

use ballpark_storage::{ColumnMap, SegmentId, SegmentVersion};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Snapshot, Stored};

/// A file, and the addresses of the workers that should have it. To read a table's rows takes a [`LocatedSegment`].
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Located {
    pub id: SegmentId,
    pub holders: Vec<String>,
}

/// All that decides what a segment is read as.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct SegmentSpec {
    pub version: SegmentVersion,
    /// Together they list the rows that this version lacks.
    pub mask_files: Vec<SegmentId>,
    /// Present if its table has gained or lost columns since it was written.
    pub columns: Option<ColumnMap>,
}

/// One version of a segment, and where its files are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocatedSegment {
    pub spec: SegmentSpec,
    /// Of its own file.
    pub holders: Vec<String>,
    pub mask_files: Vec<Located>,
}

impl Located {
    pub fn file_of(stored: &Stored, snapshot: &Snapshot) -> Self {
        Self::on(stored.info.id, &stored.holders, snapshot)
    }

    /// `names` are workers'.
    pub fn on<'a>(id: SegmentId, names: impl IntoIterator<Item = &'a String>, snapshot: &Snapshot) -> Self {
        let workers = names.into_iter().filter_map(|name| snapshot.workers.get(name));
        Self { id, holders: workers.map(|worker| worker.address.clone()).collect() }
    }

    /// The mask files of these segments, once each. The segments may be of an earlier snapshot than the holders.
    pub fn masks_of<'a>(segments: impl IntoIterator<Item = &'a Stored>, snapshot: &Snapshot) -> Vec<Self> {
        let files = segments.into_iter().flat_map(|stored| stored.mask.files()).map(|(file, _)| file);
        let newest =
            files.unique_by(|file| file.info.id).map(|file| snapshot.segment(file.info.id).unwrap_or(file));
        newest.map(|file| Self::file_of(file, snapshot)).collect()
    }
}

impl SegmentSpec {
    pub fn of(stored: &Stored) -> Self {
        let mask_files = stored.mask.files().iter().map(|(file, _)| file.info.id).collect();
        Self { version: stored.version(), mask_files, columns: stored.info.columns.map() }
    }

    /// Of a file that is read just as it was built.
    pub fn whole(id: SegmentId) -> Self {
        Self { version: SegmentVersion::whole(id), mask_files: Vec::new(), columns: None }
    }

    pub fn id(&self) -> SegmentId {
        self.version.id
    }

    /// Its own file, and its mask files.
    pub fn files(&self) -> impl Iterator<Item = SegmentId> {
        std::iter::once(self.id()).chain(self.mask_files.iter().copied())
    }
}

impl LocatedSegment {
    pub fn of(stored: &Stored, snapshot: &Snapshot) -> Self {
        Self {
            spec: SegmentSpec::of(stored),
            holders: Located::file_of(stored, snapshot).holders,
            mask_files: Located::masks_of([stored], snapshot),
        }
    }

    pub fn id(&self) -> SegmentId {
        self.spec.id()
    }
}

impl From<Located> for LocatedSegment {
    fn from(Located { id, holders }: Located) -> Self {
        Self { spec: SegmentSpec::whole(id), holders, mask_files: Vec::new() }
    }
}
