//! Which metadata file a table's `version-hint.text` makes current.

use ballpark_error::Result;

use super::metadata_stem;
use crate::bad_file;

/// A table can move from Hadoop's catalog to another, which starts its own numbering and leaves the hint behind. So any
/// version of another catalog counts as later than Hadoop's.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Version {
    /// `v3.metadata.json`
    Hadoop(u64),
    /// `00003-UUID.metadata.json`
    OtherCatalog(u64),
}

/// `files` are those in the table's `metadata`. A hint has the number of a version, or the name of a file.
pub fn current_file<'a>(files: &'a [String], hint: Option<&str>) -> Result<&'a str> {
    let refusal = |why: &str| {
        bad_file(format!(
            "this is an Iceberg table, and {why}, so only its catalog knows which metadata file is current; name that \
             .metadata.json file, or the table in its REST catalog, as iceberg+https://HOST/NAMESPACE.TABLE"
        ))
    };
    let hint = hint.ok_or_else(|| refusal("it has no version hint"))?.trim();
    let files = files.iter().filter_map(|file| Some((file, metadata_stem(file)?.rsplit('/').next()?)));
    let named = |wanted: &str| files.clone().find(|(_, name)| *name == wanted);
    let (mut current, mut name) = named(&format!("v{hint}"))
        .or_else(|| named(metadata_stem(hint).unwrap_or(hint)))
        .ok_or_else(|| refusal("its version hint names no file"))?;
    // Hadoop's catalog commits by giving a file the next number, and only then writes the hint.
    while let Some(Version::Hadoop(number)) = version(name)
        && let Some(next) = number.checked_add(1).and_then(|next| named(&format!("v{next}")))
    {
        (current, name) = next;
    }
    let mut others = files.filter(|(file, _)| *file != current).filter_map(|(_, other)| version(other));
    if others.any(|other| Some(other) >= version(name)) {
        return Err(refusal("its version hint may be out of date"));
    }
    Ok(current)
}

fn version(name: &str) -> Option<Version> {
    match name.strip_prefix('v') {
        Some(number) => number.parse().ok().map(Version::Hadoop),
        // A commit that Hadoop's catalog never finished is named by a UUID, whose first part may be all digits.
        None if uuid::Uuid::try_parse(name).is_ok() => None,
        None => name.split('-').next()?.parse().ok().map(Version::OtherCatalog),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_is_followed_unless_the_folder_contradicts_it() {
        let cases = [
            ("v1 v2", Some("2\n"), Some("v2")),
            ("v1 v2.gz v3.gz", Some("1"), Some("v3.gz")),
            ("v1 v2 98342345-5c1e-4f09-aa31-f0d2b7e44a1c v9.backup", Some("2"), Some("v2")),
            ("00001-a 00002-b", Some("00002-b"), Some("00002-b")),
            ("00001-a 00002-b", Some("00002-b.metadata.json"), Some("00002-b")),
            ("v1", None, None),
            ("v1 v2", Some("3"), None),
            ("v1 v2", Some(""), None),
            ("v1 v3", Some("1"), None),
            ("v2 v2.gz", Some("2"), None),
            ("v1 v2 00000-a", Some("2"), None),
            ("00001-a 00002-b", Some("00001-a"), None),
        ];
        let path = |name: &str| format!("/t/metadata/{name}.metadata.json");
        for (names, hint, wanted) in cases {
            let files = Vec::from_iter(names.split(' ').map(path));
            assert_eq!(current_file(&files, hint).ok(), wanted.map(path).as_deref(), "{names} by {hint:?}");
        }
    }
}
