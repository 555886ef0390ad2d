//! `FROM 'events/*.parquet'`: files that a query names are loaded into the embedded cluster, and kept for next time.
//!
//! A table is named after its pattern and options, and after the version of the files that a load of it would read:
//! `events_5c1e09aa31f0_93d2b7e44a1c`. So a query never reads a table whose files have changed. It loads another,
//! and drops those of the same pattern. Only this client reads the files, since no SQL may reach a server's.

use std::convert::Infallible;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use arrow_schema::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_lake::Listing;
use clap::{CommandFactory, Parser};
use futures::TryStreamExt;
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, Statement, TableFactor, Visit};
use sqlparser::tokenizer::Token;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use super::connection::Client;
use super::load;
use super::update::Query;

/// DuckDB's functions that take a pattern. The second word of each is the format that its files must have.
const READERS: [&str; 5] = ["read_parquet", "read_csv", "read_csv_auto", "read_json", "read_json_auto"];

const OPTIONS_ADVICE: &str = "A query takes the flags of `ballpark load` as options, as in read_csv('a.csv', dates = 'dmy', skip_lines = 2)";
/// Raise this when the same file comes to give other rows or types, so that the tables that were kept are loaded again.
const READER_VERSION: u64 = 2;

/// Returns the SQL with a table in the place of each pattern. The rest stays as it was written.
pub async fn load_named(client: &Client, sql: &str) -> Result<String> {
    // The parser does not say where a quoted name was. So it is given each string as the number of its token.
    let tokens = ballpark_server::tokens(sql).unwrap_or_default();
    let changes = tokens.iter().enumerate().filter_map(|(at, (token, place))| match token {
        Token::SingleQuotedString(_) => Some((place.clone(), format!("'{at}'"))),
        // As it will be bound, so that a list may follow IN.
        Token::Placeholder(name) if name.starts_with('$') => Some((place.clone(), format!("({name})"))),
        _ => None,
    });
    let numbered = spliced(sql, changes.collect());
    let Ok(statement) = ballpark_sql::as_written(&numbered) else { return Ok(sql.into()) };
    let mut found = Patterns { tokens: &tokens, found: Vec::new(), names: Vec::new(), tables: Vec::new() };
    let _ = statement.visit(&mut found);
    let only_reads_them = matches!(
        statement,
        Statement::Query(_) | Statement::Explain { .. } | Statement::CreateTable(_) | Statement::Insert(_)
    );
    if !found.found.is_empty() && !only_reads_them {
        let advice = "make a table of it first, with CREATE TABLE AS or `ballpark load`";
        return Err(Error::user(
            Code::Unsupported,
            format!("a file cannot be changed, or named in a view; {advice}"),
        ));
    }
    let (patterns, mut names) = (found.found.into_iter().collect::<Result<Vec<_>>>()?, found.names);
    let files = patterns.iter().map(|it| Files::of(&it.text, &it.flags)).collect::<Result<Vec<_>>>()?;
    names.extend(files.iter().zip(&patterns).filter(|(_, it)| !it.has_alias).map(|(it, _)| it.stem.clone()));
    let mut loaded = Vec::new();
    for files in &files {
        loaded.push(files.load(client).await?);
    }
    if files.iter().zip(&patterns).any(|(it, pattern)| pattern.is_call || !it.is_called_by_stem()) {
        let bare = numbered.to_lowercase().replace(|it: char| it.is_whitespace() || "\"`".contains(it), "");
        let structs_of = |schema| structs_named(schema, &bare);
        for table in &loaded {
            names.extend(client.schema(table).await?.into_iter().flat_map(structs_of));
        }
        // Some of these names are no table's.
        for table in &found.tables {
            names.extend(client.schema(table).await.into_iter().flatten().flat_map(structs_of));
        }
    }
    let mut tables = Vec::new();
    for ((Pattern { place, has_alias, is_call, .. }, files), table) in
        patterns.into_iter().zip(files).zip(loaded)
    {
        // 'orders-new.csv' must not hide another `orders`, be that a table or a struct. Nor must read_csv('orders.csv').
        let would_hide = (is_call || !files.is_called_by_stem())
            && names.iter().filter(|it| **it == files.stem).count() > 1;
        let alias = if has_alias || would_hide { String::new() } else { format!("AS \"{}\" ", files.stem) };
        tables.push((place, format!(" {table} {alias}")));
    }
    Ok(spliced(sql, tables))
}

/// Those of which a query may name a field. It is in small letters, with no spaces or quotes.
fn structs_named(schema: SchemaRef, bare: &str) -> Vec<String> {
    let named = |column: String| {
        let (outer, rest) = column.split_once('.')?;
        let inner = rest.split(['.', ' ', '"']).next()?;
        // A comment may stand between the two.
        let signs = [&format!("{outer}.{inner}"), &format!("{outer}.*"), "/*", "--"];
        signs.iter().any(|it| bare.contains(it)).then(|| outer.into())
    };
    schema.fields().iter().filter_map(|field| named(field.name().to_lowercase())).collect()
}

