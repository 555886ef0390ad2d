//! Sizing rows by the values that they have through a [stored edge](crate::Way::Stored).
//!
//! A segment may lack its side files, and no row's class may depend on that. So such values size the partner's own rows,
//! where those lie. The keys of the large ones are listed, and the widened input is searched for them. All of it follows
//! from the query's snapshot, so a value that was raised, or a partner that came late, is read sooner at once.

use ballpark_sql::Scalar;
use itertools::Itertools;

use crate::{Edge, Lookup, Probe, Sizing, Source, Step, Way, Widening, WorkerPlan};

/// Moves the steps of those columns from the widened input's sizing to their partners', and adds the probes that lead
/// back to it.
pub fn trace_to_keys(worker_plan: &mut WorkerPlan, sizings: &mut [Sizing]) {
    let WorkerPlan { inputs, widenings, lookups, .. } = worker_plan;
    for widening in widenings {
        let stored = (0..widening.edges.len()).filter(|&at| widening.leads_through_stored(at)).collect_vec();
        let Widening { input, edges, columns } = widening;
        let first = inputs[*input].types.len() - columns.len();
        // A lookup of outliers may use only those before it, so children come before their parents.
        for at in stored.into_iter().rev() {
            let Edge { parent, ref parent_keys, partner, ref partner_keys, way } = edges[at];
            for (number, joined) in (first..).zip(&mut *columns).filter(|(_, joined)| joined.edge == at) {
                let moved = sizings[*input].columns.extract_if(.., |(column, _)| *column == number).next();
                sizings[partner].columns.extend(joined.column.zip(moved.map(|(_, steps)| steps)));
                joined.bulk = None;
            }
            if sizings[partner].columns.is_empty() && sizings[partner].probes.is_empty() {
                continue;
            }
            let parent = parent.map_or(*input, |parent| edges[parent].partner);
            let keys = parent_keys.iter().map(|&key| Scalar::column(key, inputs[parent].types[key].clone()));
            sizings[parent].probes.push(Probe { keys: keys.collect(), lookup: lookups.len() });
            let keys = partner_keys.iter().map(|&key| inputs[partner].types[key].clone()).enumerate();
            lookups.push(Lookup {
                rows: Step::Scan { input: partner, filters: Vec::new(), columns: partner_keys.clone() },
                keys: keys.map(|(at, of)| Scalar::column(at, of)).collect(),
                source: if way == Way::Stored { Source::Partitioned } else { Source::Cached },
                expected_rows: 0,
                is_of_outliers: true,
            });
        }
    }
}
