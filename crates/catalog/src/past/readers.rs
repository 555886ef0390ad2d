//! Who could read a table when each of its versions ended. A grant shares the table as it then is, and so must not open the
//! rows and columns that were deleted before it.

use ballpark_error::{Code, Error, Result};
use imbl::OrdMap;

use super::{Action, Past, Timeline};
use crate::{Grantees, PUBLIC, Snapshot, personal_schema_of};

/// By a version that changed a table's readers, those that it had until then. It is empty while they stay the same.
pub(crate) type FormerReaders = OrdMap<u64, Grantees>;

impl Past {
    /// By table id.
    pub(crate) fn former_readers(&self) -> Vec<(u64, &FormerReaders)> {
        let all = self.timelines.iter().map(|(id, it)| (*id, &it.former_readers));
        all.filter(|(_, readers)| !readers.is_empty()).collect()
    }

    pub(crate) fn restore_former_readers(&mut self, all: Vec<(u64, FormerReaders)>) {
        for (id, readers) in all {
            if let Some(timeline) = self.timelines.get_mut(&id) {
                timeline.former_readers = readers;
            }
        }
    }
}

impl Timeline {
    /// The first entry that may have taken away anything of the version that this one made.
    fn first_removal_after(&self, made: u64) -> Option<u64> {
        let mut since = self.earlier.iter().skip_while(|it| it.made.version < made).peekable();
        while let Some(earlier) = since.next() {
            let next_kept = since.peek().map_or(&self.last, |it| &it.made);
            if earlier.ended.action != Action::Insert || earlier.ended.version != next_kept.version {
                return Some(earlier.ended.version);
            }
        }
        None
    }
}

impl Snapshot {
    /// Follows the entry that has made this snapshot of the one `before`, once the timelines have.
    pub(super) fn keep_former_readers(&mut self, before: &Self) {
        let changed = self.past.timelines.iter().filter_map(|(id, timeline)| {
            let ended = timeline.earlier.back()?.ended.version;
            let then = before.access.readers_of(timeline.name_at(before.version));
            let is_noted = timeline.former_readers.get_next(&ended).is_some();
            (!is_noted && then != self.access.readers_of(&timeline.name)).then(|| (*id, then.clone()))
        });
        for (id, then) in Vec::from_iter(changed) {
            self.past.timelines[&id].former_readers.insert(self.version, then);
        }
    }

    /// Of the version that the entry `made`, for a viewer who may read the table now.
    pub(super) fn require_former_reader(&self, name: &str, timeline: &Timeline, made: u64) -> Result<()> {
        let Some((viewer, who)) = self.viewer().zip(self.limited_viewer()) else { return Ok(()) };
        let removal = timeline.first_removal_after(made).filter(|_| personal_schema_of(name).is_none());
        match removal.and_then(|version| timeline.former_readers.get_next(&version)) {
            Some((_, then)) if !then.contains(PUBLIC) && then.is_disjoint(&viewer.grantees()) => {
                let what = format!("{who} may not read that version of {}", self.shown_name(name));
                let why = "rows or columns of it may have been deleted before they were granted the table";
                Err(Error::user(Code::Forbidden, format!("{what}: {why}; an admin can read it")))
            }
            _ => Ok(()),
        }
    }
}
