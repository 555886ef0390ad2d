//! A file that is read in other columns than it was written with.

use std::sync::Arc;

use ballpark_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::constant::Constant;
use crate::column_map::ColumnOrigin;
use crate::{ColumnMap, ColumnSource, SegmentInfo};

pub(super) struct Mapped {
    pub map: ColumnMap,
    pub info: SegmentInfo,
    pub columns: Arc<[ColumnSource]>,
}

impl Mapped {
    pub fn of(file: &SegmentInfo, map: &ColumnMap) -> Result<Self> {
        if map.kept().any(|(_, stored)| stored >= file.columns.len()) {
            return Err(Error::bug(format!("segment {} lacks a column that it is said to have", file.id)));
        }
        // Much is cached under a segment's id and a column's place, and none of it may be found under another map.
        // The low bits stay, since footers and hidden columns name segments by those.
        let digest = xxh3_64(&postcard::to_stdvec(map).map_err(Error::bug)?);
        let info =
            SegmentInfo { id: (file.id.as_u128() ^ u128::from(digest) << 64).into(), ..map.apply(file)? };
        let source = |(at, (origin, stats)): (u128, (&ColumnOrigin, _))| match origin {
            ColumnOrigin::Stored(stored) => Ok(ColumnSource::Own(*stored)),
            ColumnOrigin::Absent(data_type, default) => Ok(ColumnSource::Derived(Arc::new(Constant {
                value: default.values(data_type, 1)?,
                stats,
                version: u128::from(digest) << 64 | at,
            }))),
        };
        let columns = (0..).zip(map.0.iter().zip(info.columns.each())).map(source).collect::<Result<_>>()?;
        Ok(Self { map: map.clone(), info, columns })
    }
}
