//! `FROM 'events/*.parquet'`: files that a query names are loaded into the embedded cluster, and kept for next time.
//!
//! A table is named after its pattern, and after the names, sizes and times of the files that it matched:
//! `events_5c1e09aa31f0_93d2b7e44a1c`. So a query never reads a table whose files have changed. It loads another,
//! and drops those of the same pattern. Only this client reads the files, since no SQL may reach a server's.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use ballpark_error::{Error, Result};
use futures::TryStreamExt;
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, Ident, TableAlias, TableFactor, VisitMut};
use xxhash_rust::xxh3::xxh3_64;

use super::connection::Client;
use super::load;
use super::update::Query;

/// DuckDB's functions that mean the same as a bare pattern.
const READERS: [&str; 5] = ["read_parquet", "read_csv", "read_csv_auto", "read_json", "read_json_auto"];

/// Returns the SQL with a table in the place of each pattern.
pub async fn load_named(client: &Client, sql: &str) -> Result<String> {
    let mut found = Patterns(Vec::new());
    let Ok(mut statement) = ballpark_plan::as_written(sql) else { return Ok(sql.into()) };
    let _ = statement.visit(&mut found);
    if found.0.is_empty() {
        return Ok(sql.into());
    }
    for files in found.0 {
        files?.load(client).await?;
    }
    Ok(statement.to_string())
}

struct Patterns(Vec<Result<Files>>);

impl ast::VisitorMut for Patterns {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args, .. } = table
            && let Some(pattern) = pattern(name, args.as_ref())
        {
            let files = pattern.and_then(|pattern| Files::matching(&pattern));
            if let Ok(files) = &files {
                (*name, *args) = (Ident::new(files.table()).into(), None);
                let name = Ident::with_quote('"', &files.stem);
                alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            }
            self.0.push(files);
        }
        ControlFlow::Continue(())
    }
}

fn pattern(name: &ast::ObjectName, arguments: Option<&ast::TableFunctionArgs>) -> Option<Result<String>> {
    let [part] = &name.0[..] else { return None };
    let name = part.as_ident()?;
    match arguments.map(|arguments| &arguments.args[..]) {
        None => (name.quote_style == Some('\'') && name.value.contains(['.', '/']))
            .then(|| Ok(name.value.clone())),
        Some(_) if !READERS.contains(&name.value.to_lowercase().as_str()) => None,
        Some([FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(path)))]) => {
            path.value.clone().into_string().map(Ok)
        }
        Some(_) => {
            let advice = "folders such as year=2026 give columns anyway, and `ballpark load --help` has the other choices";
            Some(Err(Error::user(
                "unsupported",
                format!("{name} takes one pattern and no options; {advice}"),
            )))
        }
    }
}

struct Files {
    pattern: PathBuf,
    /// What the query may call them: `events` for `events/*.parquet`.
    stem: String,
    paths: Vec<PathBuf>,
    version: u64,
}

impl Files {
    fn matching(pattern: &str) -> Result<Self> {
        let absolute = std::path::absolute(pattern)?;
        let matches =
            glob::glob(pattern).map_err(|error| Error::user("bad_sql", format!("'{pattern}': {error}")))?;
        let paths: Vec<_> = matches.collect::<Result<_, _>>().map_err(std::io::Error::from)?;
        if paths.is_empty() {
            return Err(Error::user("not_found", format!("no file matches {}", absolute.display())));
        }
        let mut stamps = String::new();
        for path in &paths {
            let file = path.metadata()?;
            stamps += &format!("{path:?} {} {:?}\n", file.len(), file.modified()?);
        }
        Ok(Self { stem: stem(&absolute), pattern: absolute, paths, version: xxh3_64(stamps.as_bytes()) })
    }

    /// What the tables of every version of these files begin with.
    fn family(&self) -> String {
        format!("{}_{:012x}_", self.stem, xxh3_64(self.pattern.as_os_str().as_encoded_bytes()) >> 16)
    }

    fn table(&self) -> String {
        format!("{}{:012x}", self.family(), self.version >> 16)
    }

    async fn load(self, client: &Client) -> Result<()> {
        let pattern = self.pattern.display();
        if client.embedded.is_none() {
            let advice = format!(
                "run `ballpark load {} '{pattern}'`, or unset BALLPARK_URL and BALLPARK_TOKEN",
                self.stem
            );
            return Err(Error::user(
                "unsupported",
                format!("only the embedded cluster reads files; {advice}"),
            ));
        }
        let table = self.table();
        if client.schema(&table).await?.is_some() {
            return Ok(());
        }
        eprintln!("Loading {pattern}, which is kept until it changes.");
        // Under one id, two clients that load the same files at once load them once.
        load::load(client, load::Options::plain(&table, self.paths.clone(), &table), |line| {
            eprintln!("{}", super::printable_lines(line))
        })
        .await?;
        for stale in client.status().await?.tables {
            if stale.name.starts_with(&self.family()) && stale.name != table {
                let dropping = client.query(Query::new(format!("DROP TABLE IF EXISTS {}", stale.name)));
                dropping.try_collect::<Vec<_>>().await?;
            }
        }
        Ok(())
    }
}

/// The last part of the path that begins with a name.
fn stem(pattern: &Path) -> String {
    let name = |part: &std::ffi::OsStr| {
        let part = part.to_string_lossy().to_lowercase();
        let name = part.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').next()?;
        name.starts_with(|c: char| c.is_ascii_alphabetic()).then(|| name[..name.len().min(32)].to_owned())
    };
    pattern.iter().rev().find_map(name).unwrap_or_else(|| "files".into())
}
