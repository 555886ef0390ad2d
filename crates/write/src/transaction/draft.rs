//! What a transaction has added and not yet committed. Nothing here does any I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use ballpark_catalog::{AccessChange, Change, Definition, Placed, Provenance, Snapshot, View};
use ballpark_error::{Code, Error, Result};
use ballpark_replication::ingest::{Added, Spared};
use ballpark_sql::views;
use ballpark_storage::SegmentId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lasting::{Deferred, Lasting};
use crate::access::{Caller, Sources, Writer};

/// Its clones are the same draft.
#[derive(Clone, Default)]
pub struct Draft(Arc<Mutex<State>>);

/// Those that have been given rows.
#[derive(Default)]
pub struct OpenDrafts(Mutex<Vec<Weak<Mutex<State>>>>);

impl OpenDrafts {
    pub fn add(&self, draft: &Draft) {
        let (mut open, draft) = (self.0.lock(), Arc::downgrade(&draft.0));
        open.retain(|it| it.strong_count() > 0 && !it.ptr_eq(&draft));
        open.push(draft);
    }

    pub fn list(&self) -> Vec<Draft> {
        let open = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        open.into_iter().map(Draft).filter(|draft| !draft.is_empty()).collect()
    }
}

#[derive(Default)]
struct State {
    tables: Vec<Written>,
    views: Vec<NewView>,
    last: Option<Deferred>,
    sources: Sources,
    /// They keep the sweep from its files.
    spared: Vec<Spared>,
    has_committed: bool,
    /// It is drawn anew whenever its rows change.
    edition: u64,
}

struct NewView {
    name: String,
    view: View,
    or_replace: bool,
}

