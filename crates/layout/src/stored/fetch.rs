//! Getting a segment's side files from its other holders, which costs far less than making them again.
//!
//! That is done for every segment that comes from another worker: by repair, by rebalancing or for a stand-in. No copy
//! waits for it, and no failure is tried again. A worker also does it before it lays a segment out by itself.
//! Queries have set off a stand-in's, so that runs under the governor's lease, and a cancel stops it.
//!
//! A file is of use only with a log of its partner's changes since it was made, so a worker that has no such log takes
//! the sender's. What comes is checked as a worker's own files are: its id when it is opened, and its checksums when read.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Located;
use ballpark_error::{Code, Error, Result};
use ballpark_execute::stored::Change;
use ballpark_node::with;
use ballpark_scheduler::governor::When;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{SegmentId, SideName};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::arrivals::Arrivals;
use super::claims::by_holder;
use super::folder::About;
use super::follow;
use crate::LayoutStore;

const LIST_WITHIN: Duration = Duration::from_secs(2);
const SEND_WITHIN: Duration = Duration::from_secs(20);
/// By then a stand-in that no query has needed is forgotten.
pub(super) const STAND_INS_LAST: Duration = Duration::from_secs(120);
/// Segments come many at a time, and a holder is asked about them together.
const GATHER_FOR: Duration = Duration::from_millis(200);

/// Say which side files you have for these segments.
#[derive(Serialize, Deserialize)]
struct OfferSideFiles(HashSet<SegmentId>);

#[derive(Serialize, Deserialize)]
struct Offer {
    names: Vec<SideName>,
    /// By column. A dealt one has none.
    abouts: HashMap<u128, About>,
    /// As the holder was last told them.
    budget: Option<f64>,
    coordinators: Arc<[String]>,
}

impl Request for OfferSideFiles {
    const METHOD: &'static str = "offer_side_files";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Offer;
}

#[derive(Serialize, Deserialize)]
enum ReadSideFile {
    Column(SideName),
    /// The log of the table that has this identity.
    Changes(u64),
}

impl Request for ReadSideFile {
    const METHOD: &'static str = "read_side_file";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Option<Bytes>;
}

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let offer = with(node, |node, OfferSideFiles(segments)| async move {
        let disk = node.disk.clone();
        let offering = blocking(move || {
            let stored = &node.stored;
            let names = stored.files.list().into_iter().map(|file| file.name);
            let names = names.filter(|name| segments.contains(&name.segment)).collect_vec();
            let columns = names.iter().map(|name| name.column).unique();
            let abouts = columns.filter_map(|column| Some((column, stored.read_about(column)?))).collect();
            let (budget, coordinators) = (stored.budget.lock().share, stored.coordinators.lock().clone());
            Ok(Offer { names, abouts, budget, coordinators })
        });
        disk.unless_reads_stick(offering).await
    });
    let read = with(node, |node, request| async move {
        let disk = node.disk.clone();
        let reading = blocking(move || match request {
            ReadSideFile::Column(name) => node.stored.files.read(name),
            ReadSideFile::Changes(table) => {
                Ok(fs::read(follow::path_of(node.stored.files.dir(), table)).ok())
            }
        });
        Ok(disk.unless_reads_stick(reading).await?.map(Bytes::from))
    });
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| offer(request)).task(move |request, _| read(request))
}

/// Runs for as long as the worker does.
pub(super) async fn follow_arrivals(node: &Arc<LayoutStore>) {
    let fetch = async |arrivals: &Arrivals| {
        sleep(GATHER_FOR).await;
        let segments = arrivals.list(&node.address);
        side_files(node, &segments, |_| true).await;
        arrivals.remove(&segments);
        Duration::ZERO
    };
    let [kept, cached] = &node.stored.arrivals;
    tokio::join!(
        node.governor.attend(When::Always, || !kept.is_empty(), || fetch(kept)),
        node.governor.attend(When::Leased, || !cached.is_empty(), || fetch(cached)),
    );
}

/// Fetches the wanted files for which this worker has none. The holder that answers first is asked first.
pub(super) async fn side_files(
    node: &Arc<LayoutStore>,
    segments: &[Located],
    is_wanted: impl Fn(&SideName) -> bool,
) {
    let ask = async |(holder, ids): (&str, Vec<SegmentId>)| {
        let offer =
            timeout(LIST_WITHIN, node.peers.run(holder, &OfferSideFiles(ids.into_iter().collect()))).await;
        Some((holder.to_string(), offer.ok()?.ok()?))
    };
    let asked: FuturesUnordered<_> = by_holder(&node.peers, segments).into_iter().map(ask).collect();
    for (holder, offer) in asked.collect::<Vec<_>>().await.into_iter().flatten() {
        if let Err(error) = accept(node, &holder, offer, &is_wanted).await {
            tracing::debug!(%error, holder, "could not fetch side files");
        }
    }
}

async fn accept(
    node: &Arc<LayoutStore>,
    holder: &str,
    offer: Offer,
    is_wanted: &impl Fn(&SideName) -> bool,
) -> Result<()> {
    let (Offer { names, abouts, budget, coordinators }, stored) = (offer, &node.stored);
    let lacks = |name: &SideName| stored.files.find(name.segment, name.column).is_none();
    let read = async |request: ReadSideFile| {
        let late = |_| Error::transient(Code::Unreachable, "it is too slow");
        timeout(SEND_WITHIN, node.peers.run(holder, &request)).await.map_err(late)?
    };
    let mut followed = HashSet::new();
    for name in names {
        if !is_wanted(&name) || !lacks(&name) {
            continue;
        }
        let about = abouts.get(&name.column).cloned();
        if let Some((table, identity)) = about.as_ref().map(|it| &it.join.tables[1])
            && followed.insert(*identity)
            && let path = follow::path_of(stored.files.dir(), *identity)
            && !stored.followers.has_file(&path)
            && let Some(log) = read(ReadSideFile::Changes(*identity)).await?
        {
            // A log of its own, from before it last started, is what its other files need.
            _ = blocking(move || Ok(File::create_new(path)?.write_all(&log)?)).await;
            if !coordinators.is_empty() {
                let first = Change::between(name.mark, name.mark, 0);
                let follower = stored.followers.of(stored.files.dir(), (table, *identity), first).await?;
                follower.ask_from_now_on(&coordinators);
            }
        }
        let Some(bytes) = read(ReadSideFile::Column(name)).await? else { continue };
        let worker = node.clone();
        let keep = move || {
            let stored = &worker.stored;
            budget.inspect(|&theirs| _ = stored.budget.lock().share.get_or_insert(theirs));
            if !stored.make_room(&worker.store, bytes.len() as u64)? {
                return Err(Error::transient(Code::NoRoom, "side files have taken their budget"));
            }
            match about {
                Some(about) => stored.put(&about, name, &bytes),
                None => stored.files.put(name, &bytes),
            }
        };
        node.disk.unless_stuck(blocking(keep)).await?;
    }
    Ok(())
}
