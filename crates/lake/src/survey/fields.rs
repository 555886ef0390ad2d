//! What the fields of CSV with no header are called, once there is a table.
//!
//! They take the names of its columns, in order. But where there was no table they were `column0`, `column1` and so on, and a
//! command that picked them by those numbers must do the same when it is run again. Nothing records where a table's names came
//! from, so each reading is tried against the table, the flags and the number of fields.

use ballpark_error::{Code, Error, Result};
use itertools::Itertools;

use super::Depth;
use super::look::{Shape, look};
use crate::reading::find;
use crate::{File, Reading};

/// A field beyond the last of these keeps its number. `reading` has only the table's columns.
pub fn names(reading: &Reading, files: &[&File]) -> Result<Vec<String>> {
    let options = &reading.options;
    let table = reading.columns.iter().map(|column| &column.name).collect_vec();
    let source = |name: &String| options.rename.iter().find(|(_, new)| new == name).map(|(old, _)| old);
    let renamed_in_place = |at: usize| source(table[at]).filter(|old| number(old) == Some(at));
    let in_order = (0..table.len()).map(|at| renamed_in_place(at).unwrap_or(table[at]).clone()).collect_vec();

    let renamed = options.rename.iter().map(|(old, _)| old);
    let named = options.columns.iter().chain(&options.skip).chain(renamed);
    let numbers = named.filter(|name| number(name).is_some()).collect_vec();
    let is_displaced =
        |name: &&String| find(in_order.iter(), name) != number(name).filter(|&at| at < table.len());
    // A load with no header writes its names in small letters. `Column1` came from a header.
    let is_numbered = |name: &String| {
        source(name).map_or(name.starts_with("column") && number(name).is_some(), |old| number(old).is_some())
    };
    // Columns from folders, and those that were added, come last.
    let leading = table.iter().take_while(|name| is_numbered(name)).count();
    if options.header != Some(false) || leading == 0 || !numbers.iter().any(is_displaced) {
        return Ok(in_order);
    }
    let Some(width) = width(reading, files)? else { return Ok(in_order) };
    let by_number = (0..width).map(|at| format!("column{at}")).collect_vec();
    let by_order = (0..width).map(|at| in_order.get(at).unwrap_or(&by_number[at]).clone()).collect_vec();
    let has_all_named = |fields: &[String]| numbers.iter().all(|name| find(fields.iter(), name).is_some());

    let made = by_number.iter().filter(|it| options.keeps(it)).map(|it| options.renamed(it)).collect_vec();
    // A renaming in place may be of a table with names, whose other columns the rest of the fields are then meant for.
    let may_have_names = leading < table.len() && (0..leading).all(|at| renamed_in_place(at).is_some());
    let numbers_fit =
        has_all_named(&by_number) && !(may_have_names && made.iter().any(|it| !table.contains(&it)));
    let numbers_made_it = numbers_fit && made.iter().zip(&table[..leading]).all(|(made, has)| made == *has);
    let is_in_folders = |name: &String| files.iter().flat_map(|it| &it.constants).any(|(its, _)| its == name);
    let order_fits = has_all_named(&by_order)
        && by_order.iter().map(|it| options.renamed(it)).all_unique()
        && !(numbers_made_it && by_order.iter().any(is_in_folders));
    // Only a load with no header counts from 0. Other programs count from 1, and so does one that skipped its first field.
    let counts_from_zero = number(&in_order[0]) == Some(0);
    let counts_from_one = number(&in_order[0]) == Some(1);
    let is_by_number = match order_fits {
        true => numbers_made_it && counts_from_zero,
        false => numbers_made_it || counts_from_zero || !has_all_named(&by_order),
    };
    if numbers_fit && is_by_number {
        Ok(Vec::new())
    } else if numbers_fit && (numbers_made_it || !order_fits || counts_from_one || leading > 1) {
        let message = "the flags may mean the table's columns, or the fields counted from column0; give the file a header";
        Err(Error::user(Code::SchemaMismatch, message))
    } else {
        Ok(in_order)
    }
}

fn number(name: &str) -> Option<usize> {
    name.to_lowercase().strip_prefix("column")?.parse().ok()
}

/// How many fields the first file of CSV has.
fn width(reading: &Reading, files: &[&File]) -> Result<Option<usize>> {
    for file in files {
        if let Shape::Csv(names) = look(file, reading, Depth::Sample)?.shape {
            return Ok(Some(names.len()));
        }
    }
    Ok(None)
}
