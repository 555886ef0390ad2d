//! Refuses a Parquet file that shows itself to be a table's. Only the table's log says which of its rows still count.

use arrow::datatypes::Fields;
use ballpark_error::{Error, Result};
use parquet::file::metadata::FileMetaData;
use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::bad_file;
use crate::name_mapping::id_of;
use crate::store::is_remote;

pub const READ_PLAINLY: &str = "give --format parquet to take the files as they are";

pub struct TableFormat {
    name: &'static str,
    advice: &'static str,
}

pub const DELTA: TableFormat = TableFormat { name: "a Delta", advice: "load the table's folder by itself" };
pub const DELTA_OR_HUDI: TableFormat = TableFormat { name: "a Delta or Hudi", ..DELTA };
pub const HUDI: TableFormat = TableFormat { name: "a Hudi", advice: "export the table to plain files" };
pub const ICEBERG: TableFormat = TableFormat {
    name: "an Iceberg",
    advice: "load the table by its current .metadata.json file or its REST catalog",
};

impl TableFormat {
    /// `subject` comes before "of a table".
    pub fn refusal(&self, subject: &str) -> Error {
        let Self { name, advice } = self;
        bad_file(format!(
            "{subject} of {name} table, and may hold rows that it has deleted; {advice}, or {READ_PLAINLY}"
        ))
    }
}

pub fn require_plain(place: &str, footer: &FileMetaData, fields: &Fields) -> Result<()> {
    let has_key =
        |start: &str| footer.key_value_metadata().into_iter().flatten().any(|it| it.key.starts_with(start));
    // A link may have another name than the one that the file's writer gave it.
    let target = (!is_remote(place)).then(|| std::fs::canonicalize(place).ok()).flatten();
    let place = target.as_ref().and_then(|target| target.to_str()).unwrap_or(place);
    // A plain export of a table keeps its field ids or its columns, so those count only in a file that is named as a
    // table's writer would name it. Spark's plain files have a UUID too, but are called `part-`.
    let name = place.rsplit('/').next().unwrap_or_default();
    let is_named_so = has_uuid(name) && !name.starts_with("part-");
    let is_mapped = |column: &str| column.strip_prefix("col-").is_some_and(|id| Uuid::try_parse(id).is_ok());
    let format = if has_key("iceberg.schema") || is_named_so && fields.iter().all(|it| id_of(it).is_some()) {
        ICEBERG
    } else if has_key("hoodie_") || is_named_so && fields.find("_hoodie_commit_time").is_some() {
        HUDI
    } else if footer.created_by().is_some_and(|writer| writer.starts_with("delta-rs"))
        || fields.iter().any(|field| is_mapped(field.name()))
    {
        DELTA
    } else {
        return Ok(());
    };
    Err(format.refusal("it is a file"))
}

pub fn has_uuid(name: &str) -> bool {
    name.as_bytes().windows(Hyphenated::LENGTH).any(|part| Uuid::try_parse_ascii(part).is_ok())
}
