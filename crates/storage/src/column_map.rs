//! How a segment that was written before its table gained or lost columns is read as one of today's.
//!
//! Each column of a table has an *id* that is never used again. It is the column's place until the first ALTER TABLE that
//! adds or drops one, and from then on is in its metadata. Two schemas of one table so give a [`ColumnMap`], which the
//! statistics of each older segment carry. No file is rewritten.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use crate::build::describe_constant;
use crate::{ColumnDefault, Columns, SegmentInfo};

/// It is stored in the catalog, and must not change.
const ID_KEY: &str = "ballpark.column_id";

/// For each column of a table, where a segment has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnMap(pub(crate) Vec<ColumnOrigin>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ColumnOrigin {
    Stored(usize),
    Absent(DataType, ColumnDefault),
}

/// The column at this place of a table, with its id written down, so that it keeps that id at another place.
pub fn with_column_id(place: usize, column: &Field) -> Field {
    with_id(column.clone(), id_of(place, column))
}

pub fn without_column_id(column: &Field) -> Field {
    let mut column = column.clone();
    column.metadata_mut().remove(ID_KEY);
    column
}

/// A column that is to be added to a table.
pub fn added_column(column: Field, default: &ColumnDefault) -> Field {
    with_id(default.given_to(column), format!("{:x}", rand::random::<u128>()))
}

fn id_of(place: usize, column: &Field) -> String {
    column.metadata().get(ID_KEY).cloned().unwrap_or_else(|| place.to_string())
}

fn with_id(mut column: Field, id: String) -> Field {
    column.metadata_mut().insert(ID_KEY.into(), id);
    column
}

impl ColumnMap {
    /// What reads rows of a table's `earlier` columns in its `later` ones. `None` if that is not what they can be.
    pub fn between(earlier: &Schema, later: &Schema) -> Option<Self> {
        let ids: Vec<_> = earlier.fields().iter().enumerate().map(|(at, column)| id_of(at, column)).collect();
        let origin = |(place, column): (usize, &Field)| {
            let (id, data_type) = (id_of(place, column), column.data_type());
            match ids.iter().position(|earlier| *earlier == id) {
                Some(at) => (earlier.field(at).data_type() == data_type).then_some(ColumnOrigin::Stored(at)),
                None => Some(ColumnOrigin::Absent(data_type.clone(), ColumnDefault::of(column)?)),
            }
        };
        later.fields().iter().map(AsRef::as_ref).enumerate().map(origin).collect::<Option<_>>().map(Self)
    }

    /// Whether `later` begins with all the columns of `earlier`, under the same names, and has more.
    pub fn only_adds(earlier: &Schema, later: &Schema) -> bool {
        let is_same =
            |(at, (a, b)): (usize, (&FieldRef, &FieldRef))| with_column_id(at, a) == with_column_id(at, b);
        later.fields().len() > earlier.fields().len()
            && earlier.fields().iter().zip(later.fields()).enumerate().all(is_same)
            && Self::between(earlier, later).is_some()
    }

    /// The later and the earlier place of each column that is kept.
    pub fn kept(&self) -> impl Iterator<Item = (usize, usize)> {
        self.0.iter().enumerate().filter_map(|(at, origin)| match *origin {
            ColumnOrigin::Stored(earlier) => Some((at, earlier)),
            ColumnOrigin::Absent(..) => None,
        })
    }

    /// Whether rows of so many columns stay as they are.
    pub fn is_identity(&self, columns: usize) -> bool {
        self.0.len() == columns && self.kept().eq((0..columns).zip(0..))
    }

    /// A segment of the earlier columns, as one of the later.
    pub fn apply(&self, segment: &SegmentInfo) -> Result<SegmentInfo> {
        let (stats, earlier) = (Vec::from_iter(segment.columns.each()), segment.columns.map());
        let column = |origin: &ColumnOrigin| match origin {
            &ColumnOrigin::Stored(at) => {
                Ok((stats[at].clone(), earlier.as_ref().map_or(origin, |earlier| &earlier.0[at]).clone()))
            }
            ColumnOrigin::Absent(data_type, default) => {
                Ok((describe_constant(&default.values(data_type, 1)?, segment.stored_rows)?, origin.clone()))
            }
        };
        let (stats, origins): (Vec<_>, _) = self.0.iter().map(column).collect::<Result<_>>()?;
        Ok(SegmentInfo { columns: Columns::mapped(Some(&Self(origins)), stats), ..segment.clone() })
    }
}
