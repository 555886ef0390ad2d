//! Giving a task the columns of a stored edge, each from the best that each of its segments has.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::seek::Wanted;
use ballpark_execute::stored::{Laid, Standing, StoredEdge, Taken, mark_of};
use ballpark_plan::{Widening, WorkerPlan};
use ballpark_scheduler::pool::{Priority, blocking};
use ballpark_storage::{ColumnSource, PartitionId, Segment, SegmentId, SideFile};
use ballpark_transport::Lease;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::follow::Follower;
use super::join::{Join, LazyHoldings, Partner, Seeker, digest};
use super::terms::Terms;
use super::wishes::Need;
use crate::LayoutStore;
use crate::seek::{Reservation, Spent};

/// A file that is being patched is made again at this age, since it has values that the partner has deleted.
pub(super) const RENEW_AFTER: Duration = Duration::from_secs(3600);

/// A task counts as seeking if more than this share of its rows have no side files.
const MUCH: f64 = 0.1;

/// One task, as its stored edges need to know it.
pub struct Reader<'a> {
    pub node: &'a Arc<LayoutStore>,
    pub worker_plan: &'a WorkerPlan,
    pub terms: &'a Terms,
    /// The addresses of the workers that keep one of its segments.
    pub holders: Box<dyn Fn(SegmentId) -> Vec<String> + Send + Sync + 'a>,
    pub partitions: Vec<u32>,
    /// Of the rows of those.
    pub share: f64,
    pub priority: Priority,
    pub lease: Lease,
    pub spent: Arc<Mutex<Spent>>,
    /// All its edges share it. It is not theirs, since a wish for codes may keep an edge long after its task.
    pub room: &'a Reservation,
}

/// For each taken column, something for each segment.
type Grid<T> = Vec<Vec<T>>;

