//! Iceberg's name mapping, which gives field ids to the files that a table has adopted and not written.

use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use ballpark_error::{Error, Result};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};

use crate::bad_file;

/// An entry of the table property `schema.name-mapping.default`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MappedField {
    #[serde(rename = "field-id")]
    pub id: Option<i32>,
    /// Every name that the field may have in a file.
    names: Vec<String>,
    fields: Option<Vec<MappedField>>,
}

pub fn id_of(field: &Field) -> Option<i32> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

/// Gives ids to the fields of a file or a struct, unless they have their own. A field that is left without one is not the table's.
pub fn with_ids(fields: &Fields, mapping: &[MappedField]) -> Result<Fields> {
    let has_own_ids = fields.iter().any(|field| id_of(field).is_some());
    let with_id = |field: &FieldRef| {
        if has_own_ids {
            let Some(id) = id_of(field) else { return Ok(field.as_ref().clone()) };
            return with_ids_inside(field, mapping.iter().find(|entry| entry.id == Some(id)));
        }
        let entry = named(mapping, field.name());
        // Iceberg's readers disagree on whether a name in another case is the same name.
        let mut names = mapping.iter().flat_map(|entry| &entry.names);
        if entry.is_none() && (mapping.is_empty() || names.any(|it| it.eq_ignore_ascii_case(field.name()))) {
            return Err(unmatched(field));
        }
        let Some(id) = entry.and_then(|entry| entry.id) else { return Ok(field.as_ref().clone()) };
        let mut field = with_ids_inside(field, entry)?;
        field.metadata_mut().insert(PARQUET_FIELD_ID_META_KEY.into(), id.to_string());
        Ok(field)
    };
    fields.iter().map(with_id).collect()
}

fn with_ids_inside(field: &Field, entry: Option<&MappedField>) -> Result<Field> {
    let mapping = entry.and_then(|entry| entry.fields.as_deref()).unwrap_or_default();
    // The mapping has fixed names for the parts of a list or a map, whatever a file calls them.
    let part = |part: &Field, name: &str| with_ids_inside(part, named(mapping, name)).map(FieldRef::new);
    let data_type = match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(with_ids(fields, mapping)?),
        DataType::List(item) => DataType::List(part(item, "element")?),
        DataType::LargeList(item) => DataType::LargeList(part(item, "element")?),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(part(item, "element")?, *size),
        DataType::Map(entries, is_sorted) if let DataType::Struct(pair) = entries.data_type() => {
            let pair =
                pair.iter().zip(["key", "value"]).map(|(it, name)| part(it, name)).collect::<Result<_>>()?;
            DataType::Map(entries.as_ref().clone().with_data_type(DataType::Struct(pair)).into(), *is_sorted)
        }
        other => other.clone(),
    };
    Ok(field.clone().with_data_type(data_type))
}

fn named<'a>(mapping: &'a [MappedField], name: &str) -> Option<&'a MappedField> {
    mapping.iter().find(|entry| entry.names.iter().any(|it| it == name))
}

pub fn unmatched(field: &Field) -> Error {
    let name = field.name();
    bad_file(format!("it has no field ids, so column {name:?} cannot be matched; have its table rewrite it"))
}
