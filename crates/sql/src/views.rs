//! A view is its SELECT, planned in the place of its name. Everything after that sees a subquery, so a view is estimated
//! just like the SQL that it stands for, unless its reader must be kept from the rest of its tables by a [`barrier`].

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use ballpark_catalog::{PUBLIC, PUBLIC_SCHEMA, Snapshot, Table, View, staged_for, stored_name};
use ballpark_error::{Code, Error, Result};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource};
use datafusion::sql::sqlparser::ast::{self, Visit as _};
use itertools::Itertools;

use super::library::Names;
use super::{barrier, bulk, meaning, parse, rules, versions};
use crate::limits::flow;
use crate::names::{normalize, parts_of, table_name};
use crate::visit::visit_relations;

const MOST_DEPTH: usize = 8;
const MOST_USES: usize = 32;

/// The views that are being expanded. They can name each other twice over, or in a circle.
#[derive(Clone, Default)]
pub struct Expansions {
    depth: usize,
    uses: Rc<Cell<usize>>,
    innermost: Option<View>,
    /// Whether that one has named something that its reader may not read.
    has_lent: Rc<Cell<bool>>,
    /// What the names in that one stand for now. It is filled in as the view is planned.
    binding: Rc<RefCell<Binding>>,
}

#[derive(Default)]
pub struct Binding {
    /// See [`meaning`].
    pub meaning: Option<u64>,
    /// Those of each table and view that it names.
    pub columns: BTreeMap<String, Vec<String>>,
    /// Whether it names something, however indirectly, that has changed in a way that its own digest does not show.
    names_a_changed_one: bool,
    /// The names in its tables that have been given to other columns.
    reused: meaning::Reused,
    /// The views that it reads, however indirectly.
    views: BTreeSet<String>,
}

impl Binding {
    /// Whether the view has come to mean other columns than it was made with.
    fn has_changed(&self, view: &View) -> bool {
        self.names_a_changed_one || view.meaning.zip(self.meaning).is_some_and(|(then, now)| then != now)
    }
}

impl Expansions {
    pub fn uses(&self) -> usize {
        self.uses.get()
    }

    /// Before a statement is planned again.
    pub fn forget_uses_after(&self, uses: usize) {
        self.uses.set(uses)
    }

    /// Every name in a query passes through here.
    pub fn require_read(&self, name: &str, snapshot: &Snapshot) -> Result<()> {
        let Err(refusal) = snapshot.require_read(name) else { return Ok(()) };
        match &self.innermost {
            // Its author may have another token, with more groups than this one.
            Some(view) if view.lender().is_some() && view.lender() == snapshot.limited_viewer() => {
                Err(refusal)
            }
            Some(view) if view.lends(name, snapshot) => {
                self.has_lent.set(true);
                Ok(())
            }
            Some(view) if view.author().is_none() => {
                let why = "its author is not known, so an admin must replace the view before it shares that";
                Err(Error { message: format!("{refusal}; {why}"), ..refusal })
            }
            _ => Err(refusal),
        }
    }

    pub fn expand(&self, name: &str, view: &View, snapshot: &Snapshot) -> Planned<Arc<dyn TableSource>> {
        self.uses.set(self.uses.get() + 1);
        if self.depth >= MOST_DEPTH || self.uses.get() > MOST_USES {
            let limits = format!("{MOST_DEPTH} views one inside another, or {MOST_USES} in all");
            return Err(Error::user(
                Code::TooLarge,
                format!("the query has over {limits}; does {name} name itself?"),
            )
            .into());
        }
        // Nested, since ORDER BY and OFFSET are prepared otherwise in a subquery.
        let statement = parse::view(&view.sql)?;
        let (depth, uses, has_lent) = (self.depth + 1, self.uses.clone(), Rc::<Cell<bool>>::default());
        let within = Self {
            depth,
            uses,
            innermost: Some(view.clone()),
            has_lent: has_lent.clone(),
            ..Self::default()
        };
        let plan = Names::within(Some(snapshot), within.clone()).plan(statement).map_err(|error| {
            // The message could name the columns, tables and views that are kept from the reader.
            let error = match has_lent.get() {
                true => {
                    let message = "it cannot be read as things now stand; an admin who reads it is told why";
                    Error { message: message.into(), ..error.into() }.into()
                }
                false => error,
            };
            match self.depth {
                0 => Error::from(error).during(format_args!("in the view {name}")).into(),
                _ => error,
            }
        });
        // What the nesting added is taken off again, so that the query's inputs keep the names that the view gave them.
        let plan = match plan? {
            LogicalPlan::Projection(all) => match all.input.as_ref() {
                LogicalPlan::SubqueryAlias(nested) => nested.input.as_ref().clone(),
                _ => LogicalPlan::Projection(all),
            },
            other => other,
        };
        let has_changed = within.binding.borrow().has_changed(view);
        self.binding.borrow_mut().names_a_changed_one |= has_changed;
        let mut views = within.binding.take().views;
        views.insert(name.into());
        self.binding.borrow_mut().views.extend(views.iter().cloned());
        if !has_lent.get() {
            return Ok(Arc::new(Expanded(plan)));
        }
        if has_changed {
            let why = "a name in it, or in a view under it, has come to mean another column";
            let view = if self.depth == 0 { format!("the view {name}") } else { "a view".into() };
            let message = format!("{view} shares nothing until an admin replaces it: {why}");
            return Err(Error::user(Code::Forbidden, message).into());
        }
        snapshot.require_unchanged_view(name, &views)?;
        Ok(Arc::new(Expanded(barrier::around(name, plan)?)))
    }

