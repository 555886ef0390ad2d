//! Telling a PostgreSQL client's statements apart. Besides queries, drivers send settings, transactions and questions
//! about `pg_catalog`, none of which the planner knows.

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, Statement, Value,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::pg_catalog;
use super::settings::{Assignment, READ_ONLY, boolean, east_of_utc};
use crate::text;

pub enum Command {
    /// With the settings that its modes stand for.
    Begin(Vec<Assignment>),
    /// With `AND CHAIN`, the client is then in another transaction.
    End {
        commits: bool,
        chains: bool,
    },
    Savepoint(String),
    Release(String),
    RollBackTo(String),
    Set(Vec<Assignment>),
    /// A call of `set_config`, whose result is a column of this name.
    SetConfig {
        assignment: Assignment,
        column: String,
    },
    ResetAll,
    Show(String),
    /// A prepared statement's name, or `all`.
    Deallocate(String),
    Discard,
    /// Pools send it to reset a connection. Nobody can listen, so there is nothing to do.
    Unlisten,
    BackendPid,
    /// A call of this function, to stop the statement of the connection with that number.
    StopBackend {
        function: String,
        pid: i32,
    },
    Copy,
    Catalog,
    Planned,
}

impl Command {
    pub fn of(sql: &str) -> Result<Self> {
        let tokens = text::tokens(sql).unwrap_or_default();
        // In quotes it would be a name, such as a role's.
        let ends_in_default =
            matches!(tokens.last(), Some((Token::Word(word), _)) if word.keyword == Keyword::DEFAULT);
        let words = Vec::from_iter(tokens.into_iter().map(|(token, _)| match token {
            Token::Word(word) if word.quote_style.is_some() => word.value,
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text,
            other => other.to_string().to_lowercase(),
        }));
        let words = Vec::from_iter(words.iter().map(String::as_str));
        if words.starts_with(&["select"]) && words.windows(2).any(|pair| pair == ["set_config", "("]) {
            let form = "call set_config by itself, with constants: SELECT set_config('name', 'value', false)";
            return set_config(sql).ok_or_else(|| Error::user(Code::Unsupported, form));
        }
        Self::of_words(&words, ends_in_default, sql).ok_or_else(|| {
            let message =
                format!("this {} cannot be read; is a semicolon missing after it?", text::verb(sql));
            Error::user(Code::BadSql, message)
        })
    }

    /// `None` for a command with words that are no part of it, such as the next statement's.
    fn of_words(words: &[&str], ends_in_default: bool, sql: &str) -> Option<Self> {
        let reset = |name: &str| Self::Set(vec![Assignment::new(name, None, false)]);
        Some(match words {
            ["begin", "work" | "transaction", rest @ ..]
            | ["begin", rest @ ..]
            | ["start", "transaction", rest @ ..] => Self::Begin(modes(rest, true)?),
            ["savepoint", name] => Self::Savepoint(name.to_string()),
            ["release", name] | ["release", "savepoint", name] => Self::Release(name.to_string()),
            [verb @ ("commit" | "end" | "rollback" | "abort"), "work" | "transaction", rest @ ..]
            | [verb @ ("commit" | "end" | "rollback" | "abort"), rest @ ..] => {
                let commits = ["commit", "end"].contains(verb);
                match rest {
                    [] | ["and", "no", "chain"] => Self::End { commits, chains: false },
                    ["and", "chain"] => Self::End { commits, chains: true },
                    ["to", name] | ["to", "savepoint", name] if *verb == "rollback" => {
                        Self::RollBackTo(name.to_string())
                    }
                    _ => return None,
                }
            }
            ["set", "local", rest @ ..] => Self::Set(assignments(rest, ends_in_default, true)?),
            ["set", "session", rest @ ..] | ["set", rest @ ..] => {
                Self::Set(assignments(rest, ends_in_default, false)?)
            }
            ["reset", "all"] => Self::ResetAll,
            ["reset", "time", "zone"] => reset("timezone"),
            ["reset", "session", "authorization"] => reset("session_authorization"),
            ["reset", name @ ..] if is_list(name) => reset(&name.concat()),
            ["show", "transaction", "isolation", "level"] => Self::Show("transaction_isolation".into()),
            ["show", "time", "zone"] => Self::Show("timezone".into()),
            ["show", "ballpark", ".", name] => Self::Show(format!("ballpark.{}", name.to_lowercase())),
            ["show", name] if !["tables", "views", "grants", "projections", "schemas"].contains(name) => {
                Self::Show(name.to_lowercase())
            }
            ["deallocate", name] | ["deallocate", "prepare", name] => Self::Deallocate(name.to_string()),
            ["release" | "reset" | "deallocate", ..] => return None,
            ["unlisten", _] => Self::Unlisten,
            ["discard", "all"] => Self::Discard,
            ["select", "pg_backend_pid", "(", ")"] => Self::BackendPid,
            ["select", function @ ("pg_cancel_backend" | "pg_terminate_backend"), "(", rest @ ..]
                if let [pid, ")"]
                | ["(", pid, ")", ")"]
                | ["(", "cast", "(", pid, "as", _, ")", ")", ")"]
                | ["pid", ")", "from", "pg_stat_activity", "where", "pid", "=", pid] = rest
                    && let Ok(pid) = pid.parse() =>
            {
                Self::StopBackend { function: function.to_string(), pid }
            }
            ["copy", ..] => Self::Copy,
            _ if pg_catalog::is_asked_by(sql) => Self::Catalog,
            _ => Self::Planned,
        })
    }
}

