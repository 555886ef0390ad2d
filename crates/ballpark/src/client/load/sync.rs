//! `ballpark sync`: keeping a table in step with a folder, or with a Delta or Iceberg table.
//!
//! The catalog lists the files that a table has had, and adds to the list in the very change that commits their rows. It
//! refuses it if the list is no longer the one that its files were chosen by. So this command keeps no state, and may crash, or run twice at once.

use std::collections::HashSet;
use std::time::Duration;

use ballpark_cluster::Replacing;
use ballpark_error::{Error, Result};
use ballpark_lake::{File, Listing, is_remote};

use super::{Job, Target};
use crate::client::connection::Client;
use crate::client::printable_lines;

/// How a load ends when another command got there first.
const OVERTAKEN: [&str; 3] = ["repeated_file", "table_changed", "source_changed"];

#[derive(clap::Args)]
pub struct SyncOptions {
    /// Look again after so many seconds, until stopped [default: look once]
    #[arg(long, value_name = "SECONDS")]
    every: Option<f64>,
    // Keeps a table in step with a source whose files change or go (nothing was measured). Off because it
    // deletes rows, and reads the whole source again. Turn it on when the table is only a mirror of that
    // source. See journal/bugs/l13-sync-wipes-other-rows.md.
    /// When a file is deleted or changed at the source, replace all the table's rows with the source's, in one step [default: refuse]
    #[arg(long)]
    follow_deletions: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn sync(client: &Client, options: SyncOptions) -> Result<()> {
    let pause = options.every.map(Duration::try_from_secs_f64).transpose();
    let Some(pause) = pause.map_err(|_| Error::user("bad_request", "--every takes a number of seconds"))?
    else {
        if !catch_up(client, &options).await? {
            println!("{} is in step; there is nothing new.", options.target.table);
        }
        return Ok(());
    };
    loop {
        match catch_up(client, &options).await {
            Err(error) if error.is_transient() || OVERTAKEN.contains(&error.code.as_str()) => {
                eprintln!("warning: {}; this will be tried again", printable_lines(&error));
            }
            outcome => drop(outcome?),
        }
        tokio::time::sleep(pause).await;
    }
}

/// Returns whether there was anything to do.
async fn catch_up(
    client: &Client,
    SyncOptions { target, follow_deletions, .. }: &SyncOptions,
) -> Result<bool> {
    // In this order, a file that another command has just loaded is never taken for one that is gone.
    let loaded = client.sources(&target.table, None).await?.provenance;
    let listing = target.list().await?;
    let present = File::versions(&listing.files);
    if present.len() < listing.files.len() || listing.files.iter().any(|file| file.copy_of.is_some()) {
        return Err(Error::user(
            "bad_request",
            "sync takes folders, patterns or a table, which name each file once",
        ));
    }
    let mut files = listing.files.clone();
    let is_unchanged = |name, then| present.get(name).is_some_and(|now| listing.is_unchanged(now, then));
    let stale: Vec<_> = loaded.files.iter().filter(|(name, then)| !is_unchanged(*name, then)).collect();
    // A slip in the name of a bucket's folder looks just the same, and so does a disk that is not mounted.
    if !stale.is_empty() && files.is_empty() && !listing.is_table() {
        return Err(Error::user(
            "source_deleted",
            "the source has no files at all; if that is right, DROP the table",
        ));
    }
    let absent = stale.iter().map(|(name, _)| *name).filter(|name| !present.contains_key(*name));
    // They cannot just be passed over, since this may be the same folder under another name.
    if let Some(name) = from_elsewhere(absent, target, &listing) {
        let advice = "name its source too (a pattern in quotes, so that the shell leaves it whole), or replace the table's rows with `ballpark load --replace`";
        let message = format!(
            "{} has {name}, which is not of this source, so nothing was loaded or deleted; {advice}",
            target.table
        );
        return Err(Error::user("other_source", message));
    }
    let stale = stale.first().copied();
    match stale {
        None => files.retain(|file| !loaded.files.contains_key(file.name())),
        Some((name, _)) => {
            let fate = if present.contains_key(name) { "has changed" } else { "is no longer at the source" };
            let situation = format!("{name} was loaded into {}, and {fate}", target.table);
            if !follow_deletions {
                let advice =
                    "give --follow-deletions to replace the table's rows with those that the source has now";
                return Err(Error::user(
                    "source_deleted",
                    format!("{situation}, so nothing was loaded; {advice}"),
                ));
            }
            println!("{}, so all its rows are being replaced.", printable_lines(&situation));
        }
    }
    if files.is_empty() && stale.is_none() {
        return client.require_safe(&target.table).await.map(|()| false);
    }
    listing.notes.iter().for_each(|note| println!("{}", printable_lines(note)));
    let replacing = stale.map(|_| Replacing::All);
    let say = |line: &str| println!("{}", printable_lines(line));
    Job {
        client,
        target,
        listing,
        files,
        load_id: None,
        replacing,
        allow_outside_range: false,
        files_seen: Some(loaded.digest_of_files()),
        has_note: false.into(),
        has_former_key: false,
        say,
    }
    .run()
    .await
    .map(|()| true)
}

/// Of the loaded files that the source does not list, one that it cannot be said to have lost.
fn from_elsewhere<'a>(
    mut absent: impl Iterator<Item = &'a String>,
    target: &Target,
    listing: &Listing,
) -> Option<&'a String> {
    if !listing.is_table() {
        return absent.find(|name| !listing.would_have(name));
    }
    let place = |source: &String| match is_remote(source) {
        true => Some(source.clone()),
        false => std::path::absolute(source.trim_start_matches("file://")).ok()?.to_str().map(String::from),
    };
    // A Delta table's files are named without any `..`.
    let places = target.sources.iter().filter_map(place).flat_map(|place| [without_dots(&place), place]);
    let places: Vec<_> = places.collect();
    // An Iceberg table may be named by its metadata or its catalog, and either kind may have files outside its folder.
    let roots: HashSet<_> = places
        .iter()
        .map(|place| place.trim_end_matches('/'))
        .chain(listing.table_folder.as_deref())
        .collect();
    let beside: HashSet<_> = listing.files.iter().filter_map(|file| folders_of(file.name()).next()).collect();
    absent.find(|name| {
        !folders_of(name).any(|folder| roots.contains(folder))
            && !folders_of(name).next().is_some_and(|folder| beside.contains(folder))
    })
}

fn without_dots(place: &str) -> String {
    let mut steps = Vec::new();
    for step in place.split('/') {
        match step {
            ".." => _ = steps.pop(),
            step => steps.push(step),
        }
    }
    steps.join("/")
}

/// Those that a file lies in, the nearest first.
fn folders_of(place: &str) -> impl Iterator<Item = &str> {
    place.rmatch_indices('/').map(|(at, _)| &place[..at])
}
