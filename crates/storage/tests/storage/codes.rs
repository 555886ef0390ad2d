//! Columns of strings that are stored as codes, with dictionaries of every size.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringViewArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, filter, take};
use arrow::datatypes::DataType;
use ballpark_storage::{Rows, Segment};

use crate::tables::{KEYED, all_rows, build, ids, integers, table};

const TEXT: usize = 2;

/// Each text three times, with a NULL after each three. The first text is empty.
fn texts(distinct: usize, padding: usize) -> ArrayRef {
    let text = |number: usize| format!("{}{number}", "é".repeat(padding / 2)).repeat(number.min(1));
    Arc::new((0..4 * distinct).map(|row| (row % 4 < 3).then(|| text(row / 4))).collect::<StringViewArray>())
}

/// One segment for each part, and all their texts in the order of the rows' ids.
fn stored(parts: &[ArrayRef]) -> (Vec<Arc<Segment>>, ArrayRef) {
    let all = concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).unwrap();
    let table = table(vec![integers(0..all.len() as i64), all.clone()]);
    let (mut segments, mut start) = (Vec::new(), 0);
    for part in parts {
        segments.extend(build(&table.slice(start, part.len()), KEYED, &[]));
        start += part.len();
    }
    (segments, all)
}

/// All the rows, which are read as ranges, and two samples, which are read as lists.
fn selections(segments: &[Arc<Segment>]) -> [Rows; 3] {
    let rows = all_rows(segments);
    [1, 3, 500].map(|step| rows.filter(&BooleanBuffer::collect_bool(rows.len(), |row| row % step == 0)))
}

#[test]
fn translated_codes_stand_for_the_texts_that_were_stored() {
    let all_null = Arc::new(StringViewArray::new_null(700));
    let (segments, all) = stored(&[texts(1, 0), all_null, texts(33, 20), texts(20_000, 40)]);
    let (mut entries, mut translations) = (Vec::new(), HashMap::new());
    for segment in &segments {
        let first = entries.len() as u32;
        entries.extend(segment.dictionary(TEXT).unwrap().iter().map(|text| text.unwrap().to_owned()));
        translations.insert(segment.info().id, Vec::from_iter(first..entries.len() as u32));
    }
    let entries = StringViewArray::from_iter_values(entries);
    for rows in selections(&segments) {
        let codes = rows.codes(TEXT, |segment| Some(&translations[&segment.info().id][..])).unwrap().unwrap();
        assert_eq!(*take(&entries, &codes, None).unwrap(), *take(&all, &ids(&rows), None).unwrap());
    }

    translations.remove(&segments[2].info().id);
    let translation = |segment: &Segment| translations.get(&segment.info().id).map(Vec::as_slice);
    assert!(all_rows(&segments).codes(TEXT, translation).unwrap().is_none());
    assert!(all_rows(&segments[..2]).codes(TEXT, translation).unwrap().is_some());
}

#[test]
fn texts_are_read_and_tested_whatever_the_size_of_their_dictionary() {
    let test = |values: &ArrayRef| -> BooleanBuffer {
        values.as_string_view().iter().map(|text| text.is_none_or(|text| text.ends_with('1'))).collect()
    };
    for (distinct, padding, is_coded) in
        [(32, 0, true), (33, 0, true), (20_000, 100, true), (20_000, 300, false)]
    {
        // Two dictionaries of one size, which a cache must not take for each other.
        let (segments, all) = stored(&[texts(distinct, padding), texts(distinct, padding + 2)]);
        for segment in &segments {
            assert_eq!(segment.dictionary_len(TEXT), is_coded.then_some(distinct));
        }
        for rows in selections(&segments) {
            let expected = take(&all, &ids(&rows), None).unwrap();
            assert_eq!(*rows.read(TEXT, &DataType::Utf8View).unwrap(), *expected);
            let passed = rows.matching(TEXT, |values| Ok(test(&values))).unwrap();
            let wanted = filter(&ids(&rows), &BooleanArray::from(test(&expected))).unwrap();
            assert_eq!(ids(&passed).to_data(), wanted.to_data());
        }
    }
}
