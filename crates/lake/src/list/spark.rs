//! Folders that Spark's streaming sink writes. A task that fails leaves its files there, and only a log says which count.

use std::collections::HashSet;

use ballpark_error::Result;
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use super::{File, folder, name_of, parent};
use crate::bad_file;
use crate::object::read_whole;

#[derive(Deserialize)]
struct Entry {
    path: String,
}

pub fn may_have_written(place: &str) -> bool {
    name_of(place).starts_with("part-")
}

/// The sinks that these files or folders are in, or of which they are partitions.
pub fn sinks_above<'a>(places: impl Iterator<Item = &'a str>) -> Result<Vec<String>> {
    let above = |place| {
        std::iter::successors(parent(place), |it| parent(it))
            .take_while_inclusive(|it| name_of(it).contains('='))
    };
    let mut sinks = Vec::new();
    for folder in places.flat_map(above).unique() {
        if folder::is_folder(&format!("{folder}/_spark_metadata"))? {
            sinks.push(folder.into());
        }
    }
    Ok(sinks)
}

/// `files` must have been listed before this is called, so that a file which the log lacks is not one that it has gained since.
pub fn keep_committed(sink: &str, files: &mut Vec<File>, notes: &mut Vec<String>) -> Result<()> {
    let (logs, _) = folder::children(&format!("{sink}/_spark_metadata"))?;
    let batch = |log: &File| name_of(&log.place).trim_end_matches(".compact").parse::<u64>().ok();
    // Such a one has the entries of all before it.
    let first =
        logs.iter().filter(|log| log.place.ends_with(".compact")).filter_map(batch).max().unwrap_or(0);
    // Each name has a UUID in it, and still holds once the folder has been moved.
    let mut committed = HashSet::new();
    for log in logs.iter().filter(|log| batch(log) >= Some(first)) {
        // The first line is the version of the log.
        for line in String::from_utf8_lossy(&read_whole(log)?).lines().skip(1) {
            let Entry { path } =
                serde_json::from_str(line).map_err(|error| bad_file(error).during(&log.place))?;
            committed.insert(percent_decode_str(name_of(&path)).decode_utf8_lossy().into_owned());
        }
    }
    let inside = format!("{sink}/");
    let is_stray = |file: &File| file.place.starts_with(&inside) && !committed.contains(name_of(&file.place));
    if let Some(File { place, .. }) = files.iter().find(|file| is_stray(file)) {
        notes.push(format!(
            "Files that Spark has not committed are left out, such as {place}; --format takes them all."
        ));
    }
    files.retain(|file| !is_stray(file));
    Ok(())
}
