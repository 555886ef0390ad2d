//! What it takes to copy a column. A text is a view into a shared buffer, so a column of them may show one
//! megabyte a thousand times, or ten bytes of a megabyte. What it holds says little of what a copy would.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};

/// About what a copy of a column takes, in which each row has a text of its own.
pub fn shown_bytes(column: &ArrayRef) -> usize {
    let texts = column.as_string_view_opt().filter(|texts| !texts.data_buffers().is_empty());
    texts.map_or(0, |texts| texts.total_buffer_bytes_used())
        + column.len() * column.data_type().primitive_width().unwrap_or(size_of::<u128>())
}

/// The same column without the text that it does not show, to be kept or sent. It never grows.
pub fn compact(column: &ArrayRef) -> ArrayRef {
    let Some(texts) = column.as_string_view_opt() else { return column.clone() };
    let held: usize = texts.data_buffers().iter().map(|buffer| buffer.len()).sum();
    if texts.total_buffer_bytes_used() > held { column.clone() } else { Arc::new(texts.gc()) }
}
