//! What it takes to copy a column. A text is a view into a shared buffer, so a column of them may show one
//! megabyte a thousand times, or ten bytes of a megabyte. What it holds says little of what a copy would.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{ArrowNativeType, DataType, Int64Type};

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

/// How many of the first rows of some columns take at most so many bytes once each has its own copy of its values, and
/// what those take. It is one row at least, if there is any.
pub fn rows_within(columns: &[ArrayRef], most_bytes: usize) -> (usize, usize) {
    let mut rows = columns.first().map_or(0, |column| column.len());
    loop {
        let bytes = columns.iter().map(|column| decoded_bytes(&column.slice(0, rows))).sum();
        if bytes <= most_bytes || rows <= 1 {
            return (rows, bytes);
        }
        // The first rows may be the widest, so the guess is checked.
        rows = ((rows as f64 * most_bytes as f64 / bytes as f64) as usize).clamp(1, rows - rows.div_ceil(8));
    }
}

fn decoded_bytes(column: &dyn Array) -> usize {
    fn of_items<T: ArrowNativeType>(items: &dyn Array, offsets: &[T]) -> usize {
        let (first, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
        decoded_bytes(&items.slice(first, end - first))
    }
    let views = column.len() * size_of::<u128>();
    match column.data_type() {
        DataType::Null => views,
        DataType::Utf8View => views + column.as_string_view().total_buffer_bytes_used(),
        DataType::Dictionary(..)
            if let dictionary = column.as_any_dictionary()
                && !dictionary.values().is_empty() =>
        {
            let Ok(lengths) = length(dictionary.values()).and_then(|it| cast(&it, &DataType::Int64)) else {
                return views;
            };
            let lengths = lengths.as_primitive::<Int64Type>().values();
            views + dictionary.normalized_keys().iter().map(|&key| lengths[key] as usize).sum::<usize>()
        }
        DataType::Struct(_) => column.as_struct().columns().iter().map(|field| decoded_bytes(field)).sum(),
        DataType::List(_) => of_items(column.as_list::<i32>().values(), column.as_list::<i32>().offsets()),
        DataType::LargeList(_) => {
            of_items(column.as_list::<i64>().values(), column.as_list::<i64>().offsets())
        }
        DataType::Map(..) => of_items(column.as_map().entries(), column.as_map().offsets()),
        DataType::FixedSizeList(..) => decoded_bytes(column.as_fixed_size_list().values()),
        _ => column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size()),
    }
}
