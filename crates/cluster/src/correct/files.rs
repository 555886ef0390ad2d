//! Which files a table has had, once one of its loads is left out.
//!
//! `sync` trusts that record, so it must change with the rows. It is worked out as they are, by making the other revisions again.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use ballpark_catalog::{Provenance, Revision};
use ballpark_error::{Error, Result};

use super::replay::replaces_all_rows;
use super::undo::{standing, too_late};

/// What an undo does to the record: it forgets some files, and then remembers some.
pub(super) struct FileChanges {
    pub forgotten: Vec<String>,
    pub remembered: BTreeMap<String, String>,
}

/// `revisions` are all that the table has had since its record was `oldest`, and `load` is among them.
pub(super) fn without(
    load: &Arc<Revision>,
    oldest: &Provenance,
    revisions: &[Arc<Revision>],
) -> Result<FileChanges> {
    let (mut current, mut brought_as_new) = (oldest.files.clone(), HashSet::new());
    for revision in revisions {
        revision.forgotten_files.iter().for_each(|file| _ = current.remove(file));
        for (file, version) in &revision.files {
            if current.insert(file.clone(), version.clone()).is_none() {
                brought_as_new.insert((revision.version, file));
            }
        }
    }

    let (mut wanted, mut doubled) = (oldest.files.clone(), None);
    for revision in standing(revisions).iter().filter(|it| !Arc::ptr_eq(it, load)) {
        // The undo of a load that has left the history does not say for which other load's sake it kept a file.
        if revision.undone_load.is_some()
            && revision.version > load.version
            && let Some(file) = load.files.keys().find(|file| revision.files.contains_key(*file))
        {
            return Err(too_late(&format!("another load of {file} is older than the history that is kept")));
        }
        if replaces_all_rows(revision) {
            (wanted, doubled) = Default::default();
        }
        revision.forgotten_files.iter().for_each(|file| _ = wanted.remove(file));
        for (file, version) in &revision.files {
            // A file that a replacement has forgotten is new to the next load. Its old rows must not come back beside the new ones.
            if wanted.insert(file.clone(), version.clone()).is_some()
                && brought_as_new.contains(&(revision.version, file))
                && let Some(id) = &revision.load_id
            {
                doubled.get_or_insert_with(|| (file.clone(), id.clone()));
            }
        }
    }
    if let Some((file, id)) = doubled {
        let why = format!("the rows of {file} would come back, and load {id} has brought that file again");
        return Err(Error::user(
            "cannot_undo",
            format!("the load cannot be undone, since {why}; undo that one first"),
        ));
    }

    let differing =
        current.keys().chain(wanted.keys()).filter(|file| current.get(*file) != wanted.get(*file));
    let touched: BTreeSet<_> = differing.chain(load.files.keys()).cloned().collect();
    let remembered =
        touched.iter().filter_map(|file| Some((file.clone(), wanted.get(file)?.clone()))).collect();
    Ok(FileChanges { forgotten: touched.into_iter().collect(), remembered })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_loaded_twice_does_not_outlast_both_loads() {
        let had = Provenance { files: [("a.csv", "1")].into_iter().collect(), ..Provenance::default() };
        let of_file = |version| Revision { version, files: had.files.clone(), ..Revision::default() };
        let load = |version, id: &str| Arc::new(Revision { load_id: Some(id.into()), ..of_file(version) });
        let undo = Revision {
            undone_load: Some("first".into()),
            forgotten_files: vec!["a.csv".into()],
            ..of_file(3)
        };
        let revisions = [load(1, "first"), load(2, "second"), Arc::new(undo)];

        let changes = without(&revisions[1], &Provenance::default(), &revisions).unwrap();
        assert!(changes.forgotten == ["a.csv"] && changes.remembered.is_empty());
        // The first load has left the history, so there may have been a third before it.
        assert!(
            without(&revisions[1], &had, &revisions[1..]).is_err_and(|error| error.code == "cannot_undo")
        );
    }
}
