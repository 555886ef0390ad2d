//! Which of a segment's holders lays it out.
//!
//! Tasks that seek are slow, and so are hedged, and all the holders of a segment come to wish for it at about the same
//! moment. Each therefore tells the others before it begins. One that has begun keeps the segment, and of two that are
//! still asking, the one with the lesser address gets it. The rest are sent its files.
//!
//! Nothing but time depends on this. If a holder does not answer, both may do the work. One that has left a segment to
//! another looks again later, in case that one has failed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Located;
use ballpark_storage::SegmentId;
use ballpark_transport::{Peers, Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// One for each pass that a worker has under way, by a random number.
#[derive(Clone, Default)]
pub(super) struct Claims(Arc<Mutex<HashMap<u64, Own>>>);

struct Own {
    claim: Claim,
    has_begun: bool,
}

/// The asker is about to lay these out. Say which of them it should leave to you.
#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    asker: String,
    columns: Vec<u128>,
    segments: HashSet<SegmentId>,
}

impl Request for Claim {
    const METHOD: &'static str = "claim_segments";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Vec<SegmentId>;
}

impl Own {
    fn answer(&mut self, other: &Claim) -> Vec<SegmentId> {
        if !self.has_begun && other.asker < self.claim.asker {
            if other.covers(&self.claim) {
                self.claim.segments.retain(|id| !other.segments.contains(id));
            }
            return Vec::new();
        }
        let shared = self.claim.segments.intersection(&other.segments);
        shared.copied().filter(|_| self.claim.covers(other)).collect()
    }
}

impl Claim {
    fn covers(&self, other: &Self) -> bool {
        other.columns.iter().all(|it| self.columns.contains(it))
    }
}

impl Claims {
    /// Returns those of the `segments` that the worker at this address is to lay out. They are its own until the claim
    /// is dropped.
    pub async fn claim(
        &self,
        (peers, address): (&Peers, &str),
        columns: &[u128],
        segments: &[Located],
    ) -> (HashSet<SegmentId>, impl Drop + use<>) {
        let of = |segments| Claim { asker: address.into(), columns: columns.into(), segments };
        let (number, free) = self.enter(of(segments.iter().map(|it| it.id).collect()));
        let held = scopeguard::guard(self.0.clone(), move |all| _ = all.lock().remove(&number));
        let segments = segments.iter().filter(|it| free.contains(&it.id)).cloned().collect_vec();
        let ask = async |(holder, ids): (&str, Vec<SegmentId>)| {
            timeout(ANSWER_WITHIN, peers.run(holder, &of(ids.into_iter().collect()))).await.ok()?.ok()
        };
        let replies = join_all(by_holder(peers, &segments).into_iter().map(ask)).await;
        let mut all = self.0.lock();
        let Own { claim, has_begun } = all.get_mut(&number).expect("only its holder gives a claim up");
        replies.iter().flatten().flatten().for_each(|id| _ = claim.segments.remove(id));
        *has_begun = true;
        (claim.segments.clone(), held)
    }

    /// Tasks go on wishing for a segment while it is being laid out, so the worker's other passes come first.
    fn enter(&self, mut claim: Claim) -> (u64, HashSet<SegmentId>) {
        let (mut all, number) = (self.0.lock(), rand::random());
        let taken = all.values_mut().flat_map(|own| own.answer(&claim)).collect_vec();
        taken.iter().for_each(|id| _ = claim.segments.remove(id));
        let free = claim.segments.clone();
        all.insert(number, Own { claim, has_begun: false });
        (number, free)
    }

    pub fn routes(self, router: Router) -> Router {
        router.task(move |claim: Claim, _| {
            std::future::ready(Ok(self.0.lock().values_mut().flat_map(|own| own.answer(&claim)).collect()))
        })
    }
}

/// Of the holders that are not silent.
pub(super) fn by_holder<'a>(peers: &Peers, segments: &'a [Located]) -> HashMap<&'a str, Vec<SegmentId>> {
    let each = segments.iter().flat_map(|it| it.holders.iter().map(|holder| (holder.as_str(), it.id)));
    let mut all = each.into_group_map();
    all.retain(|holder, _| !peers.is_silent(holder));
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asking(asker: &str, columns: &[u128], segments: [u128; 2]) -> Own {
        let segments = segments.map(SegmentId::from).into();
        Own { claim: Claim { asker: asker.into(), columns: columns.into(), segments }, has_begun: false }
    }

    #[test]
    fn one_holder_gets_a_segment_whichever_asks_first() {
        let (mut a, mut b) = (asking("a", &[7], [1, 2]), asking("b", &[7], [2, 3]));
        assert_eq!(a.answer(&b.claim), [2.into()]);
        assert!(b.answer(&a.claim).is_empty());
        assert_eq!(b.claim.segments, [3.into()].into(), "it yields even if its own question came too soon");

        let mut b = Own { has_begun: true, ..asking("b", &[7], [2, 3]) };
        assert_eq!(b.answer(&a.claim), [2.into()]);
    }

    #[test]
    fn two_passes_of_one_worker_share_no_segment() {
        let claims = Claims::default();
        assert_eq!(claims.enter(asking("a", &[7], [1, 2]).claim).1.len(), 2);
        assert_eq!(claims.enter(asking("a", &[7], [2, 3]).claim).1, [3.into()].into());
    }

    #[test]
    fn no_holder_waits_for_a_column_that_the_other_will_not_make() {
        let (mut a, mut b) = (asking("a", &[7], [1, 2]), asking("b", &[7, 8], [1, 2]));
        assert!(a.answer(&b.claim).is_empty() && b.answer(&a.claim).is_empty());
        assert_eq!(b.claim.segments.len(), 2);
    }
}
