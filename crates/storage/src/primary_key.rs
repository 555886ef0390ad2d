//! Which columns are a table's primary key. Each has its place in the key as a mark in its metadata, so the key follows its
//! columns wherever a schema goes, and segments know nothing of it.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use ballpark_error::{Code, Error, Result};

/// This is stored in the catalog, and must not change.
const PLACE_IN_KEY: &str = "ballpark.primary_key";

/// The key's columns, in its order. A table without a key has none.
pub fn primary_key(table: &Schema) -> Vec<usize> {
    let place = |field: &Field| field.metadata().get(PLACE_IN_KEY)?.parse::<usize>().ok();
    let fields = table.fields().iter().enumerate();
    let mut columns: Vec<_> = fields.filter_map(|(at, field)| Some((place(field)?, at))).collect();
    columns.sort_unstable();
    columns.into_iter().map(|(_, at)| at).collect()
}

pub fn key_names(table: &Schema) -> Vec<String> {
    primary_key(table).into_iter().map(|at| table.field(at).name().clone()).collect()
}

/// The same columns, with this key in the place of any that they had.
pub fn with_primary_key(table: &Schema, key: &[usize]) -> SchemaRef {
    let fields = table.fields().iter().enumerate().map(|(at, field)| {
        let mut field = field.as_ref().clone();
        field.metadata_mut().remove(PLACE_IN_KEY);
        let place = key.iter().position(|&column| column == at);
        field.metadata_mut().extend(place.map(|place| (PLACE_IN_KEY.into(), place.to_string())));
        field
    });
    Arc::new(Schema::new_with_metadata(fields.collect::<Vec<_>>(), table.metadata().clone()))
}

/// Floats are refused, since those that print alike can differ, and those that differ can be equal.
pub fn require_fit_key(table: &Schema, key: &[usize]) -> Result<()> {
    for (place, &column) in key.iter().enumerate() {
        let (name, data_type) = (table.field(column).name(), table.field(column).data_type());
        if key[..place].contains(&column) {
            return Err(Error::user(Code::BadSchema, format!("the primary key names {name} twice")));
        }
        if data_type.is_floating() {
            let advice = "make it an integer, a DECIMAL or a text";
            return Err(Error::user(
                Code::BadSchema,
                format!("{name} is a float, so it cannot be in a primary key; {advice}"),
            ));
        }
    }
    Ok(())
}
