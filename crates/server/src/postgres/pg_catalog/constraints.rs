//! `pg_constraint`, which lists the primary keys.
//!
//! Drivers read it together with indexes and arrays, which are not here. To such a query it stays an `absent` catalog, so that
//! a tool finds no keys rather than failing to list the table.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{AsArray, StringArray};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion::sql::sqlparser::ast::{Ident, Query, visit_relations_mut};

use super::{has_view, oid, plain_name};
use crate::relations::Relation;
use crate::text;

pub const CATALOG: &str = "pg_constraint";
pub const DEFINITION: &str = "pg_get_constraintdef";

/// Points the query to the view of that name, unless it needs more than is here.
pub fn offer_to(query: &mut Query, sql: &str) {
    let mut offered = query.clone();
    let outcome = visit_relations_mut(&mut offered, |name| {
        if plain_name(name) == CATALOG {
            *name = Vec::from(["public", CATALOG].map(Ident::new)).into();
        }
        if has_view(&plain_name(name)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let needs_more = |word: String| {
        word == "CONKEY" || word == "CONBIN" || word.starts_with("CONF") && word != "CONFRELID"
    };
    if outcome.is_continue() && !text::first_words(sql).any(needs_more) {
        *query = offered;
    }
}

/// A key has the id of its table.
pub fn definition(tables: &[Relation]) -> ScalarUDF {
    let spelled = |name: String| match ballpark_sql::parts_in_sql(&name) {
        Some((None, read)) if read == name => name,
        _ => ballpark_sql::quoted(&name),
    };
    let definitions = tables.iter().filter_map(|table| {
        let columns =
            Vec::from_iter(table.key.iter().map(|&at| spelled(table.schema.field(at).name().clone())));
        (!columns.is_empty()).then(|| (oid(table), format!("PRIMARY KEY ({})", columns.join(", "))))
    });
    let definitions: HashMap<_, _> = definitions.collect();
    let function = move |arguments: &[ColumnarValue]| {
        let oids = ColumnarValue::values_to_arrays(arguments)?;
        let texts = oids[0].as_primitive::<Int64Type>().iter().map(|oid| definitions.get(&oid?));
        Ok(ColumnarValue::Array(Arc::new(texts.collect::<StringArray>())))
    };
    create_udf(DEFINITION, vec![DataType::Int64], DataType::Utf8, Volatility::Immutable, Arc::new(function))
}
