//! `ballpark status`: what is wrong first, then the nodes, the tables and the running queries.

use ballpark_cluster::UpkeepStatus;
use ballpark_server::{Jump, NodeStatus, Status};
use console::{Alignment, style, truncate_str};
use indicatif::HumanBytes;

use super::digits::thousands;
use super::table::{Cells, grid, printable};

/// With more workers than this, only those that need attention are listed.
const WORKERS_LISTED: usize = 32;

pub fn describe(status: &Status) -> String {
    let needs_attention = |worker: &&NodeStatus| !worker.up || worker.retiring || worker.disk_fault.is_some();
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
        [name, host, address, state.to_string(), segments, bytes]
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
        section(["node", "host", "address", "state", "segments", "size"], 4, nodes.collect()),
        section(["table", "shard key", "rows", "size", "segments", "short of copies"], 2, tables.collect()),
        section(["query", "owner", "state", "sql", "elapsed", "read"], 4, queries.collect()),
    ];
    sections
        .iter()
        .filter(|lines| !lines.is_empty())
        .map(|lines| lines.join("\n") + "\n")
        .collect::<Vec<_>>()
        .join("\n")
}

fn summary(status: &Status) -> Vec<String> {
    let Status { snapshot, partitions, copies, workers, tables, .. } = status;
    let up = workers.iter().filter(|worker| worker.up).count();
    let mut lines = vec![format!(
        "{up} of {} workers up · {partitions} partitions · {copies} copies wanted · snapshot {snapshot}",
        workers.len()
    )];
    if !status.catalog_answers {
        lines.push(style("The catalog does not answer: no load or new query can start.").red().to_string());
    }
    for fault in status.coordinators.iter().chain(workers).filter_map(|node| node.disk_fault.as_deref()) {
        lines.push(style(format!("Mend or replace a disk: {}.", printable(fault))).red().to_string());
    }
    let unreachable: usize = tables.iter().map(|table| table.unreachable).sum();
    if unreachable > 0 {
        lines.push(style(format!("{unreachable} segments have no copy that answers.")).red().to_string());
    }
    lines.push(repair(status));
    for table in tables {
        let (name, Some(Jump { from, to })) = (printable(&table.name), &table.jump) else { continue };
        let warning = format!(
            "The newest day of {name} has jumped from {from} to {to}, so its retention still counts from {from}, and holds older \
             rows back. Undo or delete the newer rows, or confirm them: ALTER TABLE {} SET (newest_day = '{to}')",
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

fn repair(Status { tables, workers, upkeep, .. }: &Status) -> String {
    let short = tables.iter().map(|table| table.short_of_copies as u64).sum::<u64>();
    let warning = match upkeep {
        None => "No coordinator leads repair just now.".into(),
        Some(UpkeepStatus { bytes_to_copy: left @ 1.., bytes_copied, .. }) => {
            format!("Repair has copied {}, and has {} left.", HumanBytes(*bytes_copied), HumanBytes(*left))
        }
        Some(upkeep) => match short.max(upkeep.short_segments) {
            0 => return style("Every segment has all its copies.").green().to_string(),
            short if upkeep.unreachable_segments > 0 && workers.iter().all(|worker| worker.up) => {
                let lost = upkeep.unreachable_segments;
                let warning = format!(
                    "{short} segments are short of copies, and no worker has a sound one of {lost} of them."
                );
                return style(warning).red().to_string();
            }
            short => format!("{short} segments are short of copies, and repair is waiting for a worker."),
        },
    };
    style(warning).yellow().to_string()
}

/// The first `words` columns hold words, and the rest numbers.
fn section(headings: [&str; 6], words: usize, rows: Vec<[String; 6]>) -> Vec<String> {
    if rows.is_empty() {
        return Vec::new();
    }
    let column = |(at, heading): (usize, &str)| Cells {
        texts: [heading.to_owned()].into_iter().chain(rows.iter().map(|row| row[at].clone())).collect(),
        alignment: if at < words { Alignment::Left } else { Alignment::Right },
    };
    grid(headings.into_iter().enumerate().map(column).collect())
}