/// A table that the transaction has made, or has added rows to.
struct Written {
    id: u64,
    table: Definition,
    is_new: bool,
    /// What records its owner, if it is new.
    owner: Option<Change>,
    /// It was made with IF NOT EXISTS and has only been added to, so one like it that somebody else makes will do as well.
    yields: bool,
    /// The segments that it was made with, and their digest. If it yields, they are not added.
    first_rows: (Vec<SegmentId>, u128),
    load_id: String,
    segments: Vec<Placed>,
    digest: u128,
    closing: Vec<AccessChange>,
    /// The readers that its name had when `closing` was worked out.
    readers: Option<BTreeSet<String>>,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        let state = self.0.lock();
        state.tables.is_empty() && state.views.is_empty() && state.last.is_none()
    }

    /// Of the tables and views that it would change.
    pub fn names(&self) -> Vec<String> {
        let state = self.0.lock();
        state
            .tables
            .iter()
            .map(|it| &it.table.name)
            .chain(state.views.iter().map(|it| &it.name))
            .cloned()
            .collect()
    }

    /// Whether some change of its transaction has taken effect.
    pub fn has_committed(&self) -> bool {
        self.0.lock().has_committed
    }

    pub(crate) fn mark_committed(&self) {
        *self.0.lock() = State { has_committed: true, ..State::default() };
    }

    /// The change is made at the commit, and fails unless it is then of so many rows.
    pub fn defer(&self, change: Lasting, writer: &Writer, rows: u64) {
        self.0.lock().last = Some(Deferred { change, writer: writer.without_transaction(), rows });
    }

    pub(super) fn take_deferred(&self) -> Option<Deferred> {
        self.0.lock().last.take()
    }

    pub fn has_made(&self, table_id: u64) -> bool {
        self.0.lock().tables.iter().any(|it| it.is_new && it.id == table_id)
    }

    pub fn create_table(&self, id: u64, table: Definition, maker: &Caller, if_not_exists: bool) {
        let owner = maker.as_owner(&table.name, id);
        let made = Written { is_new: true, owner, yields: if_not_exists, ..Written::new(id, table) };
        self.0.lock().tables.push(made);
    }

    /// Of one that CREATE TABLE IF NOT EXISTS .. AS has just made.
    pub fn let_yield(&self, name: &str) {
        for made in self.0.lock().tables.iter_mut().filter(|it| it.is_new && it.table.name == name) {
            made.yields = true;
            made.first_rows = (made.segments.iter().map(|it| it.info.id).collect(), made.digest);
        }
    }

    /// CREATE OR REPLACE, of one that it has made. The grants that close it stay, since its new rows may be made of the old.
    pub fn empty_table(&self, id: u64, becomes: &Definition) {
        let mut state = self.0.lock();
        let written = state.written(id, becomes);
        (written.table, written.yields, written.digest) = (becomes.clone(), false, 0);
        written.segments.clear();
    }

    /// Of one that it has made.
    pub fn drop_table(&self, id: u64) {
        self.0.lock().tables.retain(|it| it.id != id);
    }

    pub fn create_view(&self, name: &str, view: &View, or_replace: bool) {
        let mut state = self.0.lock();
        // The view may name their ids.
        state.tables.iter_mut().for_each(|it| it.yields = false);
        state.views.push(NewView { name: name.into(), view: view.clone(), or_replace });
    }

    /// Puts segments in the place of some of its own, or of none.
    pub fn add(&self, id: u64, table: &Definition, added: Added, removed: &[SegmentId]) {
        let mut state = self.0.lock();
        state.spared.push(added.spared);
        state.edition = rand::random();
        let written = state.written(id, table);
        // Its first rows could no longer be told from the rest. And another's table might be open to more readers.
        written.yields &=
            !removed.iter().any(|id| written.first_rows.0.contains(id)) && written.closing.is_empty();
        written.segments.retain(|it| !removed.contains(&it.info.id));
        written.segments.extend(added.segments);
        written.digest = written.digest.wrapping_add(added.digest);
    }

    /// Of a table that it has made.
    pub fn correct(&self, id: u64, becomes: &Definition, added: Added, removed: &[SegmentId]) {
        self.add(id, becomes, added, removed);
        let mut state = self.0.lock();
        let written = state.written(id, becomes);
        (written.table, written.yields) = (becomes.clone(), false);
    }

    /// Changes the table's grants, as they are in `planned_on`.
    pub fn close(&self, id: u64, table: &Definition, closing: &[AccessChange], planned_on: &Snapshot) {
        let mut state = self.0.lock();
        let written = state.written(id, table);
        written.closing.extend_from_slice(closing);
        written.readers.get_or_insert_with(|| planned_on.access.readers_of(&table.name).clone());
    }

    pub fn note_sources(&self, sources: &Sources) {
        let mut state = self.0.lock();
        state.sources.add(sources);
        for copied in state.tables.iter_mut().filter(|it| sources.contains(&it.table.name)) {
            copied.yields &= copied.first_rows.0.is_empty();
        }
    }

    /// Nobody who alters a table can know of its views. This plans them.
    pub(super) fn require_same_meanings(&self, shared: &Snapshot) -> Result<()> {
        let own = self.laid_over(shared)?;
        let has_changed = |view| views::bind(view, &own).is_ok_and(|binding| binding.meaning != view.meaning);
        match self.names().into_iter().find(|name| own.views.get(name).is_some_and(has_changed)) {
            Some(name) => Err(overtaken(Error::user(
                Code::Overtaken,
                format!("the view {name} has come to mean other columns"),
            ))),
            None => Ok(()),
        }
    }

    /// Those that it has made or added to, with their ids.
    pub(super) fn tables(&self) -> Vec<(u64, Definition)> {
        self.0.lock().tables.iter().map(|it| (it.id, it.table.clone())).collect()
    }

    /// Of those segments that it still has.
    pub(super) fn note_copies(&self, placed: Vec<Placed>) {
        let mut copies = BTreeMap::from_iter(placed.into_iter().map(|it| (it.info.id, it.copies)));
        for own in self.0.lock().tables.iter_mut().flat_map(|it| &mut it.segments) {
            if let Some(copies) = copies.remove(&own.info.id) {
                own.copies = copies;
            }
        }
    }

    pub(crate) fn segments_of(&self, id: u64, is_wanted: impl Fn(&Placed) -> bool) -> Vec<Placed> {
        let state = self.0.lock();
        let segments = state.tables.iter().filter(|it| it.id == id).flat_map(|it| &it.segments);
        segments.filter(|it| is_wanted(it)).cloned().collect()
    }

    /// The table, the segments and the id of each load among its [`Self::changes`].
    pub(super) fn loads(&self) -> Vec<(Definition, Vec<Placed>, String)> {
        let state = self.0.lock();
        let loads = state.tables.iter().filter(|it| !it.segments.is_empty());
        loads.map(|it| (it.table.clone(), it.segments.clone(), it.load_id.clone())).collect()
    }

    /// What would commit it. Fails if somebody else's change stands in its way.
    pub(super) fn changes(&self, shared: &Snapshot) -> Result<Vec<Change>> {
        let (mut state, mut changes) = (self.0.lock(), Vec::new());
        state.sources.require_same_readers(shared).map_err(overtaken)?;
        for written in &mut state.tables {
            written.fit_to(shared)?;
            changes.extend(written.changes(shared.version));
        }
        for NewView { name, view, or_replace } in &state.views {
            if !(*or_replace && shared.views.contains_key(name)) {
                shared.require_unused(name).map_err(overtaken)?;
            }
            changes.push(Change::CreateView {
                name: name.clone(),
                view: view.clone(),
                or_replace: *or_replace,
            });
        }
        Ok(changes)
    }

    /// It has the version of `shared`, whose files a reader of it needs.
    pub(super) fn laid_over(&self, shared: &Snapshot) -> Result<Snapshot> {
        if self.0.lock().last.is_some() {
            let message = "the change before this statement must end its batch; send it by itself, or last";
            return Err(Error::user(Code::Unsupported, message));
        }
        let (mut own, edition) = (shared.clone(), self.0.lock().edition);
        for change in self.changes(shared)? {
            own.amend(&change);
            // Workers keep what they have made of a table by its mark, and the load's own mark may yet stand for other rows.
            if let Change::Load { table, .. } = change {
                let mark = xxh3_64_with_seed(&shared.mark_of(&table.name).to_le_bytes(), edition);
                Arc::make_mut(&mut own.tables[&table.name]).last_loads[0] = mark;
            }
        }
        Ok(own)
    }
}

