//! Files, folders and patterns, alike on this machine and in an object store.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use ballpark_error::Result;
use futures::{StreamExt, TryStreamExt};
use glob::{MatchOptions, Pattern};
use itertools::Itertools;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::{VERSION_MARK, partitions_of};
use crate::object::local_version;
use crate::odd_keys::is_odd;
use crate::store::{failure, if_readable, is_remote, split, store_of, wait};
use crate::{File, bad_file};

/// Links can make a circle of folders.
const MOST_DEPTH: usize = 32;

pub enum Found {
    File(File),
    Pipe(fs::File),
    Folder,
    /// A folder, and a pattern for the paths under it.
    Pattern(String, String),
}

pub fn find(place: &str) -> Result<Found> {
    let mut pattern = place.find(['*', '?', '[']).and_then(|at| place[..at].rfind('/'));
    // A folder that is there means itself, whatever is in its name.
    while let Some(next) = pattern.and_then(|at| Some(at + 1 + place[at + 1..].find('/')?))
        && is_folder(&place[..next])?
    {
        pattern = place[next..].find(['*', '?', '[']).and_then(|at| place[..next + at].rfind('/'));
    }
    let pattern = pattern.map(|at| Found::Pattern(place[..at].into(), place[at + 1..].into()));
    if !is_remote(place) {
        return match fs::metadata(place) {
            Ok(metadata) if metadata.is_dir() => Ok(Found::Folder),
            Ok(metadata) if metadata.is_file() => Ok(Found::File(local(place.into(), &metadata))),
            Ok(_) => fs::File::open(place).map(Found::Pipe).map_err(bad_file),
            Err(error) => pattern.ok_or_else(|| bad_file(error)),
        };
    }
    let (store, key) = store_of(place)?;
    if key.is_root() {
        return Ok(pattern.unwrap_or(Found::Folder));
    }
    // Here too, what is there means itself.
    match (wait(store.head(&key)), pattern) {
        // Some stores show a folder as an empty object.
        (Ok(object), _) if object.size > 0 => Ok(Found::File(remote(split(place)?.0, object))),
        (_, Some(pattern)) => Ok(if has_files(place)? { Found::Folder } else { pattern }),
        (Ok(_) | Err(object_store::Error::NotFound { .. }), None) => Ok(Found::Folder),
        (Err(error), None) => match failure(error) {
            // Rights to all that lies under `in/` do not cover the name `in`.
            error if !error.is_transient() && is_folder(place)? => Ok(Found::Folder),
            error => Err(error),
        },
    }
}

pub fn is_folder(place: &str) -> Result<bool> {
    Ok(if is_remote(place) {
        if_readable(has_files(place))? == Some(true)
    } else {
        Path::new(place).is_dir()
    })
}