    /// A table or view as the innermost view sees it: without the columns that it has gained since that one was made.
    pub fn with_original_columns(
        &self,
        name: &str,
        source: Arc<dyn TableSource>,
        snapshot: &Snapshot,
    ) -> Planned<Arc<dyn TableSource>> {
        let Some(view @ View { origin: Some(origin), .. }) = &self.innermost else { return Ok(source) };
        let mut binding = self.binding.borrow_mut();
        let now = source.schema().fields().iter().map(|field| field.name().clone()).collect_vec();
        binding.columns.insert(name.into(), now.clone());
        let Some(then) = origin.columns.get(name) else {
            // An inferred origin has no columns of views, so it can vouch only for one that has not been replaced since.
            let is_as_old = |inner: &View| inner.origin.as_ref().is_none_or(|it| it.is_inferred);
            binding.names_a_changed_one |= origin.is_inferred
                && (view.meaning.is_none() || view.sql.contains('*'))
                && !snapshot.views.get(name).is_some_and(is_as_old);
            return Ok(source);
        };
        binding
            .reused
            .extend(snapshot.tables.get(name).map(|it| (name.into(), origin.reused_names(it, snapshot))));
        let original = BTreeSet::from_iter(then);
        let kept = now.iter().filter(|name| original.contains(name));
        // With no digest, nothing tells whether a column that is gone or has moved mattered.
        binding.names_a_changed_one |= view.meaning.is_none() && kept.clone().ne(then);
        match kept.count() {
            all if all == now.len() => return Ok(source),
            0 if view.sql.contains('*') => {
                let message =
                    format!("{name} has none of the columns that the view was made with; replace the view");
                return Err(Error::user(Code::UnknownColumn, message).into());
            }
            _ => {}
        }
        let rows = match (source.as_ref() as &dyn Any).downcast_ref() {
            Some(Expanded(inner)) => LogicalPlanBuilder::from(inner.clone()),
            None => LogicalPlanBuilder::scan(TableReference::bare(name), source, None)?,
        };
        let columns = rows.schema().columns().into_iter().filter(|column| original.contains(&column.name));
        Ok(Arc::new(Expanded(rows.project(columns.map(Expr::Column))?.build()?)))
    }

    /// Puts each view's plan in the place of its name, once the query around it is planned. DataFusion would do so at
    /// once, and then reach into it for any column that an ORDER BY names, even one that the view leaves out.
    pub fn write_out(&self, plan: LogicalPlan) -> Planned<LogicalPlan> {
        if self.uses.get() == 0 {
            return Ok(plan);
        }
        bulk::check(&plan)?;
        if self.innermost.is_some() {
            let mut binding = self.binding.borrow_mut();
            binding.meaning = Some(meaning::digest(&plan)?);
            binding.names_a_changed_one |= meaning::uses_any(&plan, &binding.reused)?;
        }
        plan.transform_up_with_subqueries(|node| {
            let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
            let Some(Expanded(view)) = (scan.source.as_ref() as &dyn Any).downcast_ref() else {
                return Ok(Transformed::no(node));
            };
            let named = LogicalPlanBuilder::from(view.clone()).alias(scan.table_name.clone())?.build()?;
            Ok(Transformed::yes(rules::without_keys(named)?.data))
        })
        .data()
    }
}

/// All the tables and views that a query may name, and its WITH tables too.
pub fn names_in(sql: &str) -> BTreeSet<String> {
    find_names(sql).unwrap_or_default()
}

/// The tables and views that somebody must be allowed to read, to run this query.
pub fn grants_needed(query: &ast::Query, snapshot: &Snapshot) -> BTreeSet<String> {
    let mut needed = relations_in(query);
    // A name that is not ASCII may be folded otherwise, and so miss its WITH table.
    needed.retain(|name| !name.is_ascii() || query.visit(&mut TableSearch { name, hiding: 0 }).is_break());
    let (mut rest, mut seen) = (Vec::from_iter(needed.clone()), BTreeSet::new());
    while let Some(name) = rest.pop() {
        let Some(view) = snapshot.views.get(&name).filter(|_| seen.insert(name.clone())) else { continue };
        let (names, has_changed) = (names_in(&view.sql), has_changed(view, snapshot));
        needed.extend(names.iter().filter(|it| has_changed || !view.lends(it, snapshot)).cloned());
        rest.extend(names);
    }
    needed.retain(|name| snapshot.require_unused(name).is_err() || snapshot.has_dropped(name));
    needed
}

