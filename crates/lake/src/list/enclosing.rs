//! Refuses files that lie inside a table's folder, which also holds the files that the table has replaced.
//!
//! Only the folders that a file's own path passes through are asked about, and each only for the fixed name of a log.
//! That is needed because a file that Spark wrote for Delta, or that a table has adopted, is just like a plain one. The
//! files that show whose they are wherever they lie are left to [`table_file`].

use std::collections::HashSet;

use ballpark_error::Result;
use itertools::Itertools;

use super::folder::{self, Found};
use super::{File, delta, iceberg, name_of, parent};
use crate::store::{if_readable, is_remote};
use crate::{bad_file, table_file};

/// `logged` are the folders under `source` whose logs were seen when it was listed.
pub fn require_no_table(files: &[File], source: &str, logged: &HashSet<String>) -> Result<()> {
    // A bucket may have thousands of partitions, and those under the source have been listed already.
    let is_known_plain = |folder: &str| {
        name_of(folder).contains('=')
            && is_remote(folder)
            && !source.starts_with(folder)
            && !logged.contains(folder)
    };
    // A link may lead into a table from outside.
    let local = files.iter().filter(|file| !is_remote(&file.place));
    let real =
        local.filter_map(|file| std::fs::canonicalize(&file.place).ok()?.into_os_string().into_string().ok());
    let real = real.collect_vec();
    let places =
        files.iter().map(|file| &file.place).filter(|it| is_remote(it) || !it.contains("/../")).chain(&real);
    let likely_roots: HashSet<_> = places.clone().flat_map(|place| likely_roots(place)).collect();
    for root in
        places.flat_map(|place| folders_above(place)).filter(|folder| !is_known_plain(folder)).unique()
    {
        let is_delta = has_log(&format!("{root}/_delta_log"), &delta::FIRST_FILES)?;
        let format = match is_delta {
            Some(true) => table_file::DELTA,
            _ if if_readable(iceberg::has_rows_at(root))? == Some(true) => table_file::ICEBERG,
            _ if has_log(&format!("{root}/.hoodie"), &["hoodie.properties"])? == Some(true) => {
                table_file::HUDI
            }
            _ if logged.contains(root) => table_file::DELTA_OR_HUDI,
            None if likely_roots.contains(root) => {
                return Err(bad_file(format!(
                    "these files are named as a table's are, and may hold rows that it has deleted, but the store \
                     refuses to say whether {root} has a log; get the right to list that, or {}",
                    table_file::READ_PLAINLY
                )));
            }
            _ => continue,
        };
        return Err(format.refusal(&format!("these files lie in {root}, the folder")));
    }
    Ok(())
}

/// Returns `None` if the user may neither list the log nor read the files that it usually has.
fn has_log(log: &str, usual: &[&str]) -> Result<Option<bool>> {
    if !is_remote(log) {
        let is_closed = std::path::Path::new(log).is_dir() && std::fs::read_dir(log).is_err();
        return Ok(Some(is_closed || folder::has_files(log)?));
    }
    if let Some(is_there) = if_readable(folder::has_files(log))? {
        return Ok(Some(is_there));
    }
    let mut answer = Some(false);
    for name in usual {
        match if_readable(folder::find(&format!("{log}/{name}")))? {
            Some(Found::File(_)) => return Ok(Some(true)),
            Some(_) => {}
            None => answer = None,
        }
    }
    // A log that is closed still shows in the folder above it.
    if answer.is_none()
        && let Some((_, folders)) = if_readable(folder::children(parent(log).unwrap_or_default()))?
        && folders.iter().any(|it| it == name_of(log))
    {
        return Ok(Some(true));
    }
    Ok(answer)
}

/// Where a table's folder would be if this were one of its files: above any partitions, or Delta's random prefix of two
/// letters. Many users may list nothing higher up in their bucket, and that is no reason for doubt.
fn likely_roots(place: &str) -> impl Iterator<Item = &str> {
    let is_inside_a_table = |folder: &&str| name_of(folder).contains('=') || name_of(folder).len() <= 2;
    let is_named_so = place.ends_with(".parquet") && table_file::has_uuid(name_of(place));
    folders_above(place).take_while_inclusive(is_inside_a_table).filter(move |_| is_named_so)
}

fn folders_above(place: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(parent(place), |folder| parent(folder))
}
