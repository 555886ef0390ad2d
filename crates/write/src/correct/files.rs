//! Which files a table has had, once one of its loads is left out.
//!
//! `sync` trusts that record, so it must change with the rows. It is worked out as they are, by making the other revisions again.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use ballpark_catalog::{Definition, Provenance, Revision, Table};
use ballpark_error::Result;
use ballpark_lake::{File, Findings};
use ballpark_storage::ColumnMap;
use itertools::Itertools;

use super::replay::{empties_the_table, replaces_all_rows};
use super::undo::{in_the_way, too_late};
use crate::amend::standing;

/// What an undo does to the record: it forgets some files, and then remembers some.
pub(super) struct FileChanges {
    /// A file of the load is named once more for each other load that has brought it, if all of those are known. So the last
    /// of them can be undone even when this load has left the history.
    pub forgotten: Vec<String>,
    pub remembered: BTreeMap<String, String>,
}

/// `revisions` are all that the table has had since its record was `oldest`, and `load` is among them.
pub(super) fn without(
    load: &Arc<Revision>,
    oldest: &Provenance,
    revisions: &[Arc<Revision>],
) -> Result<FileChanges> {
    require_none_built_on(load, revisions)?;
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
    // For each file of the load: how many others in the history have brought it, and whether one from before may have.
    let mut others: BTreeMap<_, _> = load.files.keys().map(|it| (it, (0, wanted.contains_key(it)))).collect();
    for revision in standing(revisions).iter().filter(|it| !Arc::ptr_eq(it, load)) {
        if replaces_all_rows(revision) {
            (wanted, doubled) = Default::default();
            others.values_mut().for_each(|it| *it = (0, false));
        }
        let before = wanted.clone();
        revision.forgotten_files.iter().for_each(|file| _ = wanted.remove(file));
        for (file, version) in &revision.files {
            // A file that a replacement has forgotten is new to the next load. Its old rows must not come back beside the new ones.
            if wanted
                .insert(file.clone(), version.clone())
                .is_some_and(|old| File::is_same(file, &old, version))
                && brought_as_new.contains(&(revision.version, file))
                && let Some(id) = &revision.load_id
            {
                doubled.get_or_insert_with(|| (file.clone(), id.clone()));
            }
            if let Some((count, _)) = others.get_mut(file) {
                *count += usize::from(revision.load_id.is_some());
            }
        }
        // The undo of a load that has left the history may have kept a file for this load's sake alone.
        for (file, named) in
            revision.forgotten_files.iter().filter(|_| revision.undone_load.is_some()).counts()
        {
            let Some((count, has_older)) = others.get_mut(file) else { continue };
            let is_later = revision.version > load.version;
            let is_kept = revision.files.contains_key(file);
            *has_older = is_kept && (named == 1 || named - 1 != *count + usize::from(is_later));
            if is_later && *has_older {
                return Err(too_late(&format!(
                    "another load of {file} is older than the history that is kept"
                )));
            } else if is_later && is_kept {
                wanted.remove(file);
                wanted.extend(before.get(file).filter(|_| *count > 0).map(|it| (file.clone(), it.clone())));
            }
        }
    }
    if let Some((file, id)) = doubled {
        let why = format!("the rows of {file} would come back, and load {id} has brought that file again");
        return Err(in_the_way(&why));
    }

    let differing =
        current.keys().chain(wanted.keys()).filter(|file| current.get(*file) != wanted.get(*file));
    let touched: BTreeSet<_> = differing.chain(load.files.keys()).cloned().collect();
    let remembered =
        touched.iter().filter_map(|file| Some((file.clone(), wanted.get(file)?.clone()))).collect();
    let known = others.into_iter().filter(|(_, (_, has_older))| !has_older);
    let again = known.flat_map(|(file, (count, _))| std::iter::repeat_n(file.clone(), count));
    Ok(FileChanges { forgotten: touched.into_iter().chain(again).collect(), remembered })
}

/// A load that follows its source names all the source's files, and brings only the rows that differ from those of the files
/// before. Without this load the table would then pass for complete, and lack its rows.
fn require_none_built_on(load: &Revision, revisions: &[Arc<Revision>]) -> Result<()> {
    let has_files = !load.files.is_empty() || !load.forgotten_files.is_empty();
    let later = standing(revisions).into_iter().filter(|it| has_files && it.version > load.version);
    let mut loads = later.filter(|it| !it.forgotten_files.is_empty()).take_while(|it| !empties_the_table(it));
    match loads.find_map(|it| it.load_id.clone()) {
        Some(id) => {
            Err(in_the_way(&format!("load {id} has brought only what its source changed afterwards")))
        }
        None => Ok(()),
    }
}

/// The entries of the record that change if the table becomes this. What loads have found of a column goes by its place.
pub(crate) fn after_altering(table: &Table, becomes: &Definition) -> Vec<(String, String)> {
    let map = ColumnMap::between(&table.schema, &becomes.schema);
    let kept = map.iter().flat_map(ColumnMap::kept).map(|(_, earlier)| earlier).collect_vec();
    if kept.len() == table.schema.fields().len() {
        return Vec::new();
    }
    let changed = |(file, version): (&String, &String)| {
        Some((file.clone(), Findings::of_kept(version, &table.schema, &kept))).filter(|it| it.1 != *version)
    };
    table.provenance.files.iter().filter_map(changed).collect()
}

#[cfg(test)]
mod tests {
    use ballpark_error::Code;

    use super::*;

    #[test]
    fn a_file_that_was_loaded_twice_does_not_outlast_both_loads() {
        let had = Provenance { files: [("a.csv", "1")].into_iter().collect(), ..Provenance::default() };
        let of_file = |version| Revision { version, files: had.files.clone(), ..Revision::default() };
        let load = |version, id: &str| Arc::new(Revision { load_id: Some(id.into()), ..of_file(version) });
        let undo = |changes: FileChanges| {
            Arc::new(Revision {
                undone_load: Some("first".into()),
                forgotten_files: changes.forgotten,
                ..of_file(3)
            })
        };
        let (first, second, nothing) = (load(1, "first"), load(2, "second"), Provenance::default());
        let both = [first.clone(), second.clone()];
        let revisions = [first.clone(), second.clone(), undo(without(&first, &nothing, &both).unwrap())];

        // The first load may have left the history or not.
        for (oldest, revisions) in [(&nothing, &revisions[..]), (&had, &revisions[1..])] {
            let changes = without(&second, oldest, revisions).unwrap();
            assert!(changes.forgotten == ["a.csv"] && changes.remembered.is_empty());
        }
        // A third load came before both, and its version of the file is no longer known.
        let revisions = [second.clone(), undo(without(&first, &had, &both).unwrap())];
        assert!(without(&second, &had, &revisions).is_err_and(|error| error.code == Code::CannotUndo));
    }
}