/// The ids of the tables of which a query reads earlier versions.
pub fn versions_read(query: &ast::Query, snapshot: &Snapshot) -> Vec<u64> {
    struct Naming;
    impl ast::VisitorMut for Naming {
        type Break = Error;

        fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<Error> {
            flow(versions::name_version(table))
        }
    }
    let (mut query, mut ids) = (query.clone(), Vec::new());
    _ = ast::VisitMut::visit(&mut query, &mut Naming);
    _ = visit_relations(&query, |name| {
        if let [database, schema, table] =
            &name.0.iter().filter_map(|it| it.as_ident()).map(normalize).collect_vec()[..]
            && let Some(version) = versions::version_in(database)
        {
            ids.extend(snapshot.table_at(&stored_name(schema, table), version).map(|table| table.id));
        }
        ControlFlow::<()>::Continue(())
    });
    ids
}

pub fn may_name(view: &View, name: &str) -> bool {
    view.names(find_names).is_some_and(|names| names.contains(name))
}

/// Unlike [`may_name`], it is not misled by a WITH table of that name.
pub fn reads(view: &View, name: &str) -> bool {
    may_name(view, name) && reads_a_table(&view.sql, name)
}

fn find_names(sql: &str) -> Option<BTreeSet<String>> {
    Some(relations_in(&*parse::query_as_written(sql).ok()?))
}

fn relations_in(query: &ast::Query) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    _ = visit_relations(query, |name| {
        let last = name.0.last().and_then(|part| part.as_ident());
        let schema = parts_of(name).ok().and_then(|(schema, _)| schema).unwrap_or(PUBLIC_SCHEMA.into());
        // DataFusion folds only ASCII.
        let as_folded = last.filter(|it| it.quote_style.is_none()).map(|it| it.value.to_ascii_lowercase());
        names.extend(last.map(normalize).iter().chain(&as_folded).map(|table| stored_name(&schema, table)));
        ControlFlow::<()>::Continue(())
    });
    names
}

/// Whether the name stands somewhere for what is neither a WITH table nor a function.
fn reads_a_table(sql: &str, name: &str) -> bool {
    let Ok(query) = parse::query_as_written(sql) else { return true };
    query.visit(&mut TableSearch { name, hiding: 0 }).is_break()
}

struct TableSearch<'a> {
    name: &'a str,
    /// How deep this point is inside a query that has a WITH table of that name.
    hiding: usize,
}

