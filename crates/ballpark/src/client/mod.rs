//! The client of the HTTP interface, and the commands that people run through it.

/// In place of the usual two, which panic if nobody reads. A load would then fail after its rows had gone in.
macro_rules! println {
    ($($words:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($words)*)));
    }};
}

macro_rules! eprintln {
    ($($words:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($words)*)));
    }};
}

mod backup;
mod completion;
mod connection;
mod digits;
mod export;
mod files;
mod interrupt;
mod load;
mod lost;
mod query;
mod shell;
mod status;
mod table;
mod update;
mod upload;

use std::io::{Write, stdout};
use std::path::PathBuf;

use ballpark_error::{Error, Result};
use ballpark_server::{Role, Tokens, parse_role};

pub use connection::Client;
pub use table::printable_lines;
pub use upload::{Load, Loaded, Source};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run SQL and watch it converge; with no SQL, open a shell
    ///
    /// Without BALLPARK_URL it runs on an embedded cluster, and may read files: FROM 'events/*.parquet'
    Query {
        sql: Option<String>,
        #[command(flatten)]
        options: query::Options,
    },
    /// Load the files that the SQL on standard input names into the embedded cluster, and print it with their tables
    #[command(hide = true)]
    LoadFilesOf,
    /// Append Parquet, CSV or JSON files to a table, as one atomic load
    Load(load::Options),
    /// Load the files that are new in a folder, or in a Delta or Iceberg table, each exactly once
    Sync(load::SyncOptions),
    /// Take a recent load back, by the id that it printed
    Undo { table: String, load_id: String },
    /// Write a table, or the exact answer to a query, as a Parquet file
    Export {
        #[arg(value_name = "TABLE|SQL")]
        what: String,
        /// A path, or a place under s3://, gs:// or az://
        destination: String,
    },
    /// Show the nodes, the tables and their copies, and the running queries
    Status {
        #[arg(long)]
        json: bool,
    },
    /// Cancel a running query
    Cancel { query_id: String },
    /// Move a worker's copies elsewhere. It can be stopped once `status` no longer lists it.
    /// A coordinator that has been stopped for good is forgotten at once
    Retire { worker: String },
    /// Raise the number of partitions to a power of two, so that more workers share the load. It cannot be lowered
    /// again. Queries and loads carry on while the stored rows are split
    Grow { partitions: u32 },
    /// Change how many hosts keep each segment. The copies are made or dropped in the background
    Copies { copies: u32 },
    /// List the rows of which no copy can be reached, export what is left, or go on without them
    Lost(lost::Options),
    /// Copy every table, as of one snapshot, to a folder or a bucket. Doing it again adds a version, and copies only what is new
    Backup(backup::BackupOptions),
    /// Load the tables of a backup: those named, or all
    Restore(backup::RestoreOptions),
    /// Issue a token and print it. To revoke one, delete its line from the file
    Token {
        /// Whose it is. Queries belong to this name
        name: String,
        /// reader, loader or admin
        #[arg(long, value_parser = parse_role, default_value = "reader")]
        role: Role,
        /// A group that they are in, for grants, settings and saved queries. May be repeated
        #[arg(long)]
        group: Vec<String>,
        /// The coordinators' tokens file
        #[arg(long)]
        file: PathBuf,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Query { sql: Some(sql), options } => {
                let (client, ctrl_c) = (Client::from_env()?, interrupt::CtrlC::listen()?);
                ctrl_c.pass_on(query::show(&client, &sql, &options, &ctrl_c).await)
            }
            Self::Query { sql: None, options } => shell::run(&Client::from_env()?, options).await,
            Self::LoadFilesOf => {
                let sql = std::io::read_to_string(std::io::stdin())?;
                Ok(stdout().write_all(files::load_named(&Client::from_env()?, &sql).await?.as_bytes())?)
            }
            Self::Load(options) => load::run(&announced_client()?, options).await,
            Self::Sync(options) => load::sync(&announced_client()?, options).await,
            Self::Undo { table, load_id } => load::undo(&Client::from_env()?, &table, &load_id).await,
            Self::Export { what, destination } => {
                export::export(&Client::from_env()?, what, destination).await
            }
            Self::Status { json } => {
                let status = Client::from_env()?.status().await?;
                let text = match json {
                    true => serde_json::to_string_pretty(&status).map_err(Error::bug)? + "\n",
                    false => status::describe(&status),
                };
                Ok(stdout().write_all(text.as_bytes())?)
            }
            Self::Cancel { query_id } => Client::from_env()?.cancel(&query_id).await,
            Self::Retire { worker } => Client::from_env()?.retire(&worker).await,
            Self::Grow { partitions } => Client::from_env()?.grow(partitions).await,
            Self::Copies { copies } => Client::from_env()?.set_copies(copies).await,
            Self::Lost(options) => lost::run(&Client::from_env()?, options).await,
            Self::Backup(options) => backup::back_up(&announced_client()?, options).await,
            Self::Restore(options) => backup::restore(options).await,
            Self::Token { name, role, group, file } => {
                Ok(writeln!(stdout(), "{}", Tokens::issue(&file, &name, role, &group)?)?)
            }
        }
    }
}

/// For a command that succeeds just as well on another cluster than was meant.
fn announced_client() -> Result<Client> {
    let client = Client::from_env()?;
    if let Some(embedded) = &client.embedded {
        let dir = embedded.address.dir.display();
        eprintln!("BALLPARK_URL is not set, so this goes to the embedded cluster in {dir}.");
    }
    Ok(client)
}