/// With other text in some places, which do not overlap.
fn spliced(sql: &str, mut changes: Vec<(Range<usize>, String)>) -> String {
    changes.sort_by_key(|(place, _)| place.start);
    let (mut spliced, mut copied) = (String::new(), 0);
    for (place, text) in changes {
        spliced.extend([&sql[copied..place.start], &text]);
        copied = place.end;
    }
    spliced + &sql[copied..]
}

struct Pattern {
    text: String,
    /// The named arguments of the call, as flags of `ballpark load`.
    flags: Vec<String>,
    /// In the SQL, with the call around it if there is one.
    place: Range<usize>,
    has_alias: bool,
    is_call: bool,
}

struct Patterns<'a> {
    tokens: &'a [(Token, Range<usize>)],
    found: Vec<Result<Pattern>>,
    /// What the query calls its other tables.
    names: Vec<String>,
    /// What the cluster calls them.
    tables: Vec<String>,
}

impl ast::Visitor for Patterns<'_> {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args, .. } = table {
            self.found.extend(self.pattern(name, args.as_ref(), alias.is_some()));
            let named = name.0.last().and_then(|part| part.as_ident()).filter(|_| args.is_none());
            self.tables.extend(named.filter(|it| it.quote_style != Some('\'')).map(|it| it.value.clone()));
        }
        let name = match table {
            TableFactor::Table { alias: Some(it), .. } | TableFactor::Derived { alias: Some(it), .. } => {
                Some(&it.name)
            }
            TableFactor::Table { name, .. } => name.0.last().and_then(|part| part.as_ident()),
            _ => None,
        };
        self.names.extend(name.map(|it| it.value.to_lowercase()));
        ControlFlow::Continue(())
    }
}

impl Patterns<'_> {
    fn pattern(
        &self,
        name: &ast::ObjectName,
        arguments: Option<&ast::TableFunctionArgs>,
        has_alias: bool,
    ) -> Option<Result<Pattern>> {
        let [part] = &name.0[..] else { return None };
        let name = part.as_ident()?;
        let at = |number: &str| {
            let at: usize = number.parse().ok()?;
            let (Token::SingleQuotedString(text), place) = self.tokens.get(at)? else { return None };
            let mut place = place.clone();
            if arguments.is_some() {
                let (_, closing) = self.tokens[at..].iter().find(|(token, _)| *token == Token::RParen)?;
                place = self.tokens[at.checked_sub(2)?].1.start..closing.end;
            }
            Some(Pattern {
                text: text.clone(),
                flags: Vec::new(),
                place,
                has_alias,
                is_call: arguments.is_some(),
            })
        };
        match arguments.map(|arguments| &arguments.args[..]) {
            None if name.quote_style != Some('\'') => None,
            None => at(&name.value).filter(|pattern| pattern.text.contains(['.', '/'])).map(Ok),
            Some(_) if !READERS.contains(&name.value.to_lowercase().as_str()) => None,
            Some([FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(path))), options @ ..])
                if let ast::Value::SingleQuotedString(number) = &path.value =>
            {
                let format =
                    name.value.to_lowercase().split('_').nth(1).map(|it| Ok(format!("--only-format={it}")));
                let flags: Result<_> = options.iter().map(|option| self.flag(option)).chain(format).collect();
                at(number).map(|pattern| Ok(Pattern { flags: flags?, ..pattern }))
            }
            Some(_) => Some(Err(bad_call(format!("{name} takes one pattern first")))),
        }
    }

    /// `skip_lines = 2` is `--skip-lines=2`.
    fn flag(&self, option: &FunctionArg) -> Result<String> {
        let malformed = || bad_call("an option must be a name and a constant");
        let (name, value) = match option {
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
            | FunctionArg::ExprNamed {
                name: Expr::Identifier(name),
                arg: FunctionArgExpr::Expr(value),
                ..
            } => (name, value),
            FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp {
                left,
                op: ast::BinaryOperator::Eq | ast::BinaryOperator::Assignment,
                right,
            })) if let Expr::Identifier(name) = &**left => (name, &**right),
            _ => return Err(malformed()),
        };
        let Expr::Value(value) = value else { return Err(malformed()) };
        let name = name.value.to_lowercase().replace('_', "-");
        let is_switch = |it: &clap::Arg| it.get_long() == Some(&name) && !it.get_action().takes_values();
        match &value.value {
            ast::Value::Boolean(true) if Flags::command().get_arguments().any(is_switch) => {
                Ok(format!("--{name}"))
            }
            ast::Value::Boolean(_) | ast::Value::Number(..) => Ok(format!("--{name}={value}")),
            ast::Value::SingleQuotedString(number)
                if let Some((Token::SingleQuotedString(text), _)) =
                    number.parse().ok().and_then(|at: usize| self.tokens.get(at)) =>
            {
                Ok(format!("--{name}={text}"))
            }
            _ => Err(malformed()),
        }
    }
}

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true)]
struct Flags {
    #[command(flatten)]
    reading: ballpark_lake::Options,
}

