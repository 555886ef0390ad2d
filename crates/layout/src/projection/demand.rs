//! What the analysts ask for. Each coordinator counts its own queries, and keeps the others' last reports.
//!
//! None of it is durable. A coordinator that restarts has forgotten its share, which at worst delays a projection.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Projection, ProjectionDefinition, SearchPath, Snapshot};
use ballpark_error::{Code, Error};
use ballpark_node::with;
use ballpark_plan::Avoided;
use ballpark_scheduler::pool::{blocking, thread_time};
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::advisor::{repeats, serves};
use crate::Layouts;

/// An IN list of this length takes a few tenths of a second to plan.
const MOST_SQL_BYTES: usize = 256 << 10;
/// In each study, of the processor. A cancelled query's work must end within 2 s, and a study may begin after one.
const TIME_FOR_THE_CANCELLED: Duration = Duration::from_millis(500);
const STUDY_EVERY: Duration = Duration::from_secs(1);
/// In each such period. Of more queries than this, the latest stand for all.
const MOST_STUDIED: usize = 32;
const MOST_WISHES: usize = 256;
/// Old askings count for half after this long.
const HALF_LIFE: Duration = Duration::from_secs(86_400);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    pub wishes: HashMap<ProjectionDefinition, Wanted>,
    /// How many have read each projection.
    pub reads: HashMap<String, u64>,
}

/// How much a projection has lately been wished for.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Wanted {
    pub askings: f64,
    /// Those that had to do without it, and the seconds of processor time that they took.
    pub unserved: f64,
    pub seconds: f64,
    /// Since the last.
    pub idle: Duration,
}

impl Wanted {
    fn add(&mut self, other: Self) {
        self.idle = if self.askings > 0.0 { self.idle.min(other.idle) } else { other.idle };
        self.askings += other.askings;
        self.unserved += other.unserved;
        self.seconds += other.seconds;
    }

    fn age(&mut self, by: Duration) {
        self.idle += by;
        for count in [&mut self.askings, &mut self.unserved, &mut self.seconds] {
            *count *= 0.5_f64.powf(by.div_duration_f64(HALF_LIFE));
        }
    }
}

/// A query that has ended. Finding its wishes takes another planning, which no query should wait for.
struct Asked {
    sql: String,
    search_path: Arc<SearchPath>,
    avoided: Avoided,
    cpu: Duration,
    read: Vec<Arc<Projection>>,
    was_cancelled: bool,
}

pub struct Demand {
    is_studied: bool,
    asked: Mutex<VecDeque<Asked>>,
    own: Mutex<Report>,
    others: Mutex<HashMap<String, Report>>,
}

impl Demand {
    pub fn new(is_studied: bool) -> Self {
        let (asked, own, others) = Default::default();
        Self { is_studied, asked, own, others }
    }

    pub fn note_reads(&self, read: &[Arc<Projection>]) {
        for projection in read {
            *self.own.lock().reads.entry(projection.name.clone()).or_default() += 1;
        }
    }

    pub fn note(
        &self,
        (sql, search_path, avoided): (&str, Arc<SearchPath>, Avoided),
        read: Vec<Arc<Projection>>,
        cpu: Duration,
        was_cancelled: bool,
    ) {
        // It would be planned again for its wishes, long after its client has left.
        if sql.len() > MOST_SQL_BYTES {
            return;
        }
        if self.is_studied {
            let mut asked = self.asked.lock();
            asked.push_front(Asked { sql: sql.into(), search_path, avoided, cpu, read, was_cancelled });
            asked.truncate(MOST_STUDIED);
        }
    }

    /// Of the whole cluster.
    pub fn of_all(&self) -> Report {
        let mut all = self.own.lock().clone();
        for Report { wishes, reads } in self.others.lock().values().cloned() {
            wishes.into_iter().for_each(|(wish, wanted)| all.wishes.entry(wish).or_default().add(wanted));
            reads.into_iter().for_each(|(name, times)| *all.reads.entry(name).or_default() += times);
        }
        all
    }