/// The files under a folder that match the pattern, or lie in a folder that does. As in Spark and Hive, a name that starts
/// with `_` or `.` is that of a marker or of unfinished work, unless it is a partition's folder. Any folder that is seen to
/// have the log of a table is added to `logged`, and any with that of Spark's streaming sink to `sinks`.
pub fn matching(
    folder: &str,
    pattern: Option<&str>,
    notes: &mut Vec<String>,
    logged: &mut HashSet<String>,
    sinks: &mut HashSet<String>,
) -> Result<Vec<File>> {
    let bad_pattern = |error| bad_file(format!("this is no pattern ({error})"));
    let pattern = pattern.map(Pattern::new).transpose().map_err(bad_pattern)?;
    // So that `*.csv` does not go through every folder under this one.
    let may_lead_to_match = |path: &str| {
        let parts = pattern.iter().flat_map(|it| it.as_str().split('/')).take_while(|part| *part != "**");
        parts
            .zip(path[folder.len() + 1..].split('/'))
            .take_while(|(_, name)| *name != "_spark_metadata")
            .all(|(part, name)| Pattern::new(part).is_ok_and(|it| it.matches(name)))
    };
    let below = |file: &File| file.place[folder.len() + 1..].to_owned();
    let all = under(folder, &may_lead_to_match)?;
    let folders_with =
        |log: &'static str| all.iter().filter_map(move |file| Some(file.place.split_once(log)?.0.to_owned()));
    logged.extend(folders_with("/_delta_log/").chain(folders_with("/.hoodie/")));
    sinks.extend(folders_with("/_spark_metadata/"));
    // A store shows an empty folder by a marker.
    sinks.extend(
        all.iter()
            .filter_map(|it| it.place.strip_suffix("/_spark_metadata"))
            .filter(|it| is_remote(it))
            .map(String::from),
    );
    let (mut files, passed_over): (Vec<_>, Vec<_>) = all
        .into_iter()
        .filter(|file| matches(pattern.as_ref(), &below(file)))
        .partition(|file| file.bytes > 0 && !is_hidden(&below(file)));
    if let Some(odd) = files.iter().find(|file| is_odd(&file.place)) {
        let why =
            "its key has an empty part, a ., a .. or a control character, so it cannot be read; rename it";
        return Err(bad_file(why).during(&odd.place));
    }
    if let Some(first) = passed_over.iter().find(|file| file.bytes > 0) {
        notes.push(format!(
            "Files and folders whose names start with _ or . are left out, such as {}.",
            below(first)
        ));
    }
    files.sort_by(|a, b| a.place.cmp(&b.place));
    Ok(if is_remote(folder) { files } else { once_each(folder, files, notes) })
}

/// Whether [`matching`] would give a file of this name, if it were there.
pub fn would_match(folder: &str, pattern: Option<&str>, name: &str) -> bool {
    let Ok(pattern) = pattern.map(Pattern::new).transpose() else { return false };
    let below = name.strip_prefix(folder).and_then(|rest| rest.strip_prefix('/'));
    below.is_some_and(|below| matches(pattern.as_ref(), below) && !is_hidden(below))
}

fn matches(pattern: Option<&Pattern>, path: &str) -> bool {
    let exactly = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let mut starts = path.match_indices('/').map(|(at, _)| &path[..at]).chain([path]);
    pattern.is_none_or(|pattern| starts.any(|start| pattern.matches_with(start, exactly)))
}

fn is_hidden(path: &str) -> bool {
    path.rsplit('/').enumerate().any(|(height, name)| is_hidden_name(name, height > 0))
}

fn is_hidden_name(name: &str, is_folder: bool) -> bool {
    name.starts_with('.') || name.starts_with('_') && !(is_folder && name.contains('='))
}

/// Links may lead to one file by several paths. The one with no link in it is kept, or else the first. But in another
/// partition the same bytes are other rows, as when DVC or git-annex keeps equal files once.
pub fn once_each(folder: &str, mut files: Vec<File>, notes: &mut Vec<String>) -> Vec<File> {
    let real = |place: &str| fs::canonicalize(place).unwrap_or_else(|_| place.into());
    let (root, mut spare) = (real(&format!("{folder}/")), HashSet::new());
    for (target, mut places) in files.iter().map(|file| &file.place).unique().into_group_map_by(|it| real(it))
    {
        places.sort_by_key(|place| target != root.join(place[folder.len()..].trim_start_matches('/')));
        let mut paths =
            places.into_iter().map(|place| (place, partitions_of(place).unzip::<_, _, Vec<_>, Vec<_>>()));
        let Some((_, (columns, values))) = paths.next() else { continue };
        let mut partitions = HashSet::from([values]);
        for (place, (its_columns, values)) in paths {
            if its_columns != columns || !partitions.insert(values) {
                spare.insert(place.clone());
            }
        }
    }
    if let Some(link) = spare.iter().min() {
        notes.push(format!("Links to files that are loaded anyway are left out, such as {link}."));
    }
    files.retain(|file| !spare.contains(&file.place));
    files
}

pub fn has_files(folder: &str) -> Result<bool> {
    if !is_remote(folder) {
        return Ok(fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some()));
    }
    let (store, key) = store_of(folder)?;
    wait(store.list(Some(&key)).next()).transpose().map(|first| first.is_some()).map_err(failure)
}

