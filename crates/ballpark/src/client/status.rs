//! `ballpark status`: what is wrong first, then the nodes, the tables and the running queries.

use ballpark_cluster::{UpkeepStatus, Usage};
use ballpark_server::{Jump, NodeStatus, Reach, Status, Versions};
use console::{Alignment, style, truncate_str};
use indicatif::{HumanBytes, HumanDuration};

use super::digits::thousands;
use super::table::{Cells, grid, printable};

/// With more workers than this, only those that need attention are listed, and the fullest in each respect.
const WORKERS_LISTED: usize = 32;
/// The shares of a node's cores, memory and disk that are in use.
const FULLNESS: [fn(&Usage) -> f64; 3] = [
    |it| it.busy_cores / it.cores as f64,
    |it| it.memory_bytes as f64 / it.memory_capacity_bytes.max(1) as f64,
    |it| it.disk.map_or(1.0, |disk| 1.0 - disk.free_bytes as f64 / disk.total_bytes.max(1) as f64),
];
const NEARLY_FULL: f64 = 0.9;

pub fn describe(status: &Status) -> String {
    let fullest = FULLNESS.map(|share| {
        let share = |node: &NodeStatus| node.usage.as_ref().map_or(0.0, share);
        status.workers.iter().max_by(|a, b| share(a).total_cmp(&share(b))).map(|worker| &worker.name)
    });
    let needs_attention = |worker: &&NodeStatus| {
        !worker.up || worker.retiring || worker.disk_fault.is_some() || fullest.contains(&Some(&worker.name))
    };
    let workers =
        status.workers.iter().filter(|w| status.workers.len() <= WORKERS_LISTED || needs_attention(w));
    let nodes = status.coordinators.iter().chain(workers).map(|node| {
        let state = match node {
            NodeStatus { up: false, .. } => style("down").red(),
            NodeStatus { disk_fault: Some(_), .. } => style("bad disk").red(),
            NodeStatus { retiring: true, .. } => style("retiring").yellow(),
            _ => style("up").green(),
        };
        let (name, host, address) = (printable(&node.name), printable(&node.host), printable(&node.address));
        let [segments, bytes] = match node.segments {
            0 => Default::default(),
            segments => [thousands(segments), HumanBytes(node.bytes).to_string()],
        };
        let host = node.zone.as_deref().map_or(host.clone(), |zone| format!("{host} in {}", printable(zone)));
        let [cpu, memory, disk] = node.usage.as_ref().map(resources).unwrap_or_default();
        [name, host, address, state.to_string(), segments, bytes, cpu, memory, disk]
    });
    let layouts = status.layouts.iter().map(|layout| {
        let built = format!("{}%", (100.0 * layout.share) as u32);
        [printable(&layout.name), built, HumanBytes(layout.bytes).to_string()]
    });
    let tables = status.tables.iter().map(|table| {
        let key = printable(table.shard_key.as_deref().unwrap_or("none"));
        let (rows, bytes) = (thousands(table.rows), HumanBytes(table.bytes).to_string());
        [
            printable(&table.name),
            key,
            rows,
            bytes,
            thousands(table.segments),
            thousands(table.short_of_copies),
            table.versions.as_ref().map(reach).unwrap_or_default(),
        ]
    });
    let queries = status.queries.iter().map(|query| {
        let sql = printable(&query.sql.split_whitespace().collect::<Vec<_>>().join(" "));
        let read = query.inputs.iter().map(|(_, fraction)| *fraction).fold(1.0, f64::min);
        [
            query.query_id.clone(),
            printable(&query.owner),
            query.state.name().into(),
            truncate_str(&sql, 50, "…").into(),
            format!("{:.1} s", query.elapsed.as_secs_f64()),
            format!("{:.1}%", read * 100.0),
        ]
    });
    let sections = [
        summary(status),
        section(
            ["node", "host", "address", "state", "segments", "size", "cores busy", "memory", "disk free"],
            4,
            nodes.collect(),
        ),
        section(
            ["table", "shard key", "rows", "size", "segments", "short of copies", "reaches back"],
            2,
            tables.collect(),
        ),
        section(["laid out", "built", "size"], 1, layouts.collect()),
        section(["query", "owner", "state", "sql", "elapsed", "read"], 4, queries.collect()),
    ];
    sections
        .iter()
        .filter(|lines| !lines.is_empty())
        .map(|lines| lines.join("\n") + "\n")
        .collect::<Vec<_>>()
        .join("\n")
}

fn reach(Versions { oldest, all_from }: &Versions) -> String {
    let age = |reach: &Reach| HumanDuration(std::time::Duration::from_secs(reach.seconds_ago));
    match oldest.version == all_from.version {
        true => age(oldest).to_string(),
        false => format!("{} (every version for {})", age(oldest), age(all_from)),
    }
}