    fn count(&self, wishes: Vec<(ProjectionDefinition, Wanted)>, after: Duration, snapshot: &Snapshot) {
        // A coordinator that has gone sends no fresh report.
        self.others.lock().values_mut().flat_map(|it| it.wishes.values_mut()).for_each(|it| it.age(after));
        let Report { wishes: counted, reads } = &mut *self.own.lock();
        reads.retain(|name, _| snapshot.projections.contains_key(name));
        counted.values_mut().for_each(|wanted| wanted.age(after));
        // Room is made first, so that a new wish has time to be repeated.
        let rarest = counted.iter().sorted_by(|a, b| b.1.askings.total_cmp(&a.1.askings)).skip(MOST_WISHES);
        rarest.map(|(wish, _)| wish.clone()).collect_vec().iter().for_each(|wish| _ = counted.remove(wish));
        wishes.into_iter().for_each(|(wish, wanted)| counted.entry(wish).or_default().add(wanted));
    }
}

#[derive(Serialize, Deserialize)]
struct AskDemand;

impl Request for AskDemand {
    const METHOD: &'static str = "ask_demand";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = Report;
}

pub fn routes(router: Router, layouts: &Arc<Layouts>) -> Router {
    router.call(with(layouts, |layouts, AskDemand| async move {
        Ok(layouts.projections.demand.own.lock().clone())
    }))
}

impl Layouts {
    pub async fn study_demand(&self) {
        let (demand, mut studied) = (&self.projections.demand, Instant::now());
        loop {
            sleep(STUDY_EVERY).await;
            let (asked, snapshot) = (std::mem::take(&mut *demand.asked.lock()), self.catalog.known());
            let wishes = match (asked.is_empty(), snapshot.clone()) {
                (true, _) => Vec::new(),
                (false, of) => blocking(move || Ok(wishes(&asked, &of))).await.unwrap_or_default(),
            };
            demand.count(wishes, std::mem::replace(&mut studied, Instant::now()).elapsed(), &snapshot);

            let others = snapshot.coordinators.iter().filter(|(name, _)| **name != self.name);
            let reports = others.map(|(name, address)| async move {
                Some((
                    name.clone(),
                    timeout(STUDY_EVERY, self.peers.call(address, &AskDemand)).await.ok()?.ok()?,
                ))
            });
            let reports = join_all(reports.collect_vec()).await;
            demand.others.lock().extend(reports.into_iter().flatten());
        }
    }
}

fn wishes(asked: &VecDeque<Asked>, snapshot: &Snapshot) -> Vec<(ProjectionDefinition, Wanted)> {
    let repeats = |table: &str, columns: &[&String]| repeats(snapshot, table, columns);
    let (began, spent) = (Instant::now(), thread_time().unwrap_or_default());
    // The first clock is far cheaper to read.
    let in_time = move || match began.elapsed() > TIME_FOR_THE_CANCELLED
        && thread_time()? > spent + TIME_FOR_THE_CANCELLED
    {
        true => Err(Error::user(Code::Cancelled, "the query was cancelled")),
        false => Ok(()),
    };
    let (mut all, mut planned) = (Vec::new(), HashMap::new());
    // The cancelled come first, and the latest of them.
    for Asked { sql, search_path, avoided, cpu, read, was_cancelled } in
        asked.iter().sorted_by_key(|it| !it.was_cancelled)
    {
        let plan = || {
            ballpark_plan::wishes(
                sql,
                &Snapshot { search_path: search_path.clone(), ..snapshot.clone() },
                avoided,
                &repeats,
            )
        };
        let wishes =
            planned.entry((sql, search_path, avoided, was_cancelled)).or_insert_with(
                || match was_cancelled {
                    true => in_time().and_then(|()| ballpark_memory::overseen(in_time, plan)),
                    false => plan(),
                },
            );
        let mut wishes = wishes.clone().unwrap_or_default();
        // A projection of a personal table would be outside its owner's quota.
        wishes
            .retain(|wish| wish.sources().all(|table| ballpark_catalog::personal_schema_of(table).is_none()));
        let seconds = cpu.as_secs_f64() / wishes.len() as f64;
        all.extend(wishes.into_iter().map(|wish| {
            let unserved = f64::from(!read.iter().any(|it| serves(&it.definition, &wish)));
            (wish, Wanted { askings: 1.0, unserved, seconds: unserved * seconds, idle: Duration::ZERO })
        }));
    }
    all
}
