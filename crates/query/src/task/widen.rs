//! Gives the inputs that a task reads their joined columns, from the partners that its worker holds and from side files.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_exact::JoinedColumns;
use ballpark_execute::{Program, Segments};
use ballpark_layout::seek::{Reservation, Spent};
use ballpark_layout::stored::{Dealer, LazyHoldings, Reader, best_key, columns_dealt, order_by_value};
use ballpark_partners::Pinned;
use ballpark_plan::{Way, Widening};
use ballpark_scheduler::pool::thread_time;
use ballpark_storage::{ColumnSource, Segment};
use ballpark_transport::Lease;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Job, Task};
use crate::TaskRunner;

/// A wish for codes keeps its partner's columns in memory, so it is dropped if it has not been granted by then.
const WISHES_LAST: Duration = Duration::from_secs(60);

pub(super) struct Widener<'a> {
    pub node: &'a Arc<TaskRunner>,
    pub task: &'a Task,
    pub pinned: &'a Pinned,
    pub lease: &'a Lease,
    /// By the holders of partners, for as long as the task reads.
    pub spent: &'a Arc<Mutex<Spent>>,
    /// It is given back when this is dropped, so this must last as long as the task.
    pub room: Reservation,
}

impl Widener<'_> {
    /// A pilot reads plain tables.
    pub async fn widen(&self, mut segments: Segments) -> Result<Segments> {
        let (job, worker_plan) = (&self.task.stage.job, &self.task.stage.worker_plan);
        if let Some(input) = worker_plan.dealt_input().filter(|_| !matches!(job, Job::Pilot(_)))
            && !segments[input].is_empty()
        {
            segments[input] = self.dealt(input, std::mem::take(&mut segments[input])).await?;
        }
        for widening in worker_plan.widenings.iter().filter(|_| !matches!(job, Job::Pilot(_))) {
            // A stored edge has its partner's keys checked even where there is no row to join.
            let is_checked = widening.has_stored_edge() && job.inputs(worker_plan).contains(&widening.input);
            if is_checked || !segments[widening.input].is_empty() {
                // A small build is never refused, so many in a row could fill the worker before any is released.
                if self.pinned.is_empty() && !ballpark_memory::is_plentiful() {
                    self.node.tasks.release_joined_columns();
                }
                let mut widened = self.widened(widening, &segments).await;
                let lacks_room = widened.as_ref().is_err_and(|error| error.code == Code::NoRoomForAPartner);
                if lacks_room && self.node.tasks.release_joined_columns() {
                    ballpark_memory::give_back();
                    widened = self.widened(widening, &segments).await;
                }
                segments[widening.input] = widened?;
                self.note_wishes();
            }
        }
        Ok(segments)
    }

    async fn dealt(&self, input: usize, segments: Vec<Arc<Segment>>) -> Result<Vec<Arc<Segment>>> {
        let (node, stage, share) = (self.node.clone(), self.task.stage.clone(), self.share_of(input));
        let (lease, spent) = (self.lease.clone(), self.spent.clone());
        let deal = move || {
            let (began, worker_plan) = (thread_time()?, &stage.worker_plan);
            let dealer = Dealer {
                node: &node,
                terms: &stage.side_files,
                table: worker_plan.inputs[input].edition.table,
                share,
                stop: &|| lease.check(),
            };
            let typed = |column: usize| (column, worker_plan.inputs[input].types[column].clone());
            let dealt =
                dealer.deal(&segments, |segment| columns_dealt(worker_plan, segment).map(typed).collect());
            spent.lock().cpu += thread_time()? - began;
            dealt
        };
        self.node.tasks.pool.run_for(self.task.stage.share, self.task.stage.priority, deal).await
    }

    /// Gives the widened segments of a dealt driver their order by a column that the task would search, where they have one.
    pub async fn order_by_value(&self, program: &Program, mut segments: Segments) -> Result<Segments> {
        let (node, pinned, stage) = (self.node, self.pinned, &self.task.stage);
        let (Some(input), Job::Rounds { sampling, path }) = (stage.worker_plan.dealt_input(), &stage.job)
        else {
            return Ok(segments);
        };
        let searched = program.searched_columns(*sampling, path, &segments[input]);
        let Some(key) = best_key(&searched, &segments[input]) else {
            return Ok(segments);
        };
        // A task's columns know the codes by row of only one set of segments, so the ordered ones get their own.
        let (inputs, mut gathered, mut sources) = (&stage.worker_plan.inputs, None, Vec::new());
        if let Some(widening) = stage.worker_plan.widening_of(input) {
            let (replicated, places) = widening.replicated_part(inputs);
            let columns = node.tasks.partners.columns(inputs, &replicated, &segments, pinned).await;
            let first = inputs[input].types.len() - widening.columns.len();
            let columns = gathered.insert(columns.map_err(for_want_of_room)?);
            sources.extend(places.into_iter().map(|at| first + at).zip(columns.sources()));
        }
        let (worker, of, dealt) = (node.clone(), stage.clone(), std::mem::take(&mut segments[input]));
        let order = move || order_by_value(&worker, (of.run, &of.worker_plan), (key, &sources), dealt);
        segments[input] = node.tasks.pool.run_for(stage.share, stage.priority, order).await?;
        let ordered = segments[input].iter().filter_map(|it| Some(it.by_value()?.rows.clone())).collect_vec();
        gathered.inspect(|it| node.tasks.partners.find_codes(it, &ordered, WISHES_LAST));
        self.note_wishes();
        Ok(segments)
    }

    async fn widened(&self, widening: &Widening, segments: &Segments) -> Result<Vec<Arc<Segment>>> {
        let (inputs, own) = (&self.task.stage.worker_plan.inputs, &segments[widening.input]);
        let partners = &self.node.tasks.partners;
        if !widening.has_stored_edge() {
            return partners
                .widen(inputs, widening, segments, self.pinned, WISHES_LAST)
                .await
                .map_err(for_want_of_room);
        }
        let (replicated, places) = widening.replicated_part(inputs);
        let gathered =
            partners.columns(inputs, &replicated, segments, self.pinned).await.map_err(for_want_of_room)?;
        let each = |source: ColumnSource| vec![source; own.len()];
        let mut columns = places.into_iter().zip(gathered.sources().map(each)).collect_vec();
        let reader = self.reader(widening.input);
        for edge in widening.edges.iter().positions(|edge| edge.way == Way::Stored) {
            let (layout, partner) = (self.task.layout.of_lookups(), widening.edges[edge].partner);
            let holdings: LazyHoldings =
                Arc::new(LazyLock::new(Box::new(move || layout.holdings_of(partner))));
            columns.extend(reader.columns((widening, edge), own, holdings).await?);
        }
        columns.sort_by_key(|&(place, _)| place);
        let of_segment = |at: usize| columns.iter().map(move |(_, sources)| sources[at].clone());
        let widened =
            own.iter().enumerate().map(|(at, it)| Arc::new(it.widened(of_segment(at)))).collect_vec();
        partners.find_codes(&gathered, &widened, WISHES_LAST);
        Ok(widened)
    }

    fn note_wishes(&self) {
        if self.node.tasks.partners.has_wishes() {
            self.node.governor.note_wish();
        }
    }

    /// Of the rows that the input has in the task's partitions.
    fn share_of(&self, input: usize) -> f64 {
        let stage = &self.task.stage;
        match &stage.job {
            job if !job.inputs(&stage.worker_plan).contains(&input) => 0.0,
            Job::Rounds { sampling, path } => {
                let pairs = path.first().zip(path.last()).map_or(0, |(first, last)| first.span(last).len());
                pairs as f64 / f64::from(sampling.pairs())
            }
            _ => 1.0,
        }
    }

    fn reader(&self, input: usize) -> Reader<'_> {
        let Task { stage, layout, .. } = self.task;
        Reader {
            node: self.node,
            worker_plan: &stage.worker_plan,
            terms: &stage.side_files,
            holders: Box::new(|id| {
                let lot = layout.lots().find(|lot| lot.segments().any(|spec| spec.id() == id));
                lot.map(|lot| lot.holders.clone()).unwrap_or_default()
            }),
            partitions: layout.partitions_and_idle(stage.worker_plan.partitions),
            share: self.share_of(input),
            priority: stage.priority,
            lease: self.lease.clone(),
            spent: self.spent.clone(),
            room: &self.room,
        }
    }
}

/// For a scan of the exact-only path, all of whose partners are replicated.
pub(crate) async fn widen_one(
    node: &Arc<TaskRunner>,
    segment: Arc<Segment>,
    joined: &JoinedColumns,
) -> Result<Arc<Segment>> {
    let JoinedColumns { widening, inputs, partners } = joined;
    let mut segments = vec![Vec::new(); inputs.len()];
    for (edge, located) in widening.edges.iter().zip(partners) {
        segments[edge.partner] = try_join_all(located.iter().map(|it| node.segment(it))).await?;
    }
    segments[widening.input].push(segment);
    let widened =
        node.tasks.partners.widen(inputs, widening, &segments, &Pinned::default(), Duration::ZERO).await;
    Ok(widened.map_err(for_want_of_room)?.remove(0))
}

fn for_want_of_room(error: Error) -> Error {
    match error.code {
        Code::OutOfMemory | Code::TooLarge if !error.is_transient() => {
            Error::user(Code::NoRoomForAPartner, error)
        }
        _ => error,
    }
}