impl State {
    fn written(&mut self, id: u64, table: &Definition) -> &mut Written {
        let at = self.tables.iter().position(|it| it.id == id).unwrap_or_else(|| {
            self.tables.push(Written::new(id, table.clone()));
            self.tables.len() - 1
        });
        &mut self.tables[at]
    }
}

impl Written {
    fn new(id: u64, table: Definition) -> Self {
        let (is_new, owner, yields, first_rows, segments, digest, closing, readers) = Default::default();
        Self {
            id,
            table,
            is_new,
            owner,
            yields,
            first_rows,
            load_id: uuid::Uuid::new_v4().to_string(),
            segments,
            digest,
            closing,
            readers,
        }
    }

    fn fit_to(&mut self, shared: &Snapshot) -> Result<()> {
        let name = &self.table.name;
        let alike = shared.tables.get(name).filter(|it| it.definition() == self.table);
        if let Some(theirs) = alike.filter(|_| self.yields) {
            (self.id, self.is_new, self.yields) = (theirs.id, false, false);
            let (first, digest) = std::mem::take(&mut self.first_rows);
            self.segments.retain(|it| !first.contains(&it.info.id));
            (self.digest, self.closing, self.readers) = (self.digest.wrapping_sub(digest), Vec::new(), None);
        }
        if self.is_new {
            shared.require_unused(name).map_err(overtaken)?;
        } else if alike.is_none_or(|it| it.id != self.id) {
            return Err(overtaken(Error::user(
                Code::TableChanged,
                format!("table {name} was dropped, renamed or altered"),
            )));
        }
        if self.readers.as_ref().is_some_and(|readers| readers != shared.access.readers_of(name)) {
            return Err(overtaken(Error::user(
                Code::TableChanged,
                format!("the grants of {name} were changed"),
            )));
        }
        Ok(())
    }

    fn changes(&self, begun: u64) -> impl Iterator<Item = Change> {
        let creation = self.is_new.then(|| Change::CreateReserved { id: self.id, table: self.table.clone() });
        let load = (!self.segments.is_empty()).then(|| Change::Load {
            table: self.table.clone(),
            table_id: Some(self.id),
            load_id: Some(self.load_id.clone()),
            begun,
            segments: self.segments.clone(),
            provenance: Provenance { digest: self.digest, ..Provenance::default() },
            new_files_only: false,
            files_seen: None,
            keys_checked_at: None,
            refreshes: Vec::new(),
        });
        let owner = self.owner.clone().filter(|_| self.is_new);
        self.closing.iter().cloned().map(Change::Access).chain(creation).chain(owner).chain(load)
    }
}

fn overtaken(why: Error) -> Error {
    why.during("somebody else's change came first, so this transaction can change nothing")
}