impl Reader<'_> {
    /// For each of the edge's columns, its place among the widening's and its source in each of the segments.
    pub async fn columns(
        &self,
        (widening, edge): (&Widening, usize),
        segments: &[Arc<Segment>],
        holdings: LazyHoldings,
    ) -> Result<Vec<(usize, Vec<ColumnSource>)>> {
        let (inputs, stored, of) = (&self.worker_plan.inputs, &self.node.stored, &widening.edges[edge]);
        let (join, mark) =
            (Join::of(widening.input, of, self.worker_plan), mark_of(&inputs[of.partner].edition));
        let types = inputs[of.partner].types.as_slice().into();
        let partner = Partner {
            mark,
            terms: self.terms.clone(),
            types,
            holdings,
            repeated_key: of.repeated_key(inputs),
        };
        let types = &inputs[widening.input].types;
        let places = widening.columns.iter().positions(|column| column.edge == edge).collect_vec();
        let take = |&at: &usize| {
            join.taken(widening.columns[at].column, &types[types.len() - widening.columns.len() + at])
        };
        let taken = places.iter().map(take).collect_vec();

        let find = |taken: &Taken| {
            segments.iter().map(|it| stored.files.find(it.file_id(), taken.identity)).collect()
        };
        let listed: Grid<Option<SideFile>> = taken.iter().map(find).collect();
        let (follower, files, ()) = tokio::try_join!(
            stored.follow(&self.node.peers, &join, (mark, self.terms)),
            self.open((&join, &taken), segments, &listed),
            self.require_distinct(&join, &partner),
        )?;
        let (log, lease) = (follower.log(), self.lease.clone());
        let seeker = Seeker {
            node: self.node.clone(),
            runtime: Handle::current(),
            partner: partner.clone(),
            lane: self.priority.into(),
            stop: Arc::new(move || lease.check()),
            spent: self.spent.clone(),
        };
        let edge = StoredEdge::new(join.keys.clone(), taken.clone(), (mark, log.clone()), Box::new(seeker));

        let need = |at: usize, column: usize| {
            let Some((_, mark)) = &files[column][at] else { return Need::Seeking };
            let age = listed[column][at].map(|file| file.made.elapsed());
            match edge.standing(&segments[at], column, *mark) {
                Standing::Useless => Need::Seeking,
                _ if age.is_none() => Need::Dealing,
                _ if Follower::will_soon_forget(&log, *mark) => Need::Renewing,
                Standing::Patched(_) if age > Some(RENEW_AFTER) => Need::Renewing,
                Standing::Patched(since) if edge.is_much_changed(&segments[at], since) => Need::Renewing,
                Standing::Patched(_) | Standing::Current => Need::Nothing,
            }
        };
        let needs = segments.iter().enumerate().map(|(at, segment)| {
            let need = (0..taken.len()).map(|column| need(at, column)).max().unwrap_or(Need::Nothing);
            (segment, need, self.rows_read(segment))
        });
        let needs = needs.collect_vec();
        let sought: f64 = needs.iter().filter(|it| it.1 == Need::Seeking).map(|it| it.2).sum();
        self.spent.lock().lacks_side_files |= sought > MUCH * needs.iter().map(|it| it.2).sum::<f64>();
        if stored.wishes.lock().note((&join, &taken), (&partner, &follower), needs.into_iter(), &self.holders)
        {
            self.node.governor.note_wish();
        }
        if self.room.get().is_none()
            && let Some(room) =
                self.node.seeking.room.reserve(self.priority, sought as usize, widening.columns.len()).await
        {
            _ = self.room.set(room);
        }
        let sources = files.iter().enumerate().map(|(taken, files)| edge.sources(taken, segments, files));
        Ok(places.into_iter().zip(sources).collect())
    }

    /// A table that has just come to be dealt is read from the files of its stored order, so that no key is sought again.
    async fn open(
        &self,
        (join, taken): (&Join, &[Taken]),
        segments: &[Arc<Segment>],
        listed: &Grid<Option<SideFile>>,
    ) -> Result<Grid<Option<Laid>>> {
        fn each<T>(
            (segments, taken, listed): (&[Arc<Segment>], &[Taken], &Grid<Option<SideFile>>),
            open: impl Fn(&Segment, &Taken, Option<SideFile>) -> T,
        ) -> Grid<T> {
            let of_column = |(taken, files): (&Taken, &Vec<Option<SideFile>>)| {
                segments.iter().zip(files).map(|(segment, &file)| open(segment, taken, file)).collect()
            };
            taken.iter().zip(listed).map(of_column).collect()
        }
        let stored = &self.node.stored;
        // This is `None` where the disk is needed.
        let at_hand = each((segments, taken, listed), |segment, taken, file| match file {
            Some(SideFile { name, .. }) => {
                Some(Some((stored.files.opened(name, join.id_of(name, segment))?, name.mark)))
            }
            None => stored.find_undealt(join, segment, taken).is_none().then_some(None),
        });
        if let Some(opened) = at_hand.into_iter().map(Option::from_iter).collect() {
            return Ok(opened);
        }
        let (node, join, segments) = (self.node.clone(), join.clone(), segments.to_vec());
        let (taken, listed) = (taken.to_vec(), listed.clone());
        blocking(move || {
            Ok(each((&segments, &taken, &listed), |segment, taken, file| match file {
                Some(file) => node.stored.open_file(&join, segment, file.name),
                None => node.stored.open_undealt(&join, segment, taken),
            }))
        })
        .await
    }

    /// An interval allows for one partner of each row that is still unread. So each task checks the partner's
    /// partitions that have the numbers of its own, and no round is whole until all of them have been checked.
    async fn require_distinct(&self, join: &Join, partner: &Partner) -> Result<()> {
        let wanted =
            Wanted { keys: join.keys.iter().map(|[_, key]| key.clone()).collect(), columns: Vec::new() };
        let (subject, known) = (digest((&join.tables[1], &wanted.keys)), &self.node.stored.distinct);
        let check = async |&number: &u32| {
            let partition = PartitionId::new(number, self.worker_plan.partitions);
            if !known.contains_key(&(subject, partner.mark, partition)) {
                let holdings = &partner.holdings;
                if holdings.have_repeated_key(self.node, (subject, &wanted), partition, self.priority).await?
                {
                    return Err(partner.repeated_key.clone());
                }
                known.insert((subject, partner.mark, partition), ());
            }
            Ok(())
        };
        try_join_all(self.partitions.iter().map(check)).await.map(drop)
    }

    fn rows_read(&self, segment: &Segment) -> f64 {
        let info = segment.info();
        let spanned =
            info.partition.map_or(0..self.worker_plan.partitions, |it| it.among(self.worker_plan.partitions));
        let read = self.partitions.iter().filter(|number| spanned.contains(number)).count();
        self.share * info.stored_rows as f64 * read as f64 / spanned.len() as f64
    }
}