fn resources(usage: &Usage) -> [String; 3] {
    let texts = [
        format!("{:.1} of {}", usage.busy_cores, usage.cores),
        format!("{} of {}", HumanBytes(usage.memory_bytes), HumanBytes(usage.memory_capacity_bytes)),
        usage.disk.map_or("no answer".into(), |disk| HumanBytes(disk.free_bytes).to_string()),
    ];
    std::array::from_fn(|at| match FULLNESS[at](usage) > NEARLY_FULL {
        true => style(&texts[at]).yellow().to_string(),
        false => texts[at].clone(),
    })
}

fn summary(status: &Status) -> Vec<String> {
    let Status { snapshot, partitions, copies, workers, tables, .. } = status;
    let up = workers.iter().filter(|worker| worker.up).count();
    let mut lines = vec![format!(
        "{up} of {} workers up · {partitions} partitions · {copies} copies wanted · snapshot {snapshot}",
        workers.len()
    )];
    if let Some(size) = status.catalog_size {
        let quota =
            size.quota_bytes.map_or(String::new(), |quota| format!(" of its quota of {}", HumanBytes(quota)));
        lines.push(format!("The catalog takes {}{quota}.", HumanBytes(size.bytes)));
    }
    if status.earlier_versions_bytes > 0 {
        lines.push(format!("Earlier versions of tables take {}.", HumanBytes(status.earlier_versions_bytes)));
    }
    if !status.catalog_answers {
        lines.push(style("The catalog does not answer: no load or new query can start.").red().to_string());
    }
    for fault in status.coordinators.iter().chain(workers).filter_map(|node| node.disk_fault.as_deref()) {
        lines.push(style(format!("Mend or replace a disk: {}.", printable(fault))).red().to_string());
    }
    let unreachable: usize = tables.iter().map(|table| table.unreachable).sum();
    if unreachable > 0 {
        lines.push(
            style(format!(
                "{unreachable} segments have no copy that answers. `ballpark lost` says which rows they hold."
            ))
            .red()
            .to_string(),
        );
    }
    let in_one_zone: usize = tables.iter().map(|table| table.in_one_zone).sum();
    if in_one_zone > 0 {
        lines.push(
            style(format!("{in_one_zone} segments can be reached in one zone only.")).yellow().to_string(),
        );
    }
    lines.push(repair(status));
    for table in tables {
        let (name, Some(Jump { from, to })) = (printable(&table.name), &table.jump) else { continue };
        let warning = format!(
            "The retention of {name} is held at {from}, by a long gap in its days, which go on to {to}. If the newer rows are \
             wrongly dated, undo or delete them. To count back from them, and so delete older rows: \
             ALTER TABLE {} SET (newest_day = '{to}')",
            ballpark_sql::quoted(&name)
        );
        lines.push(style(warning).yellow().to_string());
    }
    if status.segments_to_split > 0 {
        lines.push(format!(
            "{} segments have yet to be split among those partitions.",
            status.segments_to_split
        ));
    } else if *partitions as usize * copies < workers.len() {
        lines.push("There are too few partitions for every worker to have one: see `ballpark grow`.".into());
    }
    lines
}

fn repair(Status { tables, workers, upkeep, is_surveyed, .. }: &Status) -> String {
    let short = tables.iter().map(|table| table.short_of_copies as u64).sum::<u64>();
    let warning = match upkeep {
        None => "No coordinator leads repair just now.".into(),
        Some(UpkeepStatus { bytes_to_copy: left @ 1.., bytes_copied, .. }) => {
            format!("Repair has copied {}, and has {} left.", HumanBytes(*bytes_copied), HumanBytes(*left))
        }
        Some(upkeep) => match short.max(upkeep.short_segments) {
            0 if !is_surveyed => "A worker has just started, and its files are being looked at.".into(),
            0 if upkeep.lost_earlier_files > 0 => format!(
                "The tables' segments have all their copies, but no worker has {} files of earlier versions or dropped tables.",
                upkeep.lost_earlier_files
            ),
            0 => return style("Every segment has all its copies.").green().to_string(),
            short if upkeep.unreachable_segments > 0 && workers.iter().all(|worker| worker.up) => {
                let lost = upkeep.unreachable_segments;
                let warning = format!(
                    "{short} segments are short of copies, and no worker has a sound one of {lost} of them. See `ballpark lost`."
                );
                return style(warning).red().to_string();
            }
            short => format!("{short} segments are short of copies, and repair is waiting for a worker."),
        },
    };
    style(warning).yellow().to_string()
}

/// The first `words` columns hold words, and the rest numbers.
pub(super) fn section<const N: usize>(
    headings: [&str; N],
    words: usize,
    rows: Vec<[String; N]>,
) -> Vec<String> {
    if rows.is_empty() {
        return Vec::new();
    }
    let column = |(at, heading): (usize, &str)| Cells {
        texts: [heading.to_owned()].into_iter().chain(rows.iter().map(|row| row[at].clone())).collect(),
        alignment: if at < words { Alignment::Left } else { Alignment::Right },
    };
    grid(headings.into_iter().enumerate().map(column).collect())
}