pub fn all_under(folder: &str) -> Result<Vec<File>> {
    under(folder, &|_| true)
}

/// The files that lie right in a folder, and the names of the folders that do.
pub fn children(folder: &str) -> Result<(Vec<File>, Vec<String>)> {
    if is_remote(folder) {
        let ((store, key), (bucket, _)) = (store_of(folder)?, split(folder)?);
        let found = wait(store.list_with_delimiter(Some(&key))).map_err(failure)?;
        let names = found.common_prefixes.iter().filter_map(|it| it.filename().map(String::from)).collect();
        return Ok((found.objects.into_iter().map(|object| remote(bucket, object)).collect(), names));
    }
    let (mut files, mut names) = (Vec::new(), Vec::new());
    let entries = fs::read_dir(folder).map_err(bad_file)?.flatten();
    for name in entries.filter_map(|entry| entry.file_name().into_string().ok()) {
        let place = format!("{folder}/{name}");
        match fs::metadata(&place) {
            Ok(metadata) if metadata.is_dir() => names.push(name),
            Ok(metadata) => files.push(local(place, &metadata)),
            Err(_) => {}
        }
    }
    Ok((files, names))
}

/// It may leave out the paths that are not wanted, and all below them.
fn under(folder: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<File>> {
    if !is_remote(folder) {
        let mut files = Vec::new();
        return walk(Path::new(&format!("{folder}/")), 0, is_wanted, &mut files).map(|()| files);
    }
    let ((store, key), (bucket, _)) = (store_of(folder)?, split(folder)?);
    // A folder may have a marker, which is listed under the folder's own name.
    let objects = store.list(Some(&key)).try_filter(|object| std::future::ready(object.location != key));
    wait(objects.map_ok(|object| remote(bucket, object)).try_collect()).map_err(failure)
}

/// A folder that cannot be read is an error, since its rows would be missed. Nothing that is hidden has any.
fn walk(folder: &Path, depth: usize, is_wanted: &dyn Fn(&str) -> bool, files: &mut Vec<File>) -> Result<()> {
    let unreadable = |path: &Path, error| bad_file(error).during(path.display());
    if depth > MOST_DEPTH {
        return Err(bad_file("its folders lie too deep; does a link lead in a circle?"));
    }
    for entry in fs::read_dir(folder).map_err(|error| unreadable(folder, error))? {
        let path = entry.map_err(|error| unreadable(folder, error))?.path();
        if !is_wanted(&path.to_string_lossy()) {
            continue;
        }
        let metadata = fs::metadata(&path);
        let is_folder = metadata.as_ref().is_ok_and(fs::Metadata::is_dir);
        let is_hidden = is_hidden_name(&path.file_name().unwrap_or_default().to_string_lossy(), is_folder);
        let outcome = match (metadata, path.to_str()) {
            // Its errors are passed over, so none would end a circle.
            _ if is_hidden && path.is_symlink() => Ok(()),
            _ if is_folder => walk(&path, depth + 1, is_wanted, files),
            (Ok(metadata), Some(place)) => {
                files.push(local(place.into(), &metadata));
                Ok(())
            }
            (Ok(_), None) => Err(bad_file("its name is not UTF-8; rename it").during(path.display())),
            // A writer has just renamed it.
            (Err(error), _) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(()),
            (Err(error), _) => Err(unreadable(&path, error)),
        };
        if !is_hidden {
            outcome?;
        }
    }
    Ok(())
}

fn local(place: String, metadata: &fs::Metadata) -> File {
    File {
        place,
        bytes: metadata.len(),
        version: local_version(metadata),
        is_mutable: true,
        ..File::default()
    }
}

fn remote(bucket: &str, object: ObjectMeta) -> File {
    File {
        place: format!("{bucket}/{}", object.location),
        bytes: object.size,
        is_mutable: object.e_tag.is_some(),
        version: match object.e_tag {
            // Some stores give every object the same one.
            Some(tag) => format!("{tag}{VERSION_MARK}{}", object.size),
            None => format!("{}-{}", object.size, object.last_modified),
        },
        ..File::default()
    }
}
