//! No copy, renaming or restore gives rows a reader whom they did not have.
//!
//! Grants go by name, so rows that come to lie under another name would get its readers. Whoever could read them before is their
//! *audience*, and [`is_within`] is the one test of a name against that. Where it fails, the name is first [narrowed], or the
//! change is refused.
//!
//! Rows are shared on purpose by a view, from the writer's own private tables, by a client that sends them, and by dbt.

use crate::access::Grantees;
use crate::names::owner_of;
use crate::{
    Access, AccessChange, Change, GROUP, PUBLIC, SchemaChange, Snapshot, Timeline, USER, all_tables_in,
    is_personal_to, tombstones_owner,
};
use ballpark_error::{Code, Error, Result};

/// dbt builds a model under its name and this, and then renames it. The model's grants say whom those rows are for.
const BEING_BUILT: &str = "__dbt_tmp";
/// It sets the last build aside under this.
const SET_ASIDE: &str = "__dbt_backup";
/// It cuts a model's name, so that it has no more characters with either.
const LONGEST_DBT_NAME: usize = 63;

/// Whether dbt makes this name of the model's and the suffix.
fn is_made_of(name: &str, model: &str, suffix: &str) -> bool {
    let is_cut = || name.split_once('.').map_or(name, |(_, table)| table).chars().count() == LONGEST_DBT_NAME;
    name.strip_suffix(suffix).is_some_and(|stem| stem == model || is_cut() && model.starts_with(stem))
}

pub fn is_set_aside_by_dbt(name: &str, model: &str) -> bool {
    is_made_of(name, model, SET_ASIDE)
}

/// A bare address is always that user, and any other bare name is at least that group.
fn reaches(audience: &Grantees, grantee: &str) -> bool {
    audience.contains(PUBLIC)
        || audience.contains(grantee)
        || match (grantee.strip_prefix(USER), grantee.strip_prefix(GROUP)) {
            (Some(user), _) => user.contains('@') && audience.contains(user),
            (_, Some(group)) => !group.contains('@') && audience.contains(group),
            _ => grantee.contains('@') && audience.contains(&format!("{USER}{grantee}")),
        }
}

/// Whether all these readers are of the audience, whatever groups anybody is in.
pub fn is_within(readers: &Grantees, audience: &Grantees) -> bool {
    readers.iter().all(|reader| reaches(audience, reader))
}

/// Those who are certainly of both.
pub fn narrowed(readers: &Grantees, audience: &Grantees) -> Grantees {
    if is_within(readers, audience) {
        return readers.clone();
    }
    let own = readers.iter().filter(|it| reaches(audience, it));
    own.chain(audience.iter().filter(|it| reaches(readers, it))).cloned().collect()
}

/// A table or view that a statement copies rows of.
pub struct Source {
    pub name: String,
    audience: Grantees,
}

impl Access {
    /// Its readers, or the owner of a personal table.
    pub fn audience_of(&self, name: &str) -> Grantees {
        owner_of(name).map_or_else(|| self.readers_of(name).clone(), |user| [format!("{USER}{user}")].into())
    }

    /// Whether a renaming would give a table or view another reader, as the grants stand.
    fn opens(&self, old: &str, new: &str) -> bool {
        let mut after = Self { saved: Vec::new(), ..self.clone() };
        after.follow_rename(old, new);
        let models = self.readers.keys().map(String::as_str).filter(|it| is_made_of(new, it, BEING_BUILT));
        let names = models.chain([new]);
        let is_built = is_made_of(old, new, BEING_BUILT) && !self.readers.contains_key(old);
        !is_built && names.into_iter().any(|it| !is_within(&after.audience_of(it), &self.audience_of(old)))
    }

    /// A table that is set aside, as `t` is to `t_old`, leaves its grants on that name, where no later REVOKE on `t` reaches them.
    /// So the next one narrows them. Any other name's grants may be meant for another table, and are left to an admin.
    fn narrowing_for(&self, old: &str, new: &str) -> Option<AccessChange> {
        let is_set_aside = new.starts_with(old) || is_set_aside_by_dbt(new, old);
        let narrowing = AccessChange::Narrow([(new.into(), self.audience_of(old))].into());
        // Some names go by the grants of another.
        (is_set_aside && self.opens(old, new) && !self.after(&narrowing).opens(old, new)).then_some(narrowing)
    }

    pub fn require_no_new_readers(&self, old: &str, new: &str) -> Result<()> {
        let is_sound = !self.opens(old, new) || self.narrowing_for(old, new).is_some();
        if is_sound { Ok(()) } else { Err(wider_name(old, new)) }
    }

    /// The changes that leave a new table only those of its name's readers who may read all its `sources`.
    pub fn closing_copy(&self, copy: &str, sources: &[Source]) -> Vec<AccessChange> {
        let before = self.readers_of(copy);
        let after = sources.iter().fold(before.clone(), |readers, it| narrowed(&readers, &it.audience));
        let changes = [(before - &after, false), (&after - before, true)].into_iter();
        let grant = |(grantees, may_read)| AccessChange::Grant {
            relations: vec![copy.into()],
            grantees: Vec::from_iter(grantees),
            may_read,
        };
        changes.filter(|(grantees, _)| !grantees.is_empty()).map(grant).collect()
    }
}