pub fn commits(sql: &str) -> bool {
    matches!(Command::of(sql), Ok(Command::End { commits: true, .. }))
}

/// Reads what follows `SET`, `SET SESSION` or `SET LOCAL`.
fn assignments(words: &[&str], ends_in_default: bool, is_local: bool) -> Option<Vec<Assignment>> {
    let one = |name: &str, value: &[&str]| {
        // The words have lost their quotes, which a schema's capitals need.
        let spelled = |word: &&str| match name == "search_path"
            && *word != word.to_lowercase()
            && !word.contains([',', '"'])
        {
            true => ballpark_sql::quoted(word),
            false => word.to_string(),
        };
        let text =
            (!ends_in_default || value.len() > 1).then(|| value.iter().map(spelled).collect::<String>());
        is_list(value).then(|| vec![Assignment::new(name, text.as_deref(), is_local)])
    };
    match words {
        ["transaction", "snapshot", id] => one("transaction snapshot", &[id]),
        ["transaction", rest @ ..] => modes(rest, true),
        ["characteristics", "as", "transaction", rest @ ..] => modes(rest, false),
        ["constraints", _, when @ ("deferred" | "immediate")] => one("constraints", &[when]),
        ["time", "zone", "local"] => Some(vec![Assignment::new("timezone", None, is_local)]),
        ["time", "zone", "interval", offset]
        | ["time", "zone", "interval", offset, "hour"]
        | ["time", "zone", "interval", offset, "hour", "to", "minute"] => {
            one("timezone", &[&east_of_utc(offset)])
        }
        ["time", "zone", zone @ ..] => one("timezone", zone),
        ["authorization", user] | ["session", "authorization", user] => one("session_authorization", &[user]),
        ["role", role] => one("role", &[role]),
        ["schema", schema] => one("search_path", &[schema]),
        ["names", encoding] => one("client_encoding", &[encoding]),
        _ => {
            let at = words.iter().position(|word| matches!(*word, "=" | "to"))?;
            one(&words[..at].concat(), &words[at + 1..]).filter(|_| is_list(&words[..at]))
        }
    }
}

/// Reads the modes of a transaction as settings: of this transaction if `is_local`, or else the session's defaults.
fn modes(mut words: &[&str], is_local: bool) -> Option<Vec<Assignment>> {
    let (prefix, mut assignments) = (if is_local { "" } else { "default_" }, Vec::new());
    while !words.is_empty() {
        let (name, value, rest) = match words {
            ["isolation", "level", "serializable", rest @ ..] => {
                ("transaction_isolation", "serializable".into(), rest)
            }
            ["isolation", "level", first, second, rest @ ..] => {
                ("transaction_isolation", format!("{first} {second}"), rest)
            }
            ["read", "only", rest @ ..] => (READ_ONLY, "on".into(), rest),
            ["read", "write", rest @ ..] => (READ_ONLY, "off".into(), rest),
            ["deferrable", rest @ ..] => ("transaction_deferrable", "on".into(), rest),
            ["not", "deferrable", rest @ ..] => ("transaction_deferrable", "off".into(), rest),
            _ => return None,
        };
        assignments.push(Assignment::new(&format!("{prefix}{name}"), Some(&value), is_local));
        words = rest.strip_prefix(&[","]).unwrap_or(rest);
    }
    Some(assignments)
}

/// Whether there is punctuation between any two words, as in a setting's name or its value.
fn is_list(words: &[&str]) -> bool {
    words.split(|word| [",", ".", "%", "+", "-", "(", ")"].contains(word)).all(|run| run.len() <= 1)
}

/// Reads a query that selects one call of `set_config`, and has no other clause.
fn set_config(sql: &str) -> Option<Command> {
    /// The query is parsed on a connection's thread, whose stack has no room for a deep one.
    const MOST_TOKENS: usize = 64;
    text::tokens(sql).filter(|tokens| tokens.len() <= MOST_TOKENS)?;
    let Statement::Query(query) = ballpark_sql::as_written(sql).ok()? else { return None };
    let item = query.body.as_select()?.projection.first()?;
    let (call, column) = match item {
        SelectItem::UnnamedExpr(Expr::Function(call)) => (call, "set_config".into()),
        SelectItem::ExprWithAlias { expr: Expr::Function(call), alias } => (call, alias.value.clone()),
        _ => return None,
    };
    let FunctionArguments::List(list) = &call.args else { return None };
    let [name, value, is_local] = &list.args[..] else { return None };
    let [name, value, is_local] = [name, value, is_local].map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => constant(expr),
        _ => None,
    });
    let assignment = Assignment::new(&name?, Some(&value?), boolean(&is_local?)?);
    (query.to_string() == format!("SELECT {item}")).then_some(Command::SetConfig { assignment, column })
}

/// A bound parameter is a literal in parentheses, and may be cast.
fn constant(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(literal) if let Value::Boolean(truth) = literal.value => Some(truth.to_string()),
        Expr::Value(literal) => literal.value.clone().into_string(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => constant(inner),
        _ => None,
    }
}
