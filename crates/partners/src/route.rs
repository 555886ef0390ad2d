//! From a row to the slot of its partner, through a chain of joins.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_execute::Remembered;
use ballpark_storage::Rows;

use crate::column::Column;
use crate::join_index;
use crate::keys::{KeyColumns, KeySpace, Slots};

pub struct Route {
    /// Random. The rows that have been taken along it remember their slots under this.
    id: u64,
    step: Step,
}

enum Step {
    Root(Root),
    /// The route to the parent, and the parent's column that has this partner's slots.
    Link(Arc<Route>, Arc<Column>),
}

/// The first join of a chain, whose key is in the rows themselves.
pub struct Root {
    pub key: KeyColumns,
    pub space: Arc<KeySpace>,
    /// Those that the key space had when this was made.
    pub slots: Slots,
    pub indexes: Remembered,
}

impl Root {
    pub fn new(key: KeyColumns, space: Arc<KeySpace>, indexes: Remembered) -> Self {
        Self { key, slots: space.slots(), space, indexes }
    }

    /// With the slots that have been given out since.
    pub fn renewed(&self) -> Self {
        Self::new(self.key.clone(), self.space.clone(), self.indexes.clone())
    }

    pub fn find(&self, rows: &Rows) -> Result<Vec<u32>> {
        // A derived key changes with its source, so an index of it would not last.
        let is_stored =
            || rows.segments().all(|(it, _)| self.key.columns().all(|at| it.derived(at).is_none()));
        match self.slots.has_window() || !is_stored() {
            true => self.slots.find(&self.key, rows),
            false => join_index::find(&self.indexes, (self.space.id, &self.slots), &self.key, rows),
        }
    }
}

impl Route {
    pub fn from(root: Root) -> Arc<Self> {
        Arc::new(Self { id: rand::random(), step: Step::Root(root) })
    }

    pub fn through(self: &Arc<Self>, link: Arc<Column>) -> Arc<Self> {
        Arc::new(Self { id: rand::random(), step: Step::Link(self.clone(), link) })
    }

    pub fn root(&self) -> &Root {
        match &self.step {
            Step::Root(root) => root,
            Step::Link(parent, _) => parent.root(),
        }
    }

    /// Its links, from the root on.
    pub fn links(&self) -> Vec<Arc<Column>> {
        match &self.step {
            Step::Root(_) => Vec::new(),
            Step::Link(parent, link) => [parent.links(), vec![link.clone()]].concat(),
        }
    }

    /// Each row's slot in the first partner.
    pub fn first_slots(&self, rows: &Rows) -> Result<Arc<Vec<u32>>> {
        match &self.step {
            Step::Root(_) => self.slots(rows),
            Step::Link(parent, _) => parent.first_slots(rows),
        }
    }

    /// Each row's slot. Whether a partner fills it is for the partner's columns to say.
    pub fn slots(&self, rows: &Rows) -> Result<Arc<Vec<u32>>> {
        rows.memo(self.id, || match &self.step {
            Step::Root(root) => root.find(rows),
            Step::Link(parent, link) => Ok(link.follow(&parent.slots(rows)?)),
        })
    }
}
