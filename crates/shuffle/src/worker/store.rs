//! What a worker keeps of one shuffled join. All of it can be made again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ballpark_execute::shuffle::{Accumulated, KeyFilter, Partners, ShuffleBlock};
use ballpark_plan::Side;
use ballpark_scheduler::scatter::Address;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::memory::{Claim, ShuffleMemory};
use crate::protocol::Label;

/// The blocks of one label.
pub struct Stock {
    /// Random. Rows that are made again may be cut into other blocks.
    pub edition: u64,
    pub blocks: Vec<ShuffleBlock>,
    /// The rows have passed the right side's filter.
    pub is_sifted: bool,
}

/// Names a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Topic {
    pub range: u32,
    /// It is of a sample, in the round that began with this consignment, or else of the whole right side.
    pub round: Option<u32>,
}

#[derive(Default)]
pub struct BlockStore(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    stocks: HashMap<Label, Arc<Stock>>,
    /// An owner's own, and those that a sender has been given.
    filters: HashMap<Topic, (Arc<KeyFilter>, Arc<Claim>)>,
    /// The senders that are keeping one of this owner's filters.
    told: HashSet<(Topic, Address)>,
    /// By range: the indexes of a whole right side.
    partners: HashMap<u32, KeptPartners>,
    /// By range, while both sides are sampled.
    accumulated: HashMap<u32, KeptRows>,
}

/// The rows of every consignment before `end`.
#[derive(Default)]
pub struct KeptRows {
    pub rows: Accumulated,
    pub end: u32,
}

pub type KeptPartners = Arc<Vec<(Partners, Arc<Claim>)>>;

impl BlockStore {
    pub(super) fn stock(&self, label: &Label) -> Option<Arc<Stock>> {
        self.0.lock().stocks.get(label).cloned()
    }

    /// The first blocks to be put under a label stay, since an owner may be half way through them.
    pub(super) fn put(&self, label: Label, blocks: Vec<ShuffleBlock>, is_sifted: bool) {
        let stock = || Arc::new(Stock { edition: rand::random(), blocks, is_sifted });
        self.0.lock().stocks.entry(label).or_insert_with(stock);
    }

    pub(super) fn filter(&self, topic: Topic) -> Option<Arc<KeyFilter>> {
        self.0.lock().filters.get(&topic).map(|(filter, _)| filter.clone())
    }

    /// Whether there was room for it.
    pub(super) fn keep_filter(
        &self,
        memory: &Arc<ShuffleMemory>,
        topic: Topic,
        filter: &Arc<KeyFilter>,
    ) -> bool {
        let kept = memory.claim(filter.bytes()).map(|claim| (filter.clone(), claim));
        kept.map(|kept| self.0.lock().filters.insert(topic, kept)).is_some()
    }

    pub(super) fn has_told(&self, topic: Topic, sender: &Address) -> bool {
        self.0.lock().told.contains(&(topic, sender.clone()))
    }

    pub(super) fn set_told(&self, topic: Topic, sender: &Address, is_told: bool) {
        let (told, who) = (&mut self.0.lock().told, (topic, sender.clone()));
        let _changed = if is_told { told.insert(who) } else { told.remove(&who) };
    }

    pub(super) fn partners(&self, range: u32) -> Option<KeptPartners> {
        self.0.lock().partners.get(&range).cloned()
    }

    pub(super) fn keep_partners(&self, range: u32, partners: KeptPartners) {
        self.0.lock().partners.insert(range, partners);
    }

    /// A meeting takes these while it adds to them, so one that is cut short leaves nothing half done.
    pub(super) fn take_rows(&self, range: u32) -> Option<KeptRows> {
        self.0.lock().accumulated.remove(&range)
    }

    pub(super) fn keep_rows(&self, range: u32, rows: KeptRows) {
        self.0.lock().accumulated.insert(range, rows);
    }

    /// Drops the left blocks of earlier consignments, which have met all that they ever will, and what was
    /// said of them.
    pub(super) fn clear_left_before(&self, consignment: u32) {
        let Contents { stocks, filters, told, .. } = &mut *self.0.lock();
        let is_wanted = |topic: &Topic| topic.round.is_none_or(|round| round >= consignment);
        stocks.retain(|label, _| label.side == Side::Right || label.consignment >= consignment);
        filters.retain(|topic, _| is_wanted(topic));
        told.retain(|(topic, _)| is_wanted(topic));
    }

    pub fn clear(&self) {
        *self.0.lock() = Contents::default();
    }
}