impl ast::Visitor for TableSearch<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if self.hiding > 0 {
            self.hiding += 1;
        } else if let Some(with) = &query.with
            && let Some(at) = with.cte_tables.iter().position(|it| normalize(&it.alias.name) == self.name)
        {
            // The WITH tables up to that one still see the table, but for the step of a recursion.
            with.cte_tables[..at].iter().try_for_each(|cte| cte.query.visit(self))?;
            match (&with.cte_tables[at].query, &*with.cte_tables[at].query.body) {
                (own, ast::SetExpr::SetOperation { op: ast::SetOperator::Union, left, .. })
                    if with.recursive
                        && own.with.is_none()
                        && own.order_by.is_none()
                        && own.limit_clause.is_none() =>
                {
                    left.visit(self)?
                }
                (own, _) => own.visit(self)?,
            }
            self.hiding = 1;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.hiding = self.hiding.saturating_sub(1);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<()> {
        let ast::TableFactor::Table { name, args: None, .. } = table else {
            return ControlFlow::Continue(());
        };
        let is_it = table_name(name).is_ok_and(|it| it == self.name);
        if is_it && (self.hiding == 0 || name.0.len() > 1) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

/// Before a view of this name is made, replaced or dropped.
pub fn require_changeable(name: &str, snapshot: &Snapshot) -> Result<()> {
    let Some(who) = snapshot.limited_viewer() else { return Ok(()) };
    snapshot.views.get(name).map_or(Ok(()), |view| view.require_changeable(name, Some(who)))?;
    if !sharing_by(name, snapshot).is_empty() {
        let why = "a view of something that is closed to them reads it, so that takes the admin role";
        return Err(Error::user(Code::Forbidden, format!("{who} may not decide what {name} is: {why}")));
    }
    Ok(())
}

/// Before a table of this name is made or altered, or gets rows, by any way in.
///
/// Whoever decides what a view's filter reads decides which rows it shares, so that must not be somebody from whom it keeps
/// some. An admin can still trust a loader with such a table, by giving it to them and keeping the view from them.
pub fn require_writable(name: &str, snapshot: &Snapshot) -> Result<()> {
    snapshot.require_write(name)?;
    let Some(who) = snapshot.limited_viewer() else { return Ok(()) };
    // The rows of a staging table are on their way into another.
    let views =
        [name, staged_for(name)].into_iter().dedup().flat_map(|it| sharing_by(it, snapshot)).collect_vec();
    let is_open = snapshot.latest_access().readers_of(name).contains(PUBLIC);
    let view = match views.iter().find(|view| snapshot.may_read(view)) {
        Some(view) => format!("the view {view}"),
        None if is_open && !views.is_empty() => "a view".into(),
        None => return Ok(()),
    };
    let why = format!(
        "{view} reads it together with something that is closed to them, and might share more of that"
    );
    let advice = format!(
        "an admin can grant them that, or else close {name} to PUBLIC, grant it to them, and close the view to them"
    );
    Err(Error::user(Code::Forbidden, format!("{who} may not change {name}: {why}; {advice}")))
}

/// The views that read this name, however indirectly, and lend something that is closed to the viewer. With them come
/// the views of those.
fn sharing_by<'a>(name: &str, snapshot: &'a Snapshot) -> Vec<&'a str> {
    let others = snapshot.views.iter().filter(|(it, _)| *it != name);
    let others =
        others.filter_map(|(it, view)| Some((it.as_str(), view, view.names(find_names)?))).collect_vec();
    let with_those_above = |mut names: Vec<&'a str>| {
        let mut rest = others.iter().filter(|it| !names.contains(&it.0)).collect_vec();
        for at in 0.. {
            let Some(&below) = names.get(at) else { break };
            names.extend(rest.extract_if(.., |it| it.2.contains(below)).map(|it| it.0));
        }
        names
    };
    let affected = with_those_above(others.iter().filter(|it| it.2.contains(name)).map(|it| it.0).collect());
    // A table that is away, to be loaded again, will come back closed if that is the default.
    let is_away = |name: &str| snapshot.require_unused(name).is_ok() && snapshot.require_write(name).is_err();
    let lending = others.iter().filter(|(it, view, names)| {
        let is_closed =
            |name: &str| !snapshot.may_read(name) || is_away(name) && reads_a_table(&view.sql, name);
        affected.contains(it) && names.iter().any(|name| is_closed(name) && view.would_lend(name, snapshot))
    });
    with_those_above(lending.map(|it| it.0).collect())
}

/// Before a table's columns are changed. No view may get another [`meaning`], unless that is the one which it was made with.
/// A view that merely fails from then on misleads nobody.
pub fn require_same_bindings(table: &Table, columns: &SchemaRef, snapshot: &Snapshot) -> Result<()> {
    let mut altered = snapshot.clone();
    altered.tables.insert(table.name.clone(), Arc::new(Table { schema: columns.clone(), ..table.clone() }));
    let (mut names, mut rest) = (vec![&table.name], snapshot.views.iter().collect_vec());
    while let Some(below) = names.pop() {
        for (name, view) in rest.extract_if(.., |(_, view)| may_name(view, below)) {
            let meaning_in = |snapshot| bind(view, snapshot).ok()?.meaning;
            let meanings = meaning_in(snapshot).zip(meaning_in(&altered));
            if meanings.is_some_and(|(now, then)| now != then && view.meaning != Some(then)) {
                let view = if snapshot.may_read(name) { format!("the view {name}") } else { "a view".into() };
                let advice = "replace or drop that first, and in it write each column with its table";
                return Err(Error::user(
                    Code::BadSql,
                    format!("{view} would come to mean other columns; {advice}"),
                ));
            }
            names.push(name);
        }
    }
    Ok(())
}

/// Plans a view, to learn what its names stand for.
pub fn bind(view: &View, snapshot: &Snapshot) -> Result<Binding> {
    let within =
        Expansions { innermost: Some(view.clone()), uses: Rc::new(1.into()), ..Expansions::default() };
    Names::within(Some(snapshot), within.clone()).plan(parse::view(&view.sql)?)?;
    Ok(within.binding.take())
}

/// The views that have come to mean other columns than they were made with.
pub fn changed_views(snapshot: &Snapshot) -> BTreeSet<String> {
    let changed = snapshot.views.iter().filter(|(_, view)| has_changed(view, snapshot));
    changed.map(|(name, _)| name.clone()).collect()
}

fn has_changed(view: &View, snapshot: &Snapshot) -> bool {
    bind(view, snapshot).is_ok_and(|binding| binding.has_changed(view))
}

struct Expanded(LogicalPlan);

impl TableSource for Expanded {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }
}
