//! Which table a name meant at some moment, and who may see that.
//!
//! Rights are those of the present. Whoever may read a table may read its earlier versions. Grants go by name, and a name's
//! grants may be meant for a new table, so one that has been dropped or replaced is seen only by those who could have dropped it.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};

use super::{Action, Event, Timeline};
use crate::{Snapshot, Table, is_personal_to};

const MARK: &str = " (as of version ";

#[derive(Clone, Copy, Debug)]
pub enum Moment {
    Version(u64),
    /// Since 1970.
    Time(Duration),
}

/// Names one version of one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct TableVersion {
    pub table_id: u64,
    /// Of the entry that made it.
    pub version: u64,
}

/// Whether a plan's table is an earlier version of one. No worker follows its changes, and nothing is laid out for it.
pub fn is_earlier_version(name: &str) -> bool {
    without_version(name) != name
}

pub fn without_version(name: &str) -> &str {
    name.rsplit_once(MARK).filter(|_| name.ends_with(')')).map_or(name, |(name, _)| name)
}

impl Moment {
    fn follows(self, event: &Event) -> bool {
        match self {
            Self::Version(version) => event.version <= version,
            Self::Time(time) => event.stamp.time <= time,
        }
    }
}

impl Timeline {
    /// What made the version that the table had then. If that is not kept, the error has what ended the last before it that is.
    fn made_by(&self, moment: Moment) -> Result<&Event, Option<&Event>> {
        if moment.follows(&self.last) {
            return if self.is_dropped() { Err(Some(&self.last)) } else { Ok(&self.last) };
        }
        if let Some([dropped, _]) =
            self.absences.iter().find(|[from, to]| moment.follows(from) && !moment.follows(to))
        {
            return Err(Some(dropped));
        }
        let earlier = self.earlier.iter().rfind(|earlier| moment.follows(&earlier.made)).ok_or(None)?;
        if moment.follows(&earlier.ended) { Err(Some(&earlier.ended)) } else { Ok(&earlier.made) }
    }

    /// The place among the earlier versions of the one that this entry made. The present one comes after them all.
    fn place_of(&self, version: u64) -> Option<usize> {
        match self.earlier.binary_search_by_key(&version, |earlier| earlier.made.version) {
            Ok(place) => Some(place),
            Err(_) => (version == self.last.version && !self.is_dropped()).then_some(self.earlier.len()),
        }
    }

    pub(super) fn name_at(&self, version: u64) -> &str {
        let later = self.earlier.iter().skip_while(|earlier| earlier.ended.version <= version);
        later.filter_map(|it| it.delta.definition()).next().map_or(&self.name, |it| &it.name)
    }

    fn has_only_been_called(&self, name: &str) -> bool {
        self.earlier.iter().filter_map(|it| it.delta.definition()).all(|it| it.name == name)
    }

    /// The version that this entry made, under this id.
    pub(super) fn table_at(&self, version: u64, id: u64) -> Option<Table> {
        let mut since = self.earlier.iter().skip(self.place_of(version)?);
        let Some(first) = since.next() else {
            return Some(Table { id, ..Table::clone(self.present.as_ref()?) });
        };
        let mut delta = first.delta.clone();
        since.for_each(|later| delta.begin_after(&later.delta));
        delta.applied_to(self.present.as_deref(), id)
    }

    pub fn owner_when_dropped(&self) -> Option<&str> {
        self.dropped.as_ref()?.owner.as_deref()
    }
}

impl Snapshot {
    /// The tables that this name may have meant and that the viewer may see, with their ids: the one that bears it, and then
    /// those that were dropped, the latest first.
    pub fn timelines_of(&self, name: &str) -> Result<Vec<(u64, &Timeline)>> {
        self.require_read(name)?;
        if self.views.contains_key(name) {
            let message = format!("{name} is a view, and has no versions; ask for those of its tables");
            return Err(Error::user(Code::Unsupported, message));
        }
        let present = self.tables.get(name).and_then(|table| Some((table.id, self.past.of(table.id)?)));
        let bore_it = |it: &Timeline| {
            *it.name == *name
                || it.earlier.iter().filter_map(|it| it.delta.definition()).any(|it| it.name == name)
        };
        let dropped = self.past.timelines.iter().filter(|(_, it)| it.is_dropped() && bore_it(it));
        let seen = dropped.filter(|(_, it)| self.may_see_dropped(it, name));
        let mut dropped = Vec::from_iter(seen.map(|(id, it)| (*id, it)));
        dropped.sort_by_key(|(_, it)| std::cmp::Reverse(it.last.version));
        if present.is_none() && dropped.is_empty() {
            self.table(name)?;
            return Err(Error::user(Code::Unsupported, format!("no versions of {name} are kept")));
        }
        Ok(present.into_iter().chain(dropped).collect())
    }

