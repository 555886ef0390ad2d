//! The segments of a backup, as the rows of a load. They are Ballpark's own files, so no type is guessed and no value converted.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{ColumnMap, Mask, Segment, SegmentId, read_mask_file};
use itertools::{Either, Itertools};

use crate::{Bucket, File, Listed};

/// What a backup's list says of one segment.
#[derive(Clone)]
pub struct BackedUpSegment {
    pub id: SegmentId,
    pub masks: Vec<SegmentId>,
    pub columns: Option<ColumnMap>,
}

impl BackedUpSegment {
    pub const FOLDER: &str = "segments";
    /// Has second copies of the files that an earlier backup, if it was only paused, may yet remove from [`Self::FOLDER`].
    pub const SPARES: &str = "spares";
    const SUFFIX: &str = ".segment";

    /// Of a segment or a mask file, within its backup's place.
    pub fn name_of(id: SegmentId) -> String {
        format!("{}/{id}{}", Self::FOLDER, Self::SUFFIX)
    }

    /// A file may have several spares, which their marks tell apart.
    pub fn name_of_spare(id: SegmentId, mark: u128) -> String {
        format!("{}/{id}.{mark:x}{}", Self::SPARES, Self::SUFFIX)
    }

    /// The files in one of those two folders, each with its id.
    pub fn files_in(bucket: &Bucket, folder: &str) -> Result<Vec<(SegmentId, Listed)>> {
        let id_of = |name: &str| name.strip_suffix(Self::SUFFIX)?.split(['/', '.']).nth(1)?.parse().ok();
        Ok(bucket.list(folder)?.into_iter().filter_map(|file| Some((id_of(&file.name)?, file))).collect())
    }

    /// An entry is the segment's id, then those of its mask files, then its map of columns if it has one.
    pub fn parse(entry: &str) -> Result<Self> {
        let (files, map) = entry.split_at(entry.find('[').unwrap_or(entry.len()));
        let (id, masks) = files.split_once(' ').unwrap_or((files, ""));
        let columns = (!map.is_empty()).then(|| serde_json::from_str(map)).transpose();
        Ok(Self {
            id: id.parse()?,
            masks: masks.split_terminator(' ').map(str::parse).try_collect()?,
            columns: columns
                .map_err(|_| Error::user(Code::BadBackup, "the columns of a segment are damaged"))?,
        })
    }

    /// Its live rows. `open` gives a file of the backup.
    pub fn batches<O: FnMut(SegmentId) -> Result<Arc<Segment>>>(
        &self,
        schema: &SchemaRef,
        mut open: O,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<O> {
        let mut segment = || {
            let (segment, mut mask) = (open(self.id)?, Mask::default());
            for &file in &self.masks {
                mask.add(segment.info(), &read_mask_file(&open(file)?, self.id)?)?;
            }
            Arc::new(segment.masked(mask.into())).mapped(self.columns.as_ref())
        };
        match segment() {
            Ok(segment) => Either::Left(segment.batches(schema).map(|batch| compacted(&batch?))),
            Err(error) => Either::Right(std::iter::once(Err(error))),
        }
    }
}

impl File {
    /// Stands for one entry of a backup in a bucket, whose segment has so many bytes.
    pub fn backed_up(bucket: &Bucket, entry: &str, bytes: u64) -> Self {
        Self { place: bucket.place().into(), version: entry.into(), bytes, ..Self::default() }
    }
}

/// The rows of files that are [`File::backed_up`].
pub(crate) fn batches(
    files: Vec<File>,
    schema: SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch>> + Send {
    // One mask file may name every segment.
    let mut mask_files = HashMap::new();
    let rows_of = move |file: File| {
        let (bucket, entry) = (Bucket::new(&file.place)?, BackedUpSegment::parse(&file.version)?);
        let mut opened = HashMap::from([(entry.id, fetch(&bucket, entry.id)?)]);
        for &id in &entry.masks {
            let file = mask_files.remove(&id).map_or_else(|| fetch(&bucket, id), Ok)?;
            mask_files.insert(id, file.clone());
            opened.insert(id, file);
        }
        Ok::<_, Error>(entry.batches(&schema, move |id| Ok(opened[&id].clone())))
    };
    // A segment is read whole, with its first range.
    let whole = files.into_iter().filter(|file| file.range.as_ref().is_none_or(|range| range.start == 0));
    whole.map(rows_of).flatten_ok().map(|batch| batch?)
}

fn fetch(bucket: &Bucket, id: SegmentId) -> Result<Arc<Segment>> {
    let name = BackedUpSegment::name_of(id);
    let unusable = |why: &str| Error::user(Code::BadBackup, format!("{} {why}", bucket.place_of(&name)));
    let mut found = bucket.get(&name)?;
    if found.is_none() {
        let spares = BackedUpSegment::files_in(bucket, BackedUpSegment::SPARES)?;
        let mut own = spares.iter().filter(|(of, ..)| *of == id);
        found = own.find_map(|(_, spare)| bucket.get(&spare.name).transpose()).transpose()?;
    }
    let bytes = found.ok_or_else(|| unusable("is missing"))?.bytes;
    let sound = Segment::from_bytes(bytes).ok().filter(|it| it.info().id == id && it.verify().is_ok());
    sound
        .map(Arc::new)
        .ok_or_else(|| unusable("is damaged; the next backup copies it again if the cluster still has it"))
}

/// Each batch would otherwise be sent with the whole dictionary of each of its columns.
fn compacted(batch: &RecordBatch) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new(batch.schema(), batch.columns().iter().map(ballpark_memory::compact).collect())?)
}
