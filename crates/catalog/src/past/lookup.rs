//! Which table a name meant at some moment, and who may see that.
//!
//! Rights are those of the present. Whoever may read a table may read its earlier versions, but for what was deleted before
//! their grant. Grants go by name, and a name's
//! grants may be meant for a new table, so one that has been dropped or replaced is seen only by those who could have dropped it.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};

use super::{Action, Event, Timeline};
use crate::{Snapshot, Table, is_personal_to, personal_schema_of};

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
    pub(super) fn follows(self, event: &Event) -> bool {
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

    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        let earlier = self.earlier.iter().filter_map(|it| it.delta.definition());
        std::iter::once(&*self.name).chain(earlier.map(|it| &*it.name))
    }

    pub(super) fn has_been_called(&self, name: &str) -> bool {
        self.names().any(|it| it == name)
    }

    /// Whether a version seems to come before this moment, and an older one after it. Only a wrong clock does that.
    fn is_in_doubt(&self, moment: Moment) -> bool {
        let kept = self.earlier.iter().flat_map(|it| [&it.made, &it.ended]).chain([&self.last]);
        let mut later = kept.skip_while(|event| moment.follows(event));
        matches!(moment, Moment::Time(_)) && later.any(|event| moment.follows(event))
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
    /// those that were dropped or renamed, the latest first.
    fn timelines_of(&self, name: &str) -> Result<Vec<(u64, &Timeline)>> {
        self.require_read(name)?;
        if self.views.contains_key(name) {
            let message = format!("{name} is a view, and has no versions; ask for those of its tables");
            return Err(Error::user(Code::Unsupported, message));
        }
        let present = self.tables.get(name).and_then(|table| Some((table.id, self.past.of(table.id)?)));
        let is_seen = |it: &Timeline| match it.is_dropped() {
            true => self.may_see_dropped(it, name),
            false => self.have_same_readers(name, &it.name),
        };
        let mut former = Vec::from_iter(self.former_bearers(name).filter(|(_, it)| is_seen(it)));
        former.sort_by_key(|(_, it)| std::cmp::Reverse(it.last.version));
        if present.is_none() && former.is_empty() {
            self.table(name)?;
            return Err(Error::user(Code::Unsupported, format!("no versions of {name} are kept")));
        }
        Ok(present.into_iter().chain(former).collect())
    }

    fn former_bearers(&self, name: &str) -> impl Iterator<Item = (u64, &Timeline)> {
        let all = self.past.timelines.iter().map(|(id, it)| (*id, it));
        all.filter(move |(_, it)| (it.is_dropped() || *it.name != *name) && it.has_been_called(name))
    }

    /// All that follows from a query's grants goes by the name that it gives, so only then may one name stand for another.
    fn have_same_readers(&self, name: &str, other: &str) -> bool {
        let access = self.latest_access();
        personal_schema_of(name) == personal_schema_of(other)
            && access.readers_of(name) == access.readers_of(other)
    }

    /// Whether a table goes by its present name at the times when it had another, since that name has meant no other.
    fn is_only_bearer(&self, name: &str, timeline: &Timeline) -> bool {
        !timeline.is_dropped()
            && *timeline.name == *name
            && !timeline.notes.has_used_name
            && self.former_bearers(name).next().is_none()
    }

    /// Whether the table of this name has taken it over from another, of which it may be a copy.
    pub fn is_successor(&self, name: &str) -> bool {
        let timeline = self.tables.get(name).and_then(|table| self.past.of(table.id));
        timeline.is_some_and(|it| !self.is_only_bearer(name, it))
    }

    /// The changes that made the versions which this name finds, and any that dropped its table. The newest comes first.
    pub fn history_of(&self, name: &str) -> Result<Vec<&Event>> {
        let mut events = Vec::new();
        for (_, timeline) in self.timelines_of(name)? {
            let is_all = self.is_only_bearer(name, timeline) || timeline.names().all(|it| it == name);
            let had_name =
                |it: &&Event| timeline.name_at(it.version - u64::from(it.action == Action::Drop)) == name;
            events.extend(timeline.events().filter(|it| is_all || had_name(it)));
        }
        // A table that is replaced is dropped in the same entry.
        events.sort_by_key(|event| (std::cmp::Reverse(event.version), event.action == Action::Drop));
        events.dedup_by_key(|event| event.version);
        Ok(events)
    }

    /// `name` is one that it has had.
    pub fn may_see_dropped(&self, timeline: &Timeline, name: &str) -> bool {
        let Some(viewer) = self.viewer() else { return true };
        let is_theirs = |user| timeline.owner_when_dropped() == Some(user) || is_personal_to(name, user);
        viewer.limited_name().is_none_or(is_theirs)
            && [name, &timeline.name].iter().all(|it| viewer.require_read(self.latest_access(), it).is_ok())
    }

    /// The version that this name then meant. A table that has been renamed is also found by its new name, if no other has had that.
    pub fn version_at(&self, name: &str, moment: Moment) -> Result<TableVersion> {
        if let Moment::Version(version) = moment
            && version > self.version
        {
            let message = format!("there is no version {version} yet; the newest is {}", self.version);
            return Err(Error::user(Code::BadRequest, message));
        }
        let (timelines, mut nearest) = (self.timelines_of(name)?, None);
        if timelines.iter().any(|(_, it)| it.is_in_doubt(moment)) {
            let name = self.shown_name(name);
            let message = format!(
                "a clock was wrong around that time, so it names no one version of {name}; give one that DESCRIBE HISTORY {name} lists"
            );
            return Err(Error::user(Code::NotFound, message));
        }
        for (table_id, timeline) in timelines {
            // A table that has had several names may have had another one then.
            let is_meant = timeline.names().all(|it| it == name) || self.is_only_bearer(name, timeline);
            match timeline.made_by(moment) {
                Ok(made) if is_meant || timeline.name_at(made.version) == name => {
                    self.require_former_reader(name, timeline, made.version)?;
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
        let last = self.past.last_dropped(name).filter(|(_, it)| self.may_see_dropped(it, name));
        let kept = last.and_then(|(table_id, timeline)| {
            let earlier = timeline.earlier.back().filter(|it| it.ended.version == timeline.last.version)?;
            Some(TableVersion { table_id, version: earlier.made.version })
        });
        kept.ok_or_else(|| {
            let whose = if self.limited_viewer().is_some() { " of yours" } else { "" };
            let message = format!("no dropped table {}{whose} is kept", self.shown_name(name));
            Error::user(Code::NotFound, message)
        })
    }

    /// Whether a table that has been dropped or renamed, and whose versions can still be read, may have had this name.
    pub fn has_dropped(&self, name: &str) -> bool {
        !self.has_relation(name) && self.timelines_of(name).is_ok()
    }
}