fn bad_call(why: impl std::fmt::Display) -> Error {
    Error::user(
        Code::Unsupported,
        format!("{why}. {OPTIONS_ADVICE}. Folders such as year=2026 give columns anyway"),
    )
}

struct Files {
    /// Absolute.
    pattern: String,
    /// What the query may call them: `events` for `events/*.parquet`.
    stem: String,
    flags: Vec<String>,
    reading: ballpark_lake::Options,
}

impl Files {
    fn of(pattern: &str, flags: &[String]) -> Result<Self> {
        let Flags { reading } = Flags::try_parse_from(flags).map_err(|error| {
            bad_call(error.to_string().lines().next().unwrap_or_default().trim_start_matches("error: "))
        })?;
        if reading.filter.as_deref().is_some_and(reads_the_clock) {
            let why = "a file's rows are kept for next time, so they cannot be chosen by the current time";
            return Err(Error::user(
                Code::Unsupported,
                format!("{why}; put that condition in the query's WHERE"),
            ));
        }
        let absolute = std::path::absolute(pattern)?;
        // As in a load, a folder that is there means itself, whatever is in its name.
        let (whole, folder) = (absolute.to_string_lossy(), absolute.ancestors().find(|it| it.is_dir()));
        let (folder, rest) = whole.split_at(folder.map_or(0, |it| it.to_string_lossy().len()));
        let matches = glob::glob(&(glob::Pattern::escape(folder) + rest))
            .map_err(|error| Error::user(Code::BadSql, format!("'{pattern}': {error}")));
        if !absolute.exists() && matches?.next().is_none() {
            return Err(Error::user(Code::NotFound, format!("no file matches {}", absolute.display())));
        }
        Ok(Self {
            stem: stem(&absolute),
            pattern: absolute.display().to_string(),
            flags: flags.into(),
            reading,
        })
    }

    /// Whether its stem is all of its name, but for the extensions. A pattern has no such name.
    fn is_called_by_stem(&self) -> bool {
        let name = Path::new(&self.pattern).file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        name.split('.').next() == Some(&self.stem) && Path::new(&self.pattern).exists()
    }

    /// What the tables of every version of these files begin with.
    fn family(&self) -> String {
        let call = [std::slice::from_ref(&self.pattern), &self.flags].concat().join("\0");
        format!("{}_{:012x}_", self.stem, xxh3_64(call.as_bytes()) >> 16)
    }

    async fn list(&self) -> Result<Arc<Listing>> {
        let (sources, reading) = ([self.pattern.clone()], self.reading.clone());
        spawn_blocking(move || ballpark_lake::list(&sources, &reading))
            .await
            .map_err(Error::bug)?
            .map(Arc::new)
    }

    /// Returns the table that has what they have now.
    async fn load(&self, client: &Client) -> Result<String> {
        let pattern = &self.pattern;
        if client.embedded.is_none() {
            let advice = format!(
                "run `ballpark load {} '{pattern}'`, or unset BALLPARK_URL and BALLPARK_TOKEN",
                self.stem
            );
            return Err(Error::user(
                Code::Unsupported,
                format!("only the embedded cluster reads files; {advice}"),
            ));
        }
        let listing = self.list().await?;
        let table = format!("{}{:012x}", self.family(), (listing.version() >> 16) ^ READER_VERSION);
        if client.schema(&table).await?.is_some() {
            listing.notes.iter().for_each(|note| eprintln!("{}", super::printable_lines(note)));
            return Ok(table);
        }
        eprintln!("Loading {pattern}, which is kept until it changes.");
        // Under one id, two clients that load the same files at once load them once.
        load::load(
            client,
            load::Options::plain(&table, pattern, &table).reading(self.reading.clone()),
            listing,
            |line| eprintln!("{}", super::printable_lines(line)),
        )
        .await
        .map_err(|mut error| {
            if error.kind == ballpark_error::Kind::User {
                error.message += &format!(". {OPTIONS_ADVICE}");
            }
            error
        })?;
        for stale in client.status().await?.tables {
            if stale.name.starts_with(&self.family()) && stale.name != table {
                let dropping = client.query(Query::new(format!("DROP TABLE IF EXISTS {}", stale.name)));
                dropping.try_collect::<Vec<_>>().await?;
            }
        }
        Ok(table)
    }
}

fn reads_the_clock(condition: &str) -> bool {
    const CLOCKS: [&str; 5] = ["now", "today", "current_date", "current_time", "current_timestamp"];
    let Ok(statement) = ballpark_sql::as_written(&format!("SELECT ({condition}\n)")) else { return false };
    let found = ast::visit_expressions(&statement, |expr| match expr {
        Expr::Function(call) if CLOCKS.contains(&call.name.to_string().to_lowercase().trim_matches('"')) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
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
