//! `ballpark lost`: the rows of which no copy can be reached.

use ballpark_cluster::{ColumnRange, DamagedSegment, LostDeletions, Shortfall};
use ballpark_error::{Error, Result};
use ballpark_server::{Export, GiveUp};
use reqwest::Method;

use super::connection::Client;
use super::digits::thousands;
use super::status::section;
use super::table::printable;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    action: Option<Action>,
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the rows of a table that can still be read as a Parquet file. The table stays as it is
    Export {
        #[command(flatten)]
        remains: Remains,
        /// A path, or a place under s3://, gs:// or az://
        destination: String,
    },
    /// Remove the lost rows from a table for good, so that queries go on. Retire their holders first
    GiveUp(Remains),
}

#[derive(clap::Args)]
struct Remains {
    table: String,
    /// What to do where the rows are there, but the record of which were deleted is lost
    #[arg(long)]
    lost_deletions: Option<Choice>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Choice {
    /// Lose the live rows of those segments too
    DropSegments,
    /// Have the deleted rows back, and the old versions of updated rows
    RestoreRows,
}

impl Remains {
    fn choice(&self) -> Option<LostDeletions> {
        self.lost_deletions.map(|choice| match choice {
            Choice::DropSegments => LostDeletions::DropSegments,
            Choice::RestoreRows => LostDeletions::RestoreRows,
        })
    }
}

pub async fn run(client: &Client, Options { action, json }: Options) -> Result<()> {
    match action {
        None => {
            let reply = client.patiently(|to| client.request(to, Method::GET, &["lost"])).await?;
            let segments: Vec<DamagedSegment> = reply.json()?;
            match json {
                true => println!("{}", serde_json::to_string_pretty(&segments).map_err(Error::bug)?),
                false => println!("{}", describe(&segments)),
            }
        }
        Some(Action::Export { remains, destination }) => {
            let what = Export::Remains { lost_deletions: remains.choice(), table: remains.table };
            super::export::download(client, what, destination).await?;
        }
        Some(Action::GiveUp(remains)) => {
            // A repeat would find nothing lost, and so would not say what the first attempt did.
            let coordinator = client.choose_alive(super::upload::SILENCE).await;
            let request = client.request(coordinator, Method::POST, &["lost", &remains.table, "give-up"]);
            let sent = super::connection::send(
                coordinator,
                request.json(&GiveUp { lost_deletions: remains.choice() }),
            );
            let shortfall: Shortfall =
                client.while_alive(coordinator, sent).await?.json().await.map_err(Error::bug)?;
            println!("{} can be read whole: {shortfall}.", printable(&remains.table));
            if shortfall != Shortfall::default() {
                println!("Queries that began earlier still wait for those rows. Cancel them, and ask again.");
            }
        }
    }
    Ok(())
}

fn describe(segments: &[DamagedSegment]) -> String {
    if segments.is_empty() {
        return "Every row has a copy that can be reached.".into();
    }
    let range = |ColumnRange { column, least, greatest }: &_| format!("{column} from {least} to {greatest}");
    let rows = segments.iter().map(|it| {
        [
            printable(&it.table),
            it.lost_deletions.map_or("the rows".into(), |rows| format!("{} deletions", thousands(rows))),
            printable(&Vec::from_iter(it.ranges.iter().map(range)).join(", ")),
            printable(&Vec::from_iter(it.silent_holders.iter().cloned()).join(", ")),
            it.partition.map_or("any".into(), |number| number.to_string()),
            thousands(it.rows),
        ]
    });
    let headings = ["table", "lost", "which rows", "holders that are down", "partition", "rows"];
    format!(
        "{}\n\n{} rows in {} segments cannot be read, and the queries that need them wait. Start the holders that are down,\n\
         or see `ballpark lost export` and `ballpark lost give-up`.",
        section(headings, 4, rows.collect()).join("\n"),
        thousands(segments.iter().map(|it| it.rows).sum::<u64>()),
        thousands(segments.len()),
    )
}
