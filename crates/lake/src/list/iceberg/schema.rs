//! The columns that an Iceberg table's schema declares.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field, TimeUnit};
use ballpark_error::Result;
use serde_json::Value;

use super::{unreadable, unsupported};
use crate::list::Declared;
use crate::name_mapping::MappedField;

pub fn columns(schema: &Value, properties: &Value) -> Result<Vec<Declared>> {
    if let Some(field) = fields_in(schema).iter().find(|field| !field["initial-default"].is_null()) {
        return Err(unsupported(&format!("gives column {} a default value", field["name"])));
    }
    let mapping = properties["schema.name-mapping.default"].as_str().unwrap_or("[]");
    let mapping: Vec<MappedField> = serde_json::from_str(mapping).map_err(unreadable)?;
    let declared = |column: &Value| {
        let (field, id) = (arrow_field(column)?, id_of(&column["id"]));
        Ok(Declared {
            name: field.name().clone(),
            name_in_files: field.name().clone(),
            data_type: field.data_type().clone(),
            id,
            inner: Some(names_by_id(&column["type"])),
            mapping: mapping.iter().find(|mapped| mapped.id == id).cloned(),
        })
    };
    schema["fields"].as_array().ok_or_else(|| unreadable("it has no schema"))?.iter().map(declared).collect()
}

/// The name of every field of every struct in a type, however deep.
pub fn names_by_id(of: &Value) -> BTreeMap<i32, String> {
    let named = |field: &Value| Some((id_of(&field["id"])?, field["name"].as_str()?.into()));
    fields_in(of).into_iter().filter_map(named).collect()
}

fn fields_in(of: &Value) -> Vec<&Value> {
    let fields = of["fields"].as_array().into_iter().flatten();
    let types =
        fields.clone().map(|field| &field["type"]).chain(["element", "key", "value"].map(|part| &of[part]));
    fields.chain(types.filter(|it| it.is_object()).flat_map(fields_in)).collect()
}

pub fn id_of(id: &Value) -> Option<i32> {
    id.as_i64()?.try_into().ok()
}

fn arrow_field(column: &Value) -> Result<Field> {
    let name = column["name"].as_str().ok_or_else(|| unreadable("a column has no name"))?;
    let decimal = |text: &str| {
        let (digits, scale) = text.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
        Some(DataType::Decimal128(digits.trim().parse().ok()?, scale.trim().parse().ok()?))
    };
    let data_type = match column["type"].as_str() {
        None => match column["type"]["fields"].as_array() {
            Some(fields) => DataType::Struct(fields.iter().map(arrow_field).collect::<Result<_>>()?),
            // Lists and maps are stored as JSON, whatever they hold.
            None => DataType::new_list(DataType::Utf8, true),
        },
        Some("boolean") => DataType::Boolean,
        Some("int") => DataType::Int32,
        Some("long") => DataType::Int64,
        Some("float") => DataType::Float32,
        Some("double") => DataType::Float64,
        Some("date") => DataType::Date32,
        Some("string") => DataType::Utf8,
        Some("time") => DataType::Time64(TimeUnit::Microsecond),
        Some("uuid" | "fixed[16]") => DataType::FixedSizeBinary(16),
        Some(other) if other.starts_with("timestamp") => {
            DataType::Timestamp(TimeUnit::Microsecond, other.contains("tz").then(|| "UTC".into()))
        }
        Some(other) => decimal(other).unwrap_or(DataType::Binary),
    };
    Ok(Field::new(name, data_type, true))
}
