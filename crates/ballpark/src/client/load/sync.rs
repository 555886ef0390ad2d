//! `ballpark sync`: keeping a table in step with a folder, or with a Delta or Iceberg table.
//!
//! The catalog lists the files that a table has had, and adds to the list in the very change that commits their rows. It
//! refuses it if the list is no longer the one that its files were chosen by. So this command keeps no state, and may crash, or run twice at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_cluster::Replacing;
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{File, Listing};
use ballpark_server::Sources;
use itertools::Itertools;

use super::filtered::Rechecked;
use super::follow::follow_changes;
use super::{Job, Target, recorded_files};
use crate::client::connection::Client;
use crate::client::printable_lines;

/// How a load ends when another command, or a writer of the source, got there first.
const OVERTAKEN: [Code; 3] = [Code::RepeatedFile, Code::TableChanged, Code::SourceChanged];
/// How a listing ends when the source cannot be read.
const UNREADABLE: [Code; 2] = [Code::BadFile, Code::BadStore];

#[derive(clap::Args)]
pub struct SyncOptions {
    /// Look again after so many seconds, until stopped [default: look once]
    #[arg(long, value_name = "SECONDS")]
    every: Option<f64>,
    // Keeps a table in step with a source whose files change or go (nothing was measured). Off because it
    // deletes rows, and reads the whole source again. Turn it on when the table is only a mirror of that
    // source. See journal/bugs/l13-sync-wipes-other-rows.md.
    /// When a file is deleted or changed at the source, replace the table's rows with the source's, in one step. Given a primary key, only those that have changed in a Delta table are sent [default: refuse]
    #[arg(long)]
    follow_deletions: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn sync(client: &Client, options: SyncOptions) -> Result<()> {
    let mut rechecked = Rechecked::default();
    let pause = options.every.map(Duration::try_from_secs_f64).transpose();
    let Some(pause) =
        pause.map_err(|_| Error::user(Code::BadRequest, "--every takes a number of seconds"))?
    else {
        let (loaded, listing) = look(client, &options.target).await?;
        if !catch_up(client, &options, &loaded, listing.clone(), &mut rechecked).await? {
            listing.notes.iter().for_each(|note| println!("{}", printable_lines(note)));
            println!("{} is in step; there is nothing new.", options.target.table);
        }
        return Ok(());
    };
    let mut was_listed = false;
    loop {
        let (outcome, is_listed) = match look(client, &options.target).await {
            Ok((loaded, listing)) => {
                (catch_up(client, &options, &loaded, listing, &mut rechecked).await, true)
            }
            Err(error) => (Err(error), false),
        };
        match outcome {
            Err(error) if may_pass(&error, was_listed && !is_listed) => {
                eprintln!("warning: {}; this will be tried again", printable_lines(&error));
            }
            outcome => drop(outcome?),
        }
        was_listed |= is_listed;
        tokio::time::sleep(pause).await;
    }
}

/// Whether an error may be gone at the next look. A source that has never been listed is more likely misnamed, but one that
/// `has_lapsed` since may be in the middle of a commit, or behind a gateway that is down.
fn may_pass(error: &Error, has_lapsed: bool) -> bool {
    let code = error.code;
    error.is_transient()
        || OVERTAKEN.contains(&code)
        || code == Code::NoRows
        || has_lapsed && UNREADABLE.contains(&code)
}

/// What the table has had, and what the source has. In this order, a file that another command has just loaded is never taken for one that is gone.
async fn look(client: &Client, target: &Target) -> Result<(Sources, Arc<Listing>)> {
    let (had, listing) = (client.sources(&target.table, None).await?, target.list().await?);
    let is_feed = target.upsert().is_some() && !listing.is_table();
    Ok((had, if is_feed { without_gaps(target, listing).await? } else { listing }))
}

/// A listing is not of one moment, so it can have a new file and lack the one before it, whose changes would then be applied
/// last. All the files that come before the last of one listing were there when it ended, so the next listing has them.
/// A feed may be in order only within each partition's folder, so that is repeated for each level of folders until nothing is new.
async fn without_gaps(target: &Target, mut listing: Arc<Listing>) -> Result<Arc<Listing>> {
    for depth in depths_that_part(&listing.files.iter().map(File::name).collect_vec()) {
        let mut next = Arc::into_inner(target.list().await?).expect("it has just been made");
        let names = BTreeSet::from_iter(listing.files.iter().map(File::name));
        next.files.retain(|file| is_followed(file.name(), &names, depth));
        let has_new = next.files.iter().any(|file| !names.contains(file.name()));
        listing = Arc::new(next);
        if !has_new {
            break;
        }
    }
    Ok(listing)
}

/// The first so many folders of a name, or all that it has.
fn folder_of(name: &str, depth: usize) -> &str {
    name.match_indices('/').take(depth).last().map_or("", |(at, _)| &name[..=at])
}

/// Zero, and each depth at which the names lie in more folders than above it.
fn depths_that_part(names: &[&str]) -> Vec<usize> {
    let deepest = names.iter().map(|it| it.matches('/').count()).max().unwrap_or(0);
    let folders = |depth| (depth, names.iter().map(|it| folder_of(it, depth)).unique().count());
    (0..=deepest).map(folders).dedup_by(|a, b| a.1 == b.1).map(|(depth, _)| depth).collect()
}

/// Whether it, or a later name in its folder, is among the `listed`.
fn is_followed(name: &str, listed: &BTreeSet<&str>, depth: usize) -> bool {
    listed.range(name..).next().is_some_and(|next| next.starts_with(folder_of(name, depth)))
}

/// Returns whether there was anything to do.
async fn catch_up(
    client: &Client,
    SyncOptions { target, follow_deletions, .. }: &SyncOptions,
    had: &Sources,
    listing: Arc<Listing>,
    rechecked: &mut Rechecked,
) -> Result<bool> {
    let loaded = recorded_files(&had.provenance);
    let present = File::versions(&listing.files);
    if present.len() < listing.files.len() || listing.files.iter().any(|file| file.copy_of.is_some()) {
        return Err(Error::user(
            Code::BadRequest,
            "sync takes folders, patterns or a table, which name each file once",
        ));
    }
    let mut files = listing.files.clone();
    let is_unchanged = |name, then| present.get(name).is_some_and(|now| listing.is_unchanged(now, then));
    let stale: Vec<_> = loaded.iter().filter(|(name, then)| !is_unchanged(*name, then)).collect();
    // A slip in the name of a bucket's folder looks just the same, and so does a disk that is not mounted.
    if !stale.is_empty() && files.is_empty() && !listing.is_table() {
        // A writer that overwrites a folder empties it first.
        let code = if *follow_deletions { Code::SourceChanged } else { Code::SourceDeleted };
        return Err(Error::user(code, "the source has no files at all; if that is right, DROP the table"));
    }
    let mut absent = stale.iter().filter(|(name, _)| !present.contains_key(*name));
    // They cannot just be passed over, since this may be the same folder under another name.
    if let Some((name, _)) = absent.find(|(name, then)| !listing.has_lost(name, then)) {
        let advice = match listing.is_table() {
            true => "keep other rows in a table of their own",
            false => "name its source too (a pattern in quotes, so that the shell leaves it whole)",
        };
        let advice = format!("{advice}, or replace the table's rows with `ballpark load --replace`");
        let message = format!(
            "{} has {name}, which is not of this source, so nothing was loaded or deleted; {advice}",
            target.table
        );
        return Err(Error::user(Code::OtherSource, message));
    }
    let stale = match stale.first() {
        Some((name, _)) if present.contains_key(*name) => Some((name.to_string(), "has changed")),
        Some((name, _)) => Some((name.to_string(), "is no longer at the source")),
        None => match rechecked.find_incomplete(client, target, &listing, &loaded).await {
            Err(error) if *follow_deletions && !error.is_transient() => {
                Some(("A file".into(), "may have rows that another --where left out"))
            }
            incomplete => incomplete?.map(|name| (name, "another --where left out rows of it")),
        },
    };
    match &stale {
        None => files.retain(|file| !loaded.contains_key(file.name())),
        Some((name, fate)) => {
            let situation = format!("{name} was loaded into {}, and {fate}", target.table);
            if !follow_deletions {
                let advice =
                    "give --follow-deletions to replace the table's rows with those that the source has now";
                return Err(Error::user(
                    Code::SourceDeleted,
                    format!("{situation}, so nothing was loaded; {advice}"),
                ));
            }
            if target.upsert().is_some() {
                let advice = "a file of changes must stay as it was loaded";
                return Err(Error::user(
                    Code::SourceDeleted,
                    format!("{situation}, so nothing was loaded; {advice}"),
                ));
            }
            if follow_changes(client, target, &listing, had).await? {
                return Ok(true);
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
    let is_replacement = replacing.is_some();
    let job = Job {
        client,
        target,
        listing,
        files,
        load_id: None,
        replacing,
        allow_outside_range: false,
        files_seen: Some(had.provenance.digest_of_files()),
        may_be_copy: loaded.is_empty() && (target.upsert().is_none() || had.is_successor),
        has_note: false.into(),
        has_former_key: false,
        say,
    };
    match job.run().await {
        // These files are loaded along with the first that has rows.
        Err(error) if error.code == Code::NoRows && !is_replacement => {
            client.require_safe(&target.table).await.map(|()| false)
        }
        // Keys, and the rows that a feed replaces, are checked before the list of files is.
        Err(error)
            if [Code::DuplicateKey, Code::BadValue].contains(&error.code)
                && client.sources(&target.table, None).await?.provenance.files != had.provenance.files =>
        {
            Err(Error::user(Code::RepeatedFile, "another command has just loaded files into the table"))
        }
        outcome => outcome.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_taken_only_once_a_later_one_of_its_folder_has_been_listed() {
        let listed = ["/feed/p0/1", "/feed/p0/3", "/feed/p1/1"];
        assert_eq!(depths_that_part(&listed), [0, 3]);
        let taken = |depth| {
            ["/feed/p0/2", "/feed/p0/5", "/feed/p1/2"].map(|it| is_followed(it, &listed.into(), depth))
        };
        assert_eq!([taken(0), taken(3)], [[true, true, false], [true, false, false]]);
    }
}