fn wider_name(old: &str, new: &str) -> Error {
    let what = format!("the name {new} has grants of its own, to some who may not read {old}");
    let advice = format!("revoke those, or grant them {old} first, as SHOW GRANTS has them");
    Error::user(Code::BadRequest, format!("{what}; {advice}"))
}

/// The old name and the new one.
fn renaming(part: &Change) -> Option<(&str, &str)> {
    match part {
        Change::Alter(it) if it.table.name != it.becomes.name => Some((&it.table.name, &it.becomes.name)),
        Change::Schema(SchemaChange::RenameView { from, to }) => Some((from, to)),
        _ => None,
    }
}

impl Snapshot {
    /// Of a whole entry, on the version that it lands on.
    pub(crate) fn require_nothing_opened(&self, entry: &Change) -> Result<()> {
        // Once the entry has changed grants itself, it is too late for a narrowing to come before it.
        let mut changed = None::<Access>;
        for part in entry.parts() {
            let access = changed.as_ref().unwrap_or(&self.access);
            match (part, renaming(part)) {
                (_, Some((old, new))) if changed.is_none() => access.require_no_new_readers(old, new)?,
                (_, Some((old, new))) if access.opens(old, new) => return Err(wider_name(old, new)),
                (Change::Revert(it), _)
                    if let Some(last) = self.past.of(it.to.table_id).map(Timeline::name) =>
                {
                    let is_sound = is_within(&access.audience_of(&it.name), &access.audience_of(last));
                    is_sound.then_some(()).ok_or_else(|| wider_name(last, &it.name))?
                }
                (Change::Access(change), _) if entry.parts().len() > 1 => {
                    changed = Some(access.after(change))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The change of grants that must land before this entry.
    pub(crate) fn grants_before(&self, entry: &Change) -> Option<AccessChange> {
        entry.parts().iter().find_map(|part| match part {
            Change::Schema(SchemaChange::Create { name, .. }) => self.keeping_dropped_out_of(name),
            Change::Access(AccessChange::Restore(backup)) => {
                backup.schemas().find_map(|it| self.keeping_dropped_out_of(it))
            }
            Change::Access(change) => self.access.setting_public_apart(change),
            _ => renaming(part).and_then(|(old, new)| self.access.narrowing_for(old, new)),
        })
    }

    /// A dropped table of `public` whose name has a dot would come back in a new schema of that name, and get its readers.
    /// So the name is given those that it has as its own.
    fn keeping_dropped_out_of(&self, schema: &str) -> Option<AccessChange> {
        let (access, prefix) = (&self.access, format!("{schema}."));
        let is_new = !access.readers.contains_key(&all_tables_in(schema));
        let would_open = |name: &&str| {
            let has_own = access.readers.contains_key(*name) || tombstones_owner(name).is_some();
            is_new
                && name.starts_with(&prefix)
                && !has_own
                && !is_within(&access.default_readers, access.readers_of(name))
        };
        let relations =
            Vec::from_iter(self.past.timelines().map(Timeline::name).filter(would_open).map(String::from));
        (!relations.is_empty()).then_some(AccessChange::Grant {
            relations,
            grantees: Vec::new(),
            may_read: false,
        })
    }

    /// What is kept of the table that has this id, or had it before a RESTORE.
    pub fn timeline_of(&self, id: u64) -> Option<&Timeline> {
        self.past.of(id).or_else(|| self.past.timelines().find(|it| it.former_ids().contains(&id)))
    }

    /// What binds the viewer's `copy` of these tables and views, and of earlier versions of the tables with these ids.
    pub fn sources(&self, copy: &str, names: impl IntoIterator<Item = String>, ids: &[u64]) -> Vec<Source> {
        let (access, viewer) = (self.latest_access(), self.viewer_name());
        let present = |name: String| Source { audience: access.audience_of(&name), name };
        // A table that was dropped or replaced is seen only by those who could bring it back, which they do under its own name.
        let earlier =
            |it: &Timeline| match it.is_dropped() && it.name() != copy && it.owner_when_dropped() != viewer {
                true => Source { name: it.name().into(), audience: Grantees::new() },
                false => present(it.name().into()),
            };
        let all =
            names.into_iter().map(present).chain(ids.iter().filter_map(|id| self.past.of(*id)).map(earlier));
        all.filter(|it| !self.is_viewers_own(&it.name) && !self.is_viewers_own(copy)).collect()
    }

    fn is_viewers_own(&self, name: &str) -> bool {
        self.viewer_name().is_some_and(|user| is_personal_to(name, user))
    }

    /// Whether somebody besides the viewer may read `copy`, and by its grants not `source`.
    pub fn has_other_readers(&self, copy: &str, source: &Source) -> bool {
        let is_viewer = |grantee: &str| {
            self.limited_viewer() == Some(grantee.strip_prefix(USER).unwrap_or(grantee))
                && self.viewer().is_some_and(|viewer| viewer.grantees().contains(grantee))
        };
        let mut readers = self.latest_access().audience_of(copy);
        readers.retain(|grantee| !is_viewer(grantee));
        !is_within(&readers, &source.audience)
    }
}