    /// `name` is one that it has had.
    pub fn may_see_dropped(&self, timeline: &Timeline, name: &str) -> bool {
        let Some(viewer) = self.viewer() else { return true };
        let is_theirs = |user| timeline.owner_when_dropped() == Some(user) || is_personal_to(name, user);
        viewer.limited_name().is_none_or(is_theirs)
            && [name, &timeline.name].iter().all(|it| viewer.require_read(self.latest_access(), it).is_ok())
    }

    /// The version that the table of this name had then. If that table is younger, it is of the one that then had the name.
    pub fn version_at(&self, name: &str, moment: Moment) -> Result<TableVersion> {
        if let Moment::Version(version) = moment
            && version > self.version
        {
            let message = format!("there is no version {version} yet; the newest is {}", self.version);
            return Err(Error::user(Code::BadRequest, message));
        }
        let mut nearest = None;
        for (table_id, timeline) in self.timelines_of(name)? {
            // A dropped table that has had several names may have had another one then.
            let is_meant = !timeline.is_dropped() || timeline.has_only_been_called(name);
            match timeline.made_by(moment) {
                Ok(made) if !timeline.is_dropped() || timeline.name_at(made.version) == name => {
                    return Ok(TableVersion { table_id, version: made.version });
                }
                Err(Some(ended)) if ended.action != Action::Drop && is_meant => {
                    let after = timeline.events().filter(|it| it.version >= ended.version).last();
                    nearest = after.map(|after| (ended.version - 1, after.version));
                    break;
                }
                // The table was there, and no other may be read in its place.
                Err(None) if moment.follows(&timeline.began) && is_meant => break,
                _ => {}
            }
        }
        let (name, when) = (
            self.shown_name(name),
            match moment {
                Moment::Version(version) => format!("version {version}"),
                Moment::Time(_) => "that time".into(),
            },
        );
        let what = match nearest {
            Some((before, after)) => {
                format!(
                    "{name} as of {when} is no longer kept; the nearest versions are {before} and {after}"
                )
            }
            None => format!("{name} as of {when} is not kept, or there was no such table"),
        };
        Err(Error::user(Code::NotFound, format!("{what}; DESCRIBE HISTORY {name} lists the versions")))
    }

    /// For a query. Unless it is the present table, it has a name of its own, so that nothing takes one for the other.
    pub fn table_at(&self, name: &str, version: u64) -> Result<Arc<Table>> {
        let TableVersion { table_id, version } = self.version_at(name, Moment::Version(version))?;
        let timeline = &self.past.timelines[&table_id];
        if version == timeline.last.version
            && let Some(table) = self.tables.get(name)
            && timeline.present.as_ref().is_some_and(|present| Arc::ptr_eq(present, table))
        {
            return Ok(table.clone());
        }
        let table =
            timeline.table_at(version, table_id).ok_or_else(|| Error::bug("a version has no columns"))?;
        Ok(Arc::new(Table { name: format!("{name}{MARK}{version})"), retention: None, ..table }))
    }

    /// The last version of the table that was last dropped under this name.
    pub fn last_dropped(&self, name: &str) -> Result<TableVersion> {
        let dropped = self.past.timelines.iter().filter(|(_, it)| it.is_dropped() && *it.name == *name);
        let last =
            dropped.max_by_key(|(_, it)| it.last.version).filter(|(_, it)| self.may_see_dropped(it, name));
        let kept = last.and_then(|(&table_id, timeline)| {
            let earlier = timeline.earlier.back().filter(|it| it.ended.version == timeline.last.version)?;
            Some(TableVersion { table_id, version: earlier.made.version })
        });
        kept.ok_or_else(|| {
            let whose = if self.limited_viewer().is_some() { " of yours" } else { "" };
            let message = format!("no dropped table {}{whose} is kept", self.shown_name(name));
            Error::user(Code::NotFound, message)
        })
    }

    /// Whether a table that has been dropped, and whose versions can still be read, may have had this name.
    pub fn has_dropped(&self, name: &str) -> bool {
        !self.has_relation(name) && self.timelines_of(name).is_ok()
    }
}
