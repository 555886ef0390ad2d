//! Makes a catalog as large as production's without its disks: `phantoms TABLE SEGMENTS BYTES CATALOG...`.
//!
//! It lists each of a table's segments again and again, under new ids and ever earlier dates, until there are so many,
//! of so many bytes together. No file stands behind those, so only a query that rules them out can be answered.
//! `CATALOG` is an embedded catalog's folder, or the folder of etcd's credentials and then its members.

use std::path::Path;
use std::time::Duration;

use ballpark_catalog::{Backend, Catalog, Change, EtcdAccess, Placed, Settings, Stored};
use ballpark_storage::{ColumnStats, SegmentId, SegmentInfo};

const DAYS_APART: i64 = 100;
/// No cluster loads all of its data within the history that it keeps.
const LOADS_TO_A_CHECKPOINT: i64 = 32;

/// Real segments differ in the low digits of their statistics. Exact repeats would make a checkpoint compress too well.
fn vary(stats: &mut ColumnStats) {
    let about_a_tenth = |of: u64| rand::random_range(0..=of / 10);
    stats.distinct += about_a_tenth(stats.distinct);
    stats.value_bytes *= rand::random_range(0.9..1.1);
    if let (Some((least, greatest)), Some(bulk)) = (&mut stats.range, &mut stats.bulk) {
        let width = greatest.abs_diff(*least);
        *greatest += (width / 10 + about_a_tenth(width)) as i64;
        bulk.all.high = *greatest as f64;
        bulk.ordinary.high += about_a_tenth(width) as f64;
        bulk.centre += about_a_tenth(width) as f64;
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [table, segments, bytes, folder, members @ ..] = &arguments[..] else {
        return Err("usage: phantoms TABLE SEGMENTS BYTES CATALOG...".into());
    };
    let (segments, bytes) = (segments.parse::<f64>()?, bytes.parse::<f64>()?);
    let read = |file| std::fs::read_to_string(Path::new(folder).join(file));
    let backend = match members {
        [] => Backend::Embedded(folder.into()),
        _ => Backend::Etcd(EtcdAccess {
            members: members.into(),
            authority: read("authority.pem")?,
            certificate: read("node.pem")?,
            key: read("node.key")?,
        }),
    };
    let catalog = Catalog::open(&backend, Settings { partitions: 1, copies: 1 }).await?;
    let snapshot = catalog.latest().await?;
    let table = snapshot.table(table)?;
    let real = Vec::from_iter(table.segments.iter().filter(|stored| stored.info.partition.is_some()));

    for times in 1..(segments as usize).div_ceil(real.len()) as i64 {
        let earlier = |Stored { info, holders, .. }: &Stored| {
            let columns = info.columns.each().enumerate().map(|(at, mut stats)| {
                if Some(at) == table.time_column {
                    let days = DAYS_APART * times;
                    stats.range = stats.range.map(|(first, last)| (first - days, last - days));
                } else {
                    vary(&mut stats);
                }
                stats
            });
            let (id, bytes, columns) = (SegmentId::random(), (bytes / segments) as u64, columns.collect());
            let copies = holders.iter().map(|name| snapshot.workers[name].holder()).collect();
            Placed { info: SegmentInfo { id, bytes, columns, ..*info }, copies }
        };
        let load = Change::Load {
            table: table.definition(),
            table_id: Some(table.id),
            load_id: None,
            begun: catalog.latest().await?.version,
            segments: real.iter().map(|stored| earlier(stored)).collect(),
            provenance: Default::default(),
            new_files_only: false,
            files_seen: None,
            keys_checked_at: None,
            refreshes: Vec::new(),
        };
        catalog.commit(load).await?;
        if times % LOADS_TO_A_CHECKPOINT == 0 {
            catalog.forget_older_than(Duration::ZERO).await?;
        }
    }
    Ok(catalog.forget_older_than(Duration::ZERO).await?)
}
